//! Room that the metric does not show, and who gets it.

use serde_json::{Value, json};

use crate::{flow, run, scenario};

fn sized(a: &str, b: &str, delay_ms: u32, rate_mbit: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": rate_mbit})
}

#[test]
fn a_neighbour_is_steered_round_a_tunnel_too_small_for_the_spill() {
    // The best way from b is a tunnel that none of the flows would fit.
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 2, 1000),
        sized("b", "z", 10, 5),
        sized("b", "c", 4, 1000),
        sized("c", "z", 10, 1000)
    ]);
    let report = run(&scenario(200, tunnels, vec![flow("a", "z", 10.0); 13].into(), json!([])));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
    assert!(report.calm_after_s.is_some_and(|calm| calm < 20.0) && report.last_minute.moves == 0, "{report}");
}

#[test]
fn a_large_flow_makes_way_for_many_small_ones() {
    // The large flow has the trunk first, and loses 2 ms by leaving it. The small ones each lose 9 without it.
    let tunnels = json!([
        sized("large", "a", 1, 1000),
        sized("small", "a", 1, 1000),
        sized("a", "z", 20, 100),
        sized("large", "z", 23, 100),
        sized("small", "z", 30, 100),
    ]);
    let mut flows = vec![flow("large", "z", 30.0)];
    flows.extend(vec![flow("a", "z", 0.6); 100]);
    flows.extend(vec![flow("small", "z", 0.5); 40]);
    let events = json!([
        {"at_s": 0, "do": "cut", "a": "small", "b": "a"},
        {"at_s": 40, "do": "mend", "a": "small", "b": "a"},
    ]);

    // A passing overload teaches the trunk's capacity.
    flows.push(json!({"from": "a", "to": "z", "rate_mbit": 14, "start_s": 1, "stop_s": 2}));
    let report = run(&scenario(260, tunnels, flows.into(), events));
    let excess = &report.last_minute.excess_ms;
    assert!(excess.max < 3.0 && report.last_minute.loss == 0.0 && report.last_minute.moves == 0, "{report}");
}

#[test]
fn a_lone_bulk_flow_finds_the_larger_tunnel() {
    let tunnels = json!([sized("a", "z", 5, 20), sized("a", "b", 4, 1000), sized("b", "z", 4, 1000)]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 200, "kind": "bulk"}, flow("a", "z", 0.1)]);
    let report = run(&scenario(150, tunnels, flows, json!([])));
    assert!(report.last_minute.bulk_mbit > 190.0 && report.last_minute.excess_ms.max < 1.0, "{report}");
}

#[test]
fn a_node_that_is_stopped_loses_nothing_of_a_route_that_is_busy_claiming() {
    // Rounds over such distances take seconds, and the overload keeps one going.
    let tunnels = json!([
        sized("a", "m", 1, 1000),
        sized("m", "y", 300, 1000),
        sized("a", "n", 2, 1000),
        sized("n", "y", 300, 1000),
        sized("y", "z", 1, 100),
        sized("a", "o", 700, 1000),
        sized("o", "z", 1, 5),
    ]);
    for tenth in 0..20 {
        let events = json!([{"at_s": 20.0 + f64::from(tenth) / 5.0, "do": "stop", "node": "m"}]);
        let report = run(&scenario(35, tunnels.clone(), vec![flow("a", "z", 10.0); 12].into(), events));
        assert!(report.outage_s.all.max < 0.01, "{report}");
    }
}
