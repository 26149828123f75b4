//! Wakes a sleeping forwarding thread when the plane has packets due.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use neap_core::Time;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;

pub struct Timer {
    timer: TimerFd,
    rings: Mutex<Time>,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        Ok(Self { timer: TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?, rings: Mutex::default() })
    }

    /// Has it ring by this time. A thread calls this before it sleeps.
    pub fn ring_by(&self, due: Time) {
        if due == Time::NEVER {
            return;
        }
        let (mut rings, now) = (self.rings.lock(), neap_sys::now());
        if *rings <= now || due < *rings {
            *rings = due;
            let after = Duration::from_micros((due - now).0.max(1));
            self.timer
                .set(Expiration::OneShot(after.into()), TimerSetTimeFlags::empty())
                .expect("the timer and the time are valid");
        }
    }
}

/// Becomes readable when it rings. Watch it edge-triggered: it is never read.
impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
