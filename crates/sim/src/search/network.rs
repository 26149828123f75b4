//! Draws a small network.

use std::collections::BTreeSet;

use neap_scenario::file::{NodeEntry, ScenarioFile, TunnelEntry};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::random::{pick, round, spread};

/// No path is longer than this at time 0. A repair needs a few crossings of the network, and no protocol could
/// fit those into ten seconds on sixty ocean tunnels in a row.
const LONGEST_PATH_MS: f64 = 1_000.0;

type Edges = BTreeSet<(usize, usize)>;

pub fn draw(rng: &mut ChaCha8Rng) -> ScenarioFile {
    let (shape, count, edges) = shape(rng);
    let drift_ppm = pick(rng, &[0.0, 20.0, 200.0]);
    let node = |index| NodeEntry {
        name: name(index),
        clock_drift_ppm: Some(round(drift_ppm * rng.random_range(-1.0..1.0))),
        ..NodeEntry::default()
    };
    let nodes = (0..count).map(node).collect();
    let mut tunnels = tunnels(rng, count, &edges);
    let about = format!("{shape} of {count} nodes{}", bottleneck(rng, &mut tunnels));
    ScenarioFile { about, nodes, tunnels, ..ScenarioFile::default() }
}

fn name(node: usize) -> String {
    format!("n{node}")
}

pub fn two_nodes(rng: &mut ChaCha8Rng, count: usize) -> (usize, usize) {
    let first = rng.random_range(0..count);
    (first, (first + rng.random_range(1..count)) % count)
}

fn shape(rng: &mut ChaCha8Rng) -> (&'static str, usize, Edges) {
    let shape = pick(rng, &["ring", "ring", "chain", "ladder", "mesh", "mesh", "mesh", "hubs"]);
    let count = spread(rng, 3.0, if matches!(shape, "ring" | "chain") { 62.0 } else { 30.0 }) as usize;
    let chain = (1..count).map(|node| (node - 1, node));
    let (mut edges, chords): (Vec<_>, _) = match shape {
        "ring" => (chain.chain([(0, count - 1)]).collect(), pick(rng, &[0, 0, 1, 3])),
        "chain" => (chain.collect(), pick(rng, &[0, 1, 2])),
        "ladder" => (chain.step_by(2).chain((2..count).map(|node| (node - 2, node))).collect(), 0),
        "mesh" => {
            let tree = (1..count).map(|node| (rng.random_range(0..node), node)).collect();
            (tree, rng.random_range(1..=2 * count))
        }
        _ => {
            let hubs = rng.random_range(1..=3);
            ((0..hubs).flat_map(|hub| (hub + 1..count).map(move |node| (hub, node))).collect(), count / 4)
        }
    };
    edges.extend((0..chords).map(|_| two_nodes(rng, count)));
    (shape, count, edges.into_iter().map(|(a, b)| (a.min(b), a.max(b))).collect())
}

fn tunnels(rng: &mut ChaCha8Rng, count: usize, edges: &Edges) -> Vec<TunnelEntry> {
    // A city, a continent, the world, all of them at once, or exactly equal alternatives.
    let (least, most) = pick(rng, &[(0.1, 1.0), (1.0, 30.0), (20.0, 330.0), (0.1, 330.0), (5.0, 5.0)]);
    let mut delays: Vec<_> = edges.iter().map(|_| spread(rng, least, most)).collect();
    let mut longest = delays.clone();
    longest.sort_by(|a, b| b.total_cmp(a));
    let shrink = (LONGEST_PATH_MS / longest.iter().take(count - 1).sum::<f64>()).min(1.0);
    delays.iter_mut().for_each(|delay| *delay = round(*delay * shrink).max(0.1));

    let (lossy, jittery) = (pick(rng, &[0.0, 0.0, 0.1, 0.5]), pick(rng, &[0.0, 0.2, 1.0]));
    let tunnel = |(&(a, b), delay_ms): (&(usize, usize), f64)| TunnelEntry {
        a: name(a),
        b: name(b),
        delay_ms,
        delay_back_ms: rng.random_bool(0.1).then(|| round(delay_ms * rng.random_range(0.5..1.5))),
        rate_mbit: pick(rng, &[20.0, 100.0, 1_000.0, 1_000.0]),
        buffer_ms: Some(spread(rng, 1.0, 2_000.0)),
        jitter_ms: rng.random_bool(jittery).then(|| round(delay_ms * spread(rng, 0.01, 0.5))),
        loss: rng.random_bool(lossy).then(|| spread(rng, 0.001, 0.1)),
        ..<_>::default()
    };
    edges.iter().zip(delays).map(tunnel).collect()
}

/// In some networks one tunnel is not the plain queue of its own that it seems. Returns a few words on it.
fn bottleneck(rng: &mut ChaCha8Rng, tunnels: &mut [TunnelEntry]) -> &'static str {
    let chosen = rng.random_range(0..tunnels.len());
    let tunnel = &mut tunnels[chosen];
    match rng.random_range(0..12) {
        0 => {
            tunnel.policed = Some(true);
            " with a policer"
        }
        1 => {
            tunnel.cross_mbit = Some(round(tunnel.rate_mbit * rng.random_range(0.3..0.95)));
            " with cross traffic"
        }
        2 => {
            let TunnelEntry { a: node, rate_mbit, buffer_ms, .. } = tunnel.clone();
            let others = tunnels.iter_mut().filter(|other| other.a == node || other.b == node);
            for other in others.take(rng.random_range(2..=4)) {
                *if other.a == node { &mut other.uplink } else { &mut other.uplink_back } =
                    Some(node.clone());
                (other.rate_mbit, other.buffer_ms) = (rate_mbit, buffer_ms);
            }
            " with an uplink"
        }
        _ => "",
    }
}
