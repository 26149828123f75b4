//! Remembers the TCP connections that run by a network's standby gateway.
//!
//! The tables of flows cannot tell, since a connection whose first tries were lost has been sent to both gateways.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};
use std::sync::{Arc, LazyLock};

use foldhash::fast::RandomState;
use neap_core::{NodeId, Time};

use super::connections::{NOTE_EVERY, OPEN, RESERVE, phase_of};
use super::mirror::{Mirror, Place, Record};
use crate::anycast::REMEMBER_OPEN;

struct Connection {
    node: NodeId,
    phase: AtomicU8,
    seen: AtomicU64,
    place: Place,
}

pub(super) struct Diverted {
    /// Even an empty map takes memory for each core, and most nodes never divert a connection.
    entries: LazyLock<papaya::HashMap<u64, Connection, RandomState>>,
    len: AtomicUsize,
    limit: usize,
    last_used: AtomicU64,
    mirror: Arc<Mirror>,
}

impl Diverted {
    pub fn new(limit: usize, mirror: Arc<Mirror>) -> Self {
        Self { entries: LazyLock::default(), len: 0.into(), limit, last_used: 0.into(), mirror }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len.load(Relaxed) == 0
    }

    pub fn has(&self, key: u64, node: NodeId) -> bool {
        self.entries.pin().get(&key).is_some_and(|it| it.node == node)
    }

    /// Says whether the connection runs by this node, and if so notes a segment of it.
    pub fn follow(&self, now: Time, key: u64, flags: u8, node: NodeId) -> bool {
        let entries = self.entries.pin();
        let Some(known) = entries.get(&key).filter(|it| it.node == node) else { return false };
        let phase = phase_of(Some(flags));
        if phase > known.phase.load(Relaxed) || now - Time(known.seen.load(Relaxed)) >= NOTE_EVERY {
            if known.phase.fetch_max(phase, Relaxed) < phase {
                self.mirror.set(known.place, &Record { address: Record::DIVERTED, key, node, phase });
            }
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
        let record = Record { address: Record::DIVERTED, key, node, phase: phase_of(Some(flags)) };
        let place = self.mirror.take_place();
        self.mirror.set(place, &record);
        self.add(now, &record, place);
        true
    }

    /// Takes up the connections in the last run's mirror, and gives their nodes.
    pub fn restore(&self, now: Time, mirrored: &[u8]) -> BTreeSet<NodeId> {
        let records =
            Vec::from_iter(Record::decode_all(mirrored).filter(|it| it.address == Record::DIVERTED));
        for (record, place) in records.iter().zip(self.mirror.append(&records)) {
            self.add(now, record, place);
        }
        records.iter().map(|it| it.node).collect()
    }

    fn add(&self, now: Time, &Record { key, node, phase, .. }: &Record, place: Place) {
        // It is counted first, so that another thread's removal cannot take the count below zero.
        self.len.fetch_add(1, Relaxed);
        self.last_used.fetch_max(now.0, Relaxed);
        let connection = Connection { node, phase: phase.into(), seen: now.0.into(), place };
        self.release(self.entries.pin().insert(key, connection));
    }

    pub fn remove(&self, key: u64) {
        self.release(self.entries.pin().remove(&key));
    }

    fn release(&self, gone: Option<&Connection>) {
        if let Some(gone) = gone {
            self.mirror.free(gone.place);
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
