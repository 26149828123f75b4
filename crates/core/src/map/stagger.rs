//! Spreads over time the work that all nodes would otherwise do at once.

use crate::{NodeId, Span};

/// A part of the span that differs from one node to the next.
pub(super) fn share_of(span: Span, node: NodeId) -> Span {
    // Multiples of the golden ratio spread any run of ids evenly.
    span * node.0.wrapping_mul(0x9e37).into() / 0x1_0000
}
