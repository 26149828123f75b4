//! What a paced link tells the market about its bulk flows.
//!
//! Bulk flows fill whatever they are given, so their load says nothing of whether there is room, and no release
//! would ever end the overload. They do light flows no harm either. The market is therefore shown the firm load
//! for what must leave, and a newcomer's fair share for what may come. A bulk flow moves only to a clearly larger
//! share, and since every such move evens the shares out, the moves come to an end.

use super::capacity::Size;
use super::market::{Market, TARGET};
use super::pace::USABLE;
use crate::{Queued, Rate};

/// A flow is bulk while it takes this share of a link's traffic.
pub const BULK_SHARE: f64 = 0.01;
/// A lone TCP flow swings between this share of the capacity and all of it.
const FILLED: f64 = 0.75;
/// A newcomer is offered this much of its fair share, so that TCP's own swings move nothing.
const OFFERED: f64 = 0.7;
/// Load intervals for which a link that bulk flows filled still counts as full. BBR's flows all but pause together
/// every 10 s, and a newcomer would take that for an empty link.
const LULL: u8 = 7;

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
    /// The load intervals since they last did, while that may be only a lull.
    lull: Option<u8>,
}

impl Bulk {
    /// Takes the queue's counts as pacing begins.
    pub fn start(&mut self, queued: Queued) {
        (self.queued, self.marks) = (queued, [queued; 2]);
    }

    pub fn flows(&self) -> f64 {
        if self.rate > 0.0 { self.queued.bulk_flows.max(1.0) } else { 0.0 }
    }

    pub fn read(&mut self, queued: Queued) {
        self.queued = queued;
    }

    /// Ends a load interval. The market's load is what was sent in the last `seconds`, and is corrected here.
    pub fn weigh(&mut self, seconds: f64, size: &Size, market: &mut Market) {
        let (older, queued) = (self.marks[0], self.queued);
        self.marks = [self.marks[1], queued];
        self.offered = market.load + queued.dropped.bytes.wrapping_sub(older.dropped.bytes) as f64 / seconds;
        self.rate = (queued.bulk_bytes.wrapping_sub(older.bulk_bytes) as f64 / seconds).min(self.offered);
        (market.load, market.yielding, market.share, market.sharers) = (self.offered, 0.0, 0.0, 0);

        let filled = size.capacity.filter(|capacity| self.rate > 0.0 && self.offered > FILLED * capacity);
        self.lull = if filled.is_some() { Some(0) } else { self.lull.map(|n| n + 1).filter(|&n| n <= LULL) };
        let flows = match (filled, self.lull) {
            (Some(_), _) => queued.bulk_flows.max(1.0),
            (None, Some(_)) => self.flows,
            (None, None) => 1.0,
        };
        self.flows = (self.flows + (flows - self.flows) / 8.0).max(1.0);
        if let Some(capacity) = size.capacity.filter(|_| self.lull.is_some()) {
            let firm = self.offered - self.rate;
            let share = (USABLE * capacity - firm) / (flows.max(self.flows) + 1.0);
            market.load = firm.max(TARGET * capacity - OFFERED * share);
            market.yielding = market.load - firm;
            if filled.is_none() {
                return;
            }
            let flows = flows.min(self.flows);
            market.sharers = flows.round() as usize;
            market.share = self.rate / flows;
        }
    }
}
