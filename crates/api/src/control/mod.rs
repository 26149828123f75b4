//! The control socket's protocol.
//!
//! A client connects, writes one [`Request`] as a line of JSON and reads one line of JSON back: the answer, or
//! `{"error": "..."}`. The answers are what `--json` prints. Later versions add fields and never rename any.

mod client;
pub mod connections;
pub mod errand;
mod explanation;
pub mod fleet_sla;
pub mod flows;
pub mod found;
pub mod history;
pub mod metrics;
pub mod policy;
pub mod pools;
pub mod reading;
pub mod repair;
mod request;
mod route;
pub mod rules;
pub mod sealing;
pub mod sla;
pub mod tenants;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;

use ipnet::IpNet;
use neap_core::{ByPriority, Priority};
use serde::{Deserialize, Serialize};

pub use self::client::{DEFAULT_TIMEOUT, Daemon, Error, ask, ask_json, ask_node, for_each, for_so_many};
pub use self::connections::Connections;
pub use self::explanation::{Alternative, Announcer, Change, Delivery, Explanation, Hop, Path as TracedPath};
pub use self::request::{Refusal, Request};
pub use self::route::{Detour, NextHop, OwnTraffic, Route};
use crate::findings::Findings;

/// Where the socket is unless the configuration says otherwise.
pub const DEFAULT_SOCKET: &str = "/run/neap/control.sock";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reloaded {
    /// What differs from the configuration before, in words.
    pub changes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drained {
    /// A running count of the packets that the node has relayed, or that the tunnel has carried.
    pub packets: u64,
    /// Why the change will not outlast a restart, if it will not.
    pub unsaved: Option<String>,
    /// Whether the daemon has a directory for its state at all.
    #[serde(default)]
    pub keeps_state: bool,
    /// Of a drain: what takes it back.
    #[serde(default)]
    pub ticket: Option<u64>,
    /// Whether the node has a `table` of its own, whose routes a drain hides from routing daemons.
    #[serde(default)]
    pub hides_routes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forgotten {
    /// Those that now follow the host's other routes.
    pub prefixes: Vec<IpNet>,
    /// Those that stay refused, because the policy in force lists them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed: Vec<IpNet>,
    /// Those that stay refused on the account of another node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared: Vec<IpNet>,
}

/// Prefixes that more than one node lays claim to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conflicts {
    /// Another node's own address, or against `may_announce`.
    pub refused: usize,
    /// Around another node's prefix.
    pub overlaps: usize,
    /// Announced by several nodes, as for anycast.
    pub shared: usize,
    /// The first hundred of the first two kinds, in words.
    pub listed: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub id: u16,
    pub version: String,
    /// The first 8 digits of the SHA-256 hash of the configuration file that is in force.
    pub config_version: Option<String>,
    /// Absent unless the node has `policy_keys`.
    pub policy: Option<policy::PolicyStatus>,
    /// Absent unless the node seals from end to end.
    pub sealing: Option<sealing::SealingStatus>,
    pub uptime_s: f64,
    pub device: String,
    pub public_key: Option<String>,
    #[serde(default)]
    pub addresses: Vec<std::net::IpAddr>,
    /// What this node announces.
    pub prefixes: Vec<IpNet>,
    /// What it has withdrawn, because the host has lost its way there.
    #[serde(default)]
    pub suspended: Vec<IpNet>,
    /// The configured `table`, if a rule that looks in it is missing.
    pub unused_table: Option<u32>,
    /// Why the host has no seal, if the daemon cannot write it to nftables.
    pub unsealed: Option<String>,
    /// Daemons of version 0.4.1 have none.
    #[serde(default)]
    pub kernel_relay: Option<KernelRelay>,
    /// Absent unless the policy has `[discover]`, or the node still has a found tunnel.
    #[serde(default)]
    pub found: Option<found::FoundStatus>,
    /// Absent unless the node is a member of a pool.
    #[serde(default)]
    pub member: Option<pools::MemberStatus>,
    /// The pools of which it is a gateway.
    #[serde(default)]
    pub pools: Vec<pools::PoolStatus>,
    /// The fast path, if the configuration turns it on.
    pub xdp: Option<XdpStatus>,
    #[serde(default)]
    pub conflicts: Conflicts,
    /// Whether this node relays other nodes' packets.
    pub transit: bool,
    /// It never will, as its configuration says.
    #[serde(default)]
    pub never_transit: bool,
    #[serde(default)]
    pub drained: bool,
    /// How long packets lie here before a processor forwards them. It is zero on an ordinary host.
    #[serde(default)]
    pub host_delay_ms: f64,
    /// The 99th percentile of the waits in the last few seconds, of the packets that the daemon has read from tunnels.
    #[serde(default)]
    pub wait_p99_ms: f64,
    /// Why the last reload was refused, if it was.
    pub reload_error: Option<String>,
    pub peers: usize,
    pub peers_up: usize,
    /// Other nodes that have a route, and whose accepted prefixes are all in the kernel.
    pub reachable: usize,
    /// The nodes that this one was sending its own traffic to, and that have had no route for some seconds or have
    /// withdrawn that traffic's network.
    #[serde(default)]
    pub lost_destinations: usize,
    /// The networks that it sends to, and that their node announces without a way to them.
    #[serde(default)]
    pub undelivered: Vec<IpNet>,
    /// Other nodes whose record is known, reachable or not.
    pub known: usize,
    /// The running flows that enter the overlay here, and those of them that are on a detour.
    #[serde(default)]
    pub flows: usize,
    #[serde(default)]
    pub detoured_flows: usize,
    /// The detours that this node has for its own flows.
    #[serde(default)]
    pub detours: usize,
    /// The configured classes in their order, and then the built-in ones.
    #[serde(default)]
    pub classes: Vec<Class>,
    #[serde(default)]
    pub tenants: tenants::Tenants,
    /// This node's tags, as they are in force.
    #[serde(default)]
    pub tags: Vec<String>,
    /// For each class and tenant that has crossed a metered tunnel, or been dropped by its rule.
    #[serde(default)]
    pub rules: Vec<rules::RuleCount>,
    /// The latest few.
    #[serde(default)]
    pub dropped_by_rules: Vec<rules::Dropped>,
    pub counters: Counters,
}

/// How much of the relaying the kernel does. The daemon does the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelRelay {
    /// The number of tunnels that the kernel takes packets from.
    pub tunnels: usize,
    /// The packets that it has relayed since the daemon's start. They count as `relayed` too.
    pub packets: u64,
    /// Why it does not take packets from every tunnel that is up.
    pub reasons: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct XdpStatus {
    /// Onto how many tunnels XDP relays, and from how many. One that has carried no sealed packets lately counts in neither.
    pub sending: usize,
    pub receiving: usize,
    /// How many packets it has relayed.
    #[serde(default)]
    pub packets: u64,
    /// What leaves other tunnels to `tc`, or to the daemon.
    pub problems: Vec<String>,
}

/// A class, and what it has sent into the overlay at this node since the start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    pub priority: Priority,
    pub packets: u64,
    pub bytes: u64,
    /// Only a protected class has this.
    pub repair: Option<repair::Repair>,
}

/// Totals since the start, as one flat JSON object.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    #[serde(flatten)]
    pub data: DataCounters,
    /// How often a prefix came to be refused or to overlap, as in [`Conflicts`].
    #[serde(default)]
    pub prefix_conflicts: u64,
    /// Packets for the overlay that were about to leave the host by another way, since the seal was last made anew.
    #[serde(default)]
    pub seal_drops: u64,
    #[serde(flatten)]
    pub sealing: sealing::SealingCounters,
    #[serde(flatten)]
    pub flows: FlowCounters,
    #[serde(flatten)]
    pub protocol: neap_core::Counters,
}

impl Counters {
    /// What a counter of losses counts, if each of those may have held several packets. They are lost unopened, so
    /// nobody can tell how many.
    pub fn unit(name: &str) -> Option<&'static str> {
        match name {
            "overload_drops" => Some("datagrams, or runs of them that the kernel had merged"),
            "device_drops" => Some("writes of the host's, of up to 64 KiB"),
            "checksum_drops" | "unauthentic_drops" | "replay_drops" | "lost_in_tunnels" => Some("datagrams"),
            _ => None,
        }
    }

    /// Every counter, under its name in JSON.
    pub fn named(&self) -> BTreeMap<String, u64> {
        serde_json::to_value(self).and_then(serde_json::from_value).expect("counters are plain numbers")
    }
}

/// Packets, by what detours and the flow table meant for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct FlowCounters {
    /// Sent along a detour, this node's or another's.
    pub detoured: u64,
    /// Taken off their detour, since its next tunnel was down or led back.
    pub detour_fallbacks: u64,
    /// Forwarded, but left out of the table of flows, or of senders, since it was full.
    pub flow_overflows: u64,
    pub sender_overflows: u64,
}

/// What became of packets in the forwarding plane.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DataCounters<T = u64> {
    /// Packets that entered the overlay here.
    pub originated: T,
    pub relayed: T,
    /// Packets that left the overlay here.
    pub delivered: T,
    /// Protected packets that arrived here a second time, and were not needed.
    pub eliminated: T,
    /// Copies of protected packets that found no room or no way.
    pub copy_drops: T,
    /// Protected packets whose egress has lost their session, and may have delivered them before that.
    pub session_drops: T,
    /// They were to be sealed from end to end, and no key for their egress came in time.
    pub key_drops: T,
    /// For this node, which takes only packets that are sealed from end to end.
    pub unsealed_drops: T,
    /// Sealed for this node, but altered on the way, or in a session that this node does not have.
    pub unopened_drops: T,
    /// Dropped because the next hop was on the packet's trail.
    pub guard_drops: T,
    pub no_route_drops: T,
    /// Dropped because this node did not relay yet.
    pub no_transit_drops: T,
    pub ttl_drops: T,
    /// Sent to this node, for an address that is not its own.
    pub not_ours_drops: T,
    /// For this node, from a source that the packet's ingress does not speak for.
    pub source_drops: T,
    /// Refused by this node's tenants.
    pub tenant_drops: T,
    /// Its class's `metered` or its tenant's `within` allows no path that exists.
    pub rule_drops: T,
    /// For this node, but meant for one link.
    pub link_local_drops: T,
    /// Marked as congested beneath the tunnel, though the packet inside takes no such mark.
    pub congestion_drops: T,
    /// From outside the tunnel's present epoch.
    pub stale_drops: T,
    pub malformed_drops: T,
    /// Datagrams that did not come from a peer's daemon over its tunnel.
    pub stranger_drops: T,
    /// Encrypted messages that were altered, or made with keys that this node does not have.
    pub unauthentic_drops: T,
    /// Encrypted messages that had come before.
    pub replay_drops: T,
    /// Our own encrypted messages, which the host routed into the overlay.
    pub nested_drops: T,
    /// Dropped because this node could not keep up with what arrived. See [`Counters::unit`].
    pub overload_drops: T,
    /// Datagrams that arrived with a wrong UDP checksum.
    pub checksum_drops: T,
    /// Dropped by the queue in front of a full tunnel.
    pub pace_drops: T,
    /// They came in pieces, and one of those did not.
    pub piece_drops: T,
    /// Packets that the kernel would not take for a tunnel.
    pub send_drops: T,
    /// Reads from and writes to the TUN device that failed.
    pub device_errors: T,
    /// Dropped by the kernel at the TUN device, as when the daemon did not read it in time. The count is the device's,
    /// and so outlasts a restart. See [`Counters::unit`].
    pub device_drops: T,
    /// Sent into a tunnel, but not counted at its far end. The queues and firewalls of both hosts are on that way.
    pub lost_in_tunnels: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    /// The peer's name, which unless it is encrypted or renamed is its interface.
    pub interface: String,
    pub state: PeerState,
    pub neighbour_id: Option<u16>,
    pub neighbour_name: Option<String>,
    /// The same, or while the tunnel is down, the node that was last there.
    #[serde(default)]
    pub last_neighbour_name: Option<String>,
    /// The node that the directory has at the far end of a tunnel that is down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed_neighbour_name: Option<String>,
    pub up_for_s: Option<f64>,
    /// The nodes that it is the next hop to, and this node's detours that start on it.
    #[serde(default)]
    pub routes: usize,
    #[serde(default)]
    pub detours: usize,
    pub distance_ms: Option<f64>,
    /// Estimates of the distance each way. Nothing while half the round trip stands for both.
    #[serde(default)]
    pub out_ms: Option<f64>,
    #[serde(default)]
    pub back_ms: Option<f64>,
    pub price_ms: Option<f64>,
    pub queue_ms: f64,
    #[serde(default)]
    pub condition: neap_core::Condition,
    /// 0 to 1.
    pub loss: f64,
    /// The neighbour's [`Status::host_delay_ms`].
    #[serde(default)]
    pub relay_delay_ms: f64,
    pub load_mbit: f64,
    pub capacity_mbit: Option<f64>,
    /// Its load over its capacity, or that of its shared uplink if that is more.
    #[serde(default)]
    pub used: Option<f64>,
    /// How often it has gone down since the daemon started.
    #[serde(default)]
    pub downs: u64,
    /// The most that is let into the tunnel, while it is paced, and the packets dropped for that.
    pub pace_mbit: Option<f64>,
    #[serde(default)]
    pub pace_drops: u64,
    #[serde(default)]
    pub priority_drops: ByPriority<u64>,
    pub shunned_for_s: f64,
    /// How much longer it is avoided in any way, because it kept dropping, stalling or failing.
    #[serde(default)]
    pub relapsing_for_s: f64,
    /// By either end.
    #[serde(default)]
    pub drained: bool,
    #[serde(default)]
    pub drained_here: bool,
    /// Neap has opened the tunnel by itself, and is now emptying it so as to close it.
    #[serde(default)]
    pub found: bool,
    /// Either end says that the tunnel's bytes are paid for.
    #[serde(default)]
    pub metered: bool,
    #[serde(default)]
    pub closing: bool,
    /// The tunnel drops or fragments large datagrams, so those over this many bytes go in pieces.
    pub size_limit: Option<usize>,
    pub encryption: Option<Encryption>,
    pub sent_packets: u64,
    pub sent_bytes: u64,
    pub received_packets: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Encryption {
    pub public_key: String,
    /// Where the peer was last heard from, or else where it is configured to be.
    pub endpoint: Option<SocketAddr>,
    /// Where another machine with the same key is calling from, and being turned away.
    #[serde(default)]
    pub duplicate: Option<SocketAddr>,
    pub handshakes: u64,
    pub handshake_age_s: Option<f64>,
    /// The further WireGuard tunnels that carry this node's heavy traffic to a peer without AES.
    pub lanes: usize,
    /// Whether this node's small packets to the peer share datagrams.
    #[serde(default)]
    pub bundles: bool,
    /// What seals this node's data for the peer now.
    #[serde(default)]
    pub cipher: Cipher,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cipher {
    #[default]
    #[serde(rename = "chacha20-poly1305")]
    ChaCha20Poly1305,
    #[serde(rename = "aes-256-gcm")]
    Aes256Gcm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// There is no interface of that name.
    Missing,
    /// The interface is down, or has no carrier.
    Down,
    /// The interface has no IPv6 link-local address, and took none.
    NoAddress,
    /// The endpoint's host name has no address.
    Unresolved,
    /// No neighbour answers.
    Searching,
    /// The neighbour that last answered runs a version before 0.4.1.
    TooOld,
    /// The neighbour answers, and the policy revokes its id.
    Revoked,
    /// The neighbour answers, but has yet to accept the revocations in this node's policy.
    LacksPolicy,
    /// The neighbour answers, but this node has just started, and waits to hear of any newer policy.
    CatchingUp,
    Up,
}

/// What the daemon may say to a [`Request`].
#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Status(Box<Status>),
    Peers(Vec<Peer>),
    Routes(Vec<Route>),
    Explained(Box<Explanation>),
    Flows(flows::Flows),
    History(history::History),
    Sla(sla::Sla),
    SlaSeries(Vec<sla::Series>),
    SlaPart(Option<fleet_sla::Part>),
    Site(String),
    Whereabouts(sla::Whereabouts),
    Map(Arc<Findings>),
    Recalled(errand::Recalled),
    Measured(errand::Measured),
    Rehearsed(errand::Rehearsed),
    Links(Vec<neap_core::LinkId>),
    Losses(Vec<errand::Losses>),
    Senders(errand::Senders),
    Heirs(Vec<errand::Heir>),
    Replies(Vec<errand::Replies>),
    Known(Vec<u16>),
    Constraints(Vec<rules::Constraint>),
    Advice(found::Advice),
    Suspects(Vec<errand::Suspect>),
    Entering(std::collections::BTreeSet<IpNet>),
    Parallel(Option<String>),
    Distrust(errand::Distrust),
    Carried(errand::Carried),
    Underlay(errand::Underlay),
    Wrapped(Vec<errand::Wrapped>),
    Turn(String),
    SeenAt(Option<std::net::SocketAddr>),
    Roll(pools::RollPage),
    Seats(Vec<String>),
    Names(pools::NamesInUse),
    Leaving(pools::Leaving),
    Policy(Option<policy::Packed>),
    PolicyStatus(Option<policy::PolicyStatus>),
    /// Another node's answer to an errand.
    Relayed(serde_json::Value),
    Reloaded(Reloaded),
    Drained(Drained),
    Connections(Connections),
    Forgotten(Forgotten),
    Refused(Refusal),
}

impl Answer {
    pub fn refused(why: impl Display) -> Self {
        Self::Refused(Refusal { error: why.to_string() })
    }
}
