//! Keeps a route's detours through an orderly restart of either of its ends.
//!
//! Without them, all flows would crowd onto the vector's path until the detours had been negotiated again. The relays
//! between the ends have not changed, and the room that the flows had on them is still theirs. A detour that is kept is
//! probed like any other, and is dropped if it does not lead to the destination soon after that is back.

use serde::{Deserialize, Serialize};

use super::{Path, Route, Second};
use crate::ingress::probes::{Probes, steps};
use crate::ingress::steps::nodes;
use crate::map::{Tunnel, length};
use crate::node::Node;
use crate::routes::Routes;
use crate::routes::spans_last_resort;
use crate::wire::{Hop, Purpose};
use crate::{Cause, Event, FlowId, LinkId, Metric, NodeId, PathId, Span, Time};

/// How long a detour's last tunnel may be down while the destination has a route. Tunnels go and come back one by one.
const LAGS_BY: Span = Span::secs(1);
/// How often such a detour is probed.
const PROBE_EVERY: Span = Span::millis(250);

/// One of a route's paths and the flows on it, as a daemon leaves it to the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedPath {
    /// This node's link at the start of the path.
    pub link: LinkId,
    neighbour: NodeId,
    /// For each relay, its link, the node that this leads to, and its cost.
    onward: Vec<(LinkId, NodeId, u32)>,
    flows: Vec<u32>,
    is_detour: bool,
    /// The path is that of the copies of protected flows, and has no flows of its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_second: bool,
}

/// A node that is about to stop says in its record that it is drained.
pub(super) fn may_stop(routes: &Routes, node: NodeId) -> bool {
    routes.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained)
}

impl Route {
    /// Call it before the destination's record is replaced. A quick restart is over before a far relay has reported it.
    pub fn note_record(&mut self, now: Time, routes: &Routes) {
        if may_stop(routes, self.dest) {
            self.absence.news_lags_until = now + LAGS_BY;
        }
    }

    /// Takes a report that the destination's restart explains, and says whether this is one.
    pub(super) fn awaits_destination(&mut self, node: &Node<'_>, tunnel: Tunnel, hop: &Hop) -> bool {
        let is_last = |path: &Path| path.steps.last().is_some_and(|step| step.tunnel == tunnel);
        let ending: Vec<_> = self.detours().filter(|(_, path)| is_last(path)).map(|(id, _)| id).collect();
        if hop.cost.is_finite() || ending.is_empty() {
            return false;
        }
        let is_excused = may_stop(node.routes, self.dest) || node.now < self.absence.news_lags_until;
        if is_excused && self.absence.paths.is_empty() {
            self.absence.until = node.now + LAGS_BY;
        }
        let awaits = node.now < self.absence.until;
        self.absence.paths.extend(ending.into_iter().filter(|_| awaits));
        awaits
    }

    /// Whether [`Self::watch_absence`] has work to do.
    pub fn is_waiting(&self) -> bool {
        !self.absence.paths.is_empty()
    }

    /// Probes the detours that await their destination, or gives them up. Returns when to call it again.
    pub fn watch_absence(&mut self, node: &mut Node<'_>, probes: &mut Probes) -> Time {
        let Self { absence, paths, .. } = self;
        absence.paths.retain(|id| paths.contains_key(id));
        if absence.paths.is_empty() {
            return Time::NEVER;
        }
        let is_routed = node.routes.metric(self.dest).is_finite();
        if !is_routed {
            absence.until = node.now + LAGS_BY;
        }
        if node.now >= absence.until {
            let lost = std::mem::take(&mut absence.paths);
            self.abandon(node, |id, _| lost.contains(&id));
            return Time::NEVER;
        }
        if node.now >= absence.next_probe {
            absence.next_probe = node.now + PROBE_EVERY;
            for &id in self.absence.paths.iter().filter(|_| is_routed) {
                self.probe(node, probes, id, Purpose::Survey);
            }
        }
        self.absence.next_probe
    }

    /// The paths that have flows or copies.
    pub fn save(&self, node: &mut Node<'_>) -> Vec<SavedPath> {
        let flows = node.flows(self.dest);
        let save = |(&id, path): (&PathId, &Path)| {
            let (first, onward) = path.steps.split_first()?;
            Some(SavedPath {
                link: first.tunnel.link,
                neighbour: first.to,
                onward: onward.iter().map(|step| (step.tunnel.link, step.to, step.cost.0)).collect(),
                flows: flows.iter().filter(|flow| flow.path == id).map(|flow| flow.id.0).collect(),
                is_detour: id != PathId::VECTOR,
                is_second: !self.paths.contains_key(&id),
            })
        };
        let paths = self.paths.iter().chain(self.second().map(|it| (&it.id, &it.path)));
        paths.filter_map(save).filter(|path| path.is_second || !path.flows.is_empty()).collect()
    }

    /// Puts flows back on the paths that they had in the last run. A path is taken only if its first neighbour has
    /// sent its table in this run, and it is no last resort that the vector avoids. The vector is not touched. If it has
    /// chosen another next hop this time, which may well be that of a detour, its flows keep their old path as a detour too.
    pub fn resume(&mut self, node: &mut Node<'_>, saved: &[SavedPath], next_id: &mut u16) {
        let (now, mut joined) = (node.now, Vec::new());
        for SavedPath { link, neighbour, onward, flows, is_detour, is_second } in saved {
            if node.routes.table.open_port(*link).is_none_or(|port| port.neighbour != *neighbour) {
                continue;
            }
            let mut id = PathId::VECTOR;
            if *is_detour || node.routes.table.next_hop(self.dest) != Some(*link) {
                let hops = [(*link, *neighbour, node.routes.cost(*link).0)].into_iter().chain(onward.clone());
                let hop = |(link, to, cost)| Hop { cost: Metric(cost), ..Hop::dead(to, link) };
                let steps = steps(node.me(), &hops.map(hop).collect::<Vec<_>>());
                if spans_last_resort(length(&steps) - node.routes.metric(self.dest)) {
                    continue;
                }
                id = self.fresh_id(next_id);
                joined.push(nodes(&steps));
                let path = Path { steps, confirmed: now, used: now, ..Path::default() };
                if *is_second {
                    self.second = Some(Second::new(id, path));
                    continue;
                }
                self.paths.insert(id, path);
                self.absence.paths.insert(id);
            }
            self.moved.extend(flows.iter().map(|&flow| (FlowId(flow), (id, now))));
        }
        // The destination may be restarting too.
        self.absence.until = now + LAGS_BY;
        if !joined.is_empty() {
            let (dest, left) = (self.dest, vec![Vec::new()]);
            node.routes.report_change(Event::Detour { dest, cause: Cause::Settle, left, joined });
            self.publish(node);
        }
    }
}
