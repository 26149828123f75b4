//! Simulates one failure, and compares every flow afterwards with how it fared just before.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use neap_scenario::{Event, Flow, FlowKind, MILLISECOND, Nanos, Network, SECOND, Scenario};
use neap_sim::{Checkpoint, Progress};
use serde::Serialize;

use super::failure::{Failure, tunnel_name};
use super::recorder::{MOVED, Recorder, Totals, Window};

/// Just after the checkpoint, so that the judge has seen the paths that the failure breaks.
const FAILS_AT: Nanos = MILLISECOND;
/// The ten seconds in which routes may change freely, and five to judge.
const LONGEST: Nanos = 15 * SECOND;
/// A tunnel has taken load from so much on.
const GROWTH: f64 = 1.1;

#[derive(Serialize)]
pub struct Harm {
    pub failure: String,
    pub carried_mbit: f64,
    /// Of the steady flows whose ends are alive, those that are cut off included, 0 to 1.
    pub loss: f64,
    /// The least and the most that any seed gave.
    pub loss_range: [f64; 2],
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
    /// The tunnels that took load and whose rate is a guess, those that took most first.
    pub guessed: Vec<String>,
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
    pub fn mean(runs: &[Self]) -> Self {
        let mean = |figure: fn(&Self) -> f64| runs.iter().map(figure).sum::<f64>() / runs.len() as f64;
        let (losses, mut counts) = (runs.iter().map(|it| it.loss), BTreeMap::<_, usize>::new());
        // A tunnel that took load by chance in a run or two is left out.
        let is_usual = |name: &&String| {
            let count = counts.entry((*name).clone()).or_default();
            *count += 1;
            *count == runs.len().div_ceil(2)
        };
        Self {
            failure: runs[0].failure.clone(),
            carried_mbit: runs[0].carried_mbit,
            loss: mean(|it| it.loss),
            loss_range: [losses.clone().fold(1.0, f64::min), losses.fold(0.0, f64::max)],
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
            guessed: runs.iter().flat_map(|it| &it.guessed).filter(is_usual).cloned().collect(),
            bulk_shortfall: mean(|it| it.bulk_shortfall),
        }
    }

    /// Loss comes first, then bulk, then delay. Each is rounded, so that noise in one does not hide the next.
    pub fn rank(&self) -> [i64; 4] {
        let figures =
            [self.loss * 1e4, self.bulk_shortfall * 20.0, self.added_ms.p99, self.added_ms.mean * 1e3];
        figures.map(|figure| figure.round() as i64)
    }
}

/// The network just before any failure.
pub struct Baseline<'a> {
    pub scenario: &'a Scenario,
    pub checkpoint: &'a Checkpoint<'a>,
    pub before: Window,
    /// By tunnel.
    pub guessed: &'a [bool],
}

/// Without a `duration` the run ends once it has settled.
pub fn assess(
    baseline: &Baseline,
    failure: &Failure,
    duration: Option<Nanos>,
    on_progress: &dyn Fn(Progress),
) -> Result<Harm> {
    let &Baseline { scenario, checkpoint, ref before, guessed } = baseline;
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
    let taken = |tunnel: usize| {
        let rates = (2 * tunnel..2 * tunnel + 2)
            .map(|dir| [before, &after].map(|it| it.offered_bits[dir] / it.span_s()));
        // Control packets alone must not count, so the least is a thousandth of the tunnel.
        let least =
            scenario.tunnels[tunnel].params.iter().fold(f64::MAX, |least, it| least.min(it.rate_bps / 1e3));
        let grown = rates.filter(|[before, after]| *after > GROWTH * before + least);
        grown.map(|[before, after]| (Reverse((after - before) as u64), tunnel)).min()
    };
    let mut guessed: Vec<_> =
        (0..guessed.len()).filter(|&tunnel| guessed[tunnel]).filter_map(taken).collect();
    guessed.sort_unstable();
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
        loss,
        loss_range: [loss; 2],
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
        guessed: guessed.into_iter().map(|(_, tunnel)| tunnel_name(scenario, tunnel)).collect(),
        bulk_shortfall: shortfall(bulk_bps, sum(FlowKind::Bulk, |it| it[0].delivered_bits) / before.span_s()),
    })
}
