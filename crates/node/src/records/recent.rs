//! The last few changes of each route, for `neap why`.

use std::collections::{BTreeMap, VecDeque};

use neap_core::{Cause, NodeId, Time};

const REMEMBERED: usize = 8;

pub struct RouteChange {
    pub at: Time,
    pub cause: Cause,
    pub traffic: bool,
    /// The next hop afterwards.
    pub next_hop: Option<NodeId>,
    /// For a change of detours, the paths that flows left and joined. Few entries have them.
    pub paths: Option<Box<[Vec<Vec<NodeId>>; 2]>>,
}

#[derive(Default)]
pub struct Recent(BTreeMap<NodeId, VecDeque<RouteChange>>);

impl Recent {
    pub fn note(&mut self, dest: NodeId, entry: RouteChange) {
        let entries = self.0.entry(dest).or_default();
        entries.truncate(REMEMBERED - 1);
        entries.push_front(entry);
    }

    pub fn forget(&mut self, dest: NodeId) {
        self.0.remove(&dest);
    }

    /// The latest first.
    pub fn of(&self, dest: NodeId) -> impl Iterator<Item = &RouteChange> {
        self.0.get(&dest).into_iter().flatten()
    }
}
