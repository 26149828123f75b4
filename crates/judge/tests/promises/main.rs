//! Each promise is tested with a record that breaks it and a clean twin.
//!
//! The network is a diamond: from A to D it takes 10 ms over B, 15 ms over C, and 40 ms directly.

mod figures;
mod flapping;
mod found;
mod herding;
mod locality;
mod loops;
mod parallel;
mod protected;
mod repair;
mod restart;
mod rules;
mod severe;

use neap_judge::*;
use neap_scenario::{DirIx, MILLISECOND as MS, Nanos, NodeIx, SECOND as S, Scenario};
use serde_json::{Value, json};

const A: NodeIx = 0;
const B: NodeIx = 1;
const C: NodeIx = 2;
const D: NodeIx = 3;
const FAST: &[NodeIx] = &[A, B, D];
const SLOWER: &[NodeIx] = &[A, C, D];
const DIRECT: &[NodeIx] = &[A, D];
const A_TO_B: DirIx = 0;
const B_TO_D: DirIx = 2;
const A_TO_C: DirIx = 4;
const A_TO_D: DirIx = 8;

/// It lasts 200 s, and has two flows of 10 Mbit/s from A to D.
fn diamond(events: Value) -> Scenario {
    Scenario::from_json(&diamond_file(events).to_string()).unwrap()
}

fn diamond_file(events: Value) -> Value {
    let tunnel = |a, b, delay_ms: f64| json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": 100});
    let flow = json!({"from": "A", "to": "D", "rate_mbit": 10});
    json!({
        "name": "diamond", "duration_s": 200, "events": events, "flows": [flow, flow],
        "nodes": [{"name": "A"}, {"name": "B"}, {"name": "C"}, {"name": "D"}],
        "tunnels": [tunnel("A", "B", 5.), tunnel("B", "D", 5.), tunnel("A", "C", 7.5), tunnel("C", "D", 7.5), tunnel("A", "D", 40.)],
    })
}

fn setup(mode: Mode) -> Setup {
    Setup { mode, subject: "test".into(), seed: 0, packet_bytes: 0, sees_tables: true, delays: Delays::Mean }
}

fn judged(mode: Mode, events: Value, record: impl FnOnce(&mut Judge)) -> Report {
    judged_on(&diamond(events), mode, record)
}

fn judged_on(scenario: &Scenario, mode: Mode, record: impl FnOnce(&mut Judge)) -> Report {
    let mut judge = Judge::new(scenario, setup(mode));
    judge.converged(S);
    record(&mut judge);
    judge.finish()
}

fn delivered(flow: usize, sent: Nanos, nodes: &[NodeIx]) -> Packet<'_> {
    Packet { flow, sent, last_seen: sent + 10 * MS, nodes, detour: false, fate: Fate::Delivered }
}

/// One second of the first flow.
fn second(at: Nanos, delay: Nanos, loss: f64) -> Sample {
    Sample { flow: 0, at, span: S, sent_bits: 1e7, delivered_bits: 1e7 * (1.0 - loss), delay: Some(delay) }
}

/// Each direction is offered `mbit(second)` through the run.
fn offer(judge: &mut Judge, dirs: &[DirIx], mbit: impl Fn(u64) -> f64) {
    for (second, &dir) in (0..200).flat_map(|second| dirs.iter().map(move |dir| (second, dir))) {
        let offered_bits = mbit(second) * 1e6;
        judge.tunnel_sample(TunnelSample { dir, at: second * S, span: S, offered_bits, queue_delay: 0 });
    }
}

/// An event that gives a tunnel some fields.
fn set(at_s: u64, a: &str, b: &str, mut fields: Value) -> Value {
    (fields["at_s"], fields["do"], fields["a"], fields["b"]) =
        (json!(at_s), json!("set"), json!(a), json!(b));
    fields
}

fn verdict(report: &Report, promise: &str) -> Verdict {
    report.promises.iter().find(|found| found.name == promise).unwrap().verdict
}

#[track_caller]
fn assert_breaks_only(report: &Report, promise: &str) {
    assert_eq!((report.broken(), report.exit_code()), (vec![promise], 1), "{report}");
    assert!(report.promises.iter().any(|found| found.name == promise && !found.examples.is_empty()));
}

#[track_caller]
fn assert_keeps(report: &Report, promise: &str) {
    assert_eq!(report.exit_code(), 0, "{report}");
    assert_eq!(verdict(report, promise), Verdict::Kept, "{report}");
}
