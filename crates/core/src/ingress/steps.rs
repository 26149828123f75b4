//! Questions about a path that is given as its steps.

use crate::map::{Step, Tunnel};
use crate::{LinkId, NodeId};

pub(super) fn crosses(path: &[Step], tunnel: Tunnel) -> bool {
    path.iter().any(|step| step.tunnel == tunnel)
}

pub(super) fn nodes(steps: &[Step]) -> Vec<NodeId> {
    steps.iter().map(|step| step.to).collect()
}

pub(super) fn links(path: &[Step]) -> Vec<LinkId> {
    path.iter().map(|step| step.tunnel.link).collect()
}
