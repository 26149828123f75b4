//! Keeps the limit of one bottleneck: a link's own, or an uplink that several links share.
//!
//! A sign of congestion leads to a trial, which alone sets a limit for good. A probe alone raises one, unless traffic
//! plainly passes it. So the limit never rests on a train, nor for longer than a trial on one observation.

use super::detector::{Detector, NOTABLE_QUEUE, Sign};
use super::estimate::{ALIKE, GAIN, Limit, Line, ROUGHLY};
use super::interval::Interval;
use super::load::Load;
use super::pace;
use super::probe::{Passed, Probe};
use super::trial::{Trial, Verdict};
use crate::wire::Reach;
use crate::{Rate, Span, Time};

/// A trial sends at least this much less than passed, so that a policer's bucket fills and the answer is plain.
const TRIAL_CUT: f64 = 0.1;
/// How long after its last sign a queue is still taken to be ours.
const LINGER: Span = Span::millis(400);
/// How long a queue that proved not to be ours is left alone: time for it to be taken for distance.
const EXCUSED_FOR: Span = Span::secs(5);
/// A trial that has had no answer for this long, beyond the round trip, is given up. A step of a probe has twice that.
const PATIENCE: Span = Span::millis(1500);
/// A short queue that grows again within this long of a trial is an overload.
const WARY_FOR: Span = Span::secs(2);
const RETRIAL: std::ops::Range<Span> = Span::secs(2)..Span::secs(30);
/// How long a fall of the capacity is news.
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
    probed: bool,
    phase: Phase,
    /// The share of the pace that is given up because the tunnel is queueing.
    drain: f64,
    congested_until: Time,
    /// The shortest that the queue has been since it was found to be ours.
    shortest: Span,
    wary_until: Time,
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

    pub fn is_measured(&self) -> bool {
        self.limit.is_some() || self.line.exact
    }

    pub fn is_steady(&self) -> bool {
        matches!(self.phase, Phase::Steady)
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.phase, Phase::Trial(_))
    }

    pub fn is_shared(&self) -> bool {
        self.limit.is_some_and(Limit::is_shared)
    }

    pub fn is_probing(&self) -> bool {
        matches!(self.phase, Phase::Probe(_))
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

    /// More links turn out to share it, so a limit that one of them found was only its part.
    pub fn widen(&mut self) {
        self.limit = self.limit.map(|limit| Limit::exclusive(self.line.rate.max(limit.rate)));
        self.phase = Phase::Steady;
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

    pub fn start_probe(&mut self, now: Time, from: Limit, wanted: Rate) {
        // Routes come back once a minute, so one probe must find all the room that there is. Twice a limit of our own
        // refutes it. Other people's traffic is refuted only near the line rate.
        let least = match self.limit {
            Some(limit) if limit.is_shared() => limit.rate / GAIN,
            Some(limit) => 2.0 * limit.rate,
            None => from.available,
        };
        let top = least.max(wanted.min(self.line.rate));
        self.phase = Phase::Probe(Probe::new(now, from, top, self.probed && !from.is_shared()));
    }

    pub fn padding(&self, load: Load) -> Rate {
        if let Phase::Probe(probe) = self.phase { probe.padding(load.offered()) } else { 0.0 }
    }

    pub fn pace(&self, load: Load) -> Option<Rate> {
        let usual = self.limit.filter(|_| self.seen).map(|limit| pace::pace(limit, load, self.drain));
        match self.phase {
            // A flood would keep out the hellos that are to show it. Cut to a slight overload, it still makes a sign.
            Phase::Steady => {
                usual.or(self.line.exactly().filter(|line| load.firm > 2.0 * line).map(|line| ALIKE * line))
            }
            Phase::Trial(trial) => Some(trial.passed * (1.0 - self.drain.max(TRIAL_CUT))),
            Phase::Probe(probe) => usual.map(|usual| usual.max(probe.level)),
        }
    }

    /// Takes the latest interval, which the detector has seen. Says whether there is a queue that only a train can
    /// explain.
    pub fn observe(
        &mut self,
        now: Time,
        it: Interval,
        detector: &mut Detector,
        load: Load,
        rtt: Span,
    ) -> bool {
        let sign = detector.sign(self.is_probing(), load.bulk > 0.0);
        let mut unexplained = false;
        match (&mut self.phase, sign) {
            (Phase::Trial(trial), _) => {
                if let Some(verdict) = trial.observe(it, detector, self.line) {
                    let trial = *trial;
                    self.conclude(now, verdict, &trial, detector);
                }
            }
            (Phase::Probe(probe), Some((sign, run))) if self.limit.is_some() || is_plain(sign, &run) => {
                let from = probe.from;
                self.probe_congested(now, from, Self::found(from, &run, detector));
                detector.clear();
            }
            (Phase::Probe(probe), _) if !detector.is_losing(&it) => {
                if let Some(passed) = probe.observe(now, it, load) {
                    self.probe_passed(passed);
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
            (self.shortest, self.congested_until) = (it.queue, now + LINGER);
        }
        let queues = self.is_congested(now) && it.queue > detector.noise();
        self.drain = if queues { pace::drain(it.queue, rtt) } else { 0.0 };
        unexplained
    }

    /// The limit by one spell of congestion, on a bottleneck whose kind is known.
    fn found(known: Limit, run: &Interval, detector: &Detector) -> Limit {
        let passed = detector.passed(run);
        if known.is_shared() {
            Limit::shared(known.rate, run.offered(), passed)
        } else {
            Limit::exclusive(passed)
        }
    }

    /// Acts on a sign. A mere queue is believed only where the link is known to pass no more than it does.
    fn believe(&mut self, now: Time, (sign, run): (Sign, Interval), detector: &Detector, load: Load) -> bool {
        let passed = detector.passed(&run);
        let known = [self.line.exactly(), self.limit.map(|limit| limit.available)];
        let near = known.into_iter().flatten().any(|known| ALIKE * passed > known);
        if sign <= Sign::Growing && now < self.excused_until
            || sign == Sign::Standing && near && load.bulk == 0.0
        {
            return true;
        } else if sign <= Sign::Growing && !near {
            self.growing_until = if sign == Sign::Growing { now + LINGER } else { now };
            return run.queue < NOTABLE_QUEUE;
        }
        // One trial may take noise for other people's traffic. A lasting overload is tried again, less and less often.
        let doubted = sign == Sign::Overflowing && now >= self.retrial.0;
        match self.limit.filter(|limit| limit.is_shared() && detector.is_busy(&run)) {
            Some(_) if sign == Sign::Standing => {}
            Some(_) if doubted => self.phase = Phase::Trial(Trial::new(now, (sign, run), passed, self.limit)),
            Some(known) => self.set_limit(now, Self::found(known, &run, detector)),
            None => {
                self.phase = Phase::Trial(Trial::new(now, (sign, run), passed, self.limit));
                if sign == Sign::Overflowing {
                    self.set_limit(now, Limit::exclusive(passed));
                }
            }
        }
        true
    }

    fn set_limit(&mut self, now: Time, limit: Limit) {
        if self.capacity() - limit.capacity() > (ALIKE - 1.0) * limit.rate {
            self.revealed_until = now + REVEALED_FOR;
        }
        (self.limit, self.seen) = (Some(limit), true);
        // A queue that other people fill by themselves is the link's cost, and no longer our business.
        if limit.available > 0.0 {
            self.congested_until = now + LINGER;
        }
    }

    fn conclude(&mut self, now: Time, verdict: Verdict, trial: &Trial, detector: &mut Detector) {
        let wait = if trial.before.is_some_and(Limit::is_shared) { self.retrial.1 * 2 } else { Span::ZERO };
        let wait = wait.clamp(RETRIAL.start, RETRIAL.end);
        self.retrial = (now + wait, wait);
        match verdict {
            Verdict::Ours(limit) => {
                self.set_limit(now, limit);
                // A policer may have stopped the train too, but no measurement could have told of it.
                if trial.before.is_none() && !detector.is_busy(&trial.first) && trial.sign == Sign::Losing {
                    self.revealed_until = now + REVEALED_FOR;
                }
            }
            // An overload comes back at once, and a stall does not.
            Verdict::Gone => {
                let again = trial.sign == Sign::Growing
                    && trial.since < std::mem::replace(&mut self.wary_until, now + WARY_FOR);
                let known = trial.before.unwrap_or(Limit::exclusive(self.line.rate.max(trial.passed)));
                self.set_limit(now, if again { Limit::exclusive(trial.passed) } else { known });
            }
            Verdict::NotOurs(loss) => {
                detector.own_loss = detector.own_loss.max(loss);
                (self.limit, self.congested_until, self.excused_until) =
                    (trial.before, now, now + EXCUSED_FOR);
                self.revealed_until = now;
            }
        }
        self.phase = Phase::Steady;
        detector.clear();
    }

    fn probe_congested(&mut self, now: Time, from: Limit, found: Limit) {
        let gain = found.available - from.available > (GAIN - 1.0) * from.rate;
        (self.limit, self.seen) = (Some(if gain || self.limit.is_none() { found } else { from }), true);
        (self.phase, self.probed, self.congested_until) = (Phase::Steady, !gain, now + LINGER);
    }

    fn probe_passed(&mut self, passed: Passed) {
        (self.phase, self.probed) = (Phase::Steady, false);
        let (Passed::Top(rate) | Passed::Short(rate), before) = (passed, self.limit);
        self.carried(rate);
        // Where nothing more can be tested, room is given back a small step at a time.
        if let (Passed::Short(_), Some(limit)) = (passed, self.limit)
            && before == self.limit
            && ROUGHLY * rate > limit.available
        {
            self.limit = Some(limit.raised(GAIN * limit.available));
        }
    }

    /// This much has passed in calm.
    fn carried(&mut self, rate: Rate) {
        self.line.passed(rate);
        if let Some(limit) = self.limit.filter(|limit| rate > GAIN * limit.available) {
            let refuted =
                if limit.is_shared() { ALIKE * rate > limit.rate } else { rate > ALIKE * limit.rate };
            self.limit = (!refuted).then(|| limit.raised(rate));
        }
    }
}
