//! From addresses to nodes. The ingress looks a packet up once, and from there it is routed to a node.
//!
//! Of several nodes that announce a prefix the nearest serves it. Changing that choice breaks connections, so
//! it follows the routes' own rule: at once when the node is lost, freely for a few seconds after one appears,
//! and otherwise only for a clear gain, at most once a minute.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{Metric, NodeId, Span, Time};
use prefix_trie::joint::JointPrefixMap;
use smallvec::SmallVec;

const SETTLING: Span = Span::secs(8);
const HOLD: Span = Span::secs(60);

/// The longest-prefix table of the prefixes that have a reachable node, this node's own among them.
#[derive(Clone, Debug, Default)]
pub struct PrefixTable(JointPrefixMap<IpNet, NodeId>);

impl PrefixTable {
    pub fn lookup(&self, address: IpAddr) -> Option<NodeId> {
        self.0.get_lpm(&address.into()).map(|(_, &node)| node)
    }
}

/// What became of a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Another node serves it.
    Remote,
    /// It belongs to the overlay, but no node that announces it is reachable or remembered.
    Unreachable,
    /// It was withdrawn, or is now this node's own.
    Gone,
}

#[derive(Debug, Default)]
struct Entry {
    announcers: SmallVec<[NodeId; 4]>,
    /// How many of them were reachable at the last choice.
    reachable: usize,
    chosen: Option<NodeId>,
    settling_until: Time,
    held_until: Time,
    /// The last node to go was forgotten, and did not withdraw the prefix.
    orphaned: bool,
}

impl Entry {
    fn choose(&mut self, now: Time, me: NodeId, metric: impl Fn(NodeId) -> Metric) -> Option<NodeId> {
        if self.announcers.contains(&me) {
            return Some(me);
        }
        let offers = self.announcers.iter().map(|&node| (metric(node), node)).filter(|(m, _)| m.is_finite());
        let reachable = offers.clone().count();
        if reachable > std::mem::replace(&mut self.reachable, reachable) {
            self.settling_until = now + SETTLING;
        }
        let (least, nearest) = offers.clone().min()?;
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
    entries: BTreeMap<IpNet, Entry>,
    /// The prefixes with more than one announcer.
    shared: BTreeSet<IpNet>,
    dirty: BTreeSet<IpNet>,
    table: PrefixTable,
}

impl Directory {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            entries: BTreeMap::new(),
            shared: BTreeSet::new(),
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

    /// Replaces what `node` announces. `None` says that the node is forgotten.
    pub fn set_prefixes(&mut self, node: NodeId, prefixes: Option<Vec<IpNet>>) {
        for prefix in self.nodes.remove(&node).unwrap_or_default() {
            let entry = self.entries.entry(prefix).or_default();
            entry.announcers.retain(|announcer| *announcer != node);
            entry.orphaned = prefixes.is_none();
            self.dirty.insert(prefix);
        }
        let Some(mut prefixes) = prefixes else { return };
        prefixes.iter_mut().for_each(|prefix| *prefix = prefix.trunc());
        prefixes.sort_unstable();
        prefixes.dedup();
        for &prefix in &prefixes {
            self.entries.entry(prefix).or_default().announcers.push(node);
            self.dirty.insert(prefix);
        }
        self.nodes.insert(node, prefixes);
    }

    /// Notes that `node` became reachable or unreachable.
    pub fn touch(&mut self, node: NodeId) {
        self.dirty.extend(self.nodes.get(&node).into_iter().flatten());
    }

    /// Asks for a new look at every prefix that has a choice. Call it now and then, as metrics drift.
    pub fn touch_shared(&mut self) {
        self.dirty.extend(&self.shared);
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
        for prefix in std::mem::take(&mut self.dirty) {
            let Some(entry) = self.entries.get_mut(&prefix) else { continue };
            let chosen = entry.choose(now, self.me, &metric);
            let withdrawn = entry.announcers.is_empty() && !entry.orphaned;
            if withdrawn || chosen != entry.chosen {
                changed = true;
                entry.chosen = chosen;
                match chosen {
                    Some(node) => self.table.0.insert(prefix, node),
                    None => self.table.0.remove(&prefix),
                };
                let change = match chosen {
                    Some(node) if node != self.me => Change::Remote,
                    None if !withdrawn => Change::Unreachable,
                    _ => Change::Gone,
                };
                report(prefix, change);
            }
            match entry.announcers.len() {
                0 | 1 => self.shared.remove(&prefix),
                _ => self.shared.insert(prefix),
            };
            if entry.announcers.is_empty() {
                self.entries.remove(&prefix);
            }
        }
        changed
    }
}
