//! The probe, which travels along a path and back, reports on each tunnel, and can reserve room.

use crate::{LinkId, Metric, NodeId, Rate, Span};

/// One direction of a tunnel, as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    /// The owner's number for the link.
    pub link: LinkId,
    pub to: NodeId,
    /// The link's cost in the vector.
    pub cost: Metric,
    /// The capacity of the tunnel, or of its uplink if that has less room.
    pub capacity: Rate,
    /// If not, `capacity` is only a lower bound.
    pub measured: bool,
    /// The load that will not slow down, with what has been granted.
    pub firm: Rate,
    /// The rest of the load.
    pub bulk: Rate,
    /// The tunnel wants some of its traffic to leave.
    pub full: bool,
    /// Only in a trace.
    pub detail: Option<Detail>,
}

/// What only an operator wants to know of a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Detail {
    pub distance: Metric,
    pub queue: Span,
}
