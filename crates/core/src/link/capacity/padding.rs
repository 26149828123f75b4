//! Sends a link's trains, a probe's padding and the hellos that time them, and acts on a train's report.

use super::estimate::{GAIN, Limit, ROUGHLY};
use super::schedule::HEADROOM;
use super::train::Order;
use super::train::{CAR_BYTES, PADDING, Train};
use super::{BUSY, Capacity, INTERVALS, SURGE};
use crate::wire::{Packet, Reach};
use crate::{Rate, Span, Time};

/// Padding leaves in clumps this far apart.
const CLUMP: Span = Span::millis(1);

impl Capacity {
    /// The load that is a reason to measure.
    fn busy_load(&self) -> Rate {
        if self.meter.packets > BUSY || self.membership.is_some() { self.load().offered() } else { 0.0 }
    }

    pub(super) fn order(&self, now: Time) -> Option<Order> {
        let (offered, jitter) = (self.busy_load(), self.jitter());
        let in_use = offered > 0.0 || self.schedule.asked(now, SURGE) > 0.0;
        match self.owed_train.filter(|_| in_use && !self.is_congested(now)) {
            _ if self.passive => None,
            Some(rate) => Some(Order::measuring(rate, jitter, 1)),
            None => self
                .schedule
                .due(now, &self.bottleneck, (offered, self.load().firm), jitter)
                .filter(|_| self.leads()),
        }
    }

    /// The train that could leave now.
    pub(super) fn next_train(&self, now: Time) -> Option<Train> {
        let order = self.order(now).filter(|_| self.is_up() && self.train.is_none())?;
        self.train_sender.assemble(now, order, self.load().offered().max(self.owed_train.unwrap_or(0.0)))
    }

    /// Starts a train if one is due. One that measures must be `alone`, and gives the time for hellos to feel for it.
    pub(super) fn start_train(&mut self, now: Time, alone: bool) -> Option<Time> {
        let train = *self.train.insert(self.next_train(now).filter(|train| alone || train.lasts.is_none())?);
        self.train_sender.dispatch(&train);
        self.schedule.departed(now, &self.bottleneck, self.busy_load());
        self.owed_train = None;
        let hello = *self.hello_at.insert(now + train.lasts.unwrap_or(CLUMP / 4) / 2);
        self.witness(hello);
        train.lasts.map(|_| hello)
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
        let first = !self.bottleneck.line.exact;
        self.bottleneck.reported(reach, train.is_large());
        self.bottleneck.line.rough &= first || train.is_cut_short();
        self.schedule.reported(&self.bottleneck);
        if train.lasts.is_none() || !self.bottleneck.is_measured() || self.bottleneck.is_congested(now) {
            return;
        }
        let (noise, offered) = (self.detector.noise(), self.load().offered());
        let rise = self.rise.filter(|_| self.queue <= noise);
        // A queue that the buffer cut short, or that jitter hid, would make other people's traffic seem less.
        let whole = |rise: &Span| train.lasts.is_some_and(|lasts| *rise > noise.max(lasts * 3 / 8));
        self.bottleneck.left = rise
            .filter(whole)
            .map_or(0.0, |rise| self.left_by_others(&train, rise + self.jitter()).available);
        let left = self.left_by_others(&train, rise.unwrap_or_default() - noise);
        let doubted = match self.bottleneck.limit {
            Some(limit) => Some(limit).filter(|limit| {
                self.bottleneck.line.rate >= GAIN * limit.available || reach.most >= ROUGHLY * limit.available
            }),
            None => {
                // One sample of delay is only a reason to probe.
                let needed = self.schedule.wanted(now).max(HEADROOM * offered);
                self.schedule.checked =
                    if left.is_shared() { needed.max(left.capacity() / HEADROOM) } else { Rate::INFINITY };
                Some(left).filter(|left| left.is_shared() && needed > left.capacity())
            }
        };
        match doubted {
            Some(limit) => self.bottleneck.start_probe(now, limit, offered, self.schedule.wanted(now)),
            None if self.bottleneck.line.rough && self.bottleneck.limit.is_none() => {}
            None => self.schedule.confirmed(&self.bottleneck, self.membership.is_none()),
        }
    }

    /// What other people's traffic seems to leave, by how slowly the train's queue went.
    fn left_by_others(&self, train: &Train, rise: Span) -> Limit {
        let (rate, offered) = (self.bottleneck.line.rate, self.load().offered());
        let beside = self.witness.map_or(0.0, |at| train.traffic_beside(rate, at, rise));
        Limit::left((rate + offered - beside).clamp(offered, rate.max(offered)), rate)
    }
}
