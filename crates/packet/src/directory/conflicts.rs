//! Finds the prefixes that several nodes lay claim to, in one pass over all claims.

use ipnet::IpNet;
use neap_core::NodeId;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, Role};
use crate::filter::is_default;

/// Two nodes whose prefixes are equal or overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub node: NodeId,
    pub prefix: IpNet,
    /// The first of the other nodes, and its prefix.
    pub other: (NodeId, IpNet),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// The prefix is the other's own address, and is refused.
    Address,
    /// The prefix lies around the other's, which wins while it is reachable.
    Overlap,
    /// Both announce it. That is how anycast and standby gateways are made.
    Shared,
}

/// Takes the entries in order of address, with each prefix before those inside it.
pub(super) fn find<'a>(entries: impl Iterator<Item = (IpNet, &'a Entry)>) -> Vec<Conflict> {
    let mut found = Vec::new();
    // The prefixes around the present one, the widest first. Each has its first node until its overlap is found.
    let mut around: Vec<(IpNet, &Entry, Option<NodeId>)> = Vec::new();
    for (prefix, entry) in entries {
        let mut note = |kind, node, prefix, other| found.push(Conflict { kind, node, prefix, other });
        if let Some(owner) = entry.nodes_with(Role::Address).next() {
            let takers = entry.nodes_with(Role::Network);
            takers.for_each(|taker| note(ConflictKind::Address, taker, prefix, (owner, prefix)));
        }
        let mut eligible = entry.eligible();
        let Some(first) = eligible.next() else { continue };
        if let Some(second) = eligible.next() {
            note(ConflictKind::Shared, first, prefix, (second, prefix));
        }
        while around.pop_if(|it| !it.0.contains(&prefix)).is_some() {}
        if let Some((wider, theirs, unreported @ Some(_))) = around.last_mut()
            && let Some(other) = entry.eligible().find(|&it| !theirs.may_serve(it))
            && let Some(node) = unreported.take()
        {
            note(ConflictKind::Overlap, node, *wider, (other, prefix));
        }
        if !is_default(prefix) {
            around.push((prefix, entry, Some(first)));
        }
    }
    found
}
