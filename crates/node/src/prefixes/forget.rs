//! `neap forget`: lifts the guards of a node, or of one prefix, on this host.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::Forgotten;
use neap_api::text::Plain;
use neap_core::{NodeId, Time};
use neap_packet::Change;

use super::Prefixes;
use crate::context::Context;
use crate::host::HostView;

impl Prefixes {
    /// Takes the prefixes that are meant out of the directory, and gives them.
    pub fn forget(
        &mut self,
        cx: &mut Context,
        now: Time,
        host: &HostView,
        what: &str,
    ) -> Result<Vec<IpNet>, String> {
        let prefix = neap_config::prefix(what).ok().map(|it| it.trunc());
        let ranges = cx.config.sealed_ranges();
        let pieces = cx.config.unprotected(prefix.into_iter().collect());
        let range = pieces.iter().find_map(|piece| ranges.iter().find(|it| it.contains(piece)));
        // A withdrawn prefix has a guard of its own where the range leaves it to the host.
        let has_own_guard = |it: IpNet| self.directory.remembers(it) && host.declared.leaves(it);
        let range = range.filter(|_| !prefix.is_some_and(has_own_guard));
        let result = match (&self.nodes_called(cx, what)[..], prefix) {
            (&[node], _) => self.forget_node(cx, now, node),
            ([a, b, ..], _) => Err(format!("may be node {a} or node {b}; give an id or a prefix")),
            ([], _) if let Some(range) = range => Err(format!(
                "is sealed by the range {range}; take that out of `ranges`, or list it in this node's `protect`"
            )),
            ([], Some(prefix)) if self.directory.listed().contains(&prefix) => {
                Err("is in the policy; take it out of the inventory, or list it in this node's `protect`"
                    .into())
            }
            ([], Some(prefix)) if self.directory.is_announced(prefix) => {
                Err("still belongs to a node; see `neap routes`, and forget that".into())
            }
            ([], Some(prefix)) if self.directory.remembers(prefix) || host.guards.contains(&prefix) => {
                Ok(self.forget_prefix(cx, now, prefix))
            }
            // A former range was guarded in pieces if it lay around a network in `protect`.
            ([], _) if pieces.iter().any(|it| host.guards.contains(it)) => {
                Ok(pieces.into_iter().flat_map(|it| self.forget_prefix(cx, now, it)).collect())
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
        let (mut listed, shared): (Vec<_>, _) = kept
            .filter(|&it| !self.directory.is_served(it))
            .partition(|it| self.directory.listed().contains(it));
        let count = prefixes.len();
        tracing::info!("forgetting {}, with {count} prefixes, at the operator's request", Plain(what));
        host.change_routes(&mut cx.out, prefixes.iter().map(|&prefix| (prefix, Change::Gone)).collect());
        listed.extend(prefixes.extract_if(.., |it| self.directory.is_kept_by_range(*it)));
        Forgotten { prefixes, listed, shared }
    }

    /// The ids that an id or a name stands for.
    fn nodes_called(&self, cx: &Context, what: &str) -> Vec<NodeId> {
        let find = |same: fn(&str, &str) -> bool| -> Vec<_> {
            let is_called = |&node: &NodeId| {
                let name = self
                    .directory
                    .guards(node)
                    .map(|it| &it.name)
                    .or(cx.router.record(node).map(|it| &it.name));
                node.to_string() == what || name.is_some_and(|it| same(it, what))
            };
            // One that has left the fleet may have no guards left to lift, and that is no error.
            let left = self.forgotten.iter().copied().filter(|&node| self.has_left(cx, node));
            BTreeSet::from_iter(self.directory.guarded_nodes().chain(left))
                .into_iter()
                .filter(is_called)
                .collect()
        };
        Some(find(|a, b| a == b))
            .filter(|exact| !exact.is_empty())
            .unwrap_or_else(|| find(str::eq_ignore_ascii_case))
    }

    fn forget_prefix(&mut self, cx: &mut Context, now: Time, prefix: IpNet) -> Vec<IpNet> {
        let has_it =
            |&node: &NodeId| self.directory.guards(node).is_some_and(|it| it.all().any(|it| it == prefix));
        for node in self.directory.guarded_nodes().filter(has_it).collect::<Vec<_>>() {
            self.directory.forget(node, |it| it == prefix);
            self.known.copy_guards(cx, &mut self.directory, node);
            self.read_record(cx, now, node);
        }
        vec![prefix]
    }

    /// Returns the prefixes that the node had. What it announces while it is reachable comes back at once.
    fn forget_node(&mut self, cx: &mut Context, now: Time, node: NodeId) -> Result<Vec<IpNet>, String> {
        let guards = self.directory.guards(node).cloned().unwrap_or_default();
        self.directory.forget(node, |_| true);
        if !cx.routed.contains(&node) {
            self.forgotten.insert(node);
            self.known.end_claims(node);
        }
        self.read_record(cx, now, node);
        match cx.routed.contains(&node) && self.directory.guards(node) == Some(&guards) {
            true => Err("is reachable; change its configuration, or refuse a prefix with `protect`".into()),
            false => Ok(BTreeSet::from_iter(guards.all()).into_iter().collect()),
        }
    }
}
