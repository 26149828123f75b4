//! What is known of a bottleneck's size. It outlives epochs.

use crate::Rate;
use crate::wire::Reach;

/// Rates closer than this may be two measurements of one thing.
pub(super) const ALIKE: f64 = 1.12;
/// The same for measurements through heavy jitter.
pub(super) const ROUGHLY: f64 = 1.5;
/// The least gain that is not the error of a good measurement.
pub(super) const GAIN: f64 = 1.04;
/// A load is light if the line is this many times as fast. It makes no queue.
pub(crate) const LIGHT: f64 = 16.0;
/// Other people's traffic needs headroom as ours does. With it counted so, admission fills the whole about as far as
/// a link of our own.
const OTHERS_HEADROOM: f64 = 1.1;

/// What sustained traffic showed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Limit {
    /// The most that we can send without congestion.
    pub available: Rate,
    /// The bottleneck's rate. It is more than `available` by other people's traffic.
    pub rate: Rate,
}

impl Limit {
    pub fn exclusive(rate: Rate) -> Self {
        Self { available: rate.max(1.0), rate: rate.max(1.0) }
    }

    /// A queue of `rate` passed `passed` of `offered`, and so the same share of other people's traffic.
    pub fn shared(rate: Rate, offered: Rate, passed: Rate) -> Self {
        if rate < ALIKE * passed {
            return Self::exclusive(passed);
        }
        Self::left(offered - rate * (offered / passed - 1.0), rate)
    }

    /// The limit by another spell of congestion on a bottleneck of this kind.
    pub fn found_again(self, offered: Rate, passed: Rate) -> Self {
        if self.is_shared() { Self::shared(self.rate, offered, passed) } else { Self::exclusive(passed) }
    }

    /// So much is left of `rate`. A little of other people's traffic cannot be told from error.
    pub fn left(available: Rate, rate: Rate) -> Self {
        if rate < ALIKE * available {
            Self::exclusive(available)
        } else {
            Self { available: available.max(0.0), rate }
        }
    }

    /// The limit after a short queue has passed this much. A stall may have spoilt the measure, so it moves only a little.
    pub fn nudged(self, passed: Rate) -> Self {
        let step = GAIN.sqrt();
        if self.is_shared() {
            self
        } else {
            Self::exclusive(passed.clamp(self.rate / step, self.rate * step))
        }
    }

    pub fn is_shared(self) -> bool {
        self.available < self.rate
    }

    pub fn capacity(self) -> Rate {
        (self.rate - OTHERS_HEADROOM * (self.rate - self.available)).max(0.0)
    }
}

/// What trains showed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Line {
    pub rate: Rate,
    /// If not, the line is at least that fast.
    pub exact: bool,
}

impl Line {
    pub fn exactly(self) -> Option<Rate> {
        self.exact.then_some(self.rate)
    }

    /// Corrects a rough measure of a queue's rate. One far under the line's is a shaper's, which a train passes.
    pub fn refine(self, rate: Rate) -> Rate {
        if rate < self.rate / 2.0 || rate > self.rate && !self.exact { rate } else { self.rate }
    }

    /// A train or traffic has passed at this rate.
    pub fn passed(&mut self, rate: Rate) {
        (self.rate, self.exact) = (self.rate.max(rate), self.exact && rate < GAIN * self.rate);
    }

    /// Takes what a train showed. Through jitter that is only a lower bound.
    pub fn reported(&mut self, Reach { least, most }: Reach) {
        if most < ALIKE * least {
            *self = Self { rate: least.midpoint(most), exact: true };
        } else if most < ROUGHLY * least && ROUGHLY * most < self.rate {
            *self = Self { rate: least, ..Self::default() };
        } else {
            self.passed(least);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_shared_queue_passes_is_more_than_is_left() {
        let limit = Limit::shared(200.0, 48.0, 48.0 * 200.0 / 228.0);
        assert!((limit.available - 20.0).abs() < 1e-9 && (limit.capacity() - 2.0).abs() < 1e-9);
        assert_eq!(Limit::shared(200.0, 48.0, 30.0).capacity(), 0.0);
        assert_eq!(Limit::shared(205.0, 400.0, 200.0), Limit::exclusive(200.0));
    }

    #[test]
    fn admission_fills_a_shared_queue_about_as_far_as_one_of_our_own() {
        for others in 0..80 {
            let limit = Limit { available: 100.0 - f64::from(others), rate: 100.0 };
            assert!((86.9..90.5).contains(&(0.87 * limit.capacity() + f64::from(others))));
        }
    }

    #[test]
    fn a_rough_train_overrules_an_exact_one_only_if_it_is_higher_or_far_lower() {
        let after = |least, most| {
            let mut line = Line { rate: 100.0, exact: true };
            line.reported(Reach { least, most });
            (line.rate, line.exact)
        };
        assert_eq!(after(60.0, Rate::INFINITY), (100.0, true));
        assert_eq!(after(150.0, Rate::INFINITY), (150.0, false));
        assert_eq!([after(30.0, 40.0), after(30.0, 60.0)], [(30.0, false), (100.0, true)]);
        assert_eq!(after(49.0, 51.0), (50.0, true));
    }
}
