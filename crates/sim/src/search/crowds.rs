//! Draws a row of sites whose two ends exchange up to thousands of routes, over more than their trunks carry.

use neap_scenario::file::{EventEntry, FlowEntry, NodeEntry, ScenarioFile, TunnelEntry, Verb};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::random::{pick, round, spread};
use super::schedule::on_tunnel;

/// Flows begin and events happen before this time.
const BUSY_S: f64 = 30.0;

/// Each site has two gateways. The first ones are joined by short and narrow trunks, and the second ones by wide trunks.
pub fn draw(rng: &mut ChaCha8Rng) -> ScenarioFile {
    let (sites, leaves) = (rng.random_range(2..=4), pick(rng, &[2, 3, 3, 5, 5, 8, 12, 20, 46]));
    let (mut file, mut trunks) = (ScenarioFile::default(), Vec::new());
    let join = |a: &str, b: &str, delay_ms, rate_mbit| TunnelEntry {
        a: a.into(),
        b: b.into(),
        delay_ms: round(delay_ms),
        rate_mbit,
        ..TunnelEntry::default()
    };
    let (mbit, drained) =
        (spread(rng, 50.0, 400.0), rng.random_bool(0.15).then(|| rng.random_range(0..sites)));
    for site in 0..sites {
        let [first, second] = [0, 1].map(|nth| format!("g{site}-{nth}"));
        file.tunnels.push(join(&first, &second, spread(rng, 0.1, 1.0), 10_000.0));
        if site > 0 {
            let delay_ms = spread(rng, 5.0, 400.0 / f64::from(sites - 1));
            trunks.push(join(
                &format!("g{}-0", site - 1),
                &first,
                delay_ms,
                spread(rng, mbit / 4.0, mbit * 1.5),
            ));
            file.tunnels.push(join(
                &format!("g{}-1", site - 1),
                &second,
                delay_ms * spread(rng, 1.02, 1.5),
                1_000.0,
            ));
        }
        for leaf in (0..leaves).filter(|_| site == 0 || site == sites - 1) {
            let name = format!("s{site}-{leaf}");
            for gateway in [&first, &second] {
                let rate_mbit = round(mbit / f64::from(leaves) * pick(rng, &[0.8, 3.0, 30.0, 30.0]));
                file.tunnels.push(join(&name, gateway, spread(rng, 0.1, 1.0), rate_mbit));
            }
            file.nodes.push(NodeEntry { name, transit: Some(false), ..NodeEntry::default() });
        }
        file.nodes.push(NodeEntry { name: first, ..NodeEntry::default() });
        file.nodes.push(NodeEntry {
            name: second,
            drained: (drained == Some(site)).then_some(true),
            ..NodeEntry::default()
        });
    }

    // Each leaf is first sent to in one of two waves, so some lists are fetched over a trunk that is already full.
    let waves = [pick(rng, &[0.0, 12.0]), spread(rng, 12.0, BUSY_S)];
    for (near, far) in [(0, sites - 1), (sites - 1, 0)] {
        for to in 0..leaves {
            let start_s = Some(pick(rng, &waves));
            file.flows.extend((0..leaves).map(|from| FlowEntry {
                from: format!("s{near}-{from}"),
                to: format!("s{far}-{to}"),
                rate_mbit: round(mbit / f64::from(leaves * leaves) * spread(rng, 0.4, 2.0)),
                start_s,
                ..FlowEntry::default()
            }));
        }
    }

    let trunk = &trunks[rng.random_range(0..trunks.len())];
    let set = |at_s| on_tunnel(at_s, Verb::Set, &trunk.a, &trunk.b);
    let trouble = if drained.is_some() {
        file.events.push(EventEntry { data_loss: Some(1.0), ..set(spread(rng, 5.0, BUSY_S)) });
        ", a dark trunk beside a drain"
    } else if rng.random_bool(0.4) {
        let growth = spread(rng, 0.9, 1.12);
        let step = |nth: i32| EventEntry {
            delay_ms: Some(round(trunk.delay_ms * growth.powi(nth))),
            ..set(BUSY_S * f64::from(nth) / 6.0)
        };
        file.events.extend((1..=6).map(step));
        ", a delay that drifts"
    } else {
        ""
    };
    file.tunnels.extend(trunks);
    let about = format!("row of {sites} sites, {} routes{trouble}", file.flows.len());
    ScenarioFile { about, duration_s: BUSY_S + super::QUIET_S[0], ..file }
}
