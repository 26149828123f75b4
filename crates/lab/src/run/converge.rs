//! Finds time 0: the moment at which every node first has a route to every node that it can reach.
//!
//! That each node had all its routes at some time proves little, since a struggling network loses routes as
//! fast as it finds them. So all must have them in one unbroken sweep, and probes must then get through.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use neap_scenario::{FlowIx, MILLISECOND, Nanos, Network, SECOND};

use super::Lab;
use super::daemon::Daemon;
use super::fleet::Fleet;
use super::packet::{Marker, SMALLEST_PROBE, TRIAL_FLOW};
use super::traffic::{self, Receivers};
use crate::trial::Progress;

const PATIENCE: Nanos = 180 * SECOND;
const RETRY: Nanos = 50 * MILLISECOND;
const TRIAL_FLOWS: usize = 1000;

/// Says whether the network converged in time.
pub fn wait(lab: &Lab, daemon: &dyn Daemon, fleet: &mut Fleet) -> Result<bool> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let nodes = scenario.nodes.len();
    let component = Network::new(scenario).components();
    let mut sizes = vec![0; nodes];
    component.iter().for_each(|&label| sizes[label as usize] += 1);
    let connected =
        |&flow: &FlowIx| component[scenario.flows[flow].from] == component[scenario.flows[flow].to];
    let stride = scenario.flows.len().div_ceil(TRIAL_FLOWS).max(1);
    let trial_flows: Vec<FlowIx> = (0..scenario.flows.len()).step_by(stride).filter(connected).collect();
    let mut receivers = Receivers::new(lab, 0..nodes)?;

    let started = clock.now();
    let mut progress = Progress::start();
    // Each sweep starts at the node that ended the last, so waiting costs the daemons almost nothing.
    let mut first = 0;
    while clock.now() < started + PATIENCE {
        if let Some(crash) = fleet.crashes().first() {
            bail!("{crash}");
        }
        let laggard = (first..nodes).chain(0..first).find_map(|node| {
            let wanted = sizes[component[node] as usize] - 1;
            match daemon.reachable(lab, node) {
                Ok(reached) => {
                    (reached < wanted).then(|| (node, format!("reaches {reached} of {wanted} nodes")))
                }
                Err(error) => Some((node, format!("does not answer: {error:#}"))),
            }
        });
        let obstacle = match laggard {
            Some((node, why)) => {
                first = node;
                format!("{} {why}", scenario.nodes[node].name)
            }
            None if trial(lab, &trial_flows, &mut receivers) => return Ok(true),
            None => "all have routes, but probes are lost".into(),
        };
        progress.show(|| format!("waiting for routes: {obstacle}"));
        clock.sleep_until(clock.now() + RETRY);
    }
    Ok(false)
}

/// Sends one probe for each flow. All but 1% must arrive, leaving aside those lost to a tunnel's own `loss`.
fn trial(lab: &Lab, flows: &[FlowIx], receivers: &mut Receivers) -> bool {
    let clock = &lab.clock;
    let began = clock.now();
    lab.trials_lost_by_chance.store(0, Relaxed);
    // Slowly enough for all of them to cross the slowest tunnel.
    let gap =
        ((SMALLEST_PROBE as f64 * 4.0 * 8e9 / traffic::slowest_bps(&lab.scenario)) as Nanos).max(50_000);
    let mut scratch = Vec::new();
    for (index, &flow) in flows.iter().enumerate() {
        clock.sleep_until(began + index as Nanos * gap);
        let marker = Marker { flow: TRIAL_FLOW, sent: clock.now(), path: 0, bytes: SMALLEST_PROBE as u16 };
        traffic::send(lab, flow, marker, &mut scratch);
    }

    let network = Network::new(&lab.scenario);
    let longest = (0..lab.scenario.dirs()).map(|dir| network.params(dir).empty_delay(SMALLEST_PROBE)).max();
    let deadline = clock.now() + SECOND + 4 * longest.unwrap_or(0);
    let mut arrived = 0;
    while clock.now() < deadline {
        receivers.drain(|marker, _| arrived += usize::from(marker.sent >= began));
        if arrived + lab.trials_lost_by_chance.load(Relaxed) >= flows.len() - flows.len() / 100 {
            return true;
        }
        clock.sleep_until(clock.now() + 2 * MILLISECOND);
    }
    false
}
