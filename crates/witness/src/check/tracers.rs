//! Works out each tracer's steps from the messages of its size, of which those without its mark are mostly bundles.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::history::History;
use super::model::Model;
use crate::payload::{TRACER_SLOT, tracer_destination};
use crate::record::Event;
use crate::time::{Micros, SECOND};

/// A daemon that takes a mark off a tunnel does so for 30 s at least, so it did not between two that came this close.
const MARKS_WITHIN: Micros = 20 * SECOND;
/// Anything else may take marks off for a moment. A marked packet is sent over each tunnel ten times a second, and one
/// that arrived this close to a message without the mark shows that this never had it.
const MARK_NEAR: Micros = 300_000;

/// From one node to the next.
pub type Step = [usize; 2];

pub struct Trace {
    pub steps: Vec<Step>,
    /// Messages without the mark that may have been the tracer, as nothing shows that marks passed at that time.
    pub doubtful: Vec<Step>,
}

/// For each direction of a tunnel that a marked tracer has crossed: when, and when its receiver's record begins and ends.
struct Marks(BTreeMap<Step, BTreeSet<Micros>>);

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

    /// When the direction last passed a mark on, if it did both shortly before the time and shortly after it.
    fn last_passed(&self, step: Step, at: Micros) -> Option<Micros> {
        let times = self.0.get(&step)?;
        let (before, after) = (*times.range(..=at).next_back()?, times.range(at..).next()?);
        (after - before <= MARKS_WITHIN).then_some(before)
    }
}

/// What was seen in one slot of time, of one source's size.
#[derive(Default)]
struct Sightings {
    steps: Vec<Step>,
    /// Those of them that had the mark. The others may be padding.
    marked: Vec<Step>,
    /// Those without the mark where marks pass, each with the time of the last that did.
    lookalikes: Vec<(Step, Micros)>,
    /// Those of the lookalikes near which no mark arrived.
    unvouched: Vec<Step>,
    /// Those that had the mark as they left.
    departures: Vec<Step>,
    has_arrived: bool,
}

impl Sightings {
    /// Takes the lookalikes for steps that left with the mark, and did not arrive with it.
    fn take_stripped(&mut self) {
        let count = |steps: &[Step], step| steps.iter().filter(|&&it| it == step).count();
        self.lookalikes.retain(|&(step, _)| {
            let is_missing = count(&self.steps, step) < count(&self.departures, step);
            self.steps.extend(is_missing.then_some(step));
            !is_missing
        });
    }

    /// The lookalikes without which the steps cannot be one packet's. The mark was then taken off before it was seen.
    fn filling_holes(&self, source: usize, destination: usize) -> Vec<(Step, Micros)> {
        let entered = BTreeSet::from_iter(self.marked.iter().map(|it| it[1]));
        let all: Vec<_> = self.steps.iter().copied().chain(self.lookalikes.iter().map(|it| it.0)).collect();
        let is_missed = |node: &usize| shortest_way(&self.steps, source, *node).is_none();
        let visited = self.marked.iter().map(|it| it[0]).chain(self.has_arrived.then_some(destination));
        let holes: Vec<_> =
            visited.filter(is_missed).filter_map(|it| shortest_way(&all, source, it)).flatten().collect();
        let is_twice = entered.len() < self.marked.len();
        let fills = |(step, _): &(Step, _)| is_twice || holes.contains(step) && !self.steps.contains(step);
        self.lookalikes.iter().copied().filter(fills).collect()
    }
}

/// The steps of a shortest way, the last first.
pub fn shortest_way(steps: &[Step], source: usize, destination: usize) -> Option<Vec<Step>> {
    let (mut reached_from, mut queue) = (BTreeMap::new(), VecDeque::from([source]));
    while let Some(node) = queue.pop_front() {
        for &[_, next] in steps.iter().filter(|step| step[0] == node && step[1] != source) {
            reached_from.entry(next).or_insert_with(|| {
                queue.push_back(next);
                node
            });
        }
    }
    let into = |node| Some([*reached_from.get(&node)?, node]);
    let way: Vec<_> = std::iter::successors(into(destination), |step| into(step[0])).collect();
    (source == destination || !way.is_empty()).then_some(way)
}

/// By the start of the tracer's slot, and its source.
pub fn follow(history: &History, model: Option<&Model>) -> BTreeMap<(Micros, usize), Trace> {
    let (marks, mut slots) = (Marks::new(history), BTreeMap::<_, Sightings>::new());
    let marked = history.events().filter_map(|(node, at, event)| match *event {
        Event::Marked { from } => Some(([from, node], at)),
        _ => None,
    });
    let marked = BTreeSet::from_iter(marked);
    for (node, at, event) in history.events() {
        let slot = |sent, source| (sent / TRACER_SLOT * TRACER_SLOT, source);
        // Slots go by the sender's clock.
        let seen = |source| {
            slot(at - model.and_then(|it| it.last_clock_offset(source, node, at)).unwrap_or(0), source)
        };
        match *event {
            Event::Tracer { from, source } => {
                let sightings = slots.entry(seen(source)).or_default();
                sightings.steps.push([from, node]);
                sightings.marked.push([from, node]);
            }
            Event::Lookalike { from, source } => {
                let (sightings, step) = (slots.entry(seen(source)).or_default(), [from, node]);
                match marks.last_passed(step, at) {
                    Some(since) => {
                        sightings.lookalikes.push((step, since));
                        if marked.range((step, at - MARK_NEAR)..=(step, at + MARK_NEAR)).next().is_none() {
                            sightings.unvouched.push(step);
                        }
                    }
                    // Where marks are not seen to arrive, size alone must do, so that no tunnel is left out.
                    None => sightings.steps.push(step),
                }
            }
            Event::TracerLeft { to, source } => {
                slots.entry(seen(source)).or_default().departures.push([node, to])
            }
            Event::TracerArrived { source, sent } => {
                slots.entry(slot(sent, source)).or_default().has_arrived = true
            }
            _ => {}
        }
    }
    // The directions that have taken a mark off unseen, each with the time of the last that it had passed.
    let mut stripping = BTreeSet::new();
    for (&(at, source), sightings) in &mut slots {
        sightings.take_stripped();
        stripping.extend(
            sightings.filling_holes(source, tracer_destination(source, at, history.plan.nodes.len())),
        );
    }
    let trace = |(slot, Sightings { steps, lookalikes, unvouched, .. })| {
        let is_doubtful = |it: &(Step, Micros)| stripping.contains(it) || unvouched.contains(&it.0);
        let doubtful: Vec<_> = lookalikes.into_iter().filter(is_doubtful).map(|it| it.0).collect();
        (!steps.is_empty() || !doubtful.is_empty()).then_some((slot, Trace { steps, doubtful }))
    };
    slots.into_iter().filter_map(trace).collect()
}
