//! Draws the family `hosts`: networks that never hold still, on hosts that are short of time.
//!
//! Half the seeds have no faults at all, so that no event excuses what the routers do.

use neap_scenario::file::{BusyEntry, FlowEntry, HostEntry, ScenarioFile, TunnelEntry};
use neap_scenario::generate::on_one_host;
use neap_scenario::{Flow, FlowKind, Network, Scenario};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::random::{pick, round, spread};
use super::{network, schedule, traffic};
use crate::PACKET_BYTES;
use crate::host::steady_load;

/// Hosts are slow to simulate, and a large network shows nothing more of them.
const MOST_NODES: usize = 20;
/// No tunnel is faster, so that one forwarding thread of ordinary speed can fill any.
const MOST_MBIT: f64 = 100.0;
/// On shorter tunnels the hosts' waits alone would make every path twice as slow as the best.
const LEAST_DELAY_MS: f64 = 3.0;
/// With a longer mean, some bursts would last long enough to be a cut, and the judge would know of no event.
const LONGEST_BURST_MS: f64 = 40.0;
/// Spells of trouble begin within this time.
const TROUBLE_S: f64 = 40.0;
const QUIET_S: f64 = 90.0;

pub fn draw(rng: &mut ChaCha8Rng) -> ScenarioFile {
    let small = std::iter::repeat_with(|| network::draw(rng)).find(|file| file.nodes.len() <= MOST_NODES);
    let mut file = small.expect("the draws never end");
    for tunnel in &mut file.tunnels {
        let shrunk = (MOST_MBIT / tunnel.rate_mbit).min(1.0);
        tunnel.rate_mbit *= shrunk;
        tunnel.cross_mbit = tunnel.cross_mbit.map(|mbit| round(mbit * shrunk));
        tunnel.delay_ms += LEAST_DELAY_MS;
        tunnel.delay_back_ms = tunnel.delay_back_ms.map(|ms| ms + LEAST_DELAY_MS);
    }
    let is_staged = rng.random_bool(0.15);
    let lines = if is_staged { stage(&mut file.tunnels, rng) } else { lines(&mut file.tunnels, rng) };

    if is_staged {
        file.events = schedule::shortage(&file, TROUBLE_S, rng);
    } else if rng.random() {
        file.events = schedule::draw(&file, rng);
    }
    file.duration_s = file.events.iter().fold(TROUBLE_S, |last, event| event.at_s.ceil().max(last)) + QUIET_S;
    let flows = if is_staged {
        file.flows = traffic::light(&file, rng);
        fill_stage(&mut file, rng.random_range(0.5..0.9));
        "steady flows".into()
    } else {
        let (flows, about) = traffic::draw(&file, rng);
        file.flows = flows;
        about
    };
    let hosts = hosts(&mut file, rng);
    ScenarioFile { about: format!("{}{lines}, {flows}{hosts}", file.about), ..file }
}

/// Makes one tunnel restless, or none, and perhaps has all loss come in bursts. Returns a few words on it.
fn lines(tunnels: &mut [TunnelEntry], rng: &mut ChaCha8Rng) -> String {
    let mut about = String::new();
    if rng.random_bool(0.25) {
        let (burst_ms, chosen) = (spread(rng, 5.0, LONGEST_BURST_MS), rng.random_range(0..tunnels.len()));
        tunnels[chosen].loss.get_or_insert(spread(rng, 0.001, 0.03));
        tunnels.iter_mut().for_each(|tunnel| tunnel.loss_burst_ms = tunnel.loss.map(|_| burst_ms));
        about += ", loss in bursts";
    }
    // The tunnels of an uplink would all have to change alike.
    let mut plain: Vec<_> =
        tunnels.iter_mut().filter(|it| it.uplink.is_none() && it.uplink_back.is_none()).collect();
    if plain.is_empty() {
        return about;
    }
    let tunnel = plain.swap_remove(rng.random_range(0..plain.len()));
    about
        + match rng.random_range(0..7) {
            0 | 1 => {
                let swing = spread(rng, 1.2, 5.0);
                (tunnel.rate_swing, tunnel.swing_ms) = (Some(swing), Some(spread(rng, 200.0, 10_000.0)));
                tunnel.rate_mbit = round(tunnel.rate_mbit / swing);
                tunnel.cross_mbit = tunnel.cross_mbit.map(|mbit| round(mbit / swing));
                ", a swinging rate"
            }
            2 => {
                tunnel.max_pps = Some(round(pps(tunnel.rate_mbit) * rng.random_range(0.2..0.9)));
                tunnel.cross_mbit = None;
                ", a limit of packets"
            }
            3 => {
                (tunnel.policed, tunnel.buffer_ms) = (Some(true), Some(spread(rng, 2_000.0, 60_000.0)));
                ", a large bucket"
            }
            4 => {
                tunnel.cross_flows = Some(rng.random_range(1..=4));
                ", another's upload"
            }
            _ => "",
        }
}

fn pps(mbit: f64) -> f64 {
    mbit * 1e6 / (8 * PACKET_BYTES) as f64
}

/// Has all tunnels share one stage, which is short of bits or of packets.
fn stage(tunnels: &mut [TunnelEntry], rng: &mut ChaCha8Rng) -> String {
    let (buffer_ms, of_packets) = (Some(spread(rng, 10.0, 300.0)), rng.random_bool(0.3));
    for tunnel in tunnels {
        (tunnel.uplink, tunnel.uplink_back) = (Some("stage".into()), Some("stage".into()));
        (tunnel.rate_mbit, tunnel.max_pps) =
            if of_packets { (10.0 * MOST_MBIT, Some(pps(MOST_MBIT))) } else { (MOST_MBIT, None) };
        (tunnel.buffer_ms, tunnel.policed, tunnel.cross_mbit) = (buffer_ms, None, None);
    }
    ", all on one stage".into()
}

/// Scales the flows so that on their fastest paths they take this `share` of the stage.
fn fill_stage(file: &mut ScenarioFile, share: f64) {
    file.flows.iter_mut().for_each(|flow| *flow = FlowEntry { packet_bytes: None, ..flow.clone() });
    let scenario = file.resolve().expect("a drawn scenario is valid");
    let used_bps: f64 =
        scenario.flows.iter().map(|flow| flow.rate_bps * (path(&scenario, flow).len() - 1) as f64).sum();
    for flow in &mut file.flows {
        flow.rate_mbit = round(flow.rate_mbit * share * MOST_MBIT * 1e6 / used_bps);
    }
}

/// The nodes on a flow's fastest path.
fn path(scenario: &Scenario, flow: &Flow) -> Vec<usize> {
    let next = Network::new(scenario).fastest_to(flow.to, 0);
    std::iter::successors(Some(flow.from), |&node| Some(scenario.ends(next[node]?.1).1)).collect()
}

/// Puts the nodes on hosts, or on none. Returns a few words on them.
fn hosts(file: &mut ScenarioFile, rng: &mut ChaCha8Rng) -> &'static str {
    match rng.random_range(0..4) {
        0 => "",
        1 => {
            let cores = rng.random_range(1..=2);
            let speed = round(load(file) / f64::from(cores) / rng.random_range(0.3..0.95));
            on_one_host(file, cores);
            file.hosts[0].speed = Some(speed.max(0.05));
            if rng.random() {
                trouble(&mut file.hosts[0], rng);
            }
            ", on one crowded host"
        }
        _ => {
            let share = pick(rng, &[0.2, 0.5, 1.0]);
            for node in &mut file.nodes {
                if rng.random_bool(share) {
                    let mut host =
                        HostEntry { name: node.name.clone(), cores: pick(rng, &[1, 2, 4]), ..<_>::default() };
                    trouble(&mut host, rng);
                    node.host = Some(host.name.clone());
                    file.hosts.push(host);
                }
            }
            ", on troubled hosts"
        }
    }
}

/// Has a host stall, or run other programs for a while.
fn trouble(host: &mut HostEntry, rng: &mut ChaCha8Rng) {
    if rng.random() {
        let stall_ms = spread(rng, 2.0, 200.0);
        // It stands still for a twentieth of the time at the most.
        (host.stall_ms, host.stall_every_s) = (Some(stall_ms), Some(spread(rng, stall_ms / 50.0, 120.0)));
    } else {
        let (start_s, loops) =
            (round(rng.random_range(0.0..TROUBLE_S / 2.0)), rng.random_range(1..=4 * host.cores));
        let stop_s = Some(round(start_s + spread(rng, 1.0, TROUBLE_S / 2.0)));
        host.busy.push(BusyEntry { loops, start_s: Some(start_s), stop_s });
    }
}

/// About how many ordinary cores the daemons need for the flows that run at the end, on their fastest paths.
fn load(file: &ScenarioFile) -> f64 {
    let scenario = file.resolve().expect("a drawn scenario is valid");
    let mut pps = vec![0.0; scenario.nodes.len()];
    let transfers = scenario.flows.iter().filter(|flow| flow.kind == FlowKind::Bulk).count() as f64;
    for flow in scenario.flows.iter().filter(|flow| flow.runs_at(scenario.duration - 1)) {
        // Each transfer's ceiling is the whole of the queue that they share.
        let bps =
            flow.rate_bps * flow.inflation() / if flow.kind == FlowKind::Bulk { transfers } else { 1.0 };
        let each = bps / (8 * flow.tunnel_bytes(PACKET_BYTES)) as f64;
        path(&scenario, flow).into_iter().for_each(|node| pps[node] += each);
    }
    scenario.nodes.iter().zip(pps).map(|(node, pps)| steady_load(node.links.len(), pps)).sum()
}
