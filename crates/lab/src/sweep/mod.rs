//! `neap-lab sweep`: fails each tunnel, node or site of a scenario in a copy of one simulated network, and ranks them by harm.

mod failure;
mod harm;
mod recorder;
mod trials;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use neap_cli::columns::table;
use neap_scenario::file::{ScenarioFile, TunnelEntry};
use neap_scenario::{FlowKind, Nanos, SECOND, Scenario};

use self::failure::Kind;
use self::harm::{Guesses, Harm};
use self::trials::Plan;
use crate::trial::number_within;

/// By then the flows of time 0 have found their room.
const WARM_UP: Nanos = 10 * SECOND;
/// Where demand does not fit, chance moves one run's figures by a fifth. A small network can afford several runs.
const MOST_SEEDS: u64 = 8;
const TUNNELS_FOR_ONE_SEED: u64 = 2000;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario, such as `neap map --scenario` writes. Its events are ignored, and the flows of its time 0 go on
    scenario: PathBuf,
    /// What to fail
    #[arg(long, value_enum, default_value = "tunnels")]
    fail: Kind,
    /// Try only so many, those that carry the most
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    busiest: u32,
    /// Multiply every flow's rate by this
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| number_within(text, 0.001, 1000.0))]
    load: f64,
    /// Run for this many seconds after each failure, and judge the last five [default: until it has settled, at most 15]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u64).range(6..=3600))]
    duration: Option<u64>,
    /// Take the mean of so many runs of each failure [default: 8, down to 1 for over 1,000 tunnels]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: Option<u64>,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// The scenario as it is at time 0, until a failure may come.
fn frozen(mut scenario: Scenario, args: &Args) -> Scenario {
    scenario.duration = WARM_UP;
    scenario.events.clear();
    scenario.flows.retain(|flow| flow.runs_at(0));
    for flow in &mut scenario.flows {
        (flow.stop, flow.rate_bps) = (Nanos::MAX, flow.rate_bps * args.load);
    }
    scenario
}

fn tabulate(harms: &[Harm], has_bulk: bool) -> String {
    let row = |it: &Harm| {
        [
            it.failure.clone(),
            format!("{:.1} Mbit/s", it.carried_mbit),
            it.loss.map_or("unknown".into(), |loss| {
                format!("{}{:.2}%", if it.guessed.is_empty() { "" } else { "~" }, loss * 100.0)
            }),
            if has_bulk { format!("{:.1} Mbit/s", it.bulk_mbit) } else { "-".into() },
            format!("{:.1} ms", it.excess_p99_ms),
            format!("{:.1} ms", it.added_ms.p99),
            format!("{:.1} ms", it.added_ms.max),
            it.slower_flows.to_string(),
            format!("{:.2} s", it.outage_s),
            match &it.guessed[..] {
                [] => "-".into(),
                [only] => only.clone(),
                [first, rest @ ..] => format!("{first}, and {} more", rest.len()),
            },
        ]
    };
    let headings = [
        "FAILURE",
        ">CARRIED",
        ">LOSS",
        ">BULK",
        ">P99 EXCESS",
        ">P99 ADDED",
        ">MOST ADDED",
        ">SLOWER",
        ">OUTAGE",
        "RESTS ON A GUESS",
    ];
    table(headings, harms.iter().map(row))
}

pub fn sweep(args: &Args) -> Result<ExitCode> {
    let context = || args.scenario.display().to_string();
    let mut file = ScenarioFile::read(&args.scenario).with_context(context)?;
    // A sweep is over before any tunnel could be found, and plays none of the file's events.
    (file.possible, file.discover, file.events) = Default::default();
    let seen_mbit = |it: &TunnelEntry| match it.guessed {
        Some(true) => it.seen_mbit.unwrap_or([Some(0.0); 2]),
        _ => [None; 2],
    };
    let seen_bps = file.tunnels.iter().flat_map(seen_mbit).map(|mbit| Some(mbit? * 1e6)).collect();
    let guesses = Guesses { seen_bps, load: args.load };
    let scenario = frozen(file.resolve().with_context(context)?, args);
    ensure!(
        !scenario.flows.is_empty(),
        "{}: no flow runs at time 0; export a fleet that carries traffic",
        context()
    );
    let all = args.fail.failures(&scenario, None).len();
    ensure!(all > 0, "{}: has none of those; give --fail another value", context());
    let affordable = (TUNNELS_FOR_ONE_SEED / scenario.tunnels.len().max(1) as u64).clamp(1, MOST_SEEDS);
    let (busiest, seeds) = (all.min(args.busiest as usize), args.seeds.unwrap_or(affordable));
    eprintln!(
        "Trying the busiest {busiest} of {all}. Seeds: {seeds}. Threads: {}.",
        rayon::current_num_threads()
    );
    let duration = args.duration.map(|seconds| seconds * SECOND);
    let mut harms = trials::run(Plan {
        scenario: &scenario,
        guesses: &guesses,
        kind: args.fail,
        busiest,
        duration,
        seeds,
    })?;
    harms.sort_by(|a, b| b.rank().cmp(&a.rank()).then(a.failure.cmp(&b.failure)));

    let has_bulk = scenario.flows.iter().any(|flow| flow.kind == FlowKind::Bulk);
    let text = if args.json { serde_json::to_string_pretty(&harms)? } else { tabulate(&harms, has_bulk) };
    _ = writeln!(io::stdout(), "{text}");
    if harms.iter().any(|it| !it.guessed.is_empty()) {
        eprintln!(
            "Some rows rest on a guess. Give this sweep's --json to `neap measure --sweep`, and export again."
        );
    }
    Ok(ExitCode::SUCCESS)
}
