//! What waits for a paced tunnel.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::Queued;
use neap_packet::FlowQueue;
use parking_lot::Mutex;

/// One tunnel's queue, which takes no memory until the tunnel has been paced.
#[derive(Default)]
pub struct Backlog {
    pub(super) queue: Mutex<Option<Box<FlowQueue>>>,
    pub(super) in_use: AtomicBool,
}

impl Backlog {
    pub fn is_in_use(&self) -> bool {
        self.in_use.load(Relaxed)
    }

    pub fn totals(&self) -> Queued {
        self.queue.lock().as_ref().map(|queue| queue.totals()).unwrap_or_default()
    }
}
