//! Takes flows off a detour whose relay is drained or about to stop, without a spell on the vector's path.
//!
//! Such a detour still works, and the vector's path is usually the full one that its flows have left. So they stay
//! for one negotiation, which looks for other room. Those for which it finds none then follow the vector, unless its path
//! is dark for them.
//!
//! A detour is left only if the vector avoids the relay, since there may be no way round it. The relay's report can come
//! before the vector has found that way, so it is kept, and acted on then.

use super::{Path, Route, carried};
use crate::ingress::context::{Context, NOTICE_TAKES};
use crate::ingress::probes::is_same;
use crate::ingress::steps::crosses;
use crate::ingress::view::View;
use crate::link::{FAILED, LAST_RESORT};
use crate::map::Tunnel;
use crate::owner::has_jumped;
use crate::wire::Hop;
use crate::{Metric, NodeId, PathId, RuleId, Span, Time};

/// The longest that flows stay. It covers a claim's wait for a measurement, and a relay that stops waits longer.
const VACATED_WITHIN: Span = Span::millis(1500);

/// How often a route looks whether the vector has left a drained relay.
const LOOK_EVERY: Span = Span::millis(200);

/// A report of a tunnel that is a last resort, which was made no earlier than `since`.
#[derive(Clone, Debug)]
pub(super) struct Drained {
    since: Time,
    owner: NodeId,
    hop: Hop,
}

impl Drained {
    /// Whether a probe that was `sent` then has surely seen the tunnel after the report was made. An earlier one may have
    /// passed just before the drain, and been overtaken by the report on its way home.
    pub fn is_outdated_by(&self, sent: Time) -> bool {
        sent > self.since + NOTICE_TAKES
    }
}

impl Route {
    /// Keeps the report for the detours that cross a new last resort, and are not leaving it yet.
    pub(super) fn keep_report(&mut self, node: &View<'_>, since: Time, tunnel: Tunnel, hop: &Hop) {
        // No path avoids this node's own drain.
        let own = if tunnel.owner == node.me() { node.vector.drain_penalty } else { Metric::ZERO };
        if hop.cost - own < LAST_RESORT || node.now >= since + hop.window {
            return;
        }
        for path in self.paths.values_mut().skip(1) {
            if path.vacated_by.is_none() && crosses(&path.steps, tunnel) && !path.endured.contains(&tunnel) {
                path.drained = Some(Drained { since, owner: tunnel.owner, hop: *hop }.into());
            }
        }
    }

    pub fn has_kept_report(&self) -> bool {
        self.paths.values().any(|path| path.drained.is_some())
    }

    /// Compares the kept reports with the vector's present metric.
    pub fn review_kept_reports(&mut self, node: &mut View<'_>) {
        for it in Vec::from_iter(self.paths.values_mut().filter_map(|path| path.drained.take())) {
            self.hear_report(node, it.since, it.owner, &it.hop);
        }
    }

    /// Takes a report on a tunnel for which the detour `id` is to be left. Returns true if its flows may stay for now,
    /// which they may if the tunnel has become a last resort and is no worse than it was. On a [refuge](Self::is_refuge)
    /// they may unless it has failed.
    pub(super) fn vacate(&mut self, node: &mut View<'_>, id: PathId, tunnel: Tunnel, hop: &Hop) -> bool {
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
    pub fn finish_vacating(&mut self, node: &mut View<'_>, cx: &mut Context, is_over: bool) -> Time {
        let now = node.now;
        let is_due = |path: &Path| path.vacated_by.is_some_and(|by| is_over || now >= by);
        for id in Vec::from_iter(self.detours().filter(|(_, path)| is_due(path)).map(|(id, _)| id)) {
            let mut flows = node.flows(self.dest);
            flows.retain(|flow| flow.path == id);
            if self.is_refuge(node, id)
                && self
                    .way_out(node, cx, flows.first().map_or(RuleId::OVERFLOW, |it| it.rule), &flows)
                    .is_none_or(|way| is_same(&way, &self.paths[&id].steps))
            {
                self.paths.entry(id).and_modify(|path| path.vacated_by = None);
            }
        }
        self.abandon(node, |_, path| is_due(path));
        let due = |path: &Path| path.vacated_by.or(path.drained.as_ref().map(|_| now + LOOK_EVERY));
        self.paths.values().filter_map(due).min().unwrap_or(Time::NEVER)
    }
}
