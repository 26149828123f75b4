//! Turns a link's samples into one [`Verdict`], which its cost and its room only read.
//!
//! A sample passes three judges in turn, and each tells the next only what it has found:
//!
//! 1. [`capacity`](super::capacity) asks whether our own load explains the sample's queue and loss. What it explains
//!    teaches the link's limit, from which the pace follows.
//! 2. [`health`](super::health) takes all other loss as the path's own.
//! 3. [`relapses`](super::relapses) remembers the faults, so that a link which keeps failing stays avoided between them.
//!
//! So no lost packet both lowers the capacity and raises the cost.

use super::capacity::{Circumstances, Fullness};
use super::epoch::Echoed;
use super::health;
use super::liveness::TICK;
use super::relapses::{Fault, Trust};
use super::sample::{Diagnosis, Sample};
use super::{Link, SHUNNED};
use crate::{Condition, Metric, Span, Time};

/// What is believed of a link at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Verdict {
    pub fullness: Fullness,
    /// The share of packets that the path loses whatever we send, however slight it is.
    loss: f64,
    /// The largest packet that the link carries, if it drops larger ones.
    fits: Option<u16>,
    trust: Trust,
    /// The link loses much, and other people's traffic has lately been found on it. A queue that stays full soon
    /// passes for distance, and its drops for the path's own, so only the end of the loss shows that this traffic has
    /// gone.
    pub is_flooded: bool,
}

impl Verdict {
    pub fn condition(&self) -> Condition {
        let is_barred = matches!(self.trust, Trust::Barred(_));
        if self.loss > health::TOLERATED || self.fits.is_some() || is_barred {
            Condition::Lossy
        } else {
            Condition::Sound
        }
    }

    /// What loss and holes add to the cost of a link with this `distance`.
    pub fn loss_price(&self, distance: Span) -> Metric {
        let price = health::loss_penalty(self.loss, distance);
        // A barred link may yet be sound, so it ranks before any that surely fails.
        let barred = match self.trust {
            Trust::Barred(loss) => health::bar_penalty(loss, distance),
            _ => Metric::ZERO,
        };
        price.max(barred) + health::hole_penalty(self.fits)
    }

    /// What its relapses add. The price keeps any way round that it prefers under twice as long, as Locality demands.
    pub fn relapse_price(&self, distance: Span) -> Metric {
        match self.trust {
            Trust::Shunned => SHUNNED,
            Trust::Priced => (distance * 3 / 4).into(),
            Trust::Full | Trust::Barred(_) => Metric::ZERO,
        }
    }
}

impl Link {
    pub(super) fn verdict(&self, now: Time) -> Verdict {
        Verdict {
            fullness: self.capacity.fullness(now),
            loss: self.health.priced_loss(),
            fits: self.health.fits(),
            trust: self.relapses.trust(now),
            is_flooded: self.health.has_failed() && self.capacity.was_shared_lately(),
        }
    }

    /// Judges the sample that an echo has completed. `overrun` says that the far host is dropping data unread.
    pub(super) fn judge(&mut self, now: Time, sample: Sample, echoed: Echoed, overrun: bool) {
        let has_hole = self.health.fits().is_some();
        let circumstances =
            Circumstances { rtt: echoed.rtt, overrun, has_hole, burst: self.health.bursts.allowances()[1] };
        // The outage that suspended the link says nothing of its capacity. It is loss like any other.
        let diagnosis = match () {
            () if Some(sample.began) >= echoed.outage => self.capacity.observe(now, sample, circumstances),
            () if overrun || self.capacity.may_be_full(now) => Diagnosis::Unknown,
            () => Diagnosis::Path,
        };
        let sample = self.capacity.without_trial_filler(sample);
        self.observed.lost += sample.data.lost as u64;
        // What a hole drops is no outage.
        self.relapses.observe(now, &sample, diagnosis <= Diagnosis::Pending && !has_hole);
        let step =
            self.health.observe(now, sample, diagnosis, self.capacity.is_varying_load(), echoed.jitter * 2);
        if let Some(step) = step {
            step.fault.into_iter().for_each(|fault| _ = self.relapses.note(step.since, now, fault));
            // On a link that is paced, the loss may be that of a load which no sender's test would have.
            self.drops_unseen |= matches!(step.fault, Some(Fault::Unseen(health::VERY_LOSSY..)))
                && !self.capacity.is_varying_load();
            // Loss that began with a rise of the load may be that load's doing, and is then no change of topology.
            self.failed_at = self.failed_at.max(step.failed_at.filter(|_| self.capacity.is_load_steady()));
        }
    }

    /// Judges a silence that the link has outlived. It is a stall unless heavy loss or our load explains it, or this
    /// host ran late and may have missed its end.
    pub(super) fn judge_silence(&mut self, now: Time, length: Span) {
        let is_filled = self.epoch.as_ref().is_some_and(|epoch| epoch.is_filled(now, &self.capacity));
        if !is_filled && self.health.feared_loss() < health::VERY_LOSSY && self.host.lateness < TICK {
            self.relapses.stalled(now, length);
        }
    }
}
