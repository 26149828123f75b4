//! Decides when a link is sent a train, and how long a train.
//!
//! A train needs a reason: more is wanted of the link than it is known to carry, or a limit is still in
//! doubt. It must also wait for an interval after the last train. That interval grows to half a minute while
//! the link's room does not change, which bounds both the cost of trains and the time for which a gain of
//! capacity goes unnoticed.

use super::bottleneck::{Bottleneck, RAREST_TEST};
use super::estimate::{ALIKE, GAIN, ROUGHLY};
use super::train::{FEWEST_CARS, LARGE, LONGEST, MANY_CARS, MOST_CARS, Order, USUAL};
use crate::link::allowance::LEAST_PACKET;
use crate::link::sample::FILLER_BYTES;
use crate::{Rate, Span, Time};

/// The interval between trains just after the link's room has changed.
const FIRST_INTERVAL: Span = Span::millis(250);
/// The factor by which the interval grows with each train while the room stays the same.
const INTERVAL_GROWTH: u64 = 4;
/// How long a train takes on a line that our traffic fills, unless the line is a shared uplink.
const ON_A_FULL_LINE: Span = Span::millis(4);
/// Through jitter, a train is made to last this many times the jitter.
const TIMES_JITTER: u64 = 24;
/// A train looks for this many times the room that new traffic asks for. Other people's traffic may hide in a
/// line that is several times as fast as the request.
const FOR_A_NEWCOMER: f64 = 4.0;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Schedule {
    /// The highest total rate that admission has lately asked the link to carry.
    asked: Rate,
    asked_at: Time,
    /// When the last train left.
    last: Time,
    /// When the last train left for which the node's other links were to send feelers.
    pub last_with_feelers: Option<Time>,
    /// How long the next train must usually wait after the last.
    interval: Span,
    /// The number of cars sent since the last second without a train.
    spent: usize,
    /// The link's room when the last train left or reported.
    believed: Rate,
    /// The rate that the last train was to find room for.
    needed: Rate,
    /// Twice the upper bound on the line's rate that the last train gave, if it gave one.
    most: Option<Rate>,
}

impl Schedule {
    pub fn ask(&mut self, now: Time, rate: Rate) {
        if rate >= self.asked(now) {
            (self.asked, self.asked_at) = (rate, now);
        }
    }

    /// The highest rate that has been asked for in the last second, or zero.
    pub fn asked(&self, now: Time) -> Rate {
        if now - self.asked_at <= Span::secs(1) { self.asked } else { 0.0 }
    }

    /// The rate that was last asked for, if that was within the longest interval between trains. An ingress
    /// that has been refused asks again only now and then.
    pub fn asked_lately(&self, now: Time) -> Rate {
        if now - self.asked_at <= RAREST_TEST { self.asked } else { 0.0 }
    }

    /// Takes over what has been asked of another link of the same uplink.
    pub fn merge(&mut self, now: Time, other: &Self) {
        if other.asked_at > self.asked_at && other.asked(now) > 0.0 {
            self.ask(other.asked_at, other.asked);
        }
    }

    /// The rate that the next train should find room for, given the link's load.
    fn need(&self, now: Time, offered: Rate) -> Rate {
        (ROUGHLY * offered).max(offered + FOR_A_NEWCOMER * (self.asked(now) - ALIKE * offered))
    }

    /// Whether the interval is still at its shortest, as it is just after the link's room has changed.
    pub fn is_fresh(&self) -> bool {
        self.interval <= FIRST_INTERVAL
    }

    /// How long ago the last train left.
    pub fn rest(&self, now: Time) -> Span {
        now - self.last
    }

    fn spent(&self, now: Time) -> usize {
        if now - self.last > Span::secs(1) { 0 } else { self.spent }
    }

    /// Whether the link's room has changed markedly since the last train.
    fn has_news(&self, bottleneck: &Bottleneck) -> bool {
        let room = bottleneck.room();
        (room - self.believed).abs() > (ALIKE - 1.0) * room.max(self.believed).max(bottleneck.rate() / 2.0)
    }

    pub fn is_due(&self, now: Time, bottleneck: &Bottleneck, offered: Rate) -> bool {
        let (need, asked, room) = (self.need(now, offered), self.asked(now), bottleneck.room());
        // A load of over half a limit is a reason to test it. If the limit is just the line's own rate, the
        // load must nearly reach it.
        let near_limit =
            if bottleneck.is_line_bound() { GAIN } else { 2.0 } * offered > bottleneck.capacity();
        let unchecked = bottleneck.line.exact
            && need * ALIKE * ALIKE > bottleneck.capacity()
            && self.last_with_feelers.is_none_or(|at| asked > 0.0 && now - at > RAREST_TEST);
        let wanted = if bottleneck.is_measured() {
            near_limit || asked > room
        } else {
            need > bottleneck.capacity() || asked > room
        };
        let waited = now - self.last >= self.interval
            || self.has_news(bottleneck) && now - self.last >= FIRST_INTERVAL
            || !bottleneck.is_measured() && need > 2.0 * self.needed;
        !bottleneck.is_congested(now) && (waited && wanted || unchecked || bottleneck.packet_room().is_some())
    }

    /// Plans the next train, or returns `None` if too many cars have just been sent. `most_bytes` is the most
    /// that the node's allowance can ever pay for at once. On a `shared` uplink, the train also tests which
    /// links share it.
    pub fn order(
        &self,
        now: Time,
        bottleneck: &Bottleneck,
        offered: Rate,
        (jitter, shared): (Span, bool),
        most_bytes: f64,
    ) -> Option<Order> {
        // The train is sized for at most twice the limit, because the line behind a policer may be a thousand
        // times as fast.
        let rate = match bottleneck.limit() {
            Some(limit) => bottleneck.line.rate.clamp(limit.rate, 2.0 * limit.rate),
            None if bottleneck.line.exact => bottleneck.line.rate,
            None => {
                self.need(now, offered).min(self.most.unwrap_or(Rate::INFINITY)).max(bottleneck.line.rate)
            }
        };
        let size = FILLER_BYTES as f64;
        let most = MANY_CARS.max(offered * LONGEST.as_secs() / size);
        if bottleneck.packet_room().is_some() {
            let order = Order { cars: LARGE, size: bottleneck.sizes.of_traffic() as usize, rate };
            return ((self.spent(now) + LARGE) as f64 <= most).then_some(order);
        }
        let lasts = (jitter * TIMES_JITTER).clamp(USUAL, LONGEST.max(jitter * 2)).as_secs();
        // A full link gets a short train whatever its jitter. Its own queue looks like jitter, and all its
        // traffic would wait behind a long train.
        let is_full = bottleneck.limit().is_some()
            && bottleneck.is_line_bound()
            && GAIN * offered > rate
            && self.last_with_feelers.is_some();
        let lasts = if is_full { if shared { USUAL } else { ON_A_FULL_LINE }.as_secs() } else { lasts };
        let wanted = (rate * lasts / size).min(most).min(MOST_CARS).min(most_bytes / size).max(FEWEST_CARS);
        // Those bytes may be cut into smaller cars, as far as the bound on cars allows.
        let (bytes, longest) = (wanted * size, most.min(MOST_CARS).min(most_bytes / LEAST_PACKET as f64));
        let size = bottleneck.sizes.of_cars(bytes / longest, !bottleneck.is_line_bound());
        let wanted = (bytes / size).min(longest);
        let cars = wanted.min(most - self.spent(now) as f64);
        (2.0 * cars > wanted).then_some(Order { cars: cars as usize, size: size as usize, rate })
    }

    pub fn departed(&mut self, now: Time, bottleneck: &Bottleneck, offered: Rate, cars: usize) {
        self.spent = self.spent(now) + cars;
        self.interval = if self.has_news(bottleneck) {
            FIRST_INTERVAL
        } else {
            (self.interval * INTERVAL_GROWTH).clamp(FIRST_INTERVAL, RAREST_TEST)
        };
        (self.last, self.believed, self.needed) = (now, bottleneck.room(), self.need(now, offered));
    }

    pub fn reported(&mut self, bottleneck: &Bottleneck, most: Rate) {
        self.most = Some(2.0 * most).filter(|most| most.is_normal());
        // While the line is unmeasured, a longer train may follow at once, unless this one fell short and showed
        // nothing new.
        if !bottleneck.is_measured() && bottleneck.line.rate >= self.needed.min(ALIKE * self.believed) {
            self.interval = Span::ZERO;
        }
        // A change of the room that a train itself has found is no reason for another train.
        self.believed = bottleneck.room();
    }
}
