//! The system layer: the clock, and all `unsafe` in the daemon but the wiping of keys.

#[allow(unsafe_code)]
pub mod bpf;
#[allow(unsafe_code)]
pub mod descriptors;
pub mod disk;
pub mod journal;
#[allow(unsafe_code)]
mod pin;
#[allow(unsafe_code)]
pub mod scheduling;
#[allow(unsafe_code)]
mod sync;
#[allow(unsafe_code)]
pub mod tun;
#[allow(unsafe_code)]
pub mod udp;
use std::io;
use std::time::{Duration, SystemTime};

use neap_core::{Span, Time};
use nix::time::ClockId;

pub use self::pin::pin;

/// The monotonic clock. This one runs on through a suspend, which the core must see as a pause.
pub fn now() -> Time {
    read(ClockId::CLOCK_BOOTTIME)
}

/// How many microseconds [`now`] is ahead of the kernel's own clock. Only a time namespace makes them differ.
pub fn clock_lead_us() -> i64 {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let parts = offsets.lines().find_map(|line| line.strip_prefix("boottime")).unwrap_or_default();
    let mut parts = parts.split_whitespace().map(|number| number.parse().unwrap_or(0));
    parts.next().unwrap_or(0) * 1_000_000 + parts.next().unwrap_or(0) / 1000
}

/// When to do a chore for the first time, at random. Daemons that start together would otherwise always do it together.
pub fn first_time(now: Time, every: Span) -> io::Result<Time> {
    Ok(now + Span(every.0 - getrandom::u64().map_err(io::Error::other)? % (every.0 * 3 / 4)))
}

/// A clock that runs only while the calling thread does.
pub fn thread_time() -> Time {
    read(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: ClockId) -> Time {
    Time(Duration::from(clock.now().expect("Linux has this clock")).as_micros() as u64)
}

/// The wall clock. Routing never depends on it.
pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
