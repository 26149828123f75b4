//! Networks that are known to break a promise. Each test is expected to fail.
//!
//! Any change to the core may mend one seed of the search by chance, so a test of those has several, with many draws of each. The others build
//! a small network for one cause, and first show that all is well without that cause.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::rates::failures;
use crate::relief::{crowd, new_delay, on_node, sized};
use crate::{flow, scenario};

/// The first of the search's seeds whose network fails in this way, and the draw in which it does.
fn first_to_fail(kind: &str, seeds: &[u64]) -> Option<(u64, u64)> {
    let fails = |&(seed, draw): &(u64, u64)| {
        let options = Options { seed: Some(draw), ..Options::default() };
        let report = simulate(&neap_sim::search::scenario(seed).resolve().unwrap(), options, |_| {});
        failures(&report).iter().any(|it| it == kind)
    };
    (0..50).flat_map(|draw| seeds.iter().map(move |&seed| (seed, seed + draw))).find(fails)
}

const FLAPPING: [u64; 8] = [58, 94, 7700433, 7701778, 7701855, 7701874, 7702007, 7702148];

#[test]
#[should_panic(expected = "known issue: routes flap")]
fn no_route_flaps_under_a_steady_load() {
    assert_eq!(first_to_fail("flaps", &FLAPPING), None, "known issue: routes flap");
}

#[test]
#[should_panic(expected = "known issue: flows swing back")]
fn no_flow_swings_back_to_a_path_that_it_has_left() {
    assert_eq!(first_to_fail("severe.swings", &FLAPPING), None, "known issue: flows swing back");
}

#[test]
#[should_panic(expected = "known issue: flows stay in a full queue")]
fn no_flow_stays_in_a_full_queue_beside_room() {
    let seeds = [1, 53, 7700036, 7700039, 7700051, 7701216, 7701297];
    assert_eq!(first_to_fail("no_herding", &seeds), None, "known issue: flows stay in a full queue");
}

#[test]
#[should_panic(expected = "known issue: the cost leaves out a short queue")]
fn no_flow_of_the_search_stays_a_millisecond_slow_on_a_narrow_or_shared_line() {
    let failed = first_to_fail("locality", &[210, 990, 1467, 30902, 31935]);
    assert_eq!(failed, None, "known issue: the cost leaves out a short queue");
}

#[test]
#[should_panic(expected = "known issue: the hold is spent on the second-best path")]
fn no_flow_of_the_search_stays_slow_because_the_best_path_opened_just_after_its_move() {
    let failed = first_to_fail("locality", &[199, 1503, 30104, 30606, 7700258]);
    assert_eq!(failed, None, "known issue: the hold is spent on the second-best path");
}

/// Whether `is_bad` holds in any of eight draws of the scenario with its cause. It must hold in none without.
fn is_caused(scenario: impl Fn(bool) -> Scenario, is_bad: impl Fn(&Report) -> bool) -> bool {
    let any_draw = |scenario: Scenario| {
        (0..8).any(|seed| {
            is_bad(&simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {}))
        })
    };
    assert!(!any_draw(scenario(false)), "it goes wrong without the cause too");
    any_draw(scenario(true))
}

fn is_slow(report: &Report) -> bool {
    report.slow_flows > 0
}

fn is_stuck(report: &Report) -> bool {
    report.stuck_flows > 0
}

fn only_if(has_cause: bool, events: &[Value]) -> Value {
    if has_cause { events.into() } else { json!([]) }
}

fn cross_traffic(at_s: f64, a: &str, b: &str, mbit: u32) -> Value {
    json!({"at_s": at_s, "do": "set", "a": a, "b": b, "cross_mbit": mbit})
}

/// A direct tunnel of 20 Mbit/s, and two ways round it of 100.
fn two_ways_round() -> Value {
    let way = |by, delay_ms| [sized("a", by, delay_ms, 100), sized(by, "z", delay_ms, 100)];
    [&[sized("a", "z", 5, 20)][..], &way("b", 5), &way("c", 8)].concat().into()
}

#[test]
#[should_panic(expected = "known issue: the cost leaves out a packet's time on the line")]
fn no_flow_stays_a_millisecond_slow_on_a_narrow_line() {
    let network = |is_narrow| {
        let hop =
            |a, b| json!({"a": a, "b": b, "delay_ms": 0.1, "rate_mbit": if is_narrow { 20 } else { 1000 }});
        let tunnels =
            json!([hop("a", "b"), hop("b", "z"), {"a": "a", "b": "z", "delay_ms": 0.4, "rate_mbit": 1000}]);
        let flows = json!([{"from": "a", "to": "z", "rate_mbit": 0.5, "packet_bytes": 1300}]);
        scenario(100, tunnels, flows, json!([]))
    };
    assert!(!is_caused(network, is_slow), "known issue: the cost leaves out a packet's time on the line");
}

#[test]
#[should_panic(expected = "known issue: the hold is spent on the second-best path")]
fn no_flow_stays_slow_because_the_best_path_opened_just_after_its_move() {
    let network = |has_moved| {
        let ways = [("a", "z", 40), ("a", "b", 40), ("b", "z", 5), ("a", "c", 40), ("c", "z", 1)];
        let mut events = vec![new_delay(25.0, "a", "c", 2)];
        events.splice(0..0, bool::then(has_moved, || new_delay(20.0, "a", "b", 15)));
        let tunnels = ways.map(|(a, b, delay_ms)| sized(a, b, delay_ms, 100));
        scenario(90, json!(tunnels), crowd(1, 0.0), events.into())
    };
    let is_mostly_slow = |report: &Report| report.last_minute.excess_ms.p50 > 10.0;
    assert!(!is_caused(network, is_mostly_slow), "known issue: the hold is spent on the second-best path");
}

/// Other people may fill a jittery line for ten seconds, which drives 300 Mbit/s onto a way that is four times as long.
fn after_passing_cross_traffic(duration_s: u32, has_passed: bool) -> Scenario {
    let direct = json!({"a": "a", "b": "z", "delay_ms": 10, "rate_mbit": 1000, "jitter_ms": 3});
    let tunnels = json!([direct, sized("a", "b", 20, 1000), sized("b", "z", 20, 1000)]);
    let events = only_if(has_passed, &[cross_traffic(15.0, "a", "z", 900), cross_traffic(25.0, "a", "z", 0)]);
    scenario(duration_s, tunnels, vec![flow("a", "z", 30.0); 10].into(), events)
}

#[test]
#[should_panic(expected = "known issue: room is believed to be taken")]
fn no_flow_stays_slow_beside_an_idle_tunnel_that_is_believed_full() {
    let report = simulate(&after_passing_cross_traffic(800, true), Options::default(), |_| {});
    assert!(report.last_minute.excess_ms.max < 10.0, "the belief must end after ten minutes: {report}");
    let network = |has_passed| after_passing_cross_traffic(150, has_passed);
    assert!(!is_caused(network, is_slow), "known issue: room is believed to be taken");
}

#[test]
fn no_flow_loses_for_a_moment_after_each_of_several_faults() {
    let network = |has_faults| {
        let crash = |(at_s, relay)| [on_node(at_s, "kill", relay), on_node(at_s + 2.0, "start", relay)];
        let events = only_if(has_faults, &[(15.0, "b"), (25.0, "c"), (35.0, "b")].map(crash).concat());
        scenario(70, two_ways_round(), crowd(60, 0.0), events)
    };
    let is_stuck_for_moments = |report: &Report| is_stuck(report) && report.last_minute.loss < 0.05;
    assert!(!is_caused(network, is_stuck_for_moments));
}

#[test]
#[should_panic(expected = "known issue: room cannot be proved in time")]
fn no_flow_stays_in_a_full_queue_beside_a_long_and_jittery_path_with_room() {
    let network = |is_jittery| {
        let jitter_ms = if is_jittery { 60 } else { 0 };
        let long = json!({"a": "a", "b": "b", "delay_ms": 250, "rate_mbit": 1000, "jitter_ms": jitter_ms});
        let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 50, "start_s": 15}); 32];
        scenario(
            60,
            json!([sized("a", "z", 30, 1000), long, sized("b", "z", 50, 1000)]),
            flows.into(),
            json!([]),
        )
    };
    assert!(!is_caused(network, is_stuck), "known issue: room cannot be proved in time");
}

/// A crowd spills at 15 s, and other people fill most of its detour from `at_s` on.
fn spill_beside_cross_traffic(at_s: f64) -> impl Fn(bool) -> Scenario {
    move |is_shared| {
        scenario(
            60,
            two_ways_round(),
            crowd(40, 15.0),
            only_if(is_shared, &[cross_traffic(at_s, "b", "z", 85)]),
        )
    }
}

#[test]
#[should_panic(expected = "known issue: the hold keeps flows in an overflow")]
fn no_flow_stays_in_a_queue_that_filled_just_after_its_move() {
    let network = spill_beside_cross_traffic(20.0);
    assert!(!is_caused(network, is_stuck), "known issue: the hold keeps flows in an overflow");
}

#[test]
#[should_panic(expected = "known issue: a first measurement misses other people's traffic")]
fn no_flow_moves_onto_a_line_that_other_people_already_fill() {
    let network = spill_beside_cross_traffic(10.0);
    assert!(!is_caused(network, is_stuck), "known issue: a first measurement misses other people's traffic");
}

#[test]
#[should_panic(expected = "known issue: small packets wait a minute to return to a hole")]
fn no_flow_stays_in_a_full_queue_beside_a_hole_that_it_would_pass() {
    // The large packets of another ingress show the hole, and the vector leaves it for both.
    let network = |has_hole| {
        let tunnels = [("a", "z", 100), ("a", "b", 10), ("b", "z", 100), ("y", "a", 100)];
        let tunnels = tunnels.map(|(a, b, rate_mbit)| sized(a, b, 5, rate_mbit));
        let mut flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 1, "packet_bytes": 200}); 20];
        flows.push(json!({"from": "y", "to": "z", "rate_mbit": 0.1, "packet_bytes": 1300}));
        let hole = json!({"at_s": 20, "do": "set", "a": "a", "b": "z", "max_bytes": 1000});
        scenario(80, json!(tunnels), flows.into(), only_if(has_hole, &[hole]))
    };
    assert!(!is_caused(network, is_stuck), "known issue: small packets wait a minute to return to a hole");
}

#[test]
#[should_panic(expected = "known issue: a fast spell of a line passes for room")]
fn no_flow_returns_to_a_line_that_was_fast_only_while_it_was_measured() {
    let is_drawn_back = |at_s: u32| {
        let rate = |at_s, mbit| json!({"at_s": at_s, "do": "set", "a": "a", "b": "z", "rate_mbit": mbit});
        let events = |has_spell| only_if(has_spell, &[rate(at_s, 60), rate(at_s + 8, 20)]);
        is_caused(|has_spell| scenario(90, two_ways_round(), crowd(30, 0.0), events(has_spell)), is_stuck)
    };
    assert!(!(20..50).step_by(2).any(is_drawn_back), "known issue: a fast spell of a line passes for room");
}
