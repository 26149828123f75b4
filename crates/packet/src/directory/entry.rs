//! The nodes that lay claim to one prefix, and the choice among them.
//!
//! Every node of a network may claim the same prefix, so nothing that is asked once for each node looks at the others.

use std::collections::BTreeMap;

use ipnet::IpNet;
use neap_core::{FAILED, Metric, NodeId, Record, Span, Time};
use smallvec::SmallVec;

use super::remembered::AWAIT;
use crate::anycast::REMEMBER_OPEN;
use crate::stranded::Stranded;

/// Announcers that appear together are all heard of within this time.
pub const SETTLING: Span = Span::secs(8);
const HOLD: Span = Span::secs(60);
/// The metric of a node that has no route while it restarts. It keeps the prefixes that no other node serves.
pub const RESTARTING: Metric = Metric(Metric::INFINITE.0 / 2);

/// Whether a path has a hole or loses over half, and the one with the `least` metric does not.
fn has_failed(metric: Metric, least: Metric) -> bool {
    metric != RESTARTING && metric - least > FAILED
}

/// Whether a path passes a drained relay or tunnel, and the one with the `least` metric does not. Heavy loss has the
/// same penalty, but also makes its path seem far longer. A path that may be dark has a higher one.
fn is_drained_on_the_way(metric: Metric, least: Metric, margin: Metric) -> bool {
    let plain = |metric: Metric| metric.without_last_resorts().0;
    let excess = (metric.without_shunning() - plain(metric)) - (least - plain(least));
    excess > Metric::ZERO && excess.0 <= FAILED.0 / 2 && plain(metric) <= plain(least) + margin
}

/// What became of a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Another node serves it.
    Remote,
    /// It belongs to the overlay, but no node that announces it is reachable or remembered.
    Unreachable,
    /// It belongs to the overlay, but its node has lost the way to it, has withdrawn it or has yet to announce it, or it
    /// is refused here for now.
    Suspended,
    /// It needs no guard of its own: it was forgotten, was withdrawn inside a range, or is now this node's own.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Address,
    Network,
    /// The record does not say, so it neither excludes others nor is excluded.
    Unknown,
    /// The node has lost its way there, and does not announce it for now.
    Suspended,
    /// It is refused here, as when it is not the node's to announce. Its traffic is still meant for the overlay.
    Forbidden,
    /// The node's last record had it, and has expired.
    Absent,
    /// Only an earlier record had it.
    Withdrawn,
}

impl Role {
    /// That of the prefix at this position in the record.
    pub fn of(record: &Record, position: usize, prefix: IpNet) -> Self {
        match record.roles {
            None => Self::Unknown,
            Some(roles) if position < roles.addresses.into() && prefix == prefix.addr().into() => {
                Self::Address
            }
            Some(_) => Self::Network,
        }
    }

    /// The prefix stays the overlay's, though the node does not serve it.
    pub fn is_withheld(self) -> bool {
        self >= Self::Suspended
    }
}

/// The node for the traffic that cannot reach the chosen one.
#[derive(Debug)]
struct Standby {
    node: NodeId,
    /// When there last was such traffic, and when this node was last fit to take it.
    needed: Time,
    fit: Time,
}

#[derive(Debug, Default)]
pub struct Entry {
    /// In order of their nodes. Most prefixes have one.
    claims: SmallVec<[(NodeId, Role); 2]>,
    /// How many of the claims are [`Role::Address`], and how many are withheld.
    owners: u32,
    suspensions: u32,
    pub reported: Option<Change>,
    /// How many announcers were reachable at the last choice.
    reachable: usize,
    /// The exits that have been on offer beside the chosen one, and until when each one's return is no news.
    lately: BTreeMap<NodeId, Time>,
    pub chosen: Option<NodeId>,
    standby: Option<Box<Standby>>,
    /// The node that had this address in the last run.
    pub former: Option<NodeId>,
    /// When each node that has been chosen was last left.
    departures: SmallVec<[(NodeId, Time); 1]>,
    /// The node that was chosen before a drain which has ended, and until when it is taken back for being as near as any.
    displaced: Option<(NodeId, Time)>,
    settling_until: Time,
    held_until: Time,
    /// A choice from before a restart stands until then, as a new daemon's first metrics are rough.
    resumed_until: Time,
    /// How long each node has lately been without a route while it was chosen, when that was counted, and whether it
    /// was then.
    missed: BTreeMap<NodeId, (Span, Time, bool)>,
    /// At some time in the chosen node's present absence, no other had a route either.
    is_cut_off: bool,
    /// Since when another node has been clearly nearer than the chosen one.
    outdone_since: Option<Time>,
    /// Until when its senders get no errors, if it is lost and lies in a range.
    pub lingers_until: Time,
    /// The host guards the prefix on nobody's account, as on the last run's word, and no node's claim to it has ended since.
    pub orphaned: bool,
    /// The fleet's policy gives it to another node.
    pub is_listed: bool,
}

impl Entry {
    fn place(&self, node: NodeId) -> Result<usize, usize> {
        self.claims.binary_search_by_key(&node, |claim| claim.0)
    }

    pub fn set_claim(&mut self, node: NodeId, role: Option<Role>) {
        let old = match (self.place(node), role) {
            (Ok(place), Some(role)) => Some(std::mem::replace(&mut self.claims[place].1, role)),
            (Ok(place), None) => Some(self.claims.remove(place).1),
            (Err(place), role) => {
                self.claims.insert_many(place, role.map(|role| (node, role)));
                None
            }
        };
        let recount = |count: u32, counts: fn(Role) -> bool| {
            count + u32::from(role.is_some_and(counts)) - u32::from(old.is_some_and(counts))
        };
        self.owners = recount(self.owners, |role| role == Role::Address);
        self.suspensions = recount(self.suspensions, Role::is_withheld);
    }

    pub fn copy_claims(&mut self, of: &Self) {
        (self.claims, self.owners, self.suspensions) = (of.claims.clone(), of.owners, of.suspensions);
    }

    pub fn role(&self, node: NodeId) -> Option<Role> {
        self.place(node).ok().map(|place| self.claims[place].1)
    }

    pub fn claimants(&self) -> impl Iterator<Item = NodeId> {
        self.claims.iter().map(|claim| claim.0)
    }

    /// The nodes whose present records have it, or have it suspended.
    pub fn present_claimants(&self) -> impl Iterator<Item = NodeId> {
        self.nodes_whose(|role| role < Role::Absent)
    }

    /// Whether it is guarded only for having been announced once.
    pub fn is_withdrawn(&self) -> bool {
        !self.is_listed && !self.claims.is_empty() && self.claims.iter().all(|it| it.1 == Role::Withdrawn)
    }

    /// Whether a node has it as its own address.
    pub fn is_owned(&self) -> bool {
        self.owners > 0
    }

    /// How many nodes announce it, whether or not they may serve it.
    pub fn announcers(&self) -> usize {
        self.claims.len() - self.suspensions as usize
    }

    fn nodes_whose(&self, role: impl Fn(Role) -> bool + Clone) -> impl Iterator<Item = NodeId> + Clone {
        self.claims.iter().filter(move |it| role(it.1)).map(|it| it.0)
    }

    pub fn nodes_with(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.nodes_whose(move |it| it == role)
    }

    /// A node's own address is not for others to claim as a network.
    fn stands(&self, role: Role) -> bool {
        self.owners == 0 || matches!(role, Role::Address | Role::Unknown)
    }

    fn serves(&self, role: Role) -> bool {
        !role.is_withheld() && self.stands(role)
    }

    pub fn may_serve(&self, node: NodeId) -> bool {
        self.role(node).is_some_and(|role| self.serves(role))
    }

    /// The nodes that may serve it, in order.
    pub fn eligible(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.nodes_whose(|role| self.serves(role))
    }

    /// The nodes that may send from it, in order. A gateway's LAN comes back a moment before its announcement does.
    pub fn speakers(&self) -> impl Iterator<Item = NodeId> {
        self.nodes_whose(|role| role < Role::Forbidden && self.stands(role))
    }

    pub fn state(&self, me: NodeId) -> Change {
        match self.chosen {
            Some(node) if node != me => Change::Remote,
            None if self.announcers() == 0 && self.present_claimants().next().is_some() => Change::Suspended,
            None if self.is_withdrawn() => Change::Suspended,
            None if self.orphaned || !self.claims.is_empty() => Change::Unreachable,
            None if self.is_listed => Change::Suspended,
            _ => Change::Gone,
        }
    }

    /// Keeps a choice through a restart of this node or of that one. Announcers that are heard of again are no news.
    pub fn resume(&mut self, now: Time, node: NodeId) {
        (self.chosen, self.resumed_until) = (Some(node), now + AWAIT + SETTLING);
    }

    pub fn note_departure(&mut self, now: Time, node: NodeId) {
        self.departures.retain(|it| it.0 != node);
        self.departures.push((node, now));
    }

    /// A drain has ended that `began` then. It may have caused a change for as long as a hold and the `patience` last,
    /// and its metrics can come a moment before its record.
    pub fn restore(&mut self, now: Time, began: Time, patience: Span) {
        let is_caused = |left: Time| left + Span::secs(1) >= began && left - began <= HOLD + patience;
        if let Some(first) = self.departures.iter().position(|it| is_caused(it.1)) {
            (self.displaced, self.held_until) = (Some((self.departures[first].0, now + SETTLING)), Time(0));
            self.departures.truncate(first);
        }
    }

    /// The chosen node, if it has no route and may only be restarting. Its absences add up, and each takes ten times its
    /// length to be forgotten, so one that keeps failing is given up. An outage that took all the nodes is held against none.
    pub fn awaited(&mut self, now: Time, metric: impl Fn(NodeId) -> Metric) -> Option<NodeId> {
        let is_missing = |&node: &NodeId| [RESTARTING, Metric::INFINITE].contains(&metric(node));
        let missing = self.chosen.filter(is_missing);
        if self.is_cut_off && missing.is_none() {
            self.missed.clear();
        }
        self.is_cut_off =
            missing.is_some() && (self.is_cut_off || self.eligible().all(|node| is_missing(&node)));
        self.missed.retain(|&node, absence| {
            let missed = match *absence {
                (missed, counted, true) => (missed + (now - counted)).min(AWAIT),
                (missed, counted, false) => missed - (now - counted) / 10,
            };
            *absence = (missed, now, missing == Some(node));
            missed > Span::ZERO
        });
        missing.filter(|&node| self.missed.entry(node).or_insert((Span::ZERO, now, true)).0 < AWAIT)
    }

    pub fn standby(&self) -> Option<NodeId> {
        self.standby.as_ref().map(|it| it.node)
    }

    /// Takes up the last run's standby, which is awaited as if it had just been lost.
    pub fn resume_standby(&mut self, now: Time, node: NodeId) {
        self.standby = Some(Box::new(Standby { node, needed: now, fit: now }));
    }

    /// A standby stays for as long as it may have connections, even through a restart of its own or of this node.
    pub fn choose_standby(
        &mut self,
        now: Time,
        me: NodeId,
        stranded: &Stranded,
        is_drained: impl Fn(NodeId) -> bool,
        metric: impl Fn(NodeId) -> Metric,
    ) -> Option<NodeId> {
        let chosen = self.chosen?;
        let former = self.standby.take().filter(|it| self.may_serve(it.node) && it.node != chosen);
        if chosen == me {
            return None;
        }
        let is_needed = stranded.has_any(chosen);
        let needed = if is_needed { now } else { former.as_ref()?.needed };
        // A drained node beats one that the traffic cannot reach.
        let is_wanted = |node| is_needed || !is_drained(node) && now - needed < REMEMBER_OPEN;
        let is_fit = |node| metric(node) < RESTARTING && !has_failed(metric(node), metric(chosen));
        let former = former.filter(|it| is_wanted(it.node) && (is_fit(it.node) || now - it.fit < AWAIT));
        let kept = former.as_ref().map(|it| it.node);
        let offers = self.eligible().filter(|&node| is_needed && node != chosen && is_fit(node)).chain(kept);
        let node = offers
            .min_by_key(|&it| (stranded.has_kinds(it), is_drained(it), Some(it) != kept, metric(it)))?;
        let fit = former.filter(|_| !is_fit(node)).map_or(now, |it| it.fit);
        self.standby = Some(Box::new(Standby { node, needed, fit }));
        Some(node)
    }

    /// A mere gain must have lasted for `patience`. So must a standby's absence, for its return to be news.
    pub fn choose(
        &mut self,
        (now, patience): (Time, Span),
        me: NodeId,
        is_drained: impl Fn(NodeId) -> bool,
        metric: impl Fn(NodeId) -> Metric,
    ) -> Option<NodeId> {
        let outdone_since = self.outdone_since.take().unwrap_or(now);
        if self.may_serve(me) {
            return Some(me);
        }
        let mut offers: SmallVec<[_; 4]> =
            self.eligible().map(|node| (metric(node), node)).filter(|(m, _)| m.is_finite()).collect();
        // Beside one that can serve, a node without a route is lost: leaving it starts no hold, and its return is news.
        if offers.iter().any(|&(metric, node)| metric != RESTARTING && !is_drained(node)) {
            let kept = self.chosen.filter(|_| now < self.resumed_until);
            offers.retain(|&mut (metric, node)| metric != RESTARTING || Some(node) == kept);
        }
        let undrained = offers.iter().filter(|offer| !is_drained(offer.1)).count();
        let reachable = if undrained > 0 { undrained } else { offers.len() };
        let sound = offers.iter().map(|offer| offer.1).filter(|&node| !is_drained(node));
        let is_known = |node| self.lately.get(&node).is_some_and(|&until| now < until);
        let has_newcomer = undrained == 0 || !sound.clone().all(is_known);
        if reachable > std::mem::replace(&mut self.reachable, reachable) && has_newcomer {
            self.settling_until = now + SETTLING;
        }
        let stays = sound.clone().any(|node| Some(node) == self.chosen);
        self.lately.retain(|_, until| {
            *until = (*until).min(now + patience);
            stays && now < *until
        });
        self.lately.extend(sound.filter(|_| patience > Span::ZERO).map(|node| (node, Time::NEVER)));
        // A path that has failed is left at once. That starts the hold, since our own load may have been the failure.
        let (least, _) = *offers.iter().min()?;
        if offers.iter().any(|&(metric, node)| Some(node) == self.chosen && has_failed(metric, least)) {
            self.held_until = now + HOLD;
        }
        offers.retain(|offer| !has_failed(offer.0, least));
        if offers.iter().any(|offer| !is_drained(offer.1)) {
            offers.retain(|offer| !is_drained(offer.1));
        }
        let (least, nearest) = *offers.iter().min()?;
        // A fifth, plus half a millisecond: well above what prices wander by, and well under the 2x of locality.
        let margin = Metric(least.without_last_resorts().0.0 / 5 + 500);
        let is_back = |&mut (node, until): &mut (NodeId, Time)| {
            now < until
                && !is_drained(node)
                && offers.iter().any(|offer| offer.1 == node && offer.0 <= least + margin)
        };
        if let Some((node, _)) = self.displaced.take_if(is_back) {
            return Some(node);
        }
        let Some((present, chosen)) = offers.into_iter().find(|&(_, node)| Some(node) == self.chosen) else {
            return Some(nearest);
        };
        // A drain is the operator's doing, so the hold keeps traffic neither from leaving nor from coming back.
        let is_drain = is_drained_on_the_way(present, least, margin);
        if present <= least + margin || now < self.resumed_until {
            Some(chosen)
        } else if now < self.settling_until {
            Some(nearest)
        } else if now >= outdone_since + patience && (is_drain || now >= self.held_until) {
            self.held_until = if is_drain { now } else { now + HOLD };
            Some(nearest)
        } else {
            self.outdone_since = Some(outdone_since);
            Some(chosen)
        }
    }
}
