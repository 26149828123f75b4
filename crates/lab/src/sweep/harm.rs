//! Simulates one failure, and compares every flow afterwards with how it fared just before.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use neap_cli::map::Guess;
use neap_scenario::{Event, Flow, FlowKind, MILLISECOND, Nanos, Network, SECOND, Scenario};
use neap_sim::{Checkpoint, Progress};
use serde::Serialize;

use super::failure::{Failure, tunnel_name};
use super::recorder::{MOVED, Recorder, Totals, Window};

/// Just after the checkpoint, so that the judge has seen the paths that the failure breaks.
const FAILS_AT: Nanos = MILLISECOND;
/// The ten seconds in which routes may change freely, and five to judge.
const LONGEST: Nanos = 15 * SECOND;
/// A guess matters once the load is this many times what the tunnel carried in the fleet.
const GROWTH: f64 = 1.1;
/// From this share of a guessed rate on, the simulated daemon sheds or drops traffic because of the guess.
const FULL: f64 = 0.9;
/// What it holds back then never shows on the tunnel, so the load is taken to be this many times what does.
const HELD_BACK: f64 = 2.0;
/// Control packets alone may come to this, and rest on no guess.
const CONTROL_BPS: f64 = 50e3;
/// The least loss that the table tells from none.
const LEAST_SHOWN: f64 = 5e-5;

#[derive(Serialize)]
pub struct Harm {
    pub failure: String,
    pub carried_mbit: f64,
    /// Of the steady flows whose ends are alive, those that are cut off included, 0 to 1.
    /// It is unknown if it would show as none, but rests on a guess.
    pub loss: Option<f64>,
    /// The least and the most that any seed gave.
    pub loss_range: Option<[f64; 2]>,
    pub bulk_mbit: f64,
    /// What steady flows' delays grew by, and how many grew by a millisecond or more.
    pub added_ms: Added,
    pub slower_flows: usize,
    /// As in a report: the delay beyond that of the best path that is left.
    pub excess_p99_ms: f64,
    /// The longest that a flow was dark before it had another path.
    pub outage_s: f64,
    /// How long after the failure the run ended.
    pub played_s: f64,
    /// The tunnels that carry more than they are known to, the most loaded first.
    pub guessed: Vec<String>,
    /// The same by direction, for `neap measure`.
    pub guesses: Vec<Guess>,
    /// The loss if all guesses are right.
    #[serde(skip)]
    simulated_loss: f64,
    /// The load of each direction in `guesses`, in bit/s.
    #[serde(skip)]
    unproven: BTreeMap<usize, f64>,
    /// The share of their traffic that bulk flows no longer deliver.
    #[serde(skip)]
    bulk_shortfall: f64,
}

#[derive(Serialize)]
pub struct Added {
    pub mean: f64,
    pub p99: f64,
    pub max: f64,
}

impl Harm {
    /// The mean of one failure's runs with different seeds.
    pub fn mean(scenario: &Scenario, runs: &[Self]) -> Self {
        let mean = |figure: fn(&Self) -> f64| runs.iter().map(figure).sum::<f64>() / runs.len() as f64;
        let (losses, simulated_loss) =
            (runs.iter().map(|it| it.simulated_loss), mean(|it| it.simulated_loss));
        let mut unproven = BTreeMap::<_, f64>::new();
        for (&dir, &bps) in runs.iter().flat_map(|it| &it.unproven) {
            unproven.entry(dir).and_modify(|most| *most = most.max(bps)).or_insert(bps);
        }
        let mut unproven = Vec::from_iter(unproven);
        unproven.sort_by(|a, b| b.1.total_cmp(&a.1));
        let guess = |&(dir, bps): &(usize, f64)| {
            let [from, to] = <[_; 2]>::from(scenario.ends(dir)).map(|node| scenario.nodes[node].name.clone());
            Guess { from, to, mbit: bps / 1e6 }
        };
        let (tunnels, mut named) = (unproven.iter().map(|it| it.0 / 2), BTreeSet::new());
        let is_known = unproven.is_empty() || simulated_loss >= LEAST_SHOWN;
        Self {
            failure: runs[0].failure.clone(),
            carried_mbit: runs[0].carried_mbit,
            loss: is_known.then_some(simulated_loss),
            loss_range: is_known.then(|| [losses.clone().fold(1.0, f64::min), losses.fold(0.0, f64::max)]),
            bulk_mbit: mean(|it| it.bulk_mbit),
            added_ms: Added {
                mean: mean(|it| it.added_ms.mean),
                p99: mean(|it| it.added_ms.p99),
                max: mean(|it| it.added_ms.max),
            },
            slower_flows: mean(|it| it.slower_flows as f64).round() as usize,
            excess_p99_ms: mean(|it| it.excess_p99_ms),
            outage_s: mean(|it| it.outage_s),
            played_s: mean(|it| it.played_s),
            guessed: tunnels.filter(|&it| named.insert(it)).map(|it| tunnel_name(scenario, it)).collect(),
            guesses: unproven.iter().map(guess).collect(),
            simulated_loss,
            unproven: BTreeMap::new(),
            bulk_shortfall: mean(|it| it.bulk_shortfall),
        }
    }

    /// Loss comes first, then a loss that is unknown, then bulk, then delay. Each is rounded, so that noise in one does not hide the next.
    pub fn rank(&self) -> [i64; 5] {
        let figures = [
            self.simulated_loss * 1e4,
            self.loss.is_none().into(),
            self.bulk_shortfall * 20.0,
            self.added_ms.p99,
            self.added_ms.mean * 1e3,
        ];
        figures.map(|figure| figure.round() as i64)
    }
}

/// What is known of the rates that a scenario only guesses.
pub struct Guesses {
    /// By direction: the bit/s that are known to pass, unless its rate was measured.
    pub seen_bps: Vec<Option<f64>>,
    /// What the fleet's traffic has been multiplied by.
    pub load: f64,
}

/// The network just before any failure.
pub struct Baseline<'a> {
    pub scenario: &'a Scenario,
    pub checkpoint: &'a Checkpoint<'a>,
    pub before: Window,
    pub guesses: &'a Guesses,
}

/// Without a `duration` the run ends once it has settled. [`Harm::mean`] then draws the conclusions on loss and guesses.
pub fn assess(
    baseline: &Baseline,
    failure: &Failure,
    duration: Option<Nanos>,
    on_progress: &dyn Fn(Progress),
) -> Result<Harm> {
    let &Baseline { scenario, checkpoint, ref before, guesses } = baseline;
    let mut network = Network::new(scenario);
    failure.actions.iter().for_each(|action| network.apply(action));
    let is_alive = |flow: &Flow| network.is_running(flow.from) && network.is_running(flow.to);
    let watched = duration.is_none().then(|| scenario.flows.iter().map(is_alive).collect());
    let mut recorder = Recorder::new(scenario, watched, on_progress);
    let events = failure.actions.iter().map(|&action| Event { at: FAILS_AT, action }).collect();
    let report = checkpoint.resume(events, duration.unwrap_or(LONGEST), &mut recorder);
    ensure!(
        report.invalid.is_empty(),
        "the run without {} is invalid: {}",
        failure.name,
        report.invalid.join("; ")
    );

    let (after, flows) = (recorder.finish(), scenario.flows.iter().enumerate());
    let alive = flows.filter(|(_, flow)| is_alive(flow));
    let of_kind = |kind| {
        let flows = alive.clone().filter(move |(_, flow)| flow.kind == kind);
        flows.map(|(index, _)| [&before.flows[index], &after.flows[index]])
    };
    let sum = |kind, bits: fn([&Totals; 2]) -> f64| of_kind(kind).map(bits).fold(0.0, |sum, bits| sum + bits);
    let shortfall = |got: f64, due: f64| if due > got { 1.0 - got / due } else { 0.0 };
    let bulk_bps = sum(FlowKind::Bulk, |it| it[1].delivered_bits) / after.span_s();
    let grown = |[before, after]: [&Totals; 2]| Some(after.delay()?.saturating_sub(before.delay()?));
    let mut added: Vec<_> = of_kind(FlowKind::Steady).filter_map(grown).collect();
    added.sort_unstable();
    let quantile = |share: f64| {
        added
            .get(((share * added.len() as f64).ceil() as usize).saturating_sub(1))
            .map_or(0.0, |&it| it as f64 / 1e6)
    };
    let unproven = |dir: usize| {
        let [before, after] = [before, &after].map(|it| it.offered_bits[dir] / it.span_s());
        let known = guesses.seen_bps[dir]?.max(GROWTH * before / guesses.load);
        if after > FULL * network.params(dir).rate_bps {
            return Some((dir, HELD_BACK * after));
        }
        (after > known + CONTROL_BPS).then_some((dir, after))
    };
    let excesses =
        report.series.excess_p99_ms.iter().skip((after.seconds.start / report.series.step_s) as usize);
    let excesses: Vec<_> = excesses.flatten().map(|&ms| f64::from(ms)).collect();
    let loss = shortfall(
        sum(FlowKind::Steady, |it| it[1].delivered_bits),
        sum(FlowKind::Steady, |it| it[1].sent_bits),
    );
    Ok(Harm {
        failure: failure.name.clone(),
        carried_mbit: failure.carried_bps / 1e6,
        loss: None,
        loss_range: None,
        bulk_mbit: bulk_bps / 1e6,
        added_ms: Added {
            mean: added.iter().sum::<Nanos>() as f64 / 1e6 / added.len().max(1) as f64,
            p99: quantile(0.99),
            max: quantile(1.0),
        },
        slower_flows: added.iter().filter(|&&it| it >= MOVED).count(),
        excess_p99_ms: excesses.iter().fold(0.0, |sum, ms| sum + ms) / excesses.len().max(1) as f64,
        outage_s: report.outage_s.all.max,
        played_s: after.seconds.end as f64,
        guessed: Vec::new(),
        guesses: Vec::new(),
        simulated_loss: loss,
        unproven: (0..scenario.dirs()).filter_map(unproven).collect(),
        bulk_shortfall: shortfall(bulk_bps, sum(FlowKind::Bulk, |it| it[0].delivered_bits) / before.span_s()),
    })
}
