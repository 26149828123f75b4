//! Policers, other people's traffic and shared uplinks, under the simplest admission that there could be.

use neap_core::LinkId;
use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{Load, MBIT, Pair, steady, tunnel};

const BULK: Load = Load { mbit: 100.0, window: Some(120) };

/// All of the demand starts on the tunnel.
fn admitted(seed: u64, params: Params, demand: f64) -> Pair {
    let mut pair = Pair::with_tunnels(seed, &[params]);
    (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(demand), Some(demand));
    pair
}

/// What the first tunnel loses in that many seconds, as a share of `demand`.
fn loss(pair: &mut Pair, seconds: u64, demand: f64) -> f64 {
    let before = pair.tunnels[0].lost;
    pair.run(seconds * SECOND);
    (pair.tunnels[0].lost - before) as f64 / (100.0 * demand * seconds as f64)
}

/// About one draw in seven is slower than the aim, or is more than 5% out.
fn overloads_known_late_or_roughly() -> Vec<(u64, f64)> {
    let is_miss = |&(seed, times): &(u64, f64)| {
        let mut pair = Pair::with_tunnels(seed, &[tunnel(50.0)]);
        pair.run(seed % 12 * 37 * MILLISECOND);
        pair.tunnels[0].load = steady(50.0 * times);
        let took = pair.seconds_until(5, |pair| pair.usage(0).measured);
        let error = (pair.mbit(0) / 50.0 - 1.0).abs();
        pair.run(SECOND);
        assert!(!pair.usage(0).policed, "a first measurement is no change of the underlay");
        assert!(took < 3.0 && error < 0.15, "{took} s and {error} out at {times}, seed {seed}");
        took >= 0.45 || error >= 0.05
    };
    (0..).zip([1.2, 1.5, 2.0, 3.0].repeat(50)).filter(is_miss).collect()
}

#[test]
#[should_panic(expected = "known issue: an overload is measured late or roughly")]
fn an_overload_is_always_known_in_a_third_of_a_second() {
    assert!(
        overloads_known_late_or_roughly().is_empty(),
        "known issue: an overload is measured late or roughly"
    );
}

#[test]
fn an_overload_is_usually_known_in_a_third_of_a_second() {
    let misses = overloads_known_late_or_roughly();
    assert!(misses.len() <= 45, "{misses:?}");
}

#[test]
fn a_load_that_creeps_up_is_measured_before_it_overflows() {
    for (mbit, jitter) in [(10.0, 0), (100.0, MILLISECOND), (400.0, MILLISECOND / 3)] {
        let mut pair = Pair::with_tunnels(1, &[Params { jitter, ..tunnel(mbit) }]);
        for percent in 1..=80 {
            pair.tunnels[0].load = steady(mbit * f64::from(percent) / 100.0);
            pair.run(200 * MILLISECOND);
        }
        assert!(pair.usage(0).measured && (pair.mbit(0) / mbit - 1.0).abs() < 0.06, "{:?}", pair.usage(0));
        let before = pair.tunnels[0].control_bytes;
        pair.run(60 * SECOND);
        assert!(pair.tunnels[0].control_bytes - before < 40_000, "once measured, it is left alone");
        assert_eq!(pair.tunnels[0].lost, 0);
    }
}

#[test]
fn a_policer_is_kept_to_and_its_end_is_found() {
    for (seed, buffer_ms, later) in [(1, 100, 1000.0), (2, 10, 13.0), (3, 300, 20.0)] {
        let mut pair =
            admitted(seed, Params { policed: true, buffer: buffer_ms * MILLISECOND, ..tunnel(10.0) }, 14.4);
        assert!(pair.seconds_until(5, |pair| pair.usage(0).policed) < 2.0);
        pair.run(30 * SECOND);
        let lost = loss(&mut pair, 200, 14.4);
        assert!(
            lost < 0.001 && (pair.mbit(0) - 10.0).abs() < 0.6,
            "{lost}, {:?}, seed {seed}",
            pair.usage(0)
        );
        pair.set(0, |params| params.rate_bps = later * 1e6);
        let took = pair.seconds_until(100, |pair| pair.tunnels[0].load.mbit >= f64::min(0.8 * later, 14.4));
        assert!(took < 45.0 && loss(&mut pair, 60, 14.4) < 0.001, "{took} s, to {later}");
    }
}

#[test]
fn other_peoples_traffic_is_left_its_room_until_it_ends() {
    for (seed, cross, buffer_ms) in [(1, 90.0, 100), (2, 60.0, 100), (3, 75.0, 20), (4, 70.0, 500)] {
        let mut pair = admitted(seed, Params { buffer: buffer_ms * MILLISECOND, ..tunnel(100.0) }, 48.0);
        pair.run(5 * SECOND);
        pair.set(0, |params| params.cross_bps = cross * 1e6);
        pair.run(15 * SECOND);
        let (lost, total) = (loss(&mut pair, 100, 48.0), cross + 0.87 * pair.mbit(0));
        assert!(lost < 0.001 && (80.0..95.0).contains(&total), "{lost} lost, {total} full beside {cross}");
        pair.set(0, |params| params.cross_bps = 0.0);
        let took = pair.seconds_until(100, |pair| pair.tunnels[0].load.mbit == 48.0);
        assert!(took < 45.0, "{took} s after {cross}");
    }
}

/// In about one draw of twelve, ours is let in too far or not at all.
fn misjudged_cross_traffic() -> Vec<String> {
    let miss = |seed| {
        let mut pair = Pair::with_tunnels(seed, &[Params { cross_bps: 70e6, ..tunnel(100.0) }]);
        pair.tunnels[0].demand = Some(48.0);
        let lost = loss(&mut pair, 10, 48.0);
        let total = 70.0 + pair.tunnels[0].load.mbit;
        assert!(lost < 0.01 && total < 98.0, "{lost} lost, {total} full, seed {seed}");
        (lost > 0.0 || !(80.0..95.0).contains(&total))
            .then(|| format!("{lost} lost, {total} full, seed {seed}"))
    };
    (0..100).filter_map(miss).collect()
}

#[test]
#[should_panic(expected = "known issue: other people's traffic is misjudged")]
fn other_peoples_traffic_is_always_found_before_ours_is_let_in() {
    assert!(misjudged_cross_traffic().is_empty(), "known issue: other people's traffic is misjudged");
}

#[test]
fn other_peoples_traffic_is_usually_found_before_ours_is_let_in() {
    let misses = misjudged_cross_traffic();
    assert!(misses.len() <= 18, "{misses:?}");
}

#[test]
fn bulk_leaves_no_queue_beside_other_peoples_traffic() {
    let mut pair = Pair::with_tunnels(1, &[Params { cross_bps: 6e6, ..tunnel(20.0) }]);
    pair.tunnels[0].load = Load { window: Some(400), ..BULK };
    pair.run(15 * SECOND);
    let before = pair.received(0).bytes;
    let (_, queue_ms) = pair.run(60 * SECOND);
    let mbit = (pair.received(0).bytes - before) as f64 * MBIT / 60.0;
    assert!(queue_ms < 15.0 && mbit > 12.0, "{queue_ms} ms, {mbit} Mbit/s");
}

fn uplinks(pair: &Pair) -> Vec<Option<u16>> {
    (0..pair.tunnels.len()).map(|link| pair.usage(link).uplink.map(|id| id.0.0)).collect()
}

#[test]
fn tunnels_on_one_uplink_are_found_and_those_that_only_fill_together_are_not() {
    let on = |uplink| Params { uplink, ..tunnel(20.0) };
    for (seed, stalls) in (0..).zip([(0.0, 0), (20.0, 3 * MILLISECOND)].repeat(3)) {
        let tunnels = [Some(0), None, Some(0), None, Some(1), Some(1)].map(on);
        let mut pair = Pair { stalls, ..Pair::with_tunnels(seed, &tunnels) };
        for (tunnel, params) in pair.tunnels.iter_mut().zip(tunnels) {
            tunnel.load = steady(if params.uplink.is_some() { 14.4 } else { 28.8 });
        }
        let expected = [Some(0), None, Some(0), None, Some(4), Some(4)];
        let took = pair.seconds_until(60, |pair| uplinks(pair) == expected);
        assert!(took < 10.0, "{took} s, {:?}, seed {seed}", uplinks(&pair));
        pair.run(5 * SECOND);
        let (_, queue_ms) = pair.run(30 * SECOND);
        let whole = pair.routers[0].uplink_usage(pair.time(), pair.usage(0).uplink.unwrap()).unwrap();
        assert!(
            (whole.capacity * MBIT - 20.0).abs() < 1.0 && (whole.offered * MBIT - 28.8).abs() < 1.0,
            "{whole:?}"
        );
        assert!(
            uplinks(&pair) == expected && queue_ms < 5.0,
            "{queue_ms} ms, {:?}, seed {seed}",
            uplinks(&pair)
        );
    }
}

#[test]
fn an_idle_tunnel_is_found_to_share_a_full_uplink_before_it_is_granted() {
    let mut pair = Pair::with_tunnels(1, &[Params { uplink: Some(0), ..tunnel(20.0) }; 2]);
    pair.tunnels[0].load = steady(17.0);
    pair.run(3 * SECOND);
    let time = pair.time();
    pair.routers[0].measure(time, LinkId(1), 10.0 / MBIT);
    assert!(pair.seconds_until(5, |pair| !pair.usage(1).measuring) < 1.0);
    assert_eq!(uplinks(&pair), [Some(0); 2]);
}

#[test]
fn bulk_on_an_uplink_spares_its_other_tunnels_until_they_part() {
    let mut pair = Pair::with_tunnels(1, &[Params { uplink: Some(0), ..tunnel(20.0) }; 3]);
    [steady(4.0), BULK, BULK]
        .into_iter()
        .zip(&mut pair.tunnels)
        .for_each(|(load, tunnel)| tunnel.load = load);
    pair.run(15 * SECOND);
    let bulk_mbit = |pair: &mut Pair| {
        let before = [1, 2].map(|link| (link, pair.received(link).bytes));
        let (_, queue_ms) = pair.run(20 * SECOND);
        assert!(queue_ms < 3.0, "{queue_ms} ms");
        before.map(|(link, before)| (pair.received(link).bytes - before) as f64 * MBIT / 20.0)
    };
    let (lost, shared) = (pair.tunnels[0].lost, bulk_mbit(&mut pair));
    assert!(shared.iter().all(|&mbit| mbit > 7.2) && pair.tunnels[0].lost == lost, "{shared:?}");
    pair.set(2, |params| params.uplink = None);
    pair.run(45 * SECOND);
    assert_eq!(uplinks(&pair), [Some(0), Some(0), None]);
    let apart = bulk_mbit(&mut pair);
    assert!(apart[0] > 14.5 && apart[1] > 18.5, "{apart:?}");
}
