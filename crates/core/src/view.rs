//! Read-only descriptions of the core's state, for operators' tools.

use serde::{Deserialize, Serialize};

use crate::{Condition, LinkId, Metric, NodeId, PathId, Rate, Span};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkView {
    /// The node at the far end, while the link is inside an epoch.
    pub neighbour: Option<NodeId>,
    /// The age of the epoch.
    pub up_for: Option<Span>,
    /// Half the smallest recent round trip, plus the constant for a hop.
    pub distance: Metric,
    /// Nothing while that stands for both.
    #[serde(default)]
    pub directions: Option<Directions>,
    /// Everything that the cost has beyond the distance: other people's queues, loss, shunning and draining.
    pub price: Metric,
    /// The smoothed queueing delay towards the neighbour.
    pub queue: Span,
    pub condition: Condition,
    /// The share of our packets that the tunnel loses by itself, 0 to 1, for the shape that fares worst.
    pub loss: f64,
    /// How long packets lie in the neighbour before it forwards them. It is zero on an ordinary host.
    pub neighbour_delay: Span,
    /// All that is offered to the link.
    pub load: Rate,
    /// The most that is let into the link, while it is paced.
    pub pace: Option<Rate>,
    /// Known only once the link has been full, or from a hint.
    pub capacity: Option<Rate>,
    /// How much longer the link is a last resort because it kept failing.
    pub shunned_for: Span,
    pub drained: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct NextHopView {
    pub link: LinkId,
    pub neighbour: NodeId,
    /// The route's metric, and the part of it that lies beyond the link.
    pub metric: Metric,
    pub announced: Metric,
}

/// A link's distance each way. The sum is measured. The split is an estimate, though one by which paths compare exactly.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Directions {
    pub out: Metric,
    pub back: Metric,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteView {
    /// How much longer the hold forbids an optional change.
    pub held_for: Span,
    /// Every neighbour that announces the destination, best first.
    pub candidates: Vec<CandidateView>,
    pub detours: Vec<DetourView>,
    /// Where this node's new flows start.
    pub newborn: PathId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetourView {
    pub id: PathId,
    /// The first link, and the nodes after this one.
    pub link: LinkId,
    pub nodes: Vec<NodeId>,
    /// The sum of its links' costs.
    pub metric: Metric,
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
    /// Not better by the hysteresis margin.
    Slower,
    /// Better, but not yet known to be free of loops.
    Unfeasible,
    /// Better, but the hold forbids a change.
    OnHold,
    /// Better, but it has not granted room for the route's traffic.
    NoRoom,
}

/// Totals since the start.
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
    /// Packets shaped like data that tested a link. They count as control packets too.
    #[serde(default)]
    pub padding_sent: u64,
    pub route_changes: u64,
    pub requests_sent: u64,
    pub seqno_rises: u64,
    /// Requests for room along a path that this node began.
    pub claims_sent: u64,
    /// Messages, grants and offers that were dropped because a queue or table was full.
    #[serde(default)]
    pub overflows: u64,
    pub duplicate_id_alarms: u64,
}
