//! The answer to `neap why`.

use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{Cause, Standing};
use serde::{Deserialize, Serialize};

use super::flows::{Flow, Heaviest};
use super::repair::RouteRepair;
use super::route::{Detour, OwnTraffic};
use super::rules::{Dropped, Ruling};

/// Why traffic to one node goes the way it does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    pub id: u16,
    pub name: String,
    /// The destination is this node itself.
    pub local: bool,
    /// If an address was asked about: the prefix that it matched, and the other nodes that announce it.
    pub prefix: Option<IpNet>,
    pub other_announcers: Vec<Announcer>,
    /// That address, and what the host does with its own traffic for it if that does not reach the daemon.
    #[serde(default)]
    pub address: Option<IpAddr>,
    #[serde(default)]
    pub diverted: Option<String>,
    /// The node announces that prefix without a route to it, and has had no answer from there.
    #[serde(default)]
    pub wayless: bool,
    /// Why this node's tenants refuse packets to that address, if they do.
    pub forbidden: Option<String>,
    /// The rule of the traffic to that address, unless it is the usual one. Then `paths` has only those that it allows.
    #[serde(default)]
    pub rule: Option<Ruling>,
    /// Of any traffic for the node.
    #[serde(default)]
    pub dropped_by_rules: Vec<Dropped>,
    /// Absent unless packets for the node are sealed from end to end.
    pub sealing: Option<super::sealing::Session>,
    /// Nothing if the node is unreachable.
    pub metric_ms: Option<f64>,
    /// The part of every metric that packets spend inside this node, waiting for a processor.
    #[serde(default)]
    pub host_delay_ms: f64,
    /// How much longer the hold forbids an optional change.
    pub held_for_s: f64,
    /// If flows were asked about: those that match. Then `paths` has only theirs, or else that of new flows.
    pub flows: Option<Heaviest<Flow>>,
    /// The next hop's path, and then each detour's.
    pub paths: Vec<Path>,
    #[serde(default)]
    pub detours: Vec<Detour>,
    /// The paths that flows are kept off because their packets did not arrive, each as the nodes after this one.
    #[serde(default)]
    pub dark_paths: Vec<Vec<String>>,
    /// For each protected class that has sent to the node in the last minute.
    #[serde(default)]
    pub repairs: Vec<RouteRepair>,
    /// Every neighbour that announces the node, best first.
    pub alternatives: Vec<Alternative>,
    /// The latest first.
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcer {
    pub id: u16,
    pub name: String,
    /// It serves the prefix only if no other can.
    #[serde(default)]
    pub drained: bool,
    /// It is an exit through which a target of `exit_check` does not answer.
    #[serde(default)]
    pub fails_check: bool,
    pub metric_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Path {
    /// The peer that it leaves by.
    pub interface: String,
    /// Its index in `detours`, unless it is the next hop's path.
    pub detour: Option<usize>,
    #[serde(flatten)]
    pub traffic: OwnTraffic,
    /// They stop short at a node that knows no way on. There are none if a node on it did not answer.
    pub hops: Vec<Hop>,
    /// One for each priority in use. There are none if the far end has reported nothing.
    #[serde(default)]
    pub deliveries: Vec<Delivery>,
}

/// The far end's last report on this node's own traffic of one class on one path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub class: String,
    /// When the interval ended that the report covers, and how long it was.
    pub ago_s: f64,
    pub span_s: f64,
    /// Packets, and those of them that the path lost.
    pub sent: u64,
    pub lost: u64,
    /// Further packets that arrived, and that the far end refused.
    #[serde(default)]
    pub refused: u64,
    /// These are as in [`Row`](super::sla::Row). They are known only if the class took no other path.
    pub p50_ms: Option<f64>,
    pub worst_ms: Option<f64>,
    pub longest_gap_ms: Option<f64>,
}

/// One direction of a tunnel, as the node at its near end sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The node at the far end.
    pub id: u16,
    pub name: String,
    /// The sender's number for the tunnel, and its name for it if it has several to that node.
    #[serde(default)]
    pub link: u16,
    #[serde(default)]
    pub peer: Option<String>,
    /// Half the smallest recent round trip.
    pub distance_ms: Option<f64>,
    /// Estimates of the distance in this direction and the other. Nothing while half the round trip stands for both.
    #[serde(default)]
    pub out_ms: Option<f64>,
    #[serde(default)]
    pub back_ms: Option<f64>,
    pub queue_ms: Option<f64>,
    /// How long packets then wait for a processor in that node. It is zero on an ordinary host.
    #[serde(default)]
    pub relay_delay_ms: f64,
    /// All of the load, and the part that is bulk TCP or QUIC, which fills whatever room there is.
    pub load_mbit: f64,
    #[serde(default)]
    pub bulk_mbit: f64,
    /// Known only once the tunnel has been measured, or from `bandwidth`.
    pub capacity_mbit: Option<f64>,
    pub overloaded: bool,
    #[serde(default)]
    pub metered: bool,
    /// Drained or shunned.
    pub last_resort: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alternative {
    pub interface: String,
    pub neighbour_id: u16,
    pub neighbour_name: String,
    pub metric_ms: Option<f64>,
    /// The part of that which packets spend inside the neighbour, waiting for a processor.
    #[serde(default)]
    pub relay_delay_ms: f64,
    /// The path crosses a metered tunnel.
    #[serde(default)]
    pub metered: bool,
    /// The path crosses something that is drained, shunned or very lossy.
    pub last_resort: bool,
    /// How much longer the tunnel to the neighbour is avoided, because it kept dropping, stalling or failing.
    #[serde(default)]
    pub relapsing_for_s: f64,
    pub standing: Standing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub ago_s: f64,
    pub cause: Cause,
    /// False if no traffic was running.
    pub moved_traffic: bool,
    /// The neighbours that traffic was moved to.
    pub via: Vec<String>,
    /// If this node moved its own flows between paths: those that they left and joined, as the nodes after this one.
    /// An empty one is the next hop's.
    #[serde(default)]
    pub left: Vec<Vec<String>>,
    #[serde(default)]
    pub joined: Vec<Vec<String>>,
}
