//! A tunnel that shares an uplink, and has a narrower bottleneck of its own.

use neap_core::LinkId;
use neap_scenario::{Params, SECOND};

use crate::rig::{MBIT, Pair, Shaper, steady, tunnel};

const OWN_MBIT: f64 = 8.0;

/// Two tunnels on an uplink of 20 Mbit/s. They carry 2 and 4, and the first passes only [`OWN_MBIT`].
fn narrow_beside_wide(seed: u64, is_policed: bool) -> Pair {
    let mut pair = Pair::with_tunnels(seed, &[Params { uplink: Some(0), ..tunnel(20.0) }; 2]);
    if is_policed {
        pair.tunnels[0].policer = Some((OWN_MBIT, 0.0));
    } else {
        pair.tunnels[0].far_shaper =
            Some(Shaper { mbit: OWN_MBIT, bucket_bytes: 50_000, ..Shaper::default() });
    }
    (pair.tunnels[0].load, pair.tunnels[1].load) = (steady(2.0), steady(4.0));
    pair
}

/// Asks the second tunnel for more than the uplink has, until its trains have shown that the two tunnels share it.
fn find_uplink(pair: &mut Pair) {
    for _ in 0..100 {
        if pair.usage(0).uplink.is_some() {
            return;
        }
        let time = pair.time();
        pair.routers[0].measure(time, LinkId(1), 30.0 / MBIT);
        pair.run(SECOND / 2);
    }
    panic!("the uplink is not found");
}

/// For a minute, the first tunnel must not seem wider than it is, nor the second narrower. The second loses nothing.
fn assert_each_keeps_its_capacity(pair: &mut Pair, case: &str) {
    let lost = pair.tunnels[1].lost;
    for _ in 0..60 {
        pair.run(SECOND);
        let [narrow, wide] = [0, 1].map(|link| pair.mbit(link));
        assert!((6.5..9.0).contains(&narrow) && wide > 17.0, "{narrow} and {wide} Mbit/s, {case}");
    }
    assert_eq!(pair.tunnels[1].lost, lost, "{case}");
}

fn overload(pair: &mut Pair) {
    (pair.tunnels[0].load, pair.tunnels[0].demand) = (steady(12.0), Some(12.0));
    pair.run(6 * SECOND);
}

#[test]
fn a_tunnel_keeps_its_limit_when_its_uplink_is_found() {
    for (seed, is_policed) in (0..).zip([true, false].repeat(4)) {
        let mut pair = narrow_beside_wide(seed, is_policed);
        overload(&mut pair);
        find_uplink(&mut pair);
        assert_each_keeps_its_capacity(&mut pair, &format!("seed {seed}"));
    }
}

#[test]
fn a_limit_that_only_one_tunnel_meets_is_not_its_uplinks() {
    for (seed, is_policed) in (0..).zip([true, false].repeat(4)) {
        let mut pair = narrow_beside_wide(seed, is_policed);
        find_uplink(&mut pair);
        overload(&mut pair);
        assert_each_keeps_its_capacity(&mut pair, &format!("seed {seed}"));
    }
}

#[test]
fn a_tunnels_bandwidth_holds_whether_it_is_given_before_or_after_its_uplink_is_found() {
    for is_before in [true, false] {
        let mut pair = narrow_beside_wide(1, true);
        if !is_before {
            find_uplink(&mut pair);
        }
        let time = pair.time();
        pair.routers[0].set_capacity(time, LinkId(0), Some(OWN_MBIT / MBIT));
        find_uplink(&mut pair);
        pair.tunnels[0].demand = Some(12.0);
        assert_each_keeps_its_capacity(&mut pair, &format!("before: {is_before}"));
    }
}

#[test]
fn the_load_of_a_tunnel_with_its_own_limit_still_counts_on_its_uplink() {
    let mut pair = narrow_beside_wide(1, true);
    overload(&mut pair);
    find_uplink(&mut pair);
    pair.run(2 * SECOND);
    let whole = pair.routers[0].uplink_usage(pair.time(), pair.usage(0).uplink.unwrap()).unwrap();
    let offered = pair.tunnels[0].load.mbit + 4.0;
    assert!(whole.capacity * MBIT > 17.0 && (whole.offered * MBIT - offered).abs() < 1.0, "{whole:?}");
}
