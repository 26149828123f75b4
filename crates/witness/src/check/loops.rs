//! Loop freedom, from the steps of tracers on the wire, TTLs and probes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Finding;
use super::history::History;
use super::model::Model;
use crate::payload::{TRACER_SLOT, tracer_destination};
use crate::record::Event;
use crate::time::{Micros, SECOND};

/// A daemon that takes a mark off a tunnel does so for 30 s at least, so it did not between two that came this close.
const MARKS_WITHIN: Micros = 20 * SECOND;

/// For each direction of a tunnel that a marked tracer has crossed: when, and when its receiver's record begins and ends.
struct Marks(BTreeMap<[usize; 2], BTreeSet<Micros>>);

impl Marks {
    fn new(history: &History) -> Self {
        let (mut marks, mut spans) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        for (node, at, event) in history.events() {
            let span = spans.entry(node).or_insert([at; 2]);
            *span = [at.min(span[0]), at.max(span[1])];
            if let Event::Tracer { from, .. } = *event {
                marks.entry([from, node]).or_default().insert(at);
            }
        }
        marks.iter_mut().for_each(|([_, node], times)| times.extend(spans[node]));
        Self(marks)
    }

    /// Whether the direction passed marks on both shortly before the time and shortly after it.
    fn pass(&self, step: [usize; 2], at: Micros) -> bool {
        let apart = |times: &BTreeSet<_>| Some(times.range(at..).next()? - times.range(..=at).next_back()?);
        self.0.get(&step).and_then(apart).is_some_and(|apart| apart <= MARKS_WITHIN)
    }
}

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
fn beside_the_way(steps: &[[usize; 2]], source: usize, destination: usize) -> Vec<[usize; 2]> {
    let (mut left, mut reached_from, mut queue) = (steps.to_vec(), BTreeMap::new(), VecDeque::from([source]));
    while let Some(node) = queue.pop_front() {
        for &[_, next] in steps.iter().filter(|step| step[0] == node && step[1] != source) {
            reached_from.entry(next).or_insert_with(|| {
                queue.push_back(next);
                node
            });
        }
    }
    if reached_from.contains_key(&destination) {
        let once = |step| steps.iter().filter(|&&other| other == step).count() == 1;
        let near = |node| node == source || reached_from.contains_key(&node);
        left.retain(|&[from, to]| near(from) || !(once([from, to]) && once([to, from])));
    }
    let mut node = destination;
    while let Some(&from) = reached_from.get(&node) {
        left.swap_remove(
            left.iter().position(|&step| step == [from, node]).expect("it was reached by that step"),
        );
        node = from;
    }
    left
}

pub fn loop_freedom(history: &History, model: Option<&Model>) -> Finding {
    let (plan, mut breaches) = (history.plan, vec![]);
    let mut tracers = BTreeMap::<_, Vec<_>>::new();
    let marks = Marks::new(history);
    for (node, at, event) in history.events() {
        // Where marks are not seen to arrive, size alone must do, so that no tunnel is left out.
        if let Event::Tracer { from, source } | Event::Lookalike { from, source } = *event
            && (matches!(event, Event::Tracer { .. }) || !marks.pass([from, node], at))
        {
            // Slots go by the sender's clock.
            let at = at - model.and_then(|model| model.last_clock_offset(source, node, at)).unwrap_or(0);
            tracers.entry((at / TRACER_SLOT * TRACER_SLOT, source)).or_default().push([from, node]);
        }
    }
    for (&(at, source), steps) in &tracers {
        if !has_cycle(beside_the_way(steps, source, tracer_destination(source, at, plan.nodes.len()))) {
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
    let notes = vec![
        format!("{} tracers followed on the wire, {unsteady} of them just after a change", tracers.len()),
        format!("{rounds} rounds of probes; no packet had more than {most} relays"),
    ];
    Finding { promise: "loop freedom", judged: !tracers.is_empty(), notes, breaches }
}
