//! What a sweep can fail, and how much each carries.

use std::collections::BTreeMap;

use neap_scenario::{Action, NodeIx, Scenario, TunnelIx};

use super::recorder::Window;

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

pub fn tunnel_name(scenario: &Scenario, tunnel: TunnelIx) -> String {
    format!("{} - {}", scenario.nodes[scenario.tunnels[tunnel].a].name, scenario.far_name(2 * tunnel))
}

impl Kind {
    /// The nodes that have one name die together. Those with none never do.
    fn group(self, scenario: &Scenario, node: NodeIx) -> &str {
        let node = &scenario.nodes[node];
        if matches!(self, Self::Sites) { &node.site } else { &node.name }
    }

    /// Each with its load `before` any failure, if that is known.
    pub fn failures(self, scenario: &Scenario, before: Option<&Window>) -> Vec<Failure> {
        let load_bps = |dir| before.map_or(0.0, |it| it.offered_bits[dir] / it.span_s());
        if matches!(self, Self::Tunnels) {
            let cut = |tunnel| Failure {
                name: tunnel_name(scenario, tunnel),
                actions: vec![Action::Cut { dir: 2 * tunnel, one_way: false }],
                carried_bps: load_bps(2 * tunnel) + load_bps(2 * tunnel + 1),
            };
            return (0..scenario.tunnels.len()).map(cut).collect();
        }
        let (group, mut failures) = (|node| self.group(scenario, node), BTreeMap::new());
        for node in (0..scenario.nodes.len()).filter(|&node| !group(node).is_empty()) {
            let new = || Failure { name: group(node).into(), ..Failure::none() };
            failures.entry(group(node)).or_insert_with(new).actions.push(Action::Kill { node });
        }
        // It relays what leaves it, less what began there.
        let leaving = (0..scenario.dirs()).map(|dir| (scenario.ends(dir), load_bps(dir)));
        let own = before.iter().flat_map(|window| {
            let flows = scenario.flows.iter().zip(&window.flows);
            flows.map(|(flow, it)| ((flow.from, flow.to), -it.sent_bits * flow.inflation() / window.span_s()))
        });
        for ((from, _), bps) in leaving.chain(own).filter(|&((from, to), _)| group(from) != group(to)) {
            failures.entry(group(from)).and_modify(|it| it.carried_bps += bps);
        }
        failures.into_values().map(|it| Failure { carried_bps: it.carried_bps.max(0.0), ..it }).collect()
    }
}

impl Failure {
    /// The run to compare the others with.
    pub fn none() -> Self {
        Self { name: "(nothing)".into(), actions: Vec::new(), carried_bps: 0.0 }
    }
}
