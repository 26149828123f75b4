//! Stalls, outages and bad lines must teach no false capacity, and must not hide a true one.

use neap_scenario::MILLISECOND;
use neap_scenario::SECOND;

use crate::rig::{DELAY, Load, Pair, TUNNEL_MBIT};

/// Steady UDP, TCP that its application limits, and TCP that its window limits. None fills the tunnel.
const LIGHT: [Load; 5] = [
    Load { mbit: 1.0, window: None },
    Load { mbit: 14.0, window: None },
    Load { mbit: 2.0, window: Some(1000) },
    Load { mbit: 13.0, window: Some(1000) },
    Load { mbit: 18.0, window: Some(16) },
];
/// TCP that keeps 40 ms in the tunnel's queue, and never loses a packet.
const FILLING: Load = Load { mbit: 100.0, window: Some(120) };

fn harsh_pair(seed: u64, load: Load) -> Pair {
    Pair { data_first: true, ..Pair::new(seed, load) }
}

#[test]
fn stalls_of_the_host_teach_no_false_capacity() {
    for (seed, load) in (0..).zip(LIGHT.repeat(2)) {
        for stalls in [(60.0, 6 * MILLISECOND), (8.0, 40 * MILLISECOND)] {
            let mut pair = Pair { stalls, ..harsh_pair(seed, load) };
            pair.run(60 * SECOND);
            let least = pair.least_told;
            assert!(least > 0.85 * TUNNEL_MBIT, "{least} with {load:?}, stalls {stalls:?}, seed {seed}");
        }
    }
}

#[test]
fn a_delay_that_climbs_and_falls_teaches_no_false_capacity() {
    for load in LIGHT {
        let mut pair = harsh_pair(1, load);
        for ms in (1..=12).chain([0; 20]).cycle().take(100) {
            pair.set(0, |params| params.delay = DELAY + 3 * ms * MILLISECOND);
            pair.run(200 * MILLISECOND);
            let least = pair.least_told;
            assert!(least > 0.85 * TUNNEL_MBIT, "{least} with {load:?}");
        }
    }
}

/// Each climb looks just like an overload of 2% that a trial has ended, so some loss cannot be helped.
#[test]
fn a_delay_that_keeps_climbing_does_not_walk_a_limit_down_under_the_traffic_that_fits_it() {
    for seed in 0..5 {
        let mut pair = harsh_pair(seed, Load { mbit: 1.2 * TUNNEL_MBIT, window: None });
        pair.run(5 * SECOND);
        pair.tunnels[0].load.mbit = 0.91 * TUNNEL_MBIT;
        pair.run(5 * SECOND);
        let (sent, lost) = (pair.sent(0).packets, pair.tunnels[0].lost);
        for ms in (1..=12).chain([0; 20]).cycle().take(320) {
            pair.set(0, |params| params.delay = DELAY + ms * MILLISECOND);
            pair.run(50 * MILLISECOND);
        }
        let (sent, lost) = (pair.sent(0).packets - sent, pair.tunnels[0].lost - lost);
        let mbit = pair.mbit(0);
        assert!(mbit > 0.91 * TUNNEL_MBIT && lost < sent / 25, "{mbit}, {lost} lost of {sent}, seed {seed}");
    }
}

#[test]
fn tcp_that_fills_the_tunnel_is_paced_in_spite_of_stalls() {
    for seed in 0..5 {
        let mut pair = Pair { stalls: (60.0, 6 * MILLISECOND), ..harsh_pair(seed, FILLING) };
        pair.run(15 * SECOND);
        let before = pair.received(0).bytes;
        let (least, queue_ms) = pair.run(100 * SECOND);
        let mbit = (pair.received(0).bytes - before) as f64 * 8e-6 / 100.0;
        assert!((least / TUNNEL_MBIT - 1.0).abs() < 0.12, "{least}, seed {seed}");
        assert!(queue_ms < 5.0 && mbit > 0.93 * TUNNEL_MBIT, "{queue_ms} ms, {mbit} Mbit/s, seed {seed}");
    }
}

#[test]
fn a_capacity_that_a_spell_of_loss_taught_is_soon_put_right() {
    for load in [Load { mbit: 6.0, window: None }, FILLING] {
        let mut taught = false;
        for tenths in 3..=12 {
            let mut pair = harsh_pair(1, Load { mbit: load.mbit / 2.0, ..load });
            pair.run(10 * SECOND);
            (pair.tunnels[0].load, pair.loss) = (load, 0.5);
            pair.run(tenths * SECOND / 10);
            pair.loss = 0.0;
            pair.run(3 * SECOND);
            taught |= pair.least_told < 0.6 * TUNNEL_MBIT;
            let (least, queue_ms) = pair.run(20 * SECOND);
            assert!(
                least > 0.85 * TUNNEL_MBIT && queue_ms < 5.0,
                "{least}, {queue_ms} ms with {load:?}, {tenths}"
            );
        }
        assert!(taught, "some spell passes for an overload");
    }
}

#[test]
fn short_outages_and_a_bad_line_teach_no_false_capacity() {
    for seed in 0..20 {
        let mut pair = harsh_pair(seed, Load { mbit: 1.0, window: None });
        pair.cut = true;
        pair.run((100 + 20 * seed) * MILLISECOND);
        pair.cut = false;
        assert_eq!(pair.run(3 * SECOND).0, f64::INFINITY, "after an outage, seed {seed}");

        let mut pair = Pair { loss: 0.1, ..harsh_pair(seed, Load { mbit: 3.0, window: None }) };
        assert_eq!(pair.run(5 * SECOND).0, f64::INFINITY, "on a bad line, seed {seed}");
    }
}

#[test]
fn a_policer_that_lets_trains_through_is_paced_all_the_same() {
    let mut pair = harsh_pair(1, Load { mbit: 12.0, window: None });
    pair.tunnels[0].policer = Some((8.0, 0.0));
    pair.run(30 * SECOND);
    let counts = |pair: &Pair| (pair.sent(0).packets, pair.received(0).packets);
    let before = counts(&pair);
    pair.run(200 * SECOND);
    let (sent, received) = (counts(&pair).0 - before.0, counts(&pair).1 - before.1);
    assert!(received > 150_000 && sent - received < sent / 100, "{received} of {sent}");
}
