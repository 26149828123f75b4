//! Before the distance vector takes a better next hop, claims room along the whole new path for all of one
//! destination's traffic that would follow it.

use std::collections::BTreeMap;

use super::claims::{MOVE_WITHIN, fresh};
use crate::ingress::probes::{Probes, steps};
use crate::ingress::route::Route;
use crate::ingress::steps::links;
use crate::ingress::view::View;
use crate::map::Step;
use crate::wire::{Claim, Elasticity, Hop, Probe, Purpose};
use crate::{LinkId, NodeId, PathId, Rate, Time};

/// The traffic that a change of the next hop for `dest` would move, both this node's own and what it relays. There
/// is a rate for each destination that has any, since the leaves whose routes follow one group's all move together.
/// A sender counts with its bursts, even between two of them.
pub(in crate::ingress) fn vector_rates(node: &View<'_>, dest: NodeId) -> BTreeMap<NodeId, Rate> {
    let mut rates = BTreeMap::new();
    let Some(link) = node.vector.table.next_hop(dest) else { return rates };
    let (bursty, mut peaks) = (node.bursty_senders(link), BTreeMap::<_, Rate>::new());
    for sender in node.senders(link).iter().chain(bursty.iter()) {
        if !sender.repair && sender.rate > 0.0 && node.vector.share_route(dest, sender.dest) {
            let peak = peaks.entry((sender.dest, sender.ingress, sender.priority)).or_default();
            *peak = peak.max(sender.rate);
        }
    }
    peaks.into_iter().for_each(|((dest, ..), peak)| *rates.entry(dest).or_default() += peak);
    rates
}

#[derive(Clone, Debug)]
pub(super) struct Reroute {
    dest: NodeId,
    /// The ticket of the latest probe along the new path.
    ticket: u16,
    /// That probe has yet to come back.
    pub is_awaited: bool,
    /// The reports in the latest probe that came back.
    hops: Option<Vec<Hop>>,
    /// As in [`Claim::fresh`].
    fresh: u64,
    /// When the grant was heard.
    granted: Option<Time>,
}

impl Reroute {
    /// Sends a probe through `link`, to learn which tunnels the path through that next hop crosses.
    pub fn explore(node: &mut View<'_>, probes: &mut Probes, dest: NodeId, link: LinkId) -> Self {
        let ticket = probes.send(node, (dest, None), vec![link], Purpose::Query(0.0));
        Self { dest, ticket, is_awaited: true, hops: None, fresh: 0, granted: None }
    }

    pub fn hear(&mut self, now: Time, probe: &Probe) {
        if probe.ticket == self.ticket && std::mem::take(&mut self.is_awaited) {
            (self.hops, self.granted) = (Some(probe.hops.clone()), (probe.granted() > 0.0).then_some(now));
        }
    }

    pub fn is_granted(&self) -> bool {
        self.granted.is_some()
    }

    pub fn move_by(&self) -> Time {
        self.granted.map_or(Time::NEVER, |at| at + MOVE_WITHIN)
    }

    pub fn path(&self, me: NodeId) -> Option<Vec<Step>> {
        self.hops.as_ref().map(|hops| steps(me, hops))
    }

    fn reserve(&self, rate: Rate) -> Purpose {
        Purpose::Reserve(Claim { least: rate, ..Claim::whole(Elasticity::Steady, rate.max(1.0), self.fresh) })
    }

    /// Claims room on the tunnels of the new path that the `present` path does not cross, unless the new one is unknown.
    pub fn claim(&mut self, node: &mut View<'_>, probes: &mut Probes, present: &[Step]) {
        self.is_awaited = self.hops.is_some();
        let Some(to) = self.path(node.me()) else { return };
        let rate = vector_rates(node, self.dest).remove(&self.dest).unwrap_or(0.0);
        self.fresh = fresh(present, &to);
        self.ticket = probes.send(node, (self.dest, None), links(&to), self.reserve(rate));
    }

    /// Shrinks a grant that will not be used to next to nothing, so that it keeps nobody else out.
    pub fn give_back(&self, node: &mut View<'_>, probes: &mut Probes) {
        if let Some(to) = self.path(node.me()).filter(|_| self.fresh != 0) {
            probes.send_as(self.ticket, node, (self.dest, None), links(&to), self.reserve(0.0));
        }
    }

    /// Tells the route of its new path. Call it once the next hop has changed.
    pub fn confirm(&self, node: &mut View<'_>, route: &mut Route) {
        route.confirm(node, PathId::VECTOR, node.now, self.hops.as_deref().unwrap_or_default());
    }
}
