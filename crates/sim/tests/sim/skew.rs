//! Tunnels whose two directions differ, between nodes whose clocks neither agree nor run alike.

use neap_judge::Report;
use serde_json::{Value, json};

use crate::{flow, lopsided, run, scenario, tunnel};

/// Two roads from a to d. By round trip, c's is the shorter. Going out, it takes 38 ms and b's takes 15.
fn two_roads(duration_s: u32, events: Value) -> Report {
    let tunnels = json!([
        lopsided("a", "b", 10, 45),
        tunnel("b", "d", 5),
        lopsided("a", "c", 33, 7),
        tunnel("c", "d", 5)
    ]);
    let mut roads = scenario(duration_s, tunnels, json!([flow("a", "d", 1.0), flow("d", "a", 1.0)]), events);
    for (node, ppm) in roads.nodes.iter_mut().zip([200.0, -200.0, 70.0, -130.0]) {
        node.clock_drift_ppm = ppm;
    }
    run(&roads)
}

#[track_caller]
fn assert_on_best_paths(report: &Report) {
    assert!(report.last_minute.excess_ms.max < 0.5, "{report}");
    assert_eq!(report.last_minute.moves, 0, "{report}");
}

#[test]
fn each_direction_takes_its_own_fastest_road_from_the_start() {
    assert_on_best_paths(&two_roads(70, json!([])));
}

#[test]
fn drift_causes_no_announcement_in_an_hour() {
    let (early, late) = (two_roads(120, json!([])), two_roads(3600, json!([])));
    assert_on_best_paths(&late);
    assert_eq!(late.excused_changes, early.excused_changes);
    assert!(late.last_minute.control_bytes <= 1.02 * early.last_minute.control_bytes, "{late}");
}

#[test]
fn a_restart_with_a_clock_that_is_years_off_loses_no_road() {
    for node in ["a", "b", "c"] {
        let start = json!({"at_s": 35, "do": "start", "node": node, "disk": "empty", "clock_offset_s": 3e8});
        assert_on_best_paths(&two_roads(105, json!([{"at_s": 30, "do": "kill", "node": node}, start])));
    }
}

#[test]
fn a_partition_that_heals_after_five_minutes_loses_no_road() {
    let event = |at_s, action, a, b| json!({"at_s": at_s, "do": action, "a": a, "b": b});
    let events =
        [(30, "cut"), (330, "mend")].map(|(at, it)| [event(at, it, "b", "d"), event(at, it, "a", "c")]);
    assert_on_best_paths(&two_roads(400, json!(events.concat())));
}

#[test]
fn a_change_in_one_direction_moves_only_that_direction() {
    let longer = json!([{"at_s": 30, "do": "set", "a": "a", "b": "b", "delay_ms": 90, "delay_back_ms": 45}]);
    assert_on_best_paths(&two_roads(100, longer));
    let shorter = json!([{"at_s": 30, "do": "set", "a": "a", "b": "c", "delay_ms": 2, "delay_back_ms": 7}]);
    assert_on_best_paths(&two_roads(100, shorter));
}
