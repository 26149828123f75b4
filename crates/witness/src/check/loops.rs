//! Loop freedom, from the steps of tracers on the wire, TTLs and probes.

use std::collections::BTreeSet;

use super::Finding;
use super::history::History;
use super::model::Model;
use super::tracers::{self, Step, shortest_way};
use crate::payload::tracer_destination;

fn has_cycle(mut steps: Vec<[usize; 2]>) -> bool {
    // Steps out of a node that no step enters are on no cycle.
    while let Some(first) = steps.iter().position(|step| steps.iter().all(|other| other[1] != step[0])) {
        steps.swap_remove(first);
    }
    !steps.is_empty()
}

/// The steps that are left when those of a shortest way from `source` to `destination`, if any, are taken out.
///
/// Of a tracer that arrived after a revisit, that leaves a cycle. Padding can have a tracer's size, and what it
/// adds to an honest way is a single step, or one step each way over a tunnel that the tracer never came near.
fn beside_the_way(steps: &[Step], source: usize, destination: usize) -> Vec<Step> {
    let mut left = steps.to_vec();
    let Some(way) = shortest_way(steps, source, destination) else { return left };
    let once = |step| steps.iter().filter(|&&other| other == step).count() == 1;
    let near = |node| shortest_way(steps, source, node).is_some();
    left.retain(|&[from, to]| near(from) || !(once([from, to]) && once([to, from])));
    for step in way {
        left.swap_remove(left.iter().position(|&it| it == step).expect("the way is made of the steps"));
    }
    left
}

pub fn loop_freedom(history: &History, model: Option<&Model>) -> Finding {
    let (plan, mut breaches) = (history.plan, vec![]);
    let (tracers, mut unseen) = (tracers::follow(history, model), Vec::new());
    for (&(at, source), tracers::Trace { steps, doubtful }) in &tracers {
        let destination = tracer_destination(source, at, plan.nodes.len());
        let circles = |steps: &[Step]| has_cycle(beside_the_way(steps, source, destination));
        if !circles(steps) {
            unseen.extend((!doubtful.is_empty() && circles(&[&steps[..], doubtful].concat())).then_some(at));
            continue;
        }
        let steps: Vec<_> = steps.iter().map(|step| plan.names(step)).collect();
        breaches.push(format!(
            "a tracer from {} {} crossed {steps:?}",
            plan.names(&[source]),
            history.when(at)
        ));
    }
    let (mut most, mut rounds) = (0, 0);
    for (flow, record) in history.flows.iter().enumerate() {
        let mut breach =
            |at, what| breaches.push(format!("{} {}: {what}", history.flow_name(flow), history.when(at)));
        for got in &record.got {
            most = most.max(got.relays);
            if usize::from(got.relays) + 2 > plan.nodes.len() {
                breach(got.at, "more relays than there are nodes");
            }
        }
        // One round can name a node twice because the route changed between its probes.
        let mut repeated = false;
        for (&at, hops) in &record.probes {
            let nodes: BTreeSet<_> = hops.values().chain([&plan.flows[flow].from]).collect();
            let repeats = nodes.len() <= hops.len();
            if repeats && repeated {
                breach(at, "two rounds of probes running met a node twice");
            }
            (repeated, rounds) = (repeats, rounds + 1);
        }
    }
    let unsteady = tracers.keys().filter(|(at, _)| !history.is_steady(*at)).count();
    let mut notes = vec![
        format!("{} tracers followed on the wire, {unsteady} of them just after a change", tracers.len()),
        format!("{rounds} rounds of probes; no packet had more than {most} relays"),
    ];
    notes.extend(unseen.first().map(|&at| {
        let (count, when) = (unseen.len(), history.when(at));
        format!("{count} tracers could not be told from other traffic while no marks crossed a tunnel, the first {when}")
    }));
    Finding { promise: "loop freedom", judged: !tracers.is_empty() && unseen.is_empty(), notes, breaches }
}
