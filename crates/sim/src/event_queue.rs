//! What is due to happen, by time. Ties are broken by the task itself, so the order is the same in every run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use neap_scenario::Nanos;

#[derive(Clone)]
pub struct EventQueue<Task>(BinaryHeap<Reverse<(Nanos, Task)>>);

impl<Task: Ord> EventQueue<Task> {
    pub fn new() -> Self {
        Self(BinaryHeap::new())
    }

    pub fn add(&mut self, at: Nanos, task: Task) {
        self.0.push(Reverse((at, task)));
    }

    pub fn first_due(&self) -> Nanos {
        self.0.peek().map_or(Nanos::MAX, |first| first.0.0)
    }

    pub fn next_before(&mut self, limit: Nanos) -> Option<(Nanos, Task)> {
        if self.first_due() < limit { self.0.pop().map(|due| due.0) } else { None }
    }
}
