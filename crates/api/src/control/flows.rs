//! The question and the answer of `neap flows`.

use std::net::IpAddr;

use neap_core::Priority;
use serde::{Deserialize, Serialize};

use super::history::Named;
use super::repair::RouteRepair;

/// A flow must meet every condition that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    /// A node's name or id, an address, or an address and port.
    pub destination: Option<String>,
    #[serde(flatten)]
    pub sender: Sender,
    /// A peer's name, or its neighbour's.
    pub tunnel: Option<String>,
    /// The name of a class.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub class: Option<String>,
    /// The name of a tenant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// So many of the heaviest are given. Without it, all are.
    pub limit: Option<usize>,
}

/// What tells flows to one destination apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Sender {
    /// Only flows from this address, as in 10.0.0.1, 10.0.0.1:40000 or [fd00::1]:40000
    #[arg(long, value_name = "ADDRESS")]
    pub from: Option<String>,
    /// Only flows of this IP protocol: tcp, udp, icmp, icmpv6, sctp or a number
    #[arg(long)]
    pub protocol: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flows {
    /// Those that enter the overlay here.
    pub own: Heaviest<Flow>,
    /// A relay knows no addresses, so there are none if the query has any, or a protocol, a class or a tenant.
    pub relayed: Heaviest<Relayed>,
    /// For the classes and destinations of the protected flows among `own`.
    #[serde(default)]
    pub repairs: Vec<RouteRepair>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heaviest<T> {
    /// The heaviest first.
    pub listed: Vec<T>,
    /// Of all that match, listed or not.
    pub count: usize,
    pub rate_mbit: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flow {
    pub protocol: u8,
    pub source: IpAddr,
    pub source_port: Option<u16>,
    pub destination: IpAddr,
    pub destination_port: Option<u16>,
    /// The VXLAN or Geneve network that it is inside. The fields above are then the inner packet's.
    pub vni: Option<u32>,
    /// Empty if the daemon is too old to have classes.
    #[serde(default)]
    pub class: String,
    #[serde(default)]
    pub priority: Priority,
    pub tenant: Option<String>,
    /// Where it leaves the overlay.
    pub node: Named,
    /// Zero if it has just paused.
    pub rate_mbit: f64,
    /// The peer that it leaves by, unless there is no route, or its rule allows none.
    pub tunnel: Option<String>,
    /// The nodes after this one, if it is on a detour.
    pub detour: Option<Vec<String>>,
}

/// All that one other node sends through a tunnel of this one, to one destination at one priority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub ingress: Named,
    pub node: Named,
    #[serde(default)]
    pub priority: Priority,
    /// They are the copies of protected packets.
    #[serde(default)]
    pub copies: bool,
    pub rate_mbit: f64,
    pub tunnel: String,
}

/// The IP protocols that go by a name.
pub const PROTOCOLS: [(&str, u8); 10] = [
    ("icmp", 1),
    ("tcp", 6),
    ("udp", 17),
    ("dccp", 33),
    ("gre", 47),
    ("esp", 50),
    ("ah", 51),
    ("icmpv6", 58),
    ("sctp", 132),
    ("udplite", 136),
];
