//! What programs and operators notice of leaves that are reached by way of their gateways.

use neap_api::control::{Answer, Request};
use neap_core::Span;

use crate::network::Network;
use crate::restarts::{lost_by_restart_of, narrow};

const ANYCAST: &str = "10.53.0.1";

/// Gateways 1 and 2 have leaves 3 and 4. Gateway 5 has leaf 6, and is 10 ms from them. Gateway 7 has leaf 8, and is
/// 30 ms from gateway 5. No daemon runs yet.
fn sites() -> Network {
    let mut network = Network::new(8, &[(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (5, 6), (7, 8)]);
    network.plug_delayed(&[(5, 1, 10), (5, 2, 12), (5, 7, 30), (7, 2, 35)]);
    [3, 4, 6, 8].into_iter().for_each(|leaf| network.configure(leaf, "transit = false"));
    network
}

fn start(mut network: Network) -> Network {
    network.start_all();
    network.run_for(Span::secs(10));
    network
}

fn updates_heard(network: &Network, node: usize) -> u64 {
    network.status(node).counters.protocol.updates_heard
}

#[test]
pub fn a_leafs_restart_loses_nothing_and_is_little_news() {
    let mut network = start(sites());
    let streams = [1, 4, 5, 6, 8].map(|other| network.streams_between(3, other));
    let before = updates_heard(&network, 8);
    assert_eq!(lost_by_restart_of(&mut network, 3, streams.as_flattened()), 0);
    assert!(updates_heard(&network, 8) - before <= 4);
}

#[test]
fn a_gateways_restart_or_drain_costs_its_leaves_nothing() {
    let mut network = start(sites());
    let streams = [(3, 4), (3, 6), (4, 8)].map(|(a, b)| network.streams_between(a, b));
    for gateway in [1, 2] {
        assert_eq!(lost_by_restart_of(&mut network, gateway, streams.as_flattened()), 0);
    }
    network.neap(1, "drain");
    network.until_way_is(5, 2, 3);
    assert_eq!(network.lost(streams.as_flattened()), 0);
    assert!((1..=8).all(|node| network.status(node).counters.protocol.groups_opened == 0));
}

#[test]
fn a_drained_tunnel_to_a_leaf_carries_nothing() {
    let mut network = start(sites());
    let streams = network.streams_between(6, 3);
    network.drain(3, Some("to1"));
    network.until_way_is(1, 2, 3);
    network.until_way_is(3, 2, 6);
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn an_anycast_address_goes_to_the_nearest_leaf_that_is_alive_and_not_drained() {
    let mut network = sites();
    [3, 8].into_iter().for_each(|leaf| network.add_address(leaf, ANYCAST));
    let mut network = start(network);
    assert_eq!(network.server_of(6, ANYCAST), 3);
    network.drain(3, None);
    network.until("the far one serves it", |network| network.server_of(6, ANYCAST) == 8);
    network.neap(3, "undrain");
    network.run_for(Span::secs(70));
    assert_eq!(network.server_of(6, ANYCAST), 3);
    network.crash(3);
    network.run_for(Span::secs(10));
    assert_eq!((network.server_of(6, ANYCAST), network.status(6).reachable), (8, 6));
}

#[test]
fn flows_between_leaves_go_round_a_full_trunk_and_round_a_full_last_tunnel() {
    for (from, to) in [(5, 1), (1, 3)] {
        let mut network = sites();
        narrow(&mut network, from, to, 2.0, 20);
        network.add_address(3, ANYCAST);
        let mut network = start(network);
        let streams = network.load(6, 3, ANYCAST, 6, 0.5);
        network.run_for(Span::secs(10));
        network.until_nothing_is_lost(&streams);
        assert!(network.status(6).counters.flows.detoured > 0);
    }
}

#[test]
fn why_and_map_show_the_leaves() {
    let mut network = start(sites());
    let Answer::Explained(why) =
        network.ask(6, Request::Why { destination: "node3".into(), local: false, sender: <_>::default() })
    else {
        panic!("it refuses")
    };
    assert_eq!(Vec::from_iter(why.paths[0].hops.iter().map(|hop| hop.id)), [5, 1, 3]);
    let Answer::Map(findings) = network.ask(6, Request::Map { local: false, flows: false }) else {
        panic!("it refuses")
    };
    let map = findings.map();
    assert_eq!(Vec::from_iter(map.nodes.iter().filter(|it| it.never_transit).map(|it| it.id)), [3, 4, 6, 8]);
    assert_eq!(map.tunnels.iter().filter(|it| !it.down).count(), 22);
}

fn cut(network: &mut Network, a: usize, b: usize) {
    [(a, b), (b, a)].into_iter().for_each(|(from, to)| network.wire(from, to).drop_if(|_| true));
    network.run_for(Span::secs(10));
}

#[test]
fn a_gateways_restart_costs_nothing_of_a_leaf_that_has_lost_its_tunnel_to_it() {
    let loses = |is_cut, rounds| {
        let mut network = start(sites());
        if is_cut {
            cut(&mut network, 1, 3);
        }
        let streams = [network.stream(6, 3, 4)];
        // It takes a race, which about one round in ten has. The other gateway may be the leaf's only way, so its losses do not count.
        (0..rounds).any(|round| {
            lost_by_restart_of(&mut network, 2, &streams);
            network.run_for(Span::millis(6000 + round * 730 % 5000));
            lost_by_restart_of(&mut network, 1, &streams) > 0
        })
    };
    assert!(!loses(false, 10));
    assert!(!loses(true, 150), "a leaf's packets were stranded");
}

#[test]
fn a_leaf_is_as_soon_rid_of_a_lossy_tunnel_between_its_gateways_as_a_relay_would_be() {
    let last_loss = |is_leaf: bool, phase: u64| {
        let mut network = sites();
        network[3].config = network[3].config.replace("transit = false", &format!("transit = {}", !is_leaf));
        let mut network = start(network);
        cut(&mut network, 1, 3);
        network.run_for(Span::millis(130 * phase));
        let stream = network.stream(6, 3, 4);
        assert_eq!(network.until_nothing_is_lost(&[stream]), 0);
        let began = network.now;
        network.lose_at_random(1, 2, 0.6);
        network.lose_at_random(2, 1, 0.3);
        network.run_for(Span::secs(10));
        let sent = network[stream].sent.len();
        assert!(network.lost(&[stream]) > 0);
        network[stream].sent[(0..sent).rfind(|it| !network[stream].arrived.contains_key(it)).unwrap()] - began
    };
    let [relay, leaf] =
        [false, true].map(|is_leaf| Span((0..8).map(|phase| last_loss(is_leaf, phase).0 / 8).sum()));
    assert!(
        leaf < relay + Span::millis(300),
        "a group hides the loss between its gateways: {leaf:?}, {relay:?}"
    );
}

/// Gateways 4 and 6 meet only by way of relay 5, so their group is open. Leaf 8 has only gateway 4. Says whether each
/// packet that was sent 0.9 s after a start arrived within 0.5 s.
fn restart_an_open_groups_gateway() -> bool {
    let mut is_prompt = true;
    let mut network = Network::new(9, &[(1, 2), (4, 5), (5, 6), (6, 7), (4, 8), (6, 9), (4, 9)]);
    network.plug_delayed(&[(1, 3, 56), (3, 4, 43), (4, 1, 17), (5, 2, 15), (1, 6, 13)]);
    [7, 8, 9].into_iter().for_each(|leaf| network.configure(leaf, "transit = false"));
    network.keep_state(4);
    let mut network = start(network);
    let streams = [1, 5, 9].map(|from| network.stream(from, 8, 4));
    for away_ms in [500, 500, 1000, 500, 1500, 700, 2000] {
        network.run_for(Span::secs(9));
        network.stop(4);
        network.run_for(Span::millis(away_ms));
        network.start(4);
        network.run_for(Span::millis(900));
        let before = streams.map(|it| network[it].arrived.len());
        let next = streams.map(|it| (it, network[it].sent.len()));
        network.run_for(Span::millis(500));
        is_prompt &= next.iter().all(|(stream, nth)| network[*stream].arrived.contains_key(nth));
        for (stream, before) in streams.into_iter().zip(before) {
            assert!(network[stream].arrived.len() >= before + 230, "{} after {away_ms} ms", network[stream]);
        }
        assert_eq!(network.lost(&streams), 0, "{}", network.losses(&streams));
    }
    is_prompt
}

#[test]
fn a_group_that_was_open_is_still_open_after_its_gateways_restart() {
    restart_an_open_groups_gateway();
}

#[test]
#[should_panic(expected = "known issue: new packets wait behind those that a restart held")]
fn its_leafs_packets_are_prompt_again_within_a_second() {
    assert!(
        restart_an_open_groups_gateway(),
        "known issue: new packets wait behind those that a restart held"
    );
}
