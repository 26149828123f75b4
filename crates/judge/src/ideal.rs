//! The best that the empty network could do for each flow at any moment, within its rule: the least delay and the least loss.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use neap_scenario::{DirIx, FlowIx, Nanos, Network, PacketKind, Rule, SECOND, Scenario};

use crate::distances::{DELAY_UNIT, Distances, INFINITE};
use crate::terms::drops_most;
use crate::timeline::Timeline;

/// Loss adds up along a path as the negative logarithm of what passes.
const LOSS_UNIT: f64 = 1e-8;
/// Observations come only roughly in order, so a phase's answers are kept for this long after its end.
const KEPT: Nanos = 5 * SECOND;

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
    kinds: Vec<SameKind<'a>>,
    /// Every possible tunnel counts as open.
    is_over_possible: bool,
    /// The latest first.
    phases: VecDeque<(Range<Nanos>, Vec<Best>)>,
}

/// The flows that have one kind of packet and one rule, and so the same best paths.
struct SameKind<'a> {
    kind: PacketKind,
    rule: &'a Rule,
    flows: Vec<FlowIx>,
    delays: Distances<'a>,
    losses: Distances<'a>,
}

impl<'a> Ideal<'a> {
    pub fn new(timeline: &Timeline<'a>) -> Self {
        Self::with_kinds(timeline.scenario, |flow| timeline.kind(flow))
    }

    pub fn over_possible(timeline: &Timeline<'a>) -> Self {
        Self { is_over_possible: true, ..Self::new(timeline) }
    }

    /// Forgets the answers from this time on, at which a tunnel was opened or closed.
    pub fn forget_from(&mut self, at: Nanos) {
        self.phases.iter_mut().for_each(|phase| phase.0.end = phase.0.end.min(at));
    }

    pub fn with_kinds(scenario: &'a Scenario, kind: impl Fn(FlowIx) -> PacketKind) -> Self {
        // Ports make no difference unless one is ever blocked.
        let blocked =
            BTreeSet::from_iter(scenario.params_ever().filter_map(|(_, params)| params.blocked_port));
        let kind =
            |flow| PacketKind { port: kind(flow).port.filter(|it| blocked.contains(it)), ..kind(flow) };
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        let has_rules = scenario.has_rules();
        for (index, flow) in scenario.flows.iter().enumerate() {
            by_kind.entry((kind(index), if has_rules { flow.rule } else { 0 })).or_default().push(index);
        }
        let same_kind = |((kind, rule), flows): ((_, usize), _)| SameKind {
            kind,
            rule: &scenario.rules[rule],
            flows,
            delays: Distances::new(scenario),
            losses: Distances::new(scenario),
        };
        Self {
            kinds: by_kind.into_iter().map(same_kind).collect(),
            is_over_possible: false,
            phases: VecDeque::new(),
        }
    }

    /// `None` if the flow's ends are not alive and connected.
    pub fn best(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos) -> Option<Best> {
        let kept = self.phases.iter().position(|phase| phase.0.contains(&at)).unwrap_or_else(|| {
            let is_open = |tunnel| self.is_over_possible || timeline.is_open(tunnel, at);
            let network = Network::at(timeline.scenario, at).with_open(is_open);
            let mut answers = vec![Best { delay_units: INFINITE, loss: 0.0 }; timeline.scenario.flows.len()];
            self.kinds.iter_mut().for_each(|kind| kind.solve(&network, &mut answers));
            self.phases.retain(|phase| phase.0.end > at.saturating_sub(KEPT));
            self.phases.push_front((timeline.unchanged_around(at), answers));
            0
        });
        Some(self.phases[kept].1[flow]).filter(|best| best.delay_units != INFINITE)
    }
}

impl SameKind<'_> {
    fn solve(&mut self, network: &Network, answers: &mut [Best]) {
        let (scenario, kind, rule) = (network.scenario(), self.kind, self.rule);
        let flows = || self.flows.iter().map(|&index| (index, &scenario.flows[index]));
        let weights = |weigh: &dyn Fn(DirIx) -> f64| {
            let usable = |dir| {
                network.works(dir / 2) && rule.allows(scenario, dir) && !drops_most(network.params(dir), kind)
            };
            let weight = |dir| if usable(dir) { (weigh(dir).round() as u32).max(1) } else { INFINITE };
            (0..scenario.dirs()).map(weight).collect()
        };
        let delay = |dir| network.params(dir).empty_delay(kind.bytes) + rule.price(scenario, dir);
        let has_prices = scenario.tunnels.iter().any(|tunnel| tunnel.is_metered);
        self.delays.update(weights(&|dir| delay(dir) as f64 / DELAY_UNIT as f64), flows().map(|f| f.1.to));

        // Nearly always a path without loss exists, and no search is needed.
        let loss = |dir| network.params(dir).loss;
        let clean = network.components_over(|tunnel| {
            loss(2 * tunnel) + loss(2 * tunnel + 1) == 0.0 && rule.allows(scenario, 2 * tunnel)
        });
        let mut must_lose = Vec::new();
        for (index, flow) in flows() {
            let path = has_prices.then(|| self.delays.path(flow.from, flow.to)).into_iter().flatten();
            let price: Nanos = path.map(|dir| rule.price(scenario, dir)).sum();
            answers[index].delay_units =
                self.delays.between(flow.from, flow.to).saturating_sub((price / DELAY_UNIT) as u32);
            if answers[index].delay_units != INFINITE && clean[flow.from] != clean[flow.to] {
                must_lose.push((index, flow));
            }
        }
        if !must_lose.is_empty() {
            let losses = weights(&|dir| -(1.0 - loss(dir)).ln() / LOSS_UNIT);
            self.losses.update(losses, must_lose.iter().map(|(_, flow)| flow.to));
        }
        for (index, flow) in must_lose {
            let units = self.losses.between(flow.from, flow.to);
            answers[index].loss = -(-f64::from(units) * LOSS_UNIT).exp_m1() as f32;
        }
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
    /// From seed 5 on, a third of its nodes are never transit.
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
        file.nodes.iter_mut().step_by(3).for_each(|node| node.transit = Some(seed < 5));
        file.resolve().unwrap()
    }

    #[test]
    fn repaired_trees_and_histories_agree_with_a_fresh_search() {
        let (mut cut_off, mut lossy) = (0, 0);
        for seed in 0..10 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let scenario = stormy(seed, &mut rng);
            let timeline = Timeline::new(&scenario, 0, crate::Delays::OneWay);
            let mut ideal = Ideal::new(&timeline);
            let jumps: Vec<_> = (0..100).map(|_| rng.random_range(0..70 * SECOND)).collect();
            for &at in timeline.instants.iter().chain(&jumps) {
                let network = Network::at(&scenario, at);
                for (index, flow) in scenario.flows.iter().enumerate() {
                    let (found, fresh) =
                        (ideal.best(&timeline, index, at), network.fastest_to(flow.to, 0)[flow.from]);
                    assert_eq!(found.is_some(), fresh.is_some(), "seed {seed} at {at}");
                    assert_eq!(timeline.connected(index, at), fresh.is_some());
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
        assert!(cut_off > 2000 && lossy > 2000);
    }
}
