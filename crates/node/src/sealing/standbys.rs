//! Finds the nodes that would take over from a gateway, an exit or an anycast node, so that their keys can be ready.
//!
//! Packets for a node without a key wait a round trip, in a room that a fast flow fills sooner than that.

use std::collections::BTreeSet;

use neap_core::NodeId;
use neap_packet::Directory;

use crate::context::Context;

/// So many of a node's shared prefixes are looked at. Most nodes share them all with the same others.
const MOST_PREFIXES: usize = 16;
/// The choice among announcers goes by more than their metrics, so the nearest alone might not be it.
const NEAREST: usize = 2;

pub fn of(cx: &Context, directory: &Directory, node: NodeId) -> BTreeSet<NodeId> {
    let shared = directory.prefixes(node).iter().filter(|&&it| directory.is_shared(it)).take(MOST_PREFIXES);
    let nearest = |&prefix: &_| {
        let could_serve =
            |&it: &NodeId| it != node && cx.routed.contains(&it) && directory.may_serve(it, prefix);
        let mut others = Vec::from_iter(directory.claimants(prefix).filter(could_serve));
        others.sort_by_key(|&it| (cx.is_known_drained(it), cx.router.metric(it)));
        others.into_iter().take(NEAREST)
    };
    shared.flat_map(nearest).collect()
}
