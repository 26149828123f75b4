//! What a router knows of the fleet and what a census brought, and how that becomes a [`FleetMap`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;
use neap_core::wire::{Adjacency, NodeFacts, TunnelFacts, TunnelState};
use neap_core::{Answers, Condition, Metric, NodeId, Router};
use serde::{Serialize, Serializer};

use crate::control::policy::hex;
use crate::control::tenants::digest_text;
use crate::map::{FleetMap, Flows, Node, NodePolicy, NodeState, Tunnel, stem};
use crate::units::{MBIT, excess_share, millis};

/// Quick to gather. It is serialised as a [`FleetMap`], so that work falls to the client's thread.
pub struct Findings {
    me: NodeId,
    asked: bool,
    known: BTreeMap<NodeId, Known>,
    answers: Answers,
    /// Made once, however many clients share the census.
    map: OnceLock<FleetMap>,
}

struct Known {
    name: String,
    site: Option<String>,
    metric: Metric,
    tenants: Option<u64>,
    tags: Vec<String>,
    rules: Option<u32>,
    wayless: Vec<IpNet>,
    /// The map's list, for a node that gave no answer.
    adjacencies: Vec<Adjacency>,
}

/// The tunnels are all of one sender's.
fn note_drops(tunnels: &mut [Tunnel]) {
    let mut loads = BTreeMap::<_, f64>::new();
    for it in &*tunnels {
        *loads.entry(it.uplink.or(it.link)).or_default() += it.load_mbit.unwrap_or(0.0);
    }
    for it in tunnels.iter_mut().filter(|it| it.measured) {
        it.dropped = it.capacity_mbit.map(|capacity| excess_share(loads[&it.uplink.or(it.link)], capacity));
    }
}

impl Findings {
    /// If the others were not `asked`, the answers are just this node's own.
    pub fn new(
        router: &Router,
        forgotten: &BTreeSet<NodeId>,
        asked: bool,
        answers: Answers,
        tags_of: impl Fn(NodeId) -> Vec<String>,
    ) -> Self {
        let me = router.table().me();
        let records = router.records().chain(router.record(me).map(|record| (me, record)));
        let known = records.filter(|(node, _)| !forgotten.contains(node)).map(|(node, record)| {
            let adjacencies = if answers.contains_key(&node) { &[] } else { router.adjacencies(node) };
            let metric = if node == me { Metric::ZERO } else { router.metric(node) };
            (
                node,
                Known {
                    name: record.name.clone(),
                    site: record.site.clone(),
                    metric,
                    tenants: record.roles.and_then(|it| it.tenants),
                    tags: tags_of(node),
                    rules: record.roles.and_then(|it| it.rules),
                    wayless: record.wayless().into(),
                    adjacencies: adjacencies.into(),
                },
            )
        });
        Self { me, asked, known: known.collect(), answers, map: OnceLock::new() }
    }

    fn name(&self, node: NodeId) -> String {
        self.known.get(&node).map_or_else(|| format!("node {node}"), |known| known.name.clone())
    }

    fn nodes(&self) -> Vec<Node> {
        let told = |node| self.answers.get(node).map(|facts| &facts.site).or(self.known[node].site.as_ref());
        let sites = self.known.iter().filter_map(|(node, known)| Some((stem(&known.name), told(node)?)));
        // A node whose site is not known is put with those that are named like it, if they are all in one.
        let mut by_stem = BTreeMap::new();
        for (stem, site) in sites {
            by_stem.entry(stem).or_insert(Some(site)).take_if(|agreed| *agreed != site);
        }
        let mut digests = BTreeMap::<_, usize>::new();
        let reachable = self.known.values().filter(|it| it.metric.is_finite());
        reachable.filter_map(|it| it.tenants).for_each(|it| *digests.entry(it).or_default() += 1);
        let usual = digests.into_iter().max_by_key(|it| it.1).map(|it| it.0);
        let node = |(id, Known { name, metric, tenants, tags, rules, wayless, .. }): (_, &Known)| {
            let facts = self.answers.get(id);
            let versions = facts.and_then(|facts| facts.versions);
            Node {
                id: id.0,
                name: name.clone(),
                site: told(id)
                    .or_else(|| *by_stem.get(stem(name))?)
                    .filter(|site| !site.is_empty())
                    .map_or(stem(name), String::as_str)
                    .into(),
                state: match facts {
                    Some(_) => NodeState::Up,
                    None if !metric.is_finite() => NodeState::Unreachable,
                    None if self.asked => NodeState::NotAnswering,
                    None => NodeState::Reachable,
                },
                drained: facts.is_some_and(|facts| facts.drained),
                never_transit: facts.is_some_and(|facts| facts.never_transit),
                duplicate_id: facts.is_some_and(|facts| facts.has_duplicate),
                wayless: wayless.clone(),
                tags: tags.clone(),
                rules: *rules,
                tenants: tenants.map(digest_text),
                tenants_differ: metric.is_finite() && *tenants != usual,
                host_delay_ms: facts.map_or(0.0, |facts| facts.host_delay.as_secs() * 1e3),
                metric_ms: millis(*metric),
                version: versions.and_then(|it| it.program).map(|[a, b, c]| format!("{a}.{b}.{c}")),
                config_version: versions.map(|it| format!("{:08x}", it.config)),
                key_start: versions.and_then(|it| it.key).map(|key| BASE64_STANDARD.encode(key)),
                policy: versions.and_then(|it| it.policy).map(|it| NodePolicy {
                    version: it.version,
                    digest: (it.version > 0).then(|| hex(it.digest)),
                    stored: it.is_stored,
                }),
            }
        };
        let mut nodes: Vec<_> = self.known.iter().map(node).collect();
        nodes.sort_by(|a, b| (&a.site, &a.name).cmp(&(&b.site, &b.name)));
        nodes
    }

    fn ends(&self, from: NodeId, to: Option<NodeId>) -> Tunnel {
        Tunnel {
            from_id: from.0,
            from: self.name(from),
            to_id: to.map(|node| node.0),
            to: to.map(|node| self.name(node)).unwrap_or_default(),
            ..Tunnel::default()
        }
    }

    fn tunnel(&self, from: NodeId, facts: &TunnelFacts, among_several: bool) -> Tunnel {
        let ends = Tunnel { link: Some(facts.link.0), ..self.ends(from, facts.to) };
        match &facts.state {
            TunnelState::Down(peer) if facts.to.is_none() => Tunnel { to: peer.clone(), down: true, ..ends },
            TunnelState::Down(peer) => {
                Tunnel { peer: among_several.then(|| peer.clone()), down: true, ..ends }
            }
            TunnelState::Up(it) => Tunnel {
                peer: it.parallel.as_ref().map(|it| it.peer.clone()),
                key: it.parallel.as_ref().map(|it| it.key),
                down: it.condition == Condition::Suspended,
                lossy: it.condition == Condition::Lossy,
                full: it.full,
                drained: it.drained,
                shunned: it.shunned,
                found: it.found,
                metered: it.metered,
                relapsing: it.relapsing,
                delay_ms: millis(it.distance),
                out_ms: it.out.and_then(millis),
                queue_ms: Some(it.queue.as_secs() * 1e3),
                loss: Some(it.loss),
                load_mbit: Some(it.load / MBIT),
                capacity_mbit: (it.measured || it.capacity > 0.0).then_some(it.capacity / MBIT),
                measured: it.measured,
                uplink: it.uplink.map(|link| link.0),
                ..ends
            },
        }
    }

    pub fn map(&self) -> FleetMap {
        let (nodes, unanswered) = (self.nodes(), NodeFacts::default());
        let (mut tunnels, mut flows) = (Vec::new(), Vec::new());
        for id in nodes.iter().map(|node| NodeId(node.id)) {
            let (facts, first) = (self.answers.get(&id).unwrap_or(&unanswered), tunnels.len());
            let listed = |it: &Adjacency| Tunnel {
                link: Some(it.link.0),
                delay_ms: millis(it.cost),
                metered: it.cost.metered_tunnels() > 0,
                ..self.ends(id, Some(it.to))
            };
            let mut counts = BTreeMap::<_, usize>::new();
            facts.tunnels.iter().for_each(|it| *counts.entry(it.to).or_default() += 1);
            tunnels.extend(facts.tunnels.iter().map(|it| self.tunnel(id, it, counts[&it.to] > 1)));
            tunnels.extend(self.known[&id].adjacencies.iter().map(listed));
            note_drops(&mut tunnels[first..]);
            tunnels[first..].sort_by(|a, b| a.to.cmp(&b.to));
            flows.extend(facts.flows.iter().map(|group| Flows {
                from_id: id.0,
                to_id: group.dest.0,
                count: group.flows,
                rate_mbit: group.rate / MBIT,
                elastic: group.elastic,
                priority: group.priority,
                protect: group.protected,
            }));
        }
        FleetMap { seen_from: self.name(self.me), nodes, tunnels, flows, ..FleetMap::default() }
    }
}

impl Serialize for Findings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.map.get_or_init(|| self.map()).serialize(serializer)
    }
}
