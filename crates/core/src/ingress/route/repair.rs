//! A route's paths for its protected flows: the *first*, which their originals take, and the *second*, for their copies.
//!
//! The originals are ordinary flows, which may be shed from a full tunnel and fall back on the vector after a failure.
//! But while they have a second path, their first is a detour even if it follows the vector's path. Otherwise any relay
//! could lead them onto the second. Where there is only one path, the second is the same as the first.
//!
//! Adding a path is a change, but starting copies on one that the route has is none. So a route that is on hold and sends
//! no copies keeps a *standby* path for them.

use super::restart::may_stop;
use super::{CONFIRMED_WITHIN, DOUBTED_AFTER, LONG, MOST_DETOURS, Path, Route, carried, narrowest, view};
use crate::ingress::probes::{Probes, is_same, steps};
use crate::ingress::steps::{URGENT, has_loss_price, links, nodes};
use crate::ingress::view::View;
use crate::link::{LAST_RESORT, SHUNNED};
use crate::map::{Graph, Step, Tunnel, is_longer, length};
use crate::owner::has_jumped;
use crate::vector::{SETTLING, spans_last_resort};
use crate::wire::{Hop, Purpose};
use crate::{Cause, Event, Flow, Metric, NoSecondPath, PathId, Protection, ProtectionView, Span, Time};

/// The time in which a second path may be replaced in spite of the hold, if no tunnel's owner has reported its failure.
const REPLACED_WITHIN: Span = Span::millis(2500);
/// Packets that enter a tunnel less than this apart are lost in the same bursts.
const TOGETHER: Metric = Metric(10_000);

/// Whether an original and its copy would enter a tunnel that both paths have at about the same time. A copy that takes
/// a much slower path is late enough already.
fn cross_together(first: &[Step], second: &[Step]) -> bool {
    length(second).plain() < length(first).plain() + TOGETHER
        && first.iter().enumerate().any(|(index, step)| {
            second.iter().position(|it| it.tunnel == step.tunnel).is_some_and(|other| {
                length(&first[..index]).plain().0.abs_diff(length(&second[..other]).plain().0) < TOGETHER.0
            })
        })
}

/// The path of a route's copies.
#[derive(Clone, Debug)]
pub(in crate::ingress) struct Second {
    pub id: PathId,
    pub path: Path,
    /// The originals take this path too. It stays the copies' if they leave it, so the hold cannot keep the two together.
    pub is_sole: bool,
    /// When the path was found to have failed or become far worse. It stays in use until another is found, as some of its
    /// copies may still arrive, or its destination may only be restarting.
    pub failed: Option<Time>,
    /// Until when that excuses a change.
    excused_until: Time,
    /// How long the path is at least, by the latest reports. It counts only once the path has `failed`.
    failed_length: Metric,
    /// It has become a last resort that the vector avoids, as by a drain. Copies then keep off it like all other traffic.
    is_last_resort: bool,
    /// The first path, if the map last gave it a price for loss.
    lossy_first: Option<PathId>,
}

impl Second {
    fn review_last_resort(&mut self, vector: Metric) {
        self.is_last_resort = self.failed.is_some()
            && self.failed_length >= LAST_RESORT
            && spans_last_resort(self.failed_length - vector);
    }

    pub(super) fn new(id: PathId, path: Path) -> Box<Self> {
        Box::new(Self {
            id,
            path,
            is_sole: false,
            failed: None,
            excused_until: Time(0),
            failed_length: Metric::ZERO,
            is_last_resort: false,
            lossy_first: None,
        })
    }
}

/// A path on which a claim has been granted, with the reports that it brought back.
#[derive(Clone, Debug)]
pub(in crate::ingress) struct Granted {
    pub steps: Vec<Step>,
    pub hops: Vec<Hop>,
}

impl Granted {
    fn into_path(self, now: Time) -> Path {
        let Self { steps, hops } = self;
        Path { steps, narrowest: narrowest(&hops), hops, confirmed: now, used: now, ..Path::default() }
    }
}

impl Route {
    pub fn second(&self) -> Option<&Second> {
        self.second.as_deref()
    }

    /// What the forwarding plane is to know.
    pub(super) fn protection(&self) -> Option<Protection> {
        if let Some((id, steps)) = &self.standby {
            return Some(Protection {
                second: (*id, links(steps)),
                is_standby: true,
                ..Protection::default()
            });
        }
        let takes_more = |hop: &Hop| !hop.full && hop.fits.is_none();
        let is_open = |id: &PathId| self.paths.get(id).is_some_and(|path| path.hops.iter().all(takes_more));
        let &Second { id, ref path, is_sole, is_last_resort, lossy_first, .. } = self.second()?;
        let first = self.first.and_then(|id| self.paths.get(&id));
        Some(Protection {
            first: self.first.filter(is_open),
            // All packets then lack a copy, and they need a grant to leave together.
            lossy: lossy_first.filter(|_| !is_last_resort),
            second: (id, links(&path.steps)),
            is_sole,
            is_staggered: first.is_some_and(|first| cross_together(&first.steps, &path.steps)),
            is_standby: is_last_resort,
        })
    }

    pub fn protection_view(&self, first: &[Step], lack: NoSecondPath, is_dark: bool) -> ProtectionView {
        let second = self
            .second()
            .filter(|it| !it.is_sole && !it.is_last_resort)
            .map(|it| view(it.id, &it.path.steps))
            .ok_or(lack);
        let mut shared_relays = nodes(first);
        shared_relays
            .retain(|it| *it != self.dest && second.as_ref().is_ok_and(|path| path.nodes.contains(it)));
        ProtectionView {
            is_repaired: self.second().is_some_and(|it| !it.is_last_resort),
            is_dark: is_dark && second.is_ok(),
            second,
            shared_relays,
        }
    }

    /// Whether the copies have a working path that shares no relay with the `first`.
    pub fn has_copies_apart_from(&self, first: &[Step]) -> bool {
        let is_own = |step: &Step| step.to == self.dest || first.iter().all(|it| it.to != step.to);
        self.second().is_some_and(|it| !it.is_sole && it.failed.is_none() && it.path.steps.iter().all(is_own))
    }

    pub fn protected_flows(&self, node: &View<'_>) -> Vec<Flow> {
        let mut flows = node.flows(self.dest);
        flows.retain(|flow| flow.protected);
        // The meter shows a move only after the flow's next packet.
        for flow in &mut flows {
            let moved = self.moved.get(&flow.id).map(|it| it.0).filter(|id| self.paths.contains_key(id));
            flow.path = moved.unwrap_or(flow.path);
        }
        flows.retain(|flow| self.paths.contains_key(&flow.path));
        flows
    }

    /// Takes the path that carries the most of the protected `flows` to be the first, and returns it.
    pub fn follow_protected(&mut self, node: &mut View<'_>, flows: &[Flow]) -> Option<PathId> {
        let loads = self.paths.keys().map(|&id| (id, carried(flows, id))).filter(|it| it.1 > 0.0);
        let busiest = loads.max_by(|a, b| a.1.total_cmp(&b.1)).map(|it| it.0);
        if let Some(second) = &mut self.second
            && let Some(first) = busiest.map(|id| &self.paths[&id].steps).filter(|it| !it.is_empty())
        {
            let was_sole = second.is_sole;
            second.is_sole = is_same(first, &second.path.steps) || was_sole && second.failed.is_some();
            // The originals have been given the room that the copies had, so those must ask again.
            self.second.take_if(|it| it.is_sole && !was_sole);
        }
        self.second.iter_mut().for_each(|it| it.review_last_resort(node.vector.metric(self.dest)));
        let is_apart = self.second().is_some_and(|it| !it.is_sole);
        self.first = busiest.or(self.first).filter(|&id| id != PathId::VECTOR && is_apart);
        if self.published_protection != self.protection() {
            self.publish(node);
        }
        busiest
    }

    /// Notes whether the first path has a price for loss. [`Self::follow_protected`] then tells the forwarding plane.
    pub fn note_loss_of_first(&mut self, graph: &Graph) {
        let is_lossy =
            |id: &PathId| self.paths.get(id).is_some_and(|path| has_loss_price(graph, &path.steps));
        let lossy = self.first.filter(is_lossy);
        self.second.iter_mut().for_each(|second| second.lossy_first = lossy);
    }

    /// The first path, if it has a price for loss and is not urgently slow. Protected flows take no ordinary shortcut from
    /// it, because that would give up delay to shun loss.
    pub fn settled_first(&self, graph: &Graph) -> Option<PathId> {
        let id = self.first.filter(|_| self.second().is_none_or(|it| !it.is_last_resort))?;
        let (mut length, mut delay) = (Metric::ZERO, Metric::ZERO);
        for step in &self.paths.get(&id)?.steps {
            let cost = graph.cost(step);
            length = length + cost.unwrap_or(step.cost);
            delay = delay + cost.map_or(step.cost, |cost| graph.delay(&Step { cost, ..*step }));
        }
        (length > delay && !is_longer(delay, URGENT, graph.least_delay(self.dest))).then_some(id)
    }

    /// Giving up a path is no change, so the hold never forbids it. A sound one stands by for the rest of the hold.
    pub fn stop_repair(&mut self, node: &mut View<'_>) {
        if let Some(second) = self.second.take().filter(|it| !it.is_sole && it.failed.is_none())
            && self.hold_left(node) > Span::ZERO
        {
            self.standby = Some((second.id, second.path.steps));
        }
        self.first = None;
        self.publish(node);
    }

    pub fn standby(&self) -> Option<&[Step]> {
        self.standby.as_ref().map(|it| &it.1[..])
    }

    /// Adds a standby path. Call it only at the instant of another change, of which this is then a part.
    pub fn add_standby(&mut self, node: &mut View<'_>, steps: Vec<Step>, next_id: &mut u16) {
        self.standby = Some((self.fresh_id(next_id), steps));
        self.publish(node);
    }

    pub fn drop_standby(&mut self, node: &mut View<'_>) {
        if self.standby.take().is_some() {
            self.publish(node);
        }
    }

    /// The path on which new flows start. It is empty if it is unknown.
    pub fn newborn_path(&self, node: &View<'_>) -> &[Step] {
        let steps = self.paths.get(&self.newborn()).map_or(&[][..], |path| &path.steps);
        let link = steps.first().map(|step| step.tunnel.link);
        if self.newborn() != PathId::VECTOR || link == node.vector.table.next_hop(self.dest) {
            steps
        } else {
            &[]
        }
    }

    /// Starts the copies on this path, if it is the standby or their originals' `first`. That is no change either.
    pub fn start_repair(&mut self, node: &mut View<'_>, path: Granted, first: &[Step], next_id: &mut u16) {
        let is_sole = is_same(&path.steps, first);
        if is_sole || self.standby().is_some_and(|it| is_same(it, &path.steps)) {
            self.standby = None;
            let second = Second::new(self.fresh_id(next_id), path.into_path(node.now));
            self.second.insert(second).is_sole = is_sole;
            self.publish(node);
        }
    }

    /// Whether the destination is restarting, so that its tunnels come and go one by one.
    pub fn is_restarting(&self, node: &View<'_>) -> bool {
        let is_stopping = node.vector.record(self.dest).and_then(|it| it.roles).is_some_and(|it| it.stopping);
        is_stopping || self.is_waiting()
    }

    pub fn probe_second(&self, node: &mut View<'_>, probes: &mut Probes, is_routine: bool) {
        if let Some(Second { id, path, .. }) = self.second() {
            let can_wait = is_routine && length(&path.steps).plain() <= LONG;
            let purpose = if can_wait { Purpose::Refresh } else { Purpose::Survey };
            probes.send(node, (self.dest, Some(*id)), links(&path.steps), purpose);
        }
    }

    /// Takes the reports in a probe of path `id`, if that is the second.
    pub(super) fn confirm_second(&mut self, node: &View<'_>, id: PathId, sent: Time, hops: &[Hop]) {
        let Some(second) = &mut self.second else { return };
        if second.id != id || sent < second.path.confirmed {
            return;
        }
        let (seen, known) = (steps(node.me(), hops), second.path.steps.clone());
        let is_whole = length(&seen).is_finite() && is_same(&known, &seen);
        // A destination that is drained has made all its tunnels last resorts.
        let relayed = hops.len() - usize::from(is_whole && may_stop(node.vector, self.dest));
        if is_whole {
            (second.path.hops, second.path.confirmed) = (hops.to_vec(), sent);
            second.failed_length = length(&seen);
            second.review_last_resort(node.vector.metric(self.dest));
            second.failed.take_if(|failed| !second.is_last_resort && *failed < sent);
        }
        known
            .iter()
            .zip(&hops[..relayed])
            .for_each(|(step, hop)| self.hear_of_second(sent, step.tunnel, hop));
        if !is_whole {
            self.fail_second(sent, sent);
        }
    }

    /// Takes a report on a tunnel, which was made no earlier than `since`.
    pub(super) fn hear_of_second(&mut self, since: Time, tunnel: Tunnel, hop: &Hop) {
        let Some(second) = &mut self.second else { return };
        let step = second.path.steps.iter().find(|step| step.tunnel == tunnel);
        let is_change = hop.window > Span::ZERO || hop.cost >= SHUNNED;
        if step.is_some_and(|step| is_change && has_jumped(step.cost, hop.cost) || hop.fits.is_some()) {
            if hop.cost.is_finite() {
                second.failed_length = second.failed_length.max(hop.cost);
            }
            self.fail_second(since, since + hop.window);
        }
    }

    fn fail_second(&mut self, at: Time, excused_until: Time) {
        if let Some(second) = &mut self.second {
            second.failed.get_or_insert(at);
            second.excused_until = second.excused_until.max(excused_until);
        }
    }

    /// The second path has failed, though none of its tunnels' owners has said so.
    pub fn condemn_second(&mut self, now: Time) {
        self.fail_second(now, now + REPLACED_WITHIN);
    }

    /// Probes a second path that goes unconfirmed, and drops one that has failed and found no successor. Returns when to
    /// call it again.
    pub fn check_second(&mut self, node: &mut View<'_>, probes: &mut Probes) -> Time {
        loop {
            let (now, Some(second)) = (node.now, &mut self.second) else { return Time::NEVER };
            let is_doubted = second.path.doubted > second.path.confirmed;
            let unconfirmed =
                second.path.confirmed + if is_doubted { CONFIRMED_WITHIN } else { DOUBTED_AFTER };
            match second.failed.map_or(unconfirmed, |failed| failed + SETTLING) {
                due if now < due => return due,
                _ if second.failed.is_some() => self.stop_repair(node),
                _ if is_doubted => self.condemn_second(now),
                _ => {
                    second.path.doubted = now;
                    self.probe_second(node, probes, false);
                }
            }
        }
    }

    /// For how much longer a change of topology lets the two paths change in spite of the hold, and without starting one.
    /// The windows that other tunnels report do not count, since a burst of loss can open them.
    pub fn repair_excused_for(&self, node: &View<'_>) -> Span {
        let failed = self.second().filter(|it| it.failed.is_some());
        node.vector
            .window(node.now, self.dest)
            .max(failed.map_or(Span::ZERO, |it| it.excused_until - node.now))
    }

    /// Updates the hold for a change of the two paths. Returns false if the hold forbids it. `is_mended` says that it
    /// takes a tunnel that has just come back.
    pub fn begin_repair_change(&mut self, node: &mut View<'_>, is_mended: bool) -> bool {
        if self.repair_excused_for(node) > Span::ZERO || self.is_changing(node.now) {
            true
        } else if is_mended {
            node.vector.restart_hold(node.now, self.dest);
            true
        } else {
            self.begin_shortcut(node)
        }
    }

    /// Puts the `flows`, which share a path, on the `first` and their copies on the `second`, as one change.
    pub fn change_repair(
        &mut self,
        node: &mut View<'_>,
        flows: &[Flow],
        [first, second]: [Granted; 2],
        next_id: &mut u16,
    ) {
        let (now, from) = (node.now, &self.paths[&flows[0].path].steps);
        let (mut left, mut joined) = (Vec::new(), Vec::new());
        for (old, new) in
            [(Some(from), &first.steps), (self.second().map(|it| &it.path.steps), &second.steps)]
        {
            if old.is_none_or(|old| !is_same(old, new)) {
                left.extend(old.map(|old| nodes(old)));
                joined.push(nodes(new));
            }
        }
        let stays_for =
            if is_same(from, &first.steps) { Span::ZERO } else { node.vector.hold_left(now, self.dest) };

        let known = self.detours().find(|(_, path)| is_same(&path.steps, &first.steps)).map(|it| it.0);
        let id = known.unwrap_or_else(|| self.fresh_id(next_id));
        self.paths
            .entry(id)
            .or_insert_with(|| Path { reported: carried(flows, flows[0].path), ..first.into_path(now) });
        self.forget_ended(node);
        for flow in flows {
            let (path, stays_until) = self.moved.entry(flow.id).or_insert((id, now));
            (*path, *stays_until) = (id, (now + stays_for).max(*stays_until));
        }
        let kept = self.second().filter(|it| is_same(&it.path.steps, &second.steps)).map(|it| it.id);
        self.second =
            Some(Second::new(kept.unwrap_or_else(|| self.fresh_id(next_id)), second.into_path(now)));
        (self.first, self.standby) = (Some(id), None);
        self.rank_for_births(node);
        self.publish(node);
        if !joined.is_empty() {
            node.vector.report_change(Event::Detour { dest: self.dest, cause: Cause::Protect, left, joined });
            self.note_change(node);
        }
    }

    pub fn has_space_for_detour(&self) -> bool {
        self.paths.len() <= MOST_DETOURS
    }
}
