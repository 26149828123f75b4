//! Simulates one failure, and compares every flow afterwards with how it fared just before.

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use neap_scenario::{Event, FlowKind, MILLISECOND, Nanos, Network, SECOND, Scenario, to_seconds};
use neap_sim::{Observation, Options, Progress};
use serde::Serialize;

use super::failure::{Failure, tunnel_name};

/// By then the flows of time 0 have found their room.
pub const FAILS_AT: Nanos = 10 * SECOND;
/// What is judged: so long before the end, against so long before the failure.
pub const WINDOW: Nanos = 5 * SECOND;
const BEFORE: Nanos = 2 * SECOND;
/// A flow is slower, and a tunnel has taken load, from so much on.
const SLOWER: Nanos = MILLISECOND;
const GROWTH: f64 = 1.1;

#[derive(Serialize)]
pub struct Harm {
    pub failure: String,
    pub carried_mbit: f64,
    /// Of the steady flows whose ends are alive, those that are cut off included, 0 to 1.
    pub loss: f64,
    pub bulk_mbit: f64,
    /// What steady flows' delays grew by, and how many grew by a millisecond or more.
    pub added_ms: Added,
    pub slower_flows: usize,
    /// As in a report: the delay beyond that of the best path that is left.
    pub excess_p99_ms: f64,
    /// The longest that a flow was dark before it had another path.
    pub outage_s: f64,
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
    /// Loss comes first, then bulk, then delay. Each is rounded, so that noise in one does not hide the next.
    pub fn rank(&self) -> [i64; 4] {
        let figures =
            [self.loss * 1e4, self.bulk_shortfall * 20.0, self.added_ms.p99, self.added_ms.mean * 1e3];
        figures.map(|figure| figure.round() as i64)
    }
}

/// What a flow, or a direction of a tunnel, did in one window.
#[derive(Clone, Copy, Default)]
struct Totals {
    sent_bits: f64,
    delivered_bits: f64,
    delays: Nanos,
    samples: u64,
}

impl Totals {
    fn delay(&self) -> Option<Nanos> {
        self.delays.checked_div(self.samples)
    }
}

/// `advance` is told each stretch of the scenario's time as it is played.
pub fn assess(
    scenario: &Scenario,
    failure: &Failure,
    guessed: &[bool],
    advance: &dyn Fn(Nanos),
) -> Result<Harm> {
    let events = failure.actions.iter().map(|&action| Event { at: FAILS_AT, action }).collect();
    let scenario = Scenario { events, ..scenario.clone() };
    let windows = [FAILS_AT - BEFORE..FAILS_AT, scenario.duration - WINDOW..scenario.duration];
    let window = |at| windows.iter().position(|window| window.contains(&at));
    let mut flows = vec![[Totals::default(); 2]; scenario.flows.len()];
    let mut offered_bits = vec![[0.0; 2]; scenario.dirs()];
    let mut observe = |observation: Observation| match observation {
        Observation::Flow(sample) => {
            if let Some(totals) = window(sample.at).map(|window| &mut flows[sample.flow][window]) {
                totals.sent_bits += sample.sent_bits;
                totals.delivered_bits += sample.delivered_bits;
                totals.delays += sample.delay.unwrap_or(0);
                totals.samples += u64::from(sample.delay.is_some());
            }
        }
        Observation::Tunnel(sample) => {
            window(sample.at)
                .into_iter()
                .for_each(|window| offered_bits[sample.dir][window] += sample.offered_bits);
        }
    };
    let (options, mut played) = (Options { threads: Some(1), ..Options::default() }, 0);
    let report = neap_sim::observe(&scenario, options, &mut observe, |state| match state {
        Progress::Converging(_) => advance(0),
        Progress::Running(time) => advance(time - std::mem::replace(&mut played, time)),
    });
    ensure!(
        report.invalid.is_empty(),
        "the run without {} is invalid: {}",
        failure.name,
        report.invalid.join("; ")
    );

    let after = Network::at(&scenario, FAILS_AT);
    let alive = scenario
        .flows
        .iter()
        .zip(&flows)
        .filter(|(it, _)| after.is_running(it.from) && after.is_running(it.to));
    let of_kind = |kind| alive.clone().filter(move |(flow, _)| flow.kind == kind).map(|(_, totals)| totals);
    let sum = |kind, bits: fn(&[Totals; 2]) -> f64| of_kind(kind).map(bits).fold(0.0, |sum, bits| sum + bits);
    let shortfall = |got: f64, due: f64| if due > got { 1.0 - got / due } else { 0.0 };
    let bulk_bps = sum(FlowKind::Bulk, |it| it[1].delivered_bits) / to_seconds(WINDOW);
    let grown = |[before, after]: &[Totals; 2]| Some(after.delay()?.saturating_sub(before.delay()?));
    let mut added: Vec<_> = of_kind(FlowKind::Steady).filter_map(grown).collect();
    added.sort_unstable();
    let quantile = |share: f64| {
        added
            .get(((share * added.len() as f64).ceil() as usize).saturating_sub(1))
            .map_or(0.0, |&it| it as f64 / 1e6)
    };
    let taken = |tunnel: usize| {
        let loads = offered_bits[2 * tunnel..][..2].iter();
        let rates = loads.map(|bits| (bits[0] / to_seconds(BEFORE), bits[1] / to_seconds(WINDOW)));
        // Control packets alone must not count, so the least is a thousandth of the tunnel.
        let least = scenario.tunnels[tunnel].params[0].rate_bps / 1e3;
        let grown = rates.filter(|(before, after)| *after > GROWTH * before + least);
        grown.map(|(before, after)| (Reverse((after - before) as u64), tunnel)).min()
    };
    let mut guessed: Vec<_> =
        (0..guessed.len()).filter(|&tunnel| guessed[tunnel]).filter_map(taken).collect();
    guessed.sort_unstable();
    let excesses =
        report.series.excess_p99_ms.iter().skip((windows[1].start / SECOND / report.series.step_s) as usize);
    let excesses: Vec<_> = excesses.flatten().map(|&ms| f64::from(ms)).collect();
    Ok(Harm {
        failure: failure.name.clone(),
        carried_mbit: failure.carried_bps / 1e6,
        loss: shortfall(
            sum(FlowKind::Steady, |it| it[1].delivered_bits),
            sum(FlowKind::Steady, |it| it[1].sent_bits),
        ),
        bulk_mbit: bulk_bps / 1e6,
        added_ms: Added {
            mean: added.iter().sum::<Nanos>() as f64 / 1e6 / added.len().max(1) as f64,
            p99: quantile(0.99),
            max: quantile(1.0),
        },
        slower_flows: added.iter().filter(|&&it| it >= SLOWER).count(),
        excess_p99_ms: excesses.iter().fold(0.0, |sum, ms| sum + ms) / excesses.len().max(1) as f64,
        outage_s: report.outage_s.all.max,
        guessed: guessed.into_iter().map(|(_, tunnel)| tunnel_name(&scenario, tunnel)).collect(),
        bulk_shortfall: shortfall(
            bulk_bps,
            sum(FlowKind::Bulk, |it| it[0].delivered_bits) / to_seconds(BEFORE),
        ),
    })
}
