//! Finds the relays and tunnels whose failure alone would part the fleet.
//!
//! Those are the dominators in a graph that has a vertex for each node and each tunnel, and in which only relays pass
//! anything on. It is searched from the relay with the most tunnels, which stands for the main part of the fleet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use neap_api::map::FleetMap;
use petgraph::algo::dominators;
use petgraph::graph::{DiGraph, NodeIndex};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SinglePoint {
    /// One node, or the two ends of a tunnel.
    pub ids: Vec<u16>,
    pub names: Vec<String>,
    /// The nodes that it alone joins to the rest, less those behind a further single point.
    pub cuts_off: Vec<String>,
}

/// Each vertex has the id of its node, or those of its tunnel's ends.
type Graph = DiGraph<Vec<u16>, ()>;

/// The nodes that each vertex is the last to dominate. A tunnel's far end also counts for the node before that tunnel.
fn dominated(graph: &Graph, root: NodeIndex) -> BTreeMap<NodeIndex, Vec<u16>> {
    let (tree, mut dominated) = (dominators::simple_fast(graph, root), BTreeMap::<_, Vec<_>>::new());
    for node in graph.node_indices().filter(|&it| graph[it].len() == 1) {
        for vertex in tree.strict_dominators(node).into_iter().flatten() {
            dominated.entry(vertex).or_default().push(graph[node][0]);
            if graph[vertex].len() == 1 {
                break;
            }
        }
    }
    dominated
}

pub(super) fn single_points(map: &FleetMap) -> Vec<SinglePoint> {
    let mut graph = Graph::default();
    let nodes = BTreeMap::from_iter(map.nodes.iter().map(|it| (it.id, (graph.add_node(vec![it.id]), it))));
    let working = map.tunnels.iter().filter(|it| !it.down);
    let tunnels =
        working.filter_map(|it| Some(([it.from_id.min(it.to_id?), it.from_id.max(it.to_id?)], it.key)));
    for (ends, _) in BTreeSet::from_iter(tunnels) {
        let tunnel = graph.add_node(ends.into());
        for &(vertex, node) in ends.iter().filter_map(|it| nodes.get(it)) {
            graph.add_edge(tunnel, vertex, ());
            if !node.never_transit {
                graph.add_edge(vertex, tunnel, ());
            }
        }
    }
    let mut relays = Vec::from_iter(nodes.values().map(|it| it.0));
    relays.sort_by_key(|&it| Reverse(graph.neighbors(it).count()));
    let Some(&root) = relays.first() else { return Vec::new() };
    let mut points = dominated(&graph, root);
    // The root dominates all, so it is judged from the next relay. Without another, all others depend on it.
    if let Some(&next) = relays.get(1).filter(|&&it| graph.neighbors(it).next().is_some()) {
        points.remove(&root);
        points.extend(dominated(&graph, next).remove_entry(&root));
    }
    let names = |ids: &[u16]| {
        Vec::from_iter(ids.iter().map(|it| nodes.get(it).map_or("", |it| &it.1.name).to_owned()))
    };
    let point = |(vertex, behind): (NodeIndex, Vec<u16>)| SinglePoint {
        ids: graph[vertex].clone(),
        names: names(&graph[vertex]),
        cuts_off: names(&behind),
    };
    let mut points = Vec::from_iter(points.into_iter().map(point));
    points.sort_by_key(|it| Reverse(it.cuts_off.len()));
    points
}
