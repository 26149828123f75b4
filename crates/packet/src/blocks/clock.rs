//! Says which block a packet belongs to, and what time its stamp has.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use neap_core::{BlockId, Span, Time};

use crate::options::Stamp;

/// It divides a minute, and is a little shorter than 256 ticks.
pub(super) const BLOCK: Span = Span::secs(2);
/// A stamp counts in units of 2^5 µs, and a tick is 2^8 of those.
const UNIT_BITS: u32 = 5;
pub(super) const TICK: Span = Span(1 << UNIT_BITS << 8);
/// A packet may have been read this many ticks before its block began.
const EARLY_TICKS: u8 = 6;
pub(super) const DATED_WITHIN: Span = Span(TICK.0 * EARLY_TICKS as u64);
/// A virtual clock that moves by more than this at once begins a new block, or the block's ticks would be misdated.
const JUMP: Span = Span::millis(4);
/// Blocks follow the wall clock's even seconds to within this.
const ALIGNED_WITHIN: Span = Span::millis(20);

/// The control thread sets it, and the forwarding threads read it.
#[derive(Default)]
pub struct BlockClock {
    /// That of the virtual clock.
    shift: AtomicU32,
    /// Blocks begin when the time plus this is a multiple of their length.
    phase: AtomicU64,
    /// A block also began at this time, out of turn.
    restarted: AtomicU64,
}

/// The time that the blocks of one number cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Period {
    pub number: u16,
    pub from: Time,
    pub until: Time,
    first_tick: u8,
}

pub(super) const fn tick(stamped: u32) -> u8 {
    (stamped >> 8) as u8
}

impl Period {
    /// Each tick with about its time, in order.
    pub fn ticks(self) -> impl Iterator<Item = (u8, Time)> {
        let (first, from) =
            (self.first_tick.wrapping_sub(EARLY_TICKS), self.from.0.saturating_sub(DATED_WITHIN.0));
        (0..=u8::MAX).map(move |index| (first.wrapping_add(index), Time(from) + TICK * index.into()))
    }
}

impl BlockClock {
    /// Begins a new block. A daemon does so as it starts, so as not to add to its last run's block.
    pub fn restart(&self, now: Time) {
        self.restarted.store(now.0, Relaxed);
    }

    /// Follows the virtual clock, and the wall clock's microseconds.
    pub fn set(&self, now: Time, shift: u32, wall: i64) {
        let phase = wall.wrapping_sub_unsigned(now.0).rem_euclid(BLOCK.0.cast_signed()).cast_unsigned();
        let off = phase.abs_diff(self.phase.load(Relaxed));
        if off.min(BLOCK.0 - off) > ALIGNED_WITHIN.0 {
            self.restart(now);
            self.phase.store(phase, Relaxed);
        }
        let moved = shift.wrapping_sub(self.shift.load(Relaxed)).cast_signed().unsigned_abs();
        if u64::from(moved) > JUMP.0 {
            self.restart(now);
        }
        if moved > 0 {
            self.shift.store(shift, Relaxed);
        }
    }

    /// A time as a stamp has it.
    #[inline]
    pub(super) fn stamp(&self, time: Time) -> u32 {
        ((time.0 as u32).wrapping_add(self.shift.load(Relaxed)) >> UNIT_BITS) % (1 << Stamp::TIME_BITS)
    }

    /// The microseconds from a stamp until `now`, from about -1 s to 32 s.
    #[inline]
    pub(super) fn since(&self, now: Time, stamped: u32) -> i64 {
        const EARLIEST: u32 = 1 << 15;
        let units = (self.stamp(now) + EARLIEST).wrapping_sub(stamped) % (1 << Stamp::TIME_BITS);
        (i64::from(units) - i64::from(EARLIEST)) << UNIT_BITS
    }

    /// A block is numbered by the time of its beginning, so no run repeats a recent number of the run before. The
    /// numbers wrap after 268 s. The odd ones are for blocks that begin out of turn.
    #[inline]
    pub(super) fn period(&self, now: Time) -> Period {
        let elapsed = Span((now.0 + self.phase.load(Relaxed)) % BLOCK.0);
        let (regular, restarted) = (now.0.saturating_sub(elapsed.0), self.restarted.load(Relaxed));
        let from = Time(regular.max(restarted));
        let number = (((from.0 >> 17) as u16) << 1 | u16::from(restarted > regular)) % BlockId::NUMBERS;
        Period { number, from, until: now + (BLOCK - elapsed), first_tick: tick(self.stamp(from)) }
    }
}
