//! Packets through the middle node of a chain 1 - 2 - 3, with tables that real routers made.

#[path = "../common/mod.rs"]
mod common;

mod anycast;
mod classes;
mod detours;
mod extended;
mod legacy;
mod mesh;
mod queue;
mod sealing;
mod sources;
mod strict_fragments;
mod tenants;
mod weights;

use std::sync::{Arc, LazyLock};

use common::{udp4, udp6};
use mesh::{Mesh, Seen, Sent};
use neap_core::{LinkId, NodeId, Time};
use neap_packet::{DataPacket, Fate, IpPacket, Switch, View};
use proptest::prelude::*;

const TO_1: LinkId = LinkId(0);
const TO_3: LinkId = LinkId(1);

fn view() -> View<'static> {
    static CHAIN: LazyLock<Mesh> = LazyLock::new(|| Mesh::new(3, &[(1, 2), (2, 3)]));
    CHAIN.view(2)
}

/// The packet as the last node of the `trail` sends it, with no slot ahead.
fn datagram(tag: u32, dest: u8, trail: &[u8], inner: &[u8]) -> Vec<u8> {
    let listed: Vec<_> = trail[..trail.len() - 1].iter().flat_map(|&node| [0, node]).collect();
    let ttl = IpPacket::parse(&mut inner.to_vec()).map_or(31, |it| it.ttl().min(31));
    [&[0x80, 0x60][..], &tag.to_be_bytes()[2..], &[0, ttl, 0, dest, trail.len() as u8, 0, 0], &listed, inner]
        .concat()
}

fn sender(trail: &[u8]) -> NodeId {
    NodeId(trail[trail.len() - 1].into())
}

fn arrive_at(switch: &mut Switch, dest: u8, trail: &[u8], inner: &[u8]) -> (Fate, Vec<Sent>) {
    let mut datagram = datagram(view().table.port(TO_1).unwrap().inbound.0, dest, trail, inner);
    let mut seen = Seen::default();
    let (_, packet) = Switch::admit(view(), TO_1, &mut datagram).unwrap();
    (switch.transit(Time(0), view(), sender(trail), packet, &mut seen), seen.0)
}

fn arrive(dest: u8, trail: &[u8], inner: &[u8]) -> (Fate, Vec<Sent>) {
    arrive_at(&mut Switch::new(Arc::default()), dest, trail, inner)
}

/// The IP packet with which the node answers one whose TTL runs out.
fn answer_to(inner: &[u8]) -> Option<Vec<u8>> {
    let (fate, mut seen) = arrive(3, &[1], inner);
    assert_eq!(fate, Fate::Expired);
    let (link, mut datagram) = seen.pop()?;
    assert_eq!(link, Some(TO_1));
    Some(DataPacket::parse(&mut datagram).unwrap().inner.to_vec())
}

#[test]
fn a_relay_puts_the_sender_on_the_trail_and_the_egress_lowers_the_ttl() {
    let tag = view().table.port(TO_3).unwrap().outbound.0;
    for make in [udp4, udp6] {
        let expected = datagram(tag, 3, &[1, 2], &make(1, 3, 64, 9));
        assert_eq!(arrive(3, &[1], &make(1, 3, 64, 9)), (Fate::Relayed, vec![(Some(TO_3), expected)]));
        assert_eq!(
            arrive(2, &[1, 9, 8], &make(1, 2, 64, 9)),
            (Fate::Delivered, vec![(None, make(1, 2, 62, 9))])
        );
    }
}

#[test]
fn the_ingress_starts_the_trail_and_leaves_the_ttl() {
    let (mut switch, mut seen) = (Switch::new(Arc::default()), Seen::default());
    assert_eq!(switch.ingress(Time(0), view(), &mut udp6(2, 3, 1, 9), &mut seen), Fate::Originated);
    assert_eq!(switch.ingress(Time(0), view(), &mut udp6(2, 4, 1, 9), &mut seen), Fate::NoRoute);
    assert_eq!(switch.ingress(Time(0), view(), &mut udp6(2, 2, 1, 9), &mut seen), Fate::NoRoute);
    assert_eq!(seen.0.len(), 1);
    let stamp = [7, 0x16, 0, 0, 0, 0, 0x80, 0];
    assert_eq!(seen.0[0].1[4..9], [0, 1, 0, 3, 1]);
    assert_eq!(seen.0[0].1[11..], [&stamp[..], &udp6(2, 3, 1, 9)].concat());
}

#[test]
fn a_relay_passes_on_a_payload_that_it_cannot_read() {
    let (fate, mut seen) = arrive(3, &[1], b"sealed");
    assert_eq!((fate, &*DataPacket::parse(&mut seen[0].1).unwrap().inner), (Fate::Relayed, &b"sealed"[..]));
}

#[test]
fn a_packet_keeps_its_size_until_its_room_runs_out_and_then_gets_more() {
    let tunnels = Vec::from_iter((1..12).map(|node| (node, node + 1)));
    let (chain, mut seen) = (Mesh::new(12, &tunnels), Seen::default());
    Switch::new(Arc::default()).ingress(Time(0), chain.view(1), &mut udp4(1, 12, 64, 9), &mut seen);
    let journey = chain.follow(seen.0.remove(0).1, &Arc::default());
    let slots = journey.iter().map(|(_, datagram, _)| (datagram.len() - 11 - 6 - 28) / 2);
    assert_eq!(Vec::from_iter(slots), [4, 4, 4, 4, 4, 9, 9, 9, 9, 9, 10]);
    assert_eq!(journey[10].2, Fate::Delivered);
}

#[test]
fn a_ttl_ends_a_packet_after_exactly_so_many_nodes() {
    for ttl in [2, 30, 31, 32, 64, 255] {
        let nodes = usize::from(ttl);
        assert_eq!(arrive(3, &vec![1; nodes - 1], &udp4(1, 3, ttl, 9)).0, Fate::Relayed);
        assert_eq!(arrive(3, &vec![1; nodes], &udp4(1, 3, ttl, 9)).0, Fate::Expired);
    }
}

#[test]
fn no_lookup_outlives_its_batch() {
    let (mut switch, longer) = (Switch::new(Arc::default()), Mesh::new(4, &[(1, 2), (2, 3), (3, 4)]));
    let fates = [view(), longer.view(2), view()].map(|view| {
        switch.flush();
        switch.ingress(Time(0), view, &mut udp4(2, 4, 1, 9), &mut Seen::default())
    });
    assert_eq!(fates, [Fate::NoRoute, Fate::Originated, Fate::NoRoute]);
}

#[test]
fn the_egress_delivers_only_its_own() {
    assert_eq!(arrive(2, &[1], &udp4(1, 2, 1, 9)), (Fate::Delivered, vec![(None, udp4(1, 2, 1, 9))]));
    assert_eq!(arrive(2, &[1], &udp4(1, 3, 64, 9)), (Fate::NotOurs, vec![]));
}

#[test]
fn a_packet_is_never_sent_to_a_node_on_its_trail() {
    assert_eq!(arrive(3, &[3, 1], &udp4(1, 3, 64, 9)), (Fate::Revisit, vec![]));
}

#[test]
fn another_epochs_packet_is_not_let_in() {
    let tag = view().table.port(TO_1).unwrap().inbound.0;
    assert_eq!(Switch::admit(view(), TO_1, &mut datagram(!tag, 3, &[1], &[])), Err(Fate::Stale));
}

#[test]
fn time_exceeded_has_these_bytes() {
    let expired = udp4(1, 3, 1, 9);
    let ip = [0x45, 0xc0, 0, 56, 0, 0, 0x40, 0, 64, 1, 0x26, 0x03, 10, 0, 0, 2, 10, 0, 0, 1];
    assert_eq!(answer_to(&expired).unwrap(), [&ip[..], &[11, 0, 0xf4, 0xb9, 0, 0, 0, 0], &expired].concat());

    let expired = udp6(1, 3, 1, 9);
    let answer = answer_to(&expired).unwrap();
    assert_eq!(answer[..40], [&[0x60, 0, 0, 0, 0, 56, 58, 64], &udp6(2, 1, 0, 0)[8..40]].concat());
    assert_eq!((&answer[40..42], &answer[48..]), (&[3, 0][..], &expired[..]));
    assert_eq!(internet_checksum::checksum(&[&answer[8..], &[0, 56, 0, 58]].concat()), [0, 0]);
}

#[test]
fn errors_are_rate_limited_and_never_answer_errors() {
    let mut switch = Switch::new(Arc::default());
    let answers = (0..500).map(|_| arrive_at(&mut switch, 3, &[1], &udp4(1, 3, 1, 9)).1.len());
    assert_eq!(answers.sum::<usize>(), 100);

    let (mut v4, mut v6) = (udp4(1, 3, 1, 11 << 8), udp6(1, 3, 1, 3 << 8));
    (v4[9], v6[6]) = (1, 58);
    assert_eq!((answer_to(&v4), answer_to(&v6)), (None, None));
}

proptest! {
    #[test]
    fn whatever_arrives_is_relayed_as_it_is_or_only_well_formed_packets_leave(dest in 0_u8..5, inner in common::wild_ip()) {
        let (fate, seen) = arrive(dest, &[1], &inner);
        prop_assert!(seen.len() <= 1);
        for (link, mut bytes) in seen {
            let left = if link.is_some() { DataPacket::parse(&mut bytes).unwrap().inner } else { &mut bytes[..] };
            prop_assert!(fate == Fate::Relayed && *left == inner || IpPacket::parse(left).is_ok());
        }
    }
}
