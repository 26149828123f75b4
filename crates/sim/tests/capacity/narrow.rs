//! Slow lines, most of which pass under a hundred packets a second.

use neap_core::{Condition, LinkId, NodeId, Record};
use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{DELAY, Load, Pair, Shaper, steady};

/// Overloads a line. Returns the share of what is sent into it that it loses, and whether it stays sound and busy.
fn overload(seed: u64, mbit: f64, load: f64) -> (f64, bool) {
    let line = Params { buffer: 100 * MILLISECOND, ..Params::new(DELAY, mbit * 1e6) };
    let mut pair = Pair::with_tunnels(seed, &[line]);
    pair.tunnels[0].load = steady(load);
    pair.run(10 * SECOND);
    let before = [pair.sent(0), pair.received(0)].map(|it| it.packets as f64);
    pair.run(80 * SECOND);
    let [sent, received] =
        [pair.sent(0).packets as f64 - before[0], pair.received(0).packets as f64 - before[1]];
    let view = pair.routers[0].link_view(pair.time(), LinkId(0));
    (1.0 - received / sent, view.condition == Condition::Sound && received > 0.7 * 80.0 * 100.0 * mbit)
}

/// The same for a line that must stay sound and be kept busy. Returns the loss.
fn loss_in_full_line(seed: u64, mbit: f64, load: f64) -> f64 {
    let (loss, works) = overload(seed, mbit, load);
    assert!(works, "{load} Mbit/s into {mbit} left the line lossy or idle, with seed {seed}");
    loss
}

#[test]
fn an_overloaded_slow_line_is_paced_and_not_lossy() {
    for (seed, (mbit, load)) in (0..).zip([(0.5, 5.8), (0.8, 5.8), (1.0, 5.8), (0.8, 1.3)].repeat(3)) {
        let loss = loss_in_full_line(seed, mbit, load);
        assert!(loss < 0.03, "{loss} of {load} Mbit/s into {mbit}");
    }
}

#[test]
fn a_flooded_line_of_thirty_packets_a_second_is_paced_to_its_rate() {
    for seed in 0..20 {
        let loss = loss_in_full_line(seed, 0.3, 5.8);
        assert!(loss < 0.03, "{loss} with seed {seed}");
    }
}

#[test]
fn a_line_that_under_a_hundred_large_packets_a_second_overflow_is_paced() {
    for (seed, (mbit, load)) in (0..).zip([(0.5, 0.85), (0.7, 0.9)].repeat(4)) {
        let loss = loss_in_full_line(seed, mbit, load);
        assert!(loss < 0.03, "{loss} of {load} Mbit/s into {mbit}");
    }
}

#[test]
#[should_panic(expected = "known issue: a line that under 400 kbit/s overflow is not paced")]
fn a_line_that_a_trickle_overflows_is_paced() {
    let (loss, _) = overload(0, 0.2, 0.35);
    // Without any pacing, the line would deliver 0.2 of 0.35.
    assert!(loss < 0.5, "the line delivers less than it can, and loses {loss}");
    assert!(loss < 0.03, "known issue: a line that under 400 kbit/s overflow is not paced, and loses {loss}");
}

#[test]
fn a_thin_flow_is_not_paced_on_a_line_whose_delay_swings_and_that_loses_nothing() {
    for seed in 0..6 {
        let line = Params { buffer: SECOND, ..Params::new(DELAY, 20e6) };
        let mut pair = Pair::with_tunnels(seed, &[line]);
        pair.tunnels[0].load = steady(0.6);
        pair.run(10 * SECOND);
        for step in 0..2000_u64 {
            pair.set(0, |params| params.delay = DELAY + (200 - (step % 400).abs_diff(200)) * MILLISECOND);
            pair.run(20 * MILLISECOND);
            let pace = pair.routers[0].link_view(pair.time(), LinkId(0)).pace;
            assert_eq!(pace, None, "at step {step} with seed {seed}");
        }
    }
}

/// The shortest train takes 19 ms of this line, and the pace leaves only 2% in which to work that off.
#[test]
fn bulk_makes_way_for_a_train_on_a_slow_line() {
    for seed in 0..4 {
        let line = Params { buffer: 100 * MILLISECOND, ..Params::new(DELAY, 4e6) };
        let mut pair = Pair::with_tunnels(seed, &[line]);
        pair.tunnels[0].load = Load { mbit: 10.0, window: Some(30) };
        pair.run(40 * SECOND);
        let queued = (0..9000).filter(|_| pair.run(10 * MILLISECOND).1 > 10.0).count();
        assert!(queued < 45, "for {queued} of 9,000 hundredths with seed {seed}");
    }
}

/// Each record takes seconds of these lines, whose full queues still have room for small packets (bug 1620).
#[test]
fn tests_and_pings_leave_a_slow_line_to_a_storm_of_records() {
    let record = |round| Record {
        name: "1".into(),
        prefixes: (1..=900).map(|nth| format!("fd01:{round}:{nth}::/64").parse().unwrap()).collect(),
        ..Record::default()
    };
    for (seed, mbit) in (0..20).flat_map(|seed| [(seed, 0.048), (seed, 0.032)]) {
        let mut pair = Pair::with_tunnels(seed, &[Params::new(MILLISECOND, 1e9)]);
        let tunnel = &mut pair.tunnels[0];
        tunnel.shaper = Some(Shaper { mbit, bucket_bytes: 3000, more_queue: 475 * MILLISECOND, paid: 0 });
        (tunnel.packet, tunnel.load) = (170, steady(0.007));
        for round in 1..=15 {
            let now = pair.time();
            pair.routers[0].set_record(now, record(round));
            pair.run(SECOND + seed * MILLISECOND);
        }
        let last = record(15);
        let wait = pair.seconds_until(60, |pair| pair.routers[1].record(NodeId(1)) == Some(&last));
        let downs = pair.routers[0].counters().link_downs;
        assert!(wait < 20.0 && downs == 0, "{wait} s and {downs} downs at {mbit} Mbit/s with seed {seed}");
    }
}
