//! Read-only descriptions of the core's state, for operators' tools.

use serde::{Deserialize, Serialize};

use crate::{Condition, LinkId, Metric, NodeId, PathId, Rate, Span};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkView {
    /// The node at the far end, while the link is inside an epoch.
    pub neighbour: Option<NodeId>,
    /// The age of the epoch.
    pub up_for: Option<Span>,
    /// Half the smallest recent round trip, plus the 20 µs that every hop costs.
    pub distance: Metric,
    /// The distance in each direction. It is `None` while `distance` stands for both.
    #[serde(default)]
    pub directions: Option<Directions>,
    /// All that the link's cost has beyond its distance: other people's queues, loss, shunning, draining and being metered.
    pub price: Metric,
    /// The smoothed queueing delay towards the neighbour.
    pub queue: Span,
    pub condition: Condition,
    /// The share of our packets that the tunnel loses whatever its load, 0 to 1, for the kind of packet that
    /// fares worst.
    pub loss: f64,
    /// How long packets lie in the neighbour before it forwards them. It is zero on an ordinary host.
    pub neighbour_delay: Span,
    /// All the traffic that is offered to the link, including any that the node's own queue drops.
    pub load: Rate,
    /// The most that is let into the link, while it is paced.
    pub pace: Option<Rate>,
    /// The link's capacity. It is known only once the link has been full, or from the configuration or the
    /// state file.
    pub capacity: Option<Rate>,
    /// What the host at the far end has time for, if it has lately been sent more than that.
    pub host_capacity: Option<Rate>,
    /// How much longer the link is a last resort because it kept failing.
    pub shunned_for: Span,
    /// How much longer the link is avoided in any way because it kept dropping, stalling or failing.
    pub relapsing_for: Span,
    pub drained: bool,
    #[serde(default)]
    pub is_metered: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct NextHopView {
    pub link: LinkId,
    pub neighbour: NodeId,
    /// The route's whole metric.
    pub metric: Metric,
    /// The part of the metric that the neighbour announces, which lies beyond the link.
    pub announced: Metric,
}

/// A link's distance each way. The sum is measured, but the split is an estimate. Its errors cancel between
/// any two paths to the same node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Directions {
    pub out: Metric,
    pub back: Metric,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteView {
    /// How much longer the route's hold forbids a change that could wait.
    pub held_for: Span,
    /// Every neighbour that announces the destination, best first.
    pub candidates: Vec<CandidateView>,
    pub detours: Vec<DetourView>,
    /// The path on which this node's new flows start.
    pub newborn: PathId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetourView {
    pub id: PathId,
    /// The detour's first link.
    pub link: LinkId,
    /// The nodes on the detour after this one, in order.
    pub nodes: Vec<NodeId>,
    /// The sum of its links' costs.
    pub metric: Metric,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProtectionView {
    /// Repair packets are being sent. Without a `second` path they take each flow's own.
    pub is_repaired: bool,
    pub second: Result<DetourView, NoSecondPath>,
    /// Nearly none of the copies on it arrive.
    #[serde(default)]
    pub is_dark: bool,
    /// The relays that both paths pass.
    pub shared_relays: Vec<NodeId>,
}

/// Why a route has no path for copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoSecondPath {
    #[default]
    Searching,
    /// The route's hold forbids adding one.
    OnHold,
    /// Every other path is too slow, has no room, or passes a node of version 0.3.0.
    NoneFound,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CandidateView {
    pub link: LinkId,
    /// The neighbour's metric plus the link's cost.
    pub metric: Metric,
    pub standing: Standing,
}

/// Why a candidate is or is not in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    InUse,
    /// The candidate is not better than the route in use by enough to be worth a change.
    Slower,
    /// The candidate is better, but is not yet known to be free of loops.
    Unfeasible,
    /// The candidate is better, but the route's hold forbids a change.
    OnHold,
    /// The candidate is better, but its path has not granted room for the route's traffic.
    NoRoom,
}

/// Totals since the router started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub control_packets_sent: u64,
    pub control_bytes_sent: u64,
    pub control_packets_received: u64,
    /// Control packets that could not be decoded, or had an unknown version.
    pub malformed: u64,
    /// Control packets from outside the link's present epoch.
    pub stale: u64,
    /// Well-formed messages that were ignored because they made no sense or passed a limit.
    pub nonsense: u64,
    pub retransmissions: u64,
    pub link_downs: u64,
    #[serde(default)]
    pub link_suspensions: u64,
    /// Padding packets, which are shaped like data and test a link for loss. They count as control packets too.
    #[serde(default)]
    pub padding_sent: u64,
    pub route_changes: u64,
    /// Announcements and retractions from neighbours, each about one destination.
    #[serde(default)]
    pub updates_heard: u64,
    /// The tunnels in the lists that neighbours have sent for the map.
    #[serde(default)]
    pub tunnels_heard: u64,
    /// The tunnels that searches of the whole map have looked at.
    #[serde(default)]
    pub tunnels_searched: u64,
    /// How often this gateway has begun to announce a group's leaves one by one.
    #[serde(default)]
    pub groups_opened: u64,
    pub requests_sent: u64,
    pub seqno_rises: u64,
    /// Claims, which ask for room along a path, that this node has sent.
    pub claims_sent: u64,
    /// Messages, grants and offers that were dropped because a queue or table was full.
    #[serde(default)]
    pub overflows: u64,
    pub duplicate_id_alarms: u64,
}
