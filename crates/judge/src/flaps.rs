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
            if route == same
                && at - before < HOLD
                && timeline.steady_period(before) == timeline.steady_period(at)
            {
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

/// The changes that packets reveal during steady periods.
pub struct WireChanges {
    sightings: Vec<Vec<Sighting>>,
    changes: Vec<WireChange>,
}

impl WireChanges {
    pub fn new(scenario: &Scenario) -> Self {
        Self { sightings: vec![Vec::new(); scenario.flows.len()], changes: Vec::new() }
    }

    pub fn add(&mut self, timeline: &Timeline, packet: &Packet) {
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
            let (earliest, latest) = (before.sent, last_seen.max(before.last_seen));
            let period = timeline.steady_period(earliest);
            if period.is_some() && period == timeline.steady_period(latest) {
                let route = (now.node, timeline.scenario.flows[flow].to as u32);
                let second_sent = (before.last_seen <= sent).then_some(sent);
                self.changes.push(WireChange { route, latest, earliest, flow, second_sent });
            }
        }
    }

    /// How many of the changes from `since` on are certainly distinct, and the certain flaps.
    pub fn moves_and_flaps(mut self, timeline: &Timeline, since: Nanos) -> (u64, Tally) {
        self.changes.sort_unstable();
        let (mut moves, mut flaps) = (0, Tally::default());
        let mut last: Option<WireChange> = None;
        for change in self.changes {
            if let Some(last) = last.filter(|last| last.route == change.route) {
                if !change.is_certainly_after(&last) {
                    continue;
                }
                let gap = change.latest - last.earliest;
                if gap < HOLD
                    && timeline.steady_period(last.earliest) == timeline.steady_period(change.latest)
                {
                    count(&mut flaps, timeline.scenario, change.route, change.latest, gap);
                }
            }
            moves += u64::from(change.earliest >= since);
            last = Some(change);
        }
        (moves, flaps)
    }
}
