//! A bounded table of rates and paths, which forwarding threads share without locks.
//!
//! Up to its limit it takes every key. Beyond that it is *crowded*, and a key gets in only by chance, in proportion to
//! its bytes, so a heavy one soon does (Estan and Varghese's "sample and hold"). Each sweep evicts the lightest to
//! make room again. The other keys are counted in their [buckets](Key::bucket), which are entries like any other.
//!
//! Invariant: a key that has had a packet in the last [`FORGET_AFTER`] never passes for new. Either it has an entry, or
//! its bucket has one with the key's path.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};

use foldhash::fast::RandomState;
use neap_core::{Bursts, Count, FlowSent, PathId, Rate, RuleId, Span, Time};
use parking_lot::Mutex;

use super::rate::{RateMeter, Reader};
use crate::class::ClassId;

pub const FORGET_AFTER: Span = Span::secs(10);
/// A full table takes one key for about this many bytes that overflow: a flow of 10 Mbit/s waits 50 ms.
const SAMPLE_BYTES: u64 = 1 << 16;
/// The room beyond the limit, as a part of it. For a limit of 65,536 it holds a sweep's samples of 10 Gbit/s.
const RESERVE: usize = 8;

/// A sweep that finds fewer packets than this in the buckets never takes them for a flood.
const LEAST_FLOOD: u64 = 64;

pub trait Key: Copy + Hash + Eq {
    /// The key that stands for this one and many others of its rule while the table is crowded.
    /// There must be few buckets, as the table takes them all, beyond its limit.
    fn bucket(self, rule: RuleId) -> Option<Self>;

    fn is_bucket(self) -> bool;
}

/// Successive packets with one key, which are recorded at once so that threads do not fight over an entry.
#[derive(Clone, Copy)]
struct Run<K, L> {
    key: K,
    label: L,
    at: Time,
    count: Count,
    largest: u16,
    path: PathId,
    elastic: bool,
    class: ClassId,
    rule: RuleId,
    /// The path is not known to be that of the key's bucket, so the key needs an entry.
    is_apart: bool,
}

/// `L` says what the key stands for. That comes last, to keep what each packet touches close together.
#[repr(C)]
pub struct Entry<L> {
    pub began: Time,
    meter: RateMeter,
    class: AtomicU32,
    rule: AtomicU16,
    path: AtomicU16,
    largest: AtomicU16,
    elastic: AtomicBool,
    pub label: L,
}

impl<L> Entry<L> {
    pub fn last_packet(&self) -> Time {
        self.meter.last_packet()
    }

    pub fn sent(&self) -> FlowSent {
        self.meter.sent()
    }

    /// Its bursts, if they are well above this `rate` of its own.
    pub fn bursts(&self, rate: Rate) -> Option<Bursts> {
        self.meter.bursts(rate)
    }

    pub fn path(&self) -> PathId {
        PathId(self.path.load(Relaxed))
    }

    pub fn class(&self) -> ClassId {
        ClassId(self.class.load(Relaxed))
    }

    pub fn rule(&self) -> RuleId {
        RuleId(self.rule.load(Relaxed))
    }

    pub fn largest(&self) -> u16 {
        self.largest.load(Relaxed)
    }

    pub fn is_elastic(&self) -> bool {
        self.elastic.load(Relaxed)
    }
}

pub struct RateTable<K, L = ()> {
    /// Seeded at random, since senders choose the keys.
    entries: papaya::HashMap<K, Entry<L>, RandomState>,
    len: AtomicUsize,
    limit: usize,
    /// Until then the table counts as crowded, however few entries it has.
    flooded_until: AtomicU64,
    /// Packets that were not recorded under their own key, and how many those were at the last sweep.
    overflows: AtomicU64,
    swept_overflows: AtomicU64,
    sampler: RandomState,
    reader: Mutex<Reader>,
}

impl<K: Key, L: Copy> RateTable<K, L> {
    pub fn new(limit: usize) -> Self {
        Self {
            entries: papaya::HashMap::default(),
            len: 0.into(),
            limit,
            flooded_until: 0.into(),
            overflows: 0.into(),
            swept_overflows: 0.into(),
            sampler: RandomState::default(),
            reader: Mutex::new(Reader),
        }
    }

    pub fn contains(&self, key: K) -> bool {
        self.entries.pin().contains_key(&key)
    }

    pub fn sent(&self, key: K) -> Option<FlowSent> {
        self.entries.pin().get(&key).map(|entry| entry.meter.sent())
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.len() >= self.limit || now.0 < self.flooded_until.load(Relaxed)
    }

    /// Says whether the key has an entry of its own. `draw` differs from one call to the next.
    fn record(&self, run: &Run<K, L>, draw: u64) -> bool {
        let entries = self.entries.pin();
        let entry = match entries.get(&run.key) {
            Some(entry) => entry,
            None if self.admits(run, draw) => {
                let meter = RateMeter::new(run.at, run.count);
                let entry = Entry {
                    label: run.label,
                    began: run.at,
                    meter,
                    path: run.path.0.into(),
                    elastic: run.elastic.into(),
                    class: run.class.0.into(),
                    rule: run.rule.0.into(),
                    largest: run.largest.into(),
                };
                match entries.try_insert(run.key, entry) {
                    Ok(_) => {
                        self.len.fetch_add(usize::from(!run.key.is_bucket()), Relaxed);
                        return true;
                    }
                    Err(taken) => taken.current,
                }
            }
            None => {
                // Many flows together do not slow down as one elastic flow would, and are of no one class.
                let as_bucket =
                    |key| Run { key, elastic: false, class: ClassId::default(), is_apart: true, ..*run };
                run.key.bucket(run.rule).map(|bucket| self.record(&as_bucket(bucket), draw));
                return false;
            }
        };
        entry.meter.add(run.at, run.count);
        entry.path.store(run.path.0, Relaxed);
        entry.class.store(run.class.0, Relaxed);
        entry.rule.store(run.rule.0, Relaxed);
        if run.largest > entry.largest() {
            entry.largest.fetch_max(run.largest, Relaxed);
        }
        if run.elastic {
            entry.elastic.store(true, Relaxed);
        }
        true
    }

    fn admits(&self, run: &Run<K, L>, draw: u64) -> bool {
        let sampled = || self.sampler.hash_one((run.key, run.at, draw)) % SAMPLE_BYTES < run.count.bytes;
        run.is_apart
            || !self.is_crowded(run.at)
            || self.len() < self.limit + self.limit / RESERVE && sampled()
    }

    /// Keeps the table crowded for as long as the buckets get packets enough to fill half of it with new keys.
    /// Otherwise a flood would take each entry that falls free, and most of it would be in no bucket.
    pub fn watch_flood(&self, now: Time, since_last: Span) {
        let packets = self.overflows() - self.swept_overflows.swap(self.overflows(), Relaxed);
        if packets >= LEAST_FLOOD.max(self.limit as u64 * since_last.0 / FORGET_AFTER.0 / 2) {
            self.flooded_until.store((now + FORGET_AFTER).0, Relaxed);
        }
    }

    /// Gives `visit` each running key that is `wanted`.
    pub fn running(&self, now: Time, wanted: impl Fn(K) -> bool, mut visit: impl FnMut(K, &Entry<L>, Rate)) {
        self.remembered(
            now,
            |key, _| wanted(key),
            |key, entry, rate| {
                rate.into_iter().for_each(|rate| visit(key, entry, rate));
            },
        );
    }

    /// The same with those that have stopped, which have no rate.
    pub fn remembered(
        &self,
        now: Time,
        wanted: impl Fn(K, &L) -> bool,
        mut visit: impl FnMut(K, &Entry<L>, Option<Rate>),
    ) {
        let mut reader = self.reader.lock();
        for (&key, entry) in self.entries.pin().iter().filter(|&(&key, entry)| wanted(key, &entry.label)) {
            visit(key, entry, entry.meter.rate(now, &mut reader));
        }
    }

    /// Gives `visit` each key that has stopped, with the rate that it had at its last packet.
    pub fn stopped(&self, now: Time, mut visit: impl FnMut(K, &Entry<L>, Rate)) {
        let mut reader = self.reader.lock();
        for (&key, entry) in self.entries.pin().iter() {
            let last = entry.meter.last_packet();
            if entry.meter.rate(now, &mut reader).is_none()
                && let Some(rate) = entry.meter.rate(last, &mut reader)
            {
                visit(key, entry, rate);
            }
        }
    }

    /// Moves all windows on, forgets the silent and evicts the light. Gives `visit` each key, and whether it is silent.
    pub fn sweep(&self, now: Time, mut visit: impl FnMut(K, bool)) {
        let (entries, crowded) = (self.entries.pin(), self.len() > self.limit);
        let remove = |key: &K, is_due: &dyn Fn(&Entry<L>) -> bool| {
            if let Ok(Some(_)) = entries.remove_if(key, |_, entry| is_due(entry)) {
                self.len.fetch_sub(usize::from(!key.is_bucket()), Relaxed);
            }
        };
        let is_silent = |entry: &Entry<L>| now - entry.meter.last_packet() >= FORGET_AFTER;
        // The bucket must keep the key on its path, for as long as the key's own entry would have.
        let may_go = |key: &K, entry: &Entry<L>| {
            let covers = |it: &Entry<L>| {
                it.path() == entry.path() && it.meter.last_packet() >= entry.meter.last_packet()
            };
            key.bucket(entry.rule())
                .is_none_or(|bucket| !key.is_bucket() && entries.get(&bucket).is_some_and(covers))
        };
        let (mut reader, mut evictable) = (self.reader.lock(), Vec::new());
        for (key, entry) in entries.iter() {
            visit(*key, is_silent(entry));
            if is_silent(entry) {
                remove(key, &is_silent);
                continue;
            }
            let rate = entry.meter.rate(now, &mut reader).unwrap_or(0.0);
            if crowded && may_go(key, entry) {
                evictable.push((rate, *key));
            }
        }
        // The heaviest stay even if all the rest of the table must stay.
        let spare = evictable.len().saturating_sub(self.limit / RESERVE / 2);
        let excess = self.len().saturating_sub(self.limit).min(spare);
        if excess > 0 {
            evictable.select_nth_unstable_by(excess - 1, |a, b| a.0.total_cmp(&b.0));
            evictable[..excess].iter().for_each(|(_, key)| remove(key, &|entry| may_go(key, entry)));
        }
    }

    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    pub fn overflows(&self) -> u64 {
        self.overflows.load(Relaxed)
    }
}

/// One thread's way to write to a table.
pub struct Writer<K, L = ()> {
    table: Arc<RateTable<K, L>>,
    run: Option<Run<K, L>>,
    overflows: u64,
}

impl<K: Key, L: Copy> Writer<K, L> {
    pub fn new(table: Arc<RateTable<K, L>>) -> Self {
        Self { table, run: None, overflows: 0 }
    }

    /// The path of the key's last packet, if the key has an entry or is about to get one.
    pub fn last_path(&self, key: K) -> Option<PathId> {
        let stands_for = |run: &Run<K, L>| match run.is_apart {
            true => run.key == key,
            false => run.key.bucket(run.rule) == Some(key) && self.table.is_crowded(run.at),
        };
        self.run
            .as_ref()
            .filter(|run| stands_for(run))
            .map(|run| run.path)
            .or_else(|| self.table.entries.pin().get(&key).map(Entry::path))
    }

    /// `is_apart` says that the path was not chosen by the key's bucket. `describe` gives the label, whether the
    /// packet is elastic, its class and its rule.
    #[inline]
    pub fn count(
        &mut self,
        at: Time,
        key: K,
        (path, is_apart): (PathId, bool),
        bytes: usize,
        describe: impl FnOnce() -> (L, bool, ClassId, RuleId),
    ) {
        if self.run.as_ref().is_some_and(|run| (run.key, run.path) != (key, path)) {
            self.end_run();
        }
        let begin = || {
            let (label, elastic, class, rule) = describe();
            Run { key, label, at, count: Count::default(), largest: 0, path, elastic, class, rule, is_apart }
        };
        let run = self.run.get_or_insert_with(begin);
        run.largest = run.largest.max(bytes.try_into().unwrap_or(u16::MAX));
        (run.at, run.count.packets, run.count.bytes) =
            (at, run.count.packets + 1, run.count.bytes + bytes as u64);
    }

    fn end_run(&mut self) {
        if let Some(run) = &self.run
            && !self.table.record(run, self.overflows)
        {
            self.overflows += run.count.packets;
        }
        self.run = None;
    }

    pub fn flush(&mut self) {
        self.end_run();
        drain(&mut self.overflows, &self.table.overflows);
    }
}

/// Moves a thread's own count to the shared one.
pub fn drain(own: &mut u64, shared: &AtomicU64) {
    if *own > 0 {
        shared.fetch_add(std::mem::take(own), Relaxed);
    }
}
