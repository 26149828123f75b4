//! What a node answers: its own tunnels and flows, in parts that each fit a segment.

use std::collections::{BTreeMap, BTreeSet};

use crate::link::{Link, uplink_usage};
use crate::owner::FILL;
use crate::wire::{FlowGroup, MAX_HOPS, NodeFacts, Parallel, TunnelFacts, TunnelReading, TunnelState};
use crate::{Flow, LinkId, NodeId, Span, Time, Usage};

/// The bytes that a segment has left for tunnels, beside the longest header, site name and versions.
const TUNNEL_BYTES: usize = 967;
/// The most groups of flows in one node's answer. The lightest are left out.
pub(super) const MOST_GROUPS: usize = 8192;
/// The most tunnels in one node's answer, which is as many as a daemon can be configured with.
pub(super) const MOST_TUNNELS: usize = 4096;

/// The names that the configuration gives to this node's site and peers. The core only passes them on.
#[derive(Clone, Debug, Default)]
pub struct LocalNames {
    pub site: String,
    pub peers: BTreeMap<LinkId, String>,
    /// The links that are found tunnels, which no configuration lists.
    pub found: BTreeSet<LinkId>,
}

/// `former` has the neighbour that each link last led to. A load leaves out the rate of the link's `copies` of
/// protected packets, since those give way to all other traffic.
pub(super) fn tunnels(
    now: Time,
    names: &LocalNames,
    former: &BTreeMap<LinkId, NodeId>,
    links: &[Option<Link>],
    copies: impl Fn(LinkId) -> crate::Rate,
) -> Vec<TunnelFacts> {
    let present = (0..).map(LinkId).zip(links).filter_map(|(id, link)| Some((id, link.as_ref()?)));
    let far_end =
        |id, link: &Link| link.epoch.as_ref().map(|epoch| epoch.port.neighbour).or(former.get(&id).copied());
    let mut counts = BTreeMap::<_, usize>::new();
    present.clone().for_each(|(id, link)| *counts.entry(far_end(id, link)).or_default() += 1);
    let mut uplinks = BTreeMap::new();
    let facts = |(id, link): (LinkId, &Link)| {
        let (to, peer) = (far_end(id, link), || names.peers.get(&id).cloned().unwrap_or_default());
        let state = link.usage(now).zip(link.epoch.as_ref()).map(|(usage, epoch)| {
            let key = (epoch.port.inbound.0 ^ epoch.port.outbound.0) as u16;
            let parallel = (counts[&to] > 1).then(|| Parallel { peer: peer(), key }.into());
            let shared = usage
                .uplink
                .and_then(|id| *uplinks.entry(id).or_insert_with(|| uplink_usage(links, now, id)));
            let load = (usage.offered - copies(id)).max(0.0);
            let found = names.found.contains(&id);
            TunnelState::Up(TunnelReading { parallel, load, found, ..reading(now, link, usage, shared) })
        });
        TunnelFacts { link: id, to, state: state.unwrap_or_else(|| TunnelState::Down(peer())) }
    };
    present.map(facts).collect()
}

fn reading(now: Time, link: &Link, usage: Usage, shared: Option<Usage>) -> TunnelReading {
    let view = link.view(now);
    let Usage { capacity, measured, offered, .. } = shared.unwrap_or(usage).without_hint();
    TunnelReading {
        condition: view.condition,
        drained: view.drained,
        shunned: view.shunned_for > Span::ZERO,
        relapsing: view.relapsing_for > Span::ZERO,
        full: measured && offered > FILL * capacity,
        distance: view.distance,
        out: view.directions.map(|it| it.out),
        queue: view.queue,
        loss: view.loss,
        load: usage.offered,
        capacity,
        measured,
        uplink: usage.uplink.map(|uplink| uplink.0),
        parallel: None,
        found: false,
        metered: view.is_metered,
    }
}

/// Groups the flows to each destination within a factor of two in rate. That keeps the answer short, but
/// still shows their sizes, which decide which flows take a detour.
pub(crate) fn flow_groups(flows: &[Flow]) -> Vec<FlowGroup> {
    let mut groups = BTreeMap::new();
    for &Flow { dest, elastic, priority, protected, rate, .. } in flows.iter().filter(|flow| flow.rate > 0.0)
    {
        let empty = FlowGroup { dest, elastic, priority, protected, flows: 0, rate: 0.0 };
        let group = groups
            .entry((dest, elastic, priority, protected, (rate as u64).checked_ilog2()))
            .or_insert(empty);
        (group.flows, group.rate) = (group.flows.saturating_add(1), group.rate + rate);
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    groups.truncate(MOST_GROUPS);
    groups
}

pub(super) fn parts(facts: &NodeFacts) -> Vec<NodeFacts> {
    let NodeFacts { drained, never_transit, has_duplicate, host_delay, versions, .. } = *facts;
    let mut parts = vec![NodeFacts {
        site: facts.site.clone(),
        drained,
        never_transit,
        has_duplicate,
        host_delay,
        versions,
        ..NodeFacts::default()
    }];
    let mut bytes = 0;
    for tunnel in &facts.tunnels {
        bytes += tunnel.most_bytes();
        match parts.last_mut().filter(|part| bytes <= TUNNEL_BYTES && part.tunnels.len() < MAX_HOPS) {
            Some(part) => part.tunnels.push(tunnel.clone()),
            None => {
                bytes = tunnel.most_bytes();
                parts.push(NodeFacts { tunnels: vec![tunnel.clone()], ..NodeFacts::default() });
            }
        }
    }
    let flows = facts.flows.chunks(MAX_HOPS);
    parts.extend(flows.map(|flows| NodeFacts { flows: flows.to_vec(), ..NodeFacts::default() }));
    parts
}
