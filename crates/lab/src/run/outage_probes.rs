//! Decides which flows get extra probes, so that outages are resolved to 50 ms where the network can afford it.
//!
//! Around each event, every flow is probed as fast as a fixed budget allows. A flow whose path crosses the
//! fault is probed faster from its moment on, and so is any flow for as long as it is dark. Measuring must not
//! overload what is measured, so such a flow gets only its share of a budget, and what it can pay for by making
//! its regular probes smaller. Nor may it overload the machines, where lost probes would bring more probes and more
//! loss: see [`Budget`].
//!
//! An outage counts from its event to the first probe that arrives after the last one that was lost. So it seems longer
//! by up to the gap between them, which the report gives. A relapse within a gap is left to [`super::unrouted`].
//!
//! Only the first part knows the paths and the losses, so it publishes the [`Hits`]. Times count from time 0.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_judge::terms::drops_most;
use neap_scenario::{Action, FlowIx, MILLISECOND, Nanos, Network, SECOND, Scenario};
use serde::{Deserialize, Serialize};

use super::paths::Nodes;
use super::probing::{self, Probes, Probing, slowest_bps};

/// Senders look at each flow every 10 ms, so this keeps gaps within 50 ms.
const FAST_GAP: Nanos = 40 * MILLISECOND;
/// The flows that an event will hit are picked this long before it, so that every part has heard of them in time.
const LEAD: Nanos = 300 * MILLISECOND;
/// It lasts this long after an event or the news of a loss. That news takes under 3 s to reach the recorder.
const LINGER: Nanos = 4 * SECOND;
/// A loss later than this after an event is no reason to probe: it may come of overload, which probes feed.
const PATIENCE: Nanos = 30 * SECOND;
/// Probes a second for the flows that no fault is known to hit.
const BUDGET_PPS: f64 = 25_000.0;
/// For the machines' sake, those that it hits get at most this many, or half as many as all flows' regular
/// probes if that is more.
const FAST_PPS: f64 = 50_000.0;
/// The extra probes a second that a core can spare if it has one daemon. Among many, nearly every packet wakes a
/// daemon whose caches are cold, so this is divided by their number.
const CORE_PPS: f64 = 6_400.0;
/// Sparing the machines never leaves a flow that was hit or has lost a probe with a longer gap than this. Far from
/// any event the judge takes three losses in a row for darkness, and would otherwise miss spells of many seconds.
const LONGEST_BOUNDED_GAP: Nanos = SECOND;

/// How many extra probes a run may send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Budget {
    /// What the cores can spare, and none for flows whose ends are dead
    Bounded,
    /// What the tunnels can carry. On a crowded machine a fault then doubles or trebles the packets
    Heavy,
}

/// Flows that a fault has hit, or is about to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hits {
    /// Each flow, and when it needs fast probes.
    flows: BTreeMap<FlowIx, Range<Nanos>>,
    /// How many get fast probes in all.
    fast_flows: u64,
}

/// What the senders read.
pub struct OutageProbes {
    pub budget: Budget,
    events: Vec<Nanos>,
    fast_from: Vec<AtomicU64>,
    fast_until: Vec<AtomicU64>,
    fast_flows: AtomicU64,
    /// By flow: the extra probes a second that its regular ones can pay for.
    paid_pps: Vec<f64>,
    /// How many run together at the most.
    most_flows: f64,
    budget_pps: f64,
    fast_pps: f64,
    /// What the cores can spare for the flows that are hit. All others together get half as much.
    spare_pps: f64,
    alert_until: AtomicU64,
    alert_gap: Nanos,
}

impl OutageProbes {
    /// `cores` counts those of all parts.
    pub fn new(scenario: &Scenario, probing: &Probing, budget: Budget, cores: usize) -> Self {
        let spare_pps = match budget {
            Budget::Bounded => {
                CORE_PPS * cores as f64 / (scenario.nodes.len() as f64 / cores as f64).max(1.0)
            }
            Budget::Heavy => f64::INFINITY,
        };
        let flows = || (0..scenario.flows.len()).map(|flow| probing[flow]);
        let extra_bytes = flows().map(|probes| probes.least_bytes).max().unwrap_or(1);
        // Even all together, the probes within the budget fill only a quarter of the slowest tunnel.
        let budget_pps = BUDGET_PPS.min(slowest_bps(scenario) / 8.0 / f64::from(extra_bytes) / 4.0);
        let paid_pps = |probes: Probes| {
            f64::from(probes.bytes - probes.least_bytes) / f64::from(probes.extra_cost()) * probes.pps()
        };
        let most_flows = probing::peak(scenario, |_| 1.0).sum;
        Self {
            paid_pps: flows().map(paid_pps).collect(),
            most_flows,
            budget_pps,
            fast_pps: FAST_PPS.max(probing.peak_pps(scenario) / 2.0),
            budget,
            spare_pps,
            events: scenario.events.iter().map(|event| event.at).collect(),
            fast_flows: AtomicU64::new(1),
            fast_from: scenario.flows.iter().map(|_| AtomicU64::new(0)).collect(),
            fast_until: scenario.flows.iter().map(|_| AtomicU64::new(0)).collect(),
            alert_until: AtomicU64::new(0),
            alert_gap: ((most_flows / budget_pps.min(spare_pps / 2.0) * 1e9) as Nanos).max(FAST_GAP),
        }
    }

    /// The probes a second that an event brings about in a share of the flows, leaving aside those that it hits.
    pub fn alert_pps(&self, share: f64) -> f64 {
        if self.events.is_empty() { 0.0 } else { share * self.most_flows * 1e9 / self.alert_gap as f64 }
    }

    /// Must be called often, to start probing for the events that are about to happen.
    pub fn update(&self, now: Nanos, news: &[Hits]) {
        if let Some(last) = self.events[..self.events.partition_point(|&at| at <= now + LEAD)].last() {
            self.alert_until.store(last + LINGER, Relaxed);
        }
        for hits in news {
            self.fast_flows.store(hits.fast_flows.max(1), Relaxed);
            for (&flow, during) in &hits.flows {
                self.fast_from[flow].store(during.start, Relaxed);
                self.fast_until[flow].store(during.end, Relaxed);
            }
        }
    }

    fn fast_gap(&self, flow: FlowIx, fast_flows: u64) -> Nanos {
        let share = |pps: f64| pps / fast_flows as f64;
        let pps = (self.paid_pps[flow] + share(self.budget_pps)).min(share(self.fast_pps));
        let spared = LONGEST_BOUNDED_GAP.min((1e9 / share(self.spare_pps)) as Nanos);
        FAST_GAP.max((1e9 / pps) as Nanos).max(spared)
    }

    /// The longest gap that any of these flows will have between its probes.
    pub fn longest_gap(&self, hits: &Hits) -> Nanos {
        hits.flows.keys().map(|&flow| self.fast_gap(flow, hits.fast_flows)).max().unwrap_or(0)
    }

    /// The longest that the flow should now go without a probe, if it needs extra ones.
    pub fn wanted_gap(&self, flow: FlowIx, time: Nanos) -> Option<Nanos> {
        if time < self.fast_until[flow].load(Relaxed) && time >= self.fast_from[flow].load(Relaxed) {
            Some(self.fast_gap(flow, self.fast_flows.load(Relaxed)))
        } else {
            (time < self.alert_until.load(Relaxed)).then_some(self.alert_gap)
        }
    }
}

/// The collector's side, which knows each flow's path.
pub struct HitTracker<'a> {
    scenario: &'a Scenario,
    /// No tunnel of the run takes more.
    largest_packet: usize,
    last_paths: Vec<Nodes>,
    fast: Vec<Range<Nanos>>,
    unpublished: BTreeMap<FlowIx, Range<Nanos>>,
    events_seen: usize,
    /// The network after those events.
    network: Network<'a>,
    /// By flow: since when one of its ends is not running, so that it has no outage to time. With the heavy budget
    /// such flows are probed like the rest, and this is `None`.
    ended_since: Option<Vec<Nanos>>,
}

impl<'a> HitTracker<'a> {
    pub fn new(scenario: &'a Scenario, probing: &Probing, budget: Budget) -> Self {
        Self {
            scenario,
            network: Network::new(scenario),
            ended_since: (budget == Budget::Bounded).then(|| vec![Nanos::MAX; scenario.flows.len()]),
            largest_packet: probing.largest() + probing::MOST_HEADERS,
            last_paths: vec![Nodes::new(); scenario.flows.len()],
            fast: vec![0..0; scenario.flows.len()],
            unpublished: BTreeMap::new(),
            events_seen: 0,
        }
    }

    pub fn delivered(&mut self, flow: FlowIx, path: Nodes) {
        self.last_paths[flow] = path;
    }

    pub fn lost(&mut self, flow: FlowIx, now: Nanos) {
        if self.scenario.events[..self.events_seen].last().is_some_and(|event| now < event.at + PATIENCE) {
            self.hit(flow, now, now..now + LINGER);
        }
    }

    fn hit(&mut self, flow: FlowIx, now: Nanos, during: Range<Nanos>) {
        if self.ended_since.as_ref().is_some_and(|since| since[flow] <= during.start) {
            return;
        }
        let fast = &mut self.fast[flow];
        let start = if now < fast.end { fast.start.min(during.start) } else { during.start };
        *fast = start..fast.end.max(during.end);
        self.unpublished.insert(flow, fast.clone());
    }

    /// What is new since the last call.
    pub fn news(&mut self, now: Nanos) -> Option<Hits> {
        self.look_ahead(now);
        (!self.unpublished.is_empty()).then(|| {
            let fast_flows = self.fast.iter().filter(|fast| now < fast.end).count() as u64;
            Hits { flows: std::mem::take(&mut self.unpublished), fast_flows }
        })
    }

    fn look_ahead(&mut self, now: Nanos) {
        let waiting = &self.scenario.events[self.events_seen..];
        let soon = &waiting[..waiting.partition_point(|event| event.at <= now + LEAD)];
        let Some(last) = soon.last() else { return };
        self.events_seen += soon.len();

        let mut failing_nodes = vec![false; self.scenario.nodes.len()];
        let mut failing_tunnels = vec![false; self.scenario.tunnels.len()];
        for event in soon {
            self.network.apply(&event.action);
            match event.action {
                Action::Cut { dir, .. } => failing_tunnels[dir / 2] = true,
                Action::Set { tunnel, params } => {
                    failing_tunnels[tunnel] |= params.iter().any(|p| drops_most(p, self.largest_packet))
                }
                Action::Kill { node } | Action::Stop { node } | Action::Pause { node } => {
                    failing_nodes[node] = true
                }
                Action::Mend { .. }
                | Action::Start { .. }
                | Action::Resume { .. }
                | Action::Throttle { .. } => {}
            }
        }
        let scenario = self.scenario;
        let fails = |dir| failing_nodes[scenario.ends(dir).1] || failing_tunnels[dir / 2];
        for flow in 0..self.last_paths.len() {
            let is_back = self.follow_ends(flow, last.at);
            if now < scenario.flows[flow].stop
                && (is_back || scenario.dirs_along(&self.last_paths[flow]).any(fails))
            {
                // Any sooner, the probes would crowd a path that still works, and its losses would pass for darkness.
                self.hit(flow, now, soon[0].at..last.at + LINGER);
            }
        }
    }

    /// Notes whether both ends of the flow run after the events up to `at`. Returns true if that is new.
    fn follow_ends(&mut self, flow: FlowIx, at: Nanos) -> bool {
        let Some(ended_since) = &mut self.ended_since else { return false };
        let (about, since) = (&self.scenario.flows[flow], &mut ended_since[flow]);
        if [about.from, about.to].into_iter().all(|node| self.network.is_running(node)) {
            return std::mem::replace(since, Nanos::MAX) != Nanos::MAX;
        }
        *since = at.min(*since);
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flow_is_probed_fast_from_its_fault_and_while_it_is_dark() {
        let scenario = Scenario::from_json(
            r#"{"name": "t", "seed": 1, "duration_s": 100,
                "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
                "tunnels": [{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 0.01},
                            {"a": "a", "b": "c", "delay_ms": 1, "rate_mbit": 0.01}],
                "flows": [{"from": "a", "to": "b", "rate_mbit": 0.1}, {"from": "a", "to": "c", "rate_mbit": 0.001}],
                "events": [{"at_s": 10, "do": "cut", "a": "b", "b": "a"}]}"#,
        )
        .unwrap();
        let probing = Probing::new(&scenario, Some(200));
        let (probes, mut tracker) = (
            OutageProbes::new(&scenario, &probing, Budget::Bounded, 2),
            HitTracker::new(&scenario, &probing, Budget::Bounded),
        );
        let update = |tracker: &mut HitTracker, now| probes.update(now, tracker.news(now).as_slice());
        for flow in 0..2 {
            tracker.delivered(flow, Nodes::from_slice(&[0, flow + 1].map(Into::into)));
        }
        update(&mut tracker, 9 * SECOND);
        assert_eq!(probes.wanted_gap(0, 9 * SECOND), None);

        update(&mut tracker, 10 * SECOND - LEAD);
        assert!(probes.wanted_gap(0, 10 * SECOND - 1).unwrap() > FAST_GAP);
        assert_eq!(probes.wanted_gap(0, 10 * SECOND), Some(FAST_GAP));
        assert!(probes.wanted_gap(1, 10 * SECOND).unwrap() > FAST_GAP);

        tracker.lost(0, 13 * SECOND);
        update(&mut tracker, 13 * SECOND);
        assert_eq!(probes.wanted_gap(0, 16 * SECOND), Some(FAST_GAP));
        assert_eq!(probes.wanted_gap(1, 16 * SECOND), None);
    }

    #[test]
    fn probing_a_herd_adds_under_half_a_tunnel_to_its_load() {
        let flows = vec![r#"{"from": "a", "to": "b", "rate_mbit": 0.01}"#; 3000].join(",");
        let scenario = Scenario::from_json(&format!(
            r#"{{"name": "t", "seed": 1, "duration_s": 100, "nodes": [{{"name": "a"}}, {{"name": "b"}}],
                "tunnels": [{{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 10}}], "flows": [{flows}]}}"#
        ))
        .unwrap();
        let probing = Probing::new(&scenario, Some(1200));
        let gap = OutageProbes::new(&scenario, &probing, Budget::Heavy, 2).fast_gap(0, 3000);
        let extra_bps = 3000.0 * f64::from(probing[0].extra_cost()) * 8e9 / gap as f64;
        assert!(gap < 120 * MILLISECOND && extra_bps < 30e6 + 5e6, "{gap} ns, {extra_bps} bit/s");
    }

    /// A thousand nodes. Forty flows go from each to the next, at two probes a second, and node 0 is dead for a while.
    fn crowd() -> (Scenario, Probing) {
        let list = |count, each: fn(usize) -> String| (0..count).map(each).collect::<Vec<_>>().join(",");
        let nodes = list(1000, |n| format!(r#"{{"name": "n{n}"}}"#));
        let tunnels = list(1000, |n| {
            format!(r#"{{"a": "n{n}", "b": "n{}", "delay_ms": 1, "rate_mbit": 10000}}"#, (n + 1) % 1000)
        });
        let flows = list(40_000, |n| {
            format!(r#"{{"from": "n{}", "to": "n{}", "rate_mbit": 0.0192}}"#, n % 1000, (n + 1) % 1000)
        });
        let scenario = Scenario::from_json(&format!(
            r#"{{"name": "t", "seed": 1, "duration_s": 100, "nodes": [{nodes}], "tunnels": [{tunnels}], "flows": [{flows}],
                "events": [{{"at_s": 10, "do": "kill", "node": "n0"}}, {{"at_s": 30, "do": "start", "node": "n0"}}]}}"#
        ))
        .unwrap();
        let probing = Probing::new(&scenario, Some(1200));
        (scenario, probing)
    }

    #[test]
    fn on_crowded_cores_more_loss_brings_no_more_probes_until_the_gaps_reach_a_second() {
        let (scenario, probing) = crowd();
        let gaps_ms = |budget| {
            let probes = OutageProbes::new(&scenario, &probing, budget, 32);
            [100, 1000, 5000, 20_000, 100_000].map(|flows| probes.fast_gap(0, flows) / MILLISECOND)
        };
        assert_eq!(gaps_ms(Budget::Bounded), [40, 152, 762, 1000, 2000]);
        assert_eq!(gaps_ms(Budget::Heavy), [40, 40, 100, 400, 2000]);
    }

    #[test]
    fn a_flow_is_not_probed_while_an_end_is_dead_but_from_the_moment_of_its_return() {
        let (scenario, probing) = crowd();
        for (budget, while_dead) in [(Budget::Bounded, None), (Budget::Heavy, Some(FAST_GAP))] {
            let probes = OutageProbes::new(&scenario, &probing, budget, 1000);
            let mut tracker = HitTracker::new(&scenario, &probing, budget);
            let mut gap_at = |seconds, lost: bool| {
                let now = seconds * SECOND;
                lost.then(|| tracker.lost(0, now));
                probes.update(now, tracker.news(now).as_slice());
                probes.wanted_gap(0, now)
            };
            gap_at(10, false);
            assert_eq!(gap_at(28, true), while_dead);
            assert_eq!(gap_at(30, false), Some(FAST_GAP));
        }
    }
}
