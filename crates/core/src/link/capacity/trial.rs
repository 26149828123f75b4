//! Finds out whose congestion it is, by sending less for a moment.
//!
//! A queue of rate `L` that is offered `R` by us and `X` by others is overloaded by `(R + X) / L`, and that is also
//! what we offer over what we get through. Two loads give two points on that straight line, and so both `L` and
//! `X`. If the line is flat, our load has nothing to do with it.

use super::detector::{Detector, ENOUGH_PACKETS, Sign};
use super::estimate::{ALIKE, Limit, Line, ROUGHLY};
use super::interval::Interval;
use crate::{Rate, Span, Time};

/// How long the lower load is watched: at least, and at most while too few packets were at stake.
const LENGTH: std::ops::Range<Span> = Span::millis(200)..Span::millis(600);
/// In standard deviations.
const SIGNIFICANT: f64 = 3.0;
/// How much less is sent than passed. Beside other people's traffic only a deep cut eases a heavy loss.
const CUT: (f64, f64) = (0.1, 0.25);

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    pub sign: Sign,
    /// What passed during the sign.
    pub passed: Rate,
    /// The limit to go back to.
    pub before: Option<Limit>,
    pub first: Interval,
    pub since: Time,
    /// The time since then, and the part of it with a queue.
    after: Option<Interval>,
    busy: Option<Interval>,
    /// The packets since the last loss.
    unharmed: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Ours(Limit),
    /// A short queue went away at once, as a stall's would have too.
    Gone,
    /// It changed by itself meanwhile, so the two loads cannot be compared.
    Unclear,
    /// With the share of packets that is lost whatever we send.
    NotOurs(f64),
}

/// How much more of what was offered got through than in the `other`, in standard deviations of the loss.
fn improvement(it: &Interval, other: &Interval, detector: &Detector) -> f64 {
    let (loss, share) = (it.join(*other).loss(), |it: &Interval| detector.passed(it) / it.offered());
    (share(it) - share(other)) / (loss * (1.0 - loss) * (1.0 / it.packets + 1.0 / other.packets)).sqrt()
}

impl Trial {
    pub fn new(now: Time, (sign, first): (Sign, Interval), passed: Rate, before: Option<Limit>) -> Self {
        Self { sign, passed, before, first, since: now, after: None, busy: None, unharmed: 0.0 }
    }

    /// The lower load, given the share that is needed to empty the queue.
    pub fn pace(&self, drain: f64) -> Rate {
        self.passed * (1.0 - (10.0 * self.first.loss()).max(drain).clamp(CUT.0, CUT.1))
    }

    pub fn observe(&mut self, it: Interval, detector: &Detector, line: Line) -> Option<Verdict> {
        // The pace may take a tick to hold a flood back.
        if it.began <= self.since || it.offered() > ROUGHLY * self.passed {
            return None;
        }
        if detector.is_busy(&it) {
            it.add_to(&mut self.busy);
        }
        self.unharmed = if it.lost > 0.0 { 0.0 } else { self.unharmed + it.packets };
        let (first, after) = (self.first, it.add_to(&mut self.after));
        let at_stake = detector.excess_loss(&first) * after.packets / first.packets;
        let enough = self.sign != Sign::Losing || at_stake >= ENOUGH_PACKETS;
        if after.length < if enough { LENGTH.start } else { LENGTH.end } {
            return None;
        }
        let busy = self.busy.filter(|busy| busy.length * 2 >= after.length);
        let ended = detector.excess_loss(&after) <= at_stake.max(0.0) / 8.0;
        let limit =
            match busy {
                None if self.sign == Sign::Standing => return Some(Verdict::Gone),
                None if ended
                    && (detector.is_busy(&first) || improvement(&after, &first, detector) > SIGNIFICANT) =>
                {
                    Some(Limit::exclusive(self.passed))
                }
                // Loss that stopped halfway has not eased.
                None if after.loss() * self.unharmed > 4.0 => return Some(Verdict::Unclear),
                // The queue has answered, even if too few packets were lost to tell.
                None if detector.is_busy(&first) => self
                    .solve(&after, detector, line)
                    .or(Some(Limit::shared(line.rate, first.offered(), self.passed))),
                _ => self.solve(&busy.unwrap_or(after), detector, line),
            };
        Some(limit.map_or(Verdict::NotOurs(after.loss().max(first.join(after).loss())), Verdict::Ours))
    }

    /// The limit, given that the bottleneck was still never idle under the lower load.
    fn solve(&self, low: &Interval, detector: &Detector, line: Line) -> Option<Limit> {
        let (high, passed) = (&self.first, detector.passed(low));
        // On a slow link a few packets either way are a large share.
        let as_much = passed * (1.0 + 2.0 / low.packets.min(high.packets)) > self.passed / ALIKE.sqrt();
        if as_much && detector.is_busy(low) {
            // Nobody took up what we left. A stall can only have made either measure less.
            return Some(Limit::exclusive(if passed > ALIKE * self.passed {
                passed
            } else {
                self.passed.midpoint(passed)
            }));
        }
        let rate = (high.offered() - low.offered()) / (high.offered() / self.passed - low.offered() / passed);
        // Lossy lines are far more common than other people in a queue that does not show.
        let least = if detector.is_busy(high) { SIGNIFICANT } else { ROUGHLY * SIGNIFICANT };
        let most = line.exactly().unwrap_or(10.0 * self.passed);
        (improvement(low, high, detector) > least && (0.0..3.0 * most).contains(&rate))
            .then(|| Limit::shared(line.refine(rate), low.offered(), passed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a sign at a load of 48 and a trial at 30, given the loss and the queues that each load meets.
    fn verdict(sign: Sign, line: Line, link: impl Fn(f64) -> (f64, [u64; 2])) -> Verdict {
        let [first, second] = [(0, 48.0), (400, 30.0)]
            .map(|(began, load)| Interval::example(began, load, link(load).0, link(load).1));
        let mut trial = Trial::new(Time(300_000), (sign, first), first.delivered(), None);
        assert_eq!(trial.observe(first, &Detector::default(), line), None, "it was sent before the trial");
        trial.observe(second, &Detector::default(), line).unwrap()
    }

    fn assert_limit(verdict: Verdict, available: f64, rate: f64) {
        let Verdict::Ours(limit) = verdict else { panic!("{verdict:?}") };
        assert!(
            (limit.available / 1e6 - available).abs() + (limit.rate / 1e6 - rate).abs() < 0.01,
            "{limit:?}"
        );
    }

    #[test]
    fn loss_that_ends_is_a_policer_and_loss_that_stays_is_the_line() {
        let policer = |load: f64| ((1.0 - 36.0 / load).max(0.0), [0, 0]);
        assert_limit(verdict(Sign::Losing, Line::default(), policer), 36.0, 36.0);
        assert_eq!(verdict(Sign::Losing, Line::default(), |_| (0.25, [0, 0])), Verdict::NotOurs(0.25));
    }

    #[test]
    fn other_peoples_traffic_is_found_with_or_without_a_train() {
        for line in [Line::default(), Line { rate: 200e6, exact: true }] {
            let full = |load| (1.0 - 200.0 / (load + 180.0), [100, 100]);
            assert_limit(verdict(Sign::Overflowing, line, full), 20.0, 200.0);
        }
    }

    #[test]
    fn a_shaper_that_lets_a_train_through_is_not_taken_for_other_people() {
        let shaper = |load| if load > 40.0 { (1.0 - 40.0 / load, [100, 100]) } else { (0.0, [100, 50]) };
        assert_limit(verdict(Sign::Overflowing, Line { rate: 1e9, exact: true }, shaper), 40.0, 40.0);
    }

    #[test]
    fn a_queue_that_does_not_answer_is_not_ours() {
        assert_eq!(verdict(Sign::Standing, Line::default(), |_| (0.0, [30, 30])), Verdict::NotOurs(0.0));
    }
}
