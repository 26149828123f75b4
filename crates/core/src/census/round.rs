//! One census, as its asker sees it: who is yet to be asked, who is awaited, and what has come.

use std::collections::BTreeMap;

use super::Answers;
use crate::routes::Routes;
use crate::wire::NodeFacts;
use crate::{NodeId, Span, Time};

/// The most nodes that are awaited at once, without and with their flows. Their answers then about fit one link's queue.
const WINDOWS: [usize; 2] = [1024, 256];
/// Once nothing has come for this long beyond the longest round trip, those that are awaited are asked once more.
const PATIENCE: Span = Span::millis(350);
const TRIES: u8 = 2;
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

#[derive(Clone)]
pub(super) struct Round {
    pub ticket: u16,
    pub flows: bool,
    pub answers: Answers,
    /// The next one last.
    unasked: Vec<(NodeId, Awaited)>,
    awaited: BTreeMap<NodeId, Awaited>,
    entries: usize,
    start: Time,
    /// When a question last left or an answer came, and the longest round trip to those asked since the last silence.
    active: Time,
    round_trip: Span,
}

impl Round {
    pub fn new(start: Time, routes: &Routes, ticket: u16, flows: bool) -> Self {
        let routed = routes.records().map(|(node, _)| (node, routes.metric(node)));
        let awaited = |(node, metric): (_, crate::Metric)| {
            (node, Awaited { round_trip: Span(metric.plain().0.into()) * 2, ..Awaited::default() })
        };
        let mut unasked: Vec<_> = routed.filter(|it| it.1.is_finite()).map(awaited).collect();
        unasked.sort_by_key(|(_, it)| it.round_trip);
        Self {
            ticket,
            flows,
            answers: Answers::new(),
            unasked,
            awaited: BTreeMap::new(),
            entries: 0,
            start,
            active: start,
            round_trip: Span::ZERO,
        }
    }

    pub fn is_over(&self) -> bool {
        self.unasked.is_empty() && self.awaited.is_empty()
    }

    fn may_ask(&self) -> bool {
        !self.unasked.is_empty() && self.awaited.len() < WINDOWS[usize::from(self.flows)]
    }

    fn silent_at(&self) -> Time {
        (self.active + PATIENCE + self.round_trip).min(self.start + LONGEST)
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
            self.unasked.extend(std::mem::take(&mut self.awaited));
            self.unasked.retain(|(_, it)| it.tries < TRIES && now < self.start + LONGEST);
            self.round_trip = Span::ZERO;
        }
        if now < self.start || !self.may_ask() {
            return None;
        }
        let (node, mut awaited) = self.unasked.pop()?;
        awaited.tries += 1;
        (self.active, self.round_trip) = (now, self.round_trip.max(awaited.round_trip));
        self.awaited.insert(node, awaited);
        Some(node)
    }

    /// An answer counts only whole, and with its parts in order.
    pub fn hear(&mut self, now: Time, from: NodeId, (part, last): (u16, bool), facts: NodeFacts) {
        let Some(Awaited { partial: (next, whole), .. }) = self.awaited.get_mut(&from) else { return };
        let entries = self.entries + facts.tunnels.len() + facts.flows.len();
        if entries > MOST_ENTRIES || part != 0 && part != *next {
            return;
        }
        (self.entries, self.active, *next) = (entries, now, part.wrapping_add(1));
        if part == 0 {
            *whole = facts;
        } else {
            whole.tunnels.extend(facts.tunnels);
            whole.flows.extend(facts.flows);
        }
        if last {
            self.answers.insert(from, std::mem::take(whole));
            self.awaited.remove(&from);
        }
    }
}
