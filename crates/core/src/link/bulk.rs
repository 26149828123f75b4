//! What a paced link is offered, and how much of that is bulk.

use crate::{Queued, Rate};

/// A flow is bulk while it takes this share of a link's traffic.
pub const BULK_SHARE: f64 = 0.01;

#[derive(Clone, Debug, Default)]
pub(crate) struct Bulk {
    /// The queue's counts as last read, and at the start of the present load interval and of the one before.
    queued: Queued,
    marks: [Queued; 2],
    /// All that the link is offered, and the part of it that is bulk.
    pub offered: Rate,
    pub rate: Rate,
}

impl Bulk {
    /// Takes the queue's counts as pacing begins.
    pub fn start(&mut self, queued: Queued) {
        (self.queued, self.marks) = (queued, [queued; 2]);
    }

    pub fn flows(&self) -> f64 {
        if self.rate > 0.0 { self.queued.bulk_flows.max(1.0) } else { 0.0 }
    }

    pub fn read(&mut self, queued: Queued) {
        self.queued = queued;
    }

    /// Ends a load interval, in whose `seconds` the link sent at the rate `sent`.
    pub fn weigh(&mut self, seconds: f64, sent: Rate) {
        let (older, queued) = (self.marks[0], self.queued);
        self.marks = [self.marks[1], queued];
        self.offered = sent + queued.dropped.bytes.wrapping_sub(older.dropped.bytes) as f64 / seconds;
        self.rate = (queued.bulk_bytes.wrapping_sub(older.bulk_bytes) as f64 / seconds).min(self.offered);
    }
}
