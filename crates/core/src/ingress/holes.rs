//! Keeps flows of small packets from going straight back to a tunnel that drops large ones.
//!
//! The vector leaves such a tunnel even if all of a route's packets fit. For these flows that was no repair, so
//! going straight back would be a flap. They keep off holes that they do not already cross until a hold has passed, unless
//! the vector's path loses about half.

use super::context::Context;
use super::steps::URGENT;
use super::view::View;
use crate::link::NEARLY_FAILED;
use crate::map::{FRESH_MAP, Step, is_longer, length};
use crate::vector::spans_last_resort;
use crate::{Flow, Metric, NodeId};

/// Whether these `flows`, which are all those of one route, are kept off holes that they would pass.
pub(super) fn must_stay_away(node: &View<'_>, cx: &mut Context, flows: &[Flow]) -> bool {
    let Some(first) = flows.first() else { return false };
    node.now - cx.map.hole_found.min(node.vector.changed(first.dest)) < node.vector.law.hold
        && (cx.graph(node, FRESH_MAP).holes.values().max())
            .is_some_and(|&widest| flows.iter().all(|flow| flow.largest <= widest))
}

/// Whether the path loses so much that any flow which passes a hole is better off there at once.
pub(super) fn is_worse_than_a_hole(path: &[Step]) -> bool {
    path.iter().any(|step| step.cost > NEARLY_FAILED)
}

/// Whether the route should save its one change until its flows may go back. It should if every other path is
/// urgently slow, since a hold that began now would keep them on one for that much longer.
pub(super) fn is_worth_waiting(node: &View<'_>, cx: &mut Context, dest: NodeId) -> bool {
    let flows = node.flows(dest);
    if node.vector.may_settle(node.now, dest) || !must_stay_away(node, cx, &flows) {
        return false;
    }
    let graph = cx.graph(node, FRESH_MAP);
    let shortest = |largest: u16| {
        let passes = |tunnel| graph.holes.get(&tunnel).is_none_or(|&fits| largest <= fits);
        let way = graph.shortest(dest, Metric::INFINITE, |step| passes(step.tunnel).then_some(step.cost));
        way.as_deref().map(length)
    };
    let (back, whole) =
        (shortest(flows.iter().fold(0, |most, flow| flow.largest.max(most))), shortest(u16::MAX));
    back.zip(whole).is_some_and(|(back, whole)| {
        is_longer(whole, URGENT, back) && !spans_last_resort(node.vector.metric(dest) - whole)
    })
}
