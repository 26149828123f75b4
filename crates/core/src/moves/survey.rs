//! Finds out which tunnels lie along a route, and how full they are.
//!
//! A node asks its neighbour, which asks its own next hops and puts its link in front of what they saw. Answers
//! are shared for a moment, so when a herd looks along one route, one question crosses each tunnel.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::wire::{Basis, Hop, MAX_HOPS, Message, Sight};
use crate::{LinkId, Metric, NodeId, Rate, Span, Time};

/// How long an answer is shared.
const FRESH_FOR: Span = Span::millis(150);
/// How long a question waits for its answer. It allows for a retransmission on the longest of paths.
pub(super) const SURVEY_WITHIN: Span = Span::secs(3);
/// The most questions and answers kept at once.
const MOST_KEPT: usize = 8192;

/// What lies beyond one link on the way to one destination.
#[derive(Clone)]
struct Beyond {
    missing: u64,
    sights: Vec<Sight>,
    until: Time,
}

#[derive(Clone, Default)]
pub(super) struct Surveyor {
    beyond: BTreeMap<(NodeId, LinkId), Beyond>,
    /// The neighbours that wait for our answer, and until when.
    askers: BTreeMap<NodeId, (BTreeSet<LinkId>, Time)>,
    /// The capacity last seen on any tunnel: the best guess at one that never filled.
    pub typical_capacity: Rate,
}

impl Surveyor {
    /// The paths of all buckets from this link on. If they are not known yet, the neighbour is asked.
    pub fn look(&mut self, node: &mut Node<'_>, dest: NodeId, id: LinkId) -> Option<Vec<Sight>> {
        let link = node.links[id.index()].as_ref();
        let Some((link, mut hop)) = link.and_then(|link| Some((link, link.hop(node.now, id)?))) else {
            return Some(Vec::new());
        };
        // A question would wait in an overloaded link's queue, and be lost with the traffic.
        if hop.to == dest || hop.excess > 0.0 && hop.basis != Basis::Shared || link.is_overloaded() {
            self.note(&[hop]);
            hop.delay = hop.delay + node.routes.beyond(dest, id);
            return Some(vec![Sight { dest, buckets: u64::MAX, hops: vec![hop] }]);
        }
        let Some(beyond) = self.beyond.get(&(dest, id)).filter(|beyond| node.now < beyond.until) else {
            if self.beyond.len() < MOST_KEPT {
                let beyond =
                    Beyond { missing: u64::MAX, sights: Vec::new(), until: node.now + SURVEY_WITHIN };
                self.beyond.insert((dest, id), beyond);
                node.routes.post(node.now, id, Message::Look(dest));
            }
            return None;
        };
        let extend = |sight: &Sight| {
            let hops = match sight.hops.len() {
                1..MAX_HOPS => [hop].into_iter().chain(sight.hops.iter().copied()).collect(),
                _ => vec![Hop { delay: Metric::INFINITE, ..hop }],
            };
            Sight { hops, ..*sight }
        };
        (beyond.missing == 0).then(|| beyond.sights.iter().map(extend).collect())
    }

    fn note(&mut self, hops: &[Hop]) {
        if let Some(hop) = hops.iter().rfind(|hop| matches!(hop.basis, Basis::Learned | Basis::Shared)) {
            self.typical_capacity = hop.size;
        }
    }

    pub fn hear_look(&mut self, node: &mut Node<'_>, from: LinkId, dest: NodeId) {
        if self.askers.len() < MOST_KEPT {
            let (links, until) = self.askers.entry(dest).or_default();
            links.insert(from);
            *until = node.now + SURVEY_WITHIN;
            self.answer(node, dest);
        }
    }

    /// Says whether the sight completes an answer.
    pub fn hear_sight(&mut self, node: &mut Node<'_>, from: LinkId, mut sight: Sight) -> bool {
        self.note(&sight.hops);
        let dest = sight.dest;
        let Some(beyond) = self.beyond.get_mut(&(dest, from)) else { return false };
        sight.buckets &= beyond.missing;
        if sight.buckets == 0 {
            return false;
        }
        beyond.missing &= !sight.buckets;
        beyond.sights.push(sight);
        if beyond.missing != 0 {
            return false;
        }
        beyond.until = node.now + FRESH_FOR;
        // The parts of a split route answer at different times, and the early ones must wait for the last.
        let waiting =
            self.beyond.range((dest, LinkId(0))..=(dest, LinkId(u16::MAX))).filter(|(_, it)| it.missing != 0);
        let until = waiting.map(|(_, it)| it.until).max().filter(|_| self.askers.contains_key(&dest));
        if let Some((until, beyond)) = until.zip(self.beyond.get_mut(&(dest, from))) {
            beyond.until = beyond.until.max(until.min(node.now + Span::secs(1)));
        }
        self.answer(node, dest);
        true
    }

    fn answer(&mut self, node: &mut Node<'_>, dest: NodeId) {
        if !self.askers.contains_key(&dest) {
            return;
        }
        let hops = node.routes.table.next_hops(dest).cloned();
        let (mut sights, mut complete) = (Vec::new(), true);
        for (link, share) in hops.iter().flat_map(|hops| hops.shares()) {
            let seen = self.look(node, dest, link);
            complete &= seen.is_some();
            let ours =
                seen.into_iter().flatten().map(|sight| Sight { buckets: sight.buckets & share, ..sight });
            sights.extend(ours.filter(|sight| sight.buckets != 0));
        }
        let unrouted = sights.iter().fold(u64::MAX, |left, sight| left & !sight.buckets);
        sights.extend((unrouted != 0).then(|| Sight { dest, buckets: unrouted, hops: Vec::new() }));
        if complete && let Some((links, _)) = self.askers.remove(&dest) {
            for (link, sight) in
                links.into_iter().flat_map(|link| sights.iter().map(move |sight| (link, sight)))
            {
                node.routes.post(node.now, link, Message::Sight(sight.clone()));
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.beyond.retain(|_, beyond| now < beyond.until);
        self.askers.retain(|_, (_, until)| now < *until);
    }
}
