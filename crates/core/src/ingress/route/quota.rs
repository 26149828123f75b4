//! Gives each path a *quota*: the most that the route should send on it.
//!
//! The choice of a path for new flows rests on loads that are half a second old. Flows that are over by then would
//! all go one way, and then all the other. So the forwarding plane counts what the route sends on a path as it
//! happens, and starts new flows on the next best while that is over the quota. No running flow is held to it.
//!
//! Each priority has its own quota, which is higher by the load that [makes way](crate::wire::Yield) for it. All are
//! compared with the same total, so a rise of a higher priority turns away the new flows of the lower ones.

use super::birth::FlowSizes;
use super::{Path, Route, carried};
use crate::ingress::view::View;
use crate::owner::room::{FULL, OVERFLOWING};
use crate::wire::Hop;
use crate::{ByPriority, Flow, PathId, Priority, Rate};

/// So many flows may start before an excess shows, and a quota leaves room for them below [`OVERFLOWING`]. It leaves
/// room for the first below [`FULL`], so that no running flow is shed for it.
const OVERSHOOT: f64 = 2.0;
/// However large the flows are, a quota admits one that fills a tunnel this far, as the promise of Locality asks.
const LEAST_FILL: f64 = 0.8;
/// A route that has a tunnel to itself may take all its room. One of many takes this share, or they would all take
/// the same room.
const LEAST_SHARE: f64 = 0.25;
/// A quota changes only by more than this part of it, since each change makes a new table.
const STEP: u64 = 32;

/// The most that a route which sends `own` into the tunnel should send before it starts another flow there.
fn quota_on(hop: &Hop, own: Rate, priority: Priority, FlowSizes { running, expected }: FlowSizes) -> Rate {
    let own = own.min(hop.firm);
    let most = (FULL * hop.capacity - running)
        .min(OVERFLOWING * hop.capacity - OVERSHOOT * running)
        .max(LEAST_FILL * hop.capacity - expected);
    let room = most - hop.firm + hop.yields.to(priority);
    own + room * (1.0 - (hop.firm - own) / hop.capacity).max(LEAST_SHARE)
}

impl Path {
    /// Whether the path has a quota that its last probe could not renew.
    pub(super) fn has_old_quota(&self) -> bool {
        self.quotas.is_some() && !self.hops.iter().any(|hop| hop.measured)
    }
}

impl Route {
    /// Whether the quotas of the route's paths leave room for this `total` rate.
    pub(super) fn quotas_hold(&self, total: Rate) -> bool {
        let quota = |path: &Path| path.quotas.map_or(Rate::INFINITY, |it| it.low as Rate);
        self.has_detours() && self.paths.values().map(quota).sum::<Rate>() > total
    }

    /// What the route sends on the path. Short flows are metered badly, so their rates only share out the total that
    /// the route sends into the path's first link.
    fn sent_on(&self, node: &View<'_>, id: PathId, flows: &[Flow]) -> Rate {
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
    pub(super) fn review_quota(&mut self, node: &View<'_>, id: PathId, flows: &[Flow]) {
        let Some(Path { hops, quotas: old, .. }) = self.paths.get(&id) else { return };
        // A report may leave out a tunnel that is under half full, as it is between two bursts of calls.
        if self.calls.is_some() && hops.iter().all(|hop| hop.capacity == 0.0) {
            return;
        }
        let own = is_limited(hops).then(|| self.sent_on(node, id, flows));
        let quotas = own.map(|own| {
            ByPriority::from_fn(|priority| {
                let (sizes, measured) =
                    (self.flow_sizes(node, flows, priority), hops.iter().filter(|hop| hop.measured));
                let quota = measured
                    .map(|hop| quota_on(hop, own, priority, sizes))
                    .fold(Rate::INFINITY, Rate::min) as u64;
                let old = old.map(|old| old[priority]);
                old.filter(|old| old.abs_diff(quota) <= old / STEP).unwrap_or(quota.max(1))
            })
        });
        self.paths.entry(id).and_modify(|path| (path.quotas, path.sent) = (quotas, own.unwrap_or(0.0)));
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
