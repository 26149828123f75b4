//! Tells a drain's check what becomes of the traffic of the prefixes that a drained node gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::errand::{FlowEnds, Heir, Replies, Suspect};
use neap_api::units::MBIT;
use neap_core::{Flow, NodeId, Span, Time};
use neap_packet::is_default;

use super::view::View;
use crate::drain::networks_behind;
use crate::peers::Overlay;
use crate::prefixes::has_table;
use crate::records::flow_ends;

/// So many fit a reply to another node.
const MOST_HEIRS: usize = 300;
/// So many addresses fit a reply beside their networks.
const MOST_SOURCES: usize = 256;
/// So many of the heaviest prefixes name further nodes, and each up to so many.
const HEIRS_WITH_OTHERS: usize = 10;
const MOST_OTHERS: usize = 64;
/// The rate of a flow of this age is taken as it is.
const STEADY_AFTER: Span = Span::secs(5);
/// A short flow counts for so many bytes a second even if the meters leave it nothing, so that it is not overlooked.
const LEAST_RATE: f64 = 1.0;

/// Finds the longest of some prefixes that has an address.
fn longest_match(prefixes: &[IpNet]) -> impl Fn(IpAddr) -> Option<IpNet> {
    let lengths = BTreeSet::from_iter(prefixes.iter().map(IpNet::prefix_len));
    move |address| {
        let around = lengths.iter().rev().filter_map(|&length| IpNet::new(address, length).ok());
        around.map(|it| it.trunc()).find(|it| prefixes.binary_search(it).is_ok())
    }
}

/// So many fit the reply to an errand.
const MOST_SUSPECTS: usize = 700;

impl View<'_> {
    /// For each of the node's prefixes, the nearest others that would serve it, in order.
    fn successors(&self, node: NodeId) -> BTreeMap<IpNet, Vec<u16>> {
        let others = self.cx.routed.iter().copied().chain([self.cx.config.id]);
        let mut others: Vec<_> = others.filter(|&it| it != node && !self.cx.is_known_drained(it)).collect();
        others.sort_by_key(|&it| (it != self.cx.config.id, self.cx.router.metric(it)));
        let (given_up, mut successors) =
            (self.prefixes.directory().prefixes(node), BTreeMap::<_, Vec<_>>::new());
        for other in others {
            for &prefix in self.prefixes.directory().prefixes(other) {
                if given_up.binary_search(&prefix).is_ok()
                    && self.prefixes.directory().may_serve(other, prefix)
                    && !self.prefixes.directory().is_failing_exit(other, prefix)
                {
                    let nodes = successors.entry(prefix).or_default();
                    nodes.extend((nodes.len() <= MOST_OTHERS).then_some(other.0));
                }
            }
        }
        successors
    }

    /// For each of the node's prefixes, some others that have it too. The state still knows nodes that have long been lost.
    ///
    /// A prefix leaves an `announce_table` by a failure just as by intent. So a node with such a table counts for all that
    /// it has shared with this one, and for what its `may_announce` names exactly.
    fn fellows(&self, node: NodeId) -> BTreeMap<IpNet, Vec<u16>> {
        let (given_up, mut fellows) =
            (self.prefixes.directory().prefixes(node), BTreeMap::<_, Vec<_>>::new());
        for (&other, known) in self.prefixes.known_nodes().iter().filter(|(other, _)| **other != node) {
            // A node that is revoked, or that may no longer announce a prefix, is no standby for it.
            let is_shared = |it: &&IpNet| {
                given_up.binary_search(it).is_ok() && self.prefixes.filter().check_origin(other, **it).is_ok()
            };
            let may_have_table = self.cx.router.record(other).is_none_or(has_table);
            let allowed = self.prefixes.filter().origins.as_ref().and_then(|it| it.nodes.get(&other));
            let allowed = allowed.into_iter().flatten().filter(|&&it| !is_default(it));
            let by_table = known.shared.iter().chain(allowed).filter(|_| may_have_table);
            for &prefix in BTreeSet::from_iter(known.prefixes.iter().chain(by_table).filter(is_shared)) {
                let nodes = fellows.entry(prefix).or_default();
                let most = if is_default(prefix) { MOST_OTHERS } else { 1 };
                nodes.extend((nodes.len() < most).then_some(other.0));
            }
        }
        fellows
    }

    pub fn suspects(&self) -> Vec<Suspect> {
        let suspects = self.cx.router.suspects().take(MOST_SUSPECTS);
        suspects.map(|(to, sender, link)| Suspect { to: to.0, sender: sender.0, link: link.0 }).collect()
    }

    pub fn known_ids(&self) -> Vec<u16> {
        self.prefixes
            .known_nodes()
            .keys()
            .filter(|&&it| !self.prefixes.is_revoked(it))
            .map(|node| node.0)
            .collect()
    }

    /// This node's flows to the nodes that are `wanted`: each one's node, its source and destination, and its Mbit/s.
    ///
    /// The rates of short flows do not add up. One that has just ended still counts beside the next, and a single packet
    /// has hardly a rate. So they only share out what the meters for their node show beyond the steady flows.
    fn flow_rates(&self, now: Time, wanted: impl Fn(NodeId) -> bool) -> Vec<(NodeId, FlowEnds, f64)> {
        let traffic = &self.cx.plane.traffic;
        let flows = traffic.remembered_flows(now, |dest, _| wanted(dest));
        let is_steady = |flow: &Flow| now - flow.began >= STEADY_AFTER;
        let (mut rest, mut short) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
        for (_, sender) in traffic.all_senders(now).iter().filter(|it| it.1.ingress == self.cx.config.id) {
            *rest.entry(sender.dest).or_default() += sender.rate;
        }
        for (flow, ..) in &flows {
            *rest.entry(flow.dest).or_default() -= if is_steady(flow) { flow.rate } else { 0.0 };
            *short.entry(flow.dest).or_default() += if is_steady(flow) { 0.0 } else { flow.rate };
        }
        let rate = |flow: &Flow| match flow.rate {
            rate if is_steady(flow) => rate,
            0.0 => LEAST_RATE,
            rate => LEAST_RATE.max(rest[&flow.dest] * rate / short[&flow.dest]),
        };
        flows.iter().map(|(flow, headers, _)| (flow.dest, flow_ends(headers), rate(flow) / MBIT)).collect()
    }

    /// The heaviest first. A prefix that no other node would take has the node itself for its heir. Its traffic includes
    /// the connections that have stayed with drained nodes, as those count on this one.
    pub fn heirs(&self, now: Time, node: NodeId) -> Vec<Heir> {
        let successors = self.successors(node);
        let (mut prefix_of, mut rates) = (BTreeMap::new(), BTreeMap::<_, f64>::new());
        let drained =
            BTreeSet::from_iter(self.cx.routed.iter().copied().filter(|&it| self.cx.is_known_drained(it)));
        for (dest, ([_, to], _), mbit) in self.flow_rates(now, |dest| dest == node || drained.contains(&dest))
        {
            let prefix = prefix_of
                .entry(dest)
                .or_insert_with(|| longest_match(self.prefixes.directory().prefixes(dest)))(
                to
            );
            if let Some(prefix) = prefix.filter(|it| dest == node || !successors.contains_key(it)) {
                *rates.entry(prefix).or_default() += mbit;
            }
        }
        let fellows = self.fellows(node);
        let heir = |&prefix| Heir {
            prefix,
            node: successors.get(&prefix).map_or(node.0, |nodes| nodes[0]),
            mbit: rates.get(&prefix).copied().unwrap_or(0.0),
            others: Vec::new(),
            lost: fellows
                .get(&prefix)
                .filter(|_| !successors.contains_key(&prefix))
                .cloned()
                .unwrap_or_default(),
        };
        let mut heirs: Vec<_> = self.prefixes.directory().prefixes(node).iter().map(heir).collect();
        // Of the quiet ones, those that have lost their other nodes matter most, and those that never had one least.
        let rank = |it: &Heir| (it.lost.is_empty(), it.node == node.0);
        heirs.sort_by(|a, b| b.mbit.total_cmp(&a.mbit).then(rank(a).cmp(&rank(b))));
        heirs.truncate(MOST_HEIRS);
        for heir in heirs.iter_mut().filter(|it| it.node != node.0).take(HEIRS_WITH_OTHERS) {
            heir.others = successors[&heir.prefix][1..].to_vec();
        }
        heirs
    }

    /// The networks behind the host whose machines have sent through it within that time, and some of those machines'
    /// addresses. The host's own traffic needs no router.
    pub fn entering(&self, now: Time, within: Span) -> BTreeSet<IpNet> {
        let prefix_of = longest_match(self.prefixes.directory().prefixes(self.cx.config.id));
        let flows = self.cx.plane.traffic.data_flows_within(now, within);
        let sources = BTreeSet::from_iter(flows.into_iter().map(|(_, [source, _])| source));
        let others = &sources - &self.prefixes.host_addresses().collect();
        let behind = networks_behind(self.cx, self.prefixes.directory());
        let senders = others.into_iter().filter_map(|source| Some((prefix_of(source)?, IpNet::from(source))));
        let senders = senders.filter(|(network, _)| behind.contains(network));
        // Each network's lowest address goes first, so that a large network crowds no other out.
        let mut places = BTreeMap::<_, usize>::new();
        let mut place = |network| *places.entry(network).and_modify(|it| *it += 1).or_default();
        let mut ranked = Vec::from_iter(senders.map(|(network, source)| (place(network), source)));
        ranked.sort_unstable();
        places.into_keys().chain(ranked.iter().take(MOST_SOURCES).map(|&(_, source)| source)).collect()
    }

    pub fn replies(&self, now: Time) -> Vec<Replies> {
        let (prefix_of, mut rates) =
            (longest_match(self.prefixes.directory().prefixes(self.cx.config.id)), BTreeMap::<_, f64>::new());
        for (dest, ([from, _], _), mbit) in self.flow_rates(now, |_| true) {
            if let Some(prefix) = prefix_of(from) {
                *rates.entry((prefix, dest.0)).or_default() += mbit;
            }
        }
        rates.into_iter().map(|((prefix, to), mbit)| Replies { prefix, to, mbit }).collect()
    }
}
