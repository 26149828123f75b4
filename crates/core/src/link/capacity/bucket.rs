//! What a policer or a shaper may have saved up. Until that is spent, traffic that passes a limit does not refute it.

use super::estimate::GAIN;
use crate::link::sample::Sample;
use crate::{Rate, Span};

/// No bucket is taken to hold a longer stretch of its rate than this.
const DEEPEST: Span = Span::millis(2500);
/// So long a stretch of the rate can hide in a queue that is too short to notice.
const UNNOTICED: Span = Span::millis(20);

/// All three amounts are in seconds of the limit's rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bucket {
    depth: f64,
    /// The most that can be in it. Under zero, more has passed than it can have held.
    tokens: f64,
    /// The least that has been taken out since it was last full.
    drawn: f64,
}

impl Default for Bucket {
    fn default() -> Self {
        Self { depth: DEEPEST.as_secs(), tokens: DEEPEST.as_secs(), drawn: 0.0 }
    }
}

impl Bucket {
    pub fn observe(&mut self, it: &Sample, rate: Rate) {
        let excess = it.arrived / (GAIN * rate).max(1.0) - it.far_length.as_secs();
        self.tokens = (self.tokens - excess).clamp(-2.0 * UNNOTICED.as_secs(), self.depth);
        self.drawn = (self.drawn + excess).max(0.0);
    }

    /// Traffic has run into the limit. If that came far earlier than it might have, the bucket is smaller than was feared.
    pub fn ran_dry(&mut self) {
        let needed = 2.0 * (self.drawn + UNNOTICED.as_secs());
        if self.tokens > 2.0 * needed.max(0.1) {
            self.depth = needed;
        }
        (self.tokens, self.drawn) = (0.0, 0.0);
    }

    /// The limit has moved, so this may be another bucket.
    pub fn forget_depth(&mut self) {
        self.depth = DEEPEST.as_secs();
    }

    pub fn is_overdrawn(&self) -> bool {
        self.tokens < -UNNOTICED.as_secs()
    }
}
