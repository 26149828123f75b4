//! For which times this run's entries can say who served each prefix.
//!
//! An entry is made when a prefix goes from one node to another. None is made when it first appears or has no node, so
//! the entries alone would credit such times to its next server.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use jiff::Timestamp;
use neap_core::NodeId;

/// The earliest of a prefix's spells without a node are merged beyond this many.
const MOST_SPELLS: usize = 8;
/// Prefixes without a node are forgotten each time that the table has doubled, and grown by this many more.
const SPARE: usize = 4096;

#[derive(Default)]
pub struct Servers {
    prefixes: BTreeMap<IpNet, Served>,
    after_pruning: usize,
    /// When each node was last seen to keep its connections to an anycast address.
    keepers: BTreeMap<(IpAddr, NodeId), Timestamp>,
    /// Before this, others may have kept theirs too.
    keepers_from: Option<Timestamp>,
}

/// Until when the nodes that have served an address may have had connections to it.
#[derive(Default)]
pub struct Keepers {
    known: BTreeMap<u16, Timestamp>,
    others: Timestamp,
}

impl Keepers {
    pub fn until(&self, node: u16) -> Timestamp {
        self.known.get(&node).copied().unwrap_or(self.others)
    }
}

struct Served {
    /// The node that it has, or last had.
    last: NodeId,
    /// A wider prefix has taken over its traffic.
    is_retired: bool,
    /// The spells for which no node is known. The latest ends at `Timestamp::MAX` while it lasts.
    unknown: Vec<[Timestamp; 2]>,
}

impl Served {
    fn has_node(&self) -> bool {
        self.unknown.last().is_none_or(|[_, end]| *end != Timestamp::MAX)
    }
}

impl Servers {
    /// Notes which node a prefix's traffic goes to from now on, and gives the last that it went to.
    pub fn note(&mut self, time: Timestamp, prefix: IpNet, node: Option<NodeId>) -> Option<NodeId> {
        if self.prefixes.len() > 2 * self.after_pruning + SPARE {
            self.prefixes.retain(|_, served| served.has_node() && !served.is_retired);
            self.after_pruning = self.prefixes.len();
        }
        let Some(served) = self.prefixes.get_mut(&prefix) else {
            self.prefixes.insert(
                prefix,
                Served { last: node?, is_retired: false, unknown: vec![[Timestamp::MIN, time]] },
            );
            return None;
        };
        match (served.has_node(), node) {
            (true, None) => served.unknown.push([time, Timestamp::MAX]),
            (false, Some(_)) => served.unknown.last_mut()?[1] = time,
            _ => {}
        }
        if served.unknown.len() > MOST_SPELLS {
            served.unknown[0][1] = served.unknown.remove(1)[1];
        }
        let last = served.last;
        (served.last, served.is_retired) = (node.unwrap_or(last), false);
        Some(last)
    }

    /// Notes that a wider prefix has taken over its traffic. Without an entry for that, the entries credit its whole
    /// life to the wider one.
    pub fn retire(&mut self, time: Timestamp, prefix: IpNet, has_entry: bool) {
        let Some(served) = self.prefixes.get_mut(&prefix) else { return };
        served.is_retired = true;
        if !has_entry {
            let appeared = served.unknown[0].into_iter().find(|&it| it != Timestamp::MIN);
            served.unknown = vec![[appeared.unwrap_or(Timestamp::MIN), time]];
        }
    }

    /// Notes which nodes keep their connections to each anycast address now.
    pub fn note_keepers(&mut self, time: Timestamp, keepers: impl Iterator<Item = (IpAddr, NodeId)>) {
        let present = keepers.map(|it| self.keepers.insert(it, time)).count();
        self.keepers_from.get_or_insert(time);
        if self.keepers.len() > 2 * present + SPARE {
            self.keepers.retain(|_, seen| *seen == time);
            self.keepers_from = Some(time);
        }
    }

    pub fn keepers(&self, address: IpAddr) -> Keepers {
        let known = self.keepers.range((address, NodeId(0))..=(address, NodeId(u16::MAX)));
        Keepers {
            known: known.map(|(&(_, node), &seen)| (node.0, seen)).collect(),
            others: self.keepers_from.unwrap_or(Timestamp::MAX),
        }
    }

    /// The spells for which no node is known to have served an address. It comes with the length of its prefix.
    pub fn unknown(&self, address: IpNet) -> Vec<[Timestamp; 2]> {
        let Some(served) = self.prefixes.get(&address.trunc()) else {
            return vec![[Timestamp::MIN, Timestamp::MAX]];
        };
        let longer = (address.prefix_len() + 1..=address.max_prefix_len())
            .filter_map(|length| self.prefixes.get(&IpNet::new(address.addr(), length).ok()?.trunc()));
        longer.chain([served]).flat_map(|it| it.unknown.iter().copied()).collect()
    }
}
