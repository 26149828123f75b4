//! Packets with waypoints, which node 1 sends to node 2 of the [`RING`].

use std::sync::Arc;

use neap_core::{LinkId, NodeId, Time};
use neap_packet::{Fate, Traffic};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::common::{udp4, wild_ip};
use crate::mesh::{OUTER_HEADERS, RING};

/// Node 1 is the sender, so `before` lists the nodes before it.
fn datagram(dest: u8, before: &[u8], waypoints: &[u8], inner: &[u8]) -> Vec<u8> {
    let entries: Vec<_> = before.iter().chain(waypoints).flat_map(|&entry| [0, entry]).collect();
    let fixed = [0x80 + waypoints.len() as u8, 0x60, 0, 0, 0, 31, 0, dest, 1 + before.len() as u8, 0, 0];
    [&fixed[..], &entries, inner].concat()
}

/// Each node reached with the first byte that it saw, the last one's fate, and the counts of detours and fallbacks.
fn send(dest: u8, waypoints: &[u8]) -> (Vec<(usize, u8)>, Fate, [u64; 2]) {
    let traffic = Arc::<Traffic>::default();
    let journey = RING.follow(datagram(dest, &[], waypoints, &udp4(1, dest, 64, 9)), &traffic);
    let (hops, totals) = (journey.iter().map(|hop| (hop.0, hop.1[0])).collect(), traffic.totals());
    (hops, journey.last().unwrap().2, [totals.detoured, totals.fallbacks])
}

#[test]
fn a_detour_is_followed_and_arrives_in_the_plain_format() {
    assert_eq!(send(4, &[]), (vec![(2, 0x80), (4, 0x80)], Fate::Delivered, [0, 0]));
    assert_eq!(send(4, &[1, 1]), (vec![(2, 0x82), (3, 0x81), (4, 0x80)], Fate::Delivered, [2, 0]));
}

#[test]
fn a_packet_keeps_its_size_all_along_a_detour_and_counts_for_its_ingress() {
    let (traffic, first) = (Arc::default(), datagram(5, &[], &[1, 1, 1], &udp4(1, 5, 64, 9)));
    let journey = RING.follow(first.clone(), &traffic);
    let size = first.len();
    assert!(journey.iter().map(|hop| (hop.0, hop.1.len())).eq([2, 3, 4, 5].map(|node| (node, size))));
    let last = &journey[3].1;
    assert_eq!(last[6..], datagram(5, &[1, 2, 3], &[], &udp4(1, 5, 64, 9))[6..]);
    // All three relays happen to call the link 1, and their three packets count as a burst.
    let senders = traffic.senders(Time(0), LinkId(1));
    let rate = (2 * (size + OUTER_HEADERS)) as f64 / 0.1;
    assert!(senders.iter().map(|it| (it.ingress, it.dest, it.rate)).eq([(NodeId(1), NodeId(5), rate)]));
    assert_eq!(traffic.flows(Time(0)), [], "a relay has no flows");
}

#[test]
fn a_waypoint_that_is_gone_or_leads_back_falls_back_on_the_vector() {
    for bad in [9, 0] {
        assert_eq!(send(4, &[bad, 1]), (vec![(2, 0x82), (4, 0x81)], Fate::Delivered, [0, 1]));
        assert_eq!(send(4, &[1, bad, 1]), (vec![(2, 0x83), (3, 0x82), (4, 0x81)], Fate::Delivered, [1, 1]));
    }
}

#[test]
fn a_bound_packet_visits_only_the_nodes_that_it_names_wherever_its_waypoints_lead() {
    for rule in 1..=3 {
        let send = |dest, slots: &[u8]| {
            let mut bound = datagram(dest, &[], slots, &udp4(1, dest, 64, 9));
            bound[9] = rule << 6;
            let journey = RING.follow(bound, &Arc::default());
            (Vec::from_iter(journey.iter().map(|hop| hop.0)), journey.last().unwrap().2)
        };
        // Node 2's link 1 leads to node 3, and its link 2 to node 4.
        for first in [1, 2, 9] {
            assert_eq!(send(4, &[first, 1, 3]), (vec![2, 3, 4], Fate::Delivered));
        }
        for slots in [&[1, 1, 5][..], &[1, 1, 1], &[1], &[9], &[]] {
            assert_eq!(send(5, slots), (vec![2], Fate::Disallowed), "{slots:?}");
        }
    }
}

#[test]
fn a_fallback_is_dropped_rather_than_sent_back() {
    assert_eq!(send(3, &[2, 1, 0]), (vec![(2, 0x83), (4, 0x82), (5, 0x81)], Fate::Revisit, [2, 1]));
}

#[test]
fn waypoints_do_not_lead_past_the_destination() {
    assert_eq!(send(3, &[1, 1, 1]), (vec![(2, 0x83), (3, 0x82)], Fate::Delivered, [1, 0]));
}

#[test]
fn forged_trails_take_bounded_memory() {
    let traffic = Arc::new(Traffic::with_limit(64));
    for (ingress, dest) in (10..=255).flat_map(|ingress| (10..50).map(move |dest| (ingress, dest))) {
        RING.follow(datagram(dest, &[ingress], &[1], &udp4(1, 3, 64, 9)), &traffic);
    }
    assert!((64..=72).contains(&traffic.sizes().1) && traffic.totals().sender_overflows > 9000);
}

proptest! {
    #[test]
    fn no_waypoints_make_a_packet_loop_or_multiply(
        dest in 0_u8..7,
        trail in vec(0_u8..7, 0..2),
        waypoints in prop_oneof![vec(0_u8..4, 0..6), vec(0_u8..3, 48..54)],
        inner in prop_oneof![(0_u8..7, 0_u8..9).prop_map(|(to, ttl)| udp4(1, to, ttl, 9)), wild_ip()],
    ) {
        RING.follow(datagram(dest, &trail, &waypoints, &inner), &Arc::default());
    }
}
