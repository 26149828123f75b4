//! Questions about a path that is given as its steps.

use crate::map::{Graph, Step, Tunnel, metered_tunnels};
use crate::{LinkId, Metric, NodeId, Way};

/// A flow is urgently slow once its delay is this many times the shortest path's. The promise of Locality
/// breaks at 2, so this leaves a margin for error.
pub(super) const URGENT: f64 = 1.8;

pub(super) fn crosses(path: &[Step], tunnel: Tunnel) -> bool {
    path.iter().any(|step| step.tunnel == tunnel)
}

pub(super) fn nodes(steps: &[Step]) -> Vec<NodeId> {
    steps.iter().map(|step| step.to).collect()
}

pub(super) fn links(path: &[Step]) -> Vec<LinkId> {
    path.iter().map(|step| step.tunnel.link).collect()
}

pub(super) fn has_loss_price(graph: &Graph, path: &[Step]) -> bool {
    path.iter().any(|step| graph.traits(step.tunnel).loss_price > Metric::ZERO)
}

pub(super) fn way(path: &[Step]) -> Way {
    Way { nodes: nodes(path), metered_tunnels: metered_tunnels(path) as u8 }
}
