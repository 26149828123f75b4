//! Shortest distances to many destinations, repaired rather than recomputed when weights change.
//!
//! An event changes a few tunnels, which most destinations' trees do not use. So a change first forgets the
//! distances that may have relied on a direction that got worse, and then runs Dijkstra's algorithm from the
//! edge of what is left, and from the directions that got better.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use neap_scenario::{DirIx, Nanos, NodeIx, Scenario};
use rayon::prelude::*;

/// Distances are 32 bits, to keep 5,000 trees small. As a delay, this unit allows paths of up to seven minutes.
pub const DELAY_UNIT: Nanos = 100;
/// The weight of an unusable direction, and the distance of an unreachable node.
pub const INFINITE: u32 = u32::MAX;

type Frontier = BinaryHeap<Reverse<(u32, u32)>>;

pub struct Distances<'a> {
    scenario: &'a Scenario,
    /// For each direction; at least 1.
    weights: Vec<u32>,
    /// For each destination, every node's distance to it. Empty until it is wanted.
    trees: Vec<Vec<u32>>,
}

impl<'a> Distances<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, weights: vec![INFINITE; scenario.dirs()], trees: vec![vec![]; scenario.nodes.len()] }
    }

    /// Takes new weights, and from now on keeps the distances to each destination in `wanted`.
    pub fn update(&mut self, weights: Vec<u32>, wanted: impl Iterator<Item = NodeIx>) {
        let old = std::mem::replace(&mut self.weights, weights);
        let changed: Vec<_> = (0..old.len()).filter(|&dir| old[dir] != self.weights[dir]).collect();
        let mut is_wanted = vec![false; self.trees.len()];
        wanted.for_each(|dest| is_wanted[dest] = true);
        let (scenario, weights) = (self.scenario, &self.weights);
        self.trees.par_iter_mut().enumerate().with_min_len(64).for_each(|(dest, tree)| {
            let graph = Graph { scenario, weights, dest };
            if !tree.is_empty() {
                graph.repair(tree, &old, &changed);
            } else if is_wanted[dest] {
                *tree = vec![INFINITE; is_wanted.len()];
                let mut frontier = Frontier::new();
                improve(tree, &mut frontier, dest, 0);
                graph.spread(tree, frontier);
            }
        });
    }

    pub fn weight(&self, dir: DirIx) -> u32 {
        self.weights[dir]
    }

    /// The directions of a shortest path to `dest`, which must have been wanted.
    pub fn path(&self, from: NodeIx, dest: NodeIx) -> impl Iterator<Item = DirIx> {
        let (tree, graph) =
            (&self.trees[dest], Graph { scenario: self.scenario, weights: &self.weights, dest });
        let onward = move |node: NodeIx| {
            let mut links = self.scenario.nodes[node].links.iter().filter(|_| tree[node] != INFINITE);
            links.find(|&&(next, dir)| graph.by(tree, next, dir) == tree[node]).copied()
        };
        std::iter::successors(onward(from), move |&(node, _)| onward(node)).map(|(_, dir)| dir)
    }

    /// `dest` must have been wanted.
    pub fn between(&self, from: NodeIx, dest: NodeIx) -> u32 {
        self.trees[dest][from]
    }
}

#[derive(Clone, Copy)]
struct Graph<'a> {
    scenario: &'a Scenario,
    weights: &'a [u32],
    dest: NodeIx,
}

impl Graph<'_> {
    /// The distance of whoever takes `dir` to `next`.
    fn by(&self, tree: &[u32], next: NodeIx, dir: DirIx) -> u32 {
        if self.scenario.may_enter(next, self.dest) {
            tree[next].saturating_add(self.weights[dir])
        } else {
            INFINITE
        }
    }

    fn repair(&self, tree: &mut [u32], old: &[u32], changed: &[DirIx]) {
        // Each doubted node with its old distance. A node is doubted if any of its shortest paths is.
        let mut doubted = Vec::new();
        let doubt = |tree: &mut [u32], doubted: &mut Vec<_>, node: NodeIx, via: u32| {
            if via != INFINITE && tree[node] == via {
                doubted.push((node, via));
            }
        };
        for &dir in changed.iter().filter(|&&dir| self.weights[dir] > old[dir]) {
            let (from, to) = self.scenario.ends(dir);
            let via = tree[to].saturating_add(old[dir]);
            doubt(tree, &mut doubted, from, via);
        }
        let mut forgotten = Vec::new();
        while let Some((node, distance)) = doubted.pop() {
            if std::mem::replace(&mut tree[node], INFINITE) != INFINITE {
                forgotten.push(node);
                for &(before, back) in &self.scenario.nodes[node].links {
                    doubt(tree, &mut doubted, before, distance.saturating_add(old[back ^ 1]));
                }
            }
        }

        let mut frontier = Frontier::new();
        for node in forgotten {
            let links = self.scenario.nodes[node].links.iter();
            let best = links.map(|&(next, dir)| self.by(tree, next, dir)).min();
            improve(tree, &mut frontier, node, best.unwrap_or(INFINITE));
        }
        for &dir in changed.iter().filter(|&&dir| self.weights[dir] < old[dir]) {
            let (from, to) = self.scenario.ends(dir);
            improve(tree, &mut frontier, from, self.by(tree, to, dir));
        }
        self.spread(tree, frontier);
    }

    fn spread(&self, tree: &mut [u32], mut frontier: Frontier) {
        while let Some(Reverse((distance, node))) = frontier.pop() {
            if tree[node as usize] == distance && self.scenario.may_enter(node as usize, self.dest) {
                for &(before, back) in &self.scenario.nodes[node as usize].links {
                    improve(tree, &mut frontier, before, distance.saturating_add(self.weights[back ^ 1]));
                }
            }
        }
    }
}

fn improve(tree: &mut [u32], frontier: &mut Frontier, node: NodeIx, distance: u32) {
    if distance < tree[node] {
        tree[node] = distance;
        frontier.push(Reverse((distance, node as u32)));
    }
}
