//! Remembers the TCP connections that run by a network's standby gateway.
//!
//! The tables of flows cannot tell, since a connection whose first tries were lost has been sent to both gateways.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use foldhash::fast::RandomState;
use neap_core::{NodeId, Time};

use super::connections::{NOTE_EVERY, OPEN, RESERVE, phase_of};
use crate::anycast::REMEMBER_OPEN;

struct Connection {
    node: NodeId,
    phase: AtomicU8,
    seen: AtomicU64,
}

pub(super) struct Diverted {
    /// Even an empty map takes memory for each core, and most nodes never divert a connection.
    entries: LazyLock<papaya::HashMap<u64, Connection, RandomState>>,
    len: AtomicUsize,
    limit: usize,
    last_used: AtomicU64,
}

impl Diverted {
    pub fn new(limit: usize) -> Self {
        Self { entries: LazyLock::default(), len: 0.into(), limit, last_used: 0.into() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len.load(Relaxed) == 0
    }

    /// Says whether the connection runs by this node, and if so notes a segment of it.
    pub fn follow(&self, now: Time, key: u64, flags: u8, node: NodeId) -> bool {
        let entries = self.entries.pin();
        let Some(known) = entries.get(&key).filter(|it| it.node == node) else { return false };
        let phase = phase_of(Some(flags));
        if phase > known.phase.load(Relaxed) || now - Time(known.seen.load(Relaxed)) >= NOTE_EVERY {
            known.phase.fetch_max(phase, Relaxed);
            known.seen.fetch_max(now.0, Relaxed);
            self.last_used.fetch_max(now.0, Relaxed);
        }
        true
    }

    /// Has the connection run by this node from now on. Says whether there was room to remember that.
    pub fn insert(&self, now: Time, key: u64, flags: u8, node: NodeId) -> bool {
        if self.len.load(Relaxed) >= self.limit {
            return false;
        }
        // It is counted first, so that another thread's removal cannot take the count below zero.
        self.len.fetch_add(1, Relaxed);
        self.last_used.fetch_max(now.0, Relaxed);
        let connection = Connection { node, phase: phase_of(Some(flags)).into(), seen: now.0.into() };
        if self.entries.pin().insert(key, connection).is_some() {
            self.len.fetch_sub(1, Relaxed);
        }
        true
    }

    pub fn remove(&self, key: u64) {
        if self.entries.pin().remove(&key).is_some() {
            self.len.fetch_sub(1, Relaxed);
        }
    }

    /// Forgets all once all have been silent for a day. A crowded table loses its oldest, and open connections last.
    pub fn sweep(&self, now: Time) {
        let is_in_use = now - Time(self.last_used.load(Relaxed)) < REMEMBER_OPEN;
        let kept = if is_in_use { self.limit - self.limit / RESERVE } else { 0 };
        let excess = self.len.load(Relaxed).saturating_sub(kept);
        if excess > 0 {
            let rank = |it: &Connection| (it.phase.load(Relaxed) == OPEN, it.seen.load(Relaxed));
            let mut ranked = Vec::from_iter(self.entries.pin().iter().map(|(&key, it)| (rank(it), key)));
            ranked.sort_unstable();
            ranked.into_iter().take(excess).for_each(|(_, key)| self.remove(key));
        }
    }
}
