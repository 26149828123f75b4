//! The data header and the IP inside it, pinned by literal bytes and fuzzed.

mod common;

use std::collections::BTreeSet;

use common::{udp4, udp6};
use neap_core::{BlockId, EpochTag, LinkId, NodeId, PathId, Priority, Span, Time};
use neap_packet::{
    DataPacket, FlowLabel, FlowProtocol, Header, IpPacket, Malformed, Outgoing, RateLimit, ShortTag, Slots,
    Stamp, Tenancy, Trail, contents,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn hash(mut packet: Vec<u8>) -> u64 {
    IpPacket::parse(&mut packet).unwrap().flow_hash()
}

fn header() -> Header<'static> {
    let flow = FlowLabel { protocol: FlowProtocol::Tcp, hash: 0xabc };
    Header { tag: ShortTag(0xbeef), path: PathId::VECTOR.label(), flow, ..Header::plain(NodeId(258)) }
}

#[test]
fn the_manuals_packet_has_these_bytes_at_each_hop() {
    let mut first = Vec::new();
    header().encode(Trail::default(), Slots::Empty(2), &mut first);
    assert_eq!(first, [0x82, 0x61, 0xbe, 0xef, 0, 0x1f, 1, 2, 1, 0x1a, 0xbc, 0xff, 0xff, 0xff, 0xff]);
    assert!(first.len() == header().size(2) && !neap_core::is_control(&first));

    let (packet, mut second) = (DataPacket::parse(&mut first).unwrap(), Vec::new());
    let (waypoint, rest) = packet.slots.split_first().unwrap();
    assert_eq!((packet.header, packet.ingress(NodeId(7)), waypoint), (header(), NodeId(7), None));
    packet.header.encode(packet.trail(NodeId(7)), rest, &mut second);
    assert_eq!(second, [0x81, 0x61, 0xbe, 0xef, 0, 0x1f, 1, 2, 2, 0x1a, 0xbc, 0, 7, 0xff, 0xff]);

    let packet = DataPacket::parse(&mut second).unwrap();
    assert_eq!(Vec::from_iter(packet.trail(NodeId(900)).nodes()), [NodeId(7), NodeId(900)]);
}

#[test]
fn a_header_with_every_field_has_these_bytes() {
    let (stamp, mut room, mut out) =
        (Stamp { block: BlockId { class: 5, number: 0x123 }, sent: 0xb_0c0d }, [0; Stamp::SIZE], Vec::new());
    let (options, tenant) = (stamp.write(&mut room), 0x1234.try_into().ok());
    let header = Header { priority: Priority::High, tos: 0xb9, ttl: 9, tenant, options, ..header() };
    header.encode(Trail::default(), Slots::Chosen(&[LinkId(3), LinkId(256)]), &mut out);
    assert_eq!(out[..17], [0x83, 0xe1, 0xbe, 0xef, 0xb9, 0x69, 1, 2, 1, 0x1a, 0xbc, 0, 3, 1, 0, 0x12, 0x34]);
    assert_eq!(out[17..], [6, 0x15, 0x12, 0x3b, 0x0c, 0x0d, 5]);
    assert_eq!(out.len(), header.size(2));

    out.push(0x45);
    let packet = DataPacket::parse(&mut out).unwrap();
    assert_eq!(Vec::from_iter(packet.slots.waypoints()), [LinkId(3), LinkId(256)]);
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
    let fixed = |first, second, visited| [first, second, 0, 0, 0, 0, 0, 1, visited, 0, 0];
    assert_eq!(refusal(&fixed(0x80, 0x60, 1)[..10]), Malformed::Truncated);
    for (fixed, rest, why) in [
        (fixed(0x80, 0x60, 2), &[0][..], Malformed::Truncated),
        (fixed(0x81, 0x60, 1), &[0], Malformed::Truncated),
        (fixed(0xf6, 0x60, 1), &[], Malformed::Version),
        (fixed(0x80, 0x40, 1), &[], Malformed::Version),
        (fixed(0x80, 0x60, 0), &[0x45], Malformed::Version),
        (fixed(0x80, 0xe0, 1), &[3, 0x21, 0], Malformed::Truncated),
        (fixed(0x80, 0xe0, 1), &[2, 0x22, 0, 0x45], Malformed::Length),
    ] {
        assert_eq!(refusal(&[&fixed, rest].concat()), why, "{fixed:x?}");
    }
}

#[test]
fn a_full_packet_gives_up_only_the_empty_slots_that_a_tunnel_has_no_room_for() {
    let mut room = [0; Stamp::SIZE];
    let options = Stamp { block: BlockId { class: 5, number: 0 }, sent: 0 }.write(&mut room);
    let slots_within = |slots, limit| {
        let (header, trail) = (Header { options, ..header() }, Trail::default());
        let packet = Outgoing {
            header,
            ingress: NodeId(7),
            tenancy: Tenancy::NONE,
            trail,
            slots,
            payload: &[0; 1350],
            key: None,
        };
        packet.squeezed(limit, NodeId(9)).map(|it| it.slots.len())
    };
    // An MTU of 1,420 leaves 1,372 bytes, and two slots are enough for three hops.
    assert_eq!(
        [1375, 1372, 1368, 1367].map(|limit| slots_within(Slots::Empty(4), limit)),
        [Some(3), Some(2), Some(0), None]
    );
    assert_eq!(slots_within(Slots::Chosen(&[LinkId(1); 3]), 1372), None);
}

#[test]
fn a_mark_in_the_header_reaches_only_a_packet_that_takes_marks() {
    for (tos, expected) in [(0xb8, 0xb8), (0xb9, 0xbb), (0xba, 0xbb)] {
        let (mut v4, mut v6) = (udp4(1, 2, 64, 1), udp6(1, 2, 64, 1));
        (v4[1], v4[10], v4[11], v6[0], v6[1]) = (tos, 0, 0, 0x60 | tos >> 4, tos << 4);
        [v4[10], v4[11]] = internet_checksum::checksum(&v4[..20]);
        for bytes in [&mut v4, &mut v6] {
            let mut packet = IpPacket::parse(bytes).unwrap();
            packet.catch_up(0, 3);
            assert_eq!(packet.tos(), expected);
        }
        assert_eq!(internet_checksum::checksum(&v4[..20]), [0, 0]);
    }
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
    fn headers_round_trip(tag: u16, dest: u16, tenant: u16, path in vec(any::<u16>(), 1..=255)) {
        let header = Header { tag: ShortTag(tag), tenant: tenant.try_into().ok(), ..Header::plain(NodeId(dest)) };
        let mut datagram = Vec::new();
        header.encode(Trail::default(), Slots::NONE, &mut datagram);
        for &sender in &path[..path.len() - 1] {
            let mut before = std::mem::take(&mut datagram);
            header.encode(DataPacket::parse(&mut before).unwrap().trail(NodeId(sender)), Slots::NONE, &mut datagram);
        }
        let packet = DataPacket::parse(&mut datagram).unwrap();
        prop_assert_eq!(packet.header, header);
        prop_assert!(packet.trail(NodeId(path[path.len() - 1])).nodes().map(|node| node.0).eq(path));
    }

    #[test]
    fn any_datagram_is_refused_or_accounted_for(first in 0x7f_u8..0x88, mut bytes in vec(0_u8..20, 0..60)) {
        bytes.splice(..0, [first, 0x60]);
        let (size, payload) = (bytes.len(), contents(&mut bytes).map(|(_, payload)| payload.len()));
        if let Ok(packet) = DataPacket::parse(&mut bytes) {
            prop_assert_eq!(payload, Ok(packet.inner.len()));
            prop_assert_eq!(packet.header.size(usize::from(packet.relays()) + packet.slots.len()) + packet.inner.len(), size);
        }
    }

    #[test]
    fn lowering_the_ttl_keeps_the_flow_and_the_checksum(mut bytes in common::wild_ip()) {
        let header = usize::from(bytes[0] & 0xf) * 4;
        let sum = |bytes: &[u8]| (bytes[0] >> 4 == 4).then(|| internet_checksum::checksum(&bytes[..header]));
        if let Ok(mut packet) = IpPacket::parse(&mut bytes) {
            let before = (packet.ttl().saturating_sub(1), packet.flow_hash(), sum(packet.bytes()));
            packet.catch_up(1, 0);
            prop_assert_eq!((packet.ttl(), packet.flow_hash(), sum(packet.bytes())), before);
        }
    }
}

#[test]
fn padding_has_one_whole_ip_packet_where_data_has() {
    for (asked, length) in [(0, 47), (452, 452), (1331, 1331)] {
        let mut datagram = Vec::new();
        neap_core::wire::Padding { tag: EpochTag(9), sender: NodeId(7), number: 1, length: asked }
            .encode(&mut datagram);
        let (_, payload) = contents(&mut datagram).unwrap();
        assert_eq!(IpPacket::parse(payload).unwrap().bytes().len(), length - 11);
    }
}
