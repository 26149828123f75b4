//! State that all forwarding threads share, split by the node at the far end so that they seldom wait for each other.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::NodeId;
use parking_lot::{Mutex, MutexGuard};

use crate::ip::mix;

pub(super) const SHARDS: usize = 16;

/// Each lock has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct Shard<T>(Mutex<T>);

#[derive(Default)]
pub(super) struct Shards<T> {
    shards: [Shard<T>; SHARDS],
    next_id: AtomicU32,
}

impl<T> Shards<T> {
    pub fn of(&self, node: NodeId) -> MutexGuard<'_, T> {
        self.shards[mix(0, node.0.into()) as usize % SHARDS].0.lock()
    }

    /// Locks them one at a time.
    pub fn all(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.shards.iter().map(|shard| shard.0.lock())
    }

    pub fn start_ids_at(&self, first: u32) {
        self.next_id.store(first, Relaxed);
    }

    pub fn new_id(&self) -> u32 {
        self.next_id.fetch_add(1, Relaxed)
    }
}
