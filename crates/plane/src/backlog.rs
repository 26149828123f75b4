//! One tunnel's flow queue, whichever threads send on it.
//!
//! It is *in use* from the first packet that it takes until it is empty and all that it held has been sent. A packet
//! that goes round it meanwhile could overtake its flow.

use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use neap_core::{ByPriority, Queued, Rate, Span, Time};
use neap_packet::{FlowQueue, Offer};
use parking_lot::Mutex;

use crate::totals::Totals;

/// A queue that has not been empty for this long is offered more than its pace. If it stands for longer, though
/// packets have made way for it, those are not the cause.
const STANDS_FOR: Range<Span> = Span::millis(20)..Span::millis(80);
const HEAVY: f64 = 0.05;
const HEAVY_AMONG_PRIORITIES: f64 = 0.5;

#[derive(Default)]
pub struct Backlog {
    /// It takes no memory until the core has given the tunnel a pace.
    queue: Mutex<Option<Box<FlowQueue>>>,
    /// The pacer has the queue in its list. This changes only under the queue's lock.
    listed: AtomicBool,
    /// One while the queue holds packets, and one for each release that is not yet sent.
    uses: AtomicUsize,
    /// How many of the queue's drops are in the node's total. This too changes only under the lock.
    reported: AtomicU64,
    /// When the queue was last empty.
    filled: AtomicU64,
}

impl Backlog {
    pub fn is_in_use(&self) -> bool {
        self.uses.load(Acquire) > 0
    }

    /// If it is growing towards drops, the share of its pace from which a flow is to blame for that. Bulk and lower
    /// priorities keep a queue standing too, but make way.
    pub(crate) fn blamed_share(&self, now: Time) -> Option<f64> {
        let stands = self.is_in_use() && STANDS_FOR.contains(&(now - Time(self.filled.load(Relaxed))));
        let queued = stands.then(|| self.totals()).filter(|it| it.bulk_flows == 0.0)?;
        Some(if queued.is_mixed { HEAVY_AMONG_PRIORITIES } else { HEAVY })
    }

    pub fn totals(&self) -> Queued {
        self.queue.lock().as_ref().map(|queue| queue.totals()).unwrap_or_default()
    }

    pub fn released_copy_bytes(&self) -> u64 {
        self.queue.lock().as_ref().map_or(0, |queue| queue.released_copy_bytes())
    }

    pub fn priority_drops(&self) -> ByPriority<u64> {
        let dropped = self.queue.lock().as_ref().map(|queue| queue.dropped()).unwrap_or_default();
        ByPriority::from_fn(|priority| dropped[priority].packets)
    }

    fn report(&self, queue: &mut FlowQueue, totals: &Totals) {
        if let copies @ 1.. = queue.take_dropped_copies() {
            totals.copy_drops.fetch_add(copies, Relaxed);
        }
        let dropped = queue.totals().dropped.packets;
        if dropped != self.reported.load(Relaxed) {
            totals.pace_drops.fetch_add(dropped - self.reported.swap(dropped, Relaxed), Relaxed);
        }
    }

    /// Queues datagrams, or only counts those that come without one. Says whether the pacer must list the queue.
    pub fn take<'a>(
        &self,
        now: Time,
        rate: Rate,
        overhead: usize,
        totals: &Totals,
        offers: impl Iterator<Item = (Offer, Option<&'a mut Vec<u8>>)>,
    ) -> bool {
        let mut queue = self.queue.lock();
        let queue = queue.get_or_insert_with(|| FlowQueue::new(now, overhead).into());
        let was_empty = queue.is_empty();
        for (offer, datagram) in offers {
            match datagram {
                Some(datagram) => queue.push(now, rate, offer, datagram),
                None => queue.count(now, rate, offer),
            }
        }
        self.report(queue, totals);
        let filled = was_empty && !queue.is_empty();
        self.uses.fetch_add(filled.into(), AcqRel);
        if filled {
            self.filled.store(now.0, Relaxed);
        }
        filled && !self.listed.swap(true, Relaxed)
    }

    /// As [`FlowQueue::count_firm`].
    pub fn count_firm(&self, now: Time, overhead: usize, bytes: u64) {
        self.queue.lock().get_or_insert_with(|| FlowQueue::new(now, overhead).into()).count_firm(now, bytes);
    }

    /// As [`FlowQueue::release`], for a listed queue, which stays so if it is due again. Call [`Self::sent`] when that has been sent.
    pub fn release(
        &self,
        now: Time,
        rate: Rate,
        totals: &Totals,
        send: impl FnMut(&mut Vec<u8>),
    ) -> Option<Time> {
        let mut queue = self.queue.lock();
        let queue = queue.as_mut().expect("a listed queue has held packets");
        let was_empty = queue.is_empty();
        let due = queue.release(now, rate, send);
        self.report(queue, totals);
        // The release that empties the queue takes over its use.
        self.uses.fetch_add((was_empty || !queue.is_empty()).into(), AcqRel);
        self.listed.store(due.is_some(), Relaxed);
        due
    }

    pub fn refund(&self, bytes: isize) {
        self.queue.lock().iter_mut().for_each(|queue| queue.refund(bytes));
    }

    pub fn sent(&self) {
        self.uses.fetch_sub(1, AcqRel);
    }
}

/// Buffers to exchange with a queue's. The first few are in use.
#[derive(Default)]
pub struct Datagrams {
    buffers: Vec<Vec<u8>>,
    used: usize,
}

impl Datagrams {
    /// The next one, empty.
    pub fn add(&mut self) -> &mut Vec<u8> {
        if self.used == self.buffers.len() {
            self.buffers.push(Vec::new());
        }
        self.used += 1;
        let buffer = &mut self.buffers[self.used - 1];
        buffer.clear();
        buffer
    }

    pub fn len(&self) -> usize {
        self.used
    }

    /// Gives those that are in use, which then no longer are.
    pub fn drain(&mut self) -> std::slice::IterMut<'_, Vec<u8>> {
        self.buffers[..std::mem::take(&mut self.used)].iter_mut()
    }
}
