//! The map as it was at one moment, from which another thread can work out the nodes behind a next hop.

use std::sync::Arc;

use super::{Graph, Map, length};
use crate::wire::Adjacency;
use crate::{Metric, NodeId};

/// It shares the lists with the map, so it costs a pointer for each node.
pub struct MapSnapshot(Vec<(NodeId, Arc<[Adjacency]>)>);

/// The shortest paths from one neighbour that do not come back through this node.
pub struct OnwardPaths(Graph);

impl Map {
    pub fn snapshot(&self, me: NodeId) -> MapSnapshot {
        let others = self.origins.iter().filter(|(node, _)| **node != me);
        MapSnapshot(others.filter_map(|(&node, origin)| Some((node, origin.list.clone()?))).collect())
    }
}

impl MapSnapshot {
    /// This takes a look at every tunnel.
    pub fn paths_from(&self, neighbour: NodeId) -> OnwardPaths {
        OnwardPaths(Graph::new(neighbour, self.0.iter().map(|(node, list)| (*node, &list[..]))))
    }
}

impl OnwardPaths {
    /// The nodes after the neighbour, if the path is as long as the neighbour has `announced`. If it is not, then the
    /// map is behind or ahead of the vector, or the route is held on another path.
    pub fn to(&self, dest: NodeId, announced: Metric) -> Option<Vec<NodeId>> {
        let path = self.0.shortest(dest, Metric::INFINITE, |step| Some(step.cost))?;
        // Lists and announcements both leave out small changes.
        let slack = 80 * path.len() as u32 + announced.0 / 16;
        (length(&path).0.abs_diff(announced.0) <= slack).then(|| path.iter().map(|step| step.to).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;

    #[test]
    fn a_path_is_named_only_if_it_avoids_this_node_and_has_the_announced_length() {
        let mut map = Map::default();
        for (node, list) in [(1, [(4, 10), (2, 10)]), (2, [(1, 10), (3, 5_000)]), (3, [(2, 10), (4, 7_000)])]
        {
            let list = list.map(|(to, cost)| Adjacency {
                link: LinkId(to),
                to: NodeId(to),
                cost: Metric(cost),
                fits: None,
            });
            map.set_list(NodeId(node), Some(list.into()));
        }
        let paths = map.snapshot(NodeId(1)).paths_from(NodeId(2));
        assert_eq!(paths.to(NodeId(4), Metric(12_100)), Some(vec![NodeId(3), NodeId(4)]));
        assert_eq!(paths.to(NodeId(4), Metric(20_000)), None);
        assert_eq!(paths.to(NodeId(2), Metric::ZERO), Some(Vec::new()));
        assert_eq!(paths.to(NodeId(9), Metric(12_000)), None);
    }
}
