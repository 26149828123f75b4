//! Keeps a route's detours through an orderly restart of either of its ends, or of a relay that all its paths pass.
//!
//! Without them, all flows would crowd onto the vector's path until the detours had been negotiated again. The relays
//! between the ends have not changed, and the room that the flows had on them is still theirs. A detour that is kept is
//! probed like any other, and is dropped if it does not lead to the destination soon after that is back.

use serde::{Deserialize, Serialize};

use super::{Path, Route, Second};
use crate::ingress::faults::{Fault, kinds_of};
use crate::ingress::probes::{Probes, steps};
use crate::ingress::steps::{crosses, nodes};
use crate::ingress::view::View;
use crate::link::LAST_RESORT;
use crate::map::{Step, Tunnel, length};
use crate::vector::Vector;
use crate::vector::spans_last_resort;
use crate::wire::{Hop, Purpose};
use crate::{Cause, Event, FlowId, FlowKind, LinkId, Metric, NodeId, PathId, Priority, Service, Span, Time};

/// How long a detour's last tunnel may be down while the destination has a route. Tunnels go and come back one by one.
const LAGS_BY: Span = Span::secs(1);
/// How often such a detour is probed.
const PROBE_EVERY: Span = Span::millis(250);
/// How often a route that waits for a relay looks whether the vector has found a way.
const ROUTE_SOUGHT_EVERY: Span = Span::millis(25);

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
    /// Set if the path is not in use, but has been found dark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    dark: Option<SavedFault>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SavedFault {
    victims: SavedKinds,
    /// For each tunnel of the path, whether it is still suspected.
    suspects: Vec<bool>,
}

/// A set of [`FlowKind`]s.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct SavedKinds {
    priorities: Vec<Priority>,
    services: Vec<Service>,
    flows: Vec<FlowId>,
    /// Version 0.4.1 refuses a handover without this.
    spared: Vec<FlowId>,
}

impl SavedPath {
    fn unused(steps: &[Step]) -> Option<Self> {
        let (first, onward) = steps.split_first()?;
        Some(Self {
            link: first.tunnel.link,
            neighbour: first.to,
            onward: onward.iter().map(|step| (step.tunnel.link, step.to, step.cost.0)).collect(),
            flows: Vec::new(),
            is_detour: false,
            is_second: false,
            dark: None,
        })
    }

    fn of_fault(fault: &Fault) -> Option<Self> {
        let suspects = fault.steps.iter().map(|step| fault.suspects.contains(&step.tunnel)).collect();
        let mut victims = SavedKinds::default();
        fault.kinds.iter().for_each(|kind| match *kind {
            FlowKind::Single(id) => victims.flows.push(id),
            FlowKind::Service(service) => victims.services.push(service),
            FlowKind::Priority(priority) => victims.priorities.push(priority),
        });
        let dark = Some(SavedFault { victims, suspects });
        Some(Self { dark, ..Self::unused(&fault.steps)? })
    }

    fn steps(&self, node: &View<'_>) -> Vec<Step> {
        let first = (self.link, self.neighbour, node.vector.cost(self.link).0);
        let hop = |(link, to, cost)| Hop { cost: Metric(cost), ..Hop::dead(to, link) };
        steps(node.me(), &[first].into_iter().chain(self.onward.clone()).map(hop).collect::<Vec<_>>())
    }

    fn fault(&self, node: &View<'_>) -> Option<Fault> {
        let SavedFault { victims, suspects } = self.dark.clone()?;
        let kinds = kinds_of(victims.priorities, victims.services, victims.flows);
        let mut fault = Fault::new(node.now, self.steps(node), kinds.collect());
        let suspects = fault.steps.iter().zip(suspects).filter(|(_, is_suspect)| *is_suspect);
        fault.suspects = suspects.map(|(step, _)| step.tunnel).collect();
        (!fault.suspects.is_empty()).then_some(fault)
    }
}

/// A node that is about to stop says in its record that it is drained.
pub(super) fn may_stop(vector: &Vector, node: NodeId) -> bool {
    vector.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained)
}

fn is_stopping(vector: &Vector, node: NodeId) -> bool {
    vector.record(node).and_then(|it| it.roles).is_some_and(|it| it.stopping)
}

impl Route {
    /// Call it before the destination's record is replaced. A quick restart is over before a far relay has reported it.
    pub fn note_record(&mut self, now: Time, vector: &Vector) {
        if may_stop(vector, self.dest) {
            self.absence.news_lags_until = now + LAGS_BY;
        }
    }

    /// Takes a report that the restart of the destination or a sole relay explains, and says whether this is one.
    pub(super) fn awaits_destination(&mut self, node: &View<'_>, tunnel: Tunnel, hop: &Hop) -> bool {
        if hop.cost.is_finite() {
            return false;
        }
        let step = self.detours().flat_map(|(_, path)| &path.steps).find(|step| step.tunnel == tunnel);
        let Some(ends) = step.map(|step| [step.to, tunnel.owner]) else { return false };
        // The vector has left a relay that stops by now, unless there is no way round.
        let vector = node.vector.metric(self.dest);
        let is_sole_relay = |&end: &NodeId| {
            ![node.me(), self.dest].contains(&end) && vector >= LAST_RESORT && is_stopping(node.vector, end)
        };
        let ending: Vec<_> =
            self.detours().filter(|(_, path)| crosses(&path.steps, tunnel)).map(|(id, _)| id).collect();
        let relay = ends.into_iter().find(is_sole_relay);
        let is_relays = relay.is_some();
        // The relay's next run has a new record before all its tunnels are back.
        if ends[0] != self.dest && !is_relays && !ending.iter().all(|id| self.absence.paths.contains(id)) {
            return false;
        }
        let is_excused =
            is_relays || may_stop(node.vector, self.dest) || node.now < self.absence.news_lags_until;
        if is_excused && self.absence.paths.is_empty() {
            (self.absence.until, self.absence.relay) = (node.now + LAGS_BY, relay);
        }
        let awaits = node.now < self.absence.until;
        for id in ending.into_iter().filter(|_| awaits) {
            // The relay's drain has ended with its run.
            self.paths.entry(id).and_modify(|path| path.drained = None);
            self.absence.paths.insert(id);
        }
        awaits
    }

    /// Drops the detours that wait for a relay, if a probe has just found the vector to lead round it. The metric cannot
    /// show that, as a way by a drained node is a last resort too. Says whether they bore flows.
    pub(super) fn give_up_bypassed_relay(&mut self, node: &mut View<'_>) -> bool {
        let Some(relay) = self.absence.relay.filter(|_| self.is_waiting()) else { return false };
        let passes = |path: &Path| path.steps.iter().any(|step| step.to == relay);
        let (vector, waiting) = (&self.paths[&PathId::VECTOR], self.absence.paths.clone());
        !vector.steps.is_empty()
            && !passes(vector)
            && self.abandon(node, |id, path| waiting.contains(&id) && passes(path))
    }

    /// Whether [`Self::watch_absence`] has work to do.
    pub fn is_waiting(&self) -> bool {
        !self.absence.paths.is_empty()
    }

    /// Probes the detours that await their destination, or gives them up. Returns when to call it again.
    pub fn watch_absence(&mut self, node: &mut View<'_>, probes: &mut Probes) -> Time {
        let Self { absence, paths, .. } = self;
        absence.paths.retain(|id| paths.contains_key(id));
        if absence.paths.is_empty() {
            return Time::NEVER;
        }
        let is_routed = node.vector.metric(self.dest).is_finite();
        if !is_routed {
            absence.until = node.now + LAGS_BY;
        }
        if node.now >= absence.until {
            let lost = std::mem::take(&mut absence.paths);
            self.abandon(node, |id, _| lost.contains(&id));
            return Time::NEVER;
        }
        let vector = absence.relay.map(|_| PathId::VECTOR);
        if vector.is_some() && !is_routed {
            absence.next_probe = node.now;
            return node.now + ROUTE_SOUGHT_EVERY;
        }
        if node.now >= absence.next_probe {
            absence.next_probe = node.now + PROBE_EVERY;
            for &id in self.absence.paths.iter().chain(&vector).filter(|_| is_routed) {
                self.probe(node, probes, id, Purpose::Survey);
            }
        }
        self.absence.next_probe
    }

    /// The paths that have flows or copies, and the dark ones.
    pub fn save(&self, node: &View<'_>) -> Vec<SavedPath> {
        let flows = node.flows(self.dest);
        let save = |(&id, path): (&PathId, &Path)| {
            Some(SavedPath {
                flows: flows.iter().filter(|flow| flow.path == id).map(|flow| flow.id.0).collect(),
                is_detour: id != PathId::VECTOR,
                is_second: !self.paths.contains_key(&id),
                ..SavedPath::unused(&path.steps)?
            })
        };
        let paths = self.paths.iter().chain(self.second().map(|it| (&it.id, &it.path)));
        let in_use = paths.filter_map(save).filter(|path| path.is_second || !path.flows.is_empty());
        in_use.chain(self.faults.known.iter().filter_map(SavedPath::of_fault)).collect()
    }

    /// Puts flows back on the paths that they had in the last run. A path is taken only if its first neighbour has
    /// sent its table in this run, and it is no last resort that the vector avoids. The vector is not touched. If it has
    /// chosen another next hop this time, which may well be that of a detour, its flows keep their old path as a detour too.
    pub fn resume(&mut self, node: &mut View<'_>, saved: &[SavedPath], next_id: &mut u16) {
        let (now, mut joined) = (node.now, Vec::new());
        self.faults.known.extend(saved.iter().filter_map(|path| path.fault(node)));
        for path @ SavedPath { link, neighbour, flows, is_detour, is_second, dark, .. } in saved {
            if dark.is_some()
                || node.vector.table.open_port(*link).is_none_or(|port| port.neighbour != *neighbour)
            {
                continue;
            }
            let mut id = PathId::VECTOR;
            if *is_detour || node.vector.table.next_hop(self.dest) != Some(*link) {
                let steps = path.steps(node);
                if spans_last_resort(length(&steps) - node.vector.metric(self.dest)) {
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
            node.vector.report_change(Event::Detour { dest, cause: Cause::Settle, left, joined });
            if !self.faults.is_empty() {
                self.rank_for_births(node);
            }
            self.publish(node);
        }
    }
}
