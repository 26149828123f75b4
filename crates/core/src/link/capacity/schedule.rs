//! When a link gets a train, and how long a one.
//!
//! A train needs a reason: more is wanted of the link than it is known to carry, or a limit is still in doubt. It also
//! needs a rest since the last one, unless that has brought news. The rest grows to half a minute, which bounds both the
//! cost of trains and the time for which a gain of capacity goes unnoticed.

use super::bottleneck::{Bottleneck, RAREST_TEST};
use super::estimate::{ALIKE, GAIN, ROUGHLY};
use crate::link::sample::FILLER_BYTES;
use crate::{Rate, Span, Time};

/// The rest after a train that brought no news, and the factor by which it grows while nothing changes.
const FIRST_INTERVAL: Span = Span::millis(250);
const INTERVAL_GROWTH: u64 = 4;
/// The longest rest while a mere doubt keeps out traffic that asks for room.
const INTERVAL_IN_DOUBT: Span = Span::secs(5);
/// A train fills the line for this long, or for so many times the jitter, within a bound that nearly any buffer holds.
const USUAL: Span = Span::millis(6);
const ON_A_FULL_LINE: Span = Span::millis(4);
const TIMES_JITTER: u64 = 24;
const LONGEST: Span = Span::millis(32);
/// The packets in a train. The bound doubles with each train that falls short, up to the most.
const FEWEST_CARS: f64 = 8.0;
const MANY_CARS: f64 = 200.0;
const MOST_CARS: f64 = 1000.0;
/// Other people's traffic may hide in a line that is several times what a newcomer asks for, so this many times is measured.
const FOR_A_NEWCOMER: f64 = 4.0;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Schedule {
    /// The most that admission has lately asked for, and when.
    asked: Rate,
    asked_at: Time,
    /// When the last train left, and the last that every link of the node listened for.
    last: Time,
    pub last_with_feelers: Option<Time>,
    interval: Span,
    /// The cars since the last pause of a second.
    spent: usize,
    /// The capacity that was believed when the last train left, and the load that it was to find room for.
    believed: Rate,
    needed: Rate,
    /// Trains in a row that have left the link unmeasured, and short of that load.
    misses: i32,
    /// The most that the line can be by the last train, if that could tell.
    most: Option<Rate>,
}

/// A train to send.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    pub cars: usize,
    /// The rate at which it is expected to pass.
    pub rate: Rate,
}

impl Schedule {
    pub fn ask(&mut self, now: Time, rate: Rate) {
        if rate >= self.asked(now) {
            (self.asked, self.asked_at) = (rate, now);
        }
    }

    pub fn asked(&self, now: Time) -> Rate {
        if now - self.asked_at <= Span::secs(1) { self.asked } else { 0.0 }
    }

    /// The same over the longest rest, since an ingress that has been refused asks again only now and then.
    pub fn asked_lately(&self, now: Time) -> Rate {
        if now - self.asked_at <= RAREST_TEST { self.asked } else { 0.0 }
    }

    /// Takes over what has been asked of another link of the uplink.
    pub fn merge(&mut self, now: Time, other: &Self) {
        if other.asked_at > self.asked_at && other.asked(now) > 0.0 {
            self.ask(other.asked_at, other.asked);
        }
    }

    /// The room to look for.
    fn need(&self, now: Time, offered: Rate) -> Rate {
        (ROUGHLY * offered).max(offered + FOR_A_NEWCOMER * (self.asked(now) - ALIKE * offered))
    }

    /// Whether another train could show much more of the line.
    pub fn may_show_more(&self, line: Rate) -> bool {
        self.most.is_none_or(|most| most > 2.0 * ALIKE * ALIKE * line)
    }

    /// Whether the last train was sent because of news.
    pub fn is_fresh(&self) -> bool {
        self.interval <= FIRST_INTERVAL
    }

    fn spent(&self, now: Time) -> usize {
        if now - self.last > Span::secs(1) { 0 } else { self.spent }
    }

    fn has_news(&self, bottleneck: &Bottleneck) -> bool {
        let room = bottleneck.room();
        (room - self.believed).abs() > (ALIKE - 1.0) * room.max(self.believed).max(bottleneck.rate() / 2.0)
    }

    pub fn is_due(&self, now: Time, bottleneck: &Bottleneck, offered: Rate) -> bool {
        let (need, asked, room) = (self.need(now, offered), self.asked(now), bottleneck.room());
        // A load that is near a limit keeps testing it, unless the line's own rate accounts for the limit.
        let near_limit = if bottleneck.is_plain() { GAIN } else { 2.0 } * offered > bottleneck.capacity();
        let unchecked = bottleneck.line.exact
            && need * ALIKE * ALIKE > bottleneck.capacity()
            && self.last_with_feelers.is_none_or(|at| asked > 0.0 && now - at > RAREST_TEST);
        let wanted = if bottleneck.is_measured() {
            near_limit || asked > room
        } else {
            need > bottleneck.capacity() || asked > room
        };
        let waited = now - self.last >= self.interval
            || asked > room && bottleneck.left.is_some() && now - self.last >= INTERVAL_IN_DOUBT
            || self.has_news(bottleneck) && now - self.last >= FIRST_INTERVAL
            || !bottleneck.is_measured() && need > 2.0 * self.needed;
        // Links that share an uplink unawares keep congesting each other, so the train that would tell cannot wait for calm.
        let unexplained = bottleneck.paces(now) && !bottleneck.is_plain() && !bottleneck.is_adjusting();
        !bottleneck.is_congested(now) && waited && wanted
            || unchecked && (unexplained || !bottleneck.is_congested(now))
    }

    /// `most_bytes` is what the node's allowance can ever give. A train on a `shared` uplink also tests who shares it.
    pub fn order(
        &self,
        now: Time,
        bottleneck: &Bottleneck,
        offered: Rate,
        (jitter, shared): (Span, bool),
        most_bytes: f64,
    ) -> Option<Order> {
        // A policer's line may be a thousand times its limit.
        let rate = match bottleneck.limit {
            Some(limit) => bottleneck.line.rate.clamp(limit.rate, 2.0 * limit.rate),
            None if bottleneck.line.exact => bottleneck.line.rate,
            None => {
                self.need(now, offered).min(self.most.unwrap_or(Rate::INFINITY)).max(bottleneck.line.rate)
            }
        };
        let (growth, size) = (f64::from(self.misses).exp2(), FILLER_BYTES as f64);
        let lasts = (jitter * TIMES_JITTER).clamp(USUAL, LONGEST.max(jitter * 2)).as_secs();
        // A full link's own queue passes for jitter, and all that it carries would wait behind a long train.
        let is_full = bottleneck.limit.is_some()
            && bottleneck.is_plain()
            && GAIN * offered > rate
            && self.last_with_feelers.is_some();
        let lasts = if is_full { if shared { USUAL } else { ON_A_FULL_LINE }.as_secs() } else { lasts };
        let jittery = jitter * TIMES_JITTER > LONGEST;
        let most = (MANY_CARS * if jittery { growth } else { 1.0 }).max(offered * LONGEST.as_secs() / size);
        let wanted = (rate * lasts / size).min(most).min(MOST_CARS).min(most_bytes / size).max(FEWEST_CARS);
        let cars = wanted.min(most - self.spent(now) as f64);
        (2.0 * cars > wanted).then_some(Order { cars: cars as usize, rate })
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
        let missed = !bottleneck.is_measured() && bottleneck.line.rate < self.needed;
        self.misses = if missed { self.misses.saturating_add(1).min(INTERVAL_GROWTH as i32) } else { 0 };
        if !bottleneck.is_measured() {
            // A longer train may follow at once, while trains can still grow.
            self.interval = if !missed || bottleneck.line.rate > ALIKE * self.believed {
                Span::ZERO
            } else {
                self.interval
            };
        }
        // What a train has shown is no reason for the next.
        self.believed = bottleneck.room();
    }
}
