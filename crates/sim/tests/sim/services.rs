//! Flows that have ports, bursts and ends, and faults that pick among them.

use neap_judge::Report;
use neap_scenario::Scenario;
use serde_json::{Value, json};

use crate::{bare, run, scenario, tunnel};

/// From `a` to `b` there is a way of 10 ms by `near`, and one of 30 ms by `far`.
fn two_ways(duration_s: u32, flows: Vec<Value>, events: Value) -> Scenario {
    let tunnels = [("a", "near", 5), ("near", "b", 5), ("a", "far", 15), ("far", "b", 15)];
    scenario(duration_s, tunnels.map(|(a, b, ms)| tunnel(a, b, ms)).into(), flows.into(), events)
}

fn flow(port: u16, rate_mbit: f64) -> Value {
    json!({"from": "a", "to": "b", "rate_mbit": rate_mbit, "port": port})
}

fn hit_flows(report: &Report) -> usize {
    report.outage_s.all.count
}

#[test]
fn a_blocked_port_darkens_only_its_own_flows_and_only_those_leave() {
    let block = json!([{"at_s": 15, "do": "set", "a": "near", "b": "b", "blocked_port": 53}]);
    let scenario = two_ways(90, vec![flow(53, 0.05), flow(443, 40.0)], block);
    let (unaided, report) = (bare(&scenario), run(&scenario));
    assert!(unaided.broken().contains(&"repair") && hit_flows(&unaided) == 1, "{unaided}");
    assert!(hit_flows(&report) == 1 && report.last_minute.excess_ms.max < 0.1, "{report}");
}

/// The tunnel's owner sees the loss, but its padding passes, so only the flow's ingress can test for the mend.
#[test]
fn a_flow_returns_to_a_tunnel_that_blocked_its_port_only_once_that_is_open() {
    let set = |at_s, port: Option<u16>| json!({"at_s": at_s, "do": "set", "a": "near", "b": "b", "blocked_port": port});
    let report = run(&two_ways(330, vec![flow(53, 0.5)], json!([set(15, Some(53)), set(140, None)])));
    assert!(hit_flows(&report) == 1 && report.last_minute.excess_ms.max < 0.1, "{report}");
}

#[test]
fn flows_leave_a_relay_that_damages_their_packets_though_its_tunnels_lose_none() {
    let damage = json!([{"at_s": 15, "do": "set", "a": "near", "b": "b", "damages": true}]);
    let scenario = two_ways(90, vec![flow(53, 0.5), flow(443, 1.0)], damage);
    let (unaided, report) = (bare(&scenario), run(&scenario));
    assert!(unaided.broken().contains(&"repair"), "{unaided}");
    assert!(hit_flows(&report) == 2 && report.last_minute.loss == 0.0, "{report}");
}

/// Each burst has 1 Mbit. The narrow line passes a fifth of that while the burst lasts, and queues another fifth.
#[test]
fn a_flow_keeps_off_a_shorter_line_that_its_bursts_would_overflow() {
    let with_line = |mbit: u32| {
        let video = json!({"from": "a", "to": "b", "rate_mbit": 4, "port": 1935, "on_ms": 20, "off_ms": 230});
        let mut tunnels = [tunnel("a", "b", 30), tunnel("a", "x", 20), tunnel("x", "b", 20)];
        (tunnels[2]["rate_mbit"], tunnels[2]["buffer_ms"]) = (mbit.into(), 20.into());
        let events = json!([{"at_s": 40, "do": "set", "a": "a", "b": "x", "delay_ms": 1}]);
        let report = run(&scenario(150, tunnels.into(), json!([video]), events));
        (report.lost_gbit, report.last_minute.excess_ms.p50.round(), report.last_minute.moves)
    };
    assert_eq!([10, 100].map(with_line), [(0.0, 9.0, 0), (0.0, 0.0, 0)]);
}

#[test]
fn flows_try_no_other_tunnel_of_a_relay_that_has_damaged_their_packets() {
    let mut tunnels =
        vec![tunnel("a", "far", 40), tunnel("far", "b", 40), tunnel("bad", "b", 5), tunnel("a", "bad", 5)];
    tunnels.extend([("a", "x"), ("x", "bad"), ("bad", "y"), ("y", "b")].map(|(a, b)| tunnel(a, b, 4)));
    let damage = ["b", "y"].map(|to| json!({"at_s": 15, "do": "set", "a": "bad", "b": to, "damages": true}));
    let report = run(&scenario(200, tunnels.into(), json!([flow(443, 1.0)]), json!(damage)));
    assert!(hit_flows(&report) == 1 && report.lost_gbit < 0.007, "{report}");
}
