//! Tells a drain's check what becomes of the traffic of the prefixes that a drained node gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{Flow, NodeId, Span, Time};

use super::Node;
use crate::control::errand::{Heir, Replies};
use crate::units::MBIT;

/// So many fit a reply to another node.
const MOST_HEIRS: usize = 300;
/// The rate of a flow of this age is taken as it is.
const STEADY_AFTER: Span = Span::secs(5);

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

    /// This node's flows to the nodes that are `wanted`: each one's node, its source and destination, and its Mbit/s.
    ///
    /// The rates of short flows do not add up. One that has just ended still counts beside the next, and a single packet
    /// has hardly a rate. So they only share out what the meters for their node show beyond the steady flows.
    fn flow_rates(&self, now: Time, wanted: impl Fn(NodeId) -> bool) -> Vec<(NodeId, [IpAddr; 2], f64)> {
        let traffic = &self.plane.traffic;
        let flows = traffic.remembered_flows(now, |dest, _| wanted(dest));
        let is_steady = |flow: &Flow| now - flow.began >= STEADY_AFTER;
        let (mut rest, mut short) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
        for (_, sender) in traffic.all_senders(now).iter().filter(|it| it.1.ingress == self.config.id) {
            *rest.entry(sender.dest).or_default() += sender.rate;
        }
        for (flow, _) in &flows {
            *rest.entry(flow.dest).or_default() -= if is_steady(flow) { flow.rate } else { 0.0 };
            *short.entry(flow.dest).or_default() += if is_steady(flow) { 0.0 } else { flow.rate };
        }
        let rate = |flow: &Flow| match flow.rate {
            rate if is_steady(flow) || rate == 0.0 => rate,
            rate => rest[&flow.dest].max(0.0) * rate / short[&flow.dest],
        };
        flows.iter().map(|(flow, tuple)| (flow.dest, tuple.addresses, rate(flow) / MBIT)).collect()
    }

    /// The heaviest first.
    pub(super) fn heirs(&self, now: Time, node: NodeId) -> Vec<Heir> {
        let (prefix_of, mut rates) =
            (longest_match(self.directory.prefixes(node)), BTreeMap::<_, f64>::new());
        for (_, [_, to], mbit) in self.flow_rates(now, |dest| dest == node) {
            *rates.entry(prefix_of(to)).or_default() += mbit;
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
        for (dest, [from, _], mbit) in self.flow_rates(now, |_| !successors.is_empty()) {
            if let Some(prefix) = prefix_of(from).filter(|it| successors.contains_key(it)) {
                *rates.entry((prefix, dest.0)).or_default() += mbit;
            }
        }
        rates.into_iter().map(|((prefix, to), mbit)| Replies { prefix, to, mbit }).collect()
    }
}
