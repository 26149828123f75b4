//! Short names for the paths that probes take.
//!
//! A probe carries one number that stands for every node it has visited. So the record travels with the
//! packet: it is exact however long a paused daemon holds it, and needs no room that grows with the path.

use std::collections::HashMap;

use neap_scenario::NodeIx;
use smallvec::SmallVec;

/// A path spelled out, the source first.
pub type Nodes = SmallVec<[u16; 12]>;

/// A tree of paths, shared between threads without a lock. Path `n`, for each node `n`, is that node alone.
pub struct Paths(boxcar::Vec<Step>);

#[derive(Clone, Copy)]
struct Step {
    before: Option<u32>,
    node: u32,
}

/// The paths that one thread has already named.
#[derive(Default)]
pub struct Known(HashMap<(u32, u32), u32>);

impl Paths {
    pub fn new(nodes: usize) -> Self {
        Self((0..nodes as u32).map(|node| Step { before: None, node }).collect())
    }

    /// The path that follows `path` and then reaches `node`.
    pub fn extend(&self, known: &mut Known, path: u32, node: NodeIx) -> u32 {
        let node = node as u32;
        *known.0.entry((path, node)).or_insert_with(|| self.0.push(Step { before: Some(path), node }) as u32)
    }

    /// The number of a path that has come from another part.
    pub fn name(&self, known: &mut Known, nodes: &[u16]) -> Option<u32> {
        let (&source, rest) = nodes.split_first()?;
        Some(rest.iter().fold(source.into(), |path, &node| self.extend(known, path, node.into())))
    }

    pub fn nodes(&self, path: u32) -> Nodes {
        let mut nodes: Nodes = self.backwards(path).map(|node| node as u16).collect();
        nodes.reverse();
        nodes
    }

    /// Whether the path's last node is the first that it reaches twice.
    pub fn has_just_circled(&self, path: u32) -> bool {
        let nodes = self.nodes(path);
        let first = (1..nodes.len()).find(|&hop| nodes[..hop].contains(&nodes[hop]));
        first.is_some_and(|hop| hop + 1 == nodes.len())
    }

    /// The nodes of a path, from its last to its first.
    pub fn backwards(&self, path: u32) -> impl Iterator<Item = NodeIx> {
        let step = |path: u32| self.0.get(path as usize);
        std::iter::successors(step(path), move |at| step(at.before?)).map(|at| at.node as NodeIx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_keeps_repeated_nodes_and_is_named_once() {
        let (paths, mut known) = (Paths::new(3), Known::default());
        let mut walk = || [1, 2, 1].into_iter().fold(0, |path, node| paths.extend(&mut known, path, node));
        let path = walk();
        assert_eq!(walk(), path);
        assert_eq!(paths.backwards(path).collect::<Vec<_>>(), [1, 2, 1, 0]);
        assert_eq!(paths.name(&mut known, &paths.nodes(path)), Some(path));
        assert!(paths.has_just_circled(path) && !paths.has_just_circled(paths.extend(&mut known, path, 2)));
    }
}
