//! What the lab's threads see, and how it reaches the recorder without ever making them wait.

use std::sync::Mutex;

use neap_judge::NextHops;
use neap_scenario::{MILLISECOND, Nanos};

use super::packet::Marker;

/// Something seen at `at`. All times are on the lab's clock.
pub struct Record {
    pub at: Nanos,
    pub seen: Seen,
}

pub enum Seen {
    /// A probe left its source. `span` is the share of its flow's time that it stands for: 0 for an extra one.
    Sent {
        marker: Marker,
        span: Nanos,
    },
    /// A probe entered a tunnel. The marker's path already includes the far end.
    Hop {
        marker: Marker,
        dir: u32,
        arrives: Nanos,
    },
    /// A tunnel dropped a probe. `congested` is false for a cut.
    Dropped {
        marker: Marker,
        dir: u32,
        congested: bool,
    },
    Delivered {
        marker: Marker,
        arrived: Nanos,
    },
    /// A control packet entered a tunnel of a node that the scenario restarts.
    Control {
        dir: u32,
        arrives: Nanos,
    },
    ControlBytes(u64),
    /// What a tunnel was offered in the `span` that has just ended.
    Load {
        dir: u32,
        span: Nanos,
        bytes: u64,
        queue_delay: Nanos,
        /// The tunnel worked, and was about as busy as it can be.
        full: bool,
    },
    BulkBytes {
        flow: u32,
        bytes: u64,
    },
    Started {
        node: u32,
    },
    /// Each node's route to each destination.
    Tables(Vec<Vec<NextHops>>),
}

#[derive(Default)]
pub struct Inbox(Mutex<Vec<Vec<Record>>>);

impl Inbox {
    pub fn post(&self, at: Nanos, seen: Seen) {
        self.0.lock().unwrap().push(vec![Record { at, seen }]);
    }

    pub fn take(&self) -> Vec<Vec<Record>> {
        std::mem::take(&mut self.0.lock().unwrap())
    }
}

/// One thread's records that are not yet in the inbox.
#[derive(Default)]
pub struct Outbox {
    records: Vec<Record>,
}

impl Outbox {
    const BATCH: Nanos = 20 * MILLISECOND;

    pub fn push(&mut self, at: Nanos, seen: Seen) {
        self.records.push(Record { at, seen });
    }

    /// Hands over a batch if one is due and the inbox is free.
    pub fn flush(&mut self, now: Nanos, inbox: &Inbox) {
        if self.records.first().is_some_and(|oldest| oldest.at + Self::BATCH <= now)
            && let Ok(mut batches) = inbox.0.try_lock()
        {
            let next = Vec::with_capacity(self.records.len());
            batches.push(std::mem::replace(&mut self.records, next));
        }
    }
}
