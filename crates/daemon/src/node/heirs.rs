//! Tells a drain's check what becomes of the traffic of the prefixes that a drained node gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{NodeId, Time};

use super::Node;
use crate::control::errand::{Heir, Replies};
use crate::units::MBIT;

/// So many fit a reply to another node.
const MOST_HEIRS: usize = 300;

/// Finds the longest of some prefixes that has an address.
fn longest_match(prefixes: &[IpNet]) -> impl Fn(IpAddr) -> Option<IpNet> {
    let lengths = BTreeSet::from_iter(prefixes.iter().map(IpNet::prefix_len));
    move |address| {
        let around = lengths.iter().rev().filter_map(|&length| IpNet::new(address, length).ok());
        around.map(|it| it.trunc()).find(|it| prefixes.binary_search(it).is_ok())
    }
}

impl Node {
    /// For each of the node's prefixes, the nearest other that would serve it.
    fn successors(&self, node: NodeId) -> BTreeMap<IpNet, NodeId> {
        let is_drained = |it| self.router.record(it).and_then(|it| it.roles).is_some_and(|it| it.drained);
        let others = self.routed.iter().copied().chain([self.config.id]);
        let mut others: Vec<_> = others.filter(|&it| it != node && !is_drained(it)).collect();
        others.sort_by_key(|&it| (it != self.config.id, self.router.metric(it)));
        let (given_up, mut successors) = (self.directory.prefixes(node), BTreeMap::new());
        for other in others {
            for &prefix in self.directory.prefixes(other) {
                if given_up.binary_search(&prefix).is_ok() && self.directory.may_serve(other, prefix) {
                    successors.entry(prefix).or_insert(other);
                }
            }
        }
        successors
    }

    /// The heaviest first.
    pub(super) fn heirs(&self, now: Time, node: NodeId) -> Vec<Heir> {
        let (prefix_of, mut rates) =
            (longest_match(self.directory.prefixes(node)), BTreeMap::<_, f64>::new());
        for (flow, tuple) in self.plane.traffic.remembered_flows(now, |dest, _| dest == node) {
            *rates.entry(prefix_of(tuple.addresses[1])).or_default() += flow.rate / MBIT;
        }
        let heir =
            |(prefix, NodeId(node))| Heir { prefix, node, mbit: rates.remove(&Some(prefix)).unwrap_or(0.0) };
        let mut heirs: Vec<_> = self.successors(node).into_iter().map(heir).collect();
        heirs.sort_by(|a, b| b.mbit.total_cmp(&a.mbit));
        heirs.truncate(MOST_HEIRS);
        heirs
    }

    pub(super) fn replies(&self, now: Time) -> Vec<Replies> {
        let (me, mut rates) = (self.config.id, BTreeMap::<_, f64>::new());
        let (prefix_of, successors) = (longest_match(self.directory.prefixes(me)), self.successors(me));
        for (flow, tuple) in self.plane.traffic.remembered_flows(now, |_, _| !successors.is_empty()) {
            if let Some(prefix) = prefix_of(tuple.addresses[0]).filter(|it| successors.contains_key(it)) {
                *rates.entry((prefix, flow.dest.0)).or_default() += flow.rate / MBIT;
            }
        }
        rates.into_iter().map(|((prefix, to), mbit)| Replies { prefix, to, mbit }).collect()
    }
}
