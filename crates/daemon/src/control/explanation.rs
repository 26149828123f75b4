//! The answer to `neap why`.

use ipnet::IpNet;
use neap_core::{Cause, Standing};
use serde::{Deserialize, Serialize};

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
    /// Nothing if the node is unreachable.
    pub metric_ms: Option<f64>,
    /// How much longer the hold forbids an optional change.
    pub held_for_s: f64,
    /// The paths in use, the one with the most buckets first.
    pub paths: Vec<Path>,
    /// Every neighbour that announces the node, best first.
    pub alternatives: Vec<Alternative>,
    /// The latest first.
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcer {
    pub id: u16,
    pub name: String,
    pub metric_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Path {
    /// The peer that it leaves by.
    pub interface: String,
    pub buckets: Vec<u8>,
    /// They stop short at a node that knows no way on, or at an overloaded tunnel of the first release.
    pub hops: Vec<Hop>,
}

/// One direction of a tunnel, as the node at its near end sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The node at the far end.
    pub id: u16,
    pub name: String,
    /// Half the smallest recent round trip. Like the queue, it is unknown on paths of over 32 hops.
    pub distance_ms: Option<f64>,
    pub queue_ms: Option<f64>,
    pub load_mbit: f64,
    /// Known only once the tunnel has been full, or from `bandwidth`.
    pub capacity_mbit: Option<f64>,
    pub overloaded: bool,
    /// Drained or shunned.
    pub last_resort: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alternative {
    pub interface: String,
    pub neighbour_id: u16,
    pub neighbour_name: String,
    pub metric_ms: Option<f64>,
    /// The path crosses something that is drained or shunned.
    pub last_resort: bool,
    pub standing: Standing,
    pub buckets: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub ago_s: f64,
    pub cause: Cause,
    /// False if the buckets that moved were known to be idle.
    pub moved_traffic: bool,
    /// The neighbours in use afterwards, up to three.
    pub via: Vec<String>,
}
