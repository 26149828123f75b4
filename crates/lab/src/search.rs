//! `neap-lab search`: the command line of the seeded search.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::Result;
use neap_judge::Verdict;
use neap_judge::report::Severe;
use neap_sim::Options;
use neap_sim::search::{Family, Trial};
use serde::Serialize;
use serde_json::json;

use crate::sim::{Tracing, simulate};
use crate::trial::{Progress, write_file};

#[derive(clap::Args)]
#[command(mut_arg("trace", |trace| trace.requires("replay")))]
pub struct Args {
    /// What to draw: herds and priorities at peak, faults on still lines, restless lines and hosts, sites with leaves, protected flows, crowds of routes, or rules
    #[arg(long, value_name = "NAME", default_value = Family::Peak.name(), value_parser = Family::ALL.map(Family::name))]
    family: String,
    /// Try each seed from A up to, but not including, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = seed_range)]
    seeds: Range<u64>,
    /// Print a JSON object on one line for each seed that fails, and a last one with the totals
    #[arg(long, conflicts_with = "replay")]
    json: bool,
    /// Run this one seed, and print its full summary
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,
    /// Write the replayed seed's scenario here. `neap-lab sim` makes the same run from it
    #[arg(long, value_name = "FILE", requires = "replay")]
    save: Option<PathBuf>,
    #[command(flatten)]
    tracing: Tracing,
}

fn seed_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("use two rising whole numbers, such as 0..10000")
}

/// Of a long list of seeds, the summary names this many.
const NAMED_SEEDS: usize = 10;

/// The severe breaches of one kind, and the seeds that had any.
#[derive(Default, Serialize)]
struct Breaches {
    count: u64,
    seeds: BTreeSet<u64>,
}

#[derive(Default, Serialize)]
struct Totals {
    tried: u64,
    failed: u64,
    /// For each verdict, and for invalid runs, the seeds that failed so.
    failures: BTreeMap<String, BTreeSet<u64>>,
    /// By the name of each count in a report's `severe`.
    severe: BTreeMap<&'static str, Breaches>,
    /// For each verdict, how many seeds could have broken it and did not.
    kept: BTreeMap<String, u64>,
    packets: u64,
    guard_drops: u64,
    /// Seeds in which a working tunnel was declared dead. That breaks no promise.
    false_downs: BTreeSet<u64>,
    /// The longest that a flow waited for a path, and in which seed.
    longest_wait_s: f64,
    longest_wait_seed: u64,
}

impl Totals {
    fn add(&mut self, trial: &Trial) {
        let failures = trial.failures();
        self.tried += 1;
        self.failed += u64::from(!failures.is_empty());
        for (what, _) in failures {
            self.failures.entry(what.into()).or_default().insert(trial.seed);
        }
        let report = &trial.report;
        for promise in &report.promises {
            *self.kept.entry(promise.name.clone()).or_default() +=
                u64::from(promise.verdict == Verdict::Kept);
        }
        for (kind, count) in report.severe.iter().flat_map(Severe::counts) {
            let breaches = self.severe.entry(kind).or_default();
            breaches.count += count;
            breaches.seeds.extend((count > 0).then_some(trial.seed));
        }
        self.packets += report.packets;
        self.guard_drops += report.guard_drops.unwrap_or(0);
        self.false_downs.extend((report.false_downs > Some(0)).then_some(trial.seed));
        let wait_s = report.outage_s.all.max.max(report.rejoin_s.max).max(report.stray_dark_s.max);
        if (wait_s, trial.seed) > (self.longest_wait_s, self.longest_wait_seed) {
            (self.longest_wait_s, self.longest_wait_seed) = (wait_s, trial.seed);
        }
    }

    fn summary(&self) -> String {
        let Self { tried, failed, packets, guard_drops, longest_wait_s, longest_wait_seed, .. } = self;
        let count = |seeds: &BTreeSet<u64>| {
            let first: Vec<_> = seeds.iter().take(NAMED_SEEDS).collect();
            format!("{}, first in seeds {first:?}", seeds.len())
        };
        let mut lines = vec![format!("{failed} of {tried} schedules failed.")];
        lines.extend(self.failures.iter().map(|(what, seeds)| format!("  {what}: {}", count(seeds))));
        lines.push("Schedules with severe breaches:".into());
        lines.extend(self.severe.iter().map(|(kind, breaches)| match breaches.count {
            0 => format!("  {kind}: 0"),
            in_all => format!("  {kind}: {}, with {in_all} in all", count(&breaches.seeds)),
        }));
        let kept: Vec<_> = self.kept.iter().map(|(name, seeds)| format!("{name} in {seeds}")).collect();
        lines.push(format!("Tested and kept: {}.", kept.join(", ")));
        lines.push(format!("{packets} tracer packets, {guard_drops} of them dropped to prevent a revisit."));
        lines.push(format!(
            "The longest wait for a path was {longest_wait_s:.3} s, in seed {longest_wait_seed}."
        ));
        if !self.false_downs.is_empty() {
            lines.push(format!(
                "Schedules with a working tunnel declared dead: {}.",
                count(&self.false_downs)
            ));
        }
        lines.join("\n")
    }
}

/// What there is to say of one seed: nothing if it passed.
fn failure_lines(trial: &Trial, as_json: bool) -> Vec<String> {
    let (failures, Trial { seed, about, .. }, replay) = (trial.failures(), trial, trial.replay_command());
    if as_json && !failures.is_empty() {
        let failures = BTreeMap::from_iter(failures);
        let severe = trial.report.severe;
        let line =
            json!({"seed": seed, "about": about, "replay": replay, "failures": failures, "severe": severe});
        return vec![line.to_string()];
    }
    failures.iter().map(|(what, evidence)| format!("{replay}  # {what}: {evidence} ({about})")).collect()
}

pub fn search(args: Args) -> Result<ExitCode> {
    let family =
        Family::ALL.into_iter().find(|it| it.name() == args.family).expect("the parser takes only these");
    if let Some(seed) = args.replay {
        let file = family.scenario(seed);
        if let Some(path) = &args.save {
            write_file(path, &file.to_json())?;
        }
        let report = simulate(&file.resolve()?, Options::default(), &args.tracing)?;
        _ = writeln!(io::stdout(), "{}\n{report}", file.about);
        return Ok(ExitCode::from(report.exit_code()));
    }
    let (count, shared) =
        (args.seeds.end - args.seeds.start, Mutex::new((Totals::default(), Progress::start())));
    family.search(args.seeds, |trial| {
        let (totals, progress) = &mut *shared.lock().expect("no panic under the lock");
        totals.add(&trial);
        failure_lines(&trial, args.json).iter().for_each(|line| _ = writeln!(io::stdout(), "{line}"));
        progress.show(|| format!("{} of {count} tried, {} failed", totals.tried, totals.failed));
    });
    let (totals, _) = shared.into_inner().expect("no panic under the lock");
    let status = ExitCode::from(u8::from(totals.failed > 0));
    let summary = if args.json { json!({"totals": totals}).to_string() } else { totals.summary() };
    _ = writeln!(io::stdout(), "{summary}");
    Ok(status)
}
