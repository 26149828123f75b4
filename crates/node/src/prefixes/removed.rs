//! A node that the policy does not list has left the fleet once it is unreachable. It is then neither shown nor missed.
//!
//! That follows from the policy in force alone, so it also holds on a node that was away while the other was removed.

use neap_core::{NodeId, Time};

use super::Prefixes;
use crate::context::Context;

/// A revoked node's networks are still wanted, so that one is missed.
fn is_unlisted(cx: &Context, node: NodeId) -> bool {
    let policy = cx.config.policy.as_ref();
    policy.is_some_and(|it| !it.nodes.contains_key(&node) && !it.revoked_ids.contains_key(&node))
}

impl Prefixes {
    pub fn has_left(&self, cx: &Context, node: NodeId) -> bool {
        self.forgotten.contains(&node) && is_unlisted(cx, node)
    }

    /// Only their guards outside the ranges stay, as nothing else keeps that traffic off the default route.
    pub(super) fn drop_those_that_left(&mut self, cx: &mut Context, now: Time) {
        let lost = self.known.all().iter().filter(|(_, known)| known.unreachable).map(|(&node, _)| node);
        let left = lost.filter(|&node| is_unlisted(cx, node) && !self.forgotten.contains(&node));
        for node in Vec::from_iter(left.filter(|node| !cx.routed.contains(node))) {
            let ranges = cx.config.sealed_ranges();
            self.directory.forget(node, |prefix| ranges.iter().any(|range| range.contains(&prefix)));
            self.forgotten.insert(node);
            self.known.end_claims(node);
            self.read_record(cx, now, node);
        }
    }
}
