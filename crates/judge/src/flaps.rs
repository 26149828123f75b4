//! Bounded flapping: changes of next hop that come too soon after the last, in the tables and on the wire.

use neap_scenario::{FlowIx, Nanos, NodeIx, SECOND, Scenario, to_seconds};

use crate::Packet;
use crate::tally::Tally;
use crate::timeline::Timeline;

const HOLD: Nanos = 60 * SECOND;

fn count(tally: &mut Tally, scenario: &Scenario, (node, dest): (u32, u32), at: Nanos, gap: Nanos) {
    tally.add(at, || {
        let [node, dest] = [node, dest].map(|node| &scenario.nodes[node as usize].name);
        format!("{node} changed its next hop for {dest} twice within {:.3} s", to_seconds(gap))
    });
}

/// The changes in the tables during steady periods.
#[derive(Default)]
pub struct TableChanges {
    changes: Vec<((u32, u32), Nanos)>,
}

impl TableChanges {
    pub fn add(&mut self, timeline: &Timeline, at: Nanos, node: NodeIx, dest: NodeIx) {
        if timeline.steady_period(at).is_some() {
            self.changes.push(((node as u32, dest as u32), at));
        }
    }

    pub fn flaps(mut self, timeline: &Timeline) -> Tally {
        self.changes.sort_unstable();
        let mut flaps = Tally::default();
        for &[(route, before), (same, at)] in self.changes.array_windows() {
            if route == same && at - before < HOLD && timeline.steady_throughout(before, at) {
                count(&mut flaps, timeline.scenario, route, at, at - before);
            }
        }
        flaps
    }
}

/// The latest packet of a flow that a node was seen to pass on. It did so between `sent` and `last_seen`.
#[derive(Clone, Copy)]
struct Sighting {
    node: u32,
    next: u32,
    sent: Nanos,
    last_seen: Nanos,
}

/// Two packets of one flow that a node sent different ways. It changed between `earliest` and `latest`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct WireChange {
    route: (u32, u32),
    latest: Nanos,
    earliest: Nanos,
    flow: FlowIx,
    /// When the second packet was sent, if the first had arrived by then and so cannot have been overtaken.
    second_sent: Option<Nanos>,
}

impl WireChange {
    /// Two flows can show one and the same change, and so can packets that overtake each other.
    fn is_certainly_after(&self, other: &Self) -> bool {
        let in_turn =
            self.second_sent.is_some() && other.second_sent.is_some_and(|sent| sent <= self.earliest);
        other.latest < self.earliest || (self.flow == other.flow && in_turn)
    }
}

/// The changes that packets reveal.
pub struct WireChanges {
    sightings: Vec<Vec<Sighting>>,
    changes: Vec<WireChange>,
}

impl WireChanges {
    pub fn new(scenario: &Scenario) -> Self {
        Self { sightings: vec![Vec::new(); scenario.flows.len()], changes: Vec::new() }
    }

    pub fn add(&mut self, scenario: &Scenario, packet: &Packet) {
        let &Packet { flow, sent, last_seen, .. } = packet;
        let sightings = &mut self.sightings[flow];
        for &[node, next] in packet.nodes.array_windows() {
            let now = Sighting { node: node as u32, next: next as u32, sent, last_seen };
            let Some(known) = sightings.iter_mut().find(|known| known.node == now.node) else {
                sightings.push(now);
                continue;
            };
            if known.sent >= sent {
                continue;
            }
            let before = std::mem::replace(known, now);
            if before.next == now.next {
                continue;
            }
            self.changes.push(WireChange {
                route: (now.node, scenario.flows[flow].to as u32),
                latest: last_seen.max(before.last_seen),
                earliest: before.sent,
                flow,
                second_sent: (before.last_seen <= sent).then_some(sent),
            });
        }
    }

    /// When each of the certainly distinct changes was first seen, and the certain flaps.
    pub fn finish(mut self, timeline: &Timeline) -> (Vec<Nanos>, Tally) {
        self.changes.sort_unstable();
        let seen = distinct(self.changes.iter().copied()).iter().map(|change| change.latest).collect();
        let steady = |from, until| timeline.steady_throughout(from, until);
        let in_steady = self.changes.into_iter().filter(|change| steady(change.earliest, change.latest));
        let mut flaps = Tally::default();
        for [first, second] in distinct(in_steady).array_windows() {
            let gap = second.latest.saturating_sub(first.earliest);
            if first.route == second.route && gap < HOLD && steady(first.earliest, second.latest) {
                count(&mut flaps, timeline.scenario, second.route, second.latest, gap);
            }
        }
        (seen, flaps)
    }
}

/// Keeps, of each route's changes in order of `latest`, those that are certainly not the last one again.
fn distinct(changes: impl Iterator<Item = WireChange>) -> Vec<WireChange> {
    let mut changes: Vec<_> = changes.collect();
    changes.dedup_by(|change, last| change.route == last.route && !change.is_certainly_after(last));
    changes
}
