//! Paths, the history of a flow's paths, and the search for the fastest one that meets a condition.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use neap_scenario::{DirIx, Hop, Nanos, NodeIx, Rule, Scenario};
use smallvec::SmallVec;

use crate::distances::{DELAY_UNIT, Distances, INFINITE};
use crate::timeline::{Timeline, in_force};

/// The directions that a path takes, in order.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Path(SmallVec<[u32; 6]>);

impl Path {
    pub fn through(scenario: &Scenario, nodes: &[Hop]) -> Self {
        scenario.dirs_along(nodes).collect()
    }

    pub fn dirs(&self) -> impl ExactSizeIterator<Item = DirIx> + Clone {
        self.0.iter().map(|&dir| dir as DirIx)
    }

    /// The source first. An empty path has none.
    pub fn nodes(&self, scenario: &Scenario) -> impl Iterator<Item = NodeIx> {
        let source = self.dirs().next().map(|dir| scenario.ends(dir).0);
        source.into_iter().chain(self.dirs().map(|dir| scenario.ends(dir).1))
    }

    /// The directions from `node` on. None if the path does not leave that node.
    pub fn beyond(&self, scenario: &Scenario, node: NodeIx) -> impl Iterator<Item = DirIx> {
        self.dirs().skip_while(move |&dir| scenario.ends(dir).0 != node)
    }

    /// How many of its first hops are those between `nodes`.
    pub fn shared_hops(&self, scenario: &Scenario, nodes: &[Hop]) -> usize {
        let same = |ours: Hop, next: Hop| ours.node() == next.node() && next.nth.is_none_or(|_| ours == next);
        self.dirs()
            .zip(nodes.iter().skip(1))
            .take_while(|&(dir, &next)| same(scenario.hop(dir), next))
            .count()
    }
}

impl FromIterator<DirIx> for Path {
    fn from_iter<I: IntoIterator<Item = DirIx>>(dirs: I) -> Self {
        Self(dirs.into_iter().map(|dir| dir as u32).collect())
    }
}

/// The paths on which a flow has arrived, each from when it took it. A path is empty while the flow is known to be dark.
#[derive(Clone, Default)]
pub struct PathLog(SmallVec<[(Nanos, Path); 1]>);

impl PathLog {
    /// Calls must come in order of time.
    pub fn take(&mut self, scenario: &Scenario, at: Nanos, nodes: &[Hop]) {
        let hops = nodes.len().saturating_sub(1);
        if self.latest().is_none_or(|path| path.0.len() != hops || path.shared_hops(scenario, nodes) != hops)
        {
            self.0.push((at, Path::through(scenario, nodes)));
        }
    }

    pub fn latest(&self) -> Option<&Path> {
        self.0.last().map(|entry| &entry.1)
    }

    pub fn at(&self, time: Nanos) -> Option<&Path> {
        in_force(&self.0, time)
    }

    /// Each path that it was on, with the part of `during` that it spent there.
    pub fn during(&self, during: Range<Nanos>) -> impl DoubleEndedIterator<Item = (Range<Nanos>, &Path)> {
        let first = self.0.partition_point(|entry| entry.0 <= during.start).saturating_sub(1);
        let end = self.0.partition_point(|entry| entry.0 < during.end);
        let stay = move |index: usize| {
            let (from, path) = &self.0[index];
            let until = self.0.get(index + 1).map_or(during.end, |next| next.0.min(during.end));
            (during.start.max(*from)..until, path)
        };
        (first..end).map(stay).filter(|(stay, path)| !stay.is_empty() && !path.0.is_empty())
    }
}

/// The least that the delay between two nodes can be at any time in the run.
pub struct Bounds<'a> {
    scenario: &'a Scenario,
    distances: Distances<'a>,
}

impl<'a> Bounds<'a> {
    pub fn new(timeline: &Timeline<'a>) -> Self {
        let scenario = timeline.scenario;
        let bytes = (0..scenario.flows.len())
            .map(|flow| timeline.bytes(flow))
            .fold(timeline.packet_bytes, usize::min);
        // The lesser of the two directions, so that it also bounds their mean.
        let least = |dir: DirIx| {
            let both = timeline.all_params(dir).chain(timeline.all_params(dir ^ 1));
            both.map(|params| ((params.empty_delay(bytes) / DELAY_UNIT) as u32).max(1))
                .fold(INFINITE, u32::min)
        };
        let mut distances = Distances::new(scenario);
        distances.update((0..scenario.dirs()).map(least).collect(), 0..scenario.nodes.len());
        Self { scenario, distances }
    }

    pub fn between(&self, from: NodeIx, to: NodeIx) -> Nanos {
        Nanos::from(self.distances.between(from, to)) * DELAY_UNIT
    }

    pub fn search(&self) -> Search<'_> {
        let best = vec![UNSEEN; self.scenario.nodes.len()];
        Search { bounds: self, best, seen: Vec::new(), open: BinaryHeap::new() }
    }
}

const UNSEEN: (Nanos, DirIx) = (Nanos::MAX, 0);

/// An A* search, with the [`Bounds`] as its estimate, so that it sees little more than the path that it finds.
pub struct Search<'a> {
    bounds: &'a Bounds<'a>,
    /// For each node, the least delay to it so far, and the last direction of that path.
    best: Vec<(Nanos, DirIx)>,
    seen: Vec<NodeIx>,
    open: BinaryHeap<Reverse<(Nanos, NodeIx)>>,
}

impl Search<'_> {
    /// The path that the rule likes best, if its delay and its price add up to less than `below`, and that sum.
    pub fn best(
        &mut self,
        rule: &Rule,
        ends: (NodeIx, NodeIx),
        below: Nanos,
        delay: impl Fn(DirIx) -> Option<Nanos>,
    ) -> Option<(Nanos, Path)> {
        let scenario = self.bounds.scenario;
        self.fastest(ends, below, |dir| {
            Some(rule.allows(scenario, dir).then(|| delay(dir))?? + rule.price(scenario, dir))
        })
    }

    /// The fastest path that takes less than `below`, and its delay. A `delay` of `None` bars a direction.
    fn fastest(
        &mut self,
        (from, to): (NodeIx, NodeIx),
        below: Nanos,
        delay: impl Fn(DirIx) -> Option<Nanos>,
    ) -> Option<(Nanos, Path)> {
        let Self { bounds, best, seen, open } = self;
        seen.drain(..).for_each(|node| best[node] = UNSEEN);
        open.clear();
        best[from].0 = 0;
        seen.push(from);
        open.push(Reverse((bounds.between(from, to), from)));
        while let Some(Reverse((estimate, node))) = open.pop() {
            let so_far = best[node].0;
            if node == to {
                let into = |node: NodeIx| (node != from).then(|| best[node].1);
                let mut path: Path =
                    std::iter::successors(into(to), |&dir| into(bounds.scenario.ends(dir).0)).collect();
                path.0.reverse();
                return Some((so_far, path));
            }
            if estimate > so_far + bounds.between(node, to) {
                continue;
            }
            let links = bounds.scenario.nodes[node].links.iter();
            for &(next, dir) in links.filter(|link| bounds.scenario.may_enter(link.0, to)) {
                let limit = best[next].0.min(below.saturating_sub(bounds.between(next, to)));
                let may_gain = so_far + Nanos::from(bounds.distances.weight(dir)) * DELAY_UNIT < limit;
                let total = may_gain.then(|| delay(dir)).flatten().map(|step| so_far + step);
                if let Some(total) = total.filter(|&total| total < limit) {
                    best[next] = (total, dir);
                    seen.push(next);
                    open.push(Reverse((total + bounds.between(next, to), next)));
                }
            }
        }
        None
    }
}
