//! The lab's one clock, which counts from the first part's start, and the place of the scenario's time 0 on it.
//!
//! In the other parts it is steered, and may then go back by a few microseconds.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use neap_scenario::Nanos;

pub struct Clock {
    origin: Instant,
    offset: AtomicI64,
    zero: OnceLock<Nanos>,
    /// Readings of the wall clock, each with the lead that it then had.
    walls: Mutex<Vec<(Nanos, Nanos)>>,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), offset: 0.into(), zero: OnceLock::new(), walls: Mutex::default() }
    }

    pub fn now(&self) -> Nanos {
        self.own().saturating_add_signed(self.offset.load(Relaxed))
    }

    /// This machine's own time, which nothing steers.
    pub fn own(&self) -> Nanos {
        self.origin.elapsed().as_nanos() as Nanos
    }

    pub fn steer(&self, offset: i64) {
        self.offset.store(offset, Relaxed);
    }

    /// Time 0, once the parts have agreed on it. That is shortly before it comes.
    pub fn zero(&self) -> Option<Nanos> {
        self.zero.get().copied()
    }

    pub fn start_scenario(&self, zero: Nanos) {
        self.zero.get_or_init(|| zero);
    }

    /// The scenario's time, which is 0 until it starts.
    pub fn time(&self) -> Nanos {
        self.zero().map_or(0, |zero| self.now().saturating_sub(zero))
    }

    pub fn sleep_until(&self, time: Nanos) {
        while let Some(left @ 1..) = time.checked_sub(self.now()) {
            sleep(Duration::from_nanos(left));
        }
    }

    /// How far the wall clock, in nanoseconds since 1970, is now ahead of this one.
    pub fn wall_lead(&self) -> Nanos {
        // A thread may lose the CPU between two readings, so take a set that lie close together.
        loop {
            let before = self.now();
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Nanos;
            if self.now().abs_diff(before) < 20_000 {
                return wall.saturating_sub(before);
            }
        }
    }

    /// The two clocks drift apart, so this must be called now and then for [`Self::time_of`].
    pub fn note_wall(&self) {
        let lead = self.wall_lead();
        self.walls.lock().unwrap().push((self.now() + lead, lead));
    }

    /// The scenario's time when the wall clock read `unix`, if it had begun.
    pub fn time_of(&self, unix: Nanos) -> Option<Nanos> {
        let walls = self.walls.lock().unwrap();
        let (_, lead) = walls.get(walls.partition_point(|wall| wall.0 <= unix).saturating_sub(1))?;
        unix.checked_sub(lead + self.zero()?)
    }
}
