//! A far host is limited in packets a second. What a flood of small ones shows must not hold back large ones.

use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{Load, MBIT, PACKET, Pair, SlowHost};

const SMALL: usize = 250;

/// A flood of half as much again as the host can read has lasted for so many seconds. The tunnel has room for anything.
fn flooded(host: SlowHost, seconds: u64) -> Pair {
    let mut pair = Pair::with_tunnels(seconds, &[Params::new(MILLISECOND, 10e9)]);
    pair.host = Some((host, 0.0));
    pair.tunnels[0].packet = SMALL;
    pair.tunnels[0].load = Load { mbit: 1.5 * host.packets * SMALL as f64 * MBIT, window: None };
    pair.run(seconds * SECOND);
    pair
}

#[test]
fn a_host_that_owns_up_to_its_drops_teaches_no_capacity() {
    let pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 10);
    assert!(pair.received(0).packets < pair.sent(0).packets * 7 / 10);
    assert!(pair.least_told > 9000.0, "{}", pair.least_told);
}

/// The faster host's limit is beyond the reach of filler, so nothing can test it during the pause.
#[test]
fn a_limit_that_small_packets_taught_is_given_back_to_large_ones() {
    for (packets, flood, pause) in [(20e3, 2, 0), (20e3, 9, 0), (20e3, 30, 2), (200e3, 2, 2), (200e3, 4, 9)] {
        let mut pair = flooded(SlowHost { packets, owns_up: false }, flood);
        let taught = packets * SMALL as f64 * MBIT;
        assert!(pair.least_told < 1.1 * taught, "{} with {packets}", pair.least_told);
        pair.tunnels[0].load = Load::default();
        pair.run(pause * SECOND);

        pair.tunnels[0].packet = PACKET;
        pair.tunnels[0].load = Load { mbit: 2.0 * taught, window: Some(10_000) };
        pair.run(3 * SECOND);
        let before = pair.received(0).bytes;
        pair.run(SECOND);
        let mbit = (pair.received(0).bytes - before) as f64 * MBIT;
        assert!(
            mbit > 1.9 * taught,
            "{mbit} Mbit/s with {packets}, {flood} s of flood and {pause} s of pause"
        );
    }
}
