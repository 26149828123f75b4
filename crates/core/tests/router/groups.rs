//! Leaves that share one route, and the times when they cannot.

use neap_core::wire::{MAX_SEGMENT, Message};
use neap_core::{Counters, Event, Law, Record, Span};

use crate::dice::Dice;
use crate::net::{Net, id, record};
use crate::puppet::Puppet;
use crate::reparse::segment_bytes;

const GATEWAYS: [usize; 2] = [0, 1];
/// A relay of another site, which has no tunnel to the gateways.
const FAR: usize = 4;
/// A leaf behind that relay.
const FAR_LEAF: usize = 5;
const FIRST: usize = 6;

/// Two gateways with so many leaves. Relays 2 and 3 each have a tunnel to one of them, to each other, and to [`FAR`].
fn site(leaves: usize) -> Net {
    let trunks =
        [(0, 1, 1), (0, 2, 10), (1, 3, 10), (2, 3, 5), (2, FAR, 10), (3, FAR, 12), (FAR, FAR_LEAF, 1)];
    let members = FIRST..FIRST + leaves;
    let local = members.clone().flat_map(|leaf| GATEWAYS.map(|gateway| (gateway, leaf, 1)));
    let mut net = Net::new(&trunks.into_iter().chain(local).collect::<Vec<_>>());
    net.leaves = members.chain([FAR_LEAF]).collect();
    net.leaves.clone().into_iter().for_each(|leaf| net.restart(leaf, id(leaf)));
    net.run(12_000);
    net.assert_routed();
    net
}

/// By how much a counter of the node grows while `act` runs.
fn growth(net: &mut Net, node: usize, counter: fn(&Counters) -> u64, act: impl FnOnce(&mut Net)) -> u64 {
    let before = counter(net.nodes[node].router.counters());
    act(net);
    counter(net.nodes[node].router.counters()) - before
}

fn is_in_the_map(net: &Net, leaf: usize) -> bool {
    GATEWAYS.iter().any(|&it| net.nodes[FAR].router.adjacencies(id(it)).iter().any(|it| it.to == id(leaf)))
}

/// Runs for that long, and fails if any of these nodes is without a path to the leaf for even one step.
#[track_caller]
fn run_routed(net: &mut Net, ms: u64, from: &[usize], leaf: usize) {
    for _ in 0..ms {
        net.step();
        assert!(from.iter().all(|&node| net.path(node, leaf).is_some()), "at {:?}", net.now);
    }
}

#[test]
fn a_gateways_death_is_as_much_news_with_many_leaves_as_with_few() {
    let [few, many] = [2, 150].map(|leaves| {
        growth(
            &mut site(leaves),
            FAR,
            |it| it.updates_heard + it.tunnels_heard,
            |net| {
                net.nodes[0].stopped = true;
                net.run(10_000);
                net.assert_routed();
            },
        )
    });
    assert!(many <= few + 10, "{few} and {many}");
}

#[test]
fn a_leafs_death_and_return_reach_every_node_in_one_message_each() {
    let mut net = site(3);
    let heard =
        growth(
            &mut net,
            FAR,
            |it| it.updates_heard + it.tunnels_heard + it.tunnels_searched,
            |net| {
                net.nodes[FIRST].stopped = true;
                net.run(10_000);
                let mut others = net.nodes.iter().filter(|node| !node.stopped);
                assert!(others.all(|it| it.router.table().next_hop(id(FIRST)).is_none()
                    && it.router.record(id(FIRST)).is_some()));
                net.restart(FIRST, id(FIRST));
                net.nodes[FIRST].stopped = false;
                net.run(1_000);
                net.assert_routed();
                net.run(20_000);
            },
        );
    assert_eq!(heard, 2);
}

#[test]
fn every_node_has_a_members_record_for_as_long_as_it_lives() {
    let mut net = site(2);
    let (now, changed) = (net.now, Record { name: "renamed".into(), ..record(9, 100) });
    net.nodes[FIRST].router.set_record(now, changed.clone());
    let all_have_it = |net: &Net| net.nodes.iter().all(|it| it.router.record(id(FIRST)) == Some(&changed));
    net.run_until(300, all_have_it);
    net.run(700_000);
    assert!(all_have_it(&net));
    assert_eq!(net.census(FAR_LEAF, false).0.len(), net.nodes.len());
}

#[test]
fn a_gateway_whose_tunnel_to_a_member_fails_goes_by_the_other_and_tells_nobody() {
    let mut net = site(3);
    net.nodes[FAR].events.clear();
    net.set_cut(net.end(0, FIRST), true);
    net.run(10_000);
    assert_eq!(net.path(FAR, FIRST), Some(vec![FAR, 2, 0, 1, FIRST]));
    assert!(
        !net.nodes[FAR].events.iter().any(|it| matches!(it, Event::Route { dest, .. } if *dest != id(FIRST)))
    );
    assert!(!is_in_the_map(&net, FIRST));
}

#[test]
fn a_site_that_splits_announces_each_leaf_and_stops_again_without_a_loss() {
    let mut net = site(2);
    let ends = [net.end(0, 1), net.end(0, FIRST), net.end(1, FIRST + 1)];
    ends.into_iter().for_each(|end| net.set_cut(end, true));
    net.run(8_000);
    net.assert_routed();
    assert!(is_in_the_map(&net, FIRST));
    ends.into_iter().for_each(|end| net.set_cut(end, false));
    run_routed(&mut net, 200_000, &[0, 1, 2, 3, FAR, FAR_LEAF, FIRST + 1], FIRST);
    assert!(!is_in_the_map(&net, FIRST));
    let heard = growth(
        &mut net,
        FAR,
        |it| it.updates_heard,
        |net| {
            net.nodes[FIRST].stopped = true;
            net.run(10_000);
        },
    );
    assert_eq!(heard, 1, "no route of its own is left");
}

#[test]
fn a_leaf_with_a_long_tunnel_has_a_route_of_its_own_and_leaves_its_site_closed() {
    let mut net = site(2);
    net.join(FAR, FIRST, 8);
    net.run(10_000);
    assert_eq!(net.path(FAR_LEAF, FIRST), Some(vec![FAR_LEAF, FAR, FIRST]));
    assert_eq!([FIRST, FIRST + 1].map(|leaf| is_in_the_map(&net, leaf)), [true, false]);
}

#[test]
fn a_leaf_that_moves_to_another_site_joins_that_sites_group() {
    let mut net = site(2);
    GATEWAYS.into_iter().for_each(|gateway| net.set_cut(net.end(gateway, FIRST), true));
    net.run(5_000);
    net.join(FAR, FIRST, 1);
    net.run_until(5_000, |net| net.unrouted().is_none());
    net.run(30_000);
    net.assert_routed();
    assert!(net.nodes.iter().all(|node| node.router.counters().groups_opened == 0));
}

#[test]
fn two_leaves_with_one_id_raise_the_alarm_in_one_group_or_in_two() {
    for twin in [FIRST + 1, FAR_LEAF] {
        let mut net = site(3);
        net.restart(twin, id(FIRST));
        net.run_until(60_000, |net| {
            [FIRST, twin].iter().all(|&it| net.nodes[it].events.contains(&Event::DuplicateId))
        });
    }
}

#[test]
fn the_map_has_the_path_to_a_member_only_while_traffic_goes_there() {
    let mut net = site(1);
    let path = |net: &Net| {
        let router = &net.nodes[0].router;
        let hop = router.next_hop_view(id(FAR_LEAF))?;
        router.map().paths_from(hop.neighbour).to(id(FAR_LEAF), hop.announced)
    };
    assert_eq!(path(&net), None);
    net.start_flows();
    net.run_until(1_000, |net| path(net) == Some(vec![id(FAR), id(FAR_LEAF)]));
    net.nodes.iter_mut().for_each(|node| node.plane.flows.clear());
    net.run_until(70_000, |net| path(net).is_none());
}

#[test]
fn a_leaf_and_its_gateway_recover_from_a_neighbours_nonsense() {
    let fits = |message: &Message| segment_bytes(std::slice::from_ref(message)).len() <= MAX_SEGMENT;
    for (seed, victim) in (0..8).zip([0, FIRST].into_iter().cycle()) {
        let (mut net, mut dice) = (site(2), Dice::new(seed));
        let mut puppet = Puppet::join(&mut net, victim);
        for _ in 0..200 {
            puppet.say(&mut net, (0..5).map(|_| dice.message()).filter(fits));
            puppet.run(&mut net, 10);
        }
        net.set_cut(puppet.end, true);
        net.run(60_000);
        assert_eq!(net.unrouted(), None, "seed {seed}");
    }
}

#[test]
fn two_sites_that_come_to_share_a_group_part_again() {
    let mut net = site(2);
    net.join(FAR, FIRST, 1);
    net.run(10_000);
    GATEWAYS.into_iter().for_each(|gateway| net.set_cut(net.end(gateway, FIRST), true));
    net.run(10_000);
    run_routed(&mut net, 300_000, &[0, 1, 2, 3, FAR, FAR_LEAF, FIRST + 1], FIRST);
    assert!(!is_in_the_map(&net, FIRST + 1));
}

#[test]
fn no_route_goes_back_to_a_gateway_that_only_a_long_tunnel_joins_to_the_leafs() {
    let mut net = site(2);
    let sender = net.nodes.len();
    net.leaves.push(sender);
    net.add_node();
    for (a, b, ms) in [(sender, 2, 3), (sender, 3, 4), (0, 1, 15)] {
        net.join(a, b, ms);
    }
    net.set_cut(net.end(0, 1), true);
    let (now, (_, link)) = (net.now, net.end(0, FIRST));
    net.nodes[0].router.set_link_drained(now, link, true);
    net.run(70_000);
    for _ in 0..2_600 {
        net.run(100);
        assert_eq!(net.path(sender, FIRST), Some(vec![sender, 3, 1, FIRST]), "at {:?}", net.now);
    }
}

fn openings(net: &Net) -> Vec<u64> {
    net.nodes.iter().map(|node| node.router.counters().groups_opened).collect()
}

#[test]
fn a_group_along_a_chain_of_gateways_stays_open_until_its_far_member_is_near_again_or_gone() {
    for is_mended in [true, false] {
        // Relay 5 is a short cut that only a leaf's own route can take.
        let mut net = Net::new(&[(0, 1, 3), (1, 2, 3), (1, 3, 1), (1, 4, 1), (0, 5, 1), (5, 2, 1)]);
        net.leaves = vec![3, 4];
        [3, 4].into_iter().for_each(|leaf| net.restart(leaf, id(leaf)));
        net.run(12_000);
        net.join(2, 3, 1);
        net.join(0, 4, 1);
        net.run(12_000);
        assert_eq!(openings(&net)[..3], [0; 3]);
        net.set_cut(net.end(1, 3), true);
        net.run(330_000);
        let is_open = |net: &Net| net.nodes[5].router.adjacencies(id(0)).iter().any(|it| it.to == id(4));
        assert!(is_open(&net));
        net.set_cut(net.end(1, 3), false);
        net.nodes[3].stopped = !is_mended;
        net.run(170_000);
        assert_eq!(openings(&net)[..3], [1; 3]);
        assert!(!is_open(&net));
    }
}

#[test]
fn a_leaf_elsewhere_keeps_its_route_to_a_member_for_a_whole_hold_though_the_group_closes() {
    let lengthen = |net: &mut Net, a, b| {
        [net.end(a, b), net.end(b, a)].into_iter().for_each(|end| net.tunnel(end).delay = Span::millis(3));
    };
    let mut net = site(2);
    let sender = net.nodes.len();
    net.leaves.push(sender);
    net.add_node();
    net.join(sender, 2, 3);
    net.join(sender, 3, 4);
    lengthen(&mut net, 0, 1);
    lengthen(&mut net, 1, FIRST + 1);
    net.set_cut(net.end(0, 1), true);
    net.run(8_000);
    net.set_cut(net.end(0, 1), false);
    net.run(130_000);
    let goes_by = |net: &Net, relay| net.path(sender, FIRST).expect("it always has a route")[1] == relay;
    assert!(goes_by(&net, 2));
    lengthen(&mut net, 0, FIRST);
    net.run_until(15_000, |net| goes_by(net, 3));
    let moved = net.now;
    net.run_until(70_000, |net| goes_by(net, 2));
    assert!(net.now - moved >= Law::NEAP.hold, "{:?}", net.now - moved);
    run_routed(&mut net, 30_000, &[sender], FIRST);
    let heard = growth(
        &mut net,
        sender,
        |it| it.updates_heard,
        |net| {
            lengthen(net, 1, FIRST);
            net.run(20_000);
        },
    );
    assert_eq!(heard, 0, "no route of its own is left");
}

#[test]
fn a_gateway_that_loses_the_only_other_with_a_tunnel_to_a_member_has_the_group_opened_at_once() {
    let mut net = site(2);
    net.set_cut(net.end(0, FIRST), true);
    net.busy = true;
    net.run(10_000);
    net.set_cut(net.end(0, 1), true);
    net.run_until(1_000, |net| net.nodes[0].router.table().next_hop(id(FIRST)).is_none());
    net.run_until(300, |net| net.unrouted().is_none());
    run_routed(&mut net, 10_000, &[0, 1, 2, 3, FAR, FAR_LEAF, FIRST + 1], FIRST);
}

#[test]
fn neither_a_gateways_death_nor_a_short_cut_that_strands_no_member_opens_the_group() {
    let mut net = site(2);
    net.busy = true;
    for (is_cut, ms) in [(true, 1_000), (false, 10_000)] {
        net.set_cut(net.end(0, 1), is_cut);
        net.run(ms);
    }
    net.set_cut(net.end(0, FIRST), true);
    net.run(10_000);
    net.nodes[1].stopped = true;
    net.run(10_000);
    assert_eq!(openings(&net)[..2], [0; 2]);
}
