//! Decides which flows get extra probes, so that outages are resolved to 50 ms.
//!
//! Around each event, every flow is probed as fast as a fixed budget allows. A flow whose path crosses the
//! fault is probed at the full rate from just before it, and so is any flow for as long as it is dark.
//! Times count from time 0.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_scenario::{Action, FlowIx, MILLISECOND, Nanos, NodeIx, SECOND, Scenario};

use super::packet::SMALLEST_PROBE;
use super::paths::Paths;
use super::traffic::slowest_bps;

/// Senders look at each flow every 10 ms, so this keeps gaps under 50 ms.
const FAST_GAP: Nanos = 35 * MILLISECOND;
/// Probing starts this long before an event.
const LEAD: Nanos = 300 * MILLISECOND;
/// It lasts this long after an event or the news of a loss. That news takes under 3 s to reach the recorder.
const LINGER: Nanos = 4 * SECOND;
/// A loss later than this after an event is no reason to probe: it may come of overload, which probes feed.
const PATIENCE: Nanos = 30 * SECOND;
/// Probes a second for the flows that no fault is known to hit.
const BUDGET_PPS: f64 = 25_000.0;

/// What the senders read.
pub struct Watch {
    fast_until: Vec<AtomicU64>,
    alert_until: AtomicU64,
    alert_gap: Nanos,
}

impl Watch {
    pub fn new(scenario: &Scenario) -> Self {
        // Even all together, the probes within the budget fill only a quarter of the slowest tunnel.
        let budget_pps = BUDGET_PPS.min(slowest_bps(scenario) / 8.0 / SMALLEST_PROBE as f64 / 4.0);
        Self {
            fast_until: scenario.flows.iter().map(|_| AtomicU64::new(0)).collect(),
            alert_until: AtomicU64::new(0),
            alert_gap: ((scenario.flows.len() as f64 / budget_pps * 1e9) as Nanos).max(FAST_GAP),
        }
    }

    /// The probes a second that an event brings about, leaving aside the flows that it hits.
    pub fn alert_pps(&self) -> f64 {
        self.fast_until.len() as f64 * 1e9 / self.alert_gap as f64
    }

    /// The longest that the flow should now go without a probe, if it is being watched.
    pub fn wanted_gap(&self, flow: FlowIx, time: Nanos) -> Option<Nanos> {
        if time < self.fast_until[flow].load(Relaxed) {
            Some(FAST_GAP)
        } else {
            (time < self.alert_until.load(Relaxed)).then_some(self.alert_gap)
        }
    }
}

/// The recorder's side, which knows each flow's path.
pub struct Watcher<'a> {
    scenario: &'a Scenario,
    watch: &'a Watch,
    last_paths: Vec<u32>,
    events_seen: usize,
}

impl<'a> Watcher<'a> {
    pub fn new(scenario: &'a Scenario, watch: &'a Watch) -> Self {
        let last_paths = scenario.flows.iter().map(|flow| flow.from as u32).collect();
        Self { scenario, watch, last_paths, events_seen: 0 }
    }

    pub fn delivered(&mut self, flow: FlowIx, path: u32) {
        self.last_paths[flow] = path;
    }

    pub fn lost(&self, flow: FlowIx, now: Nanos) {
        if self.scenario.events[..self.events_seen].last().is_some_and(|event| now < event.at + PATIENCE) {
            self.watch.fast_until[flow].fetch_max(now + LINGER, Relaxed);
        }
    }

    /// Starts probing for the events that are about to happen.
    pub fn look_ahead(&mut self, now: Nanos, paths: &Paths) {
        let waiting = &self.scenario.events[self.events_seen..];
        let soon = &waiting[..waiting.partition_point(|event| event.at <= now + LEAD)];
        let Some(last) = soon.last() else { return };
        self.events_seen += soon.len();
        self.watch.alert_until.store(last.at + LINGER, Relaxed);

        let mut failing_nodes = vec![false; self.scenario.nodes.len()];
        let mut failing_tunnels = vec![false; self.scenario.tunnels.len()];
        for event in soon {
            match event.action {
                Action::Cut { dir, .. } => failing_tunnels[dir / 2] = true,
                Action::Set { tunnel, params } => {
                    failing_tunnels[tunnel] |= params.iter().any(|p| p.loss >= 1.0)
                }
                Action::Kill { node } | Action::Stop { node } | Action::Pause { node } => {
                    failing_nodes[node] = true
                }
                Action::Mend { .. } | Action::Start { .. } | Action::Resume { .. } => {}
            }
        }
        let fails = |(to, from): (NodeIx, NodeIx)| {
            failing_nodes[to] || self.scenario.dir(from, to).is_some_and(|dir| failing_tunnels[dir / 2])
        };
        for (flow, &path) in self.last_paths.iter().enumerate() {
            if paths.backwards(path).zip(paths.backwards(path).skip(1)).any(fails) {
                self.watch.fast_until[flow].fetch_max(last.at + LINGER, Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::paths::Known;
    use super::*;

    #[test]
    fn a_flow_is_probed_fast_before_its_fault_and_while_it_is_dark() {
        let scenario = Scenario::from_json(
            r#"{"name": "t", "seed": 1, "duration_s": 100,
                "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
                "tunnels": [{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 0.01},
                            {"a": "a", "b": "c", "delay_ms": 1, "rate_mbit": 0.01}],
                "flows": [{"from": "a", "to": "b", "rate_mbit": 0.001}, {"from": "a", "to": "c", "rate_mbit": 0.001}],
                "events": [{"at_s": 10, "do": "cut", "a": "b", "b": "a"}]}"#,
        )
        .unwrap();
        let (watch, paths) = (Watch::new(&scenario), Paths::new(3));
        let mut watcher = Watcher::new(&scenario, &watch);
        for flow in 0..2 {
            watcher.delivered(flow, paths.extend(&mut Known::default(), 0, flow + 1));
        }
        watcher.look_ahead(9 * SECOND, &paths);
        assert_eq!(watch.wanted_gap(0, 9 * SECOND), None);

        watcher.look_ahead(10 * SECOND - LEAD, &paths);
        assert_eq!(watch.wanted_gap(0, 10 * SECOND), Some(FAST_GAP));
        assert!(watch.wanted_gap(1, 10 * SECOND).unwrap() > FAST_GAP);

        watcher.lost(0, 13 * SECOND);
        assert_eq!(watch.wanted_gap(0, 16 * SECOND), Some(FAST_GAP));
        assert_eq!(watch.wanted_gap(1, 16 * SECOND), None);
    }
}
