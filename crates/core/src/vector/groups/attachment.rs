//! How a leaf joins a group, and when it leaves.
//!
//! A gateway begins each epoch with a leaf by proposing a group. The leaf takes the first proposal, and names that
//! group in its announcement on all its links. It waits for the proposal before it announces itself, or its route
//! would first spread through the whole network. A leaf that the group's metric does not describe stays outside, and
//! is a destination like any other.

use std::collections::BTreeSet;

use super::{FAR, NEAR, is_sound};
use crate::vector::peer::Peer;
use crate::vector::slots::Slot;
use crate::vector::{Urgency, Vector};
use crate::wire::{Adjacency, Attachment, Message, Scope};
use crate::{Capabilities, LinkId, Metric, NodeId, Port, Span, Time};

/// A gateway tells a leaf of a change in their tunnel's cost only if it is larger than this, plus an eighth.
const NOISE: u32 = 50;
/// A tunnel's first round trips may be slow, so a leaf leaves its group only once a tunnel has been long for this time.
const LONG_FOR: Span = Span::secs(1);
/// A leaf that has had to leave its group joins none for this long. By then the holds that the cause started have ended.
const REJOIN_AFTER: Span = Span::secs(150);
/// A gateway that has died seems cut off from the others, until the leaf has noticed the silence too.
const DIVIDED_AFTER: Span = Span::secs(2);

impl Vector {
    fn neighbours(&self) -> impl Iterator<Item = (LinkId, &Peer, Port)> + Clone {
        (0..)
            .map(LinkId)
            .zip(&self.peers)
            .filter_map(|(link, peer)| Some((link, peer, self.table.port(link)?)))
    }

    /// Whether this node is a leaf that has joined a group.
    pub fn is_in_group(&self) -> bool {
        self.dests[0].scope.is_some()
    }

    /// Whether this node announces its neighbour on the link as a member of a group.
    pub fn covers_neighbour(&self, node: NodeId) -> bool {
        self.slot(node).is_some_and(|slot| self.dests[slot].scope.is_some())
    }

    /// The tunnels that lead to this leaf, as its gateways have described them.
    pub fn inward_tunnels(&self) -> impl Iterator<Item = Adjacency> {
        self.peers
            .iter()
            .filter(|peer| peer.cost.is_finite())
            .filter_map(|peer| Some(peer.attachment?.tunnel))
    }

    fn announces(&self, link: LinkId, slot: Slot) -> bool {
        self.row(slot)[link.index()].metric.is_finite()
    }

    /// The pairs of this leaf's gateways of which neither has a route to the other. They lie in two parts of the
    /// network that only leaves join.
    fn parted_gateways(&self) -> impl Iterator<Item = [LinkId; 2]> {
        let relays = self
            .neighbours()
            .filter(|it| it.1.cost.is_finite() && !it.2.capabilities.has(Capabilities::LEAF));
        let reaches =
            move |link, port: Port| self.slot(port.neighbour).is_some_and(|slot| self.announces(link, slot));
        relays.clone().flat_map(move |(one, _, port)| {
            let earlier = relays.clone().take_while(move |it| it.0 < one);
            earlier.filter(move |it| !reaches(one, it.2) && !reaches(it.0, port)).map(move |it| [one, it.0])
        })
    }

    /// The groups that both gateways of such a pair announce. Each may list other members, and no relay can tell.
    fn straddled_groups(&self) -> BTreeSet<NodeId> {
        let shared = |links: [LinkId; 2]| {
            self.groups.all.iter().filter(move |it| links.iter().all(|&link| self.announces(link, it.1.slot)))
        };
        self.parted_gateways().flat_map(shared).map(|it| *it.0).collect()
    }

    /// The groups that this leaf needs opened. It is in none itself meanwhile, so that every node gets its list.
    pub fn divided_groups(&self, now: Time) -> BTreeSet<NodeId> {
        let has_lasted = self.never_transit && now - self.groups.undivided > DIVIDED_AFTER;
        if has_lasted { self.straddled_groups() } else { BTreeSet::new() }
    }

    /// Whether every neighbour is within that distance.
    fn fits_group(&self, limit: Metric) -> bool {
        self.neighbours().all(|(_, peer, _)| Metric::from(peer.outbox.distance) <= limit)
    }

    fn may_join(&self, now: Time) -> bool {
        self.never_transit && !self.is_in_group() && now >= self.groups.next_join && self.fits_group(NEAR)
    }

    /// Call it when a link has come up. Returns whether this node's table must wait for the neighbour's proposal.
    pub(in crate::vector) fn attach(&mut self, now: Time, link: LinkId, port: Port) -> bool {
        if self.never_transit
            && self.neighbours().count() == 1
            && !self.groups.acquainted.contains(&port.neighbour)
        {
            // The leaf has moved.
            self.dests[0].scope = None;
            self.groups.acquainted.clear();
        }
        self.groups.acquainted.extend(self.never_transit.then_some(port.neighbour));
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.hides_group = self.never_transit && Metric::from(outbox.distance) > FAR;
        self.describe_tunnel(now, link);
        self.may_join(now) && !port.capabilities.has(Capabilities::LEAF)
    }

    /// If the link leads from this gateway to a leaf, tells the leaf whatever has changed about it.
    fn describe_tunnel(&mut self, now: Time, link: LinkId) {
        let is_leaf = |port: &Port| port.capabilities.has(Capabilities::LEAF) && !self.never_transit;
        let Some(port) = self.table.port(link).filter(is_leaf) else { return };
        let ((cost, fits), sound) =
            (self.cost_if_fitting(link), is_sound(self.cost(link) - self.drain_penalty));
        let renumbered = self.slot(port.neighbour).and_then(|slot| self.new_number(slot));
        let is_news = |told: Attachment| {
            let has_moved = told.tunnel.cost.0.abs_diff(cost.0) > NOISE + cost.plain().0 / 8;
            cost.is_finite()
                && (has_moved
                    || told.insists.then_some(told.group) != renumbered
                    || (told.sound, told.tunnel.fits) != (sound, fits))
        };
        if self.peers[link.index()].attachment.is_none_or(is_news) {
            let tunnel = Adjacency { link, to: self.me(), cost, fits };
            let group = renumbered.unwrap_or_else(|| self.proposal(port.neighbour));
            let attachment = Attachment { group, insists: renumbered.is_some(), sound, tunnel };
            self.peers[link.index()].attachment = Some(attachment);
            self.post(now, link, Message::Attachment(attachment));
        }
    }

    /// The group that the leaf was in, or else this gateway's largest. A new group is numbered after the nearby relay
    /// with the lowest id, which the other gateways of a site are likely to pick too.
    fn proposal(&self, leaf: NodeId) -> NodeId {
        let former = self.slot(leaf).and_then(|slot| self.dests[slot].member.group);
        let relays = self.neighbours().filter(|(_, peer, port)| {
            !port.capabilities.has(Capabilities::LEAF)
                && Metric::from(peer.outbox.distance) <= Metric(NEAR.0 / 2)
        });
        let new = || relays.map(|(.., port)| port.neighbour).fold(self.me(), NodeId::min);
        former
            .filter(|it| self.groups.all.get(it).is_some_and(|it| it.is_local))
            .or_else(|| self.largest_group())
            .unwrap_or_else(new)
    }

    pub fn hear_attachment(&mut self, now: Time, link: LinkId, attachment: Attachment) {
        if !self.never_transit {
            return self.counters.nonsense += 1;
        }
        self.peers[link.index()].attachment = Some(attachment);
        self.review_membership(now);
        if std::mem::take(&mut self.peers[link.index()].awaits_proposal) {
            self.send_first_table(now, link);
        }
    }

    pub(super) fn tend_attachments(&mut self, now: Time) {
        if self.never_transit {
            self.review_membership(now);
        } else {
            (0..self.peers.len()).for_each(|index| self.describe_tunnel(now, LinkId(index as u16)));
        }
    }

    fn review_membership(&mut self, now: Time) {
        let mut working =
            self.peers.iter().filter(|it| it.cost.is_finite() && it.attachment.is_some()).peekable();
        let is_attached = working.peek().is_some();
        let proposal = working.find_map(|peer| {
            peer.attachment.filter(|it| it.sound && is_sound(peer.cost - self.drain_penalty))
        });
        if now < self.groups.next_join && (proposal.is_none() || self.parted_gateways().next().is_some()) {
            self.groups.next_join = now + REJOIN_AFTER;
        }
        for peer in self.peers.iter_mut().filter(|peer| peer.is_up()) {
            let is_long = Metric::from(peer.outbox.distance) > FAR;
            if !is_long && std::mem::take(&mut peer.outbox.hides_group) {
                peer.outbox.mark(now, 0, Urgency::Repair);
            }
        }
        if self.fits_group(FAR) {
            self.groups.fitted = now;
        }
        if self.straddled_groups().is_empty() {
            self.groups.undivided = now;
        }
        let must_leave = is_attached && proposal.is_none()
            || now - self.groups.fitted > LONG_FOR
            || now - self.groups.undivided > DIVIDED_AFTER;
        let all_insist = |group| {
            self.peers.iter().filter_map(|it| it.attachment).all(|it| it.insists && it.group == group)
        };
        self.dests[0].scope = match proposal {
            Some(proposal) if self.may_join(now) && !must_leave => Some(Scope::Member(proposal.group)),
            _ if self.is_in_group() && must_leave => {
                self.groups.next_join = now + REJOIN_AFTER;
                None
            }
            Some(Attachment { group, .. })
                if all_insist(group) && self.dests[0].scope.is_some_and(|it| it != Scope::Member(group)) =>
            {
                Some(Scope::Member(group))
            }
            _ => return,
        };
        self.tell_all(now, 0, Urgency::Repair);
    }
}
