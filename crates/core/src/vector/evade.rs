//! Takes traffic round a *suspect* link: one that has been silent for unusually long, but not long enough to
//! be suspended.
//!
//! A stalled neighbour looks the same as a failed one, so the suspicion may be wrong. These rules keep a
//! false alarm from breaking any promise:
//!
//! - Only routes that carry traffic leave the link. Each moves to a feasible neighbour, by an ordinary change
//!   that needs and starts its hold.
//! - Several tunnels often fail together, and it takes a round trip to find out that an idle one has. So a route
//!   prefers a link that is *fresh*: one that has just been heard, or is so short that its failure is soon found.
//! - A route with no feasible neighbour sends requests for one. A node that gets such a request from its own
//!   next hop takes it as a *plea*, and leaves that next hop in the same way. It prefers a neighbour whose label
//!   proves that its route does not pass through that next hop too.
//! - The way round may be about twice as long. Once the suspicion is *grave*, it may be longer still, since a tunnel
//!   that may lose in bursts is suspended only after seconds. A node says that by repeating its plea.
//! - These routes announce no new metric until the suspicion ends, so no other node moves.
//! - If the link is then suspended, the move was a repair after all. The route's hold ends, and its settling
//!   window opens.
//! - If not, the route stays where it went. It never asked for room there, so its flows may leave an overflow
//!   as they may after a repair.

use super::margins::{could_contend, spans_last_resort};
use super::peer::Peer;
use super::select::Candidate;
use super::slots::Slot;
use super::{SETTLING, Urgency, Vector};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// How long a route avoids a next hop that has made a plea. If there really was a failure, that neighbour
/// will have announced it by then.
const CONFIRMED_WITHIN: Span = Span::millis(500);
/// How much longer still the way round may be in a grave suspicion. A false alarm leaves the traffic there for a hold,
/// so this is no more than the price of a loss of 4%.
const GRAVE_DETOUR: Metric = Metric(20_000);
/// How soon a plea is repeated in a grave suspicion.
const PLEAD_AGAIN: Span = Span::millis(70);
/// A link that is shorter than this counts as fresh, however long it has been silent.
const SHORT_LINK: Span = Span::millis(2);

/// The highest metric that a way round may have, given the `metric` in use: about twice as much. After a
/// false alarm the traffic stays away for a whole hold, and any slower path would break the promise of
/// Locality.
fn longest_way_round(metric: Metric) -> Metric {
    metric + metric.plain() + Metric(500)
}

/// A route's avoidance of one link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evasion {
    /// The latest time at which it ends.
    pub until: Time,
    pub is_grave: bool,
}

impl Vector {
    pub fn is_suspect(&self, link: LinkId) -> bool {
        self.peers[link.index()].suspect
    }

    /// Whether the route should keep off the link for now, because the link is suspect or its neighbour has
    /// made a plea.
    pub(super) fn avoids(&self, slot: Slot, link: LinkId) -> bool {
        self.is_suspect(link) || self.evading.contains_key(&(slot, link))
    }

    pub fn distrusts(&self, dest: NodeId, link: LinkId) -> bool {
        self.way(dest).is_some_and(|slot| self.avoids(slot, link))
    }

    pub(super) fn is_evading(&self, slot: Slot) -> bool {
        self.evading.range((slot, LinkId(0))..=(slot, LinkId(u16::MAX))).next().is_some()
    }

    /// Starts or ends the suspicion of a link. Call [`Self::set_cost`] first: if the cost is infinite when
    /// the suspicion ends, the link is taken to have failed.
    pub fn set_suspect(&mut self, link: LinkId, suspect: bool) {
        let peer = &mut self.peers[link.index()];
        if !std::mem::replace(&mut peer.suspect, suspect) || suspect {
            return;
        }
        let window = (!peer.cost.is_finite()).then_some(peer.settle_until);
        for slot in 1..self.dests.len() {
            self.stop_evading(slot, link, window);
            // While the link was suspect, routes may have passed it over although it was the best.
            self.reconsider(slot, link, [Time(0); 2], false);
        }
    }

    /// Whether the link leads to another site, in which `node` is too. Its neighbour may then have failed with that node.
    pub fn leads_beside(&self, link: LinkId, node: NodeId) -> bool {
        self.peers[link.index()].outbox.distance >= SHORT_LINK
            && self.slot(node).is_some_and(|slot| self.row(slot)[link.index()].metric < SHORT_LINK.into())
    }

    /// Sets whether the link has beats or data, and was heard in the last tick.
    pub fn set_just_heard(&mut self, link: LinkId, just_heard: bool) {
        self.peers[link.index()].just_heard = just_heard;
    }

    /// Takes the news that a suspect link carries traffic for `dest`. If it is the next hop, the route tries
    /// to leave it.
    pub fn endanger(&mut self, dest: NodeId, link: LinkId, is_grave: bool) {
        let evasion = Evasion { until: Time::NEVER, is_grave };
        self.way(dest).into_iter().for_each(|slot| self.start_evading(slot, link, evasion));
    }

    /// Takes a neighbour's own request for a repair. If that neighbour is our next hop, it has no path that
    /// it trusts, so our route tries to leave it too.
    pub(super) fn hear_plea(&mut self, now: Time, slot: Slot, link: LinkId) {
        if !spans_last_resort(self.row(slot)[link.index()].metric) {
            let is_grave = self.evading.contains_key(&(slot, link));
            self.start_evading(slot, link, Evasion { until: now + CONFIRMED_WITHIN, is_grave });
        }
    }

    fn start_evading(&mut self, slot: Slot, link: LinkId, evasion: Evasion) {
        if self.dests[slot].next_hop == Some(link) {
            self.evading.entry((slot, link)).or_insert(evasion).is_grave |= evasion.is_grave;
            // The way round may be a resting link, and the same failure may have cut it.
            self.alarmed = true;
            self.touch(slot);
        }
    }

    /// Lets the route use the link again. If the link did fail, `window` is the end of the settling window
    /// that the failure opens.
    pub(super) fn stop_evading(&mut self, slot: Slot, link: LinkId, window: Option<Time>) {
        if self.evading.remove(&(slot, link)).is_some() {
            if let Some(until) = window {
                self.dests[slot].settle_until = self.dests[slot].settle_until.max(until);
                self.dests[slot].left = None;
                self.dests[slot].hold_until = Time(0);
                self.free_followers(slot);
            }
            self.touch(slot);
        }
    }

    pub(super) fn age_pleas(&mut self, now: Time) {
        self.evaded.retain(|_, until| now < *until);
        let over: Vec<_> = self.evading.iter().filter(|it| it.1.until <= now).map(|it| *it.0).collect();
        over.into_iter().for_each(|(slot, link)| self.stop_evading(slot, link, None));
    }

    /// Of the feasible `ways` round the next hop on `link`, the one that is likeliest to work.
    fn likeliest(&self, slot: Slot, link: LinkId, ways: &[Candidate]) -> Option<Candidate> {
        let label = |link: LinkId| self.row(slot)[link.index()].label;
        let may_pass_pleader = |way: &Candidate| !self.is_suspect(link) && label(way.link) > label(link);
        let feasible = ways.iter().copied().filter(|way| way.feasible);
        let shortest = feasible.clone().min_by_key(|way| (may_pass_pleader(way), *way))?;
        // After a false alarm the traffic stays where it went. So a far longer way is worth it only if a second
        // link has failed too.
        let has_failed = |peer: &&Peer| peer.suspect || peer.is_up() && !peer.cost.is_finite();
        let is_shared = self.peers.iter().filter(has_failed).count() > 1;
        let is_fresh = |way: &Candidate| {
            let peer = &self.peers[way.link.index()];
            (peer.just_heard || peer.outbox.distance < SHORT_LINK)
                && (is_shared || could_contend(way.metric, shortest.metric))
        };
        feasible.min_by_key(|way| (may_pass_pleader(way), !is_fresh(way), *way))
    }

    /// Tells the neighbour on `way` that the one on the suspect `link` may have died, by asking it for a repair of
    /// the route to that node. The way round may pass through it too, on a link that is idle and so is not watched.
    fn warn(&mut self, now: Time, link: LinkId, way: LinkId) {
        let silent = self.table.port(link).filter(|_| self.is_suspect(link));
        if let Some(slot) = silent.and_then(|port| self.slot(port.neighbour)) {
            self.ask(now, slot, way, (self.dests[slot].label, 0), Urgency::Rescue);
        }
    }

    /// If the route is to avoid its next hop, moves it to a feasible way round, or else asks neighbours to
    /// become one. Returns whether the route has moved.
    pub(super) fn evade(&mut self, now: Time, slot: Slot) -> bool {
        let evaded = |link: &LinkId| self.evading.contains_key(&(slot, *link));
        let Some(link) = self.dests[slot].next_hop.filter(evaded) else { return false };
        let present = self.row(slot)[link.index()].metric + self.cost(link);
        let is_grave = self.evading[&(slot, link)].is_grave;
        let longest = longest_way_round(present) + if is_grave { GRAVE_DETOUR } else { Metric::ZERO };
        let is_way = |it: &Candidate| !self.avoids(slot, it.link) && it.metric <= longest;
        let ways: Vec<_> = self.candidates_at(slot).filter(is_way).collect();
        if let Some(way) = self.likeliest(slot, link, &ways) {
            let left = self.switch_at(now, slot, way.link);
            if left {
                self.evaded.insert(slot, now + SETTLING);
                self.warn(now, link, way.link);
            }
            return left;
        }
        let best = ways.iter().min().filter(|_| self.held_at(now, slot) == Span::ZERO).map(|way| way.metric);
        for way in ways.iter().filter(|way| best.is_some_and(|best| could_contend(way.metric, best))) {
            if is_grave && self.asked.get(&(slot, way.link)).is_some_and(|&(_, at)| now - at >= PLEAD_AGAIN) {
                self.asked.remove(&(slot, way.link));
            }
            if !self.asked.contains_key(&(slot, way.link)) {
                self.ask_to_use_at(now, slot, way.link, Urgency::Rescue);
            }
        }
        false
    }
}
