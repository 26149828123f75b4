//! Decides how many forwarding threads stay awake, from how busy they have lately been.
//!
//! Waking a core takes about as long as a batch, and later batches wait behind a late one. So under load a few
//! threads poll and none sleeps between batches. With less, the first thread works alone and sleeps on its sources.
//!
//! Being busy is not enough to call for another thread. Threads that take small packets as they come are always busy, however
//! many there are, and fewer would do the same work in longer batches. So short batches count for little.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use neap_core::{Span, Time};
use parking_lot::{Condvar, Mutex};

/// One for each receive queue.
const MOST_THREADS: usize = neap_sys::udp::QUEUES;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const REVIEW_EVERY: Span = Span::millis(1);
/// The load that decides on polling is averaged over about this long.
const MEMORY: Span = Span::millis(8);
/// The load that decides the number of threads follows a rise within about this long, and a fall within about [`FALL`]. TCP sends
/// in surges, and with threads enough only for its average, games queue behind each one. See `journal/fewer-cores.md`.
const RISE: Span = Span::millis(2);
const FALL: Span = Span::millis(32);
/// The load, in cores, from which polling starts. This bounds what it can waste.
const POLL_FROM: f64 = 0.3;
/// The load for each thread. The rest is what keeps queues short.
const SHARE: f64 = 0.8;
/// What a batch takes beyond this for each packet may be a wait for a core, and polling would make that worse.
const SLOWEST_PACKET: Span = Span(5);
/// The same for a thread that has lately had its core to itself.
const SLOWEST_PACKET_ALONE: Span = Span(15);
/// A batch that is not full counts in proportion to its length, and wholly from this one on. So this is about the longest
/// that small packets wait for each other before another thread starts.
const LONG_BATCH: Span = Span(500);

/// What one batch took.
pub struct Work {
    pub took: Span,
    pub packets: usize,
    /// More packets would not have made each one cheaper.
    pub is_full: bool,
}

/// One thread's microseconds of work since the last review: what counts for polling, and what counts for the number of
/// threads. It has a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
struct Worked([AtomicU64; 2]);

pub struct WorkerPool {
    least: usize,
    most: usize,
    worked: [Worked; MOST_THREADS],
    next_review: AtomicU64,
    busy_until: AtomicU64,
    /// The threads whose rank is under this poll. The first thread's is zero.
    polling: AtomicUsize,
    state: Mutex<State>,
    wakers: [Condvar; MOST_THREADS],
}

#[derive(Default)]
struct State {
    reviewed: Time,
    loads: [f64; 2],
    spawned: [bool; MOST_THREADS],
}

impl WorkerPool {
    /// One of the cores is left to the programs whose traffic this is.
    pub fn new(cores: usize) -> Self {
        Self {
            least: 0,
            most: cores.saturating_sub(1).min(MOST_THREADS),
            worked: Default::default(),
            next_review: 0.into(),
            busy_until: 0.into(),
            polling: 0.into(),
            state: Mutex::default(),
            wakers: Default::default(),
        }
    }

    /// Has the first thread poll whatever the load.
    pub fn with_busy_poll(self, busy_poll: bool) -> Self {
        Self { least: busy_poll.into(), polling: usize::from(busy_poll).into(), ..self }
    }

    pub fn record(&self, rank: usize, Work { took, packets, is_full }: Work, has_core: bool) {
        let capped = took.0.min(SLOWEST_PACKET.0 * packets as u64);
        let took = if has_core { took.0.min(SLOWEST_PACKET_ALONE.0 * packets as u64) } else { capped };
        let Worked(worked) = &self.worked[rank];
        worked[0].fetch_add(capped, Relaxed);
        worked[1].fetch_add(if is_full { took } else { took.min(took * took / LONG_BATCH.0) }, Relaxed);
    }

    /// How many are forwarding.
    pub fn threads(&self) -> usize {
        self.polling.load(Relaxed).max(1)
    }

    /// Whether the load is enough to poll for, even if there is no core to spare for that.
    pub fn is_busy(&self, now: Time) -> bool {
        now.0 < self.busy_until.load(Relaxed)
    }

    pub fn polls(&self, rank: usize) -> bool {
        rank < self.polling.load(Relaxed)
    }

    /// Call this after every turn. `spawn` starts the helper of a rank, and says whether it did.
    pub fn review(&self, now: Time, mut spawn: impl FnMut(usize) -> bool) {
        if now.0 < self.next_review.load(Relaxed) {
            return;
        }
        let Some(mut state) = self.state.try_lock().filter(|state| now - state.reviewed >= REVIEW_EVERY)
        else {
            return;
        };
        self.next_review.store((now + REVIEW_EVERY).0, Relaxed);
        let elapsed = now - std::mem::replace(&mut state.reviewed, now);
        let threads = state.spawned.iter().rposition(|&it| it).unwrap_or(0) + 1;
        let memories = [(MEMORY, MEMORY), (RISE, FALL)];
        for ((kind, load), (rise, fall)) in state.loads.iter_mut().enumerate().zip(memories) {
            let worked: u64 = self.worked[..threads].iter().map(|it| it.0[kind].swap(0, Relaxed)).sum();
            let latest = worked as f64 / elapsed.0 as f64;
            let memory = if latest > *load { rise } else { fall };
            *load += (latest - *load) * (elapsed.as_secs() / memory.as_secs()).min(1.0);
        }
        let [capped, load] = state.loads;
        self.busy_until.store(if capped < POLL_FROM { 0 } else { (now + MEMORY).0 }, Relaxed);
        let wanted = if capped < POLL_FROM { 0 } else { self.most.min((load / SHARE) as usize + 1) };
        let wanted = wanted.max(self.least);
        for rank in self.polling.swap(wanted, Relaxed).max(1)..wanted {
            state.spawned[rank] = state.spawned[rank] || spawn(rank);
            if !state.spawned[rank] {
                // No source may belong to a thread that the host has no room for.
                return self.polling.store(rank, Relaxed);
            }
            self.wakers[rank].notify_one();
        }
    }

    /// Has a helper sleep until it is to poll. False means that it is no longer needed.
    pub fn park(&self, rank: usize) -> bool {
        let mut state = self.state.lock();
        self.wakers[rank].wait_while_for(&mut state, |_| !self.polls(rank), IDLE_TIMEOUT);
        state.spawned[rank] = self.polls(rank);
        state.spawned[rank]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many threads poll after 100 ms with this much work in each, and which were spawned for it.
    fn after(
        pool: &WorkerPool,
        now: &mut Time,
        micros: u64,
        packets: usize,
        has_core: bool,
    ) -> (usize, Vec<usize>) {
        let mut spawned = Vec::new();
        for _ in 0..100 {
            *now += Span::millis(1);
            pool.record(0, Work { took: Span(micros), packets, is_full: true }, has_core);
            pool.review(*now, |rank| {
                spawned.push(rank);
                true
            });
        }
        ((0..MOST_THREADS).filter(|&rank| pool.polls(rank)).count(), spawned)
    }

    #[test]
    fn threads_poll_in_proportion_to_the_load_and_never_for_a_trickle() {
        let (pool, now) = (WorkerPool::new(6), &mut Time(0));
        assert_eq!(after(&pool, now, 100, 50, false), (0, vec![]));
        assert_eq!(after(&pool, now, 1000, 10, false), (0, vec![]), "slow, for want of a core");
        assert_eq!(after(&pool, now, 400, 200, false), (1, vec![]));
        assert_eq!(after(&pool, now, 2000, 1000, false), (3, vec![1, 2]));
        assert_eq!(after(&pool, now, 0, 0, false), (0, vec![]));
        assert_eq!(after(&pool, now, 5000, 3000, false), (5, vec![3, 4]));
        assert_eq!(after(&WorkerPool::new(1), now, 1000, 1000, false), (0, vec![]));
    }

    #[test]
    fn a_surge_gets_its_threads_at_once_and_keeps_them_through_a_short_lull() {
        let (pool, mut now) = (WorkerPool::new(6), Time(0));
        let mut threads_after = |millis, micros| {
            for _ in 0..millis {
                now += Span::millis(1);
                pool.record(0, Work { took: Span(micros), packets: 1000, is_full: true }, true);
                pool.review(now, |_| true);
            }
            pool.threads()
        };
        assert_eq!(threads_after(100, 1200), 2);
        assert_eq!(threads_after(2, 2200), 3);
        assert_eq!(threads_after(10, 1200), 3);
        assert_eq!(threads_after(100, 1200), 2);
    }

    #[test]
    fn only_threads_that_could_be_started_are_counted_on() {
        let pool = WorkerPool::new(8);
        pool.record(0, Work { took: Span::millis(50), packets: 50_000, is_full: true }, true);
        pool.review(Time(10_000), |rank| rank < 3);
        assert_eq!(pool.threads(), 3);
    }

    #[test]
    fn a_node_with_one_core_is_busy_though_it_never_polls_and_only_while_the_load_lasts() {
        let (pool, now) = (WorkerPool::new(1), &mut Time(0));
        after(&pool, now, 1000, 10, false);
        assert!(!pool.is_busy(*now), "slow, for want of a core");
        after(&pool, now, 500, 200, true);
        assert!(pool.is_busy(*now) && !pool.is_busy(*now + Span::secs(1)));
    }

    #[test]
    fn dear_packets_get_more_threads_only_where_there_are_cores_for_them() {
        let (pool, now) = (WorkerPool::new(6), &mut Time(0));
        assert_eq!(after(&pool, now, 1000, 20, true).0, 0, "too few to poll for");
        assert_eq!(after(&pool, now, 1000, 100, false).0, 1);
        assert_eq!(after(&pool, now, 1000, 100, true).0, 2);
    }

    #[test]
    fn two_busy_threads_become_one_if_their_batches_are_short_and_three_if_they_are_long_or_full() {
        let threads = |micros, is_full| {
            let pool = WorkerPool::new(6);
            let work = || Work { took: Span(micros), packets: micros as usize, is_full };
            (0..200_000 / micros).for_each(|_| pool.record(0, work(), true));
            pool.review(Time(100_000), |_| true);
            (0..MOST_THREADS).filter(|&rank| pool.polls(rank)).count()
        };
        assert_eq!([threads(10, false), threads(LONG_BATCH.0, false), threads(10, true)], [1, 3, 3]);
    }
}
