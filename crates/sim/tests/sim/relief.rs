//! Flows that once stayed in a full queue, or on a slow path, beside room.

use serde_json::{Value, json};

use crate::{flow, run, scenario};

fn sized(a: &str, b: &str, delay_ms: u32, rate_mbit: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": rate_mbit})
}

fn starting(start_s: f64, rate_mbit: u32) -> Value {
    json!({"from": "a", "to": "z", "rate_mbit": rate_mbit, "start_s": start_s})
}

#[test]
fn bulk_leaves_a_tunnel_that_is_full_of_traffic_which_cannot() {
    for from in ["a", "far"] {
        let tunnels = json!([
            sized("a", "z", 10, 100),
            sized("a", "b", 20, 30),
            sized("b", "z", 20, 30),
            sized("far", "a", 1, 1000)
        ]);
        let bulk = json!({"from": from, "to": "z", "rate_mbit": 20, "kind": "bulk", "start_s": 15});
        let report = run(&scenario(90, tunnels, json!([flow("a", "z", 94.0), bulk]), json!([])));
        assert!(report.last_minute.bulk_mbit > 19.0, "{report}");
    }
}

#[test]
fn bulk_that_is_refused_a_far_better_path_takes_a_better_one() {
    // Through its jitter, the wide tunnel cannot be shown to be eight times as wide as the direct one.
    let wide = json!({"a": "b", "b": "z", "delay_ms": 5, "rate_mbit": 1000, "jitter_ms": 1.5});
    let tunnels = json!([sized("a", "z", 5, 100), sized("a", "b", 5, 1000), wide]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 400, "kind": "bulk"}]);
    let report = run(&scenario(100, tunnels, flows, json!([])));
    assert!(report.last_minute.bulk_mbit > 390.0, "{report}");
}

#[test]
fn flows_on_hold_leave_an_overflow_for_a_tunnel_that_is_mended() {
    // The way through c is hardly longer than that through b, but far too narrow.
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 12, 100),
        sized("b", "z", 1, 100),
        sized("a", "c", 14, 20),
        sized("c", "z", 1, 20)
    ]);
    let events = json!([{"at_s": 30, "do": "cut", "a": "b", "b": "z"}, {"at_s": 45, "do": "mend", "a": "b", "b": "z"}]);
    let report = run(&scenario(115, tunnels, vec![starting(12.0, 10); 15].into(), events));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

#[test]
fn a_flow_that_begins_just_before_or_after_a_spill_is_not_left_in_the_overflow() {
    for step in 1..12 {
        let tunnels = json!([
            sized("a", "z", 5, 100),
            sized("a", "b", 5, 100),
            sized("b", "z", 5, 100),
            sized("a", "c", 15, 1000),
            sized("c", "z", 15, 1000)
        ]);
        let mut flows = vec![flow("a", "z", 1.0); 20];
        flows.extend(vec![starting(20.0, 20); 5]);
        flows.push(starting(20.0 + 0.05 * f64::from(step), 70));
        let report = run(&scenario(60, tunnels, flows.into(), json!([])));
        assert!(report.lost_gbit < 0.1, "step {step}: {report}");
    }
}

#[test]
fn a_false_limit_is_tested_for_all_the_flows_that_it_keeps_slow() {
    // A moment of loss sets a limit that leaves room for one of the flows, but not for them all.
    let tunnels = json!([sized("a", "z", 6, 20), sized("a", "b", 4, 100), sized("b", "z", 30, 1000)]);
    let events = json!([
        {"at_s": 9.1, "do": "set", "a": "a", "b": "z", "data_loss": 0.15},
        {"at_s": 9.8, "do": "set", "a": "a", "b": "z", "data_loss": 0},
    ]);
    let report = run(&scenario(135, tunnels, vec![flow("a", "z", 0.1); 20].into(), events));
    assert!(report.last_minute.excess_ms.max < 1.0, "{report}");
}

#[test]
fn a_new_flow_does_not_start_on_an_idle_detour_that_is_too_narrow_for_it() {
    let tunnels = json!([sized("a", "z", 5, 100), sized("a", "b", 4, 5), sized("b", "z", 4, 5)]);
    // A passing load sends the light flow onto the detour, which is empty again when the last two flows begin.
    let mut flows = vec![starting(12.0, 9); 8];
    for (rate_mbit, stop_s) in [(21, 20), (1, 25)] {
        flows.push(json!({"from": "a", "to": "z", "rate_mbit": rate_mbit, "start_s": 12, "stop_s": stop_s}));
    }
    flows.extend([starting(30.0, 9), starting(40.0, 9)]);
    let report = run(&scenario(100, tunnels, flows.into(), json!([])));
    assert!(report.lost_gbit < 0.001, "{report}");
}
