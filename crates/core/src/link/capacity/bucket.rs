//! Tracks the tokens that a policer or a shaper may have saved up. Until they are spent, a load that passes
//! faster than a limit does not refute it.
//!
//! A bucket is taken to be deep until it has shown itself shallow. It does so by running dry early, or by slowing a
//! train to the limit although the line had been resting. Only then can a train outlast it.

use super::estimate::{ALIKE, GAIN, Line, ROUGHLY};
use crate::link::sample::Sample;
use crate::{Rate, Span};

/// A bucket is assumed to hold at most this long a time's worth of its rate, until it has shown itself deeper.
const DEEPEST: Span = Span::millis(2500);
/// A bucket that has shown itself deeper is assumed to hold this many times more.
const DEEPER: f64 = 5.0;
/// This long a time's worth of the rate can hide in a queue that is too short to notice.
const UNNOTICED: Span = Span::millis(20);

/// Our model of the bottleneck's token bucket. All three amounts are in seconds' worth of the limit's rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bucket {
    /// The most that the bucket is assumed to hold when it is full.
    depth: f64,
    /// The most that can be in the bucket now. A negative amount means that more has passed than the bucket
    /// can have held.
    tokens: f64,
    /// The least that has been taken out of the bucket since it was last full.
    drawn: f64,
    /// The rate of the last policer that was found, and the depth that was then assumed.
    policer: (Rate, f64),
    /// The last rested train passed faster than the limit.
    has_passed_faster: bool,
}

/// How a train passed the line.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    pub line: Line,
    pub bytes: f64,
    /// The line had been calm and its load under the limit, so any bucket had saved tokens for the train.
    pub is_rested: bool,
}

impl Default for Bucket {
    fn default() -> Self {
        Self {
            depth: DEEPEST.as_secs(),
            tokens: DEEPEST.as_secs(),
            drawn: 0.0,
            policer: (0.0, 0.0),
            has_passed_faster: false,
        }
    }
}

impl Bucket {
    pub fn observe(&mut self, it: &Sample, rate: Rate) {
        let excess = it.arrived / (GAIN * rate).max(1.0) - it.far_length.as_secs();
        self.tokens = (self.tokens - excess).clamp(-2.0 * UNNOTICED.as_secs(), self.depth);
        self.drawn = (self.drawn + it.arrived / rate.max(1.0) - it.far_length.as_secs()).max(0.0);
    }

    /// Takes a train that was sent while any bucket was filling. If it passed no faster than the `limit`, it cannot have
    /// had many tokens to spend. But one that contradicts the last may have been slowed by chance.
    pub fn hear_rested_train(&mut self, train: Passage, limit: Rate) {
        let Line { rate, exact } = train.line;
        if rate >= GAIN * limit {
            self.has_passed_faster = true;
        } else if exact && ALIKE * rate > limit && !std::mem::take(&mut self.has_passed_faster) {
            self.depth = self.depth.min((1.0 - 1.0 / ALIKE) * train.bytes / limit);
            self.tokens = self.tokens.min(self.depth);
        }
    }

    /// Whether the train passed so fast that the `limit` and a full bucket together cannot explain it.
    pub fn is_outlasted_by(&self, train: Passage, limit: Rate) -> bool {
        train.bytes / limit - train.bytes / train.line.rate > self.depth
    }

    /// Whether a rested train may yet show that there is no bucket.
    pub fn wants_train(&self) -> bool {
        self.depth > UNNOTICED.as_secs() && !self.has_passed_faster
    }

    /// Notes that traffic has run into the limit. If the bucket could still have held far more, it is smaller
    /// than was assumed, and its depth is lowered.
    pub fn ran_dry(&mut self) {
        let needed = 2.0 * (self.drawn + UNNOTICED.as_secs());
        if self.tokens > 2.0 * needed.max(0.1) {
            self.depth = needed;
        }
        (self.tokens, self.drawn) = (0.0, 0.0);
    }

    /// Goes back to assuming the deepest bucket. Call it when the limit has moved, since that may be another
    /// policer.
    pub fn forget_depth(&mut self) {
        (self.depth, self.has_passed_faster) = (DEEPEST.as_secs(), false);
    }

    /// Notes that the `offered` load has run into a policer of this `rate`, where there was no limit. If it is
    /// clearly the one whose limit was refuted, then it was its bucket that let so much pass. So it may have been if
    /// far more than the rate has been `carried` for seconds. A slight excess is more often a short spell of loss.
    pub fn found_policer(&mut self, rate: Rate, offered: Rate, carried: Rate) {
        let (known, depth) = self.policer;
        if known.max(rate) < GAIN * known.min(rate) && offered > ALIKE * rate {
            self.depth = DEEPER * depth;
        } else if carried > ROUGHLY * rate {
            self.depth = DEEPER * DEEPEST.as_secs();
        }
        self.policer = (rate, self.depth);
    }

    /// Whether more has passed than the limit and the bucket together can explain.
    pub fn is_overdrawn(&self) -> bool {
        self.tokens < -UNNOTICED.as_secs()
    }
}

#[cfg(test)]
impl Passage {
    pub fn example(rate: Rate) -> Self {
        Self { line: Line { rate, exact: true }, bytes: 0.6, is_rested: true }
    }
}
