//! The judge's copy of the tables through the run, and the changes that the nodes have told of.

use std::ops::Range;

use neap_scenario::{DirIx, Hop, Nanos, NodeIx, Scenario};
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::terms::SETTLING;

/// A direction that a route used, and until when.
pub type Use = (DirIx, Nanos);

/// The next hop that one node gave one destination from some time on.
#[derive(Clone)]
struct Entry {
    at: Nanos,
    node: u16,
    next: Option<Hop>,
}

/// Traffic that an ingress put on other paths. Each path is its nodes, or some of them.
#[derive(Clone)]
pub struct Steered {
    pub at: Nanos,
    pub node: NodeIx,
    pub left: Vec<Vec<Hop>>,
    pub taken: Vec<Vec<Hop>>,
}

/// All nodes' routes to one destination.
#[derive(Clone, Default)]
struct Column {
    at_zero: Vec<Option<Hop>>,
    entries: Vec<Entry>,
    steered: Vec<Steered>,
}

pub struct Routes<'a> {
    scenario: &'a Scenario,
    columns: Vec<Column>,
}

impl Column {
    fn entries(&self, node: NodeIx) -> &[Entry] {
        let later = &self.entries[self.entries.partition_point(|entry| usize::from(entry.node) < node)..];
        &later[..later.partition_point(|entry| usize::from(entry.node) == node)]
    }

    /// The next hop after some of a node's entries.
    fn next_hop(&self, node: NodeIx, entries: &[Entry]) -> Option<Hop> {
        entries.last().map(|last| last.next).or(self.at_zero.get(node).copied()).flatten()
    }

    /// The node's next hops in `during`, each for as long as it lasted. One that was lost lasts a little longer, as
    /// nodes that have yet to hear of that still count on it.
    fn stays(&self, node: NodeIx, during: &Range<Nanos>) -> SmallVec<[(Hop, Range<Nanos>); 2]> {
        let (entries, mut start) = (self.entries(node), during.start);
        let mut stays: SmallVec<[(Hop, Range<Nanos>); 2]> = SmallVec::new();
        while start < during.end {
            let (mut passed, coming) = entries.split_at(entries.partition_point(|entry| entry.at <= start));
            let mut until = coming.first().map_or(during.end, |entry| entry.at.min(during.end));
            if let Some((lost, earlier)) =
                passed.split_last().filter(|(last, _)| last.next.is_none() && start < last.at + SETTLING)
            {
                (passed, until) = (earlier, until.min(lost.at + SETTLING));
            }
            match (self.next_hop(node, passed), stays.last_mut()) {
                (Some(next), Some((same, stay))) if *same == next && stay.end == start => stay.end = until,
                (next, _) => stays.extend(next.map(|next| (next, start..until))),
            }
            start = until;
        }
        stays
    }
}

impl<'a> Routes<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, columns: vec![Column::default(); scenario.nodes.len()] }
    }

    pub fn set_at_zero(&mut self, node: NodeIx, dest: NodeIx, next: Option<Hop>) {
        let at_zero = &mut self.columns[dest].at_zero;
        at_zero.resize(self.scenario.nodes.len(), None);
        at_zero[node] = next;
    }

    pub fn set_next_hop(&mut self, at: Nanos, node: NodeIx, dest: NodeIx, next: Option<Hop>) {
        self.columns[dest].entries.push(Entry { at, node: node as u16, next });
    }

    pub fn add_steered(&mut self, dest: NodeIx, steered: Steered) {
        self.columns[dest].steered.push(steered);
    }

    /// Ends the record. Everything below needs it.
    pub fn close(&mut self) {
        self.columns.par_iter_mut().with_min_len(64).for_each(|column| {
            column.entries.sort_by_key(|entry| (entry.node, entry.at));
            column.steered.sort_by_key(|steered| (steered.node, steered.at));
        });
        for dest in 0..self.columns.len() {
            let mut steered = std::mem::take(&mut self.columns[dest].steered);
            steered.retain(|steered| !self.is_in_name_only(dest, steered));
            self.columns[dest].steered = steered;
        }
    }

    fn has_new_next_hop(&self, at: Nanos, node: NodeIx, dest: NodeIx) -> bool {
        self.columns[dest].entries(node).binary_search_by_key(&at, |entry| entry.at).is_ok()
    }

    /// Whether flows went between a detour and the vector's path, and the two are the same.
    fn is_in_name_only(&self, dest: NodeIx, steered: &Steered) -> bool {
        let &Steered { at, node, ref left, ref taken } = steered;
        let dirs = |path: &Vec<Hop>| {
            let mut uses = Vec::new();
            self.spell_out(path, dest, at..at + 1, &mut uses);
            uses
        };
        let Some(first) = left.first().filter(|_| !taken.is_empty()).map(dirs) else { return false };
        !self.has_new_next_hop(at, node, dest) && left.iter().chain(taken).all(|path| dirs(path) == first)
    }

    pub fn has_change(&self, at: Nanos, node: NodeIx, dest: NodeIx) -> bool {
        self.has_new_next_hop(at, node, dest) || !self.steered(node, dest, &(at..at + 1)).is_empty()
    }

    /// Each node and time at which the route to `dest` changed, in that order.
    pub fn changes(&self, dest: NodeIx) -> Vec<(NodeIx, Nanos)> {
        let Column { entries, steered, .. } = &self.columns[dest];
        let of_tables = entries.iter().map(|entry| (entry.node.into(), entry.at));
        let mut changes: Vec<_> = of_tables.chain(steered.iter().map(|it| (it.node, it.at))).collect();
        changes.sort();
        changes.dedup();
        changes
    }

    fn steered(&self, node: NodeIx, dest: NodeIx, during: &Range<Nanos>) -> &[Steered] {
        let steered = &self.columns[dest].steered;
        let place = |at| steered.partition_point(|it| (it.node, it.at) < (node, at));
        &steered[place(during.start)..place(during.end)]
    }

    /// Adds all that the route used or was given in `during`.
    pub fn used(&self, node: NodeIx, dest: NodeIx, during: &Range<Nanos>, uses: &mut Vec<Use>) {
        self.follow(node, dest, during.clone(), uses);
        for Steered { at, left, taken, .. } in self.steered(node, dest, during) {
            left.iter().for_each(|path| self.spell_out(path, dest, *at..at + 1, uses));
            taken.iter().for_each(|path| self.spell_out(path, dest, *at..during.end, uses));
        }
    }

    /// The directions that the change at the end of `before` left and those that it took.
    pub fn left_and_taken(&self, node: NodeIx, dest: NodeIx, before: Range<Nanos>) -> [Vec<DirIx>; 2] {
        let (mut left, mut taken, after) = (Vec::new(), Vec::new(), before.end..before.end + 1);
        let (column, entries) = (&self.columns[dest], self.columns[dest].entries(node));
        let [old, new] =
            [after.start, after.end].map(|at| &entries[..entries.partition_point(|entry| entry.at < at)]);
        if old.len() < new.len() {
            self.follow(node, dest, before.clone(), &mut left);
            if let Some(next) = column.next_hop(node, new) {
                self.spell_out(&[node.into(), next], dest, after.clone(), &mut taken);
            }
        }
        for steered in self.steered(node, dest, &after) {
            steered.left.iter().for_each(|path| self.spell_out(path, dest, before.clone(), &mut left));
            steered.taken.iter().for_each(|path| self.spell_out(path, dest, after.clone(), &mut taken));
        }
        [left, taken].map(|uses| uses.into_iter().map(|(dir, _)| dir).collect())
    }

    /// Goes from each of `nodes` to the next and then to `dest`, by the tables between nodes that are no neighbours.
    fn spell_out(&self, nodes: &[Hop], dest: NodeIx, during: Range<Nanos>, uses: &mut Vec<Use>) {
        for &[from, to] in nodes.array_windows() {
            match self.scenario.dir(from.node(), to) {
                Some(_) => uses.extend(self.scenario.ways(from.node(), to).map(|dir| (dir, during.end))),
                None => self.follow(from.node(), to.node(), during.clone(), uses),
            }
        }
        nodes.last().into_iter().for_each(|&last| self.follow(last.node(), dest, during.clone(), uses));
    }

    /// Adds every direction on which the tables led from `from` to `dest` at some moment of `during`.
    ///
    /// The tables give one path at each moment, so a walk forks only in time, and only its own trail can show a loop.
    fn follow(&self, from: NodeIx, dest: NodeIx, during: Range<Nanos>, uses: &mut Vec<Use>) {
        let mut trail: SmallVec<[NodeIx; 16]> = SmallVec::new();
        let mut forks: SmallVec<[_; 4]> = [(0, from, during)].into_iter().collect();
        while let Some((depth, node, during)) = forks.pop() {
            trail.truncate(depth);
            if node == dest || trail.contains(&node) {
                continue;
            }
            trail.push(node);
            for (next, stay) in self.columns[dest].stays(node, &during) {
                uses.extend(self.scenario.ways(node, next).map(|dir| (dir, stay.end)));
                forks.push((depth + 1, next.node(), stay));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn routes_that_are_lost_and_found_again_and_again_along_a_chain_are_one_walk() {
        let tunnel = |at: usize| json!({"a": at.to_string(), "b": (at + 1).to_string(), "delay_ms": 1, "rate_mbit": 1});
        let nodes: Vec<_> = (0..60).map(|at| json!({"name": at.to_string()})).collect();
        let tunnels: Vec<_> = (0..59).map(tunnel).collect();
        let file = json!({"name": "chain", "duration_s": 9, "nodes": nodes, "tunnels": tunnels, "flows": []});
        let scenario = Scenario::from_json(&file.to_string()).unwrap();
        let (mut routes, mut uses) = (Routes::new(&scenario), Vec::new());
        for node in 0..59 {
            routes.set_at_zero(node, 59, Some((node + 1).into()));
            for turn in 1..60 {
                routes.set_next_hop(
                    turn * 100 + node as Nanos,
                    node,
                    59,
                    (turn % 2 == 0).then_some((node + 1).into()),
                );
            }
        }
        routes.close();
        routes.used(0, 59, &(0..10_000), &mut uses);
        assert_eq!(uses, Vec::from_iter((0..59).map(|tunnel| (2 * tunnel, 10_000))));
    }
}
