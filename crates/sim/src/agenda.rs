//! What is due to happen, by time. Ties are broken by the task itself, so the order is the same in every run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use neap_scenario::Nanos;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// A node's first start.
    Boot(u32),
    /// A node's deadline, unless that has moved since.
    Timer(u32),
    /// A control packet that cannot wait has reached a node.
    Packet(u32),
    /// A tracer reaches its next node.
    Tracer(u32),
}

#[derive(Default)]
pub struct Agenda(BinaryHeap<Reverse<(Nanos, Task)>>);

impl Agenda {
    pub fn add(&mut self, at: Nanos, task: Task) {
        self.0.push(Reverse((at, task)));
    }

    pub fn next_before(&mut self, limit: Nanos) -> Option<(Nanos, Task)> {
        if self.0.peek()?.0.0 < limit { self.0.pop().map(|due| due.0) } else { None }
    }
}
