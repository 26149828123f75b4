//! Which part hosts which node. Every part works this out alike, from the scenario and the machines' cores.
//!
//! A site stays whole, since its tunnels are shorter than the way from one machine to another.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use neap_scenario::{FlowIx, FlowKind, Network, NodeIx, Scenario};

use super::{FIRST, PartIx};
use crate::run::probing::{self, Probing};

/// Rough figures, good enough to share out work: the control packets on one direction of a tunnel,
const CONTROL_PPS: f64 = 8.0;
/// the size of a TCP segment,
const SEGMENT_BITS: f64 = 8000.0;
/// and what it costs to judge a probe, beside carrying it over one hop.
const JUDGING: f64 = 0.15;

pub struct Division {
    me: PartIx,
    parts: Vec<PartIx>,
    /// The nodes of this part.
    pub nodes: Vec<NodeIx>,
    /// The packets that they will handle in a second, at a guess.
    pub pps: f64,
    /// The work of judging, in the same unit. It falls to the first part.
    pub judging_pps: f64,
    /// The packets of each node of any part.
    pub node_pps: Vec<f64>,
    /// Those of each direction of a tunnel.
    pub dir_pps: Vec<f64>,
}

impl Division {
    pub fn new(scenario: &Scenario, probing: &Probing, cores: &[usize], me: PartIx) -> Result<Self> {
        let (node_pps, dir_pps) = expected_pps(scenario, probing);
        let mut sites: BTreeMap<_, Vec<NodeIx>> = BTreeMap::new();
        for (index, node) in scenario.nodes.iter().enumerate() {
            sites.entry((&node.site, node.site.is_empty().then_some(index))).or_default().push(index);
        }
        ensure!(
            cores.len() <= sites.len().max(1),
            "--machines: a site cannot be split, and this scenario has only {}; list no more machines",
            sites.len()
        );
        let pps = |nodes: &[NodeIx]| nodes.iter().map(|&node| node_pps[node]).sum::<f64>();
        let mut taken = vec![0.0; cores.len()];
        taken[FIRST] = JUDGING * probing.peak_pps(scenario);
        let judging_pps = taken[me];
        let loads: Vec<_> = sites.values().map(|site| pps(site)).collect();
        let strengths: Vec<_> = cores.iter().map(|&cores| cores as f64).collect();
        let mut parts = vec![FIRST; scenario.nodes.len()];
        for (site, part) in sites.values().zip(share_out(&loads, &strengths, taken)) {
            site.iter().for_each(|&node| parts[node] = part);
        }
        let nodes: Vec<_> = (0..parts.len()).filter(|&node| parts[node] == me).collect();
        Ok(Self { me, parts, pps: pps(&nodes), judging_pps, nodes, node_pps, dir_pps })
    }

    /// The share of all nodes that is in this part.
    pub fn share(&self) -> f64 {
        self.nodes.len() as f64 / self.parts.len() as f64
    }

    pub fn part_of(&self, node: NodeIx) -> PartIx {
        self.parts[node]
    }

    pub fn is_here(&self, node: NodeIx) -> bool {
        self.parts[node] == self.me
    }
}

/// Who gets each load: the heaviest first, to whoever is then the least strained, counting what each has `taken`.
pub fn share_out(loads: &[f64], strengths: &[f64], mut taken: Vec<f64>) -> Vec<usize> {
    let mut order: Vec<_> = (0..loads.len()).collect();
    order.sort_by(|&a, &b| loads[b].total_cmp(&loads[a]));
    let mut takers = vec![0; loads.len()];
    for index in order {
        let strain = |taker: usize| (taken[taker] + loads[index]) / strengths[taker];
        takers[index] = (0..taken.len()).min_by(|&a, &b| strain(a).total_cmp(&strain(b))).unwrap_or(0);
        taken[takers[index]] += loads[index];
    }
    takers
}

/// The packets that each node, and each direction, handles in a second at the busiest time, if every flow takes its
/// fastest path.
fn expected_pps(scenario: &Scenario, probing: &Probing) -> (Vec<f64>, Vec<f64>) {
    let network = Network::new(scenario);
    let (mut by_node, mut by_dir) = (vec![0.0; scenario.nodes.len()], vec![CONTROL_PPS; scenario.dirs()]);
    let flow_pps = |index: FlowIx| {
        let flow = &scenario.flows[index];
        probing[index].pps() + if flow.kind == FlowKind::Bulk { flow.rate_bps / SEGMENT_BITS } else { 0.0 }
    };
    let busiest = probing::peak(scenario, flow_pps).at;
    let mut flows: Vec<_> =
        scenario.flows.iter().zip(0..).filter(|(flow, _)| flow.runs_at(busiest)).collect();
    flows.sort_by_key(|(flow, _)| flow.to);
    for flows in flows.chunk_by(|a, b| a.0.to == b.0.to) {
        let toward = network.fastest_to(flows[0].0.to, probing.packet_bytes.into());
        for &(flow, index) in flows {
            let leaving = |node: NodeIx| toward[node].map(|(_, dir)| dir);
            let path = std::iter::successors(leaving(flow.from), |&dir| leaving(scenario.ends(dir).1));
            path.for_each(|dir| by_dir[dir] += flow_pps(index));
            by_node[flow.from] += flow_pps(index);
        }
    }
    by_dir.iter().enumerate().for_each(|(dir, pps)| by_node[scenario.ends(dir).1] += pps);
    (by_node, by_dir)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_stay_whole_and_a_busy_one_gets_a_machine_to_itself() {
        let scenario = Scenario::from_json(
            r#"{"name": "t", "seed": 1, "duration_s": 100,
                "nodes": [{"name": "a", "site": "x"}, {"name": "b", "site": "x"}, {"name": "c"}, {"name": "d"}],
                "tunnels": [{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 100},
                            {"a": "b", "b": "c", "delay_ms": 1, "rate_mbit": 100},
                            {"a": "c", "b": "d", "delay_ms": 1, "rate_mbit": 100}],
                "flows": [{"from": "a", "to": "b", "rate_mbit": 10}]}"#,
        )
        .unwrap();
        let probing = Probing::new(&scenario, Some(1000));
        let nodes =
            |cores: &[usize], me| Division::new(&scenario, &probing, cores, me).map(|share| share.nodes);
        assert_eq!(nodes(&[4, 4], 0).unwrap(), [2, 3]);
        assert_eq!(nodes(&[4, 4], 1).unwrap(), [0, 1]);
        assert_eq!(nodes(&[8, 2], 0).unwrap(), [0, 1]);
        assert!(nodes(&[4; 4], 0).unwrap_err().to_string().contains("only 3"));
    }
}
