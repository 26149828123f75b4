//! A gateway's part in a group: it originates the group's route, lists the members that it can reach, and opens the
//! group when one route will not do.
//!
//! A packet for a member may reach any of the group's gateways. They announce the members to each other, so one
//! whose own tunnel to a member has failed goes by another. That needs the gateways to be joined by short tunnels of
//! their own. If they are not, the group is *divided*, and all its gateways announce its members to everyone.

use std::collections::BTreeSet;

use super::state::{DIVIDED_AFTER, Gateway};
use super::{FAR, is_short, is_sound};
use crate::link::NEARLY_FAILED;
use crate::vector::slots::Slot;
use crate::vector::{SETTLING, Urgency, Vector, spans_last_resort};
use crate::wire::{GroupState, Scope};
use crate::{Label, LinkId, Metric, NodeId, Span, Time};

/// How long a group stays open once nothing calls for that. By then the holds that the cause started have ended, so
/// a route may change once more, to follow the group's.
const OPEN_FOR: Span = Span::secs(150);
/// Gateways that have been cut off from the rest of their group for this long ask their leaves to form another.
const RENUMBERED_AFTER: Span = Span::secs(80);
/// How long the group's route outlasts a last member that has left for a route of its own, while that one spreads.
const LINGERS_FOR: Span = Span::secs(10);
/// The group's metric ignores changes of up to this much.
const STEADY_WITHIN: u32 = 250;
/// It follows a larger change of delay once that has lasted this long. While a member goes or comes, some gateways
/// reach it by way of others for a moment.
const FOLLOWED_AFTER: Span = Span::secs(3);

impl Vector {
    /// Whether this node is a gateway to a leaf that the link's neighbour announces as a member of the group.
    pub(super) fn serves(&self, slot: Slot, link: LinkId, group: NodeId) -> bool {
        !self.never_transit && (self.is_neighbour(slot, link) || self.originates(group))
    }

    pub(in crate::vector) fn originates(&self, group: NodeId) -> bool {
        self.groups.all.get(&group).is_some_and(|it| it.originated)
    }

    /// The group with the most members among those that this node serves.
    pub(super) fn largest_group(&self) -> Option<NodeId> {
        let own = self.groups.served.iter().filter(|(_, it)| !it.leaves.is_empty());
        own.rev().max_by_key(|(_, it)| it.leaves.len()).map(|it| *it.0)
    }

    /// The group for which this node is a gateway to the leaf.
    fn served_in(&self, slot: Slot) -> Option<NodeId> {
        self.groups.served.iter().find(|(_, it)| it.leaves.contains(&slot)).map(|it| *it.0)
    }

    /// Makes a node's listing, and the scope of its announcement, match the route that has just been chosen for it.
    pub(in crate::vector) fn serve_in_group(&mut self, now: Time, slot: Slot) {
        let dest = &self.dests[slot];
        let (leaf, edition, old) = (dest.id, dest.edition, self.served_in(slot));
        let next_hop = dest.next_hop.filter(|_| !dest.member.follows);
        let new = next_hop.and_then(|link| {
            self.peers[link.index()].scopes.get(&slot).copied().filter(|&it| self.serves(slot, link, it))
        });
        // A route that waits for another gateway to become feasible is back in a moment, and that is no news.
        if new.is_none() && (old.is_none() || self.starved.contains(&slot)) {
            return;
        }
        if let Some(id) = old.filter(|_| old != new) {
            let gateway = self.groups.served.entry(id).or_default();
            gateway.leaves.remove(&slot);
            gateway.lingers_until = next_hop.map(|_| now + LINGERS_FOR);
            if next_hop.is_none() {
                (gateway.stranded_until, self.losses.member) = (now + DIVIDED_AFTER, true);
            }
            if self.originates(id) {
                self.set_member(now, id, leaf, None);
            }
            self.touch(self.groups.all[&id].slot);
        }
        let mut scope = None;
        if let Some(id) = new {
            let group = self.group_slot(id).unwrap_or_else(|| self.add_group(id));
            self.losses.member |= self.dests[slot].metric >= NEARLY_FAILED;
            let gateway = self.groups.served.entry(id).or_default();
            gateway.leaves.insert(slot);
            if self.groups.were_open.remove(&id) {
                gateway.open_until = Some(now + OPEN_FOR);
            }
            scope = (gateway.open_until.is_none() && self.is_only_in(slot, id)).then_some(Scope::Member(id));
            if self.originates(id) {
                self.set_member(now, id, leaf, scope.map(|_| edition));
            }
            self.touch(group);
        }
        if std::mem::replace(&mut self.dests[slot].scope, scope) != scope
            && self.dests[slot].announced.is_finite()
        {
            self.tell_all(now, slot, Urgency::Repair);
        }
    }

    /// Starts, keeps or ends this node's own route to a group. Returns whether it originates the group now.
    pub(in crate::vector) fn originate(&mut self, now: Time, slot: Slot) -> bool {
        let id = self.dests[slot].id;
        let Some(gateway) = self.groups.served.get(&id) else { return false };
        let Some(metric) =
            self.group_metric(slot, gateway).or(gateway.lingers_until.and(Some(self.dests[slot].metric)))
        else {
            // A group that is open stays so, in case its members are only restarting.
            if gateway.open_until.is_none() && gateway.leaves.is_empty() {
                self.groups.served.remove(&id);
            }
            if std::mem::take(&mut self.group_mut(id).originated) {
                self.group_mut(id).known = false;
                self.dests[slot].settle_until = now + SETTLING / 2;
                self.dests[slot].metric = Metric::INFINITE;
                self.publish(now, slot, Label::UNSET);
            }
            return false;
        };
        let starts = !self.originates(id);
        if starts {
            // The packets that this node would attract must all have a way on. Until it relays, it may not have heard of
            // the other gateways.
            let members = self.member_slots(id);
            let is_announced = |&leaf: &Slot| self.row(leaf).iter().any(|heard| heard.metric.is_finite());
            let has_ways = self.dests[slot].next_hop.is_none()
                || self.groups.all[&id].known && members.iter().all(is_announced);
            if gateway.leaves.is_empty() || !self.table.transit || !has_ways {
                return false;
            }
            self.begin_group(now, slot, members);
        }
        let (dest, newest) = (&mut self.dests[slot], self.settling_until);
        let change = metric.0.abs_diff(dest.metric.0);
        let outdated = &mut self.groups.served.entry(id).or_default().outdated;
        *outdated = (change > STEADY_WITHIN).then(|| outdated.unwrap_or(now));
        let is_topology = starts || spans_last_resort(Metric(change));
        if is_topology {
            dest.settle_until = dest.settle_until.max(newest);
            dest.mended_until = if metric < dest.metric { dest.settle_until } else { dest.mended_until };
        }
        if outdated.take_if(|since| is_topology || now - *since >= FOLLOWED_AFTER).is_some() || starts {
            dest.metric = metric;
        }
        let asked = self.pending.get(&slot).and_then(|it| it.bound.origin_under());
        dest.label = Label::new(dest.label.seqno(), 0).min(asked.unwrap_or(Label::UNSET));
        self.publish(now, slot, Label::UNSET);
        if starts {
            self.pending.remove(&slot);
            self.tell_all(now, slot, Urgency::Repair);
        }
        true
    }

    /// Ends the group's route at this node. The `members` that the next hop had listed get routes of their own.
    fn begin_group(&mut self, now: Time, slot: Slot, members: Vec<Slot>) {
        let id = self.dests[slot].id;
        let group = self.group_mut(id);
        (group.originated, group.is_local, group.known, group.source) = (true, true, true, None);
        self.dests[slot].next_hop = None;
        self.starved.remove(&slot);
        let scoped = self.peers.iter().flat_map(|peer| &peer.scopes).filter(|it| *it.1 == id).map(|it| *it.0);
        for leaf in BTreeSet::from_iter(scoped.chain(members)) {
            self.select(now, leaf);
            if self.served_in(leaf) != Some(id) {
                self.set_member(now, id, self.dests[leaf].id, None);
            }
        }
    }

    /// The metric of the farthest member, so that a route which follows the group's is never longer than it seems.
    /// Members that are far worse off than the nearest do not count.
    fn group_metric(&self, slot: Slot, gateway: &Gateway) -> Option<Metric> {
        let metrics = gateway.leaves.iter().map(|&leaf| self.dests[leaf].metric);
        let nearest = metrics.clone().min()?;
        let farthest = metrics.filter(|&it| it.is_finite() && it <= nearest + FAR).max();
        farthest.or(Some(self.dests[slot].metric).filter(|_| self.is_origin(slot)))
    }

    /// The members whose packets fare much worse by this node than the group's metric says, and than by another
    /// gateway.
    fn find_outliers(&self, id: NodeId) -> Vec<NodeId> {
        let group = self.groups.all[&id].slot;
        let outliers = self.groups.served[&id].leaves.iter().filter(|&&leaf| {
            let excess = self.dests[leaf].metric - self.dests[group].metric;
            let mut others = self.row(leaf).iter().zip(self.row(group));
            excess > FAR
                && others.any(|(it, all)| {
                    all.label.rank() == 0 && it.metric.is_finite() && it.metric - all.metric + FAR < excess
                })
        });
        outliers.map(|&leaf| self.dests[leaf].id).collect()
    }

    /// Whether some member is an outlier, or would be one again if the group closed.
    fn review_outliers(&mut self, id: NodeId, way_within: impl Fn(NodeId) -> Option<Metric>) -> bool {
        let (found, metric) = (self.find_outliers(id), self.dests[self.groups.all[&id].slot].metric);
        let gateway = self.groups.served.entry(id).or_default();
        if gateway.open_until.is_none() && gateway.troubled.is_none() {
            gateway.outliers.clear();
        }
        gateway.outliers.extend(&found);
        !found.is_empty()
            || gateway.outliers.iter().filter_map(|&it| way_within(it)).any(|it| it - metric > FAR)
    }

    /// The groups that this node is a gateway of, each with what it finds of the group.
    pub fn served_groups(&self, now: Time) -> impl Iterator<Item = (NodeId, GroupState)> {
        let served =
            self.groups.served.iter().filter(|(id, it)| !it.leaves.is_empty() || self.originates(**id));
        served.map(move |(&id, it)| (id, it.state(now)))
    }

    /// The groups in which this gateway is cut off from another, and cannot tell yet whether that has died.
    pub fn cut_off_groups(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let served = self.groups.served.iter();
        served.filter(move |(_, it)| it.is_cut_off && it.state(now) != GroupState::Divided).map(|it| *it.0)
    }

    /// Takes the word of a gateway that is cut off from this one that it has lost a member. Call it before
    /// [`Self::review_group`].
    pub fn confirm_division(&mut self, id: NodeId) {
        self.groups.served.entry(id).and_modify(|it| it.is_confirmed = true);
    }

    /// The neighbours that may count as joined to this gateway of the group. A busy host raises its tunnels' costs,
    /// which is no reason to open a group, but is one to keep it open.
    pub fn near_neighbours(&self, group: NodeId) -> impl Iterator<Item = NodeId> {
        let is_open = self.groups.served.get(&group).is_some_and(|it| it.open_until.is_some());
        let is_near = move |link: LinkId| {
            let (cost, distance) =
                (self.cost(link) - self.drain_penalty, self.peers[link.index()].outbox.distance);
            is_sound(cost) && is_short(if is_open { cost } else { distance.into() })
        };
        self.adjacencies().filter(move |it| is_near(it.link)).map(|it| it.to)
    }

    /// The group that the leaf is asked to change to.
    pub(super) fn new_number(&self, leaf: Slot) -> Option<NodeId> {
        self.groups.served[&self.served_in(leaf)?].new_number
    }

    /// Takes the map's word on a group that this node serves, and on whether anything `calls_for_opening` it. If some of
    /// its gateways are cut off from this one, `part` has those that are not. `way_within` gives the cost of the way by
    /// gateways alone to a leaf that is in the map.
    pub fn review_group(
        &mut self,
        now: Time,
        id: NodeId,
        part: Option<&[NodeId]>,
        way_within: impl Fn(NodeId) -> Option<Metric>,
        calls_for_opening: bool,
    ) {
        let is_uneven = self.groups.served.contains_key(&id) && self.review_outliers(id, way_within);
        let is_troubled = self.table.transit && (part.is_some() || !self.originates(id) || is_uneven);
        // No coming or going of a member looks like a tunnel that loses half, so that need not last to be believed.
        let is_failing = is_uneven
            && self
                .find_outliers(id)
                .iter()
                .any(|&it| (NEARLY_FAILED..Metric::INFINITE).contains(&self.metric(it)));
        let Some(gateway) = self.groups.served.get_mut(&id) else { return };
        gateway.troubled = is_troubled.then(|| gateway.troubled.unwrap_or(now));
        gateway.is_cut_off = part.is_some();
        gateway.is_confirmed = is_troubled && (gateway.is_confirmed || is_failing);
        if is_uneven {
            gateway.stranded_until = now + DIVIDED_AFTER;
        }
        let has_lasted = gateway.troubled.is_some_and(|since| now - since >= RENUMBERED_AFTER);
        gateway.new_number =
            part.filter(|it| has_lasted && !it.contains(&id)).and_then(|it| it.iter().copied().min());
        if calls_for_opening && gateway.open_until.replace(now + OPEN_FOR).is_none() {
            self.counters.groups_opened += 1;
            gateway.leaves.clone().into_iter().for_each(|leaf| self.touch(leaf));
        }
    }

    pub(in crate::vector) fn age_gateways(&mut self, now: Time) {
        let mut due = Vec::new();
        for (id, gateway) in &mut self.groups.served {
            let closes = gateway.open_until.take_if(|until| *until <= now).is_some();
            let group = &self.groups.all[id];
            let is_waiting = !group.originated || gateway.outdated.is_some();
            if gateway.lingers_until.take_if(|until| *until <= now).is_some() || closes || is_waiting {
                due.push(group.slot);
            }
            due.extend(gateway.leaves.iter().take_while(|_| closes));
        }
        due.into_iter().for_each(|slot| self.touch(slot));
    }
}
