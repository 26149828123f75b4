//! Tracks the tokens that a policer or a shaper may have saved up. Until they are spent, a load that passes
//! faster than a limit does not refute it.
//!
//! A bucket is taken to be deep until a test has shown it shallow. One test is a train that passes no faster than the
//! limit although the line has rested. The other is two ramps that spend about as many tokens before they meet the
//! limit. Congestion that nobody planned says nothing of the depth, because it may be only a stall of some host.

use super::estimate::{ALIKE, GAIN, Line, ROUGHLY};
use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// A bucket is assumed to hold this many seconds' worth of its rate, until it has shown another depth.
const DEEP: f64 = 2.5;
/// A bucket that has shown itself deeper is assumed to hold this many times more.
const DEEPER: f64 = 5.0;
/// This many seconds' worth of the rate can hide in a queue that is too short to notice.
const UNNOTICED: f64 = 0.02;

/// A train confirms that a line has become faster only this long after the first that showed it.
const CONFIRMED_AFTER: Span = Span::secs(2);

/// Our model of the bottleneck's token bucket. Amounts are in seconds' worth of the limit's rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bucket {
    /// The most that the bucket is assumed to hold when it is full.
    depth: f64,
    /// The most that can be in the bucket now. A negative amount means that more has passed than the bucket
    /// can have held.
    tokens: f64,
    /// What has been spent since filler last began to test the limit, for as long as it does.
    drawn: Option<f64>,
    /// The most that any ramp has spent before it met the limit.
    spent: Option<f64>,
    /// The rate of the last policer that was found, and the depth that was then assumed.
    policer: (Rate, f64),
    /// The last rested train passed faster than the limit.
    has_passed_faster: bool,
    /// When the first of the latest trains that have outlasted the bucket came back.
    outlasted_at: Option<Time>,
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
            depth: DEEP,
            tokens: DEEP,
            drawn: None,
            spent: None,
            policer: (0.0, 0.0),
            has_passed_faster: false,
            outlasted_at: None,
        }
    }
}

impl Bucket {
    pub fn observe(&mut self, sample: &Sample, rate: Rate) {
        let excess = sample.arrived / (GAIN * rate).max(1.0) - sample.far_length.as_secs();
        self.tokens = (self.tokens - excess).clamp(-2.0 * UNNOTICED, self.depth);
        self.drawn = self.drawn.map(|drawn| (drawn + excess).max(0.0));
    }

    /// Takes a train that was sent while any bucket was filling. If it passed no faster than the `limit`, it cannot
    /// have had many tokens to spend. But one that contradicts the last may have been slowed by chance.
    pub fn hear_rested_train(&mut self, train: Passage, limit: Rate) {
        let Line { rate, exact } = train.line;
        if rate >= GAIN * limit {
            self.has_passed_faster = true;
        } else if exact && ALIKE * rate > limit && !std::mem::take(&mut self.has_passed_faster) {
            self.depth = self.depth.min((1.0 - 1.0 / ALIKE) * train.bytes / limit);
            self.tokens = self.tokens.min(self.depth);
        }
    }

    /// Takes a train, and returns whether it refutes the `limit`. It must pass so fast that the limit and a full
    /// bucket cannot explain it. An earlier one must have too, because a line may be fast for a moment, and a stall
    /// bunches cars.
    pub fn is_outlasted_by(&mut self, now: Time, train: Passage, limit: Rate) -> bool {
        let outlasts = train.bytes / limit - train.bytes / train.line.rate > self.depth;
        self.outlasted_at = outlasts.then(|| self.outlasted_at.unwrap_or(now));
        self.awaits_confirmation(now)
    }

    pub fn awaits_confirmation(&self, now: Time) -> bool {
        self.outlasted_at.is_some_and(|at| now - at >= CONFIRMED_AFTER)
    }

    /// Whether a rested train may yet show that there is no bucket.
    pub fn wants_train(&self) -> bool {
        self.depth > UNNOTICED && !self.has_passed_faster
    }

    /// Call it when a ramp begins. One that `fills` must outlast a whole bucket, since the congestion that last
    /// seemed to empty it may have been a stall.
    pub fn begin_ramp(&mut self, fills: bool) {
        self.drawn = fills.then_some(0.0);
    }

    /// Whether a bucket that may be deep has had time to fill.
    pub fn is_full(&self) -> bool {
        self.tokens >= DEEP
    }

    pub fn fill(&mut self) {
        self.tokens = self.depth;
    }

    /// Notes that traffic has run into the limit.
    pub fn empty(&mut self) {
        (self.tokens, self.drawn) = (0.0, None);
    }

    /// Notes that a ramp has met the limit. If the bucket had had time to save far more than the ramp spent, and an
    /// earlier ramp spent about as much, it is taken to hold twice the larger amount.
    pub fn measure(&mut self) {
        let Some(spent) = self.drawn.map(|drawn| drawn + UNNOTICED).filter(|&it| self.tokens > 2.0 * it)
        else {
            return;
        };
        let most = self.spent.map_or(spent, |earlier| earlier.max(spent));
        if self.spent.replace(most).is_some_and(|earlier| 2.0 * earlier.min(spent) > most) {
            self.depth = 2.0 * most;
        }
    }

    /// Goes back to assuming a deep bucket. Call it when the limit has moved, since that may be another policer.
    pub fn forget_depth(&mut self) {
        *self = Self { tokens: self.tokens, policer: self.policer, ..Self::default() };
    }

    /// Notes that the `offered` load has run into a policer of this `rate`, where there was no limit. If it is
    /// clearly the one whose limit was refuted, then it was its bucket that let so much pass. So it may have been if
    /// far more than the rate has been `carried` for seconds. A slight excess is more often a short spell of loss.
    pub fn found_policer(&mut self, rate: Rate, offered: Rate, carried: Rate) {
        let (known, depth) = self.policer;
        if known.max(rate) < GAIN * known.min(rate) && offered > ALIKE * rate {
            self.depth = DEEPER * depth;
        } else if carried > ROUGHLY * rate {
            self.depth = DEEPER * DEEP;
        }
        self.policer = (rate, self.depth);
    }

    /// Whether more has passed than the limit and the bucket together can explain.
    pub fn is_overdrawn(&self) -> bool {
        self.drawn.map_or(self.tokens, |drawn| self.depth - drawn) < -UNNOTICED
    }
}

#[cfg(test)]
impl Passage {
    pub fn example(rate: Rate) -> Self {
        Self { line: Line { rate, exact: true }, bytes: 0.6, is_rested: true }
    }
}
