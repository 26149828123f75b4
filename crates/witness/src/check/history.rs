//! All nodes' records gathered by flow, and what the faults imply: who could reach whom, and when all was steady.

use std::collections::BTreeMap;
use std::ops::Range;

use neap_judge::terms;

use crate::plan::{Fault, Plan};
use crate::record::{Event, Record};
use crate::time::{Micros, SECOND};

pub type Span = Range<Micros>;

/// The network is steady this long after a change of topology or load.
pub const SETTLING: Micros = (terms::SETTLING / 1000) as Micros;
/// What was sent this near the end of a record may have arrived, or been noted, too late for it.
pub const TAIL: Micros = SECOND;

pub struct Delivery {
    pub sent: Micros,
    pub at: Micros,
    pub node: usize,
    pub relays: u8,
}

#[derive(Default)]
pub struct FlowHistory {
    pub sent: Vec<Micros>,
    /// In order of arrival.
    pub got: Vec<Delivery>,
    /// For each round of probes, the node at each TTL that was answered.
    pub probes: BTreeMap<Micros, BTreeMap<u8, usize>>,
    /// The rounds that show a whole path, from the sender to the receiver.
    pub paths: Vec<(Micros, Vec<usize>)>,
}

/// A span in which no fault or record begins or ends.
pub struct Era {
    pub span: Span,
    /// Nodes with the same number are joined by tunnels that work both ways. `None` is down or unwatched.
    island: Vec<Option<usize>>,
    pub working: Vec<bool>,
}

impl Era {
    pub fn joins(&self, a: usize, b: usize) -> bool {
        self.island[a].is_some() && self.island[a] == self.island[b]
    }

    pub fn is_watched(&self, node: usize) -> bool {
        self.island[node].is_some()
    }

    pub fn steady(&self) -> Span {
        self.span.start + SETTLING..self.span.end
    }
}

pub struct History<'a> {
    pub plan: &'a Plan,
    pub faults: &'a [Fault],
    records: &'a [Record],
    pub watched: Vec<(usize, Span)>,
    pub flows: Vec<FlowHistory>,
    /// By sender and receiver: when each beacon left, and its delay with the clocks' difference in it.
    pub beacons: BTreeMap<[usize; 2], Vec<(Micros, Micros)>>,
    pub eras: Vec<Era>,
}

impl<'a> History<'a> {
    pub fn new(plan: &'a Plan, faults: &'a [Fault], records: &'a [Record]) -> Self {
        let mut flows: Vec<_> = plan.flows.iter().map(|_| FlowHistory::default()).collect();
        let (mut watched, mut beacons) = (vec![], BTreeMap::<_, Vec<_>>::new());
        let mut ordered: Vec<_> = records.iter().filter(|record| !record.events.is_empty()).collect();
        ordered.sort_by_key(|record| record.events[0].0);
        for &Record { node, ref events } in ordered {
            watched.push((node, events[0].0..events[events.len() - 1].0 - TAIL));
            for &(at, ref event) in events {
                match *event {
                    Event::Sent { flow } => flows[flow].sent.push(at),
                    Event::Got { flow, sent, relays } => {
                        flows[flow].got.push(Delivery { sent, at, node, relays })
                    }
                    Event::Hop { flow, sent, ttl, node } => {
                        flows[flow].probes.entry(sent).or_default().insert(ttl, node);
                    }
                    Event::Beacon { from, sent } => {
                        beacons.entry([from, node]).or_default().push((sent, at - sent))
                    }
                    _ => {}
                }
            }
        }
        for (flow, spec) in flows.iter_mut().zip(&plan.flows) {
            flow.sent.sort_unstable();
            for (&sent, hops) in &flow.probes {
                let path: Vec<_> = [spec.from].into_iter().chain(hops.values().copied()).collect();
                // Probes that straddle a change can suggest a step that is no tunnel.
                if hops.last_key_value() == Some((&(hops.len() as u8), &spec.to))
                    && path.windows(2).all(|step| plan.neighbours(step[0]).any(|node| node == step[1]))
                {
                    flow.paths.push((sent, path));
                }
            }
        }
        let eras = eras(plan, faults, &watched);
        Self { plan, faults, records, watched, flows, beacons, eras }
    }

    /// Each event, with the node that saw it and when.
    pub fn events(&self) -> impl Iterator<Item = (usize, Micros, &Event)> {
        self.records
            .iter()
            .flat_map(|record| record.events.iter().map(|(at, event)| (record.node, *at, event)))
    }

    pub fn era(&self, at: Micros) -> Option<&Era> {
        self.eras
            .get(self.eras.partition_point(|era| era.span.end <= at))
            .filter(|era| era.span.contains(&at))
    }

    pub fn is_steady(&self, at: Micros) -> bool {
        self.era(at).is_some_and(|era| era.steady().contains(&at))
    }

    pub fn was_down(&self, node: usize, span: Span) -> bool {
        let overlaps = |fault: &Fault| fault.during.start < span.end && span.start < fault.during.end;
        self.faults.iter().any(|fault| fault.down.contains(&node) && overlaps(fault))
    }

    /// Seconds from the start of the first record.
    pub fn when(&self, at: Micros) -> String {
        format!("at {:.1} s", seconds(at - self.watched.first().map_or(0, |(_, span)| span.start)))
    }

    pub fn flow_name(&self, flow: usize) -> String {
        let spec = self.plan.flows[flow];
        format!("flow {flow} ({}, {} bytes)", self.plan.names(&[spec.from, spec.to]), spec.bytes)
    }
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

fn eras(plan: &Plan, faults: &[Fault], watched: &[(usize, Span)]) -> Vec<Era> {
    let spans = faults.iter().map(|fault| &fault.during).chain(watched.iter().map(|(_, span)| span));
    let mut edges: Vec<_> = spans.flat_map(|span| [span.start, span.end]).collect();
    edges.sort_unstable();
    edges.dedup();
    let era = |span: Span| {
        let active = || faults.iter().filter(|fault| fault.during.contains(&span.start));
        let working: Vec<_> =
            plan.tunnels.iter().map(|t| !active().any(|fault| fault.cuts(t.ends))).collect();
        let mut island: Vec<_> = (0..plan.nodes.len()).collect();
        for (tunnel, _) in plan.tunnels.iter().zip(&working).filter(|(_, works)| **works) {
            let [old, new] = tunnel.ends.map(|end| island[end]);
            island.iter_mut().filter(|number| **number == old).for_each(|number| *number = new);
        }
        let seen = |node| watched.iter().any(|(n, during)| *n == node && during.contains(&span.start));
        let island = island.iter().enumerate().map(|(node, &number)| seen(node).then_some(number)).collect();
        Era { span, island, working }
    };
    edges.windows(2).map(|edge| era(edge[0]..edge[1])).collect()
}
