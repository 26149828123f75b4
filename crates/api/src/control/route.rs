//! The answer to `neap routes`.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Another node, and how it is reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    pub id: u16,
    /// Empty until the node's record arrives.
    pub name: String,
    /// Those of its accepted prefixes that are its own addresses.
    #[serde(default)]
    pub addresses: Vec<std::net::IpAddr>,
    /// The node's prefixes that this node accepts.
    pub prefixes: Vec<IpNet>,
    /// The node's prefixes that this node refuses.
    pub refused: Vec<IpNet>,
    /// Those that the node has lost its way to. They stay guarded.
    #[serde(default)]
    pub suspended: Vec<IpNet>,
    pub metric_ms: Option<f64>,
    /// The path crosses something that is drained or shunned.
    #[serde(default)]
    pub last_resort: bool,
    /// One, or none if the node is unreachable.
    pub next_hops: Vec<NextHop>,
    /// The other paths that this node's own flows take.
    #[serde(default)]
    pub detours: Vec<Detour>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NextHop {
    pub interface: String,
    pub neighbour_id: u16,
    #[serde(flatten)]
    pub traffic: OwnTraffic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detour {
    /// The peer that it leaves by.
    pub interface: String,
    /// The nodes after this one, by id and by name.
    pub ids: Vec<u16>,
    pub names: Vec<String>,
    pub metric_ms: Option<f64>,
    #[serde(flatten)]
    pub traffic: OwnTraffic,
}

/// The running flows that enter the overlay at this node and take one path.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct OwnTraffic {
    pub flows: usize,
    pub rate_mbit: f64,
    /// Whether flows that begin now start on it.
    pub takes_new_flows: bool,
}
