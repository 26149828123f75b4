//! Takes flows off a detour whose relay is drained or about to stop, without a spell on the vector's path.
//!
//! Such a detour still works, and the vector's path is usually the full one that its flows have left. So they stay
//! for one negotiation, which looks for other room. Those for which it finds none then follow the vector, unless its path
//! is dark for them.

use super::{Path, Route, carried};
use crate::admission::has_jumped;
use crate::ingress::context::Context;
use crate::ingress::probes::is_same;
use crate::ingress::steps::crosses;
use crate::link::{FAILED, LAST_RESORT};
use crate::map::Tunnel;
use crate::node::Node;
use crate::wire::Hop;
use crate::{PathId, Span, Time};

/// The longest that flows stay. It covers a claim's wait for a measurement, and a relay that stops waits longer.
const VACATED_WITHIN: Span = Span::millis(1500);

impl Route {
    /// Takes a report on a tunnel for which the detour `id` is to be left. Returns true if its flows may stay for now,
    /// which they may if the tunnel has become a last resort and is no worse than it was. On a [refuge](Self::is_refuge)
    /// they may unless it has failed.
    pub(super) fn vacate(&mut self, node: &mut Node<'_>, id: PathId, tunnel: Tunnel, hop: &Hop) -> bool {
        let is_refuge = hop.cost < FAILED && self.is_refuge(node, id);
        let Some(path) = self.paths.get_mut(&id).filter(|path| crosses(&path.steps, tunnel)) else {
            return false;
        };
        let mut steps = path.steps.iter().filter(|step| step.tunnel == tunnel);
        let is_sound = (LAST_RESORT..FAILED).contains(&hop.cost)
            && steps.all(|step| !has_jumped(step.cost.plain(), hop.cost.plain()));
        let stays = is_refuge || is_sound && carried(&node.flows(self.dest), id) > 0.0;
        if stays && path.vacated_by.is_none() {
            path.vacated_by = Some(node.now + VACATED_WITHIN);
            self.end_hold(node);
        }
        stays
    }

    pub fn is_vacating(&self) -> bool {
        self.paths.values().any(|path| path.vacated_by.is_some())
    }

    /// Drops the detours that are being vacated, once the search for other room `is_over` or has taken too long.
    /// A refuge is kept while it is still its flows' best way out. Returns when to call it again.
    pub fn finish_vacating(&mut self, node: &mut Node<'_>, cx: &mut Context, is_over: bool) -> Time {
        let now = node.now;
        let is_due = |path: &Path| path.vacated_by.is_some_and(|by| is_over || now >= by);
        for id in Vec::from_iter(self.detours().filter(|(_, path)| is_due(path)).map(|(id, _)| id)) {
            let mut flows = node.flows(self.dest);
            flows.retain(|flow| flow.path == id);
            if self.is_refuge(node, id)
                && self.way_out(node, cx, &flows).is_none_or(|way| is_same(&way, &self.paths[&id].steps))
            {
                self.paths.entry(id).and_modify(|path| path.vacated_by = None);
            }
        }
        self.abandon(node, |_, path| is_due(path));
        self.paths.values().filter_map(|path| path.vacated_by).min().unwrap_or(Time::NEVER)
    }
}
