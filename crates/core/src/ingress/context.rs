//! The state and the timing that all routes of an ingress share.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::pairs::Shared;
use super::probes::Probes;
use super::view::View;
use crate::map::{Graph, Map};
use crate::{NodeId, RuleId, Span};

/// How often the paths of a route with few flows are probed. A detour then survives the loss of one probe,
/// since it is dropped only after 7 s without an answer.
pub(super) const SLOWEST_REFRESH: Span = Span::secs(3);
/// How often a route with a flow that could be faster looks for a shorter path with room. A route that passes
/// [`URGENT`](super::steps::URGENT) looks more often, and so does one in a settling window.
pub(super) const REVIEW_EVERY: Span = Span::secs(8);
/// How long after a tunnel has come back a route on hold may claim room on it. The range starts once the
/// vector's traffic, which asks nobody, has returned to the tunnel. It ends while enough of the settling
/// window is left to finish the move.
pub(super) const MEND_IS_NEWS: Range<Span> = Span::millis(1200)..Span::millis(4200);
/// The time allowed for a notice to travel here. It is taken off the settling window that the notice reports,
/// so that we never act after the window has closed.
pub(super) const NOTICE_TAKES: Span = Span::secs(1);
/// How often a route looks whether the tunnels that lead to its destination have come into the map.
pub(super) const LOOK_FOR_LIST: Span = Span::millis(10);

/// A wait of under `longest` that differs from one node and destination to the next, so that routes take turns.
pub(super) fn turn(me: NodeId, dest: NodeId, longest: Span) -> Span {
    // Multiples of the golden ratio spread any run of ids evenly.
    let share = dest.0.wrapping_add(me.0.wrapping_mul(0x6a09)).wrapping_mul(0x9e37);
    longest * share.into() / (u64::from(u16::MAX) + 1)
}

/// The state that all of this node's routes share.
#[derive(Clone, Default)]
pub(crate) struct Context {
    pub map: Map,
    pub(super) probes: Probes,
    pub(super) next_path: u16,
    /// The routes that are testing a path.
    pub(super) testing: BTreeSet<NodeId>,
    pub(super) protection: Shared,
}

impl Context {
    /// See [`Map::graph`].
    pub fn graph(&mut self, node: &View<'_>, staleness: Span) -> Arc<Graph> {
        self.map.graph(node.now, node.vector, staleness)
    }

    /// The same for the flows of one rule.
    pub fn graph_under(&mut self, node: &View<'_>, rule: RuleId, staleness: Span) -> Arc<Graph> {
        let graph = self.graph(node, staleness);
        graph.under(node.rule(rule)).unwrap_or(graph)
    }
}
