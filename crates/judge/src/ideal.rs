//! The best that the empty network could do for each flow at any moment: the least delay and the least loss.

use std::collections::VecDeque;
use std::ops::Range;

use neap_scenario::{Flow, FlowIx, Nanos, Network, Params};

use crate::distances::{Distances, INFINITE};
use crate::timeline::Timeline;

/// Distances are 32 bits, to keep 5,000 trees small. This unit allows paths of up to seven minutes.
const DELAY_UNIT: Nanos = 100;
/// Loss adds up along a path as the negative logarithm of what passes.
const LOSS_UNIT: f64 = 1e-8;
/// Observations come only roughly in order, so the answers for the latest few phases are kept.
const PHASES_KEPT: usize = 64;

#[derive(Clone, Copy)]
pub struct Best {
    delay_units: u32,
    pub loss: f32,
}

impl Best {
    pub fn delay(self) -> Nanos {
        Nanos::from(self.delay_units) * DELAY_UNIT
    }
}

pub struct Ideal<'a> {
    packet_bytes: usize,
    delays: Distances<'a>,
    losses: Distances<'a>,
    /// The latest first.
    phases: VecDeque<(Range<Nanos>, Vec<Best>)>,
}

impl<'a> Ideal<'a> {
    pub fn new(timeline: &Timeline<'a>, packet_bytes: usize) -> Self {
        let (delays, losses) = (Distances::new(timeline.scenario), Distances::new(timeline.scenario));
        Self { packet_bytes, delays, losses, phases: VecDeque::new() }
    }

    /// `None` if the flow's ends are not alive and connected.
    pub fn best(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos) -> Option<Best> {
        let kept = self.phases.iter().position(|phase| phase.0.contains(&at)).unwrap_or_else(|| {
            let phase = timeline.phase(at);
            let from = phase.checked_sub(1).map_or(0, |last| timeline.instants[last]);
            let until = timeline.instants.get(phase).copied().unwrap_or(Nanos::MAX);
            let answers = self.solve(&Network::at(timeline.scenario, at));
            self.phases.truncate(PHASES_KEPT - 1);
            self.phases.push_front((from..until, answers));
            0
        });
        Some(self.phases[kept].1[flow]).filter(|best| best.delay_units != INFINITE)
    }

    fn solve(&mut self, network: &Network) -> Vec<Best> {
        let scenario = network.scenario();
        let weights = |weigh: &dyn Fn(&Params) -> f64| {
            let weight = |dir| (weigh(network.params(dir)).round() as u32).max(1);
            (0..scenario.dirs())
                .map(|dir| if network.works(dir / 2) { weight(dir) } else { INFINITE })
                .collect()
        };
        let delays = weights(&|params| params.empty_delay(self.packet_bytes) as f64 / DELAY_UNIT as f64);
        self.delays.update(delays, scenario.flows.iter().map(|flow| flow.to));

        // Nearly always a path without loss exists, and no search is needed.
        let clean = network.components_over(|tunnel| network.params(2 * tunnel).loss == 0.0);
        let must_lose = |flow: &Flow| {
            clean[flow.from] != clean[flow.to] && self.delays.between(flow.from, flow.to) != INFINITE
        };
        if scenario.flows.iter().any(must_lose) {
            let losses = weights(&|params| -(1.0 - params.loss).ln() / LOSS_UNIT);
            self.losses.update(losses, scenario.flows.iter().filter(|f| must_lose(f)).map(|flow| flow.to));
        }
        let best = |flow: &Flow| {
            let units = if must_lose(flow) { self.losses.between(flow.from, flow.to) } else { 0 };
            let loss = if units == 0 { 0.0 } else { -(-f64::from(units) * LOSS_UNIT).exp_m1() as f32 };
            Best { delay_units: self.delays.between(flow.from, flow.to), loss }
        };
        scenario.flows.iter().map(best).collect()
    }
}
