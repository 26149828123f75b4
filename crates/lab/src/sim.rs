//! `neap-lab sim`: the command line of the simulator.

use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use neap_judge::Report;
use neap_scenario::{Scenario, to_seconds};
use neap_sim::{LAWS, Options, Trace};

use crate::trial::{Common, Progress, refuse_to_overwrite};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    common: Common,
    /// Use this seed instead of the scenario's own
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The rule by which routes react to congestion
    #[arg(long, value_name = "NAME", default_value = LAWS[0].0, value_parser = LAWS.map(|law| law.0))]
    law: String,
    #[command(flatten)]
    tracing: Tracing,
}

#[derive(clap::Args)]
pub struct Tracing {
    /// Log link, route and flow changes here, with each busy tunnel's state every second
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Also log all of this node's tunnels, and the candidates of every route to it. May be repeated
    #[arg(long, value_name = "NODE", requires = "trace")]
    watch: Vec<String>,
}

pub fn sim(args: &Args) -> Result<ExitCode> {
    let scenario = args.common.load()?;
    if let Some(trace) = &args.tracing.trace {
        refuse_to_overwrite(&args.common.scenario, trace)?;
    }
    let law = LAWS.iter().position(|law| law.0 == args.law).expect("the parser takes only these");
    let options = Options { seed: args.seed, law, ..Options::default() };
    args.common.conclude(&simulate(&scenario, options, &args.tracing)?)
}

/// Runs the simulator with progress and its speed on standard error. The report holds no wall-clock time, so
/// that it is the same in every run.
pub fn simulate(scenario: &Scenario, options: Options, tracing: &Tracing) -> Result<Report> {
    let find = |name: &String| {
        let found = scenario.nodes.iter().position(|node| node.name == *name);
        found.with_context(|| {
            format!("--watch {name:?}: the scenario has no such node; use a name from `nodes`")
        })
    };
    let watched = tracing.watch.iter().map(find).collect::<Result<_>>()?;
    let create = |path: &PathBuf| {
        File::create(path).with_context(|| format!("--trace {}: cannot be written", path.display()))
    };
    let mut log = tracing.trace.as_ref().map(create).transpose()?.map(BufWriter::new);
    let options = Options { trace: log.as_mut().map(|log| Trace::new(log, watched)), ..options };

    let (mut progress, began, mut to_time_zero) = (Progress::start(), Instant::now(), None);
    let duration_s = to_seconds(scenario.duration);
    let report = neap_sim::simulate(scenario, options, |state| match state {
        neap_sim::Progress::Converging(time) => {
            progress.show(|| format!("converging for {:.1} s", to_seconds(time)));
        }
        neap_sim::Progress::Running(time) => {
            to_time_zero.get_or_insert_with(|| began.elapsed());
            progress.show(|| format!("at {:.0} of {duration_s} s", to_seconds(time)));
        }
    });
    let wall_s = began.elapsed().as_secs_f64();
    eprintln!(
        "Simulated in {wall_s:.1} s, {:.1} s of them before time 0: {:.1} times as fast as real time.",
        to_time_zero.unwrap_or_default().as_secs_f64(),
        duration_s / wall_s
    );
    Ok(report)
}
