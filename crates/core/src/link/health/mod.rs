//! Judges a link's own loss, which would be there whatever we sent. What is learned here outlives the link's epochs.
//!
//! # The model A tunnel loses a share of its packets, which changes now and then in a step, and may depend on the
//! packet's *shape*: its size, and whether it is data. Losses come in *bursts*, whose mean length is measured
//! ([`LossBursts`]) and may be zero. Packets within a burst's length share their fate, so they count as one draw
//! ([`Evidence`]). Every judgement here is made on draws, and a silence is a failure only once it has outlasted a
//! burst by far.
//!
//! Between two hellos, the far end's counts give a [`Sample`] of three series: all packets, users' data, and
//! [`Padding`](crate::wire::Padding), which we shape like the data that is lost.
//!
//! - All packets have an [`Estimate`] of their loss, and so have data and padding together. The link's loss is the
//!   first, unless the second is surely higher. Above 1% the link is *lossy*.
//! - Each series is watched for a step up ([`Onset`]), which starts its estimate again. A step to 5% or more is a
//!   *failure*, and only that lets routes leave in spite of their holds.
//! - Padding and beats [probe](probing) a link for the faults that its traffic is too thin to show, or has left.
//! - A link that drops all packets above some size has a *hole*. The daemon finds that with packets of its
//!   own. The link then has a penalty for the hole, and is otherwise judged by the packets that fit.
//!
//! Invariants:
//! 1. A sample that our own load explains makes no link lossy, and cancels the suspicion that led up to it.
//!    Neither our load nor a host that sheds ever explains a lasting loss of over half.
//! 2. Neither time, nor hellos, nor a new epoch clear a link of a loss of data.

mod bursts;
mod darkness;
mod estimate;
mod evidence;
mod levels;
mod onset;
mod penalty;
mod probing;
mod ration;
mod shape;

pub use self::penalty::FAILED;
pub(crate) use self::penalty::{
    NEARLY_FAILED, of_bar as bar_penalty, of_hole as hole_penalty, of_loss as loss_penalty,
};

pub(crate) use self::levels::{TOLERATED, VERY_LOSSY};
pub(crate) use self::probing::Restraint;

use self::bursts::LossBursts;
use self::darkness::Darkness;
use self::estimate::Estimate;
use self::evidence::{Evidence, SURE};
use self::levels::FAILURE;
use self::onset::{Onset, Proof};
use self::probing::Probing;
use super::liveness::{HELLO_INTERVAL, TIMES_BURST};
use super::relapses::Fault;
use super::sample::{Diagnosis, Sample, Tally, USUAL_LENGTH};
use crate::{Span, Time};

/// Loss that comes back this soon after a link was cleared is taken to have come back with the traffic, which
/// may have waited a minute for its hold.
const RETURNS_WITHIN: Span = Span::secs(90);
/// Chance seldom takes a loss of over half under this share, and no load that needs no pace loses as much.
const ABOUT_HALF: f64 = 0.44;
/// Loss that began less than this long ago may yet turn out to be a burst, or our own load's doing.
const UNEXPLAINED_FOR: Span = Span::secs(4);
/// The loss that operators see is that of the last one to two periods of this length.
const RECENT: Span = Span::secs(8);

#[derive(Clone, Debug, Default)]
pub(crate) struct Health {
    /// All packets of the last whole period of [`RECENT`] and of the present one, but none from before a step
    /// down.
    recent: [Tally; 2],
    recent_since: Time,
    all: Onset,
    data: Onset,
    padding: Onset,
    pub bursts: LossBursts,
    of_all: Estimate,
    /// The loss of data, and of the padding that stands in for it.
    of_data: Estimate,
    /// The padding has lost far more than the data, which is a mix of sizes. So only padding is evidence of that loss.
    only_padding: bool,
    /// When the last spell of loss ended, or else began, if no padding has been lost since it began.
    unseen_at: Option<Time>,
    probing: Probing,
    /// The sum of the latest samples, while it is too short to judge by, and the diagnosis among them that says
    /// least for the loss being the path's own.
    gathered: Option<(Sample, Diagnosis)>,
    /// The largest packet that the link carries, if it has a hole.
    fits: Option<u16>,
    /// The heavy loss of all packets, or of data where most are data, whatever its diagnosis.
    dark: Darkness,
    /// The heavy loss of data that began in a sample which was diagnosed as unknown.
    dark_data: Darkness,
}

/// A step up of a link's loss.
#[derive(Clone, Copy, Debug)]
pub(super) struct LossStep {
    /// When the first sample began that showed it.
    pub since: Time,
    /// The fault that it amounts to. It is none if a loss that was there has merely grown.
    pub fault: Option<Fault>,
    /// The earliest that it can have begun, if it is a failure of a link that was surely better before.
    pub failed_at: Option<Time>,
}

/// The most that a series may lose without that being a step up from the announced `loss`.
fn allowed(loss: f64) -> f64 {
    TOLERATED.max(2.0 * loss).min(loss.midpoint(1.0))
}

impl Health {
    /// Takes a sample and its diagnosis. `is_varied` says that a pace or a trial decides the load, and queues of up to
    /// `noise` may be mere jitter.
    pub(super) fn observe(
        &mut self,
        now: Time,
        sample: Sample,
        diagnosis: Diagnosis,
        is_varied: bool,
        noise: Span,
    ) -> Option<LossStep> {
        if sample.filler.packets > 0.0 {
            return None;
        }
        // Short samples are joined, so that a number of samples also stands for a length of time.
        let join = |(sum, worst): (Sample, Diagnosis)| (sum.join(sample), worst.max(diagnosis));
        self.gathered = Some(self.gathered.map_or((sample, diagnosis), join));
        let (sum, diagnosis) = self.gathered.take_if(|(sum, _)| sum.length >= USUAL_LENGTH)?;
        self.ration_tests(now, &sum, noise);
        self.sample(now, &sum, diagnosis, is_varied)
    }

    fn sample(
        &mut self,
        now: Time,
        sample: &Sample,
        diagnosis: Diagnosis,
        is_varied: bool,
    ) -> Option<LossStep> {
        // On a link with a hole, lost data may just have been too large. So it is not counted as loss, and
        // only makes us send padding.
        let sample = &if self.fits.is_some() {
            Sample { all: sample.all - sample.data, data: Tally::default(), ..*sample }
        } else {
            *sample
        };
        self.probing.count(sample);
        let outlasted = self.outlasts_excuses(now, sample, diagnosis, is_varied);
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
        self.pursue(sample);
        let is_pending = diagnosis == Diagnosis::Pending && !sample.data.is_all_lost();
        // A trial changes the pace, and so the loss of a full tunnel, from one sample to the next.
        let is_tried = is_varied && is_pending && sample.all.lost > 0.0;
        self.bursts.sample((!is_tried).then_some(*sample));
        let findings = self.look_for_onsets(sample);
        if !is_tried {
            self.estimate(now, sample, is_pending);
        }
        if is_pending { None } else { self.step_up(now, findings) }
    }

    /// Feeds the sample to the three series. Returns for each the finding of a step up, if there is one.
    fn look_for_onsets(&mut self, sample: &Sample) -> [Option<Proof>; 3] {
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
        self.unseen_at =
            self.unseen_at.filter(|_| sample.padding.lost == 0.0).map(|at| if was_lossy { now } else { at });
    }

    /// Takes up the findings of the three series.
    fn step_up(&mut self, now: Time, findings: [Option<Proof>; 3]) -> Option<LossStep> {
        let worst = |a: &Proof, b: &Proof| a.seen.share().total_cmp(&b.seen.share());
        let finding = findings.into_iter().flatten().max_by(worst)?;
        let (burst, before, share) = (self.bursts.feared(), self.loss(), finding.seen.share());
        let since = [&self.all, &self.data, &self.padding].into_iter().filter_map(Onset::suspect_since).min();
        let has_eased = !self.is_lossy() || self.of_all.has_stepped_down || self.of_data.has_stepped_down;
        // Control packets that passed say nothing of how data would have fared.
        let known_until = if self.data.is_suspect() { self.data.sound_at() } else { now };
        if self.data.is_suspect() && share > 0.5 {
            self.probing.went_dark();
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
        let was_unseen = self.unseen_at.replace(now).is_some_and(|at| now - at < RETURNS_WITHIN);
        let fault = match self.loss() {
            loss if was_unseen => Fault::Unseen(loss),
            VERY_LOSSY.. => Fault::Outage,
            _ => Fault::Lapse,
        };
        Some(LossStep {
            since: since.unwrap_or(now),
            fault: has_eased.then_some(fault),
            failed_at: changed_at.map(|at| at.min(known_until)),
        })
    }

    /// Whether about half has been lost for longer than our load, or a host that sheds, can excuse. For the latter the
    /// data is counted by itself, as the hellos that pass would outnumber a thin flow.
    fn outlasts_excuses(
        &mut self,
        now: Time,
        sample: &Sample,
        diagnosis: Diagnosis,
        is_varied: bool,
    ) -> bool {
        let (data, is_unknown) = (sample.data + sample.padding, diagnosis == Diagnosis::Unknown);
        // Where most packets are data, it is judged alone. The hellos that pass would hide a loss of just over half.
        let most = if 2.0 * data.packets > sample.all.packets { data } else { sample.all };
        let is_dark = most.share() > 0.5;
        self.dark.add(is_dark, sample.began, most, ABOUT_HALF);
        let is_beyond_chance = || Evidence::new(most, sample.length).weight(0.5, Span::ZERO) > SURE / 4.0;
        if is_varied && !is_dark && is_beyond_chance() {
            // The tests of a limit can keep the loss near a half, but now and then take it clearly under.
            self.dark = Darkness::default();
        }
        self.dark_data.add(is_unknown && data.lost > 0.0, sample.began, data, 0.5);
        self.dark.has_lasted(now) || is_unknown && self.dark_data.has_lasted(now)
    }

    /// Takes up the [`Self::loss`] that the last run had found. Like any other, it must be made up for.
    pub fn resume(&mut self, loss: f64) {
        self.of_data =
            if (TOLERATED..=1.0).contains(&loss) { Estimate::of(loss) } else { Estimate::default() };
    }

    /// Takes the daemon's finding of the largest packet that the link carries, or `None` if it has no hole.
    pub fn set_fits(&mut self, fits: Option<u16>) {
        let found = std::mem::replace(&mut self.fits, fits).is_none() && fits.is_some();
        if found && fits.is_some_and(|fits| self.probing.blames_hole(fits)) {
            for series in [&mut self.all, &mut self.data, &mut self.padding] {
                series.forget_suspicion();
            }
            (self.of_all, self.of_data, self.unseen_at) = Default::default();
        }
    }

    pub fn fits(&self) -> Option<u16> {
        self.fits
    }

    /// Ends all suspicion. Returns the packets that it rested on, of all kinds and of data.
    fn forget_suspicion(&mut self) -> [Evidence; 2] {
        self.probing.forget_suspicion();
        self.padding.forget_suspicion();
        [&mut self.all, &mut self.data].map(Onset::forget_suspicion)
    }

    pub fn is_lossy(&self) -> bool {
        self.loss() > 0.0
    }

    /// Whether the link is likely to lose so much that traffic should not be brought to it.
    pub fn has_failed(&self) -> bool {
        self.is_lossy() && self.loss().max(self.of_all.mean.share()) >= FAILURE
    }

    /// The share that is lost of the packets that fare worst. It is zero while the link is sound, and ignores
    /// small changes.
    pub fn loss(&self) -> f64 {
        Some(self.priced_loss()).filter(|&loss| loss > TOLERATED).unwrap_or(0.0)
    }

    /// The same, however slight it is.
    pub fn priced_loss(&self) -> f64 {
        let is_data_worse = self.of_data.floor() > self.of_all.loss;
        if is_data_worse { &self.of_data } else { &self.of_all }.loss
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
}

#[cfg(test)]
mod tests;
