//! What a node tells of the tunnels that it has found, and of those that would be worth having.

use serde::{Deserialize, Serialize};

/// The counts are since the daemon started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct FoundStatus {
    pub tunnels: usize,
    /// The most that the policy lets this node have. It is zero if the node finds none.
    pub most: usize,
    pub opened: u64,
    pub closed: u64,
    /// The visits that it has made to measure a path or to agree on a tunnel, and how many of them got through.
    pub calls: u64,
    pub answers: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Advice {
    /// The node opens tunnels by itself.
    pub discovers: bool,
    pub least_gain_ms: f64,
    /// The paths that it has yet to measure often enough. `direct` is complete once there are none.
    pub unmeasured: usize,
    /// The far ends of the paths that could not be judged: they did not always answer, or the overlay has no sound way there.
    pub unknown: Vec<u16>,
    pub open: Vec<FoundTunnel>,
    /// The paths that save `least_gain_ms` and have no tunnel. Only one end of each tells of it.
    pub direct: Vec<DirectPath>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoundTunnel {
    pub to: u16,
    pub link: u16,
    pub closing: bool,
}

/// Both delays are half a round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectPath {
    pub to: u16,
    /// The worst of three measurements.
    pub delay_ms: f64,
    /// By the shortest path over the tunnels that there are.
    pub overlay_ms: f64,
}
