//! The course of one part inside its sandbox: start, converge, play the events, and gather the report.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use neap_judge::{Judge, Mode, Report, Setup};
use neap_scenario::{MILLISECOND, Nanos, SECOND, from_seconds, to_seconds};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use super::clerk::Clerk;
use super::commands::Commands;
use super::daemon::Daemon;
use super::figures::{Carried, FerryTally, Lateness, PartTally, RunFigures, ShaperTally};
use super::findings::Logged;
use super::fleet::Fleet;
use super::parts::FIRST;
use super::parts::ferry::Arrivals;
use super::recorder::Recorder;
use super::shaper::Shaper;
use super::sys::priority;
use super::traffic::Clients;
use super::{Args, Lab, converge, join, spawn, tables, tell, traffic};
use crate::trial::Progress;

/// What one thread is given to do. A packet that wakes a daemon on an idle virtual core takes about 25 µs.
const SHAPER_PPS: f64 = 25_000.0;
const CLIENT_PPS: f64 = 12_000.0;
/// A rough figure, used only to choose the number of threads.
const HOPS: f64 = 4.0;
/// Time 0 is fixed this far ahead, so that every part has heard of it when it comes.
const NOTICE: Nanos = 200 * MILLISECOND;

/// What each part hands in at the end.
#[derive(Serialize, Deserialize)]
struct Results {
    tally: PartTally,
    logged: Vec<(Nanos, Logged)>,
    invalid: Vec<String>,
}

/// Every part returns the same report.
pub fn play(
    lab: &'static Lab,
    daemon: &'static dyn Daemon,
    mut commands: Commands,
    args: &Args,
) -> Result<Report> {
    let Lab { scenario, clock, conference, .. } = lab;
    let set_up = clock.own();
    let (shaper_count, client_count) = thread_counts(lab);
    let clients = (0..client_count).map(|share| Clients::new(lab, share, client_count));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let setup = Setup {
        mode: Mode::Run,
        subject: args.daemon.to_string(),
        seed: scenario.seed,
        packet_bytes: lab.packet_bytes.into(),
        sees_tables: daemon.insight().is_some(),
    };
    let mut judge = Judge::new(scenario, setup);
    let (arrivals, shapers) = start_tunnels(lab, shaper_count)?;

    tell(format!(
        "made {} of {} nodes in {:.1} s; starting {}",
        lab.division.nodes.len(),
        scenario.nodes.len(),
        to_seconds(set_up),
        args.daemon
    ));
    let started = clock.now();
    let mut fleet = Fleet::start(lab, daemon, from_seconds(args.stagger))?;
    // This thread applies the events, and must do so on time however busy the daemons are.
    priority::favoured();
    let converged = converge::wait(lab, daemon, &mut fleet);
    if !matches!(converged, Ok(true)) {
        save_logs(&fleet, args)?;
        return converged.and_then(|_| share_report(lab, &(), |_| Ok(judge.finish())));
    }
    let converging = clock.now() - started;
    judge.converged(converging);
    tell(format!("converged in {:.1} s", to_seconds(converging)));

    fleet.mark_time_zero()?;
    let cpu_at_zero = own_cpu()?;
    let zero = conference.decide(&(), |_| Ok(clock.now() + NOTICE))?;
    clock.start_scenario(zero);
    let starts = judge.steady_starts();
    let clients: Vec<_> = clients.into_iter().map(|each| spawn("clients", move || each.run(zero))).collect();
    spawn("recorder", move || Recorder::new(lab, zero).run());
    let clerk = (conference.me == FIRST).then(|| spawn("clerk", move || Clerk::new(lab, judge).run()));
    let tables =
        daemon.insight().map(|insight| spawn("tables", move || tables::read_at(lab, insight, starts, zero)));
    lab.bulk.start(lab, zero)?;
    clock.sleep_until(zero);
    commands.start(lab)?;

    let mut events = Lateness::default();
    let mut invalid = follow_events(lab, &mut fleet, zero, &mut events)?;
    let lab_cores = (own_cpu()? - cpu_at_zero).as_secs_f64() / to_seconds(clock.time());
    let daemons = fleet.usage();
    tables.map(join).transpose()?;
    lab.observed.store(true, Relaxed);
    let clerk = clerk.map(join);
    conference.keep_step()?;
    fleet.freeze()?;
    lab.finished.store(true, Relaxed);
    let tally = PartTally {
        cores: lab.cores,
        set_up,
        lab_cores,
        daemons,
        shapers: shapers.into_iter().map(join).collect::<Result<_>>()?,
        senders: clients.into_iter().map(join).collect(),
        events,
        ferry: join(arrivals)?,
        commands: commands.outcomes(scenario),
    };
    // A failure from here on must not cost the report of a long run.
    let mut logged = Vec::new();
    let chores = [fleet.replay_changes(&mut logged), save_logs(&fleet, args)];
    invalid.extend(chores.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
    let results = Results { tally, logged, invalid };
    share_report(lab, &results, |results| report(lab, clerk.expect("the first part has a clerk"), results))
}

type Worker<T> = JoinHandle<Result<T>>;

/// Returns when every part keeps the same time and hears every other.
fn start_tunnels(lab: &'static Lab, count: usize) -> Result<(Worker<FerryTally>, Vec<Worker<ShaperTally>>)> {
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..count).map(|_| channel()).unzip();
    lab.conference.keep_step()?;
    let arrivals = spawn("arrivals", move || Arrivals::new(lab, senders).run());
    lab.ferry.await_time(lab)?;
    let shapers = receivers.into_iter().enumerate().map(|(share, arrivals)| {
        Shaper::new(lab, share, count, arrivals).map(|shaper| spawn("shaper", || shaper.run()))
    });
    // A daemon on the core of a busy shaper gets only what is left of it, and falls behind until it is moved.
    let busy = lab.division.pps > SHAPER_PPS * count as f64 && lab.cores > 2 * count;
    let start = || shapers.collect::<Result<_>>();
    let shapers = if busy { priority::set_aside(count, start)? } else { start() }?;
    lab.conference.keep_step()?;
    lab.ferry.await_others(lab)?;
    lab.conference.keep_step()?;
    Ok((arrivals, shapers))
}

fn report(lab: &Lab, mut clerk: Clerk, results: Vec<Results>) -> Result<Report> {
    let (mut tallies, mut spoiled) = (Vec::new(), Vec::new());
    for Results { tally, logged, invalid } in results {
        logged.iter().for_each(|(time, logged)| clerk.logged(*time, logged));
        tallies.push(tally);
        spoiled.extend(invalid);
    }
    let figures = RunFigures::new(lab, clerk.carried, tallies);
    tell(&figures);
    let mut report = clerk.judge.finish();
    report.invalid.extend(spoiled.into_iter().chain(figures.shortcomings()));
    report.run = Some(serde_json::to_value(figures)?);
    Ok(report)
}

/// Has the first part make the report from all parts' shares.
fn share_report<S: Serialize + serde::de::DeserializeOwned>(
    lab: &Lab,
    share: &S,
    make: impl FnOnce(Vec<S>) -> Result<Report>,
) -> Result<Report> {
    let json = lab.conference.decide(share, |shares| Ok(serde_json::to_string(&make(shares)?)?))?;
    Ok(serde_json::from_str(&json)?)
}

/// How many shapers and how many senders to run. Nothing preempts them, so they get only a share of the cores.
fn thread_counts(lab: &Lab) -> (usize, usize) {
    let Lab { scenario, division, .. } = lab;
    let share = division.nodes.len() as f64 / scenario.nodes.len() as f64;
    let extra = if scenario.events.is_empty() { 0.0 } else { share * lab.watch.alert_pps() };
    let probes = extra + traffic::peak_pps_from(scenario, lab.packet_bytes, |node| division.is_here(node));
    let threads =
        |wanted: f64, most: usize| (wanted.ceil() as usize).min(most).min(division.nodes.len()).max(1);
    (
        threads((division.pps + extra * HOPS) / SHAPER_PPS, lab.cores / 3),
        threads(probes / CLIENT_PPS, lab.cores / 4),
    )
}

/// Applies each event at its time and shows progress, until the end. Returns what makes the run invalid.
fn follow_events(lab: &Lab, fleet: &mut Fleet, zero: Nanos, late: &mut Lateness) -> Result<Vec<String>> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let mut events = scenario.events.iter().peekable();
    let mut crashes = Vec::new();
    let (mut progress, mut shown) = (Progress::start(), Carried::default());
    loop {
        let time = clock.time();
        if let Some(event) = events.next_if(|event| event.at <= time) {
            let what = scenario.describe(&event.action);
            fleet.apply(event).with_context(|| format!("cannot {what}"))?;
            late.record(clock.time().saturating_sub(event.at));
            if scenario.events.len() <= 50 {
                tell(format!("[{:4} s] {what}", to_seconds(event.at)));
            }
            continue;
        }
        clock.note_wall();
        crashes.extend(fleet.crashes().into_iter().inspect(|crash| tell(crash)));
        if time >= scenario.duration {
            return Ok(crashes);
        }
        progress.show(|| {
            if lab.conference.me != FIRST {
                return format!("of {:.0} s", to_seconds(scenario.duration));
            }
            let carried = *lab.progress.lock().unwrap();
            let (sent, delivered) = (carried.sent - shown.sent, carried.delivered - shown.delivered);
            shown = carried;
            format!(
                "of {:.0} s: {sent} more packets, {} lost",
                to_seconds(scenario.duration),
                sent - delivered
            )
        });
        let next = events.peek().map_or(scenario.duration, |event| event.at);
        clock.sleep_until(zero + next.min((time / SECOND + 1) * SECOND));
    }
}

fn save_logs(fleet: &Fleet, args: &Args) -> Result<()> {
    let Some(directory) = &args.logs else { return Ok(()) };
    fleet.save_logs(directory).with_context(|| format!("cannot copy the logs to {}", directory.display()))
}

fn own_cpu() -> Result<Duration> {
    Ok(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into())
}
