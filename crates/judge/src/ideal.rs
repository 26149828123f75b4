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

#[cfg(test)]
mod tests {
    use neap_scenario::file::{EventEntry, Verb};
    use neap_scenario::generate::Provider;
    use neap_scenario::{SECOND, Scenario};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Sparse, so that churn partitions it, with many equal delays, and with loss that comes and goes.
    fn stormy(seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
        let (sites, tunnels, flows) = (Some(6), Some(40), Some(60));
        let provider = Provider {
            seed,
            duration_s: 70.0,
            nodes: 24,
            sites,
            tunnels,
            flows,
            load: 0.5,
            faults: 0,
            churn: 6.0,
        };
        let mut file = provider.generate().unwrap();
        for tunnel in &mut file.tunnels {
            (tunnel.delay_ms, tunnel.jitter_ms) = (f64::from(rng.random_range(0..3)), None);
            let (a, b) = (Some(tunnel.a.clone()), Some(tunnel.b.clone()));
            let (at_s, loss) =
                (rng.random_range(0.0..60.0), Some([0.0, 0.05, 0.3, 1.0][rng.random_range(0..4)]));
            file.events.push(EventEntry { at_s, verb: Verb::Set, a, b, loss, ..EventEntry::default() });
        }
        file.resolve().unwrap()
    }

    #[test]
    fn repaired_trees_and_histories_agree_with_a_fresh_search() {
        let (mut cut_off, mut lossy) = (0, 0);
        for seed in 0..5 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let scenario = stormy(seed, &mut rng);
            let timeline = Timeline::new(&scenario);
            let mut ideal = Ideal::new(&timeline, 0);
            let jumps: Vec<_> = (0..100).map(|_| rng.random_range(0..70 * SECOND)).collect();
            for &at in timeline.instants.iter().chain(&jumps) {
                let network = Network::at(&scenario, at);
                for (index, flow) in scenario.flows.iter().enumerate() {
                    let (found, fresh) =
                        (ideal.best(&timeline, index, at), network.fastest_to(flow.to, 0)[flow.from]);
                    assert_eq!(found.is_some(), fresh.is_some(), "seed {seed} at {at}");
                    assert_eq!(timeline.connected(flow.from, flow.to, at), fresh.is_some());
                    let (Some(found), Some((delay, _))) = (found, fresh) else {
                        cut_off += 1;
                        continue;
                    };
                    assert!(found.delay().abs_diff(delay) <= 24 * DELAY_UNIT, "seed {seed} at {at}");
                    let nats = |dir| Some((-(1.0 - network.params(dir).loss).ln() * 1e12) as u64);
                    let least =
                        1.0 - (network.paths_to(flow.to, nats)[flow.from].unwrap().0 as f64 / -1e12).exp();
                    assert!((f64::from(found.loss) - least).abs() < 1e-6, "seed {seed} at {at}");
                    lossy += u32::from(least > 0.0);
                }
            }
        }
        assert!(cut_off > 1000 && lossy > 1000);
    }
}
