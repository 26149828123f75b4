//! Checks on forwarding tables: cycles, and pairs of nodes without a working path.
//!
//! A packet keeps its bucket from end to end, so both checks follow sets of buckets rather than nodes.

use neap_scenario::{Nanos, Network, NodeIx};

use crate::NextHops;
use crate::tally::Tally;

const ALL_BUCKETS: u64 = u64::MAX;

/// Finds cycles without allocating, since it runs after every route change.
pub struct LoopSearch {
    /// For each node, the buckets that the present search has followed out of it.
    followed: Vec<u64>,
    touched: Vec<NodeIx>,
    open: Vec<(NodeIx, u64)>,
}

impl LoopSearch {
    pub fn new(nodes: usize) -> Self {
        Self { followed: vec![0; nodes], touched: Vec::new(), open: Vec::new() }
    }

    /// A cycle on which some bucket leaves `start` and comes back to it.
    pub fn cycle(&mut self, start: NodeIx, mut route: impl FnMut(NodeIx) -> NextHops) -> Option<Vec<NodeIx>> {
        self.touched.drain(..).for_each(|node| self.followed[node] = 0);
        self.open.clear();
        self.open.extend(route(start));
        while let Some((node, buckets)) = self.open.pop() {
            let fresh = buckets & !self.followed[node];
            if fresh == 0 {
                continue;
            }
            if node == start {
                let bucket = 1 << fresh.trailing_zeros();
                let next = |&at: &NodeIx| route(at).iter().find(|hop| hop.1 & bucket != 0).map(|hop| hop.0);
                let onward = std::iter::successors(Some(start), next).skip(1).take(self.followed.len());
                let between = onward.take_while(|&at| at != start);
                return Some([start].into_iter().chain(between).chain([start]).collect());
            }
            self.followed[node] |= fresh;
            self.touched.push(node);
            self.open.extend(route(node).into_iter().map(|(next, buckets)| (next, buckets & fresh)));
        }
        None
    }
}

/// Counts each ordered pair of live, connected nodes for which some bucket does not arrive.
pub fn count_unrouted(
    network: &Network,
    at: Nanos,
    mut route: impl FnMut(NodeIx, NodeIx) -> NextHops,
    unrouted: &mut Tally,
) {
    let scenario = network.scenario();
    let components = network.components();
    let mut senders: Vec<Vec<(NodeIx, u64)>> = vec![Vec::new(); components.len()];
    let mut arriving = vec![0; components.len()];
    for dest in 0..components.len() {
        let sources =
            (0..components.len()).filter(|&node| node != dest && components[node] == components[dest]);
        senders.iter_mut().for_each(Vec::clear);
        for node in sources.clone() {
            for (next, buckets) in route(node, dest) {
                if scenario.dir(node, next).is_some_and(|dir| network.carries(dir)) {
                    senders[next].push((node, buckets));
                }
            }
        }
        arriving.fill(0);
        arriving[dest] = ALL_BUCKETS;
        let mut open = vec![dest];
        while let Some(next) = open.pop() {
            for &(node, buckets) in &senders[next] {
                let fresh = buckets & arriving[next] & !arriving[node];
                if fresh != 0 {
                    arriving[node] |= fresh;
                    open.push(node);
                }
            }
        }
        for node in sources.filter(|&node| arriving[node] != ALL_BUCKETS) {
            let [node, dest] = [node, dest].map(|node| &scenario.nodes[node].name);
            unrouted.add(at, || format!("{node} had no working path to {dest}"));
        }
    }
}
