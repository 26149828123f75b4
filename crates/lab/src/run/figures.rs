//! What only a run of real daemons measures: the `run` section of the report, and whether the run is valid.

use neap_judge::ByCause;
use neap_scenario::{Nanos, to_seconds};
use serde::Serialize;

use super::lab::Lab;
use super::tallies::{Carried, CommandOutcome, Lateness, PartTally, Spread, Usage};

/// Beyond these the shaper's own delay would be mistaken for a queue, or its silence for a failure.
const SHAPER_P99_LIMIT_MS: f64 = 2.0;
const SHAPER_MAX_LIMIT_MS: f64 = 150.0;
/// Beyond this the flows come in bursts that the scenario does not have.
const SENDER_P99_LIMIT_MS: f64 = 20.0;
/// Beyond this a sender's records may miss their place in the recorder's order.
const SENDER_MAX_LIMIT_MS: f64 = 350.0;
/// The judge takes each event to happen at its time.
const EVENT_MAX_LIMIT_MS: f64 = 500.0;
/// A tenth of the loss that ends calm. Control packets are lost with the probes, and daemons would notice more.
const TRANSPORT_LOSS_LIMIT: f64 = 1e-4;
/// If the mean daemon waits for a core for more of the time than this, delays and failures are mostly the machine's.
const STARVED_LIMIT_PERCENT: f64 = 50.0;

#[derive(Serialize)]
pub struct RunFigures {
    pub cores: usize,
    pub encrypted: bool,
    pub sealed: bool,
    pub set_up_s: f64,
    /// The lab's own CPU time per second, the kernel's work on its packets included.
    pub lab_cores: f64,
    pub daemon: DaemonFigures,
    pub traffic: TrafficFigures,
    pub shaper: ShaperSummary,
    /// In the last minute. A sealed probe cannot carry the times that this takes.
    pub excess_ms: Option<ByCause>,
    /// The outages by the daemons' own logs.
    pub unrouted_s: Spread,
    /// When the lab was done with each event, against the scenario's time for it.
    pub event_lateness_ms: Spread,
    pub commands: Vec<CommandOutcome>,
    pub between_parts: TransportFigures,
    pub parts: Vec<PartFigures>,
}

#[derive(Serialize)]
pub struct TransportFigures {
    pub packets: u64,
    pub lost: u64,
    pub datagrams: u64,
    /// From a datagram's first packet to its arrival.
    pub crossing_ms: Spread,
    /// How long after it was due each packet came.
    pub lateness_ms: Spread,
    /// The longest time of which all that one shaper sent to one part may be lost.
    pub longest_gap_ms: f64,
    /// The most by which the parts' clocks can have differed from the first's.
    pub clock_doubt_ms: Spread,
}

#[derive(Serialize)]
pub struct PartFigures {
    pub nodes: usize,
    pub cores: usize,
    /// Its shapers never slept, so `lab_cores` includes all the time that the daemons left them.
    pub seated: bool,
    pub lab_cores: f64,
    pub daemon_cores: f64,
    pub starved_percent: f64,
    pub shaper_pps: f64,
    pub shaper_lateness_ms: Spread,
    pub drift_ppm: f64,
}

/// Over the nodes. The shares are from time 0.
#[derive(Serialize)]
pub struct DaemonFigures {
    pub cpu_percent: Spread,
    /// Time that its threads spent waiting for a core. Much of it means that the machine is too small or busy.
    pub starved_percent: Spread,
    /// The time that it ran before time 0, and the time that it waited for a core then.
    pub start_cpu_s: Spread,
    pub start_starved_s: Spread,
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
    pub outage_probe_gap_ms: f64,
    pub bulk_mbit: f64,
    pub slowest_tunnel_pps: f64,
    pub sender_lateness_ms: Spread,
}

impl TrafficFigures {
    fn new(lab: &Lab, carried: Carried, late: Spread) -> Self {
        let scenario = &lab.scenario;
        let mean_bytes = carried.sent_bytes.checked_div(carried.sent);
        let packet_bytes = mean_bytes.map_or(lab.probing.packet_bytes, |bytes| bytes as u16);
        let (seconds, slowest_bps) = (to_seconds(scenario.duration), super::probing::slowest_bps(scenario));
        let mbit = |bytes: u64| bytes as f64 * 8e-6 / seconds;
        Self {
            flows: scenario.flows.len(),
            packet_bytes,
            sent_mbit: mbit(carried.sent_bytes),
            delivered_mbit: mbit(carried.delivered_bytes),
            sent_pps: carried.sent as f64 / seconds,
            extra_probes: carried.extra_probes,
            outage_probe_gap_ms: carried.longest_fast_gap as f64 / 1e6,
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
    fn new(parts: &[PartTally], duration: Nanos) -> Self {
        let threads = || parts.iter().flat_map(|part| &part.shapers);
        Self {
            threads: threads().count(),
            real_time: threads().all(|thread| thread.real_time),
            pps: threads().map(|thread| thread.lateness.0.len()).sum::<u64>() as f64 / to_seconds(duration),
            lateness_ms: Lateness::merged(threads().map(|thread| &thread.lateness)),
        }
    }
}

impl TransportFigures {
    fn new(parts: &[PartTally]) -> Self {
        let transports = || parts.iter().map(|part| &part.transport);
        let packets: u64 =
            parts.iter().flat_map(|part| &part.shapers).map(|shaper| shaper.sent_to_parts).sum();
        Self {
            packets,
            lost: packets.saturating_sub(transports().map(|transport| transport.received).sum()),
            datagrams: transports().map(|transport| transport.datagrams).sum(),
            crossing_ms: Lateness::merged(transports().map(|transport| &transport.crossing)),
            lateness_ms: Lateness::merged(transports().map(|transport| &transport.lateness)),
            longest_gap_ms: transports().map(|transport| transport.longest_gap).max().unwrap_or(0) as f64
                / 1e6,
            clock_doubt_ms: Lateness::merged(transports().map(|transport| &transport.clock_doubt)),
        }
    }
}

impl PartFigures {
    fn new(part: &PartTally, duration: Nanos) -> Self {
        let shaper = ShaperSummary::new(std::slice::from_ref(part), duration);
        Self {
            nodes: part.daemons.len(),
            cores: part.cores,
            seated: part.seated,
            lab_cores: part.lab_cores,
            daemon_cores: part.daemons.iter().map(|usage| usage.cpu_percent / 100.0).sum(),
            starved_percent: Spread::of(part.daemons.iter().map(|usage| usage.starved_percent).collect())
                .mean,
            shaper_pps: shaper.pps,
            shaper_lateness_ms: shaper.lateness_ms,
            drift_ppm: part.transport.drift_ppm,
        }
    }
}

impl RunFigures {
    pub fn new(
        lab: &Lab,
        carried: Carried,
        excess_ms: ByCause,
        unrouted: &[Nanos],
        parts: Vec<PartTally>,
    ) -> Self {
        let duration = lab.scenario.duration;
        let daemons = |figure: fn(&Usage) -> f64| {
            Spread::of(parts.iter().flat_map(|part| &part.daemons).map(figure).collect())
        };
        Self {
            cores: parts.iter().map(|part| part.cores).sum(),
            encrypted: lab.wiretap.is_some(),
            sealed: lab.follower.is_some(),
            set_up_s: to_seconds(parts.iter().map(|part| part.set_up).max().unwrap_or(0)),
            lab_cores: parts.iter().map(|part| part.lab_cores).sum(),
            daemon: DaemonFigures {
                cpu_percent: daemons(|usage| usage.cpu_percent),
                starved_percent: daemons(|usage| usage.starved_percent),
                start_cpu_s: daemons(|usage| usage.start_cpu_s),
                start_starved_s: daemons(|usage| usage.start_starved_s),
                peak_memory_mib: daemons(|usage| usage.peak_memory_mib),
            },
            traffic: TrafficFigures::new(
                lab,
                carried,
                Lateness::merged(parts.iter().flat_map(|part| &part.senders)),
            ),
            shaper: ShaperSummary::new(&parts, duration),
            excess_ms: lab.follower.is_none().then_some(excess_ms),
            unrouted_s: Spread::of(unrouted.iter().copied().map(to_seconds).collect()),
            event_lateness_ms: Lateness::merged(parts.iter().map(|part| &part.events)),
            between_parts: TransportFigures::new(&parts),
            parts: parts.iter().map(|part| PartFigures::new(part, duration)).collect(),
            commands: parts.into_iter().flat_map(|part| part.commands).collect(),
        }
    }

    /// The ways in which the lab itself failed to keep up.
    pub fn shortcomings(&self) -> Vec<String> {
        let (shaper, senders) = (self.shaper.lateness_ms, self.traffic.sender_lateness_ms);
        let transport = &self.between_parts;
        let checks = [
            ("packets between machines", "p99", transport.lateness_ms.p99, SHAPER_P99_LIMIT_MS),
            ("packets between machines", "worst", transport.lateness_ms.max, SHAPER_MAX_LIMIT_MS),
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
        let lossy = transport.lost as f64 > TRANSPORT_LOSS_LIMIT * transport.packets as f64
            || transport.longest_gap_ms > SHAPER_MAX_LIMIT_MS;
        let loss = lossy.then(|| {
            format!(
                "{} of {} packets were lost between machines, in gaps of up to {:.0} ms; the limits are {}% and \
                 {SHAPER_MAX_LIMIT_MS} ms; use a smaller --scale or a better network",
                transport.lost,
                transport.packets,
                transport.longest_gap_ms,
                TRANSPORT_LOSS_LIMIT * 100.0
            )
        });
        failed.map(reason).chain(loss).collect()
    }

    /// Why a run that kept its promises shows little. Starved daemons are no excuse for a broken one.
    pub fn starvation(&self) -> Option<String> {
        starvation(self.daemon.starved_percent)
    }
}

fn starvation(percent: Spread) -> Option<String> {
    (percent.mean > STARVED_LIMIT_PERCENT).then(|| {
        format!(
            "the daemons fell behind: the mean one waited for a core {:.0}% of the time, limit {STARVED_LIMIT_PERCENT}%; \
             use a smaller --scale, more cores or a quieter machine",
            percent.mean
        )
    })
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
        if let Some(ByCause { path, sending, queues, hosts }) = self.excess_ms {
            writeln!(
                f,
                "p99 excess by cause: path {:.2} ms, sending {:.2}, queues {:.2}, hosts {:.2}",
                path.p99, sending.p99, queues.p99, hosts.p99
            )?;
        }
        if self.parts.len() > 1 {
            let TransportFigures { packets, lost, crossing_ms, lateness_ms, .. } = self.between_parts;
            writeln!(
                f,
                "{packets} packets went between {} parts: {lost} lost, p99 {:.2} ms on the way and {:.2} ms late",
                self.parts.len(),
                crossing_ms.p99,
                lateness_ms.p99
            )?;
        }
        write!(
            f,
            "the mean daemon took {:.2}% of a core and {:.1} MiB, and waited for a core {:.2}% of the time; \
             the worst waited {:.2}%\n\
             before time 0 the mean daemon ran for {:.2} s, and waited for a core for {:.2} s\n\
             the lab took {:.1} of {} cores",
            daemon.cpu_percent.mean,
            daemon.peak_memory_mib.mean,
            daemon.starved_percent.mean,
            daemon.starved_percent.max,
            daemon.start_cpu_s.mean,
            daemon.start_starved_s.mean,
            self.lab_cores,
            self.cores
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_whose_daemons_mostly_waited_for_a_core_is_invalid() {
        assert_eq!(starvation(Spread::of(vec![2.0, 10.0, 90.0])), None);
        assert!(starvation(Spread::of(vec![70.0, 90.0])).unwrap().contains("waited for a core 80%"));
    }
}
