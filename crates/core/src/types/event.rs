//! The events that the core reports to the program that runs it.

use serde::{Deserialize, Serialize};

use crate::{LinkId, NodeId, Span};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    LinkUp {
        link: LinkId,
        neighbour: NodeId,
    },
    LinkDown {
        link: LinkId,
        neighbour: NodeId,
        reason: DownReason,
    },
    /// A link's condition changed inside an epoch.
    Link {
        link: LinkId,
        condition: Condition,
    },
    /// The time that packets lie in this node before they are forwarded has changed.
    HostDelay(Span),
    /// The vector's next hop for the destination changed.
    Route {
        dest: NodeId,
        cause: Cause,
    },
    /// Some of this node's own flows moved between its paths to the destination. If the same version of the
    /// table also brings a [`Self::Route`] for that destination, the two count as one change.
    Detour {
        dest: NodeId,
        cause: Cause,
        /// The paths that flows left, each as the nodes after this one. The vector's path is empty if it is not known.
        left: Vec<Vec<NodeId>>,
        /// The paths that flows joined, in the same form.
        joined: Vec<Vec<NodeId>>,
    },
    /// A node's record arrived, changed or was forgotten.
    Record(NodeId),
    /// The node began (true) or ceased (false) to relay other nodes' packets, because its restart gate opened
    /// or closed.
    Transit(bool),
    /// Another node uses this node's id. Raised at most once a minute.
    DuplicateId,
}

/// How fit a link is for data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    #[default]
    Sound,
    /// It loses over 1% of some size or kind of packet, whatever its load.
    Lossy,
    /// One end has stopped hearing the other. The link carries no routes, and its epoch ends unless that passes.
    Suspended,
}

/// Why a link's epoch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownReason {
    /// Nothing was heard from the neighbour.
    Silent,
    /// The neighbour left our announcements unacknowledged.
    Unacknowledged,
    /// The neighbour restarted, said goodbye or ended the epoch itself.
    Ended,
    /// This node was itself stopped for too long to trust what it knew.
    Paused,
    /// The interface went down, the link was removed or this node is leaving.
    Closed,
}

/// Why a route changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// There was no route before.
    Found,
    /// There is no route now.
    Lost,
    /// A next hop or a detour was lost, and another way took over.
    Repair,
    /// A better path was taken in the settling window after a change of topology.
    Settle,
    /// A better path was taken, which starts the hold.
    Better,
    /// Traffic left an overloaded path.
    Spill,
    /// Protected flows or their copies took another path, to be faster or further apart.
    Protect,
}
