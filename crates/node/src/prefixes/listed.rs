//! The guards that follow from the fleet's policy, and not from what a node has announced.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::{NodeId, Time};
use neap_packet::{Guards, Refusal};

use super::Prefixes;
use crate::context::Context;
use crate::saved::Update;

impl Prefixes {
    /// As with an announced prefix, one around a peer gets no new guard, but keeps the one that it has.
    fn may_guard(&self, prefix: IpNet) -> bool {
        self.filter.may_guard(prefix)
            || self.directory.remembers(prefix) && self.filter.check(prefix) == Err(Refusal::Endpoint)
    }

    /// Brings the guards in line with the policy in force, however that came to be.
    pub(super) fn guard_by_policy(&mut self, cx: &mut Context, now: Time) {
        self.guard_the_revoked(cx, now);
        // What the policy gives to other nodes may be long in being announced.
        let listed = cx.config.listed_prefixes().filter(|&it| self.may_guard(it)).collect();
        self.directory.set_listed(listed);
        self.must_list = false;
    }

    /// Guards the prefixes that revoked nodes have never announced to this one, as on a new or a restored disk.
    fn guard_the_revoked(&mut self, cx: &mut Context, now: Time) {
        let (Some(policy), me) = (cx.config.policy.clone(), self.me) else { return };
        for (&node, name) in policy.revoked_ids.iter().filter(|(node, _)| **node != me) {
            let new = || Guards { name: name.clone(), ..Guards::default() };
            let mut guards = self.directory.guards(node).cloned().unwrap_or_else(new);
            let (had, prefixes) = (guards.prefixes.len(), policy.prefixes_of(node));
            let is_wanted = |&it: &IpNet| self.may_guard(it) && !self.unguarded.contains(&(node.0, it));
            guards.prefixes.extend(prefixes.filter(is_wanted));
            if guards.prefixes.len() > had {
                self.directory.restore_guards(node, guards);
                self.read_record(cx, now, node);
            }
        }
        // A node that is revoked a second time is guarded again.
        if self.unguarded.extract_if(.., |it| policy.nodes.contains_key(&NodeId(it.0))).count() > 0 {
            cx.out.update(Update::Unguarded(self.unguarded.clone()));
        }
    }

    /// Keeps the policy from guarding a revoked node's prefix that the operator has had forgotten.
    pub(super) fn unlist(&mut self, cx: &mut Context, forgotten: &BTreeSet<IpNet>) {
        let Some(policy) = &cx.config.policy else { return };
        for (node, prefixes) in &policy.revoked_prefixes {
            let kept = BTreeSet::from_iter(self.directory.guards(*node).into_iter().flat_map(Guards::all));
            let lifted = prefixes.iter().filter(|it| forgotten.contains(it) && !kept.contains(it));
            self.unguarded.extend(lifted.map(|&it| (node.0, it)));
        }
        cx.out.update(Update::Unguarded(self.unguarded.clone()));
    }
}
