//! From addresses to nodes. The ingress looks a packet up once, and from there it is routed to a node.
//!
//! Of several nodes that announce a prefix the nearest serves it. Changing that choice breaks connections, so
//! it follows the routes' own rule: at once when the node is lost, freely for a few seconds after one appears,
//! and otherwise only for a clear gain, at most once a minute.
//!
//! A drained node serves a prefix only if no other that is reachable does.
//! While a node has a prefix as its own address, nodes that announce it as a network do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Bound::{Excluded, Included};

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, Metric, NodeId, Record, Span, Time};
use prefix_trie::joint::{JointPrefixMap, JointPrefixSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::is_default;

const SETTLING: Span = Span::secs(8);
const HOLD: Span = Span::secs(60);
/// A packet that was delivered here just before its prefix was withdrawn may come back from the host. Sent on, it
/// would start a new trail. So for this long nothing enters here for that prefix.
const VACANCY: Span = Span::secs(2);

/// The longest-prefix table of the prefixes that have a reachable node, this node's own among them.
#[derive(Clone, Debug, Default)]
pub struct PrefixTable {
    /// `None` during a [`VACANCY`].
    served: JointPrefixMap<IpNet, Option<NodeId>>,
    /// The overlay's other prefixes.
    unserved: JointPrefixSet<IpNet>,
}

impl PrefixTable {
    pub fn lookup(&self, address: IpAddr) -> Option<NodeId> {
        self.served.get_lpm(&address.into()).and_then(|(_, &node)| node)
    }

    /// Whether the address is in a prefix that a repair may bring back.
    pub fn awaits(&self, address: IpAddr) -> bool {
        self.unserved.get_lpm(&address.into()).is_some()
            || matches!(self.served.get_lpm(&address.into()), Some((_, None)))
    }
}

/// What became of a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Another node serves it.
    Remote,
    /// It belongs to the overlay, but no node that announces it is reachable or remembered.
    Unreachable,
    /// It belongs to the overlay, but its node has lost the way to it.
    Suspended,
    /// It was withdrawn, or is now this node's own.
    Gone,
}

/// Two nodes whose prefixes are equal or overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub node: NodeId,
    pub prefix: IpNet,
    /// The first of the other nodes, and its prefix.
    pub other: (NodeId, IpNet),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// The prefix is the other's own address, and is refused.
    Address,
    /// The prefix lies around the other's, which wins while it is reachable.
    Overlap,
    /// Both announce it. That is how anycast and standby gateways are made.
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Address,
    Network,
    /// The record does not say, so it neither excludes others nor is excluded.
    Unknown,
}

#[derive(Debug, Default)]
struct Entry {
    announcers: SmallVec<[(NodeId, Role); 3]>,
    /// How many nodes have suspended it.
    suspensions: usize,
    reported: Option<Change>,
    /// How many of them were reachable at the last choice.
    reachable: usize,
    chosen: Option<NodeId>,
    settling_until: Time,
    held_until: Time,
    /// The last node to go was forgotten, and did not withdraw the prefix.
    orphaned: bool,
}

impl Entry {
    fn owner(&self) -> Option<NodeId> {
        self.announcers.iter().find(|it| it.1 == Role::Address).map(|it| it.0)
    }

    /// The announcers that may serve it.
    fn eligible(&self) -> impl Iterator<Item = NodeId> + Clone + use<'_> {
        let owned = self.owner().is_some();
        self.announcers.iter().filter(move |it| !owned || it.1 != Role::Network).map(|it| it.0)
    }

    fn state(&self, me: NodeId) -> Change {
        match self.chosen {
            Some(node) if node != me => Change::Remote,
            None if self.suspensions > 0 && self.announcers.is_empty() => Change::Suspended,
            None if self.orphaned || !self.announcers.is_empty() => Change::Unreachable,
            _ => Change::Gone,
        }
    }

    fn choose(
        &mut self,
        now: Time,
        me: NodeId,
        drained: &BTreeSet<NodeId>,
        metric: impl Fn(NodeId) -> Metric,
    ) -> Option<NodeId> {
        if self.eligible().any(|node| node == me) {
            return Some(me);
        }
        let mut offers: SmallVec<[_; 4]> =
            self.eligible().map(|node| (metric(node), node)).filter(|(m, _)| m.is_finite()).collect();
        if offers.iter().any(|offer| !drained.contains(&offer.1)) {
            offers.retain(|offer| !drained.contains(&offer.1));
        }
        let reachable = offers.len();
        if reachable > std::mem::replace(&mut self.reachable, reachable) {
            self.settling_until = now + SETTLING;
        }
        let (least, nearest) = *offers.iter().min()?;
        let Some((present, chosen)) = offers.into_iter().find(|&(_, node)| Some(node) == self.chosen) else {
            return Some(nearest);
        };
        // A fifth, plus half a millisecond: well above what prices wander by, and well under the 2x of locality.
        if present <= least + Metric(least.0 / 5 + 500) {
            Some(chosen)
        } else if now < self.settling_until {
            Some(nearest)
        } else if now >= self.held_until {
            self.held_until = now + HOLD;
            Some(nearest)
        } else {
            Some(chosen)
        }
    }
}

/// Keeps a [`PrefixTable`] up to date, with work in proportion to what changed.
#[derive(Debug)]
pub struct Directory {
    me: NodeId,
    nodes: BTreeMap<NodeId, Vec<IpNet>>,
    /// What nodes have left out since their records began to say that something is suspended.
    suspended: BTreeMap<NodeId, Vec<IpNet>>,
    drained: BTreeSet<NodeId>,
    entries: BTreeMap<IpNet, Entry>,
    /// The prefixes with more than one announcer.
    shared: BTreeSet<IpNet>,
    /// This node's former prefixes, and when the [`VACANCY`] of each ends.
    vacant: BTreeMap<IpNet, Time>,
    dirty: BTreeSet<IpNet>,
    table: PrefixTable,
}

impl Directory {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            suspended: BTreeMap::new(),
            drained: BTreeSet::new(),
            entries: BTreeMap::new(),
            shared: BTreeSet::new(),
            vacant: BTreeMap::new(),
            dirty: BTreeSet::new(),
            table: PrefixTable::default(),
        }
    }

    pub fn table(&self) -> &PrefixTable {
        &self.table
    }

    pub fn prefixes(&self, node: NodeId) -> &[IpNet] {
        self.nodes.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn suspended(&self, node: NodeId) -> &[IpNet] {
        self.suspended.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Whether the node announces the prefix, and no other has it as its own address.
    pub fn may_serve(&self, node: NodeId, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.eligible().any(|it| it == node))
    }

    /// Whether any node announces the prefix, or has suspended it.
    pub fn knows(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| !entry.announcers.is_empty() || entry.suspensions > 0)
    }

    /// Whether more than one node may serve the prefix.
    pub fn is_shared(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.eligible().count() > 1)
    }

    /// Like [`Self::set_record`], for a record without roles, all of which is accepted.
    pub fn set_prefixes(&mut self, node: NodeId, prefixes: Option<Vec<IpNet>>) {
        let record = prefixes.map(|prefixes| Record { prefixes, ..Record::default() });
        self.set_record(node, record.as_ref(), |_| true);
    }

    /// Replaces what this node announces.
    pub fn set_own_record(&mut self, now: Time, record: &Record) {
        let before = self.prefixes(self.me).to_vec();
        self.set_record(self.me, Some(record), |_| true);
        let gone = before.into_iter().filter(|prefix| self.nodes[&self.me].binary_search(prefix).is_err());
        self.vacant.extend(gone.map(|prefix| (prefix, now + VACANCY)));
    }

    /// Replaces what `node` announces. `None` says that the node is forgotten.
    pub fn set_record(
        &mut self,
        node: NodeId,
        record: Option<&Record>,
        mut accept: impl FnMut(IpNet) -> bool,
    ) {
        let mut before = self.suspended.remove(&node).unwrap_or_default();
        let suspensions = before.len();
        before.extend(self.nodes.remove(&node).unwrap_or_default());
        for (position, &prefix) in before.iter().enumerate() {
            let entry = self.entries.entry(prefix).or_default();
            entry.announcers.retain(|announcer| announcer.0 != node);
            entry.suspensions -= usize::from(position < suspensions);
            entry.orphaned = record.is_none();
            self.dirty.insert(prefix);
        }
        self.drained.remove(&node);
        let Some(record) = record else { return };
        self.drained.extend(record.roles.filter(|roles| roles.drained).map(|_| node));
        let role = |position: usize, prefix: IpNet| match record.roles {
            None => Role::Unknown,
            Some(roles) if position < roles.addresses.into() && prefix == prefix.addr().into() => {
                Role::Address
            }
            Some(_) => Role::Network,
        };
        let prefixes = record.prefixes.iter().map(IpNet::trunc).enumerate().filter(|it| accept(it.1));
        let mut prefixes: Vec<_> =
            prefixes.map(|(position, prefix)| (prefix, role(position, prefix))).collect();
        prefixes.sort_unstable();
        prefixes.dedup_by_key(|it| it.0);
        for &(prefix, role) in &prefixes {
            self.entries.entry(prefix).or_default().announcers.push((node, role));
            self.dirty.insert(prefix);
        }
        let prefixes: Vec<_> = prefixes.into_iter().map(|it| it.0).collect();
        if node != self.me && record.roles.is_some_and(|roles| roles.suspended) {
            before.retain(|&prefix| prefixes.binary_search(&prefix).is_err() && accept(prefix));
            before.truncate(MAX_PREFIXES);
            before.iter().for_each(|&prefix| self.entries.entry(prefix).or_default().suspensions += 1);
            self.suspended.insert(node, before);
        }
        self.nodes.insert(node, prefixes);
    }

    /// Looks at every prefix. A default route lies around everything by design, and is no conflict.
    pub fn conflicts(&self) -> Vec<Conflict> {
        let mut found = Vec::new();
        for (&prefix, entry) in &self.entries {
            let mut note = |kind, node, other| found.push(Conflict { kind, node, prefix, other });
            if let Some(owner) = entry.owner() {
                let takers = entry.announcers.iter().filter(|it| it.1 == Role::Network);
                takers.for_each(|it| note(ConflictKind::Address, it.0, (owner, prefix)));
            }
            let Some(node) = entry.eligible().min() else { continue };
            if let Some(other) = entry.eligible().filter(|&other| other != node).min() {
                note(ConflictKind::Shared, node, (other, prefix));
            }
            if prefix.prefix_len() < prefix.max_prefix_len() && !is_default(prefix) {
                let inside =
                    self.entries.range((Excluded(prefix), Included(IpNet::from(prefix.broadcast()))));
                let mut inside =
                    inside.flat_map(|(&inner, it)| it.eligible().map(move |other| (other, inner)));
                if let Some(other) = inside.find(|&(other, _)| entry.eligible().all(|it| it != other)) {
                    note(ConflictKind::Overlap, node, other);
                }
            }
        }
        found
    }

    /// Notes that `node` became reachable or unreachable.
    pub fn touch(&mut self, node: NodeId) {
        self.dirty.extend(self.nodes.get(&node).into_iter().flatten());
    }

    /// Asks for a new look at every prefix that has a choice. Call it now and then, as metrics drift.
    pub fn touch_shared(&mut self) {
        self.dirty.extend(self.shared.iter().chain(self.vacant.keys()));
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Brings the table up to date, and returns whether it changed.
    pub fn refresh(
        &mut self,
        now: Time,
        metric: impl Fn(NodeId) -> Metric,
        mut report: impl FnMut(IpNet, Change),
    ) -> bool {
        let mut changed = false;
        self.dirty.extend(self.vacant.keys());
        for prefix in std::mem::take(&mut self.dirty) {
            let Some(entry) = self.entries.get_mut(&prefix) else { continue };
            let chosen = entry.choose(now, self.me, &self.drained, &metric);
            let moved = std::mem::replace(&mut entry.chosen, chosen) != chosen;
            let state = match entry.state(self.me) {
                // The host should refuse such a packet itself, or its connection tracking would learn the wrong way.
                Change::Remote if self.vacant.get(&prefix).is_some_and(|&until| now < until) => {
                    Change::Suspended
                }
                state => state,
            };
            let is_news = entry.reported.replace(state) != Some(state);
            if moved || is_news {
                report(prefix, state);
            }
            let is_over = entry.announcers.is_empty() && entry.suspensions == 0;
            if moved || is_news || is_over {
                changed = true;
                match chosen {
                    Some(node) => self.table.served.insert(prefix, Some(node)),
                    None => self.table.served.remove(&prefix),
                };
                match chosen.is_none() && !is_over {
                    true => self.table.unserved.insert(prefix),
                    false => self.table.unserved.remove(&prefix),
                };
            }
            match entry.announcers.len() {
                0 | 1 => self.shared.remove(&prefix),
                _ => self.shared.insert(prefix),
            };
            if is_over {
                self.entries.remove(&prefix);
            }
        }
        self.vacant.retain(|&prefix, &mut until| {
            let chosen = self.entries.get(&prefix).and_then(|entry| entry.chosen);
            let is_vacant = now < until && chosen != Some(self.me);
            let wanted = if is_vacant { Some(None) } else { chosen.map(Some) };
            changed |= wanted
                != match wanted {
                    Some(node) => self.table.served.insert(prefix, node),
                    None => self.table.served.remove(&prefix),
                };
            is_vacant
        });
        changed
    }
}
