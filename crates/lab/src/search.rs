//! `neap-lab search`: the command line of the seeded search.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::Result;
use neap_sim::Options;
use neap_sim::search::{self, Trial};

use crate::sim::{Tracing, simulate};
use crate::trial::{Progress, write_file};

#[derive(clap::Args)]
#[command(mut_arg("trace", |trace| trace.requires("replay")))]
pub struct Args {
    /// Try each seed from A up to, but not including, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = seed_range)]
    seeds: Range<u64>,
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

#[derive(Default)]
struct Totals {
    tried: u64,
    failed: u64,
    /// How many seeds failed in each way.
    failures: BTreeMap<String, u64>,
    packets: u64,
    guard_drops: u64,
    /// Seeds in which a working tunnel was declared dead. That breaks no promise.
    false_downs: Vec<u64>,
    /// The longest that a flow waited for a path, and in which seed.
    longest_wait: (f64, u64),
}

impl Totals {
    fn add(&mut self, trial: &Trial) {
        let failures = trial.failures();
        self.tried += 1;
        self.failed += u64::from(!failures.is_empty());
        for (what, evidence) in failures {
            *self.failures.entry(what.into()).or_default() += 1;
            _ = writeln!(io::stdout(), "{}  # {what}: {evidence} ({})", trial.replay_command(), trial.about);
        }
        let Some(report) = &trial.report else { return };
        self.packets += report.packets;
        self.guard_drops += report.guard_drops.unwrap_or(0);
        self.false_downs.extend((report.false_downs > Some(0)).then_some(trial.seed));
        let wait =
            (report.outage_s.all.max.max(report.rejoin_s.max).max(report.stray_dark_s.max), trial.seed);
        if wait > self.longest_wait {
            self.longest_wait = wait;
        }
    }

    fn summary(mut self) -> String {
        let Self { tried, failed, packets, guard_drops, longest_wait: (wait_s, seed), .. } = self;
        let mut lines = vec![format!("{failed} of {tried} schedules failed.")];
        lines.extend(self.failures.iter().map(|(what, count)| format!("  {what}: {count}")));
        lines.push(format!("{packets} tracer packets, {guard_drops} of them dropped to prevent a revisit."));
        lines.push(format!("The longest wait for a path was {wait_s:.3} s, in seed {seed}."));
        self.false_downs.sort_unstable();
        if let count @ 1.. = self.false_downs.len() {
            let first = &self.false_downs[..count.min(10)];
            lines.push(format!(
                "A working tunnel was declared dead in {count} schedules, first in seeds {first:?}."
            ));
        }
        lines.join("\n")
    }
}

pub fn search(args: Args) -> Result<ExitCode> {
    if let Some(seed) = args.replay {
        let file = search::scenario(seed);
        if let Some(path) = &args.save {
            write_file(path, &file.to_json())?;
        }
        let report = simulate(&file.resolve()?, Options::default(), &args.tracing)?;
        _ = writeln!(io::stdout(), "{}\n{report}", file.about);
        return Ok(ExitCode::from(report.exit_code()));
    }
    let (count, shared) =
        (args.seeds.end - args.seeds.start, Mutex::new((Totals::default(), Progress::start())));
    search::search(args.seeds, |trial| {
        let (totals, progress) = &mut *shared.lock().expect("no panic under the lock");
        totals.add(&trial);
        progress.show(|| format!("{} of {count} tried, {} failed", totals.tried, totals.failed));
    });
    let (totals, _) = shared.into_inner().expect("no panic under the lock");
    let status = ExitCode::from(u8::from(totals.failed > 0));
    _ = writeln!(io::stdout(), "{}", totals.summary());
    Ok(status)
}
