//! The queue in front of a paced tunnel, served at a set rate. Control packets never come here.
//!
//! Each priority has a [`Tin`], in which its senders and flows take turns. The [`policy`] says which tin sends next.
//!
//! A queue that is served late sends at once what its [`Credit`] says that it owes, and judges each packet's wait as
//! of the time when that should have left.

mod copies;
mod credit;
mod offer;
mod policy;
mod sender;
mod shares;
mod store;
mod subqueue;
mod tin;

use neap_core::{ByPriority, Count, NodeId, Priority, Queued, Rate, Span, Time, UNHINDERED, Unyielding};

use self::copies::Copies;
use self::credit::Credit;
pub use self::offer::Offer;
pub use self::policy::{Allotment, Demand, allot};
use self::policy::{TURNS, Turn};
use self::shares::Shares;
pub use self::subqueue::{LONGEST_WAIT, STALE_AFTER};
use self::tin::Tin;
use crate::fragments::Fragments;

/// Packets leave this far apart at the least, which bounds wake-ups.
const SLICE: Span = Span(400);
/// A queue that has emptied asks to be served once more, this much later. So it notices a stall of the host even
/// when the packets that the stall holds up are still in the kernel.
const WATCH: Span = Span::millis(20);
/// The most that is released at once, so that a fast tunnel's packets are shared among threads. It fills one GSO message.
const MOST_AT_ONCE: usize = 1 << 16;
/// How often bulk flows are counted, and idle subqueues forgotten.
const CENSUS: Span = Span::millis(500);

pub struct FlowQueue {
    tins: ByPriority<Tin>,
    shares: Shares,
    copies: Copies,
    fragments: Fragments,
    credit: Credit,
    /// When the queue was to be served next.
    due: Time,
    /// When the last census was, and all the bytes offered since then and between the last two.
    census: Time,
    recent: u64,
    earlier: u64,
    /// The bytes that each priority has offered since the last census.
    demands: ByPriority<Demand>,
    bulk_bytes: u64,
    bulk_flows: f64,
    unyielding: Unyielding,
    is_mixed: bool,
}

impl FlowQueue {
    /// `overhead` is what the tunnel adds to each datagram.
    pub fn new(now: Time, overhead: usize) -> Self {
        Self {
            tins: ByPriority::from_fn(|_| Tin::new(overhead)),
            shares: Shares::default(),
            copies: Copies::new(overhead),
            fragments: Fragments::new(),
            credit: Credit::NEW,
            due: Time::NEVER,
            census: now,
            recent: 0,
            earlier: 0,
            demands: ByPriority::default(),
            bulk_bytes: 0,
            bulk_flows: 0.0,
            unyielding: Unyielding::default(),
            is_mixed: false,
        }
    }

    pub fn totals(&self) -> Queued {
        let dropped = self.dropped().values().fold(Count::default(), |sum, it| Count {
            packets: sum.packets + it.packets,
            bytes: sum.bytes + it.bytes,
        });
        let Self { bulk_bytes, bulk_flows, unyielding, is_mixed, .. } = *self;
        Queued { dropped, bulk_bytes, bulk_flows, unyielding, is_mixed }
    }

    pub fn dropped(&self) -> ByPriority<Count> {
        ByPriority::from_fn(|priority| self.tins[priority].store.dropped)
    }

    /// How many copies were dropped since the last call. They are not in the [totals](Self::totals), as a tunnel that
    /// sheds only copies has lost nothing.
    pub fn take_dropped_copies(&mut self) -> u64 {
        std::mem::take(&mut self.copies.dropped)
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty() && self.tins.values().all(Tin::is_empty)
    }

    /// Counts a packet that does not wait here, since the pace is [`UNHINDERED`].
    pub fn count(&mut self, now: Time, rate: Rate, offer: Offer) {
        if !offer.is_copy {
            self.note(now, rate, offer.place(&self.fragments));
        }
    }

    /// Counts a packet, and gives the sender that it is filed under.
    fn note(&mut self, now: Time, rate: Rate, offer: Offer) -> NodeId {
        if now - self.census >= CENSUS {
            self.take_census(now, rate);
        }
        let (tin, demand) = (&mut self.tins[offer.priority], &mut self.demands[offer.priority]);
        let size = tin.store.size_of(offer.length);
        self.recent += size as u64;
        let (ingress, is_bulk) = tin.note(offer, self.recent.max(self.earlier));
        self.bulk_bytes += if is_bulk { size as u64 } else { 0 };
        *if is_bulk { &mut demand.bulk } else { &mut demand.firm } += size as f64;
        self.shares.offered(now, rate, offer.priority, size, is_bulk);
        ingress
    }

    /// If the datagram is kept, a used buffer takes its place.
    pub fn push(&mut self, now: Time, rate: Rate, offer: Offer, datagram: &mut Vec<u8>) {
        if offer.is_copy {
            return self.copies.push(now, rate, datagram);
        }
        let offer = offer.place(&self.fragments);
        let ingress = self.note(now, rate, offer);
        self.tins[offer.priority].push(now, rate, ingress, offer, datagram);
    }

    /// Hands `send` datagrams that may leave now, which it may exchange for other buffers. Returns when to call
    /// again, if there is a need. At [`UNHINDERED`] all leave.
    pub fn release(&mut self, now: Time, rate: Rate, mut send: impl FnMut(&mut Vec<u8>)) -> Option<Time> {
        self.credit.earn(now, rate, now - self.due, self.bulk_flows > 0.0);
        let stale_before = Time(now.0.saturating_sub(STALE_AFTER.0));
        self.tins.values_mut().for_each(|tin| tin.store.stale_before = stale_before);
        let mut released = 0;
        while self.credit.bytes >= 0.0 && released < MOST_AT_ONCE || rate >= UNHINDERED {
            let on_time = Time(now.0.saturating_sub(self.credit.behind(rate).0));
            let Some((turn, slot)) = self.next(on_time, rate) else {
                self.shares.forgive();
                let Some((mut copy, size)) = self.copies.next(now) else { break };
                released += size;
                self.credit.bytes -= size as f64;
                send(&mut copy);
                continue;
            };
            let store = &mut self.tins[turn.0].store;
            released += store.size(slot);
            self.credit.bytes -= store.size(slot) as f64;
            self.shares.sent(rate, turn, store.size(slot));
            send(store.datagram(slot));
        }
        self.due = match () {
            () if rate >= UNHINDERED => Time::NEVER,
            () if self.is_empty() && released > 0 => now + WATCH,
            () if self.is_empty() && self.due > now => self.due,
            () if self.is_empty() => Time::NEVER,
            () if self.credit.bytes < 0.0 => now + self.credit.wait(rate).max(SLICE),
            () => now,
        };
        Some(self.due).filter(|&due| due != Time::NEVER)
    }

    /// Gives credit back, for datagrams that took less of the tunnel than they would have one by one.
    pub fn refund(&mut self, bytes: usize) {
        self.credit.bytes += bytes as f64;
    }

    /// The slot of the next packet to send, and the turn in which it goes.
    fn next(&mut self, now: Time, rate: Rate) -> Option<((Priority, Turn), usize)> {
        let alone = (Priority::Normal, Turn::All);
        if !self.tins.high.is_active() && !self.tins.low.is_active() {
            return Some((alone, self.take_turn(now, rate, alone, self.bulk_flows > 0.0)?));
        }
        let is_contested =
            self.bulk_flows > 0.0 || self.tins.values().filter(|tin| !tin.is_empty()).count() > 1;
        TURNS.into_iter().find_map(|turn| {
            let is_due = self.tins[turn.0].is_active() && self.shares.allows(rate, turn);
            Some((turn, is_due.then(|| self.take_turn(now, rate, turn, is_contested))??))
        })
    }

    /// `is_contested` says that there is bulk, or another priority, for firm traffic to pass.
    #[inline]
    fn take_turn(
        &mut self,
        now: Time,
        rate: Rate,
        (priority, turn): (Priority, Turn),
        is_contested: bool,
    ) -> Option<usize> {
        let (tin, fits) = (&mut self.tins[priority], self.shares.firm_fits(rate, priority));
        match if fits { tin.next_light(now, rate, is_contested) } else { None } {
            None if turn != Turn::Firm => tin.next_in_turn(now, rate, fits && is_contested),
            light => light,
        }
    }

    /// Counts the bulk flows, each by its weight: one large flow and one tiny one are little more than one.
    fn take_census(&mut self, now: Time, rate: Rate) {
        let (seconds, bytes) = ((now - self.census).as_secs(), std::mem::take(&mut self.demands));
        let demands = ByPriority::from_fn(|it| Demand {
            firm: bytes[it].firm / seconds,
            bulk: bytes[it].bulk / seconds,
        });
        self.is_mixed = demands.values().filter(|it| it.firm + it.bulk > 0.0).count() > 1;
        self.unyielding = if rate < UNHINDERED { allot(rate, demands).1 } else { Unyielding::default() };
        (self.census, self.earlier) = (now, std::mem::take(&mut self.recent));
        let (mut sum, mut squares) = (0.0, 0.0);
        for tin in self.tins.values_mut() {
            tin.take_census(self.earlier, |bytes| (sum, squares) = (sum + bytes, squares + bytes * bytes));
        }
        self.bulk_flows = sum * sum / f64::max(squares, 1.0);
    }
}
