//! Remembers the destinations whose path there or back was found dark, with no other to take. Another node may serve the same prefixes.
//!
//! Once the traffic has gone to that node, nothing is left to test the dark path with. So the verdict is *sure* only for a
//! while. After that the destination is still avoided, but is tried if the other node fails or is drained. In the end the
//! verdict runs out. Both terms grow each time that the traffic comes back in vain.
//!
//! Traffic that stays may show that the path has mended, which lifts the verdict. That traffic need not be like the one that
//! left, so if the path is found dark again, its next recovery only makes the verdict unsure.
//!
//! If most of the traffic still arrives, the verdict is only on the priorities, services and flows that do not. It has the longer term alone.

use std::collections::BTreeMap;

use super::faults::Victims;
use crate::node::Node;
use crate::wire::{Body, MAX_HOPS, StrandedPart};
use crate::{Flow, FlowId, FlowKind, NodeId, Services, Span, Time};

const FIRST_SURE: Span = Span::secs(10);
/// After a vain try the verdict is sure for at least a hold, so that the traffic does not swing.
const SURE_AGAIN: Span = Span::secs(60);
const FIRST_KEPT: Span = Span::secs(120);
const LONGEST_KEPT: Span = Span::secs(1920);
/// The most verdicts on single flows that are kept, and the most on services.
const MOST_FLOWS: usize = 4096;

/// A verdict on a part of the traffic.
#[derive(Clone, Copy)]
struct Partial {
    /// When its present term began, and when it was last confirmed.
    since: Time,
    found: Time,
    kept_for: Span,
}

impl Partial {
    fn new(now: Time) -> Self {
        Self { since: now, found: now, kept_for: FIRST_KEPT }
    }

    fn holds(&self, now: Time) -> bool {
        now - self.found < self.kept_for
    }

    fn is_remembered(&self, now: Time) -> bool {
        now - self.found < self.kept_for * 2
    }

    fn confirm(&mut self, now: Time) {
        if !self.holds(now) {
            (self.since, self.kept_for) = (now, (self.kept_for * 2).min(LONGEST_KEPT));
        }
        self.found = now;
    }
}

#[derive(Clone)]
struct Verdict {
    /// When the path was last found dark.
    found: Time,
    sure_for: Span,
    kept_for: Span,
    /// Packets have arrived since it was last found dark, and how often that has happened.
    has_recovered: bool,
    recoveries: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Stranded {
    verdicts: BTreeMap<NodeId, Verdict>,
    kinds: BTreeMap<(NodeId, FlowKind), Partial>,
    flows: BTreeMap<(NodeId, FlowId), Partial>,
}

impl Stranded {
    /// Takes a verdict on the smaller part of the traffic to `dest`, and tells that node, which may be awaiting answers.
    pub(super) fn note_victims(&mut self, node: &mut Node<'_>, dest: NodeId, victims: &Victims) {
        // The evidence outlasts the traffic that a verdict on the whole has sent elsewhere.
        if self.may_be_dark(node.now, dest) {
            return;
        }
        let mut flows = node.flows(dest);
        // Beside a dark priority, a flow of another may have lost a packet by chance.
        flows.retain(|it| {
            victims.flows.contains(&it.id)
                && (victims.priorities.is_empty() || victims.priorities.contains(&it.priority))
        });
        self.note_part(node.now, dest, victims, &flows);
        let conversations = flows.iter().filter_map(|it| it.services).map(Services::conversation);
        let part = StrandedPart {
            priorities: victims.priorities.iter().copied().collect(),
            services: victims.services.iter().copied().take(MAX_HOPS).collect(),
            conversations: conversations.take(MAX_HOPS).collect(),
        };
        if part != StrandedPart::default() {
            node.allowances.troubled.spend(node.now, 4 * (part.services.len() + part.conversations.len()));
            node.notify(dest, Body::PartStranded(part));
        }
    }

    /// Takes the verdict of `dest` on the way back as one on the flows that it answers.
    pub fn hear_part(&mut self, node: &mut Node<'_>, dest: NodeId, part: StrandedPart) {
        if self.may_be_dark(node.now, dest) {
            return;
        }
        let StrandedPart { priorities, services, conversations } = part;
        let mut flows = node.flows(dest);
        flows.extend(node.ended_to(dest).into_iter().filter_map(|ended| ended.paused));
        flows.retain(|flow| flow.services.is_some_and(|it| conversations.contains(&it.conversation())));
        let (priorities, services) = (priorities.into_iter().collect(), services.into_iter().collect());
        self.note_part(node.now, dest, &Victims { priorities, services, ..Victims::default() }, &flows);
    }

    fn note_part(&mut self, now: Time, dest: NodeId, victims: &Victims, flows: &[Flow]) {
        self.kinds.retain(|_, it| it.is_remembered(now));
        self.flows.retain(|_, it| it.is_remembered(now));
        for kind in victims.kinds() {
            let has_room = self.kinds.len() < MOST_FLOWS || matches!(kind, FlowKind::Priority(_));
            if has_room || self.kinds.contains_key(&(dest, kind)) {
                self.kinds.entry((dest, kind)).or_insert(Partial::new(now)).confirm(now);
            }
        }
        for flow in flows {
            if self.flows.len() < MOST_FLOWS || self.flows.contains_key(&(dest, flow.id)) {
                self.flows.entry((dest, flow.id)).or_insert(Partial::new(now)).confirm(now);
            }
        }
    }

    pub fn kinds(&self, now: Time) -> impl Iterator<Item = (NodeId, FlowKind)> {
        self.kinds.iter().filter(move |(_, it)| it.holds(now)).map(|(&key, _)| key)
    }

    pub fn flows(&self, now: Time) -> impl Iterator<Item = ((NodeId, FlowId), Span)> {
        self.flows.iter().filter(move |(_, it)| it.holds(now)).map(|(&key, it)| (key, it.found - it.since))
    }

    pub fn hear(&mut self, now: Time, dest: NodeId, is_over: bool) {
        if !is_over {
            self.note(now, dest);
        } else if let Some(it) = self.verdicts.get_mut(&dest).filter(|it| !it.has_recovered) {
            (it.has_recovered, it.recoveries) = (true, it.recoveries.saturating_add(1));
        }
    }

    fn note(&mut self, now: Time, dest: NodeId) {
        self.verdicts.retain(|_, it| now - it.found < it.kept_for * 2);
        let first = Verdict {
            found: now,
            sure_for: FIRST_SURE,
            kept_for: FIRST_KEPT,
            has_recovered: false,
            recoveries: 0,
        };
        let it = self.verdicts.entry(dest).or_insert(first);
        let age = now - std::mem::replace(&mut it.found, now);
        it.has_recovered = false;
        if age >= it.kept_for {
            it.kept_for = (it.kept_for * 2).min(LONGEST_KEPT);
        } else if age >= it.sure_for {
            it.sure_for = (it.sure_for * 2).clamp(SURE_AGAIN, it.kept_for);
        }
    }

    pub fn is_surely_dark(&self, now: Time, dest: NodeId) -> bool {
        self.verdicts.get(&dest).is_some_and(|it| now - it.found < it.sure_for && !it.has_recovered)
    }

    pub fn may_be_dark(&self, now: Time, dest: NodeId) -> bool {
        self.verdicts
            .get(&dest)
            .is_some_and(|it| now - it.found < it.kept_for && (!it.has_recovered || it.recoveries > 1))
    }
}
