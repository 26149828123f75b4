//! Bounds on how far a neighbour's own clock is from ours.
//!
//! A hello's arrival time less its stamp is the clocks' offset, plus that direction's least delay, plus some
//! wait in queues. Waits are never negative and drift is bounded. So the least such difference, raised by the
//! most that the clocks can have drifted since, bounds the offset from one side. The other direction bounds
//! it from the other side. Queues only move the bounds apart. If the bounds cross, a clock is unsound.

use crate::link::delay::MOST_DRIFT;
use crate::{Span, Time};

/// For this long after the first sample, the least round trip may still be far from the true one. The bounds
/// may then cross by more before a clock is blamed.
const ROUGH_FOR: Span = Span::secs(3);

/// One exchange of hellos, and what is known of the link by then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exchange {
    /// The neighbour's clock at our hello's arrival, less ours at its departure.
    pub outbound: u32,
    pub rtt: Span,
    /// The link's least round trip.
    pub base: Span,
    /// The usual change of the round trip between samples.
    pub jitter: Span,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Offset {
    /// The least difference between a hello's arrival time and its stamp on the way out, in wrapping microseconds.
    out: u32,
    /// The least such difference on the way back.
    back: u32,
    base: Span,
    began: Time,
    pub updated: Time,
}

impl Offset {
    pub fn new(now: Time, Exchange { outbound, rtt, base, .. }: Exchange) -> Self {
        Self { out: outbound, back: (rtt.0 as u32).wrapping_sub(outbound), base, began: now, updated: now }
    }

    /// Narrows the bounds by one exchange. Returns false if no two sound clocks could have given it after the
    /// earlier ones, and then starts again from it.
    pub fn sample(&mut self, now: Time, exchange: Exchange) -> bool {
        let new = Self::new(now, exchange);
        let old = std::mem::replace(self, new);
        if new.base > old.base {
            // The path has become longer, so the old bounds are void.
            return true;
        }
        let ageing = ((now - old.updated).0 as f64 * MOST_DRIFT) as u32;
        let least = |old: u32, new: u32| {
            new.wrapping_add_signed((old.wrapping_add(ageing).wrapping_sub(new) as i32).min(0))
        };
        let merged =
            Self { out: least(old.out, new.out), back: least(old.back, new.back), began: old.began, ..new };
        let roughness = new.base / if now - old.began < ROUGH_FOR { 4 } else { 64 };
        let sound = merged.gap() >= -((Span(300) + roughness + exchange.jitter * 3).0 as i64);
        if sound {
            *self = merged;
        }
        sound
    }

    fn gap(&self) -> i64 {
        i64::from(self.out.wrapping_add(self.back) as i32) - self.base.0 as i64
    }

    /// The offset as it would be if the two directions were alike.
    pub fn middle(&self) -> u32 {
        self.out.wrapping_add_signed(-(self.out.wrapping_add(self.back) as i32 / 2))
    }

    /// How far queues may have put [`Self::middle`] out, in microseconds.
    pub fn error(&self) -> i64 {
        self.gap().abs() / 2
    }

    /// Half the least round trip, in microseconds.
    pub fn half(&self) -> i64 {
        self.base.0 as i64 / 2
    }
}
