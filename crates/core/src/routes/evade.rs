//! Takes traffic round a *suspect* link: one that has been silent for too long to trust, and too briefly to give up.
//!
//! A stalled host looks the same, so the suspicion may be wrong, and must then break no promise. Hence:
//!
//! - Only routes that carry traffic leave, each to a feasible neighbour, by an ordinary change under its hold.
//! - A route with no such neighbour asks for one. Those that it asks may route through it, and then leave it likewise.
//! - No metric of these routes is announced until the suspicion ends, so no other node moves.
//! - If the link is then suspended, it was a repair after all: the hold ends, and the route's window opens.
//! - If not, the route stays where it went. But it asked for no room there, so flows may leave an overflow as after a repair.

use super::select::{Candidate, could_contend, spans_last_resort};
use super::{Routes, SETTLING, Slot, Urgency};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// By then a next hop that asked for a way round has announced its failure, if there was one.
const CONFIRMED_WITHIN: Span = Span::millis(500);

/// After a false alarm the traffic stays away for a hold, so it goes only where Locality would let it stay.
fn longest_way_round(metric: Metric) -> Metric {
    metric + metric.plain() + Metric(500)
}

impl Routes {
    pub fn is_suspect(&self, link: LinkId) -> bool {
        self.peers[link.index()].suspect
    }

    /// Whether the route would rather not use the link just now.
    pub(super) fn avoids(&self, slot: Slot, link: LinkId) -> bool {
        self.is_suspect(link) || self.evading.contains_key(&(slot, link))
    }

    pub fn distrusts(&self, dest: NodeId, link: LinkId) -> bool {
        self.slot(dest).is_some_and(|slot| self.avoids(slot, link))
    }

    pub(super) fn is_evading(&self, slot: Slot) -> bool {
        self.evading.range((slot, LinkId(0))..=(slot, LinkId(u16::MAX))).next().is_some()
    }

    /// For how much longer flows that follow the vector may leave a full tunnel in spite of their hold.
    pub fn spill_window(&self, now: Time, dest: NodeId) -> Span {
        self.window(now, dest)
            .max(self.slot(dest).map_or(Span::ZERO, |slot| self.dests[slot].evaded_until - now))
    }

    /// Call this after [`Self::set_cost`], which tells how a suspicion has ended.
    pub fn set_suspect(&mut self, link: LinkId, suspect: bool) {
        let peer = &mut self.peers[link.index()];
        if !std::mem::replace(&mut peer.suspect, suspect) || suspect {
            return;
        }
        let window = (!peer.cost.is_finite()).then_some(peer.settle_until);
        for slot in 1..self.dests.len() {
            self.stop_evading(slot, link, window);
            // It may have been passed over meanwhile.
            self.reconsider(slot, link, [Time(0); 2], false);
        }
    }

    /// Says that a suspect link carries traffic for `dest`.
    pub fn endanger(&mut self, now: Time, dest: NodeId, link: LinkId) {
        self.slot(dest).into_iter().for_each(|slot| self.start_evading(now, slot, link, Time::NEVER));
    }

    /// A next hop that asks us for a repair has no way of its own that it trusts.
    pub(super) fn hear_plea(&mut self, now: Time, slot: Slot, link: LinkId) {
        if !spans_last_resort(self.row(slot)[link.index()].metric) {
            self.start_evading(now, slot, link, now + CONFIRMED_WITHIN);
        }
    }

    fn start_evading(&mut self, now: Time, slot: Slot, link: LinkId, until: Time) {
        if self.table.next_hop(self.dests[slot].id) == Some(link) {
            self.evading.entry((slot, link)).or_insert(until);
            // The way round may be a resting link that the same failure has taken.
            self.settling_until = self.settling_until.max(now + CONFIRMED_WITHIN);
            self.touch(slot);
        }
    }

    /// `window` is the end of the one that the failure opens, if there was a failure.
    pub(super) fn stop_evading(&mut self, slot: Slot, link: LinkId, window: Option<Time>) {
        if self.evading.remove(&(slot, link)).is_some() {
            if let Some(until) = window {
                self.dests[slot].settle_until = self.dests[slot].settle_until.max(until);
                self.end_hold(self.dests[slot].id);
            }
            self.touch(slot);
        }
    }

    pub(super) fn age_pleas(&mut self, now: Time) {
        let over: Vec<_> = self.evading.iter().filter(|it| *it.1 <= now).map(|it| *it.0).collect();
        over.into_iter().for_each(|(slot, link)| self.stop_evading(slot, link, None));
    }

    /// Leaves a next hop that is being evaded if the route may, or asks for a way to. True if it has left.
    pub(super) fn evade(&mut self, now: Time, slot: Slot) -> bool {
        let dest = self.dests[slot].id;
        let evaded = |link: &LinkId| self.evading.contains_key(&(slot, *link));
        let Some(link) = self.table.next_hop(dest).filter(evaded) else { return false };
        let present = self.row(slot)[link.index()].metric + self.cost(link);
        let is_way = |it: &Candidate| !self.avoids(slot, it.link) && it.metric <= longest_way_round(present);
        let ways: Vec<_> = self.candidates_at(slot).filter(is_way).collect();
        if let Some(way) = ways.iter().filter(|way| way.feasible).min() {
            let left = self.switch(now, dest, way.link);
            if left {
                self.dests[slot].evaded_until = now + SETTLING;
            }
            return left;
        }
        let best = ways.iter().min().filter(|_| self.held_for(now, dest) == Span::ZERO).map(|way| way.metric);
        for way in ways.iter().filter(|way| best.is_some_and(|best| could_contend(way.metric, best))) {
            if !self.asked.contains_key(&(slot, way.link)) {
                self.ask_to_use(now, dest, way.link, Urgency::Repair);
            }
        }
        false
    }
}
