//! How the core reads the forwarding plane's counts of streams, blocks and copies.

use std::num::NonZeroU8;

use crate::types::streams::{CopyCount, FlowSent, StreamCount};
use crate::{BlockQuery, BlockReports, FlowId, InStep, NodeId, Span};

/// Access to the counts of streams and blocks, and to the last packet of each flow.
pub trait StreamMeter {
    /// The nodes that this one has lately sent its own traffic to.
    fn destinations(&self) -> Vec<NodeId>;

    fn sent_to(&self, dest: NodeId) -> Vec<StreamCount>;

    /// Nothing has arrived of a stream that is not listed. `None` if this node has had no room to count.
    fn arrived_from(&self, ingress: NodeId) -> Option<Vec<StreamCount>>;

    fn flow_sent(&self, dest: NodeId, flow: FlowId) -> Option<FlowSent>;

    /// For at least how long nothing has arrived of the flows that have this [`FlowId::digest`].
    fn flow_silence(&self, ingress: NodeId, digest: u16) -> Span;

    /// The blocks that have ended and have no report yet, the oldest first.
    fn block_queries(&self, dest: NodeId) -> Vec<BlockQuery>;

    fn report_blocks(&self, ingress: NodeId, queries: &[BlockQuery]) -> BlockReports;

    fn hear_block_reports(&self, dest: NodeId, reports: &BlockReports, clocks: Option<InStep>);

    /// Takes the length of the vector's path to `dest`, as a [receipt](crate::wire::Receipt::hops) has told it.
    fn hear_hops(&self, _dest: NodeId, _hops: Option<NonZeroU8>) {}

    fn copies_from(&self, _ingress: NodeId) -> Option<CopyCount> {
        None
    }
}
