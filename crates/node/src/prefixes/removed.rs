//! A node that the policy does not list has left the fleet once it is unreachable. It is then neither shown nor missed.
//!
//! That follows from the policy in force alone, so it also holds on a node that was away while the other was removed.

use std::collections::BTreeSet;

use neap_core::{NodeId, Time};
use neap_packet::Guards;

use super::Prefixes;
use crate::context::Context;

/// A revoked node's networks are still wanted, so that one is missed. So is a pool's member, until it has left or is gone.
fn is_unlisted(cx: &Context, node: NodeId) -> bool {
    let policy = cx.config.policy.as_ref();
    policy.is_some_and(|it| !it.nodes.contains_key(&node) && !it.revoked_ids.contains_key(&node))
        && !cx.roll.as_ref().is_some_and(|it| it.is_present(node))
}

impl Prefixes {
    pub fn has_left(&self, cx: &Context, node: NodeId) -> bool {
        self.forgotten.contains(&node) && is_unlisted(cx, node)
    }

    /// A member is dropped as soon as it has left, even while it still has a route. So the host sends it nothing that its stop would
    /// lose. Nor does a new holder of its id inherit its guards.
    pub(super) fn follow_holder(&mut self, cx: &Context, node: NodeId) {
        let name = cx.trusted_record(node).map(|it| &it.name).filter(|_| cx.pool_of(node).is_some());
        let is_new = name.zip(self.directory.guards(node)).is_some_and(|(name, guards)| *name != guards.name);
        if cx.is_vacant(node) || is_new {
            self.lift_guards_in_ranges(node);
            self.known.end_claims(node);
        }
        if cx.is_vacant(node) {
            self.forgotten.insert(node);
        } else if name.is_some() && cx.routed.contains(&node) {
            self.forgotten.remove(&node);
        }
    }

    fn lift_guards_in_ranges(&mut self, node: NodeId) {
        let guards = self.directory.guards(node).into_iter().flat_map(Guards::all);
        let needless = BTreeSet::from_iter(guards.filter(|&it| self.directory.is_kept_by_range(it)));
        self.directory.forget(node, |prefix| needless.contains(&prefix));
    }

    /// Only their guards outside the ranges stay, as nothing else keeps that traffic off the default route.
    pub(super) fn drop_those_that_left(&mut self, cx: &mut Context, now: Time) {
        let lost = self.known.all().iter().filter(|(_, known)| known.unreachable).map(|(&node, _)| node);
        let left = lost.filter(|&node| is_unlisted(cx, node) && !self.forgotten.contains(&node));
        for node in Vec::from_iter(left.filter(|node| !cx.routed.contains(node))) {
            self.lift_guards_in_ranges(node);
            self.forgotten.insert(node);
            self.known.end_claims(node);
            self.read_record(cx, now, node);
        }
    }
}
