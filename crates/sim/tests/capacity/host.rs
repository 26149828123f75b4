//! A far host is limited in packets a second. What a flood of small ones shows must not hold back large ones.

use neap_core::{Condition, LinkId, Meter, Metric};
use neap_scenario::{MILLISECOND, Params, SECOND};

use crate::rig::{Load, MBIT, PACKET, Pair, SlowHost, steady};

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
fn a_host_that_owns_up_to_its_drops_is_a_bottleneck_that_adds_nothing_to_the_cost() {
    let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 2);
    let before = [pair.sent(0), pair.received(0)].map(|it| it.packets as f64);
    pair.run(20 * SECOND);
    let [sent, received] =
        [pair.sent(0).packets as f64 - before[0], pair.received(0).packets as f64 - before[1]];
    assert!(received > 0.99 * sent && received > 0.9 * 20.0 * 20e3, "{received} of {sent}");
    assert!(pair.usage(0).measured && (34.0..41.0).contains(&pair.mbit(0)), "{:?}", pair.usage(0));
    assert_eq!(pair.routers[0].link_view(pair.time(), LinkId(0)).price, Metric::ZERO);

    pair.host = None;
    pair.run(12 * SECOND);
    let lost = pair.tunnels[0].lost;
    pair.run(SECOND);
    assert!(pair.tunnels[0].lost == lost && pair.mbit(0) > 66.0, "{:?}", pair.usage(0));
}

/// The host spares only messages that are shorter than the flood's, so any other thin flow loses at each of those moments.
#[test]
#[should_panic(expected = "known issue: each test of a host's limit makes it shed")]
fn a_host_that_stays_overloaded_sheds_nothing_once_it_is_paced() {
    let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 3);
    let before = pair.counts[1].waited().overruns;
    pair.run(12 * SECOND);
    assert_eq!(
        pair.counts[1].waited().overruns,
        before,
        "known issue: each test of a host's limit makes it shed"
    );
}

#[test]
fn a_host_that_owns_up_to_a_brief_overload_teaches_no_capacity() {
    let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 0);
    pair.run(700 * MILLISECOND);
    assert!(pair.received(0).packets < pair.sent(0).packets * 7 / 10);
    pair.host = None;
    pair.run(10 * SECOND);
    assert!(pair.least_told > 9000.0, "{}", pair.least_told);
}

/// The host says on every link that it sheds, as it does if the links share a receive queue.
#[test]
fn a_host_that_keeps_shedding_hides_no_black_hole() {
    for (packets, loss) in [(1000.0, 1.0), (50.0, 1.0), (2.0, 1.0), (50.0, 0.75)] {
        let mut pair = Pair::new(1, steady(packets * PACKET as f64 * MBIT));
        pair.claims_to_shed = true;
        pair.run(5 * SECOND);
        pair.loss = loss;
        let took = pair.seconds_until(10, |pair| {
            pair.routers[0].link_view(pair.time(), LinkId(0)).condition == Condition::Lossy
        });
        assert!(took < 8.0, "{took} s with {packets} packets a second");
    }
}

/// The faster host's limit is beyond the reach of filler, so nothing can test it during the pause.
fn assert_large_packets_pass(owns_up: bool, within_s: u64) {
    for (packets, flood, pause) in [(20e3, 2, 0), (20e3, 9, 0), (20e3, 30, 2), (200e3, 2, 2), (200e3, 4, 9)] {
        let mut pair = flooded(SlowHost { packets, owns_up }, flood);
        let taught = packets * SMALL as f64 * MBIT;
        assert!(pair.least_told < 1.1 * taught, "{} with {packets}", pair.least_told);
        pair.tunnels[0].load = Load::default();
        pair.run(pause * SECOND);

        pair.tunnels[0].packet = PACKET;
        pair.tunnels[0].load = Load { mbit: 2.0 * taught, window: Some(10_000) };
        pair.run(within_s * SECOND);
        let before = pair.received(0).bytes;
        pair.run(SECOND);
        let mbit = (pair.received(0).bytes - before) as f64 * MBIT;
        assert!(
            mbit > 1.9 * taught,
            "{mbit} Mbit/s with {packets}, {flood} s of flood and {pause} s of pause"
        );
    }
}

#[test]
fn a_limit_that_small_packets_taught_is_given_back_to_large_ones() {
    assert_large_packets_pass(false, 3);
}

/// Admission keeps the load under the limit, so no traffic ever refutes it.
#[test]
fn a_host_that_was_slow_for_a_while_is_soon_granted_more_again() {
    let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 8);
    assert!(pair.usage(0).measured && pair.mbit(0) < 41.0, "{:?}", pair.usage(0));
    (pair.host, pair.tunnels[0].demand) = (None, Some(100.0));
    let took = pair.seconds_until(15, |pair| pair.tunnels[0].load.mbit == 100.0);
    assert!(took < 15.0, "{:?}", pair.usage(0));
}

#[test]
fn a_limit_that_a_host_owned_up_to_for_small_packets_lapses_for_large_ones() {
    assert_large_packets_pass(true, 8);
}

/// Only the sender's queue is fair to each flow.
#[test]
#[should_panic(expected = "known issue: a host sheds blindly until its senders are paced")]
fn a_flood_is_paced_before_its_host_has_shed_for_a_second() {
    let sheds_after = |seconds| {
        let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, seconds);
        let before = pair.counts[1].waited().overruns;
        pair.run(100 * MILLISECOND);
        pair.counts[1].waited().overruns > before
    };
    assert!(sheds_after(0) && !sheds_after(3));
    assert!(!sheds_after(1), "known issue: a host sheds blindly until its senders are paced");
}

#[test]
#[should_panic(expected = "known issue: a host's limit outlasts the surge")]
fn a_host_that_has_caught_up_with_a_surge_is_sent_all_of_it_within_a_second() {
    let lost_after = |overload_ms| {
        let mut pair = flooded(SlowHost { packets: 20e3, owns_up: true }, 0);
        pair.run(overload_ms * MILLISECOND);
        pair.host = None;
        pair.run(SECOND);
        let before = pair.tunnels[0].lost;
        pair.run(SECOND);
        pair.tunnels[0].lost - before
    };
    assert_eq!(lost_after(700), 0);
    assert_eq!(lost_after(2000), 0, "known issue: a host's limit outlasts the surge");
}
