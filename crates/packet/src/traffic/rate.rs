//! Estimates the rate of one flow, or one sender, from counts that any thread may add to.
//!
//! The rate is the growth of the counts between two packets: the latest, and one that was the latest a while ago.
//! So it is exact for evenly spaced packets however few they are. Readers keep those earlier counts, but for
//! the end of a flow's opening.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Bursts, Count, Flow, FlowSent, Rate, Span, Time};

use super::peaks::Peaks;

/// A rate is taken over at least this long once the flow is that old, and over little more than twice as long.
const WINDOW: Span = Span::millis(500);
/// A new flow's first burst is spread over this long.
const SHORTEST: Span = Flow::LEAST_METERED;
/// So many packets show a flow's rate without the pause before them.
const ENOUGH: u64 = 16;
/// Many flows open with a handshake of under this many packets, and a pause. Metered across that, they would seem far
/// lighter than they are just when they overfill a tunnel, and too many would leave it.
const OPENING: (u64, Span) = (8, Span::millis(40));
/// A flow has stopped when it has been silent for this long, and for this many of its usual gaps.
const SILENCE: Span = Span::millis(300);
const GAPS: u64 = 4;
/// A flow that never pauses has bursts only above this many times its rate. Chance and a host's brief stalls make less.
const BURSTY: f64 = 1.5;

/// The counts as of a packet.
#[derive(Clone, Copy)]
struct Mark {
    at: Time,
    count: Count,
}

struct SharedMark {
    at: AtomicU64,
    packets: AtomicU64,
    bytes: AtomicU64,
}

impl SharedMark {
    fn new(Mark { at, count }: Mark) -> Self {
        Self { at: at.0.into(), packets: count.packets.into(), bytes: count.bytes.into() }
    }

    fn get(&self) -> Mark {
        let count = Count { packets: self.packets.load(Relaxed), bytes: self.bytes.load(Relaxed) };
        Mark { at: Time(self.at.load(Relaxed)), count }
    }

    fn set(&self, Mark { at, count }: Mark) {
        self.at.store(at.0, Relaxed);
        self.packets.store(count.packets, Relaxed);
        self.bytes.store(count.bytes, Relaxed);
    }
}

/// The sole right to read a set of meters. A lock in each would keep a scan's cache misses from overlapping.
pub struct Reader;

pub struct RateMeter {
    last: SharedMark,
    /// Where the window starts, and where it will start next.
    start: SharedMark,
    next: SharedMark,
    /// As in [`FlowSent::ticks`].
    ticks: AtomicU64,
    peaks: Peaks,
}

impl RateMeter {
    /// `count` has at least one packet.
    pub fn new(at: Time, count: Count) -> Self {
        let first = Mark { at, count: Count { packets: 1, bytes: count.bytes / count.packets } };
        Self {
            last: SharedMark::new(Mark { at, count }),
            start: SharedMark::new(first),
            next: SharedMark::new(first),
            ticks: 1.into(),
            peaks: Peaks::default(),
        }
    }

    pub fn add(&self, now: Time, count: Count) {
        let packets = self.last.packets.fetch_add(count.packets, Relaxed);
        let bytes = self.last.bytes.fetch_add(count.bytes, Relaxed);
        if packets < OPENING.0 && now - self.last_packet() >= OPENING.1 {
            let count = Count { packets: packets + 1, bytes: bytes + count.bytes / count.packets };
            self.next.set(Mark { at: now, count });
        }
        let last = self.last_packet();
        if now > last {
            self.last.at.store(now.0, Relaxed);
            let passed = (FlowSent::tick(now) - FlowSent::tick(last)).min(64) as u32;
            self.ticks.store(self.ticks.load(Relaxed).unbounded_shl(passed) | 1, Relaxed);
            self.peaks.advance(last, now, bytes);
        }
    }

    pub fn bursts(&self, rate: Rate) -> Option<Bursts> {
        let Mark { at, count } = self.last.get();
        let least = if self.sent().has_paused() { 0.0 } else { BURSTY * rate };
        Some(self.peaks.read(at, count)).filter(|it| it.highest > least)
    }

    pub fn sent(&self) -> FlowSent {
        FlowSent {
            packets: self.last.packets.load(Relaxed),
            last_packet: self.last_packet(),
            ticks: self.ticks.load(Relaxed),
        }
    }

    pub fn last_packet(&self) -> Time {
        Time(self.last.at.load(Relaxed))
    }

    /// Nothing if it has stopped. This also moves the window on, so call it several times a second.
    pub fn rate(&self, now: Time, _: &mut Reader) -> Option<Rate> {
        let (mut start, next, last) = (self.start.get(), self.next.get(), self.last.get());
        let (count, silent) = (last.count, now - last.at);
        let since = count.packets.saturating_sub(next.count.packets);
        let opened = next.at > start.at && next.count.packets <= OPENING.0 && since >= OPENING.0 / 2;
        let resumed = next.at - start.at > WINDOW * 2 && since >= ENOUGH;
        if opened || last.at - next.at >= if resumed { SHORTEST } else { WINDOW } {
            start = next;
            self.start.set(next);
            self.next.set(last);
        }
        let (span, packets) = (last.at - start.at, count.packets.saturating_sub(start.count.packets));
        if packets == 0 {
            // All that it has sent in the last second is one packet.
            return (silent < SILENCE).then_some(count.bytes as Rate);
        }
        let gap = span / packets;
        // A packet that is overdue lowers the rate.
        let span = (span + (silent - gap)).max(SHORTEST);
        (silent < SILENCE.max(gap * GAPS))
            .then(|| count.bytes.saturating_sub(start.count.bytes) as f64 / span.as_secs())
    }
}
