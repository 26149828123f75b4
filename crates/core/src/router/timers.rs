//! Runs the router's timers: the tick that looks after each link, the rounds of hellos, and the restart gate.

use rand::RngExt;

use smallvec::SmallVec;

use super::Router;
use super::gate::Awaited;
use crate::link::{Grace, HELLO_INTERVAL, Link, MOST_PATIENCE, STAND_IN_GAP, TICK};
use crate::{Condition, DownReason, Event, LinkId, Meter, Metric, Span, Time};

/// A tick that runs later than this is a *stall*. This node was not running, so its neighbours' silence
/// proves nothing.
const STALL: Span = Span::millis(60);
/// After a stall this long, the forwarding plane drops the data that waited, because it is too old.
const DROPS_DATA: Span = Span::secs(1);
/// A node that is leaving may close its links once it has sent no data for this long.
const LEAVE_WHEN_QUIET: Span = Span::millis(600);
/// A node that has been leaving for this long may close its links even if data still passes.
const LEAVE_BY: Span = Span::millis(2500);

/// While traffic fills a link, this is added to the round trip by which a missing acknowledgement is judged.
/// The full queue may be dropping our segments, which says little about the neighbour.
const FILLED_SLACK: Span = Span::secs(10);
/// A slow host keeps at most so many links awake to measure its delay. The hellos of thousands would be what makes it slow.
const LINKS_TO_TIME_HOST: usize = 256;

impl Router {
    /// Runs timers and chooses routes. It is cheap when nothing is due.
    pub fn advance(&mut self, now: Time, meter: &impl Meter) {
        self.notice_stall(now);
        self.follow_up_news(now);
        let ticking = now >= self.next_tick;
        if ticking {
            self.tick(now, meter);
        }
        self.traffic.ingress.cx.map.press(now, &mut self.vector);
        let stirred = self.vector.has_choices_due()
            || !self.vector.restless.is_empty()
            || !self.shared.mailbox.0.is_empty();
        if ticking || stirred || now >= self.traffic.deadline() {
            self.vector.choose(now);
            let (traffic, mut parts) = self.traffic(now, meter);
            traffic.advance(&mut parts);
            self.stir_messages();
        }
        if std::mem::take(&mut self.vector.alarmed) {
            // A repair may be about to use a resting link that the same failure has cut. A tick wakes them.
            if self.links.iter().flatten().any(Link::is_resting) {
                self.next_tick = now;
            }
            let epochs = self.links.iter_mut().flatten().filter_map(|link| link.epoch.as_mut());
            epochs.for_each(|epoch| epoch.rest.check(now));
        }
        if now >= self.census.deadline() {
            self.tend_census(now, meter);
        }
        if self.is_gate_waiting() && self.gate_may_open(now) {
            self.vector.set_transit(now, true);
            self.grace.end_start();
            self.stir();
        }
    }

    /// Says that packets which arrived since then may still be waiting in this host, or with `None` that none are. No
    /// silence since then counts against a neighbour, and the neighbours are asked for grace.
    pub fn set_unread_since(&mut self, since: Option<Time>) {
        self.grace.unread_since = since;
    }

    /// Says that the caller has a *stand-in*, and the most that this has run `late` since the last turn. Call it first in
    /// each turn.
    ///
    /// While it is [needed](Self::needs_stand_in), the stand-in must send a beat on each link whenever the router has finished no turn for [`STAND_IN_GAP`], for up to
    /// [`STANDS_IN_FOR`](crate::STANDS_IN_FOR). And each turn must bring the router all that arrived before it, or else
    /// [say what it has not](Self::set_unread_since). A late turn then excuses no silence of a neighbour that does the same.
    pub fn hear_stand_in(&mut self, now: Time, late: Span) {
        self.grace.stand_in_ran_late(now, late);
        if late > STALL {
            self.excuse_silence(Time(now.0.saturating_sub((late + STAND_IN_GAP).0)), now, |_| true);
        }
    }

    /// Whether the stand-in must beat if the next turn is late.
    pub fn needs_stand_in(&self, now: Time) -> bool {
        self.grace.needs_beats(now)
    }

    fn excuse_silence(&mut self, began: Time, now: Time, is_excused: impl Fn(&Link) -> bool) {
        let links = self.links.iter_mut().flatten().filter(|link| is_excused(link));
        links.filter_map(|link| link.epoch.as_mut()).for_each(|epoch| epoch.liveness.stalled(began, now));
    }

    pub(super) fn is_gate_waiting(&self) -> bool {
        !self.vector.table.transit && !self.vector.never_transit
    }

    fn gate_may_open(&self, now: Time) -> bool {
        #[cfg(feature = "sabotage")]
        if self.ignore_gate {
            return true;
        }
        let is_synced = |id: &LinkId| {
            self.links[id.index()].iter().any(|link| link.epoch.as_ref().is_some_and(|it| it.synced))
        };
        let neighbour = |id| self.vector.table.port(id).map(|port| port.neighbour);
        // A tunnel may lead to another node than it did in the last run.
        let stand_in = |id| {
            self.gate
                .stand_ins
                .get(&id)
                .filter(|&&used| neighbour(id).is_none_or(|it| Some(it) == neighbour(used)))
        };
        let links = (0..).map(LinkId).zip(&self.links).filter_map(|(id, link)| {
            let link = link.as_ref().filter(|link| link.carrier)?;
            let epoch = link.epoch.as_ref();
            Some(Awaited {
                link: id,
                is_synced: is_synced(&id) || stand_in(id).is_some_and(is_synced),
                is_neighbour_late: epoch.is_some_and(|it| Grace::shows_lateness(it.liveness.asked.grace)),
            })
        });
        self.gate.may_open(now, self.lateness(now), links)
    }

    pub(super) fn notice_stall(&mut self, now: Time) {
        let late = now - self.next_tick;
        let paused = late > MOST_PATIENCE + self.grace.at(now);
        self.grace.ran_late(now, late);
        self.host_delay.ran_late(late);
        if late <= STALL {
            return;
        }
        let began = self.next_tick;
        (self.next_tick, self.stalled_at) = (now, now);
        self.gate.note_stall(late);
        if late >= DROPS_DATA {
            self.host_delay.paused(now);
        }
        if paused {
            // The stall was so long that every neighbour has given up on this node.
            self.link_ids().for_each(|id| self.end_epoch(now, id, DownReason::Paused));
            self.grace = Grace::new(now);
        } else {
            let has_stand_in = self.grace.own(now).stand_in.is_some();
            self.excuse_silence(began, now, |link| !(has_stand_in && link.has_stand_in()));
        }
    }

    fn tick(&mut self, now: Time, meter: &impl Meter) {
        let hello = now >= self.next_hello;
        if hello {
            // The interval is random. Hellos that kept in step with a neighbour's CPU quota would always find
            // it running, or never.
            self.next_hello = now + (HELLO_INTERVAL - TICK) + Span(self.rng.random_range(0..TICK.0 * 2));
            self.clock.tick(
                now,
                self.host_delay.host(now).lateness,
                self.vector.me(),
                self.links.iter_mut().flatten().map(|link| &mut link.skew),
            );
            crate::link::share_bursts(&mut self.links);
            let carries_data = self.links.iter().flatten().any(Link::is_sending);
            self.grace.review_promise(now, self.host_delay.host(now).lateness, carries_data);
            if carries_data {
                self.links.iter_mut().flatten().for_each(|link| link.expect_data(now));
            }
            let epochs = self.links.iter().flatten().filter_map(|link| link.epoch.as_ref());
            let neighbours: SmallVec<[_; 32]> = epochs.map(|epoch| epoch.neighbour_delay).collect();
            let take_bulk = || self.links.iter_mut().flatten().map(|link| link.capacity.take_bulk()).sum();
            if self.host_delay.sample(now, meter.waited(), neighbours.into_iter(), take_bulk) {
                self.vector.events.push_back(Event::HostDelay(self.host_delay.charge()));
            }
        }
        let news_for = if now < self.vector.settling_until { self.vector.size() } else { 0 };
        self.grace.expect_work(self.host_delay.host(now).lateness, news_for);
        self.vector.is_late = self.grace.is_late(now);
        let mut watchful = self.is_gate_waiting() || self.leaving.is_some();
        let mut links_up = 0;
        for id in self.link_ids() {
            watchful |= self.tick_link(now, id, hello, links_up < LINKS_TO_TIME_HOST, meter);
            links_up += usize::from(self.vector.table.port(id).is_some());
        }
        if let Some(shape) = self.links.iter_mut().flatten().filter_map(Link::take_dark_shape).max() {
            self.links.iter_mut().flatten().for_each(|link| link.test_beside_failure(now, Some(shape)));
        }
        watchful |= self.tick_capacities(now, meter);
        if hello {
            let oldest = self
                .links
                .iter()
                .flatten()
                .filter_map(|link| Some(link.epoch.as_ref()?.sender.oldest()))
                .min();
            self.vector.sweep(now, oldest.unwrap_or(now).min(now));
        }
        let (traffic, mut parts) = self.traffic(now, meter);
        traffic.tick(&mut parts, hello);
        watchful |= traffic.owner.is_watchful();
        self.tick_leaving(now, meter);
        self.next_tick = self.next_hello.min(now + if watchful { TICK } else { (HELLO_INTERVAL + TICK) / 2 });
        self.stir();
    }

    /// Runs one link's timers. Returns whether the link also needs the very next tick.
    fn tick_link(
        &mut self,
        now: Time,
        id: LinkId,
        hello: bool,
        may_time_host: bool,
        meter: &impl Meter,
    ) -> bool {
        let Some(link) = &mut self.links[id.index()] else { return false };
        if let Some(epoch) = &mut link.epoch {
            let sent = meter.sent(id);
            epoch.count(now, sent, meter.received(id));
            link.capacity.count(now, sent, || meter.queued(id));
        }
        let own = self.grace.own(now);
        link.tend_rest(now, hello, self.vector.link_window(now, id) > Span::ZERO, may_time_host);
        let Some(epoch) = &mut link.epoch else { return false };
        let rtt = epoch.delay.rtt();
        let (map, neighbour) = (&self.traffic.ingress.cx.map, epoch.port.neighbour);
        let witnesses = u8::from(map.is_dropped(neighbour)) + u8::from(map.is_silent(neighbour));
        link.set_fits(now, meter.fits(id));
        let alive = link.check_liveness(now, own, witnesses);
        let Some(epoch) = &mut link.epoch else { return false };
        let slack = if epoch.is_filled(now, &link.capacity) {
            FILLED_SLACK
        } else {
            own.grace.max(epoch.liveness.asked.grace)
        };
        if !alive || epoch.sender.is_stuck(now, rtt + slack) {
            self.end_epoch(now, id, if alive { DownReason::Unacknowledged } else { DownReason::Silent });
            return true;
        }
        let (watchful, is_grave) = (epoch.liveness.is_watchful(now), epoch.liveness.is_grave(now));
        self.vector.set_just_heard(id, watchful && now - epoch.liveness.last_heard() < TICK * 3 / 2);
        self.refresh_cost(now, id);
        if self.vector.is_suspect(id) {
            meter.senders(id).iter().for_each(|sender| self.vector.endanger(sender.dest, id, is_grave));
        }
        watchful
    }

    pub(super) fn cost(&mut self, now: Time, id: LinkId) -> Metric {
        let penalty = self.drain_penalty() + self.own_penalty(id);
        self.link_mut(id).map_or(Metric::INFINITE, |link| link.cost(now) + penalty)
    }

    pub(super) fn refresh_cost(&mut self, now: Time, id: LinkId) {
        let host = self.host_delay.host(now);
        let Some(review) = self.link_mut(id).and_then(|link| link.review(now, host)) else { return };
        if let Some(since) = review.changed_at {
            self.vector.open_window(since, id);
        }
        if let Some(since) = review.policed_at {
            self.vector.note_policer(now, id, since);
            self.traffic.owner.policers.push((id, since));
        }
        self.traffic.owner.droppers.extend(review.drops_unseen.then_some(id));
        if let Some(condition) = review.new_condition {
            self.vector.counters.link_suspensions += u64::from(condition == Condition::Suspended);
            self.vector.events.push_back(Event::Link { link: id, condition });
            let synced = self.link_mut(id).and_then(|link| link.epoch.as_ref()).is_some_and(|it| it.synced);
            self.vector.set_heard(id, synced && condition != Condition::Suspended);
        }
        let cost = self.cost(now, id);
        if let Some(link @ Link { epoch: Some(epoch), .. }) = &self.links[id.index()] {
            let distance = epoch.cost.distance();
            self.vector.set_fits(id, link.fits());
            self.vector.set_way_back(now, id, link.skew().unwrap_or(0), link.surcharge(now));
            self.vector.set_cost(id, distance, cost);
            if review.suspect && !self.vector.is_suspect(id) {
                self.suspected.push(epoch.port.neighbour);
            }
            self.vector.set_suspect(id, review.suspect);
        }
    }

    fn tick_leaving(&mut self, now: Time, meter: &impl Meter) {
        let Some(mut leaving) = self.leaving.filter(|leaving| !leaving.ready) else { return };
        let present = self.link_ids().filter(|id| self.links[id.index()].is_some());
        let packets = present.fold(0u64, |sum, id| sum.wrapping_add(meter.sent(id).packets));
        if packets != leaving.last_data.1 {
            leaving.last_data = (now, packets);
        }
        leaving.ready = now - leaving.last_data.0 >= LEAVE_WHEN_QUIET || now - leaving.since >= LEAVE_BY;
        self.leaving = Some(leaving);
        if leaving.ready && !leaving.on_cue {
            self.say_goodbye(now);
        }
    }
}
