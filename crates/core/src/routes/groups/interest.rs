//! Spares a member of a group the news of routes that it does not use.
//!
//! A member's gateways are near each other, so any of them that has a route will do for a first packet. The member
//! tells them which destinations it sends to. Of the others they tell it at once only that a route is found, lost or a
//! last resort. Mere changes of their metrics trickle out at a fixed rate, whatever the size of the network.

use super::FAR;
use crate::routes::{Dest, Routes, Slot, Urgency};
use crate::wire::{Interest, Message};
use crate::{LinkId, NodeId, Span, Time};

/// How long after its last use a destination is still of interest.
const LASTS_FOR: Span = Span::secs(60);

impl Dest {
    /// The destination's number in a set of interests.
    pub(in crate::routes) fn key(&self) -> usize {
        key(self.id, self.is_group())
    }
}

fn key(id: NodeId, is_group: bool) -> usize {
    usize::from(id.0) << 1 | usize::from(is_group)
}

impl Routes {
    /// Notes that this node sends to `dest`.
    pub fn take_interest(&mut self, now: Time, dest: NodeId) {
        if let Some(slot) = self.way(dest).filter(|_| self.is_in_group())
            && self.groups.interests.insert(slot, now + LASTS_FOR).is_none()
        {
            (0..self.peers.len()).for_each(|link| self.tell_interest(now, LinkId(link as u16), slot, true));
        }
    }

    /// Whether the neighbours' metrics for `dest` may be old, so that they do not compare.
    pub fn may_be_stale(&self, dest: NodeId) -> bool {
        let is_unused = |slot| !self.groups.interests.contains_key(&slot) && self.dests[slot].metric > FAR;
        self.is_in_group() && self.way(dest).is_some_and(is_unused)
    }

    fn tell_interest(&mut self, now: Time, link: LinkId, slot: Slot, wanted: bool) {
        let (dest, is_group) = (self.dests[slot].id, self.dests[slot].is_group());
        self.post(now, link, Message::Interest(Interest { dest, is_group, wanted }));
    }

    pub(super) fn tell_interests(&mut self, now: Time, link: LinkId) {
        for slot in Vec::from_iter(self.groups.interests.keys().copied()) {
            self.tell_interest(now, link, slot, true);
        }
    }

    pub(super) fn age_interests(&mut self, now: Time) {
        for (slot, _) in Vec::from_iter(self.groups.interests.extract_if(.., |_, until| *until <= now)) {
            (0..self.peers.len()).for_each(|link| self.tell_interest(now, LinkId(link as u16), slot, false));
        }
    }

    pub fn hear_interest(&mut self, now: Time, link: LinkId, Interest { dest, is_group, wanted }: Interest) {
        let slot = if is_group { self.group_slot(dest) } else { self.slot(dest) };
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.interests.remove(key(dest, is_group));
        if wanted {
            outbox.interests.insert(key(dest, is_group));
            if let Some(slot) = slot.filter(|&slot| outbox.deferred.contains(slot)) {
                outbox.mark(now, slot, Urgency::Answer);
            }
        }
    }
}
