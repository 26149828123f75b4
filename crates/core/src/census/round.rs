//! One census, as its asker sees it: who is yet to be asked, who is awaited, and what has come.

use std::collections::{BTreeMap, BTreeSet};

use super::answer::{MOST_GROUPS, MOST_TUNNELS};
use crate::vector::Vector;
use crate::wire::NodeFacts;
use crate::{NodeId, Span, Time};

/// The most nodes whose answers are awaited at once. That many answers about fit one link's queue.
const MOST_AWAITED: usize = 1024;
/// Fewer nodes are awaited at once if they are asked for their flows too, since those answers are larger.
const MOST_AWAITED_WITH_FLOWS: usize = 256;
/// So many parts of answers fit one link's queue with room to spare, even if each is full.
const MOST_PARTS: usize = 192;
/// Once nothing has come for this long beyond the longest round trip, the nodes that are still awaited are
/// asked again. They then get twice as long.
const ANSWERED_WITHIN: Span = Span::millis(350);
const TRIES: u8 = 2;
/// A census ends after this long, with whatever answers it has.
const LONGEST: Span = Span::secs(10);
/// The most tunnels and groups of flows that are kept, of all nodes together.
const MOST_ENTRIES: usize = 1 << 20;

#[derive(Clone, Default)]
struct Awaited {
    tries: u8,
    round_trip: Span,
    /// The number of the next part, and what those before it said.
    partial: (u16, NodeFacts),
}

#[derive(Clone, Default)]
pub(super) struct Round {
    pub ticket: u16,
    pub flows: bool,
    pub answers: Answers,
    enlisted: BTreeSet<NodeId>,
    /// The nodes that are yet to be asked, with the next one last.
    unasked: Vec<(NodeId, Awaited)>,
    awaited: BTreeMap<NodeId, Awaited>,
    entries: usize,
    /// How many answers have begun to come, and how many parts of them.
    heard: (usize, usize),
    /// Some nodes were awaited in vain, perhaps because their answers overflowed a queue.
    has_missed: bool,
    start: Time,
    /// When a question last left or an answer last came.
    active: Time,
    /// The longest round trip to any node that has been asked since the last timeout.
    round_trip: Span,
    wait: Span,
}

fn entries(facts: &NodeFacts) -> usize {
    facts.tunnels.len() + facts.flows.len()
}

impl Round {
    pub fn new(start: Time, ticket: u16, flows: bool) -> Self {
        Self { ticket, flows, start, active: start, wait: ANSWERED_WITHIN, ..Self::default() }
    }

    /// Adds the nodes that have a route and are new to this census. The furthest are asked first.
    pub fn enlist(&mut self, now: Time, vector: &Vector) {
        for (node, _) in vector.records().filter(|_| now < self.start + LONGEST) {
            let metric = vector.metric(node);
            if metric.is_finite() && self.enlisted.insert(node) {
                let round_trip = Span(metric.plain().0.into()) * 2;
                self.unasked.push((node, Awaited { round_trip, ..Awaited::default() }));
            }
        }
        self.unasked.sort_by_key(|(_, it)| it.round_trip);
    }

    /// Stops waiting for nodes that are on their last try and have lost their route. It stops at the first
    /// node that is still worth waiting for, since that one keeps the census going anyway.
    pub fn give_up_unreachable(&mut self, vector: &Vector) {
        while let Some(first) = self.awaited.first_entry()
            && first.get().tries == TRIES
            && !vector.metric(*first.key()).is_finite()
        {
            first.remove();
        }
    }

    pub fn is_over(&self) -> bool {
        self.unasked.is_empty() && self.awaited.is_empty()
    }

    fn may_ask(&self) -> bool {
        let most = if self.flows { MOST_AWAITED_WITH_FLOWS } else { MOST_AWAITED };
        let (answers, parts) = self.heard;
        let fitting =
            (MOST_PARTS * answers).checked_div(parts).filter(|_| self.has_missed || parts >= 2 * answers);
        !self.unasked.is_empty() && self.awaited.len() < fitting.unwrap_or(most).clamp(1, most)
    }

    fn silent_at(&self) -> Time {
        (self.active + self.wait + self.round_trip).min(self.start + LONGEST)
    }

    pub fn deadline(&self) -> Time {
        match () {
            () if self.is_over() => Time::NEVER,
            () if self.may_ask() => self.start,
            () => self.silent_at(),
        }
    }

    pub fn next_to_ask(&mut self, now: Time) -> Option<NodeId> {
        if now >= self.silent_at() {
            self.has_missed |= !self.awaited.is_empty();
            self.unasked.extend(std::mem::take(&mut self.awaited));
            self.unasked.retain(|(_, it)| it.tries < TRIES && now < self.start + LONGEST);
            (self.round_trip, self.wait) = (Span::ZERO, ANSWERED_WITHIN);
        }
        if now < self.start || !self.may_ask() {
            return None;
        }
        let (node, mut awaited) = self.unasked.pop()?;
        awaited.tries += 1;
        (self.active, self.round_trip) = (now, self.round_trip.max(awaited.round_trip));
        self.wait = self.wait.max(ANSWERED_WITHIN * awaited.tries.into());
        self.awaited.insert(node, awaited);
        Some(node)
    }

    /// Takes one part of an answer. An answer counts only whole, and with its parts in order. One that is
    /// larger than any node should give is refused at once, so that it takes neither time nor memory from the others.
    pub fn hear(&mut self, now: Time, from: NodeId, (part, last): (u16, bool), facts: NodeFacts) {
        let Some(Awaited { partial: (next, whole), .. }) = self.awaited.get_mut(&from) else { return };
        if part != 0 && part != *next {
            return;
        }
        self.entries -= entries(whole);
        self.heard = (self.heard.0 + usize::from(part == 0), self.heard.1 + 1);
        (self.active, *next) = (now, part.wrapping_add(1));
        if part == 0 {
            *whole = facts;
        } else {
            whole.tunnels.extend(facts.tunnels);
            whole.flows.extend(facts.flows);
        }
        let is_oversized = whole.tunnels.len() > MOST_TUNNELS || whole.flows.len() > MOST_GROUPS;
        if is_oversized || self.entries + entries(whole) > MOST_ENTRIES {
            self.awaited.remove(&from);
            return;
        }
        self.entries += entries(whole);
        if last {
            self.answers.insert(from, std::mem::take(whole));
            self.awaited.remove(&from);
        }
    }
}

/// The nodes that answered a census.
pub type Answers = BTreeMap<NodeId, NodeFacts>;
