//! Tests a limit with sustained traffic, which no policer lets through and which pushes nobody aside.
//!
//! The load is raised in steps that start small, each only once the last has passed in calm. Padding makes up what
//! our traffic does not send. The first sign of congestion ends the probe, before much is queued or lost.

use super::estimate::Limit;
use super::interval::Interval;
use super::load::Load;
use crate::{Rate, Span, Time};

/// The first step, as a share of the bottleneck's rate, and the factor by which steps grow.
const STEPS: (f64, f64) = (0.02, 1.4);
/// How long a level must pass on the way up.
const STEP_LASTS: Span = Span::millis(150);
/// The largest step, and how long the top must pass. A limit that an earlier probe ran into is probably still there,
/// and may be a policer's with seconds in its bucket.
const BOLD: (f64, Span) = (0.25, Span::millis(800));
const WARY: (f64, Span) = (0.1, Span::millis(2500));
/// What the control thread can send beside its other work: 250 Mbit/s.
pub(super) const MOST_PADDING: Rate = 31.25e6;

#[derive(Clone, Copy, Debug)]
pub(super) struct Probe {
    /// The limit under test.
    pub from: Limit,
    pub level: Rate,
    /// The most that is worth padding to.
    top: Rate,
    step: f64,
    manner: (f64, Span),
    /// When the level was set, and what has passed in calm since then.
    pub since: Time,
    calm: Option<Interval>,
}

/// How a probe ends that met no congestion.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Passed {
    /// It reached the top, at this rate.
    Top(Rate),
    /// This host could not send enough to go on.
    Short(Rate),
}

impl Probe {
    pub fn new(now: Time, from: Limit, top: Rate, wary: bool) -> Self {
        let manner = if wary { WARY } else { BOLD };
        let mut probe =
            Self { from, level: from.available, top, step: STEPS.0, manner, since: now, calm: None };
        probe.climb(now);
        probe
    }

    fn climb(&mut self, now: Time) {
        self.level += self.step * self.level.max(self.from.rate);
        (self.step, self.since, self.calm) = ((self.step * STEPS.1).min(self.manner.0), now, None);
    }

    /// The rate of padding to add to traffic that offers this much.
    pub fn padding(&self, offered: Rate) -> Rate {
        (self.level - offered).clamp(0.0, MOST_PADDING)
    }

    /// Takes an interval without a sign. Traffic that fills the level by itself is followed beyond the top.
    pub fn observe(&mut self, now: Time, it: Interval, load: Load) -> Option<Passed> {
        let offered = load.offered();
        if it.began < self.since {
            return None;
        }
        let calm = it.add_to(&mut self.calm);
        let at_top = self.level >= self.top && offered < 0.8 * self.level;
        if calm.length < if at_top { self.manner.1 } else { STEP_LASTS } {
            None
        } else if self.level - offered > MOST_PADDING {
            Some(Passed::Short(calm.delivered()))
        } else if at_top {
            Some(Passed::Top(calm.delivered()))
        } else {
            // Traffic that is being dropped anyway has nothing to lose.
            self.level = load.firm.clamp(self.level, 2.0 * self.level);
            self.climb(now);
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The levels of a probe on a link that passes everything, in MB/s, and how it ends.
    fn levels(limit: f64, top: f64, offered: f64) -> (Vec<f64>, Passed) {
        let mut probe = Probe::new(Time(0), Limit::exclusive(limit * 1e6), top * 1e6, false);
        let mut levels = Vec::new();
        for ms in (0..).step_by(200) {
            let sent = offered.min(probe.level / 1e6) + probe.padding(offered * 1e6) / 1e6;
            levels.push(sent);
            let it = Interval::example(ms, sent, 0.0, [0, 0]);
            if let Some(passed) =
                probe.observe(it.began + it.length, it, Load { bulk: offered * 1e6, ..Load::default() })
            {
                return (levels, passed);
            }
        }
        unreachable!()
    }

    #[test]
    fn an_idle_link_is_padded_in_small_steps_up_to_the_top() {
        let (levels, passed) = levels(1.0, 2.0, 0.0);
        assert!(levels[0] < 1.03 && levels[2] < 1.1 && levels.len() < 15, "{levels:?}");
        assert!(matches!(passed, Passed::Top(rate) if (2e6..2.5e6).contains(&rate)), "{passed:?}");
    }

    #[test]
    fn traffic_is_followed_beyond_the_top() {
        assert!(matches!(levels(1.0, 2.0, 9.0).1, Passed::Top(rate) if rate > 9e6));
    }

    #[test]
    fn padding_is_bounded() {
        assert_eq!(levels(1000.0, 2000.0, 870.0).1, Passed::Short(870e6 + MOST_PADDING));
    }
}
