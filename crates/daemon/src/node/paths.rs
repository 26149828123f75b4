//! Describes this node's paths, and the flows on them, for the commands that show them.

use std::collections::HashMap;

use neap_api::control::{Detour, OwnTraffic};
use neap_api::units::{MBIT, millis};
use neap_core::{DetourView, NodeId, PathId, Rate, Time};

use super::Node;

/// The number and total rate of this node's running flows on each path.
pub struct FlowsByPath(HashMap<(NodeId, PathId), (usize, Rate)>);

impl Node {
    pub(super) fn flows_by_path(&self, now: Time) -> FlowsByPath {
        let mut totals = HashMap::<_, (usize, Rate)>::new();
        for flow in self.plane.traffic.flows(now) {
            // A flow may have been moved since its last packet.
            let detours = self.router.table().detours(flow.dest);
            let path = detours.map_or(PathId::VECTOR, |it| it.path_of(flow.id, Some(flow.path)).0);
            let total = totals.entry((flow.dest, path)).or_default();
            *total = (total.0 + 1, total.1 + flow.rate);
        }
        FlowsByPath(totals)
    }

    pub(super) fn own_traffic(&self, flows: &FlowsByPath, dest: NodeId, path: PathId) -> OwnTraffic {
        let (flows, rate) = flows.0.get(&(dest, path)).copied().unwrap_or_default();
        let newborn = self.router.table().detours(dest).map_or(PathId::VECTOR, |it| it.newborn);
        OwnTraffic { flows, rate_mbit: rate / MBIT, takes_new_flows: path == newborn }
    }

    pub(super) fn detour_views(&self, now: Time, dest: NodeId) -> Vec<DetourView> {
        let view = self.router.table().detours(dest).and_then(|_| self.router.route_view(now, dest));
        view.map(|view| view.detours).unwrap_or_default()
    }

    pub(super) fn detour(&self, flows: &FlowsByPath, dest: NodeId, view: &DetourView) -> Detour {
        Detour {
            interface: self.peers.get(view.link).name.clone(),
            ids: view.nodes.iter().map(|node| node.0).collect(),
            names: self.names(&view.nodes),
            metric_ms: millis(view.metric),
            traffic: self.own_traffic(flows, dest, view.id),
        }
    }

    pub(super) fn name(&self, node: NodeId) -> String {
        self.router.record(node).map_or_else(|| format!("node {node}"), |record| record.name.clone())
    }

    pub(super) fn names(&self, nodes: &[NodeId]) -> Vec<String> {
        nodes.iter().map(|&node| self.name(node)).collect()
    }
}
