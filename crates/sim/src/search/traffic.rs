//! Draws a network's traffic: light flows all over it, and perhaps a heavy load in one place.

use neap_scenario::file::{Arrivals, FlowEntry, FlowKind, ScenarioFile, TunnelEntry};
use neap_scenario::generate::Sessions;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::network::two_nodes;
use super::random::{pick, round, spread};
use crate::PACKET_BYTES;

/// A heavy steady load is this many flows at a time.
const CROWD: usize = 32;
const BULK_FLOWS: usize = 4;
const HEAVY_LOADS: [&str; 5] = ["overload", "overload", "bulk", "crowd of sessions", "ramp"];

/// Returns the flows, and a few words on them.
pub fn draw(file: &ScenarioFile, rng: &mut ChaCha8Rng) -> (Vec<FlowEntry>, String) {
    let living = rng.random_bool(0.4);
    let mut flows = light(file, rng);
    if living {
        flows = come_and_go(flows, file.duration_s, rng);
    }
    // A tunnel that is more than a plain queue shows that only under load.
    let mut ways: Vec<_> = file.tunnels.iter().filter_map(unkind_way).collect();
    if ways.is_empty() && rng.random_bool(0.3) {
        ways.extend(file.tunnels.choose(rng).map(|tunnel| Way::new(tunnel, false)));
    }
    let mut about = String::from(if living { "light sessions" } else { "light flows" });
    if !ways.is_empty() {
        let load = pick(rng, &HEAVY_LOADS);
        flows.extend(heavy(load, &ways, file.duration_s, rng));
        about = format!("{about}, {load}");
    }
    (flows, about)
}

/// A direction, and what cross traffic leaves of its queue.
struct Way<'a> {
    from: &'a str,
    to: &'a str,
    room_mbit: f64,
}

impl<'a> Way<'a> {
    fn new(tunnel: &'a TunnelEntry, back: bool) -> Self {
        let (from, to) = if back { (&tunnel.b, &tunnel.a) } else { (&tunnel.a, &tunnel.b) };
        let mean_mbit = tunnel.rate_mbit * (1.0 + tunnel.rate_swing.unwrap_or(1.0)) / 2.0;
        let most_mbit = tunnel.max_pps.map_or(f64::INFINITY, |pps| pps * (8 * PACKET_BYTES) as f64 / 1e6);
        Self { from, to, room_mbit: mean_mbit.min(most_mbit) - tunnel.cross_mbit.unwrap_or(0.0) }
    }
}

fn unkind_way(tunnel: &TunnelEntry) -> Option<Way<'_>> {
    let restless = tunnel.rate_swing.is_some() || tunnel.max_pps.is_some() || tunnel.cross_flows.is_some();
    let forth =
        restless || tunnel.policed.is_some() || tunnel.cross_mbit.is_some() || tunnel.uplink.is_some();
    (forth || tunnel.uplink_back.is_some()).then(|| Way::new(tunnel, !forth))
}

fn flow(from: &str, to: &str, rate_mbit: f64) -> FlowEntry {
    FlowEntry { from: from.into(), to: to.into(), rate_mbit: round(rate_mbit), ..FlowEntry::default() }
}

pub fn light(file: &ScenarioFile, rng: &mut ChaCha8Rng) -> Vec<FlowEntry> {
    let (count, sized, random) = (file.nodes.len(), pick(rng, &[0.0, 0.5]), pick(rng, &[0.0, 0.0, 0.5]));
    let light = |_| {
        let (from, to) = two_nodes(rng, count);
        FlowEntry {
            packet_bytes: rng.random_bool(sized).then(|| spread(rng, 60.0, 1_300.0) as u32),
            arrivals: rng.random_bool(random).then_some(Arrivals::Random),
            ..flow(&file.nodes[from].name, &file.nodes[to].name, spread(rng, 0.01, 0.5))
        }
    };
    (0..(3 * count).min(40)).map(light).collect()
}

/// Flows that take the ways in turn, and together want more than the queue that those share has room for.
fn heavy(load: &str, ways: &[Way], duration_s: f64, rng: &mut ChaCha8Rng) -> Vec<FlowEntry> {
    let crowd = |count: usize, each: f64| {
        ways.iter().cycle().take(count).map(move |way| flow(way.from, way.to, each * way.room_mbit))
    };
    let steady = crowd(CROWD, rng.random_range(1.05..2.0) / CROWD as f64);
    match load {
        "bulk" => {
            crowd(BULK_FLOWS, 1.0).map(|flow| FlowEntry { kind: Some(FlowKind::Bulk), ..flow }).collect()
        }
        "crowd of sessions" => come_and_go(steady.collect(), duration_s, rng),
        "ramp" => {
            let ramp_s = spread(rng, 5.0, duration_s);
            steady
                .map(|flow| FlowEntry { start_s: Some(round(rng.random_range(0.0..ramp_s))), ..flow })
                .collect()
        }
        _ => {
            let arrivals = rng.random_bool(0.2).then_some(Arrivals::Random);
            steady.map(|flow| FlowEntry { arrivals, ..flow }).collect()
        }
    }
}

fn come_and_go(flows: Vec<FlowEntry>, duration_s: f64, rng: &mut ChaCha8Rng) -> Vec<FlowEntry> {
    let sessions = Sessions { seed: rng.random(), duration_s, mean_s: spread(rng, 4.0, 90.0) };
    sessions.of(&flows).expect("they are few")
}
