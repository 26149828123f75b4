//! The data header and the IP inside it, pinned by literal bytes and fuzzed.

mod common;

use std::collections::BTreeSet;

use common::{udp4, udp6};
use neap_core::{BlockId, EpochTag, LinkId, NodeId, PathId, Priority, Span, Time};
use neap_packet::{DataPacket, Header, IpPacket, Malformed, RateLimit, Stamp, Trail, Waypoints};
use proptest::collection::vec;
use proptest::prelude::*;

fn hash(mut packet: Vec<u8>) -> u64 {
    IpPacket::parse(&mut packet).unwrap().flow_hash()
}

#[test]
fn header_has_these_bytes() {
    let mut datagram = [0x80, 0, 0xde, 0xad, 0xbe, 0xef, 0x01, 0x02, 2, 0, 7, 0x03, 0x84, 0x45, 0x99];
    let packet = DataPacket::parse(&mut datagram).unwrap();
    let header = Header::basic(EpochTag(0xdead_beef), NodeId(258));
    assert_eq!(packet.header, header);
    assert_eq!(packet.trail.nodes().collect::<Vec<_>>(), [NodeId(7), NodeId(900)]);
    assert_eq!(packet.inner, [0x45, 0x99]);

    let mut out = Vec::new();
    header.encode(packet.trail, NodeId(65535), packet.waypoints, &mut out);
    assert_eq!(out, [0x80, 0, 0xde, 0xad, 0xbe, 0xef, 0x01, 0x02, 3, 0, 7, 0x03, 0x84, 0xff, 0xff]);
    assert_eq!(out.len(), Header::size(3));
    assert!(!neap_core::is_control(&out));
}

#[test]
fn a_header_with_waypoints_has_these_bytes() {
    let (header, mut out) = (Header::basic(EpochTag(0xdead_beef), NodeId(258)), Vec::new());
    header.encode(Trail::default(), NodeId(7), Waypoints::Chosen(&[LinkId(3), LinkId(256)]), &mut out);
    assert_eq!(out, [0x82, 0, 0xde, 0xad, 0xbe, 0xef, 0x01, 0x02, 1, 0, 7, 0, 3, 1, 0]);

    let (packet, mut relayed) = (DataPacket::parse(&mut out).unwrap(), Vec::new());
    let (next, rest) = packet.waypoints.split_first().unwrap();
    packet.header.encode(packet.trail, NodeId(900), rest, &mut relayed);
    assert_eq!(next, LinkId(3));
    assert_eq!(relayed, [0x81, 0, 0xde, 0xad, 0xbe, 0xef, 0x01, 0x02, 2, 0, 7, 0x03, 0x84, 1, 0]);
}

#[test]
fn a_header_with_a_priority_a_path_and_a_stamp_has_these_bytes() {
    let (stamp, mut room, mut out) =
        (Stamp { block: BlockId { class: 5, number: 0x123 }, sent: 0xb_0c0d }, [0; Stamp::SIZE], Vec::new());
    let header = Header {
        priority: Priority::High,
        path: PathId::VECTOR.label(),
        options: stamp.write(&mut room),
        ..Header::basic(EpochTag(0xdead_beef), NodeId(258))
    };
    header.encode(Trail::default(), NodeId(7), Waypoints::NONE, &mut out);
    assert_eq!(out[..11], [0x80, 0xa1, 0xde, 0xad, 0xbe, 0xef, 1, 2, 1, 0, 7]);
    assert_eq!(out[11..], [6, 0x15, 0x12, 0x3b, 0x0c, 0x0d, 5]);
    assert_eq!(out.len(), Header::size(1) + header.options.size());

    out.push(0x45);
    let packet = DataPacket::parse(&mut out).unwrap();
    assert_eq!(
        (packet.header, packet.header.options.stamp(), &*packet.inner),
        (header, Some(stamp), &[0x45][..])
    );
    for (class, size) in [(0, 6), (255, 7), (256, 8)] {
        let stamp = Stamp { block: BlockId { class, ..stamp.block }, ..stamp };
        let options = stamp.write(&mut room);
        assert_eq!((options.stamp(), options.size()), (Some(stamp), size));
    }
}

#[test]
fn bad_headers_are_refused_by_reason() {
    let refusal = |bytes: &[u8]| DataPacket::parse(&mut bytes.to_vec()).unwrap_err();
    assert_eq!(refusal(&[0x80, 0, 0, 0, 0, 1, 0, 1]), Malformed::Truncated);
    assert_eq!(refusal(&[0x80, 0, 0, 0, 0, 1, 0, 1, 2, 0, 1, 0]), Malformed::Truncated);
    assert_eq!(refusal(&[0x81, 0, 0, 0, 0, 1, 0, 1, 1, 0, 1, 0]), Malformed::Truncated);
    assert_eq!(refusal(&[0xc0, 0, 0, 0, 0, 1, 0, 1, 1, 0, 1]), Malformed::Version);
    assert_eq!(refusal(&[0x80, 0, 0, 0, 0, 1, 0, 1, 0, 0x45]), Malformed::NoTrail);
    assert_eq!(refusal(&[0x80, 0x80, 0, 0, 0, 1, 0, 1, 1, 0, 1, 3, 0x21, 0]), Malformed::Truncated);
    assert_eq!(refusal(&[0x80, 0x80, 0, 0, 0, 1, 0, 1, 1, 0, 1, 2, 0x22, 0, 0x45]), Malformed::Length);
}

#[test]
fn an_ip_packet_must_be_as_long_as_it_says() {
    for whole in [udp4(1, 2, 64, 9), udp6(1, 2, 64, 9)] {
        assert!(IpPacket::parse(&mut whole.clone()).is_ok());
        assert!(IpPacket::parse(&mut [&whole[..], &[0]].concat()).is_err());
        assert!((0..whole.len()).all(|cut| IpPacket::parse(&mut whole[..cut].to_vec()).is_err()));
    }
}

#[test]
fn fragments_of_one_datagram_share_a_hash() {
    let v4 = |flags_and_offset: u16, port| {
        let mut packet = udp4(1, 2, 64, port);
        packet[6..8].copy_from_slice(&flags_and_offset.to_be_bytes());
        hash(packet)
    };
    assert_eq!(v4(0x2000, 1), v4(0x2000 | 160, 2));
    assert_eq!(v4(0x2000, 1), v4(320, 3));
    assert_ne!(v4(0x4000, 1), v4(0x4000, 2));

    let v6 = |kind, extension: [u8; 8], port| {
        let mut packet = udp6(1, 2, 64, port);
        (packet[5], packet[6]) = (packet[5] + 8, kind);
        packet.splice(40..40, extension);
        hash(packet)
    };
    assert_eq!(v6(44, [17, 0, 0, 1, 0, 0, 0, 9], 1), v6(44, [17, 0, 5, 0, 0, 0, 0, 9], 2));
    assert_eq!(v6(60, [17, 0, 1, 4, 0, 0, 0, 0], 1), hash(udp6(1, 2, 64, 1)), "options do not move a flow");
}

#[test]
fn consecutive_ports_and_hosts_spread_over_the_low_bits_of_the_hash() {
    let bucket = |packet: Vec<u8>| hash(packet) as usize % 64;
    for make in [udp4, udp6] {
        let mut flows = [0; 64];
        (0..6400).for_each(|port| flows[bucket(make(1, 2, 64, port))] += 1);
        assert!(flows.iter().all(|count| (60..140).contains(count)), "{flows:?}");
        assert!((0..=255).map(|host| bucket(make(host, 2, 64, 9))).collect::<BTreeSet<_>>().len() > 55);
    }
}

#[test]
fn rate_limit_allows_a_burst_and_then_a_trickle() {
    let mut limit = RateLimit::new(3, Span::millis(10));
    let mut allowed = |ms: u64| (0..9).filter(|_| limit.allow(Time(ms * 1000))).count();
    assert_eq!([allowed(0), allowed(5), allowed(20), allowed(9000)], [3, 0, 2, 3]);
}

proptest! {
    #[test]
    fn headers_round_trip(tag: u32, dest: u16, path in vec(any::<u16>(), 1..=255)) {
        let header = Header::basic(EpochTag(tag), NodeId(dest));
        let mut datagram = Vec::new();
        for &node in &path {
            let mut before = std::mem::take(&mut datagram);
            let trail = DataPacket::parse(&mut before).map_or(Trail::default(), |packet| packet.trail);
            header.encode(trail, NodeId(node), Waypoints::NONE, &mut datagram);
        }
        let packet = DataPacket::parse(&mut datagram).unwrap();
        prop_assert_eq!(packet.header, header);
        prop_assert!(packet.trail.nodes().map(|node| node.0).eq(path));
    }

    #[test]
    fn any_datagram_is_refused_or_accounted_for(first in 0x7f_u8..0x88, mut bytes in vec(0_u8..20, 0..60)) {
        bytes.insert(0, first);
        let size = bytes.len();
        if let Ok(packet) = DataPacket::parse(&mut bytes) {
            prop_assert_eq!(Header::size(packet.trail.len() + packet.waypoints.len()) + packet.inner.len(), size);
        }
    }

    #[test]
    fn lowering_the_ttl_keeps_the_flow_and_the_checksum(mut bytes in common::wild_ip()) {
        let header = usize::from(bytes[0] & 0xf) * 4;
        let sum = |bytes: &[u8]| (bytes[0] >> 4 == 4).then(|| internet_checksum::checksum(&bytes[..header]));
        if let Ok(mut packet) = IpPacket::parse(&mut bytes) {
            let before = (packet.ttl().saturating_sub(1), packet.flow_hash(), sum(packet.bytes()));
            packet.lower_ttl();
            prop_assert_eq!((packet.ttl(), packet.flow_hash(), sum(packet.bytes())), before);
        }
    }
}

#[test]
fn padding_reads_as_a_data_packet_for_no_node_with_one_whole_ip_packet() {
    for (asked, length) in [(0, 47), (452, 452), (1331, 1331)] {
        let mut datagram = Vec::new();
        neap_core::wire::Padding { tag: EpochTag(9), sender: NodeId(7), number: 1, length: asked }
            .encode(&mut datagram);
        let packet = DataPacket::parse(&mut datagram).unwrap();
        assert_eq!((packet.header.tag, packet.header.dest), (EpochTag(9), NodeId(0)));
        assert_eq!(packet.trail.nodes().collect::<Vec<_>>(), [NodeId(7)]);
        assert_eq!(IpPacket::parse(packet.inner).unwrap().bytes().len(), length - Header::size(1));
    }
}
