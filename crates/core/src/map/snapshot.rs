//! The map as it was at one moment, from which another thread can work out the nodes behind a next hop.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::graph::{Branch, dijkstra};
use crate::link::LAST_RESORT;
use crate::vector::SlotSet;
use crate::wire::{Adjacency, MAX_HOPS};
use crate::{Metric, NodeId};

/// The lists of this many ids in a row are shared as one.
const PAGE: usize = 32;
type Page = [Option<Arc<[Adjacency]>>; PAGE];

/// Every other node's list of tunnels. It shares them with the map page by page, so taking one costs little.
#[derive(Clone, Default)]
pub struct MapSnapshot {
    pages: Vec<Option<Arc<Page>>>,
    tunnels: usize,
    /// The ids of the members of groups. Their places have the tunnels that lead to them.
    members: SlotSet,
}

/// The shortest paths from one neighbour that do not come back through this node.
pub struct OnwardPaths {
    tree: Vec<Branch>,
    /// By node: how much longer than the shortest path another is at least, which comes to it from another node.
    rivals: Vec<Metric>,
}

impl MapSnapshot {
    pub(super) fn set(&mut self, node: NodeId, list: Option<Arc<[Adjacency]>>) {
        let id = usize::from(node.0);
        self.members.remove(id);
        self.tunnels = self.tunnels + list.as_ref().map_or(0, |it| it.len()) - self.list(node).len();
        self.pages.resize(self.pages.len().max(id / PAGE + 1), None);
        Arc::make_mut(self.pages[id / PAGE].get_or_insert_default())[id % PAGE] = list;
    }

    pub(super) fn set_member(&mut self, node: NodeId, inward: &[Adjacency]) {
        self.set(node, Some(inward.into()));
        self.members.insert(node.0.into());
    }

    fn list(&self, node: NodeId) -> &[Adjacency] {
        let id = usize::from(node.0);
        self.pages.get(id / PAGE).and_then(|page| page.as_ref()?[id % PAGE].as_deref()).unwrap_or_default()
    }

    /// The work of [`Self::paths_from`], counted in tunnels. Its tables by node count too, as ids may be sparse.
    pub fn search_size(&self) -> usize {
        self.tunnels + self.pages.len() * PAGE / 16
    }

    /// Works out the shortest paths from a neighbour to all nodes. This takes a look at every tunnel.
    pub fn paths_from(&self, neighbour: NodeId) -> OnwardPaths {
        let (mut members, mut to_members) = (self.members.clone(), BTreeMap::<_, Vec<_>>::new());
        while let Some(to) = members.pop().map(|id| NodeId(id as u16)) {
            self.list(to)
                .iter()
                .for_each(|it| to_members.entry(it.to).or_default().push(Adjacency { to, ..*it }));
        }
        let tunnels = |node: NodeId| {
            let listed = if self.members.contains(node.0.into()) { &[] } else { self.list(node) };
            let all = listed.iter().chain(to_members.get(&node).into_iter().flatten());
            all.filter(|it| it.cost < LAST_RESORT).map(|it| (it.to, it.cost))
        };
        let tree = dijkstra(neighbour, tunnels);
        let mut paths = OnwardPaths { rivals: vec![Metric::INFINITE; tree.len()], tree };
        let mut turning_back = Vec::new();
        for from in (0..paths.tree.len()).map(|id| NodeId(id as u16)) {
            let Some(length) = paths.length(from) else { continue };
            for (to, cost) in tunnels(from) {
                let branch = paths.tree[usize::from(to.0)];
                let longer = Metric((length + cost).0.saturating_sub(branch.length.0));
                let may_lead_there = |node: &NodeId| paths.tree[usize::from(node.0)].length >= branch.length;
                if paths.backwards(from).take_while(may_lead_there).any(|it| it == to) {
                    turning_back.push((from, to, longer));
                } else if branch.previous != Some(from) {
                    paths.note_rival(to, longer);
                }
            }
        }
        // A path visits no node twice. So it can come to a node from one behind it only if it got there another way.
        for (from, to, longer) in turning_back {
            let other_way = paths.least_rival(paths.backwards(from).take_while(|&it| it != to));
            paths.note_rival(to, other_way + longer);
        }
        paths
    }
}

/// Lists and announcements both leave out small changes.
fn slack(hops: usize, announced: Metric) -> u32 {
    80 * hops as u32 + announced.0 / 16
}

impl OnwardPaths {
    fn length(&self, node: NodeId) -> Option<Metric> {
        Some(self.tree.get(usize::from(node.0))?.length).filter(|length| length.is_finite())
    }

    /// The shortest path from its end to the neighbour.
    fn backwards(&self, from: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::successors(Some(from), |node| self.tree[usize::from(node.0)].previous)
    }

    fn note_rival(&mut self, node: NodeId, longer: Metric) {
        let least = &mut self.rivals[usize::from(node.0)];
        *least = longer.min(*least);
    }

    fn least_rival(&self, nodes: impl Iterator<Item = NodeId>) -> Metric {
        nodes.map(|it| self.rivals[usize::from(it.0)]).min().unwrap_or(Metric::INFINITE)
    }

    /// The nodes after the neighbour on its shortest path to `dest`, if that path is as long as the neighbour has
    /// `announced`. If the lengths differ, the map is behind or ahead of the vector, or a hold keeps the
    /// route on another path.
    pub fn shortest(&self, dest: NodeId, announced: Metric) -> Option<Vec<NodeId>> {
        let length = self.length(dest)?;
        let mut path: Vec<_> = self.backwards(dest).collect();
        path.pop();
        path.reverse();
        let fits = length.0.abs_diff(announced.0) <= slack(path.len(), announced);
        (path.len() <= MAX_HOPS && fits).then_some(path)
    }

    /// The same, unless another path may have that length too.
    pub fn to(&self, dest: NodeId, announced: Metric) -> Option<Vec<NodeId>> {
        let path = self.shortest(dest, announced)?;
        let second = self.length(dest)? + self.least_rival(path.iter().copied());
        (second.0.saturating_sub(announced.0) > slack(path.len() + 1, announced)).then_some(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;
    use crate::map::Map;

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
            map.set_list(NodeId(node), Some(list.into()), <_>::default());
        }
        let paths = map.snapshot(NodeId(1)).paths_from(NodeId(2));
        assert_eq!(paths.to(NodeId(4), Metric(12_100)), Some(vec![NodeId(3), NodeId(4)]));
        assert_eq!(paths.to(NodeId(4), Metric(20_000)), None);
        assert_eq!(paths.to(NodeId(2), Metric::ZERO), Some(Vec::new()));
        assert_eq!(paths.to(NodeId(9), Metric(12_000)), None);
    }

    /// Node 2 announces just the length of its way by 4, where a hold keeps it. The way by 3 is a little shorter.
    #[test]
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
            map.set_list(NodeId(node), Some(list.iter().map(adjacency).collect()), <_>::default());
        }
        let paths = map.snapshot(NodeId(1)).paths_from(NodeId(2));
        let by_3 = Some(vec![NodeId(3), NodeId(5)]);
        assert_eq!(paths.shortest(NodeId(5), Metric(10_000)), by_3);
        // An announcement leaves out small changes, so even the very length of the way by 3 may be the other's.
        assert_eq!([10_000, 10_200].map(|it| paths.to(NodeId(5), Metric(it))), [None, None]);
        assert_eq!(paths.to(NodeId(3), Metric(5_000)), Some(vec![NodeId(3)]));
    }

    #[test]
    fn a_path_is_named_only_if_a_search_of_all_paths_finds_no_other_that_fits() {
        use rand::{RngExt, SeedableRng};

        let (mut rng, mut named) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..2000 {
            let (mut map, mut lists) = (Map::default(), vec![Vec::new(); 8]);
            for (from, to) in (2..8).flat_map(|from| (2..8).map(move |to| (from, to))) {
                let cost = Metric([100, 300, 5_000, 5_100, 20_000][rng.random_range(0..5)]);
                let tunnel = Adjacency { link: LinkId(to), to: NodeId(to), cost, fits: None };
                lists[usize::from(from)].extend((from != to && rng.random_bool(0.4)).then_some(tunnel));
                map.set_list(NodeId(from), Some(lists[usize::from(from)].clone().into()), <_>::default());
            }
            let paths = map.snapshot(NodeId(1)).paths_from(NodeId(2));
            let Some(length) = paths.length(NodeId(7)) else { continue };
            let Some(path) = paths.to(NodeId(7), length) else { continue };
            let mut open = vec![(vec![NodeId(2)], 0)];
            while let Some((nodes, sum)) = open.pop() {
                let last = nodes[nodes.len() - 1];
                assert!(last.0 != 7 || nodes[1..] == path || sum > length.0 + slack(path.len(), length));
                let onward = lists[usize::from(last.0)].iter().filter(|it| !nodes.contains(&it.to));
                open.extend(onward.map(|it| ([&nodes[..], &[it.to]].concat(), sum + it.cost.0)));
            }
            named += 1;
        }
        assert!(named > 1000, "{named}");
    }
}
