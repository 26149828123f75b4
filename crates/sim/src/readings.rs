//! What a router reads of its node's counters and meters.

use neap_core::{Count, Flow, LinkId, Meter, Queued, Sender, Time, Waited};
use neap_scenario::{DirIx, Nanos, NodeIx};

use crate::counts::{LinkCounts, minus};
use crate::meters::Meters;
use crate::node::Link;

/// One node's counters at one moment.
pub struct Readings<'a> {
    pub now: Nanos,
    /// The node's own time at `now`.
    pub local: Time,
    pub node: NodeIx,
    pub links: &'a [Link],
    pub meters: &'a Meters,
    pub waited: Waited,
}

impl Meter for Readings<'_> {
    fn sent(&self, link: LinkId) -> Count {
        let Link { wire, counts, .. } = &self.links[link.index()];
        minus(wire.sent(self.now), counts.sent_before)
    }

    fn queued(&self, link: LinkId) -> Queued {
        let LinkCounts { dropped, bulk, bulk_flows, unyielding, is_mixed, .. } =
            &self.links[link.index()].counts;
        let bulk_bytes = bulk.bits_at(self.now) as u64 / 8;
        Queued {
            dropped: dropped.at(self.now),
            bulk_bytes,
            bulk_flows: *bulk_flows,
            unyielding: *unyielding,
            is_mixed: *is_mixed,
        }
    }

    fn received(&self, link: LinkId) -> Count {
        self.links[link.index()].counts.received.at(self.now)
    }

    fn fits(&self, link: LinkId) -> Option<u16> {
        self.links[link.index()].narrow.fits().map(|fits| fits as u16)
    }

    fn waited(&self) -> Waited {
        self.waited
    }

    fn flows(&self) -> Vec<Flow> {
        self.meters.flows((self.now, self.local), self.node)
    }

    fn senders(&self, link: LinkId) -> Vec<Sender> {
        self.meters.senders(self.now, self.links[link.index()].dir as DirIx)
    }
}
