//! Other nodes' prefixes: which are accepted, which of them conflict, and forgetting those of a node that is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::{self, Answer, Forgotten};
use neap_api::text::{self, Plain};
use neap_core::{NodeId, Record, Time};
use neap_packet::{Change, Conflict, ConflictKind, Owner, Recollection, Refusal, is_default};

use super::Node;
use super::event_log::node_name;
use crate::kernel::Shared;
use crate::state::KnownNode;

/// So many conflicts are listed, the gravest first. All are counted.
const LISTED: usize = 100;

#[derive(Default)]
pub struct Conflicts {
    /// A record has changed since they were looked for.
    stale: bool,
    present: Vec<Conflict>,
    /// What nodes announce against `may_announce`.
    forbidden: BTreeMap<NodeId, Forbidden>,
    /// Since the start. A shared prefix does not count.
    pub total: u64,
    /// As the kernel thread was last told.
    shared: Option<Shared>,
}

/// It is a conflict only while its node is reachable. The record of one that has left the fleet lasts for a while.
#[derive(Default)]
struct Forbidden {
    prefixes: BTreeSet<IpNet>,
    /// Those of them that have yet to be logged and counted.
    untold: BTreeSet<IpNet>,
}

impl Conflicts {
    pub fn invalidate(&mut self) {
        self.stale = true;
    }
}

fn key(conflict: &Conflict) -> (ConflictKind, NodeId, IpNet) {
    (conflict.kind, conflict.node, conflict.prefix)
}

impl Node {
    /// Makes this the node's own record, with the mark of a drain.
    pub(super) fn announce(&mut self, now: Time, mut record: Record) {
        if let Some(roles) = &mut record.roles {
            (roles.drained, roles.stopping) =
                (self.is_drained() || self.leaving, self.leaving && !self.is_drained());
        }
        if self.router.record(self.config.id) != Some(&record) {
            self.directory.set_own_record(now, &record);
            self.conflicts.invalidate();
            self.router.set_record(now, record);
        }
    }

    pub(super) fn announce_drain(&mut self, now: Time) {
        self.announce(now, self.router.record(self.config.id).cloned().unwrap_or_default());
    }

    pub(super) fn read_record(&mut self, now: Time, node: NodeId) {
        let before = self.conflicts.forbidden.remove(&node).unwrap_or_default();
        let record = self.router.record(node).filter(|_| !self.forgotten.contains(&node));
        if record.is_some() {
            self.recalled.remove(&node);
        }
        let known = self.recalled.contains_key(&node).then(|| self.known_node(node)).flatten();
        let held = self.directory.guards(node).into_iter().flat_map(|it| it.prefixes());
        let contested = record.into_iter().flat_map(|it| &it.prefixes).map(IpNet::trunc).chain(held);
        let contested: BTreeMap<_, _> = contested
            .filter(|&prefix| self.filter.check(prefix) == Err(Refusal::Endpoint))
            .map(|prefix| (prefix, self.is_needed_outside(prefix)))
            .collect();
        match contested.is_empty() {
            true => self.endpoints.contested.remove(&node),
            false => self.endpoints.contested.insert(node),
        };
        let check = |prefix| match contested.get(&prefix) {
            Some(false) => self.filter.check_origin(node, prefix),
            _ => self.filter.check_from(node, prefix),
        };
        let announced: BTreeSet<_> = record.iter().flat_map(|it| &it.prefixes).map(IpNet::trunc).collect();
        let mut forbidden = BTreeSet::new();
        let check = |prefix| {
            check(prefix).inspect_err(|&why| match why {
                _ if !announced.contains(&prefix) => {}
                Refusal::Origin => _ = forbidden.insert(prefix),
                _ => {
                    let name = node_name(&self.router, node);
                    self.log.refusal(now, format_args!("refusing {prefix} from {name}: {why}"));
                }
            })
        };
        match &known {
            Some(KnownNode { prefixes, addresses, suspended, unreachable, .. }) => {
                let known = Recollection { prefixes, addresses, suspended, was_reachable: !unreachable };
                self.directory.recall(node, known, check);
            }
            None => self.directory.set_checked_record(node, record, check),
        }
        if !forbidden.is_empty() {
            let untold = &forbidden - &(&before.prefixes - &before.untold);
            self.conflicts.forbidden.insert(node, Forbidden { prefixes: forbidden, untold });
        }
        self.conflicts.stale = true;
        self.remember_guards(node);
    }

    /// The id and name of a node that has a guard for the address, and whose id another node has taken.
    pub(super) fn former_owner(&self, address: IpAddr) -> Option<(NodeId, &str)> {
        self.directory.guarded_nodes().find_map(|node| {
            let mut former = self.directory.guards(node)?.former.iter();
            Some((
                node,
                former.find(|it| it.prefixes.iter().any(|it| it.contains(&address)))?.owner.name.as_str(),
            ))
        })
    }

    /// Whether a tunnel's datagrams to the address would go into the overlay. They pass an exit node's route by.
    pub(super) fn would_nest(&self, address: IpAddr) -> bool {
        let server = self.directory.table().lookup(address).filter(|&node| node != self.config.id);
        let mut prefixes = server.into_iter().flat_map(|node| self.directory.prefixes(node));
        prefixes.any(|&it| it.contains(&address) && !is_default(it)) && !self.filter.is_attached(address)
    }

    pub(super) fn review_conflicts(&mut self, now: Time) {
        for (&node, forbidden) in self.conflicts.forbidden.iter_mut().filter(|it| self.routed.contains(it.0))
        {
            for prefix in std::mem::take(&mut forbidden.untold) {
                let name = node_name(&self.router, node);
                self.log.refusal(now, format_args!("refusing {prefix} from {name}: {}", Refusal::Origin));
                self.conflicts.total += 1;
            }
        }
        if !std::mem::take(&mut self.conflicts.stale) {
            return;
        }
        let mut found = self.directory.conflicts();
        let is_heard =
            |it: &Conflict| !self.directory.is_unheard(it.node) && !self.directory.is_unheard(it.other.0);
        found.retain(|it| {
            it.kind == ConflictKind::Address && !self.directory.is_unheard(it.node) || is_heard(it)
        });
        found.sort_unstable_by_key(key);
        let before = std::mem::replace(&mut self.conflicts.present, found);
        for conflict in
            self.conflicts.present.iter().filter(|it| before.binary_search_by_key(&key(it), key).is_err())
        {
            let line = text::conflict(conflict, |node| node_name(&self.router, node));
            self.log.conflict(now, conflict.kind, &line);
            self.conflicts.total += u64::from(conflict.kind != ConflictKind::Shared);
        }
        let own = self.config.addresses.iter().map(IpNet::addr);
        let addresses = own.filter(|&address| self.directory.is_shared(address.into())).collect();
        let claimed = self.directory.claimed_by_others().filter(|&it| !is_default(it));
        let shared: Shared = (addresses, claimed.collect());
        if self.conflicts.shared.replace(shared.clone()).as_ref() != Some(&shared) {
            self.kernel.set_shared(shared);
        }
    }

    pub(super) fn conflicts(&self) -> control::Conflicts {
        let Conflicts { present, forbidden, .. } = &self.conflicts;
        let (grave, shared) = present.split_at(present.partition_point(|it| it.kind != ConflictKind::Shared));
        let name = |node| node_name(&self.router, node);
        let forbidden = forbidden.iter().filter(|it| self.routed.contains(it.0));
        let refused = forbidden
            .clone()
            .flat_map(|(&node, it)| it.prefixes.iter().map(move |prefix| (node, prefix)))
            .map(|(node, prefix)| format!("{} announces {prefix}, but {}", name(node), Refusal::Origin));
        let listed = refused.chain(grave.iter().map(|it| text::conflict(it, name))).take(LISTED).collect();
        let overlaps = grave.iter().filter(|it| it.kind == ConflictKind::Overlap).count();
        control::Conflicts {
            refused: forbidden.map(|(_, it)| it.prefixes.len()).sum::<usize>() + grave.len() - overlaps,
            overlaps,
            shared: shared.len(),
            listed,
        }
    }

    /// Lifts the guards of a node, or of one prefix, on this host. What this node's own table has lost, it withdraws.
    pub(super) fn forget(&mut self, now: Time, what: &str) -> Answer {
        let prefix = neap_config::prefix(what).ok().map(|it| it.trunc());
        let (lost, long_lost) =
            self.kernel.store.with(|state| (state.host.lost.clone(), state.host.long_lost));
        let is_me = what == self.config.name || what == self.config.id.to_string();
        let result = match (&self.nodes_called(what)[..], prefix) {
            ([(node, name)], _) => self.forget_node(now, *node, name.as_deref()),
            ([(a, _), (b, _), ..], _) => Err(format!("may be node {a} or node {b}; give an id or a prefix")),
            ([], _) if is_me && (!lost.is_empty() || long_lost != [0; 32]) => {
                self.kernel.forget_lost(None);
                Ok(lost.into_iter().collect())
            }
            ([], Some(prefix)) if lost.contains(&prefix) => {
                self.kernel.forget_lost(Some(prefix));
                Ok(vec![prefix])
            }
            ([], Some(prefix)) if self.directory.knows(prefix) => {
                Err("still belongs to a node; see `neap routes`, and forget that".into())
            }
            ([], Some(prefix)) if self.is_guarded(prefix) => Ok(self.forget_prefix(now, prefix)),
            ([], _) => Err("is no other node that this one remembers, nor a guarded prefix; give one that \
                            `ip route show proto 78 type unreachable` lists"
                .into()),
        };
        match result {
            Ok(mut prefixes) => {
                prefixes.iter().for_each(|&prefix| self.directory.disinherit(prefix));
                self.conflicts.invalidate();
                // The directory's last word on them must not come after ours.
                self.prefixes_published = Time(0);
                self.publish(now);
                prefixes.retain(|&prefix| !self.directory.remembers(prefix));
                tracing::info!(
                    "forgetting {}, with {} prefixes, at the operator's request",
                    Plain(what),
                    prefixes.len()
                );
                self.kernel.change_routes(prefixes.iter().map(|&prefix| (prefix, Change::Gone)).collect());
                Answer::Forgotten(Forgotten { prefixes })
            }
            Err(problem) => Answer::refused(format_args!("`{}` {problem}", Plain(what))),
        }
    }

    fn is_guarded(&self, prefix: IpNet) -> bool {
        self.directory.remembers(prefix) || self.kernel.store.with(|state| state.guards.contains(&prefix))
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

    fn forget_prefix(&mut self, now: Time, prefix: IpNet) -> Vec<IpNet> {
        let has_it = |&node: &NodeId| {
            self.directory.guards(node).is_some_and(|it| it.prefixes().any(|it| it == prefix))
        };
        for node in self.directory.guarded_nodes().filter(has_it).collect::<Vec<_>>() {
            self.directory.forget(node, |_, it| it == prefix);
            self.remember_guards(node);
            self.read_record(now, node);
        }
        vec![prefix]
    }

    /// Returns the prefixes that the node had. What it announces while it is reachable comes back at once.
    fn forget_node(&mut self, now: Time, node: NodeId, name: Option<&str>) -> Result<Vec<IpNet>, String> {
        let guards = self.directory.guards(node).cloned().unwrap_or_default();
        let is_meant = |owner: &Owner| name.is_none_or(|name| owner.name == name);
        let is_latest = is_meant(&guards.latest.owner);
        let mut meant = BTreeSet::new();
        self.directory.forget(node, |owner, prefix| {
            let is_theirs = owner.map_or(is_latest, is_meant);
            meant.extend(is_theirs.then_some(prefix));
            is_theirs
        });
        if is_latest && !self.routed.contains(&node) {
            self.forgotten.insert(node);
            self.recalled.remove(&node);
        }
        self.read_record(now, node);
        match self.routed.contains(&node) && self.directory.guards(node) == Some(&guards) {
            true => Err("is reachable; change its configuration, or refuse a prefix with `protect`".into()),
            false => Ok(meant.into_iter().collect()),
        }
    }
}
