//! `neap forget`: lifts the guards of a node, or of one prefix, on this host.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::Forgotten;
use neap_api::text::Plain;
use neap_config::policy::Policy;
use neap_core::{NodeId, Time};
use neap_packet::{Change, Owner, is_default};

use super::Prefixes;
use crate::context::Context;
use crate::host::HostView;
use crate::interface::HostRequest;

impl Prefixes {
    /// Takes the prefixes that are meant out of the directory, and gives them. What this node's own table has lost, it
    /// withdraws.
    pub fn forget(
        &mut self,
        cx: &mut Context,
        now: Time,
        host: &HostView,
        what: &str,
    ) -> Result<Vec<IpNet>, String> {
        let prefix = neap_config::prefix(what).ok().map(|it| it.trunc());
        let is_me = what == cx.config.name || what == cx.config.id.to_string();
        let result = match (&self.nodes_called(what)[..], prefix) {
            ([(node, name)], _) => self.forget_node(cx, now, *node, name.as_deref()),
            ([(a, _), (b, _), ..], _) => Err(format!("may be node {a} or node {b}; give an id or a prefix")),
            ([], _) if is_me && (!host.lost.is_empty() || host.has_unlisted_losses) => {
                cx.out.ask_host(HostRequest::ForgetLost(None));
                Ok(host.lost.iter().copied().collect())
            }
            ([], Some(prefix)) if host.lost.contains(&prefix) => {
                cx.out.ask_host(HostRequest::ForgetLost(Some(prefix)));
                Ok(vec![prefix])
            }
            ([], Some(prefix)) if self.directory.listed().contains(&prefix) && !is_default(prefix) => {
                Err("is in the policy; take it out of the inventory, or list it in this node's `protect`"
                    .into())
            }
            ([], Some(prefix)) if self.directory.knows(prefix) => {
                Err("still belongs to a node; see `neap routes`, and forget that".into())
            }
            ([], Some(prefix)) if self.directory.remembers(prefix) || host.guards.contains(&prefix) => {
                Ok(self.forget_prefix(cx, now, prefix))
            }
            ([], _) => Err("is no other node that this one remembers, nor a guarded prefix; give one that \
                            `ip route show proto 78 type unreachable` lists"
                .into()),
        };
        let prefixes = result.map_err(|problem| format!("`{}` {problem}", Plain(what)))?;
        prefixes.iter().for_each(|&prefix| self.directory.disinherit(prefix));
        self.unlist(cx, &prefixes.iter().copied().collect());
        self.conflicts.invalidate();
        self.hurry();
        Ok(prefixes)
    }

    /// Has the host lift the guards of what was [forgotten](Self::forget). A refresh must come between the two, or the
    /// directory's last word on these prefixes would come after this one.
    pub fn lift_guards(
        &self,
        cx: &mut Context,
        host: &mut HostView,
        what: &str,
        mut prefixes: Vec<IpNet>,
    ) -> Forgotten {
        let kept = prefixes.extract_if(.., |prefix| self.directory.remembers(*prefix));
        let (listed, shared) = kept
            .filter(|&it| !self.directory.is_served(it))
            .partition(|it| self.directory.listed().contains(it) && !is_default(*it));
        let count = prefixes.len();
        tracing::info!("forgetting {}, with {count} prefixes, at the operator's request", Plain(what));
        host.change_routes(&mut cx.out, prefixes.iter().map(|&prefix| (prefix, Change::Gone)).collect());
        Forgotten { prefixes, listed, shared }
    }

    /// Lifts the guards of the networks that a new policy takes from unreachable nodes, as those would by withdrawing them.
    /// Such a network may be the very reason why its node is unreachable, if it lies around a tunnel's endpoint.
    /// A default route never is, so only the operator lifts a lost exit's guard.
    pub fn forget_taken_networks(&mut self, cx: &mut Context, now: Time, old: &Policy, new: &Policy) {
        self.taken.retain(|&(node, network)| !new.origins.allow(node, network));
        let me = self.me;
        let stays = |node: &NodeId| *node != me && new.nodes.contains_key(node);
        for (&node, member) in old.nodes.iter().filter(|(node, _)| old != new && stays(node)) {
            let is_taken = |&network: &IpNet| !cx.routed.contains(&node) && !new.origins.allow(node, network);
            let taken: BTreeSet<_> =
                member.networks().filter(|&it| !is_default(it)).filter(is_taken).collect();
            if taken.is_empty() {
                continue;
            }
            self.taken.extend(taken.iter().map(|&network| (node, network)));
            self.read_record(cx, now, node);
            taken.into_iter().for_each(|prefix| self.directory.disinherit(prefix));
        }
    }

    /// The ids that an id or a name stands for. A name stands for only one of the nodes that have had an id, so each id
    /// comes with that name as it is spelt.
    fn nodes_called(&self, what: &str) -> Vec<(NodeId, Option<String>)> {
        let find = |same: fn(&str, &str) -> bool| -> Vec<_> {
            let called = |node: NodeId| {
                let guards = self.directory.guards(node)?;
                let mut names = [&guards.latest].into_iter().chain(&guards.former).map(|it| &it.owner.name);
                match node.to_string() == what {
                    true => Some((node, None)),
                    false => Some((node, Some(names.find(|name| same(name, what))?.clone()))),
                }
            };
            self.directory.guarded_nodes().filter_map(called).collect()
        };
        Some(find(|a, b| a == b))
            .filter(|exact| !exact.is_empty())
            .unwrap_or_else(|| find(str::eq_ignore_ascii_case))
    }

    fn forget_prefix(&mut self, cx: &mut Context, now: Time, prefix: IpNet) -> Vec<IpNet> {
        let has_it = |&node: &NodeId| {
            self.directory.guards(node).is_some_and(|it| it.prefixes().any(|it| it == prefix))
        };
        for node in self.directory.guarded_nodes().filter(has_it).collect::<Vec<_>>() {
            self.directory.forget(node, |_, it| it == prefix);
            self.known.copy_guards(cx, &mut self.directory, node);
            self.read_record(cx, now, node);
        }
        vec![prefix]
    }

    /// Returns the prefixes that the node had. What it announces while it is reachable comes back at once.
    fn forget_node(
        &mut self,
        cx: &mut Context,
        now: Time,
        node: NodeId,
        name: Option<&str>,
    ) -> Result<Vec<IpNet>, String> {
        let guards = self.directory.guards(node).cloned().unwrap_or_default();
        let is_meant = |owner: &Owner| name.is_none_or(|name| owner.name == name);
        let is_latest = is_meant(&guards.latest.owner);
        let mut meant = BTreeSet::new();
        self.directory.forget(node, |owner, prefix| {
            let is_theirs = owner.map_or(is_latest, is_meant);
            meant.extend(is_theirs.then_some(prefix));
            is_theirs
        });
        if is_latest && !cx.routed.contains(&node) {
            self.forgotten.insert(node);
            self.known.end_claims(node);
        }
        self.read_record(cx, now, node);
        match cx.routed.contains(&node) && self.directory.guards(node) == Some(&guards) {
            true => Err("is reachable; change its configuration, or refuse a prefix with `protect`".into()),
            false => Ok(meant.into_iter().collect()),
        }
    }
}
