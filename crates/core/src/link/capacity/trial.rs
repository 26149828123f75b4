//! A *trial* finds out whether congestion is due to our load, by changing that load for a moment.
//!
//! Suppose that a queue of rate `L` is offered `R` by us and `X` by other people. It is overloaded by the
//! factor `(R + X) / L`, which is also what we offer divided by what we get through. That factor is a linear
//! function of `R`, so two different loads give both `L` and `X`. If the factor is the same at both loads,
//! our load has nothing to do with the congestion.
//!
//! Sending less costs firm traffic delay and packets. So where there is loss but no queue, a trial first sends more,
//! as filler. A policer drops all of the extra load, while a line that loses at random passes it like any other.

use super::detector::{Detector, SIGNIFICANT, Sign};
use super::estimate::{ALIKE, GAIN, Limit, Line, ROUGHLY};
use super::pace::MOST_BACKOFF;
use crate::link::liveness::TICK;
use crate::link::sample::{ENOUGH_PACKETS, Sample};
use crate::{Rate, Span, Time};

/// Each load is watched for at least this long.
const SHORTEST: Span = Span::millis(200);
/// It is watched for this long if the shorter time has too few packets to tell.
const LONGEST: Span = Span::millis(600);
/// A trial sends at least this share less than was getting through. The share is also at least the loss
/// divided by this, because beside other people's traffic only a deep cut eases a heavy loss.
const LEAST_CUT: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    sign: Sign,
    /// The samples that showed the sign of congestion, joined.
    pub first: Sample,
    /// The rate that got through in `first`.
    pub passed: Rate,
    /// Whether a queue stood during `first`.
    pub queued: bool,
    /// The limit before the trial, which is restored if the congestion turns out not to be ours.
    pub before: Option<Limit>,
    /// The load that filler is to make up in the trial's first step. Nothing is held back meanwhile.
    pub raised: Option<Rate>,
    since: Time,
    /// The samples since the trial began, joined.
    after: Option<Sample>,
    /// Those samples since the trial began in which a queue stood, joined.
    busy: Option<Sample>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    Ours(Limit),
    /// The congestion did not respond to our load. This share of packets is lost whatever we send.
    NotOurs(f64),
}

/// How much larger a share of the load got through in the `sample` than in the `other`, in standard
/// deviations of the loss.
fn improvement(sample: &Sample, other: &Sample, detector: &Detector) -> f64 {
    let (loss, share) = ((sample.all + other.all).share(), |it: &Sample| detector.passed(it) / it.offered());
    // Besides the chance in the loss, each count may be out by a packet or so.
    let packet = 1.0 / sample.all.packets + 1.0 / other.all.packets;
    // The packets within twice the length of a burst share their fate, and count as one. But loss that came with a
    // rise of our load, and ends with it, is hardly a run of bursts.
    let is_usual = other.offered() < ALIKE * ALIKE * detector.carried;
    let burst = f64::from(is_usual)
        * 2.0
        * detector.watch.burst.as_secs()
        * (1.0 / sample.length.as_secs() + 1.0 / other.length.as_secs());
    (share(sample) - share(other)) / ((packet + burst) * (loss * (1.0 - loss) + packet)).sqrt()
}

impl Trial {
    pub fn new(now: Time, (sign, first): (Sign, Sample), detector: &Detector, before: Option<Limit>) -> Self {
        let (passed, queued) = (detector.passed(&first), detector.is_busy(&first));
        Self { sign, queued, first, passed, before, raised: None, since: now, after: None, busy: None }
    }

    /// Ends the step with the higher load, and begins the one with the lower.
    pub fn lower(&mut self, now: Time) {
        (self.raised, self.since, self.after) = (None, now, None);
    }

    /// Takes a sample at the higher load. If the loss seems to depend on the load, the lower load begins.
    fn observe_raised(&mut self, now: Time, sample: Sample, detector: &Detector) -> Option<Finding> {
        let after = Some(sample).filter(|it| it.began > self.since)?.add_to(&mut self.after);
        // A limit may hold for data alone, as for one DSCP. But if over half is lost so, the tunnel has failed.
        let is_spared =
            after.filler.lost == 0.0 && detector.is_losing(after.data) && self.first.data.share() < 0.5;
        if after.length < if is_spared { LONGEST } else { SHORTEST } {
            return None;
        }
        let usual = self.passed / self.first.offered();
        let (share, if_policed) = (detector.passed(&after) / after.offered(), self.passed / after.offered());
        if is_spared
            || detector.is_busy(&after)
            || after.filler.lost > 0.0 && SIGNIFICANT * (usual - share) > usual - if_policed
        {
            self.lower(now);
            return None;
        }
        Some(Finding::NotOurs(after.all.share().max((self.first.all + after.all).share())))
    }

    /// The lower load to send during the trial. `backoff` is the share that must be given up to empty the
    /// queue.
    pub fn pace(&self, backoff: f64) -> Rate {
        self.passed * (1.0 - (self.first.all.share() / LEAST_CUT).max(backoff).clamp(LEAST_CUT, MOST_BACKOFF))
    }

    /// Takes a sample, and returns the finding once the trial has one.
    pub fn observe(&mut self, now: Time, sample: Sample, detector: &Detector, line: Line) -> Option<Finding> {
        if self.raised.is_some() {
            return self.observe_raised(now, sample, detector);
        }
        // Samples in which the lower pace had yet to take effect are skipped. It is set only at the next tick.
        if sample.began <= self.since + TICK || sample.offered() > ROUGHLY * self.passed {
            return None;
        }
        if detector.is_busy(&sample) {
            sample.add_to(&mut self.busy);
        }

        let (first, after) = (self.first, sample.add_to(&mut self.after));
        let at_stake = detector.excess_loss(first.all) * after.all.packets / first.all.packets;
        let enough = self.sign != Sign::Losing || at_stake >= ENOUGH_PACKETS;
        if after.length < if enough { SHORTEST } else { LONGEST } {
            return None;
        }
        let busy = self.busy.filter(|busy| busy.length * 2 >= after.length);
        let ended = detector.excess_loss(after.all) <= at_stake.max(0.0) * LEAST_CUT;
        let queued = self.queued;
        let limit = match busy {
            // The queue was short and went at once, as one from a stall would have too. That is no reason to change
            // a known limit, or to set a new one under the line's rate.
            None if self.sign <= Sign::Growing => {
                Some(self.before.unwrap_or(Limit::exclusive(line.rate.max(self.passed))))
            }
            None if ended && (queued || improvement(&after, &first, detector) > SIGNIFICANT) => {
                Some(Limit::exclusive(self.passed))
            }
            // The queue went when we sent less, so it was ours, even if too few packets were lost to solve
            // for the rates.
            None if queued => self.solve(&after, detector, line).or(Some(Limit::shared(
                line.rate,
                first.offered(),
                self.passed,
            ))),
            _ => self.solve(&busy.unwrap_or(after), detector, line),
        };
        if limit.is_none() && after.length < LONGEST && improvement(&after, &first, detector) > 1.0 {
            // The lower load seems to have helped, and more packets may make that sure.
            return None;
        }
        Some(
            limit.map_or(
                Finding::NotOurs(after.all.share().max((first.all + after.all).share())),
                Finding::Ours,
            ),
        )
    }

    /// Solves for the limit from the first sample and from the one at the `low` load, assuming that the
    /// bottleneck was never idle in either. It is `None` if the lower load made no clear difference.
    fn solve(&self, low: &Sample, detector: &Detector, line: Line) -> Option<Limit> {
        let (high, passed) = (&self.first, detector.passed(low));
        // On a slow link a few packets either way are a large share, so they are allowed for.
        let as_much =
            passed * (1.0 + 2.0 / low.all.packets.min(high.all.packets)) > self.passed / ALIKE.sqrt();
        if as_much && passed > GAIN * low.offered() && detector.is_busy(low) {
            // As much got through as before, so nobody took up what we left and the bottleneck is ours alone.
            // A stall can only have lowered a measurement, so if the later one is clearly higher it wins.
            let rate = if passed > ALIKE * self.passed { passed } else { self.passed.midpoint(passed) };
            return Some(Limit::exclusive(rate));
        }
        let rate = (high.offered() - low.offered()) / (high.offered() / self.passed - low.offered() / passed);
        // More evidence is needed if there was no such limit before, and most if there was no queue either. Lossy
        // lines are far more common than other people's traffic in a queue that shows no delay.
        let least = if self.before.is_some_and(|before| self.queued || before.is_shared()) {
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

    /// Plays a sign at a load of 48 MB/s and a trial at 30 MB/s. `link` gives the loss and the queues that
    /// each load meets.
    fn finding(sign: Sign, line: Line, link: impl Fn(f64) -> (f64, [u64; 2])) -> Finding {
        let [first, second] = [(0, 48.0), (400, 30.0)]
            .map(|(began, load)| Sample::example(began, load, link(load).0, link(load).1));
        let mut trial = Trial::new(Time(300_000), (sign, first), &Detector::default(), None);
        assert_eq!(
            trial.observe(Time(0), first, &Detector::default(), line),
            None,
            "it was sent before the trial"
        );
        trial.observe(Time(0), second, &Detector::default(), line).unwrap()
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
