//! Spreads each group's list of members along the group's route.
//!
//! A node subscribes to the list at its next hop for the group. So it holds the list of the gateway that its packets
//! will reach, and hears of each change once. A change leaves behind the updates that were queued before it, so a
//! leaf that gets a route of its own has that route before it drops off the list.

use std::collections::{BTreeMap, BTreeSet};

use super::REGROUPED_AFTER;
use super::state::Group;
use crate::vector::{Urgency, Vector};
use crate::wire::{Members, WantMembers};
use crate::{Edition, LinkId, NodeId, Span, Time};

/// A list outlasts its group's route by this long, so that a repair need not wait for it to come again.
const KEPT_FOR: Span = Span::secs(2);
/// The most groups that may list one leaf. It bounds the memory that other nodes can fill.
const MOST_LISTINGS: u8 = 8;

/// A hash of a list (FNV-1a). It is zero only for a list that has not come.
fn digest(group: &Group) -> u64 {
    let words = group.members.iter().flat_map(|(leaf, edition)| [leaf.0.into(), u64::from(edition.0)]);
    let hash =
        words.fold(0xcbf2_9ce4_8422_2325_u64, |hash, word| (hash ^ word).wrapping_mul(0x100_0000_01b3));
    if group.known { hash.max(1) } else { 0 }
}

impl Vector {
    /// Moves the subscription to a group's members to the group's next hop.
    pub(in crate::vector) fn subscribe(&mut self, now: Time, id: NodeId, next_hop: Option<LinkId>) {
        let group = self.group_mut(id);
        (group.source, group.ticket, group.partial) = (next_hop, group.ticket.wrapping_add(1), None);
        let want = WantMembers { group: id, ticket: group.ticket, digest: Some(digest(group)) };
        // A list that is held is nearly always the new next hop's too.
        let urgency = if group.members.is_empty() { Urgency::Rescue } else { Urgency::Answer };
        match next_hop {
            Some(link) => self.send_want(now, link, want, urgency),
            None => _ = self.groups.unrouted.insert(id, now),
        }
    }

    fn send_want(&mut self, now: Time, link: LinkId, want: WantMembers, urgency: Urgency) {
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.subscriptions.unsent.insert(want.group, want);
        outbox.expedite(now, urgency);
    }

    pub fn hear_want_members(&mut self, now: Time, link: LinkId, want: WantMembers) {
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.subscriptions.tickets.remove(&want.group);
        outbox.subscriptions.owed.remove(&want.group);
        let Some((group, theirs)) = self.groups.all.get(&want.group).zip(want.digest) else { return };
        outbox.subscriptions.tickets.insert(want.group, want.ticket);
        if theirs == 0 || theirs != digest(group) {
            outbox.subscriptions.owed.insert(want.group, None);
            outbox.expedite(now, Urgency::Rescue);
        }
    }

    pub fn hear_members(&mut self, now: Time, link: LinkId, message: Members) {
        let Members { group: id, ticket, first, last, leaves } = message;
        self.counters.updates_heard += leaves.len() as u64;
        let Some(group) = self.groups.all.get_mut(&id) else { return };
        if group.source != Some(link) {
            return self.send_want(
                now,
                link,
                WantMembers { group: id, ticket, digest: None },
                Urgency::Answer,
            );
        }
        if group.ticket != ticket {
            return;
        }
        if first {
            group.partial = Some(BTreeMap::new());
        }
        let Some(whole) = &mut group.partial else {
            return leaves.into_iter().for_each(|(leaf, edition)| self.set_member(now, id, leaf, edition));
        };
        whole.extend(leaves.into_iter().filter_map(|(leaf, edition)| Some((leaf, edition?))));
        if let Some(whole) = group.partial.take_if(|_| last) {
            let (slot, old) = (group.slot, Vec::from_iter(group.members.keys().copied()));
            group.known = true;
            for leaf in old.into_iter().chain(whole.keys().copied()) {
                self.set_member(now, id, leaf, whole.get(&leaf).copied());
            }
            self.touch(slot);
        }
    }

    /// Lists a leaf with that edition of its record, or without one takes it off the list.
    pub(super) fn set_member(&mut self, now: Time, id: NodeId, leaf: NodeId, edition: Option<Edition>) {
        let old = self.groups.all[&id].members.get(&leaf).copied();
        if old == edition {
            return;
        }
        let slot = self.slot(leaf).unwrap_or_else(|| self.add_dest(leaf));
        let member = &mut self.dests[slot].member;
        if old.is_none() && member.listings == MOST_LISTINGS {
            return self.counters.overflows += 1;
        }
        member.listings = member.listings + u8::from(old.is_none()) - u8::from(edition.is_none());
        let (listings, group) = (member.listings, self.group_mut(id));
        let group_slot = group.slot;
        if let Some(edition) = edition {
            group.members.insert(leaf, edition);
            self.dests[slot].member.group = Some(id);
        } else {
            group.members.remove(&leaf);
            let others = self.groups.all.iter().take_while(|_| listings > 0);
            let other = others.filter(|(_, it)| it.members.contains_key(&leaf)).map(|it| *it.0).next();
            self.dests[slot].member.group = other.or(Some(id));
        }
        if slot != 0 {
            self.rerouted.insert(leaf.0.into());
            self.groups.departures.extend(edition.is_none().then_some(((slot, id), now + REGROUPED_AFTER)));
            // The group's route is looked at last. It may have lost or gained its representative.
            self.touch(group_slot);
            self.touch(slot);
        }
        for outbox in self.peers.iter_mut().map(|peer| &mut peer.outbox) {
            if outbox.subscriptions.tickets.contains_key(&id) {
                let owed = outbox.subscriptions.owed.entry(id).or_insert(Some(BTreeSet::new()));
                owed.iter_mut().for_each(|leaves| _ = leaves.insert(leaf));
                outbox.expedite(now, Urgency::Answer);
            }
        }
    }

    /// Drops the lists of the groups that have been without a route for too long.
    pub(super) fn age_members(&mut self, now: Time) {
        let over: Vec<_> = self.groups.unrouted.extract_if(.., |_, since| now - *since >= KEPT_FOR).collect();
        for (id, _) in over {
            let is_lost = |it: &&mut Group| it.source.is_none() && !it.originated;
            let Some(group) = self.groups.all.get_mut(&id).filter(is_lost) else { continue };
            group.known = false;
            self.clear_members(now, id);
        }
    }

    pub(super) fn clear_members(&mut self, now: Time, id: NodeId) {
        for leaf in Vec::from_iter(self.groups.all[&id].members.keys().copied()) {
            self.set_member(now, id, leaf, None);
        }
    }
}
