//! Keeps the limit of one bottleneck: a link's own, or an uplink that several links share.
//!
//! A sign of congestion leads to a trial, which says what kind of bottleneck it is. A probe alone raises a limit, unless
//! traffic plainly passes it.

use super::detector::{Detector, NOTABLE_QUEUE, Sign};
use super::estimate::{ALIKE, GAIN, Limit, Line};
use super::interval::Interval;
use super::load::Load;
use super::pace;
use super::probe::{Manner, Probe};
use super::trial::{Trial, Verdict};
use crate::wire::Reach;
use crate::{Rate, Span, Time};

/// How long after its last sign a queue is still taken to be ours.
const LINGER: Span = Span::millis(400);
/// How long a queue that proved not to be ours is left alone: time for it to be taken for distance.
const EXCUSED_FOR: Span = Span::secs(5);
/// A trial that has had no answer for this long, beyond the round trip, is given up. A step of a probe has twice that.
const PATIENCE: Span = Span::millis(1500);
const RETRIAL: std::ops::Range<Span> = Span::secs(2)..Span::secs(30);
/// How long a fall of the capacity is news, and how long before it the higher load must still have passed in calm.
const REVEALED_FOR: Span = Span::secs(3);

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Steady,
    Trial(Trial),
    Probe(Probe),
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bottleneck {
    pub line: Line,
    pub limit: Option<Limit>,
    /// The limit has been seen to hold, and is no mere head start.
    seen: bool,
    /// The last probe ran into it.
    pub probed: bool,
    phase: Phase,
    rtt: Span,
    /// What was sent before this has been acted on, though its echoes may be yet to come.
    pub acted_at: Time,
    /// The share of the pace that is given up because the tunnel is queueing.
    drain: f64,
    congested_until: Time,
    /// The shortest that the queue has been since it was found to be ours.
    shortest: Span,
    excused_until: Time,
    /// When other people's traffic may next be put on trial, and how long the wait for that was.
    retrial: (Time, Span),
    pub revealed_until: Time,
    /// A queue is growing, and it cannot yet be told whose it is.
    pub growing_until: Time,
}

/// Whether a sign during a probe is enough to set a limit where there was none. No stall grows a queue for so long.
fn is_plain(sign: Sign, run: &Interval) -> bool {
    sign > Sign::Growing || sign == Sign::Growing && run.length > LINGER / 2
}

impl Bottleneck {
    pub fn capacity(&self) -> Rate {
        self.limit.map_or(self.line.rate, Limit::capacity)
    }

    pub fn rate(&self) -> Rate {
        self.limit.map_or(self.line.rate, |limit| limit.rate)
    }

    pub fn is_measured(&self) -> bool {
        self.limit.is_some() || self.line.exact
    }

    pub fn is_steady(&self) -> bool {
        matches!(self.phase, Phase::Steady)
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.phase, Phase::Trial(_))
    }

    /// While a probe tests a doubt that there is room: what there is, at the least.
    pub fn in_doubt(&self) -> Option<Rate> {
        let Phase::Probe(probe) = self.phase else { return None };
        self.limit.is_none().then(|| probe.from.capacity())
    }

    pub fn is_shared(&self) -> bool {
        self.limit.is_some_and(Limit::is_shared)
    }

    pub fn is_probing(&self) -> bool {
        matches!(self.phase, Phase::Probe(_))
    }

    /// Whether trouble is expected, so that the least of it must do for a sign.
    pub fn is_alert(&self) -> bool {
        matches!(self.phase, Phase::Probe(probe) if probe.manner != Manner::Confirming)
    }

    /// Whether the pace is emptying a queue that is ours alone.
    pub fn is_draining(&self) -> bool {
        self.drain > 0.0 && !self.is_shared()
    }

    pub fn is_congested(&self, now: Time) -> bool {
        !self.is_steady() || now < self.congested_until
    }

    pub fn set_head_start(&mut self, capacity: Option<Rate>) {
        (self.limit, self.seen) = (capacity.map(Limit::exclusive), false);
        self.interrupt();
    }

    /// More links turn out to share it, so a limit that one of them found was less by what the others `sent`.
    pub fn widen(&mut self, sent: Rate) {
        let whole = |limit: Limit| {
            Limit::left((limit.available + sent).min(self.line.rate.max(limit.rate)), limit.rate)
        };
        (self.limit, self.seen) = (self.limit.map(whole).or(self.line.exactly().map(Limit::exclusive)), true);
        self.interrupt();
    }

    /// Takes what a train showed.
    pub fn reported(&mut self, reach: Reach, large: bool) {
        self.line.reported(reach, large);
        if let Some(limit) = self.limit.filter(|limit| limit.is_shared()) {
            let rate = self.line.refine(limit.rate);
            self.limit = Some(Limit::left(limit.available.min(rate), rate));
        }
    }

    /// Ends a trial or a probe without a result.
    pub fn interrupt(&mut self) {
        (self.phase, self.drain) = (Phase::Steady, 0.0);
    }

    pub fn expire(&mut self, now: Time, rtt: Span) {
        if let Phase::Trial(Trial { since, .. }) | Phase::Probe(Probe { since, .. }) = self.phase
            && now - since > rtt + PATIENCE + if self.is_probing() { PATIENCE } else { Span::ZERO }
        {
            self.interrupt();
        }
    }

    pub fn start_probe(&mut self, now: Time, from: Limit, offered: Rate, wanted: Rate) {
        if !Probe::can_test(from, offered) {
            // Only traffic can test so high a limit, so it is given a little more.
            let filled = self.limit.filter(|limit| offered > 0.8 * limit.available);
            self.limit = filled.map(|limit| limit.raised(GAIN * limit.available)).or(self.limit);
            return;
        }
        // Routes come back once a minute, so one probe must find all the room that there is. Twice a limit of our own
        // refutes it. Other people's traffic is refuted only near the line rate.
        let (least, manner) = match self.limit {
            Some(limit) => (
                if limit.is_shared() { limit.rate / GAIN } else { 2.0 * limit.rate },
                if self.probed { Manner::Wary } else { Manner::Bold },
            ),
            None => (from.available, Manner::Exploring),
        };
        let top = least.max(wanted.min(self.line.exactly().unwrap_or(Rate::INFINITY)));
        (self.phase, self.acted_at) = (Phase::Probe(Probe::new(now, from, top, manner)), now);
    }

    pub fn padding(&self, load: Load) -> Rate {
        if let Phase::Probe(probe) = self.phase { probe.padding(load.offered()) } else { 0.0 }
    }

    pub fn pace(&self, load: Load) -> Option<Rate> {
        let usual = self.limit.filter(|_| self.seen).map(|limit| pace::pace(limit, load, self.drain));
        match self.phase {
            Phase::Steady => usual,
            Phase::Trial(trial) => Some(trial.pace(self.drain)),
            Phase::Probe(probe) => usual.map(|usual| usual.max(probe.level)),
        }
    }

    /// Takes the latest interval, which the detector has seen. Says whether there is a queue that only a train can
    /// explain.
    pub fn observe(
        &mut self,
        now: Time,
        (it, sign): (Interval, Option<(Sign, Interval)>),
        detector: &mut Detector,
        load: Load,
        rtt: Span,
    ) -> bool {
        let mut unexplained = false;
        self.rtt = rtt;
        match (&mut self.phase, sign) {
            (Phase::Trial(trial), _) => {
                if let Some(verdict) = trial.observe(it, detector, self.line) {
                    let trial = *trial;
                    self.conclude(now, verdict, &trial, detector);
                }
            }
            (Phase::Probe(probe), Some((sign, run)))
                if is_plain(sign, &run)
                    || self.limit.is_some() && (sign == Sign::Growing || load.bulk > 0.0) =>
            {
                let from = probe.from;
                if let Some(limit) = probe.congested(now, &run, detector) {
                    (self.limit, self.seen, self.probed, self.phase) =
                        (Some(limit), true, limit == from, Phase::Steady);
                }
                (self.acted_at, self.congested_until) = (now, now + rtt + LINGER);
            }
            (Phase::Probe(probe), _) => {
                if let Some(passed) = probe.observe(now, it, detector.is_losing(&it), load) {
                    // An estimate of other people's traffic that is far off is worth no more than none.
                    let left = |it: Limit| {
                        if passed - it.available < (ALIKE - 1.0) * it.rate { passed } else { it.rate }
                    };
                    (self.limit, self.probed) =
                        (self.limit.filter(|it| it.is_shared()).map(|it| it.raised(left(it))), false);
                    self.line.passed(passed);
                    (self.phase, self.acted_at) = (Phase::Steady, now);
                }
            }
            (Phase::Steady, Some(sign)) => unexplained = !self.believe(now, sign, detector, load),
            (Phase::Steady, None) if now >= self.congested_until => self.carried(detector.carrying()),
            _ => {}
        }
        // A queue that shrinks is still ours.
        if !self.is_steady() || sign.is_some_and(|sign| sign.0 > Sign::Standing) {
            self.shortest = it.queue;
        } else if self.is_congested(now)
            && detector.is_busy(&it)
            && it.queue + detector.noise() < self.shortest
        {
            (self.shortest, self.congested_until) = (it.queue, self.congested_until.max(now + LINGER));
        }
        let queues = self.is_congested(now) && it.queue > detector.noise();
        self.drain = if queues { pace::drain(it.queue, rtt) } else { 0.0 };
        unexplained
    }

    /// Acts on a sign. A mere queue is believed only where the link is known to pass no more than it does.
    fn believe(&mut self, now: Time, (sign, run): (Sign, Interval), detector: &Detector, load: Load) -> bool {
        let passed = detector.passed(&run);
        let known = [self.line.exactly(), self.limit.map(|limit| limit.available)];
        let near = known.into_iter().flatten().any(|known| ALIKE * passed > known);
        if sign <= Sign::Growing && now < self.excused_until
            || sign == Sign::Standing && near && load.bulk == 0.0 && load.firm < self.rate()
        {
            return true;
        } else if sign <= Sign::Growing && !near {
            self.growing_until = if sign == Sign::Growing { now + LINGER } else { now };
            return run.queue < NOTABLE_QUEUE;
        }
        if sign == Sign::Growing && !self.is_shared() {
            // Whether it is a slight overload or a stall, the pace empties the queue. If not, the queue will stand.
            self.set_limit(now, self.limit.unwrap_or(Limit::exclusive(self.line.rate.max(passed))), detector);
            return true;
        }
        // One trial may take noise for other people's traffic. A lasting overload is tried again, less and less often.
        let doubted = sign >= Sign::Losing && now >= self.retrial.0;
        match self.limit.filter(|limit| limit.is_shared() && !doubted) {
            Some(_) if sign == Sign::Standing => {}
            Some(known) => {
                self.set_limit(now, known.found_again(run.offered(), passed.min(run.offered())), detector)
            }
            None => {
                self.phase = Phase::Trial(Trial::new(now, (sign, run), passed, self.limit));
                // Routes move once, so a fall of the capacity waits until it is known how far it goes.
                if sign == Sign::Overflowing && !self.is_shared() && (near || !self.is_measured()) {
                    self.set_limit(now, Limit::exclusive(passed), detector);
                }
            }
        }
        true
    }

    fn set_limit(&mut self, now: Time, limit: Limit, detector: &Detector) {
        // Only if more than this was passing a moment ago has the underlay changed. Otherwise we were merely wrong.
        let (carried, calm_at) = detector.carried;
        if self.capacity().max(carried) - limit.capacity()
            > (ALIKE - 1.0) * limit.available.max(limit.rate / 2.0)
            && carried - limit.available > (GAIN - 1.0) / 2.0 * limit.rate
            && now - calm_at < REVEALED_FOR
        {
            self.revealed_until = now + REVEALED_FOR;
        }
        (self.limit, self.seen) = (Some(limit), true);
        // A queue that other people fill by themselves is the link's cost, and no longer our business.
        if limit.available > 0.0 {
            self.congested_until = now + self.rtt + LINGER;
        }
    }

    fn conclude(&mut self, now: Time, verdict: Verdict, trial: &Trial, detector: &mut Detector) {
        let wait = if trial.before.is_some_and(Limit::is_shared) { self.retrial.1 * 2 } else { Span::ZERO };
        let wait = wait.clamp(RETRIAL.start, RETRIAL.end);
        self.retrial = (now + wait, wait);
        match verdict {
            Verdict::Ours(limit) => {
                // No measurement could have told of a policer, which shows no queue. Jitter may only hide one.
                let plain = detector.noise() < NOTABLE_QUEUE / 4 || self.line.rate > 2.0 * limit.rate;
                if self.limit.is_none() && !limit.is_shared() && !detector.is_busy(&trial.first) && plain {
                    self.revealed_until = now + REVEALED_FOR;
                }
                self.set_limit(now, limit, detector);
            }
            Verdict::Gone => {
                let known = trial.before.unwrap_or(Limit::exclusive(self.line.rate.max(trial.passed)));
                self.set_limit(now, known, detector);
            }
            Verdict::Unclear => {}
            Verdict::NotOurs(loss) => {
                detector.excuse(loss);
                (self.limit, self.congested_until, self.excused_until) =
                    (trial.before, now, now + EXCUSED_FOR);
                self.revealed_until = now;
            }
        }
        (self.phase, self.acted_at) = (Phase::Steady, now);
    }

    /// This much has passed in calm.
    fn carried(&mut self, rate: Rate) {
        self.line.passed(rate);
        self.limit = match self.limit {
            Some(limit) if limit.is_shared() && rate > GAIN * limit.available => {
                Some(limit.raised(if ALIKE * rate < limit.rate { rate } else { limit.rate }))
            }
            other => other.filter(|limit| rate < ALIKE * limit.rate),
        };
    }
}
