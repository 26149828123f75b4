//! The shortest paths over the tunnels that there are.

use std::collections::BTreeMap;

use neap_core::{Metric, NodeId, Span};
use petgraph::algo::dijkstra;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::{EdgeRef, Reversed};

/// The directions of some tunnels, with their costs in microseconds. A node's index is its id.
pub struct Tunnels(DiGraph<(), u64>);

fn index(node: NodeId) -> NodeIndex {
    NodeIndex::new(node.0.into())
}

/// A delay to another node, and the delay back.
pub type BothWays = [Span; 2];

pub fn mean([out, back]: BothWays) -> Span {
    (out + back) / 2
}

impl Tunnels {
    pub fn new(directions: impl IntoIterator<Item = (NodeId, NodeId, Metric)>) -> Self {
        let edge = |(from, to, cost): (NodeId, NodeId, Metric)| (index(from), index(to), u64::from(cost.0));
        Self(DiGraph::from_edges(directions.into_iter().map(edge)))
    }

    /// The shortest paths between `node` and each other that it is joined to both ways.
    pub fn around(&self, node: NodeId) -> BTreeMap<NodeId, BothWays> {
        if self.0.node_weight(index(node)).is_none() {
            return BTreeMap::new();
        }
        let out = dijkstra(&self.0, index(node), None, |edge| *edge.weight());
        let back = dijkstra(Reversed(&self.0), index(node), None, |edge| *edge.weight());
        let both = |far: NodeIndex| {
            Some((NodeId(far.index() as u16), [*out.get(&far)?, *back.get(&far)?].map(Span)))
        };
        self.0.node_indices().filter_map(both).collect()
    }

    /// The costs of a tunnel between the two, unless either direction is missing.
    pub fn between(&self, near: NodeId, far: NodeId) -> Option<BothWays> {
        let cost = |from, to| Some(Span(self.0[self.0.find_edge(index(from), index(to))?]));
        Some([cost(near, far)?, cost(far, near)?])
    }
}

/// A direct path between two relays that has no tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Direct {
    pub ends: [NodeId; 2],
    /// Half its round trip.
    pub delay: Span,
}

/// The paths among `direct` on which a fleet with these `directions` of tunnels would open more, if it had no limit on their
/// number. They come in the order of opening, each with what it saves its ends once those before it are open.
pub fn choose(
    directions: impl IntoIterator<Item = (NodeId, NodeId, Metric)>,
    mut direct: Vec<Direct>,
    least_gain: Span,
) -> Vec<(Direct, Span)> {
    let (mut tunnels, mut searched, mut chosen) = (Tunnels::new(directions), BTreeMap::new(), Vec::new());
    direct.sort_by_key(|it| (it.delay, it.ends));
    for path @ Direct { ends: [near, far], delay } in direct {
        let gain = |around: &BTreeMap<NodeId, BothWays>| {
            Some(mean(*around.get(&far)?) - delay).filter(|&gain| gain >= least_gain)
        };
        // Paths only get shorter, so an old search rules most of them out.
        if searched.get(&near).is_some_and(|old| gain(old).is_none()) {
            continue;
        }
        let around = tunnels.around(near);
        if let Some(gain) = gain(&around) {
            tunnels
                .0
                .extend_with_edges([(index(near), index(far), delay.0), (index(far), index(near), delay.0)]);
            chosen.push((path, gain));
        }
        searched.insert(near, around);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shorter_tunnel_is_chosen_first_and_makes_a_longer_one_needless() {
        // Node 1 is a hub, 50 ms from the others.
        let spokes = (2..=4).flat_map(|far| [(1, far), (far, 1)]);
        let spokes = spokes.map(|(from, to)| (NodeId(from), NodeId(to), Metric(50_000)));
        let direct = [([2, 4], 29), ([3, 4], 20), ([2, 3], 10), ([9, 2], 1)]
            .map(|(ends, ms)| Direct { ends: ends.map(NodeId), delay: Span::millis(ms) });
        let chosen = choose(spokes, direct.into(), Span(2500));
        assert_eq!(chosen, [(direct[2], Span::millis(90)), (direct[1], Span::millis(80))]);
    }
}
