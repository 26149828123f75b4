//! Light flows beside bulk TCP and overload, on tunnels of 100 Mbit/s with 100 ms of buffer.

use serde_json::{Value, json};

use crate::{flow, run, scenario, tunnel};

fn bulk(from: &str, to: &str, count: usize) -> Vec<Value> {
    vec![json!({"from": from, "to": to, "rate_mbit": 1000, "kind": "bulk"}); count]
}

fn with_games(mut flows: Vec<Value>) -> Value {
    flows.extend(vec![flow("a", "b", 0.1); 20]);
    flows.into()
}

fn beside_bulk(duration_s: u32, events: Value) -> neap_judge::Report {
    let flows = with_games(bulk("a", "b", 3));
    let report = run(&scenario(duration_s, json!([tunnel("a", "b", 20)]), flows, events));
    assert!(report.last_minute.excess_ms.p99 < 8.0 && report.last_minute.loss == 0.0, "{report}");
    report
}

fn set(at_s: u32, field: &str, value: f64) -> Value {
    json!({"at_s": at_s, "do": "set", "a": "a", "b": "b", field: value})
}

#[test]
fn games_pass_bulk_flows_which_still_fill_the_tunnel() {
    let report = beside_bulk(80, json!([]));
    assert!(report.last_minute.bulk_mbit > 94.0, "{report}");
}

#[test]
fn the_pace_follows_the_capacity_up_and_down() {
    for rate_mbit in [10.0, 60.0, 95.0, 110.0, 135.0, 800.0] {
        let report = beside_bulk(150, json!([set(30, "rate_mbit", rate_mbit)]));
        assert!(report.last_minute.bulk_mbit > 0.95 * rate_mbit - 2.0, "{rate_mbit}: {report}");
    }
}

#[test]
fn a_longer_underlay_path_does_not_lower_the_pace() {
    let report = beside_bulk(120, json!([set(30, "delay_ms", 45.0)]));
    assert!(report.last_minute.bulk_mbit > 94.0, "{report}");
}

#[test]
fn passing_loss_does_not_lower_the_pace_for_good() {
    let report = beside_bulk(140, json!([set(20, "loss", 0.05), set(40, "loss", 0.0)]));
    assert!(report.last_minute.bulk_mbit > 94.0, "{report}");
}

#[test]
fn bulk_spreads_and_rests_while_games_keep_the_shortest_path() {
    let detour = |via, delay_ms| [tunnel("a", via, 1), tunnel(via, "b", delay_ms)];
    let tunnels = [&[tunnel("a", "b", 40)][..], &detour("x", 47), &detour("y", 55)].concat();
    let report = run(&scenario(300, tunnels.into(), with_games(bulk("a", "b", 9)), json!([])));
    let last = &report.last_minute;
    assert!(last.bulk_mbit > 280.0 && last.moves == 0 && last.excess_ms.p50 < 1.0, "{report}");
}

#[test]
fn a_tunnel_overloaded_fifty_fold_stays_up_and_spares_light_flows() {
    for buffer_ms in [1, 100, 2000] {
        let mut narrow = tunnel("a", "b", 20);
        narrow["buffer_ms"] = buffer_ms.into();
        let report =
            run(&scenario(100, json!([narrow]), with_games(vec![flow("a", "b", 5000.0)]), json!([])));
        assert_eq!(report.false_downs, Some(0), "{report}");
        assert!(report.last_minute.excess_ms.p50 < 1.0, "{report}");
        assert!(report.last_minute.loss < 1.0 - 95.0 / 5002.0, "it delivers what it can: {report}");
    }
}

#[test]
fn a_steady_load_that_only_just_fits_loses_nothing_to_the_pace() {
    let surge = json!({"from": "a", "to": "b", "rate_mbit": 50, "stop_s": 10});
    let flows = json!([flow("a", "b", 99.0), surge]);
    let report = run(&scenario(90, json!([tunnel("a", "b", 20)]), flows, json!([])));
    assert!(report.last_minute.loss == 0.0 && report.last_minute.excess_ms.p99 < 5.0, "{report}");
}

#[test]
fn a_passing_queue_of_someone_elses_throttles_nothing() {
    let delays = [10, 12, 14, 16, 18, 8].into_iter().zip(0..);
    let ramp = delays.map(|(ms, step)| json!({"at_s": 20.0 + 0.2 * f64::from(step), "do": "set", "a": "a", "b": "b", "delay_ms": ms}));
    let flows = json!([flow("a", "b", 0.6), {"from": "a", "to": "b", "rate_mbit": 6, "start_s": 22}]);
    let report = run(&scenario(45, json!([tunnel("a", "b", 8)]), flows, ramp.collect()));
    assert!(report.lost_gbit < 1e-6, "{report}");
}

#[test]
fn slight_loss_neither_wears_the_capacity_down_nor_ends_the_pace() {
    for (loss, buffer_ms) in [(0.006, 1400), (0.003, 40), (0.01, 100)] {
        let mut lossy = tunnel("a", "b", 2);
        (lossy["loss"], lossy["buffer_ms"]) = (loss.into(), buffer_ms.into());
        let report = run(&scenario(70, json!([lossy]), with_games(vec![flow("a", "b", 160.0)]), json!([])));
        let last = &report.last_minute;
        assert!(last.excess_ms.p50 < 1.0 && last.loss < 1.0 - 96.0 / 162.0, "{loss}: {report}");
    }
}
