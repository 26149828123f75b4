//! Addresses that several nodes announce, and that a failover tool puts on one of their hosts at a time.
//!
//! A host that has never had a way to an address may still translate it, so its node announces it, as [wayless](Record::wayless).
//! But it leaves the address out while a reachable node announces it whose host has it, or has a route to it.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::{NodeId, Record, Time};

use super::Prefixes;
use crate::context::Context;

impl Prefixes {
    /// This node's record with all that it would announce by itself.
    pub fn offered(&self) -> &Record {
        &self.offered
    }

    /// Makes this the node's own record.
    pub fn announce(&mut self, cx: &mut Context, now: Time, record: Record) {
        self.offered = record;
        self.publish_record(cx, now);
    }

    /// Call it when other nodes' records or routes may have changed.
    pub(super) fn review_wayless(&mut self, cx: &mut Context, now: Time) {
        if !self.offered.wayless().is_empty() {
            self.publish_record(cx, now);
        }
    }

    fn publish_record(&mut self, cx: &mut Context, now: Time) {
        let mut record = self.offered.clone();
        let holds = |node: NodeId, address: IpNet| {
            // A claim to another node's own address is a conflict, which that node must get to see.
            let has_route = |it: &Record| {
                let mut networks =
                    it.prefixes.iter().skip(it.roles.map_or(0, |roles| roles.addresses.into()));
                networks.any(|it| *it == address) && !it.routeless().contains(&address)
            };
            node != self.me
                && self.filter.check_origin(node, address).is_ok()
                && cx.routed.contains(&node)
                && cx.router.record(node).is_some_and(has_route)
        };
        let is_held = |&address: &IpNet| self.directory.claimants(address).any(|node| holds(node, address));
        let held = BTreeSet::from_iter(
            record
                .wayless()
                .iter()
                .copied()
                .filter(|it| it.prefix_len() == it.max_prefix_len() && is_held(it)),
        );
        if let Some(roles) = record.roles.as_mut().filter(|_| !held.is_empty()) {
            record.prefixes.retain(|it| !held.contains(it));
            roles.wayless -= held.len() as u16;
            if !std::mem::replace(&mut roles.suspended, true) || roles.lost.is_some() {
                roles.lost.get_or_insert_default().extend(held);
            }
        }
        if cx.router.record(self.me) != Some(&record) {
            self.directory.set_own_record(now, &record);
            self.conflicts.invalidate();
            cx.router.set_record(now, record);
        }
    }
}
