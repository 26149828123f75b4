//! Keeps what is known of one bottleneck: a link's own, or an uplink that several links share.
//!
//! A sign of congestion leads to a trial, which sets the limit. From then on the limit lasts only as long as traffic,
//! ramps or trains keep running into it.

use std::ops::Range;

use super::bucket::Bucket;
use super::detector::{Detector, NOTABLE_QUEUE, Sign};
use super::estimate::{ALIKE, GAIN, LIGHT, Limit, Line};
use super::load::Load;
use super::pace::{self, LAG};
use super::ramp::Ramp;
use super::trial::{Finding, Trial};
use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// A queue that other people share is sent at most this many times what it passes of ours. So our own load never makes
/// a tunnel lose half, and pass for one that has failed.
const MOST_OVERLOAD: f64 = 1.6;
/// How long after its last sign a queue is still taken to be ours.
const LINGER: Span = Span::millis(400);
/// A trial or a ramp that has lasted this long is given up. The deepest bucket is spent sooner.
const LONGEST_TRIAL: Span = Span::secs(2);
const LONGEST_RAMP: Span = Span::secs(15);
/// A limit is tested again after the time for which it has stood, divided by this. So a line that has just changed is
/// watched closely, and a steady one is seldom disturbed.
const TESTS_IN_ITS_AGE: u64 = 4;
pub(super) const RAREST_TEST: Span = Span::secs(30);
/// For this long after its rate has moved, a line that carries bulk is expected to move again.
const CHANGEABLE_FOR: Span = Span::secs(20);
/// Congestion that a trial has put down to others is left alone for at least this long, in which a longer path comes to
/// be taken for distance.
const LEFT_ALONE: Span = Span::secs(5);
/// A limit that nothing has run into for this long paces nothing, and after the second span it is forgotten.
const PACES_FOR: Span = Span::secs(60);
const KEPT_FOR: Span = Span::secs(600);

#[derive(Clone, Copy, Debug, Default)]
#[expect(clippy::large_enum_variant, reason = "the links of an uplink copy their bottleneck at every tick")]
enum Phase {
    #[default]
    Steady,
    Trial(Trial),
    Ramp(Ramp),
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bottleneck {
    pub line: Line,
    pub limit: Option<Limit>,
    /// What other traffic seems to leave, by the last train or an unexplained queue. It bounds grants and nothing else.
    pub left: Option<Rate>,
    bucket: Bucket,
    /// What got through at the last sign of congestion, or the most that has since.
    passed: Rate,
    phase: Phase,
    rtt: Span,
    /// What was sent before this has been acted on, though its echoes may be yet to come.
    pub acted_at: Time,
    /// When traffic last ran into the limit, and when the limit last moved. A hint has not been met.
    met_at: Option<Time>,
    moved_at: Time,
    /// The share of the pace that is given up because the tunnel is queueing.
    backoff: f64,
    congested_until: Time,
    next_trial: Time,
    /// When traffic first ran into a policer, of which no train could have told.
    pub policed_at: Option<Time>,
}

impl Bottleneck {
    pub fn capacity(&self) -> Rate {
        self.limit.map_or(self.line.rate, Limit::capacity)
    }

    /// What grants may fill. A doubt never keeps out a light load, which can make no queue worse.
    pub fn room(&self) -> Rate {
        self.left.map_or(Rate::INFINITY, |left| left.max(self.line.rate / LIGHT)).min(self.capacity())
    }

    pub fn rate(&self) -> Rate {
        self.limit.map_or(self.line.rate, |limit| limit.rate)
    }

    pub fn is_measured(&self) -> bool {
        self.limit.is_some() || self.line.exact
    }

    /// Whether the line's own rate accounts for the capacity, so that a train would show any gain.
    pub fn is_line_bound(&self) -> bool {
        self.limit.is_none_or(|limit| self.line.exact && self.line.rate < GAIN * limit.available)
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.phase, Phase::Trial(_))
    }

    pub fn is_ramping(&self) -> bool {
        matches!(self.phase, Phase::Ramp(_))
    }

    /// Whether the pace is changing, so that hellos should be hurried.
    pub fn is_adjusting(&self) -> bool {
        !matches!(self.phase, Phase::Steady) || self.backoff > 0.0
    }

    pub fn is_congested(&self, now: Time) -> bool {
        !matches!(self.phase, Phase::Steady) || now < self.congested_until
    }

    /// Whether a trial has lately found that the congestion has nothing to do with our load.
    pub fn leaves_alone(&self, now: Time) -> bool {
        self.limit.is_none() && now < self.next_trial
    }

    pub fn set_hint(&mut self, now: Time, capacity: Option<Rate>) {
        *self =
            Self { line: self.line, limit: capacity.map(Limit::exclusive), moved_at: now, ..Self::default() };
    }

    /// A jam on several links has ended. What passed meanwhile was only our share of it, so it goes on bounding the room
    /// and nothing else.
    pub fn unjam(&mut self) {
        if let Some(limit) = self.limit.take_if(|limit| ALIKE * limit.available < self.line.rate) {
            self.left = Some(limit.capacity());
        }
    }

    /// A train is about to queue in a full tunnel, and the pace must make up for it.
    pub fn expect_queue(&mut self, now: Time) {
        self.congested_until = now + self.rtt + LINGER;
    }

    /// Ends a trial or a ramp.
    pub fn interrupt(&mut self, now: Time) {
        (self.phase, self.backoff, self.acted_at) = (Phase::Steady, 0.0, now);
    }

    /// The load that filler is to make up.
    pub fn filled_to(&self) -> Rate {
        match self.phase {
            Phase::Ramp(ramp) if ramp.fills => ramp.level,
            _ => 0.0,
        }
    }

    /// Whether traffic has run into the limit lately enough to be held to it.
    pub fn paces(&self, now: Time) -> bool {
        self.met_at.is_some_and(|met| now - met < PACES_FOR)
    }

    pub fn pace(&self, now: Time, load: Load) -> Option<Rate> {
        let limit = self.limit.filter(|_| self.paces(now));
        let most = |limit: Limit| {
            let light = self.line.rate.min(limit.rate) / LIGHT;
            Some((MOST_OVERLOAD * self.passed.max(limit.available)).max(light))
                .filter(|&it| it < load.offered())
        };
        let usual = limit.and_then(|limit| pace::pace(limit, load, self.backoff).or(most(limit)));
        match self.phase {
            Phase::Steady => usual,
            Phase::Trial(trial) => Some(trial.pace(self.backoff)),
            Phase::Ramp(ramp) => usual.map(|usual| usual.max(ramp.level)),
        }
    }

    /// Ends what has lasted too long, and lets traffic that is held back test the limit when that is due.
    pub fn tick(&mut self, now: Time, load: Load) {
        let longest = if self.is_ramping() { LONGEST_RAMP } else { self.rtt + LONGEST_TRIAL };
        if self.is_adjusting() && now - self.acted_at > longest {
            self.interrupt(now);
        }
        self.limit.take_if(|_| self.met_at.is_some_and(|met| now - met > KEPT_FOR));
        let held_back = self.pace(now, load).is_some_and(|pace| GAIN * load.offered() > pace);
        // Traffic that is being dropped has nothing to lose by a test.
        let rarest = if load.firm > self.rate() { LEFT_ALONE } else { RAREST_TEST };
        let interval = ((now - self.moved_at) / TESTS_IN_ITS_AGE).min(rarest);
        // A train disturbs a steady line less, and shows as much unless a bucket or other people are in the way.
        let needed = !self.is_line_bound() || load.bulk > 0.0 && now - self.moved_at < CHANGEABLE_FOR;
        if !self.is_line_bound() && 2.0 * load.offered() < self.capacity() {
            // Other traffic may find another limit, as larger packets do behind a limit of packets.
            self.moved_at = now;
        }
        if let Some(limit) = self.limit
            && held_back
            && needed
            && now - self.acted_at > interval.max(self.rtt + LAG)
            && !self.is_adjusting()
        {
            self.start_ramp(now, limit, None);
        }
    }

    pub fn start_ramp(&mut self, now: Time, limit: Limit, wanted: Option<Rate>) {
        // The ramp overshoots by its rise in one round of news. A limit that has only just been found is worth more of that.
        let step = if now - self.moved_at < LEFT_ALONE && wanted.is_none() || !self.is_measured() {
            ALIKE
        } else {
            GAIN
        } - 1.0;
        let ramp = Ramp::new(limit, step / (self.rtt + LAG).as_secs(), wanted);
        (self.phase, self.acted_at) = (Phase::Ramp(ramp), now);
    }

    /// Takes what a train showed: the line, and bounds on what other people leave of it, if it could tell. Gives what
    /// is believed to pass, if only a ramp can show that there is more.
    pub fn hear_train(&mut self, now: Time, line: Line, left: Option<Range<Rate>>) -> Option<Limit> {
        let was_line_bound = self.is_line_bound();
        self.line = line;
        if let Some(left) = left {
            // One hello's delay is a rough measure. So a first suspicion leaves only half of the room that it shows,
            // and a later train that suspects nothing gives back all that it shows.
            let room = |rate| Limit::left(rate, line.rate).capacity();
            self.left = match self.left {
                _ if self.limit.is_some() || ALIKE * left.start > line.rate => None,
                known if ALIKE * left.end < line.rate => known.or(Some(room(left.start / 2.0))),
                known => known.map(|known| known.max(room(left.start))),
            };
        }
        let Some(limit) = self.limit else {
            let bound = (!line.exact && line.rate > 0.0).then(|| Limit::exclusive(line.rate));
            return self.left.map(|left| Limit::left(left, line.rate)).or(bound);
        };
        if limit.is_shared() {
            let rate = line.refine(limit.rate);
            self.limit = Some(Limit::left(limit.available.min(rate), rate));
        }
        if self.is_line_bound() {
            self.met_at = self.met_at.map(|_| now);
        } else if was_line_bound && (!line.exact || line.rate > ALIKE.sqrt() * limit.rate) {
            // No bucket is in the way, as an earlier train has shown. So this one can be believed.
            self.limit = None;
        }
        self.limit.filter(|_| !self.is_line_bound())
    }

    /// Takes the latest sample, which the detector has seen.
    pub fn observe(&mut self, now: Time, it: Sample, detector: &mut Detector, load: Load, rtt: Span) {
        self.rtt = rtt;
        let rate = if let Phase::Trial(trial) = self.phase {
            trial.passed
        } else {
            self.limit.map_or(0.0, |it| it.available)
        };
        self.bucket.observe(&it, rate);
        let sign = detector.sign(load.bulk > 0.0);
        self.passed = sign.map_or(self.passed.max(it.delivered()), |(_, run)| detector.passed(&run));
        match (self.phase, sign) {
            (Phase::Trial(mut trial), _) => match trial.observe(it, detector, self.line) {
                Some(finding) => self.conclude(now, finding, &trial, detector),
                None => self.phase = Phase::Trial(trial),
            },
            (Phase::Ramp(Ramp { from, .. }), Some((sign, run)))
                if sign > Sign::Standing || load.bulk > 0.0 =>
            {
                self.interrupt(now);
                if sign >= Sign::Losing {
                    self.bucket.ran_dry();
                }
                // So short a look is rough. It may raise the limit, and a lower one would show in a trial.
                let passed = detector.passed(&run).min(detector.passed(&it)).min(run.offered());
                let (found, error) = (
                    from.found_again(run.offered(), passed),
                    GAIN - 1.0 + if sign == Sign::Losing { 2.0 / run.all.packets } else { 0.0 },
                );
                let known = self.limit.unwrap_or(Limit::left(from.available.max(load.offered()), from.rate));
                if self.limit.is_some() || sign > Sign::Growing {
                    self.meet(
                        now,
                        if found.available > known.available + error * from.rate { found } else { known },
                    );
                } else {
                    // Delay alone sets no limit.
                    self.left = Some(found.capacity().max(self.left.unwrap_or(self.line.rate)));
                    self.congested_until = now + LINGER;
                }
            }
            (Phase::Steady, Some((Sign::Standing, _)))
                if self.backoff > 0.0 && it.delivered() > GAIN.sqrt() * it.offered() => {}
            (Phase::Steady, Some(sign)) => self.believe(now, sign, detector, load),
            _ => self.pass(now, &it, detector, load),
        }
        // A queue that shrinks is still ours.
        let queues = self.is_congested(now) && it.queue > detector.noise();
        if queues
            && detector.is_busy(&it)
            && it.queue + detector.jitter() < it.queue_before
            && self.backoff > 0.0
        {
            self.congested_until = self.congested_until.max(now + LINGER);
        }
        let paced = self.pace(now, load).is_some() && !self.is_ramping();
        self.backoff = if queues && paced { pace::backoff(it.queue, rtt) } else { 0.0 };
    }

    /// Takes a sample without a sign. Traffic that passes a limit for longer than any bucket explains refutes it.
    fn pass(&mut self, now: Time, it: &Sample, detector: &Detector, load: Load) {
        let overdrawn = self.bucket.is_overdrawn() || self.limit.is_none_or(Limit::is_shared);
        if let Phase::Ramp(ramp) = &mut self.phase {
            // On a line that has just changed, TCP has more to lose by waiting than by overshooting. So has any traffic
            // that the pace is dropping.
            let (age, dropping) = (now - self.moved_at, load.firm > ramp.level && !ramp.fills);
            ramp.climb(
                it,
                overdrawn || age < LEFT_ALONE && load.bulk > 0.0 || age < CHANGEABLE_FOR && dropping,
            );
        }
        let Some(rate) = detector.carrying().filter(|_| now >= self.congested_until) else { return };
        self.line.passed(rate);
        let mut firm_passed = false;
        if let Phase::Ramp(ramp) = self.phase {
            if !ramp.is_over(rate, overdrawn, self.rtt) {
                return;
            }
            firm_passed = !ramp.fills && load.bulk == 0.0;
            self.interrupt(now);
            self.left = self.left.map(|left| left.max(Limit::left(rate, self.line.rate).capacity()));
        }
        let margin = |limit: &Limit| if limit.is_shared() { GAIN } else { ALIKE };
        if let Some(limit) = self.limit.take_if(|limit| overdrawn && rate > margin(limit) * limit.available) {
            // Other people may still take the rest of a shared line.
            self.left = limit.is_shared().then(|| Limit::left(rate, limit.rate).capacity());
            (self.moved_at, self.next_trial) = (now, now);
        } else if let Some(limit) = self.limit.as_mut().filter(|limit| firm_passed && !limit.is_shared()) {
            // The traffic is too little to refute the limit, but all of it has passed. So the pace must not drop any.
            *limit = Limit::exclusive(limit.rate.max(GAIN.sqrt() * rate));
        }
    }

    pub fn is_filled_by(&self, load: Rate) -> bool {
        let known = [self.line.exactly(), self.limit.map(|limit| limit.available)];
        known.into_iter().flatten().any(|known| ALIKE * load > known)
    }

    /// Acts on a sign. Delay alone is put down to our load only where the link is known to pass no more than that.
    fn believe(&mut self, now: Time, (sign, run): (Sign, Sample), detector: &Detector, load: Load) {
        let passed = detector.passed(&run);
        let near = self.is_filled_by(passed);
        let shared = self.limit.filter(|limit| limit.is_shared() && ALIKE * passed < limit.rate);
        if sign <= Sign::Growing
            && load.bulk == 0.0
            && (!near || sign == Sign::Standing && load.firm < self.rate())
        {
            if sign == Sign::Growing {
                self.congested_until = now + LINGER;
            }
        } else if sign == Sign::Growing && near && shared.is_none() {
            // Whether it is a slight overload or a stall, the pace empties the queue. If not, the queue will stand.
            self.meet(
                now,
                self.limit
                    .filter(|it| !it.is_shared())
                    .map_or(Limit::exclusive(self.line.rate.max(passed)), |it| it.nudged(passed)),
            );
        } else if now >= self.next_trial
            || shared.is_none() && (sign > Sign::Growing || self.limit.is_some_and(Limit::is_shared))
        {
            (self.phase, self.acted_at) =
                (Phase::Trial(Trial::new(now, (sign, run), detector, self.limit)), now);
            self.bucket.ran_dry();
            // Routes move only once, so a fall of the capacity waits until it is known how far it goes.
            if sign == Sign::Overflowing
                && shared.is_none()
                && (near || !self.is_measured() && run.offered() > ALIKE * detector.carried)
            {
                self.meet(now, Limit::exclusive(passed));
            }
        } else if let Some(shared) = shared.filter(|_| sign > Sign::Standing) {
            // A full queue need not drop from all senders alike, so only a trial or a ramp may find more room in it.
            let found = shared.found_again(run.offered(), passed.min(run.offered()));
            self.meet(now, if found.available < shared.available { found } else { shared });
        }
    }

    fn conclude(&mut self, now: Time, finding: Finding, trial: &Trial, detector: &mut Detector) {
        (self.phase, self.acted_at) = (Phase::Steady, now);
        let jammed = detector.is_jammed();
        match finding {
            Finding::Ours(limit) => {
                // A policer shows no queue. Jitter may only hide one.
                let clear = detector.noise() < NOTABLE_QUEUE / 2 || self.line.rate > 2.0 * limit.rate;
                if self.limit.is_none()
                    && !limit.is_shared()
                    && !trial.queued
                    && clear
                    && detector.is_losing(trial.first.all)
                {
                    self.policed_at = Some(now);
                }
                self.meet(now, limit);
            }
            Finding::NotOurs(_) if jammed => {
                // A full queue may drop from one link of an uplink alone, so the others can seem to pass more than the line.
                let guess = self.line.rate.max(ALIKE * ALIKE * trial.first.offered());
                let rate = self.line.exactly().unwrap_or(guess);
                self.meet(now, Limit::shared(rate, trial.first.offered(), trial.passed.min(rate)));
            }
            Finding::NotOurs(loss) => {
                detector.excuse(loss);
                (self.limit, self.congested_until, self.policed_at) = (trial.before, now, None);
            }
        }
        if !matches!(finding, Finding::Ours(limit) if !limit.is_shared()) {
            self.next_trial = now + (now - self.moved_at).clamp(LEFT_ALONE, RAREST_TEST);
        }
    }

    /// Traffic has run into this limit.
    pub fn meet(&mut self, now: Time, limit: Limit) {
        let known = self.limit.map(|limit| limit.available).or(self.line.exactly());
        let same = known.is_some_and(|known| (known - limit.available).abs() < (ALIKE - 1.0) * limit.rate);
        if !same || self.limit.is_none() {
            self.bucket.forget_depth();
        }
        self.moved_at = if same || self.met_at.is_none() && ALIKE * limit.rate > self.line.rate {
            self.moved_at
        } else {
            now
        };
        (self.limit, self.met_at, self.congested_until) = (Some(limit), Some(now), now + self.rtt + LINGER);
        self.acted_at = if self.is_adjusting() {
            self.acted_at
        } else {
            self.acted_at.max(Time(now.0.saturating_sub(LINGER.0)))
        };
        // The limit is the better evidence.
        self.left = None;
    }
}
