//! Fault schedules. Victims are drawn by the traffic that they carry, so that faults hit flows.

use std::collections::HashMap;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::{on_tunnel, option_within, tidy};
use crate::Error;
use crate::file::{Disk, EventEntry, MAX_EVENTS, ScenarioFile, TunnelEntry, Verb};

/// Twice the time allowed for repair, so that a steady period follows each fault and each recovery.
const GAP_S: f64 = 20.0;
const CHURN_FROM_S: f64 = 10.0;
const LONGEST_CHURN_FAULT_S: f64 = 8.0;
const TEN_YEARS_S: f64 = 3.2e8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Cut,
    Site,
    Kill,
    OneWayCut,
    Pause,
    Stop,
    Detour,
}

const KINDS: [Kind; 7] =
    [Kind::Cut, Kind::Site, Kind::Kill, Kind::OneWayCut, Kind::Pause, Kind::Stop, Kind::Detour];

/// Draws tunnels. `loads` has an entry for each direction.
fn victims(loads: &[f64]) -> WeightedIndex<f64> {
    WeightedIndex::new(loads.chunks(2).map(|both| both[0] + both[1] + 1e-9)).expect("positive weights")
}

/// A fault of `tunnel`, or of its end `a`, and its undoing.
fn fault(
    file: &ScenarioFile,
    kind: Kind,
    tunnel: &TunnelEntry,
    times_s: [f64; 2],
    rng: &mut impl Rng,
) -> Vec<EventEntry> {
    let [from_s, until_s] = times_s.map(|seconds| (seconds * 1e3).round() / 1e3);
    let on_node =
        |at_s, verb, node: &String| EventEntry { at_s, verb, node: Some(node.clone()), ..<_>::default() };
    let mut restart = |verb, node| {
        let disk = [Disk::Kept, Disk::Empty, Disk::Old].choose(rng).copied();
        let clock_offset_s = [0.0, 0.0, -TEN_YEARS_S, TEN_YEARS_S].choose(rng).copied();
        vec![
            on_node(from_s, verb, node),
            EventEntry { disk, clock_offset_s, ..on_node(until_s, Verb::Start, node) },
        ]
    };
    let delay = |at_s, ms| EventEntry { delay_ms: Some(tidy(ms)), ..on_tunnel(at_s, Verb::Set, tunnel) };
    match kind {
        Kind::Cut | Kind::OneWayCut => {
            let one_way = (kind == Kind::OneWayCut).then_some(true);
            vec![
                EventEntry { one_way, ..on_tunnel(from_s, Verb::Cut, tunnel) },
                on_tunnel(until_s, Verb::Mend, tunnel),
            ]
        }
        Kind::Detour => vec![delay(from_s, 3.0 * tunnel.delay_ms + 10.0), delay(until_s, tunnel.delay_ms)],
        Kind::Kill => restart(Verb::Kill, &tunnel.a),
        Kind::Stop => restart(Verb::Stop, &tunnel.a),
        Kind::Pause => {
            vec![on_node(from_s, Verb::Pause, &tunnel.a), on_node(until_s, Verb::Resume, &tunnel.a)]
        }
        Kind::Site => {
            let site = file.nodes.iter().find(|node| node.name == tunnel.a).map(|node| &node.site);
            let members = file.nodes.iter().filter(|node| Some(&node.site) == site);
            members.flat_map(|node| restart(Verb::Kill, &node.name)).collect()
        }
    }
}

fn in_order(mut events: Vec<EventEntry>) -> Vec<EventEntry> {
    events.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
    events
}

/// Each kind of fault in turn, undone before the next strikes.
pub fn one_at_a_time(
    file: &ScenarioFile,
    loads: &[f64],
    count: usize,
    rng: &mut impl Rng,
) -> Result<Vec<EventEntry>, Error> {
    let needed_s = (2.0 * count as f64 + 1.0) * GAP_S;
    if count > 0 && needed_s > file.duration_s {
        return Err(Error::new(
            "--faults",
            format!("{count} faults take {needed_s} s; give that --duration"),
        ));
    }
    let victims = victims(loads);
    let faults = KINDS.iter().cycle().take(count).enumerate().flat_map(|(index, &kind)| {
        let from_s = (2 * index + 1) as f64 * GAP_S;
        fault(file, kind, &file.tunnels[victims.sample(rng)], [from_s, from_s + GAP_S], rng)
    });
    Ok(in_order(faults.collect()))
}

/// Short faults that overlap, and then a calm end in which everything must be repaired.
pub fn churn(
    file: &ScenarioFile,
    loads: &[f64],
    per_second: f64,
    rng: &mut impl Rng,
) -> Result<Vec<EventEntry>, Error> {
    let quiet_s = CHURN_FROM_S + LONGEST_CHURN_FAULT_S + GAP_S;
    let stormy_s = option_within("duration", file.duration_s, quiet_s + 1.0, f64::INFINITY)? - quiet_s;
    let most = tidy(0.49 * MAX_EVENTS as f64 / stormy_s);
    let count = (option_within("churn", per_second, 0.0, most)? * stormy_s).round() as usize;
    let mut times_s: Vec<_> = (0..count).map(|_| CHURN_FROM_S + stormy_s * rng.random::<f64>()).collect();
    times_s.sort_by(f64::total_cmp);

    let victims = victims(loads);
    let kinds: Vec<_> = KINDS.into_iter().filter(|&kind| kind != Kind::Site).collect();
    let (mut events, mut troubled_until) = (Vec::new(), HashMap::new());
    for from_s in times_s {
        let (kind, tunnel) = (*kinds.choose(rng).expect("some kinds"), &file.tunnels[victims.sample(rng)]);
        // An orderly stop needs a few seconds before the daemon can be started again.
        let shortest_s = if kind == Kind::Stop { 3.0 } else { 0.05 };
        let until_s = from_s + shortest_s * (LONGEST_CHURN_FAULT_S / shortest_s).powf(rng.random());
        let on_node = matches!(kind, Kind::Kill | Kind::Stop | Kind::Pause);
        let free_at_s = troubled_until.entry((&tunnel.a, (!on_node).then_some(&tunnel.b))).or_insert(0.0);
        if from_s > *free_at_s {
            *free_at_s = until_s;
            events.extend(fault(file, kind, tunnel, [from_s, until_s], rng));
        }
    }
    Ok(in_order(events))
}
