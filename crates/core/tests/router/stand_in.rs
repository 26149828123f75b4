//! Hosts whose control threads run late, with and without a stand-in.

use neap_core::wire::Packet;
use neap_core::{STAND_IN_GAP, Span};

use crate::net::{Net, id};

/// Node 1 sends a thin flow to node 2. The nodes that are `stopped` take no turn meanwhile.
fn run(net: &mut Net, ms: u64, stopped: &[usize]) {
    stopped.iter().for_each(|&node| net.nodes[node].stopped = true);
    for _ in 0..ms / 50 {
        if !net.nodes[1].stopped {
            net.tunnel(net.end(1, 2)).data_sent.packets += 1;
            net.tunnel(net.end(2, 1)).data_received.packets += 1;
        }
        net.run(50);
    }
    stopped.iter().for_each(|&node| net.nodes[node].stopped = false);
}

/// Node 1 has stalled often enough to ask for most of a second of grace.
fn after_stalls(has_stand_in: bool) -> Net {
    let mut net = Net::new(&[(0, 1, 2), (1, 2, 2)]);
    net.nodes.iter_mut().for_each(|node| node.has_stand_in = has_stand_in);
    net.run(9_000);
    for _ in 0..10 {
        // The tunnel to node 0 has data too, so that it does not rest.
        net.tunnel(net.end(1, 0)).data_sent.packets += 1;
        net.tunnel(net.end(0, 1)).data_received.packets += 1;
        let due = net.nodes[1].router.deadline() - net.now;
        (0..=due.0 / 1000).for_each(|_| net.step_without(1));
        (0..150).for_each(|_| net.step_without(1));
        run(&mut net, 250, &[]);
    }
    assert!(net.nodes[1].router.grace(net.now) > Span::millis(900));
    net
}

fn is_routed(net: &Net) -> bool {
    net.nodes[0].router.table().next_hop(id(2)).is_some()
}

#[test]
fn traffic_leaves_a_late_host_that_dies_far_sooner_if_it_had_a_stand_in_and_the_epoch_still_gets_its_grace() {
    let [without, with] = [false, true].map(|has_stand_in| {
        let mut net = after_stalls(has_stand_in);
        let (died, end) = (net.now, net.end(0, 1));
        net.nodes[1].stopped = true;
        net.run_until(5000, |net| !is_routed(net));
        let left = net.now;
        net.run_until(5000, |net| net.view(end).neighbour.is_none());
        [left - died, net.now - died]
    });
    assert!(with[0] + Span::millis(700) < without[0], "{with:?} against {without:?}");
    assert!(with[1] + Span::millis(150) > without[1], "{with:?} against {without:?}");
}

#[test]
fn a_stand_ins_beats_keep_the_routes_through_a_long_stall() {
    let mut net = after_stalls(true);
    assert!(net.nodes[1].router.needs_stand_in(net.now));
    let (end, mut beat) = (net.end(0, 1), Vec::new());
    let tag = net.nodes[0].router.table().port(end.1).map(|port| port.inbound);
    Packet { tag, stands_in: true, ..Packet::default() }.encode(&mut beat);
    for _ in 0..10 {
        run(&mut net, STAND_IN_GAP.0 / 1000, &[1]);
        net.deliver(end, &beat);
    }
    assert_eq!(net.nodes[0].router.counters().link_suspensions, 0);
}

#[test]
fn a_node_needs_its_stand_in_only_while_it_carries_data_and_has_not_just_been_very_late() {
    let needs = |net: &Net, node: usize| net.nodes[node].router.needs_stand_in(net.now);
    let mut net = after_stalls(true);
    assert!(needs(&net, 1) && !needs(&net, 2));
    for _ in 0..6 {
        (0..400).for_each(|_| net.step_without(1));
        run(&mut net, 100, &[]);
    }
    assert!(!needs(&net, 1));
}
