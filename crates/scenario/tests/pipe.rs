//! The model of one direction of a tunnel.

use std::collections::VecDeque;

use neap_scenario::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

const MS: Nanos = MILLISECOND;
/// One byte takes a microsecond.
const PLAIN: Params = Params { buffer: 20 * MS, ..Params::new(10 * MS, 8e6) };

const FLUID_BITS: f64 = 4000.0;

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
    pipe.set_fluid(0, 16e6, 16e6 / FLUID_BITS);
    assert_eq!((pipe.queue_delay(5 * MS), pipe.fluid_passing(5 * MS)), (5 * MS, 1.0));
    assert_eq!((pipe.queue_delay(SECOND), pipe.fluid_passing(SECOND)), (20 * MS, 0.5));
    let passed = (0..10_000).filter_map(|i| pipe.offer(SECOND + i * MS, 100, &mut rng)).count();
    assert!((4800..5200).contains(&passed), "{passed}");
    pipe.set_fluid(20 * SECOND, 4e6, 4e6 / FLUID_BITS);
    assert_eq!(pipe.queue_delay(20 * SECOND + 10 * MS), 15 * MS);
    assert_eq!(pipe.mean_delay(21 * SECOND, 1000), 11 * MS);
}

#[test]
fn a_cut_drops_everything_and_lets_the_queue_drain() {
    let mut pipe = Pipe::new(PLAIN);
    pipe.set_fluid(0, 16e6, 16e6 / FLUID_BITS);
    pipe.set_cut(SECOND, true);
    assert_eq!(pipe.try_offer(SECOND, 100, Payload::Control, &mut rng()), Err(Dropped::Cut));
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
    pipe.set_fluid(0, PLAIN.rate_bps, PLAIN.rate_bps / FLUID_BITS);
    while pipe.offer(0, 1500, &mut rng).is_some() {}
    assert!(pipe.queue_delay(0) > PLAIN.buffer);
    assert_eq!(pipe.queue_delay(SECOND), PLAIN.buffer);
    assert!(pipe.offer(SECOND, 100, &mut rng).is_some());
}

#[test]
fn data_loss_spares_control_and_a_size_limit_spares_nothing() {
    let (mut pipe, mut rng) = (Pipe::new(Params { data_loss: 1.0, max_bytes: Some(400), ..PLAIN }), rng());
    let mut fate = |bytes, payload| pipe.try_offer(0, bytes, payload, &mut rng).err();
    assert_eq!([400, 401].map(|bytes| fate(bytes, Payload::Control)), [None, Some(Dropped::TooBig)]);
    assert_eq!(fate(400, Payload::Data), Some(Dropped::RandomLoss));
}

#[test]
fn a_policer_treats_packets_as_a_bucket_of_tokens_does_and_holds_none_back() {
    let (mut pipe, mut rng) = (Pipe::new(Params { policed: true, ..PLAIN }), rng());
    let (mut tokens, mut now, mut dropped) = (20_000, 0, 0);
    for _ in 0..100_000 {
        let (gap_us, bytes) = (rng.random_range(2..1200), rng.random_range(40..1500));
        (now, tokens) = (now + gap_us * 1000, (tokens + gap_us).min(20_000));
        let passes = tokens >= bytes;
        (tokens, dropped) = if passes { (tokens - bytes, dropped) } else { (tokens, dropped + 1) };
        assert_eq!(pipe.offer(now, bytes as usize, &mut rng), passes.then_some(now + PLAIN.delay));
    }
    assert!(dropped > 1000);
}

#[test]
fn a_shaper_treats_packets_as_a_queue_in_front_of_a_bucket_of_tokens_does() {
    let (mut pipe, mut rng) = (Pipe::new(Params { bucket: 8 * MS, ..PLAIN }), rng());
    // The time in microseconds at which the last packet left, and the tokens that remained then.
    let (mut left, mut tokens) = (0, 8_000);
    let (mut now, mut fates) = (0, [0; 3]);
    for _ in 0..100_000 {
        now += rng.random_range(2..1500);
        let bytes: u64 = rng.random_range(40..1500);
        let turn = now.max(left);
        let then = (tokens + turn - left).min(8_000);
        let passes = turn - now <= PLAIN.buffer / 1000;
        if passes {
            (left, tokens) = (turn + bytes.saturating_sub(then), then.saturating_sub(bytes));
        }
        fates[usize::from(passes) + usize::from(passes && left == now)] += 1;
        let arrives = pipe.offer(now * 1000, bytes as usize, &mut rng);
        assert_eq!(arrives, passes.then_some(left * 1000 + PLAIN.delay));
    }
    assert!(fates.iter().all(|&count| count > 1000), "dropped, queued and passed at once: {fates:?}");
}

#[test]
fn fluid_empties_a_shaper_s_bucket_before_it_fills_the_queue() {
    let mut pipe = Pipe::new(Params { bucket: 50 * MS, ..PLAIN });
    pipe.set_fluid(0, 16e6, 16e6 / FLUID_BITS);
    let at = |ms| (pipe.queue_delay(ms * MS) / MS, pipe.fluid_onward(ms * MS), pipe.fluid_passing(ms * MS));
    assert_eq!([49, 55, 71].map(at), [(0, 1.0, 1.0), (5, 0.5, 1.0), (20, 0.5, 0.5)]);
}

#[test]
fn a_burst_passes_a_policer_at_line_rate_until_the_bucket_is_empty() {
    let (mut pipe, mut rng) = (Pipe::new(Params { policed: true, ..PLAIN }), rng());
    let arrivals: Vec<_> = (0..30).filter_map(|_| pipe.offer(0, 1250, &mut rng)).collect();
    assert_eq!(arrivals, (0..16).map(|i| PLAIN.delay + i * 1000).collect::<Vec<_>>());
    pipe.set_fluid(SECOND, 16e6, 4000.0);
    assert_eq!([19, 21].map(|ms| pipe.fluid_onward(SECOND + ms * MS)), [1.0, 0.5]);
    assert_eq!(pipe.queue_delay(2 * SECOND), 0);
}

/// The share of rare packets of `bytes` that arrive, and their mean wait in milliseconds.
/// `between` is called before each with its time.
fn probe(pipe: &mut Pipe, bytes: usize, mut between: impl FnMut(&mut Pipe, Nanos)) -> (f64, f64) {
    let (mut rng, empty, count) = (rng(), pipe.params().empty_delay(bytes), 10_000);
    let mut wait = |now| {
        between(pipe, now);
        Some((pipe.offer(now, bytes, &mut rng)? - now).saturating_sub(empty) as f64 / MS as f64)
    };
    // A backlog that never empties moves on a lattice, so the gap must be no multiple of a packet's time.
    let waits: Vec<_> = (1..=count).filter_map(|i| wait(i * 90_123_457)).collect();
    (waits.len() as f64 / count as f64, waits.iter().sum::<f64>() / waits.len() as f64)
}

#[test]
fn an_exhausted_policer_favours_small_packets_beside_fluid_as_beside_poisson_packets() {
    let params = Params { policed: true, ..PLAIN };
    for bytes in [80, 500, 1200] {
        let (mut rng, mut next) = (ChaCha8Rng::seed_from_u64(2), 0);
        let (exact, _) = probe(&mut Pipe::new(params), bytes, |pipe, now| {
            while next < now {
                pipe.offer(next, 500, &mut rng);
                next += (rng.sample::<f64, _>(Exp1) * 1e9 / 3000.0) as Nanos;
            }
        });
        let mut fluid = Underlay::new(0, Grain::Fluid).pipe(params);
        fluid.set_fluid(0, 12e6, 3000.0);
        let (drawn, _) = probe(&mut fluid, bytes, |_, _| {});
        assert!((exact - drawn).abs() < 0.03, "{bytes} bytes: {exact} and {drawn}");
    }
}

#[test]
fn cross_traffic_queues_as_in_m_d_1_below_full_load_and_shares_the_loss_above_it() {
    for grain in [Grain::Packets, Grain::Fluid] {
        let pipe = |load: f64| {
            Underlay::new(0, grain).pipe(Params { cross_bps: load * 8e6, buffer: 100 * MS, ..PLAIN })
        };
        for load in [0.3, 0.6, 0.85] {
            let ((passed, wait_ms), theory_ms) =
                (probe(&mut pipe(load), 0, |_, _| {}), 1.2 * load / (2.0 * (1.0 - load)));
            assert!(
                passed == 1.0 && (wait_ms / theory_ms - 1.0).abs() < 0.08,
                "{grain:?} {load}: {wait_ms} ms"
            );
        }
        let (passed, wait_ms) = probe(&mut pipe(1.6), 0, |_, _| {});
        assert!((passed - 1.0 / 1.6).abs() < 0.02 && wait_ms > 98.0, "{grain:?}: {passed}, {wait_ms} ms");
    }
}

#[test]
fn a_burst_crosses_cross_traffic_at_the_full_rate() {
    for grain in [Grain::Packets, Grain::Fluid] {
        let (mut pipe, mut rng) = (Underlay::new(0, grain).pipe(Params { cross_bps: 4e6, ..PLAIN }), rng());
        for now in (1..100).map(|s| s * SECOND) {
            let arrivals = [(); 4].map(|()| pipe.offer(now, 1000, &mut rng).unwrap());
            assert!(
                arrivals.array_windows().all(|[first, next]| (next - first).abs_diff(MS) < 2),
                "{grain:?}"
            );
        }
    }
}

#[test]
fn directions_on_an_uplink_wait_for_each_other_and_overflow_together() {
    let (underlay, mut rng) = (Underlay::new(1, Grain::Fluid), rng());
    let [mut one, mut other] = [(); 2].map(|()| underlay.pipe(Params { uplink: Some(0), ..PLAIN }));
    one.offer(0, 5000, &mut rng);
    assert_eq!(other.offer(0, 1000, &mut rng), Some(16 * MS));
    one.set_fluid(SECOND, 4e6, 1000.0);
    other.set_fluid(SECOND, 12e6, 3000.0);
    assert_eq!([&one, &other].map(|pipe| pipe.fluid_passing(2 * SECOND)), [0.5; 2]);
    assert_eq!(one.spilt_ns(2 * SECOND), (490 * MS) as f64, "half of all that came once the queue was full");
    other.set_params(2 * SECOND, PLAIN);
    assert_eq!([&one, &other].map(Pipe::queue_load), [0.5, 1.5]);
}

/// The share of packets of `bytes`, one in each `gap`, that arrive in 100 s.
fn passing(params: Params, bytes: usize, gap: Nanos) -> f64 {
    let (mut pipe, mut rng, count) = (Pipe::new(params), rng(), 100 * SECOND / gap);
    (0..count).filter_map(|index| pipe.offer(index * gap, bytes, &mut rng)).count() as f64 / count as f64
}

#[test]
fn a_limit_of_packets_holds_small_ones_back_and_the_rate_large_ones() {
    for policed in [false, true] {
        let params = Params { max_pps: 2000.0, policed, ..PLAIN };
        for (bytes, share) in [(100, 0.5), (1000, 0.25)] {
            assert!((passing(params, bytes, MS / 4) - share).abs() < 0.001, "{bytes} bytes");
            let mut pipe = Underlay::new(0, Grain::Fluid).pipe(params);
            pipe.set_fluid(0, 4000.0 * 8.0 * bytes as f64, 4000.0);
            assert_eq!(pipe.fluid_passing(SECOND), share, "{bytes} bytes as a fluid");
        }
    }
}

#[test]
fn loss_in_bursts_keeps_its_mean_and_comes_in_runs_of_the_given_length() {
    let (mut pipe, mut rng) = (Pipe::new(Params { loss: 0.1, loss_burst: 50 * MS, ..PLAIN }), rng());
    let lost: Vec<_> = (0..1_000_000).map(|ms| pipe.offer(ms * MS, 100, &mut rng).is_none()).collect();
    let bursts: Vec<_> = lost.chunk_by(|a, b| a == b).filter(|run| run[0]).map(<[_]>::len).collect();
    let packets: usize = bursts.iter().sum();
    assert!((90_000..110_000).contains(&packets), "{packets}");
    assert!((46..55).contains(&(packets / bursts.len())), "{packets} in {}", bursts.len());
}

#[test]
fn a_rate_swings_within_its_range_once_a_period_for_all_on_its_uplink() {
    let params = Params { rate_swing: 3.0, swing_period: 100 * MS, ..PLAIN };
    assert!((passing(params, 1000, MS / 4) - 0.5).abs() < 0.02, "the mean rate is twice the least");

    let (underlay, mut rng) = (Underlay::new(1, Grain::Fluid), rng());
    let mut pipes = [(); 2].map(|()| underlay.pipe(Params { uplink: Some(0), ..params }));
    for now in (0..1000).map(|step| step * 50 * MS) {
        let changed = pipes.each_mut().map(|pipe| pipe.wander(now, &mut rng));
        assert_eq!(changed, [now % (100 * MS) == 0, false]);
        assert!((8e6..24e6).contains(&pipes[0].rate_bps()) && pipes[0].rate_bps() == pipes[1].rate_bps());
    }
}

#[test]
fn tunnels_lose_together_in_the_bursts_that_they_share_and_in_no_others() {
    let tunnel = |b, bursts| serde_json::json!({"a": "a", "b": b, "delay_ms": 1, "rate_mbit": 8, "loss": 0.1, "shared_bursts": bursts});
    let bursts = |name| serde_json::json!({"name": name, "loss": 0.2, "loss_burst_ms": 20});
    let nodes = ["a", "b", "c", "d"].map(|name| serde_json::json!({"name": name}));
    let mut file = serde_json::json!({
        "name": "star", "duration_s": 9, "nodes": nodes, "shared_bursts": [bursts("east"), bursts("west")],
        "tunnels": [tunnel("b", "east"), tunnel("c", "east"), tunnel("d", "west")],
    });
    let (scenario, mut rng) = (Scenario::from_json(&file.to_string()).unwrap(), rng());
    assert!((scenario.tunnels[0].params[0].loss - 0.28).abs() < 1e-9);
    // Each pipe is looked at with its own rhythm.
    let lost = [1, 2, 4].map(|gap: usize| {
        let mut pipe = Pipe::new(scenario.tunnels[gap / 2].params[0]);
        let all = (0..400_000).step_by(gap).map(|ms| pipe.offer(ms * MS, 100, &mut rng).is_none());
        all.collect::<Vec<_>>().into_iter().step_by(4 / gap).collect::<Vec<_>>()
    });
    for (other, expected) in [(0, 0.28), (1, 0.208), (2, 0.28 * 0.28)] {
        let both = lost[0].iter().zip(&lost[other]).filter(|(a, b)| **a && **b).count() as f64 / 1e5;
        assert!((both - expected).abs() < 0.015, "{both} with tunnel {other}");
    }

    file["tunnels"][2]["shared_bursts"] = "north".into();
    assert_eq!(Scenario::from_json(&file.to_string()).unwrap_err().field, "tunnels[2].shared_bursts");
}
