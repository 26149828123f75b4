//! `neap map --advise`: the tunnels that would be worth opening, those that are idle, and the single points of failure.

use std::collections::BTreeSet;
use std::time::Duration;

use neap_api::control::errand::Errand;
use neap_api::control::{self, Daemon, found};
use neap_api::map::{FleetMap, NodeState};
use neap_core::{Metric, NodeId, Span};
use neap_finder::{Direct, choose};
use serde::Serialize;

use super::fit::{Distances, Drain, NOISE_MS};
use super::single_points::{SinglePoint, single_points};
use crate::check::{Check, list};
use crate::columns::{millis, table};
use crate::io::warn;

/// The relays measure for ten minutes when they are asked to, so waiting any longer would bring nothing.
const WAIT_FOR: Duration = Duration::from_secs(600);
const ASK_EVERY: Duration = Duration::from_secs(5);

pub(super) const MISSING_HEADINGS: [&str; 4] = ["FROM", "TO", ">DELAY", ">SAVES"];
pub(super) const IDLE_HEADINGS: [&str; 4] = ["FROM", "TO", ">DELAY", ">WAY ROUND"];
pub(super) const POINT_HEADINGS: [&str; 2] = ["NODE OR TUNNEL", "CUTS OFF"];
pub(super) const TITLES: [&str; 3] = ["Tunnels worth opening", "Idle tunnels", "Single points of failure"];

/// A tunnel that there is, or that there could be. Both delays are one way.
#[derive(Clone, Debug, Serialize)]
pub struct Pair {
    pub from_id: u16,
    pub from: String,
    pub to_id: u16,
    pub to: String,
    pub delay_ms: f64,
    /// The delay between its ends without it.
    pub way_round_ms: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Advice {
    /// In the order of opening. Each way round may use those before it.
    pub worth_opening: Vec<Pair>,
    pub idle: Vec<Pair>,
    pub single_points: Vec<SinglePoint>,
    /// Why the lists may lack something.
    pub unknown: Vec<String>,
}

impl Pair {
    fn new(map: &FleetMap, [from_id, to_id]: [u16; 2], delay_ms: f64, way_round_ms: f64) -> Self {
        Self { from_id, from: map.name(from_id), to_id, to: map.name(to_id), delay_ms, way_round_ms }
    }

    fn row(&self, last_ms: f64) -> [String; 4] {
        [self.from.clone(), self.to.clone(), millis(Some(self.delay_ms)), millis(Some(last_ms))]
    }
}

/// The tunnels that carry nothing now, and that no shortest path takes.
fn idle(map: &FleetMap) -> Vec<Pair> {
    let ends = |it: &super::Tunnel| Some((it.from_id.min(it.to_id?), it.from_id.max(it.to_id?), it.key));
    let is_quiet = |it: &&super::Tunnel| it.load_mbit.is_some_and(|mbit| mbit < 0.001) && !it.drained;
    let others = BTreeSet::from_iter(map.tunnels.iter().filter(|it| !is_quiet(it)).filter_map(ends));
    let mut distances = Distances::new(map, &Drain::NOTHING);
    let idle = map.tunnels.iter().filter_map(|it| {
        let (from, to, _) = ends(it).filter(|ends| ends.0 == it.from_id && !others.contains(ends))?;
        let delay_ms = it.delay_ms.filter(|&ms| ms > NOISE_MS)?;
        let way_round_ms = distances.ms(from, to);
        (way_round_ms < delay_ms - NOISE_MS).then(|| Pair::new(map, [from, to], delay_ms, way_round_ms))
    });
    idle.collect()
}

/// Has every relay measure its direct paths, and gives those that `[discover]` would open.
fn worth_opening(daemon: &dyn Daemon, map: &FleetMap, check: &mut Check) -> Vec<Pair> {
    let errand = Errand::Advice { measure: true };
    let least_gain = match control::ask_node::<found::Advice>(daemon, None, errand.clone()) {
        Ok(own) => Span::from_secs(own.least_gain_ms / 1e3),
        Err(why) => {
            check.doubts.push(format!("{} cannot have direct paths measured: {why}", map.seen_from));
            return Vec::new();
        }
    };
    let relays = map.nodes.iter().filter(|it| it.state != NodeState::Unreachable && !it.never_transit);
    let (mut waiting, mut direct) = (Vec::from_iter(relays.map(|it| it.id)), Vec::new());
    let (began, mut unknown) = (daemon.now(), Vec::new());
    for round in 0.. {
        let answers =
            check.ask::<found::Advice>(daemon, map, waiting.drain(..), &errand, "which paths they have");
        let is_last = daemon.now() >= began + WAIT_FOR;
        for (node, answer) in answers {
            waiting.extend((answer.unmeasured > 0).then_some(node));
            if answer.unmeasured > 0 && !is_last {
                continue;
            }
            unknown
                .extend(answer.unknown.iter().map(|&far| format!("{} - {}", map.name(node), map.name(far))));
            let path = |it: &found::DirectPath| Direct {
                ends: [node, it.to].map(NodeId),
                delay: Span::from_secs(it.delay_ms / 1e3),
            };
            direct.extend(answer.direct.iter().map(path));
        }
        if waiting.is_empty() || is_last {
            break;
        } else if round == 0 {
            warn("the relays are measuring their direct paths, which takes up to a few minutes");
        }
        daemon.sleep(ASK_EVERY);
    }
    if !waiting.is_empty() {
        let names = Vec::from_iter(waiting.into_iter().map(|it| map.name(it)));
        check.doubts.push(format!("these have not measured all their paths: {}", list(&names)));
    }
    if !unknown.is_empty() {
        let why = "these direct paths did not always answer, or have an end that is drained or gone";
        check.doubts.push(format!("{why}: {}", list(&unknown)));
    }
    let directions = map
        .tunnels
        .iter()
        .filter_map(|it| Some((NodeId(it.from_id), NodeId(it.to_id?), Metric((it.delay_ms? * 1e3) as _))));
    let pair = |(it, gain): (Direct, Span)| {
        Pair::new(map, it.ends.map(|it| it.0), it.delay.as_secs() * 1e3, (it.delay + gain).as_secs() * 1e3)
    };
    choose(directions, direct, least_gain).into_iter().map(pair).collect()
}

impl Advice {
    /// What follows from the map alone.
    pub fn of_map(map: &FleetMap) -> Self {
        let missing = Vec::from_iter(map.nodes.iter().filter(|it| it.is_missing()).map(|it| map.name(it.id)));
        let unknown = (!missing.is_empty()).then(|| format!("these are not in the map: {}", list(&missing)));
        Self {
            idle: idle(map),
            single_points: single_points(map),
            unknown: unknown.into_iter().collect(),
            ..Self::default()
        }
    }

    pub fn ask(daemon: &dyn Daemon, map: &FleetMap) -> Self {
        let (mut advice, mut check) = (Self::of_map(map), Check::default());
        advice.worth_opening = worth_opening(daemon, map, &mut check);
        advice.unknown.extend(check.doubts);
        advice
    }

    pub(super) fn missing_rows(&self) -> impl Iterator<Item = [String; 4]> {
        self.worth_opening.iter().map(|it| it.row(it.way_round_ms - it.delay_ms))
    }

    pub(super) fn idle_rows(&self) -> impl Iterator<Item = [String; 4]> {
        self.idle.iter().map(|it| it.row(it.way_round_ms))
    }

    pub(super) fn point_rows(&self) -> impl Iterator<Item = [String; 2]> {
        self.single_points.iter().map(|it| [it.names.join(" - "), list(&it.cuts_off)])
    }

    pub fn summary(&self) -> String {
        let counts = [self.worth_opening.len(), self.idle.len(), self.single_points.len()];
        let counts = TITLES.into_iter().zip(counts).map(|(title, count)| format!("{title}: {count}."));
        let unknown = self.unknown.iter().map(|it| format!("\nThere may be others, as {it}."));
        Vec::from_iter(counts).join(" ") + &String::from_iter(unknown)
    }

    /// The tables that have rows, each with its title before it and a blank line after it.
    pub fn tables(&self) -> String {
        let tables = [
            table(MISSING_HEADINGS, self.missing_rows()),
            table(IDLE_HEADINGS, self.idle_rows()),
            table(POINT_HEADINGS, self.point_rows()),
        ];
        let filled = TITLES.into_iter().zip(tables).filter(|it| it.1.lines().count() > 1);
        filled.map(|(title, table)| format!("{title}:\n{table}\n\n")).collect()
    }
}
