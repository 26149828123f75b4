//! Draws a network at its peak: shaped lines, and more traffic of all classes than the shortest of them carries.

use std::iter::repeat_with;

use neap_scenario::file::{FlowEntry, FlowKind, NodeEntry, Priority, ScenarioFile, TunnelEntry, Verb};
use neap_scenario::generate::Sessions;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::random::{pick, round, spread};
use super::{QUIET_S, network, schedule, traffic};

const GAMES: u16 = 27_015;
const CALLS: u16 = 5_060;
const STREAMS: u16 = 8_000;
const VIDEO: u16 = 1_935;
const BACKUPS: u16 = 873;
pub const PORTS: [u16; 5] = [GAMES, CALLS, STREAMS, VIDEO, BACKUPS];

/// Where the heavy load enters and leaves, and how much it is in all.
struct Demand {
    from: Vec<String>,
    to: Vec<String>,
    mbit: f64,
}

pub fn draw(rng: &mut ChaCha8Rng) -> ScenarioFile {
    let (mut file, demand) = if rng.random() { herd(rng) } else { any_network(rng) };
    let (bucket_ms, shaped) = (spread(rng, 1.0, 1_000.0), pick(rng, &[0.0, 0.5, 1.0]));
    for tunnel in &mut file.tunnels {
        // The tunnels of one uplink must agree.
        let is_shared = tunnel.uplink.is_some() || tunnel.uplink_back.is_some();
        tunnel.bucket_ms =
            if is_shared { shaped > 0.0 } else { rng.random_bool(shaped) }.then_some(bucket_ms);
    }
    if rng.random_bool(0.6) {
        file.events.extend(schedule::draw_with_relapses(&file, rng));
    }
    let last_s = file.events.iter().map(|event| event.at_s.ceil()).fold(30.0, f64::max);
    file.duration_s = last_s + pick(rng, &QUIET_S);
    file.flows = traffic::light(&file, rng);
    file.flows.iter_mut().for_each(|flow| flow.port = Some(pick(rng, &PORTS)));
    let (heavy, about) = classes(&demand, file.duration_s, rng);
    file.flows.extend(heavy);
    ScenarioFile { about: format!("{}, games and {about}", file.about), ..file }
}

/// One tunnel of a network of any shape is offered more than it carries.
fn any_network(rng: &mut ChaCha8Rng) -> (ScenarioFile, Demand) {
    let file = network::draw(rng);
    let TunnelEntry { a, b, rate_mbit, .. } = file.tunnels[rng.random_range(0..file.tunnels.len())].clone();
    (file, Demand { from: vec![a], to: vec![b], mbit: rate_mbit * rng.random_range(0.9..1.6) })
}

/// Senders share a few roads to another site. Together those have room, but the shortest alone has not.
fn herd(rng: &mut ChaCha8Rng) -> (ScenarioFile, Demand) {
    let (senders, roads) = (spread(rng, 1.0, 17.0) as usize, rng.random_range(2..=4));
    let (mbit, mut delay_ms) = (spread(rng, 10.0, 1_000.0), spread(rng, 2.0, 80.0));
    let names = |prefix, count| Vec::from_iter((0..count).map(|nth| format!("{prefix}{nth}")));
    let [from, west, east, to] = [("s", senders), ("w", roads), ("e", roads), ("r", rng.random_range(1..=3))]
        .map(|(prefix, count)| names(prefix, count));
    let join = |a: &String, b: &String, delay_ms, rate_mbit| TunnelEntry {
        a: a.clone(),
        b: b.clone(),
        delay_ms: round(delay_ms),
        rate_mbit: round(rate_mbit),
        ..TunnelEntry::default()
    };
    let mut file = ScenarioFile::default();
    // In some herds, the shortest road has room for all until it is cut.
    let is_cut = roads > 2 && rng.random();
    for (nth, (a, b)) in west.iter().zip(&east).enumerate() {
        file.tunnels.push(join(a, b, delay_ms, if is_cut && nth == 0 { 10.0 * mbit } else { mbit }));
        delay_ms = (delay_ms * spread(rng, 1.02, 4.0)).min(300.0);
    }
    file.events.extend(is_cut.then(|| schedule::on_tunnel(spread(rng, 12.0, 30.0), Verb::Cut, "w0", "e0")));
    for (hosts, gates) in [(&from, &west), (&to, &east)] {
        for (host, gate) in hosts.iter().flat_map(|host| gates.iter().map(move |gate| (host, gate))) {
            file.tunnels.push(join(host, gate, spread(rng, 0.1, 0.5), 10_000.0));
        }
    }
    let nodes = [&from, &west, &east, &to].into_iter().flatten();
    file.nodes = nodes.map(|name| NodeEntry { name: name.clone(), ..NodeEntry::default() }).collect();
    file.about = format!("herd of {senders} on {roads} roads{}", if is_cut { " with a cut" } else { "" });
    let room = 0.7 * (roads - usize::from(is_cut)) as f64;
    (file, Demand { from, to, mbit: mbit * rng.random_range(1.05..room) })
}

/// Games of high priority, and one or two other kinds of traffic that make up the rest. Returns a few words on those.
fn classes(demand: &Demand, duration_s: f64, rng: &mut ChaCha8Rng) -> (Vec<FlowEntry>, String) {
    let games_mbit = demand.mbit * spread(rng, 0.02, 0.2);
    let count = rng.random_range(1..=2);
    let kinds = Vec::from_iter(["streams", "calls", "video", "backups"].sample(rng, count).copied());
    let rest = kinds.iter().map(|&kind| (kind, (demand.mbit - games_mbit) / count as f64));
    let mut flows = Vec::new();
    for (kind, mbit) in [("games", games_mbit)].into_iter().chain(rest) {
        let (port, count, mean_s) = match kind {
            "games" => (GAMES, 24, Some(spread(rng, 10.0, 120.0))),
            "streams" => (STREAMS, 32, Some(spread(rng, 10.0, 120.0))),
            "calls" => (CALLS, 24, Some(spread(rng, 0.5, 4.0))),
            "video" => (VIDEO, 24, None),
            _ => (BACKUPS, 16, None),
        };
        let priority = match kind {
            "games" => Priority::High,
            "backups" => Priority::Low,
            _ => pick(rng, &[Priority::Normal, Priority::Low]),
        };
        let (is_bulk, has_bursts) = (kind == "backups" && rng.random_bool(0.3), kind == "video");
        let flow = || {
            let on_ms = has_bursts.then(|| 10.0 * spread(rng, 2.0, 30.0).round());
            FlowEntry {
                from: demand.from[rng.random_range(0..demand.from.len())].clone(),
                to: demand.to[rng.random_range(0..demand.to.len())].clone(),
                rate_mbit: round(mbit / count as f64 * rng.random_range(0.5..1.5)),
                kind: is_bulk.then_some(FlowKind::Bulk),
                start_s: mean_s.is_none().then(|| round(rng.random_range(0.0..20.0))),
                priority: Some(priority),
                port: Some(port),
                on_ms,
                off_ms: on_ms.map(|ms| ms * f64::from(rng.random_range(1..=2))),
                ..FlowEntry::default()
            }
        };
        let fixed = Vec::from_iter(repeat_with(flow).take(count));
        let sessions = mean_s.map(|mean_s| Sessions { seed: rng.random(), duration_s, mean_s });
        flows.extend(sessions.map(|it| it.of(&fixed).expect("they are few")).unwrap_or(fixed));
    }
    (flows, kinds.join(" and "))
}
