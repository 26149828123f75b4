//! When a gateway asks other nodes for their rolls of one pool, and when it knows enough to give out ids.
//!
//! No disk shows whether it is old, so every start begins with this. The *witnesses* are the pool's other gateways and a few
//! neighbours, as far as they can be reached. Each is asked when it appears, and later they are asked in turn. That also ends
//! a duplicate that two gateways have admitted while they were parted.

use std::collections::BTreeSet;

use neap_config::policy::Pool;
use neap_core::{NodeId, Span, Time};

/// A running member calls a gateway that it has lost within this time. It may be the only node that knows of its seat.
const MEMBERS_CALL_WITHIN: Span = Span::secs(2);
const ASK_EVERY: Span = Span::secs(5);

pub struct Inquiry {
    began: Time,
    /// The witnesses that have answered since they last appeared, and the nodes whose answers are awaited.
    answered: BTreeSet<NodeId>,
    asking: BTreeSet<NodeId>,
    has_heard_any: bool,
    next_turn: Time,
    turn: usize,
}

impl Inquiry {
    pub fn new(now: Time) -> Self {
        let (answered, asking) = Default::default();
        Self { began: now, answered, asking, has_heard_any: false, next_turn: now + ASK_EVERY, turn: 0 }
    }

    /// Gives the nodes to ask now. Each must be [finished](Self::finish).
    pub fn poll(&mut self, now: Time, witnesses: &BTreeSet<NodeId>) -> Vec<NodeId> {
        self.answered.retain(|it| witnesses.contains(it));
        let mut due = witnesses - &self.answered;
        if now >= self.next_turn && !witnesses.is_empty() {
            (self.next_turn, self.turn) = (now + ASK_EVERY, (self.turn + 1) % witnesses.len());
            due.extend(witnesses.iter().nth(self.turn));
        }
        due.into_iter().filter(|&it| self.asking.insert(it)).collect()
    }

    pub fn finish(&mut self, node: NodeId, has_answered: bool) {
        if self.asking.remove(&node) && has_answered {
            self.answered.insert(node);
            self.has_heard_any = true;
        }
    }

    /// A gateway that has reached nobody since its start may be cut off from members that it has forgotten. So it waits until those
    /// would count as gone, unless the fleet has no other node to ask.
    pub fn has_caught_up(
        &self,
        now: Time,
        pool: &Pool,
        witnesses: &BTreeSet<NodeId>,
        is_only_node: bool,
    ) -> bool {
        let waited = now - self.began;
        waited >= MEMBERS_CALL_WITHIN
            && witnesses.is_subset(&self.answered)
            && (self.has_heard_any || is_only_node || waited >= pool.gone_after())
    }
}
