//! Finds how much a link can carry for us, and decides how fast traffic is let into it.
//!
//! # The model
//! Somewhere along a tunnel is a **bottleneck**: a queue or a policer with a rate. Other people's traffic may
//! share it. So may other tunnels of this node, and it is then called an **uplink**. Apart from its
//! bottleneck, a tunnel may lose packets, change its delay or stall, whatever we send.
//!
//! There are three experiments:
//! - A **train** is a burst of dummy packets. It shows the rate of the **line**, and how much of that rate
//!   other people take.
//! - A **trial** follows a sign of congestion, and changes the load for a moment. It shows whether the congestion
//!   is ours, and if so sets a **limit**.
//! - A **ramp** raises the load past the limit, and either runs into the limit again or refutes it. Where
//!   there is too little traffic for that, dummy packets called **filler** make up the load.
//!
//! They give two numbers. The **room** is what grants may promise. A route moves only once a minute, so too
//! much room costs a minute of loss, and any doubt lowers it. The **pace** is the rate that is let into the
//! link now. Too low a pace drops traffic at once, so only congestion sets one, and the traffic that it holds
//! back keeps testing it.
//!
//! The host at the far end may take less than the tunnel carries. It then has [a limit of its own](far_host),
//! which bounds both numbers.
//!
//! # Invariants
//! 1. A limit is no higher than the rate that arrived while the bottleneck was never idle. Far under the
//!    line's rate, delay alone sets no limit unless it grows steadily.
//! 2. A limit is dropped only once more has passed than it and a bucket can explain.
//! 3. A queue that our load does not explain leaves no room until a train finds some. It moves no traffic
//!    that is already there.
//! 4. Loss does not count as the path's own until a trial has said so, unless too few packets are lost or arrive for a
//!    trial.
//! 5. Trains and filler are paid for from the node's allowance. A link that is asked for no more than it
//!    carries gets neither.

mod bottleneck;
mod bucket;
mod detector;
mod estimate;
mod far_host;
mod filler;
mod load;
mod membership;
mod pace;
mod ramp;
mod rehearsal;
mod requested;
mod schedule;
mod sending;
mod sizes;
mod survey;
mod train;
mod trial;
mod uplink;
mod usage;

pub use pace::UNHINDERED;
pub use rehearsal::{REHEARSED_FOR, Rehearsed};
pub(crate) use train::Arrivals;
pub(crate) use uplink::Uplinks;
pub use usage::{Shown, UplinkId, Usage};

use self::bottleneck::{Bottleneck, Source};
use self::detector::{BUSY, Detector, NOTABLE_QUEUE, Watch};
use self::estimate::{ALIKE, GAIN, LIGHT, Limit};
use self::far_host::FarHost;
use self::filler::Filler;
use self::load::{Load, LoadMeter};
use self::membership::{Membership, Role};
use self::pace::{Bounds, LAG, Pacer};
use self::rehearsal::Rehearsal;
use self::schedule::Schedule;
use self::survey::Survey;
use self::train::{Feeler, Train};
use super::budget::LIGHT_DATA;
use super::sample::{Diagnosis, FILLER_BYTES, Sample, Sent};
use crate::{Count, Queued, Rate, Span, Time};

/// A flow is bulk while it takes this share of a link's traffic.
pub const BULK_SHARE: f64 = 0.01;
/// How long a measurement may take to come back, beyond the round trip. Hellos are also hurried for this long
/// after a surge of load.
const ANSWERED_WITHIN: Span = Span::millis(600);
/// A link counts as troubled for this long after it has queued, and its trains then come out of the smaller
/// allowance. A policer also counts as newly found for this long.
const TROUBLED_FOR: Span = Span::secs(3);
/// A link grants nothing for this long after a queue that its own load does not explain.
const CLOSED_FOR: Span = Span::secs(4);
/// Traffic that has asked for room is expected for this long.
const EXPECTED_FOR: Span = Span::secs(3);
/// For this long after other people's traffic has seemed to go, a tunnel that loses much is taken to have it still.
const FLOODED_FOR: Span = Span::secs(120);
/// A link counts as *jammed* for this long after a standing queue on it has lost packets.
const JAMMED_FOR: Span = Span::secs(1);

/// A load of up to this share of the capacity leaves the line idle often enough that some hellos meet no queue of ours.
const SOMETIMES_IDLE: f64 = 0.8;

/// How far our own traffic fills a link, and so how much of a hello's delay it may have caused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fullness {
    /// The load is too small a part of the line to make it queue.
    Light,
    Moderate,
    /// It keeps the bottleneck sending for most of the time, so most hellos may queue behind it.
    Busy {
        is_sometimes_idle: bool,
    },
    /// It may be filling the bottleneck.
    Full,
}

/// What the rest of the link knows that bears on a sample.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Circumstances {
    pub rtt: Span,
    /// The far host is dropping data unread.
    pub overrun: bool,
    /// The tunnel drops large packets, so loss without a queue says nothing of its rate.
    pub has_hole: bool,
    /// The mean length of the tunnel's bursts of loss. A few of them say nothing of its rate.
    pub burst: Span,
}

/// The heaviest traffic that has lately asked for room, which is expected until some time.
#[derive(Clone, Copy, Debug, Default)]
struct Demand {
    rate: Rate,
    size: f64,
    until: Time,
}

/// All that one link knows and does about its capacity.
#[derive(Clone, Debug, Default)]
pub(crate) struct Capacity {
    /// The link only watches its samples. It sets no pace, and sends no trains, filler or extra hellos.
    passive: bool,
    /// Until this time, other people's traffic has lately been found on the tunnel.
    shared_until: Time,
    bottleneck: Bottleneck,
    /// The link's other bottleneck, if it has both an uplink and a limit of its own. See [`membership`].
    aside: Option<Box<Bottleneck>>,
    far_host: FarHost,
    /// The link's part of the bulk that this node's own host has time for.
    bulk_limit: Option<Rate>,
    schedule: Schedule,
    survey: Option<Survey>,
    rehearsal: Option<Rehearsal>,
    detector: Detector,
    meter: LoadMeter,
    demand: Demand,
    rtt: Span,
    /// When the last sample came.
    heard: Time,
    /// The far host was dropping data unread at the last sample.
    overrun: bool,
    /// When the present loss began, if it is of a kind that a trial should explain.
    losing_since: Option<Time>,
    troubled_until: Time,
    closed_until: Time,
    jammed_until: Time,
    /// Another link of this node is jammed now.
    beside_jam: bool,
    /// When another link of this node last sent filler.
    beside_filler: Option<Time>,
    /// When this link last ran a ramp.
    ramped_at: Option<Time>,
    /// When the last packets left of which this link lost over twice its usual share.
    hurt_at: Option<Time>,
    train: Option<Train>,
    trains_sent: u8,
    feeler: Feeler,
    /// The cars and packets of filler sent in this epoch.
    filler_sent: Count,
    filler: Filler,
    pacer: Pacer,
    /// The policer that routing was last told of, by when it was found.
    told_policer: Option<Time>,
    /// When to send a hello that asks for an answer at once.
    hello_at: Option<Time>,
    /// Hellos are hurried until this time, because the load has surged or a queue has formed beside bulk
    /// flows.
    surge_until: Time,
    /// Hellos are hurried until this time, because a queue may be starting.
    watched_until: Time,
    pace: Option<Rate>,
    /// This link has felt another link's train, and is to send one of its own to confirm that they share an
    /// uplink. The value is the rate of the other link's line. It is also set to repeat a test that spoke
    /// against an uplink.
    owed_train: Option<Rate>,
    membership: Option<Membership>,
    /// The meter's count of the bytes of data sent. It is `None` until the first tick of an epoch.
    sent: Option<u64>,
    /// The bytes of data sent in the last tick.
    sent_in_tick: u64,
    /// The bytes of data that the other links of the uplink have sent.
    siblings_sent: u64,
}

impl Capacity {
    pub fn new(now: Time, hint: Option<Rate>, passive: bool) -> Self {
        let mut capacity = Self { passive, ..Self::default() };
        capacity.set_hint(now, hint);
        capacity
    }

    /// Replaces the learned limit with a capacity from the state file, or with none.
    pub fn set_hint(&mut self, now: Time, capacity: Option<Rate>) {
        self.bottleneck.set_hint(now, capacity, Source::StateFile(now));
    }

    /// See [`Bottleneck::is_hearsay`].
    pub fn is_hearsay(&self) -> bool {
        self.bottleneck.is_hearsay()
    }

    /// Drops a limit that is hearsay, so that the link is measured at once, like a new one. Returns whether it did.
    pub fn forget_hearsay(&mut self, now: Time) -> bool {
        let is_hearsay = self.is_hearsay();
        if is_hearsay {
            self.set_hint(now, None);
            self.schedule = Schedule::default();
        }
        is_hearsay
    }

    /// Forgets what belongs to the epoch. What is known of the bottleneck and the uplink is kept, and so is
    /// the schedule of trains.
    pub fn end_epoch(&mut self, now: Time) {
        self.bottleneck.interrupt(now);
        let Self { told_policer, passive, bottleneck, schedule, trains_sent, membership, .. } = *self;
        let far_host = std::mem::take(&mut self.far_host);
        *self = Self {
            told_policer,
            passive,
            bottleneck,
            aside: self.aside.take(),
            far_host,
            schedule,
            trains_sent,
            membership,
            ..Self::default()
        };
    }

    fn is_up(&self) -> bool {
        self.sent.is_some()
    }

    /// Whether this link measures its bottleneck. Of the links that share an uplink, only one does.
    fn leads(&self) -> bool {
        self.membership.is_none_or(|membership| membership.role != Role::Follows)
    }

    /// The load on the bottleneck: this link's own, or that of its whole uplink.
    fn load(&self) -> Load {
        self.sharing().map_or(self.meter.load, |membership| membership.load)
    }

    pub fn usage(&self, now: Time) -> Usage {
        let usage = self.usage_of(now, self.narrower_aside().unwrap_or(&self.bottleneck));
        // The limit on bulk never makes the link full of other traffic.
        let own_host = self
            .bulk_limit
            .filter(|&it| it < UNHINDERED)
            .map(|bulk| bulk + ALIKE * ALIKE * self.meter.load.firm);
        let hosts = self.host_limit(now).into_iter().chain(own_host).reduce(Rate::min);
        match hosts.filter(|&host| !usage.measured || host < usage.capacity) {
            Some(capacity) => {
                let line_rate = usage.line_rate.max(capacity);
                Usage { capacity, line_rate, measured: true, beside_hint: None, measuring: false, ..usage }
            }
            None => usage,
        }
    }

    /// The usage without the limits of the tunnel and the far host, which the other links of an uplink do not share.
    pub fn uplink_usage(&self, now: Time) -> Usage {
        self.usage_of(now, self.uplink_aside().unwrap_or(&self.bottleneck))
    }

    fn usage_of(&self, now: Time, bottleneck: &Bottleneck) -> Usage {
        let Load { bulk, bulk_flows, .. } = self.meter.load;
        // No train starts before an epoch's first tick, but a claim that comes sooner must still wait for one.
        let is_early = !self.is_up() && !self.passive && self.schedule.asked(now) > 0.0;
        let left = if now < self.closed_until {
            Some(0.0)
        } else {
            bottleneck.left.or(bottleneck.packet_room()).map(|_| bottleneck.room())
        };
        Usage {
            capacity: bottleneck.capacity(),
            left,
            line_rate: bottleneck.rate(),
            measured: bottleneck.is_measured(),
            beside_hint: bottleneck.beside_hint(),
            measuring: self.train.is_some() || self.wants_train(now) || is_early || bottleneck.is_adjusting(),
            policed: bottleneck.policed_at.is_some_and(|at| now - at < TROUBLED_FOR),
            is_unechoed: false,
            offered: self.meter.load.offered(),
            bulk,
            bulk_flows,
            uplink: self.membership.map(|membership| membership.id),
        }
    }

    /// Asks whether the link could carry a total of `rate`.
    pub fn measure(&mut self, now: Time, rate: Rate) {
        self.schedule.ask(now, rate + self.load().offered() - self.meter.load.offered());
    }

    /// Notes that traffic of this `rate` wants room, in packets of this `size`. The room is reckoned for its mix with
    /// the present load.
    pub fn expect(&mut self, now: Time, rate: Rate, size: f64) {
        if rate >= self.demand.rate || now >= self.demand.until {
            self.demand = Demand { rate, size, until: now + EXPECTED_FOR };
        }
        self.size_packets(now);
    }

    fn size_packets(&mut self, now: Time) {
        let own = (self.busy_load() > 0.0 && self.meter.size > 0.0)
            .then(|| (self.load().offered(), self.meter.size));
        let Demand { rate, size, until } = self.demand;
        let mix = own.into_iter().chain((now < until).then_some((rate, size)));
        let (bytes, packets) = mix.fold((0.0, 0.0), |sum, (rate, size)| (sum.0 + rate, sum.1 + rate / size));
        self.bottleneck.sizes.wanted = bytes;
        self.bottleneck.sizes.traffic =
            (packets > 0.0).then(|| bytes / packets).or(self.bottleneck.sizes.traffic);
    }

    /// The capacity, if sustained traffic or a hint has set it.
    pub fn limit(&self) -> Option<Rate> {
        self.narrower_aside().unwrap_or(&self.bottleneck).limit().map(Limit::capacity)
    }

    /// Whether other people's traffic has lately been found on the tunnel.
    pub fn was_shared_lately(&self) -> bool {
        self.heard < self.shared_until
    }

    pub fn host_limit(&self, now: Time) -> Option<Rate> {
        self.far_host.capacity(now)
    }

    pub fn bulk(&self) -> Rate {
        self.meter.load.bulk
    }

    /// The bytes of bulk that have been offered since the last call.
    pub fn take_bulk(&mut self) -> f64 {
        std::mem::take(&mut self.meter.bulk_bytes)
    }

    /// How far jitter may have squeezed the cars of a train together.
    pub fn jitter(&self) -> Span {
        self.detector.jitter().max(self.detector.watch.trip_jitter * 2)
    }

    /// The longest delay that may be mere jitter. The round trip's jitter counts too, because an idle link
    /// learns that sooner than the jitter of its own direction.
    fn noise(&self) -> Span {
        self.detector.noise().max(self.detector.watch.trip_jitter * 2)
    }

    /// Whether our own load may be what makes the tunnel queue or lose just now.
    pub fn is_congested(&self, now: Time) -> bool {
        self.bottleneck.is_congested(now)
    }

    /// Whether a trial is under way on a very slow line. Hurried hellos, extra beats or padding would take up
    /// all that the trial leaves there, and pass for other people's traffic.
    pub fn needs_quiet(&self) -> bool {
        self.bottleneck.is_on_trial() && self.pace.is_some_and(|pace| pace < 2.0 * LIGHT_DATA)
    }

    /// True if our traffic may be filling the tunnel: it is congested or jammed, or we use nearly all the
    /// capacity that other people's traffic leaves.
    pub fn may_be_full(&self, now: Time) -> bool {
        let taken = |limit: Limit| limit.is_shared() && ALIKE * self.load().offered() > limit.available;
        let shares = self.beside_jam && self.detector.standing().is_some()
            || now < self.jammed_until && !self.is_load_light();
        self.is_congested(now)
            || shares
            || self.bottleneck.limit().is_some_and(taken) && self.meter.packets > BUSY
    }

    /// Whether a lasting rise of the delay may be a queue that our traffic keeps up, and not a longer path. A limit
    /// that nothing runs into does not show that. It may itself rest on the longer path, and would never be refuted.
    pub fn may_keep_a_queue(&self, now: Time) -> bool {
        self.may_be_full(now)
            && (!self.bottleneck.is_unmet(now) || self.beside_jam || now < self.jammed_until)
    }

    /// Whether the load is too small a part of the line to make it queue.
    fn is_load_light(&self) -> bool {
        self.load().offered() * LIGHT < self.bottleneck.line.rate || self.meter.packets < BUSY
    }

    /// Whether the load is light, or has been carried without trouble. Loss that begins then is not of our making.
    pub fn is_load_steady(&self) -> bool {
        self.is_load_light() || self.load().offered() < ALIKE * self.detector.carried
    }

    pub fn fullness(&self, now: Time) -> Fullness {
        let (load, bottleneck) = (self.load(), &self.bottleneck);
        match () {
            () if self.may_be_full(now) => Fullness::Full,
            () if bottleneck.is_measured() && 2.0 * load.offered() > bottleneck.rate() => Fullness::Busy {
                is_sometimes_idle: load.bulk == 0.0 && load.firm <= SOMETIMES_IDLE * bottleneck.capacity(),
            },
            () if self.is_load_light() => Fullness::Light,
            () => Fullness::Moderate,
        }
    }

    /// Whether the link carries traffic, and its samples are overdue.
    fn is_unheard(&self, now: Time) -> bool {
        self.is_up() && self.meter.packets > BUSY && now - self.heard > self.rtt + ANSWERED_WITHIN
    }

    /// Makes a hello due that asks for an answer at once.
    pub fn hurry_hello(&mut self, now: Time) {
        self.hello_at.get_or_insert(now);
    }

    /// The most that is let into the link, if it is paced.
    pub fn paced_at(&self) -> Option<Rate> {
        self.pace.filter(|&pace| pace < UNHINDERED)
    }

    /// Whether the pace is holding traffic back, or very nearly: the link is offered about as much as the
    /// pace, or more.
    pub fn is_holding_back(&self) -> bool {
        self.paced_at().is_some_and(|pace| GAIN * self.meter.load.offered() > pace)
    }

    /// Whether the load has just risen past what is known to fit.
    pub fn is_surging(&self, now: Time) -> bool {
        now < self.surge_until
    }

    /// Whether the link needs every tick.
    pub fn is_active(&self, now: Time) -> bool {
        self.is_hurried(now)
            || self.train.is_some()
            || self.pace.is_some() && self.pacer.is_making_way()
            || self.wants_train(now)
    }

    fn is_hurried(&self, now: Time) -> bool {
        self.is_surging(now)
            || self.rehearsed_load(now).is_some()
            || self.leads() && (self.bottleneck.is_adjusting() || now < self.watched_until)
            || self.far_host.is_tested_by(now, self.meter.load.offered())
    }

    /// Reads the forwarding plane's counts. Call it at every tick.
    pub fn count(&mut self, now: Time, sent: Count, queued: impl FnOnce() -> Queued) {
        self.sent_in_tick = self.sent.replace(sent.bytes).map_or(0, |before| sent.bytes.wrapping_sub(before));
        let before = self.meter.load.offered();
        self.meter.read(now, sent, self.pace.map(|_| queued()));
        let rose = self.meter.latest.offered() > (ALIKE * ALIKE * before).max(self.bottleneck.capacity());
        if rose && self.meter.packets > BUSY && self.paced_at().is_none() || self.flood(now).is_some() {
            // An idle link may have had no sample for a long time. That silence must not be put down to the
            // flood, so it is counted from the start of the surge.
            self.heard = if self.is_surging(now) { self.heard } else { now };
            self.surge_until = now + ANSWERED_WITHIN;
        }
        if self.bottleneck.limit().is_some_and(Limit::is_shared) {
            self.shared_until = now + FLOODED_FOR;
        }
        self.size_packets(now);
        self.bottleneck.creep(now, self.schedule.asked(now));
        self.bottleneck.tick(now, self.load());
        if let Some(rate) = self.bottleneck.wanted_test(now) {
            self.schedule.ask(now, rate);
        }
        self.finish_train(now);
        self.tick_survey(now);
        if self.is_hurried(now) && !self.passive && !self.needs_quiet() {
            self.hello_at.get_or_insert(now);
        }
    }

    /// The pace for a *flood*: a surge so large that it keeps out even the hellos that would measure it. The
    /// pace halves in every [`LAG`] until hellos are echoed again. It is `None` if there is no flood.
    fn flood(&self, now: Time) -> Option<Rate> {
        let silence = now - self.heard - self.rtt - ANSWERED_WITHIN / 2;
        let (firm, least) =
            (self.meter.load.firm, 2.0 * self.bottleneck.rate().max(BUSY * FILLER_BYTES as f64));
        (self.is_surging(now) && firm > least && silence > Span::ZERO)
            .then(|| least.max(firm * (-silence.as_secs() / LAG.as_secs()).exp2()))
    }

    /// Works out the pace for the forwarding plane. Call it at every tick, with the link's part of the bulk that this
    /// node's own host has time for.
    pub fn pace(
        &mut self,
        now: Time,
        bulk_limit: Option<Rate>,
        queued: impl FnOnce() -> Queued,
    ) -> Option<Rate> {
        self.bulk_limit = bulk_limit;
        let bounds = Bounds {
            own: self.meter.load,
            uplink: self.sharing().map(|membership| membership.load),
            of_uplink: self.pace_aside(now),
            surge: self.is_surging(now).then(|| self.flood(now).unwrap_or(UNHINDERED)),
            far_host: self.far_host.pace(now),
            bulk: bulk_limit.filter(|_| self.meter.load.offered() > LIGHT_DATA),
        };
        let pace = self.pacer.pace(now, &self.bottleneck, bounds).filter(|_| self.is_up() && !self.passive);
        if self.pace.is_none() && pace.is_some() {
            self.meter.start_queue(queued());
        }
        self.pace = pace;
        let load = self.load();
        pace.map(|pace| self.pacer.smooth(pace, &self.bottleneck, load))
    }

    /// Adds the counts that this module keeps to those noted for a hello that is leaving.
    pub fn complete(&self, sent: Sent) -> Sent {
        Sent { filler: self.filler_sent, siblings: self.siblings_sent, ..sent }
    }

    /// When traffic ran into the link's first policer, if it has just done so. It is given only once.
    pub fn take_policer(&mut self) -> Option<Time> {
        let found = self.bottleneck.policed_at;
        found.filter(|_| std::mem::replace(&mut self.told_policer, found) != found)
    }

    /// Whether a pace or a trial decides the load, and may change it from one sample to the next.
    pub fn is_varying_load(&self) -> bool {
        self.paced_at().is_some() || self.bottleneck.is_on_trial()
    }

    /// Learns from a sample, and returns what explains its queue and loss.
    pub fn observe(&mut self, now: Time, mut sample: Sample, circumstances: Circumstances) -> Diagnosis {
        let Circumstances { rtt, overrun, has_hole, burst } = circumstances;
        (self.rtt, self.heard, self.overrun) = (rtt, now, overrun);
        self.rehearsal.iter_mut().for_each(|rehearsal| rehearsal.observe(now, sample));
        if !self.bottleneck.is_ramping() && self.bottleneck.filled_to() == 0.0 {
            // A train overfills any shallow buffer, and that is no congestion. So its cars are taken out of
            // the sample.
            self.train.iter_mut().for_each(|train| train.counted = train.counted + sample.filler);
            sample.all = sample.all - sample.filler;
        }
        if !self.passive {
            self.far_host.observe(now, sample, overrun);
        }
        if (overrun || has_hole) && !self.detector.is_busy(&sample) {
            sample.all.lost = 0.0;
        }
        let queued = sample.standing() > self.noise() + NOTABLE_QUEUE * 2;
        if queued {
            self.troubled_until = now + TROUBLED_FOR;
        }
        // A queue that is not shrinking may be other people's, unless a surge of our own has just left it.
        let stands =
            queued && sample.queue + self.detector.noise() > sample.queue_before && !self.is_surging(now);
        if stands && ALIKE * sample.offered() < self.bottleneck.line.rate.max(BUSY * FILLER_BYTES as f64) {
            self.closed_until = now + CLOSED_FOR;
        }
        self.detector.watch = Watch {
            since: self.bottleneck.acted_at,
            ramping: self.bottleneck.is_ramping(),
            trusts_growth: !self.is_load_light() && !self.bottleneck.leaves_alone(now),
            // The loss of a trial's own making must not pass for a burst.
            burst: if self.bottleneck.is_on_trial() { self.detector.watch.burst } else { burst },
            ..self.detector.watch
        };
        let filled = self.beside_filler.is_some_and(|at| sample.began < at + LAG);
        if sample.all.share() > 2.0 * self.detector.loss && self.detector.is_losing(sample.all) {
            self.hurt_at = Some(sample.ended());
        }
        self.detector.observe(sample, rtt);
        if let Some((survey, rate)) =
            self.survey.as_mut().and_then(|it| Some((it, self.detector.carrying()?)))
        {
            survey.bottleneck.line.passed(rate);
        }
        let load = self.load();
        if self.leads() {
            self.bottleneck.observe(now, sample, &mut self.detector, load, rtt);
        }
        // Loss beside filler is never put down to the path, so a ramp must not go on while the tunnel may have failed.
        if sample.data.lost >= 2.0
            && sample.data.share() > 0.5
            && self.bottleneck.is_ramping()
            && self.bottleneck.filled_to() > 0.0
        {
            self.bottleneck.interrupt(now);
        }
        // Only the next hellos can tell a queue from jitter, and all traffic on the link waits in that queue until they
        // have. So they are hurried.
        if !self.is_load_light()
            && sample.queue > sample.queue_before.max(self.detector.noise() + NOTABLE_QUEUE / 2)
        {
            self.watched_until = now + rtt + LAG;
        }
        // TCP changes its rate within a round trip, so a queue beside it is watched closely.
        if self.paced_at().is_some()
            && load.bulk > 0.0
            && sample.queue > self.detector.noise() + NOTABLE_QUEUE
        {
            self.surge_until = self.surge_until.max(now + LAG);
        }
        if self.detector.is_jammed() {
            self.jammed_until = now + JAMMED_FOR;
        }
        let losing = !self.passive && self.detector.awaits_trial();
        self.losing_since = losing.then(|| self.losing_since.unwrap_or(now));
        let awaited = |since: Time| now - since.max(self.bottleneck.acted_at + rtt) < ANSWERED_WITHIN;
        match () {
            () if overrun
                || sample.filler.packets > 0.0 && sample.began >= self.filler.tried_until
                || filled && sample.all.lost > 0.0 =>
            {
                Diagnosis::Unknown
            }
            () if self.bottleneck.is_on_trial() => Diagnosis::Pending,
            () if self.may_be_full(now) => Diagnosis::Congestion,
            () if self.losing_since.is_some_and(awaited) => Diagnosis::Pending,
            () => Diagnosis::Path,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_that_comes_before_an_epochs_first_tick_has_a_measurement_to_wait_for() {
        let (now, mut capacity) = (Time(1), Capacity::new(Time(0), None, false));
        assert!(!capacity.usage(now).measuring);
        capacity.measure(now, 1e6);
        assert!(capacity.usage(now).measuring);
    }
}
