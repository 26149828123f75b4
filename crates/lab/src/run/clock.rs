//! The lab's one clock, which counts from its start, and the place of the scenario's time 0 on it.

use std::sync::OnceLock;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use neap_scenario::Nanos;

pub struct Clock {
    origin: Instant,
    zero: OnceLock<Nanos>,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), zero: OnceLock::new() }
    }

    pub fn now(&self) -> Nanos {
        self.origin.elapsed().as_nanos() as Nanos
    }

    /// Time 0, once the network has converged.
    pub fn zero(&self) -> Option<Nanos> {
        self.zero.get().copied()
    }

    pub fn start_scenario(&self) -> Nanos {
        *self.zero.get_or_init(|| self.now())
    }

    pub fn sleep_until(&self, time: Nanos) {
        sleep(Duration::from_nanos(time.saturating_sub(self.now())));
    }

    /// The wall clock's reading, in nanoseconds since 1970, when this clock read 0.
    pub fn unix_origin(&self) -> Nanos {
        // A thread may lose the CPU between two readings, so take a set that lie close together.
        loop {
            let before = self.now();
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Nanos;
            if self.now() - before < 20_000 {
                return wall.saturating_sub(before);
            }
        }
    }
}
