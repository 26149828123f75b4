//! Finds time 0: the moment at which every node first has a route to every node that it can reach.
//!
//! That each node had all its routes at some time proves little, since a struggling network loses routes as
//! fast as it finds them. So all must have them in one unbroken sweep, and probes must then get through.
//! Each part looks at its own nodes, and the first decides for all.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use neap_scenario::{Flow, FlowIx, MILLISECOND, Nanos, Network, NodeIx, SECOND, Scenario};
use rayon::prelude::*;

use super::daemon::Daemon;
use super::fleet::Fleet;
use super::lab::Lab;
use super::packet::{Marker, SMALLEST_PROBE, TRIAL_FLOW};
use super::probing;
use super::traffic::{self, Receivers};
use crate::trial::Progress;

const PATIENCE: Nanos = 180 * SECOND;
const RETRY: Nanos = 50 * MILLISECOND;
const TRIAL_FLOWS: usize = 1000;

/// Says whether the network converged in time.
pub fn wait(lab: &Lab, daemon: &dyn Daemon, fleet: &mut Fleet) -> Result<bool> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let nodes = scenario.nodes.len();
    let network = Network::new(scenario);
    let components = network.components();
    let joined = |a, b| network.joins(&components, [a, b]);
    let connected = |&flow: &FlowIx| joined(scenario.flows[flow].from, scenario.flows[flow].to);
    let stride = scenario.flows.len().div_ceil(TRIAL_FLOWS).max(1);
    let trial_flows = (0..scenario.flows.len()).step_by(stride).filter(connected);
    let trial_flows: Vec<_> = trial_flows
        .filter_map(|flow| {
            Some((flow, trial_end(scenario, flow).filter(|&end| joined(scenario.flows[flow].from, end))?))
        })
        .collect();
    let mut receivers = Receivers::new(lab, lab.division.nodes.iter().copied())?;
    let lacks = |node: NodeIx| {
        let wanted = (0..nodes).filter(|&other| other != node && joined(node, other)).count();
        let why = match daemon.reachable(lab, node) {
            Ok(reached) => (reached < wanted).then(|| format!("reaches {reached} of {wanted} nodes"))?,
            Err(error) => format!("does not answer: {error:#}"),
        };
        Some(format!("{} {why}", scenario.nodes[node].name))
    };

    let started = clock.now();
    let mut progress = Progress::start();
    let mut sweep = lab.division.nodes.clone();
    loop {
        if let Some(crash) = fleet.crashes().first() {
            bail!("{crash}");
        }
        let lags = |place: usize| Some((place, lacks(*sweep.get(place)?)?));
        // An answer takes milliseconds on a full machine, so asking a thousand daemons in turn would take seconds.
        let laggard = lags(0).or_else(|| (1..sweep.len()).into_par_iter().find_map_any(lags));
        // Each sweep starts at the node that ended the last, so waiting costs the daemons almost nothing.
        sweep.rotate_left(laggard.as_ref().map_or(0, |laggard| laggard.0));
        let (obstacle, in_time) = lab.coordinator.decide(&laggard, |laggards| {
            Ok((laggards.into_iter().flatten().next(), clock.now() < started + PATIENCE))
        })?;
        let obstacle = match obstacle {
            _ if !in_time => return Ok(false),
            Some((_, why)) => why,
            None if trial(lab, &trial_flows, &mut receivers)? => return Ok(true),
            None => "all have routes, but probes are lost".into(),
        };
        progress.show(|| format!("waiting for routes: {obstacle}"));
        clock.sleep_until(clock.now() + RETRY);
    }
}

/// Where a flow's probe goes. One to a leaf would make the sender fetch that leaf's list of tunnels while the network is
/// idle, and so hide any trouble in fetching it under load. It goes to a gateway of the leaf instead.
fn trial_end(scenario: &Scenario, flow: FlowIx) -> Option<NodeIx> {
    let Flow { from, to, .. } = scenario.flows[flow];
    let mut ends = [to].into_iter().chain(scenario.nodes[to].links.iter().map(|link| link.0));
    ends.find(|&node| scenario.nodes[node].transit).filter(|&end| end != from)
}

/// Sends one probe for each flow. All but 1% must arrive, leaving aside those that the scenario itself loses.
fn trial(lab: &Lab, flows: &[(FlowIx, NodeIx)], receivers: &mut Receivers) -> Result<bool> {
    let clock = &lab.clock;
    lab.trials_lost_by_chance.store(0, Relaxed);
    let began = lab.coordinator.decide(&(), |_| Ok(clock.now()))?;
    // Slowly enough for all of them to cross the slowest tunnel.
    let gap =
        ((SMALLEST_PROBE as f64 * 4.0 * 8e9 / probing::slowest_bps(&lab.scenario)) as Nanos).max(50_000);
    let mut scratch = Vec::new();
    let here =
        |&(_, &(flow, _)): &(_, &(FlowIx, NodeIx))| lab.division.is_here(lab.scenario.flows[flow].from);
    for (index, &(flow, to)) in flows.iter().enumerate().filter(here) {
        clock.sleep_until(began + index as Nanos * gap);
        let (sent, bytes) = (clock.now().max(began), SMALLEST_PROBE as u16);
        traffic::send(
            lab,
            flow,
            to,
            Marker { flow: TRIAL_FLOW, sent, path: 0, detour: false, copy: false, bytes, regular: false },
            &mut scratch,
        );
    }
    lab.coordinator.barrier()?;

    let network = Network::new(&lab.scenario);
    let longest = (0..lab.scenario.dirs()).map(|dir| network.params(dir).empty_delay(SMALLEST_PROBE)).max();
    let deadline = clock.now() + SECOND + 4 * longest.unwrap_or(0);
    let mut arrived = 0;
    loop {
        receivers.drain(|marker, _, _| arrived += usize::from(marker.sent >= began));
        let accounted = arrived + lab.trials_lost_by_chance.load(Relaxed);
        let verdict = lab.coordinator.decide(&accounted, |counts| {
            let passed = counts.iter().sum::<usize>() >= flows.len() - flows.len() / 100;
            Ok((passed || clock.now() >= deadline).then_some(passed))
        })?;
        if let Some(passed) = verdict {
            return Ok(passed);
        }
        clock.sleep_until(clock.now() + 2 * MILLISECOND);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn nothing_is_sent_to_a_leaf_before_time_0() {
        let tunnels =
            [["a", "b"], ["b", "leaf"]].map(|[a, b]| json!({"a": a, "b": b, "delay_ms": 1, "rate_mbit": 10}));
        let flows = [["a", "leaf"], ["leaf", "a"], ["b", "leaf"]]
            .map(|[from, to]| json!({"from": from, "to": to, "rate_mbit": 1}));
        let nodes = json!([{"name": "a"}, {"name": "b"}, {"name": "leaf", "transit": false}]);
        let file = json!({"name": "test", "seed": 1, "duration_s": 1, "nodes": nodes, "tunnels": tunnels, "flows": flows});
        let scenario = Scenario::from_json(&file.to_string()).unwrap();
        assert_eq!([0, 1, 2].map(|flow| trial_end(&scenario, flow)), [Some(1), Some(0), None]);
    }
}
