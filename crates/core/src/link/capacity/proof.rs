//! A *proof* plays granted room as filler, before the traffic moves there.
//!
//! A train passes a shaper on its tokens, and sees nothing of the room that other senders are granting on the same line.
//! A load of the move's own size meets both. It stops as soon as the link falls behind, and is then tried again a little
//! under the rate that got through.
//!
//! If that lower load passes, the bottleneck is the link's own. If it fails too, other traffic shares the bottleneck. That
//! may be the very traffic which is to move, as where both of its paths end in one downlink, and the proof has then counted
//! it twice. So such a failure is void, unless real traffic has lately overflowed the link.

use super::Capacity;
use super::bottleneck::{KEPT_FOR, RAREST_TEST, Source};
use super::detector::{BRIEF, BUSY, NOTABLE_QUEUE};
use super::estimate::{ALIKE, GAIN, LIGHT, ROUGHLY};
use super::filler::MOST_FILLER;
use crate::link::sample::{FILLER_BYTES, Sample};
use crate::{Rate, Span, Time, Usage};

/// A load is proved once it has passed for this long. As it is [`ROUGHLY`] times the grant, a bucket of half this time
/// hides no overload of an idle link.
const PROVED_IN: Span = Span::millis(500);
/// On an idle link, where an overflow harms no traffic, the same bytes are sent up to this many times as fast. Traffic may be
/// lost while it waits.
const HASTE_IF_IDLE: f64 = 2.0;
/// A proof ends after this long beyond a round trip. An ingress waits 3 s for its claim, which may also have waited for
/// a train.
const LONGEST: Span = Span::millis(1500);
/// A proof that has passed stands for this long, so that a claim which is renewed need not wait again.
const STANDS_FOR: Span = Span::secs(3);

#[derive(Clone, Copy, Debug)]
struct Run {
    /// The link's load once all that is granted has come.
    expected: Rate,
    /// The load that filler makes up.
    level: Rate,
    until: Time,
    /// Samples that began before this time did not have the present level.
    since: Time,
    /// For how much longer that level must pass.
    to_pass: Span,
    /// Whether the last sample had a queue or loss, and the samples after the first in which that has gone on.
    trouble: Option<Option<Sample>>,
    /// What got through when the link first fell behind, and how often it has.
    failed: Option<(Rate, u8)>,
    /// No filler leaves until the queue of the last failure has gone.
    is_draining: bool,
}

/// A link's proof, if one is under way, and what earlier ones and real traffic have shown.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Proofs {
    run: Option<Run>,
    /// A load that needs no further proof until some time.
    proved: (Rate, Time),
    /// What a failed proof has left grants to fill, until some time.
    ceiling: (Rate, Time),
    /// Real traffic has run into a limit lately enough, until this time, that a failure is believed.
    overflowed_until: Time,
}

impl Proofs {
    pub fn ceiling(&self, now: Time) -> Option<Rate> {
        (now < self.ceiling.1).then_some(self.ceiling.0)
    }

    pub fn forget_ceiling(&mut self) {
        self.ceiling = Default::default();
    }

    pub fn note_overflow(&mut self, now: Time) {
        self.overflowed_until = now + KEPT_FOR;
    }

    /// Ends the proof with no finding, so that the estimate of the room stands.
    pub fn abandon(&mut self) {
        self.run = None;
    }
}

impl Capacity {
    pub fn is_proving(&self) -> bool {
        self.proofs.run.is_some()
    }

    /// Begins or raises a proof that the link can carry its `expected` load, unless it needs none or can have none.
    ///
    /// A trickle, or a slight rise of the load, can cost little. Bulk is measuring the link already, and would only make
    /// way for the filler.
    pub fn prove(&mut self, now: Time, expected: Rate) {
        let (load, (proved, until)) = (self.meter.load.offered(), self.proofs.proved);
        let known = if now < until { load.max(proved) } else { load };
        let spare =
            |it: Usage, load: Rate| if it.measured { it.capacity / GAIN - load } else { Rate::INFINITY };
        let all = self.membership.map_or(load, |it| it.load.offered());
        let spare = spare(self.usage(now), load).min(spare(self.uplink_usage(now), all));
        let granted = expected - load;
        let haste = if load * LIGHT < granted { HASTE_IF_IDLE } else { 1.0 };
        let ample = (ROUGHLY * granted).max(ALIKE * expected - load);
        let filler = (haste * ample).min(spare).min(MOST_FILLER).max(granted);
        if expected < (GAIN * known).max(BUSY * FILLER_BYTES as f64)
            || self.passive
            || self.meter.load.bulk > 0.0
            || self.bottleneck.is_on_trial()
        {
            return;
        } else if ROUGHLY * granted > MOST_FILLER {
            // No proof can cover the grants, so no claim should wait for one.
            self.proofs.run.take_if(|run| run.failed.is_none());
            return;
        }
        let new = Run {
            expected,
            level: load + filler,
            until: now + self.rtt + LONGEST,
            since: now,
            to_pass: Span::from_secs(PROVED_IN.as_secs() * (ample / filler).min(1.0)),
            trouble: None,
            failed: None,
            is_draining: false,
        };
        match &mut self.proofs.run {
            Some(run) if run.failed.is_some() || expected < GAIN * run.expected => {}
            Some(run) => *run = Run { until: run.until, trouble: run.trouble, ..new },
            None => (self.proofs.run, self.filler.rate) = (Some(new), 0.0),
        }
    }

    /// Call it when a grant has shrunk. It ends a proof for which no grant is left.
    pub fn expect_less(&mut self, expected: Rate) {
        let load = self.meter.load.offered();
        self.proofs
            .run
            .take_if(|run| run.failed.is_none() && expected - load < (run.expected - load) / LIGHT);
    }

    /// The rate of filler that the proof wants just now, if there is one. A train must have passed first.
    pub(super) fn proof_filler(&self) -> Option<Rate> {
        let is_paused = |run: Run| run.is_draining || self.train.is_some();
        self.proofs.run.map(|run| if is_paused(run) { 0.0 } else { run.level - self.meter.load.offered() })
    }

    /// The bytes of filler that the proof needs if it has no further failure.
    pub(super) fn proof_price(&self) -> f64 {
        self.proofs.run.map_or(0.0, |run| self.filler.rate * run.to_pass.as_secs())
    }

    pub(super) fn tick_proof(&mut self, now: Time) {
        let Some(run) = &mut self.proofs.run else { return };
        if self.train.is_some() {
            run.since = now;
        }
        if now >= run.until {
            self.end_proof(now);
        } else if self.bottleneck.is_ramping() {
            self.bottleneck.interrupt(now);
        }
    }

    /// Takes a sample while a proof is under way. Nothing else may learn from it, as the load is not real.
    pub(super) fn observe_proof(&mut self, now: Time, sample: Sample) {
        let (noise, load) = (self.noise() * 2, self.meter.load.offered());
        let is_believed = now < self.proofs.overflowed_until;
        let Some(run) = &mut self.proofs.run else { return };
        if run.is_draining {
            if sample.began >= run.since && sample.queue <= noise + NOTABLE_QUEUE {
                (run.is_draining, run.since) = (false, now);
                if run.failed.is_some_and(|(_, times)| times > 1 && (!is_believed || run.level < GAIN * load))
                {
                    self.end_proof(now);
                }
            }
            return;
        }
        // The first sample of any trouble may have had the last of a bucket's tokens, or a stall.
        let is_troubled = sample.queue > noise + NOTABLE_QUEUE / 2 || sample.all.lost > 0.0;
        let join = |sum: Option<Sample>| sum.map_or(sample, |sum| sum.join(sample));
        run.trouble = is_troubled.then(|| run.trouble.map(join));
        let falls_behind = |it: &Sample| {
            let is_clear = it.queue > noise + NOTABLE_QUEUE || self.detector.is_losing(it.all);
            let expected = (1.0 - self.detector.loss) * it.offered();
            it.length >= BRIEF && is_clear && GAIN * self.detector.passed(it) < expected
        };
        if let Some(behind) = run.trouble.flatten().filter(falls_behind) {
            let passed = self.detector.passed(&behind) * (run.level / behind.offered()).min(1.0);
            run.level = match run.failed {
                None => load.max(passed / ALIKE),
                Some(_) => load.midpoint(run.level),
            };
            // The link's own bottleneck would have passed the load that it carried before.
            let times = run.failed.map_or(u8::from(GAIN * passed < load), |it| it.1) + 1;
            run.failed = Some((run.failed.map_or(passed, |it| it.0), times));
            (run.is_draining, run.since, run.to_pass, run.trouble) = (true, now, PROVED_IN, None);
        } else if sample.began >= run.since {
            run.to_pass = run.to_pass - sample.length;
            if run.to_pass == Span::ZERO && run.trouble.is_none() {
                self.end_proof(now);
            }
        }
    }

    fn end_proof(&mut self, now: Time) {
        let Some(run) = self.proofs.run.take() else { return };
        let has_passed = run.to_pass == Span::ZERO;
        self.bottleneck.acted_at = now;
        self.proofs.proved = (run.expected, now + STANDS_FOR);
        let ceiling = match run.failed {
            Some((passed, 1)) if has_passed && !self.has_own_limit() => {
                // Like a stored limit, it paces nothing, keeps out no traffic that is being lost, and is tested by ramps.
                return self.own_bottleneck().set_hint(now, Some(passed), Source::Hearsay(now));
            }
            Some((passed, 1)) if has_passed => passed,
            Some(_) if now < self.proofs.overflowed_until => {
                if has_passed {
                    run.level
                } else {
                    self.meter.load.offered()
                }
            }
            _ => return,
        };
        self.proofs.ceiling = (ceiling, now + RAREST_TEST);
    }
}
