//! One tunnel and the neighbour at its far end.
//!
//! Two neighbours start an epoch by each seeing its own fresh nonce echoed. The epoch's tags come from both
//! nonces, so nothing sent in an earlier epoch, or by an earlier run of either node, counts in this one. An end
//! that leaves an epoch draws a new nonce, and the other end leaves as soon as it hears that.

mod allowance;
mod budget;
mod bulk_limit;
mod busy_delay;
mod capacity;
mod channel;
mod clock;
mod cost;
mod delay;
mod epoch;
mod grace;
mod health;
mod host_delay;
mod liveness;
mod observed;
mod relapses;
mod rest;
mod sample;
mod slew;
mod verdict;

pub(crate) use crate::types::cost::{LAST_RESORT, METERED, SHUNNED};
pub(crate) use allowance::Allowances;
pub(crate) use capacity::Uplinks;
pub use capacity::{BULK_SHARE, REHEARSED_FOR, Rehearsed, Shown, UNHINDERED, UplinkId, Usage};
pub(crate) use channel::Messages;
pub(crate) use clock::Clock;
pub(crate) use epoch::Epoch;
pub(crate) use grace::{Asked, Grace};
pub use grace::{STAND_IN_GAP, STANDS_IN_FOR};
pub use health::FAILED;
pub(crate) use health::{NEARLY_FAILED, hole_penalty, loss_penalty};
pub(crate) use host_delay::HostDelay;
pub(crate) use liveness::{HELLO_INTERVAL, MOST_PATIENCE, TICK};
pub use observed::Observed;
pub(crate) use relapses::LONGEST_SHUN;

use self::capacity::Capacity;
use self::channel::{SegmentSender, Timing};
use self::clock::{Exchange, Skew};
use self::epoch::Echoed;
use self::health::{Health, Restraint};
use self::host_delay::Host;
use self::liveness::Leniency;
use self::relapses::{Fault, Relapses};
use self::rest::RESTING_PATIENCE;
use crate::types::rivals::RivalCost;
use crate::wire::{Capabilities, Echo, Greeting, Hello, OUTER_HEADERS, Packet, Padding, PathSkew};
use crate::{
    Arrival, Condition, Directions, DownReason, EpochTag, LinkId, LinkView, Meter, Metric, NodeId, Port,
    Rate, Reading, Span, Time,
};

/// A neighbour from which nothing has come in this time is taken to be absent. That is longer than the round trip
/// of any tunnel for which Repair is promised. It is no longer still, because every crash beside a dead peer
/// waits this long.
pub(crate) const WAIT_FOR_SIGN_OF_LIFE: Span = Span::secs(3);
/// No path over land, sea or one satellite takes longer. It stands for a round trip that was never measured.
const LONGEST_ROUND_TRIP: Span = Span::millis(800);
/// A greeting is answered at once, but no sooner than this after our last hello.
const GREETING_GAP: Span = Span::millis(10);
/// A tunnel is new for this long after it was added, or this node started.
const NEW_FOR: Span = Span::secs(8);
/// A new tunnel is not suspended for a silence of up to this part of the time for which it will still be new.
const NEW_PART: u64 = 4;
/// The samples in which several tunnels meet one outage begin within this time of each other.
const ONE_OUTAGE: Span = Span::secs(2);
/// A tunnel with a shorter round trip than this stays inside its site, and shares no underlay with those that leave it.
const WITHIN_SITE: Span = Span::millis(2);

#[derive(Clone, Default)]
pub(crate) struct Link {
    pub epoch: Option<Epoch>,
    /// The last greeting came from a version that is too old, with which no epoch begins.
    pub is_outdated: bool,
    pub carrier: bool,
    pub drained: bool,
    /// This end says that the tunnel is metered.
    pub metered: bool,
    pub capacity: Capacity,
    pub skew: Skew,
    pub observed: Observed,
    new_until: Time,
    nonce: u64,
    neighbour_nonce: u64,
    echo: Option<Echo>,
    hello_due: Time,
    hello_sent: Time,
    relapses: Relapses,
    health: Health,
    host: Host,
    /// When a failure began that the next review is to report.
    failed_at: Option<Time>,
    /// See [`Review::drops_unseen`].
    drops_unseen: bool,
    /// The link's condition at its last review.
    reviewed: Condition,
    may_carry_data: bool,
    /// The neighbour has said that it is about to stop. Until this time, neither that nor its return says anything
    /// against the tunnel.
    restart_until: Time,
    /// When the last epoch ended, and its last round trip.
    down_since: Time,
    last_round_trip: Span,
    next_sender: SegmentSender,
    rival: Option<RivalCost>,
}

/// What has happened to a link since its last review.
pub(crate) struct Review {
    /// When the link failed or resumed, if it has. Either is a change of topology.
    pub changed_at: Option<Time>,
    /// When traffic ran into a policer that was not known, if it has.
    pub policed_at: Option<Time>,
    /// The link has again lost much of its data while its tests passed, so those cannot show when it is mended.
    pub drops_unseen: bool,
    pub new_condition: Option<Condition>,
    /// The link has been silent for unusually long, and will be suspended if that goes on.
    pub suspect: bool,
}

/// What kind of packet a link has written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Written {
    Control,
    Retransmission,
    Padding,
}

/// What a greeting means for the link.
pub(crate) enum Greeted {
    Nothing,
    EpochBegan,
}

fn tag(receiver: u64, sender: u64) -> EpochTag {
    EpochTag(((receiver ^ sender >> 32) as u32).max(1))
}

/// The usage of a shared uplink as a whole. It is `None` once its links have been found not to share it.
pub(crate) fn uplink_usage(links: &[Option<Link>], now: Time, uplink: UplinkId) -> Option<Usage> {
    let members = links.iter().flatten().filter_map(|link| link.wary(now, link.capacity.uplink_usage(now)));
    members.filter(|usage| usage.uplink == Some(uplink)).reduce(|sum, usage| Usage {
        offered: sum.offered + usage.offered,
        bulk: sum.bulk + usage.bulk,
        bulk_flows: sum.bulk_flows + usage.bulk_flows,
        ..sum
    })
}

/// Tells the tunnels that leave the site whether several of them seem to lose packets in bursts. One alone says
/// nothing of the others, and nor does one outage that they all shared.
pub(crate) fn share_bursts(links: &mut [Option<Link>]) {
    let is_far = |link: &Link| link.epoch.as_ref().is_some_and(|epoch| epoch.delay.base() > WITHIN_SITE);
    let times = links.iter().flatten().filter(|it| is_far(it)).filter_map(|it| it.health.bursts.likely_at());
    let spread =
        times.clone().flatten().max().zip(times.clone().flatten().min()).map(|(last, first)| last - first);
    let are_common = times.count() > 1 && spread > Some(ONE_OUTAGE);
    links.iter_mut().flatten().for_each(|link| link.health.bursts.are_common = are_common && is_far(link));
}

impl AsMut<Capacity> for Link {
    fn as_mut(&mut self) -> &mut Capacity {
        &mut self.capacity
    }
}

impl Link {
    pub fn new(now: Time, nonce: u64, capacity: Option<Rate>, rival: Option<RivalCost>) -> Self {
        Self {
            carrier: true,
            // The rivals' costs read the tunnel's queue, which a pace would hide.
            capacity: Capacity::new(now, capacity, rival.is_some()),
            new_until: now + NEW_FOR,
            nonce,
            hello_due: now,
            down_since: now,
            last_round_trip: LONGEST_ROUND_TRIP,
            rival,
            ..Self::default()
        }
    }

    /// Whether the greeting shows that the neighbour has left the present epoch.
    pub fn is_ended_by(&self, greeting: &Greeting) -> bool {
        self.epoch.is_some() && greeting.nonce != self.neighbour_nonce
    }

    /// Takes a greeting that does not end the present epoch. None begins unless it has the `required` capabilities.
    pub fn greeted(
        &mut self,
        now: Time,
        (greeting, required): (&Greeting, Capabilities),
        hello: &Hello,
        arrived: Time,
    ) -> Greeted {
        self.is_outdated = !greeting.capabilities.has(required);
        if self.is_outdated {
            return Greeted::Nothing;
        }
        // A neighbour that has yet to enter our epoch needs a fresh echo to do so.
        if !self.epoch.as_ref().is_some_and(|epoch| epoch.confirmed) {
            let (stamp, arrived) = (hello.stamp, arrived.0 as u32);
            self.echo = Some(Echo { stamp, arrived, packets: 0, volume: 0, padding: Some(0) });
        }
        if self.epoch.is_some() {
            return Greeted::Nothing;
        }
        let news = std::mem::replace(&mut self.neighbour_nonce, greeting.nonce) != greeting.nonce;
        let sample = epoch::first_round_trip(hello, arrived).filter(|_| greeting.echo == self.nonce);
        if news || sample.is_some() {
            self.hello_due = self.hello_due.min(now.max(self.hello_sent + GREETING_GAP));
        }
        let Some((rtt, outbound)) = sample else { return Greeted::Nothing };
        let (ours, theirs) = (self.nonce, greeting.nonce);
        let port = Port {
            neighbour: greeting.node,
            inbound: tag(ours, theirs),
            outbound: tag(theirs, ours),
            capabilities: greeting.capabilities,
            is_metered: self.metered || hello.metered,
        };
        self.epoch.insert(Epoch::new(now, port, ours > theirs, rtt, outbound)).sender =
            std::mem::take(&mut self.next_sender);
        let had_failed = now >= std::mem::take(&mut self.restart_until);
        if had_failed {
            self.relapses.recover(now);
        }
        let is_on_probation = self.may_carry_data && had_failed && !self.health.is_lossy();
        if is_on_probation {
            self.relapses.begin_probation(now);
        }
        self.health.begin_epoch(is_on_probation);
        // The neighbour drops our segments until a hello of ours has begun the epoch at its end too.
        self.hello_due = self.hello_due.min(now);
        Greeted::EpochBegan
    }

    pub fn hear_hello(&mut self, hello: &Hello, arrival: Arrival) {
        let Some(epoch) = &mut self.epoch else { return };
        self.echo = Some(epoch.echo(hello, arrival));
        let echoed = epoch.hear_hello(hello, arrival.at, &mut self.capacity);
        if let Some(echoed @ Echoed { sample: Some(sample), .. }) = echoed {
            self.judge(arrival.at, sample, echoed, hello.overrun);
        }
        let fullness = self.verdict(arrival.at).fullness;
        if let Some(epoch) = &mut self.epoch {
            if let Some(echoed) = echoed {
                epoch.follow_delay(echoed, fullness, self.host.lateness);
                if self.health.beats_wanted() > 0 {
                    epoch.liveness.beat(arrival.at);
                }
            }
            // A shorter one is a fall that the epoch has not believed.
            let trip = epoch::round_trip(hello, arrival.at).filter(|it| it.0 >= epoch.shortest_trip());
            if let Some((rtt, outbound)) = trip {
                let (base, jitter) = (epoch.delay.base().min(rtt), epoch.delay.jitter());
                self.observed.hear_round_trip(rtt, base);
                if !self.skew.sample(arrival.at, Exchange { outbound, rtt, base, jitter }, hello.clock) {
                    epoch.slew.clocks_were_unsound(arrival.at);
                }
            }
            if epoch.slew.asks(arrival.at) {
                self.capacity.hurry_hello(arrival.at);
            }
        }
    }

    /// Ends the epoch, and makes a greeting due that tells the neighbour so.
    pub fn end_epoch(&mut self, now: Time, nonce: u64, reason: DownReason) -> Option<Epoch> {
        let epoch = self.epoch.take()?;
        (self.nonce, self.neighbour_nonce, self.echo, self.hello_due) = (nonce, 0, None, now);
        self.next_sender = epoch.sender.successor();
        self.down_since = now;
        if epoch.delay.rtt() > Span::ZERO {
            self.last_round_trip = epoch.delay.rtt();
        }
        self.may_carry_data |= epoch.has_sent_data();
        self.capacity.end_epoch(now);
        self.skew.end_epoch();
        let condition = std::mem::take(&mut self.reviewed);
        if reason != DownReason::Ended || condition == Condition::Suspended {
            self.restart_until = Time(0);
        }
        let is_blameless = reason == DownReason::Paused || now < self.restart_until;
        // If the link was suspended, its failure was counted towards shunning then.
        if epoch.confirmed && !is_blameless && condition != Condition::Suspended {
            self.relapses.fail(now, Fault::Outage);
        }
        Some(epoch)
    }

    pub fn expect_restart(&mut self, until: Time) {
        self.restart_until = until;
    }

    pub fn loss(&self) -> f64 {
        self.health.loss()
    }

    /// Takes up what the last run had found.
    pub fn resume_health(&mut self, loss: f64, fits: Option<u16>) {
        self.health.set_fits(fits);
        self.health.resume(loss);
    }

    pub fn want_hello(&mut self, now: Time) {
        if self.carrier {
            self.hello_due = self.hello_due.min(now);
        }
    }

    /// When the link next has something to send, given that messages wait from `messages_due` on. `awaited`
    /// says that another node is waiting for one of them.
    pub fn due(&self, messages_due: Time, awaited: bool, allowances: &Allowances) -> Time {
        let Some(epoch) = &self.epoch else { return self.hello_due };
        if epoch.liveness.beats_owed > 0 || epoch.liveness.pings_owed > 0 {
            return Time(0);
        }
        let stream = messages_due.max(epoch.sender.opens(awaited)).min(epoch.sender.retry_due());
        self.hello_due
            .min(epoch.receiver.ack_due())
            .min(stream)
            .min(self.padding_due(allowances))
            .min(self.capacity.due())
    }

    fn padding_due(&self, allowances: &Allowances) -> Time {
        if self.capacity.needs_quiet() {
            Time::NEVER
        } else {
            self.health.padding_due().max(allowances.troubled.opens())
        }
    }

    /// Writes the link's next packet over `out`. Call it only when [`Self::due`] has come. `messages` is
    /// called to take the waiting messages, if a new segment may be sent.
    pub fn transmit(
        &mut self,
        now: Time,
        (me, capabilities, Asked { grace, is_precaution, stand_in }): (NodeId, Capabilities, Asked),
        (id, meter): (LinkId, &impl Meter),
        (awaited, messages): (bool, impl FnOnce() -> Messages),
        allowances: &mut Allowances,
        out: &mut Vec<u8>,
    ) -> Written {
        let pads = self.padding_due(allowances) <= now && now < self.hello_due;
        if let Some(epoch) = self.epoch.as_mut().filter(|_| pads) {
            let length = meter.datagram_length(id, self.health.shape());
            Padding { tag: epoch.port.outbound, sender: me, number: epoch.padding_sent, length }.encode(out);
            let bytes = out.len() + OUTER_HEADERS;
            self.health.padding_left(now, bytes);
            allowances.troubled.spend(now, bytes);
            epoch.padding_sent = epoch.padding_sent.wrapping_add(1);
            epoch.control_sent += 1;
            return Written::Padding;
        }
        let greeting =
            Some(Greeting { node: me, nonce: self.nonce, echo: self.neighbour_nonce, capabilities });
        let urgent = self.capacity.wants_hello(now);
        // Only some hellos usually carry the virtual clock. All do on a resting link, which has few hellos,
        // and on a full one, where few of them meet no queue.
        let few =
            self.is_resting() || self.epoch.as_ref().is_some_and(|it| it.is_filled(now, &self.capacity));
        let mut hello = (urgent || now >= self.hello_due).then(|| {
            (self.hello_due, self.hello_sent) = (Time::NEVER, now);
            Hello {
                stamp: now.0 as u32,
                patience: MOST_PATIENCE,
                grace,
                saturated: false,
                drained: self.drained,
                metered: self.metered,
                late: !is_precaution,
                stand_in: stand_in.filter(|_| meter.takes_stand_in(id)),
                deaf: false,
                host_delay: self.host.delay,
                overrun: self.host.paused || self.host.overrun && meter.may_have_shed(id),
                echo: self.echo,
                clock: self.skew.tell(now, few),
            }
        });
        let Some(epoch) = &mut self.epoch else {
            Packet { greeting, hello, ..Packet::default() }.encode(out);
            return Written::Control;
        };
        let mut packet = Packet { tag: Some(epoch.port.outbound), ..Packet::default() };
        if let Some(hello) = &mut hello {
            hello.patience = epoch.liveness.promise(now, self.health.feared_loss());
            if epoch.rest.hello_leaves(now, epoch::is_answer(hello)) && hello.patience == MOST_PATIENCE {
                hello.patience = RESTING_PATIENCE;
            }
            hello.deaf = epoch.liveness.is_deaf();
            hello.saturated = self.capacity.may_be_full(now) || epoch.sender.budget.fills_tunnel(now);
            epoch.hello_leaves(now, meter.sent(id), &self.capacity);
            packet.greeting = greeting.filter(|_| !epoch.confirmed);
        } else {
            self.capacity.add_car_or_filler(now, meter.sent(id).bytes, &mut packet);
        }
        packet.hello = hello;
        epoch.control_sent += 1;
        let mut written = Written::Control;
        if !packet.is_car_or_filler() {
            let lossy = self.health.is_lossy() || epoch.is_filled(now, &self.capacity);
            let flooded = epoch.data_rate > budget::LIGHT_DATA
                && (epoch.neighbour_saturated || self.capacity.is_congested(now));
            let liveness = &mut epoch.liveness;
            packet.suspects = liveness.misses_neighbour() && !self.capacity.is_surging(now);
            packet.ping = liveness.take_ping(now) || urgent;
            liveness.beats_owed = liveness.beats_owed.saturating_sub(1);
            packet.ack = epoch.receiver.take_ack();
            let timing = Timing {
                rtt: epoch.delay.rtt(),
                queue: epoch.delay.queue(),
                grace: grace.max(epoch.liveness.asked.grace),
                lossy,
                failed: self.health.has_failed(),
                flooded,
            };
            // A late host's messages gather for longer than the gap between its hellos.
            let rides = hello.is_some() && self.host.lateness > TICK && epoch.sender.may_ride() <= now;
            if epoch.sender.retry_due() <= now {
                packet.segment = epoch.sender.retry(now, timing);
                written = Written::Retransmission;
            } else if epoch.sender.opens(awaited) <= now || rides {
                packet.segment = Some(messages())
                    .filter(|messages| !messages.is_empty())
                    .map(|messages| epoch.sender.send(now, timing, messages));
            }
        }
        packet.encode(out);
        written
    }

    pub fn condition(&self, now: Time) -> Condition {
        match &self.epoch {
            Some(epoch) if epoch.liveness.is_suspended() => Condition::Suspended,
            _ => self.verdict(now).condition(),
        }
    }

    pub fn is_sending(&self) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| epoch.sending)
    }

    /// Tells the link that this node has traffic, which may come its way. The link then tests itself with
    /// padding: once in each epoch, and now and then while it is idle.
    pub fn expect_data(&mut self, now: Time) {
        // A tunnel that is down now may take that traffic as soon as it is up, so it is tested first.
        self.may_carry_data |= self.epoch.is_none() && now >= self.new_until;
        self.health.test_once(self.is_sending());
        // A host that runs late has no time for precautions.
        if self.epoch.is_some() && !self.is_sending() && self.host.lateness < TICK {
            self.health.test_idle(now);
        }
    }

    /// The size of the data on which this link has just gone dark, if it has. It is given only once.
    pub fn take_dark_shape(&mut self) -> Option<usize> {
        self.health.take_dark_shape()
    }

    /// Tests the link with padding, since a fault that has hit another tunnel may have hit this one too. `shape`
    /// is the size of the data that was lost there, if that is known.
    pub fn test_beside_failure(&mut self, now: Time, shape: Option<usize>) {
        if let Some(epoch) = &mut self.epoch
            && self.health.test_beside_failure(now, shape)
        {
            epoch.rest.disturb(now);
        }
    }

    /// The largest packet that the link carries, if it drops larger ones.
    pub fn fits(&self) -> Option<u16> {
        self.health.fits()
    }

    pub fn set_fits(&mut self, now: Time, fits: Option<u16>) {
        if fits.is_some() && self.fits().is_none() {
            // The hole explains the loss, which may have been mistaken for a limit of the capacity.
            self.capacity.set_hint(now, None);
            self.failed_at = Some(now);
        }
        self.health.set_fits(fits);
    }

    /// Queues the beats and pings that are due. Returns false if the neighbour is gone.
    /// `witnesses` is the number of its other neighbours that the map shows to have given it up, at most two.
    pub fn check_liveness(&mut self, now: Time, own: Asked, witnesses: u8) -> bool {
        let Some(epoch) = &mut self.epoch else { return false };
        let leeway = epoch.rest.leeway(epoch.liveness.last_heard(), epoch.delay.rtt());
        epoch.liveness.excused = (self.new_until - now) / NEW_PART;
        (epoch.liveness.bursts, epoch.liveness.has_witness) =
            (self.health.bursts.allowances(), witnesses > 0);
        let loss = self.health.feared_loss();
        let leniency = Leniency { rest: leeway, ..epoch.liveness.share_out(own, loss, witnesses) };
        let alive = epoch.liveness.tick(now, epoch.delay.rtt(), loss, leniency);
        if epoch.liveness.beats_owed > 0 && !epoch.liveness.is_suspended() && !self.capacity.needs_quiet() {
            epoch.liveness.beats_owed = epoch.liveness.beats_owed.max(self.health.beats_wanted());
        }
        let alarmed = self.health.is_alarmed() && !epoch.liveness.is_deaf();
        // No silence is a stall while the neighbour fills the link, and the answers to pings would only fill it more.
        let is_watched = self.relapses.awaits_stalls(now) && !epoch.neighbour_saturated;
        if is_watched {
            epoch.liveness.beat(now);
        }
        epoch.liveness.pings_owed = epoch.liveness.pings_owed.max((alarmed || is_watched).into());
        if alarmed || epoch.liveness.hurries_hello(now, self.hello_sent) || epoch.echoes_are_overdue(now) {
            self.want_hello(now);
        }
        alive
    }

    pub fn has_stand_in(&self) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| epoch.liveness.has_stand_in(self.health.feared_loss()))
    }

    pub fn is_resting(&self) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| epoch.rest.is_resting())
    }

    /// The link's last round trip, if it has been down for as long as a restart gate would wait, and not for a restart.
    pub fn round_trip_if_dead(&self, now: Time) -> Option<Span> {
        let is_dead = self.epoch.is_none() && now - self.down_since >= WAIT_FOR_SIGN_OF_LIFE;
        (is_dead && now >= self.restart_until).then_some(self.last_round_trip)
    }

    /// Takes what [`Self::round_trip_if_dead`] gave in the last run.
    pub fn resume_dead(&mut self, round_trip: Span) {
        (self.down_since, self.last_round_trip) = (Time(0), round_trip);
    }

    /// Wakes the link if it is resting and needs watching, and makes its hello due if it wants one. `hellos`
    /// says that the node's regular round of hellos is due.
    pub fn tend_rest(&mut self, now: Time, hellos: bool, settling: bool, may_time_host: bool) {
        let mut wanted = hellos;
        if let Some(epoch) = &mut self.epoch {
            // A slow host measures its own delay by the hellos that it receives, so its links do not rest.
            let slow_host = may_time_host && self.host.charge > Span::ZERO;
            if settling || slow_host || !self.skew.is_settled(now) {
                epoch.rest.disturb(now);
            } else if epoch.liveness.is_watchful(now) {
                epoch.rest.check(now);
            }
            let woke = epoch.rest.tick(now, epoch.delay.rtt());
            if woke {
                epoch.liveness.await_answer();
            }
            wanted = woke || hellos && epoch.rest.wants_hello(now);
        }
        if wanted {
            self.want_hello(now);
        }
    }

    /// Reports what has happened to the link since the last call, or `None` outside an epoch. Call this
    /// before reading the cost.
    pub fn review(&mut self, now: Time, host: Host) -> Option<Review> {
        self.host = host;
        if let Some(length) = self.epoch.as_mut()?.take_silence(self.relapses.awaits_stalls(now)) {
            self.judge_silence(now, length);
        }
        let (epoch, condition) = (self.epoch.as_ref()?, self.condition(now));
        self.health.restrain_tests(match () {
            () if epoch.sender.budget.fills_tunnel(now) => Restraint::Narrow,
            () if epoch.is_unechoed(now) => Restraint::Unechoed,
            () if self.capacity.is_holding_back() => Restraint::Full,
            () => Restraint::None,
        });
        let was = std::mem::replace(&mut self.reviewed, condition);
        let changed_at = match (was == Condition::Suspended, condition == Condition::Suspended) {
            (false, true) => {
                self.relapses.fail(now, Fault::Outage);
                // The failure is dated early. If it was the neighbour that noticed it, the neighbour may
                // first have waited for its grace.
                Some(
                    epoch
                        .liveness
                        .last_heard()
                        .min(Time(now.0.saturating_sub(epoch.liveness.asked.for_silence().0))),
                )
            }
            (true, false) => {
                self.relapses.recover(now);
                Some(now)
            }
            _ => None,
        };
        Some(Review {
            changed_at: changed_at.max(self.failed_at.take()),
            policed_at: self.capacity.take_policer(),
            drops_unseen: std::mem::take(&mut self.drops_unseen),
            new_condition: (condition != was).then_some(condition),
            suspect: epoch.liveness.is_suspect(now),
        })
    }

    /// How much longer than half the round trip the way out is, in microseconds, if that is known and used.
    pub fn skew(&self) -> Option<i32> {
        self.skew.get(self.epoch.as_ref().filter(|_| self.rival.is_none())?.cost.half_trip())
    }

    /// See [`Skew::measured`].
    pub fn measured_skew(&self, now: Time) -> Option<PathSkew> {
        self.skew.measured(now)
    }

    /// An extra cost for a link whose two directions cannot be told apart, while those of other links are.
    /// Either direction may be the longer one. Without this, the link would attract just the traffic for
    /// which half its round trip is most misleading.
    pub fn surcharge(&self, now: Time) -> Metric {
        let epoch = self.epoch.as_ref().filter(|_| self.rival.is_none() && self.skew.is_unknowable(now));
        epoch.map_or(Metric::ZERO, |epoch| (epoch.cost.half_trip() / 5).into())
    }

    /// The link's cost before any skew or surcharge, as if its two directions were equally long.
    fn steady_cost(&self, epoch: &Epoch, now: Time) -> Metric {
        let (distance, verdict) = (epoch.cost.half_trip(), self.verdict(now));
        let avoidance = if self.drained || epoch.neighbour_drained {
            LAST_RESORT
        } else {
            verdict.relapse_price(distance)
        };
        let avoidance = if self.is_metered() { avoidance + METERED } else { avoidance };
        epoch.cost.total() + self.host.charge.into() + verdict.loss_price(distance) + avoidance
    }

    pub fn is_metered(&self) -> bool {
        self.metered || self.epoch.as_ref().is_some_and(|epoch| epoch.neighbour_metered)
    }

    pub fn cost(&mut self, now: Time) -> Metric {
        let Some(epoch) = self.epoch.as_ref().filter(|epoch| !epoch.liveness.is_suspended()) else {
            return Metric::INFINITE;
        };
        let (base_rtt, rtt) = (epoch.delay.base(), epoch.delay.rtt());
        match &mut self.rival {
            Some(rule) => {
                let (load, capacity) = (self.capacity.usage(now).offered, self.capacity.limit());
                rule.cost(now, Reading { base_rtt, rtt, load, capacity })
            }
            None => self.steady_cost(epoch, now).skewed(self.skew().unwrap_or(0)) + self.surcharge(now),
        }
    }

    /// What the link's loss adds to its cost, short of making it a last resort.
    pub fn loss_price(&self, now: Time) -> Metric {
        let penalty = self.epoch.as_ref().map(|epoch| self.verdict(now).loss_price(epoch.cost.half_trip()));
        penalty.filter(|&it| it < SHUNNED).unwrap_or_default()
    }

    /// The link's capacity and load. It is `None` outside an epoch.
    pub fn usage(&self, now: Time) -> Option<Usage> {
        self.wary(now, self.capacity.usage(now))
    }

    /// Leaves a flooded link no room beyond a limit that traffic has met. It is `None` outside an epoch.
    fn wary(&self, now: Time, usage: Usage) -> Option<Usage> {
        let is_unechoed = self.epoch.as_ref()?.is_unechoed(now);
        let is_closed = self.verdict(now).is_flooded && self.capacity.limit().is_none();
        Some(Usage { left: if is_closed { Some(0.0) } else { usage.left }, is_unechoed, ..usage })
    }

    /// Asks whether the link could carry a total of `rate`. This is cheap to repeat, because a measurement
    /// starts only if one is due.
    pub fn measure(&mut self, now: Time, rate: Rate) {
        if !self.verdict(now).is_flooded {
            self.capacity.measure(now, rate);
        }
    }

    pub fn view(&self, now: Time) -> LinkView {
        let epoch = self.epoch.as_ref();
        let distance = epoch.map_or(Metric::INFINITE, |epoch| epoch.cost.distance());
        LinkView {
            neighbour: epoch.map(|epoch| epoch.port.neighbour),
            up_for: epoch.map(|epoch| now - epoch.began),
            distance,
            directions: self
                .skew()
                .map(|skew| Directions { out: distance.skewed(skew), back: distance.skewed(-skew) }),
            price: epoch.map_or(Metric::ZERO, |epoch| self.steady_cost(epoch, now) - distance),
            queue: epoch.map_or(Span::ZERO, |epoch| epoch.delay.queue()),
            condition: self.condition(now),
            loss: self.health.measured_loss(),
            neighbour_delay: epoch.map_or(Span::ZERO, |epoch| epoch.neighbour_delay),
            load: self.capacity.usage(now).offered,
            pace: self.capacity.paced_at(),
            capacity: self.capacity.limit(),

            host_capacity: self.capacity.host_limit(now),
            shunned_for: self.relapses.shunned_for(now),
            relapsing_for: self.relapses.avoided_for(now),
            drained: self.drained || epoch.is_some_and(|epoch| epoch.neighbour_drained),
            is_metered: self.is_metered(),
        }
    }
}
