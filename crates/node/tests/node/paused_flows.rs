//! Flows that send a burst every few seconds, and so seem to have ended for most of the time.

use neap_core::Span;

use crate::network::Network;
use crate::restarts::narrow;

/// The way by node 2 becomes far shorter, but has no room for the load that keeps the vector on the direct tunnel.
#[test]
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
    assert_eq!(slow_flows(Span::millis(3550)), 0);
}
