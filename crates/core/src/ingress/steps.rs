//! Questions about a path that is given as its steps.

use crate::map::{Graph, Step, Tunnel};
use crate::node::Node;
use crate::{LinkId, Metric, NodeId};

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

/// Whether the `way` meets all the tenants that the `dark` path does. Unless a relay has told what its tenants are, its
/// refusals make a path look dark, and those packets must not be led round it.
pub(super) fn keeps_tenants_apart(node: &Node<'_>, dark: &[Step], way: &[Step]) -> bool {
    let tenants = |id| tenants_of(node, id);
    let is_met =
        |digest| way.iter().flat_map(|it| [it.tunnel.owner, it.to]).any(|id| tenants(id) == Some(digest));
    dark.iter().filter_map(|step| tenants(step.to)).all(is_met)
}

/// Whether a relay on the path has tenants that this node lacks, and so may refuse what it sends.
pub(super) fn has_stricter_relay(node: &Node<'_>, path: &[Step]) -> bool {
    let mut senders = path.iter().map(|step| tenants_of(node, step.tunnel.owner));
    let own = senders.next().flatten();
    senders.flatten().any(|it| Some(it) != own)
}

fn tenants_of(node: &Node<'_>, id: NodeId) -> Option<u64> {
    node.vector.record(id)?.roles?.tenants
}

pub(super) fn has_loss_price(graph: &Graph, path: &[Step]) -> bool {
    path.iter().any(|step| graph.traits(step.tunnel).loss_price > Metric::ZERO)
}
