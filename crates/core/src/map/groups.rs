//! The map's part in the groups of leaves.
//!
//! A gateway leaves its group's members out of its list, and names the group instead. A member's own list has the
//! tunnels that lead to it, and a node subscribes to that list only while it or a subscriber of its own sends to
//! the member. So the map grows with the relays, and with the leaves that a node talks to.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::annex::own_annex;
use super::{Map, RECENT_MAP, Want};
use crate::vector::{FAR, Vector, is_short};
use crate::wire::{Annex, GroupState, MAX_HOPS};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// How often the flows are read for new destinations. A route that needs a detour sooner asks for itself.
const READ_EVERY: Span = Span::millis(350);
/// How long after its last use a member's list is kept.
const WANTED_FOR: Span = Span::secs(60);
/// How long a search for a detour waits for a member's list, which takes a round trip.
const AWAITED_FOR: Span = Span::secs(1);

impl Map {
    /// The nodes whose lists name the group.
    pub fn gateways(&self, group: NodeId) -> impl Iterator<Item = NodeId> {
        self.gateways.range((group, NodeId(0))..=(group, NodeId(u16::MAX))).map(|(it, _)| it.1)
    }

    /// Keeps the indexes of the annexes up to date, when that of `node` is replaced.
    pub(super) fn index_annex(&mut self, node: NodeId, old: &Annex, new: &Annex) {
        old.groups.iter().for_each(|&(group, _)| _ = self.gateways.remove(&(group, node)));
        self.gateways.extend(new.groups.iter().map(|&(group, state)| ((group, node), state)));
        self.in_need = self.in_need + usize::from(new.needs_all_routes) - usize::from(old.needs_all_routes);
        self.traits.askers =
            self.traits.askers + usize::from(new.wants_traits) - usize::from(old.wants_traits);
        if (&old.groups, old.needs_all_routes) != (&new.groups, new.needs_all_routes) {
            self.reach.outdated = true;
            self.has_group_news |= new.groups.iter().any(|it| it.1 != GroupState::Whole);
            self.pressing.insert(node.0.into());
        }
    }

    /// Fetches the list of `dest`, if it is a member of a group, and keeps it for a while.
    pub fn want(&mut self, now: Time, vector: &mut Vector, dest: NodeId) {
        if let Some(want) = self.wanted.get_mut(&dest) {
            want.until = now + WANTED_FOR;
        } else if vector.is_member(dest) {
            self.wanted.insert(dest, Want { since: now, until: now + WANTED_FOR });
            self.members_changed = true;
            self.subscribe_promptly(now, vector, dest);
        }
    }

    /// Whether the vector's way to a member of a group may be far longer than its metric says. It may if it can end at a
    /// gateway that has no tunnel to the member, and is so short that the way on from there matters.
    pub fn may_hide_length(&mut self, now: Time, vector: &Vector, dest: NodeId) -> bool {
        let metric = vector.metric(dest);
        let Some(group) = vector.followed_group(dest).filter(|_| metric < FAR + FAR) else {
            return false;
        };
        let (graph, inward) = (self.graph(now, vector, RECENT_MAP), &self.annex(dest).inward);
        let is_apart = |gateway| !inward.is_empty() && inward.iter().all(|it| it.to != gateway);
        self.gateways(group).any(|it| is_apart(it) && graph.distance(it) < metric)
    }

    /// Whether the list of `dest` is on its way. No search finds a path to a member without it.
    pub fn awaits(&self, now: Time, dest: NodeId) -> bool {
        self.wanted.get(&dest).is_some_and(|it| now - it.since < AWAITED_FOR) && self.list(dest).is_none()
    }

    pub(super) fn subscribe_promptly(&mut self, now: Time, vector: &mut Vector, node: NodeId) {
        let had_source = self.origins.get(&node).is_some_and(|it| it.source.is_some());
        if !self.subscribe(vector, node) {
            self.unsure.insert(node);
        } else if let Some(link) = vector.table.next_hop(node).filter(|_| !had_source) {
            vector.hasten(now, link);
        }
    }

    /// Whether it is time for [`Self::want_destinations`].
    pub fn is_reading_due(&self, now: Time, vector: &Vector) -> bool {
        now >= self.next_reading && vector.knows_groups()
    }

    /// Keeps the lists of the members among `dests`, which this node's own flows go to, and lets the others go.
    pub fn want_destinations(&mut self, now: Time, vector: &mut Vector, dests: Vec<NodeId>) {
        self.next_reading = now + READ_EVERY;
        dests.into_iter().for_each(|dest| self.want(now, vector, dest));
        self.unsure.extend(self.wanted.extract_if(.., |_, it| it.until <= now).map(|it| it.0));
    }

    /// The cost from a gateway to each node that it can reach with only the group's gateways as relays.
    fn ways_within(&self, from: NodeId, group: NodeId) -> BTreeMap<NodeId, Metric> {
        let (mut costs, mut ahead) = (BTreeMap::new(), BTreeSet::from([(Metric::ZERO, from)]));
        while let Some((cost, node)) = ahead.pop_first() {
            if *costs.entry(node).or_insert(cost) == cost && self.gateways.contains_key(&(group, node)) {
                let onward =
                    self.list(node).unwrap_or_default().iter().filter(|it| !costs.contains_key(&it.to));
                ahead.extend(onward.map(|it| (cost + it.cost, it.to)));
            }
        }
        costs
    }

    /// Moves the subscription to a gateway's list at once. It may have come by the tunnel whose failure divides the group.
    fn follow_gateway(&mut self, now: Time, vector: &mut Vector, gateway: NodeId) {
        if let Some(link) = vector.table.next_hop(gateway)
            && self.origins.get(&gateway).is_some_and(|it| it.source != Some(link))
            && self.subscribe(vector, gateway)
        {
            vector.hasten(now, link);
        }
    }

    /// Call it when the link's neighbour subscribes to a gateway's list, as one that is cut off from it does.
    pub(super) fn hear_interest_in_gateway(
        &mut self,
        now: Time,
        vector: &mut Vector,
        link: LinkId,
        gateway: NodeId,
    ) {
        if self.annex(gateway).groups.iter().any(|it| it.1 != GroupState::Whole) {
            self.pressing.insert(gateway.0.into());
        }
        if self.origins.get(&gateway).is_some_and(|it| it.source == Some(link)) {
            self.follow_gateway(now, vector, gateway);
        }
    }

    /// Reviews the groups without waiting for a round of hellos, if a member's packets may be getting lost.
    pub(super) fn press_groups(&mut self, now: Time, vector: &mut Vector, has_lost_any: bool) {
        self.has_group_news |= has_lost_any;
        for gateway in Vec::from_iter(vector.cut_off_groups(now).flat_map(|group| self.gateways(group))) {
            self.follow_gateway(now, vector, gateway);
        }
        // What this node finds is news to itself too, and may open the group.
        for _ in 0..2 {
            if !std::mem::take(&mut self.has_group_news) || !vector.table.transit {
                return;
            }
            self.review_groups(now, vector);
            if own_annex(now, vector).groups != self.annex(vector.me()).groups {
                self.issue(now, vector);
            }
        }
    }

    /// Tells the vector what the lists show of each group that this node is a gateway of.
    pub(super) fn review_groups(&self, now: Time, vector: &mut Vector) {
        for (nth, (group, _)) in Vec::from_iter(vector.served_groups(now)).into_iter().enumerate() {
            let is_alive = |&node: &NodeId| node != vector.me() && self.reach.has_reached(node);
            let mut unreached: BTreeSet<_> = self.gateways(group).filter(is_alive).collect();
            let mut joined: Vec<_> =
                vector.near_neighbours(group).filter(|it| unreached.remove(it)).collect();
            for nth in 0.. {
                let Some(&node) = joined.get(nth).filter(|_| !unreached.is_empty()) else { break };
                let onward = self.list(node).unwrap_or_default().iter().filter(|it| is_short(it.cost));
                joined.extend(onward.map(|it| it.to).filter(|it| unreached.remove(it)));
            }
            joined.push(vector.me());
            let finds = |node, state| self.gateways[&(group, node)] == state;
            // A gateway that has died seems cut off too, but does not say so.
            if unreached.iter().any(|&node| finds(node, GroupState::CutOff)) {
                vector.confirm_division(group);
            }
            let is_divided = self.gateways(group).any(|node| finds(node, GroupState::Divided));
            // Only a node's own route is kept within the hops that a packet survives.
            let must_open = is_divided || self.in_need > 0 || self.depth.has_long_paths() || nth >= MAX_HOPS;
            let (me, part) = (vector.me(), (!unreached.is_empty()).then_some(&joined[..]));
            let ways = LazyCell::new(|| self.ways_within(me, group));
            vector.review_group(now, group, part, |leaf| ways.get(&leaf).copied(), must_open);
        }
    }
}
