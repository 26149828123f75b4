//! Locality: which flows are over twice as slow as a path that they could have taken.
//!
//! Flows' mean delays and tunnels' mean loads are taken over the last minute, or since the last event if that
//! is later, and compared with the network as it ends.

use std::collections::HashSet;

use neap_scenario::{DirIx, FlowIx, FlowKind, MILLISECOND, Nanos, Network, NodeIx, Scenario, to_seconds};
use rayon::prelude::*;

use crate::ideal::Best;
use crate::tally::{Tally, flow_name};
use crate::timeline::Timeline;
use crate::{Mode, Sample, Setup, TunnelSample};

const ROOM_BELOW_LOAD: f64 = 0.8;
const ROOM_BELOW_LOSS: f64 = 0.01;
/// A flow that lost this many samples and delivered none is slower than any path. Fewer may be chance.
const NOTHING_OF: u32 = 3;

#[derive(Clone, Copy, Default)]
struct Seen {
    weight: f64,
    weighted_delay_ns: f64,
    undelivered: u32,
    /// What it delivered, if it is a bulk flow.
    bulk_bits: f64,
    /// The best path's delay, each direction counted as it is.
    best: Nanos,
}

pub struct Locality<'a> {
    since: Nanos,
    network: Network<'a>,
    asymmetric: bool,
    packet_bytes: usize,
    /// Smaller gaps are below measurement.
    resolution: Nanos,
    flows: Vec<Seen>,
    offered_bits: Vec<f64>,
    /// What is drained at the end: a node, or one of its tunnels.
    drained: HashSet<(NodeIx, Option<DirIx>)>,
}

#[derive(Default)]
pub struct SlowFlows {
    pub beside_room: Tally,
    pub beside_any: u64,
    /// How many flows were judged.
    pub judged: usize,
}

impl<'a> Locality<'a> {
    pub fn new(timeline: &Timeline<'a>, setup: &Setup) -> Self {
        let scenario = timeline.scenario;
        let network = Network::at(scenario, scenario.duration);
        Self {
            since: timeline.last_minute().start.max(timeline.instants.last().copied().unwrap_or(0)),
            asymmetric: (0..scenario.dirs())
                .any(|dir| network.params(dir).delay != network.params(dir ^ 1).delay),
            network,
            packet_bytes: setup.packet_bytes,
            resolution: if setup.mode == Mode::Sim { MILLISECOND / 5 } else { MILLISECOND },
            flows: vec![Seen::default(); scenario.flows.len()],
            offered_bits: vec![0.0; scenario.dirs()],
            drained: HashSet::new(),
        }
    }

    /// A tunnel's own delay is the mean of its two directions, since round trips reveal no more.
    fn own_delay(&self, dir: DirIx) -> Nanos {
        let one_way = |dir| self.network.params(dir).empty_delay(self.packet_bytes);
        one_way(dir).midpoint(one_way(dir ^ 1))
    }

    pub fn add_sample(&mut self, sample: &Sample, best: Best, path: &[DirIx]) {
        if sample.at < self.since {
            return;
        }
        self.flows[sample.flow].best = best.delay();
        let Some(delay) = sample.delay else { return self.flows[sample.flow].undelivered += 1 };
        let skew =
            |&dir: &DirIx| self.network.params(dir ^ 1).delay as f64 - self.network.params(dir).delay as f64;
        let correction = if self.asymmetric { path.iter().map(skew).sum::<f64>() / 2.0 } else { 0.0 };
        let (seen, weight) = (&mut self.flows[sample.flow], sample.span.max(1) as f64);
        seen.weight += weight;
        seen.weighted_delay_ns += weight * (delay as f64 + correction);
    }

    pub fn add_bulk(&mut self, flow: FlowIx, at: Nanos, bits: f64) {
        self.flows[flow].bulk_bits += if at >= self.since { bits } else { 0.0 };
    }

    pub fn set_drained(&mut self, node: NodeIx, dir: Option<DirIx>, drained: bool) {
        _ = if drained { self.drained.insert((node, dir)) } else { self.drained.remove(&(node, dir)) };
    }

    /// Whether an operator has asked that traffic from `source` keep off `dir`.
    fn is_drained(&self, source: NodeIx, dir: DirIx) -> bool {
        let (near, far) = self.network.scenario().ends(dir);
        let drained = |node, dir| self.drained.contains(&(node, dir));
        drained(near, Some(dir)) || drained(far, Some(dir ^ 1)) || (near != source && drained(near, None))
    }

    pub fn add_tunnel(&mut self, sample: &TunnelSample) {
        let span = sample.span.max(1);
        let inside = (sample.at + span).saturating_sub(self.since.max(sample.at));
        self.offered_bits[sample.dir] += sample.offered_bits * inside as f64 / span as f64;
    }

    /// `None` if nothing arrived.
    fn delay(&self, flow: FlowIx) -> Option<Nanos> {
        let seen = &self.flows[flow];
        (seen.weight > 0.0).then(|| (seen.weighted_delay_ns / seen.weight) as Nanos)
    }

    fn over_2x(&self, flow: FlowIx, other: Nanos) -> bool {
        self.delay(flow).is_none_or(|delay| delay > (2 * other).max(other + self.resolution))
    }

    /// The delay of the fastest path with room for a flow that is now on `path`.
    fn fastest_with_room(&self, scenario: &Scenario, flow: FlowIx, path: &[DirIx]) -> Option<Nanos> {
        let (seen, flow) = (&self.flows[flow], &scenario.flows[flow]);
        let window_s = to_seconds(scenario.duration - self.since);
        // A bulk flow with room would rise to its ceiling.
        let unsent_bps = match flow.kind {
            FlowKind::Bulk => (flow.rate_bps - seen.bulk_bits / window_s).max(0.0),
            FlowKind::Steady => 0.0,
        };
        let paths = self.network.paths_to(flow.to, |dir| {
            let params = self.network.params(dir);
            let bps = self.offered_bits[dir] / window_s
                + if path.contains(&dir) { unsent_bps } else { flow.rate_bps };
            let room = bps < ROOM_BELOW_LOAD * params.rate_bps && params.loss < ROOM_BELOW_LOSS;
            (room && !self.is_drained(flow.from, dir)).then(|| self.own_delay(dir))
        });
        paths[flow.from].map(|(delay, _)| delay)
    }

    pub fn finish<'p>(&self, path_of: impl Fn(FlowIx) -> &'p [DirIx] + Sync) -> SlowFlows {
        let scenario = self.network.scenario();
        let observed = |seen: &Seen| seen.weight > 0.0 || seen.undelivered >= NOTHING_OF;
        let mut suspects: Vec<_> =
            (0..self.flows.len()).filter(|&flow| observed(&self.flows[flow])).collect();
        let judged = suspects.len();
        if self.asymmetric {
            suspects.sort_by_key(|&flow| scenario.flows[flow].to);
            let by_dest = suspects.par_chunk_by(|&x, &y| scenario.flows[x].to == scenario.flows[y].to);
            let slow = by_dest.flat_map_iter(|flows| {
                let paths =
                    self.network.paths_to(scenario.flows[flows[0]].to, |dir| Some(self.own_delay(dir)));
                flows.iter().copied().filter(move |&flow| {
                    paths[scenario.flows[flow].from].is_some_and(|(best, _)| self.over_2x(flow, best))
                })
            });
            suspects = slow.collect();
        } else {
            suspects.retain(|&flow| self.over_2x(flow, self.flows[flow].best));
        }

        let with_room = |&flow: &FlowIx| {
            let other = self.fastest_with_room(scenario, flow, path_of(flow))?;
            self.over_2x(flow, other).then_some((flow, other))
        };
        let mut slow = SlowFlows { beside_any: suspects.len() as u64, judged, ..SlowFlows::default() };
        for (flow, other) in suspects.par_iter().filter_map(with_room).collect::<Vec<_>>() {
            slow.beside_room.add(scenario.duration, || {
                let millis = |delay| format!("{:.2} ms", delay as f64 / 1e6);
                let fate =
                    self.delay(flow).map_or("delivered nothing".into(), |it| format!("took {}", millis(it)));
                format!("{} {fate}, and a path with room takes {}", flow_name(scenario, flow), millis(other))
            });
        }
        slow
    }
}
