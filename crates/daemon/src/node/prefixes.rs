//! Other nodes' prefixes: which are accepted, which of them conflict, and forgetting those of a node that is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::{self, Answer, Forgotten};
use neap_api::text::{self, Plain};
use neap_core::{NodeId, Record, Time};
use neap_packet::{Change, Conflict, ConflictKind, Recollection, Refusal, is_default};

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
            let long_lost = self.shared_with_absent_nodes();
            self.directory.set_own_record(now, &record);
            for prefix in long_lost {
                if !self.directory.knows(prefix) {
                    self.directory.inherit(now, prefix, false);
                }
            }
            self.conflicts.invalidate();
            self.router.set_record(now, record);
        }
    }

    /// This node's prefixes that a node has too whose claims have ended. They stay the overlay's without this one.
    fn shared_with_absent_nodes(&self) -> Vec<IpNet> {
        let absent = self.prefixes_of_absent_nodes();
        let own = self.directory.prefixes(self.config.id).iter().copied();
        own.filter(|&it| absent.contains(&it) && self.filter.check(it).is_ok()).collect()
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
        // What a node that returns has withdrawn meanwhile shows only beside what it had.
        let needs_memory =
            self.recalled.contains_key(&node) || record.is_some() && !self.directory.has_record(node);
        let known = needs_memory.then(|| self.known_node(node)).flatten();
        let lists = [record.map(|it| &it.prefixes), known.as_ref().map(|it| &it.prefixes)];
        let held = self.directory.prefixes(node).iter().chain(self.directory.withheld(node));
        let contested = lists.into_iter().flatten().flatten().chain(held).map(IpNet::trunc);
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
        if let Some(KnownNode { prefixes, addresses, suspended, unreachable, .. }) = &known {
            let known = Recollection { prefixes, addresses, suspended, was_reachable: !unreachable };
            self.directory.recall(node, known, check);
        }
        let mut forbidden = BTreeSet::new();
        let check = |prefix| {
            check(prefix).inspect_err(|&why| match why {
                Refusal::Origin => _ = forbidden.insert(prefix),
                _ => {
                    let name = node_name(&self.router, node);
                    self.log.refusal(now, format_args!("refusing {prefix} from {name}: {why}"));
                }
            })
        };
        if record.is_some() || known.is_none() {
            self.directory.set_checked_record(node, record, check);
        }
        if !forbidden.is_empty() {
            let untold = &forbidden - &(&before.prefixes - &before.untold);
            self.conflicts.forbidden.insert(node, Forbidden { prefixes: forbidden, untold });
        }
        self.conflicts.stale = true;
        if let Some(record) = record {
            self.has_new_prefixes |= self.remember_record(node, record);
        }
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
        let mut is_ours = false;
        for conflict in
            self.conflicts.present.iter().filter(|it| before.binary_search_by_key(&key(it), key).is_err())
        {
            let line = text::conflict(conflict, |node| node_name(&self.router, node));
            self.log.conflict(now, conflict.kind, &line);
            self.conflicts.total += u64::from(conflict.kind != ConflictKind::Shared);
            is_ours |= conflict.kind == ConflictKind::Address && conflict.other.0 == self.config.id;
        }
        if is_ours {
            // Some nodes may have our record from a relay that dropped its roles.
            self.router.reissue_record(now);
        }
        let own = self.config.addresses.iter().map(IpNet::addr);
        let addresses = own.filter(|&address| self.directory.is_shared(address.into())).collect();
        let claimed =
            BTreeSet::from_iter(self.directory.claimed_by_others().chain(self.shared_with_absent_nodes()));
        let shared: Shared = (addresses, claimed.into_iter().filter(|&it| !is_default(it)).collect());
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

    /// Lifts the guards of a node, or of one prefix, on this host.
    pub(super) fn forget(&mut self, now: Time, what: &str) -> Answer {
        let nodes: Vec<_> = self.kernel.store.with(|state| {
            let named = |same: fn(&str, &str) -> bool| -> Vec<_> {
                let found = state.nodes.iter().filter(|(id, node)| *id == what || same(&node.name, what));
                found
                    .filter_map(|(id, node)| Some((NodeId(id.parse().ok()?), node.prefixes.clone())))
                    .collect()
            };
            Some(named(|a, b| a == b))
                .filter(|exact| !exact.is_empty())
                .unwrap_or_else(|| named(str::eq_ignore_ascii_case))
        });
        let result = match (&nodes[..], neap_config::prefix(what)) {
            ([(node, prefixes)], _) => self.forget_node(now, *node, prefixes),
            ([(a, _), (b, _), ..], _) => Err(format!("may be node {a} or node {b}; give an id or a prefix")),
            ([], Ok(prefix)) if self.directory.knows(prefix.trunc()) => {
                Err("still belongs to a node; see `neap routes`, and forget that".into())
            }
            ([], Ok(prefix)) if self.kernel.store.with(|state| state.guards.contains(&prefix.trunc())) => {
                Ok(self.forget_prefix(now, prefix.trunc()))
            }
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

    fn forget_prefix(&mut self, now: Time, prefix: IpNet) -> Vec<IpNet> {
        self.kernel
            .store
            .with(|state| state.nodes.values_mut().for_each(|known| known.retain(|&it| it != prefix)));
        self.recalled.clone().into_keys().for_each(|node| self.read_record(now, node));
        vec![prefix]
    }

    fn forget_node(&mut self, now: Time, node: NodeId, prefixes: &[IpNet]) -> Result<Vec<IpNet>, String> {
        if !self.routed.contains(&node) {
            self.forgotten.insert(node);
            self.recalled.remove(&node);
            self.kernel.store.with(|state| state.nodes.remove(&node.to_string()));
        } else if self.directory.suspended(node).is_empty()
            && !self.directory.withheld(node).iter().any(|&it| is_default(it))
        {
            return Err("is reachable; change its configuration, or refuse a prefix with `protect`".into());
        }
        // The directory does not know of a standby that has been away for long, whose guards must stay.
        let absent = self.prefixes_of_absent_nodes();
        let (kept, lifted) = prefixes.iter().partition(|it| absent.contains(it));
        self.directory.set_record(node, Some(&Record { prefixes: kept, ..Record::default() }), |_| true);
        self.read_record(now, node);
        Ok(lifted)
    }
}
