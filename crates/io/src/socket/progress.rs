//! How far the forwarding thread has read, so that its delay is never taken for a neighbour's silence.
//!
//! The core judges silence by the clock, but hears of packets only when the forwarding thread has read them.
//! So the control thread lets a deadline pass only once all that arrived before it has been read. The core then
//! sees `advance` called as late as forwarding is behind, and forgives that as it does any stall of its own.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use neap_core::Time;

/// Each has a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
pub struct Progress {
    /// Batches that may be out of the socket, and not yet counted or queued.
    reading: AtomicU64,
    read_until: AtomicU64,
}

impl Progress {
    pub(super) fn begin(&self) {
        self.reading.fetch_add(1, SeqCst);
    }

    /// Everything that arrived before `until` is counted or queued.
    pub(super) fn end(&self, until: Time) {
        self.read_until.fetch_max(until.0, SeqCst);
        self.reading.fetch_sub(1, SeqCst);
    }

    /// Whether everything that arrived before `time`, which is past, is counted or queued.
    /// Look at the socket first: what has left it by then was preceded by `begin`.
    pub fn has_reached(&self, time: Time, socket_was_empty: bool) -> bool {
        socket_was_empty && self.reading.load(SeqCst) == 0 || self.read_until.load(SeqCst) >= time.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_waits_for_what_arrived_before_it() {
        let progress = Progress::default();
        assert!(progress.has_reached(Time(100), true), "asleep, with nothing to read");
        assert!(!progress.has_reached(Time(100), false), "woken, but not yet running");
        progress.begin();
        assert!(!progress.has_reached(Time(100), true), "stalled with a batch in hand");
        progress.end(Time(99));
        assert!(!progress.has_reached(Time(100), false), "behind");
        progress.begin();
        progress.end(Time(100));
        progress.begin();
        assert!(progress.has_reached(Time(100), false), "a socket that never empties holds nothing up");
    }
}
