//! The report of one run. `docs/lab/report.md` gives the exact meaning of each field.

use serde::{Deserialize, Serialize};

use crate::Mode;

/// The version of the report's format. Fields may be added within a version.
pub const FORMAT: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub format: u32,
    pub scenario: String,
    pub mode: Mode,
    pub subject: String,
    pub seed: u64,
    pub scale: f64,
    pub duration_s: f64,
    pub nodes: usize,
    pub tunnels: usize,
    pub flows: usize,
    /// Why the run proves nothing. Empty for a valid run.
    pub invalid: Vec<String>,
    pub promises: Vec<Promise>,

    /// How many packets' journeys were checked.
    pub packets: u64,
    pub revisits: u64,
    /// Packets that were handed to the far host twice.
    #[serde(default)]
    pub duplicates: u64,
    pub table_loops: Option<u64>,
    pub guard_drops: Option<u64>,
    pub flaps: Option<u64>,
    pub excused_changes: Option<u64>,
    pub wire_flaps: u64,
    #[serde(default)]
    pub slow_flows: u64,
    #[serde(default)]
    pub slow_share: f64,
    #[serde(default)]
    pub stuck_flows: u64,
    /// `None` in the report of a release that did not count them.
    pub severe: Option<Severe>,
    /// How often a host or the lab's shaper stood still for over 0.2 s.
    #[serde(default)]
    pub stalls: u64,
    pub outage_s: Outages,
    /// How long flows stayed dark once their ends were alive and connected again.
    pub rejoin_s: Waits,
    /// Dark spells that no event explains.
    pub stray_dark_s: Waits,
    pub unrouted_pairs: Option<u64>,
    pub early_transit: u64,
    pub false_downs: Option<u64>,
    pub converged_s: Option<f64>,
    pub calm_after_s: Option<f64>,
    pub lost_gbit: f64,
    pub peak_control_bytes: f64,
    /// From 30 s to the end. `None` for a shorter run.
    pub overall: Option<Overall>,
    pub last_minute: LastMinute,
    /// `None` if the scenario has no protected flow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protected: Option<Protected>,
    /// The flows of high priority, from 30 s on. `None` if the scenario has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub high: Option<SomeFlows>,
    /// `None` if the scenario has no possible tunnels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub found: Option<Found>,
    /// `None` if the scenario has neither a metered tunnel nor a flow that is bound.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<Rules>,
    /// The first few working tunnels that were declared dead.
    pub false_down_examples: Vec<String>,

    /// What only the simulator measures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sim: Option<serde_json::Value>,
    /// What only a run of real daemons measures: CPU, memory, traffic carried and the shaper's lateness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run: Option<serde_json::Value>,
    pub series: Series,
}

/// The breaches that no reading of the promises would allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Severe {
    pub swings: u64,
    pub flaps: Option<u64>,
    pub dark: u64,
    pub slow: u64,
    pub stuck: u64,
}

impl Severe {
    /// Each count that the run could see, with the name of its field.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let Self { swings, flaps, dark, slow, stuck } = *self;
        let others = [("dark", dark), ("slow", slow), ("stuck", stuck)];
        [("swings", swings)].into_iter().chain(flaps.map(|flaps| ("flaps", flaps))).chain(others)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promise {
    pub name: String,
    pub verdict: Verdict,
    /// The figures behind the verdict, in words.
    pub evidence: String,
    /// The first few breaches: who, and when.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Kept,
    Broken,
    /// The run gave no occasion to test the promise.
    Untested,
}

/// A set of waiting times, in seconds. All zero if it is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outages {
    #[serde(flatten)]
    pub all: Waits,
    /// Flows that were still dark when the run ended. Their waits are counted up to the end.
    pub dark_at_end: usize,
    pub faults: Vec<Fault>,
}

/// The events of one instant, and the outages of the flows that they hit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub at_s: f64,
    pub what: String,
    #[serde(flatten)]
    pub outage: Waits,
    /// As the report's `calm_after_s`, up to the next event.
    pub calm_after_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overall {
    pub loss: f64,
    /// Unlike `loss`, it includes what the least lossy path would have lost.
    #[serde(default)]
    pub raw_loss: f64,
    pub excess_ms: Excess,
}

/// The figures of the protected flows, after repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Protected {
    pub raw_loss: f64,
    pub excess_ms: Excess,
    pub outage_s: Waits,
    /// Their repair packets' bytes over their own, at the ingress.
    pub overhead: f64,
    /// The steady flows that run beside them.
    pub others: SomeFlows,
}

/// The figures of a part of the steady flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SomeFlows {
    pub raw_loss: f64,
    pub excess_ms: Excess,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastMinute {
    pub loss: f64,
    pub excess_ms: Excess,
    /// Against the best path if all the possible tunnels were open. `None` if the scenario has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excess_over_possible_ms: Option<Excess>,
    /// `None` if no steady flow could be placed.
    pub ideal_p99_ms: Option<f64>,
    pub over_2x: u64,
    pub over_2x_any: u64,
    pub moves: u64,
    pub control_bytes: f64,
    pub bulk_mbit: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excess {
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// How the rules about paths were kept, and what the metered tunnels carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    /// Packets that crossed a tunnel or reached a node that their rule forbids.
    pub trespasses: u64,
    /// Flows that stayed on a metered tunnel for 70 s on end without need.
    pub overpaying_flows: u64,
    /// All that was offered to the metered tunnels, control packets and tests included.
    pub metered_gbit: f64,
    pub last_minute_metered_mbit: f64,
}

/// What has become of the possible tunnels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub possible: usize,
    /// At the end: in all, and at the node that has the most.
    pub open: usize,
    pub most_at_a_node: usize,
    /// How often one was opened and closed, and when that last happened.
    pub opened: usize,
    pub closed: usize,
    pub last_change_s: Option<f64>,
}

/// Figures over time. Entry `i` covers `step_s` seconds from `i * step_s`; null means nothing was measured.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series {
    pub step_s: u64,
    pub loss: Vec<Option<f32>>,
    pub excess_p99_ms: Vec<Option<f32>>,
    /// Per second: in the tables, or where those cannot be seen, on the wire.
    pub route_changes: Vec<f32>,
    /// Per node and second.
    pub control_bytes: Vec<f32>,
    pub tunnels: Vec<TunnelSeries>,
    /// When the topology changed.
    pub events_s: Vec<f64>,
}

/// One of the busiest tunnel directions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TunnelSeries {
    pub from: String,
    pub to: String,
    /// What was offered, as a share of the rate.
    pub load: Vec<Option<f32>>,
    pub queue_ms: Vec<Option<f32>>,
}

impl Report {
    /// The names of the promises that broke.
    pub fn broken(&self) -> Vec<&str> {
        self.promises.iter().filter(|p| p.verdict == Verdict::Broken).map(|p| p.name.as_str()).collect()
    }

    /// 0 if every promise held, 1 if one broke, 2 if the run is invalid.
    pub fn exit_code(&self) -> u8 {
        if self.invalid.is_empty() { u8::from(!self.broken().is_empty()) } else { 2 }
    }
}
