//! Threads that run the groups of nodes through one window after another.
//!
//! A window is a few hundred microseconds of work, which is about what it costs to wake a pool of sleeping
//! threads. So these threads poll instead. Each starts with the same groups every time, whose memory is still in
//! its cache, and then takes any that are left, so a thread that has no core holds nobody up.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use neap_scenario::Nanos;

use crate::host::{Environment, Group};

/// Fewer groups than this for each thread would leave most threads waiting for the slowest group.
const GROUPS_PER_THREAD: usize = 4;
const STOPPED: Nanos = Nanos::MAX;

pub struct WorkerPool<'a> {
    pub env: Environment<'a>,
    /// Where the present window ends.
    limit: AtomicU64,
    unfinished: AtomicUsize,
    slots: Vec<Slot>,
}

#[derive(Default)]
#[repr(align(128))]
struct Slot {
    waiting: AtomicBool,
    job: Mutex<Option<(Box<Group>, Nanos)>>,
}

/// Runs its closure when dropped, so that a panic on one thread does not leave the others waiting.
struct Finally<F: Fn()>(F);

impl<F: Fn()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl<'a> WorkerPool<'a> {
    /// Keeps a pool for as long as `work` runs.
    pub fn scope<T>(env: Environment<'a>, groups: usize, threads: usize, work: impl FnOnce(&Self) -> T) -> T {
        let slots = (0..groups).map(|_| Slot::default()).collect();
        let pool = &Self { env, limit: AtomicU64::new(0), unfinished: AtomicUsize::new(0), slots };
        let threads = threads.min(groups.div_ceil(GROUPS_PER_THREAD));
        thread::scope(|scope| {
            let _stop = Finally(|| pool.stop());
            for helper in 1..threads {
                scope.spawn(move || pool.help(helper * groups / threads));
            }
            work(pool)
        })
    }

    /// Ends the threads. No window may follow.
    pub fn stop(&self) {
        self.limit.store(STOPPED, Ordering::Release);
    }

    /// `limit` must be later than the last.
    #[expect(clippy::vec_box, reason = "a group changes hands without being copied")]
    pub fn run_until(&self, groups: &mut Vec<Box<Group>>, limit: Nanos) {
        if let [only] = &mut groups[..] {
            return only.run_until(limit, &self.env);
        }
        self.unfinished.store(groups.len(), Ordering::Relaxed);
        for (slot, group) in self.slots.iter().zip(groups.drain(..)) {
            *slot.job.lock().expect("no group has panicked") = Some((group, limit));
            slot.waiting.store(true, Ordering::Release);
        }
        self.limit.store(limit, Ordering::Release);
        self.take_jobs(0);
        wait_until(|| self.unfinished.load(Ordering::Acquire) == 0);
        let done = |slot: &Slot| Some(slot.job.lock().expect("no group has panicked").take()?.0);
        groups.extend(self.slots.iter().filter_map(done));
    }

    fn help(&self, first: usize) {
        let mut limit = 0;
        while limit != STOPPED {
            self.take_jobs(first);
            wait_until(|| {
                let latest = self.limit.load(Ordering::Acquire);
                std::mem::replace(&mut limit, latest) != latest
            });
        }
    }

    fn take_jobs(&self, first: usize) {
        for slot in self.slots[first..].iter().chain(&self.slots[..first]) {
            if slot.waiting.load(Ordering::Relaxed) && slot.waiting.swap(false, Ordering::Acquire) {
                let _count = Finally(|| _ = self.unfinished.fetch_sub(1, Ordering::Release));
                if let Some((group, limit)) = &mut *slot.job.lock().expect("no group has panicked") {
                    group.run_until(*limit, &self.env);
                }
            }
        }
    }
}

/// Polls, giving way to any other thread that wants the core, and naps once the wait has become long.
fn wait_until(mut ready: impl FnMut() -> bool) {
    let mut polls = 0_u64;
    while !ready() {
        polls += 1;
        if polls < 5_000 { thread::yield_now() } else { thread::sleep(Duration::from_micros(100)) }
    }
}
