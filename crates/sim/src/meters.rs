//! The rates that each node's forwarding plane would measure: of its own flows, and of each link's senders.
//!
//! A rate is the mean of about the last second, or since the first packet if that is less long ago, so it lags a
//! change. The daemon measures from one packet to another, so a light flow's rate is as exact as a heavy one's. What
//! has fallen silent soon has no rate, but as in the daemon it is new only after a far longer pause.
//!
//! A flow without a port stands for many, like a bucket of the daemon's flow table. It has no services and no bursts,
//! and is never reported as ended.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use neap_core::{
    Bursts, Ended, Flow, FlowId, FlowSent, NodeId, PathId, Priority, Rate, RuleId, Sender, Services, Time,
};
use neap_scenario::{DirIx, MILLISECOND, Nanos, NodeIx, Scenario, to_seconds};

use crate::counts::{CopyTally, Ramp};
use crate::peaks::Peaks;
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

/// The fields of a [`Flow`] that are not measured.
#[derive(Clone, Copy)]
pub struct FlowLabel {
    pub path: PathId,
    pub elastic: bool,
    pub priority: Priority,
    pub largest: u16,
    pub protected: bool,
    pub rule: RuleId,
    pub services: Option<Services>,
}

/// One of the flows under a key goes from the first rate to the second.
#[derive(Clone, Copy)]
pub struct Change {
    pub bps: [u64; 2],
    /// The size of its packets, if its bursts and pauses are to be followed.
    pub packet_bytes: Option<usize>,
}

type SenderKey = (NodeId, NodeId, Priority, bool);

#[derive(Clone)]
pub struct Gauges {
    /// For each node, by destination and flow.
    pub flows: GaugeTable<(NodeId, FlowId), FlowLabel>,
    /// For each direction, by ingress, destination, priority and whether the packets are repair.
    pub senders: GaugeTable<SenderKey, ()>,
    pub streams: Streams,
    /// By ingress and egress.
    pub copies: BTreeMap<(NodeId, NodeId), CopyTally>,
    /// For each node, whether it has a protected class.
    pub protects: Vec<bool>,
    /// And whether it has one of high priority.
    pub has_high_class: Vec<bool>,
}

impl Meters {
    pub fn new(scenario: &Scenario) -> Self {
        let (flows, senders) = (GaugeTable::new(scenario.nodes.len()), GaugeTable::new(scenario.dirs()));
        let [mut protects, mut has_high_class] = [(); 2].map(|()| vec![false; scenario.nodes.len()]);
        for flow in &scenario.flows {
            protects[flow.from] |= flow.protect;
            has_high_class[flow.from] |= flow.priority == neap_scenario::Priority::High;
        }
        Self(RwLock::new(Gauges {
            flows,
            senders,
            copies: BTreeMap::new(),
            protects,
            has_high_class,
            streams: Streams::default(),
        }))
    }

    pub fn fork(&self) -> Self {
        Self(RwLock::new(self.read().clone()))
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Gauges> {
        self.0.write().expect("no writer has panicked")
    }

    /// `clock` is the present, and the node's own time then.
    pub fn flows(&self, clock: (Nanos, Time), node: NodeIx) -> Vec<Flow> {
        self.read().flows.rates(clock.0, node).map(|(entry, rate)| flow(clock, entry, rate)).collect()
    }

    pub fn ended(&self, clock @ (now, _): (Nanos, Time), node: NodeIx) -> Vec<Ended> {
        let mut sums = BTreeMap::new();
        for entry @ (&(dest, _), (gauge, FlowLabel { path, .. })) in self.read().flows.followed(now, node) {
            let Some(rate) = gauge.rate(gauge.bits.since).filter(|_| gauge.is_silent(now, STOPPED_AFTER))
            else {
                continue;
            };
            let has_paused = gauge.peaks.as_ref().is_some_and(|peaks| peaks.sent(now).has_paused());
            let (at, paused) =
                (local_time(clock, gauge.bits.since), has_paused.then(|| flow(clock, entry, rate)));
            let sum = sums.entry((dest, *path, paused.map(|it| it.id)));
            let sum = sum.or_insert(Ended { dest, path: *path, flows: 0, rate: 0.0, at, paused });
            (sum.flows, sum.rate, sum.at) = (sum.flows + 1, sum.rate + rate, sum.at.max(at));
        }
        sums.into_values().collect()
    }

    /// The ticks in which a flow has sent, if those are followed.
    pub fn sent(&self, now: Nanos, node: NodeIx, key: (NodeId, FlowId)) -> Option<FlowSent> {
        Some(self.read().flows.places[node].get(&key)?.0.peaks.as_ref()?.sent(now))
    }

    pub fn senders(&self, clock: (Nanos, Time), dir: DirIx) -> Vec<Sender> {
        self.read().senders.rates(clock.0, dir).map(|(entry, rate)| sender(clock, entry, rate)).collect()
    }

    pub fn bursty_senders(&self, clock @ (now, _): (Nanos, Time), dir: DirIx) -> Vec<Sender> {
        let bursty = |entry @ (_, (gauge, ())): Entry<SenderKey, ()>| {
            Some(sender(clock, entry, gauge.bursts(now, gauge.rate(now).unwrap_or(0.0))?.highest))
        };
        self.read().senders.followed(now, dir).filter_map(bursty).collect()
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

    pub fn change(
        &mut self,
        now: Nanos,
        place: usize,
        key: Key,
        label: Label,
        Change { bps, packet_bytes }: Change,
    ) {
        while let Some((_, place, key)) = self.silent.pop_front_if(|first| first.0 + FORGOTTEN_AFTER <= now) {
            if self.places[place].get(&key).is_some_and(|entry| entry.0.is_silent(now, FORGOTTEN_AFTER)) {
                self.places[place].remove(&key);
            }
        }
        let entry = self.places[place].entry(key).or_insert_with(|| (Gauge::new(now), label));
        if entry.0.is_silent(now, STOPPED_AFTER) {
            entry.0 =
                Gauge { first_seen: entry.0.first_seen, peaks: entry.0.peaks.take(), ..Gauge::new(now) };
        }
        if let Some(bytes) = packet_bytes {
            entry.0.peaks.get_or_insert_with(|| Peaks::new(now, bytes).into());
        }
        entry.0.set_rate(now, entry.0.bps - bps[0] + bps[1]);
        entry.1 = label;
        if entry.0.bps == 0 {
            self.silent.push_back((now, place, key));
        }
    }

    fn rates(&self, now: Nanos, place: usize) -> impl Iterator<Item = (Entry<'_, Key, Label>, Rate)> {
        self.places[place].iter().filter_map(move |entry| Some((entry, entry.1.0.rate(now)?)))
    }

    /// The gauges whose bursts and pauses are followed, and that have not been forgotten.
    fn followed(&self, now: Nanos, place: usize) -> impl Iterator<Item = Entry<'_, Key, Label>> {
        let is_followed =
            move |gauge: &Gauge| gauge.peaks.is_some() && !gauge.is_silent(now, FORGOTTEN_AFTER);
        self.places[place].iter().filter(move |(_, (gauge, _))| is_followed(gauge))
    }
}

type Entry<'a, Key, Label> = (&'a Key, &'a (Gauge, Label));

/// An earlier time, by the clock that reads `local` at `now`.
fn local_time((now, local): (Nanos, Time), then: Nanos) -> Time {
    Time(local.0.saturating_sub(now.saturating_sub(then) / 1000))
}

fn flow(
    clock: (Nanos, Time),
    (&(dest, id), (gauge, label)): Entry<(NodeId, FlowId), FlowLabel>,
    rate: Rate,
) -> Flow {
    let FlowLabel { path, elastic, priority, largest, protected, rule, services } = *label;
    let (began, bursts) = (gauge.first_seen(clock), gauge.bursts(clock.0, rate).filter(|_| !elastic));
    Flow { dest, id, path, rate, began, elastic, priority, protected, rule, largest, bursts, services }
}

fn sender(clock: (Nanos, Time), (&key, (gauge, ())): Entry<SenderKey, ()>, rate: Rate) -> Sender {
    let (ingress, dest, priority, repair) = key;
    Sender { ingress, dest, priority, repair, rate, began: gauge.first_seen(clock) }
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
    peaks: Option<Box<Peaks>>,
}

impl Gauge {
    fn new(now: Nanos) -> Self {
        let bits = Ramp { since: now, ..Ramp::default() };
        Self { first_seen: now, began: now, bps: 0, bits, marks: [0.0; SLOTS as usize], peaks: None }
    }

    fn set_rate(&mut self, now: Nanos, bps: u64) {
        for slot in (self.bits.since / SLOT + 1..=now / SLOT).rev().take(SLOTS as usize) {
            self.marks[(slot % SLOTS) as usize] = self.bits.bits_at(slot * SLOT);
        }
        self.bits.set_rate(now, bps as f64);
        self.peaks.iter_mut().for_each(|peaks| peaks.set_rate(now, bps as f64 / 8.0));
        self.bps = bps;
    }

    /// By the clock that reads `local` at `now`.
    fn first_seen(&self, clock: (Nanos, Time)) -> Time {
        local_time(clock, self.first_seen)
    }

    fn bursts(&self, now: Nanos, rate: Rate) -> Option<Bursts> {
        self.peaks.as_ref()?.bursts(now, rate)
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
        let (mut table, change) = (GaugeTable::new(1), |bps| Change { bps, packet_bytes: None });
        (0..2).for_each(|_| table.change(0, 0, 'a', (), change([0, 4_000_000])));
        let rate = |table: &GaugeTable<_, _>, ms| {
            table.rates(ms * MILLISECOND + 1, 0).next().map(|found| found.1.round())
        };
        assert_eq!(rate(&table, 1000), Some(1e6));
        (0..2).for_each(|_| table.change(SECOND + 1, 0, 'a', (), change([4_000_000, 0])));
        assert_eq!([1250, 1300].map(|ms| rate(&table, ms)), [Some(666_667.0), None]);
        table.change(12 * SECOND, 0, 'b', (), change([0, 1]));
        assert_eq!(table.places[0].len(), 1);
    }
}
