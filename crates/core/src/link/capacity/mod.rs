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
//! - a **probe** sends more than the limit for a while, with padding if need be. It gives room back.
//!
//! # Invariants
//! 1. A train never raises a limit and never sets one. Policers and other people's traffic let it through.
//! 2. A limit rests on a time in which the bottleneck was never idle, and on congestion that answered to our load.
//! 3. A limit that anyone finds too low is tested within seconds of being set, and then every half minute.
//! 4. Nothing is paced until it has been seen to be congested, and firm traffic is never paced to suit other people.
//! 5. Padding is bounded, and a link that is asked for no more than it is known to carry gets none.

mod bottleneck;
mod detector;
mod estimate;
mod interval;
mod load;
mod pace;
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
use self::detector::{Detector, ENOUGH_PACKETS};
use self::estimate::{GAIN, Limit, ROUGHLY};
use self::interval::Interval;
use self::load::{Load, LoadMeter};
use self::schedule::{Order, Schedule};
use self::train::{CAR_BYTES, Depot, PADDING, Train};
use self::uplink::Membership;
use crate::wire::{Packet, Reach};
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
/// Padding leaves in clumps this far apart.
const CLUMP: Span = Span::millis(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Capacity {
    /// Only watches: no pace, padding or extra hellos.
    passive: bool,
    bottleneck: Bottleneck,
    schedule: Schedule,
    detector: Detector,
    meter: LoadMeter,
    /// The sample that the present interval began with, and the latest queue but for a witness's.
    mark: Option<Sample>,
    queue: Span,
    rtt: Span,
    /// When an interval was last calm, and last not.
    calm_at: Time,
    troubled_at: Time,
    train: Option<Train>,
    depot: Depot,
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
        let Self { passive, bottleneck, schedule, depot, membership, .. } = *self;
        *self = Self { passive, bottleneck, schedule, depot, membership, ..Self::default() };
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
        Usage {
            capacity: self.bottleneck.capacity(),
            measured: self.bottleneck.is_measured(),
            measuring: self.train.is_some()
                || !self.bottleneck.is_steady()
                || self.membership.is_some_and(|membership| membership.measuring)
                || self.order(now).is_some(),
            revealed: now < self.bottleneck.revealed_until,
            offered: self.meter.load.offered(),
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

    /// Whether a fair load has met a queue of late, and no calm for a while.
    fn is_queueing(&self, now: Time) -> bool {
        8.0 * self.meter.load.offered() > self.bottleneck.line.rate.min(self.bottleneck.capacity())
            && self.queue > self.detector.noise()
            && now - self.troubled_at < SURGE
            && now - self.calm_at > SURGE
    }

    /// Whether that is being found out, by sending less.
    pub fn is_on_trial(&self) -> bool {
        self.bottleneck.is_on_trial()
    }

    /// The most that is let into the link, if it is paced.
    pub fn paced_at(&self) -> Option<Rate> {
        self.pace.filter(|&pace| pace < UNHINDERED)
    }

    /// Whether traffic wants as much as the pace gives it.
    pub fn is_holding(&self) -> bool {
        self.paced_at().is_some_and(|pace| GAIN * self.meter.load.offered() > pace)
    }

    /// Whether the link needs every tick.
    pub fn is_active(&self, now: Time) -> bool {
        self.is_hurried(now) || self.train.is_some() || self.order(now).is_some()
    }

    fn is_hurried(&self, now: Time) -> bool {
        now < self.surge_until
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
        self.bottleneck.expire(now, self.rtt);
        self.schedule.follow(now, &self.bottleneck, self.load().offered());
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
        let pace = (now < self.queued_until && self.is_up() && !self.passive)
            .then(|| bottleneck.pace(load).map_or(UNHINDERED, share));
        if self.pace.is_none() && pace.is_some() {
            self.meter.start_queue(queued());
        }
        self.pace = pace;
        pace
    }

    /// The load that is a reason to measure.
    fn busy_load(&self) -> Rate {
        if self.meter.packets > BUSY || self.membership.is_some() { self.load().offered() } else { 0.0 }
    }

    fn order(&self, now: Time) -> Option<Order> {
        let (offered, jitter) = (self.busy_load(), self.jitter());
        let in_use = offered > 0.0 || self.schedule.asked(now, SURGE) > 0.0;
        match self.owed_train.filter(|_| in_use && !self.is_congested(now)) {
            _ if self.passive => None,
            Some(rate) => Some(Order::measuring(rate, jitter, 1)),
            None => self.schedule.due(now, &self.bottleneck, offered, jitter).filter(|_| self.leads()),
        }
    }

    /// The train that could leave now.
    fn next_train(&self, now: Time) -> Option<Train> {
        let order = self.order(now).filter(|_| self.is_up() && self.train.is_none())?;
        self.depot.assemble(now, order, self.load().offered().max(self.owed_train.unwrap_or(0.0)))
    }

    /// Starts a train if one is due. One that measures must be `alone`, and gives the time for hellos to feel for it.
    fn start_train(&mut self, now: Time, alone: bool) -> Option<Time> {
        let train = *self.train.insert(self.next_train(now).filter(|train| alone || train.lasts.is_none())?);
        self.depot.dispatch(&train);
        self.schedule.departed(now, &self.bottleneck, self.busy_load());
        self.owed_train = None;
        let hello = *self.hello_at.insert(now + train.lasts.unwrap_or(CLUMP / 4) / 2);
        train.lasts.map(|_| hello)
    }

    fn witness(&mut self, at: Time) {
        if self.witness.replace(at) != Some(at) {
            (self.hello_at, self.rise) = (Some(at).filter(|_| self.is_up()), None);
        }
    }

    /// When [`Self::add_padding`] or [`Self::wants_hello`] next has something.
    pub fn due(&self) -> Time {
        let padding = if self.padding() > 0.0 { self.padding_at + CLUMP } else { Time::NEVER };
        if self.is_leaving() { Time(0) } else { self.hello_at.unwrap_or(Time::NEVER).min(padding) }
    }

    fn is_leaving(&self) -> bool {
        self.train.is_some_and(|train| train.is_leaving())
    }

    fn padding(&self) -> Rate {
        if self.leads() { self.bottleneck.padding(self.load()) } else { 0.0 }
    }

    /// Whether a hello is to leave now, and ask for an answer at once. It tells the far end that a train has passed.
    pub fn wants_hello(&mut self, now: Time) -> bool {
        !self.is_leaving() && self.hello_at.take_if(|at| *at <= now).is_some()
    }

    pub fn add_padding(&mut self, now: Time, packet: &mut Packet<'_>) {
        packet.train = self.train.as_mut().and_then(|train| train.next_car(now));
        if packet.train.is_none() && self.padding() > 0.0 && self.padding_at + CLUMP <= now {
            // A late host makes up a few clumps, and no more.
            let from = self.padding_at.max(Time(now.0.saturating_sub(5 * CLUMP.0)));
            self.padding_at = from + Span((1e6 * CAR_BYTES as f64 / self.padding()) as u64).min(INTERVALS.1);
            packet.filler = Some(PADDING + 1);
        }
        self.padding_sent += u64::from(packet.is_padding());
    }

    pub fn departure(&self, at: Time, data: Count, control: u64) -> Departure {
        Departure { at, data, control, padding: self.padding_sent, siblings: self.siblings_sent }
    }

    pub fn hear_echo(&mut self, now: Time, sample: Sample, rtt: Span) {
        let (left, before) = (sample.departure.at, std::mem::replace(&mut self.queue, sample.queue));
        if self.witness.is_some_and(|at| at <= left && left - at < INTERVALS.0) && self.rise.is_none() {
            (self.witness, self.rise, self.queue) = (Some(left), Some(sample.queue - before), before);
        }
        self.rtt = rtt;
        let mut it = Interval::between(self.mark.get_or_insert(sample), &sample);
        if it.length < if it.packets < ENOUGH_PACKETS { INTERVALS.1 } else { INTERVALS.0 } {
            return;
        }
        self.mark = Some(sample);
        if !self.bottleneck.is_probing() {
            // A train overfills any shallow buffer.
            it.lost -= it.padding_lost;
        }
        self.detector.observe(it, self.is_congested(now));
        *if self.detector.is_troubled(&it) { &mut self.troubled_at } else { &mut self.calm_at } = now;
        if self.leads() {
            let load = self.load();
            self.schedule.doubt = self.bottleneck.observe(now, it, &mut self.detector, load, rtt);
        }
    }

    pub fn hear_report(&mut self, now: Time, reported: Reach) {
        let Some(train) = self.train.take() else { return };
        let (offered, reach) = (self.load().offered(), train.reach(reported, self.meter.load.offered()));
        let first = !self.bottleneck.line.exact;
        self.bottleneck.reported(reach, train.is_large());
        self.bottleneck.line.rough &= first || train.is_cut_short();
        self.schedule.reported(&self.bottleneck);
        if train.lasts.is_none() || !self.bottleneck.is_measured() || self.bottleneck.is_congested(now) {
            return;
        }
        let doubted = match self.bottleneck.limit {
            Some(limit) => {
                let explained =
                    reach.least < GAIN * limit.available && reach.most < ROUGHLY * limit.available;
                (!explained).then_some(limit)
            }
            None => {
                let (rate, needed) =
                    (self.bottleneck.line.rate, self.schedule.wanted(now).max(1.2 * offered));
                let noise = self.detector.noise();
                let met = self.witness.zip(self.rise).filter(|_| self.queue <= noise);
                let beside = met.map_or(0.0, |(at, rise)| train.traffic_beside(rate, at, rise - noise));
                let left = Limit::left((rate + offered - beside).clamp(offered, rate.max(offered)), rate);
                self.schedule.checked =
                    if left.is_shared() { needed.max(left.capacity() / 1.2) } else { Rate::INFINITY };
                Some(left).filter(|left| left.is_shared() && needed > left.capacity())
            }
        };
        match doubted {
            Some(limit) => self.bottleneck.start_probe(now, limit, self.schedule.wanted(now)),
            None if self.bottleneck.line.rough && self.bottleneck.limit.is_none() => {}
            None => self.schedule.confirmed(&self.bottleneck, self.membership.is_none()),
        }
    }
}
