//! How much a link can carry for us, and how fast traffic is let into it.
//!
//! # The model
//! Somewhere along a tunnel is a **bottleneck**: a queue or a policer with a rate. Other people's traffic may share
//! it, and so may other tunnels of this node (an **uplink**). The **capacity** is what is left for us. Beside that, a
//! tunnel may lose packets, change its delay or stall, whatever we send.
//!
//! There are three experiments:
//! - a **train** is a burst of padding, and shows the *line rate*. That is the capacity until something shows less;
//! - a **trial** follows a sign of congestion, and sends less. It shows whose congestion it is, and sets a **limit**;
//! - a **probe** sends more for a while, with padding if need be. It tests a limit, or room that trains leave in doubt.
//!
//! # Invariants
//! A route may move once a minute. So too low a capacity costs some delay, but too high a one costs a minute of loss.
//! 1. A train never raises what a limit leaves for us. Policers and other people's traffic let it through.
//! 2. A limit is no more than arrived while the bottleneck was never idle. It goes only once more has passed than a
//!    bucket can hold, and moves only on a second look.
//! 3. A limit is tested within seconds of being set, and then at least once a minute while anyone wants more.
//! 4. Loss is not the tunnel's own until a trial has said so, unless it is too slight to try or the tunnel has failed.
//! 5. A fall is *revealed*, and excuses routes from their hold, only if more was passing a moment before or a
//!    policer has been met. Otherwise the underlay has not changed, and we were merely wrong.
//! 6. Nothing is paced until it has been congested or flooded. Firm traffic, which will not slow down, is never paced
//!    to suit other people.
//! 7. Padding is bounded, and a link that is asked for no more than it is known to carry gets none.
//!
//! Each echo ends an `interval`. The `detector` finds signs in those, and the `bottleneck` acts on them with a `trial` or
//! a `probe`, and keeps the `estimate` and the `pace`. The `schedule` says when a `train` is due. If no echo comes, `flood`
//! holds the traffic back.

mod bottleneck;
mod detector;
mod estimate;
mod flood;
mod interval;
mod load;
mod pace;
mod padding;
mod probe;
mod schedule;
mod train;
mod trial;
mod uplink;
mod usage;

pub(crate) use interval::{Departure, Sample};
pub use pace::UNHINDERED;
pub(crate) use train::Arrivals;
pub(crate) use uplink::Uplinks;
pub use usage::{UplinkId, Usage};

use self::bottleneck::Bottleneck;
use self::detector::{Detector, ENOUGH_PACKETS, Sign};
use self::estimate::{ALIKE, GAIN, Limit, Line};
use self::flood::Flood;
use self::interval::Interval;
use self::load::{Load, LoadMeter};
use self::schedule::Schedule;
use self::train::{Train, TrainSender};
use self::uplink::Membership;
use crate::wire::Reach;
use crate::{Count, Queued, Rate, Span, Time};

/// A flow is bulk while it takes this share of a link's traffic.
pub const BULK_SHARE: f64 = 0.01;
/// An interval lasts for the first of these, or for the second if it has few packets.
const INTERVALS: (Span, Span) = (Span::millis(20), Span::millis(150));
/// How long hellos are hurried after a surge of load.
const SURGE: Span = Span::millis(600);
/// Traffic goes through the flow queue for this long after it last filled this share of the capacity.
const QUEUED: (Span, f64) = (Span::secs(30), 0.8);
/// In packets a second. Less traffic is no reason to measure a link.
const BUSY: f64 = 100.0;

#[derive(Clone, Debug, Default)]
pub(crate) struct Capacity {
    /// Only watches: no pace, padding or extra hellos.
    passive: bool,
    /// The tunnel is too slow for its control traffic. A train would only fill the queue that it is sent to explain.
    pub slow: bool,
    bottleneck: Bottleneck,
    schedule: Schedule,
    detector: Detector,
    meter: LoadMeter,
    flood: Flood,
    /// The sample that the present interval began with, and the latest queue but for a witness's.
    mark: Option<Sample>,
    queue: Span,
    rtt: Span,
    /// Packets that have arrived, and that no hello has counted yet.
    uncounted: f64,
    /// When loss began that a trial is to explain.
    losing_since: Option<Time>,
    /// A time of congestion that other links may have shared, and when it became known.
    spell: Option<(Sign, Interval, Time)>,
    spell_ended: Time,
    train: Option<Train>,
    train_sender: TrainSender,
    /// Packets of padding sent, cars included, and when a probe's next is due.
    padding_sent: u64,
    padding_at: Time,
    /// When a hello is to leave that asks for an answer at once.
    hello_at: Option<Time>,
    surge_until: Time,
    queued_until: Time,
    pace: Option<Rate>,
    /// When a hello leaves to feel for a train, and how much longer a queue it met than the one before.
    witness: Option<Time>,
    rise: Option<Span>,
    /// This link has felt another's train, at this line rate, and is to send one of its own.
    owed_train: Option<Rate>,
    membership: Option<Membership>,
    /// Bytes of data: sent so far and in the last tick, and by the rest of the uplink.
    sent: Option<u64>,
    sent_in_tick: u64,
    siblings_sent: u64,
}

impl Capacity {
    pub fn new(head_start: Option<Rate>, passive: bool) -> Self {
        let mut capacity = Self { passive, ..Self::default() };
        capacity.set_head_start(head_start);
        capacity
    }

    /// Takes a capacity from the configuration or the state file, or none, in place of what was learned.
    pub fn set_head_start(&mut self, capacity: Option<Rate>) {
        self.bottleneck.set_head_start(capacity.filter(|rate| rate.is_normal() && *rate > 0.0));
    }

    /// Forgets all but what is known of the bottleneck.
    pub fn end_epoch(&mut self) {
        self.bottleneck.interrupt();
        let Self { passive, bottleneck, schedule, train_sender, membership, .. } = *self;
        *self = Self { passive, bottleneck, schedule, train_sender, membership, ..Self::default() };
    }

    fn is_up(&self) -> bool {
        self.sent.is_some()
    }

    fn leads(&self) -> bool {
        self.membership.is_none_or(|membership| membership.leads)
    }

    /// All that the bottleneck is offered.
    fn load(&self) -> Load {
        self.membership.map_or(self.meter.load, |membership| membership.load)
    }

    pub fn usage(&self, now: Time) -> Usage {
        let Load { bulk, bulk_flows, .. } = self.meter.load;
        // For a moment, a download that has just begun would pass for an overload.
        let unsorted = self.meter.unsorted && self.bottleneck.is_measured();
        let most = if unsorted { QUEUED.1 * self.bottleneck.capacity() } else { Rate::INFINITY };
        let doubt = self.bottleneck.in_doubt();
        Usage {
            capacity: doubt.unwrap_or(self.bottleneck.capacity()),
            line_rate: self.bottleneck.rate(),
            measured: self.bottleneck.is_measured() && doubt.is_none(),
            measuring: self.train.is_some()
                || !self.bottleneck.is_steady()
                || self.membership.is_some_and(|membership| membership.measuring)
                || self.order(now).is_some(),
            revealed: now < self.bottleneck.revealed_until,
            offered: self.meter.load.offered().min(most),
            bulk,
            bulk_flows,
            uplink: self.membership.map(|membership| membership.id),
        }
    }

    /// Asks whether the link could carry `rate` in all.
    pub fn measure(&mut self, now: Time, rate: Rate) {
        self.schedule.ask(now, rate + self.load().offered() - self.meter.load.offered());
    }

    /// The capacity, if sustained traffic or a head start has set it.
    pub fn limit(&self) -> Option<Rate> {
        self.bottleneck.limit.map(Limit::capacity)
    }

    pub fn jitter(&self) -> Span {
        self.detector.jitter()
    }

    /// Whether our own load may be what makes the tunnel queue or lose just now.
    pub fn is_congested(&self, now: Time) -> bool {
        self.bottleneck.is_congested(now) || now < self.bottleneck.growing_until
    }

    /// The same, or it takes about all that other people's traffic leaves, so that any queue is its doing.
    pub fn may_be_full(&self, now: Time) -> bool {
        let taken = |limit: Limit| {
            limit.is_shared() && limit.available > 0.0 && ALIKE * self.load().offered() > limit.available
        };
        self.is_congested(now) || self.bottleneck.limit.is_some_and(taken)
    }

    /// Whether our own traffic keeps the bottleneck sending for most of the time, so that most hellos may queue behind it.
    pub fn is_busy(&self) -> bool {
        self.bottleneck.is_measured() && 2.0 * self.load().offered() > self.bottleneck.rate()
    }

    /// Whether it is offered more firm load than it passes. The pace then empties a queue only slowly.
    pub fn is_overloaded(&self) -> bool {
        self.bottleneck.limit.is_some_and(|limit| self.meter.load.firm > limit.rate)
    }

    /// Whether it is yet to be found out whose loss it is.
    pub fn is_undecided(&self, now: Time) -> bool {
        self.bottleneck.is_on_trial()
            || !self.passive
                && !self.is_congested(now)
                && self
                    .losing_since
                    .is_some_and(|since| now - since.max(self.bottleneck.acted_at + self.rtt) < SURGE)
    }

    /// The most that is let into the link, if it is paced.
    pub fn paced_at(&self) -> Option<Rate> {
        self.pace.filter(|&pace| pace < UNHINDERED)
    }

    /// Whether traffic wants as much as the pace gives it.
    pub fn is_holding(&self) -> bool {
        self.paced_at().is_some_and(|pace| GAIN * self.meter.load.offered() > pace)
    }

    /// Whether the load has just risen past what is known to fit.
    pub fn is_surging(&self, now: Time) -> bool {
        now < self.surge_until
    }

    /// Whether the link needs every tick.
    pub fn is_active(&self, now: Time) -> bool {
        self.is_hurried(now) || self.train.is_some() || self.order(now).is_some()
    }

    fn is_hurried(&self, now: Time) -> bool {
        self.is_surging(now)
            || self.leads() && (!self.bottleneck.is_steady() || self.bottleneck.is_draining())
    }

    /// Reads the forwarding plane's counts. Call it at every tick.
    pub fn count(&mut self, now: Time, sent: Count, queued: impl FnOnce() -> Queued) {
        self.sent_in_tick = self.sent.replace(sent.bytes).map_or(0, |before| sent.bytes.wrapping_sub(before));
        let before = self.meter.load.offered();
        self.meter.read(now, sent, self.pace.map(|_| queued()));
        let (offered, capacity) = (self.meter.load.offered(), self.bottleneck.capacity());
        if offered > (1.25 * before).max(capacity) && self.meter.packets > BUSY && self.paced_at().is_none() {
            self.surge_until = now + SURGE;
        }
        let line = Line { rate: capacity.max(BUSY * self.meter.packet_bytes), ..self.bottleneck.line };
        let unlimited = self.bottleneck.limit.is_none() && self.meter.packets > BUSY;
        self.flood.tick(now, self.meter.load.firm, unlimited.then_some(line), self.rtt);
        if self.flood.pace.is_some() {
            self.surge_until = now + SURGE;
        }
        self.bottleneck.expire(now, self.rtt);
        self.schedule.follow(now, &self.bottleneck, self.load().offered(), self.meter.packet_bytes);
        if self.train.is_some_and(|train| now - train.left.1 > self.rtt + SURGE) {
            self.hear_report(now, Reach { least: 0.0, most: Rate::INFINITY });
        }
        if self.is_hurried(now) && !self.passive {
            self.hello_at.get_or_insert(now);
        }
    }

    /// Works out the pace for the forwarding plane. Call it at every tick.
    pub fn pace(&mut self, now: Time, queued: impl FnOnce() -> Queued) -> Option<Rate> {
        let (load, bottleneck) = (self.load(), &self.bottleneck);
        if bottleneck.is_measured() && load.offered() > QUEUED.1 * bottleneck.capacity()
            || self.is_congested(now)
        {
            self.queued_until = now + QUEUED.0;
        }
        let share = |pace| self.membership.map_or(pace, |_| pace::share(pace, self.meter.load, load));
        let pace = (now < self.queued_until.max(self.surge_until) && self.is_up() && !self.passive)
            .then(|| bottleneck.pace(load).map(share).or(self.flood.pace).unwrap_or(UNHINDERED));
        if self.pace.is_none() && pace.is_some() {
            self.meter.start_queue(now, queued());
        }
        self.pace = pace;
        pace
    }

    pub fn departure(&self, at: Time, data: Count, control: u64) -> Departure {
        Departure { at, data, control, padding: self.padding_sent, siblings: self.siblings_sent }
    }

    pub fn hear_echo(&mut self, now: Time, sample: Sample, rtt: Span) {
        let (left, before) = (sample.departure.at, std::mem::replace(&mut self.queue, sample.queue));
        if self.witness.is_some_and(|at| at <= left && left - at < INTERVALS.0) && self.rise.is_none() {
            (self.witness, self.rise, self.queue) = (Some(left), Some(sample.queue - before), before);
            // A train's own queue is neither congestion nor jitter.
            return;
        }
        self.rtt = rtt;
        let mut it = Interval::between(self.mark.get_or_insert(sample), &sample);
        if it.length < if it.packets < ENOUGH_PACKETS { INTERVALS.1 } else { INTERVALS.0 } {
            return;
        }
        self.mark = Some(sample);
        it.settle(&mut self.uncounted);
        if sample.overrun && !self.detector.is_busy(&it) {
            it.lost = 0.0;
        } else if !self.bottleneck.is_probing() {
            // A train overfills any shallow buffer.
            it.lost -= it.padding_lost;
        }
        (self.detector.probing, self.detector.since) = (self.bottleneck.is_alert(), self.bottleneck.acted_at);
        self.flood.hear_echo(now, self.detector.is_losing(&it));
        self.detector.observe(it, self.is_congested(now), rtt);
        let losing = if self.losing_since.is_some() && it.loss() < 0.5 { self.detector.lately() } else { it };
        self.losing_since = self.detector.may_be_policed(&losing).then(|| self.losing_since.unwrap_or(now));
        let load = self.load();
        let sign = self.detector.sign(load.bulk > 0.0);
        if let Some((sign, run)) = sign
            && (sign >= Sign::Losing || load.bulk > 0.0 || self.bottleneck.is_shared())
            && run.began >= self.spell_ended
            && self.spell.is_none()
        {
            (self.spell, self.spell_ended) = (Some((sign, run, now)), run.began + run.length);
        }
        if self.leads() {
            self.schedule.doubt = self.bottleneck.observe(now, (it, sign), &mut self.detector, load, rtt);
        }
    }
}
