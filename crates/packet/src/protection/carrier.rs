//! Messages between an ingress and an egress, which travel as ordinary data.
//!
//! A *carrier* is a UDP packet from and to 0.0.0.0. Every version relays it unchanged, none takes it from a host, and none
//! hands it to one.

use std::net::{IpAddr, Ipv4Addr};

use etherparse::{IpHeaders, Ipv4Header, PacketBuilder};
use neap_core::NodeId;

use super::window::Outcome;
use crate::ip::V4_HEADER;
use crate::{IpPacket, Options};

const HEADERS: usize = V4_HEADER + 8;
/// The discard port.
const PORT: u16 = 9;

const REPORT: u8 = 1;
const REFUSAL: u8 = 2;
const ORIGINAL: u8 = 3;
const QUESTIONS: u8 = 4;
const ANSWERS: u8 = 5;
/// A flag in a report's last byte, which version 0.4.0 does not send.
const TAKES_UNCHECKED: u8 = 1;

/// The egress's answer to a request. The first grants a session, and later ones renew it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    pub request: u32,
    pub session: u32,
    pub outcome: Outcome,
    /// The egress knows the option of [unchecked](Options::is_unchecked) packets. Otherwise it would drop them as damaged.
    pub takes_unchecked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Carried<'a> {
    Report(Report),
    /// Questions follow about connections to this anycast address.
    Questions(IpAddr),
    /// The answers to those follow.
    Answers,
    /// The egress does not know the session.
    Refusal {
        egress: NodeId,
        session: u32,
    },
    /// An original with these options follows. It crosses a relay of version 0.3.0, which takes none in the header.
    Original(Options<'a>),
}

impl<'a> Carried<'a> {
    /// Makes a carrier that has this message and then `rest`. Gives nothing if that is too long for an IP packet.
    pub fn wrap(self, tos: u8, rest: &[u8]) -> Option<Vec<u8>> {
        let words = |words: &[u32]| words.iter().flat_map(|it| it.to_be_bytes()).collect::<Vec<_>>();
        let (kind, value) = match self {
            Self::Report(Report { request, session, outcome: it, takes_unchecked }) => {
                let flags = if takes_unchecked { TAKES_UNCHECKED } else { 0 };
                (
                    REPORT,
                    [words(&[session, request, it.packets, it.lost_originals, it.lost]), vec![flags]]
                        .concat(),
                )
            }
            Self::Questions(IpAddr::V4(address)) => (QUESTIONS, address.octets().into()),
            Self::Questions(IpAddr::V6(address)) => (QUESTIONS, address.octets().into()),
            Self::Answers => (ANSWERS, Vec::new()),
            Self::Refusal { egress, session } => (REFUSAL, words(&[session, egress.0.into()])),
            Self::Original(options) => (ORIGINAL, options.bytes().into()),
        };
        let payload = [&[kind, value.len() as u8], &value[..], rest].concat();
        let header =
            Ipv4Header { dscp: (tos >> 2).try_into().ok()?, time_to_live: u8::MAX, ..<_>::default() };
        let builder = PacketBuilder::ip(IpHeaders::Ipv4(header, <_>::default())).udp(PORT, PORT);
        let mut carrier = vec![0; builder.size(payload.len())];
        builder.write_to_slice(&mut carrier, &payload).ok()?;
        Some(carrier)
    }

    pub fn is_in(packet: &IpPacket<'_>) -> bool {
        packet.destination() == Ipv4Addr::UNSPECIFIED && packet.source() == Ipv4Addr::UNSPECIFIED
    }

    /// How many relays a carrier has passed since it was made.
    pub fn relays_passed(carrier: &IpPacket<'_>) -> u8 {
        u8::MAX - carrier.ttl()
    }

    /// Gives a carrier's message, and what follows that.
    pub fn read(carrier: IpPacket<'a>) -> Option<(Self, &'a mut [u8])> {
        let (&mut [kind, length], rest) = carrier.into_bytes().get_mut(HEADERS..)?.split_first_chunk_mut()?;
        let (value, rest) = rest.split_at_mut_checked(length.into())?;
        let word = |place: usize| value.as_chunks().0.get(place).copied().map(u32::from_be_bytes);
        let message = match kind {
            REPORT => {
                let outcome = Outcome { packets: word(2)?, lost_originals: word(3)?, lost: word(4)? };
                let takes_unchecked = value.get(20).is_some_and(|flags| flags & TAKES_UNCHECKED != 0);
                Self::Report(Report { session: word(0)?, request: word(1)?, outcome, takes_unchecked })
            }
            QUESTIONS if length == 4 => Self::Questions((*value.first_chunk::<4>()?).into()),
            QUESTIONS => Self::Questions((*value.first_chunk::<16>()?).into()),
            ANSWERS => Self::Answers,
            REFUSAL => Self::Refusal { session: word(0)?, egress: NodeId(word(1)?.try_into().ok()?) },
            ORIGINAL => Self::Original(Options::parse(value).ok().filter(|it| !it.has_unknown_critical())?),
            _ => return None,
        };
        Some((message, rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_are_as_the_manual_has_them_and_none_is_read_when_cut_short() {
        let outcome = Outcome { packets: 9, lost_originals: 8, lost: 7 };
        let report = [1, 21, 0, 0, 0, 6, 0, 0, 0, 5, 0, 0, 0, 9, 0, 0, 0, 8, 0, 0, 0, 7, 1];
        let original = [3, 9, 0x88, 0, 0, 0, 6, 0, 0, 0, 9];
        for (message, payload) in [
            (Carried::Report(Report { request: 5, session: 6, outcome, takes_unchecked: true }), &report[..]),
            (Carried::Refusal { egress: NodeId(4), session: 6 }, &[2, 8, 0, 0, 0, 6, 0, 0, 0, 4]),
            (Carried::Original(Options::parse(&original[2..]).unwrap()), &original),
        ] {
            let mut bytes = message.wrap(0xb9, &[]).unwrap();
            assert_eq!((bytes[1], &bytes[12..24]), (0xb8, &[0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 9][..]));
            assert_eq!(&bytes[HEADERS..], payload);
            assert_eq!(Carried::read(IpPacket::parse(&mut bytes).unwrap()), Some((message, &mut [][..])));
            bytes[3] -= 1;
            bytes.pop();
            assert_eq!(Carried::read(IpPacket::parse(&mut bytes).unwrap()), None);
        }
    }

    #[test]
    fn a_report_without_flags_is_read_as_one_that_has_none_set() {
        let report = Report { request: 5, session: 6, outcome: Outcome::default(), takes_unchecked: true };
        let mut bytes = Carried::Report(report).wrap(0, &[]).unwrap();
        bytes[HEADERS + 1] = 20;
        let (read, _) = Carried::read(IpPacket::parse(&mut bytes).unwrap()).unwrap();
        assert_eq!(read, Carried::Report(Report { takes_unchecked: false, ..report }));
    }
}
