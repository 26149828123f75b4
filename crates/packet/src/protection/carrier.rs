//! Messages between an ingress and an egress, which travel as ordinary data.
//!
//! A *carrier* is a UDP packet from and to 0.0.0.0. Every version relays it unchanged, none takes it from a host, and none
//! hands it to one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use etherparse::{IpHeaders, Ipv4Header, PacketBuilder};
use neap_core::{NodeId, PathLabel};

use super::window::Outcome;
use crate::header::Header;
use crate::ip::{IpPacket, V4_HEADER};

const HEADERS: usize = V4_HEADER + 8;
/// The discard port.
const PORT: u16 = 9;

const REPORT: u8 = 1;
const REFUSAL: u8 = 2;
const QUESTIONS: u8 = 4;
const ANSWERS: u8 = 5;
const EXPIRED: u8 = 6;
const LETTER: u8 = 7;
/// A report's last byte has this flag. Without it, version 0.4.1 sends no copy of a packet whose checksums it cannot check.
const TAKES_UNCHECKED: u8 = 1;

/// The egress's answer to a request. The first grants a session, and later ones renew it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    pub request: u32,
    pub session: u32,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Carried {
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
    /// A sealed packet follows, whose TTL has run out at the relay that has these addresses.
    Expired(Ipv4Addr, Ipv6Addr),
    /// A message follows of the handshake by which the two get their keys.
    Letter,
}

impl Carried {
    /// Makes a carrier that has this message and then `rest`, which must fit an IP packet.
    pub fn wrap(self, rest: &[u8]) -> Vec<u8> {
        let words = |words: &[u32]| words.iter().flat_map(|it| it.to_be_bytes()).collect::<Vec<_>>();
        let (kind, value) = match self {
            Self::Report(Report { request, session, outcome: it }) => {
                let counts = words(&[session, request, it.packets, it.lost_originals, it.lost]);
                (REPORT, [counts, vec![TAKES_UNCHECKED]].concat())
            }
            Self::Questions(IpAddr::V4(address)) => (QUESTIONS, address.octets().into()),
            Self::Questions(IpAddr::V6(address)) => (QUESTIONS, address.octets().into()),
            Self::Answers => (ANSWERS, Vec::new()),
            Self::Refusal { egress, session } => (REFUSAL, words(&[session, egress.0.into()])),
            Self::Expired(v4, v6) => (EXPIRED, [&v4.octets()[..], &v6.octets()].concat()),
            Self::Letter => (LETTER, Vec::new()),
        };
        let payload = [&[kind, value.len() as u8], &value[..], rest].concat();
        let header = Ipv4Header { time_to_live: u8::MAX, ..<_>::default() };
        let builder = PacketBuilder::ip(IpHeaders::Ipv4(header, <_>::default())).udp(PORT, PORT);
        let mut carrier = vec![0; builder.size(payload.len())];
        builder.write_to_slice(&mut carrier, &payload).expect("it has the room");
        carrier
    }

    pub fn is_in(header: &Header<'_>, packet: &IpPacket<'_>) -> bool {
        header.path == PathLabel::UNKNOWN
            && packet.destination() == Ipv4Addr::UNSPECIFIED
            && packet.source() == Ipv4Addr::UNSPECIFIED
    }

    /// Gives a carrier's message, and what follows that.
    pub fn read<'a>(carrier: &'a IpPacket<'_>) -> Option<(Self, &'a [u8])> {
        let (&[kind, length], rest) = carrier.bytes().get(HEADERS..)?.split_first_chunk()?;
        let (value, rest) = rest.split_at_checked(length.into())?;
        let word = |place: usize| value.as_chunks().0.get(place).copied().map(u32::from_be_bytes);
        let message = match kind {
            REPORT => {
                let outcome = Outcome { packets: word(2)?, lost_originals: word(3)?, lost: word(4)? };
                Self::Report(Report { session: word(0)?, request: word(1)?, outcome })
            }
            QUESTIONS if length == 4 => Self::Questions((*value.first_chunk::<4>()?).into()),
            QUESTIONS => Self::Questions((*value.first_chunk::<16>()?).into()),
            ANSWERS => Self::Answers,
            REFUSAL => Self::Refusal { session: word(0)?, egress: NodeId(word(1)?.try_into().ok()?) },
            EXPIRED => {
                let (&v4, v6) = value.split_first_chunk::<4>()?;
                Self::Expired(v4.into(), (*v6.first_chunk::<16>()?).into())
            }
            LETTER => Self::Letter,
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
        for (message, payload) in [
            (Carried::Report(Report { request: 5, session: 6, outcome }), &report[..]),
            (Carried::Refusal { egress: NodeId(4), session: 6 }, &[2, 8, 0, 0, 0, 6, 0, 0, 0, 4]),
        ] {
            let mut bytes = message.wrap(&[]);
            assert_eq!(bytes[12..24], [0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 9]);
            assert_eq!(&bytes[HEADERS..], payload);
            assert_eq!(Carried::read(&IpPacket::parse(&mut bytes).unwrap()), Some((message, &[][..])));
            bytes[3] -= 1;
            bytes.pop();
            assert_eq!(Carried::read(&IpPacket::parse(&mut bytes).unwrap()), None);
        }
    }
}
