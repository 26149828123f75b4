//! What a node answers: its own tunnels and flows, in parts that each fit a segment.

use std::collections::BTreeMap;

use super::CensusAgent;
use crate::admission::FILL;
use crate::link::{Link, uplink_usage};
use crate::wire::{FlowGroup, MAX_HOPS, NodeFacts, TunnelFacts, TunnelReading, TunnelState};
use crate::{Flow, LinkId, Span, Time, Usage};

/// What a segment has left for tunnels, beside the longest header and site.
const TUNNEL_BYTES: usize = 1000;
/// The lightest groups beyond these are left out.
const MOST_GROUPS: usize = 8192;

/// What the configuration calls things. The core only passes it on.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    pub site: String,
    pub peers: BTreeMap<LinkId, String>,
}

pub(crate) fn tunnel(
    now: Time,
    census: &CensusAgent,
    links: &[Option<Link>],
    id: LinkId,
) -> Option<TunnelFacts> {
    let link = links[id.index()].as_ref()?;
    let Some(usage) = link.usage(now) else {
        let peer = census.labels.peers.get(&id).cloned().unwrap_or_default();
        return Some(TunnelFacts {
            link: id,
            to: census.former.get(&id).copied(),
            state: TunnelState::Down(peer),
        });
    };
    let (view, shared) = (link.view(now), usage.uplink.and_then(|uplink| uplink_usage(links, now, uplink)));
    let Usage { capacity, measured, offered, .. } = shared.unwrap_or(usage);
    let reading = TunnelReading {
        condition: view.condition,
        drained: view.drained,
        shunned: view.shunned_for > Span::ZERO,
        full: measured && offered > FILL * capacity,
        distance: view.distance,
        queue: view.queue,
        loss: view.loss,
        load: usage.offered,
        capacity,
        measured,
        uplink: usage.uplink.map(|uplink| uplink.0),
    };
    Some(TunnelFacts { link: id, to: view.neighbour, state: TunnelState::Up(reading) })
}

/// Flows to one destination are grouped within a factor of two in rate, since their sizes decide which take a detour.
pub(crate) fn flow_groups(flows: &[Flow]) -> Vec<FlowGroup> {
    let mut groups = BTreeMap::new();
    for &Flow { dest, elastic, rate, .. } in flows.iter().filter(|flow| flow.rate > 0.0) {
        let empty = FlowGroup { dest, elastic, flows: 0, rate: 0.0 };
        let group = groups.entry((dest, elastic, (rate as u64).checked_ilog2())).or_insert(empty);
        (group.flows, group.rate) = (group.flows.saturating_add(1), group.rate + rate);
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    groups.truncate(MOST_GROUPS);
    groups
}

pub(super) fn parts(facts: &NodeFacts) -> Vec<NodeFacts> {
    let NodeFacts { drained, never_transit, host_delay, .. } = *facts;
    let mut parts = vec![NodeFacts {
        site: facts.site.clone(),
        drained,
        never_transit,
        host_delay,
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
