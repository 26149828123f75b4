//! The rates that each node's forwarding plane would measure: of its own flows, and of each link's senders.
//!
//! A rate is the mean of about the last second, or since the first packet if that is less long ago, so it lags a
//! change. The daemon measures from one packet to another, so a light flow's rate is as exact as a heavy one's. What
//! has fallen silent soon has no rate, but as in the daemon it is new only after a far longer pause.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use neap_core::{Flow, FlowId, NodeId, PathId, Priority, Rate, Sender, Time};
use neap_scenario::{DirIx, MILLISECOND, Nanos, NodeIx, Scenario, to_seconds};

use crate::counts::{CopyTally, Ramp};
use crate::streams::Streams;

/// A rate covers the present slot and the `SLOTS - 1` before it.
const SLOT: Nanos = 250 * MILLISECOND;
const SLOTS: Nanos = 4;
/// The first packets are spread over this long at the least.
const SHORTEST: Nanos = 100 * MILLISECOND;
const STOPPED_AFTER: Nanos = 300 * MILLISECOND;
const FORGOTTEN_AFTER: Nanos = 10_000 * MILLISECOND;

/// Nodes read it during a window and flows write it between windows, so nobody ever waits for the lock.
pub struct Meters(RwLock<Gauges>);

/// A flow's path, whether it is elastic, its priority, its packets' size, and whether it is protected.
type FlowLabel = (PathId, bool, Priority, u16, bool);

#[derive(Clone)]
pub struct Gauges {
    /// For each node, by destination and flow.
    pub flows: GaugeTable<(NodeId, FlowId), FlowLabel>,
    /// For each direction, by ingress, destination, priority and whether the packets are repair.
    pub senders: GaugeTable<(NodeId, NodeId, Priority, bool), ()>,
    pub streams: Streams,
    /// By ingress and egress.
    pub copies: BTreeMap<(NodeId, NodeId), CopyTally>,
    /// For each node, whether it has a protected class.
    pub protects: Vec<bool>,
}

impl Meters {
    pub fn new(scenario: &Scenario) -> Self {
        let (flows, senders) = (GaugeTable::new(scenario.nodes.len()), GaugeTable::new(scenario.dirs()));
        let mut protects = vec![false; scenario.nodes.len()];
        scenario.flows.iter().for_each(|flow| protects[flow.from] |= flow.protect);
        Self(RwLock::new(Gauges {
            flows,
            senders,
            copies: BTreeMap::new(),
            protects,
            streams: Streams::default(),
        }))
    }

    pub fn fork(&self) -> Self {
        Self(RwLock::new(self.read().clone()))
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Gauges> {
        self.0.write().expect("no writer has panicked")
    }

    /// `local` is the node's own time at `now`.
    pub fn flows(&self, (now, local): (Nanos, Time), node: NodeIx) -> Vec<Flow> {
        let flows = &self.read().flows;
        let flow = |((dest, id), (path, elastic, priority, largest, protected), rate)| {
            let began = flows.first_seen((now, local), node, (dest, id));
            Flow {
                dest,
                id,
                path,
                rate,
                began,
                elastic,
                priority,
                protected,
                largest,
                bursts: None,
                services: None,
            }
        };
        flows.rates(now, node).map(flow).collect()
    }

    pub fn senders(&self, (now, local): (Nanos, Time), dir: DirIx) -> Vec<Sender> {
        let senders = &self.read().senders;
        let sender = |(key @ (ingress, dest, priority, repair), (), rate)| Sender {
            ingress,
            dest,
            priority,
            repair,
            rate,
            began: senders.first_seen((now, local), dir, key),
        };
        senders.rates(now, dir).map(sender).collect()
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Gauges> {
        self.0.read().expect("no writer has panicked")
    }
}

/// The gauges of several places, each under a key and with a label.
#[derive(Clone)]
pub struct GaugeTable<Key, Label> {
    places: Vec<BTreeMap<Key, (Gauge, Label)>>,
    /// Gauges that have fallen silent, and when.
    silent: VecDeque<(Nanos, usize, Key)>,
}

impl<Key: Copy + Ord, Label: Copy> GaugeTable<Key, Label> {
    fn new(places: usize) -> Self {
        Self { places: (0..places).map(|_| BTreeMap::new()).collect(), silent: VecDeque::new() }
    }

    /// One of the flows under `key` goes from the first rate to the second.
    pub fn change(&mut self, now: Nanos, place: usize, key: Key, label: Label, bps: [u64; 2]) {
        while let Some((_, place, key)) = self.silent.pop_front_if(|first| first.0 + FORGOTTEN_AFTER <= now) {
            if self.places[place].get(&key).is_some_and(|entry| entry.0.is_silent(now, FORGOTTEN_AFTER)) {
                self.places[place].remove(&key);
            }
        }
        let entry = self.places[place].entry(key).or_insert_with(|| (Gauge::new(now), label));
        if entry.0.is_silent(now, STOPPED_AFTER) {
            entry.0 = Gauge { first_seen: entry.0.first_seen, ..Gauge::new(now) };
        }
        entry.0.set_rate(now, entry.0.bps - bps[0] + bps[1]);
        entry.1 = label;
        if entry.0.bps == 0 {
            self.silent.push_back((now, place, key));
        }
    }

    /// By the clock that reads `local` at `now`.
    fn first_seen(&self, (now, local): (Nanos, Time), place: usize, key: Key) -> Time {
        Time(local.0.saturating_sub((now - self.places[place][&key].0.first_seen) / 1000))
    }

    fn rates(&self, now: Nanos, place: usize) -> impl Iterator<Item = (Key, Label, Rate)> {
        self.places[place]
            .iter()
            .filter_map(move |(&key, (gauge, label))| Some((key, *label, gauge.rate(now)?)))
    }
}

#[derive(Clone)]
struct Gauge {
    first_seen: Nanos,
    /// When it last began to send after having stopped.
    began: Nanos,
    bps: u64,
    bits: Ramp,
    /// The bits at the start of each of the last slots that began by `bits.since`.
    marks: [f64; SLOTS as usize],
}

impl Gauge {
    fn new(now: Nanos) -> Self {
        let bits = Ramp { since: now, ..Ramp::default() };
        Self { first_seen: now, began: now, bps: 0, bits, marks: [0.0; SLOTS as usize] }
    }

    fn set_rate(&mut self, now: Nanos, bps: u64) {
        for slot in (self.bits.since / SLOT + 1..=now / SLOT).rev().take(SLOTS as usize) {
            self.marks[(slot % SLOTS) as usize] = self.bits.bits_at(slot * SLOT);
        }
        self.bits.set_rate(now, bps as f64);
        self.bps = bps;
    }

    fn is_silent(&self, now: Nanos, span: Nanos) -> bool {
        self.bps == 0 && self.bits.since + span <= now
    }

    /// `None` if there was nothing to count.
    fn rate(&self, now: Nanos) -> Option<Rate> {
        let slot = (now / SLOT).saturating_sub(SLOTS - 1);
        let (from, bits_then) = match slot * SLOT {
            from if from <= self.began => (self.began, 0.0),
            from if from <= self.bits.since => (from, self.marks[(slot % SLOTS) as usize]),
            from => (from, self.bits.bits_at(from)),
        };
        let bytes = (self.bits.bits_at(now) - bits_then) / 8.0;
        (bytes > 0.0 && !self.is_silent(now, STOPPED_AFTER))
            .then(|| bytes / to_seconds((now - from).max(SHORTEST)))
    }
}

#[cfg(test)]
mod tests {
    use neap_scenario::SECOND;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_rate_is_the_mean_since_a_slot_began_as_a_list_of_every_millisecond_has_it() {
        let (mut rng, began) = (ChaCha8Rng::seed_from_u64(1), 1234);
        let (mut gauge, mut bits) = (Gauge::new(began as Nanos * MILLISECOND), vec![0; began + 1]);
        for ms in began..60_000 {
            if ms == began || rng.random_bool(0.002) {
                gauge.set_rate(ms as Nanos * MILLISECOND, rng.random_range(1..500) * 1000);
            }
            bits.push(bits[ms] + gauge.bps / 1000);
            let from = (ms / 250 * 250 - 750).max(began);
            let expected = (bits[ms] - bits[from]) as f64 * 125.0 / (ms - from).max(100) as f64;
            let rate = gauge.rate(ms as Nanos * MILLISECOND).unwrap_or(0.0);
            assert!((rate - expected).abs() < 1e-3, "at {ms} ms");
        }
    }

    #[test]
    fn flows_under_one_key_add_up_and_are_forgotten_soon_after_the_last_has_stopped() {
        let mut table = GaugeTable::new(1);
        (0..2).for_each(|_| table.change(0, 0, 'a', (), [0, 4_000_000]));
        let rate = |table: &GaugeTable<_, _>, ms| {
            table.rates(ms * MILLISECOND + 1, 0).next().map(|found| found.2.round())
        };
        assert_eq!(rate(&table, 1000), Some(1e6));
        (0..2).for_each(|_| table.change(SECOND + 1, 0, 'a', (), [4_000_000, 0]));
        assert_eq!([1250, 1300].map(|ms| rate(&table, ms)), [Some(666_667.0), None]);
        table.change(12 * SECOND, 0, 'b', (), [0, 1]);
        assert_eq!(table.places[0].len(), 1);
    }
}
