//! Counts the packets of each stream at its ingress and its egress, so that paths can be checked from end to end.
//!
//! Each forwarding thread counts in a [`Counter`] of its own, and adds to the shared totals once in a batch. Only
//! a thread's first packet of a stream allocates, or can wait for a lock.

mod counter;
mod last_seen;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use neap_core::{NodeId, Span, Stamps, StreamCount, StreamId, Time};
use parking_lot::Mutex;

pub(crate) use self::counter::Counter;
pub(crate) use self::last_seen::LastSeen;
use crate::Stamp;

/// A stream is forgotten when it has had no packet for this long.
const FORGET_AFTER: Span = Span::secs(60);
/// The most streams that a node counts in each direction.
const MOST_STREAMS: usize = 1 << 15;

/// The stamps that have arrived since the last reading.
#[derive(Default)]
struct Timing {
    /// The latest stamp's number, and how many packets were missing then.
    latest: Option<(u32, u32)>,
    stamps: u32,
    /// The first stamp's delay. The others' are counted from it, since the two clocks may differ by anything.
    origin: u32,
    least: i32,
    most: i32,
    sum: i64,
    longest_gap: Span,
}

impl Timing {
    /// `arrived` includes the stamped packet, and `gap` is the longest time between packets since the last stamp.
    fn add(&mut self, now: Time, stamp: Stamp, arrived: u32, gap: Span) {
        let (missing, delay) = (stamp.number.wrapping_sub(arrived), (now.0 as u32).wrapping_sub(stamp.sent));
        let earlier = self.latest.replace((stamp.number, missing));
        if earlier.is_some_and(|(_, before)| missing.wrapping_sub(before).cast_signed() > 0) {
            self.longest_gap = self.longest_gap.max(gap);
        }
        if self.stamps == 0 {
            self.origin = delay;
        }
        let delay = delay.wrapping_sub(self.origin).cast_signed();
        (self.least, self.most) = (self.least.min(delay), self.most.max(delay));
        (self.stamps, self.sum) = (self.stamps.saturating_add(1), self.sum.saturating_add(delay.into()));
    }

    fn take(&mut self) -> Option<Stamps> {
        let taken = std::mem::replace(self, Self { latest: self.latest, ..Self::default() });
        let (number, missing) = taken.latest.filter(|_| taken.stamps > 0)?;
        let excess = |delay: i64| Span(delay.abs_diff(taken.least.into()));
        Some(Stamps {
            number,
            missing,
            least_delay: taken.origin.wrapping_add_signed(taken.least),
            mean_excess: excess(taken.sum / i64::from(taken.stamps)),
            most_excess: excess(taken.most.into()),
            longest_gap: taken.longest_gap,
        })
    }
}

#[derive(Default)]
struct Stream {
    id: StreamId,
    intact: AtomicU32,
    /// About when it last had a packet.
    used: AtomicU64,
    /// It has left the table, so a thread that still holds it must ask for another.
    forgotten: AtomicBool,
    /// A forwarding thread that finds this locked skips its stamp.
    timing: Mutex<Timing>,
}

/// The streams that start at this node, or those that end here, by the node at the other end.
#[derive(Default)]
pub(crate) struct Streams {
    table: Mutex<BTreeMap<(NodeId, u8), Arc<Stream>>>,
    /// Until then, some stream may have gone uncounted for lack of room.
    incomplete_until: AtomicU64,
}

impl Streams {
    /// Finds or adds a stream. Returns `None` if there is no room for it.
    #[cold]
    fn open(&self, now: Time, node: NodeId, id: StreamId) -> Option<Arc<Stream>> {
        let mut table = self.is_complete(now).then(|| self.table.lock())?;
        if table.len() >= MOST_STREAMS {
            self.incomplete_until.store((now + FORGET_AFTER).0, Relaxed);
            return None;
        }
        let new = || Arc::new(Stream { id, used: now.0.into(), ..Stream::default() });
        Some(table.entry((node, id.bits())).or_insert_with(new).clone())
    }

    pub fn sweep(&self, now: Time) {
        let mut table = self.table.lock();
        let idle = table.extract_if(.., |_, it| now - Time(it.used.load(Relaxed)) >= FORGET_AFTER);
        idle.for_each(|(_, it)| it.forgotten.store(true, Relaxed));
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.table.lock().keys().map(|key| key.0).collect();
        nodes.dedup();
        nodes
    }

    pub fn is_complete(&self, now: Time) -> bool {
        now.0 >= self.incomplete_until.load(Relaxed)
    }

    /// The counts of the streams whose other end is `node`. This starts a new interval for their stamps.
    pub fn read(&self, node: NodeId) -> Vec<StreamCount> {
        let count = |it: &Arc<Stream>| {
            let stamps = it.timing.try_lock().and_then(|mut timing| timing.take());
            StreamCount { id: it.id, stamps, intact: it.intact.load(Relaxed) }
        };
        self.table.lock().range((node, 0)..=(node, u8::MAX)).map(|(_, it)| count(it)).collect()
    }
}
