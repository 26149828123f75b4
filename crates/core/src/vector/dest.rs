//! What this node knows of one destination.

use std::sync::Arc;

use smallvec::SmallVec;

use super::Urgency;
use super::groups::Membership;
use crate::wire::Scope;
use crate::{Edition, Label, LinkId, Metric, NodeId, Record, Time};

/// The node id that marks a free slot.
pub(super) const VACANT: NodeId = NodeId(0);

/// What one neighbour last announced for one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Heard {
    pub(super) label: Label,
    pub(super) metric: Metric,
    pub(super) edition: Edition,
}

impl Heard {
    pub(super) const NOTHING: Self =
        Self { label: Label::UNSET, metric: Metric::INFINITE, edition: Edition::UNKNOWN };
}

/// This node's route to one destination.
#[derive(Clone, Debug)]
pub(super) struct Dest {
    pub(super) id: NodeId,
    /// The scope of this node's announcement, which also tells a group from a node.
    pub(super) scope: Option<Scope>,
    pub(super) member: Membership,
    pub(super) next_hop: Option<LinkId>,
    /// Its row of [`Vector::heard`]. Row 0 is empty, and is shared by all that no neighbour has announced.
    pub(super) row: u32,
    /// The destination is in [`Vector::touched`], and so waits for its next hop to be chosen again.
    pub(super) touched: bool,
    /// The next hop's metric plus the cost of the link to it.
    pub(super) metric: Metric,
    /// The metric that the neighbours are told. It follows `metric`, but ignores changes within a small dead
    /// band.
    pub(super) announced: Metric,
    pub(super) label: Label,
    /// The end of the route's settling window, in which it may change in spite of its hold.
    pub(super) settle_until: Time,
    /// The end of the route's *invitation*. A change of topology has improved the path through another
    /// neighbour, and the route may move to one of the `inviters` in spite of its hold.
    pub(super) invited_until: Time,
    /// The end of the settling window if only paths that came back or became better had opened it. Updates
    /// use it to say whether a window is due to failures alone.
    pub(super) mended_until: Time,
    /// The end of the latest such window in which a neighbour that had no route got one. See [`doubt`].
    pub(super) revived_until: Time,
    /// The set of links whose improved paths made the invitation, with one [`bit`] for each.
    pub(super) inviters: u32,
    pub(super) hold_until: Time,
    /// The next hop that the route last left outside a settling window. No flow may go back to it while the
    /// hold lasts.
    pub(super) left: Option<LinkId>,
    /// When the next hop last changed, for whatever cause.
    pub(super) changed: Time,
    /// When the metric last rose by more than noise.
    pub(super) worsened: Time,
    /// How many times the sweep has visited the destination since its route was lost.
    pub(super) sweeps_lost: u8,
    /// The edition of the destination's record that this node announces, which is the one that the next hop
    /// announces. The record itself may still be on its way.
    pub(super) edition: Edition,
    pub(super) record: Option<(Edition, Arc<Record>)>,
    /// Some neighbour has asked for the record, and is sent it as soon as this node has the current edition.
    pub(super) record_wanted: bool,
}

/// The bit that stands for a link in [`Dest::inviters`]. Links whose numbers differ by a multiple of 32 share
/// a bit, and so cannot be told apart.
pub(super) fn bit(link: LinkId) -> u32 {
    1 << (link.0 % 32)
}

impl Dest {
    pub(super) fn new(id: NodeId) -> Self {
        Self {
            id,
            scope: None,
            member: Membership::default(),
            next_hop: None,
            row: 0,
            touched: false,
            metric: Metric::INFINITE,
            announced: Metric::INFINITE,
            label: Label::UNSET,
            settle_until: Time(0),
            invited_until: Time(0),
            mended_until: Time(0),
            revived_until: Time(0),
            inviters: 0,
            hold_until: Time(0),
            left: None,
            changed: Time(0),
            worsened: Time(0),
            sweeps_lost: 0,
            edition: Edition::UNKNOWN,
            record: None,
            record_wanted: false,
        }
    }

    pub(super) fn is_group(&self) -> bool {
        self.scope == Some(Scope::Group)
    }
}

/// Requests for one destination that cannot be answered yet.
#[derive(Clone, Debug)]
pub(super) struct Pending {
    pub bound: Label,
    pub links: SmallVec<[LinkId; 4]>,
    pub urgency: Urgency,
    pub relays: u8,
    pub(super) until: Time,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Doubt {
    pub(super) until: Time,
    /// The newest seqno that was known when the doubt began, or when the route was lost if that was later.
    pub seqno: u32,
}
