//! Links that carry no data send fewer hellos, and lose nothing by it.

use neap_core::{Condition, Span};

use crate::net::Net;

fn resting(tunnels: &[(usize, usize, u64)]) -> Net {
    let mut net = Net::settled(tunnels);
    net.run(10_000);
    net
}

/// What each node sends in a second, as the mean of twenty.
fn packets_a_second(net: &mut Net) -> Vec<u64> {
    let sent = |net: &Net| -> Vec<_> {
        net.nodes.iter().map(|node| node.router.counters().control_packets_sent).collect()
    };
    let before = sent(net);
    net.run(20_000);
    sent(net).iter().zip(before).map(|(after, before)| (after - before + 10) / 20).collect()
}

fn is_lost(net: &Net, a: usize, b: usize) -> bool {
    let view = net.view(net.end(a, b));
    view.neighbour.is_none() || view.condition == Condition::Suspended
}

#[test]
fn an_idle_link_has_one_hello_a_second_and_a_busy_one_five() {
    for delay_ms in [1, 40, 190] {
        let mut net = resting(&[(0, 1, delay_ms)]);
        assert_eq!(packets_a_second(&mut net), [1, 1], "{delay_ms} ms");
        net.busy = true;
        net.run(10_000);
        assert_eq!(packets_a_second(&mut net), [5, 5], "{delay_ms} ms");
    }
}

#[test]
fn a_resting_link_that_is_cut_is_given_up_in_two_and_a_half_seconds() {
    for wait_ms in (0..2000).step_by(100) {
        let mut net = resting(&[(0, 1, 40)]);
        net.run(wait_ms);
        net.set_cut(net.end(0, 1), true);
        net.run_until(2500, |net| is_lost(net, 0, 1) && is_lost(net, 1, 0));
    }
}

#[test]
fn news_of_a_failure_has_every_resting_link_checked_at_once() {
    for wait_ms in (0..2000).step_by(100) {
        let mut net = resting(&[(0, 1, 2), (1, 2, 2), (2, 3, 2)]);
        net.run(wait_ms);
        net.set_cut(net.end(2, 3), true);
        let (node, link) = net.end(1, 0);
        net.nodes[node].router.set_carrier(net.now, link, false);
        net.run_until(600, |net| is_lost(net, 2, 3));
    }
}

#[test]
fn a_link_that_has_been_checked_after_a_failure_elsewhere_soon_rests_again() {
    let mut net = resting(&[(0, 1, 2), (1, 2, 2), (2, 3, 2)]);
    let (node, link) = net.end(2, 3);
    net.nodes[node].router.set_carrier(net.now, link, false);
    net.run(2_000);
    assert_eq!(packets_a_second(&mut net)[0], 1);
}

#[test]
fn a_resting_link_follows_a_change_of_delay_either_way() {
    let mut net = resting(&[(0, 1, 10)]);
    for delay_ms in [14, 6] {
        for end in [net.end(0, 1), net.end(1, 0)] {
            net.tunnel(end).delay = Span::millis(delay_ms);
        }
        let known = |net: &Net, a, b| {
            let view = net.view(net.end(a, b));
            u64::from((view.distance + view.price).0) / 1000 == delay_ms
        };
        net.run_until(4000, |net| known(net, 0, 1) && known(net, 1, 0));
        net.run(30_000);
        assert_eq!(packets_a_second(&mut net), [1, 1]);
    }
}

#[test]
fn a_lost_hello_does_not_end_the_hellos() {
    for wait_ms in (0..2000).step_by(50) {
        let mut net = resting(&[(0, 1, 5)]);
        net.run(wait_ms);
        net.set_cut(net.end(0, 1), true);
        net.run(100);
        net.set_cut(net.end(0, 1), false);
        net.run(20_000);
        net.tunnel(net.end(0, 1)).delay = Span::millis(1);
        net.run_until(4000, |net| net.view(net.end(0, 1)).distance.0 < 4_000);
    }
}
