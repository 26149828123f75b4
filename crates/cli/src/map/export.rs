//! Writes a fleet's tunnels and traffic as a scenario, and says where that departs from the fleet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use neap_api::map::{FleetMap, NodeState, Tunnel};
use neap_api::text::Plain;
use neap_scenario::file::{
    FlowEntry, FlowKind, MAX_FLOWS, MAX_PARALLEL, NodeEntry, Priority, ScenarioFile, TunnelEntry,
};
use serde::{Deserialize, Serialize};

const DURATION_S: f64 = 120.0;
/// The guess when no tunnel at all has been measured.
const USUAL_MBIT: f64 = 1000.0;
/// A guess leaves a tunnel at most this full, so that it makes up no overload.
const GUESS_FILL: f64 = 0.8;
/// TCP and QUIC flows under this are taken to send what they must, and not what they can.
pub(super) const LEAST_BULK_MBIT: f64 = 1.0;
/// The least rate that a scenario takes for a tunnel.
const LEAST_MBIT: f64 = 0.001;
/// Leaves room within a scenario's 255 bytes for an id, and an uplink's number.
const NAME_BYTES: usize = 200;

pub struct Exported {
    pub scenario: ScenarioFile,
    /// What is guessed or left out. The scenario's `about` says the same.
    pub notes: Vec<String>,
}

/// What a sweep has put on one direction of a tunnel, beyond what is known to fit. The names are the scenario's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guess {
    pub from: String,
    pub to: String,
    pub mbit: f64,
}

fn tidy(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}

fn label(text: &str) -> String {
    let text = Plain(text).to_string();
    text[..text.floor_char_boundary(NAME_BYTES)].into()
}

/// Adds the number to a name that is empty or taken.
fn unique(mut name: String, number: usize, taken: &mut BTreeSet<String>) -> String {
    while name.is_empty() || !taken.insert(name.clone()) {
        name += &format!("#{number}");
    }
    name
}

/// One tunnel: its ends, the lower id first, and what each says of the direction that it sends in.
struct Duplex<'a> {
    ends: [u16; 2],
    ways: [Option<&'a Tunnel>; 2],
    /// It tells the tunnel from others between the same nodes.
    name: Option<String>,
}

/// Matches the working directions from one node to another with those back: by their keys, and the rest by delay.
fn duplexes<'a>(ends: [u16; 2], mut ways: [Vec<&'a Tunnel>; 2]) -> Vec<Duplex<'a>> {
    let [keys, keys_back] =
        ways.each_ref().map(|way| BTreeSet::from_iter(way.iter().filter_map(|it| it.key)));
    let shared_key = |it: &Tunnel| it.key.filter(|key| keys.contains(key) && keys_back.contains(key));
    for way in &mut ways {
        way.sort_by_key(|it| (Reverse(shared_key(it)), it.delay_ms.map(|ms| (ms * 1e3) as u64)));
    }
    let (count, mut names) = (ways[0].len().max(ways[1].len()).min(MAX_PARALLEL), BTreeSet::new());
    let duplex = |index: usize| {
        let ways = ways.each_ref().map(|way| way.get(index).copied());
        let peer = ways.iter().flatten().find_map(|it| it.peer.as_deref());
        let name = (count > 1).then(|| unique(label(peer.unwrap_or_default()), index + 1, &mut names));
        Duplex { ends, ways, name }
    };
    let mut all: Vec<_> = (0..count).map(duplex).collect();
    all.sort_by(|a, b| a.name.cmp(&b.name));
    all
}

impl Duplex<'_> {
    fn each<T>(&self, figure: impl Fn(&Tunnel) -> Option<T>) -> [Option<T>; 2] {
        self.ways.map(|way| way.and_then(&figure))
    }

    /// What each direction is known to carry, unless it has been measured.
    fn seen_mbit(&self) -> [Option<f64>; 2] {
        let seen = |it: &Tunnel| it.capacity_mbit.unwrap_or(0.0).max(it.load_mbit.unwrap_or(0.0));
        self.ways.map(|way| way.map_or(Some(0.0), |it| (!it.measured).then(|| tidy(seen(it)))))
    }

    /// A direction that has not been measured is taken to be like the other, unless it has been seen to carry more.
    fn measured_mbit(&self) -> [Option<f64>; 2] {
        let (own, seen) = (self.each(|it| it.capacity_mbit.filter(|_| it.measured)), self.seen_mbit());
        [0, 1].map(|way| own[way].or(own[1 - way].filter(|&mbit| seen[way].unwrap_or(0.0) <= mbit)))
    }

    fn guessed_mbit(&self, usual: f64) -> f64 {
        let loads = self.each(|it| Some(it.load_mbit? / GUESS_FILL));
        self.each(|it| it.capacity_mbit).into_iter().chain(loads).flatten().fold(usual, f64::max)
    }

    /// The two add up to the round trip, and so do the estimates round any cycle, so paths compare as in the fleet.
    fn delays_ms(&self) -> [f64; 2] {
        let distances = self.each(|it| it.delay_ms).into_iter().flatten();
        let distance = distances.clone().sum::<f64>() / distances.count().max(1) as f64;
        let [out, back] = self.each(|it| Some(it.out_ms? - it.delay_ms?));
        let skews = out.into_iter().chain(back.map(|ms| -ms));
        let skew = (skews.clone().sum::<f64>() / skews.count().max(1) as f64).clamp(-distance, distance);
        [distance + skew, distance - skew]
    }
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

fn tunnels(nodes: &BTreeMap<u16, NodeEntry>, all: &[Duplex<'_>]) -> Vec<TunnelEntry> {
    let is_local = |it: &Duplex<'_>| nodes[&it.ends[0]].site == nodes[&it.ends[1]].site;
    let [between, within] = [false, true].map(|local| {
        median(all.iter().filter(|it| is_local(it) == local).flat_map(Duplex::measured_mbit).flatten())
    });
    let mut uplinks = BTreeMap::new();
    let entry = |it: &Duplex<'_>| {
        let usual = if is_local(it) { within.or(between) } else { between.or(within) };
        let (measured, guess) = (it.measured_mbit(), it.guessed_mbit(usual.unwrap_or(USUAL_MBIT)));
        let mut rates = measured.map(|mbit| tidy(mbit.unwrap_or(guess).max(LEAST_MBIT)));
        let mut shared = [0, 1].map(|way| {
            let name = format!("{} uplink {}", nodes[&it.ends[way]].name, it.ways[way]?.uplink?);
            // The directions on an uplink must agree on its rate.
            rates[way] = *uplinks.entry(name.clone()).or_insert(rates[way]);
            Some(name)
        });
        // Slighter or newer loss may yet turn out to be our own load's.
        let losses = it.each(|it| it.loss.filter(|_| it.lossy)).map(|loss| loss.unwrap_or(0.0));
        // Only the way from `a` can lose more than the other.
        let (a, b) = if losses[0] >= losses[1] { (0, 1) } else { (1, 0) };
        let (delays, given) = (it.delays_ms().map(tidy), |share: f64| (share > 0.0).then_some(tidy(share)));
        let seen = Some([a, b].map(|way| it.seen_mbit()[way])).filter(|seen| *seen != [None; 2]);
        TunnelEntry {
            a: nodes[&it.ends[a]].name.clone(),
            b: nodes[&it.ends[b]].name.clone(),
            name: it.name.clone(),
            delay_ms: delays[a],
            delay_back_ms: (delays[b] != delays[a]).then_some(delays[b]),
            rate_mbit: rates[a],
            rate_back_mbit: (rates[b] != rates[a]).then_some(rates[b]),
            metered: it.ways.iter().flatten().any(|way| way.metered).then_some(true),
            guessed: seen.map(|_| true),
            seen_mbit: seen,
            loss: given(losses[b]),
            data_loss: given(1.0 - (1.0 - losses[a]) / (1.0 - losses[b])),
            uplink: shared[a].take(),
            uplink_back: shared[b].take(),
            ..TunnelEntry::default()
        }
    };
    all.iter().map(entry).collect()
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
            priority: match group.priority {
                neap_core::Priority::High => Some(Priority::High),
                neap_core::Priority::Normal => None,
                neap_core::Priority::Low => Some(Priority::Low),
            },
            protect: group.protect.then_some(true),
            ..FlowEntry::default()
        };
        (entry.rate_mbit > 0.0).then(|| std::iter::repeat_n(entry, count))
    });
    entries.flatten().collect()
}

/// What a scenario calls each node that it holds, by id.
pub fn scenario_names(map: &FleetMap) -> BTreeMap<u16, String> {
    let (reachable, mut taken) =
        (map.nodes.iter().filter(|node| node.state != NodeState::Unreachable), BTreeSet::new());
    reachable.map(|node| (node.id, unique(label(&node.name), node.id.into(), &mut taken))).collect()
}

/// The map must be whole, and have its flows.
pub fn export(map: &FleetMap) -> Exported {
    let (mut nodes, mut names) = (BTreeMap::new(), scenario_names(map));
    for node in &map.nodes {
        let Some(name) = names.remove(&node.id) else { continue };
        let (transit, drained) = (node.never_transit.then_some(false), node.drained.then_some(true));
        let (site, tags) = (label(&node.site), node.tags.clone());
        nodes.insert(node.id, NodeEntry { name, site, tags, transit, drained, ..NodeEntry::default() });
    }
    let mut pairs = BTreeMap::<_, [Vec<_>; 2]>::new();
    for tunnel in map.tunnels.iter().filter(|it| !it.down && nodes.contains_key(&it.from_id)) {
        let from = tunnel.from_id;
        if let Some(to) = tunnel.to_id.filter(|&to| to != from && nodes.contains_key(&to)) {
            pairs.entry([from.min(to), from.max(to)]).or_default()[usize::from(from > to)].push(tunnel);
        }
    }
    let all: Vec<_> = pairs.into_iter().flat_map(|(ends, ways)| duplexes(ends, ways)).collect();
    let (tunnels, flows) = (tunnels(&nodes, &all), flows(map, &nodes));
    let in_state = |state| map.nodes.iter().filter(|node| node.state == state).count();
    let drained_tunnels = all.iter().filter(|it| it.ways.iter().flatten().any(|way| way.drained)).count();
    let notes = [
        ("Tunnels whose capacity is a guess", tunnels.iter().filter(|it| it.guessed.is_some()).count()),
        ("Nodes that gave no answer, so that their flows are missing", in_state(NodeState::NotAnswering)),
        ("Unreachable nodes, left out", in_state(NodeState::Unreachable)),
        ("Tunnel directions that are down, left out", map.tunnels.iter().filter(|it| it.down).count()),
        ("Drained tunnels, written as undrained", drained_tunnels),
        (
            "Metered tunnels, which flows use as if their classes had no rule",
            tunnels.iter().filter(|it| it.metered.is_some()).count(),
        ),
        (
            "Tagged nodes, to which no flow is kept, as the tenants' rules are left out",
            nodes.values().filter(|it| !it.tags.is_empty()).count(),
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
