//! Loop freedom, from the steps of tracers on the wire, TTLs and probes.

use std::collections::{BTreeMap, BTreeSet};

use super::Finding;
use super::history::History;
use crate::payload::TRACER_SLOT;
use crate::record::Event;

fn has_cycle(mut steps: Vec<[usize; 2]>) -> bool {
    // Steps out of a node that no step enters are on no cycle.
    while let Some(first) = steps.iter().position(|step| steps.iter().all(|other| other[1] != step[0])) {
        steps.swap_remove(first);
    }
    !steps.is_empty()
}

pub fn loop_freedom(history: &History) -> Finding {
    let (plan, mut breaches) = (history.plan, vec![]);
    let mut tracers = BTreeMap::<_, Vec<_>>::new();
    for (node, at, event) in history.events() {
        if let Event::Tracer { from, source } = *event {
            tracers.entry((at / TRACER_SLOT * TRACER_SLOT, source)).or_default().push([from, node]);
        }
    }
    for (&(at, source), steps) in tracers.iter().filter(|(_, steps)| has_cycle(steps.to_vec())) {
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
    let notes = vec![
        format!("{} tracers followed on the wire, {unsteady} of them just after a change", tracers.len()),
        format!("{rounds} rounds of probes; no packet had more than {most} relays"),
    ];
    Finding { promise: "loop freedom", judged: !tracers.is_empty(), notes, breaches }
}
