//! The models of TCP and of restless lines, on one bare tunnel of 100 Mbit/s, against figures worked out by hand.

use neap_judge::Report;
use serde_json::{Value, json};

use crate::{bare, flow, scenario, tunnel};

fn line(fields: Value, flows: Value, events: Value) -> Report {
    let mut line = tunnel("a", "b", 20);
    line.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    bare(&scenario(100, json!([line]), flows, events))
}

fn bulk() -> Value {
    json!({"from": "a", "to": "b", "rate_mbit": 1000, "kind": "bulk"})
}

fn assert_near(found: f64, expected: f64, within: f64) {
    assert!((found / expected - 1.0).abs() <= within, "{found} for {expected}");
}

#[test]
fn tcp_overfills_a_line_that_has_shrunk_for_one_round_trip() {
    let lost_mbit = |delay_ms: u32| {
        let shrink = json!([{"at_s": 60, "do": "set", "a": "a", "b": "b", "rate_mbit": 25}]);
        let game = json!({"from": "a", "to": "b", "rate_mbit": 0.1, "start_s": 59, "stop_s": 61});
        1e3 * line(json!({"delay_ms": delay_ms, "delay_back_ms": delay_ms}), json!([bulk(), game]), shrink)
            .lost_gbit
    };
    // Three quarters of everything is dropped until TCP hears of it. Before and after, 0.2% is.
    for delay_ms in [20, 100] {
        assert_near(lost_mbit(delay_ms), 0.1 * (0.75e-3 * f64::from(2 * delay_ms) + 0.004), 0.02);
    }
}

#[test]
fn a_spike_of_delay_between_two_samples_counts_for_as_long_as_it_lasted() {
    // The queue rises to 50 ms in 0.1 s, and is gone 0.05 s later.
    let burst = json!({"from": "a", "to": "b", "rate_mbit": 150, "start_s": 50.1, "stop_s": 50.2});
    let excess = line(json!({}), json!([flow("a", "b", 0.001), burst]), json!([])).last_minute.excess_ms;
    assert_near(excess.max, 50.0, 0.05);
    assert_near(excess.mean, 25.0 * (0.15 + 0.1) / 60.1, 0.15);
}

#[test]
fn a_limit_of_packets_counts_them_whatever_their_size() {
    let limit = json!({"max_pps": 5000});
    let small = json!({"from": "a", "to": "b", "rate_mbit": 8, "packet_bytes": 100});
    assert_near(line(limit.clone(), json!([small]), json!([])).last_minute.loss, 0.5, 0.01);
    // The steady flow is 1,000 packets a second, and TCP gets the other 4,000.
    let report = line(limit, json!([bulk(), flow("a", "b", 4.0)]), json!([]));
    assert_near(report.last_minute.bulk_mbit, 4000.0 * 1420.0 * 8e-6, 0.01);
}

#[test]
fn tcp_follows_a_rate_that_swings() {
    let report = line(json!({"rate_swing": 3, "swing_ms": 500}), json!([bulk()]), json!([]));
    assert_near(report.last_minute.bulk_mbit, 200.0, 0.08);
}

#[test]
fn another_program_s_transfers_take_equal_shares_for_as_long_as_they_run() {
    let flows = json!([bulk(), flow("a", "b", 0.1)]);
    let beside = line(json!({"cross_flows": 3}), flows.clone(), json!([])).last_minute;
    assert_near(beside.bulk_mbit, 25.0, 0.02);
    assert_near(beside.excess_ms.p50, 100.0, 0.01);
    let end = json!([{"at_s": 20, "do": "set", "a": "a", "b": "b", "cross_flows": 0}]);
    assert_near(line(json!({"cross_flows": 3}), flows, end).last_minute.bulk_mbit, 100.0, 0.01);
}

#[test]
fn long_bursts_silence_a_tunnel_where_the_same_loss_spread_evenly_does_not() {
    let downs = |burst_ms: u32| {
        let report =
            line(json!({"loss": 0.1, "loss_burst_ms": burst_ms}), json!([flow("a", "b", 1.0)]), json!([]));
        report.false_downs.unwrap()
    };
    assert!(downs(0) == 0 && downs(1000) > 0);
}

#[test]
fn tcp_spends_a_policer_s_bucket_and_then_keeps_to_its_rate() {
    let policer = json!({"policed": true, "buffer_ms": 30_000});
    let late = json!({"from": "a", "to": "b", "rate_mbit": 1000, "kind": "bulk", "start_s": 80});
    assert_near(
        line(policer, json!([late]), json!([])).last_minute.bulk_mbit,
        100.0 * (30.0 + 20.0) / 60.0,
        0.02,
    );
}
