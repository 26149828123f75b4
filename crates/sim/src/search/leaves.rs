//! Draws a network of sites, in which leaves lie behind gateways.

use neap_scenario::file::{NodeEntry, ScenarioFile, TunnelEntry};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::network::two_nodes;
use super::random::{pick, round, spread};

/// Most sites are regular, so that their leaves form a group. The others have gateways that are not joined, leaves
/// that lack some gateway, and leaves with a tunnel to each other or to another site.
pub fn draw(rng: &mut ChaCha8Rng) -> ScenarioFile {
    let count = rng.random_range(2..=6);
    let (least, most) = pick(rng, &[(0.3, 3.0), (1.0, 30.0), (20.0, 150.0), (0.5, 150.0)]);
    let (mut file, drift_ppm) = (ScenarioFile::default(), pick(rng, &[0.0, 20.0, 200.0]));
    let mut add = |rng: &mut ChaCha8Rng, name: String, transit: bool| {
        let clock_drift_ppm = Some(round(drift_ppm * rng.random_range(-1.0..1.0)));
        let transit = (!transit).then_some(false);
        file.nodes.push(NodeEntry { name: name.clone(), transit, clock_drift_ppm, ..NodeEntry::default() });
        name
    };
    let mut sites = Vec::new();
    for site in 0..count {
        let gateways: Vec<_> =
            (0..pick(rng, &[1, 2, 2, 3])).map(|nth| add(rng, format!("g{site}-{nth}"), true)).collect();
        let leaves: Vec<_> =
            (0..pick(rng, &[0, 1, 2, 3, 5])).map(|nth| add(rng, format!("s{site}-{nth}"), false)).collect();
        sites.push((gateways, leaves));
    }

    let mut join = |rng: &mut ChaCha8Rng, a: &String, b: &String, is_local: bool| {
        let delay_ms = if is_local { spread(rng, 0.1, 1.0) } else { spread(rng, least, most) };
        let tunnel = TunnelEntry {
            a: a.clone(),
            b: b.clone(),
            delay_ms,
            rate_mbit: pick(rng, &if is_local { [100.0, 1_000.0, 1_000.0] } else { [20.0, 100.0, 1_000.0] }),
            buffer_ms: Some(spread(rng, 1.0, 2_000.0)),
            jitter_ms: rng.random_bool(0.2).then(|| round(delay_ms * spread(rng, 0.01, 0.5))),
            loss: rng.random_bool(0.03).then(|| spread(rng, 0.001, 0.1)),
            ..TunnelEntry::default()
        };
        if a != b && !file.tunnels.iter().any(|it| [(a, b), (b, a)].contains(&(&it.a, &it.b))) {
            file.tunnels.push(tunnel);
        }
    };
    let any = |rng: &mut ChaCha8Rng, names: &[String]| names[rng.random_range(0..names.len())].clone();
    let mut roads: Vec<_> = (1..count).map(|site| (rng.random_range(0..site), site)).collect();
    roads.extend((0..rng.random_range(count..=3 * count)).map(|_| two_nodes(rng, count)));
    for (a, b) in roads {
        let (a, b) = (any(rng, &sites[a].0), any(rng, &sites[b].0));
        join(rng, &a, &b, false);
    }
    for (gateways, leaves) in &sites {
        let oddity = pick(rng, &[0.0, 0.0, 0.3]);
        for (nth, node) in gateways.iter().chain(leaves).enumerate() {
            for gateway in gateways.iter().take(nth) {
                if !rng.random_bool(oddity) {
                    join(rng, gateway, node, true);
                }
            }
        }
        for leaf in leaves {
            let (own, sibling, site) = (any(rng, gateways), any(rng, leaves), rng.random_range(0..count));
            let foreign = any(rng, &sites[site].0);
            for (other, chance, is_local) in
                [(own, 1.0, true), (sibling, oddity, true), (foreign, oddity, false)]
            {
                if rng.random_bool(chance) {
                    join(rng, &other, leaf, is_local);
                }
            }
        }
    }
    ScenarioFile { about: format!("{count} sites of {} nodes", file.nodes.len()), ..file }
}
