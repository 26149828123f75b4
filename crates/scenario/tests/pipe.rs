//! The model of one direction of a tunnel.

use std::collections::VecDeque;

use neap_scenario::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MS: Nanos = MILLISECOND;
/// One byte takes a microsecond.
const PLAIN: Params = Params { buffer: 20 * MS, ..Params::new(10 * MS, 8e6) };

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}

#[test]
fn packets_fare_as_in_a_queue_that_really_holds_them() {
    let (mut pipe, mut rng) = (Pipe::new(PLAIN), rng());
    let (mut departures, mut now, mut dropped) = (VecDeque::new(), 0, 0);
    for _ in 0..100_000 {
        now += rng.random_range(0..1500) * 1000;
        let bytes = rng.random_range(40..1500);
        departures.retain(|&departure| departure > now);
        let turn = departures.back().copied().unwrap_or(now);
        let departure = (turn - now <= PLAIN.buffer).then_some(turn + bytes * 1000);
        departures.extend(departure);
        dropped += u32::from(departure.is_none());
        assert_eq!(pipe.offer(now, bytes as usize, &mut rng), departure.map(|at| at + PLAIN.delay));
    }
    assert!(dropped > 1000);
}

#[test]
fn jitter_keeps_order_and_loss_takes_its_share() {
    let (mut pipe, mut rng) = (Pipe::new(Params { jitter: 5 * MS, loss: 0.1, ..PLAIN }), rng());
    let arrivals: Vec<_> =
        (0..20_000).filter_map(|i| Some((pipe.offer(i * MS, 0, &mut rng)?, i * MS))).collect();
    assert!(arrivals.is_sorted());
    assert!(arrivals.iter().all(|(arrival, sent)| (10 * MS..=15 * MS).contains(&(arrival - sent))));
    assert!((17_800..18_200).contains(&arrivals.len()));
}

#[test]
fn fluid_fills_the_queue_overflows_and_drains() {
    let (mut pipe, mut rng) = (Pipe::new(PLAIN), rng());
    pipe.set_fluid(0, 16e6);
    assert_eq!((pipe.queue_delay(5 * MS), pipe.fluid_passing(5 * MS)), (5 * MS, 1.0));
    assert_eq!((pipe.queue_delay(SECOND), pipe.fluid_passing(SECOND)), (20 * MS, 0.5));
    let passed = (0..10_000).filter_map(|i| pipe.offer(SECOND + i * MS, 100, &mut rng)).count();
    assert!((4800..5200).contains(&passed), "{passed}");
    pipe.set_fluid(20 * SECOND, 4e6);
    assert_eq!(pipe.queue_delay(20 * SECOND + 10 * MS), 15 * MS);
    assert_eq!(pipe.mean_delay(21 * SECOND, 1000), 11 * MS);
}

#[test]
fn a_cut_drops_everything_and_lets_the_queue_drain() {
    let mut pipe = Pipe::new(PLAIN);
    pipe.set_fluid(0, 16e6);
    pipe.set_cut(SECOND, true);
    assert_eq!(pipe.try_offer(SECOND, 100, &mut rng()), Err(Dropped::Cut));
    assert_eq!((pipe.fluid_passing(SECOND), pipe.queue_delay(2 * SECOND)), (0.0, 0));
}

#[test]
fn queued_bytes_take_longer_at_a_lower_rate() {
    let mut pipe = Pipe::new(PLAIN);
    pipe.offer(0, 4000, &mut rng());
    pipe.set_params(0, Params { rate_bps: 4e6, ..PLAIN });
    assert_eq!(pipe.queue_delay(0), 8 * MS);
}

#[test]
fn a_queue_that_a_packet_overfilled_takes_packets_again_beside_fluid_at_its_full_rate() {
    let (mut pipe, mut rng) = (Pipe::new(PLAIN), rng());
    pipe.set_fluid(0, PLAIN.rate_bps);
    while pipe.offer(0, 1500, &mut rng).is_some() {}
    assert!(pipe.queue_delay(0) > PLAIN.buffer);
    assert_eq!(pipe.queue_delay(SECOND), PLAIN.buffer);
    assert!(pipe.offer(SECOND, 100, &mut rng).is_some());
}
