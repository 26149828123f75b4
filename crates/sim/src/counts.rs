//! The counters that a node's forwarding plane would keep, made from fluid rates.
//!
//! A count is a straight line in time, replaced whenever its rate changes, so reading one costs a
//! multiplication. Readings are whole packets of [`PACKET_BYTES`].

use neap_core::{BUCKETS, Count, LinkId, Meter, NodeId, Queued};
use neap_scenario::{Nanos, NodeIx};

use crate::routed::Routed;
use crate::{PACKET_BYTES, node_ix};

pub const PACKET_BITS: f64 = (8 * PACKET_BYTES) as f64;

/// A number of bits that grows steadily from `since`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ramp {
    pub since: Nanos,
    pub bits: f64,
    pub bps: f64,
}

impl Ramp {
    pub fn bits_at(&self, now: Nanos) -> f64 {
        self.bits + self.bps * 1e-9 * now.saturating_sub(self.since) as i64 as f64
    }

    pub fn packets_at(&self, now: Nanos) -> u64 {
        packets(self.bits_at(now))
    }

    /// Returns the bits so far, and counts on from zero.
    pub fn take(&mut self, now: Nanos) -> f64 {
        self.set_rate(now, self.bps);
        std::mem::take(&mut self.bits)
    }

    pub fn set_rate(&mut self, now: Nanos, bps: f64) {
        *self = Self { since: now, bits: self.bits_at(now), bps };
    }
}

pub fn packets(bits: f64) -> u64 {
    (bits * (1.0 / PACKET_BITS)) as i64 as u64
}

fn count(packets: u64) -> Count {
    Count { packets, bytes: packets * PACKET_BYTES as u64 }
}

/// The data that a node has received on one link, in packets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Received {
    /// All that has come out of the tunnel since the run began.
    arrived: Ramp,
    /// The least that `arrived` may read, so that a correction never takes the count back.
    floor: u64,
    /// Whether the link is inside an epoch. Nothing is counted while it is not.
    counting: bool,
    /// The count, and the arrivals, when `counting` last changed.
    count_then: u64,
    arrived_then: u64,
}

impl Received {
    /// From `ramp.since` on, arrivals follow `ramp`.
    pub fn follow(&mut self, ramp: Ramp) {
        self.floor = self.arrived(ramp.since);
        self.arrived = ramp;
    }

    /// The count as a control packet found it, which had `ahead` data packets ahead of it in the tunnel.
    pub fn behind(&mut self, ahead: u64) -> Count {
        self.floor = self.floor.max(ahead);
        count(self.counted(ahead))
    }

    pub fn at(&self, now: Nanos) -> Count {
        count(self.counted(self.arrived(now)))
    }

    pub fn set_counting(&mut self, now: Nanos, counting: bool) {
        if counting != self.counting {
            let arrived = self.arrived(now);
            (self.count_then, self.arrived_then, self.counting) = (self.counted(arrived), arrived, counting);
        }
    }

    /// A new process counts from zero.
    pub fn reset(&mut self) {
        (self.count_then, self.counting) = (0, false);
    }

    fn arrived(&self, now: Nanos) -> u64 {
        self.arrived.packets_at(now).max(self.floor)
    }

    fn counted(&self, arrived: u64) -> u64 {
        self.count_then + if self.counting { arrived.saturating_sub(self.arrived_then) } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCounts {
    pub sent: Ramp,
    pub received: Received,
    /// What the queue in front of the link drops, and what bulk flows offer it.
    pub dropped: Ramp,
    pub bulk: Ramp,
    pub bulk_flows: f64,
}

/// One node's counters at one moment.
pub struct Readings<'a> {
    pub now: Nanos,
    pub node: NodeIx,
    pub links: &'a [LinkCounts],
    pub routed: &'a Routed,
}

impl Meter for Readings<'_> {
    fn sent(&self, link: LinkId) -> Count {
        count(self.links[link.index()].sent.packets_at(self.now))
    }

    fn queued(&self, link: LinkId) -> Queued {
        let LinkCounts { dropped, bulk, bulk_flows, .. } = self.links[link.index()];
        let [dropped, bulk] = [dropped, bulk].map(|ramp| count(ramp.packets_at(self.now)));
        Queued { dropped, bulk_bytes: bulk.bytes, bulk_flows }
    }

    fn received(&self, link: LinkId) -> Count {
        self.links[link.index()].received.at(self.now)
    }

    fn buckets(&self, dest: NodeId) -> [u32; BUCKETS] {
        let mut bytes = [0_u32; BUCKETS];
        for crossing in self.routed.read().at(self.node, node_ix(dest)) {
            let total = &mut bytes[crossing.bucket.index()];
            *total = total.wrapping_add(count(crossing.bits.packets_at(self.now)).bytes as u32);
        }
        bytes
    }
}
