//! Gives each path a *quota*: the most that the route should send on it.
//!
//! The choice of a path for new flows rests on loads that are half a second old. Flows that are over by then would
//! all go one way, and then all the other. So the forwarding plane counts what the route sends on a path as it
//! happens, and starts new flows on the next best while that is over the quota. No running flow is held to it.

use std::num::NonZeroU64;

use super::birth::running_rate;
use super::{Path, Route, carried};
use crate::node::Node;
use crate::owner::room::FULL;
use crate::wire::Hop;
use crate::{Flow, PathId, Rate};

/// So many flows may start before an excess shows, and a quota leaves room for them below [`FULL`].
const OVERSHOOT: f64 = 2.0;
/// However large the flows are, a quota admits one that fills a tunnel this far, as the promise of Locality asks.
const LEAST_FILL: f64 = 0.8;
/// A route that has a tunnel to itself may take all its room. One of many takes this share, or they would all take
/// the same room.
const LEAST_SHARE: f64 = 0.25;
/// A quota changes only by more than this part of it, since each change makes a new table.
const STEP: u64 = 32;

/// The most that a route which sends `own` into the tunnel should send before it starts another flow there.
/// That flow has the `expected` rate, and those that run have the `typical` one.
fn quota_on(hop: &Hop, own: Rate, (typical, expected): (Rate, Rate)) -> Rate {
    let own = own.min(hop.firm);
    let room =
        (FULL * hop.capacity - OVERSHOOT * typical).max(LEAST_FILL * hop.capacity - expected) - hop.firm;
    own + room * (1.0 - (hop.firm - own) / hop.capacity).max(LEAST_SHARE)
}

impl Path {
    /// Whether the path has a quota that its last probe could not renew.
    pub(super) fn has_old_quota(&self) -> bool {
        self.quota.is_some() && !self.hops.iter().any(|hop| hop.measured)
    }
}

impl Route {
    /// Whether the quotas of the route's paths leave room for this `total` rate.
    pub(super) fn quotas_hold(&self, total: Rate) -> bool {
        let quota = |path: &Path| path.quota.map_or(Rate::INFINITY, |quota| quota.get() as Rate);
        self.has_detours() && self.paths.values().map(quota).sum::<Rate>() > total
    }

    /// What the route sends on the path. Short flows are metered badly, so their rates only share out the total that
    /// the route sends into the path's first link.
    fn sent_on(&self, node: &mut Node<'_>, id: PathId, flows: &[Flow]) -> Rate {
        let first_link = |path: &Path| path.steps.first().map(|step| step.tunnel.link);
        let Some(link) = first_link(&self.paths[&id]) else { return 0.0 };
        let senders = node.senders(link);
        let own = senders.iter().filter(|it| (it.ingress, it.dest) == (node.me(), self.dest));
        let total = own.fold(0.0, |sum, it| sum + it.rate);
        let alike = self.paths.iter().filter(|(_, path)| first_link(path) == Some(link));
        let metered: Rate = alike.map(|(&id, _)| carried(flows, id)).sum();
        total * carried(flows, id) / metered.max(1.0)
    }

    /// Sets the path's quota by the reports that its probe has just brought.
    pub(super) fn review_quota(&mut self, node: &mut Node<'_>, id: PathId, flows: &[Flow]) {
        let Some(Path { hops, quota: old, .. }) = self.paths.get(&id) else { return };
        // A report may leave out a tunnel that is under half full, as it is between two bursts of calls.
        if self.calls.is_some() && hops.iter().all(|hop| hop.capacity == 0.0) {
            return;
        }
        let quota = is_limited(hops).then(|| {
            let own = self.sent_on(node, id, flows);
            let sizes = (running_rate(node, flows), self.expected_rate(node, flows));
            let quotas = hops.iter().filter(|hop| hop.measured).map(|hop| quota_on(hop, own, sizes));
            NonZeroU64::new(quotas.fold(Rate::INFINITY, Rate::min) as u64).unwrap_or(NonZeroU64::MIN)
        });
        if old.zip(quota).is_none_or(|(old, new)| old.get().abs_diff(new.get()) > old.get() / STEP) {
            self.paths.entry(id).and_modify(|path| path.quota = quota);
        }
    }
}

/// Whether a path with these reports needs a quota. Much bulk would fill any quota, and makes way for other flows.
fn is_limited(hops: &[Hop]) -> bool {
    let is_bulky = |hop: &Hop| hop.bulk > (1.0 - LEAST_FILL) * hop.capacity;
    hops.iter().any(|hop| hop.measured) && !hops.iter().any(is_bulky)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkId, NodeId};

    #[test]
    fn a_little_bulk_does_not_end_a_quota() {
        let dead = Hop::dead(NodeId(1), LinkId(0));
        let hop = |bulk| Hop { capacity: 100.0, measured: true, firm: 60.0, bulk, bulk_flows: 1, ..dead };
        assert_eq!([5.0, 38.0].map(|bulk| is_limited(&[hop(bulk)])), [true, false]);
    }
}
