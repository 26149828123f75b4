//! The course of one run inside the sandbox: start, converge, play the events, and gather the report.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use neap_judge::{Judge, Mode, Report, Setup};
use neap_scenario::{FlowKind, Nanos, SECOND, from_seconds, to_seconds};
use nix::time::ClockId;

use super::commands::Commands;
use super::daemon::Daemon;
use super::figures::{Carried, Lateness, RunFigures, ShaperSummary, TrafficFigures};
use super::fleet::Fleet;
use super::recorder::Recorder;
use super::shaper::Shaper;
use super::sys::priority;
use super::traffic::Clients;
use super::{Args, Lab, bulk, converge, join, spawn, tables, tell, traffic};
use crate::trial::Progress;

/// What one thread is given to do. A packet that wakes a daemon on an idle virtual core takes about 25 µs.
const SHAPER_PPS: f64 = 25_000.0;
const CLIENT_PPS: f64 = 12_000.0;
/// Rough figures, used only to choose the number of threads.
const HOPS: f64 = 4.0;
const CONTROL_PPS: f64 = 15.0;

pub fn play(
    lab: &'static Lab,
    daemon: &'static dyn Daemon,
    mut commands: Commands,
    args: &Args,
) -> Result<Report> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let (shaper_count, client_count) = thread_counts(lab);
    let shapers = (0..shaper_count).map(|share| Shaper::new(lab, share, shaper_count));
    let shapers = shapers.map(|shaper| shaper.map(|shaper| spawn("shaper", || shaper.run())));
    let shapers = shapers.collect::<Result<Vec<_>>>()?;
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

    let set_up = clock.now();
    tell(format!(
        "made {} nodes and {} tunnels in {:.1} s; starting {}",
        scenario.nodes.len(),
        scenario.tunnels.len(),
        to_seconds(set_up),
        args.daemon
    ));
    let mut fleet = Fleet::start(lab, daemon, from_seconds(args.stagger))?;
    // This thread applies the events, and must do so on time however busy the daemons are.
    priority::favoured();
    let converged = converge::wait(lab, daemon, &mut fleet);
    if !matches!(converged, Ok(true)) {
        save_logs(&fleet, args)?;
        return converged.map(|_| judge.finish());
    }

    fleet.mark_time_zero()?;
    let cpu_at_zero = own_cpu()?;
    let zero = clock.start_scenario();
    judge.converged(zero - set_up);
    tell(format!("converged in {:.1} s", to_seconds(zero - set_up)));
    let starts = judge.steady_starts();
    let clients: Vec<_> = clients.into_iter().map(|each| spawn("clients", move || each.run(zero))).collect();
    let recorder = spawn("recorder", move || Recorder::new(lab, judge, zero).run());
    let tables =
        daemon.insight().map(|insight| spawn("tables", move || tables::read_at(lab, insight, starts, zero)));
    for flow in (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].kind == FlowKind::Bulk) {
        bulk::start(lab, flow, zero)?;
    }
    commands.start(lab)?;

    let mut events_late = Lateness::new();
    let mut invalid = follow_events(lab, &mut fleet, zero, &mut events_late)?;
    let lab_cores = (own_cpu()? - cpu_at_zero).as_secs_f64() / to_seconds(clock.now() - zero);
    let usage = fleet.usage();
    tables.map(join).transpose()?;
    lab.observed.store(true, Relaxed);
    let (mut judge, carried) = join(recorder);
    fleet.freeze()?;
    lab.finished.store(true, Relaxed);
    let shapers = shapers.into_iter().map(join).collect::<Result<Vec<_>>>()?;
    let clients: Vec<Lateness> = clients.into_iter().map(join).collect();

    let senders = Lateness::merged(clients.iter());
    let figures = RunFigures {
        cores: lab.cores,
        encrypted: lab.wiretap.is_some(),
        set_up_s: to_seconds(set_up),
        lab_cores,
        daemon: usage,
        traffic: TrafficFigures::new(carried, scenario, lab.packet_bytes, senders),
        shaper: ShaperSummary::new(&shapers, scenario.duration),
        event_lateness_ms: Lateness::merged([&events_late].into_iter()),
        commands: commands.outcomes(scenario),
    };
    tell(&figures);
    invalid.extend(figures.shortcomings());
    // A failure from here on must not cost the report of a long run.
    let chores = [fleet.replay_changes(&mut judge), save_logs(&fleet, args)];
    invalid.extend(chores.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
    let mut report = judge.finish();
    report.invalid.extend(invalid);
    report.run = Some(serde_json::to_value(figures)?);
    Ok(report)
}

/// How many shapers and how many senders to run. Nothing preempts them, so they get only a share of the cores.
fn thread_counts(lab: &Lab) -> (usize, usize) {
    let scenario = &lab.scenario;
    let probes = traffic::peak_pps(scenario, lab.packet_bytes);
    let probes = probes + if scenario.events.is_empty() { 0.0 } else { lab.watch.alert_pps() };
    let bulk = scenario.flows.iter().filter(|flow| flow.kind == FlowKind::Bulk);
    let segments: f64 = bulk.map(|flow| flow.rate_bps / 8.0 / 1000.0).sum();
    let shaped = (probes + segments) * HOPS + scenario.dirs() as f64 * CONTROL_PPS;
    let threads =
        |wanted: f64, most: usize| (wanted.ceil() as usize).min(most).min(scenario.nodes.len()).max(1);
    (threads(shaped / SHAPER_PPS, lab.cores / 3), threads(probes / CLIENT_PPS, lab.cores / 4))
}

/// Applies each event at its time and shows progress, until the end. Returns what makes the run invalid.
fn follow_events(lab: &Lab, fleet: &mut Fleet, zero: Nanos, late: &mut Lateness) -> Result<Vec<String>> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let mut events = scenario.events.iter().peekable();
    let mut crashes = Vec::new();
    let (mut progress, mut shown) = (Progress::start(), Carried::default());
    loop {
        let time = clock.now() - zero;
        if let Some(event) = events.next_if(|event| event.at <= time) {
            let what = scenario.describe(&event.action);
            fleet.apply(event.action).with_context(|| format!("cannot {what}"))?;
            late.record(clock.now() - zero - event.at);
            if scenario.events.len() <= 50 {
                tell(format!("[{:4} s] {what}", to_seconds(event.at)));
            }
            continue;
        }
        crashes.extend(fleet.crashes().into_iter().inspect(|crash| tell(crash)));
        if time >= scenario.duration {
            return Ok(crashes);
        }
        progress.show(|| {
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
