//! Judges a link's own loss, which would be there whatever we sent. What is learned here outlives the link's epochs.
//!
//! The model is that a tunnel drops each packet with a chance that depends on the packet's *shape*: its size,
//! and whether it is data. That chance changes now and then in a step. Between two hellos, the far end's
//! counts give a [`Sample`] of three series: all packets, users' data, and [`Padding`](crate::wire::Padding),
//! which we shape like data.
//!
//! - A link is *sound* until one series shows lasting loss of over 1% ([`Onset`]). Any lost data makes us
//!   send a packet of padding of the same size, and lost padding makes us send more. So even a fault that
//!   only one thin flow meets is found.
//! - It is then *lossy* until it has made up for its losses with packets like the lost ones ([`Recovery`]).
//! - A link that drops all packets above some size has a *hole*. The daemon finds that with packets of its
//!   own. The link then has a penalty for the hole, and is otherwise judged by the packets that fit.
//!
//! Invariants:
//! 1. A sample that our own load explains makes no link lossy, and cancels the suspicion that led up to it.
//!    Neither our load nor a host that sheds ever explains a lasting loss of over half.
//! 2. Neither time, nor hellos, nor a new epoch make a lossy link sound.
//! 3. Padding is sent only after data or padding was lost, on a lossy link, once in an epoch, or after a
//!    failure near by, and never faster than [`BUDGET`].

mod bursts;
mod darkness;
mod estimate;
mod onset;
mod penalty;
mod recovery;
mod shape;

pub use self::penalty::FAILED;
pub(crate) use self::penalty::{NEARLY_FAILED, of_hole as hole_penalty};

use self::bursts::Bursts;
use self::darkness::Darkness;
use self::onset::{Finding, Onset};
use self::recovery::Recovery;
use self::shape::Shape;
use super::liveness::HELLO_INTERVAL;
use super::sample::{Diagnosis, Sample, Tally, USUAL_LENGTH};
use crate::{Metric, Span, Time};

/// A link may lose up to this share and be sound. The promise of Locality draws the same line for a path with room.
const TOLERATED: f64 = 0.01;
/// A link that has just begun to lose this share has failed. That is a change of topology, so routes may
/// leave it in spite of their holds. Finding loss that may always have been there is no such change.
const FAILURE: f64 = 0.05;
/// A sample that loses more than this share makes hellos leave sooner, so that the next sample comes sooner.
const ALARMING: f64 = 1.0 / 6.0;
/// A link that loses this share is a last resort.
const VERY_LOSSY: f64 = 0.25;
/// A link that has carried data before is shunned in a new epoch until a packet of padding has passed, but
/// for no longer than this.
const PROBATION: Span = Span::secs(3);
/// The size of the padding that tests a link once in each epoch. It is the size that every IPv6 path must carry.
const FIRST_SHAPE: usize = 1280;
/// Chance seldom takes a loss of over half under this share, and no load that needs no pace loses as much.
const ABOUT_HALF: f64 = 0.44;
/// The most padding that one link is sent, in bytes a second.
const BUDGET: u64 = 32_000;
/// The least time between two packets of padding, which bounds the number of small ones.
const LEAST_GAP: Span = Span::millis(6);
/// The number of small packets sent in each tick while loss is likely but not yet sure. They come to 11 kB/s.
const MOST_BEATS: u8 = 5;
/// The time between packets of padding on a link that loses data but passes the padding. It is short enough
/// that a thin flow is still repaired within 10 s.
const BETWEEN_TESTS: Span = Span::secs(3);
/// Loss that comes back this soon after a link was cleared is taken to have come back with the traffic, which
/// may have waited a minute for its hold.
const RELAPSE: Span = Span::secs(90);
/// How long padding that passes is disbelieved, once it has cleared a link that then lost data again. The
/// term doubles with each relapse.
const FIRST_TERM: Span = Span::secs(30);
/// The loss that operators see is that of the last one to two periods of this length.
const RECENT: Span = Span::secs(8);
/// A link is tested for the failures of other tunnels at most this often.
const BETWEEN_SUSPICIONS: Span = Span::secs(4);
/// The loss that the last run had found weighs as much as a series with this many losses.
const RESUMED_LOSSES: f64 = 8.0;
/// The term stops doubling at 8 minutes.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Health {
    pub is_paced: bool,
    /// All packets of the last whole period of [`RECENT`] and of the present one. They are only shown to
    /// operators.
    recent: [Tally; 2],
    recent_since: Time,
    all: Onset,
    data: Onset,
    padding: Onset,
    bursts: Bursts,
    blames_load: bool,
    recovery: Option<Recovery>,
    shape: Shape,
    /// Data has been lost since padding last left.
    untested: bool,
    /// The last sample lost so much that few hellos will be echoed, but the link has not yet been found lossy.
    alarmed: bool,
    /// When padding last left.
    padding_sent: Time,
    /// The time that [`BUDGET`] needs to pay for that packet.
    padding_cost: Span,
    /// The sum of the latest samples, while it is too short to judge by.
    gathered: Option<Sample>,
    /// The diagnosis among those samples that says least for the loss being the path's own.
    gathered_diagnosis: Option<Diagnosis>,
    /// Set if the link was last cleared of loss that its padding never showed. It has the time of that, and
    /// how many times in a row it had happened before.
    misled: Option<(Time, u32)>,
    /// The largest packet that the link carries, if it has a hole.
    fits: Option<u16>,
    /// The padding that tests each new epoch has yet to be sent.
    owes_test: bool,
    probation_until: Time,
    /// The link has just lost over half of its data of this size, and the node's other links are yet to be told.
    dark_shape: Option<usize>,
    /// Until this time the link is not tested again for the failure of another tunnel.
    suspected_until: Time,
    /// The heavy loss of all packets, whatever its diagnosis.
    dark: Darkness,
    /// The heavy loss of data that began in a sample which was diagnosed as unknown.
    dark_data: Darkness,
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
        let (sum, diagnosis) = (
            sample.add_to(&mut self.gathered),
            self.gathered_diagnosis.map_or(diagnosis, |it| it.max(diagnosis)),
        );
        (self.gathered, self.gathered_diagnosis) =
            if sum.length < USUAL_LENGTH { (Some(sum), Some(diagnosis)) } else { (None, None) };
        self.gathered.is_none().then(|| self.sample(now, &sum, diagnosis))?
    }

    fn sample(&mut self, now: Time, sample: &Sample, diagnosis: Diagnosis) -> Option<Time> {
        // On a link with a hole, lost data may just have been too large. So it is not counted as loss, and
        // only makes us send padding.
        let sample = &if self.fits.is_some() {
            Sample { all: sample.all - sample.data, data: Tally::default(), ..*sample }
        } else {
            *sample
        };
        let outlasted = self.outlasts_excuses(now, sample, diagnosis);
        let diagnosis = if outlasted { Diagnosis::Path } else { diagnosis };
        // A full tunnel still delivers something, so congestion does not explain the loss of all data.
        if diagnosis == Diagnosis::Unknown || diagnosis == Diagnosis::Congestion && !sample.data.is_all_lost()
        {
            // A link that already loses over half cannot look worse for congestion. So its padding still
            // counts, or congestion would hide that the link has recovered.
            if let Some(recovery) = self.recovery.as_mut().filter(|it| it.loss() > 0.5) {
                recovery.sample(now, &Sample { all: sample.padding, data: Tally::default(), ..*sample });
            }
            self.forget_suspicion();
            // The recent loss before the overload was recognised was of our making too.
            self.recent = Default::default();
            self.bursts.forget_since(sample.began);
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
        self.blames_load = self.recovery.as_ref().map_or(self.blames_load, Recovery::blames_load);
        if let Some(recovery) = self.recovery.take_if(|recovery| recovery.sample(now, sample)) {
            let before = self.misled.map_or(0, |(_, times)| times + 1);
            self.misled = recovery.padding_always_passed().then_some((now, before));
            self.forget_suspicion();
        }
        self.bursts.sample(sample, self.allowed());
        // Where few hellos get through, a sample counts as several, or heavy loss would pass for a burst.
        let parts = (sample.length.0 / (HELLO_INTERVAL.0 * 2)).clamp(1, 8);
        let part = |tally: Tally| tally.scaled(1.0 / parts as f64);
        let finding = (0..parts).find_map(|index| {
            let (began, all, data) =
                (sample.began + sample.length * index / parts, part(sample.all), part(sample.data));
            self.look_for_onset(&Sample { began, all, data, padding: part(sample.padding), ..*sample })
        })?;
        if diagnosis == Diagnosis::Pending && !sample.data.is_all_lost() {
            return None;
        }
        // Control packets that passed say nothing of how data would have fared.
        let known_until = if self.data.is_suspect() { self.data.sound_at() } else { now };
        if self.data.is_suspect() && finding.seen.share() > 0.5 {
            self.dark_shape = Some(self.shape.size());
        }
        // Padding may be the first to show the loss, but has too short a past to show that it is new.
        let changed_at = finding.changed_at.or(self.data.went_dark_at());
        self.forget_suspicion();
        if !self.is_lossy() {
            self.misled.take_if(|(cleared, _)| now - *cleared > RELAPSE);
        }
        let term = self.misled.map_or(Span::ZERO, |(_, times)| FIRST_TERM * (1 << times.min(MOST_DOUBLINGS)));
        self.recovery = Some(Recovery::new(finding.seen, now + term));
        let share = finding.seen.share();
        let began = changed_at.filter(|&at| share >= FAILURE && !self.bursts.came_before(at, share))?;
        self.bursts.forget_since(began);
        self.recovery.iter_mut().for_each(|recovery| recovery.suspect_load(now, sample));
        Some(began.min(known_until))
    }

    /// Whether about half has been lost for longer than our load, or a host that sheds, can excuse. For the latter the
    /// data is counted by itself, as the hellos that pass would outnumber a thin flow.
    fn outlasts_excuses(&mut self, now: Time, sample: &Sample, diagnosis: Diagnosis) -> bool {
        let (data, is_unknown) = (sample.data + sample.padding, diagnosis == Diagnosis::Unknown);
        let is_dark = sample.all.share() > 0.5;
        self.dark.add(is_dark, sample.began, sample.all, ABOUT_HALF);
        if self.is_paced && !is_dark {
            // The tests of a limit can keep the loss near a half, but not over it all the time.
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
        let seen = Tally { packets: RESUMED_LOSSES / loss, lost: RESUMED_LOSSES };
        self.recovery = (TOLERATED..=1.0).contains(&loss).then(|| Recovery::new(seen, Time(0)));
    }

    /// Makes the padding that tests this epoch due, unless that has been done. If the link is `sending` data,
    /// the data is the test.
    pub fn test_once(&mut self, sending: bool) {
        if std::mem::take(&mut self.owes_test) && !sending && !self.is_lossy() {
            (self.shape, self.untested, self.padding_sent) = (Shape::of(FIRST_SHAPE), true, Time(0));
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

    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.probation_until
    }

    /// Takes the daemon's finding of the largest packet that the link carries, or `None` if it has no hole.
    pub fn set_fits(&mut self, fits: Option<u16>) {
        let found = std::mem::replace(&mut self.fits, fits).is_none() && fits.is_some();
        if found && Some(self.shape.size()) > fits.map(usize::from) {
            // The hole explains the loss. Whether smaller packets pass is tested next.
            self.forget_suspicion();
            (self.recovery, self.untested, self.padding_sent) = (None, true, Time(0));
        }
    }

    pub fn fits(&self) -> Option<u16> {
        self.fits
    }

    /// The most loss that the link's cost already allows for.
    fn allowed(&self) -> f64 {
        TOLERATED.max(2.0 * self.loss())
    }

    /// Takes the share that a trial has shown to be lost whatever we send. If that is most of the link's loss,
    /// our load is not suspected of it.
    pub fn hear_own_loss(&mut self, share: f64) {
        self.recovery.iter_mut().filter(|it| 2.0 * share > it.loss()).for_each(Recovery::acquit_load);
    }

    /// Whether the link's last failure ended as soon as its traffic had left.
    pub fn blames_load(&self) -> bool {
        self.blames_load
    }

    /// Whether the link has lately lost packets in several bursts.
    pub fn is_bursty(&self, now: Time) -> bool {
        self.bursts.came_before(now, 0.0)
    }

    /// Feeds the sample to the three series. Returns the worst finding of more loss than the link's cost
    /// already allows for.
    fn look_for_onset(&mut self, sample: &Sample) -> Option<Finding> {
        let allowed = self.allowed();
        // On a lossy link, padding is left to the recovery, whose estimate it can move both ways.
        let padding = if self.is_lossy() { Tally::default() } else { sample.padding };
        // Padding is sent to find heavy loss of one shape. A slight loss of it is not worth sending more.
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
            // The test is repeated during probation, because the sample that had its padding may have been discarded.
            None if self.is_on_probation(self.padding_sent) => HELLO_INTERVAL,
            None if self.untested => BETWEEN_TESTS,
            None => return Time::NEVER,
        };
        self.padding_sent + gap.max(self.padding_cost)
    }

    /// The size that padding should have, where zero means the smallest. It may be too large, because of
    /// racing counts or a faulty neighbour, so the caller must bound it.
    pub fn shape(&self) -> usize {
        if self.recovery.as_ref().is_some_and(Recovery::has_proven_size) {
            return 0;
        }
        self.shape.size().min(self.fits.map_or(usize::MAX, usize::from))
    }

    pub fn padding_left(&mut self, now: Time, bytes: usize) {
        (self.padding_sent, self.padding_cost) = (now, LEAST_GAP.max(Span::secs(bytes as u64) / BUDGET));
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

    /// How many small packets to send in each tick that has no data, to measure how much the link loses.
    pub fn beats_wanted(&self) -> u8 {
        if !self.is_lossy() && self.all.is_likely(TOLERATED) {
            MOST_BEATS
        } else {
            (self.is_lossy() || self.all.is_suspect()).into()
        }
    }

    /// The share that is lost of the packets that fare worst. It is zero while the link is sound, and ignores
    /// small changes.
    pub fn loss(&self) -> f64 {
        self.recovery.as_ref().map_or(0.0, Recovery::loss)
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

    pub fn penalty(&self) -> Metric {
        penalty::of_loss(self.loss()) + penalty::of_hole(self.fits)
    }
}

#[cfg(test)]
mod tests;
