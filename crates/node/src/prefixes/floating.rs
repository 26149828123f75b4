//! Addresses that several nodes announce, and that a failover tool puts on one of their hosts at a time.
//!
//! A host that lacks such an address may still translate it, or forward to it on its LAN, so its node announces it. But a
//! standby looks just the same. So a node leaves the address out while a reachable node has a better [`Claim`] to it.

use std::collections::BTreeMap;

use ipnet::IpNet;
use neap_core::{NodeId, Record, Time};

use super::Prefixes;
use crate::context::Context;
use crate::restart::Restarts;

/// Why a node announces a single address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// Its host has no way there, but may translate it.
    Routeless,
    /// Its host has a route there, or has the address outside any of its networks, as for anycast.
    Routed,
    /// Its host has the address, in a network in which a standby may be too.
    Held,
}

impl Claim {
    /// A node's own address is no such claim. Announcing that is a conflict, which its node must get to see.
    fn of(record: &Record, address: IpNet) -> Option<Self> {
        let mut networks =
            record.prefixes.iter().skip(record.roles.map_or(0, |roles| roles.addresses.into()));
        networks.any(|it| *it == address).then(|| match () {
            () if record.routeless().contains(&address) => Self::Routeless,
            () if record.floating().contains(&address) => Self::Held,
            () => Self::Routed,
        })
    }
}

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

    pub(super) fn set_floating(&mut self, cx: &mut Context, now: Time, floating: &BTreeMap<IpNet, bool>) {
        if *floating != self.floating {
            self.floating.clone_from(floating);
            self.publish_record(cx, now);
        }
    }

    /// Call it when other nodes' records or routes may have changed.
    pub(super) fn review_floating(&mut self, cx: &mut Context, now: Time, restarts: &Restarts) {
        if !self.offered.wayless().is_empty() || !self.floating.is_empty() {
            let addresses = self.offered.wayless().iter().chain(self.floating.keys());
            let rivals = addresses.flat_map(|&it| self.directory.claimants(it));
            self.restarting_holders = rivals.filter(|&it| restarts.awaits(it)).collect();
            self.publish_record(cx, now);
        }
    }

    /// The best claim that another node has to the address, if that node is reachable or restarting, and may announce it.
    fn best_claim(&self, cx: &Context, address: IpNet) -> Option<Claim> {
        let counts = |&node: &NodeId| {
            node != self.me
                && self.filter.check_origin(node, address).is_ok()
                && (cx.routed.contains(&node) || self.restarting_holders.contains(&node))
        };
        let rivals = self.directory.claimants(address).filter(counts);
        rivals.filter_map(|node| Claim::of(cx.router.record(node)?, address)).max()
    }

    fn publish_record(&mut self, cx: &mut Context, now: Time) {
        let mut record = self.offered.clone();
        // A host that has answered from an address translates it, and goes on doing so.
        let wayless = record.wayless().iter().filter(|it| it.prefix_len() == it.max_prefix_len());
        let indirect = self.floating.iter().filter(|it| !it.1).map(|it| it.0);
        let indirect = indirect.filter(|&&it| Claim::of(&record, it) == Some(Claim::Routed));
        let own = wayless.map(|&it| (it, Claim::Routeless)).chain(indirect.map(|&it| (it, Claim::Routed)));
        let yielded = BTreeMap::from_iter(own.filter(|&(it, claim)| self.best_claim(cx, it) > Some(claim)));
        if let Some(roles) = record.roles.as_mut().filter(|_| !yielded.is_empty()) {
            record.prefixes.retain(|it| !yielded.contains_key(it));
            roles.wayless -= yielded.values().filter(|it| **it == Claim::Routeless).count() as u16;
            if !std::mem::replace(&mut roles.suspended, true) || roles.lost.is_some() {
                roles.lost.get_or_insert_default().extend(yielded.into_keys());
            }
        }
        record.set_floating(|it| self.floating.get(it) == Some(&true));
        if cx.router.record(self.me) != Some(&record) {
            self.directory.set_own_record(now, &record);
            self.conflicts.invalidate();
            cx.router.set_record(now, record);
        }
    }
}
