//! Keeps what is known of one bottleneck: a link's own, or an uplink that several links share.
//!
//! A sign of congestion leads to a trial, which sets the limit. Traffic *meets* a limit when it runs into it.
//!
//! Evidence has ranks. A train gives the first estimate of a line. A limit that traffic has met, or that the operator
//! has given, stands until a load has passed faster for longer than a [bucket](super::bucket) can explain.

use std::ops::Range;

use super::bucket::{Bucket, Passage};
use super::detector::{Detector, NOTABLE_QUEUE, Sign};
use super::estimate::{ALIKE, GAIN, LIGHT, Limit, Line};
use super::load::Load;
use super::pace::{self, LAG};
use super::ramp::Ramp;
use super::sizes::Sizes;
use super::train::Order;
use super::trial::{Finding, Trial};
use super::usage::Shown;
use crate::link::sample::{Sample, Tally};
use crate::{Rate, Span, Time};

/// A queue that other people share is sent at most this many times the rate of ours that gets through it. So
/// our own load never makes a tunnel lose half of its packets, which would be taken for a failure.
const MOST_OVERLOAD: f64 = 1.6;
/// For this long after its last sign of congestion, a queue is still taken to be ours.
const LINGER: Span = Span::millis(400);
/// A trial that has lasted this long beyond a round trip is given up.
const LONGEST_TRIAL: Span = Span::secs(2);
/// A policer's loss comes back and has had its second trial within this time of the first.
const RETRIED_WITHIN: Span = Span::secs(5);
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
/// A train confirms that a line has become faster only this long after the first that showed it.
const CONFIRMED_AFTER: Span = Span::secs(2);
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

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bottleneck {
    pub line: Line,
    pub limit: Option<Limit>,
    /// The rate that other people's traffic seems to leave us, judged by a train or by an unexplained queue.
    /// It bounds grants, and never sets a pace.
    pub left: Option<Rate>,
    /// When a train or a ramp last had anything to say of other people's traffic.
    left_at: Time,
    /// `left` is only a limit that one train has refuted, and lasts until a later one.
    pub awaits_train: bool,
    /// The pace is holding traffic back, so that traffic can test the limit.
    is_pressed: bool,
    pub sizes: Sizes,
    bucket: Bucket,
    /// The rate that got through at the last sign of congestion, or the highest that has got through since.
    passed: Rate,
    phase: Phase,
    rtt: Span,
    /// Samples that began before this time have already been acted on, even if their echoes are yet to come.
    pub acted_at: Time,
    /// When traffic last ran into the limit. It is `None` for a hint that traffic has yet to run into.
    met_at: Option<Time>,
    /// When the state file gave the hint. Any other hint is from the configuration, or from traffic that has just failed.
    pub told_at: Option<Time>,
    /// When traffic first met a limit of about this rate.
    found_at: Time,
    /// When the limit last crept up, and how often it has since traffic met it.
    crept: (Time, u8),
    /// When the limit last changed markedly.
    moved_at: Time,
    /// The share of the pace that is given up so that the tunnel's queue empties.
    backoff: f64,
    congested_until: Time,
    next_trial: Time,
    /// Until this time, a trial follows an earlier one that settled nothing.
    retried_until: Time,
    /// Until this time the limit rests on a single trial, and is worth a test.
    unconfirmed_until: Time,
    /// When traffic first ran into a policer, which no train could have revealed. A deep bucket lets
    /// its limit be refuted again and again, but the policer is then no longer news.
    pub policed_at: Option<Time>,
}

impl Bottleneck {
    pub fn capacity(&self) -> Rate {
        self.limit.map_or(self.line.rate, Limit::capacity)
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
        self.limit.map_or(self.line.rate, |limit| limit.rate)
    }

    pub fn is_measured(&self) -> bool {
        self.limit.is_some() || self.line.exact
    }

    /// What has been measured, if the limit is a hint that traffic has yet to run into. A line that is faster
    /// than the hint does not refute it, since a policer lets trains through.
    pub fn beside_hint(&self) -> Option<Shown> {
        let hint = self.limit.filter(|_| self.met_at.is_none())?.rate;
        Some(Shown {
            rate: self.line.rate.min(hint),
            exact: self.line.exact && self.line.rate < ALIKE * hint,
        })
    }

    /// Whether the limit is *hearsay*: it is from the state file, and no traffic or train has
    /// borne it out. It may be a policer's, or the line may have grown.
    pub fn is_hearsay(&self) -> bool {
        self.told_at.is_some() && self.beside_hint().is_some_and(|shown| !shown.exact) && !self.is_on_trial()
    }

    /// The load with which to test a new limit that a light load seems to have met. A spell of loss or delay that ends
    /// during its trial sets such a limit too. The next few flows would then be moved off an empty tunnel.
    pub fn wanted_test(&self, now: Time) -> Option<Rate> {
        let is_doubtful = |limit: &Limit| now < self.unconfirmed_until && LIGHT * limit.rate < self.line.rate;
        self.limit.filter(is_doubtful).map(|limit| 2.0 * limit.rate)
    }

    /// Whether traffic is running into the limit just now.
    pub fn is_being_met(&self, now: Time) -> bool {
        self.limit.is_some() && self.met_at.is_some_and(|met| now - met < LINGER) && self.is_congested(now)
    }

    /// Whether there is a limit that traffic has not run into for a good while.
    pub fn is_unmet(&self, now: Time) -> bool {
        self.limit.is_some() && self.met_at.is_some_and(|met| now - met > LEFT_ALONE) && !self.is_on_trial()
    }

    /// Whether there is no limit, or only one that the line's own rate accounts for. A train would then show
    /// any gain of capacity.
    pub fn is_line_bound(&self) -> bool {
        self.limit.is_none_or(|limit| self.line.exact && self.line.rate < GAIN * limit.available)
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
        self.limit.is_none() && now < self.next_trial
    }

    pub fn set_hint(&mut self, now: Time, capacity: Option<Rate>) {
        *self = Self {
            line: self.line,
            sizes: self.sizes,
            limit: capacity.map(Limit::exclusive),
            moved_at: now,
            ..Self::default()
        };
    }

    /// Notes that our train is about to queue in a full tunnel, so that the pace backs off to empty that
    /// queue.
    pub fn expect_queue(&mut self, now: Time) {
        self.congested_until = now + self.rtt + LINGER;
    }

    /// Ends a trial or a ramp.
    pub fn interrupt(&mut self, now: Time) {
        (self.phase, self.backoff, self.acted_at) = (Phase::Steady, 0.0, now);
    }

    /// The total load that filler is to bring the link up to. It is zero unless a ramp with filler is under
    /// way.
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
            Phase::Steady | Phase::Trial(Trial { train: Some(_), .. }) => usual,
            Phase::Trial(trial) => Some(trial.pace(self.backoff)),
            Phase::Ramp(ramp) => usual.map(|usual| usual.max(ramp.level)),
        }
    }

    /// Raises a limit that has long gone untested by a small step each minute, for as long as it keeps out the rate
    /// that is `asked`. No filler can load a fast line, so traffic must do that. If the limit still holds, it is then
    /// met by an excess of one step, and not by everyone at once.
    pub fn creep(&mut self, now: Time, asked: Rate) {
        let is_old = self.met_at.or(self.told_at).is_some_and(|at| now - at > KEPT_FOR);
        self.limit.take_if(|limit| is_old && limit.is_shared());
        let is_due = is_old && now - self.crept.0 > PACES_FOR && !self.is_line_bound();
        if let Some(limit) = self.limit.as_mut().filter(|limit| is_due && asked > limit.rate) {
            (*limit, self.crept) = (Limit::exclusive(GAIN * limit.rate), (now, self.crept.1 + 1));
            self.limit.take_if(|_| self.crept.1 > MOST_CREEPS);
        }
    }

    /// Ends a trial or a ramp that has lasted too long. If the pace is holding traffic back and a test is due, it
    /// starts a ramp. `is_mixed` says that the load has several priorities.
    pub fn tick(&mut self, now: Time, load: Load, is_mixed: bool) {
        let longest = if self.is_ramping() { LONGEST_RAMP } else { self.rtt + LONGEST_TRIAL };
        if self.is_adjusting() && now - self.acted_at > longest {
            self.interrupt(now);
        }
        // Through jitter no train can tell that other people have gone, and filler reaches only so far.
        self.left.take_if(|_| now - self.left_at.max(self.met_at.unwrap_or_default()) > KEPT_FOR);
        self.is_pressed = self.pace(now, load).is_some_and(|pace| GAIN * load.offered() > pace);
        // Firm traffic above the limit is being dropped anyway, so it has nothing to lose by frequent tests.
        // A higher priority beside it has.
        let rarest = if load.firm > self.rate() && !is_mixed { LEFT_ALONE } else { RAREST_TEST };
        let interval = ((now - self.moved_at) / TESTS_IN_ITS_AGE).min(rarest);
        // A train disturbs a steady line less than a ramp does, and shows as much unless a policer or other
        // people's traffic sets the limit.
        let needed = !self.is_line_bound() || load.bulk > 0.0 && now - self.moved_at < CHANGEABLE_FOR;
        if !self.is_line_bound() && 2.0 * load.offered() < self.capacity() {
            // The load has fallen far under the limit, so the limit counts as new again. The next traffic may
            // find another, as larger packets do where the limit is on packets a second.
            self.moved_at = now;
        }
        if let Some(limit) = self.limit
            && self.is_pressed
            && needed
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
    }

    /// Whether the `offered` load is under a limit of our own by enough that any bucket fills.
    pub fn is_saving(&self, offered: Rate) -> bool {
        self.limit.is_some_and(|limit| !limit.is_shared() && GAIN * offered < limit.rate)
    }

    /// Whether the limit is new, and a rested train may yet show that it has no bucket.
    pub fn wants_rested_train(&self, now: Time) -> bool {
        self.bucket.wants_train() && now - self.found_at < LEFT_ALONE
    }

    /// Takes a train, the `line` as it is known with that train, and bounds on what other people leave of the line, if the train could tell. If only a ramp could
    /// show that there is more room, it returns the limit from which that ramp would start.
    pub fn hear_train(
        &mut self,
        now: Time,
        train: Passage,
        line: Line,
        left: Option<Range<Rate>>,
    ) -> Option<Limit> {
        let was_line_bound = self.is_line_bound();
        self.line = line;
        if let Some(limit) = self.limit.filter(|limit| train.is_rested && !limit.is_shared()) {
            self.bucket.hear_rested_train(train, limit.rate);
        }
        if self.awaits_train && now - self.left_at >= CONFIRMED_AFTER {
            (self.left, self.awaits_train) = (None, false);
        }
        if let Some(left) = left.filter(|_| !self.awaits_train) {
            self.left_at = now;
            // One hello's delay is a rough measure. So the first train that suggests other people's traffic
            // leaves only half of the room that it shows. A later train that may have met none gives back half
            // of the further room that it shows, because one train in many is wrong by that much.
            let room = |rate| Limit::left(rate, line.rate).capacity();
            self.left = match self.left {
                _ if self.limit.is_some() || ALIKE * left.start > line.rate => None,
                known if ALIKE * left.end < line.rate => known.or(Some(room(left.start / 2.0))),
                known => known.map(|known| known.max(known.midpoint(room(left.start)))),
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
        } else if !limit.is_shared() && self.bucket.is_outlasted_by(train, limit.rate) {
            // The line is faster now. It may be so only for a moment, and a grant that is
            // wrong costs a minute. So the room stays at what traffic has met until a later train agrees.
            (self.limit, self.left) = (None, self.met_at.map(|_| limit.capacity()));
            (self.left_at, self.awaits_train) = (now, self.left.is_some());
        } else if was_line_bound && self.is_pressed && !self.is_adjusting() {
            self.start_ramp(now, limit, None);
        }
        self.limit.filter(|_| !self.is_line_bound())
    }

    /// Takes the latest sample, which the detector must already have seen.
    pub fn observe(&mut self, now: Time, it: Sample, detector: &mut Detector, load: Load, rtt: Span) {
        self.rtt = rtt;
        let rate = if let Phase::Trial(trial) = self.phase {
            trial.passed
        } else {
            self.limit.map_or(0.0, |it| it.available)
        };
        self.bucket.observe(&it, rate);
        let sign = detector
            .sign(load.bulk > 0.0, self.paces(now) && self.limit.is_some_and(|it| load.firm > it.rate));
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
                self.unconfirmed_until = now;
                if sign >= Sign::Losing {
                    self.bucket.ran_dry();
                }
                // A ramp ends at the first sign, so its measurement is short and rough. It may raise the
                // limit but not lower it. If the limit really is lower, a trial will show that.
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
                    // Delay alone sets no limit, so this only bounds the room.
                    self.left = Some(found.capacity().max(self.left.unwrap_or(self.line.rate)));
                    (self.left_at, self.congested_until) = (now, now + LINGER);
                }
            }
            (Phase::Steady, Some((Sign::Standing, _)))
                if self.backoff > 0.0 && it.delivered() > GAIN.sqrt() * it.offered() => {}
            (Phase::Steady, Some(sign)) => self.believe(now, sign, detector, load),
            _ => self.pass(now, &it, detector, load),
        }
        // A queue that shrinks while we back off is ours, so the link stays congested until the queue has
        // gone.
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

    /// Takes a sample that brought no sign of congestion. Traffic that passes faster than the limit, for
    /// longer than any policer's bucket explains, refutes the limit.
    fn pass(&mut self, now: Time, it: &Sample, detector: &Detector, load: Load) {
        let overdrawn = self.bucket.is_overdrawn() || self.limit.is_none_or(Limit::is_shared);
        if let Phase::Ramp(ramp) = &mut self.phase {
            // The ramp climbs freely on a line that has just changed, if it carries TCP or the pace is
            // dropping firm traffic. Such traffic has more to lose by waiting than by overshooting.
            let (age, dropping) = (now - self.moved_at, load.firm > ramp.level && !ramp.fills);
            ramp.climb(
                it,
                overdrawn || age < LEFT_ALONE && load.bulk > 0.0 || age < CHANGEABLE_FOR && dropping,
            );
            if self.limit.is_some()
                && load.bulk == 0.0
                && it.queue > it.queue_before.max(detector.noise() * 2)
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
        if let Some(limit) = self.limit.take_if(|limit| overdrawn && rate > margin(limit) * limit.available) {
            // Other people may still take the rest of a shared line.
            self.left = limit.is_shared().then(|| Limit::left(rate, limit.rate).capacity());
            (self.moved_at, self.next_trial) = (now, now);
        } else if let Some(limit) = self.limit.as_mut().filter(|limit| firm_passed && !limit.is_shared()) {
            // There is too little traffic to refute the limit, but all of it has passed. So the limit is
            // raised until the pace drops none of it.
            *limit = Limit::exclusive(limit.rate.max(GAIN.sqrt() * rate));
        }
    }

    pub fn is_filled_by(&self, load: Rate) -> bool {
        let known = [self.line.exactly(), self.limit.map(|limit| limit.available)];
        known.into_iter().flatten().any(|known| ALIKE * load > known)
    }

    /// Acts on a sign of congestion while no trial or ramp is under way. Unless the link carries bulk, delay
    /// alone is put down to our load only if that load is near the most that the link is known to pass.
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
            // The queue comes from a slight overload or from a stall, and pacing empties it in either case. If it does
            // not, the queue will stand and bring a trial. A known limit is kept, because after a stall the rate that
            // passed is only the rate that was offered.
            self.meet(
                now,
                self.limit
                    .filter(|it| !it.is_shared())
                    .unwrap_or(Limit::exclusive(self.line.rate.max(passed))),
            );
        } else if now >= self.next_trial
            || shared.is_none() && (sign > Sign::Growing || self.limit.is_some_and(Limit::is_shared))
        {
            let mut trial = Trial::new(now, (sign, run), detector, self.limit);
            let fits = load.bulk == 0.0 && self.limit.is_none_or(|limit| load.firm < limit.available);
            if sign == Sign::Losing && !trial.queued && fits && now >= self.retried_until {
                trial.train = Order::against_loss(
                    run.offered(),
                    self.sizes.of_traffic(),
                    run.all.share(),
                    self.line.rate,
                );
            }
            (self.phase, self.acted_at) = (Phase::Trial(trial), now);
            if trial.train.is_none() {
                self.bucket.ran_dry();
            }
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

    /// The train that a trial is waiting for.
    pub fn trial_train(&self) -> Option<Order> {
        if let Phase::Trial(trial) = self.phase { trial.train } else { None }
    }

    /// Takes the fate of that train's `cars`, which are none if it could not be sent or counted.
    pub fn hear_cars(&mut self, now: Time, cars: Tally, detector: &mut Detector) {
        let Phase::Trial(mut trial @ Trial { train: Some(_), .. }) = self.phase else { return };
        match trial.hear_cars(now, cars) {
            Some(finding) => self.conclude(now, finding, &trial, detector),
            None => {
                (self.phase, self.acted_at) = (Phase::Trial(trial), now);
                self.bucket.ran_dry();
            }
        }
    }

    fn conclude(&mut self, now: Time, finding: Finding, trial: &Trial, detector: &mut Detector) {
        (self.phase, self.acted_at) = (Phase::Steady, now);
        let jammed = detector.is_jammed();
        let may_be_bursts =
            detector.has_lost_before && !trial.queued && self.limit.is_none() && self.policed_at.is_none();
        match finding {
            Finding::Open => {
                // The sign stands, so the next loss brings a trial without a train.
                (self.acted_at, self.retried_until) = (trial.first.began, now + self.rtt + LONGEST_TRIAL);
                return;
            }
            // A run of bursts may have ended by chance. A policer's loss comes back as soon as the load does.
            Finding::Ours(_) if may_be_bursts && now >= self.retried_until => {
                (self.retried_until, self.congested_until) = (now + RETRIED_WITHIN, now + self.rtt + LINGER);
            }
            Finding::Ours(limit) => {
                // Loss without a queue points to a policer, provided that jitter hides no queue and that no
                // hello has met one. A shallow buffer on a line whose rate swings is empty much of the time.
                let clear = detector.noise() < NOTABLE_QUEUE / 2 && !detector.has_met_queue();
                let policed = self.limit.is_none()
                    && !limit.is_shared()
                    && !trial.queued
                    && clear
                    && detector.is_losing(trial.first.all);
                self.meet(now, limit);
                if trial.before.is_none() && self.policed_at.is_none() {
                    self.unconfirmed_until = now + PACES_FOR;
                }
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
                (self.limit, self.congested_until) = (trial.before, now);
            }
        }
        if !matches!(finding, Finding::Ours(limit) if !limit.is_shared()) {
            self.next_trial = now + (now - self.moved_at).clamp(LEFT_ALONE, RAREST_TEST);
        }
    }

    /// Notes that traffic has run into this limit, which replaces any earlier one.
    pub fn meet(&mut self, now: Time, limit: Limit) {
        self.crept.1 = 0;
        let known = self.limit.map(|limit| limit.available).or(self.line.exactly());
        let same = known.is_some_and(|known| (known - limit.available).abs() < (ALIKE - 1.0) * limit.rate);
        if !same || self.limit.is_none() {
            self.bucket.forget_depth();
            self.found_at = now;
        }
        // Even a small fall is a move, so that a ramp tests it at once. Otherwise noise could lower the limit step by
        // step, faster than it is tested.
        let stands = same && known.is_some_and(|known| GAIN * limit.available > known);
        self.moved_at = if stands || self.met_at.is_none() && ALIKE * limit.rate > self.line.rate {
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
        // A limit that traffic has met is better evidence than a train's guess at what other people leave.
        (self.left, self.awaits_train) = (None, false);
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
                bottleneck.limit.map(|it| it.rate.round())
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
            bottleneck.tick(Time(0) + later, Load::default(), false);
            bottleneck.room() == 100.0
        });
        assert_eq!(is_whole, [false, true]);
    }
}
