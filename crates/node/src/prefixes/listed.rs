//! The guards that follow from the fleet's policy, and not from what a node has announced.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::Config;
use neap_core::{NodeId, Time};
use neap_packet::{Guards, Refusal};

use super::Prefixes;
use crate::context::Context;

impl Prefixes {
    /// As with an announced prefix, one around a peer gets no new guard, but keeps the one that it has.
    fn may_guard(&self, prefix: IpNet) -> bool {
        match self.directory.remembers(prefix) {
            true => self.filter.may_guard(prefix) || self.filter.check(prefix) == Err(Refusal::Endpoint),
            false => self.filter.may_guard(prefix) && !self.endpoints.had_one_in(prefix, &self.filter),
        }
    }

    /// Guards what the policy gives to other nodes, which may be long in announcing it.
    pub(super) fn guard_the_listed(&mut self, config: &Config) {
        self.directory.set_listed(config.listed_prefixes().filter(|&it| self.may_guard(it)).collect());
    }

    /// Guards the prefixes that revoked nodes have never announced to this one, as on a new disk. It is done once for each
    /// revocation, and not for those that were known `before`, so that `neap forget` lasts.
    pub(super) fn guard_the_revoked(&mut self, cx: &mut Context, now: Time, before: &BTreeSet<NodeId>) {
        let (Some(policy), me) = (cx.config.policy.clone(), self.me) else { return };
        for (&node, name) in policy.revoked_ids.iter().filter(|(node, _)| !before.contains(node)) {
            let Some(prefixes) = policy.revoked_prefixes.get(&node).filter(|_| node != me) else { continue };
            let mut guards = self.directory.guards(node).cloned().unwrap_or_else(|| {
                let mut guards = Guards::default();
                guards.latest.owner.name.clone_from(name);
                guards
            });
            guards.latest.prefixes.extend(prefixes.iter().filter(|&&it| self.may_guard(it)));
            self.directory.restore_guards(node, guards);
            self.read_record(cx, now, node);
        }
    }
}
