//! Repair, bounded flapping and Locality, as decided by the judge that also serves the simulator and the lab.

use std::collections::HashMap;

use neap_judge::report::Fault;
use neap_judge::{Delays, Fate, Judge, Mode, Packet, Report, Sample, Setup, Verdict};
use neap_scenario::{Error, Nanos, to_seconds};

use super::Finding;
use super::ends::Ends;
use super::history::{Delivery, History};
use super::model::Model;
use super::queues::Queues;
use crate::time::{Micros, SECOND};

/// A probe reaches a relay within this time of being sent.
const FLIGHT: Micros = SECOND / 2;

fn nanos(time: Micros) -> Nanos {
    time.max(0) as Nanos * 1000
}

/// Something that a flow's sender did.
enum Step<'a> {
    Probed(&'a [usize]),
    Sent,
}

/// With `ends`, flows are forgiven their waits in busy end hosts.
fn judge(history: &History, model: &Model, ends: Option<&Ends<'_>>) -> Report {
    let setup = Setup {
        mode: Mode::Run,
        subject: String::new(),
        seed: 0,
        packet_bytes: 0,
        sees_tables: false,
        delays: Delays::Either,
    };
    let (mut judge, plan) = (Judge::new(&model.scenario, setup), history.plan);
    judge.converged(0);
    let (mut steps, mut arrivals) = (Vec::new(), HashMap::new());
    for (flow, record) in history.flows.iter().enumerate() {
        steps.extend(record.paths.iter().map(|(at, path)| (*at, flow, Step::Probed(path))));
        steps.extend(record.sent.iter().map(|&at| (at, flow, Step::Sent)));
        let arrived = record.got.iter().filter(|got| got.node == plan.flows[flow].to);
        arrivals.extend(arrived.map(|got| ((flow, got.sent), got)));
    }
    steps.sort_by_key(|step| step.0);

    let queues = Queues::new(history);
    for (at, flow, step) in steps {
        let (spec, sent) = (plan.flows[flow], nanos(at - model.zero));
        if let Step::Probed(path) = step {
            judge.traced(flow, sent..sent + nanos(FLIGHT), path);
            continue;
        }
        let (arrived, offset) = (arrivals.get(&(flow, at)), model.clock_offset(spec.from, spec.to, at));
        let took = |got: &Delivery| got.at - at - offset.unwrap_or(0);
        let delay = arrived.map(|got| nanos(took(got)));
        let lost = || if queues.may_have_dropped(flow, at) { Fate::Crowded } else { Fate::Lost };
        let (last_seen, fate) = (sent + delay.unwrap_or(0), delay.map_or_else(lost, |_| Fate::Delivered));
        judge.packet(Packet::<usize> { flow, sent, last_seen, nodes: &[], detour: false, fate });
        if offset.is_some() || delay.is_none() {
            let span = nanos(spec.period) / Nanos::from(spec.burst);
            judge.sample(Sample {
                flow,
                at: sent,
                span,
                sent_bits: 1.0,
                delivered_bits: f64::from(delay.is_some()),
                delay: arrived.map(|got| nanos(took(got) - ends.map_or(0, |ends| ends.wait(flow, got)))),
            });
        }
    }
    judge.finish()
}

/// `promise` is as the judge's report names it, but with spaces.
fn finding(report: &Report, promise: &'static str) -> Finding {
    let found =
        report.promises.iter().find(|it| it.title() == promise).expect("the judge has a verdict on it");
    Finding {
        promise,
        judged: found.verdict != Verdict::Untested,
        notes: vec![found.evidence.clone()],
        breaches: found.examples.clone(),
    }
}

/// A record that ends is a fault to the judge, but only one that the operator has listed puts Repair to the test.
fn repair(history: &History, model: &Model, report: &Report) -> Finding {
    let (mut finding, mut hit_any) = (finding(report, "repair"), false);
    for fault in history.faults {
        let at_s = to_seconds(nanos(fault.during.start - model.zero));
        if let Some(Fault { outage, .. }) = report.outage_s.faults.iter().find(|it| it.at_s == at_s) {
            finding.notes.push(format!("{} {}: {outage}", fault.what, history.when(fault.during.start)));
            hit_any |= outage.count > 0;
        }
    }
    finding.notes.push(format!("once joined again: {}", report.rejoin_s));
    finding.notes.push(format!("with no fault to blame: {}", report.stray_dark_s));
    finding.judged = hit_any;
    for node in (0..history.plan.nodes.len()).filter(|&node| history.watched.iter().all(|it| it.0 != node)) {
        finding.notes.push(format!("{} left no record", history.plan.names(&[node])));
        finding.judged = false;
    }
    finding
}

pub fn of_the_judge(history: &History, model: Result<Model, Error>) -> [Finding; 3] {
    let model = match model {
        Ok(model) => model,
        Err(error) => {
            let notes = vec![format!("the plan and the records make no scenario to judge: {error}")];
            let unjudged =
                |promise| Finding { promise, judged: false, notes: notes.clone(), breaches: vec![] };
            return ["repair", "bounded flapping", "locality"].map(unjudged);
        }
    };
    let ends = Ends::new(history, &model);
    let report = judge(history, &model, Some(&ends));
    let mut locality = finding(&report, "locality");
    if ends.forgives_any() {
        let strict = finding(&judge(history, &model, None), "locality").notes;
        locality
            .notes
            .extend(strict.iter().map(|note| format!("without the allowance for busy hosts: {note}")));
    }
    let mut flapping = finding(&report, "bounded flapping");
    let paths: usize = history.flows.iter().map(|record| record.paths.len()).sum();
    flapping.notes.push(format!("{paths} whole paths were seen"));
    flapping.judged &= paths > 0;
    [repair(history, &model, &report), flapping, locality]
}
