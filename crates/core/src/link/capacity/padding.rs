//! Sends a link's trains, a probe's padding and the hellos that time them, and acts on a train's report.

use super::estimate::{GAIN, Limit};
use super::schedule::HEADROOM;
use super::train::{CAR_BYTES, Order, PADDING, Train};
use super::{BUSY, Capacity, INTERVALS, SURGE};
use crate::link::budget::LIGHT_DATA;
use crate::wire::{Packet, Reach};
use crate::{Rate, Span, Time};

/// A share of packets lost.
const BLINDING: f64 = 0.25;
/// Padding leaves in clumps this far apart.
const CLUMP: Span = Span::millis(1);

impl Capacity {
    /// The load that is a reason to measure.
    fn busy_load(&self) -> Rate {
        if self.meter.packets > BUSY || self.membership.is_some() { self.load().offered() } else { 0.0 }
    }

    pub(super) fn order(&self, now: Time) -> Option<Order> {
        let (offered, jitter) = (self.busy_load(), self.jitter());
        let needed = offered.max(self.schedule.asked(now, SURGE));
        match self.owed_train.filter(|_| needed > 0.0 && !self.is_congested(now)) {
            _ if self.passive || self.slow && needed < LIGHT_DATA => None,
            Some(rate) => Some(Order::measuring(rate, jitter, 1)),
            None => self.schedule.due(now, &self.bottleneck, offered, jitter).filter(|_| self.leads()),
        }
    }

    /// The train that could leave now.
    pub(super) fn next_train(&self, now: Time) -> Option<Train> {
        let order = self.order(now).filter(|_| self.is_up() && self.train.is_none())?;
        self.train_sender.assemble(now, order, self.load().offered().max(self.owed_train.unwrap_or(0.0)))
    }

    /// Starts a train if one is due. One that measures must be `alone`. A hello follows, to feel for its queue.
    pub(super) fn start_train(&mut self, now: Time, alone: bool) -> Option<Train> {
        let train = *self.train.insert(self.next_train(now).filter(|train| alone || train.lasts.is_none())?);
        self.train_sender.dispatch(&train);
        self.schedule.departed(now, &self.bottleneck, self.busy_load());
        self.owed_train = None;
        self.witness(now + train.lasts.unwrap_or(CLUMP / 4) / 2);
        Some(train)
    }

    pub(super) fn witness(&mut self, at: Time) {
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

    pub fn add_padding(&mut self, now: Time, data_bytes: u64, packet: &mut Packet<'_>) {
        packet.train = self.train.as_mut().and_then(|train| train.next_car(now, data_bytes));
        if packet.train.is_none() && self.padding() > 0.0 && self.padding_at + CLUMP <= now {
            // A late host makes up a few clumps, and no more.
            let from = self.padding_at.max(Time(now.0.saturating_sub(5 * CLUMP.0)));
            self.padding_at = from + Span((1e6 * CAR_BYTES as f64 / self.padding()) as u64).min(INTERVALS.1);
            packet.filler = Some(PADDING + 1);
        }
        self.padding_sent += u64::from(packet.is_padding());
    }

    pub fn hear_report(&mut self, now: Time, reported: Reach) {
        let Some(train) = self.train.take() else { return };
        let mut reach = train.reach(reported, self.meter.load.offered());
        if self.mark.is_some_and(|sample| sample.overrun) {
            // The far host did not count the data that it dropped from among the cars.
            reach.most = Rate::INFINITY;
        }
        self.bottleneck.reported(reach, train.is_large());
        self.schedule.reported(&self.bottleneck);
        if self.bottleneck.is_congested(now) {
            return;
        }
        let (line, offered) = (self.bottleneck.line, self.load().offered());
        let doubted = match self.bottleneck.limit {
            None if !line.exact => {
                // Through heavy jitter even a long train shows little.
                let wanted = line.rate > 0.0 && self.schedule.asked(now, self.rtt + SURGE * 2) > line.rate;
                (train.is_large() && wanted).then(|| Limit::exclusive(line.rate))
            }
            _ if train.lasts.is_none() => return,
            None => self.suspect_others(now, &train),
            limit => limit.filter(|limit| !line.exact || line.rate >= GAIN * limit.available),
        };
        match doubted {
            // Heavy loss of the link's own would hide what the padding does to a bottleneck, and to others behind it.
            Some(limit) if self.detector.loss > BLINDING && offered < limit.available => {}
            Some(limit) => self.bottleneck.start_probe(now, limit, offered, self.schedule.wanted(now)),
            None if self.bottleneck.is_measured() => {
                self.schedule.confirmed(&self.bottleneck, self.membership.is_none())
            }
            None => {}
        }
    }

    /// What other people's traffic seems to leave, by how slowly the train's queue went, if that is too little.
    /// One sample of delay is only a reason to probe.
    fn suspect_others(&mut self, now: Time, train: &Train) -> Option<Limit> {
        let (rate, offered, noise) =
            (self.bottleneck.line.rate, self.load().offered(), self.detector.noise());
        let met = self.witness.zip(self.rise).filter(|_| self.queue <= noise);
        let beside = met.map_or(0.0, |(at, rise)| train.traffic_beside(rate, at, rise - noise));
        let left = Limit::left((rate + offered - beside).clamp(offered, rate.max(offered)), rate);
        let needed = self.schedule.wanted(now).max(HEADROOM * offered);
        self.schedule.checked =
            if left.is_shared() { needed.max(left.capacity() / HEADROOM) } else { Rate::INFINITY };
        Some(left).filter(|left| left.is_shared() && needed > left.capacity())
    }
}
