//! What is known of a bottleneck's rate, from traffic and from trains. This knowledge outlives the link's
//! epochs.

use crate::Rate;
use crate::wire::Reach;

/// Two rates that differ by less than this factor may be measurements of the same thing.
pub(super) const ALIKE: f64 = 1.12;
/// Through heavy jitter, two measurements of the same rate may differ by up to this factor.
pub(super) const ROUGHLY: f64 = 1.5;
/// The least factor by which a rate must grow for that to be more than the error of a good measurement.
pub(super) const GAIN: f64 = 1.04;
/// A load is *light* if the line is this many times as fast. Such a load makes no queue.
pub(crate) const LIGHT: f64 = 16.0;
/// Other people's traffic counts this many times over, because it needs headroom as ours does. Admission then
/// fills a shared line about as far as it fills one of our own.
const OTHERS_HEADROOM: f64 = 1.1;

/// A bottleneck's rate, and our part of it, as sustained traffic has shown them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Limit {
    /// The most that we can send without congestion.
    pub available: Rate,
    /// The bottleneck's whole rate. It exceeds `available` by the rate of other people's traffic.
    pub rate: Rate,
}

impl Limit {
    /// The limit of a bottleneck that nobody else uses.
    pub fn exclusive(rate: Rate) -> Self {
        Self { available: rate.max(1.0), rate: rate.max(1.0) }
    }

    /// The limit of a queue of this `rate`, through which we got `passed` of the `offered` load. Other
    /// people's traffic is taken to have lost the same share, which tells how much of it there is.
    pub fn shared(rate: Rate, offered: Rate, passed: Rate) -> Self {
        if rate < ALIKE * passed {
            return Self::exclusive(passed);
        }
        Self::left(offered - rate * (offered / passed - 1.0), rate)
    }

    /// The limit that a new spell of congestion shows, assuming that the bottleneck is shared if and only if
    /// this limit says so.
    pub fn found_again(self, offered: Rate, passed: Rate) -> Self {
        if self.is_shared() { Self::shared(self.rate, offered, passed) } else { Self::exclusive(passed) }
    }

    /// The limit of a bottleneck of this `rate`, of which other people leave us `available`. If they seem to
    /// take only a little, that cannot be told from error, and the bottleneck counts as ours alone.
    pub fn left(available: Rate, rate: Rate) -> Self {
        if rate < ALIKE * available {
            Self::exclusive(available)
        } else {
            Self { available: available.max(0.0), rate }
        }
    }

    pub fn is_shared(self) -> bool {
        self.available < self.rate
    }

    pub fn capacity(self) -> Rate {
        (self.rate - OTHERS_HEADROOM * (self.rate - self.available)).max(0.0)
    }
}

/// The rate of the tunnel's slowest stage, as trains have shown it. A policer lets trains through, and so
/// does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Line {
    pub rate: Rate,
    /// If false, `rate` is only a lower bound.
    pub exact: bool,
}

impl Line {
    pub fn exactly(self) -> Option<Rate> {
        self.exact.then_some(self.rate)
    }

    /// Replaces a rough measurement of a queue's `rate` with the line's, if the two can be the same. A rate
    /// far under the line's is kept, since it belongs to a shaper that lets trains through.
    pub fn refine(self, rate: Rate) -> Rate {
        if rate < self.rate / 2.0 || rate > self.rate && !self.exact { rate } else { self.rate }
    }

    /// Notes that a train or traffic has passed at this rate, so the line is at least that fast.
    pub fn passed(&mut self, rate: Rate) {
        (self.rate, self.exact) = (self.rate.max(rate), self.exact && rate < GAIN * self.rate);
    }

    /// Takes the bounds that a train gave. If they are far apart, as they are through jitter, the line's rate
    /// becomes only a lower bound, or stays as it was.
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
