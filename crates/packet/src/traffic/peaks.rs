//! Finds how fast a line must be to pass the bursts of one flow, or one sender.
//!
//! Each byte counts for less as it ages, with the depth of the line's queue as the time constant. The sum is a rate
//! that follows a burst, and its highest value is kept for each of the last few periods. Threads that add at the same
//! instant may overwrite each other, which at worst makes one burst seem smaller.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Bursts, Count, Span, Time};

/// Bytes age in steps of this, so that a heavy flow seldom pays for the arithmetic.
const SLOT: Span = Span(1 << 13);
const DEPTHS: [Span; 2] = [Bursts::QUEUED_FOR, Bursts::QUEUED_AT_MOST];
/// A flow that is not forgotten between its bursts has one in each period.
const PERIOD: Span = super::FORGET_AFTER;
const PERIODS: u64 = 3;
/// Any queue holds so many packets, and packets that come at random bunch by about as many.
const HARMLESS_PACKETS: u64 = 8;

/// The aged bytes for one of the [`DEPTHS`].
#[derive(Default)]
struct Aged {
    /// Those of the slots before the last packet's.
    earlier: AtomicU32,
    /// The most in each period, in a ring.
    most: [AtomicU32; PERIODS as usize],
}

#[derive(Default)]
pub struct Peaks {
    /// The count of bytes when the last packet's slot began. It wraps.
    counted: AtomicU32,
    aged: [Aged; DEPTHS.len()],
}

fn period(time: Time) -> u64 {
    time.0 / PERIOD.0
}

impl Aged {
    fn most_in(&self, period: u64) -> &AtomicU32 {
        &self.most[(period % PERIODS) as usize]
    }
}

impl Peaks {
    fn level(&self, aged: &Aged, bytes: u64) -> u32 {
        // Another thread may already have counted more than `bytes`.
        let latest = (bytes as u32).wrapping_sub(self.counted.load(Relaxed)).cast_signed().max(0);
        aged.earlier.load(Relaxed).saturating_add_signed(latest)
    }

    /// Takes note that a packet has come `now`. Before it there were `bytes` in all, of which the `last` came earlier.
    #[inline]
    pub fn advance(&self, last: Time, now: Time, bytes: u64) {
        let slots = now.0 / SLOT.0 - last.0 / SLOT.0;
        if slots > 0 || period(now) > period(last) {
            let levels = self.aged.each_ref().map(|aged| self.level(aged, bytes));
            self.counted.store(bytes as u32, Relaxed);
            for ((aged, level), depth) in self.aged.iter().zip(levels).zip(DEPTHS) {
                let kept = (1.0 - SLOT.0 as f32 / depth.0 as f32).powi(slots.min(400) as i32);
                aged.earlier.store((level as f32 * kept) as u32, Relaxed);
                let most = aged.most_in(period(last));
                most.store(most.load(Relaxed).max(level), Relaxed);
                let begun = (period(last) + 1..period(now) + 1).take(PERIODS as usize);
                begun.for_each(|period| aged.most_in(period).store(0, Relaxed));
            }
        }
    }

    /// The bursts of the periods up to that of the `last` packet, which brought the total to `count`.
    pub fn read(&self, last: Time, count: Count) -> Bursts {
        let harmless = HARMLESS_PACKETS * (count.bytes / count.packets.max(1));
        let [shallow, deep] = [0, 1].map(|index| {
            let aged = &self.aged[index];
            let mut most = [0, 1, 2].map(|later| aged.most_in(period(last) + later).load(Relaxed));
            most[0] = most[0].max(self.level(aged, count.bytes));
            most.sort_unstable();
            most.map(|bytes| u64::from(bytes).saturating_sub(harmless) as f64 / DEPTHS[index].as_secs())
        });
        // The harmless packets are little help to a long burst, whose rate shows better in the deep queue.
        let [recurring, highest] =
            [1, 2].map(|it| if shallow[it] > 0.0 { shallow[it].max(deep[it]) } else { 0.0 });
        Bursts { highest, recurring, if_deep: deep[2].min(highest) }
    }
}
