//! The counts that the two ends of each stream would keep, made from the flows' fluid rates.

use std::collections::BTreeMap;

use neap_core::{FlowId, FlowSent, NodeId, PathTest, StreamCount, StreamId};
use neap_scenario::{FlowIx, Nanos, SECOND};
use rustc_hash::FxHashMap;

use crate::counts::Ramp;

/// An ingress lists a destination for this long after its last packet.
const LISTED_FOR: Nanos = 60 * SECOND;

/// A stream's ingress, its destination and its id.
pub type Key = (NodeId, NodeId, StreamId);

/// A growing number of packets. The rate is a whole number, so that adding and removing flows leaves no residue.
#[derive(Clone, Copy, Default)]
struct Packets {
    total: Ramp,
    micro_pps: u64,
}

impl Packets {
    fn replace(&mut self, now: Nanos, old: u64, new: u64) {
        if old != new {
            self.micro_pps = self.micro_pps - old + new;
            self.total.set_rate(now, self.micro_pps as f64 / 1e6);
        }
    }

    fn at(&self, now: Nanos) -> u64 {
        self.total.bits_at(now) as u64
    }

    /// The time since the last whole packet.
    fn silence(&self, now: Nanos) -> Nanos {
        let steady = now.saturating_sub(self.total.since);
        match self.micro_pps {
            0 => steady,
            _ => steady.min((self.total.bits_at(now).fract() / self.total.bps * 1e9) as Nanos),
        }
    }
}

/// What one flow or one test of a path adds to a stream: the packets that are sent, and those that arrive.
#[derive(Clone, Default)]
struct Share {
    stream: Option<(StreamId, usize)>,
    ends: [Packets; 2],
}

#[derive(Clone, Default)]
struct Totals {
    index: BTreeMap<(NodeId, NodeId, u8), usize>,
    ends: Vec<[Packets; 2]>,
}

impl Totals {
    fn index_of(&mut self, (ingress, dest, id): Key) -> usize {
        *self.index.entry((ingress, dest, id.bits())).or_insert_with(|| {
            self.ends.push(Default::default());
            self.ends.len() - 1
        })
    }

    fn set(&mut self, now: Nanos, share: &mut Share, key @ (_, _, id): Key, pps: [f64; 2]) {
        let old = share.stream.map(|it| it.1);
        let new = share.stream.filter(|it| it.0 == id).map(|it| it.1).unwrap_or_else(|| self.index_of(key));
        share.stream = Some((id, new));
        for (end, own) in share.ends.iter_mut().enumerate() {
            let (before, after) = (own.micro_pps, (pps[end] * 1e6) as u64);
            own.replace(now, before, after);
            old.into_iter().for_each(|old| self.ends[old][end].replace(now, before, 0));
            self.ends[new][end].replace(now, 0, after);
        }
    }

    /// The streams from `ingress` to the destinations from the first to the last.
    fn between(
        &self,
        ingress: NodeId,
        [first, last]: [NodeId; 2],
    ) -> impl Iterator<Item = (NodeId, StreamId, &[Packets; 2])> {
        let streams = self.index.range((ingress, first, 0)..=(ingress, last, u8::MAX));
        streams.map(|(&(_, dest, id), &at)| (dest, StreamId::from_bits(id), &self.ends[at]))
    }
}

/// Unlike a daemon's counts, these outlast a restart.
#[derive(Clone, Default)]
pub struct Streams {
    totals: Totals,
    flows: Vec<Share>,
    by_digest: FxHashMap<(NodeId, NodeId, u16), FlowIx>,
    tests: BTreeMap<(NodeId, NodeId), Share>,
    /// When each route may next test a path with a single packet.
    next_single_tests: BTreeMap<(NodeId, NodeId), Nanos>,
}

impl Streams {
    /// The flow now sends so many packets a second in this stream, and so many arrive.
    pub fn set_flow(&mut self, now: Nanos, (index, id): (FlowIx, FlowId), key: Key, pps: [f64; 2]) {
        self.flows.resize_with(self.flows.len().max(index + 1), Share::default);
        if self.flows[index].stream.is_none() {
            self.by_digest.insert((key.0, key.1, id.digest()), index);
        }
        self.totals.set(now, &mut self.flows[index], key, pps);
    }

    /// The same for a route's test of a path.
    pub fn set_test(&mut self, now: Nanos, key: Key, pps: [f64; 2]) {
        self.totals.set(now, self.tests.entry((key.0, key.1)).or_default(), key, pps);
    }

    /// Counts a single packet of a test, of which this `share` arrives, unless the last was too short a time ago.
    pub fn add_test(&mut self, now: Nanos, key: Key, share: f64) {
        let next = self.next_single_tests.entry((key.0, key.1)).or_default();
        if now >= *next {
            *next = now + PathTest::EVERY.0 * 1000;
            let stream = self.totals.index_of(key);
            self.totals.ends[stream]
                .iter_mut()
                .zip([1.0, share])
                .for_each(|(end, more)| end.total.bits += more);
        }
    }

    pub fn destinations(&self, now: Nanos, ingress: NodeId) -> Vec<NodeId> {
        let streams = self.totals.between(ingress, [NodeId(0), NodeId(u16::MAX)]);
        let listed = streams.filter(|(_, _, [sent, _])| sent.micro_pps > 0 || sent.silence(now) < LISTED_FOR);
        let mut dests: Vec<_> = listed.map(|it| it.0).collect();
        dests.dedup();
        dests
    }

    pub fn sent(&self, now: Nanos, ingress: NodeId, dest: NodeId) -> Vec<StreamCount> {
        let streams = self.totals.between(ingress, [dest; 2]);
        streams.map(|(_, id, [sent, _])| StreamCount { id, intact: sent.at(now) as u32 }).collect()
    }

    pub fn arrived(&self, now: Nanos, ingress: NodeId, dest: NodeId) -> Vec<StreamCount> {
        let count = |(_, id, [_, arrived]): (NodeId, StreamId, &[Packets; 2])| StreamCount {
            id,
            intact: arrived.at(now) as u32,
        };
        self.totals.between(ingress, [dest; 2]).map(count).collect()
    }

    /// Of the ticks in which a flow's fluid has run, those that would have had a whole packet.
    pub fn ticks_with_packets(&self, ingress: NodeId, dest: NodeId, digest: u16, ticks: u64) -> u64 {
        let micro_pps = self.flows[self.by_digest[&(ingress, dest, digest)]].ends[0].micro_pps;
        let gap = 1_000_000_000_000_u64.checked_div(micro_pps * FlowSent::TICK.0).unwrap_or(0).clamp(1, 64);
        ticks & (0..64).step_by(gap as usize).fold(0, |mask, ago| mask | 1 << ago)
    }

    /// For each end of a flow: its packets so far, and the time since the last.
    pub fn flow(&self, now: Nanos, ingress: NodeId, dest: NodeId, digest: u16) -> Option<[(u64, Nanos); 2]> {
        let share = &self.flows[*self.by_digest.get(&(ingress, dest, digest))?];
        Some(share.ends.map(|end| (end.at(now), end.silence(now))))
    }
}
