//! What a run's threads count, and each part hands to the first at the end.

use hdrhistogram::Histogram;
use neap_scenario::Nanos;
use serde::{Deserialize, Serialize};

/// How late something happened, or how long it took, in nanoseconds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(Nanos, u64)>", into = "Vec<(Nanos, u64)>")]
pub struct Lateness(pub Histogram<u64>);

impl Default for Lateness {
    fn default() -> Self {
        Self(Histogram::new_with_max(1 << 40, 2).expect("the bounds are valid"))
    }
}

impl From<Vec<(Nanos, u64)>> for Lateness {
    fn from(counts: Vec<(Nanos, u64)>) -> Self {
        let mut lateness = Self::default();
        counts.into_iter().for_each(|(late, count)| lateness.0.saturating_record_n(late, count));
        lateness
    }
}

impl From<Lateness> for Vec<(Nanos, u64)> {
    fn from(lateness: Lateness) -> Self {
        lateness.0.iter_recorded().map(|bin| (bin.value_iterated_to(), bin.count_at_value())).collect()
    }
}

impl Lateness {
    pub fn record(&mut self, late: Nanos) {
        self.0.saturating_record(late);
    }

    pub(super) fn merged<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Spread {
        let all = parts.into_iter().fold(Self::default().0, |all, part| all + &part.0);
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
    pub(super) fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let Some(&max) = values.last() else { return Self::default() };
        let count = values.len() as f64;
        let at = |quantile: f64| values[(quantile * count).ceil() as usize - 1];
        Self { mean: values.iter().sum::<f64>() / count, p50: at(0.5), p99: at(0.99), max }
    }
}

/// What one part has measured of itself.
#[derive(Serialize, Deserialize)]
pub struct PartTally {
    pub cores: usize,
    pub seated: bool,
    pub set_up: Nanos,
    pub lab_cores: f64,
    pub daemons: Vec<Usage>,
    pub shapers: Vec<ShaperTally>,
    pub senders: Vec<Lateness>,
    pub events: Lateness,
    pub transport: TransportTally,
    pub commands: Vec<CommandOutcome>,
}

/// One daemon's. The shares are from time 0, and the start is the time until then.
#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub cpu_percent: f64,
    pub starved_percent: f64,
    pub start_cpu_s: f64,
    pub start_starved_s: f64,
    pub peak_memory_mib: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ShaperTally {
    pub real_time: bool,
    /// Of each packet that it delivered.
    pub lateness: Lateness,
    /// The packets that it sent to other parts.
    pub sent_to_parts: u64,
}

/// What came from other parts.
#[derive(Default, Serialize, Deserialize)]
pub struct TransportTally {
    pub received: u64,
    pub datagrams: u64,
    pub crossing: Lateness,
    pub lateness: Lateness,
    pub longest_gap: Nanos,
    pub clock_doubt: Lateness,
    pub drift_ppm: f64,
}

/// The traffic whose fate is known so far.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    /// The steady flows' regular probes.
    pub sent: u64,
    pub delivered: u64,
    pub(super) sent_bytes: u64,
    pub(super) delivered_bytes: u64,
    pub extra_probes: u64,
    pub bulk_bytes: u64,
    /// The longest that a flow that was hit was left without a probe.
    pub longest_fast_gap: Nanos,
}

impl Carried {
    /// Counts a regular probe.
    pub fn count(&mut self, bytes: u16, delivered: bool) {
        self.sent += 1;
        self.sent_bytes += u64::from(bytes);
        if delivered {
            self.delivered += 1;
            self.delivered_bytes += u64::from(bytes);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct CommandOutcome {
    pub node: String,
    pub command: String,
    /// Null if it was still running at the end, or died of a signal.
    pub exit_code: Option<i32>,
}
