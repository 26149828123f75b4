//! The delay in a link's cost: distance, and other people's queues and jitter. Also the penalty on a link that
//! keeps failing.
//!
//! Every change of a cost is news to the whole network, and may make equal paths swap. So the cost follows a large
//! change at once, is corrected a few times in the seconds after it, and then stands until the next one.

use super::delay::RECENT;
use super::foreign::{ForeignDelay, Met};
use crate::{Metric, Span, Time};

/// Forwarding takes time too, and of two equal paths the one with fewer hops is the safer.
const PER_HOP: Span = Span(20);
/// Longer than any real path, so a link that carries it is used only if there is no other way.
pub(crate) const LAST_RESORT: Metric = Metric(30_000_000);
/// The same for a link that works but is shunned. Unlike the others, it may take a detour's traffic that is being lost.
pub(crate) const SHUNNED: Metric = Metric(LAST_RESORT.0 / 2);
/// Above any sane buffer, so that a slow link cannot hide under the ceiling from a long detour.
const MOST_DELAY: Span = Span::secs(4);

/// Small corrections are made this long after a large change, then at three times each earlier age.
const FIRST_CORRECTION: Span = Span::millis(700);
const RAREST_CORRECTION: Span = Span::secs(120);
/// A queue in the cost may have gone, and Locality allows only 10 s beside the hold.
const RAREST_WITH_QUEUE: Span = Span::secs(8);
/// The queue is corrected only while the routes that a change has stirred may still move freely.
const YOUNG: Span = Span::secs(7);
/// Samples in the slow mean of the delay: about eight seconds.
const SLOW: u64 = 40;

impl Metric {
    /// The metric without its penalties for drained and shunned links, and whether it had any.
    pub fn without_last_resorts(self) -> (Self, bool) {
        if self.is_finite() { (Self(self.0 % SHUNNED.0), self >= SHUNNED) } else { (self, false) }
    }

    /// The first of those.
    pub(crate) fn plain(self) -> Self {
        self.without_last_resorts().0
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Cost {
    /// The delay that is announced, and the part of it that is distance.
    total: Span,
    distance: Span,
    foreign: ForeignDelay,
    /// The mean of the delay's samples since the last large change, or of the last [`SLOW`], and their number.
    mean: Span,
    samples: u64,
    changed: Time,
    next_correction: Time,
}

fn apart(a: Span, b: Span) -> Span {
    Span(a.0.abs_diff(b.0))
}

/// A change of delay that is not worth following.
fn band(least: Span) -> Span {
    Span(300) + least / 32
}

impl Cost {
    pub fn new(now: Time, rtt: Span) -> Self {
        let (total, next_correction) = (rtt / 2, now + FIRST_CORRECTION);
        let foreign = ForeignDelay::new(total);
        Self { total, distance: total, foreign, mean: total, samples: 0, changed: now, next_correction }
    }

    /// Whether more samples like this one could change the cost.
    pub fn is_surprised_by(&self, met: Met) -> bool {
        apart(met.delay, self.total) > band(met.least) + met.jitter * 2
    }

    pub fn sample(&mut self, now: Time, met: Met) {
        let Met { least, jitter, .. } = met;
        // Under jitter a minimum creeps down for ever, and the delay is no shorter for that.
        if apart(least, self.distance) > Span(150) + self.distance / 32 + jitter * 2 {
            if least < self.distance {
                self.total = least + self.queue().min(jitter);
                (self.foreign, self.mean) = (self.foreign.limited(self.total), self.total);
            }
            (self.distance, self.total) = (least, self.total.max(least));
        }
        let Some(delay) = self.foreign.sample(met, self.total).map(|delay| delay.max(least)) else { return };
        if met.full {
            self.mean = self.mean.min(self.total);
        }
        if apart(delay, self.mean) > Span::millis(3) + least / 8 + (delay.min(self.mean) - least) {
            self.samples = 0;
        }
        self.samples = (self.samples + 1).min(SLOW);
        self.mean = (self.mean * (self.samples - 1) + delay) / self.samples;

        let (band, young) = (band(least), now - self.changed <= YOUNG);
        if self.mean - least < (band / 3).min(self.queue() / 2) {
            (self.distance, self.total) = (least, least);
        } else if apart(self.mean, self.total) > band + self.queue().max(jitter) / 2 {
            (self.distance, self.total) = (least, delay);
            if !young {
                (self.mean, self.samples) = (delay, RECENT as u64);
                (self.changed, self.next_correction) = (now, now + FIRST_CORRECTION);
            }
        } else if now >= self.next_correction {
            let rarest = if self.queue() > Span::ZERO { RAREST_WITH_QUEUE } else { RAREST_CORRECTION };
            self.next_correction += ((self.next_correction - self.changed) * 2).min(rarest);
            self.correct(least, band, young);
        }
    }

    fn correct(&mut self, least: Span, band: Span, young: bool) {
        let excess = self.mean - least;
        // The further the samples lie above their minimum, the more of it is luck.
        let noise = Span(40) + least / 128 + excess.min(Span(100));
        // On a very short link, jitter that lies inside the band can still double the delay.
        let doubling = |delay: Span| (delay + PER_HOP).max(Span(100)) * 7 / 8;
        let doubled = apart(self.mean, self.total) > doubling(self.total);
        if self.queue() > Span::ZERO && excess * 3 / 2 < band.min(doubling(least)) {
            // What a busy moment left in the cost goes now, and not by luck at any time in the next hour.
            (self.distance, self.total) = (least, least);
        } else if doubled || excess > band || self.queue() > Span::ZERO {
            let overstated = self.total > self.mean * 4 / 3 + noise;
            if doubled || overstated || young && apart(self.mean, self.total) > noise {
                self.total = self.mean;
            }
            (self.distance, self.total) = (least, self.total.max(least));
        } else if apart(least, self.distance) > noise {
            (self.distance, self.total) = (least, least);
        }
    }

    fn queue(&self) -> Span {
        self.total - self.distance
    }

    pub fn half_trip(&self) -> Span {
        self.distance.min(MOST_DELAY)
    }

    pub fn distance(&self) -> Metric {
        (self.half_trip() + PER_HOP).into()
    }

    pub fn total(&self) -> Metric {
        self.distance() + self.queue().min(MOST_DELAY).into()
    }
}

/// Failures further apart than this are unrelated.
const FORGIVE_AFTER: Span = Span::secs(30);
const FIRST_SHUN: Span = Span::millis(2500);
/// A term that outlasts the settling window costs each route that returns its hold. So a term is longer than this only
/// as far as the link has to outlive its recent lives.
const BRIEF_SHUN: Span = Span::millis(6500);
pub(crate) const LONGEST_SHUN: Span = Span::secs(20);

/// Keeps traffic off a link that fails again soon after it returns.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shun {
    strikes: u32,
    until: Time,
    returned: Time,
    /// The longest that the link has stayed up between strikes.
    longest_life: Span,
}

impl Shun {
    pub fn failed(&mut self, now: Time) {
        (self.strikes, self.longest_life) = if now - self.until > FORGIVE_AFTER || self.strikes == 0 {
            (1, Span::ZERO)
        } else {
            (self.strikes.saturating_add(1), self.longest_life.max(now - self.returned))
        };
    }

    pub fn returned(&mut self, now: Time) {
        let term = self.strikes.checked_sub(2).map(|doublings| FIRST_SHUN * (1 << doublings.min(8)));
        let enough = (self.longest_life * 3 / 2).clamp(BRIEF_SHUN, LONGEST_SHUN);
        (self.returned, self.until) = (now, now + term.unwrap_or_default().min(enough));
    }

    pub fn remaining(&self, now: Time) -> Span {
        self.until - now
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::link::delay::Delay;

    /// Each change of the cost, as its second and the new cost, given each direction's delay at each second.
    fn changes(seconds: u64, mut delay: impl FnMut(u64) -> u64) -> Vec<(u64, u32)> {
        let first = Span(delay(0) + delay(0));
        let (mut split, mut cost) =
            (Delay::new(Time(0), first, first.0 as u32 / 2), Cost::new(Time(0), first));
        let mut costs: Vec<_> = (1..seconds * 5)
            .map(|step| {
                let (now, out, back) = (Time(step * 200_000), delay(step / 5), delay(step / 5));
                let queue = split.sample(now, Span(out + back), out as u32, false);
                let (least, delay, jitter) = (split.base() / 2, split.one_way(queue), split.jitter());
                cost.sample(
                    now,
                    Met { left: now, packets: 0, least, delay, jitter, full: false, busy: false },
                );
                (step / 5, cost.total().0)
            })
            .collect();
        costs.dedup_by_key(|(_, cost)| *cost);
        costs
    }

    #[test]
    fn a_jittery_link_costs_about_its_mean_delay_and_then_stands_for_an_hour() {
        for seed in 0..60 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let changes = changes(3600, |_| 10_000 + rng.random_range(0..2500));
            let &(at, cost) = changes.last().unwrap();
            assert!(at < 7 && cost.abs_diff(11_270) < 500, "seed {seed}: {changes:?}");
        }
    }

    #[test]
    fn the_noise_of_a_busy_start_leaves_the_cost_within_a_minute() {
        for seed in 0..60 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let changes =
                changes(600, |second| 400 + rng.random_range(0..if second < 8 { 1200 } else { 320 }));
            let &(at, cost) = changes.last().unwrap();
            assert!(at < 60 && cost < 500, "seed {seed}: {changes:?}");
        }
    }

    #[test]
    fn a_noisy_minute_does_not_stay_in_the_cost_of_a_short_link() {
        for seed in 0..20 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let noise = |second| if (20..80).contains(&second) { 2600 } else { 900 };
            let changes = changes(600, |second| 450 + rng.random_range(0..noise(second)));
            // The mean delay is then 900 µs.
            let standing = changes.iter().rposition(|change| change.0 < 110).unwrap();
            assert!(changes[standing..].iter().all(|change| change.1 < 1450), "seed {seed}: {changes:?}");
        }
    }

    #[test]
    fn a_longer_path_is_one_change_within_a_second_and_a_shorter_one_at_once() {
        let changes = changes(60, |second| if (20..40).contains(&second) { 40_000 } else { 5_000 });
        assert_eq!(changes, [(0, 5_020), (20, 40_020), (40, 5_020)]);
    }
}
