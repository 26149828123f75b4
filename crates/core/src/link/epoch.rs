//! One epoch of a link: everything measured and exchanged since the two ends last agreed on fresh nonces.

use std::collections::VecDeque;

use super::bulk::Bulk;
use super::capacity::Size;
use super::channel::{Receiver, Sender};
use super::cost::Cost;
use super::delay::Delay;
use super::foreign::Met;
use super::gauge::{Departure, Gauge, Interval};
use super::health::{Mark, Sample, Sent};
use super::liveness::{HELLO_INTERVAL, Liveness};
use super::pace::Pace;
use super::train::Trains;
use super::trial::{Setting, Trial};
use crate::wire::{Echo, Hello, Reach};
use crate::{Arrival, Count, Port, Queued, Rate, Span, Time};

/// Hellos remembered until their echo: enough for a round trip of six seconds at one a tick.
const DEPARTURES: usize = 256;
/// RFC 9616, 3.3, with a bound that suits hellos five times a second.
const LONGEST_RTT: Span = Span::secs(20);

#[derive(Clone)]
pub(crate) struct Epoch {
    pub port: Port,
    pub began: Time,
    /// The neighbour has shown that it is inside this epoch too, so greetings can stop.
    pub confirmed: bool,
    /// The neighbour's first full table has arrived.
    pub synced: bool,
    pub liveness: Liveness,
    pub delay: Delay,
    pub gauge: Gauge,
    pub cost: Cost,
    /// The data sent, in bytes a second.
    pub load: Rate,
    /// It would help to know if the link has grown.
    pub wanted: bool,
    pub pace: Pace,
    pub bulk: Bulk,
    trial: Trial,
    pub trains: Trains,
    pub sender: Sender,
    pub receiver: Receiver,
    pub control_sent: u64,
    pub control_received: u64,
    /// The padding among those.
    pub padding_sent: u32,
    pub padding_received: u32,
    pub neighbour_drained: bool,
    pub neighbour_reads_ecn: bool,
    pub neighbour_delay: Span,
    neighbour_saturated: bool,
    /// Data arrived in the last load interval. A flood of it can keep out even the hellos that would say so.
    receiving: bool,
    departures: VecDeque<Sent>,
    mark: Option<Mark>,
    /// The meter at the last tick.
    counted: Option<(Count, Count)>,
    /// The meter at the start of the present load interval and of the one before.
    load_marks: [(Time, Count, Count); 2],
}

/// The round trip and the outbound difference of stamps that a hello's echo gives.
pub(super) fn round_trip(hello: &Hello, arrived: Time) -> Option<(Span, u32)> {
    let echo = hello.echo?;
    let whole = Span((arrived.0 as u32).wrapping_sub(echo.stamp).into());
    let held = Span(hello.stamp.wrapping_sub(echo.arrived).into());
    // A long hold lets the clocks' drift into the sample.
    (whole < LONGEST_RTT && held <= HELLO_INTERVAL * 2)
        .then(|| (whole - held, echo.arrived.wrapping_sub(echo.stamp)))
}

impl Epoch {
    pub fn new(now: Time, port: Port, rtt: Span, outbound: u32) -> Self {
        Self {
            port,
            began: now,
            confirmed: false,
            synced: false,
            liveness: Liveness::new(now),
            delay: Delay::new(now, rtt, outbound),
            gauge: Gauge::default(),
            cost: Cost::new(now, rtt),
            load: 0.0,
            wanted: false,
            pace: Pace::default(),
            bulk: Bulk::default(),
            trial: Trial::default(),
            trains: Trains::default(),
            sender: Sender::default(),
            receiver: Receiver::default(),
            control_sent: 0,
            control_received: 0,
            padding_sent: 0,
            padding_received: 0,
            neighbour_drained: false,
            neighbour_reads_ecn: false,
            neighbour_delay: Span::ZERO,
            neighbour_saturated: false,
            receiving: false,
            departures: VecDeque::new(),
            mark: None,
            counted: None,
            load_marks: Default::default(),
        }
    }

    /// Whether our traffic fills the tunnel itself, and not only the queue in front of it.
    pub fn is_saturated(&self, now: Time, size: &Size) -> bool {
        self.gauge.is_backed_up(now)
            || size.capacity.is_some_and(|capacity| self.load > 0.95 * capacity)
                && self.pace.limit().is_none()
    }

    /// Whether traffic fills the link in either direction.
    pub fn is_crowded(&self, now: Time, size: &Size) -> bool {
        self.is_saturated(now, size)
            || self.pace.is_holding(now)
            || self.neighbour_saturated
            || self.echoes_are_overdue(now) && (self.load > 0.0 || self.receiving)
    }

    /// What to tell the neighbour about a hello of its own.
    pub fn echo(&self, hello: &Hello, arrival: Arrival) -> Echo {
        Echo {
            stamp: hello.stamp,
            arrived: arrival.at.0 as u32,
            packets: arrival.data.packets.wrapping_add(self.control_received) as u32,
            volume: (arrival.data.bytes / Echo::UNIT) as u32,
            padding: Some(self.padding_received),
        }
    }

    /// Whether the neighbour is alive but has missed several hellos in a row, as it does behind a badly overloaded
    /// queue. That is just when measurements are needed.
    pub fn hellos_are_lost(&self, now: Time) -> bool {
        self.load > 0.0 && self.echoes_are_overdue(now)
    }

    fn echoes_are_overdue(&self, now: Time) -> bool {
        let patience = self.delay.rtt() + HELLO_INTERVAL * 2 + self.liveness.grace;
        let overdue = self.departures.front().is_some_and(|oldest| now - oldest.at > patience);
        overdue && now - self.liveness.last_heard() < HELLO_INTERVAL
    }

    pub fn hello_leaves(&mut self, now: Time, data: Count) {
        if self.departures.len() == DEPARTURES {
            self.departures.pop_front();
        }
        self.departures.push_back(Sent {
            at: now,
            data,
            control: self.control_sent,
            padding: self.padding_sent,
        });
    }

    /// Gives what was lost since an earlier hello, if this one tells.
    pub fn hear_hello(
        &mut self,
        hello: &Hello,
        arrived: Time,
        size: &mut Size,
        may_pace: bool,
    ) -> Option<Sample> {
        self.liveness.hear_promise(hello.patience, hello.grace);
        (self.neighbour_saturated, self.neighbour_drained) = (hello.saturated, hello.drained);
        self.neighbour_reads_ecn = hello.reads_ecn;
        self.neighbour_delay = hello.host_delay;
        // Only the first echo of a hello that we really sent in this epoch is a sample.
        let mark = hello.echo.and_then(|echo| {
            let index = self.departures.iter().position(|sent| sent.at.0 as u32 == echo.stamp)?;
            Some(Mark(self.departures.drain(..=index).next_back()?, echo))
        });
        // The outage that suspended the link says nothing of its usual delay or loss.
        let outage = self.liveness.suspended_at();
        self.liveness.hear_verdict(arrived, hello.deaf, mark.map(|Mark(sent, _)| sent.at));
        let mark = mark?;
        if let Some(trip) = round_trip(hello, arrived).filter(|_| outage.is_none()) {
            self.time_hello(arrived, mark, trip, size, may_pace);
        }
        self.mark.get_or_insert(mark).advance(mark).filter(|sample| Some(sample.since) >= outage)
    }

    fn time_hello(
        &mut self,
        now: Time,
        Mark(sent, echo): Mark,
        (rtt, outbound): (Span, u32),
        size: &mut Size,
        may_pace: bool,
    ) {
        let departure = Departure {
            at: sent.at,
            packets: sent.data.packets.wrapping_add(sent.control),
            bytes: sent.data.bytes,
        };
        let queue =
            self.delay.sample(now, rtt, outbound, self.is_saturated(now, size) || self.neighbour_saturated);
        let interval = self.gauge.echoed(now, (departure, echo, queue), self.pace.limit(), size);
        if let Some(interval) = interval.filter(|_| may_pace) {
            self.judge_pace(now, interval, size);
        }
        let met = Met {
            left: sent.at,
            packets: sent.data.packets,
            least: self.delay.base() / 2,
            delay: self.delay.one_way(queue),
            jitter: self.delay.jitter(),
            full: self.is_saturated(now, size) || self.pace.is_draining(),
        };
        self.cost.sample(now, met);
    }

    fn judge_pace(&mut self, now: Time, mut interval: Interval, size: &mut Size) {
        let explained = self.gauge.is_backed_up(now) || self.pace.is_holding(now);
        let setting = Setting { base: self.delay.base(), bulk: self.bulk.rate, explained };
        if let Some(sign) = self.trial.judge(now, &interval, &setting) {
            self.gauge.overlooked(now, sign, &mut interval, self.pace.limit(), size);
        }
        self.pace.judge(now, &interval, self.delay.rtt(), size);
    }

    /// Sends a train if the link's size is in doubt. `scatter` gives a number from 0 to 1.
    pub fn tend_trains(&mut self, now: Time, size: &mut Size, scatter: impl FnOnce() -> f64) {
        let saturated = self.is_saturated(now, size);
        // A train's queue would come on top of a probe's.
        if self.wanted && !saturated && !self.pace.is_probing(now) && size.limit().is_some() {
            self.wanted = !self.gauge.doubt.chafes(now, size, scatter);
        }
        if let Some(rate) = self.gauge.doubt.train_due(now, size, saturated) {
            let swing = (self.delay.rtt() - self.delay.base()).max(self.gauge.jitter() * 6);
            self.trains.depart(now, rate, swing, false);
        }
    }

    pub fn hear_train_report(&mut self, now: Time, reported: Reach, size: &mut Size) {
        let saturated = self.gauge.is_backed_up(now);
        match self.trains.reported() {
            Some(sent) if sent.sounding => size.sounded(sent.reach(reported)),
            Some(_) => self.gauge.doubt.reported(now, reported, saturated, size),
            None => {}
        }
    }

    /// Reads the forwarding plane's counts, and sets the pace by them.
    pub fn count(&mut self, now: Time, data: (Count, Count), queued: impl Fn() -> Queued, size: &Size) {
        let was_paced = self.pace.rate().is_some();
        if was_paced {
            self.bulk.read(queued());
        }
        self.count_data(now, data);
        if was_paced && self.hellos_are_lost(now) {
            self.pace.end_probe(now, size);
        }
        self.pace.set(size, &self.bulk, self.trial.is_watching());
        if !was_paced && self.pace.rate().is_some() {
            self.bulk.start(queued());
        }
        self.wanted |= self.pace.is_holding(now);
    }

    fn count_data(&mut self, now: Time, (sent, received): (Count, Count)) {
        let Some((sent_before, received_before)) = self.counted.replace((sent, received)) else {
            self.load_marks = [(now, sent, received); 2];
            return;
        };
        if received.packets != received_before.packets {
            self.liveness.hear(now);
        }
        if sent.packets != sent_before.packets {
            self.liveness.sent_data();
        }
        let [older, newer] = self.load_marks;
        if now - newer.0 >= HELLO_INTERVAL {
            let seconds = (now - older.0).as_secs();
            self.load = sent.bytes.wrapping_sub(older.1.bytes) as f64 / seconds;
            self.bulk.weigh(seconds, self.load);
            let packets = sent
                .packets
                .wrapping_sub(older.1.packets)
                .max(received.packets.wrapping_sub(older.2.packets));
            self.liveness.weigh(now, packets as f64 / seconds);
            self.receiving = received.packets != older.2.packets;
            self.load_marks = [newer, (now, sent, received)];
        }
    }
}
