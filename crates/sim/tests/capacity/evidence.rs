//! Only a load that outlasts a bucket refutes a limit, and the traffic that is there pays little for the tests.

use neap_core::LinkId;
use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{Load, MBIT, PACKET, Pair, steady, tunnel};

fn shaper(mbit: f64, bucket_ms: u64) -> Params {
    Params { bucket: bucket_ms * MILLISECOND, ..tunnel(mbit) }
}

/// A pair whose tunnel has been offered 144% of its rate. What it has shed keeps asking to come back.
fn overflowed(seed: u64, params: Params) -> Pair {
    let (mut pair, demand) = (Pair::with_tunnels(seed, &[params]), 1.44e-6 * params.rate_bps);
    (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(demand), Some(demand));
    pair.run(10 * SECOND);
    pair
}

#[test]
fn a_shaper_keeps_its_limit_and_the_tests_of_it_drop_nothing_and_queue_little() {
    for (seed, bucket_ms) in (0..).zip([1, 3, 16, 100, 1000]) {
        let mut pair = overflowed(seed, shaper(20.0, bucket_ms));
        let lost = pair.tunnels[0].lost;
        for _ in 0..4500 {
            let (queue_ms, room) = (pair.run(10 * MILLISECOND).1, pair.usage(0).room() * MBIT);
            assert!(room < 21.0 && queue_ms < 25.0, "{room} Mbit/s and {queue_ms} ms with {bucket_ms} ms");
        }
        assert_eq!(pair.tunnels[0].lost, lost, "{bucket_ms} ms");
    }
}

#[test]
fn a_true_hint_outlives_trains_that_pass_on_tokens() {
    for seed in 0..3 {
        let mut pair = Pair::with_tunnels(seed, &[shaper(5.0, 16)]);
        let time = pair.time();
        pair.routers[0].set_capacity(time, LinkId(0), Some(5.0 / MBIT));
        (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(7.2), Some(7.2));
        assert!(pair.seconds_until(20, |pair| pair.usage(0).room() * MBIT > 5.5) >= 20.0, "seed {seed}");
    }
}

/// No filler could load this line, but its trains have shown that it has no bucket.
#[test]
fn trains_find_that_a_fast_line_without_a_bucket_has_grown() {
    let mut pair = overflowed(1, tunnel(200.0));
    pair.set(0, |params| params.rate_bps = 400e6);
    assert!(pair.seconds_until(40, |pair| pair.tunnels[0].load.mbit >= 287.0) < 40.0);
}

#[test]
fn a_shaper_that_is_taken_away_is_found_gone() {
    for (seed, bucket_ms) in (0..).zip([3, 16, 300]) {
        let mut pair = overflowed(seed, shaper(5.0, bucket_ms));
        pair.set(0, |params| *params = tunnel(100.0));
        assert!(pair.seconds_until(60, |pair| pair.tunnels[0].load.mbit >= 7.19) < 60.0, "{bucket_ms} ms");
    }
}

#[test]
fn spells_of_random_loss_hold_back_no_thin_traffic() {
    for (seed, loss) in (0..).zip([0.03, 0.05, 0.05, 0.1, 0.2]) {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(1000.0)]);
        (pair.tunnels[0].load, pair.tunnels[0].packet) = (steady(2.0), 200);
        for _ in 0..2 {
            pair.set(0, |params| params.loss = 0.0);
            pair.run(10 * SECOND);
            pair.set(0, |params| params.loss = loss);
            let is_paced = |pair: &Pair| pair.routers[0].link_view(pair.time(), LinkId(0)).pace.is_some();
            assert!(pair.seconds_until(3, is_paced) >= 3.0, "{loss}, seed {seed}");
        }
    }
}

#[test]
fn nor_any_traffic_that_fills_half_of_a_narrow_line() {
    for seed in 0..8 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(3.0)]);
        (pair.tunnels[0].load, pair.tunnels[0].packet) = (steady(1.5), 200);
        pair.run(10 * SECOND);
        pair.set(0, |params| params.loss = 0.05);
        let is_paced = |pair: &Pair| pair.routers[0].link_view(pair.time(), LinkId(0)).pace.is_some();
        assert!(pair.seconds_until(3, is_paced) >= 3.0, "seed {seed}");
    }
}

/// A stall looks like a bucket that has run dry early, and may set a lower limit that is then refuted.
#[test]
fn a_shaper_keeps_its_limit_on_a_host_that_stalls() {
    for (seed, bucket_ms) in (0..).zip([160, 500].repeat(4)) {
        let mut pair = overflowed(seed, shaper(5.0, bucket_ms));
        pair.stalls = (0.5, 250 * MILLISECOND);
        let has_room = |pair: &Pair| pair.usage(0).room() * MBIT > 5.7;
        assert!(pair.seconds_until(120, has_room) >= 120.0, "{:?}, seed {seed}", pair.usage(0));
    }
}

/// Filler could not outlast a deep bucket at this rate, so the ramps must have measured the bucket.
#[test]
fn a_fast_shaper_that_is_raised_is_found_so_within_a_minute() {
    for (seed, bucket_ms) in (0..).zip([3, 16, 100]) {
        let mut pair = overflowed(seed, shaper(60.0, bucket_ms));
        pair.run(60 * SECOND);
        pair.set(0, |params| params.rate_bps = 120e6);
        assert!(pair.seconds_until(60, |pair| pair.tunnels[0].load.mbit >= 86.0) < 60.0, "{bucket_ms} ms");
    }
}

#[test]
fn a_limit_that_a_flood_of_small_packets_has_met_does_not_hold_back_tcp() {
    for seed in 0..3 {
        let mut pair = Pair::with_tunnels(seed, &[Params { max_pps: 5000.0, ..tunnel(1000.0) }]);
        (pair.tunnels[0].load, pair.tunnels[0].packet) = (steady(12.0), 150);
        pair.run(40 * SECOND);
        assert!(pair.usage(0).measured && pair.mbit(0) < 7.0, "{:?}", pair.usage(0));
        (pair.tunnels[0].load, pair.tunnels[0].packet) = (Load { mbit: 100.0, window: Some(200) }, PACKET);
        let before = pair.received(0).packets;
        pair.run(5 * SECOND);
        let share = (pair.received(0).packets - before) as f64 / (5.0 * 5000.0);
        assert!(share > 0.85, "{share} of the line, seed {seed}");
    }
}

#[test]
fn tcp_has_its_rate_back_within_seconds_of_a_dip() {
    for seed in 0..4 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(20.0)]);
        pair.tunnels[0].load = Load { mbit: 100.0, window: Some(120) };
        for (mbit, seconds) in [(20.0, 15), (4.0, 8), (20.0, 4)] {
            pair.set(0, |params| params.rate_bps = mbit * 1e6);
            pair.run(seconds * SECOND);
        }
        let before = pair.received(0).bytes;
        pair.run(5 * SECOND);
        let mbit = (pair.received(0).bytes - before) as f64 * MBIT / 5.0;
        assert!(mbit > 17.0, "{mbit} Mbit/s, seed {seed}");
    }
}

/// The kernel relays onto a tunnel only while that has no queue in the daemon.
#[test]
fn a_trial_that_finds_no_limit_on_an_unmeasured_tunnel_leaves_no_queue_behind() {
    for seed in 0..3 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(100_000.0)]);
        pair.tunnels[0].load = steady(40.0);
        pair.run(5 * SECOND);
        pair.loss = 0.1;
        let is_queued = |pair: &Pair| pair.routers[0].table().pace(LinkId(0)).is_some();
        assert!(pair.seconds_until(3, is_queued) < 3.0, "seed {seed}");
        assert!(pair.seconds_until(5, |pair| !is_queued(pair)) < 5.0, "{:?}, seed {seed}", pair.usage(0));
    }
}
