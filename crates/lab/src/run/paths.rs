//! Short names for the paths that probes take.
//!
//! A probe carries one number that stands for every node it has visited. So the record travels with the
//! packet: it is exact however long a paused daemon holds it, and needs no room that grows with the path.

use std::collections::HashMap;

use neap_scenario::{Hop, NodeIx};
use smallvec::SmallVec;

/// A path spelled out, the source first.
pub type Nodes = SmallVec<[Hop; 12]>;

/// A tree of paths, shared between threads without a lock. Path `n`, for each node `n`, is that node alone.
pub struct Paths(boxcar::Vec<Step>);

#[derive(Clone, Copy)]
struct Step {
    before: Option<u32>,
    hop: Hop,
}

/// The paths that one thread has already named.
#[derive(Default)]
pub struct Known(HashMap<(u32, Hop), u32>);

impl Paths {
    pub fn new(nodes: usize) -> Self {
        Self((0..nodes).map(|node| Step { before: None, hop: node.into() }).collect())
    }

    /// The path that follows `path` and then takes `hop`.
    pub fn extend(&self, known: &mut Known, path: u32, hop: Hop) -> u32 {
        *known.0.entry((path, hop)).or_insert_with(|| self.0.push(Step { before: Some(path), hop }) as u32)
    }

    /// The number of a path that has come from another part.
    pub fn name(&self, known: &mut Known, nodes: &[Hop]) -> Option<u32> {
        let (&source, rest) = nodes.split_first()?;
        Some(rest.iter().fold(source.node() as u32, |path, &hop| self.extend(known, path, hop)))
    }

    pub fn nodes(&self, path: u32) -> Nodes {
        let mut nodes: Nodes = self.hops_back(path).collect();
        nodes.reverse();
        nodes
    }

    /// Whether the path's last node is the first that it reaches twice.
    pub fn has_just_circled(&self, path: u32) -> bool {
        let nodes = self.nodes(path);
        let first =
            (1..nodes.len()).find(|&hop| nodes[..hop].iter().any(|it| it.node() == nodes[hop].node()));
        first.is_some_and(|hop| hop + 1 == nodes.len())
    }

    /// The nodes of a path, from its last to its first.
    pub fn backwards(&self, path: u32) -> impl Iterator<Item = NodeIx> {
        self.hops_back(path).map(Hop::node)
    }

    fn hops_back(&self, path: u32) -> impl Iterator<Item = Hop> {
        let step = |path: u32| self.0.get(path as usize);
        std::iter::successors(step(path), move |at| step(at.before?)).map(|at| at.hop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_keeps_repeated_nodes_and_is_named_once() {
        let (paths, mut known) = (Paths::new(3), Known::default());
        let mut walk =
            || [1, 2, 1].into_iter().fold(0, |path, node| paths.extend(&mut known, path, Hop::by(node, 0)));
        let path = walk();
        assert_eq!(walk(), path);
        assert_eq!(paths.backwards(path).collect::<Vec<_>>(), [1, 2, 1, 0]);
        assert_eq!(paths.name(&mut known, &paths.nodes(path)), Some(path));
        assert!(
            paths.has_just_circled(path) && !paths.has_just_circled(paths.extend(&mut known, path, 2.into()))
        );
    }
}
