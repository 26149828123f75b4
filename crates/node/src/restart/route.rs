//! Judges whether a route is good enough for the packets that have waited for a restart.

use neap_core::{LinkId, Metric, NextHopView, NodeId, RouteView, Router, Time};

/// A route is clearly worse if it is longer by a quarter of the old one's delay, and by this.
const NOISE: Metric = Metric(1_000);

#[derive(Clone, Copy, PartialEq)]
pub struct Route {
    pub link: LinkId,
    pub metric: Metric,
    /// The link ends at the node.
    pub is_direct: bool,
    /// The next hop names the edition of the node's record that says that it stops. So the route is not from its next run.
    pub is_of_last_run: bool,
}

impl Route {
    pub fn delay(self) -> Metric {
        self.metric.without_last_resorts().0
    }

    pub fn is_last_resort(self) -> bool {
        self.metric.without_last_resorts().1
    }

    /// Any other route leads to a neighbour, which has the packets wait if it must.
    pub fn may_do_harm(self) -> bool {
        self.is_direct || self.is_last_resort()
    }

    pub fn is_clearly_worse_than(self, other: Self) -> bool {
        self.link != other.link && self.metric > other.metric + Metric(other.delay().0 / 4) + NOISE
    }
}

pub fn is_stopping(router: &Router, node: NodeId) -> bool {
    router.record(node).and_then(|it| it.roles).is_some_and(|it| it.stopping)
}

pub fn route(router: &Router, node: NodeId) -> Option<Route> {
    let NextHopView { link, neighbour, metric, .. } = router.next_hop_view(node)?;
    // A tunnel that was in use is on probation if the node did not ask for a pause, and that tells no way from another.
    // Nor does this node's own drain.
    Some(Route {
        link,
        metric: (metric - router.drain_penalty()).without_shunning(),
        is_direct: neighbour == node,
        is_of_last_run: router.has_current_record(node) && is_stopping(router, node),
    })
}

/// Whether the way to the node is a last resort, or begins with a lossy tunnel. A drain of this node makes all its routes
/// last resorts, and does not count.
pub fn is_last_resort(now: Time, router: &Router, node: NodeId) -> bool {
    let is_marked = |metric: Metric| metric.without_shunning().without_last_resorts().1;
    router.next_hop_view(node).is_some_and(|hop| {
        is_marked(hop.metric) && is_marked(router.link_view(now, hop.link).price + hop.announced)
            || router.loss(hop.link).is_some()
    })
}

/// A node relays once it has its neighbours' tables. A better route among those may still have to become feasible.
pub fn may_improve(now: Time, router: &Router, node: NodeId) -> bool {
    let penalty = |metric: Metric, link| {
        (metric.without_shunning().0 - metric.without_last_resorts().0.0, router.loss(link).is_some())
    };
    let present = router.next_hop_view(node).map(|hop| penalty(hop.metric, hop.link));
    let has_better =
        |view: RouteView| view.candidates.iter().any(|it| Some(penalty(it.metric, it.link)) < present);
    !router.table().transit() || router.route_view(now, node).is_some_and(has_better)
}
