//! The promises that are judged from the paths that packets took.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Era, History, Span, seconds};
use super::{Finding, percentile};
use crate::payload::TRACER_SLOT;
use crate::record::{Event, Micros, SECOND};

const HOLD: Micros = 60 * SECOND;
/// A probe reaches a relay within this time of being sent.
const FLIGHT: Micros = SECOND / 2;
/// Flapping and locality are judged only if a steady stretch is long enough for a hold to end and be seen to.
const LONG: Micros = 2 * HOLD;
/// Smaller differences in delay are below measurement on real hosts.
const NOISE: Micros = 1000;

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

fn long_eras<'a>(history: &'a History) -> impl Iterator<Item = &'a Era> {
    history.eras.iter().filter(|era| era.steady().end - era.steady().start >= LONG)
}

/// A node gave this flow another next hop between two rounds of its probes.
struct Change {
    flow: usize,
    between: Span,
}

/// By node and destination.
fn changes(history: &History, steady: Span) -> BTreeMap<[usize; 2], Vec<Change>> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    for (flow, (record, spec)) in history.flows.iter().zip(&history.plan.flows).enumerate() {
        let mut last = BTreeMap::new();
        for (at, path) in
            record.paths.iter().filter(|(at, _)| (steady.start..steady.end - FLIGHT).contains(at))
        {
            for step in path.windows(2) {
                if let Some((then, next)) = last.insert(step[0], (*at, step[1]))
                    && next != step[1]
                {
                    changes.entry([step[0], spec.to]).or_default().push(Change { flow, between: then..*at });
                }
            }
        }
    }
    changes
}

/// Only two changes that are certainly distinct, and certainly under a minute apart, are a flap.
pub fn bounded_flapping(history: &History) -> Finding {
    let (mut breaches, mut notes) = (vec![], vec![]);
    for era in &history.eras {
        let changes = changes(history, era.steady());
        for (route, changes) in &changes {
            let flap = |(a, b): &(&Change, &Change)| {
                let margin = if a.flow == b.flow { 0 } else { FLIGHT };
                a.between.end + margin <= b.between.start && b.between.end + FLIGHT - a.between.start < HOLD
            };
            if let Some((a, b)) = changes.iter().flat_map(|a| changes.iter().map(move |b| (a, b))).find(flap)
            {
                let [node, to] = route.map(|node| &history.plan.nodes[node].name);
                let [first, second] =
                    [a, b].map(|c| format!("{} (flow {})", history.when(c.between.end), c.flow));
                breaches.push(format!("{node} had changed its next hop to {to} {first}, and again {second}"));
            }
        }
        let Span { start, end } = era.steady();
        if end - start >= HOLD {
            let (length, when) = (seconds(end - start), history.when(start));
            notes.push(format!("steady for {length:.0} s {when}: {} routes changed", changes.len()));
        }
    }
    let paths = || history.flows.iter().flat_map(|record| &record.paths);
    let judged = long_eras(history).any(|era| paths().any(|(at, _)| era.steady().contains(at)));
    notes.push(format!("{} whole paths were seen", paths().count()));
    Finding { promise: "bounded flapping", judged, notes, breaches }
}

#[derive(Clone, Copy)]
struct Way {
    /// The mean of both directions, in which the clocks' differences cancel.
    delay: Micros,
    /// One way, with the difference between the two ends' clocks in it, just as a flow's delay has.
    apparent: Micros,
}

/// The fastest way between each two nodes, by the beacons, over tunnels that work and have room.
fn fastest(history: &History, era: &Era, window: &Span) -> Vec<Vec<Option<Way>>> {
    let count = history.plan.nodes.len();
    let mut ways = vec![vec![None; count]; count];
    let median = |ends| {
        let beacons = history.beacons.get(&ends)?.iter().filter(|(sent, _)| window.contains(sent));
        percentile(&mut beacons.map(|&(_, delay)| delay).collect::<Vec<_>>(), 50)
    };
    for (tunnel, _) in history.plan.tunnels.iter().zip(&era.working).filter(|(t, works)| **works && !t.tight)
    {
        let [a, b] = tunnel.ends;
        if let Some((there, back)) = median([a, b]).zip(median([b, a])) {
            let way = |apparent| Some(Way { delay: (there + back) / 2, apparent });
            (ways[a][b], ways[b][a]) = (way(there), way(back));
        }
    }
    for via in 0..count {
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            if let Some((a, b)) = ways[from][via].zip(ways[via][to])
                && ways[from][to].is_none_or(|way: Way| a.delay + b.delay < way.delay)
            {
                ways[from][to] = Some(Way { delay: a.delay + b.delay, apparent: a.apparent + b.apparent });
            }
        }
    }
    ways
}

/// In the last minute of each long steady stretch, no flow's median delay is over twice the fastest way's.
pub fn locality(history: &History) -> Finding {
    let (mut breaches, mut notes) = (vec![], vec![]);
    for era in long_eras(history) {
        let window = era.span.end - HOLD..era.span.end;
        let (ways, mut excesses) = (fastest(history, era, &window), vec![]);
        for (flow, (record, spec)) in history.flows.iter().zip(&history.plan.flows).enumerate() {
            let arrivals = record.got.iter().filter(|got| window.contains(&got.sent));
            let median = percentile(&mut arrivals.map(|got| got.at - got.sent).collect::<Vec<_>>(), 50);
            let Some((apparent, way)) = median.zip(ways[spec.from][spec.to]) else { continue };
            let excess = apparent - way.apparent;
            excesses.push(excess);
            if excess > way.delay.max(NOISE) {
                let path = record.paths.iter().rfind(|(at, _)| window.contains(at));
                breaches.push(format!(
                    "{} {}: {:.1} ms by {}, where {:.1} ms was possible",
                    history.flow_name(flow),
                    history.when(window.start),
                    seconds(way.delay + excess) * 1e3,
                    path.map_or("an unknown path".into(), |(_, path)| history.plan.names(path)),
                    seconds(way.delay) * 1e3
                ));
            }
        }
        if !excesses.is_empty() {
            let [p50, p99, most] =
                [50, 99, 100].map(|p| seconds(percentile(&mut excesses, p).unwrap_or(0)) * 1e3);
            let (flows, when) = (excesses.len(), history.when(window.start));
            notes.push(format!("{flows} flows {when}: excess p50 {p50:.1}, p99 {p99:.1}, most {most:.1} ms"));
        }
    }
    Finding { promise: "locality", judged: !notes.is_empty(), notes, breaches }
}
