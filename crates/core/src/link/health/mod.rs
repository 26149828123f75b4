//! A link's own loss: that which would be there whatever we sent. It outlives epochs.
//!
//! The model. A tunnel drops each packet with a chance that depends on the packet's shape, which is its size and
//! whether it is data, and that changes now and then in a step. Between two hellos the far end's counts give a
//! [`Sample`] of three series: all packets, users' data, and [`Padding`](crate::wire::Padding) that we shaped like data.
//!
//! - A link is *sound* until one series shows lasting loss of over 1% ([`Onset`]). Lost data, however little, calls
//!   for a packet of padding of its size, and lost padding for more. So a hole is found that only a thin flow meets.
//! - It is then *lossy* until it has made up for its losses with packets like the lost ones ([`Recovery`]).
//! - A *hole* for large packets is found by the host, which probes for it. The link then has a penalty for that, and
//!   is otherwise judged by the packets that fit.
//!
//! Invariants:
//! 1. A sample that our own load explains makes no link lossy, and cancels the suspicion that led up to it. Load
//!    does not explain a lasting loss of over half.
//! 2. Neither time, nor hellos, nor a new epoch make a lossy link sound.
//! 3. Padding is sent only after data or padding was lost, on a lossy link, or once in an epoch, and never faster than [`BUDGET`].

mod estimate;
mod onset;
mod penalty;
mod recovery;

pub(crate) use self::penalty::{FAILED, of_hole as hole_penalty};

use self::onset::{Finding, Onset};
use self::recovery::Recovery;
use super::liveness::HELLO_INTERVAL;
use super::sample::{Sample, Tally, USUAL_LENGTH, Verdict};
use crate::{Metric, Span, Time};

/// Under this share a path still has room, and Locality applies.
const TOLERATED: f64 = 0.01;
/// A link that has just begun to lose the first share has failed, and the hold yields. So has one that loses the
/// second, whenever that began. Finding lesser loss that is old is no change of topology.
const FAILURE: f64 = 0.05;
/// A sample that loses this share hurries the next.
const ALARMING: f64 = 1.0 / 6.0;
/// This share makes a link a last resort.
const VERY_LOSSY: f64 = 0.25;
/// A link that has carried data is a last resort in a new epoch until its test has passed, or for this long.
const PROBATION: Span = Span::secs(3);
/// Each epoch has one test, with what every IPv6 path must carry.
const FIRST_SHAPE: usize = 1280;
/// Pacing ends the loss from an overload sooner than this, so heavy loss that lasts is not ours.
const PACED_WITHIN: Span = Span::secs(4);
/// The most padding, in bytes a second, and the least gap between two packets of it.
const BUDGET: u64 = 32_000;
const LEAST_GAP: Span = Span::millis(6);
/// Each tick, while loss is likely but not yet sure: 11 kB/s.
const MOST_BEATS: u8 = 5;
/// Between tests of a link that loses data and passes the padding. A thin flow must still be repaired in 10 s.
const BETWEEN_TESTS: Span = Span::secs(3);
/// Loss that comes back this soon came back with the traffic, which may have waited a minute for its hold.
const RELAPSE: Span = Span::secs(90);
/// How long padding is disbelieved after it has misled. This doubles with each relapse.
const FIRST_TERM: Span = Span::secs(30);
const MOST_DOUBLINGS: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Health {
    /// All packets of about the last ten seconds, for people to see.
    recent: Tally,
    all: Onset,
    data: Onset,
    padding: Onset,
    recovery: Option<Recovery>,
    /// The size of the data that was lost, as the meter counts it.
    shape: usize,
    /// Data has been lost since padding last left.
    untested: bool,
    /// The last sample lost so much that few hellos will be echoed, and there is no verdict yet.
    alarmed: bool,
    /// When padding last left, and the time that the budget needs to pay for it.
    padding_sent: (Time, Span),
    /// Samples that are yet too short to judge by, and the strongest of their verdicts.
    gathered: (Option<Sample>, Option<Verdict>),
    /// When the link was last cleared of loss that padding never showed, and how often in a row it has been.
    misled: Option<(Time, u32)>,
    /// The largest packet that the link carries, if it has a hole.
    fits: Option<u16>,
    owes_test: bool,
    probation_until: Time,
    /// Since when every sample has lost over half, whoever is to blame.
    dark_since: Option<Time>,
}

impl Health {
    /// If the link has just been found to have failed, and was surely better until then, gives the earliest time at which it did.
    pub fn observe(&mut self, now: Time, sample: Sample, verdict: Verdict) -> Option<Time> {
        if sample.padding.packets > sample.padding.lost {
            self.probation_until = Time(0);
        }
        if sample.filler.packets > 0.0 {
            return None;
        }
        // Hurried hellos are taken together, so that a number of samples is also a length of time.
        let (sum, verdict) =
            (sample.add_to(&mut self.gathered.0), self.gathered.1.map_or(verdict, |it| it.max(verdict)));
        self.gathered = if sum.length < USUAL_LENGTH { (Some(sum), Some(verdict)) } else { (None, None) };
        self.gathered.0.is_none().then(|| self.sample(now, &sum, verdict))?
    }

    fn sample(&mut self, now: Time, sample: &Sample, blame: Verdict) -> Option<Time> {
        // Data may be lost in the hole, so it can only call for padding.
        let sample = &if self.fits.is_some() {
            Sample { all: sample.all - sample.data, data: Tally::default(), ..*sample }
        } else {
            *sample
        };
        let dark = sample.all.share() > 0.5;
        self.dark_since = self.dark_since.or(Some(sample.began)).filter(|_| dark);
        let outlasted = self.dark_since.is_some_and(|since| now - since > PACED_WITHIN);
        let blame = if outlasted && blame != Verdict::Unknown { Verdict::Path } else { blame };
        // A full tunnel delivers something.
        if blame == Verdict::Unknown || blame == Verdict::Congestion && !sample.data.is_all_lost() {
            // Congestion cannot make a link that is dark look worse, so there it must not hide that padding passes again.
            if let Some(recovery) = self.recovery.as_mut().filter(|it| it.loss() > 0.5) {
                recovery.sample(now, &Sample { all: sample.padding, data: Tally::default(), ..*sample });
            }
            self.forget_suspicion();
            // What was lost before the overload was known was ours too.
            self.recent = Tally::default();
            return None;
        }
        self.recent = self.recent.scaled(0.98) + sample.all;
        self.alarmed = !self.is_lossy() && sample.all.lost > 2.0 && sample.all.share() > ALARMING;
        if let Some(size) = sample.lost_size {
            let pursuing = self.untested || self.padding.is_suspect() || self.is_lossy();
            self.shape = if pursuing { self.shape.max(size) } else { size };
            self.untested = true;
        }
        if let Some(recovery) = self.recovery.take_if(|recovery| recovery.sample(now, sample)) {
            let before = self.misled.map_or(0, |(_, times)| times + 1);
            self.misled = recovery.was_unwitnessed().then_some((now, before));
            self.forget_suspicion();
        }
        // Where few hellos get through, a sample counts as several, or heavy loss would pass for a burst.
        let parts = (sample.length.0 / (HELLO_INTERVAL.0 * 2)).clamp(1, 8);
        let part = |tally: Tally| tally.scaled(1.0 / parts as f64);
        let finding = (0..parts).find_map(|index| {
            let (began, all, data) =
                (sample.began + sample.length * index / parts, part(sample.all), part(sample.data));
            self.look_for_onset(&Sample { began, all, data, padding: part(sample.padding), ..*sample })
        })?;
        if blame == Verdict::Pending && !sample.data.is_all_lost() {
            return None;
        }
        // Control packets that passed say nothing of how data would have fared.
        let known_until = if self.data.is_suspect() { self.data.sound_at() } else { now };
        self.forget_suspicion();
        if !self.is_lossy() {
            self.misled.take_if(|(cleared, _)| now - *cleared > RELAPSE);
        }
        let term = self.misled.map_or(Span::ZERO, |(_, times)| FIRST_TERM * (1 << times.min(MOST_DOUBLINGS)));
        self.recovery = Some(Recovery::new(finding.seen, now + term));
        finding.changed_at.filter(|_| finding.seen.share() >= FAILURE).map(|at| at.min(known_until))
    }

    /// Anything may have happened to the tunnel while it was down, or before this node started.
    pub fn begin_epoch(&mut self, now: Time, has_carried_data: bool) {
        self.owes_test = true;
        if has_carried_data && !self.is_lossy() {
            self.probation_until = now + PROBATION;
            self.test_once(false);
        }
    }

    /// Makes the epoch's test, unless it has been made or data is making it.
    pub fn test_once(&mut self, sending: bool) {
        if std::mem::take(&mut self.owes_test) && !sending && !self.is_lossy() {
            (self.shape, self.untested, self.padding_sent.0) = (FIRST_SHAPE, true, Time(0));
        }
    }

    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.probation_until
    }

    /// Takes the host's word on the largest packet that the link carries.
    pub fn set_fits(&mut self, fits: Option<u16>) {
        let found = std::mem::replace(&mut self.fits, fits).is_none() && fits.is_some();
        if found && Some(self.shape) > fits.map(usize::from) {
            // The hole explains the loss. Whether smaller packets pass is tested next.
            self.forget_suspicion();
            (self.recovery, self.untested, self.padding_sent.0) = (None, true, Time(0));
        }
    }

    pub fn fits(&self) -> Option<u16> {
        self.fits
    }

    /// The worst of the series that show more loss than the cost allows for.
    fn look_for_onset(&mut self, sample: &Sample) -> Option<Finding> {
        let allowed = TOLERATED.max(2.0 * self.loss());
        // Padding on a lossy link is the recovery's evidence, and moves its estimate both ways.
        let padding = if self.is_lossy() { Tally::default() } else { sample.padding };
        // It is sent to find holes, and slight loss of it is not worth more.
        let by_padding = self.padding.sample(sample.began, padding, FAILURE);
        [(&mut self.all, sample.all), (&mut self.data, sample.data)]
            .into_iter()
            .filter_map(|(onset, tally)| onset.sample(sample.began, tally, allowed))
            .chain(by_padding)
            .max_by(|a, b| a.seen.share().total_cmp(&b.seen.share()))
    }

    fn forget_suspicion(&mut self) {
        [&mut self.all, &mut self.data, &mut self.padding].into_iter().for_each(Onset::forget_suspicion);
        (self.untested, self.alarmed) = (false, false);
    }

    /// When the next packet of padding should leave.
    pub fn padding_due(&self) -> Time {
        let gap = match &self.recovery {
            Some(recovery) => recovery.padding_gap(),
            None if self.padding.is_suspect() => Span::ZERO,
            // A sample may be spoilt, and its padding with it.
            None if self.is_on_probation(self.padding_sent.0) => HELLO_INTERVAL,
            None if self.untested => BETWEEN_TESTS,
            None => return Time::NEVER,
        };
        self.padding_sent.0 + gap.max(self.padding_sent.1)
    }

    /// The size that padding should have. Racing counts, or a faulty neighbour, may overstate it.
    pub fn shape(&self) -> usize {
        if self.recovery.as_ref().is_some_and(Recovery::has_proven_size) {
            return 0;
        }
        self.shape.min(self.fits.map_or(usize::MAX, usize::from))
    }

    pub fn padding_left(&mut self, now: Time, bytes: usize) {
        self.padding_sent = (now, LEAST_GAP.max(Span::secs(bytes as u64) / BUDGET));
        self.untested = false;
    }

    pub fn is_lossy(&self) -> bool {
        self.recovery.is_some()
    }

    /// Whether the link loses so much that traffic should not be brought to it.
    pub fn has_failed(&self) -> bool {
        self.loss() >= FAILURE
    }

    /// Whether hellos should be hurried, and answered at once.
    pub fn is_alarmed(&self) -> bool {
        self.alarmed
    }

    /// How many small packets to send in each tick without data, to tell how much the link loses.
    pub fn beats_wanted(&self) -> u8 {
        if !self.is_lossy() && self.all.is_likely(TOLERATED) {
            MOST_BEATS
        } else {
            (self.is_lossy() || self.all.is_suspect()).into()
        }
    }

    /// The share that is lost of the packets that fare worst. It is zero until that is sure, and has a dead band.
    pub fn loss(&self) -> f64 {
        self.recovery.as_ref().map_or(0.0, Recovery::loss)
    }

    /// The same with those that fall into a hole, or the share of all packets that was lately lost if that is more.
    pub fn measured_loss(&self) -> f64 {
        self.fits.map_or(self.loss().max(self.recent.share()), |_| 1.0)
    }

    /// The loss that a silence must not be taken for death at. It follows a rise before that is sure.
    pub fn feared_loss(&self) -> f64 {
        self.loss().max(self.all.suspected_share())
    }

    pub fn penalty(&self) -> Metric {
        penalty::of_loss(self.loss()) + penalty::of_hole(self.fits)
    }
}

#[cfg(test)]
mod tests;
