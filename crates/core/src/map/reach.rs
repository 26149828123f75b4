//! Finds the nodes that seem to have died, and tells the vector to doubt them.
//!
//! A dead node's own list never changes again, and neither do those of the nodes that died with it. So the search
//! goes outwards from this node, and believes only the lists of nodes that it has reached.
//!
//! That alone would wait until the last of a dead site's tunnels has been given up. So the search also stops at a
//! node that has *fallen silent*: two of its neighbours have dropped it from their lists, and it has issued no list
//! since. A live node would have dropped them too. One neighbour is not enough, because the lists of a failed
//! tunnel's two ends seldom arrive together, and every such failure would put a live node in doubt.

use std::collections::{BTreeMap, BTreeSet};

use crate::routes::{DOUBTED_FOR, Routes, SlotSet};
use crate::wire::Adjacency;
use crate::{NodeId, Time};

/// A node that some of its neighbours have dropped since its own list last changed.
#[derive(Clone)]
struct Dropped {
    first_by: NodeId,
    /// Another neighbour has dropped it too.
    silent: bool,
    until: Time,
}

#[derive(Clone, Default)]
pub(super) struct Reach {
    /// The ids of the nodes that the last search reached.
    reached: SlotSet,
    /// Something has changed since then that may change what is reached.
    outdated: bool,
    dropped: BTreeMap<NodeId, Dropped>,
}

fn neighbours(list: &[Adjacency]) -> impl Iterator<Item = NodeId> {
    list.iter().map(|it| it.to)
}

impl Reach {
    /// Notes that the list of `origin` is about to be replaced by a different one. Returns whether the new one has
    /// lost a neighbour.
    pub fn note_list<'a>(
        &mut self,
        now: Time,
        (origin, new): (NodeId, Option<&[Adjacency]>),
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) -> bool {
        self.outdated |= new.is_some() && self.dropped.remove(&origin).is_some();
        let old = list(origin);
        if neighbours(old.unwrap_or_default()).eq(neighbours(new.unwrap_or_default())) {
            return false;
        }
        self.outdated = true;
        // A node that has closed its restart gate lists nothing, which says nothing of its neighbours.
        let Some((old, new)) = old.zip(new).filter(|(_, new)| !new.is_empty()) else { return false };
        let [old, new] = [old, new].map(|list| neighbours(list).collect::<BTreeSet<_>>());
        for &node in old.difference(&new) {
            if list(node).is_some_and(|theirs| neighbours(theirs).any(|it| it == origin)) {
                let until = now + DOUBTED_FOR;
                let entry =
                    self.dropped.entry(node).or_insert(Dropped { first_by: origin, silent: false, until });
                entry.silent |= entry.first_by != origin;
            }
        }
        // A neighbour that has a new tunnel to a node has just heard from it.
        new.difference(&old).for_each(|node| _ = self.dropped.remove(node));
        !old.is_subset(&new)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.dropped.get(&node).is_some_and(|it| it.silent)
    }

    pub fn knows_of_silence(&self) -> bool {
        self.dropped.values().any(|it| it.silent)
    }

    pub fn review<'a>(
        &mut self,
        now: Time,
        routes: &mut Routes,
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) {
        self.outdated |= self.dropped.extract_if(.., |_, it| it.until <= now).count() > 0;
        if !std::mem::take(&mut self.outdated) {
            return;
        }
        let mut silent = SlotSet::default();
        self.dropped.iter().filter(|it| it.1.silent).for_each(|it| silent.insert(it.0.0.into()));
        let mut before = std::mem::take(&mut self.reached);
        self.reached.insert(routes.me().0.into());
        before.remove(routes.me().0.into());
        // Our own list may be behind our links. We hear a neighbour ourselves, whatever others say of it.
        let mut ahead: Vec<_> = routes.adjacencies().map(|it| it.to).collect();
        ahead.iter().for_each(|node| _ = silent.remove(node.0.into()));
        while let Some(node) = ahead.pop() {
            if !self.reached.contains(node.0.into()) && !silent.contains(node.0.into()) {
                self.reached.insert(node.0.into());
                let onward = list(node).unwrap_or_default();
                routes.counters.tunnels_searched += onward.len() as u64;
                ahead.extend(neighbours(onward).filter(|it| !self.reached.contains(it.0.into())));
                if !before.remove(node.0.into()) {
                    routes.end_doubt(node);
                }
            }
        }
        while let Some(id) = before.pop() {
            if routes.is_revived(now, NodeId(id as u16)) {
                // It is looked for again at the next review.
                self.reached.insert(id);
                self.outdated = true;
            } else {
                routes.doubt(now, NodeId(id as u16));
            }
        }
    }
}
