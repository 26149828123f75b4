//! What the restart gate waits for.

use neap_core::{LinkId, Span};

use crate::net::{Net, id};

/// Node 0 has a near neighbour, and a far one with a further node behind it.
fn near_and_far(far_ms: u64) -> Net {
    let mut net = Net::new(&[(0, 1, 1), (0, 2, far_ms), (2, 3, 1)]);
    net.run(15_000);
    net.assert_routed();
    net
}

#[track_caller]
fn opens_only_with_the_far_table(net: &mut Net) {
    assert!(!net.nodes[0].router.table().transit());
    net.run_until(7_000, |net| net.nodes[0].router.table().transit());
    assert!(net.nodes[0].router.table().next_hop(id(3)).is_some(), "the gate opened without a table");
}

#[test]
fn a_node_that_was_long_alone_waits_for_all_its_neighbours() {
    for restarts in [false, true] {
        let mut net = near_and_far(100);
        [0, 1].into_iter().for_each(|link| net.set_cut((0, LinkId(link)), true));
        if restarts {
            net.restart(0, id(0));
        }
        net.run(15_000);
        [0, 1].into_iter().for_each(|link| net.set_cut((0, LinkId(link)), false));
        opens_only_with_the_far_table(&mut net);
    }
}

#[test]
fn a_restarted_node_waits_for_a_neighbour_behind_a_long_queue() {
    let mut net = near_and_far(100);
    for end in [net.end(0, 2), net.end(2, 0)] {
        net.tunnel(end).delay = Span::millis(1_100);
    }
    net.run(5_000);
    net.restart(0, id(0));
    opens_only_with_the_far_table(&mut net);
}

#[test]
fn a_restarted_node_waits_for_a_neighbour_that_stands_still_for_two_seconds() {
    let mut net = near_and_far(5);
    net.restart(0, id(0));
    net.nodes[2].stopped = true;
    net.run(2_000);
    net.nodes[2].stopped = false;
    opens_only_with_the_far_table(&mut net);
}

#[test]
fn a_dead_neighbour_holds_the_gate_up_for_three_seconds() {
    let mut net = near_and_far(5);
    net.nodes[2].stopped = true;
    net.run(1_000);
    net.restart(0, id(0));
    net.run_until(3_300, |net| net.nodes[0].router.table().transit());
}

#[test]
fn one_neighbours_table_does_not_count_for_a_spare_link_that_now_leads_to_another() {
    let mut net = Net::new(&[(0, 1, 100), (0, 2, 130), (2, 3, 1)]);
    net.run(15_000);
    net.restart(0, id(0));
    net.nodes[0].router.resume_spare_link(LinkId(1), LinkId(0));
    opens_only_with_the_far_table(&mut net);
}
