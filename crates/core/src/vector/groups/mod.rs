//! Gives the leaves behind some gateways one route between them.
//!
//! A *leaf* is a node that never relays, and its *gateways* are the relays that it has tunnels to. A leaf whose
//! tunnels are all short joins a *group* (see [`attachment`]). A group is one destination in the vector, which all its
//! gateways originate (see [`gateway`]). Routes to the members themselves go no further than those gateways and
//! their leaves. Every other node gets the list of members from its next hop for the group (see [`members`]), and
//! its route to each member *follows* the group's. So a leaf's coming and going is no news to the vector.
//!
//! A member has a route of its own everywhere while its group is *open*, because the gateways cannot reach each
//! other or some node knows no groups. The two kinds of route cannot form a cycle, by the rule of RFC 8966, 3.5.4:
//!
//! - A route follows the group's only once every neighbour has acknowledged that this node announces no route to
//!   the member. So a packet that has been sent by a member's own route never meets one that follows.
//! - Routes that follow change at the same instant as the group's, whose labels fall as any destination's do.
//!
//! That assumes that the nodes on a path put the member in the same group. A leaf that turns up in another group
//! therefore has routes of its own, until the news has had [`REGROUPED_AFTER`] to spread.

mod attachment;
mod gateway;
mod members;
mod state;
mod subscriptions;

pub(super) use self::state::{Group, Groups, Membership};
pub(super) use self::subscriptions::Subscriptions;
use super::slots::Slot;
use super::{SETTLING, Urgency, Vector};
use crate::wire::Scope;
use crate::{Capabilities, Cause, Label, LinkId, Metric, NodeId, Span, Time};

/// A leaf joins a group if none of its tunnels is longer than this.
const NEAR: Metric = Metric(2_000);
/// It leaves again if one gets longer than this. It is also the most that the way by a group may add to a path.
pub(crate) const FAR: Metric = Metric(4_000);
/// How long after it was last seen in one group a leaf is taken for a member of another. News crosses the network
/// in half that time, and Repair has no more to spare.
const REGROUPED_AFTER: Span = Span::secs(2);
/// How long a member's own route is still announced once no neighbour can be using it. That lets the neighbours which
/// have just retracted theirs get their acknowledgements, so that they are never without a route.
const RETIRED_AFTER: Span = Span::secs(3);

/// Whether a tunnel of this cost may join two gateways of a group.
pub(crate) fn is_short(cost: Metric) -> bool {
    cost.without_shunning() <= FAR
}

/// Whether a tunnel of this cost is neither lossy, drained nor badly queued. That of a host which is only busy is sound.
fn is_sound(cost: Metric) -> bool {
    cost.without_shunning() < Metric(50_000)
}

impl Vector {
    fn group_mut(&mut self, group: NodeId) -> &mut Group {
        self.groups.all.get_mut(&group).expect("the group has a slot")
    }

    pub(super) fn group_slot(&self, group: NodeId) -> Option<Slot> {
        self.groups.all.get(&group).map(|it| it.slot)
    }

    /// The slot of the route that packets for `dest` take, which is its group's if it follows that.
    pub(super) fn way(&self, dest: NodeId) -> Option<Slot> {
        let slot = self.slot(dest)?;
        match self.dests[slot].member {
            Membership { follows: true, group: Some(group), .. } => self.group_slot(group),
            _ => Some(slot),
        }
    }

    /// The group whose route `dest` follows.
    pub fn followed_group(&self, dest: NodeId) -> Option<NodeId> {
        self.slot(dest).map(|slot| self.dests[slot].member).filter(|it| it.follows)?.group
    }

    /// Whether a change of the next hop for one of the two changes that of the other.
    pub fn share_route(&self, one: NodeId, other: NodeId) -> bool {
        one == other || self.followed_group(one).is_some_and(|it| Some(it) == self.followed_group(other))
    }

    /// The destinations that [share](Self::share_route) the route to `dest`, which is among them.
    pub fn sharing_route(&self, dest: NodeId) -> impl Iterator<Item = NodeId> {
        let group = self.followed_group(dest).and_then(|id| self.groups.all.get(&id));
        let members = group.into_iter().flat_map(|it| it.members.keys().copied());
        members.filter(move |&it| it != dest && self.share_route(dest, it)).chain([dest])
    }

    /// Whether some group lists the node. It is then in the map only of the nodes that ask for it.
    pub fn is_member(&self, node: NodeId) -> bool {
        self.slot(node).is_some_and(|slot| self.dests[slot].member.listings > 0)
    }

    pub fn knows_groups(&self) -> bool {
        !self.groups.all.is_empty()
    }

    /// Whether the leaf is in no other group, and has not just been.
    fn is_only_in(&self, slot: Slot, group: NodeId) -> bool {
        let dest = &self.dests[slot];
        let is_listed = self.groups.all.get(&group).is_some_and(|it| it.members.contains_key(&dest.id));
        let mut left = self.groups.departures.range((slot, NodeId(0))..=(slot, NodeId(u16::MAX)));
        dest.member.listings == u8::from(is_listed) && left.all(|(&(_, other), _)| other == group)
    }

    /// Whether the neighbour's announcement is for this node to use. One about a member of a group is for that group's
    /// gateways and for leaves. Any other node may use it only while it has a route of its own to the member anyway.
    pub(super) fn is_in_scope(&self, slot: Slot, link: LinkId) -> bool {
        self.peers[link.index()].scopes.get(&slot).is_none_or(|&group| {
            self.never_transit || self.dests[slot].metric.is_finite() || self.serves(slot, link, group)
        })
    }

    pub(super) fn is_neighbour(&self, slot: Slot, link: LinkId) -> bool {
        self.table.port(link).is_some_and(|port| port.neighbour == self.dests[slot].id)
    }

    /// The slot of the group whose route the destination should follow.
    fn cover(&self, slot: Slot) -> Option<Slot> {
        let member = self.dests[slot].member;
        let id = member.group.filter(|&id| member.listings == 1 && self.is_only_in(slot, id))?;
        let group = self.group_slot(id)?;
        let next_hop = self.dests[group].next_hop?;
        // The group's route is about to be repaired. Only the routes that follow it already can wait for that.
        if !member.follows && !self.metric_by(group, next_hop).is_finite() {
            return None;
        }
        if !self.has_row(slot) {
            return Some(group);
        }
        // A leaf beside the group's gateways picks the best of them for each member.
        let has_choice = self.never_transit && self.peers[next_hop.index()].scopes.contains_key(&slot);
        let is_direct =
            |link, metric| self.is_neighbour(slot, link) && (!self.never_transit || metric <= FAR);
        (!has_choice && !self.candidates_at(slot).any(|it| is_direct(it.link, it.metric))).then_some(group)
    }

    /// Has the route to a node follow its group's, if it should and may. Returns whether it does.
    pub(super) fn follow(&mut self, now: Time, slot: Slot, cause: Cause) -> bool {
        let Some(group) = self.cover(slot) else {
            let member = &mut self.dests[slot].member;
            (member.follows, member.retiring) = (false, false);
            self.groups.surplus.remove(&slot);
            return false;
        };
        let must_wait = self.dests[slot].member.offered || self.never_transit && !self.may_follow(now, slot);
        #[cfg(feature = "sabotage")]
        let must_wait = must_wait && !(self.follow_hastily && self.dests[slot].announced == Metric::INFINITE);
        if must_wait {
            self.groups.surplus.entry(slot).or_insert(now + RETIRED_AFTER);
            return false;
        }
        let (id, next_hop) = (self.dests[group].id, self.dests[group].next_hop);
        let dest = &mut self.dests[slot];
        let had_own = dest.metric.is_finite();
        if !std::mem::replace(&mut dest.member.follows, true) {
            (dest.metric, dest.announced, dest.label) = (Metric::INFINITE, Metric::INFINITE, Label::UNSET);
            (dest.sweeps_lost, dest.member.retiring) = (0, false);
            self.dests[group].hold_until = self.dests[group].hold_until.max(self.dests[slot].hold_until);
            self.starved.remove(&slot);
            self.pending.remove(&slot);
            self.groups.surplus.remove(&slot);
            self.serve_in_group(now, slot);
        }
        match self.dests[slot].next_hop {
            None => {
                // The news is not stamped, so the window allows for a slow journey.
                self.dests[slot].settle_until = now + (SETTLING - Span::secs(2));
                self.install(now, slot, next_hop, Cause::Found);
            }
            old if old == next_hop => {}
            Some(old) if had_own && self.metric_by(slot, old).is_finite() => {
                self.install(now, slot, next_hop, Cause::Better);
                self.hold(now, slot);
            }
            Some(_) => {
                self.install(now, slot, next_hop, cause);
                self.dests[slot].hold_until = self.dests[group].hold_until;
            }
        }
        let edition = self.groups.all[&id].members.get(&self.dests[slot].id).copied();
        self.fetch_record(now, slot, edition.unwrap_or_default());
        true
    }

    /// Brings the routes to a group's members up to date. `cause` is why the group's next hop has changed.
    pub(super) fn lead_members(&mut self, now: Time, group: NodeId, cause: Cause) {
        for slot in self.member_slots(group) {
            let old = self.dests[slot].next_hop;
            if !self.follow(now, slot, cause) {
                self.select_own(now, slot);
                if cause == Cause::Better && self.dests[slot].next_hop != old {
                    self.hold(now, slot);
                }
            }
        }
    }

    /// Ends the holds of the routes that follow the one in the slot, if that is a group's.
    pub(super) fn free_followers(&mut self, slot: Slot) {
        if self.dests[slot].is_group() {
            for leaf in self.member_slots(self.dests[slot].id) {
                let dest = &mut self.dests[leaf];
                dest.hold_until = if dest.member.follows { Time(0) } else { dest.hold_until };
            }
        }
    }

    pub(super) fn member_slots(&self, group: NodeId) -> Vec<Slot> {
        self.groups.all[&group]
            .members
            .keys()
            .filter_map(|&leaf| self.slot(leaf))
            .filter(|&slot| slot != 0)
            .collect()
    }

    /// A node whose route is the one in the slot, and by which the rest of the router can name that route.
    pub(super) fn representative(&self, slot: Slot) -> Option<NodeId> {
        let dest = &self.dests[slot];
        if dest.scope != Some(Scope::Group) {
            return Some(dest.id);
        }
        let mut members = self.groups.all[&dest.id].members.keys().copied();
        members.find(|&leaf| self.followed_group(leaf) == Some(dest.id))
    }

    /// Whether the hold lets a member's own route give way to the group's.
    fn may_follow(&self, now: Time, slot: Slot) -> bool {
        let is_same = |group: Slot| self.dests[group].next_hop == self.dests[slot].next_hop;
        let works = self.dests[slot].metric.is_finite()
            && self.dests[slot].next_hop.is_some_and(|link| self.metric_by(slot, link).is_finite());
        !works || self.held_at(now, slot) == Span::ZERO || self.cover(slot).is_some_and(is_same)
    }

    /// Retires the members' own routes from the edge of the network inwards. A neighbour that uses ours has a greater
    /// label, so ours is retracted once no such neighbour announces one. A leaf announces nothing, so it keeps asking
    /// for a route that its hold forbids it to leave.
    fn retire_surplus(&mut self, now: Time, acknowledged: Time) {
        for (slot, due) in self.groups.surplus.clone() {
            let label = self.dests[slot].label;
            let mut announcers = self.row(slot).iter().zip(&self.peers);
            if self.never_transit {
                if self.may_follow(now, slot) {
                    self.touch(slot);
                } else if let Some(link) = self.dests[slot].next_hop {
                    self.ask(now, slot, link, (label, 0), Urgency::Answer);
                }
            } else if !self.dests[slot].announced.is_finite() {
                if self.is_retracted(now, slot, acknowledged) {
                    self.dests[slot].member.offered = false;
                    self.touch(slot);
                }
            } else if announcers.any(|(heard, peer)| {
                heard.metric.is_finite() && heard.label > label && !peer.scopes.contains_key(&slot)
            }) {
                self.groups.surplus.insert(slot, now + RETIRED_AFTER);
            } else if now >= due && self.may_follow(now, slot) {
                let dest = &mut self.dests[slot];
                (dest.member.retiring, dest.announced) = (true, Metric::INFINITE);
                self.tell_all(now, slot, Urgency::Answer);
            }
        }
    }

    /// Takes a request from the link's neighbour, if that is a leaf, as a sign that it still uses the route.
    pub(super) fn put_off_retiring(&mut self, now: Time, slot: Slot, link: LinkId) {
        if let Some(due) = self.groups.surplus.get_mut(&slot)
            && self.table.port(link).is_some_and(|port| port.capabilities.has(Capabilities::LEAF))
        {
            *due = now + RETIRED_AFTER;
        }
    }

    /// Runs the groups' timers. Call it with every round of hellos.
    pub(super) fn tend_groups(&mut self, now: Time, acknowledged: Time) {
        let over: Vec<_> = self.groups.departures.extract_if(.., |_, until| *until <= now).collect();
        over.into_iter().for_each(|((slot, _), _)| self.touch(slot));
        self.retire_surplus(now, acknowledged);
        self.age_members(now);
        self.age_gateways(now);
        self.tend_attachments(now);
    }
}
