//! Requests, which make an unfeasible route feasible.
//!
//! A node that wants to use an unfeasible neighbour asks it for a label under the node's own. The neighbour
//! can comply at once if its next hop's label is lower still. If not, it asks its next hop in turn, for a
//! label one step lower. Ranks start out as distances, so a request usually stops at the first long link.
//! Only after several hops does it go on to the destination, which then raises its seqno as in RFC 8966,
//! 3.8.1.2. Answers go only to the neighbours that asked.

use smallvec::SmallVec;

use super::dest::Pending;
use super::slots::Slot;
use super::{SETTLING, Urgency, Vector};
use crate::wire::Request;
use crate::{Label, LinkId, NodeId, Span, Time};

/// How soon the same request may be sent again. Requests travel reliably, so a repeat is needed only when one
/// has expired on the way.
const ASK_AGAIN: Span = Span::secs(1);
/// A request that cannot be answered within this time expires.
const PENDING_FOR: Span = Span::secs(3);
/// A request that has been relayed this often becomes one for a new seqno, and goes on to the destination.
/// When a long path turns round, each node along it needs a lower rank than the one before, and would
/// otherwise wait for a round trip of its own.
const MOST_RELAYS: u8 = 6;
/// A request counts as relayed once more for each such length of a link that it crosses, because the delay of
/// asking hop by hop adds up sooner on long links.
const LONG_LINK: Span = Span::millis(100);
/// A repair counts as relayed so many more times by a node whose own route changed lately, but at least
/// [`SLOW_TURN`] ago. A row of such nodes is a path that is turning round, and is taking long over it.
const TURNED: u8 = 2;
const SLOW_TURN: Span = Span::millis(100);

impl Vector {
    /// Asks the link's neighbour to make its route to `dest` feasible for this node, unless it already is.
    pub fn ask_to_use(&mut self, now: Time, dest: NodeId, link: LinkId, urgency: Urgency) {
        self.way(dest).into_iter().for_each(|slot| self.ask_to_use_at(now, slot, link, urgency));
    }

    pub(super) fn ask_to_use_at(&mut self, now: Time, slot: Slot, link: LinkId, urgency: Urgency) {
        let own = self.label_to_beat(slot);
        if self.row(slot)[link.index()].label < own {
            return;
        }
        // Requests that can wait are spaced out. The neighbour may route through us, and then each answer
        // would only prompt a stricter request.
        let recent = self.asked.get(&(slot, link)).is_some_and(|&(_, at)| now - at < ASK_AGAIN / 4);
        if urgency == Urgency::Rescue || !recent {
            self.ask(now, slot, link, (own, 0), urgency);
        }
    }

    pub(super) fn ask(
        &mut self,
        now: Time,
        slot: Slot,
        link: LinkId,
        (bound, relays): (Label, u8),
        urgency: Urgency,
    ) {
        #[cfg(feature = "sabotage")]
        if self.never_ask {
            return;
        }
        if self
            .asked
            .get(&(slot, link))
            .is_some_and(|&(earlier, at)| earlier <= bound && now - at < ASK_AGAIN)
        {
            return;
        }
        self.asked.insert((slot, link), (bound, now));
        self.counters.requests_sent += 1;
        let outbox = &mut self.peers[link.index()].outbox;
        let dest = self.dests[slot].id;
        outbox.requests.insert(
            (self.dests[slot].is_group(), dest),
            Request { dest, bound, repair: urgency == Urgency::Rescue, relays },
        );
        outbox.expedite(now, urgency);
    }

    pub fn hear_request(&mut self, now: Time, link: LinkId, request: Request) {
        self.hear_request_at(now, link, self.slot(request.dest), request);
    }

    pub fn hear_group_request(&mut self, now: Time, link: LinkId, request: Request) {
        self.hear_request_at(now, link, self.group_slot(request.dest), request);
    }

    fn hear_request_at(&mut self, now: Time, link: LinkId, slot: Option<Slot>, request: Request) {
        let Request { bound, repair, relays, .. } = request;
        let urgency = if repair { Urgency::Rescue } else { Urgency::Answer };
        // A bound with the last seqno and rank 0 has no label under it, so nobody could ever answer such a
        // request.
        let Some((slot, origin_label)) = slot.zip(bound.origin_under()) else {
            self.counters.nonsense += 1;
            return;
        };
        if self.is_origin(slot) && origin_label < self.dests[slot].label {
            self.dests[slot].label = origin_label;
            self.counters.seqno_rises += 1;
        }
        if slot != 0 && !self.table.transit {
            return;
        }
        self.put_off_retiring(now, slot, link);
        if repair && relays == 0 {
            self.hear_plea(now, slot, link);
        }
        let dest = &self.dests[slot];
        if dest.label < bound && dest.announced.is_finite() {
            return self.peers[link.index()].outbox.mark(now, slot, urgency);
        }
        let pending = self.pending.entry(slot).or_insert(Pending {
            bound,
            links: SmallVec::new(),
            urgency,
            relays,
            until: now,
        });
        // A milder request does not keep a stricter one alive, which may be one that can never be answered.
        if bound <= pending.bound {
            (pending.bound, pending.until) = (bound, now + PENDING_FOR);
        }
        (pending.urgency, pending.relays) = (pending.urgency.min(urgency), pending.relays.max(relays));
        if !pending.links.contains(&link) {
            pending.links.push(link);
        }
        self.touch(slot);
    }

    /// Answers the pending requests for a destination that has a route, or passes them on to its next hop.
    /// `natural` is the next hop's label plus the link's distance.
    pub(super) fn serve(&mut self, now: Time, slot: Slot, natural: Label) {
        let Some(&Pending { bound, urgency, relays, .. }) = self.pending.get(&slot) else { return };
        let needed = bound.just_under();
        let next_hop = self.dests[slot].next_hop;
        if let Some(link) = next_hop.filter(|link| self.row(slot)[link.index()].label >= needed) {
            let next_seqno =
                Some(Label::new(bound.seqno(), 0)).filter(|label| label.origin_under().is_some());
            let length = (self.peers[link.index()].outbox.distance.0 / LONG_LINK.0).min(MOST_RELAYS.into());
            let since_change = now - self.dests[slot].changed;
            let has_turned = urgency == Urgency::Rescue && (SLOW_TURN..SETTLING).contains(&since_change);
            let relays = relays.saturating_add(length as u8 + if has_turned { TURNED } else { 0 });
            // If the bound's seqno is already newer than ours, any rank of that seqno will do. Such a request
            // is not turned into one for a newer seqno still.
            let far = relays >= MOST_RELAYS && bound.seqno() <= self.dests[slot].label.seqno();
            let onward = next_seqno.filter(|_| far).map_or(needed, |label| label.min(needed));
            return self.ask(now, slot, link, (onward, relays.saturating_add(1)), urgency);
        }
        let dest = &mut self.dests[slot];
        dest.label = dest.label.min(natural).min(needed);
        for link in self.pending.remove(&slot).into_iter().flat_map(|pending| pending.links) {
            let peer = &mut self.peers[link.index()];
            if peer.is_up() && self.table.transit {
                peer.outbox.mark(now, slot, urgency);
            }
        }
    }

    /// Forgets expired requests and pleas. Destinations that have no feasible neighbour then ask again.
    pub(super) fn age_requests(&mut self, now: Time) {
        self.age_pleas(now);
        self.pending.retain(|_, pending| now < pending.until);
        self.asked.retain(|_, &mut (_, at)| now - at < ASK_AGAIN);
        for slot in std::mem::take(&mut self.starved) {
            self.touch(slot);
        }
    }
}
