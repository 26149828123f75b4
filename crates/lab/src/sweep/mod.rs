//! `neap-lab sweep`: fails each tunnel, node or site of a scenario in a simulation of its own, and ranks them by harm.

mod failure;
mod harm;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use neap::columns::table;
use neap_scenario::file::ScenarioFile;
use neap_scenario::{FlowKind, Nanos, SECOND, Scenario, from_seconds};

use self::failure::Kind;
use self::harm::{FAILS_AT, Harm, WINDOW};
use crate::trial::{Progress, number_within};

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
    /// Run for this many seconds after each failure, and judge the last five
    #[arg(long, value_name = "S", default_value_t = 15.0, value_parser = |text: &str| number_within(text, 6.0, 3600.0))]
    duration: f64,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// The scenario as it is at time 0, for as long as a trial takes.
fn frozen(mut scenario: Scenario, args: &Args) -> Scenario {
    scenario.duration = FAILS_AT + from_seconds(args.duration).max(WINDOW + SECOND);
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
            format!("{:.2}%", it.loss * 100.0),
            if has_bulk { format!("{:.1} Mbit/s", it.bulk_mbit) } else { "-".into() },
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
    let file = ScenarioFile::read(&args.scenario).with_context(context)?;
    let guessed: Vec<_> = file.tunnels.iter().map(|it| it.guessed == Some(true)).collect();
    let scenario = frozen(file.resolve().with_context(context)?, args);
    ensure!(
        !scenario.flows.is_empty(),
        "{}: no flow runs at time 0; export a fleet that carries traffic",
        context()
    );
    let mut failures = failure::busiest_first(&scenario, args.fail);
    ensure!(!failures.is_empty(), "{}: has none of those; give --fail another value", context());
    let all = failures.len();
    failures.truncate(args.busiest as usize);
    eprintln!("Trying the busiest {} of {all}, on {} threads.", failures.len(), rayon::current_num_threads());
    failures.insert(0, failure::Failure::none());

    let (progress, played, done) = (Mutex::new(Progress::start()), AtomicU64::new(0), AtomicUsize::new(0));
    let advance = |time: Nanos| {
        let share = played.fetch_add(time, Relaxed) as f64 / scenario.duration as f64 / failures.len() as f64;
        let state =
            || format!("{:.0}%, {} of {} runs done", share * 100.0, done.load(Relaxed), failures.len());
        progress.lock().expect("showing progress does not panic").show(state);
    };
    let trial = |failure| {
        harm::assess(&scenario, failure, &guessed, &advance).inspect(|_| _ = done.fetch_add(1, Relaxed))
    };
    // Not a parallel iterator: a thread that waits inside one run would begin another, and hold the memory of both.
    let next = AtomicUsize::new(0);
    let work =
        || std::iter::from_fn(|| failures.get(next.fetch_add(1, Relaxed))).map(trial).collect::<Vec<_>>();
    let mut harms = rayon::broadcast(|_| work()).into_iter().flatten().collect::<Result<Vec<_>>>()?;
    harms.sort_by(|a, b| b.rank().cmp(&a.rank()).then(a.failure.cmp(&b.failure)));

    let has_bulk = scenario.flows.iter().any(|flow| flow.kind == FlowKind::Bulk);
    let text = if args.json { serde_json::to_string_pretty(&harms)? } else { tabulate(&harms, has_bulk) };
    _ = writeln!(io::stdout(), "{text}");
    Ok(ExitCode::SUCCESS)
}
