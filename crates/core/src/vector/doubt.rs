//! Keeps the routes to a dead node from trying every path before they go.
//!
//! By itself, the vector gives a destination up only when all feasible neighbours have. So a retraction takes the
//! longest way through the network, which is dozens of hops, while each node moves from one dead route to the next.
//! The map is quicker: it soon shows that no tunnel leads to the destination any more. The destination is then in
//! *doubt*, and its route takes no new next hop without a sign of life. A retraction therefore passes straight
//! down the routes that are in use.
//!
//! The map may be late or wrong, so doubt never takes a route away:
//!
//! - A next hop is kept until it retracts.
//! - A route that is lost asks for a new seqno, which only the destination can give. A live one does so in a round
//!   trip.
//! - A route that comes back because a tunnel has come up is a sign of life too. The map is behind such news, so
//!   its word counts again only when that settling window has ended.
//! - Doubt ends when the map shows a way again, and in any case after [`DOUBTED_FOR`].

use super::dest::Doubt;
use super::slots::Slot;
use super::{Urgency, Vector};
use crate::{Label, NodeId, Span, Time};

/// Long enough for the last stale route to go, even in a large network that is short of processor time.
pub(crate) const DOUBTED_FOR: Span = Span::secs(20);

impl Vector {
    /// Takes the map's word that no tunnel leads to `dest` any more. The map shows none to a member of a group anyway.
    pub fn doubt(&mut self, now: Time, dest: NodeId) {
        self.doubt_at(now, self.slot(dest).filter(|_| !self.is_member(dest)));
    }

    /// Takes the map's word that it shows a way to some gateway of the group, or to none.
    pub fn set_group_doubt(&mut self, now: Time, group: NodeId, doubted: bool) {
        let slot = self.group_slot(group);
        if doubted { self.doubt_at(now, slot) } else { self.end_doubt_at(slot) }
    }

    fn doubt_at(&mut self, now: Time, slot: Option<Slot>) {
        if let Some(slot) = slot {
            self.doubts.insert(slot, Doubt { until: now + DOUBTED_FOR, seqno: self.newest_seqno(slot) });
        }
    }

    /// Takes the map's word that there is a way to `dest`.
    pub fn end_doubt(&mut self, dest: NodeId) {
        self.end_doubt_at(self.slot(dest));
    }

    fn end_doubt_at(&mut self, slot: Option<Slot>) {
        if let Some(slot) = slot.filter(|slot| self.doubts.contains_key(slot)) {
            self.doubts.remove(&slot);
            self.touch(slot);
        }
    }

    /// Notes that a neighbour has got a route again, in a settling window that something mended opened `until` then.
    pub(super) fn revive(&mut self, now: Time, slot: Slot, until: Time) {
        if now < until {
            self.dests[slot].revived_until = until;
            self.end_doubt_at(Some(slot));
        }
    }

    /// Whether the vector has news of a way to `dest` that the map may not have yet.
    pub fn is_revived(&self, now: Time, dest: NodeId) -> bool {
        self.slot(dest).is_some_and(|slot| now < self.dests[slot].revived_until)
    }

    pub(super) fn age_doubts(&mut self, now: Time) {
        let over: Vec<_> = self.doubts.extract_if(.., |_, doubt| doubt.until <= now).collect();
        over.into_iter().for_each(|(slot, _)| self.touch(slot));
    }

    /// Call it when the next hop has failed. All that the other neighbours have said until then may be as stale.
    pub(super) fn renew_doubt(&mut self, slot: Slot) {
        if let Some(&doubt) = self.doubts.get(&slot) {
            self.doubts.insert(slot, Doubt { seqno: self.newest_seqno(slot), ..doubt });
        }
    }

    /// Retracts a destination that is in doubt. Only a neighbour whose label is above ours can be using our route.
    /// The others doubt it too or soon will, so they are told with the next hello.
    pub(super) fn retract_doubted(&mut self, now: Time, slot: Slot) {
        let (row, label) =
            (&self.heard[self.dests[slot].row as usize * self.peers.len()..], self.dests[slot].label);
        for (peer, heard) in self.peers.iter_mut().zip(row).filter(|it| self.table.transit && it.0.is_up()) {
            // A neighbour that announces no route has the highest label. It may be one that is never transit.
            let may_use = heard.label > label;
            peer.outbox.mark(now, slot, if may_use { Urgency::Repair } else { Urgency::News });
            peer.outbox.has_last_word |= may_use;
        }
    }

    fn newest_seqno(&self, slot: Slot) -> u32 {
        self.row(slot).iter().map(|heard| heard.label).fold(self.dests[slot].label, Label::min).seqno()
    }

    /// The label that a neighbour must be under to become the next hop. That is this node's own label, unless a
    /// sign of life is needed too.
    pub(super) fn label_to_beat(&self, slot: Slot) -> Label {
        let own = self.dests[slot].label;
        self.doubts.get(&slot).map_or(own, |doubt| own.min(Label::new(doubt.seqno, 0)))
    }
}
