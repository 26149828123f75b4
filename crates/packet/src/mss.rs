//! Lowers the maximum segment size that a TCP handshake offers, so that the other end's segments fit the overlay.
//!
//! A host behind a node knows only its own link's MTU, and many servers never hear ICMP's "too big".

use crate::ip::{IpPacket, SYN, TCP, TCP_FLAGS, Transport, V4_HEADER, V6_HEADER};

const TCP_HEADER: usize = 20;
const CHECKSUM: usize = 16;

/// Kinds of options.
const END: u8 = 0;
const NO_OPERATION: u8 = 1;
const MSS: u8 = 2;
const AUTHENTICATION: u8 = 29;

/// Changes nothing but a SYN that offers more than fits in packets of `mtu` bytes.
#[inline]
pub fn clamp(packet: &mut IpPacket<'_>, mtu: u16) {
    if let Transport { protocol: TCP, bytes, .. } = packet.transport()
        && bytes.get(TCP_FLAGS).is_some_and(|flags| flags & SYN != 0)
    {
        let headers = TCP_HEADER + if packet.is_v4() { V4_HEADER } else { V6_HEADER };
        lower(packet.transport_mut(), mtu - headers as u16);
    }
}

#[cold]
fn lower(segment: &mut [u8], most: u16) {
    let Some(at) = find(segment).filter(|&at| u16::from_be_bytes([segment[at], segment[at + 1]]) > most)
    else {
        return;
    };
    // The checksum adds up aligned words, and an option can begin at any byte.
    let words = at & !1..(at + 3) & !1;
    let old = segment[words.clone()].to_vec();
    segment[at..at + 2].copy_from_slice(&most.to_be_bytes());
    let checksum =
        internet_checksum::update([segment[CHECKSUM], segment[CHECKSUM + 1]], &old, &segment[words]);
    segment[CHECKSUM..CHECKSUM + 2].copy_from_slice(&checksum);
}

/// Where the size is, unless the options are malformed or signed (RFC 5925).
fn find(segment: &[u8]) -> Option<usize> {
    let header = segment.get(..usize::from(segment[TCP_FLAGS - 1] >> 4) * 4)?;
    let (mut at, mut found) = (TCP_HEADER, None);
    loop {
        at += match *header.get(at..)? {
            [] | [END, ..] => return found,
            [NO_OPERATION, ..] => 1,
            [AUTHENTICATION, ..] => return None,
            [MSS, 4, ..] => {
                found = Some(at + 2);
                4
            }
            [_, length @ 2..=u8::MAX, ..] => length.into(),
            _ => return None,
        };
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use proptest::prelude::*;

    use super::*;

    /// A whole packet with right checksums.
    fn segment(is_v4: bool, is_syn: bool, options: &[u8]) -> Vec<u8> {
        let ip = match is_v4 {
            true => PacketBuilder::ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64),
            false => PacketBuilder::ipv6([0xfd; 16], [0xfc; 16], 64),
        };
        let tcp = ip.tcp(40_000, 80, 7, 65_535);
        let tcp = if is_syn { tcp.syn() } else { tcp };
        let tcp = tcp.options_raw(options).unwrap();
        let mut bytes = vec![0; tcp.size(3)];
        tcp.write_to_slice(&mut bytes, b"odd").unwrap();
        bytes
    }

    fn clamped(mut bytes: Vec<u8>) -> Vec<u8> {
        clamp(&mut IpPacket::parse(&mut bytes).unwrap(), 1320);
        bytes
    }

    proptest! {
        #[test]
        fn a_syn_offers_no_more_than_fits(is_v4: bool, offered: u16, padding in 0..4_usize) {
            let offer = |size: u16| {
                let options = [&vec![NO_OPERATION; padding][..], &[3, 3, 7, MSS, 4], &size.to_be_bytes()];
                segment(is_v4, true, &options.concat())
            };
            prop_assert_eq!(clamped(offer(offered)), offer(offered.min(if is_v4 { 1280 } else { 1260 })));
        }

        #[test]
        fn any_options_are_survived(options in prop::collection::vec(0..6_u8, 0..=40), cut in 0..30_usize) {
            let mut bytes = segment(false, true, &options);
            bytes.truncate(V6_HEADER.max(bytes.len() - cut));
            bytes[5] = (bytes.len() - V6_HEADER) as u8;
            prop_assert!(clamped(bytes.clone()).iter().zip(&bytes).filter(|(new, old)| new != old).count() <= 4);
        }
    }

    #[test]
    fn signed_and_malformed_options_and_later_segments_are_left_alone() {
        let with = |more: &[u8]| [&[MSS, 4, 0x23, 0x28], more].concat();
        for (is_syn, options) in
            [(false, with(&[])), (true, with(&[AUTHENTICATION, 4, 1, 1])), (true, with(&[8, 10, 0, 0]))]
        {
            assert_eq!(clamped(segment(true, is_syn, &options)), segment(true, is_syn, &options));
        }
    }
}
