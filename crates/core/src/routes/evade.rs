//! Takes traffic round a *suspect* link: one that has been silent for too long to trust, and too briefly to give up.
//!
//! A stalled host looks the same, so the suspicion may be wrong, and must then break no promise. Hence:
//!
//! - Only routes that carry traffic leave, each to a feasible neighbour, by an ordinary change under its hold.
//! - Nothing is announced of them until the suspicion ends, so no other node moves.
//! - If the link is then suspended, it was a repair after all: the hold ends, and the route's window opens.

use super::{Routes, Slot, Urgency};
use crate::{LinkId, Metric, NodeId, Time};

/// After a false alarm the traffic stays away for a hold, so it goes only where Locality would let it stay.
fn longest_way_round(metric: Metric) -> Metric {
    metric + metric.plain() + Metric(500)
}

impl Routes {
    pub fn is_suspect(&self, link: LinkId) -> bool {
        self.peers[link.index()].suspect
    }

    /// Call this after [`Self::set_cost`], which tells how a suspicion has ended.
    pub fn set_suspect(&mut self, link: LinkId, suspect: bool) {
        let peer = &mut self.peers[link.index()];
        if !std::mem::replace(&mut peer.suspect, suspect) || suspect {
            return;
        }
        let failed_until = (!peer.cost.is_finite()).then_some(peer.settle_until);
        for (slot, _) in self.evading.extract_if(.., |it| it.1 == link).collect::<Vec<_>>() {
            if let Some(until) = failed_until {
                self.dests[slot].settle_until = self.dests[slot].settle_until.max(until);
                self.end_hold(self.dests[slot].id);
            }
            self.touch(slot);
        }
        // Other routes may have passed it over meanwhile.
        (1..self.dests.len()).for_each(|slot| self.reconsider(slot, link, [Time(0); 2], false));
    }

    /// Says that a suspect link carries traffic for `dest`.
    pub fn endanger(&mut self, dest: NodeId, link: LinkId) {
        if let Some(slot) = self.slot(dest).filter(|_| self.table.next_hop(dest) == Some(link)) {
            self.evading.insert((slot, link));
            self.touch(slot);
        }
    }

    pub(super) fn is_evading(&self, slot: Slot) -> bool {
        self.evading.range((slot, LinkId(0))..=(slot, LinkId(u16::MAX))).next().is_some()
    }

    /// Leaves a suspect next hop if the route may, or asks for a way to. True if it has left.
    pub(super) fn evade(&mut self, now: Time, slot: Slot) -> bool {
        let dest = self.dests[slot].id;
        let Some(link) = self.table.next_hop(dest).filter(|&link| self.evading.contains(&(slot, link)))
        else {
            return false;
        };
        let longest = longest_way_round(self.row(slot)[link.index()].metric + self.cost(link));
        let ways = self.candidates_at(slot).filter(|it| !self.is_suspect(it.link) && it.metric <= longest);
        match ways.min_by_key(|it| (!it.feasible, it.metric)) {
            Some(way) if way.feasible => return self.switch(now, dest, way.link),
            Some(way) => self.ask_to_use(now, dest, way.link, Urgency::Repair),
            None => {}
        }
        false
    }
}
