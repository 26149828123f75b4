//! Rules about paths: which tunnels and nodes a flow may use.
//!
//! The core knows nothing of tags, classes or tenants. Its caller turns those into numbered rules, and says which
//! rule each flow has.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Detours, NodeId, Span};

/// When a flow may use a *metered* tunnel: one whose bytes are paid for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Metered {
    Never,
    /// While no unmetered path delivers.
    Failure,
    /// Also while the unmetered paths have no room for it, unless it is bulk.
    #[default]
    Overflow,
    /// Also whenever the tunnel saves this much one-way delay.
    Saving(Span),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rule {
    pub metered: Metered,
    /// The only nodes that the flow's packets may visit, the two ends included.
    pub nodes: Option<Arc<BTreeSet<NodeId>>>,
    /// Neighbours, the lower id first, whose tunnels a rule that is bound may not use, whatever the map says of them.
    pub barred: Option<Arc<BTreeSet<[NodeId; 2]>>>,
}

impl Rule {
    /// Whether the rule forbids some paths outright. Its packets are then *bound*: they never leave their waypoints.
    pub fn is_bound(&self) -> bool {
        self.metered == Metered::Never || self.nodes.is_some()
    }

    pub fn admits(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node))
    }

    /// The rule that allows only what both do.
    pub fn and(&self, other: &Self) -> Self {
        let metered = match (self.metered, other.metered) {
            (Metered::Saving(a), Metered::Saving(b)) => Metered::Saving(a.max(b)),
            (a, b) => a.min(b),
        };
        let both = self.nodes.as_ref().zip(other.nodes.as_ref()).map(|(a, b)| Arc::new(&**a & &**b));
        let either = self.barred.as_ref().zip(other.barred.as_ref()).map(|(a, b)| Arc::new(&**a | &**b));
        Self {
            metered,
            nodes: both.or(self.nodes.clone()).or(other.nodes.clone()),
            barred: either.or(self.barred.clone()).or(other.barred.clone()),
        }
    }

    /// Whether the vector's path is the best one for the rule's flows, so that they need no path of their own.
    pub(crate) fn follows_vector(&self) -> bool {
        self.nodes.is_none() && matches!(self.metered, Metered::Failure | Metered::Overflow)
    }
}

/// The caller's number for a [`Rule`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RuleId(pub u16);

impl RuleId {
    /// This rule and the next always exist, and admit all nodes.
    pub const OVERFLOW: Self = Self(0);
    pub const FAILURE: Self = Self(1);
    /// The lowest number that the caller may give to a rule of its own.
    pub const FIRST_FREE: Self = Self(2);
}

/// How an ingress is to send the packets of one rule to one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Steering<'a> {
    /// By these detours, if there are any. A packet may fall back on the vector.
    Free(Option<&'a Detours>),
    /// By these detours, which the packet must never leave.
    Bound(&'a Detours),
    /// No path has been looked for yet. Hold the packet, and [ask for one](crate::Router::want_path).
    Pending,
    /// The rule allows no path that exists. Drop the packet.
    Forbidden,
}

impl<'a> Steering<'a> {
    /// The detours to send by, if there are any.
    pub fn detours(self) -> Option<&'a Detours> {
        match self {
            Self::Free(detours) => detours,
            Self::Bound(detours) => Some(detours),
            Self::Pending | Self::Forbidden => None,
        }
    }

    /// Whether packets are sent at all.
    pub fn sends(self) -> bool {
        matches!(self, Self::Free(_) | Self::Bound(_))
    }
}
