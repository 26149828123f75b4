//! What a sweep can fail, and how much each carries if every flow takes its fastest path.

use std::collections::BTreeMap;

use neap_scenario::{Action, DirIx, Network, NodeIx, Scenario, TunnelIx};
use rayon::prelude::*;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Kind {
    Tunnels,
    Nodes,
    Sites,
}

pub struct Failure {
    pub name: String,
    pub actions: Vec<Action>,
    /// What crosses the tunnel, or is relayed by the node or site for others.
    pub carried_bps: f64,
}

impl Failure {
    /// The run to compare the others with.
    pub fn none() -> Self {
        Self { name: "(nothing)".into(), actions: Vec::new(), carried_bps: 0.0 }
    }
}

pub fn tunnel_name(scenario: &Scenario, tunnel: TunnelIx) -> String {
    format!("{} - {}", scenario.nodes[scenario.tunnels[tunnel].a].name, scenario.far_name(2 * tunnel))
}

/// Each flow's fastest path, which is empty if it has none.
fn fastest_paths(scenario: &Scenario) -> Vec<(&neap_scenario::Flow, Vec<DirIx>)> {
    let (network, mut by_dest) = (Network::new(scenario), BTreeMap::<_, Vec<_>>::new());
    scenario.flows.iter().for_each(|flow| by_dest.entry(flow.to).or_default().push(flow));
    let paths = by_dest.into_par_iter().flat_map_iter(|(dest, flows)| {
        let tree = network.fastest_to(dest, neap_sim::PACKET_BYTES);
        flows.into_iter().map(move |flow| {
            let hops = std::iter::successors(tree[flow.from], |&(_, dir)| tree[scenario.ends(dir).1]);
            (flow, hops.map(|(_, dir)| dir).collect())
        })
    });
    paths.collect()
}

fn tunnels(scenario: &Scenario) -> Vec<Failure> {
    let cut = |tunnel| Failure {
        name: tunnel_name(scenario, tunnel),
        actions: vec![Action::Cut { dir: 2 * tunnel, one_way: false }],
        carried_bps: 0.0,
    };
    let mut failures: Vec<_> = (0..scenario.tunnels.len()).map(cut).collect();
    for (flow, path) in fastest_paths(scenario) {
        path.iter().for_each(|dir| failures[dir / 2].carried_bps += flow.rate_bps);
    }
    failures
}

/// The nodes that have one name die together. Those with none never do.
fn groups<'a>(scenario: &'a Scenario, name: impl Fn(NodeIx) -> &'a str) -> Vec<Failure> {
    let mut failures = BTreeMap::new();
    for node in (0..scenario.nodes.len()).filter(|&node| !name(node).is_empty()) {
        let new = || Failure { name: name(node).into(), ..Failure::none() };
        failures.entry(name(node)).or_insert_with(new).actions.push(Action::Kill { node });
    }
    for (flow, path) in fastest_paths(scenario) {
        let mut relays: Vec<_> = path.iter().map(|&dir| name(scenario.ends(dir).1)).collect();
        relays.sort_unstable();
        relays.dedup();
        for relay in relays.into_iter().filter(|&it| it != name(flow.from) && it != name(flow.to)) {
            failures.entry(relay).and_modify(|it| it.carried_bps += flow.rate_bps);
        }
    }
    failures.into_values().collect()
}

pub fn busiest_first(scenario: &Scenario, kind: Kind) -> Vec<Failure> {
    let mut failures = match kind {
        Kind::Tunnels => tunnels(scenario),
        Kind::Nodes => groups(scenario, |node| &scenario.nodes[node].name),
        Kind::Sites => groups(scenario, |node| &scenario.nodes[node].site),
    };
    failures.sort_by(|a, b| b.carried_bps.total_cmp(&a.carried_bps));
    failures
}
