//! The penalty on a neighbour's route that the map shows to have more hops than this node may use.

use std::collections::BTreeSet;

use super::Vector;
use super::dest::Dest;
use super::slots::Slot;
use crate::map::DARK;
use crate::{LinkId, Metric, NodeId};

impl Vector {
    /// Replaces the routes that have the penalty, each given by its destination and its link.
    pub fn set_too_far(&mut self, too_far: BTreeSet<(NodeId, LinkId)>) {
        let changed = &self.too_far ^ &too_far;
        self.too_far = too_far;
        for (dest, _) in changed {
            if let Some(slot) = self.slot(dest) {
                self.touch(slot);
            }
        }
    }

    /// The metric of the route by way of the link.
    pub(super) fn metric_by(&self, slot: Slot, link: LinkId) -> Metric {
        let metric = self.row(slot)[link.index()].metric + self.peers[link.index()].cost;
        metric + self.too_far_penalty(&self.dests[slot], link)
    }

    #[inline]
    pub(super) fn too_far_penalty(&self, dest: &Dest, link: LinkId) -> Metric {
        let is_too_far =
            !self.too_far.is_empty() && !dest.is_group() && self.too_far.contains(&(dest.id, link));
        if is_too_far { DARK } else { Metric::ZERO }
    }
}
