//! What one neighbour is owed of the groups' lists of members.

use std::collections::{BTreeMap, BTreeSet};

use super::state::Group;
use crate::NodeId;
use crate::vector::MessageQueue;
use crate::wire::{Members, Message, WantMembers};

/// The subscriptions on one link, in both directions.
#[derive(Clone, Debug, Default)]
pub(in crate::vector) struct Subscriptions {
    /// This node's subscriptions that have yet to be sent.
    pub unsent: BTreeMap<NodeId, WantMembers>,
    /// The neighbour's ticket for each group that it has subscribed to.
    pub tickets: BTreeMap<NodeId, u8>,
    /// For each group, the leaves that the neighbour has yet to be told about, or `None` for the whole list.
    pub owed: BTreeMap<NodeId, Option<BTreeSet<NodeId>>>,
    /// The rest of what did not fit one segment.
    parts: MessageQueue,
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.owed.is_empty() && self.parts.is_empty()
    }

    /// Moves messages into `segment`, for as long as they fit.
    pub fn fill(&mut self, groups: &BTreeMap<NodeId, Group>, segment: &mut Vec<u8>) {
        loop {
            self.parts.fill(segment);
            if !self.parts.is_empty() {
                return;
            }
            if let Some((_, want)) = self.unsent.pop_first() {
                self.parts.push(&Message::WantMembers(want));
                continue;
            }
            let Some((group, changed)) = self.owed.pop_first() else { return };
            let Some((it, &ticket)) = groups.get(&group).zip(self.tickets.get(&group)) else { continue };
            let whole = changed.is_none();
            let leaves = changed.unwrap_or_else(|| it.members.keys().copied().collect());
            let leaves: Vec<_> = leaves.iter().map(|leaf| (*leaf, it.members.get(leaf).copied())).collect();
            for start in (0..leaves.len().max(1)).step_by(Members::MOST) {
                let end = leaves.len().min(start + Members::MOST);
                let (first, last) = (whole && start == 0, whole && end == leaves.len());
                let leaves = leaves[start..end].to_vec();
                self.parts.push(&Message::Members(Members { group, ticket, first, last, leaves }));
            }
        }
    }
}
