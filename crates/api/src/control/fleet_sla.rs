//! What the whole fleet's traffic has met, and how one node fetches another's share of it.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::policy::Packed;
use super::sla::Row;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetSla {
    /// The span, widened to whole minutes.
    pub since: Timestamp,
    pub until: Timestamp,
    /// Some packets since this time still await their reports, and are in no row.
    pub awaited_since: Option<Timestamp>,
    pub rows: Vec<FleetRow>,
    /// The nodes whose records are missing, for all or part of the span.
    pub unheard: Vec<String>,
    /// For each of those, the reason.
    pub why_unheard: BTreeMap<String, String>,
    /// The nodes whose records lack minutes of the span, each with the reasons and their numbers of minutes.
    pub lacking: BTreeMap<String, BTreeMap<super::sla::Reason, u64>>,
    /// The nodes whose records begin after the span does, and when. One that was in the fleet before is also unheard.
    pub first_records: BTreeMap<String, Timestamp>,
}

/// The packets of one class and tenant from all nodes of one site to another site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FleetRow {
    pub from_site: String,
    #[serde(flatten)]
    pub row: Row,
    /// A node of `from_site` is unheard. The row then has no loss, percentile or gap but those that were measured.
    pub is_partial: bool,
    pub measured_p50_ms: Option<f64>,
    pub measured_p99_ms: Option<f64>,
}

/// What is asked of a node's records. The answer is fetched in [parts](Part).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    /// The asker draws it, so that all parts are of one answer.
    pub number: u32,
    pub query: super::sla::Query,
    pub about: About,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum About {
    /// The node's own share of the query.
    Own,
    /// The copies of members' records that it has for the query's span.
    Copies,
    /// The share that the copies with these marks add up to.
    SumOf(Vec<u64>),
    /// What a copy of its own records lacks. The query is not looked at.
    Files(Option<Copied>),
}

/// How far a copy of some records has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    /// The number that those records are known by, whichever id and name their node has.
    pub mark: u64,
    /// The lengths of the last hours' files.
    pub hours: Vec<(i64, u64)>,
    /// The checksum of the last frame in each of those. Version 0.5.0 goes by the lengths alone.
    #[serde(default)]
    pub last_frames: Vec<(i64, u32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub bytes: Packed,
    /// Of the whole answer.
    pub length: usize,
    pub checksum: u32,
}
