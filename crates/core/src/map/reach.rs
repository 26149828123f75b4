//! Finds the nodes that seem to have died, and tells the vector to doubt them.
//!
//! A dead node's own list never changes again, and neither do those of the nodes that died with it. So the search
//! goes outwards from this node, and believes only the lists of nodes that it has reached.
//!
//! That alone would wait until the last of a dead site's tunnels has been given up. So the search also stops at a
//! node that has *fallen silent*: two of its neighbours have dropped it from their lists, and it has issued no list
//! since. A live node would have dropped them too. One neighbour is not enough, because the lists of a failed
//! tunnel's two ends seldom arrive together, and every such failure would put a live node in doubt.
//!
//! A search of the whole map is costly, so it is repeated only if a tunnel that the last one took has gone, or a
//! silence has begun or ended. A new tunnel only extends it.

use std::collections::{BTreeMap, BTreeSet};

use crate::vector::{DOUBTED_FOR, SlotSet, Vector};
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
    /// By id, the node from whose list the search took each one. This node stands for itself.
    found_by: Vec<Option<NodeId>>,
    /// The ids of nodes that were found, and have since listed one that was not.
    grown: SlotSet,
    /// The nodes that count as reached only because the vector has news of a way to them.
    revived: Vec<NodeId>,
    /// Something has changed since then that may change what is reached.
    pub outdated: bool,
    /// The groups that have a gateway among those nodes.
    groups: BTreeSet<NodeId>,
    dropped: BTreeMap<NodeId, Dropped>,
}

fn neighbours(list: &[Adjacency]) -> impl Iterator<Item = NodeId> {
    list.iter().map(|it| it.to)
}

impl Reach {
    /// Notes that the list of `origin` is about to be replaced by a different one. Returns whether the new one has
    /// lost a neighbour that was not known to be silent.
    pub fn note_list<'a>(
        &mut self,
        now: Time,
        (origin, new): (NodeId, Option<&[Adjacency]>),
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) -> bool {
        if new.is_some() {
            self.end_silence(origin);
        }
        let old = list(origin);
        if neighbours(old.unwrap_or_default()).eq(neighbours(new.unwrap_or_default())) {
            return false;
        }
        let stays = |node| neighbours(new.unwrap_or_default()).any(|it| it == node);
        self.outdated |= self.found_by.is_empty()
            || self.finder(origin) == Some(origin)
            || neighbours(old.unwrap_or_default()).any(|it| self.finder(it) == Some(origin) && !stays(it));
        if self.finder(origin).is_some()
            && neighbours(new.unwrap_or_default()).any(|it| self.finder(it).is_none())
        {
            self.grown.insert(origin.0.into());
        }
        // A node that has closed its restart gate lists nothing, which says nothing of its neighbours.
        let Some((old, new)) = old.zip(new).filter(|(_, new)| !new.is_empty()) else { return false };
        let [old, new] = [old, new].map(|list| neighbours(list).collect::<BTreeSet<_>>());
        let is_news = old.difference(&new).any(|&node| !self.is_silent(node));
        for &node in old.difference(&new) {
            if list(node).is_some_and(|theirs| neighbours(theirs).any(|it| it == origin)) {
                let until = now + DOUBTED_FOR;
                let entry =
                    self.dropped.entry(node).or_insert(Dropped { first_by: origin, silent: false, until });
                self.outdated |= entry.first_by != origin && !std::mem::replace(&mut entry.silent, true);
            }
        }
        // A neighbour that has a new tunnel to a node has just heard from it.
        new.difference(&old).for_each(|&node| self.end_silence(node));
        is_news
    }

    fn end_silence(&mut self, node: NodeId) {
        self.outdated |= self.dropped.remove(&node).is_some_and(|it| it.silent);
    }

    fn finder(&self, node: NodeId) -> Option<NodeId> {
        *self.found_by.get(usize::from(node.0))?
    }

    pub fn is_dropped(&self, node: NodeId) -> bool {
        self.dropped.contains_key(&node)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.dropped.get(&node).is_some_and(|it| it.silent)
    }

    pub fn has_reached(&self, node: NodeId) -> bool {
        self.reached.contains(node.0.into())
    }

    pub fn knows_of_silence(&self) -> bool {
        self.dropped.values().any(|it| it.silent)
    }

    /// `gateways` has each group with each of its gateways.
    pub fn review<'a>(
        &mut self,
        now: Time,
        vector: &mut Vector,
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
        gateways: impl Iterator<Item = (NodeId, NodeId)>,
    ) {
        self.outdated |=
            self.dropped.extract_if(.., |_, it| it.until <= now).filter(|it| it.1.silent).count() > 0;
        self.outdated |=
            self.revived.iter().any(|&it| self.finder(it).is_none() && !vector.is_revived(now, it));
        // A member of a group has only its gateways to try, and they doubt for it.
        if !self.outdated && self.grown.is_empty() || vector.is_in_group() {
            return;
        }
        let (mut before, mut ahead) = (SlotSet::default(), Vec::new());
        if std::mem::take(&mut self.outdated) {
            let me = vector.me();
            before = std::mem::take(&mut self.reached);
            (self.found_by, self.grown, self.revived) = Default::default();
            // Our own list may be behind our links. We hear a neighbour ourselves, whatever others say of it.
            ahead.extend(vector.adjacencies().map(|it| it.to).chain([me]).map(|node| (node, me)));
        }
        loop {
            for (node, finder) in ahead.drain(..) {
                let id = usize::from(node.0);
                self.found_by.resize(self.found_by.len().max(id + 1), None);
                self.found_by[id] = Some(finder);
                if !before.remove(id) && !self.reached.contains(id) {
                    vector.end_doubt(node);
                }
                self.reached.insert(id);
                if node != finder {
                    self.grown.insert(id);
                }
            }
            let Some(from) = self.grown.pop().map(|id| NodeId(id as u16)) else { break };
            vector.counters.tunnels_searched += list(from).map_or(0, |it| it.len() as u64);
            let is_new = |node: &NodeId| self.finder(*node).is_none() && !self.is_silent(*node);
            ahead.extend(neighbours(list(from).unwrap_or_default()).filter(is_new).map(|node| (node, from)));
        }
        while let Some(id) = before.pop() {
            if vector.is_revived(now, NodeId(id as u16)) {
                self.reached.insert(id);
                self.revived.push(NodeId(id as u16));
            } else {
                vector.doubt(now, NodeId(id as u16));
            }
        }
        let groups = gateways.filter(|it| self.has_reached(it.1)).map(|it| it.0).collect();
        for &group in self.groups.symmetric_difference(&groups) {
            vector.set_group_doubt(now, group, !groups.contains(&group));
        }
        self.groups = groups;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{EpochTag, Law, LinkId, Metric, Port, Span};

    #[test]
    fn extending_the_last_search_reaches_what_a_new_one_would() {
        let (mut rng, mut vector) =
            (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vector::new(NodeId(1), Law::NEAP));
        let (tag, capabilities) = (EpochTag(1), Default::default());
        vector.widen();
        let port =
            Port { neighbour: NodeId(2), inbound: tag, outbound: tag, capabilities, is_metered: false };
        vector.link_up(Time(0), LinkId(0), port, Metric(1), Metric(1));
        let (mut reach, mut lists, mut searches) = (Reach::default(), BTreeMap::<_, Vec<_>>::new(), 0);
        for now in (0..5000).map(|second| Time(0) + Span::secs(second)) {
            let origin = NodeId(rng.random_range(2..20));
            let tunnel = |to| Adjacency { link: LinkId(to), to: NodeId(to), cost: Metric(1), fits: None };
            let new: Vec<_> = (1..20).filter(|_| rng.random_bool(0.15)).map(tunnel).collect();
            reach.note_list(now, (origin, Some(&new)), |node| lists.get(&node).map(Vec::as_slice));
            lists.insert(origin, new);
            if rng.random_bool(0.7) {
                searches += usize::from(reach.outdated);
                let mut afresh = Reach { outdated: true, ..reach.clone() };
                let [extended, whole] = [&mut reach, &mut afresh].map(|it| {
                    it.review(now, &mut vector, |node| lists.get(&node).map(Vec::as_slice), [].into_iter());
                    Vec::from_iter((1..20).filter(|&id| it.reached.contains(id)))
                });
                assert_eq!(extended, whole, "at {now:?}");
            }
        }
        assert!(searches < 2500, "{searches}");
    }
}
