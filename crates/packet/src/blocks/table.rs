//! A bounded table with an entry for each far node and class, which all threads share.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{NodeId, StreamCount, StreamId};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

/// The most entries and blocks together that a table holds.
const MOST: usize = 1 << 16;
const SHARDS: usize = 32;

/// The far node, and the ingress's [number](super::Pairings) for the class and the tenant.
pub(super) type Key = (NodeId, u16);

/// A class's packets with a low TTL have blocks of their own, under its number with this bit set.
pub(super) const MAY_EXPIRE: u16 = 1 << 15;
/// The classes and tenants that have no number of their own share this one.
pub(super) const SHARED_NUMBER: u16 = MAY_EXPIRE - 1;

#[inline]
pub(crate) fn key(dest: NodeId, number: u16, may_expire: bool) -> Key {
    (dest, number | if may_expire { MAY_EXPIRE } else { 0 })
}

/// Each lock has a cache line to itself.
#[repr(align(64))]
struct Shard<T>(Mutex<BTreeMap<Key, T>>);

#[derive(Default)]
pub(super) struct Table<T> {
    /// They are allocated for the first entry.
    shards: OnceLock<Box<[Shard<T>]>>,
    used: AtomicUsize,
}

impl<T> Table<T> {
    /// The part that has all of this node's entries.
    #[inline]
    pub fn lock(&self, node: NodeId) -> MutexGuard<'_, BTreeMap<Key, T>> {
        let shards = self.shards.get_or_init(|| (0..SHARDS).map(|_| Shard(Mutex::default())).collect());
        shards[usize::from(node.0) % SHARDS].0.lock()
    }

    /// Locks each part in turn.
    pub fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, BTreeMap<Key, T>>> {
        self.shards.get().into_iter().flatten().map(|shard| shard.0.lock())
    }

    /// Takes the room for one entry or block, if there is any.
    pub fn reserve(&self) -> bool {
        self.used.fetch_update(Relaxed, Relaxed, |used| (used < MOST).then_some(used + 1)).is_ok()
    }

    pub fn release(&self, count: usize) {
        self.used.fetch_sub(count, Relaxed);
    }
}

/// A block's packets by their path and priority.
#[derive(Clone, Default)]
pub(super) struct ByStream(pub SmallVec<[StreamCount; 2]>);

impl ByStream {
    #[inline]
    pub fn add(&mut self, id: StreamId, packets: u32) {
        match self.0.iter_mut().find(|it| it.id == id) {
            Some(count) => count.intact = count.intact.saturating_add(packets),
            None => self.0.push(StreamCount { id, intact: packets }),
        }
    }

    pub fn of(&self, id: StreamId) -> u32 {
        self.0.iter().find(|it| it.id == id).map_or(0, |it| it.intact)
    }

    pub fn total(&self) -> u32 {
        self.0.iter().fold(0, |sum, it| sum.saturating_add(it.intact))
    }
}
