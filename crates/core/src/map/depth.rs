//! Keeps routes within the hops that a packet survives. The vector counts only delay.
//!
//! A node whose shortest path has too many hops turns to a neighbour whose path fits. If it has none, it turns to those that
//! are fewer hops from the destination, and they must then leave a hop for it, and so on. Every node works all of this out
//! from the map, so it needs no message. The routes that a node turns away from are ranked as failed, and so are still used
//! if the map is wrong and there is no other.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::graph::{Branch, dijkstra};
use super::stagger::share_of;
use crate::link::FAILED;
use crate::vector::Vector;
use crate::wire::{Adjacency, MAX_HOPS};
use crate::{Metric, NodeId, Span, Time};

const REVIEW_GAP: Span = Span::secs(2);
/// A network that had no long paths is searched later by this much for each node, up to [`LONGEST_WAIT`]. Most of an
/// event's news has then come, and the nodes of a large fleet do not all search while they repair their routes.
const WAIT_PER_NODE: Span = Span::millis(5);
const LONGEST_WAIT: Span = Span::secs(5);
/// Small corrections of costs add up, so a network with long paths is looked at again after this time.
const REVIEW_AGAIN: Span = Span::secs(30);
/// Each destination takes two searches of the map. One call does so few that they cross about this many tunnels.
const TUNNELS_PER_CALL: usize = 100_000;

#[derive(Clone, Default)]
pub(super) struct Depth {
    /// The lists have changed by more than a correction.
    pub outdated: bool,
    next_review: Time,
    /// That time includes the wait for more news.
    has_waited: bool,
    next_repeat: Option<Time>,
    /// The destinations that the present review has yet to look at.
    pending: Vec<NodeId>,
    /// For each destination that this node must turn away from its shortest path to, the neighbours that it may use.
    allowed: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

/// How many hops there are on each path of a tree.
struct Hops(Vec<Option<usize>>);

impl Hops {
    fn new(tree: &[Branch]) -> Self {
        let (mut hops, mut path) = (vec![None; tree.len()], Vec::new());
        for mut at in (0..tree.len()).filter(|&at| tree[at].length.is_finite()) {
            while let (None, Some(previous)) = (hops[at], tree[at].previous) {
                path.push(std::mem::replace(&mut at, previous.0.into()));
            }
            let known = *hops[at].get_or_insert(0);
            path.drain(..).rev().zip(known + 1..).for_each(|(at, count)| hops[at] = Some(count));
        }
        Self(hops)
    }

    fn shortest<I: Iterator<Item = (NodeId, Metric)>>(start: NodeId, next: impl Fn(NodeId) -> I) -> Self {
        Self::new(&dijkstra(start, next))
    }

    fn fewest<I: Iterator<Item = (NodeId, Metric)>>(start: NodeId, next: impl Fn(NodeId) -> I) -> Self {
        Self::shortest(start, |node| next(node).map(|(to, _)| (to, Metric(1))))
    }

    fn of(&self, node: NodeId) -> usize {
        self.0.get(usize::from(node.0)).copied().flatten().unwrap_or(usize::MAX)
    }

    fn iter(&self) -> impl Iterator<Item = (NodeId, usize)> {
        self.0.iter().enumerate().filter_map(|(at, hops)| Some((NodeId(at as u16), (*hops)?)))
    }

    fn most(&self) -> usize {
        self.iter().map(|it| it.1).max().unwrap_or(0)
    }
}

impl Depth {
    /// Whether the last review found paths that may be too long.
    pub fn has_long_paths(&self) -> bool {
        self.next_repeat.is_some()
    }

    /// A network of no more `nodes` than a packet may visit is not searched. Nor does a member of a group search,
    /// since its gateways are neighbours and do that for it.
    pub fn review<'a>(
        &mut self,
        now: Time,
        vector: &mut Vector,
        nodes: impl ExactSizeIterator<Item = NodeId>,
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) {
        let (me, searched) = (vector.me(), Cell::new(0));
        let from = |node| {
            let list = list(node).unwrap_or_default();
            searched.update(|count| count + list.len() as u64);
            list.iter().filter(|it| it.cost < FAILED).map(|it| (it.to, it.cost))
        };
        if self.pending.is_empty() {
            if self.outdated && self.next_repeat.is_none() && !std::mem::replace(&mut self.has_waited, true) {
                let wait = (WAIT_PER_NODE * nodes.len() as u64).min(LONGEST_WAIT);
                self.next_review = self.next_review.max(now + wait / 2 + share_of(wait / 2, me));
            }
            if now < self.next_review || !self.outdated && self.next_repeat.is_none_or(|due| now < due) {
                return;
            }
            (self.outdated, self.next_review) = (false, now + REVIEW_GAP);
            self.pending =
                if nodes.len() > MAX_HOPS && !vector.is_in_group() { in_doubt(me, from) } else { Vec::new() };
            self.has_waited = false;
            self.next_repeat = (!self.pending.is_empty()).then_some(now + REVIEW_AGAIN);
            self.allowed.retain(|dest, _| self.pending.binary_search(dest).is_ok());
        }
        if !self.pending.is_empty() {
            let mut into = BTreeMap::<_, Vec<_>>::new();
            nodes.for_each(|node| {
                from(node).for_each(|(to, cost)| into.entry(to).or_default().push((node, cost)))
            });
            let count = TUNNELS_PER_CALL.div_ceil(1 + 2 * into.values().map(Vec::len).sum::<usize>());
            let into = |node| into.get(&node).into_iter().flatten().copied();
            for dest in self.pending.drain(self.pending.len().saturating_sub(count)..) {
                let neighbours = |node| from(node).map(|it| it.0).collect();
                match allowed(me, &Hops::shortest(dest, into), &Hops::fewest(dest, into), neighbours) {
                    Some(neighbours) => self.allowed.insert(dest, neighbours),
                    None => self.allowed.remove(&dest),
                };
            }
        }
        let too_far = self.allowed.iter().flat_map(|(&dest, allowed)| {
            vector.adjacencies().filter(|it| !allowed.contains(&it.to)).map(move |it| (dest, it.link))
        });
        vector.set_too_far(too_far.collect());
        vector.counters.tunnels_searched += searched.get();
    }
}

/// The destinations, in order, to which `me` has a way of fewer hops than its shortest path, and may be asked to take it.
fn in_doubt<I: Iterator<Item = (NodeId, Metric)>>(me: NodeId, from: impl Fn(NodeId) -> I) -> Vec<NodeId> {
    let shortest = Hops::shortest(me, &from);
    if 2 * shortest.most() <= MAX_HOPS {
        return Vec::new();
    }
    let fewest = Hops::fewest(me, &from);
    let farthest = fewest.most();
    shortest
        .iter()
        .filter(|&(dest, hops)| hops + farthest > MAX_HOPS && fewest.of(dest) < hops)
        .map(|it| it.0)
        .collect()
}

/// The neighbours that `me` may use for a destination, unless it may use all. The hops are those to that destination.
fn allowed(
    me: NodeId,
    shortest: &Hops,
    fewest: &Hops,
    neighbours: impl Fn(NodeId) -> BTreeSet<NodeId>,
) -> Option<BTreeSet<NodeId>> {
    let mut nodes: Vec<_> = fewest.iter().filter(|it| it.1 <= MAX_HOPS).collect();
    nodes.sort_by_key(|it| Reverse(it.1));
    // The hops that a node may use, if it must leave some for those behind it.
    let mut budgets = BTreeMap::new();
    for (node, distance) in nodes {
        let budget = budgets.get(&node).copied().unwrap_or(MAX_HOPS);
        if shortest.of(node) <= budget {
            continue;
        }
        let mut usable = neighbours(node);
        if usable.iter().any(|&it| shortest.of(it) < budget) {
            usable.retain(|&it| shortest.of(it) < budget);
        } else {
            usable.retain(|&it| fewest.of(it) < distance);
            for &next in &usable {
                budgets
                    .entry(next)
                    .and_modify(|it: &mut usize| *it = (budget - 1).min(*it))
                    .or_insert(budget - 1);
            }
        }
        if node == me {
            return Some(usable);
        }
    }
    None
}
