//! The course of one part inside its sandbox: start, converge, play the events, and gather the report.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use neap_judge::{Delays, Judge, Mode, Report, Setup};
use neap_scenario::{MILLISECOND, Nanos, SECOND, from_seconds, to_seconds};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use super::args::{Args, DaemonName};
use super::collector::Collector;
use super::commands::Commands;
use super::daemon::Daemon;
use super::figures::RunFigures;
use super::findings::Logged;
use super::fleet::Fleet;
use super::lab::Lab;
use super::parts::FIRST;
use super::parts::transport::{Incoming, await_others, await_time};
use super::recorder::Recorder;
use super::shaper::{self, Shaper};
use super::sys::priority;
use super::tallies::{Carried, Lateness, PartTally, ShaperTally, TransportTally};
use super::threads::{join, spawn, tell};
use super::traffic::Clients;
use super::watchdog::{self, Seat};
use super::{converge, tables, tcp, unrouted};
use crate::trial::Progress;

/// What one thread that sends probes is given to do.
const CLIENT_PPS: f64 = 12_000.0;
/// How often it sends, and how often if it has more to do than that. A daemon is then woken for several packets at once.
const CLIENT_TICKS: (Nanos, Nanos) = (250_000, MILLISECOND);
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
    let Lab { scenario, clock, coordinator, .. } = lab;
    let set_up = clock.own();
    let (count, tick) = client_threads(lab);
    let clients = (0..count).map(|share| Clients::new(lab, share, |node| node % count == share));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let setup = Setup {
        mode: Mode::Run,
        subject: args.daemon.to_string(),
        seed: scenario.seed,
        packet_bytes: lab.probing.packet_bytes.into(),
        sees_tables: daemon.insight().is_some(),
        delays: match args.daemon {
            DaemonName::Neap if args.builds.is_default() => Delays::OneWay,
            DaemonName::Neap => Delays::Either,
            _ => Delays::Mean,
        },
    };
    let mut judge = Judge::new(scenario, setup);
    let (arrivals, shapers) = start_tunnels(lab)?;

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
    let zero = coordinator.decide(&(), |_| Ok(clock.now() + NOTICE))?;
    clock.start_scenario(zero);
    let starts = judge.table_checks();
    let clients: Vec<_> =
        clients.into_iter().map(|each| spawn("clients", move || each.run(zero, tick))).collect();
    let (collector, tables) = priority::start_on(&lab.seating.spare, || {
        spawn("recorder", move || Recorder::new(lab, zero).run());
        let read = |insight| spawn("tables", move || tables::read_at(lab, insight, starts, zero));
        let collector =
            (coordinator.me == FIRST).then(|| spawn("collector", move || Collector::new(lab, judge).run()));
        (collector, daemon.insight().map(read))
    })?;
    tcp::start(lab, zero)?;
    clock.sleep_until(zero);
    commands.start(lab)?;

    let mut events = Lateness::default();
    let mut invalid = follow_events(lab, &mut fleet, zero, &mut events)?;
    let lab_cores = (own_cpu()? - cpu_at_zero).as_secs_f64() / to_seconds(clock.time());
    let daemons = fleet.usage();
    tables.map(join).transpose()?;
    lab.observed.store(true, Relaxed);
    let collector = collector.map(join);
    coordinator.barrier()?;
    fleet.freeze()?;
    lab.finished.store(true, Relaxed);
    let shapers: Vec<_> = shapers.into_iter().map(join).collect::<Result<_>>()?;
    let (shapers, senders): (_, Vec<_>) = shapers.into_iter().unzip();
    let tally = PartTally {
        cores: lab.cores,
        seated: lab.seating.is_seated(),
        set_up,
        lab_cores,
        daemons,
        shapers,
        senders: senders.into_iter().chain(clients.into_iter().map(join)).collect(),
        events,
        transport: join(arrivals)?,
        commands: commands.outcomes(scenario),
    };
    // A failure from here on must not cost the report of a long run.
    let mut logged = Vec::new();
    let chores = [fleet.replay_changes(&mut logged), save_logs(&fleet, args)];
    invalid.extend(chores.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
    let results = Results { tally, logged, invalid };
    share_report(lab, &results, |results| {
        report(lab, collector.expect("the first part has a collector"), results)
    })
}

type Worker<T> = JoinHandle<Result<T>>;
/// A shaper's figures, and how late it sent probes.
type Shaped = (ShaperTally, Lateness);

/// Returns when every part keeps the same time and hears every other.
fn start_tunnels(lab: &'static Lab) -> Result<(Worker<TransportTally>, Vec<Worker<Shaped>>)> {
    let seating = &lab.seating;
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..seating.shapers).map(|_| channel()).unzip();
    let seats: &[_] = receivers.iter().map(|_| Seat::default()).collect::<Vec<_>>().leak();
    lab.coordinator.barrier()?;
    let arrivals = priority::start_on(&seating.spare, || {
        seating.is_seated().then(|| spawn("watchdog", || watchdog::run(lab, seats)));
        spawn("arrivals", move || Incoming::new(lab, senders).run())
    })?;
    await_time(lab)?;
    let shapers = receivers.into_iter().enumerate().map(|(share, arrivals)| {
        let shaper = Shaper::new(lab, share, arrivals)?;
        if !seating.is_seated() {
            let ticks = || shaper.run(|tick| lab.clock.sleep_until(tick + shaper::TICK));
            return Ok(spawn("shaper", || Ok((ticks()?, Lateness::default()))));
        }
        let mut clients = Clients::new(lab, share, |node| seating.seat_of(node) == share)?;
        let spins = move || {
            let tally = shaper.run(|_| {
                lab.clock.zero().into_iter().for_each(|zero| clients.turn(zero));
                seats[share].give_way(lab.clock.now());
            });
            Ok((tally?, clients.lateness))
        };
        Ok(priority::start_on(seating.core(share), || spawn("shaper", spins))?)
    });
    let start = || shapers.collect::<Result<_>>();
    let shapers = if seating.apart { priority::set_aside(seating.shapers, start)? } else { start() }?;
    lab.coordinator.barrier()?;
    await_others(lab)?;
    lab.coordinator.barrier()?;
    Ok((arrivals, shapers))
}

fn report(lab: &Lab, mut collector: Collector, results: Vec<Results>) -> Result<Report> {
    let (mut tallies, mut logs, mut spoiled) = (Vec::new(), Vec::new(), Vec::new());
    for Results { tally, logged, invalid } in results {
        logs.extend(logged);
        tallies.push(tally);
        spoiled.extend(invalid);
    }
    collector.replay(&logs);
    let unrouted = if logs.is_empty() { Vec::new() } else { unrouted::waits(&lab.scenario, &logs) };
    let figures = RunFigures::new(lab, collector.carried, collector.causes.finish(), &unrouted, tallies);
    tell(&figures);
    let mut report = collector.judge.finish();
    let starvation = figures.starvation().filter(|_| report.broken().is_empty());
    report.invalid.extend(spoiled.into_iter().chain(figures.shortcomings()).chain(starvation));
    report.run = Some(serde_json::to_value(figures)?);
    Ok(report)
}

/// Has the first part make the report from all parts' shares.
fn share_report<S: Serialize + serde::de::DeserializeOwned>(
    lab: &Lab,
    share: &S,
    make: impl FnOnce(Vec<S>) -> Result<Report>,
) -> Result<Report> {
    let json = lab.coordinator.decide(share, |shares| Ok(serde_json::to_string(&make(shares)?)?))?;
    Ok(serde_json::from_str(&json)?)
}

/// How many threads send probes, unless the shapers do, and how often. Nothing preempts them, so they get only a share
/// of the cores.
fn client_threads(lab: &Lab) -> (usize, Nanos) {
    let Lab { scenario, division, .. } = lab;
    if lab.seating.is_seated() {
        return (0, 0);
    }
    let extra = lab.outage_probes.alert_pps(division.share());
    let probes = extra + lab.probing.peak_pps_from(scenario, |node| division.is_here(node));
    let wanted = (probes / CLIENT_PPS).ceil() as usize;
    let threads = wanted.min(lab.cores / 4).min(division.nodes.len()).max(1);
    (threads, if threads < wanted { CLIENT_TICKS.1 } else { CLIENT_TICKS.0 })
}

/// Applies each event at its time and shows progress, until the end. Returns what makes the run invalid.
fn follow_events(lab: &Lab, fleet: &mut Fleet, zero: Nanos, late: &mut Lateness) -> Result<Vec<String>> {
    let (scenario, clock) = (&lab.scenario, &lab.clock);
    let mut events = scenario.events.iter().peekable();
    let mut crashes = Vec::new();
    let (mut progress, mut shown) = (Progress::start(), Carried::default());
    let mut next_round = 0;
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
        let next_event = events.peek().map_or(scenario.duration, |event| event.at);
        let next = fleet.throttle(time)?.min(next_event);
        if time < next_round {
            clock.sleep_until(zero + next.min(next_round));
            continue;
        }
        next_round = ((time / SECOND + 1) * SECOND).min(scenario.duration);
        clock.note_wall();
        fleet.note_usage_in_turn(time / SECOND);
        crashes.extend(fleet.crashes().into_iter().inspect(|crash| tell(crash)));
        if time >= scenario.duration {
            return Ok(crashes);
        }
        progress.show(|| {
            if lab.coordinator.me != FIRST {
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
    }
}

fn save_logs(fleet: &Fleet, args: &Args) -> Result<()> {
    let Some(directory) = &args.logs else { return Ok(()) };
    fleet.save_logs(directory).with_context(|| format!("cannot copy the logs to {}", directory.display()))
}

fn own_cpu() -> Result<Duration> {
    Ok(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into())
}
