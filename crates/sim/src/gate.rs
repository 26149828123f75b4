//! The simulator's own reckoning of when a started node may begin to relay, for the Safe restart promise.
//!
//! It may once every neighbour with which it has an epoch has delivered a whole table, made after hearing from
//! this life of the node. It must wait a second for neighbours that have not answered, and need not wait more
//! than three in all. The same holds for a node that has lost all its epochs in a pause.

use neap_core::{Span, Time};

const WAIT_FOR_ANSWERS: Span = Span::secs(1);
const WAIT_FOR_TABLES: Span = Span::secs(3);

/// Exists while the node must not relay.
pub struct Gate {
    closed_at: Time,
    has_table: Vec<bool>,
}

impl Gate {
    pub fn new(now: Time, links: usize) -> Self {
        Self { closed_at: now, has_table: vec![false; links] }
    }

    pub fn table_arrived(&mut self, link: usize) {
        self.has_table[link] = true;
    }

    pub fn may_open(&self, now: Time, has_epoch: impl Fn(usize) -> bool) -> bool {
        let waited = now - self.closed_at;
        let excused = |link| waited >= WAIT_FOR_ANSWERS && !has_epoch(link);
        waited >= WAIT_FOR_TABLES
            || self.has_table.iter().enumerate().all(|(link, &has)| has || excused(link))
    }
}
