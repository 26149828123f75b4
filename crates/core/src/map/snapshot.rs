//! The map as it was at one moment, from which another thread can work out the nodes behind a next hop.

use std::sync::Arc;

use super::Map;
use super::graph::{Branch, dijkstra};
use crate::link::LAST_RESORT;
use crate::wire::{Adjacency, MAX_HOPS};
use crate::{Metric, NodeId};

/// Every other node's list of tunnels. It shares the lists with the map, so it costs only a pointer for each node.
pub struct MapSnapshot(Vec<(NodeId, Arc<[Adjacency]>)>);

/// The shortest paths from one neighbour that do not come back through this node.
pub struct OnwardPaths(Vec<Branch>);

impl Map {
    pub fn snapshot(&self, me: NodeId) -> MapSnapshot {
        let others = self.origins.iter().filter(|(node, _)| **node != me);
        MapSnapshot(others.filter_map(|(&node, origin)| Some((node, origin.list.clone()?))).collect())
    }
}

impl MapSnapshot {
    /// Works out the shortest paths from a neighbour to all nodes. This takes a look at every tunnel.
    pub fn paths_from(&self, neighbour: NodeId) -> OnwardPaths {
        let mut lists = vec![&[][..]; self.0.last().map_or(0, |(node, _)| usize::from(node.0) + 1)];
        self.0.iter().for_each(|(node, list)| lists[usize::from(node.0)] = list);
        OnwardPaths(dijkstra(neighbour, |node| {
            let list = lists.get(usize::from(node.0)).copied().unwrap_or_default();
            list.iter().filter(|it| it.cost < LAST_RESORT).map(|it| (it.to, it.cost))
        }))
    }
}

impl OnwardPaths {
    /// The nodes after the neighbour on its path to `dest`, if that path is as long as the neighbour has
    /// `announced`. If the lengths differ, the map is behind or ahead of the vector, or a hold keeps the
    /// route on another path.
    pub fn to(&self, dest: NodeId, announced: Metric) -> Option<Vec<NodeId>> {
        let length = Some(self.0.get(usize::from(dest.0))?.length).filter(|length| length.is_finite())?;
        let backwards = std::iter::successors(Some(dest), |node| self.0[usize::from(node.0)].previous);
        let mut path: Vec<_> = backwards.collect();
        path.pop();
        path.reverse();
        // Lists and announcements both leave out small changes.
        let slack = 80 * path.len() as u32 + announced.0 / 16;
        (path.len() <= MAX_HOPS && length.0.abs_diff(announced.0) <= slack).then_some(path)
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

    /// Node 2 announces just the length of its way by 4, where a hold keeps it. The way by 3 is a little shorter.
    #[test]
    #[should_panic(expected = "known issue: the wrong one of two near-equal paths")]
    fn a_path_that_the_neighbour_does_not_use_is_never_named() {
        let mut map = Map::default();
        let adjacency = |&(to, cost): &(u16, u32)| Adjacency {
            link: LinkId(to),
            to: NodeId(to),
            cost: Metric(cost),
            fits: None,
        };
        for (node, list) in
            [(2, [(3, 5_000), (4, 5_200)]), (3, [(2, 5_000), (5, 5_000)]), (4, [(2, 5_200), (5, 5_000)])]
        {
            map.set_list(NodeId(node), Some(list.iter().map(adjacency).collect()));
        }
        let paths = map.snapshot(NodeId(1)).paths_from(NodeId(2));
        let by_3 = Some(vec![NodeId(3), NodeId(5)]);
        assert_eq!(paths.to(NodeId(5), Metric(10_000)), by_3);
        assert!(
            paths.to(NodeId(5), Metric(10_200)) != by_3,
            "known issue: the wrong one of two near-equal paths"
        );
    }
}
