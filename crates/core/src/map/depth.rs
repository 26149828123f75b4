//! Finds the neighbours' routes that have more hops than a packet survives. The vector counts only delay.
//!
//! Such a route is ranked as one that has failed, so it is left for any other and used if there is none.

use std::collections::BTreeSet;

use super::graph::{Branch, dijkstra};
use super::snapshot::slack;
use crate::routes::Routes;
use crate::wire::{Adjacency, MAX_HOPS};
use crate::{NodeId, Span, Time};

const REVIEW_GAP: Span = Span::secs(2);

#[derive(Clone, Default)]
pub(super) struct Depth {
    /// The lists have changed by more than a correction, or the last review found a path that is too deep. The
    /// neighbours may then change their routes without a change of the map.
    pub outdated: bool,
    next_review: Time,
}

/// The nodes whose shortest paths have at least so many hops, with those paths' hops.
fn beyond(tree: &[Branch], least: usize) -> impl Iterator<Item = (NodeId, usize)> {
    let hops =
        |at: usize| std::iter::successors(tree[at].previous, |it| tree[usize::from(it.0)].previous).count();
    (0..tree.len()).map(move |at| (NodeId(at as u16), hops(at))).filter(move |it| it.1 >= least)
}

impl Depth {
    /// A network of no more `nodes` than a packet may visit is not searched.
    pub fn review<'a>(
        &mut self,
        (now, nodes): (Time, usize),
        routes: &mut Routes,
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) {
        if !self.outdated || now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_GAP;
        let me = routes.me();
        let tree_from = |start| {
            let tunnels = |node| list(node).unwrap_or_default().iter().filter(|it| it.to != me);
            dijkstra(start, |node| tunnels(node).map(|it| (it.to, it.cost)))
        };
        self.outdated = nodes > MAX_HOPS && beyond(&tree_from(me), MAX_HOPS + 1).next().is_some();
        let mut too_far = BTreeSet::new();
        for Adjacency { link, to, .. } in routes.adjacencies().filter(|_| self.outdated) {
            let tree = tree_from(to);
            // A neighbour that announces another length has taken another path.
            let is_taken = |&(dest, hops): &(NodeId, usize)| {
                let (announced, length) = (routes.announced_by(link, dest), tree[usize::from(dest.0)].length);
                announced.plain().0.abs_diff(length.plain().0) <= slack(hops, length.plain())
            };
            too_far.extend(beyond(&tree, MAX_HOPS).filter(is_taken).map(|(dest, _)| (dest, link)));
        }
        routes.set_too_far(too_far);
    }
}
