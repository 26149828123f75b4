//! Keeps what is known of one bottleneck: a link's own, or an uplink that several links share.
//!
//! A sign of congestion leads to a trial, which sets the limit. Traffic *meets* a limit when it runs into it.
//!
//! Evidence has ranks. A train gives the first estimate of a line. A limit that traffic has met, or that the operator
//! has given, stands until a load has passed faster for longer than a [bucket](super::bucket) can explain.

use std::ops::Range;

use super::bucket::{Bucket, Passage};
use super::detector::{Detector, NOTABLE_QUEUE, Sign};
use super::estimate::{ALIKE, GAIN, LIGHT, Limit, Line, ROUGHLY};
use super::filler::MOST_FILLER;
use super::load::Load;
use super::pace::{self, LAG};
use super::ramp::Ramp;
use super::sizes::Sizes;
use super::trial::{Finding, Trial};
use super::usage::Shown;
use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// A queue that other people share is sent at most this many times the rate of ours that gets through it. So
/// our own load never makes a tunnel lose half of its packets, which would be taken for a failure.
const MOST_OVERLOAD: f64 = 1.6;
/// For this long after its last sign of congestion, a queue is still taken to be ours.
const LINGER: Span = Span::millis(400);
/// A trial that has lasted this long beyond a round trip is given up.
const LONGEST_TRIAL: Span = Span::secs(2);
/// A ramp that has lasted this long is given up. Even the deepest policer's bucket is spent sooner.
const LONGEST_RAMP: Span = Span::secs(15);
/// The wait between two tests of a limit is the limit's age divided by this. So a line that has just changed
/// is watched closely, and a steady one is seldom disturbed.
const TESTS_IN_ITS_AGE: u64 = 4;
/// The longest wait between two tests of a limit, and between two trains that are wanted.
pub(super) const RAREST_TEST: Span = Span::secs(30);
/// For this long after its limit has moved, a line is expected to change again, and is tested more readily.
const CHANGEABLE_FOR: Span = Span::secs(20);
/// Congestion that a trial has put down to others gets no new trial for at least this long. If the delay came
/// from a longer path, it is taken for distance in that time. A limit also counts as newly found for this
/// long.
const LEFT_ALONE: Span = Span::secs(5);
/// A limit that nothing has run into for this long no longer sets a pace.
const PACES_FOR: Span = Span::secs(60);
/// Other people's traffic is forgotten once there has been no sign of it for this long. A limit of our own that
/// nothing has run into for this long begins to [creep](Bottleneck::creep) up.
pub(super) const KEPT_FOR: Span = Span::secs(600);
/// A limit that has crept up so often is half as high again, and is forgotten.
const MOST_CREEPS: u8 = 10;

#[derive(Clone, Copy, Debug, Default)]
#[expect(clippy::large_enum_variant, reason = "the links of an uplink copy their bottleneck at every tick")]
enum Phase {
    #[default]
    Steady,
    Trial(Trial),
    Ramp(Ramp),
}

/// Where a limit comes from.
#[derive(Clone, Copy, Debug)]
pub(super) enum Source {
    /// The `bandwidth` of the configuration. Like a stored limit it is a *hint*, and paces nothing until traffic
    /// meets it.
    Configuration,
    /// The state file, which was read then.
    StateFile(Time),
    /// Traffic last met it `at` this time, in packets of this mean `size`.
    Traffic { at: Time, size: f64 },
}

/// Whether the line may pass far more than its limit once it has rested, as under a provider's burst credits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Credit {
    #[default]
    None,
    /// It had been carrying far more for a while when it met the limit.
    Spent,
    /// It has since rested, and the bucket has had time to fill. The limit still bounds grants, but sets no pace until it is met again.
    Saved,
}

/// A limit, with what is known of it.
#[derive(Clone, Copy, Debug)]
struct Known {
    limit: Limit,
    source: Source,
    /// When traffic first met a limit of about this rate.
    found_at: Time,
    /// The limit rests on a single trial.
    is_unconfirmed: bool,
    /// When the limit last crept up, and how often it has.
    crept: (Time, u8),
}

impl Known {
    fn new(limit: Limit, source: Source, found_at: Time) -> Self {
        Self { limit, source, found_at, is_unconfirmed: false, crept: (found_at, 0) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bottleneck {
    pub line: Line,
    known: Option<Known>,
    /// The highest limit of our own that a lower one has replaced. It stands again if that one is refuted, since a
    /// stall or other people's traffic may have set the lower one.
    former: Option<Rate>,
    /// The `bandwidth` of the configuration.
    declared: Option<Rate>,
    /// The rate that other people's traffic seems to leave us, judged by a train or by an unexplained queue.
    /// It bounds grants, and never sets a pace.
    pub left: Option<Rate>,
    /// When a train or a ramp last had anything to say of other people's traffic.
    left_at: Time,
    /// The pace is holding traffic back, so that traffic can test the limit.
    is_pressed: bool,
    pub sizes: Sizes,
    bucket: Bucket,
    credit: Credit,
    /// The rate that got through at the last sign of congestion, or the highest that has got through since.
    passed: Rate,
    phase: Phase,
    rtt: Span,
    /// Samples that began before this time have already been acted on, even if their echoes are yet to come.
    pub acted_at: Time,
    /// When the limit last changed markedly.
    moved_at: Time,
    /// The share of the pace that is given up so that the tunnel's queue empties.
    backoff: f64,
    congested_until: Time,
    next_trial: Time,
    /// When a trial last found that the congestion was ours.
    tried_at: Option<Time>,
    /// When traffic first ran into a policer, which no train could have revealed. A deep bucket lets
    /// its limit be refuted again and again, but the policer is then no longer news.
    pub policed_at: Option<Time>,
}

impl Bottleneck {
    pub fn limit(&self) -> Option<Limit> {
        self.known.map(|known| known.limit)
    }

    /// When traffic last met the limit, unless that is only a hint.
    fn met_at(&self) -> Option<Time> {
        if let Source::Traffic { at, .. } = self.known?.source { Some(at) } else { None }
    }

    /// Gives the limit another rate, on the same evidence.
    fn adjust(&mut self, limit: Limit) {
        self.known.iter_mut().for_each(|known| known.limit = limit);
    }

    pub fn capacity(&self) -> Rate {
        self.limit().map_or(self.line.rate, Limit::capacity)
    }

    /// The rate that grants may fill. A mere suspicion of other traffic never keeps out a light load, which
    /// can make no queue worse.
    pub fn room(&self) -> Rate {
        let left = self.left.map_or(Rate::INFINITY, |left| left.max(self.line.rate / LIGHT));
        left.min(self.packet_room().unwrap_or(self.capacity()))
    }

    /// The rate that is sure to pass in packets as small as the traffic's, if that is far under the capacity.
    pub fn packet_room(&self) -> Option<Rate> {
        self.sizes.room(self.line).filter(|&room| room < self.capacity())
    }

    pub fn rate(&self) -> Rate {
        self.limit().map_or(self.line.rate, |limit| limit.rate)
    }

    pub fn is_measured(&self) -> bool {
        self.limit().is_some() || self.line.exact
    }

    /// What has been measured, if the limit is a hint that traffic has yet to run into. A line that is faster
    /// than the hint does not refute it, since a policer lets trains through.
    pub fn beside_hint(&self) -> Option<Shown> {
        let hint = self.limit().filter(|_| self.met_at().is_none())?.rate;
        Some(Shown {
            rate: self.line.rate.min(hint),
            exact: self.line.exact && self.line.rate < ALIKE * hint,
        })
    }

    /// Whether the limit is *hearsay*: it is from the state file, and no traffic or train has
    /// borne it out. It may be a policer's, or the line may have grown.
    pub fn is_hearsay(&self) -> bool {
        matches!(self.known, Some(Known { source: Source::StateFile(_), .. }))
            && self.beside_hint().is_some_and(|shown| !shown.exact)
            && !self.is_on_trial()
    }

    /// The load with which to test a new limit that a light load seems to have met. A spell of loss or delay that ends
    /// during its trial sets such a limit too. The next few flows would then be moved off an empty tunnel.
    pub fn wanted_test(&self, now: Time) -> Option<Rate> {
        let Known { limit, found_at, is_unconfirmed, .. } = self.known?;
        (is_unconfirmed && now - found_at < PACES_FOR && LIGHT * limit.rate < self.line.rate)
            .then_some(2.0 * limit.rate)
    }

    /// Whether traffic is running into the limit just now.
    pub fn is_being_met(&self, now: Time) -> bool {
        self.met_at().is_some_and(|met| now - met < LINGER) && self.is_congested(now)
    }

    /// Whether there is a limit that traffic has not run into for a good while.
    pub fn is_unmet(&self, now: Time) -> bool {
        self.met_at().is_some_and(|met| now - met > LEFT_ALONE) && !self.is_on_trial()
    }

    /// Whether there is no limit, or only one that the line's own rate accounts for. A train would then show
    /// any gain of capacity.
    pub fn is_line_bound(&self) -> bool {
        self.limit().is_none_or(|limit| self.line.exact && self.line.rate < GAIN * limit.available)
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.phase, Phase::Trial(_))
    }

    pub fn is_ramping(&self) -> bool {
        matches!(self.phase, Phase::Ramp(_))
    }

    /// Whether a trial, a ramp or a backoff is changing the pace, so that hellos should be hurried.
    pub fn is_adjusting(&self) -> bool {
        !matches!(self.phase, Phase::Steady) || self.backoff > 0.0
    }

    pub fn is_congested(&self, now: Time) -> bool {
        !matches!(self.phase, Phase::Steady) || now < self.congested_until
    }

    /// Whether a trial has lately found that the congestion has nothing to do with our load.
    pub fn leaves_alone(&self, now: Time) -> bool {
        self.limit().is_none() && now < self.next_trial
    }

    /// Replaces all that is known of the limit with a hint, or with nothing.
    pub fn set_hint(&mut self, now: Time, rate: Option<Rate>, source: Source) {
        let rate = rate.filter(|rate| rate.is_normal() && *rate > 0.0);
        let known = rate.map(|rate| Known::new(Limit::exclusive(rate), source, Time(0)));
        let declared = rate.filter(|_| matches!(source, Source::Configuration));
        *self =
            Self { line: self.line, sizes: self.sizes, known, declared, moved_at: now, ..Self::default() };
    }

    /// Forgets all that is known of the limit, but for the `bandwidth` of the configuration.
    pub fn keep_only_declared(&mut self, now: Time) {
        self.set_hint(now, self.declared, Source::Configuration);
    }

    pub fn is_only_declared(&self) -> bool {
        matches!(self.known, Some(Known { source: Source::Configuration, .. }))
    }

    /// Whether a trial has just left a new limit, which the line's rate does not explain.
    pub fn has_new_limit(&self, now: Time) -> bool {
        self.known.is_some_and(|known| {
            let is_the_lines = (1.0 / ALIKE..ALIKE).contains(&(known.limit.rate / self.line.rate));
            now - known.found_at < self.rtt + LONGEST_TRIAL && !is_the_lines
        }) && self.tried_at.is_some_and(|at| now - at < LINGER)
    }

    /// Hands an uplink's new limit over to the one link that has met it, which sent this `share` of the uplink's load.
    /// Returns that link's bottleneck. The uplink is left with the limit that it had before.
    pub fn hand_over_limit(&mut self, now: Time, share: f64, before: Option<&Self>) -> Self {
        let mut own = Self { former: None, declared: before.and_then(|it| it.declared), ..*self };
        if let Some(Limit { available, rate }) = self.limit() {
            own.adjust(Limit { available: share * available, rate: share * rate });
            // A train may have taken the tunnel's own bottleneck for the line.
            self.line.passed(available);
        }
        own.interrupt(now);
        self.interrupt(now);
        self.refute(0.0);
        (self.congested_until, self.tried_at) = (now, None);
        self.policed_at.take_if(|at| now - *at < LONGEST_TRIAL);
        own
    }

    /// Drops a limit that the line is too slow for.
    pub fn bound_by(&mut self, line: Rate) {
        self.known.take_if(|known| known.limit.rate > ALIKE * line);
    }

    /// Ends a trial or a ramp.
    pub fn interrupt(&mut self, now: Time) {
        (self.phase, self.backoff, self.acted_at) = (Phase::Steady, 0.0, now);
    }

    /// Ends a ramp, or the step of a trial that needs filler.
    pub fn stop_filler(&mut self, now: Time) {
        match &mut self.phase {
            Phase::Trial(trial) if trial.raised.is_some() => trial.lower(now),
            Phase::Ramp(_) => self.interrupt(now),
            _ => {}
        }
    }

    /// The total load that filler is to bring the link up to. It is zero unless a ramp with filler is under
    /// way.
    pub fn filled_to(&self) -> Rate {
        match self.phase {
            Phase::Ramp(ramp) if ramp.fills => ramp.level,
            Phase::Trial(trial) => trial.raised.unwrap_or(0.0),
            _ => 0.0,
        }
    }

    /// Whether traffic has run into the limit lately enough to be held to it. A line may be limited in packets and
    /// not in bytes, so far larger packets must meet the limit for themselves.
    pub fn paces(&self, now: Time) -> bool {
        let Some(Known { source: Source::Traffic { at, size }, .. }) = self.known else { return false };
        self.credit != Credit::Saved
            && now - at < PACES_FOR
            && (self.sizes.of_traffic() < ROUGHLY * size || self.is_adjusting())
    }

    pub fn pace(&self, now: Time, load: Load) -> Option<Rate> {
        let limit = self.limit().filter(|_| self.paces(now));
        let most = |limit: Limit| {
            let light = self.line.rate.min(limit.rate) / LIGHT;
            Some((MOST_OVERLOAD * self.passed.max(limit.available)).max(light))
                .filter(|&it| it < load.offered())
        };
        let usual = limit.and_then(|limit| pace::pace(limit, load, self.backoff).or(most(limit)));
        match self.phase {
            Phase::Steady | Phase::Trial(Trial { raised: Some(_), .. }) => usual,
            Phase::Trial(trial) => Some(trial.pace(self.backoff)),
            Phase::Ramp(ramp) => usual.map(|usual| usual.max(ramp.level)),
        }
    }

    /// Raises a limit that has long gone untested by a small step each minute, for as long as it keeps out the rate
    /// that is `asked`. No filler can load a fast line, so traffic must do that. If the limit still holds, it is then
    /// met by an excess of one step, and not by everyone at once. The operator's word does not age so.
    pub fn creep(&mut self, now: Time, asked: Rate) {
        let Some(Known { limit, source: Source::Traffic { at, .. } | Source::StateFile(at), crept, .. }) =
            self.known
        else {
            return;
        };
        let is_declared = self.declared.is_some_and(|rate| ALIKE * limit.rate > rate);
        let is_due = asked > limit.rate && now - crept.0 > PACES_FOR && !self.is_line_bound() && !is_declared;
        match () {
            () if now - at <= KEPT_FOR => {}
            () if limit.is_shared() || is_due && crept.1 == MOST_CREEPS => self.refute(limit.available),
            () if is_due => {
                self.known = self.known.map(|known| Known {
                    limit: Limit::exclusive(GAIN * limit.rate),
                    crept: (now, crept.1 + 1),
                    ..known
                })
            }
            () => {}
        }
    }

    /// Drops the limit, because this rate has `passed`.
    fn refute(&mut self, passed: Rate) {
        let former = self.former.take().filter(|&former| ALIKE * former > passed);
        self.known = self
            .known
            .zip(former)
            .map(|(known, rate)| Known::new(Limit::exclusive(rate), known.source, Time(0)));
        self.bucket.forget_depth();
        self.bucket.fill();
    }

    /// Ends a trial or a ramp that has lasted too long. If the pace is holding traffic back and a test is due, it
    /// starts a ramp.
    pub fn tick(&mut self, now: Time, load: Load) {
        let longest = if self.is_ramping() { LONGEST_RAMP } else { self.rtt + LONGEST_TRIAL };
        if self.is_adjusting() && now - self.acted_at > longest {
            self.interrupt(now);
        }
        // Through jitter no train can tell that other people have gone, and filler reaches only so far.
        self.left = self.left.filter(|_| now - self.left_at <= KEPT_FOR);
        self.is_pressed = self.pace(now, load).is_some_and(|pace| GAIN * load.offered() > pace);
        let interval = ((now - self.moved_at) / TESTS_IN_ITS_AGE).min(RAREST_TEST);
        // A train disturbs a steady line less than a ramp does, and shows as much unless a policer or other
        // people's traffic sets the limit. But trains are rare, and TCP wants the rate of a changeable line at once.
        let is_needed = !self.is_line_bound() || load.bulk > 0.0 && now - self.moved_at < CHANGEABLE_FOR;
        if let Some(limit) = self.limit()
            && self.is_pressed
            && is_needed
            && now - self.acted_at > interval.max(self.rtt + LAG)
            && !self.is_adjusting()
        {
            self.start_ramp(now, limit, None);
        }
    }

    pub fn start_ramp(&mut self, now: Time, limit: Limit, wanted: Option<Rate>) {
        // A ramp overshoots the real limit by as much as it rises while one measurement comes back. A steeper
        // ramp is worth that if the limit has only just been found, or the link is unmeasured.
        let step = if now - self.moved_at < LEFT_ALONE && wanted.is_none() || !self.is_measured() {
            ALIKE
        } else {
            GAIN
        } - 1.0;
        let ramp = Ramp::new(limit, step / (self.rtt + LAG).as_secs(), wanted);
        (self.phase, self.acted_at) = (Phase::Ramp(ramp), now);
        self.bucket.begin_ramp(ramp.fills);
    }

    /// Whether the `offered` load is under a limit of our own by enough that any bucket fills.
    pub fn is_saving(&self, offered: Rate) -> bool {
        self.limit().is_some_and(|limit| !limit.is_shared() && GAIN * offered < limit.rate)
    }

    /// Whether a rested train may show that a new limit has no bucket, or confirm that the line has become faster.
    pub fn wants_rested_train(&self, now: Time) -> bool {
        self.bucket.wants_train() && self.known.is_some_and(|known| now - known.found_at < LEFT_ALONE)
            || self.bucket.awaits_confirmation(now)
    }

    /// Takes a train, the `line` as it is known with that train, and bounds on what other people leave of the line,
    /// if the train could tell. If only a ramp could show that there is more room, it returns the limit from which
    /// that ramp would start.
    pub fn hear_train(
        &mut self,
        now: Time,
        train: Passage,
        line: Line,
        left: Option<Range<Rate>>,
    ) -> Option<Limit> {
        let was_line_bound = self.is_line_bound();
        self.line = line;
        if let Some(limit) = self.limit().filter(|limit| train.is_rested && !limit.is_shared()) {
            self.bucket.hear_rested_train(train, limit.rate);
        }
        if let Some(left) = left {
            self.left_at = now;
            // One hello's delay is a rough measure. So the first train that suggests other people's traffic
            // leaves only half of the room that it shows. A later train that may have met none gives back half
            // of the further room that it shows, because one train in many is wrong by that much.
            let room = |rate| Limit::left(rate, line.rate).capacity();
            self.left = match self.left {
                _ if self.limit().is_some() || ALIKE * left.start > line.rate => None,
                known if ALIKE * left.end < line.rate => known.or(Some(room(left.start / 2.0))),
                known => known.map(|known| known.max(known.midpoint(room(left.start)))),
            };
        }
        let Some(limit) = self.limit() else {
            let bound = (!line.exact && line.rate > 0.0).then(|| Limit::exclusive(line.rate));
            return self.left.map(|left| Limit::left(left, line.rate)).or(bound);
        };
        if !limit.is_shared() && self.bucket.is_outlasted_by(now, train, limit.rate) && !self.is_line_bound()
        {
            self.refute(train.line.rate);
        } else if self.is_line_bound()
            && let Some(Known { source: Source::Traffic { at, .. }, .. }) = &mut self.known
        {
            *at = now;
        } else if was_line_bound && !self.is_line_bound() && self.is_pressed && !self.is_adjusting() {
            self.start_ramp(now, limit, None);
        }
        self.limit().filter(|_| !self.is_line_bound())
    }

    /// Takes the latest sample, which the detector must already have seen.
    pub fn observe(&mut self, now: Time, sample: Sample, detector: &mut Detector, load: Load, rtt: Span) {
        self.rtt = rtt;
        let rate = if let Phase::Trial(trial) = self.phase {
            trial.passed
        } else {
            self.limit().map_or(0.0, |it| it.available)
        };
        self.bucket.observe(&sample, rate);
        let sign = detector
            .sign(load.bulk > 0.0, self.paces(now) && self.limit().is_some_and(|it| load.firm > it.rate));
        self.passed = sign.map_or(self.passed.max(sample.delivered()), |(_, run)| detector.passed(&run));
        match (self.phase, sign) {
            (Phase::Trial(mut trial), _) => match trial.observe(now, sample, detector, self.line) {
                Some(finding) => self.conclude(now, finding, &trial, detector),
                None => self.phase = Phase::Trial(trial),
            },
            (Phase::Ramp(Ramp { from, .. }), Some((sign, run)))
                if sign > Sign::Standing || load.bulk > 0.0 =>
            {
                self.interrupt(now);
                self.known.iter_mut().for_each(|known| known.is_unconfirmed = false);

                // A ramp ends at the first sign, so its measurement is short and rough. It may raise the
                // limit but not lower it. If the limit really is lower, a trial will show that.
                let passed = detector.passed(&run).min(detector.passed(&sample)).min(run.offered());
                let (found, error) = (
                    from.found_again(run.offered(), passed),
                    GAIN - 1.0 + if sign == Sign::Losing { 2.0 / run.all.packets } else { 0.0 },
                );
                if (passed / from.rate - 1.0).abs() < ALIKE.sqrt() - 1.0 {
                    self.bucket.measure();
                }
                self.bucket.empty();
                let known =
                    self.limit().unwrap_or(Limit::left(from.available.max(load.offered()), from.rate));
                if self.limit().is_some() || sign > Sign::Growing {
                    self.meet(
                        now,
                        if found.available > known.available + error * from.rate { found } else { known },
                    );
                } else {
                    // Delay alone sets no limit, so this only bounds the room.
                    self.left = Some(found.capacity().max(self.left.unwrap_or(self.line.rate)));
                    (self.left_at, self.congested_until) = (now, now + LINGER);
                }
            }
            (Phase::Steady, Some((Sign::Standing, _)))
                if self.backoff > 0.0 && sample.delivered() > GAIN.sqrt() * sample.offered() => {}
            (Phase::Steady, Some(sign)) => self.believe(now, sign, detector, load),
            _ => self.pass(now, &sample, detector, load),
        }
        self.review_credit(now, load, detector.carried);
        // A queue that shrinks while we back off is ours, so the link stays congested until the queue has
        // gone.
        let queues = self.is_congested(now) && sample.queue > detector.noise();
        if queues
            && detector.is_busy(&sample)
            && sample.queue + detector.jitter() < sample.queue_before
            && self.backoff > 0.0
        {
            self.congested_until = self.congested_until.max(now + LINGER);
        }
        let paced = self.pace(now, load).is_some() && !self.is_ramping();
        self.backoff = if queues && paced { pace::backoff(sample.queue, rtt) } else { 0.0 };
    }

    /// Call it after each sample, with the rate that has lately been `carried` without trouble.
    fn review_credit(&mut self, now: Time, load: Load, carried: Rate) {
        let is_met = self.met_at() == Some(now);
        self.credit = match self.credit {
            _ if is_met && carried > ROUGHLY * self.rate() => Credit::Spent,
            Credit::Saved if is_met => Credit::None,
            Credit::Spent if self.bucket.is_full() && 2.0 * load.offered() < self.rate() => Credit::Saved,
            credit => credit,
        };
    }

    /// Takes a sample that brought no sign of congestion. Traffic that passes faster than the limit, for
    /// longer than any policer's bucket explains, refutes the limit.
    fn pass(&mut self, now: Time, sample: &Sample, detector: &Detector, load: Load) {
        let overdrawn = self.bucket.is_overdrawn() || self.limit().is_none_or(Limit::is_shared);
        if let Phase::Ramp(ramp) = &mut self.phase {
            // The ramp climbs freely on a line that has just changed, if it carries TCP or the pace is
            // dropping firm traffic. Such traffic has more to lose by waiting than by overshooting.
            let (age, dropping) = (now - self.moved_at, load.firm > ramp.level && !ramp.fills);
            ramp.climb(
                sample,
                overdrawn || age < LEFT_ALONE && load.bulk > 0.0 || age < CHANGEABLE_FOR && dropping,
            );
            if self.known.is_some()
                && load.bulk == 0.0
                && sample.queue > sample.queue_before.max(detector.noise() * 2)
            {
                ramp.give_way();
            }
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
        if let Some(limit) = self.limit().filter(|limit| overdrawn && rate > margin(limit) * limit.available)
        {
            self.refute(rate);
            // Other people may still take the rest of a shared line.
            self.left = limit.is_shared().then(|| Limit::left(rate, limit.rate).capacity());
            (self.moved_at, self.next_trial, self.left_at) = (now, now, now);
        } else if let Some(limit) = self.limit().filter(|limit| firm_passed && !limit.is_shared()) {
            // There is too little traffic to refute the limit, but all of it has passed. So the limit is
            // raised until the pace drops none of it.
            self.adjust(Limit::exclusive(limit.rate.max(GAIN.sqrt() * rate)));
        }
    }

    pub fn is_filled_by(&self, load: Rate) -> bool {
        let known = [self.line.exactly(), self.limit().map(|limit| limit.available)];
        known.into_iter().flatten().any(|known| ALIKE * load > known)
    }

    /// Acts on a sign of congestion while no trial or ramp is under way. Unless the link carries bulk, delay
    /// alone is put down to our load only if that load is near the most that the link is known to pass.
    fn believe(&mut self, now: Time, (sign, run): (Sign, Sample), detector: &Detector, load: Load) {
        let passed = detector.passed(&run);
        let near = self.is_filled_by(passed);
        let shared = self.limit().filter(|limit| limit.is_shared() && ALIKE * passed < limit.rate);
        // A queue that forms while saved credit lets far more than the limit pass is not that limit's.
        let known =
            self.limit().filter(|limit| self.credit != Credit::Saved || passed < ROUGHLY * limit.rate);
        if sign <= Sign::Growing
            && load.bulk == 0.0
            && (!near || sign == Sign::Standing && load.firm < self.rate())
        {
            if sign == Sign::Growing {
                self.congested_until = now + LINGER;
            }
        } else if sign == Sign::Growing && near && shared.is_none() {
            // The queue comes from a slight overload or from a stall, and pacing empties it in either case. If it does
            // not, the queue will stand and bring a trial. A known limit is kept, because after a stall the rate that
            // passed is only the rate that was offered.
            self.meet(
                now,
                known.filter(|it| !it.is_shared()).unwrap_or(Limit::exclusive(self.line.rate.max(passed))),
            );
        } else if now >= self.next_trial
            || shared.is_none() && (sign > Sign::Growing || self.limit().is_some_and(Limit::is_shared))
        {
            let mut trial = Trial::new(now, (sign, run), detector, known);
            let fits = load.bulk == 0.0 && self.limit().is_none_or(|limit| load.firm < limit.available);
            let load = run.offered();
            let raised = (ALIKE * ALIKE * load).min(self.line.rate / GAIN).min(load + MOST_FILLER);
            let has_room = GAIN * GAIN * GAIN * load < self.line.rate;
            trial.raised = (sign == Sign::Losing && !trial.queued && fits && has_room).then_some(raised);
            (self.phase, self.acted_at) = (Phase::Trial(trial), now);
            self.bucket.empty();
            // A route moves only once a minute, so the capacity is usually not lowered until the trial has
            // shown how far. It is lowered at once only if an overflow is clearly of our own making.
            if sign == Sign::Overflowing
                && shared.is_none()
                && (near || !self.is_measured() && run.offered() > ALIKE * detector.carried)
            {
                self.meet(now, Limit::exclusive(passed));
            }
        } else if let Some(shared) = shared.filter(|_| sign > Sign::Standing) {
            // A full queue need not drop from all senders alike, so this measurement may only lower the
            // limit. It takes a trial or a ramp to find more room.
            let found = shared.found_again(run.offered(), passed.min(run.offered()));
            self.meet(now, if found.available < shared.available { found } else { shared });
        }
    }

    fn conclude(&mut self, now: Time, finding: Finding, trial: &Trial, detector: &mut Detector) {
        (self.phase, self.acted_at) = (Phase::Steady, now);
        let jammed = detector.is_jammed();
        match finding {
            Finding::Ours(limit) => {
                // Loss without a queue points to a policer, provided that jitter hides no queue and that no
                // hello has met one. A shallow buffer on a line whose rate swings is empty much of the time.
                let clear = detector.noise() < NOTABLE_QUEUE / 2 && !detector.has_met_queue();
                let policed = self.limit().is_none()
                    && !limit.is_shared()
                    && !trial.queued
                    && clear
                    && detector.is_losing(trial.first.all);
                self.meet(now, limit);
                self.tried_at = Some(now);
                let is_first = trial.before.is_none() && self.policed_at.is_none();
                self.known.iter_mut().for_each(|known| known.is_unconfirmed = is_first);
                if policed {
                    self.policed_at.get_or_insert(now);
                    self.bucket.found_policer(limit.rate, trial.first.offered(), detector.carried);
                }
            }
            Finding::NotOurs(_) if jammed => {
                // The queue is jammed although our load made no difference, so other traffic shares it. What
                // passed is capped at the line's rate: a full queue may drop from one link of an uplink
                // alone, and the others then seem to pass more than the line.
                let guess = self.line.rate.max(ALIKE * ALIKE * trial.first.offered());
                let rate = self.line.exactly().unwrap_or(guess);
                self.meet(now, Limit::shared(rate, trial.first.offered(), trial.passed.min(rate)));
            }
            Finding::NotOurs(loss) => {
                detector.excuse(loss);
                self.known = self.known.zip(trial.before).map(|(known, limit)| Known { limit, ..known });
                self.former
                    .take_if(|former| trial.before.is_none_or(|limit| ALIKE * limit.available > *former));
                self.congested_until = now;
            }
        }
        if !matches!(finding, Finding::Ours(limit) if !limit.is_shared()) {
            self.next_trial = now + (now - self.moved_at).clamp(LEFT_ALONE, RAREST_TEST);
        }
    }

    /// Notes that traffic has run into this limit, which replaces any earlier one.
    pub fn meet(&mut self, now: Time, limit: Limit) {
        let own = self.limit().filter(|old| !old.is_shared()).map(|old| old.rate);
        self.former =
            own.into_iter().chain(self.former).reduce(Rate::max).filter(|&old| old > ALIKE * limit.available);
        let known = self.limit().map(|limit| limit.available).or(self.line.exactly());
        let same = known.is_some_and(|known| (known - limit.available).abs() < (ALIKE - 1.0) * limit.rate);
        let kept = self.known.filter(|_| same);
        if kept.is_none() {
            self.bucket.forget_depth();
        }
        // Even a small fall is a move, so that a ramp tests it at once. Otherwise noise could lower the limit step by
        // step, faster than it is tested.
        let stands = same && known.is_some_and(|known| GAIN * limit.available > known);
        self.moved_at = if stands || self.met_at().is_none() && ALIKE * limit.rate > self.line.rate {
            self.moved_at
        } else {
            now
        };
        let source = Source::Traffic { at: now, size: self.sizes.of_traffic() };
        self.known = Some(kept.map_or(Known::new(limit, source, now), |kept| Known {
            limit,
            source,
            crept: (now, 0),
            ..kept
        }));
        self.congested_until = now + self.rtt + LINGER;
        // A limit that traffic has met is better evidence than a train's guess at what other people leave.
        self.left = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_beyond_a_limit_that_traffic_has_met_takes_two_trains_some_seconds_apart() {
        // A train shows 250 at time 0, and another shows `rate` so many seconds later.
        let room = |(seconds, rate): (u64, Rate)| {
            let (line, mut bottleneck) = (Passage::example, Bottleneck::default());
            bottleneck.meet(Time(0), Limit::exclusive(100.0));
            bottleneck.hear_train(Time(0), line(100.0), line(100.0).line, None);
            bottleneck.hear_train(Time(0), line(250.0), line(250.0).line, Some(250.0..250.0));
            bottleneck.hear_train(Time(0) + Span::secs(seconds), line(rate), line(rate).line, None);
            bottleneck.room()
        };
        assert_eq!([(1, 250.0), (3, 100.0), (3, 250.0)].map(room), [100.0, 100.0, 250.0]);
    }

    #[test]
    fn an_old_limit_creeps_up_only_while_it_keeps_traffic_out_and_then_goes() {
        let limits = |asked| {
            let mut bottleneck = Bottleneck::default();
            bottleneck.meet(Time(0), Limit::exclusive(100.0));
            let limit = |minute: u64| {
                bottleneck.creep(Time(0) + Span::secs(61 * minute), asked);
                bottleneck.limit().map(|it| it.rate.round())
            };
            let limits: Vec<_> = (0..30).map(limit).collect();
            [9, 10, 19, 20].map(|minute| limits[minute])
        };
        assert_eq!(limits(0.0), [Some(100.0); 4]);
        assert_eq!(limits(200.0), [Some(100.0), Some(104.0), Some(148.0), None]);
    }

    #[test]
    fn other_peoples_traffic_is_forgotten_once_there_has_long_been_no_sign_of_it() {
        let (mut bottleneck, line) = (Bottleneck::default(), Passage::example(100.0));
        bottleneck.hear_train(Time(0), line, line.line, Some(40.0..40.0));
        let is_whole = [KEPT_FOR / 2, KEPT_FOR * 2].map(|later| {
            bottleneck.hear_train(Time(0) + later, line, line.line, None);
            bottleneck.tick(Time(0) + later, Load::default());
            bottleneck.room() == 100.0
        });
        assert_eq!(is_whole, [false, true]);
    }
}
