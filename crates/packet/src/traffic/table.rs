//! A bounded table of rates and paths, which forwarding threads share without locks.
//!
//! Up to its limit it takes every key. Beyond that a key gets in only by chance, in proportion to its bytes, so a heavy
//! one soon does (Estan and Varghese's "sample and hold"), and each sweep evicts the lightest to make room again.
//!
//! Invariant: a key that has had a packet in the last [`FORGET_AFTER`] never passes for new. Either it has an entry, or
//! it is on the vector and the table knows that it is incomplete. So an entry on a detour is never evicted.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, AtomicUsize};

use foldhash::fast::RandomState;
use neap_core::{Count, PathId, Rate, Span, Time};

use super::rate::RateMeter;

pub const FORGET_AFTER: Span = Span::secs(10);
/// A full table takes one key for about this many bytes that overflow: a flow of 10 Mbit/s waits 50 ms.
const SAMPLE_BYTES: u64 = 1 << 16;
/// The room beyond the limit, as a part of it. For a limit of 65,536 it holds a sweep's samples of 10 Gbit/s.
const RESERVE: usize = 8;

/// Successive packets with one key, which are recorded at once so that threads do not fight over an entry.
#[derive(Clone, Copy, Debug)]
pub struct Run<K> {
    pub key: K,
    pub at: Time,
    pub count: Count,
    pub path: PathId,
    pub elastic: bool,
}

pub struct Entry {
    meter: RateMeter,
    path: AtomicU16,
    elastic: AtomicBool,
}

impl Entry {
    pub fn path(&self) -> PathId {
        PathId(self.path.load(Relaxed))
    }

    pub fn is_elastic(&self) -> bool {
        self.elastic.load(Relaxed)
    }
}

pub struct RateTable<K> {
    /// Seeded at random, since senders choose the keys.
    entries: papaya::HashMap<K, Entry, RandomState>,
    len: AtomicUsize,
    limit: usize,
    /// Until then, a key without an entry may have had packets lately.
    incomplete_until: AtomicU64,
    /// Packets that were not recorded.
    overflows: AtomicU64,
    sampler: RandomState,
}

impl<K: Copy + Hash + Eq> RateTable<K> {
    pub fn new(limit: usize) -> Self {
        Self {
            entries: papaya::HashMap::default(),
            len: 0.into(),
            limit,
            incomplete_until: 0.into(),
            overflows: 0.into(),
            sampler: RandomState::default(),
        }
    }

    /// The path of the key's last packet, or nothing if it is new and can be remembered.
    pub fn last_path(&self, now: Time, key: K) -> Option<PathId> {
        self.entries.pin().get(&key).map(Entry::path).or_else(|| {
            let is_new = self.len() < self.limit && now.0 >= self.incomplete_until.load(Relaxed);
            (!is_new).then_some(PathId::VECTOR)
        })
    }

    pub fn record(&self, run: Run<K>) {
        let entries = self.entries.pin();
        let entry = match entries.get(&run.key) {
            Some(entry) => entry,
            None if self.admits(&run) => {
                let meter = RateMeter::new(run.at, run.count);
                let entry = Entry { meter, path: run.path.0.into(), elastic: run.elastic.into() };
                match entries.try_insert(run.key, entry) {
                    Ok(_) => {
                        self.len.fetch_add(1, Relaxed);
                        return;
                    }
                    Err(taken) => taken.current,
                }
            }
            None => {
                self.overflows.fetch_add(run.count.packets, Relaxed);
                return self.mark_incomplete(run.at);
            }
        };
        entry.meter.add(run.at, run.count);
        entry.path.store(run.path.0, Relaxed);
        if run.elastic {
            entry.elastic.store(true, Relaxed);
        }
    }

    fn admits(&self, run: &Run<K>) -> bool {
        let sampled =
            || self.sampler.hash_one((run.key, self.overflows(), run.at)) % SAMPLE_BYTES < run.count.bytes;
        let len = self.len();
        len < self.limit
            || len < self.limit + self.limit / RESERVE && (run.path != PathId::VECTOR || sampled())
    }

    fn mark_incomplete(&self, now: Time) {
        self.incomplete_until.fetch_max((now + FORGET_AFTER).0, Relaxed);
    }

    /// Gives `visit` each running key that is `wanted`.
    pub fn running(&self, now: Time, wanted: impl Fn(K) -> bool, mut visit: impl FnMut(K, &Entry, Rate)) {
        for (&key, entry) in self.entries.pin().iter().filter(|&(&key, _)| wanted(key)) {
            entry.meter.rate(now).into_iter().for_each(|rate| visit(key, entry, rate));
        }
    }

    /// Moves all windows on, forgets the silent and evicts the light. Gives `visit` each key that was not silent.
    pub fn sweep(&self, now: Time, mut visit: impl FnMut(K)) {
        let (entries, crowded) = (self.entries.pin(), self.len() > self.limit);
        let remove = |key: &K, is_due: &dyn Fn(&Entry) -> bool| {
            if let Ok(Some(_)) = entries.remove_if(key, |_, entry| is_due(entry)) {
                self.len.fetch_sub(1, Relaxed);
            }
        };
        let is_silent = |entry: &Entry| now - entry.meter.last_packet() >= FORGET_AFTER;
        let is_on_vector = |entry: &Entry| entry.path() == PathId::VECTOR;
        let mut evictable = Vec::new();
        for (key, entry) in entries.iter() {
            if is_silent(entry) {
                remove(key, &is_silent);
                continue;
            }
            visit(*key);
            let rate = entry.meter.rate(now).unwrap_or(0.0);
            if crowded && is_on_vector(entry) {
                evictable.push((rate, *key));
            }
        }
        // The heaviest stay even if all the rest of the table is on detours.
        let spare = evictable.len().saturating_sub(self.limit / RESERVE / 2);
        let excess = self.len().saturating_sub(self.limit).min(spare);
        if excess > 0 {
            self.mark_incomplete(now);
            evictable.select_nth_unstable_by(excess - 1, |a, b| a.0.total_cmp(&b.0));
            evictable[..excess].iter().for_each(|(_, key)| remove(key, &is_on_vector));
        }
    }

    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    pub fn overflows(&self) -> u64 {
        self.overflows.load(Relaxed)
    }
}
