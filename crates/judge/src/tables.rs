//! Checks on forwarding tables: cycles, and pairs of nodes without a working path.

use std::ops::Range;

use neap_scenario::{Hop, Nanos, Network, NodeIx, SECOND};

use crate::Mode;
use crate::excuse::{Record, Route};
use crate::routes::Routes;
use crate::tally::Tally;
use crate::terms::SETTLING;
use crate::timeline::Timeline;

/// Checks of all tables lie at least this far apart for each pair of nodes: 8 s among 900 nodes.
const GAP_PER_PAIR: Nanos = 10_000;
/// How long it may take to read real daemons' tables, and so the least gap between two readings.
const READING: Nanos = 2 * SECOND;

/// The cycle on which the next hops lead from `start` back to it, among so many `nodes`.
pub fn cycle(
    nodes: usize,
    start: NodeIx,
    next_hop: impl Fn(NodeIx) -> Option<NodeIx>,
) -> Option<Vec<NodeIx>> {
    let walk = || std::iter::successors(Some(start), |&node| next_hop(node));
    let length = walk().skip(1).take(nodes).position(|node| node == start)?;
    Some(walk().take(length + 2).collect())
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

    /// Finds each ordered pair that has been joined for 10 s, and between which the tables lead nowhere.
    pub fn check(
        &mut self,
        timeline: &Timeline,
        at: Nanos,
        next_hop: impl Fn(NodeIx, NodeIx) -> Option<Hop>,
    ) {
        let (scenario, recently) = (timeline.scenario, self.recently(at));
        // The tables cannot yet know of an event at this very moment.
        let (network, nodes) = (Network::at(scenario, at.saturating_sub(1)), scenario.nodes.len());
        let (mut senders, mut arrives, mut pairs) = (vec![Vec::new(); nodes], vec![false; nodes], Vec::new());
        let running: Vec<_> = (0..nodes).filter(|&node| network.is_running(node)).collect();
        let upset: Vec<_> = (0..scenario.dirs()).map(|dir| timeline.dir_upset(dir, &recently)).collect();
        for &dest in running.iter().filter(|&&dest| !timeline.node_upset(dest, &recently)) {
            senders.iter_mut().for_each(Vec::clear);
            let mut open = vec![dest];
            for &node in running.iter().filter(|&&node| node != dest) {
                match next_hop(node, dest).and_then(|next| Some((next.node(), scenario.dir(node, next)?))) {
                    // A recent event bears on every route that leads there, so it is as good as arrived.
                    Some((_, dir)) if upset[dir] => open.push(node),
                    Some((next, dir)) if network.carries(dir) => senders[next].push(node),
                    _ => {}
                }
            }
            arrives.fill(false);
            while let Some(node) = open.pop() {
                arrives[node] = true;
                open.append(&mut senders[node]);
            }
            let times = || timeline.upsets(&recently).iter().chain([&recently.start]);
            let joined = |node| times().all(|&time| timeline.joined(node, dest, time));
            let unrouted = running.iter().filter(|&&node| !arrives[node] && joined(node));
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
