//! Whole networks of real routers in virtual time.

mod changing_tunnels;
mod checkpoint;
mod crowds;
mod false_failures;
mod faults;
mod found;
mod full_streams;
mod health;
mod hosts;
mod known_issues;
mod least_bad;
mod lines;
mod misread_faults;
mod model;
mod next_hops;
mod pacing;
mod parallel;
mod priorities;
mod protection;
mod rates;
mod relapses;
mod relief;
mod repeated;
mod room;
mod rules;
mod sabotage;
mod search;
mod series;
mod services;
mod shapers;
mod shifts;
mod shipped;
mod skew;
mod swings;
mod transit;
mod underlay;

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_sim::{LAWS, Options, simulate};
use serde_json::{Value, json};

/// A scenario whose nodes are those that its tunnels name.
fn scenario(duration_s: u32, tunnels: Value, flows: Value, events: Value) -> Scenario {
    let ends = tunnels.as_array().unwrap().iter().flat_map(|tunnel| [&tunnel["a"], &tunnel["b"]]);
    let names: std::collections::BTreeSet<_> = ends.map(|name| name.as_str().unwrap()).collect();
    let nodes: Vec<_> = names.into_iter().map(|name| json!({"name": name})).collect();
    let file = json!({
        "name": "test", "seed": 1, "duration_s": duration_s,
        "nodes": nodes, "tunnels": tunnels, "flows": flows, "events": events,
    });
    Scenario::from_json(&file.to_string()).unwrap()
}

fn tunnel(a: &str, b: &str, delay_ms: u32) -> Value {
    lopsided(a, b, delay_ms, delay_ms)
}

fn lopsided(a: &str, b: &str, delay_ms: u32, delay_back_ms: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "delay_back_ms": delay_back_ms, "rate_mbit": 100})
}

fn flow(from: &str, to: &str, rate_mbit: f64) -> Value {
    json!({"from": from, "to": to, "rate_mbit": rate_mbit})
}

/// Runs a scenario in which every promise must hold.
fn run(scenario: &Scenario) -> Report {
    run_with(scenario, Options::default())
}

/// The same under a law that never paces, so that the tunnels' own queues show.
fn unpaced(scenario: &Scenario) -> Report {
    let law = LAWS.iter().position(|law| law.0 == "rfc9616").unwrap();
    run_with(scenario, Options { law, ..Options::default() })
}

/// What flows get of the tunnels with no daemon in the way.
fn bare(scenario: &Scenario) -> Report {
    let law = LAWS.iter().position(|law| law.0 == "bare").unwrap();
    simulate(scenario, Options { law, ..Options::default() }, |_| {})
}

fn run_with(scenario: &Scenario, options: Options) -> Report {
    let report = simulate(scenario, options, |_| {});
    assert_eq!(report.exit_code(), 0, "{report}");
    report
}
