//! The queue in front of a paced tunnel, served at a set rate. Control packets never come here.
//!
//! Tenants share it by their [`weights`]. Within a tenant the [`policy`] says which priority sends next, and within a
//! priority flows take turns. Packets of no tenant count as one tenant's, and their senders take turns before their flows.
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
mod tenant;
mod tin;
mod weights;

use neap_core::{ByPriority, Count, NodeId, Queued, Rate, Span, Time, UNHINDERED, Unyielding};

use self::copies::Copies;
use self::credit::{Credit, SLICE};
pub use self::offer::Offer;
use self::policy::unyielding;
pub use self::policy::{Allotment, Demand, allot};
pub use self::subqueue::{LONGEST_WAIT, STALE_AFTER};
use self::tenant::TenantQueue;
use self::weights::Weights;

/// A queue that has emptied asks to be served once more, this much later. So it notices a stall of the host even
/// when the packets that the stall holds up are still in the kernel.
const WATCH: Span = Span::millis(20);
/// The most that is released at once, so that a fast tunnel's packets are shared among threads. It fills one GSO message.
const MOST_AT_ONCE: usize = 1 << 16;
/// How often bulk flows are counted, and idle subqueues forgotten.
const CENSUS: Span = Span::millis(500);
/// A tenant's queue is as deep as its part of the pace needs. After a quiet time each part is the whole pace, so
/// beyond this many waiting tenants the depth is divided.
const DEEP_TENANTS: usize = 16;

pub struct FlowQueue {
    tenants: Weights,
    dropped: ByPriority<Count>,
    copies: Copies,
    credit: Credit,
    /// When the queue was to be served next.
    due: Time,
    /// When the last census was, and all the bytes offered since then and between the last two.
    census: Time,
    recent: u64,
    earlier: u64,
    bulk_bytes: u64,
    bulk_flows: f64,
    bulk_weight: f64,
    unyielding: Unyielding,
    is_mixed: bool,
}

impl FlowQueue {
    /// `overhead` is what the tunnel adds to each datagram.
    pub fn new(now: Time, overhead: usize) -> Self {
        Self {
            tenants: Weights::new(overhead),
            dropped: ByPriority::default(),
            copies: Copies::new(overhead),
            credit: Credit::NEW,
            due: Time::NEVER,
            census: now,
            recent: 0,
            earlier: 0,
            bulk_bytes: 0,
            bulk_flows: 0.0,
            bulk_weight: 0.0,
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
        Queued { dropped, bulk_bytes, bulk_flows, bulk_weight: Some(self.bulk_weight), unyielding, is_mixed }
    }

    pub fn dropped(&self) -> ByPriority<Count> {
        self.dropped
    }

    /// How many copies were dropped since the last call. They are not in the [totals](Self::totals), as a tunnel that
    /// sheds only copies has lost nothing.
    pub fn take_dropped_copies(&mut self) -> u64 {
        std::mem::take(&mut self.copies.dropped)
    }

    pub fn released_copy_bytes(&self) -> u64 {
        self.copies.released_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty() && self.tenants.is_empty()
    }

    /// Counts a packet that does not wait here, since the pace is [`UNHINDERED`].
    pub fn count(&mut self, now: Time, rate: Rate, offer: Offer) {
        if !offer.is_copy {
            self.note(now, rate, offer);
        }
    }

    /// Counts bytes that have passed in the kernel at that pace. None of them is bulk, but bulk is told by its share of all.
    pub fn count_firm(&mut self, now: Time, bytes: u64) {
        if now - self.census >= CENSUS {
            self.take_census(now, UNHINDERED);
        }
        self.recent += bytes;
    }

    /// Counts a packet. Gives its tenant's position, and the sender that it is filed under.
    #[inline]
    fn note(&mut self, now: Time, rate: Rate, offer: Offer) -> (usize, NodeId) {
        if now - self.census >= CENSUS {
            self.take_census(now, rate);
        }
        let position = self.tenants.position_of(offer.tenancy);
        let queue = self.tenants.queue_at(position);
        let size = queue.tins[offer.priority].store.size_of(offer.length) as u64;
        self.recent += size;
        let (ingress, is_bulk) = queue.note(now, rate, offer, self.recent.max(self.earlier));
        self.bulk_bytes += if is_bulk { size } else { 0 };
        (position, ingress)
    }

    /// If the datagram is kept, a used buffer takes its place.
    pub fn push(&mut self, now: Time, rate: Rate, offer: Offer, datagram: &mut Vec<u8>) {
        if offer.is_copy {
            return self.copies.push(now, rate, datagram);
        }
        let waiting = self.tenants.waiting();
        let (position, ingress) = self.note(now, rate, offer);
        let queue = self.tenants.queue_at(position);
        let part = if waiting > DEEP_TENANTS {
            queue.part.min(DEEP_TENANTS as f64 / waiting as f64)
        } else {
            queue.part
        };
        queue.tins[offer.priority].push(now, part * rate, ingress, offer, datagram);
        queue.move_drops_to(&mut self.dropped);
        self.tenants.enlist(position);
    }

    /// Hands `send` datagrams that may leave now, which it may exchange for other buffers. Returns when to call
    /// again, if there is a need. At [`UNHINDERED`] all leave.
    pub fn release(&mut self, now: Time, rate: Rate, mut send: impl FnMut(&mut Vec<u8>)) -> Option<Time> {
        self.credit.earn(now, rate, now - self.due, self.bulk_flows > 0.0);
        let stale_before = Time(now.0.saturating_sub(STALE_AFTER.0));
        let mut released = 0;
        while self.credit.bytes >= 0.0 && released < MOST_AT_ONCE || rate >= UNHINDERED {
            let on_time = Time(now.0.saturating_sub(self.credit.behind(rate).0));
            let send_next = |queue: &mut TenantQueue| {
                let size = queue.send_next(on_time, stale_before, rate, &mut send);
                queue.move_drops_to(&mut self.dropped);
                size
            };
            let sent = self.tenants.serve(rate * SLICE.as_secs(), send_next).or_else(|| {
                let (mut copy, size) = self.copies.next(now)?;
                send(&mut copy);
                Some(size)
            });
            let Some(size) = sent else { break };
            released += size;
            self.credit.bytes -= size as f64;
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

    /// Gives credit back, for datagrams that took less of the tunnel than they would have one by one. It is negative for
    /// those that took more.
    pub fn refund(&mut self, bytes: isize) {
        self.credit.bytes += bytes as f64;
    }

    /// Counts the bulk flows, each by its weight: one large flow and one tiny one are little more than one.
    #[cold]
    fn take_census(&mut self, now: Time, rate: Rate) {
        let seconds = (now - self.census).as_secs();
        (self.census, self.earlier) = (now, std::mem::take(&mut self.recent));
        self.tenants.take_census(rate * seconds);
        let (mut sum, mut squares) = (0.0, 0.0);
        let mut bulk = |bytes| (sum, squares) = (sum + bytes, squares + bytes * bytes);
        let demands = self
            .tenants
            .queues_mut()
            .map(|it| (it.part * rate, it.take_census(seconds, self.earlier, &mut bulk)));
        let demands: Vec<_> = demands.collect();
        let is_used =
            ByPriority::from_fn(|it| demands.iter().any(|(_, own)| own[it].firm + own[it].bulk > 0.0));
        self.is_mixed = is_used.values().filter(|&&it| it).count() > 1;
        self.unyielding = if rate < UNHINDERED { unyielding(rate, &demands) } else { Unyielding::default() };
        self.bulk_flows = sum * sum / f64::max(squares, 1.0);
        self.bulk_weight = self.tenants.bulk_weight();
        let is_busy = |(part, own): &&(Rate, ByPriority<Demand>)| {
            own.values().map(|it| it.firm + it.bulk).sum::<Rate>() > part / 2.0
        };
        let is_contested = demands.iter().filter(is_busy).count() > 1;
        self.tenants.queues_mut().for_each(|it| it.set_patience(is_contested));
    }
}
