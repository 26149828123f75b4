//! What a router reads of its node's counters and meters.

use neap_core::{
    BlockQuery, BlockReport, BlockReports, CopyCount, Count, Ended, Flow, FlowId, FlowSent, InStep, LinkId,
    Meter, NodeId, Queued, Sender, Span, StreamCount, StreamMeter, Time, Waited,
};
use neap_scenario::{DirIx, Nanos, NodeIx};

use crate::counts::{LinkCounts, minus};
use crate::meters::Meters;
use crate::node::Link;
use crate::node_id;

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

    fn repair_sent(&self, link: LinkId) -> u64 {
        self.links[link.index()].counts.repair.bits_at(self.now) as u64 / 8
    }

    fn has_high_class(&self) -> bool {
        self.meters.read().has_high_class[self.node]
    }

    fn protects(&self) -> bool {
        self.meters.read().protects[self.node]
    }

    fn queued(&self, link: LinkId) -> Queued {
        let LinkCounts { dropped, bulk, bulk_flows, unyielding, is_mixed, .. } =
            &self.links[link.index()].counts;
        let bulk_bytes = bulk.bits_at(self.now) as u64 / 8;
        Queued {
            dropped: dropped.at(self.now),
            bulk_bytes,
            bulk_flows: *bulk_flows,
            bulk_weight: None,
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
        self.meters.senders((self.now, self.local), self.links[link.index()].dir as DirIx)
    }

    fn ended(&self) -> Vec<Ended> {
        self.meters.ended((self.now, self.local), self.node)
    }

    fn bursty_senders(&self) -> Vec<(LinkId, Sender)> {
        let on_link = |(id, link): (u16, &Link)| {
            let senders = self.meters.bursty_senders((self.now, self.local), link.dir as DirIx);
            senders.into_iter().map(move |sender| (LinkId(id), sender))
        };
        (0..).zip(self.links).flat_map(on_link).collect()
    }

    fn streams(&self) -> Option<&dyn StreamMeter> {
        Some(self)
    }
}

impl StreamMeter for Readings<'_> {
    fn destinations(&self) -> Vec<NodeId> {
        self.meters.read().streams.destinations(self.now, node_id(self.node))
    }

    fn sent_to(&self, dest: NodeId) -> Vec<StreamCount> {
        self.meters.read().streams.sent(self.now, node_id(self.node), dest)
    }

    fn arrived_from(&self, ingress: NodeId) -> Option<Vec<StreamCount>> {
        Some(self.meters.read().streams.arrived(self.now, ingress, node_id(self.node)))
    }

    fn flow_sent(&self, dest: NodeId, flow: FlowId) -> Option<FlowSent> {
        let [(packets, silence), _] =
            self.meters.read().streams.flow(self.now, node_id(self.node), dest, flow.digest())?;
        let ticks = self.meters.sent(self.now, self.node, (dest, flow)).map_or(1, |sent| sent.ticks);
        let ticks =
            self.meters.read().streams.ticks_with_packets(node_id(self.node), dest, flow.digest(), ticks);
        Some(FlowSent { packets, last_packet: Time(self.local.0.saturating_sub(silence / 1000)), ticks })
    }

    fn copies_from(&self, ingress: NodeId) -> Option<CopyCount> {
        Some(self.meters.read().copies.get(&(ingress, node_id(self.node)))?.at(self.now))
    }

    fn flow_silence(&self, ingress: NodeId, digest: u16) -> Span {
        let ends = self.meters.read().streams.flow(self.now, ingress, node_id(self.node), digest);
        Span(ends.map_or(0, |[_, (_, silence)]| silence / 1000))
    }

    /// Fluid traffic has no blocks.
    fn block_queries(&self, _: NodeId) -> Vec<BlockQuery> {
        Vec::new()
    }

    /// Two blank reports stand for the bytes that one class's blocks add to a real poll and its receipt.
    fn report_blocks(&self, _: NodeId, _: &[BlockQuery]) -> BlockReports {
        BlockReports { blocks: vec![BlockReport::default(); 2], uncounted: None }
    }

    fn hear_block_reports(&self, _: NodeId, _: &BlockReports, _: Option<InStep>) {}
}
