//! What a paced link tells the market about its bulk flows.
//!
//! Bulk flows fill whatever they are given, so their load says nothing of whether there is room, and no release
//! would ever end the overload. They do light flows no harm either. The market is therefore shown the firm load
//! for what must leave, and a newcomer's fair share for what may come. A bulk flow moves only to a clearly larger
//! share, and since every such move evens the shares out, the moves come to an end.

use super::capacity::Size;
use super::market::{Market, TARGET};
use super::pace::USABLE;
use crate::{Metric, Queued, Rate, Span, Time};

/// A flow is bulk while it takes this share of a link's traffic.
pub const BULK_SHARE: f64 = 0.01;
/// A lone TCP flow swings between this share of the capacity and all of it.
const FILLED: f64 = 0.75;
/// A newcomer is offered this much of its fair share, so that TCP's own swings move nothing.
const OFFERED: f64 = 0.7;
/// Bulk is worth a detour as long again as the link itself, and this much in any case.
const LEAST_DETOUR: Metric = Metric(2_000);
/// One flow gains nothing by leaving a link to itself.
const SEVERAL: f64 = 1.5;
/// Long enough for idle routes to open the detours, and for claims on them.
const CALL_LASTS: Span = Span::secs(12);
/// The rest between calls outlasts the hold, and doubles while they move nothing.
const REST: Span = Span::secs(65);
const MOST_UNANSWERED: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Bulk {
    /// The queue's counts as last read, and at the start of the present load interval and of the one before.
    queued: Queued,
    marks: [Queued; 2],
    /// All that the link is offered, and the part of it that is bulk.
    pub offered: Rate,
    pub rate: Rate,
    /// The number of flows that fill the link, smoothed.
    flows: f64,
    call: Call,
}

impl Bulk {
    /// Takes the queue's counts as pacing begins.
    pub fn start(&mut self, queued: Queued) {
        (self.queued, self.marks) = (queued, [queued; 2]);
    }

    pub fn read(&mut self, queued: Queued) {
        self.queued = queued;
    }

    /// Ends a load interval. The market's load is what was sent in the last `seconds`, and is corrected here.
    pub fn weigh(&mut self, now: Time, seconds: f64, size: &Size, distance: Metric, market: &mut Market) {
        let (older, queued) = (self.marks[0], self.queued);
        self.marks = [self.marks[1], queued];
        self.offered = market.load + queued.dropped.bytes.wrapping_sub(older.dropped.bytes) as f64 / seconds;
        self.rate = (queued.bulk_bytes.wrapping_sub(older.bulk_bytes) as f64 / seconds).min(self.offered);
        (market.load, market.yielding, market.spare) = (self.offered, 0.0, 0.0);

        let filled = size.capacity.filter(|capacity| self.rate > 0.0 && self.offered > FILLED * capacity);
        let flows = filled.map_or(1.0, |_| queued.bulk_flows.max(1.0));
        self.flows = (self.flows + (flows - self.flows) / 8.0).max(1.0);
        if let Some(capacity) = filled {
            let firm = self.offered - self.rate;
            let share = (USABLE * capacity - firm) / (flows.max(self.flows) + 1.0);
            market.load = firm.max(TARGET * capacity - OFFERED * share);
            market.yielding = market.load - firm;
            // Half may go, but never the last flow.
            let flows = flows.min(self.flows);
            market.spare = self.rate / flows * (flows.round() / 2.0).floor();
        }
        self.call.follow(now, self.flows, distance, market.is_releasing());
    }

    pub fn price(&self) -> Metric {
        self.call.price
    }
}

/// A price that lasts only long enough for bulk flows to look for larger shares. A lasting one would keep light
/// flows from the shortest path, which has all the room that they need.
#[derive(Clone, Debug, Default)]
struct Call {
    price: Metric,
    /// When the present call ends, or else when the last one did.
    ends: Time,
    /// The most flows during the last call, and how many calls in a row have moved none.
    flows: f64,
    unanswered: u32,
}

impl Call {
    fn follow(&mut self, now: Time, flows: f64, distance: Metric, answered: bool) {
        if self.price == Metric::ZERO {
            if flows < SEVERAL {
                self.flows = self.flows.min(SEVERAL);
                return;
            }
            let grown = flows > self.flows * SEVERAL;
            let rest = if grown { CALL_LASTS } else { REST * (1 << self.unanswered.saturating_sub(1)) };
            if self.flows > 0.0 && now - self.ends < rest {
                return;
            }
            self.unanswered = if grown { 1 } else { (self.unanswered + 1).min(MOST_UNANSWERED) };
            (self.ends, self.flows) = (now + CALL_LASTS, flows);
        }
        if answered {
            self.unanswered = 0;
        }
        self.flows = self.flows.max(flows);
        // The more crowded of two links that call at once is the dearer.
        let most = f64::from(distance.max(LEAST_DETOUR).0);
        let fair = most * (1.0 - 1.0 / flows);
        if now >= self.ends {
            self.price = Metric::ZERO;
        } else if fair > f64::from(self.price.0) + most / 8.0 {
            self.price = Metric(fair as u32);
        }
    }
}
