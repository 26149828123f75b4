//! A scenario file as it is written: names, milliseconds and megabits. See `docs/lab/scenarios.md`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use flate2::bufread::MultiGzDecoder;
use serde::{Deserialize, Serialize};
use serde_with::rust::double_option;

/// The most JSON that is read, after decompression.
pub const MAX_BYTES: u64 = 128 << 20;
pub const MAX_NODES: usize = 10_000;
pub const MAX_TUNNELS: usize = 100_000;
/// Between one pair of nodes.
pub const MAX_PARALLEL: usize = 64;
/// Of one host.
pub const MAX_BUSY_SPELLS: usize = 100;
pub const MAX_FLOWS: usize = 500_000;
/// Different pairs of a flow's `metered` and `within`.
pub const MAX_RULES: usize = 1_000;
pub const MAX_EVENTS: usize = 20_000;
pub const MAX_DURATION_S: f64 = 86_400.0;
/// The version of the format. A file that states none is of version 1.
pub const FORMAT: u32 = 1;

/// What is wrong with a scenario: the file, the field and the remedy.
#[derive(Debug, thiserror::Error)]
#[error("{}{}{problem}", labelled(file), labelled(field))]
pub struct Error {
    pub file: String,
    /// A path such as `tunnels[3].delay_ms`; empty if the whole file is at fault.
    pub field: String,
    pub problem: String,
}

fn labelled(label: &str) -> String {
    if label.is_empty() { String::new() } else { format!("{label}: ") }
}

impl Error {
    pub(crate) fn new(field: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { file: String::new(), field: field.into(), problem: problem.into() }
    }

    pub(crate) fn in_file(self, path: &Path) -> Self {
        Self { file: path.display().to_string(), ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a scenario object")]
pub struct ScenarioFile {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<u32>,
    pub name: String,
    /// What the scenario shows, for its readers.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub about: String,
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<HostEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_bursts: Vec<SharedBurstsEntry>,
    pub nodes: Vec<NodeEntry>,
    pub tunnels: Vec<TunnelEntry>,
    /// Direct paths on which the daemons may open tunnels by themselves.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub possible: Vec<TunnelEntry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub discover: Option<DiscoverEntry>,
    #[serde(default)]
    pub flows: Vec<FlowEntry>,
    #[serde(default)]
    pub events: Vec<EventEntry>,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `least_gain_ms` or `most`")]
pub struct DiscoverEntry {
    pub least_gain_ms: Option<f64>,
    pub most: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a node object")]
pub struct NodeEntry {
    pub name: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub site: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_drift_ppm: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transit: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drained: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub discover: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a host object")]
pub struct HostEntry {
    pub name: String,
    pub cores: u16,
    pub speed: Option<f64>,
    pub stall_ms: Option<f64>,
    pub stall_every_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub busy: Vec<BusyEntry>,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `loops`")]
pub struct BusyEntry {
    pub loops: u16,
    pub start_s: Option<f64>,
    pub stop_s: Option<f64>,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a tunnel object")]
pub struct TunnelEntry {
    pub a: String,
    pub b: String,
    /// Tells apart several tunnels between the same two nodes.
    pub name: Option<String>,
    pub delay_ms: f64,
    pub delay_back_ms: Option<f64>,
    pub rate_mbit: f64,
    pub rate_back_mbit: Option<f64>,
    /// The rate was never measured.
    pub guessed: Option<bool>,
    /// With `guessed`: what is known to pass from `a` to `b`, and back. It is nothing for a direction that was measured.
    pub seen_mbit: Option<[Option<f64>; 2]>,
    pub buffer_ms: Option<f64>,
    pub bucket_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss: Option<f64>,
    pub data_loss: Option<f64>,
    pub max_bytes: Option<u32>,
    pub blocked_port: Option<u16>,
    pub damages: Option<bool>,
    pub cross_mbit: Option<f64>,
    pub policed: Option<bool>,
    pub uplink: Option<String>,
    pub uplink_back: Option<String>,
    pub max_pps: Option<f64>,
    pub rate_swing: Option<f64>,
    pub swing_ms: Option<f64>,
    pub loss_burst_ms: Option<f64>,
    pub cross_flows: Option<u16>,
    /// The `name` of an entry of the scenario's `shared_bursts`.
    pub shared_bursts: Option<String>,
    pub metered: Option<bool>,
}

/// Bursts of loss that strike several tunnels at the same moments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `name`, `loss` and `loss_burst_ms`")]
pub struct SharedBurstsEntry {
    pub name: String,
    pub loss: f64,
    pub loss_burst_ms: f64,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a flow object")]
pub struct FlowEntry {
    pub from: String,
    pub to: String,
    pub rate_mbit: f64,
    pub kind: Option<FlowKind>,
    pub start_s: Option<f64>,
    pub stop_s: Option<f64>,
    pub packet_bytes: Option<u32>,
    pub arrivals: Option<Arrivals>,
    pub priority: Option<Priority>,
    pub protect: Option<bool>,
    pub port: Option<u16>,
    pub on_ms: Option<f64>,
    pub off_ms: Option<f64>,
    /// The text of a [`Metered`](crate::Metered).
    pub metered: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub within: Vec<String>,
}

/// The priority that the daemons are to give a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    High,
    #[default]
    Normal,
    Low,
}

/// When a steady flow's packets come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Arrivals {
    #[default]
    Even,
    /// At Poisson times.
    Random,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlowKind {
    /// UDP that ignores loss.
    #[default]
    Steady,
    /// TCP that takes what it can get, up to the flow's rate.
    Bulk,
}

/// What a node finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    /// As it was at time 0.
    Old,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verb {
    #[default]
    Cut,
    Mend,
    Set,
    Kill,
    Stop,
    Start,
    Pause,
    Resume,
    Throttle,
}

/// One flat record for every verb, rather than a tagged enum, so that an error can name its field.
#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an event object")]
pub struct EventEntry {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub verb: Verb,
    pub a: Option<String>,
    pub b: Option<String>,
    /// The `name` of one of the tunnels between `a` and `b`.
    pub tunnel: Option<String>,
    pub one_way: Option<bool>,
    pub delay_ms: Option<f64>,
    pub delay_back_ms: Option<f64>,
    pub rate_mbit: Option<f64>,
    pub rate_back_mbit: Option<f64>,
    pub buffer_ms: Option<f64>,
    pub bucket_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss: Option<f64>,
    pub data_loss: Option<f64>,
    /// `null` lifts the limit.
    #[serde(default, with = "double_option")]
    pub max_bytes: Option<Option<u32>>,
    /// `null` lifts the block.
    #[serde(default, with = "double_option")]
    pub blocked_port: Option<Option<u16>>,
    pub damages: Option<bool>,
    pub cross_mbit: Option<f64>,
    pub policed: Option<bool>,
    /// `null` gives the direction a queue of its own.
    #[serde(default, with = "double_option")]
    pub uplink: Option<Option<String>>,
    #[serde(default, with = "double_option")]
    pub uplink_back: Option<Option<String>>,
    /// `null` lifts the limit.
    #[serde(default, with = "double_option")]
    pub max_pps: Option<Option<f64>>,
    pub rate_swing: Option<f64>,
    pub swing_ms: Option<f64>,
    pub loss_burst_ms: Option<f64>,
    pub cross_flows: Option<u16>,
    pub node: Option<String>,
    pub disk: Option<Disk>,
    pub clock_offset_s: Option<f64>,
    pub run_ms: Option<f64>,
    pub period_ms: Option<f64>,
}

impl ScenarioFile {
    /// Reads a plain or gzipped file, whatever its name, without validating the values.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let bytes = read_bytes(path).map_err(|error| Error::new("", format!("cannot be read: {error}")))?;
        if bytes.len() as u64 > MAX_BYTES {
            return Err(Error::new("", format!("is over {} MiB; use a smaller scenario", MAX_BYTES >> 20)));
        }
        let text = str::from_utf8(&bytes)
            .map_err(|error| Error::new("", format!("is not UTF-8 ({error}); save it as UTF-8")))?;
        Self::parse(text)
    }

    pub fn parse(text: &str) -> Result<Self, Error> {
        let mut json = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
        let explain = |field: String, error: serde_json::Error| {
            let remedy = if error.is_data() {
                "docs/lab/scenarios.md lists the fields"
            } else {
                "a scenario is one strict JSON object, without comments or trailing commas"
            };
            Error::new(field.trim_matches(['.', '?']), format!("{error}; {remedy}"))
        };
        let file = serde_path_to_error::deserialize(&mut json)
            .map_err(|error| explain(error.path().to_string(), error.into_inner()))?;
        json.end().map_err(|error| explain(String::new(), error))?;
        Ok(file)
    }

    /// JSON with one node, tunnel, flow or event on each line.
    pub fn to_json(&self) -> String {
        fn json(value: &impl Serialize) -> String {
            serde_json::to_string(value).expect("plain data serialises")
        }
        fn list(entries: &[impl Serialize]) -> String {
            let lines: Vec<_> = entries.iter().map(|entry| format!("\n    {}", json(entry))).collect();
            format!("[{}\n  ]", lines.join(","))
        }
        let fields = [
            ("format", json(&self.format.unwrap_or(FORMAT))),
            ("name", json(&self.name)),
            ("about", json(&self.about)),
            ("seed", json(&self.seed)),
            ("duration_s", json(&self.duration_s)),
            ("hosts", list(&self.hosts)),
            ("shared_bursts", list(&self.shared_bursts)),
            ("nodes", list(&self.nodes)),
            ("tunnels", list(&self.tunnels)),
            ("possible", list(&self.possible)),
            ("discover", json(&self.discover)),
            ("flows", list(&self.flows)),
            ("events", list(&self.events)),
        ];
        let given = fields.into_iter().filter(|field| match field.0 {
            "hosts" => !self.hosts.is_empty(),
            "shared_bursts" => !self.shared_bursts.is_empty(),
            "possible" => !self.possible.is_empty(),
            "discover" => self.discover.is_some(),
            _ => true,
        });
        let lines: Vec<_> = given.map(|(key, value)| format!("  \"{key}\": {value}")).collect();
        format!("{{\n{}\n}}\n", lines.join(",\n"))
    }
}

/// Stops one byte past the limit, so that a huge or endless input is refused quickly.
fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = BufReader::new(File::open(path)?);
    let gzipped = file.fill_buf()?.starts_with(&[0x1f, 0x8b]);
    let source: Box<dyn Read> = if gzipped { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    let mut bytes = Vec::new();
    source.take(MAX_BYTES + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}
