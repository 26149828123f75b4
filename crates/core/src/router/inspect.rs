//! Reads the router's state without changing how it routes.

use std::sync::Arc;

use super::Router;
use crate::vector::margin;
use crate::{
    CandidateView, Counters, LinkId, LinkView, MapSnapshot, Metric, NextHopView, NodeId, Observed, PathId,
    Priority, Record, RouteView, Span, Standing, Table, Time,
};

impl Router {
    pub fn table(&self) -> &Table {
        &self.vector.table
    }

    /// A number that changes whenever [`Self::table`] does.
    pub fn table_version(&self) -> u64 {
        self.vector.table_version
    }

    /// The records of other nodes, reachable or not.
    pub fn records(&self) -> impl Iterator<Item = (NodeId, &Record)> {
        self.vector.records()
    }

    pub fn record(&self, node: NodeId) -> Option<&Record> {
        self.vector.record(node)
    }

    /// The edition of the node's record. It is new after each of the node's starts, even if the record is the same.
    pub fn edition(&self, node: NodeId) -> Option<crate::Edition> {
        self.vector.edition(node)
    }

    /// Keeps `shared` in place of the node's record, if the two are equal. Many routers in one process then need one copy.
    pub fn share_record(&mut self, node: NodeId, shared: &Arc<Record>) {
        self.vector.share_record(node, shared);
    }

    /// Whether this router has the node's record, in the edition that the next hop last announced.
    pub fn has_current_record(&self, node: NodeId) -> bool {
        self.vector.has_current_record(node)
    }

    /// The metric of the route in use, or infinity.
    pub fn metric(&self, dest: NodeId) -> Metric {
        self.vector.metric(dest)
    }

    pub fn next_hop_view(&self, dest: NodeId) -> Option<NextHopView> {
        let (link, metric) = (self.table().next_hop(dest)?, self.metric(dest));
        let neighbour = self.table().port(link)?.neighbour;
        Some(NextHopView { link, neighbour, metric, announced: metric - self.vector.cost(link) })
    }

    /// Whether the path to `dest` through the link has just fallen silent, on the link itself or further on.
    ///
    /// # Panics
    /// If there has never been such a link.
    pub fn distrusts(&self, dest: NodeId, link: LinkId) -> bool {
        self.vector.distrusts(dest, link)
    }

    pub fn map(&self) -> MapSnapshot {
        self.traffic.ingress.cx.map.snapshot(self.table().me())
    }

    /// # Panics
    /// If there is no such link.
    pub fn link_view(&self, now: Time, link: LinkId) -> LinkView {
        self.links[link.index()].as_ref().expect("the link exists").view(now)
    }

    /// Whether the link stays down because its last greeting came from a version before 0.4.1.
    pub fn is_outdated(&self, link: LinkId) -> bool {
        self.links.get(link.index()).and_then(Option::as_ref).is_some_and(|link| link.is_outdated)
    }

    /// The worst that the link has shown since the last call.
    pub fn take_observed(&mut self, link: LinkId) -> Observed {
        self.link_mut(link).map(|link| std::mem::take(&mut link.observed)).unwrap_or_default()
    }

    /// How long the link's byte budget needs to pay for so many bytes of control traffic. That is long only
    /// on a link that has proved slow.
    pub fn control_time(&self, now: Time, link: LinkId, bytes: usize) -> Span {
        let epoch = self.links.get(link.index()).and_then(|link| link.as_ref()?.epoch.as_ref());
        epoch.map_or(Span::ZERO, |epoch| epoch.sender.budget.time_for(now, bytes))
    }

    /// The link's round trip without queues. It is `None` outside an epoch.
    pub fn least_round_trip(&self, link: LinkId) -> Option<Span> {
        Some(self.links.get(link.index())?.as_ref()?.epoch.as_ref()?.delay.base())
    }

    /// Describes the route to `dest` and its alternatives. It is `None` if no neighbour announces the
    /// destination.
    pub fn route_view(&self, now: Time, dest: NodeId) -> Option<RouteView> {
        let mut candidates: Vec<_> = self.vector.candidates(dest).collect();
        candidates.sort_unstable();
        let (next_hop, present) = (self.table().next_hop(dest), self.metric(dest));
        let held_for = self.vector.held_for(now, dest);
        let views = candidates.iter().map(|candidate| {
            let standing = match () {
                () if next_hop == Some(candidate.link) => Standing::InUse,
                () if candidate.metric + margin(candidate.metric) >= present => Standing::Slower,
                () if held_for > Span::ZERO && present.is_finite() => Standing::OnHold,
                () if !candidate.feasible => Standing::Unfeasible,
                () => Standing::NoRoom,
            };
            CandidateView { link: candidate.link, metric: candidate.metric, standing }
        });
        let newborn =
            self.table().detours(dest).map_or(PathId::VECTOR, |detours| detours.newborn(Priority::Normal));
        let detours = self.traffic.ingress.views(dest);
        (!candidates.is_empty()).then(|| RouteView {
            held_for,
            candidates: views.collect(),
            detours,
            newborn,
        })
    }

    /// How long packets wait in this node before they are forwarded, as the neighbours are told. It is zero
    /// on an ordinary host.
    pub fn host_delay(&self) -> Span {
        self.host_delay.delay()
    }

    /// What to add to this node's clock to get its virtual clock, in wrapping microseconds.
    pub fn clock_shift(&self) -> u32 {
        self.clock.shift()
    }

    /// The virtual clock, once it has been set by a neighbour's. All nodes that reach each other then show the same time.
    pub fn shared_time(&self, now: Time) -> Option<u32> {
        self.clock.steadiness(now).map(|_| (now.0 as u32).wrapping_add(self.clock.shift()))
    }

    pub fn counters(&self) -> &Counters {
        &self.vector.counters
    }
}
