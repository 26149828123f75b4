//! Describes this node's paths, and the flows on them, for the commands that show them.

use std::collections::HashMap;

use neap_api::control::{Detour, OwnTraffic};
use neap_api::units::{MBIT, millis};
use neap_core::{DetourView, NodeId, PathId, Priority, Rate, Time};

use super::view::View;

/// The number and total rate of this node's running flows on each path.
pub struct FlowsByPath(HashMap<(NodeId, PathId), (usize, Rate)>);

impl View<'_> {
    pub fn flows_by_path(&self, now: Time) -> FlowsByPath {
        let mut totals = HashMap::<_, (usize, Rate)>::new();
        for flow in self.cx.plane.traffic.flows(now) {
            // A flow may have been moved since its last packet.
            let detours = self.detours_of(flow.dest, flow.rule);
            let path = detours.map_or(PathId::VECTOR, |it| it.path_of(flow.id, flow.path).0);
            let total = totals.entry((flow.dest, path)).or_default();
            *total = (total.0 + 1, total.1 + flow.rate);
        }
        FlowsByPath(totals)
    }

    pub fn own_traffic(&self, flows: &FlowsByPath, dest: NodeId, path: PathId) -> OwnTraffic {
        let (flows, rate) = flows.0.get(&(dest, path)).copied().unwrap_or_default();
        let newborn =
            self.cx.router.table().detours(dest).map_or(PathId::VECTOR, |it| it.newborn(Priority::Normal));
        OwnTraffic { flows, rate_mbit: rate / MBIT, takes_new_flows: path == newborn }
    }

    pub fn detour(&self, flows: &FlowsByPath, dest: NodeId, view: &DetourView) -> Detour {
        Detour {
            interface: self.peers.get(view.link).name.clone(),
            ids: view.nodes.iter().map(|node| node.0).collect(),
            names: self.cx.names(&view.nodes),
            metric_ms: millis(view.metric),
            traffic: self.own_traffic(flows, dest, view.id),
        }
    }
}
