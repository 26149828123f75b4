//! Judges a link's own loss, which would be there whatever we sent. What is learned here outlives the link's epochs.
//!
//! # The model
//! A tunnel loses a share of its packets, which changes now and then in a step, and may depend on the packet's
//! *shape*: its size, and whether it is data. Losses come in *bursts*, whose mean length is measured ([`Bursts`]) and
//! may be zero. Packets within a burst's length share their fate, so they count as one trial ([`Evidence`]). Every
//! judgement here is made on trials, and a silence is a failure only once it has outlasted a burst by far.
//!
//! Between two hellos, the far end's counts give a [`Sample`] of three series: all packets, users' data, and
//! [`Padding`](crate::wire::Padding), which we shape like the data that is lost.
//!
//! - All packets have an [`Estimate`] of their loss, and so have data and padding together. The link's loss is the
//!   first, unless the second is surely higher. Above 1% the link is *lossy*.
//! - Each series is watched for a step up ([`Onset`]), which starts its estimate again. A step to 5% or more is a
//!   *failure*, and only that lets routes leave in spite of their holds.
//! - Any lost data makes us send a packet of padding, and lost padding makes us send more. So even a fault that
//!   only one thin flow meets is found. Padding and beats also measure a link that its traffic has left.
//! - A link whose fault only traffic meets is kept lossy for a term ([`Bar`]).
//! - A link that drops all packets above some size has a *hole*. The daemon finds that with packets of its
//!   own. The link then has a penalty for the hole, and is otherwise judged by the packets that fit.
//!
//! Invariants:
//! 1. A sample that our own load explains makes no link lossy, and cancels the suspicion that led up to it.
//!    Neither our load nor a host that sheds ever explains a lasting loss of over half.
//! 2. Neither time, nor hellos, nor a new epoch clear a link of a loss of data.
//! 3. Padding is sent only after data or padding was lost, on a lossy link, once in an epoch, after a
//!    failure near by, or now and then on an idle link of a node that has traffic, and never faster than its [`Ration`].

mod bar;
mod bursts;
mod darkness;
mod estimate;
mod evidence;
mod levels;
mod onset;
mod penalty;
mod ration;
mod shape;

pub use self::penalty::FAILED;
pub(crate) use self::penalty::{NEARLY_FAILED, of_hole as hole_penalty, of_loss as loss_penalty};

use self::bar::Bar;
use self::bursts::Bursts;
use self::darkness::Darkness;
use self::estimate::Estimate;
use self::evidence::{Evidence, SURE};
use self::levels::{ALARMING, FAILURE, TOLERATED, VERY_LOSSY};
use self::onset::{Finding, Onset};
use self::ration::Ration;
use self::shape::Shape;
use super::liveness::{HELLO_INTERVAL, TICK, TIMES_BURST};
use super::sample::{Diagnosis, Sample, Tally, USUAL_LENGTH};
use crate::{Metric, Span, Time};

/// A link that has carried data before is shunned in a new epoch until a packet of padding has passed, but
/// for no longer than this.
const PROBATION: Span = Span::secs(3);
/// The size of the padding that tests a link once in each epoch. It is the size that every IPv6 path must carry.
const FIRST_SHAPE: usize = 1280;
/// The size of the padding that tests an idle link. If it passes, larger packets can at least cross in pieces.
const IDLE_SHAPE: usize = 500;
/// The time between those tests. Routes that leave a fault which they find still do so as part of its repair.
const BETWEEN_IDLE_TESTS: Span = Span::secs(7);
/// Chance seldom takes a loss of over half under this share, and no load that needs no pace loses as much.
const ABOUT_HALF: f64 = 0.44;
/// The least time between two packets of padding, which bounds the number of small ones.
const LEAST_GAP: Span = Span::millis(6);
/// The time between packets of padding on a link that loses data but passes the padding. It is short enough
/// that a thin flow is still repaired within 10 s.
const BETWEEN_TESTS: Span = Span::secs(3);
/// So many packets of padding test a link whose traffic has left while it was losing over half. If that loss is the
/// tunnel's own, they all pass once in 250 times at most.
const RETESTS: f64 = 8.0;
/// The gap between packets of padding on a lossy link while none of them pass.
const LONGEST_GAP: Span = Span::secs(2);
/// Loss that began less than this long ago may yet turn out to be a burst, or our own load's doing.
const UNEXPLAINED_FOR: Span = Span::secs(4);
/// The loss that operators see is that of the last one to two periods of this length.
const RECENT: Span = Span::secs(8);
/// A link is tested for the failures of other tunnels at most this often.
const BETWEEN_SUSPICIONS: Span = Span::secs(4);

#[derive(Clone, Debug, Default)]
pub(crate) struct Health {
    pub is_paced: bool,
    /// Traffic or control packets fill the link. They measure it, and more tests would only overfill it.
    pub is_full: bool,
    /// No hello gets through, so nothing would show that the tests are what keeps them out.
    pub is_unechoed: bool,
    /// The longest queue that may be mere jitter.
    pub noise: Span,
    /// All packets of the last whole period of [`RECENT`] and of the present one, but none from before a step
    /// down.
    recent: [Tally; 2],
    recent_since: Time,
    all: Onset,
    data: Onset,
    padding: Onset,
    pub bursts: Bursts,
    of_all: Estimate,
    /// The loss of data, and of the padding that stands in for it.
    of_data: Estimate,
    /// The padding has lost far more than the data, which is a mix of sizes. So only padding is evidence of that loss.
    only_padding: bool,
    pub bar: Bar,
    shape: Shape,
    /// Data has been lost since padding last left.
    untested: bool,
    /// Over half of the data has been lost, and so many packets of data or padding have yet to pass to show that this is over.
    retests: f64,
    /// The last sample had no data.
    is_idle: bool,
    /// The last sample lost so much that few hellos will be echoed, but the link has not yet been found lossy.
    alarmed: bool,
    /// When padding last left.
    padding_sent: Time,
    /// The time that the ration needs to pay for that packet.
    padding_cost: Span,
    pub ration: Ration,
    /// The sum of the latest samples, while it is too short to judge by, and the diagnosis among them that says
    /// least for the loss being the path's own.
    gathered: Option<(Sample, Diagnosis)>,
    /// The largest packet that the link carries, if it has a hole.
    fits: Option<u16>,
    /// The padding that tests each new epoch has yet to be sent.
    owes_test: bool,
    probation_until: Time,
    /// The link has just lost over half of its data of this size, and the node's other links are yet to be told.
    dark_shape: Option<usize>,
    /// Until this time the link is not tested again for the failure of another tunnel.
    suspected_until: Time,
    /// The heavy loss of all packets, or of data where most are data, whatever its diagnosis.
    dark: Darkness,
    /// The heavy loss of data that began in a sample which was diagnosed as unknown.
    dark_data: Darkness,
}

/// The most that a series may lose without that being a step up from the announced `loss`.
fn allowed(loss: f64) -> f64 {
    TOLERATED.max(2.0 * loss).min(loss.midpoint(1.0))
}

impl Health {
    /// Takes a sample and its diagnosis. If that shows that the link has just failed, and it was surely
    /// better before, returns the earliest time at which the failure can have begun.
    pub fn observe(&mut self, now: Time, sample: Sample, diagnosis: Diagnosis) -> Option<Time> {
        if sample.padding.packets > sample.padding.lost {
            self.probation_until = Time(0);
        }
        if sample.filler.packets > 0.0 {
            return None;
        }
        // Short samples are joined, so that a number of samples also stands for a length of time.
        let join = |(sum, worst): (Sample, Diagnosis)| (sum.join(sample), worst.max(diagnosis));
        self.gathered = Some(self.gathered.map_or((sample, diagnosis), join));
        let (sum, diagnosis) = self.gathered.take_if(|(sum, _)| sum.length >= USUAL_LENGTH)?;
        let is_hurried =
            self.beats_are_hurried() || self.padding_gap().is_some_and(|gap| gap < HELLO_INTERVAL);
        self.ration.sample(now, &sum, is_hurried, self.noise);
        let began = self.sample(now, &sum, diagnosis);
        let is_rough = [&self.of_all, &self.of_data]
            .iter()
            .any(|it| it.is_rough(self.bursts.feared()) && !it.is_falling);
        self.ration.awaits_recovery = self.is_lossy() && !is_rough && !self.padding.is_suspect();
        began
    }

    fn sample(&mut self, now: Time, sample: &Sample, diagnosis: Diagnosis) -> Option<Time> {
        // On a link with a hole, lost data may just have been too large. So it is not counted as loss, and
        // only makes us send padding.
        let sample = &if self.fits.is_some() {
            Sample { all: sample.all - sample.data, data: Tally::default(), ..*sample }
        } else {
            *sample
        };
        let (data, is_heavy) =
            (sample.data + sample.padding, sample.data.lost > 1.0 && sample.data.share() > ABOUT_HALF);
        self.retests = match () {
            () if is_heavy => RETESTS,
            () if data.lost > 0.0 => self.retests,
            () => (self.retests - data.packets).max(0.0),
        };
        self.is_idle = sample.data.packets == 0.0;
        let outlasted = self.outlasts_excuses(now, sample, diagnosis);
        let diagnosis = if outlasted { Diagnosis::Path } else { diagnosis };
        // A full tunnel still delivers something, so congestion does not explain the loss of all data.
        if diagnosis == Diagnosis::Unknown || diagnosis == Diagnosis::Congestion && !sample.data.is_all_lost()
        {
            // A link that already loses over half cannot look worse for congestion. So its padding still
            // counts, or congestion would hide that the link has recovered.
            if self.loss() > 0.5 {
                self.estimate(now, &Sample { all: sample.padding, data: Tally::default(), ..*sample }, false);
            }
            // The recent loss before the overload was recognised was of our making too.
            let [all, data] = self.forget_suspicion();
            self.of_all.retract(all);
            self.of_data.retract(data);
            self.recent = Default::default();
            self.bursts.sample(None);
            return None;
        }
        if now - self.recent_since >= RECENT {
            (self.recent, self.recent_since) = ([self.recent[1], Tally::default()], now);
        }
        self.recent[1] = self.recent[1] + sample.all;
        self.alarmed = !self.is_lossy() && sample.all.lost > 2.0 && sample.all.share() > ALARMING;
        self.shape.hear_padding(sample.padding);
        if sample.lost_size.is_some() {
            let pursuing = self.untested || self.padding.is_suspect() || self.is_lossy();
            self.shape.data_was_lost(sample, pursuing);
            self.untested = true;
        }
        let is_pending = diagnosis == Diagnosis::Pending && !sample.data.is_all_lost();
        // A trial changes the pace, and so the loss of a full tunnel, from one sample to the next.
        let is_tried = self.is_paced && is_pending && sample.all.lost > 0.0;
        self.bursts.sample((!is_tried).then_some(*sample));
        let findings = self.look_for_onsets(sample);
        if !is_tried {
            self.estimate(now, sample, is_pending);
        }
        if is_pending { None } else { self.step_up(now, sample, findings) }
    }

    /// Feeds the sample to the three series. Returns for each the finding of a step up, if there is one.
    fn look_for_onsets(&mut self, sample: &Sample) -> [Option<Finding>; 3] {
        let burst = self.bursts.feared();
        // Padding is sent to find heavy loss of one shape. A slight loss of it is not worth sending more.
        let [all, data] = [&self.of_all, &self.of_data].map(|it| allowed(it.loss));
        let series = [
            (all, &mut self.all, sample.all),
            (data, &mut self.data, sample.data),
            (all.max(data).max(FAILURE), &mut self.padding, sample.padding),
        ];
        // Where few hellos get through, a sample counts as several, or heavy loss would pass for a single outage.
        let parts = (sample.length.0 / (HELLO_INTERVAL * 2).max(burst * TIMES_BURST).0).clamp(1, 8);
        series.map(|(allowed, onset, tally)| {
            let part = Evidence::new(tally, sample.length).scaled(1.0 / parts as f64);
            (0..parts).find_map(|index| {
                onset.sample(sample.began + sample.length * index / parts, part, allowed, burst)
            })
        })
    }

    /// Adds the sample to the estimates. `is_pending` says that a trial is about to explain its loss.
    fn estimate(&mut self, now: Time, sample: &Sample, is_pending: bool) {
        let (burst, was_lossy) = (self.bursts.feared(), self.is_lossy());
        let data = if self.only_padding { sample.padding } else { sample.padding + sample.data };
        let mut suspicions =
            [&self.all, &self.data, &self.padding].into_iter().filter_map(Onset::suspect_since);
        let is_explained = !is_pending && suspicions.all(|since| now - since >= UNEXPLAINED_FOR);
        for (estimate, tally) in [(&mut self.of_all, sample.all), (&mut self.of_data, data)] {
            estimate.add(Evidence::new(tally, sample.length), sample.length, burst);
            if is_explained || estimate.is_falling || estimate.loss >= VERY_LOSSY {
                estimate.revise(burst);
            }
        }
        if self.of_all.is_falling || self.of_data.is_falling {
            self.recent = Default::default();
        }
        self.only_padding &= self.of_data.loss > TOLERATED;
        self.bar.sample(now, sample);
        if was_lossy && !self.is_lossy() {
            self.bar.cleared(now);
        }
    }

    /// Takes up the findings of the three series. If they show a failure, returns when that can have begun.
    fn step_up(&mut self, now: Time, sample: &Sample, findings: [Option<Finding>; 3]) -> Option<Time> {
        let worst = |a: &Finding, b: &Finding| a.seen.share().total_cmp(&b.seen.share());
        let finding = findings.into_iter().flatten().max_by(worst)?;
        let (burst, before, share) = (self.bursts.feared(), self.loss(), finding.seen.share());
        // Control packets that passed say nothing of how data would have fared.
        let known_until = if self.data.is_suspect() { self.data.sound_at() } else { now };
        if self.data.is_suspect() && share > 0.5 {
            self.dark_shape = Some(self.shape.size());
        }
        // Padding may be the first to show the loss, but has too short a past to show that it is new.
        let changed_at = finding.changed_at.or(self.data.went_dark_at(burst)).filter(|_| share >= FAILURE);
        let [_, by_data, by_padding] = findings.map(|it| it.is_some());
        self.only_padding |= by_padding && !by_data;
        // The same packets are in several series, so each that is suspect shares the finding until it shows otherwise.
        let suspects = [self.all.is_suspect(), self.data.is_suspect() || by_padding];
        for (estimate, is_suspect) in [&mut self.of_all, &mut self.of_data].into_iter().zip(suspects) {
            if is_suspect && share > allowed(estimate.loss) {
                estimate.step_up(finding.seen, changed_at.is_some(), burst);
            }
        }
        self.forget_suspicion();
        if share <= allowed(before) {
            return None;
        }
        self.bar.loss_rose(now, self.loss(), before);
        let began = changed_at?;
        self.bar.suspect_load(now, sample);
        Some(began.min(known_until))
    }

    /// Whether about half has been lost for longer than our load, or a host that sheds, can excuse. For the latter the
    /// data is counted by itself, as the hellos that pass would outnumber a thin flow.
    fn outlasts_excuses(&mut self, now: Time, sample: &Sample, diagnosis: Diagnosis) -> bool {
        let (data, is_unknown) = (sample.data + sample.padding, diagnosis == Diagnosis::Unknown);
        // Where most packets are data, it is judged alone. The hellos that pass would hide a loss of just over half.
        let most = if 2.0 * data.packets > sample.all.packets { data } else { sample.all };
        let is_dark = most.share() > 0.5;
        self.dark.add(is_dark, sample.began, most, ABOUT_HALF);
        let is_beyond_chance = || Evidence::new(most, sample.length).weight(0.5, Span::ZERO) > SURE / 4.0;
        if self.is_paced && !is_dark && is_beyond_chance() {
            // The tests of a limit can keep the loss near a half, but now and then take it clearly under.
            self.dark = Darkness::default();
        }
        self.dark_data.add(is_unknown && data.lost > 0.0, sample.began, data, 0.5);
        self.dark.has_lasted(now) || is_unknown && self.dark_data.has_lasted(now)
    }

    /// Calls for a test of the link. Anything may have happened to the tunnel while it was down, or before
    /// this node started.
    pub fn begin_epoch(&mut self, now: Time, has_carried_data: bool) {
        self.owes_test = true;
        if has_carried_data && !self.is_lossy() {
            self.probation_until = now + PROBATION;
            self.test_once(false);
        }
    }

    /// Takes up the [`Self::loss`] that the last run had found. Like any other, it must be made up for.
    pub fn resume(&mut self, loss: f64) {
        self.of_data =
            if (TOLERATED..=1.0).contains(&loss) { Estimate::of(loss) } else { Estimate::default() };
    }

    /// Makes the padding that tests this epoch due, unless that has been done. If the link is `sending` data,
    /// the data is the test.
    pub fn test_once(&mut self, sending: bool) {
        if std::mem::take(&mut self.owes_test) && !sending && !self.is_lossy() {
            (self.shape, self.untested, self.padding_sent) = (Shape::of(FIRST_SHAPE), true, Time(0));
        }
    }

    /// Makes one packet of padding due on a link that has no data, if it has had no test for some seconds. A fault that
    /// only data meets is then known before a repair or a gain sends traffic there.
    pub fn test_idle(&mut self, now: Time) {
        if now - self.padding_sent >= BETWEEN_IDLE_TESTS && self.padding_gap().is_none() {
            (self.shape, self.untested) = (Shape::of(IDLE_SHAPE), true);
        }
    }

    pub fn take_dark_shape(&mut self) -> Option<usize> {
        self.dark_shape.take()
    }

    /// Makes one packet of padding due, and returns whether it did. Tunnels often fail together, behind one
    /// provider. If only traffic tested them, a flow would find them one after another.
    pub fn test_beside_failure(&mut self, now: Time, shape: Option<usize>) -> bool {
        let tests = now >= self.suspected_until && !self.is_lossy() && !self.padding.is_suspect();
        if tests {
            (self.shape, self.untested, self.padding_sent) =
                (Shape::of(shape.unwrap_or(FIRST_SHAPE)), true, Time(0));
            self.suspected_until = now + BETWEEN_SUSPICIONS;
        }
        tests
    }

    /// Whether the link's packets as a whole have surely begun to fare better, or lose little.
    pub fn is_recovering(&self) -> bool {
        self.of_all.is_falling || self.of_all.loss <= TOLERATED
    }

    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.probation_until
    }

    /// Takes the daemon's finding of the largest packet that the link carries, or `None` if it has no hole.
    pub fn set_fits(&mut self, fits: Option<u16>) {
        let found = std::mem::replace(&mut self.fits, fits).is_none() && fits.is_some();
        if found && Some(self.shape.size()) > fits.map(usize::from) {
            // The hole explains the loss. Whether smaller packets pass is tested next.
            self.forget_suspicion();
            (self.of_all, self.of_data, self.bar) = Default::default();
            (self.untested, self.padding_sent) = (true, Time(0));
        }
    }

    pub fn fits(&self) -> Option<u16> {
        self.fits
    }

    /// Ends all suspicion. Returns the packets that it rested on, of all kinds and of data.
    fn forget_suspicion(&mut self) -> [Evidence; 2] {
        (self.untested, self.alarmed) = (false, false);
        self.padding.forget_suspicion();
        [&mut self.all, &mut self.data].map(Onset::forget_suspicion)
    }

    /// When the next packet of padding should leave.
    pub fn padding_due(&self) -> Time {
        let least = if self.is_unechoed { LONGEST_GAP } else { Span::ZERO }.max(self.padding_cost);
        self.padding_gap().map_or(Time::NEVER, |gap| self.padding_sent + gap.max(least))
    }

    /// The time that is wanted between two packets of padding, if any are wanted.
    fn padding_gap(&self) -> Option<Span> {
        Some(match () {
            () if self.padding.is_suspect() => Span::ZERO,
            () if self.is_lossy() && self.is_full => LONGEST_GAP,
            () if self.of_data.is_in_doubt(self.bursts.feared()) => Span::ZERO,
            // Padding speeds up as it passes, so a tunnel that stays broken is sent next to nothing. Beats cost
            // less, and as long as they are lost too they are measure enough.
            () if self.of_data.loss > TOLERATED.max(2.0 * self.of_all.loss) => {
                LONGEST_GAP / (1 + self.of_data.better.tally.packets as u64).saturating_pow(2)
            }
            () if self.is_lossy() => LONGEST_GAP,
            // The test is repeated during probation, because the sample that had its padding may have been discarded.
            () if self.is_on_probation(self.padding_sent) => HELLO_INTERVAL,
            // An overload may have excused that loss, and the traffic would come back to find out that it was the tunnel's.
            () if self.is_idle && self.retests > 0.0 => HELLO_INTERVAL,
            () if self.untested => BETWEEN_TESTS,
            () => return None,
        })
    }

    /// The size that padding should have, where zero means the smallest. It may be too large, because of
    /// racing counts or a faulty neighbour, so the caller must bound it.
    pub fn shape(&self) -> usize {
        if self.of_data.has_proven_size() {
            return 0;
        }
        self.shape.size().min(self.fits.map_or(usize::MAX, usize::from))
    }

    /// Notes padding of so many `bytes`, which count as `weight` on a tunnel that is too slow for its messages.
    pub fn padding_left(&mut self, now: Time, bytes: usize, weight: usize) {
        (self.padding_sent, self.padding_cost) = (now, LEAST_GAP.max(self.ration.time_for(bytes, weight)));
        (self.untested, self.ration.padding_bytes) = (false, bytes);
    }

    pub fn is_lossy(&self) -> bool {
        self.loss() > 0.0
    }

    /// Whether the link is lossy, and not in bursts.
    pub fn loses_steadily(&self) -> bool {
        self.is_lossy() && self.bursts.seen() < TICK / 2
    }

    /// Whether the link is likely to lose so much that traffic should not be brought to it.
    pub fn has_failed(&self) -> bool {
        self.is_lossy() && self.loss().max(self.of_all.mean.share()) >= FAILURE
    }

    /// Whether hellos should be hurried, and answered at once.
    pub fn is_alarmed(&self) -> bool {
        self.alarmed
    }

    /// How many small packets to send in each tick that has no data, to measure how much the link loses.
    pub fn beats_wanted(&self) -> u8 {
        if self.beats_are_hurried() && !self.is_unechoed {
            self.ration.beats()
        } else {
            (self.is_lossy() || self.all.is_suspect()).into()
        }
    }

    fn beats_are_hurried(&self) -> bool {
        let (burst, is_lossy) = (self.bursts.feared(), self.is_lossy());
        let is_open = self.of_all.is_in_doubt(burst) || !is_lossy && self.all.is_likely(TOLERATED, burst);
        // More packets in a tick say no more of a link whose bursts are longer than that.
        is_open && !(is_lossy && self.is_full) && self.bursts.seen() < TICK / 2
    }

    /// The share that is lost of the packets that fare worst. It is zero while the link is sound, and ignores
    /// small changes.
    pub fn loss(&self) -> f64 {
        Some(self.priced_loss()).filter(|&loss| loss > TOLERATED).unwrap_or(0.0)
    }

    /// The same, however slight it is.
    fn priced_loss(&self) -> f64 {
        let is_data_worse = self.of_data.floor() > self.of_all.loss;
        if is_data_worse { &self.of_data } else { &self.of_all }.loss.max(self.bar.loss())
    }

    /// The loss to show to operators: [`Self::loss`], or the share of all packets that was lately lost if
    /// that is more. With a hole it is 1, since all large packets are lost.
    pub fn measured_loss(&self) -> f64 {
        self.fits.map_or(self.loss().max((self.recent[0] + self.recent[1]).share()), |_| 1.0)
    }

    /// The loss to allow for before a silence is taken for a dead link. Unlike [`Self::loss`], it rises
    /// before the loss is sure.
    pub fn feared_loss(&self) -> f64 {
        self.loss().max(self.all.suspected_share())
    }

    /// What loss and holes add to the cost of a link with this `distance`.
    pub fn penalty(&self, distance: Span) -> Metric {
        let of_bar = penalty::of_bar(self.bar.barred_for(), distance);
        penalty::of_loss(self.priced_loss(), distance).max(of_bar) + penalty::of_hole(self.fits)
    }
}

#[cfg(test)]
mod tests;
