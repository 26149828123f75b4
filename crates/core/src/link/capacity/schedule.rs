//! When a link gets a train, and how long a one.
//!
//! A train needs a reason: more is asked of the link than it is known to carry. It also needs a rest since the last
//! one, unless that has brought news. The rest grows to half a minute, and that bounds both the cost of trains and
//! the time for which a gain of capacity goes unnoticed. Only a test that bears on the present traffic earns a rest.

use super::bottleneck::Bottleneck;
use super::estimate::{ALIKE, GAIN};
use super::probe::MOST_PADDING;
use super::train::{CAR_BYTES, Order};
use crate::{Rate, Span, Time};

/// The rest after news, its growth while nothing changes, and its most.
const RESTS: (Span, u64, Span) = (Span::secs(1), 4, Span::secs(30));
/// A queue that only a train can explain waits no longer than this for one.
const LONGEST_DOUBT: Span = Span::secs(4);
/// The rest on a link whose line rate accounts for its capacity.
const CONFIRMED_REST: Span = Span::secs(50);
/// A probe goes this far beyond what is wanted.
pub(super) const HEADROOM: f64 = 1.2;
/// A limit is tested for this long after anyone last wanted more.
const WANTED_FOR: Span = Span::secs(300);
/// The length of a train that only looks for a lower bound, and the longest of any, which nearly any buffer holds.
const SHORT: Span = Span(700);
const LONGEST: Span = Span::millis(32);
/// A link of up to this rate can afford a train that shows a small gain too.
const FINE: Rate = 20e6;
/// A train that measures has this many bytes, within these lengths. Jitter lengthens either kind.
const MEASURING: (f64, Span, Span) = (400e3, Span::millis(3), Span::millis(6));

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Schedule {
    /// The most that admission has lately asked for, and when.
    asked: (Rate, Time),
    wanted_until: Time,
    /// A queue is unexplained.
    pub doubt: bool,
    /// Other people's traffic has been looked for, and leaves at least this much.
    pub checked: Rate,
    /// The line rate accounts for the capacity.
    explained: bool,
    /// When the last train left.
    last: Time,
    rest: Span,
    /// What was believed when the last train left, and what was needed.
    believed: Option<(Rate, bool)>,
    needed: Rate,
    /// Trains in a row that have left the link unmeasured, and short of the need.
    misses: u64,
    /// The size of the packets that would fill the limit now, and of those that last tested it. It is zero where
    /// traffic and padding together fall short.
    filling: f64,
    tested_with: f64,
}

impl Order {
    fn bounding(rate: Rate, jitter: Span) -> Self {
        Self { bytes: rate * (jitter * 5).clamp(SHORT, LONGEST).as_secs(), lasts: None }
    }

    pub fn measuring(rate: Rate, jitter: Span, misses: u64) -> Self {
        let usual = Span((1e6 * MEASURING.0 / rate) as u64).clamp(MEASURING.1, MEASURING.2);
        let lasts = (usual.max(jitter * 20) * misses.max(1)).min(LONGEST);
        Self { bytes: rate * lasts.as_secs(), lasts: Some(lasts) }
    }
}

fn belief(bottleneck: &Bottleneck) -> (Rate, bool) {
    (bottleneck.limit.map_or(bottleneck.line.rate, |limit| limit.available), bottleneck.limit.is_some())
}

impl Schedule {
    pub fn ask(&mut self, now: Time, rate: Rate) {
        if rate >= self.asked.0 || now - self.asked.1 > RESTS.0 {
            self.asked = (rate, now);
        }
    }

    /// Takes over what was asked of another link of the uplink.
    pub fn merge(&mut self, other: &Self) {
        if other.asked.1 > self.asked.1 {
            self.ask(other.asked.1, other.asked.0);
        }
    }

    /// What was last asked for, if that is no longer ago than `span`.
    pub fn asked(&self, now: Time, span: Span) -> Rate {
        if now - self.asked.1 <= span { self.asked.0 } else { 0.0 }
    }

    /// How far it is worth probing.
    pub fn wanted(&self, now: Time) -> Rate {
        HEADROOM * self.asked(now, WANTED_FOR)
    }

    /// Call it at every tick.
    pub fn follow(&mut self, now: Time, bottleneck: &Bottleneck, offered: Rate, packet_bytes: f64) {
        self.filling = match bottleneck.limit {
            Some(limit) if offered + MOST_PADDING < limit.available => 0.0,
            Some(limit) if 2.0 * offered > limit.available => packet_bytes,
            _ => CAR_BYTES as f64,
        };
        let wanted = self.asked(now, RESTS.0).max(offered / 0.95) > bottleneck.capacity();
        if bottleneck.is_measured() && wanted || !bottleneck.is_steady() && bottleneck.is_draining() {
            self.wanted_until = now + WANTED_FOR;
        }
        self.explained &= !self.has_news(bottleneck) && bottleneck.line.exact;
        if !bottleneck.is_steady() {
            (self.last, self.tested_with) = (now, self.filling);
        }
    }

    /// The room to look for. Other people's traffic may hide in a line that is several times what a newcomer needs.
    fn need(&self, now: Time, offered: Rate) -> Rate {
        let asked = self.asked(now, RESTS.0);
        (1.5 * offered).max(asked + 3.0 * (asked - 1.25 * offered).max(0.0))
    }

    fn has_news(&self, bottleneck: &Bottleneck) -> bool {
        let ((rate, limited), scale) = (belief(bottleneck), bottleneck.limit.map_or(0.0, |limit| limit.rate));
        self.believed.is_none_or(|(before, was_limited)| {
            limited != was_limited || (rate - before).abs() > (ALIKE - 1.0) * rate.min(before).max(scale)
        })
    }

    /// Whether traffic is held to a limit that no such traffic has tested. Hosts and middleboxes are limited in packets
    /// a second, and then pass that many more bytes in larger ones.
    fn is_untested(&self, bottleneck: &Bottleneck, offered: Rate) -> bool {
        bottleneck.limit.is_some_and(|limit| ALIKE * offered > limit.available)
            && self.filling > 2.0 * self.tested_with
    }

    pub fn due(&self, now: Time, bottleneck: &Bottleneck, offered: Rate, jitter: Span) -> Option<Order> {
        let (line, need, asked) = (bottleneck.line, self.need(now, offered), self.asked(now, RESTS.0));
        let since = now - self.last;
        // Traffic that is being dropped has nothing to lose by a test, and all to gain.
        let dropping = bottleneck.limit.is_some_and(|limit| offered > limit.rate)
            && (self.explained || !bottleneck.probed);
        let rest = if dropping { self.rest.min(LONGEST_DOUBT) } else { self.rest };
        let rested = since >= rest || self.has_news(bottleneck) || self.is_untested(bottleneck, offered);
        // A policer's line may be a thousand times its limit.
        let rate = bottleneck.limit.map_or(line.rate, |limit| line.rate.clamp(limit.rate, 2.0 * limit.rate));
        let measuring = Order::measuring(rate, if line.exact { Span::ZERO } else { jitter }, self.misses);

        if bottleneck.is_congested(now) {
            None
        } else if self.doubt && since >= self.rest.min(LONGEST_DOUBT) {
            // The link may have become far slower than was believed.
            Some(Order::measuring(line.rate.clamp(offered, 2.0 * offered), jitter, 1))
        } else if !bottleneck.is_measured() {
            let again = (1..=3).contains(&self.misses) || need > 2.0 * self.needed;
            let order =
                if self.misses > 0 && rate > 0.0 { measuring } else { Order::bounding(1.5 * need, jitter) };
            (need > line.rate && (rested || again)).then_some(order)
        } else if bottleneck.limit.is_none() && need > 0.75 * line.rate && asked.max(offered) > self.checked {
            (since > RESTS.0 / 4).then_some(measuring)
        } else {
            // Once a train has explained the capacity, the next ones need only show a gain.
            let order = if self.explained {
                Order::bounding((1.25 * rate).max(rate.min(FINE) * 5.0), jitter)
            } else {
                measuring
            };
            (rested && now < self.wanted_until).then_some(order)
        }
    }

    pub fn departed(&mut self, now: Time, bottleneck: &Bottleneck, offered: Rate) {
        self.rest = if self.has_news(bottleneck) {
            RESTS.0
        } else {
            (self.rest * RESTS.1).max(RESTS.0).min(RESTS.2.max(self.rest))
        };
        (self.last, self.believed, self.tested_with) = (now, Some(belief(bottleneck)), self.filling);
        self.needed = if self.doubt { 0.0 } else { self.need(now, offered) };
        self.doubt = false;
    }

    pub fn reported(&mut self, bottleneck: &Bottleneck) {
        if self.explained {
            // A line that has grown is measured at once.
            let grown = !bottleneck.line.exact
                || self.has_news(bottleneck)
                || bottleneck.line.rate > GAIN * bottleneck.capacity();
            (self.explained, self.rest, self.wanted_until) =
                if grown { (false, Span::ZERO, self.wanted_until) } else { (true, self.rest, Time(0)) };
        }
        let missed = !bottleneck.is_measured() && bottleneck.line.rate < self.needed;
        self.misses = if missed { self.misses + 1 } else { 0 };
        if !bottleneck.is_measured() {
            (self.believed, self.rest) =
                (Some(belief(bottleneck)), if missed || self.needed == 0.0 { self.rest } else { Span::ZERO });
        }
    }

    /// A train has confirmed what was believed. Unless the link is `alone`, the next must test its uplink too.
    pub fn confirmed(&mut self, bottleneck: &Bottleneck, alone: bool) {
        self.rest = CONFIRMED_REST;
        (self.wanted_until, self.believed, self.explained) = (Time(0), Some(belief(bottleneck)), alone);
    }
}
