//! Flows that send a burst every few seconds, and so seem to have ended for most of the time.

use neap_core::Span;

use crate::network::Network;
use crate::restarts::narrow;

/// The way by node 2 becomes far shorter, but has no room for the load that keeps the vector on the direct tunnel.
#[test]
#[should_panic(expected = "known issue: a flow is moved only while it sends")]
fn flows_that_send_in_bursts_take_a_far_shorter_path() {
    let slow_flows = |pause: Span| {
        let mut network = Network::new(3, &[(2, 3)]);
        network.plug_delayed(&[(1, 3, 30), (1, 2, 50)]);
        narrow(&mut network, 1, 2, 3.0, 50);
        network.start_all();
        network.load(1, 3, "10.9.0.3", 1, 4.0);
        let flows = [(); 6].map(|()| network.stream(1, 3, 4));
        flows.into_iter().for_each(|it| network[it].every = Span::millis(10));
        for turn in 0..140 {
            if turn == 15 {
                network.wire(1, 2).delay = Span::millis(1);
                network.wire(2, 1).delay = Span::millis(1);
            }
            network[flows[turn % 6]].next = network.now + pause;
            network.run_for(Span::millis(600));
        }
        flows
            .iter()
            .filter(|&&it| network[it].arrived.values().last().unwrap().delay > Span::millis(20))
            .count()
    };
    assert_eq!(slow_flows(Span::ZERO), 0);
    assert_eq!(slow_flows(Span::millis(3550)), 0, "known issue: a flow is moved only while it sends");
}

/// Each burst has 120 kB at 6 Mbit/s, and the way by node 2 becomes far shorter after the second.
#[test]
#[should_panic(expected = "known issue: room is claimed for a flow's mean rate")]
fn no_flow_is_moved_onto_a_line_that_its_bursts_overflow() {
    let lost = |mbit: f64, pause_ms: u64| {
        let mut network = Network::new(3, &[(2, 3)]);
        network.plug_delayed(&[(1, 3, 30), (1, 2, 50)]);
        narrow(&mut network, 1, 2, mbit, 50);
        network.start_all();
        network.converge();
        let flow = network.stream(1, 3, 1200);
        network[flow].every = Span(1600);
        for burst in 0..30 {
            if burst == 2 {
                [(1, 2), (2, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(1));
            }
            network[flow].next = network.now + Span::millis(pause_ms);
            network.run_for(Span::millis(pause_ms + 160));
        }
        network.lost(&[flow])
    };
    assert_eq!(lost(100.0, 5140), 0);
    assert!(
        [5140, 1540].iter().all(|&it| lost(2.0, it) < 200),
        "known issue: room is claimed for a flow's mean rate"
    );
}
