//! Keeps seated shapers on time when their cores are full.
//!
//! Such a shaper runs only while its daemons have nothing to do. If they kept it waiting, they would take its delay
//! for a queue and make still more work. So one thread watches, and puts a shaper that is overdue first for one turn.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use neap_scenario::Nanos;
use nix::unistd::{Pid, gettid};

use super::lab::Lab;
use super::sys::priority;

/// A shaper is overdue after this long.
const PATIENCE: Nanos = 100_000;
/// The watchdog looks this often.
const ROUND: Nanos = 250_000;

/// One shaper's. It has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
pub struct Seat {
    /// 0 until the shaper has had a turn.
    thread: AtomicI32,
    last_turn: AtomicU64,
    first: AtomicBool,
}

impl Seat {
    /// The shaper calls this after each turn, and it returns once the daemons have had theirs.
    pub fn give_way(&self, now: Nanos) {
        self.last_turn.store(now, Relaxed);
        if self.thread.load(Relaxed) == 0 || self.first.swap(false, SeqCst) {
            self.thread.store(gettid().as_raw(), Relaxed);
            priority::least();
        }
        std::thread::yield_now();
    }
}

pub fn run(lab: &Lab, seats: &[Seat]) {
    priority::real_time();
    while !lab.finished.load(Relaxed) {
        let now = lab.clock.now();
        for seat in seats {
            let thread = seat.thread.load(Relaxed);
            if thread != 0 && seat.last_turn.load(Relaxed) + PATIENCE < now {
                // In the other order the shaper could step back too soon, and then keep the core for good.
                priority::real_time_for(Pid::from_raw(thread));
                seat.first.store(true, SeqCst);
            }
        }
        lab.clock.sleep_until(now + ROUND);
    }
}
