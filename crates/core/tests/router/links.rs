//! What operators and failing tunnels do to links.

use neap_core::{Count, Span, Time};

use crate::net::{Net, id};

/// From node 0 to node 3 there is a fast way through 1 and a slow one through 2.
const DIAMOND: [(usize, usize, u64); 4] = [(0, 1, 2), (1, 3, 2), (0, 2, 10), (2, 3, 10)];

fn goes_by(net: &Net, via: usize) -> bool {
    net.path(0, 3) == Some(vec![0, via, 3]) && net.path(3, 0) == Some(vec![3, via, 0])
}

#[test]
fn a_tunnel_that_keeps_failing_is_shunned_yet_used_if_it_is_the_only_way() {
    let mut net = Net::settled(&DIAMOND);
    let flaky = net.end(0, 1);
    for cut in [true, false].repeat(4) {
        net.set_cut(flaky, cut);
        net.run(1_500);
    }
    assert!(net.view(flaky).neighbour.is_some() && net.view(flaky).shunned_for > Span::secs(5));
    assert!(goes_by(&net, 2));

    net.set_cut(net.end(0, 2), true);
    net.run_until(2_000, |net| goes_by(net, 1));
    assert!(net.view(flaky).shunned_for > Span::ZERO);

    net.set_cut(net.end(0, 2), false);
    net.run(120_000);
    assert!(goes_by(&net, 1) && net.view(flaky).shunned_for == Span::ZERO);
}

#[test]
fn a_shun_outlasts_the_settling_window_only_if_the_tunnel_has_lived_that_long() {
    let term = |life_ms| {
        let mut net = Net::settled(&DIAMOND);
        let flaky = net.end(0, 1);
        for _ in 0..6 {
            net.set_cut(flaky, true);
            net.run(1_500);
            net.set_cut(flaky, false);
            net.run(life_ms);
        }
        Span::millis(life_ms) + net.view(flaky).shunned_for
    };
    assert!((Span::secs(6)..Span::secs(7)).contains(&term(2_000)) && term(10_000) > Span::secs(14));
}

/// Runs until traffic goes by `via`, and checks that the ends were never without a path.
fn moves_without_a_gap(net: &mut Net, via: usize) {
    net.run_until(3_000, |net| {
        assert!(net.path(0, 3).is_some() && net.path(3, 0).is_some());
        goes_by(net, via)
    });
}

#[test]
fn draining_a_node_or_a_link_moves_transit_away_and_back_without_a_gap() {
    for busy in [false, true] {
        let mut net = Net::settled(&DIAMOND);
        net.busy = busy;
        net.run(2_000);
        let link = net.end(1, 3).1;
        for (whole_node, drained) in [(true, true), (true, false), (false, true), (false, false)] {
            match whole_node {
                true => net.nodes[1].router.set_drained(net.now, drained),
                false => net.nodes[1].router.set_link_drained(net.now, link, drained),
            }
            moves_without_a_gap(&mut net, if drained { 2 } else { 1 });
            net.run(10_000);
            net.assert_routed();
        }
    }
}

#[test]
fn a_leaving_node_sheds_transit_before_it_says_goodbye() {
    let mut net = Net::settled(&DIAMOND);
    net.nodes[1].router.leave(net.now);
    moves_without_a_gap(&mut net, 2);
    assert!(!net.nodes[1].router.has_left());
    net.run_until(3_000, |net| net.nodes[1].router.has_left());
    net.nodes[1].stopped = true;
    net.run(5);
    assert_eq!(net.view(net.end(0, 1)).neighbour, None, "told, not timed out");
    net.assert_routed();
}

#[test]
fn a_removed_links_number_carries_nothing_over_to_its_next_use() {
    let mut net = Net::settled(&[(0, 1, 2), (1, 2, 2), (3, 4, 2), (0, 4, 50)]);
    let old = net.end(0, 1);
    net.set_cut(old, true);
    net.nodes[0].router.remove_link(net.now, old.1);
    assert_eq!(net.join(0, 3, 2), old);
    assert_eq!(net.nodes[0].router.table().next_hop(id(2)), None);
    net.run(2_000);
    assert_eq!(net.view(old).neighbour, Some(id(3)));
    assert_eq!(net.path(0, 4), Some(vec![0, 3, 4]));
    assert!(net.nodes[0].router.route_view(net.now, id(2)).is_none());
}

#[test]
fn a_node_paused_for_minutes_relays_nothing_until_it_has_heard_again() {
    let mut net = Net::settled(&DIAMOND);
    net.nodes[1].stopped = true;
    net.run_until(2_000, |net| goes_by(net, 2));
    net.run(180_000);
    net.nodes[1].stopped = false;
    net.step();
    assert!(!net.nodes[1].router.table().transit());
    net.run_until(3_000, |net| goes_by(net, 1));
}

#[test]
fn wrapping_stamps_and_counts_disturb_no_measurement() {
    let mut net = Net::starting_at(Time((1 << 32) - 15_000_000), &DIAMOND);
    net.busy = true;
    let nearly_full = Count { packets: u64::MAX - 13_000, bytes: u64::MAX - 17_000_000 };
    for tunnel in net.nodes.iter_mut().flat_map(|node| &mut node.plane.tunnels) {
        (tunnel.data_sent, tunnel.data_received) = (nearly_full, nearly_full);
    }
    net.run(10_000);
    let (before, changes) = (net.view(net.end(0, 1)), net.nodes[0].router.counters().route_changes);
    for _ in 0..200 {
        net.run(50);
        let view = net.view(net.end(0, 1));
        assert_eq!((view.distance, view.price, view.capacity), (before.distance, before.price, None));
        assert!(view.loss < 0.001 && (view.load / 1e6 - 1.0).abs() < 0.01, "{view:?}");
    }
    assert_eq!(net.nodes[0].router.counters().route_changes, changes);
    assert!(net.nodes.iter().all(|node| node.router.counters().link_downs == 0));
}

#[test]
fn a_hub_may_stall_for_longer_than_a_small_node_and_its_death_is_still_found_within_a_second() {
    for (spokes, forgiven) in [(20, false), (270, true)] {
        let mut net = Net::settled(&(1..=spokes).map(|spoke| (0, spoke, 1)).collect::<Vec<_>>());
        let routed = |net: &Net| {
            (1..=spokes).filter(|&at| net.nodes[at].router.table().next_hop(id(0)).is_some()).count()
        };
        net.nodes[0].stopped = true;
        net.run(550);
        assert_eq!(routed(&net), if forgiven { spokes } else { 0 });
        net.run(400);
        assert_eq!(routed(&net), 0);
        net.run(400);
        assert!((1..=spokes).all(|at| net.view(net.end(at, 0)).neighbour.is_none()));
    }
}

#[test]
fn a_stall_in_mid_handshake_leaves_no_end_outside_the_epoch() {
    for stall_at in 0..20 {
        let mut net = Net::settled(&[(0, 1, 2), (1, 2, 2)]);
        let (near, far) = (net.join(0, 2, 2), net.end(2, 0));
        net.run(stall_at);
        net.nodes[2].stopped = true;
        net.run(900);
        net.nodes[2].stopped = false;
        net.run(600);
        assert!(net.view(near).neighbour.is_some() && net.view(far).neighbour.is_some(), "at {stall_at} ms");
    }
}

/// Nodes 0 and 66 are joined by a chain of 66 short tunnels and by one long one, and 67 hangs off 66 once its tunnel to
/// 0 has been cut.
fn long_chain() -> Net {
    let chain = (0..66).map(|node| (node, node + 1, 1));
    let mut net = Net::settled(&chain.chain([(0, 66, 100), (0, 67, 1), (67, 66, 1)]).collect::<Vec<_>>());
    net.run(10_000);
    net.set_cut(net.end(0, 67), true);
    net
}

fn hops(net: &Net, from: usize, to: usize) -> usize {
    net.path(from, to).expect("there is a route").len() - 1
}

#[test]
fn a_slow_tunnel_is_preferred_to_a_path_that_no_packet_survives() {
    let chain = (0..66).map(|node| (node, node + 1, 1));
    let mut net = Net::settled(&chain.chain([(0, 66, 100)]).collect::<Vec<_>>());
    net.run(70_000);
    assert!(hops(&net, 0, 66) <= 64);
}

#[test]
fn a_repair_takes_no_path_that_no_packet_survives() {
    let mut net = long_chain();
    for ms in [10_000, 3_000, 70_000] {
        net.run(ms);
        let ends = [(0, 66), (1, 66), (2, 66), (66, 0), (66, 1), (65, 0), (67, 0)];
        assert_eq!(ends.map(|(from, to)| hops(&net, from, to)), [1, 2, 64, 1, 2, 2, 2]);
    }
}

#[test]
fn a_node_whose_only_neighbour_is_64_hops_away_takes_a_path_that_packets_survive() {
    let mut net = long_chain();
    net.run(10_000);
    assert!(hops(&net, 67, 2) <= 64);
}

#[test]
fn every_pair_has_a_path_that_packets_survive_though_a_site_lies_behind_two_gateways() {
    // Nodes 66 and 67 are the gateways. Each ends the chain and has a long tunnel to its start.
    let chain = (0..65).map(|node| (node, node + 1, 1));
    let gateways = [66, 67].into_iter().flat_map(|it| [(65, it, 1), (0, it, 100), (it, 68, 1)]);
    let mut net = Net::settled(&chain.chain(gateways).chain([(68, 69, 1)]).collect::<Vec<_>>());
    net.run(10_000);
    for (from, to) in (0..70).flat_map(|from| (0..70).map(move |to| (from, to))) {
        assert!(hops(&net, from, to) <= 64, "from {from} to {to}");
    }
    assert_eq!([hops(&net, 69, 4), hops(&net, 65, 1)], [64; 2], "a path that fits is kept");
}
