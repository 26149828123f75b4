//! Nodes that never relay, drained ones, and when a restarted one begins to.

use neap_scenario::Scenario;
use serde_json::{Value, json};

use crate::relief::{on_node, sized};
use crate::{flow, run, scenario, tunnel};

/// Node `s` offers `a` and `b` a far faster way than any other.
fn shortcut(flows: Value, events: Value) -> Scenario {
    let tunnels = json!([
        tunnel("a", "s", 1),
        tunnel("s", "b", 1),
        tunnel("a", "b", 20),
        tunnel("a", "c", 15),
        tunnel("c", "b", 15),
    ]);
    scenario(120, tunnels, flows, events)
}

fn without_transit(mut scenario: Scenario) -> Scenario {
    scenario.nodes.iter_mut().for_each(|node| node.transit = node.name != "s");
    scenario
}

#[test]
fn the_way_through_a_node_without_transit_is_neither_taken_nor_missed() {
    let flows: Vec<_> = (0..12).map(|_| flow("a", "b", 10.0)).chain([flow("s", "c", 1.0)]).collect();
    let report = run(&without_transit(shortcut(json!(flows), json!([]))));
    // The overflow takes the way by `c`, which is 10 ms longer. By `s` it would be 18 ms shorter.
    assert!((9.0..12.0).contains(&report.last_minute.excess_ms.max), "{report}");
    assert!(report.last_minute.loss < 1e-4, "{report}");
}

#[test]
fn nodes_that_only_it_joins_are_not_connected_and_it_reaches_both() {
    let cut = |b| json!({"at_s": 20, "do": "cut", "a": "a", "b": b});
    let flows = json!([flow("a", "b", 1.0), flow("s", "c", 1.0), flow("a", "s", 1.0)]);
    let report = run(&without_transit(shortcut(flows, json!([cut("b"), cut("c")]))));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

#[test]
fn its_own_flows_take_detours() {
    let flows: Vec<_> = (0..12).map(|_| flow("s", "b", 10.0)).collect();
    let report = run(&without_transit(shortcut(json!(flows), json!([]))));
    assert!(report.last_minute.loss < 1e-4, "{report}");
}

#[test]
fn a_drained_node_is_a_last_resort_through_a_restart() {
    let cut = |b| json!({"at_s": 100, "do": "cut", "a": "a", "b": b});
    let restart =
        [json!({"at_s": 10, "do": "kill", "node": "s"}), json!({"at_s": 12, "do": "start", "node": "s"})];
    let mut scenario =
        shortcut(json!([flow("a", "b", 1.0)]), json!([restart[0], restart[1], cut("b"), cut("c")]));
    scenario.nodes.iter_mut().for_each(|node| node.drained = node.name == "s");
    let report = run(&scenario);
    assert!((17.0..19.0).contains(&report.last_minute.excess_ms.p50), "{report}");
    assert!((0.01..1.0).contains(&report.outage_s.all.max), "{report}");
}

fn with_drained(mut scenario: Scenario, name: &str) -> Scenario {
    scenario.nodes.iter_mut().for_each(|node| node.drained = node.name == name);
    scenario
}

#[test]
fn a_drained_nodes_own_flows_take_detours() {
    let flows: Vec<_> = (0..12).map(|_| flow("s", "b", 10.0)).collect();
    let report = run(&with_drained(shortcut(json!(flows), json!([])), "s"));
    assert!(report.last_minute.loss < 1e-4, "{report}");
}

#[test]
fn flows_that_cannot_avoid_a_drained_node_take_detours() {
    let wide = json!({"a": "s", "b": "d", "delay_ms": 1, "rate_mbit": 1000});
    let tunnels = json!([tunnel("a", "s", 2), tunnel("a", "c", 2), tunnel("c", "s", 2), wide]);
    let flows: Vec<_> = (0..12).map(|_| flow("a", "d", 10.0)).collect();
    let report = run(&with_drained(scenario(120, tunnels, json!(flows), json!([])), "s"));
    assert!(report.last_minute.loss < 1e-4, "{report}");
}

#[test]
fn no_detour_crosses_a_drained_node_that_the_vector_avoids() {
    let flows: Vec<_> = (0..12).map(|_| flow("a", "b", 10.0)).collect();
    let tunnels = json!([tunnel("a", "s", 1), tunnel("s", "b", 1), tunnel("a", "b", 20)]);
    let report = run(&with_drained(scenario(120, tunnels, json!(flows), json!([])), "s"));
    assert!(report.last_minute.loss > 0.1, "{report}");
}

/// The relay's last run found `far` dead, but the judge knows that it is there for the whole of the next.
#[test]
fn a_restarted_relay_waits_for_a_dead_neighbour_that_has_just_come_back() {
    for far_ms in [1, 20, 150, 390] {
        let tunnels =
            json!([tunnel("a", "relay", 1), tunnel("relay", "b", 1), tunnel("relay", "far", far_ms)]);
        for back_at_s in [20.7, 20.99, 21.0] {
            let events = [
                (12.0, "kill", "far"),
                (18.0, "stop", "relay"),
                (back_at_s, "start", "far"),
                (21.0, "start", "relay"),
            ]
            .map(|(at_s, what, node)| json!({"at_s": at_s, "do": what, "node": node}));
            let report = run(&scenario(35, tunnels.clone(), json!([flow("a", "b", 1.0)]), json!(events)));
            assert_eq!(report.early_transit, 0, "{far_ms} ms away, back at {back_at_s} s: {report}");
        }
    }
}

/// The vector and a detour both cross the relay, so its report comes while the vector still has its drain in its metric.
#[test]
fn an_orderly_stop_darkens_no_flow_whose_detour_shares_the_relay_with_the_vector() {
    let wide = |a, b, delay_ms| sized(a, b, delay_ms, 1000);
    let tunnels = json!([
        wide("a", "b", 2),
        wide("b", "relay", 2),
        sized("relay", "z", 2, 25),
        wide("relay", "c", 2),
        wide("c", "z", 2),
        wide("a", "z", 30),
    ]);
    for phase in 0..300 {
        let stop = json!([on_node(20.0 + 0.01 * f64::from(phase), "stop", "relay")]);
        let report = run(&scenario(30, tunnels.clone(), vec![flow("a", "z", 10.0); 3].into(), stop));
        assert_eq!(report.outage_s.all.max, 0.0, "phase {phase}: {report}");
    }
}
