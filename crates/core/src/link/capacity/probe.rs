//! Tests a limit with sustained traffic, which no policer lets through and which pushes nobody aside.
//!
//! The load is raised in steps that start small, each only once the last has passed in calm. Padding makes up what
//! our traffic does not send. The first sign of congestion ends the probe, before much is queued or lost. That is too
//! short a look to measure by, so if it is not where it was expected the probe goes back for a longer one.

use super::detector::Detector;
use super::estimate::{ALIKE, GAIN, Limit};
use super::interval::Interval;
use super::load::Load;
use crate::{Rate, Span, Time};

/// The first step, as a share of the bottleneck's rate, the factor by which steps grow, and the largest.
const STEPS: (f64, f64, f64) = (0.02, 1.4, 0.25);
/// How long a level must pass on the way up, and at the top.
const LASTS: (Span, Span) = (Span::millis(150), Span::millis(600));
/// A policer or a shaper may let through this long a stretch of its rate, over and above that rate.
const BUCKET: Span = Span::millis(2500);
/// What the control thread can send beside its other work: 250 Mbit/s.
pub(super) const MOST_PADDING: Rate = 31.25e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    /// The limit may well be wrong.
    Bold,
    /// An earlier probe ran into it, so it is probably still there.
    Wary,
    /// Congestion has been met somewhere else, and is to be found there again.
    Confirming,
    /// There is no limit yet, but a doubt that there is room.
    Exploring,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Probe {
    /// The limit under test.
    pub from: Limit,
    pub manner: Manner,
    pub level: Rate,
    /// The most that is worth padding to.
    top: Rate,
    step: f64,
    /// The bytes that have yet to pass beyond the limit before no bucket can explain them.
    bucket: f64,
    /// When the level was set, and what has passed in calm since then.
    pub since: Time,
    calm: Option<Interval>,
}

impl Probe {
    pub fn new(now: Time, from: Limit, top: Rate, manner: Manner) -> Self {
        let bucket =
            if from.is_shared() || manner == Manner::Exploring { 0.0 } else { from.rate * BUCKET.as_secs() };
        let mut probe =
            Self { from, manner, level: from.available, top, step: STEPS.0, bucket, since: now, calm: None };
        probe.climb(now);
        probe
    }

    /// Whether traffic and padding together can send clearly more than the limit.
    pub fn can_test(limit: Limit, offered: Rate) -> bool {
        offered + MOST_PADDING > GAIN * limit.available
    }

    fn climb(&mut self, now: Time) {
        self.level += self.step * self.level.max(self.from.rate);
        let largest = if self.manner == Manner::Wary { STEPS.2 / 2.0 } else { STEPS.2 };
        (self.step, self.since, self.calm) = ((self.step * STEPS.1).min(largest), now, None);
    }

    /// The rate of padding to add to traffic that offers this much.
    pub fn padding(&self, offered: Rate) -> Rate {
        (self.level - offered).clamp(0.0, MOST_PADDING)
    }

    /// Takes a time of congestion, and gives the limit if the probe is over.
    pub fn congested(&mut self, now: Time, run: &Interval, detector: &Detector) -> Option<Limit> {
        let (from, passed) = (self.from, detector.passed(run).min(run.offered()));
        let mut found = from.found_again(run.offered(), passed);
        if found.available < from.available && !from.is_shared() && !detector.is_losing(run) {
            // Jitter can pass for a queue. A real one would show in a trial.
            found = from;
        } else if found.available < from.available && detector.is_losing(run) {
            // A full buffer may drop more than its share of padding, which then overstates other people's traffic.
            found = Limit::left(passed.min(from.available), found.rate);
        }
        if (found.available - from.available).abs() <= (GAIN - 1.0) * from.rate {
            return Some(from);
        } else if self.manner == Manner::Confirming {
            return Some(found);
        }
        (self.level, self.step) = (self.level.min(found.available + STEPS.0 * found.rate), STEPS.0);
        self.manner = Manner::Confirming;
        self.climb(now);
        None
    }

    /// Takes an interval without a sign, and gives the rate that has passed if the probe is over. Traffic that fills
    /// the level by itself is followed beyond the top.
    pub fn observe(&mut self, now: Time, it: Interval, losing: bool, load: Load) -> Option<Rate> {
        self.bucket -= (it.sent - self.from.rate * it.length.as_secs()).max(0.0);
        if it.began < self.since || losing {
            self.calm = None;
            return None;
        }
        let (calm, offered) = (it.add_to(&mut self.calm), load.offered());
        let padded = offered < 0.8 * self.level;
        let at_top = match self.manner {
            _ if self.level - offered > MOST_PADDING => true,
            // What is lost when a bucket runs out is the excess, so that is kept small until it would have.
            Manner::Wary if self.bucket > 0.0 => padded && self.level > ALIKE * ALIKE * self.from.rate,
            _ => padded && self.level >= self.top,
        };
        if calm.length < if at_top { LASTS.1 } else { LASTS.0 } {
            return None;
        } else if !at_top {
            // Traffic that is being dropped anyway has nothing to lose.
            let leap = if self.manner == Manner::Wary { 1.0 } else { 2.0 };
            self.level = load.firm.clamp(self.level, leap * self.level);
            self.climb(now);
        } else if self.bucket <= 0.0 {
            return Some(calm.delivered());
        } else if calm.offered() > GAIN * self.from.rate {
            // Otherwise it gets no further, and is left to expire.
            (self.since, self.calm) = (now, None);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The levels of a probe on a link that passes everything, in MB/s, and the rate that it proves.
    fn levels(limit: Limit, top: f64, offered: f64, manner: Manner) -> (Vec<f64>, f64) {
        let mut probe = Probe::new(Time(0), limit, top * 1e6, manner);
        let (mut levels, load) = (Vec::new(), Load { bulk: offered * 1e6, ..Load::default() });
        for ms in (0..).step_by(200) {
            let sent = offered.min(probe.level / 1e6) + probe.padding(offered * 1e6) / 1e6;
            levels.push(sent);
            let it = Interval::example(ms, sent, 0.0, [0, 0]);
            if let Some(passed) = probe.observe(it.began + it.length, it, false, load) {
                return (levels, passed / 1e6);
            }
        }
        unreachable!()
    }

    #[test]
    fn an_idle_link_is_padded_in_small_steps_up_to_the_top() {
        let (levels, passed) = levels(Limit::left(1e6, 1.5e6), 2.0, 0.0, Manner::Bold);
        assert!(levels[0] < 1.04 && levels[2] < 1.15 && levels.len() < 15, "{levels:?}");
        assert!((2.0..2.5).contains(&passed), "{passed}");
    }

    #[test]
    fn traffic_is_followed_beyond_the_top() {
        assert!(levels(Limit::exclusive(1e6), 2.0, 9.0, Manner::Bold).1 > 9.0);
    }

    #[test]
    fn padding_is_bounded() {
        let (_, passed) = levels(Limit::exclusive(100e6), 200.0, 87.0, Manner::Bold);
        assert!((passed - 87.0 - MOST_PADDING / 1e6).abs() < 1e-6, "{passed}");
    }

    #[test]
    fn a_policer_is_refuted_only_by_more_than_its_bucket_and_a_known_one_gently() {
        let (levels, _) = levels(Limit::exclusive(1e6), 2.0, 0.87, Manner::Wary);
        let gentle: f64 = levels.iter().filter(|&&level| level < 1.4).map(|level| 0.2 * (level - 1.0)).sum();
        assert!(gentle >= BUCKET.as_secs(), "{levels:?}");
    }

    #[test]
    fn only_a_second_look_moves_a_limit() {
        let met = |probe: &mut Probe, passed: f64| {
            let run = Interval::example(0, 1.1 * passed, 1.0 / 11.0, [0, 0]);
            probe.congested(Time(0), &run, &Detector::default()).map(|limit| (limit.rate / 1e4).round())
        };
        let probe = Probe::new(Time(0), Limit::exclusive(1e6), 2e6, Manner::Bold);
        let twice = |first, second| {
            let mut probe = probe;
            [met(&mut probe, first), met(&mut probe, second)]
        };
        assert_eq!(twice(1.02, 1.02)[0], Some(100.0));
        assert_eq!([twice(1.5, 1.01), twice(1.5, 1.4)], [[None, Some(100.0)], [None, Some(140.0)]]);
        assert_eq!(twice(0.7, 0.8), [None, Some(80.0)]);
    }
}
