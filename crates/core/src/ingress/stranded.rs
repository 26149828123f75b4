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

use std::collections::{BTreeMap, BTreeSet};

use super::faults::kinds_of;
use super::view::View;
use crate::wire::{Body, MAX_HOPS, StrandedPart};
use crate::{FlowId, FlowKind, NodeId, Span, Time};

const FIRST_SURE: Span = Span::secs(10);
/// After a vain try the verdict is sure for at least a hold, so that the traffic does not swing.
const SURE_AGAIN: Span = Span::secs(60);
const FIRST_KEPT: Span = Span::secs(120);
const LONGEST_KEPT: Span = Span::secs(1920);
/// The most verdicts on single flows and services that are kept.
const MOST_VERDICTS: usize = 8192;

#[derive(Clone)]
struct Verdict {
    /// When its present term began, and when it was last confirmed.
    since: Time,
    found: Time,
    sure_for: Span,
    kept_for: Span,
    /// Packets have arrived since it was last confirmed, and how often that has happened.
    has_recovered: bool,
    recoveries: u32,
}

impl Verdict {
    fn holds(&self, now: Time) -> bool {
        now - self.found < self.kept_for && (!self.has_recovered || self.recoveries > 1)
    }
}

/// By the destination and the kind of flow, or `None` for all its traffic.
#[derive(Clone, Default)]
pub(crate) struct Stranded(BTreeMap<(NodeId, Option<FlowKind>), Verdict>);

impl Stranded {
    /// Takes a verdict on all the traffic to `dest`, or the news that it `is_over`, and tells that node.
    pub(super) fn note_whole(&mut self, node: &mut View<'_>, dest: NodeId, is_over: bool) {
        self.hear(node.now, dest, is_over);
        node.notify(dest, Body::Stranded { is_over });
    }

    /// Takes a verdict on the smaller part of the traffic to `dest`, and tells that node, which may be awaiting answers.
    pub(super) fn note_part(&mut self, node: &mut View<'_>, dest: NodeId, kinds: &BTreeSet<FlowKind>) {
        // The evidence outlasts the traffic that a verdict on the whole has sent elsewhere.
        if self.may_be_dark(node.now, dest) {
            return;
        }
        self.note(node.now, dest, kinds.iter().copied().map(Some));
        let (mut part, flows) = (StrandedPart::default(), node.living_flows(dest));
        let conversation = |id| Some(flows.iter().find(|flow| flow.id == id)?.services?.conversation());
        kinds.iter().for_each(|kind| match *kind {
            FlowKind::Single(id) => part.conversations.extend(conversation(id)),
            FlowKind::Service(service) => part.services.push(service),
            FlowKind::Priority(priority) => part.priorities.push(priority),
        });
        part.services.truncate(MAX_HOPS);
        part.conversations.truncate(MAX_HOPS);
        if part != StrandedPart::default() {
            node.allowances
                .troubled
                .spend(node.now, size_of::<u32>() * (part.services.len() + part.conversations.len()));
            node.notify(dest, Body::PartStranded(part));
        }
    }

    /// Takes the verdict of `dest` on the way back as one on the flows that it answers.
    pub fn hear_part(&mut self, node: &View<'_>, dest: NodeId, part: StrandedPart) {
        let mut flows = node.living_flows(dest);
        flows
            .retain(|flow| flow.services.is_some_and(|own| part.conversations.contains(&own.conversation())));
        if !self.may_be_dark(node.now, dest) {
            let kinds = kinds_of(part.priorities, part.services, flows.iter().map(|flow| flow.id).collect());
            self.note(node.now, dest, kinds.map(Some));
        }
    }

    pub fn hear(&mut self, now: Time, dest: NodeId, is_over: bool) {
        if !is_over {
            self.note(now, dest, [None].into_iter());
        } else if let Some(verdict) = self.0.get_mut(&(dest, None)).filter(|verdict| !verdict.has_recovered) {
            (verdict.has_recovered, verdict.recoveries) = (true, verdict.recoveries.saturating_add(1));
        }
    }

    fn note(&mut self, now: Time, dest: NodeId, kinds: impl Iterator<Item = Option<FlowKind>>) {
        self.0.retain(|_, verdict| now - verdict.found < verdict.kept_for * 2);
        let (sure_for, kept_for) = (FIRST_SURE, FIRST_KEPT);
        let first =
            Verdict { since: now, found: now, sure_for, kept_for, has_recovered: false, recoveries: 0 };
        for kind in kinds {
            let is_broad = kind.as_ref().is_none_or(FlowKind::is_priority);
            if !is_broad && self.0.len() >= MOST_VERDICTS && !self.0.contains_key(&(dest, kind)) {
                continue;
            }
            let verdict = self.0.entry((dest, kind)).or_insert(first.clone());
            let age = now - std::mem::replace(&mut verdict.found, now);
            verdict.has_recovered = false;
            if age >= verdict.kept_for {
                (verdict.since, verdict.kept_for) = (now, (verdict.kept_for * 2).min(LONGEST_KEPT));
            } else if age >= verdict.sure_for {
                verdict.sure_for = (verdict.sure_for * 2).clamp(SURE_AGAIN, verdict.kept_for);
            }
        }
    }

    /// The verdicts on parts of the traffic, each with how long that was seen to stay dark afterwards.
    fn parts(&self, now: Time) -> impl Iterator<Item = (NodeId, FlowKind, Span)> {
        let holding = self.0.iter().filter(move |(_, verdict)| verdict.holds(now));
        holding.filter_map(|(&(dest, kind), verdict)| Some((dest, kind?, verdict.found - verdict.since)))
    }

    pub fn kinds(&self, now: Time) -> impl Iterator<Item = (NodeId, FlowKind)> {
        self.parts(now)
            .filter(|(_, kind, _)| !matches!(kind, FlowKind::Single(_)))
            .map(|(dest, kind, _)| (dest, kind))
    }

    pub fn flows(&self, now: Time) -> impl Iterator<Item = ((NodeId, FlowId), Span)> {
        self.parts(now).filter_map(|part| match part {
            (dest, FlowKind::Single(id), lasted) => Some(((dest, id), lasted)),
            _ => None,
        })
    }

    pub fn is_surely_dark(&self, now: Time, dest: NodeId) -> bool {
        self.0
            .get(&(dest, None))
            .is_some_and(|verdict| now - verdict.found < verdict.sure_for && !verdict.has_recovered)
    }

    pub fn may_be_dark(&self, now: Time, dest: NodeId) -> bool {
        self.0.get(&(dest, None)).is_some_and(|verdict| verdict.holds(now))
    }
}
