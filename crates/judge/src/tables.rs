//! Checks on forwarding tables: cycles, and pairs of nodes without a working path.
//!
//! A packet keeps its bucket from end to end, so both checks follow sets of buckets rather than nodes.

use std::ops::Range;

use neap_scenario::{Nanos, Network, NodeIx, SECOND};

use crate::excuse::{Record, Route};
use crate::routes::Routes;
use crate::tally::Tally;
use crate::terms::SETTLING;
use crate::timeline::Timeline;
use crate::{Mode, NextHops};

const ALL_BUCKETS: u64 = u64::MAX;
/// Checks of all tables lie at least this far apart for each pair of nodes: 8 s among 900 nodes.
const GAP_PER_PAIR: Nanos = 10_000;
/// How long it may take to read real daemons' tables, and so the least gap between two readings.
const READING: Nanos = 2 * SECOND;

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

/// The pairs of nodes that had no working path at a check.
pub struct Unrouted {
    reading: Nanos,
    found: Vec<(Nanos, Vec<[u16; 2]>)>,
}

impl Unrouted {
    pub fn new(mode: Mode) -> Self {
        Self { reading: if mode == Mode::Run { READING } else { 0 }, found: Vec::new() }
    }

    /// 10 s after time 0 and after each event, or as soon after that as the last check allows.
    pub fn times(&self, timeline: &Timeline) -> Vec<Nanos> {
        let gap = self.reading.max(GAP_PER_PAIR * timeline.scenario.nodes.len().pow(2) as Nanos);
        let mut times = vec![SETTLING];
        for due in timeline.instants.iter().map(|at| at + SETTLING) {
            let last = times[times.len() - 1];
            times.extend((last < due).then(|| due.max(last + gap)));
        }
        times.retain(|&at| at < timeline.scenario.duration);
        times
    }

    /// An event at one of these times may still be unrepaired at a check.
    fn recently(&self, at: Nanos) -> Range<Nanos> {
        (at + 1).saturating_sub(SETTLING)..at + self.reading
    }

    /// Finds each ordered pair that has been joined for 10 s, and between which some traffic does not arrive.
    pub fn check(
        &mut self,
        timeline: &Timeline,
        at: Nanos,
        mut route: impl FnMut(NodeIx, NodeIx) -> NextHops,
    ) {
        let (scenario, recently) = (timeline.scenario, self.recently(at));
        // The tables cannot yet know of an event at this very moment.
        let (network, nodes) = (Network::at(scenario, at.saturating_sub(1)), scenario.nodes.len());
        let mut senders: Vec<Vec<(NodeIx, u64)>> = vec![Vec::new(); nodes];
        let (mut arriving, mut pairs) = (vec![0; nodes], Vec::new());
        let running: Vec<_> = (0..nodes).filter(|&node| network.is_running(node)).collect();
        let upset: Vec<_> = (0..scenario.dirs()).map(|dir| timeline.dir_upset(dir, &recently)).collect();
        for &dest in running.iter().filter(|&&dest| !timeline.node_upset(dest, &recently)) {
            senders.iter_mut().for_each(Vec::clear);
            arriving.fill(0);
            arriving[dest] = ALL_BUCKETS;
            let mut open = vec![dest];
            for &node in running.iter().filter(|&&node| node != dest) {
                for (next, buckets) in route(node, dest) {
                    match scenario.dir(node, next) {
                        // A recent event bears on every route that leads there, so it is as good as arrived.
                        Some(dir) if upset[dir] => {
                            arriving[node] |= buckets;
                            open.push(node);
                        }
                        Some(dir) if network.carries(dir) => senders[next].push((node, buckets)),
                        _ => {}
                    }
                }
            }
            while let Some(next) = open.pop() {
                for &(node, buckets) in &senders[next] {
                    let fresh = buckets & arriving[next] & !arriving[node];
                    if fresh != 0 {
                        arriving[node] |= fresh;
                        open.push(node);
                    }
                }
            }
            let times = || timeline.upsets(&recently).iter().chain([&recently.start]);
            let joined = |node| times().all(|&time| timeline.joined(node, dest, time));
            let unrouted = running.iter().filter(|&&node| arriving[node] != ALL_BUCKETS && joined(node));
            pairs.extend(unrouted.map(|&node| [node as u16, dest as u16]));
        }
        self.found.push((at, pairs));
    }

    /// Counts those on which no event of the last 10 s bears.
    pub fn finish(&self, record: &Record, tables: &Routes) -> Tally {
        let (mut search, mut unrouted) = (record.search(), Tally::default());
        for (at, pairs) in &self.found {
            for [node, dest] in pairs.iter().map(|pair| pair.map(NodeIx::from)) {
                if !(Route { record, tables: Some(tables), node, dest })
                    .is_borne_on(&mut search, &self.recently(*at))
                {
                    let [node, dest] = [node, dest].map(|node| &record.timeline.scenario.nodes[node].name);
                    unrouted.add(*at, || format!("{node} had no working path to {dest}"));
                }
            }
        }
        unrouted
    }
}
