//! What other nodes' claims do to this node's routes: they pin buckets where they are, or steer idle ones.

use std::collections::BTreeMap;

use super::Node;
use super::history::History;
use crate::link::HOLD_FOR;
use crate::{Cause, LinkId, NodeId, Span, Time};

#[derive(Clone, Default)]
pub(super) struct Steering {
    /// Buckets that another node has been granted a way along, and until when.
    pins: BTreeMap<NodeId, (u64, Time)>,
}

impl Steering {
    pub fn pin(&mut self, now: Time, dest: NodeId, buckets: u64) {
        let pin = self.pins.entry(dest).or_default();
        *pin = (pin.0 | buckets, now + HOLD_FOR);
    }

    pub fn pinned_until(&self, dest: NodeId) -> Time {
        self.pins.get(&dest).map_or(Time(0), |pin| pin.1)
    }

    /// The buckets that may be steered: the route is not on hold, and they carry no traffic and await none.
    pub fn free_buckets(&self, node: &Node<'_>, history: &History, dest: NodeId) -> u64 {
        if node.routes.table.next_hops(dest).is_none() || node.routes.held_for(node.now, dest) > Span::ZERO {
            return 0;
        }
        !history.lately(node, dest).active() & !self.pins.get(&dest).map_or(0, |pin| pin.0)
    }

    /// Sends `buckets` on `to`. Says whether that could be done.
    pub fn steer(
        &self,
        node: &mut Node<'_>,
        history: &History,
        dest: NodeId,
        buckets: u64,
        to: LinkId,
    ) -> bool {
        let free = self.free_buckets(node, history, dest);
        let Some(hops) = node.routes.table.next_hops(dest) else { return false };
        // All idle buckets go, so that this one change serves every claimant that has the same need.
        let hops = hops.with(free, to);
        buckets & !free == 0 && node.routes.switch(node.now, dest, hops, Cause::Steered, false)
    }

    pub fn expire(&mut self, now: Time) {
        self.pins.retain(|_, pin| now < pin.1);
    }
}
