//! Measures the repair of a sole path. `NEAP_REPAIR` chooses the scheme.

use std::cell::Cell;
use std::rc::Rc;

use neap_core::Span;
use neap_packet::DataPacket;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{Network, length};

const LOSS: f64 = 0.02;

/// Only data is lost, so that the tunnel stays up and every scheme meets the same bursts.
fn measure(pps: u64, burst_ms: f64) -> String {
    let mut network = Network::new(2, &[(1, 2)]);
    network[1].config += "[[class]]\nname = 'games'\nmatch = [{}]\nprotect = true\n";
    network.start_all();
    let stream = network.stream(1, 2, 200);
    network[stream].every = Span(1_000_000 / pps);
    network.run_for(Span::secs(5));
    let (first, end) = (network[stream].sent.len(), network.now + Span::secs(600));
    let (is_dark, bytes) = (Rc::new(Cell::new(false)), Rc::new([Cell::new(0), Cell::new(0)]));
    let (dark, counted, mut dice) = (is_dark.clone(), bytes.clone(), ChaCha8Rng::seed_from_u64(1));
    network.wire(1, 2).drop_if(move |datagram| {
        let sequence =
            DataPacket::parse(&mut datagram.bytes.clone()).ok().and_then(|it| it.header.options.sequence());
        let Some(sequence) = sequence else { return false };
        counted[usize::from(sequence.is_copy)].update(|sum| sum + length(datagram));
        if burst_ms > 0.0 { dark.get() } else { dice.random_bool(LOSS) }
    });
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    while network.now < end {
        let changes = if is_dark.get() { 1.0 } else { LOSS / (1.0 - LOSS) } / burst_ms.max(1.0);
        is_dark.set(is_dark.get() ^ rng.random_bool(changes));
        network[stream].size = rng.random_range(60..300);
        network.run_for(Span::millis(1));
    }
    let numbers = first..network[stream].sent.len();
    network.run_for(Span::secs(1));
    let delays: Vec<_> =
        network[stream].arrived.range(numbers.clone()).map(|it| it.1.delay.as_secs() * 1e3).collect();
    let late: Vec<_> = delays.iter().filter(|&&delay| delay > 0.5).collect();
    format!(
        "{:.3}% {:.0}ms {:.2}x",
        100.0 - 100.0 * delays.len() as f64 / numbers.len() as f64,
        late.iter().copied().sum::<f64>() / late.len() as f64,
        bytes[1].get() as f64 / bytes[0].get() as f64
    )
}

#[test]
#[ignore = "a measurement"]
fn loss_left_and_its_price() {
    for pps in [50, 500] {
        println!(
            "{pps} a second | {}",
            [0.0, 10.0, 30.0, 80.0].map(|burst_ms| measure(pps, burst_ms)).join(" | ")
        );
    }
}
