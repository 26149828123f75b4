//! Writes a fleet's tunnels and traffic as a scenario, and says where that departs from the fleet.

use std::collections::{BTreeMap, BTreeSet};

use neap_scenario::file::{FlowEntry, FlowKind, MAX_FLOWS, NodeEntry, ScenarioFile, TunnelEntry};

use super::{FleetMap, NodeState, Tunnel};
use crate::text::Plain;

const DURATION_S: f64 = 120.0;
/// The guess when no tunnel at all has been measured.
const USUAL_MBIT: f64 = 1000.0;
/// A guess leaves a tunnel at most this full, so that it makes up no overload.
const GUESS_FILL: f64 = 0.8;
/// TCP and QUIC flows under this are taken to send what they must, and not what they can.
const LEAST_BULK_MBIT: f64 = 1.0;
/// The least rate that a scenario takes for a tunnel.
const LEAST_MBIT: f64 = 0.001;
/// Leaves room within a scenario's 255 bytes for an id, and an uplink's number.
const NAME_BYTES: usize = 200;

pub struct Exported {
    pub scenario: ScenarioFile,
    /// What is guessed or left out. The scenario's `about` says the same.
    pub notes: Vec<String>,
}

fn tidy(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}

fn label(text: &str) -> String {
    let text = Plain(text).to_string();
    text[..text.floor_char_boundary(NAME_BYTES)].into()
}

/// The working directions between two nodes: from the one with the lower id, and back.
#[derive(Default)]
struct Pair<'a>([Vec<&'a Tunnel>; 2]);

impl Pair<'_> {
    fn directions(&self) -> impl Iterator<Item = &Tunnel> + Clone {
        self.0.iter().flatten().copied()
    }

    fn totals(&self, figure: fn(&Tunnel) -> Option<f64>) -> [f64; 2] {
        self.0.each_ref().map(|way| way.iter().filter_map(|it| figure(it)).sum())
    }

    /// A scenario's tunnel has one rate, so it is that of the busier direction that has been measured.
    fn measured_mbit(&self) -> Option<f64> {
        let (loads, capacities) = (self.totals(|it| it.load_mbit), self.totals(|it| it.capacity_mbit));
        let known = (0..2).filter(|&way| !self.0[way].is_empty() && self.0[way].iter().all(|it| it.measured));
        let way = known.max_by(|&a, &b| loads[a].total_cmp(&loads[b]))?;
        // The other direction may have been seen to carry more than that.
        Some(capacities[way])
            .filter(|&mbit| self.0[1 - way].iter().all(|it| it.measured) || loads[1 - way] <= mbit)
    }

    fn guessed_mbit(&self, usual: f64) -> f64 {
        let loads = self.totals(|it| it.load_mbit).map(|load| load / GUESS_FILL);
        self.totals(|it| it.capacity_mbit).into_iter().chain(loads).fold(usual, f64::max)
    }
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

fn tunnels(nodes: &BTreeMap<u16, NodeEntry>, pairs: &BTreeMap<[u16; 2], Pair<'_>>) -> Vec<TunnelEntry> {
    let is_local = |[a, b]: &[u16; 2]| nodes[a].site == nodes[b].site;
    let [between, within] = [false, true].map(|local| {
        let alike = pairs.iter().filter(|(ends, _)| is_local(ends) == local);
        median(alike.filter_map(|(_, pair)| pair.measured_mbit()).collect())
    });
    let mut uplinks = BTreeMap::new();
    let entry = |(ends, pair): (&[u16; 2], &Pair<'_>)| {
        let usual = if is_local(ends) { within.or(between) } else { between.or(within) };
        let measured = pair.measured_mbit();
        let rate_mbit = measured.unwrap_or_else(|| pair.guessed_mbit(usual.unwrap_or(USUAL_MBIT)));
        let rate_mbit = tidy(rate_mbit.max(LEAST_MBIT));
        // The directions on an uplink must agree on its rate.
        let [uplink, uplink_back] = [0, 1].map(|way| {
            let [Tunnel { uplink: Some(number), capacity_mbit: Some(mbit), .. }] = pair.0[way][..] else {
                return None;
            };
            let name = format!("{} uplink {number}", nodes[&ends[way]].name);
            (tidy(*mbit) == rate_mbit && *uplinks.entry(name.clone()).or_insert(rate_mbit) == rate_mbit)
                .then_some(name)
        });
        let delays = pair.0.iter().filter_map(|way| way.iter().filter_map(|it| it.delay_ms).reduce(f64::min));
        // Slighter or newer loss may yet turn out to be our own load's.
        let losses = pair.directions().filter_map(|it| it.loss.map(|loss| if it.lossy { loss } else { 0.0 }));
        let loss = losses.clone().sum::<f64>() / losses.count().max(1) as f64;
        TunnelEntry {
            a: nodes[&ends[0]].name.clone(),
            b: nodes[&ends[1]].name.clone(),
            delay_ms: tidy(delays.clone().sum::<f64>() / delays.count().max(1) as f64),
            rate_mbit,
            guessed: measured.is_none().then_some(true),
            loss: (loss > 0.0).then_some(tidy(loss)),
            uplink,
            uplink_back,
            ..TunnelEntry::default()
        }
    };
    pairs.iter().map(entry).collect()
}

fn flows(map: &FleetMap, nodes: &BTreeMap<u16, NodeEntry>) -> Vec<FlowEntry> {
    let all: usize = map.flows.iter().map(|group| usize::from(group.count)).sum();
    // Too many flows are merged evenly, so that their total stays.
    let merged = all.div_ceil(MAX_FLOWS / 2).max(1);
    let entries = map.flows.iter().filter(|group| group.from_id != group.to_id).filter_map(|group| {
        let count = usize::from(group.count).div_ceil(merged);
        let bulk = group.elastic && group.rate_mbit >= LEAST_BULK_MBIT * f64::from(group.count);
        let entry = FlowEntry {
            from: nodes.get(&group.from_id)?.name.clone(),
            to: nodes.get(&group.to_id)?.name.clone(),
            rate_mbit: tidy(group.rate_mbit / count as f64),
            kind: bulk.then_some(FlowKind::Bulk),
            ..FlowEntry::default()
        };
        (entry.rate_mbit > 0.0).then(|| std::iter::repeat_n(entry, count))
    });
    entries.flatten().collect()
}

/// The map must be whole, and have its flows.
pub fn export(map: &FleetMap) -> Exported {
    let (mut nodes, mut names) = (BTreeMap::new(), BTreeSet::from([String::new()]));
    for node in map.nodes.iter().filter(|node| node.state != NodeState::Unreachable) {
        let mut name = label(&node.name);
        while !names.insert(name.clone()) {
            name += &format!("#{}", node.id);
        }
        let (transit, drained) = (node.never_transit.then_some(false), node.drained.then_some(true));
        nodes.insert(
            node.id,
            NodeEntry { name, site: label(&node.site), transit, drained, ..NodeEntry::default() },
        );
    }
    let mut pairs = BTreeMap::<_, Pair<'_>>::new();
    for tunnel in map.tunnels.iter().filter(|it| !it.down && nodes.contains_key(&it.from_id)) {
        let from = tunnel.from_id;
        if let Some(to) = tunnel.to_id.filter(|&to| to != from && nodes.contains_key(&to)) {
            pairs.entry([from.min(to), from.max(to)]).or_default().0[usize::from(from > to)].push(tunnel);
        }
    }
    let (tunnels, flows) = (tunnels(&nodes, &pairs), flows(map, &nodes));
    let in_state = |state| map.nodes.iter().filter(|node| node.state == state).count();
    let drained_tunnels = pairs.values().filter(|pair| pair.directions().any(|it| it.drained)).count();
    let notes = [
        ("Tunnels whose capacity is a guess", tunnels.iter().filter(|it| it.guessed.is_some()).count()),
        ("Nodes that gave no answer, so that their flows are missing", in_state(NodeState::NotAnswering)),
        ("Unreachable nodes, left out", in_state(NodeState::Unreachable)),
        ("Tunnel directions that are down, left out", map.tunnels.iter().filter(|it| it.down).count()),
        ("Drained tunnels, written as undrained", drained_tunnels),
        (
            "Pairs of nodes whose several tunnels are written as one",
            pairs.values().filter(|pair| pair.0.iter().any(|way| way.len() > 1)).count(),
        ),
    ];
    let notes: Vec<_> =
        notes.iter().filter(|it| it.1 > 0).map(|(what, count)| format!("{what}: {count}.")).collect();
    let scenario = ScenarioFile {
        name: format!("the fleet of {}", label(&map.seen_from)),
        about: notes.join(" "),
        duration_s: DURATION_S,
        nodes: nodes.into_values().collect(),
        tunnels,
        flows,
        ..ScenarioFile::default()
    };
    Exported { scenario, notes }
}
