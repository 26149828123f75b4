//! Flows that have left a shaper do not move back into it, although trains pass it on its tokens.

use neap_judge::Report;
use neap_scenario::Scenario;
use serde_json::{Value, json};

use crate::known_issues::{is_caused, is_stuck};
use crate::{flow, run, scenario};

/// The seconds' worth of the shaper's rate that are lost. Sixteen flows offer it 144% of that rate, through tunnels to
/// these `ends`, and each has a free detour.
fn lost(duration_s: u32, mbit: f64, bucket_ms: u32, ends: &[&str]) -> f64 {
    let wide = |a, b| json!({"a": a, "b": b, "delay_ms": 15, "rate_mbit": 10_000});
    let shaped = |b| {
        json!({"a": "a", "b": b, "delay_ms": 15, "rate_mbit": mbit, "bucket_ms": bucket_ms,
            "buffer_ms": bucket_ms + 100, "uplink": "site"})
    };
    let tunnels = ends.iter().flat_map(|&end| [shaped(end), wide("r", end)]).chain([wide("a", "r")]);
    let flows = ends.iter().cycle().take(16).map(|end| {
        let mut flow = flow("a", end, 0.09 * mbit);
        flow["start_s"] = json!(14);
        flow
    });
    run(&scenario(duration_s, tunnels.collect(), flows.collect::<Value>(), json!([]))).lost_gbit * 1e3 / mbit
}

#[test]
fn nobody_moves_back_into_a_shaper() {
    for (mbit, bucket_ms) in [(5.0, 16), (50.0, 16), (500.0, 3), (500.0, 1000)] {
        let lost = lost(150, mbit, bucket_ms, &["y"]);
        assert!(lost < 1.0, "{lost} s at {mbit} Mbit/s with {bucket_ms} ms");
    }
}

#[test]
fn nor_into_one_that_two_tunnels_share() {
    for (mbit, bucket_ms) in [(5.0, 100), (50.0, 16), (500.0, 3), (50.0, 1000)] {
        let lost = lost(150, mbit, bucket_ms, &["y", "z"]);
        assert!(lost < 1.0, "{lost} s at {mbit} Mbit/s with {bucket_ms} ms");
    }
}

/// Filler cannot reach this limit, so nothing meets it again until it has begun to creep.
#[test]
fn nor_when_the_limit_is_ten_minutes_old() {
    let lost = lost(740, 2500.0, 100, &["y"]);
    assert!(lost < 1.0, "{lost} s");
}

fn line(a: &str, b: &str, delay_ms: u32, mbit: f64) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": mbit})
}

fn shaped(a: &str, b: &str, delay_ms: u32, mbit: f64) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": mbit, "bucket_ms": 32, "buffer_ms": 80})
}

/// The same, where all such tunnels end in one downlink.
fn into_downlink(a: &str, delay_ms: u32, mbit: f64) -> Value {
    let mut tunnel = shaped(a, "z", delay_ms, mbit);
    tunnel["uplink"] = json!("downlink");
    tunnel
}

/// So many flows to `z`, which begin once the routes have settled and send `mbit` in all.
fn crowd(from: &str, flows: u32, mbit: f64) -> impl Iterator<Item = Value> {
    (0..flows).map(move |nth| {
        json!({"from": from, "to": "z", "rate_mbit": mbit / f64::from(flows), "packet_bytes": 1200,
            "start_s": 20.0 + 0.5 * f64::from(nth) / f64::from(flows)})
    })
}

#[test]
#[should_panic(expected = "known issue: an excess moves into a second shaper")]
fn an_excess_does_not_move_into_a_second_shaper() {
    let network = |has_bucket| {
        let second = if has_bucket { shaped } else { line };
        let narrow = [shaped("a", "z", 5, 4.0), second("a", "m", 6, 4.0)];
        let wide = [("m", "z", 6), ("a", "w", 30), ("w", "z", 30)].map(|(a, b, ms)| line(a, b, ms, 1000.0));
        scenario(100, [&narrow[..], &wide].concat().into(), crowd("a", 22, 11.0).collect(), json!([]))
    };
    assert!(!is_caused(network, is_stuck), "known issue: an excess moves into a second shaper");
}

#[test]
#[should_panic(expected = "known issue: a route moves whole into a shaper")]
fn a_route_that_loses_nothing_does_not_move_whole_into_a_shaper_that_has_become_shorter() {
    let network = |has_bucket| {
        let narrow = if has_bucket { shaped } else { line };
        let tunnels =
            json!([narrow("a", "z", 90, 4.0), line("a", "w", 20, 1000.0), line("w", "z", 20, 1000.0)]);
        let events = json!([{"at_s": 40, "do": "set", "a": "a", "b": "z", "delay_ms": 5}]);
        scenario(120, tunnels, crowd("a", 16, 8.0).collect(), events)
    };
    assert!(!is_caused(network, is_stuck), "known issue: a route moves whole into a shaper");
}

/// Three senders of 3.6 Mbit/s each, whose short tunnels have 8 Mbit/s together, or a third of that each. `queue` has the
/// further fields of those tunnels.
fn three_senders(is_shared: bool, queue: &Value) -> Scenario {
    let senders = [("a", 5), ("b", 6), ("c", 7)];
    let tunnels = senders.iter().flat_map(|&(from, ms)| {
        let mut short = if is_shared { into_downlink(from, ms, 8.0) } else { shaped(from, "z", ms, 2.67) };
        short.as_object_mut().unwrap().extend(queue.as_object().unwrap().clone());
        [short, line(from, "w", 10, 1000.0)]
    });
    let tunnels = tunnels.chain([line("w", "z", 20, 1000.0)]).collect();
    scenario(220, tunnels, senders.iter().flat_map(|(from, _)| crowd(from, 7, 3.6)).collect(), json!([]))
}

#[test]
#[should_panic(expected = "known issue: several senders grant one downlink's room")]
fn senders_that_share_a_downlink_do_not_all_return_to_it() {
    let network = |is_shared| three_senders(is_shared, &json!({}));
    assert!(!is_caused(network, is_stuck), "known issue: several senders grant one downlink's room");
}

#[test]
#[should_panic(expected = "known issue: another sender's move passes for a failure")]
fn senders_that_share_a_policer_do_not_flap() {
    let policer = json!({"policed": true, "bucket_ms": null, "buffer_ms": 1000});
    let flaps = |report: &Report| report.broken().contains(&"bounded_flapping");
    assert!(
        !is_caused(|is_shared| three_senders(is_shared, &policer), flaps),
        "known issue: another sender's move passes for a failure"
    );
}

/// The short way is too narrow at first. Any test load on one way meets the flows of the other in the downlink.
#[test]
fn flows_are_not_counted_twice_where_both_of_their_ways_end_in_one_downlink() {
    for load in [4.5, 6.0, 7.5] {
        let downlinks = [into_downlink("m", 1, 10.0), into_downlink("w", 1, 10.0)];
        let tunnels = [&downlinks[..], &[line("a", "m", 5, 2.5), line("a", "w", 20, 1000.0)]].concat().into();
        let events = json!([{"at_s": 50, "do": "set", "a": "a", "b": "m", "rate_mbit": 1000}]);
        let report = run(&scenario(220, tunnels, crowd("a", 24, load).collect(), events));
        assert!(report.last_minute.excess_ms.p99 < 10.0, "{report}");
    }
}
