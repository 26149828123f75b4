//! What this node's own traffic has met on its way to each far site.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::history::Named;

/// Stands for the sites or classes that had no room of their own.
pub const OTHER: &str = "(other)";

/// The name under which a site's row is stored. Without a tenant it is the class's, and no name has a control character.
pub fn row_name(class: &str, tenant: Option<&str>) -> String {
    tenant.map_or_else(|| class.into(), |tenant| format!("{class}\t{tenant}"))
}

/// The class and the tenant.
pub fn split_row_name(name: &str) -> (&str, Option<&str>) {
    name.split_once('\t').map_or((name, None), |(class, tenant)| (class, Some(tenant)))
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    /// A site, or a node or an address in one.
    pub destination: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// Without it the span is a day, or as much of one as has passed since the first record.
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sla {
    /// The span, widened to whole minutes.
    pub since: Timestamp,
    pub until: Timestamp,
    /// Some packets since this time still await their reports, and are in no row.
    pub awaited_since: Option<Timestamp>,
    pub rows: Vec<Row>,
    /// By site, the packets that this node's own tenants forbade, and that are in no row.
    #[serde(default)]
    pub forbidden_packets: BTreeMap<String, u64>,
    /// If the question is about part of one minute, the sites that lost no packet in that part, whatever their rows say.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_at_other_times: BTreeSet<String>,
    /// The minutes that are in any of the `lacking`.
    pub lacking_minutes: u64,
    /// The earliest first. Only the latest thousand are listed.
    pub lacking: Vec<Lacking>,
    pub earlier_lacking: usize,
    /// Why the latest figures will not outlast a restart, if they will not.
    pub unsaved: Option<String>,
    /// The files of the span that could not be read, each with its error. Their minutes are lacking.
    #[serde(default)]
    pub unreadable: Vec<String>,
}

/// Where a destination is and has been.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The node that it stands for, or last stood for. A site has none.
    pub node: Option<Named>,
    /// The sites that its traffic has counted under, each with the time when that ended, if it has.
    pub sites: Vec<(String, Option<Timestamp>)>,
}

/// The packets of one class and tenant to one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub site: String,
    /// `None` for the packets that belong to no tenant.
    #[serde(default)]
    pub tenant: Option<String>,
    pub class: String,
    /// The packets whose fate is known. All figures below are of these.
    pub packets: u64,
    /// Further packets, whose fate is not.
    pub unknown_packets: u64,
    /// The packets that were never delivered, and those that would not have been without repair.
    pub lost: u64,
    pub lost_before_repair: u64,
    /// The same as shares of `packets`. They are missing if the packets that are lacking could make them much higher.
    pub loss: Option<f64>,
    pub loss_before_repair: Option<f64>,
    /// The loss if all unknown packets were lost. It is missing if further packets may have gone uncounted.
    pub most_loss: Option<f64>,
    /// The delivered packets whose one-way delay is known.
    pub timed_packets: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// The 99th percentile if the packets whose delay is not known were the slowest. It is missing if they are over 1%.
    #[serde(default)]
    pub most_p99_ms: Option<f64>,
    pub worst_ms: Option<f64>,
    /// No clock proves a one-way delay, so these are estimates: they take the path's least round trip to be as long both
    /// ways. If it is not, they are out by at most this much.
    #[serde(default)]
    pub estimated_within_ms: Option<f64>,
    /// The delays of so many packets rest on the estimate that their path was longer one way. They are out by up to
    /// `skew_ms` if it was not.
    pub skewed_packets: u64,
    pub skew_ms: f64,
    /// It is missing if a longer gap may have gone unmeasured.
    pub longest_gap_ms: Option<f64>,
    /// The longest gap that was measured.
    pub measured_gap_ms: f64,
    /// The longest that there may have been. It is missing if part of the time was not watched.
    pub most_gap_ms: Option<f64>,
    /// The minutes in which something is lacking for the site.
    pub lacking_minutes: u64,
}

/// Minutes in a row whose figures are missing or incomplete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lacking {
    pub since: Timestamp,
    pub until: Timestamp,
    /// `None` for all.
    pub site: Option<String>,
    pub reason: Reason,
}

/// Stored files know each by its position, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Down,
    Restart,
    Unreachable,
    NoReport,
    OldVersion,
    ClocksUnsteady,
    ClockStep,
    HostDrops,
    /// Only stored minutes have it, from builds that left full-size packets unstamped.
    TooLarge,
    TooMany,
    HostLate,
    Refused,
    Undelivered,
    DuplicateId,
    TenantsMixed,
    /// It is never stored, as it shows only beside other nodes' records.
    WrongClock,
}

/// What may be missing from the figures of a minute that is lacking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// Some delays are missing or inexact. No packet or gap is.
    Delays,
    /// The fate of some packets, which are counted as unknown.
    Fates,
    /// The same, and they are the likeliest to have been lost, so a loss of none would be a guess.
    LikelyLosses,
    /// Any number of packets, in an outage whose length is recorded.
    Packets,
    /// Any number of packets, and a gap of any length.
    Anything,
}

impl Reason {
    pub fn missing(self) -> Missing {
        match self {
            Self::ClocksUnsteady | Self::ClockStep | Self::HostLate => Missing::Delays,
            Self::Restart | Self::OldVersion => Missing::Fates,
            Self::Unreachable | Self::NoReport | Self::TooLarge => Missing::LikelyLosses,
            Self::Refused => Missing::Packets,
            Self::Down
            | Self::HostDrops
            | Self::TooMany
            | Self::Undelivered
            | Self::DuplicateId
            | Self::TenantsMixed
            | Self::WrongClock => Missing::Anything,
        }
    }

    pub fn explanation(self) -> &'static str {
        match self {
            Self::Down => "this daemon was not running, or its record is gone",
            Self::Restart => "one end restarted before some packets were reported",
            Self::Unreachable => "a node or network there was unreachable",
            Self::Refused => "this host may have refused packets, and those cannot be counted",
            Self::Undelivered => {
                "packets went to a node there that has no way to their network; see `neap map`"
            }
            Self::DuplicateId => {
                "two nodes used the id of one end, so its packets were mixed up; see `neap map`"
            }
            Self::NoReport => "the far end sent no report",
            Self::OldVersion => "the far end or a relay runs the old version 0.3.0",
            Self::ClocksUnsteady => "some delays are unknown, as the two ends' clocks were not in step",
            Self::ClockStep => "this host's clock was set",
            Self::WrongClock => {
                "its clock disagreed with other nodes', so its figures are partly of another time"
            }
            Self::HostDrops => "this host dropped packets before the daemon could read them",
            Self::HostLate => "this host ran late, so some delays are estimates",
            Self::TooLarge => "over 1% of a class's packets had no room for a stamp",
            Self::TooMany => "there were too many sites, classes and tenants to keep apart",
            Self::TenantsMixed => "the record is of a version before 0.5.0, which did not keep tenants apart",
        }
    }
}

/// The running totals of one site and class, for Prometheus.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    pub site: String,
    pub class: String,
    pub packets: u64,
    pub unknown_packets: u64,
    pub lost: u64,
    pub lost_before_repair: u64,
    pub delays: Buckets,
    /// Each observation is the longest gap in a report.
    pub gaps: Buckets,
}

impl Series {
    /// In seconds.
    pub const DELAY_BOUNDS: [f64; 14] =
        [0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0];
    pub const GAP_BOUNDS: [f64; 5] = [0.05, 0.1, 0.3, 1.0, 10.0];
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Buckets {
    /// For each bound and then for infinity, the values between it and the bound before. Zeros at the end may be left out.
    pub counts: Vec<u64>,
    pub sum: f64,
}

impl Buckets {
    pub fn observe(&mut self, bounds: &[f64], value: f64, times: u64) {
        self.counts.resize(bounds.len() + 1, 0);
        self.counts[bounds.partition_point(|&bound| bound < value)] += times;
        self.sum += value * times as f64;
    }
}
