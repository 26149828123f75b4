//! Finds out whose congestion it is, by sending less for a moment.
//!
//! A queue of rate `L` that is offered `R` by us and `X` by others is overloaded by `(R + X) / L`, and that is also
//! what we offer over what we get through. Two loads give two points on that straight line, and so both `L` and
//! `X`. If the line is flat, our load has nothing to do with it.

use super::detector::{Detector, SIGNIFICANT, Sign};
use super::estimate::{ALIKE, GAIN, Limit, Line, ROUGHLY};
use super::pace::MOST_BACKOFF;
use crate::link::sample::{ENOUGH_PACKETS, Sample};
use crate::{Rate, Span, Time};

/// The lower load is watched for at least this long.
const SHORTEST: Span = Span::millis(200);
/// The lower load is watched for this long if the shorter time has too few packets to tell.
const LONGEST: Span = Span::millis(600);
/// At least this share less is sent than passed. The cut is also at least the loss divided by this, because only a
/// deep cut eases a heavy loss beside other people's traffic.
const LEAST_CUT: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    sign: Sign,
    /// The time of the sign, and what passed in it.
    pub first: Sample,
    pub passed: Rate,
    /// Whether a queue stood meanwhile.
    pub queued: bool,
    /// The limit to go back to.
    pub before: Option<Limit>,
    since: Time,
    /// The time since then, and the part of it with a queue.
    after: Option<Sample>,
    busy: Option<Sample>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    Ours(Limit),
    /// The congestion took no notice of our load. This share of packets is lost whatever we send.
    NotOurs(f64),
}

/// How much more of what was offered got through than in the `other`, in standard deviations of the loss.
fn improvement(it: &Sample, other: &Sample, detector: &Detector) -> f64 {
    let (loss, share) = ((it.all + other.all).share(), |it: &Sample| detector.passed(it) / it.offered());
    // Beside the chance of loss, each count may be out by a packet or so.
    let packet = 1.0 / it.all.packets + 1.0 / other.all.packets;
    (share(it) - share(other)) / (packet * (loss * (1.0 - loss) + packet)).sqrt()
}

impl Trial {
    pub fn new(now: Time, (sign, first): (Sign, Sample), detector: &Detector, before: Option<Limit>) -> Self {
        let (passed, queued) = (detector.passed(&first), detector.is_busy(&first));
        Self { sign, queued, first, passed, before, since: now, after: None, busy: None }
    }

    /// The lower load, given the share that is needed to empty the queue.
    pub fn pace(&self, backoff: f64) -> Rate {
        self.passed * (1.0 - (self.first.all.share() / LEAST_CUT).max(backoff).clamp(LEAST_CUT, MOST_BACKOFF))
    }

    pub fn observe(&mut self, it: Sample, detector: &Detector, line: Line) -> Option<Finding> {
        // The pace may take a tick to hold a flood back.
        if it.began <= self.since || it.offered() > ROUGHLY * self.passed {
            return None;
        }
        if detector.is_busy(&it) {
            it.add_to(&mut self.busy);
        }
        let (first, after) = (self.first, it.add_to(&mut self.after));
        let at_stake = detector.excess_loss(first.all) * after.all.packets / first.all.packets;
        let enough = self.sign != Sign::Losing || at_stake >= ENOUGH_PACKETS;
        if after.length < if enough { SHORTEST } else { LONGEST } {
            return None;
        }
        let busy = self.busy.filter(|busy| busy.length * 2 >= after.length);
        let ended = detector.excess_loss(after.all) <= at_stake.max(0.0) * LEAST_CUT;
        let queued = self.queued;
        let limit = match busy {
            // A short queue went at once, as a stall's would have too. Delay alone sets no limit under the line's rate.
            None if self.sign <= Sign::Growing => Some(
                self.before.map_or(Limit::exclusive(line.rate.max(self.passed)), |it| it.nudged(self.passed)),
            ),
            None if ended && (queued || improvement(&after, &first, detector) > SIGNIFICANT) => {
                Some(Limit::exclusive(self.passed))
            }
            // The queue has answered, even if too few packets were lost to tell how much.
            None if queued => self.solve(&after, detector, line).or(Some(Limit::shared(
                line.rate,
                first.offered(),
                self.passed,
            ))),
            _ => self.solve(&busy.unwrap_or(after), detector, line),
        };
        if limit.is_none() && after.length < LONGEST && improvement(&after, &first, detector) > 1.0 {
            // It looks like an answer, and more packets may make that sure.
            return None;
        }
        Some(
            limit.map_or(
                Finding::NotOurs(after.all.share().max((first.all + after.all).share())),
                Finding::Ours,
            ),
        )
    }

    /// The limit, given that the bottleneck was still never idle under the lower load.
    fn solve(&self, low: &Sample, detector: &Detector, line: Line) -> Option<Limit> {
        let (high, passed) = (&self.first, detector.passed(low));
        // On a slow link a few packets either way are a large share.
        let as_much =
            passed * (1.0 + 2.0 / low.all.packets.min(high.all.packets)) > self.passed / ALIKE.sqrt();
        if as_much && passed > GAIN * low.offered() && detector.is_busy(low) {
            // Nobody took up what we left. A stall can only have made either measure less.
            let rate = if passed > ALIKE * self.passed { passed } else { self.passed.midpoint(passed) };
            return Some(Limit::exclusive(rate));
        }
        let rate = (high.offered() - low.offered()) / (high.offered() / self.passed - low.offered() / passed);
        // Lossy lines are far more common than other people in a queue that does not show.
        let least = if self.before.is_some() {
            SIGNIFICANT / ROUGHLY
        } else if self.queued {
            SIGNIFICANT
        } else {
            ROUGHLY * SIGNIFICANT
        };
        let most = SIGNIFICANT * line.exactly().unwrap_or(self.passed / LEAST_CUT);
        (improvement(low, high, detector) > least && (0.0..most).contains(&rate))
            .then(|| Limit::shared(line.refine(rate), low.offered(), passed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a sign at a load of 48 and a trial at 30, given the loss and the queues that each load meets.
    fn finding(sign: Sign, line: Line, link: impl Fn(f64) -> (f64, [u64; 2])) -> Finding {
        let [first, second] = [(0, 48.0), (400, 30.0)]
            .map(|(began, load)| Sample::example(began, load, link(load).0, link(load).1));
        let mut trial = Trial::new(Time(300_000), (sign, first), &Detector::default(), None);
        assert_eq!(trial.observe(first, &Detector::default(), line), None, "it was sent before the trial");
        trial.observe(second, &Detector::default(), line).unwrap()
    }

    fn assert_limit(finding: Finding, available: f64, rate: f64) {
        let Finding::Ours(limit) = finding else { panic!("{finding:?}") };
        assert!(
            (limit.available / 1e6 - available).abs() + (limit.rate / 1e6 - rate).abs() < 0.01,
            "{limit:?}"
        );
    }

    #[test]
    fn loss_that_ends_is_a_policer_and_loss_that_stays_is_the_line() {
        let policer = |load: f64| ((1.0 - 36.0 / load).max(0.0), [0, 0]);
        assert_limit(finding(Sign::Losing, Line::default(), policer), 36.0, 36.0);
        assert_eq!(finding(Sign::Losing, Line::default(), |_| (0.25, [0, 0])), Finding::NotOurs(0.25));
    }

    #[test]
    fn other_peoples_traffic_is_found_with_or_without_a_train() {
        for line in [Line::default(), Line { rate: 200e6, exact: true }] {
            let full = |load| (1.0 - 200.0 / (load + 180.0), [100, 100]);
            assert_limit(finding(Sign::Overflowing, line, full), 20.0, 200.0);
        }
    }

    #[test]
    fn a_shaper_that_lets_a_train_through_is_not_taken_for_other_people() {
        let shaper = |load| if load > 40.0 { (1.0 - 40.0 / load, [100, 100]) } else { (0.0, [100, 50]) };
        assert_limit(finding(Sign::Overflowing, Line { rate: 1e9, exact: true }, shaper), 40.0, 40.0);
    }

    #[test]
    fn a_queue_that_does_not_answer_is_not_ours() {
        assert_eq!(finding(Sign::Standing, Line::default(), |_| (0.0, [30, 30])), Finding::NotOurs(0.0));
    }
}
