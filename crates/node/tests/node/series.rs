//! Two narrow tunnels in a row, each beside a wide way round. On lines this slow, the reports of load lag by a second.

use neap_core::Span;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::Network;
use crate::restarts::narrow;

/// Four senders each begin three flows, 6 Mbit/s in all, over narrow tunnels of `mbit`. Gives the packets
/// that are lost from the sixth second to the tenth.
fn lasting_loss(draw: u64, mbit: f64) -> usize {
    let rng = &mut ChaCha8Rng::seed_from_u64(draw);
    let mut network =
        Network::new(9, &[(1, 5), (2, 5), (3, 5), (4, 5), (5, 6), (5, 7), (6, 7), (7, 8), (7, 9), (8, 9)]);
    for (from, by, to) in [(5, 6, 7), (7, 8, 9)] {
        let delay = Span::millis(rng.random_range(2..40));
        for (a, b, delay) in [(from, to, delay), (by, to, delay + Span::millis(5))] {
            (network.wire(a, b).delay, network.wire(b, a).delay) = (delay, delay);
        }
        narrow(&mut network, from, to, mbit, rng.random_range(30..150));
    }
    network.start_all();
    network.run_for(Span::millis(rng.random_range(15_000..16_000)));
    let mut flows = Vec::new();
    let spread = [1, 50, 400][draw as usize % 3];
    for sender in 1..=4 {
        flows.extend(network.load(sender, 9, "10.9.0.9", 3, 0.5));
        network.run_for(Span::millis(rng.random_range(0..spread)));
    }
    network.run_for(Span::secs(6));
    let from: Vec<_> = flows.iter().map(|&it| network[it].sent.len()).collect();
    network.run_for(Span::secs(4));
    let until: Vec<_> = flows.iter().map(|&it| network[it].sent.len()).collect();
    network.run_for(Span::secs(1));
    let lost =
        |at: usize| (from[at]..until[at]).filter(|it| !network[flows[at]].arrived.contains_key(it)).count();
    (0..flows.len()).map(lost).sum()
}

/// Over a quarter of the draws fail.
#[test]
#[should_panic(expected = "known issue: the one move is planned by a report that lags")]
fn flows_that_begin_together_all_leave_two_slow_lines_in_a_row() {
    assert_eq!(lasting_loss(0, 20.0), 0, "on lines that have room");
    let stuck = (0..120).find(|&draw| lasting_loss(draw, 2.0) > 0);
    assert_eq!(stuck, None, "known issue: the one move is planned by a report that lags");
}
