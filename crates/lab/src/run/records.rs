//! What the lab's threads see, and how it reaches the recorder without ever making them wait.

use std::sync::Mutex;

use neap_judge::Fate;
use neap_scenario::{MILLISECOND, Nanos};

use super::findings::Finding;
use super::packet::Marker;

/// Something seen at `at`. All times are on the lab's clock.
pub struct Record {
    pub at: Nanos,
    pub seen: Seen,
}

pub enum Seen {
    /// A probe left its source.
    Sent {
        marker: Marker,
    },
    /// A probe entered a tunnel. The marker's path already includes the far end.
    Hop {
        marker: Marker,
        dir: u32,
        arrives: Nanos,
    },
    /// A probe came from another part, and is still in its tunnel.
    Landed {
        marker: Marker,
        arrives: Nanos,
    },
    /// A tunnel dropped a probe. If the tunnel has failed for it, the marker's path includes the far end.
    Dropped {
        marker: Marker,
        fate: Fate,
    },
    Delivered {
        marker: Marker,
        arrived: Nanos,
        in_hosts: Option<Nanos>,
    },
    /// A tunnel works, and has just been about as busy as it can be.
    Full {
        dir: u32,
    },
    /// Something that goes to the judge as it is. These are few, and the box keeps the others small.
    Found(Box<Finding>),
}

impl From<Finding> for Seen {
    fn from(finding: Finding) -> Self {
        Self::Found(Box::new(finding))
    }
}

#[derive(Default)]
pub struct Inbox(Mutex<Vec<Vec<Record>>>);

impl Inbox {
    pub fn post(&self, at: Nanos, finding: Finding) {
        self.0.lock().unwrap().push(vec![Record { at, seen: finding.into() }]);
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

    pub fn push(&mut self, at: Nanos, seen: impl Into<Seen>) {
        self.records.push(Record { at, seen: seen.into() });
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
