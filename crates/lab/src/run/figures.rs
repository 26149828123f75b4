//! What only a run of real daemons measures: the `run` section of the report, and whether the run is valid.

use hdrhistogram::Histogram;
use neap_scenario::{Nanos, Scenario, to_seconds};
use serde::Serialize;

/// Beyond these the shaper's own delay would be mistaken for a queue, or its silence for a failure.
const SHAPER_P99_LIMIT_MS: f64 = 2.0;
const SHAPER_MAX_LIMIT_MS: f64 = 150.0;
/// Beyond this the flows come in bursts that the scenario does not have.
const SENDER_P99_LIMIT_MS: f64 = 20.0;
/// Beyond this a sender's records may miss their place in the recorder's order.
const SENDER_MAX_LIMIT_MS: f64 = 350.0;
/// The judge takes each event to happen at its time.
const EVENT_MAX_LIMIT_MS: f64 = 500.0;

/// How late something happened, in nanoseconds.
pub struct Lateness(Histogram<u64>);

impl Lateness {
    pub fn new() -> Self {
        Self(Histogram::new_with_max(1 << 40, 2).expect("the bounds are valid"))
    }

    pub fn record(&mut self, late: Nanos) {
        self.0.saturating_record(late);
    }

    pub fn merged<'a>(parts: impl Iterator<Item = &'a Self>) -> Spread {
        let all = parts.fold(Self::new().0, |all, part| all + &part.0);
        let ms = |quantile| all.value_at_quantile(quantile) as f64 / 1e6;
        Spread { mean: all.mean() / 1e6, p50: ms(0.5), p99: ms(0.99), max: ms(1.0) }
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let Some(&max) = values.last() else { return Self::default() };
        let count = values.len() as f64;
        let at = |quantile: f64| values[(quantile * count).ceil() as usize - 1];
        Self { mean: values.iter().sum::<f64>() / count, p50: at(0.5), p99: at(0.99), max }
    }
}

pub struct ShaperFigures {
    pub real_time: bool,
    pub packets: u64,
    pub lateness: Lateness,
}

/// The traffic whose fate is known so far.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    /// The steady flows' regular probes.
    pub sent: u64,
    pub delivered: u64,
    pub extra_probes: u64,
    pub bulk_bytes: u64,
}

#[derive(Serialize)]
pub struct RunFigures {
    pub cores: usize,
    pub encrypted: bool,
    pub set_up_s: f64,
    /// The lab's own CPU time per second, the kernel's work on its packets included.
    pub lab_cores: f64,
    pub daemon: DaemonFigures,
    pub traffic: TrafficFigures,
    pub shaper: ShaperSummary,
    /// When the lab was done with each event, against the scenario's time for it.
    pub event_lateness_ms: Spread,
    pub commands: Vec<CommandOutcome>,
}

/// Over the nodes, from time 0.
#[derive(Serialize)]
pub struct DaemonFigures {
    pub cpu_percent: Spread,
    /// Time that its threads spent waiting for a core. Much of it means that the machine is too small or busy.
    pub starved_percent: Spread,
    pub peak_memory_mib: Spread,
}

#[derive(Serialize)]
pub struct TrafficFigures {
    pub flows: usize,
    pub packet_bytes: u16,
    pub sent_mbit: f64,
    pub delivered_mbit: f64,
    pub sent_pps: f64,
    pub extra_probes: u64,
    pub bulk_mbit: f64,
    pub slowest_tunnel_pps: f64,
    pub sender_lateness_ms: Spread,
}

impl TrafficFigures {
    pub fn new(carried: Carried, scenario: &Scenario, packet_bytes: u16, late: Spread) -> Self {
        let (seconds, slowest_bps) = (to_seconds(scenario.duration), super::traffic::slowest_bps(scenario));
        let mbit = |bytes: u64| bytes as f64 * 8e-6 / seconds;
        Self {
            flows: scenario.flows.len(),
            packet_bytes,
            sent_mbit: mbit(carried.sent * u64::from(packet_bytes)),
            delivered_mbit: mbit(carried.delivered * u64::from(packet_bytes)),
            sent_pps: carried.sent as f64 / seconds,
            extra_probes: carried.extra_probes,
            bulk_mbit: mbit(carried.bulk_bytes),
            slowest_tunnel_pps: slowest_bps / 8.0 / f64::from(packet_bytes),
            sender_lateness_ms: late,
        }
    }
}

#[derive(Serialize)]
pub struct ShaperSummary {
    pub threads: usize,
    pub real_time: bool,
    /// Packets of every kind, counted once for each tunnel that they crossed.
    pub pps: f64,
    pub lateness_ms: Spread,
}

impl ShaperSummary {
    pub fn new(threads: &[ShaperFigures], duration: Nanos) -> Self {
        Self {
            threads: threads.len(),
            real_time: threads.iter().all(|thread| thread.real_time),
            pps: threads.iter().map(|thread| thread.packets).sum::<u64>() as f64 / to_seconds(duration),
            lateness_ms: Lateness::merged(threads.iter().map(|thread| &thread.lateness)),
        }
    }
}

#[derive(Serialize)]
pub struct CommandOutcome {
    pub node: String,
    pub command: String,
    /// Null if it was still running at the end, or died of a signal.
    pub exit_code: Option<i32>,
}

impl RunFigures {
    /// The ways in which the lab itself failed to keep up.
    pub fn shortcomings(&self) -> Vec<String> {
        let (shaper, senders) = (self.shaper.lateness_ms, self.traffic.sender_lateness_ms);
        let checks = [
            ("shaper", "p99", shaper.p99, SHAPER_P99_LIMIT_MS),
            ("shaper", "worst", shaper.max, SHAPER_MAX_LIMIT_MS),
            ("senders", "p99", senders.p99, SENDER_P99_LIMIT_MS),
            ("senders", "worst", senders.max, SENDER_MAX_LIMIT_MS),
            ("events", "worst", self.event_lateness_ms.max, EVENT_MAX_LIMIT_MS),
        ];
        let failed = checks.into_iter().filter(|&(_, _, late, limit)| late > limit);
        let reason = |(who, figure, late, limit): (&str, &str, f64, f64)| {
            format!(
                "the {who} fell behind: {figure} lateness {late:.1} ms, limit {limit} ms; \
                 use a smaller --scale or a quieter machine"
            )
        };
        failed.map(reason).collect()
    }
}

impl std::fmt::Display for RunFigures {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { daemon, traffic, shaper, .. } = self;
        writeln!(
            f,
            "carried {:.1} of {:.1} Mbit/s in {:.0} packets/s of {} bytes, and {:.1} Mbit/s of TCP",
            traffic.delivered_mbit,
            traffic.sent_mbit,
            traffic.sent_pps,
            traffic.packet_bytes,
            traffic.bulk_mbit
        )?;
        writeln!(
            f,
            "shaped {:.0} packets/s, p99 {:.2} ms late; the slowest tunnel holds {:.0} packets/s",
            shaper.pps, shaper.lateness_ms.p99, traffic.slowest_tunnel_pps
        )?;
        write!(
            f,
            "the mean daemon took {:.2}% of a core and {:.1} MiB, and waited for a core {:.2}% of the time\n\
             the lab took {:.1} of {} cores",
            daemon.cpu_percent.mean,
            daemon.peak_memory_mib.mean,
            daemon.starved_percent.mean,
            self.lab_cores,
            self.cores
        )
    }
}
