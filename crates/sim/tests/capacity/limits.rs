//! What routes act on once a minute must be right the first time: the limit, the blame for loss, and the excuse.

use neap_core::{Condition, LinkId, REHEARSED_FOR, Rehearsed};
use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{Load, MBIT, Pair, Shaper, steady, tunnel};

fn meets_policer_within(pair: &mut Pair, seconds: u64) -> bool {
    pair.seconds_until(seconds, |pair| pair.usage(0).policed) < seconds as f64
}

fn is_lossy(pair: &Pair) -> bool {
    pair.routers[0].link_view(pair.time(), LinkId(0)).condition == Condition::Lossy
}

#[test]
fn other_peoples_traffic_lowers_the_limit_and_excuses_no_route() {
    for (seed, before) in (0..5).flat_map(|seed| [(seed, 50.0), (seed, 10.0)]) {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(100.0)]);
        pair.tunnels[0].load = steady(70.0);
        pair.run(3 * SECOND);
        pair.tunnels[0].load = steady(before);
        pair.run(10 * SECOND);
        pair.set(0, |params| params.cross_bps = 70e6);
        assert!(!meets_policer_within(&mut pair, 15), "seed {seed}");
        pair.tunnels[0].load = steady(50.0);
        assert!(!meets_policer_within(&mut pair, 5), "seed {seed}");
        pair.run(3 * SECOND);
        assert!(pair.mbit(0) < 35.0, "{:?}, seed {seed}", pair.usage(0));
    }
}

#[test]
fn no_bucket_passes_for_room() {
    for (seed, bucket_ms) in [(1, 600), (2, 1200), (3, 2000)] {
        let params = Params { policed: true, buffer: bucket_ms * MILLISECOND, ..tunnel(10.0) };
        let mut pair = Pair::with_tunnels(seed, &[params]);
        (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(14.0), Some(14.0));
        assert!(meets_policer_within(&mut pair, 10));
        let wrong = |pair: &Pair| !pair.usage(0).measured || (pair.mbit(0) - 10.0).abs() > 0.6;
        assert!(pair.seconds_until(100, wrong) >= 100.0, "{:?} with {bucket_ms} ms", pair.usage(0));
    }
}

/// The result of loading a link with 11 Mbit/s, of which 2 are its own traffic, and how long that took.
fn rehearse(pair: &mut Pair) -> (Rehearsed, f64) {
    pair.tunnels[0].load = steady(2.0);
    pair.run(5 * SECOND);
    let began = pair.time();
    pair.routers[0].begin_rehearsal(began, LinkId(0), 11.0 / MBIT);
    loop {
        pair.run(SECOND / 20);
        let time = pair.time();
        if let Some(shown) = pair.routers[0].finish_rehearsal(time, LinkId(0)) {
            return (shown, (time - began).as_secs());
        }
    }
}

#[test]
fn a_rehearsal_finds_the_rate_behind_a_bucket_and_passes_a_line_that_has_room() {
    for seed in 0..5 {
        for (mbit, bucket_ms) in [(4.0, 20), (4.0, 2000), (9.0, 200)] {
            let params = Params { policed: true, buffer: bucket_ms * MILLISECOND, ..tunnel(mbit) };
            let (shown, took) = rehearse(&mut Pair::with_tunnels(seed, &[params]));
            let found = shown.limit.unwrap_or(0.0) * MBIT;
            assert!((found / mbit - 1.0).abs() < 0.1, "{shown:?} of {mbit}, seed {seed}");
            assert!(took - shown.carried_for.as_secs() < 1.2, "{shown:?} after {took} s, seed {seed}");
        }
        let (shown, _) = rehearse(&mut Pair::with_tunnels(seed, &[tunnel(12.0)]));
        assert!(shown.limit.is_none() && shown.carried_for >= REHEARSED_FOR, "{shown:?}, seed {seed}");
    }
}

/// To a train, a shaper whose bucket has filled looks just like a line that has become faster.
#[test]
fn a_survey_keeps_the_limit_that_traffic_has_met() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(20.0)]);
        pair.tunnels[0].load = steady(25.0);
        pair.run(12 * SECOND);
        pair.tunnels[0].load = steady(0.0);
        pair.run(5 * SECOND);
        pair.set(0, |params| *params = tunnel(30.0));
        for _ in 0..3 {
            let time = pair.time();
            pair.routers[0].begin_survey(time, LinkId(0), 50.0 / MBIT);
            let shown = loop {
                pair.run(SECOND / 20);
                let time = pair.time();
                if let Some(shown) = pair.routers[0].finish_survey(time, LinkId(0)) {
                    break shown;
                }
            };
            pair.run(2 * SECOND);
            assert!(shown.rate * MBIT < 21.0 && !shown.exact, "{shown:?}, seed {seed}");
            assert!(pair.usage(0).measured && pair.mbit(0) < 21.0, "{:?}, seed {seed}", pair.usage(0));
        }
    }
}

#[test]
fn a_claim_keeps_the_limit_that_traffic_has_met_on_a_shaper() {
    for seed in 0..100 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(1000.0)]);
        pair.tunnels[0].shaper = Some(Shaper { mbit: 20.0, bucket_bytes: 5000, ..Shaper::default() });
        pair.tunnels[0].load = steady(25.0);
        pair.run(12 * SECOND);
        assert!(pair.mbit(0) < 21.0, "{:?}", pair.usage(0));
        pair.tunnels[0].load = steady(0.0);
        for _ in 0..600 {
            let time = pair.time();
            pair.routers[0].measure(time, LinkId(0), 30.0 / MBIT);
            pair.run(SECOND / 10);
            let room = pair.usage(0).room() * MBIT;
            assert!(room < 22.0, "{room} Mbit/s, seed {seed}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a train overfills a shallow queue")]
fn a_survey_costs_a_line_with_a_shallow_queue_no_packet() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[Params { buffer: 20 * MILLISECOND, ..tunnel(6.0) }]);
        pair.tunnels[0].load = steady(4.6);
        pair.run(5 * SECOND);
        let lost = pair.tunnels[0].lost;
        pair.run(SECOND);
        assert_eq!(pair.tunnels[0].lost, lost, "the load does not fit");
        let time = pair.time();
        pair.routers[0].begin_survey(time, LinkId(0), 50.0 / MBIT);
        pair.run(4 * SECOND);
        assert_eq!(pair.tunnels[0].lost, lost, "known issue: a train overfills a shallow queue");
    }
}

#[test]
fn loss_that_has_ended_neither_inflates_a_limit_nor_hides_an_overload() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[Params { policed: true, ..tunnel(10.0) }]);
        (pair.tunnels[0].load, pair.loss) = (steady(6.0), 0.3);
        pair.run(5 * SECOND);
        pair.loss = 0.0;
        pair.run(3 * SECOND);
        pair.tunnels[0].load = steady(12.0);
        pair.run(3 * SECOND);
        assert!(
            pair.usage(0).measured && (pair.mbit(0) - 10.0).abs() < 0.5,
            "{:?}, seed {seed}",
            pair.usage(0)
        );
    }
}

#[test]
fn our_own_overload_is_never_the_tunnel_s_loss() {
    let shallow = Params { buffer: 6 * MILLISECOND, ..tunnel(20.0) };
    for (params, mbit) in [
        (Params { policed: true, ..tunnel(20.0) }, 20.6),
        (Params { policed: true, buffer: SECOND, ..tunnel(20.0) }, 60.0),
        (Params { cross_bps: 12e6, ..shallow }, 12.0),
    ] {
        for seed in 0..4 {
            let mut pair = Pair::with_tunnels(seed, &[params]);
            pair.tunnels[0].load = steady(mbit);
            assert!(pair.seconds_until(10, is_lossy) >= 10.0, "{params:?}, seed {seed}");
        }
    }
}

#[test]
fn a_lossy_line_is_found_lossy_and_teaches_no_limit() {
    for (seed, loss) in (0..).zip([0.02, 0.04, 0.08].repeat(4)) {
        let mut pair = Pair { loss, ..Pair::with_tunnels(seed, &[tunnel(100.0)]) };
        pair.tunnels[0].load = steady(20.0);
        let took = pair.seconds_until(10, is_lossy);
        assert!(took < 6.0, "{took} s at {loss}, seed {seed}");
        assert_eq!(pair.run(10 * SECOND).0, f64::INFINITY, "{loss}, seed {seed}");
    }
}

#[test]
fn a_flood_that_keeps_hellos_out_is_measured_all_the_same() {
    for seed in 0..10 {
        let mut pair = Pair { data_first: true, ..Pair::with_tunnels(seed, &[tunnel(10.0)]) };
        pair.tunnels[0].load = steady(500.0);
        let took = pair.seconds_until(10, |pair| pair.usage(0).measured);
        assert!(
            took < 3.0 && (pair.mbit(0) - 10.0).abs() < 1.0,
            "{took} s, {:?}, seed {seed}",
            pair.usage(0)
        );
    }
}

#[test]
fn a_low_limit_is_refuted_though_trains_overfill_the_buffer() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[Params { policed: true, ..tunnel(2.0) }]);
        (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(4.0), Some(4.0));
        pair.run(2 * SECOND);
        assert!(pair.mbit(0) < 2.2);
        pair.set(0, |params| *params = Params { buffer: MILLISECOND, ..tunnel(20.0) });
        assert!(pair.seconds_until(60, |pair| pair.mbit(0) > 5.0) < 45.0, "seed {seed}");
    }
}

#[test]
fn room_that_jitter_hides_from_trains_is_proved_by_a_ramp() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[Params { jitter: 40 * MILLISECOND, ..tunnel(100.0) }]);
        pair.run(10 * SECOND);
        let took = (0..20).position(|_| {
            let time = pair.time();
            pair.routers[0].measure(time, LinkId(0), 70.0 / MBIT);
            pair.run(SECOND / 2);
            pair.mbit(0) >= 70.0
        });
        assert!(took.is_some(), "{:?}, seed {seed}", pair.usage(0));
    }
}

#[test]
fn tunnels_behind_one_policer_are_joined() {
    for seed in 0..5 {
        let mut pair =
            Pair::with_tunnels(seed, &[Params { uplink: Some(0), policed: true, ..tunnel(20.0) }; 2]);
        (pair.tunnels[0].load, pair.tunnels[1].load) = (steady(13.0), steady(15.3));
        pair.run(5 * SECOND);
        assert!(
            pair.usage(1).uplink.is_some() && (pair.mbit(1) - 20.0).abs() < 2.5,
            "{:?}, seed {seed}",
            pair.usage(1)
        );
    }
}

#[test]
fn test_traffic_has_one_bound_for_the_node_whatever_is_asked() {
    let mut pair = Pair::with_tunnels(1, &[Params { jitter: 40 * MILLISECOND, ..tunnel(1000.0) }; 8]);
    for _ in 0..120 {
        let time = pair.time();
        (0..8).for_each(|link| pair.routers[0].measure(time, LinkId(link), 900.0 / MBIT));
        pair.run(SECOND / 2);
    }
    let sent: usize = pair.tunnels.iter().map(|tunnel| tunnel.control_bytes).sum();
    // The allowances give 16 MB at once and 1.1 MB a second, and hellos come on top.
    assert!((16_000_000..84_000_000).contains(&sent), "{sent}");
}

/// A policer has gone, and filler tests its limit. Then the tunnel begins to drop most packets.
#[test]
fn a_ramp_with_filler_hides_no_failure() {
    for seed in 0..5 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(100.0)]);
        (pair.tunnels[0].policer, pair.tunnels[0].load) = (Some((2.0, 0.0)), steady(3.0));
        pair.run(10 * SECOND);
        (pair.tunnels[0].policer, pair.tunnels[0].load) = (None, steady(1.0));
        let fills = (0..1000).any(|_| {
            let (time, before) = (pair.time(), pair.tunnels[0].control_bytes);
            pair.routers[0].measure(time, LinkId(0), 8.0 / MBIT);
            pair.run(SECOND / 20);
            pair.usage(0).measuring && (3000..9000).contains(&(pair.tunnels[0].control_bytes - before))
        });
        pair.set(0, |params| params.loss = 0.6);
        let took = pair.seconds_until(20, |pair| {
            pair.routers[0].link_view(pair.time(), LinkId(0)).condition == Condition::Lossy
        });
        assert!(fills && took < 3.5, "{took} s with seed {seed}");
    }
}

/// A provider allows 40 Mbit/s while a bucket of 12 MB lasts, and then the 4 Mbit/s that refill it.
#[test]
fn a_limit_sets_no_pace_once_a_deep_bucket_has_filled_again() {
    for seed in 0..4 {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(40.0)]);
        pair.tunnels[0].shaper = Some(Shaper { mbit: 4.0, bucket_bytes: 12_000_000, ..Shaper::default() });
        let transfer = Load { mbit: 100.0, window: Some(120) };
        pair.tunnels[0].load = transfer;
        pair.run(20 * SECOND);
        pair.tunnels[0].load = Load::default();
        pair.run(27 * SECOND);
        assert!(pair.mbit(0) < 5.0, "grants stay wary: {:?}", pair.usage(0));
        let before = pair.received(0).bytes;
        pair.tunnels[0].load = transfer;
        let took = pair.seconds_until(30, |pair| pair.received(0).bytes - before > 10_000_000);
        assert!(took < 3.0, "{took} s, seed {seed}");
    }
}
