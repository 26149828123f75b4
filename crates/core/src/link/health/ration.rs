//! Keeps the tests of a link's loss from overloading it.
//!
//! While a loss is in doubt, padding and beats are *hurried*. On a narrow line they then cause loss themselves, which
//! keeps the doubt alive, and nothing tells that from the line's own loss. So once hurried tests have met much loss
//! or a new queue for a while, they are *rationed* to a rate that any line carries.

use super::levels::FAILURE;
use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// The most padding that one link is sent, in bytes a second.
const MOST_PADDING: Rate = 32e3;
/// The most beats that it is sent in a tick.
const MOST_BEATS: u8 = 5;
/// Rationed tests take this share of that padding, and one beat in a tick. They clear a link of its loss in under a
/// minute.
const RATION: f64 = 0.06;
/// Tests may meet loss for this long before they are rationed. The promise of Repair needs their verdict in that time.
const LOSING_FOR: Span = Span::secs(8);
/// A queue that came with them is a surer sign, so its time counts this many times over.
const QUEUE_WEIGHT: u64 = 16;
/// A queue is new if it is this much longer than before the tests, beyond the jitter.
const NEW_QUEUE: Span = Span::millis(10);
/// A ration lasts for this long, and then until the tests next slow down.
const TERM: Span = Span::secs(60);

#[derive(Clone, Debug, Default)]
pub(super) struct Ration {
    /// For how long hurried tests have met trouble, and when that last grew.
    strain: Span,
    strained_at: Time,
    /// The queue that the last hello met before the tests were hurried.
    queue_before: Span,
}

impl Ration {
    /// Takes every sample, whatever explains its loss. Queues of up to `noise` may be mere jitter.
    pub fn sample(&mut self, now: Time, sample: &Sample, is_hurried: bool, noise: Span) {
        let has_queued = sample.standing() > self.queue_before + noise + NEW_QUEUE;
        if !is_hurried {
            self.queue_before = sample.standing();
            self.strain = if now - self.strained_at > TERM { Span::ZERO } else { self.strain };
        } else if !self.holds() && (has_queued || sample.all.share() > FAILURE) {
            self.strain = self.strain + sample.length * if has_queued { QUEUE_WEIGHT } else { 1 };
            self.strained_at = now;
        }
    }

    pub fn holds(&self) -> bool {
        self.strain >= LOSING_FOR
    }

    /// The time that must pass after a packet of padding of this size.
    pub fn time_for(&self, bytes: usize) -> Span {
        Span::from_secs(bytes as f64 / MOST_PADDING / if self.holds() { RATION } else { 1.0 })
    }

    /// The most beats in a tick.
    pub fn beats(&self) -> u8 {
        if self.holds() { 1 } else { MOST_BEATS }
    }
}
