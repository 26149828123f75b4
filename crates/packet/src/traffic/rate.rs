//! Estimates the rate of one flow, or one sender, from counts that any thread may add to.
//!
//! The rate is the growth of the counts between two packets: the latest, and one that was the latest a while ago.
//! So it is exact for evenly spaced packets however few they are. Only readers keep those earlier counts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};

use neap_core::{Count, Rate, Span, Time};

/// A rate is taken over at least this long once the flow is that old, and over little more than twice as long.
const WINDOW: Span = Span::millis(500);
/// A new flow's first burst is spread over this long.
const SHORTEST: Span = Span::millis(100);
/// So many packets show a flow's rate without the pause before them.
const ENOUGH: u64 = 16;
/// A flow has stopped when it has been silent for this long, and for this many of its usual gaps.
const SILENCE: Span = Span::millis(300);
const GAPS: u64 = 4;

/// The counts as of a packet.
#[derive(Clone, Copy)]
struct Mark {
    at: Time,
    count: Count,
}

pub struct RateMeter {
    last_packet: AtomicU64,
    packets: AtomicU64,
    bytes: AtomicU64,
    /// Where the window starts, and where it will start next.
    marks: Mutex<[Mark; 2]>,
}

impl RateMeter {
    /// `first` has at least one packet.
    pub fn new(now: Time, first: Count) -> Self {
        let mark = Mark { at: now, count: Count { packets: 1, bytes: first.bytes / first.packets } };
        Self {
            last_packet: now.0.into(),
            packets: first.packets.into(),
            bytes: first.bytes.into(),
            marks: Mutex::new([mark; 2]),
        }
    }

    pub fn add(&self, now: Time, count: Count) {
        self.packets.fetch_add(count.packets, Relaxed);
        self.bytes.fetch_add(count.bytes, Relaxed);
        if now > self.last_packet() {
            self.last_packet.store(now.0, Relaxed);
        }
    }

    pub fn last_packet(&self) -> Time {
        Time(self.last_packet.load(Relaxed))
    }

    /// Nothing if it has stopped. This also moves the window on, so call it several times a second.
    pub fn rate(&self, now: Time) -> Option<Rate> {
        let mut marks = self.marks.lock().unwrap_or_else(PoisonError::into_inner);
        let count = Count { packets: self.packets.load(Relaxed), bytes: self.bytes.load(Relaxed) };
        let (last, [start, next]) = (Mark { at: self.last_packet(), count }, *marks);
        let resumed = next.at - start.at > WINDOW * 2 && count.packets - next.count.packets >= ENOUGH;
        if last.at - next.at >= if resumed { SHORTEST } else { WINDOW } {
            *marks = [next, last];
        }
        let (start, silent) = (marks[0], now - last.at);
        let (span, packets) = (last.at - start.at, count.packets - start.count.packets);
        if packets == 0 {
            // All that it has sent in the last second is one packet.
            return (silent < SILENCE).then_some(count.bytes as Rate);
        }
        let gap = span / packets;
        // A packet that is overdue lowers the rate.
        let span = (span + (silent - gap)).max(SHORTEST);
        (silent < SILENCE.max(gap * GAPS)).then(|| (count.bytes - start.count.bytes) as f64 / span.as_secs())
    }
}
