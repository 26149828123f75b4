//! An ingress's paths to one destination, and the assignment of its flows to them.

mod birth;
mod calls;
mod dark;
mod drain;
mod hold;
mod homes;
mod lag;
mod publish;
mod quota;
mod repair;
mod restart;
mod vouch;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use self::birth::FEW_FLOWS;
pub(super) use self::calls::NEXT_CALL;
use self::drain::Drained;
pub(super) use self::hold::METERED_WITHIN;
use self::homes::Home;
pub(super) use self::lag::Lag;
pub(super) use self::repair::Granted;
use self::repair::Second;
pub use self::restart::SavedPath;
use super::bursts::BurstPrices;
use super::context::Context;
use super::faults::Faults;
use super::plan::Move;
use super::probes::{Probes, is_same, steps};
use super::steps::{crosses, links, nodes};
use crate::ingress::view::View;
use crate::link::{FAILED, LAST_RESORT};
use crate::map::{FRESH_MAP, Graph, Step, Tunnel, length};
use crate::owner::{FILL, has_jumped};
use crate::vector::spans_last_resort;
use crate::vector::{FAR, FlowHold, SETTLING};
use crate::wire::{Elasticity, Hop, Purpose};
use crate::{
    Births, ByPriority, Cause, DetourView, Event, Flow, FlowId, FlowKind, Metric, NodeId, PathId, Protection,
    Rate, RuleId, Span, Time,
};

/// The most paths that a route may have besides the vector's. Each one costs regular probes.
pub(super) const MOST_DETOURS: usize = 15;
/// A detour is dropped if no probe sent this recently has come back. Even if every notice of a failure is
/// lost, its flows are then back on the vector within the 10 s that the promise of Repair allows.
const CONFIRMED_WITHIN: Span = Span::secs(7);
/// The same for a detour that awaits its destination. It has a shorter limit once that has a route again.
const CONFIRMED_AFTER_RESTART: Span = Span::secs(10);
/// A detour that has gone unconfirmed for this long gets a last probe, which waits for no hello.
const DOUBTED_AFTER: Span = Span::millis(4800);
/// Probes that are at least this far apart wait for hellos and share their packets. More frequent ones cannot
/// afford the wait.
const LEISURELY: Span = Span::secs(1);
/// Nor can those of a path that is longer than this. They would come home after it had been dropped as unconfirmed.
const LONG: Metric = Metric(500_000);
/// A detour without flows is still offered to new flows for this long.
const KEPT_UNUSED: Span = Span::secs(26);
/// After [`KEPT_UNUSED`], a detour is kept for this much longer, so that a flow that has just started on it
/// shows in the meter before it is dropped.
const RETIRED_FOR: Span = Span::secs(4);

/// A route's wait for its destination to restart.
#[derive(Clone, Debug, Default)]
struct Absence {
    /// The detours whose last tunnel is down.
    pub paths: BTreeSet<PathId>,
    /// The relay that they wait for, since there seems to be no way round it.
    relay: Option<NodeId>,
    until: Time,
    next_probe: Time,
    /// Until when a report may be older than the destination's present record, and so from a restart that is over.
    news_lags_until: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Calls {
    /// When the last one ended.
    ended: Time,
    /// Their number and the sum of their rates, which fade alike.
    count: f64,
    rates: Rate,
    noted: Time,
    /// The sum of the rates of those that had just ended then.
    turnover: Rate,
}

#[derive(Clone, Debug, Default)]
struct Hold {
    flows: FlowHold,
    /// When the route last changed. Growth is counted from then.
    changed: Time,
    /// Flows that began just before that change are still being metered, so the paths' baselines may yet rise.
    baseline_is_open: bool,
}

/// Where the new flows of one rule start.
#[derive(Clone, Debug, Default)]
struct Newborns {
    births: ByPriority<Births>,
    /// As in [`Detours::refuges`](crate::Detours::refuges).
    refuges: Vec<(FlowKind, PathId)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Path {
    /// For the vector's path, these are empty until it has been probed.
    pub steps: Vec<Step>,
    /// The reports in the last probe that came back.
    pub hops: Vec<Hop>,
    /// When that probe was sent.
    pub confirmed: Time,
    /// When the path was last probed for being in doubt.
    doubted: Time,
    /// How much of this route's traffic the loads in `hops` include.
    reported: Rate,
    /// When a flow was last seen on the path.
    used: Time,
    /// What the path carried just after the route's last change. Growth is measured against it.
    baseline: Rate,
    /// The least capacity in the last probe that told of any.
    narrowest: Option<Rate>,
    /// When the flows must have left, if a node on the path is drained. See [`drain`].
    vacated_by: Option<Time>,
    /// The report that one of its tunnels has become a last resort, while the vector may yet find a way round that.
    drained: Option<Box<Drained>>,
    /// See [`quota`].
    quotas: Option<ByPriority<u64>>,
    /// What the route sent on the path when those were set.
    sent: Rate,
    /// Set for a detour that only copies the vector's path, until this time. See [`Route::must_pin`].
    pinned_until: Option<Time>,
    /// The tunnels that were known to be last resorts or to have holes when the path became a rule's home. The rule
    /// allowed no better, so only their failure is a reason to leave.
    endured: Vec<Tunnel>,
}

#[derive(Clone, Debug)]
pub(super) struct Route {
    pub dest: NodeId,
    pub paths: BTreeMap<PathId, Path>,
    /// The path that each moved flow is on, and until when it is to stay there.
    moved: BTreeMap<FlowId, (PathId, Time)>,
    newborns: Newborns,
    /// The same for [`RuleId::FAILURE`], if the route has a metered path that such flows must keep off.
    frugal_newborns: Option<Newborns>,
    homes: BTreeMap<RuleId, Home>,
    hold: Hold,
    absence: Absence,
    calls: Option<Calls>,
    pub faults: Faults,
    pub burst_prices: BurstPrices,
    second: Option<Box<Second>>,
    /// A path on which copies may start during the hold. Only a route without a `second` has one.
    standby: Option<(PathId, Vec<Step>)>,
    /// The detour that keeps the protected flows apart from their copies. See [`repair`].
    first: Option<PathId>,
    /// What the forwarding plane was last told of protection, before each rule left out what it does not allow.
    published_protection: Option<Protection>,
}

fn narrowest(hops: &[Hop]) -> Option<Rate> {
    hops.iter().filter(|hop| hop.measured).map(|hop| hop.capacity).reduce(Rate::min)
}

fn view(id: PathId, steps: &[Step]) -> DetourView {
    DetourView { id, link: steps[0].tunnel.link, nodes: nodes(steps), metric: length(steps) }
}

impl Route {
    pub fn new(dest: NodeId) -> Self {
        let paths = BTreeMap::from([(PathId::VECTOR, Path::default())]);
        Self {
            dest,
            paths,
            moved: BTreeMap::new(),
            newborns: Newborns::default(),
            frugal_newborns: None,
            homes: BTreeMap::new(),
            hold: Hold::default(),
            absence: Absence::default(),
            calls: None,
            faults: Faults::default(),
            burst_prices: BurstPrices::default(),
            second: None,
            standby: None,
            first: None,
            published_protection: None,
        }
    }

    fn detours(&self) -> impl Iterator<Item = (PathId, &Path)> {
        self.paths.iter().skip(1).map(|(&id, path)| (id, path))
    }

    /// The next number for a detour whose label none of the route's paths has.
    fn fresh_id(&self, next_id: &mut u16) -> PathId {
        let ids = std::iter::repeat_with(|| {
            *next_id = next_id.checked_add(1).unwrap_or(1);
            PathId(*next_id)
        });
        let used = self.paths.keys().chain(self.second().map(|it| &it.id));
        let unused = ids.take(32).find(|id| used.clone().all(|used| used.label() != id.label()));
        unused.unwrap_or(PathId(*next_id))
    }

    /// Whether the flow has been moved to a detour, and the route has changed within the length of a settling window.
    pub fn has_just_detoured(&self, now: Time, flow: FlowId) -> bool {
        now - self.hold.changed < SETTLING && self.moved.get(&flow).is_some_and(|it| it.0 != PathId::VECTOR)
    }

    pub fn has_detours(&self) -> bool {
        self.paths.len() > 1
    }

    pub fn views(&self) -> Vec<DetourView> {
        self.detours().map(|(id, path)| view(id, &path.steps)).collect()
    }

    /// Returns whether one of the route's paths crosses the tunnel, whose owner has seen its traffic. If none is known to,
    /// the map's shortest path by the next hop and that tunnel is taken to be the vector's, unless it is too long for that.
    pub fn guess_vector(&mut self, node: &View<'_>, graph: &Graph, tunnel: Tunnel) -> bool {
        if self.paths.values().any(|path| crosses(&path.steps, tunnel)) {
            return true;
        }
        let (me, next_hop) = (node.me(), node.vector.table.next_hop(self.dest));
        let is_open = |step: &Step| step.tunnel.owner != me || Some(step.tunnel.link) == next_hop;
        // The vector may be a little longer than the shortest path, for its hold or by way of a group's nearest gateway.
        let longest = node.vector.metric(self.dest) + FAR;
        let guess = graph.shortest_by(self.dest, tunnel, longest, is_open);
        let Some(steps) = guess else { return false };
        self.paths.entry(PathId::VECTOR).and_modify(|path| (path.steps, path.hops) = (steps, Vec::new()));
        true
    }

    /// False if the last probe of one of the route's paths found less room than `rate` on the tunnel.
    pub fn may_have_room(&self, tunnel: Tunnel, rate: Rate) -> bool {
        let mut hops = self.paths.values().flat_map(|path| path.steps.iter().zip(&path.hops));
        !hops.any(|(step, hop)| {
            step.tunnel == tunnel && hop.measured && hop.room(Elasticity::Steady, FILL) < rate
        })
    }

    /// Probes each path that `is_stale` picks, given its id and the time since it was confirmed. Returns those
    /// paths.
    pub fn survey(
        &self,
        node: &mut View<'_>,
        probes: &mut Probes,
        is_stale: impl Fn(PathId, Span) -> bool,
    ) -> BTreeSet<PathId> {
        let age =
            |path: &Path| if path.steps.is_empty() { Span(u64::MAX) } else { node.now - path.confirmed };
        let stale = self.paths.iter().filter(|&(&id, path)| is_stale(id, age(path)));
        let stale: BTreeSet<_> = stale.map(|(&id, _)| id).collect();
        stale.iter().for_each(|&id| _ = self.probe(node, probes, id, Purpose::Survey));
        stale
    }

    /// Sends the regular probes that keep the paths confirmed. Call it once in each `period`.
    pub fn refresh(&self, node: &mut View<'_>, probes: &mut Probes, period: Span) {
        let (hurried, has_bursts) = (period < LEISURELY, self.has_bursts(node));
        let heaviest = node.flows(self.dest).first().map_or(0.0, |flow| flow.rate);
        for (&id, path) in &self.paths {
            // The vector's path needs no confirming. It is probed only for the loads that place new flows,
            // and so less often.
            if id != PathId::VECTOR || hurried || node.now - path.confirmed > period * 3 / 2 {
                // Only a survey brings the loads of tunnels that are under half full. They matter if two new
                // flows could fill the other half, and so do their capacities if a flow has bursts.
                let is_narrow = path.narrowest.is_some_and(|capacity| capacity / 2.0 < 2.0 * heaviest);
                let whole = hurried
                    || has_bursts
                    || is_narrow
                    || path.has_old_quota()
                    || length(&path.steps).plain() > LONG;
                self.probe(node, probes, id, if whole { Purpose::Survey } else { Purpose::Refresh });
            }
        }
    }

    pub fn probe(&self, node: &mut View<'_>, probes: &mut Probes, id: PathId, purpose: Purpose) -> u16 {
        let path = self.paths.get(&id).filter(|_| id != PathId::VECTOR);
        probes.send(node, (self.dest, Some(id)), path.map_or(Vec::new(), |path| links(&path.steps)), purpose)
    }

    /// Takes the reports in a probe of path `id` that was sent at `sent`. A detour is dropped if the probe
    /// did not follow it to the destination.
    pub fn confirm(&mut self, node: &mut View<'_>, id: PathId, sent: Time, hops: &[Hop]) {
        self.confirm_second(node, id, sent, hops);
        let Some(path) = self.paths.get_mut(&id).filter(|path| sent >= path.confirmed) else { return };
        let seen = steps(node.me(), hops);
        let whole = length(&seen).is_finite() && seen.last().is_some_and(|last| last.to == self.dest);
        let mut bore = false;
        if id == PathId::VECTOR {
            (path.steps, path.hops) = if whole { (seen, hops.to_vec()) } else { Default::default() };
            path.confirmed = sent;
            bore = self.give_up_bypassed_relay(node);
            // While the route has a better next hop, news is spreading that may outdate the probe.
            if node.vector.better(self.dest).is_none() {
                self.release_pins(node);
            }
        } else if whole && is_same(&path.steps, &seen) {
            path.drained.take_if(|it| it.is_outdated_by(sent));
            seen.iter()
                .zip(hops)
                .for_each(|(step, hop)| self.hear_report(node, sent, step.tunnel.owner, hop));
            if let Some(path) = self.paths.get_mut(&id) {
                let is_poor = |(_, hop): &(&Step, &Hop)| hop.cost >= LAST_RESORT || hop.fits.is_some();
                path.endured
                    .retain(|&tunnel| seen.iter().zip(hops).filter(is_poor).any(|it| it.0.tunnel == tunnel));
                (path.steps, path.hops, path.confirmed) = (seen, hops.to_vec(), sent);
            }
            self.absence.paths.remove(&id);
        } else if !seen
            .last()
            .zip(hops.last())
            .is_some_and(|(it, hop)| self.awaits_destination(node, it.tunnel, hop))
        {
            bore = self.abandon(node, |failed, _| failed == id);
        }
        let flows = node.flows(self.dest);
        self.paths.entry(id).and_modify(|path| {
            (path.reported, path.narrowest) = (carried(&flows, id), narrowest(hops).or(path.narrowest));
        });
        self.review_quota(node, id, &flows);
        let until = sent + hops.iter().map(|hop| hop.window).max().unwrap_or_default();
        if bore || self.bears(id, until) {
            self.excuse(until);
        }
        self.choose_newborn(node);
    }

    /// Drops the detours that cross the reported tunnel, if it has failed or is too narrow for their flows'
    /// packets. In a settling window, it is enough that the tunnel is a last resort that the vector's path
    /// avoids, or that its delay has jumped and makes the detour longer than that path. The report was made no earlier than `since`.
    pub fn hear_report(&mut self, node: &mut View<'_>, since: Time, owner: NodeId, hop: &Hop) {
        let (vector, tunnel) = (node.vector.metric(self.dest), Tunnel { owner, link: hop.link });
        self.hear_of_second(since, tunnel, hop);
        if self.awaits_destination(node, tunnel, hop) {
            return;
        }
        let first =
            self.first.and_then(|id| self.paths.get(&id)).map_or(Vec::new(), |path| path.steps.clone());
        let failed = |step: &Step, path: &Path| {
            let excess = length(&path.steps) - step.cost + hop.cost - vector;
            let avoided =
                spans_last_resort(excess) && (hop.cost > LAST_RESORT || has_jumped(step.cost, hop.cost));
            // The jump may be the price of loss, which protected flows do not mind. Their copies make up for a delay.
            let is_first = is_same(&path.steps, &first);
            let slower =
                !is_first && excess > Metric::ZERO && has_jumped(step.cost.plain(), hop.cost.plain());
            // A pin only copies the vector, whose metric may have the same jump in it until it has moved.
            let unpinned = path.pinned_until.is_some() && has_jumped(step.cost, hop.cost);
            let is_worse = (avoided || slower || unpinned) && !path.endured.contains(&tunnel);
            let is_dearer = !step.is_metered() && Step { cost: hop.cost, ..*step }.is_metered();
            hop.cost > FAILED || hop.window > Span::ZERO && (is_worse || is_dearer)
        };
        let crosses = |path: &Path| path.steps.iter().any(|it| it.tunnel == tunnel && failed(it, path));
        let flows = hop.fits.map_or(Vec::new(), |_| node.flows(self.dest));
        let too_large = |id, path: &Path| {
            super::steps::crosses(&path.steps, tunnel)
                && !path.endured.contains(&tunnel)
                && flows.iter().any(|flow| flow.path == id && Some(flow.largest) > hop.fits)
        };
        let left = self.detours().filter(|&(id, path)| crosses(path) && !too_large(id, path));
        let mut staying: Vec<_> = left.map(|(id, _)| id).collect();
        staying.retain(|&id| self.paths[&id].pinned_until.is_none() && self.vacate(node, id, tunnel, hop));
        let is_dropped = |id, path: &Path| crosses(path) && !staying.contains(&id) || too_large(id, path);
        if self.abandon(node, is_dropped) || !staying.is_empty() {
            self.excuse(since + hop.window);
        }
        self.keep_report(node, since, tunnel, hop);
    }

    /// Probes the detours that go unconfirmed, and drops them if that does not help. Returns when to call it again.
    pub fn check_silence(&mut self, node: &mut View<'_>, cx: &mut Context) -> Time {
        let now = node.now;
        let absent = self.absence.paths.clone();
        let limit = |id| if absent.contains(&id) { CONFIRMED_AFTER_RESTART } else { CONFIRMED_WITHIN };
        let is_overdue = |id, path: &Path| now - path.confirmed >= limit(id);
        // On a host that is short of time, probes are slow on sound paths too.
        let slow = self.detours().filter(|&(id, path)| node.vector.is_late && is_overdue(id, path));
        for id in Vec::from_iter(slow.map(|(id, _)| id)) {
            self.confirm_by_map(&cx.graph(node, FRESH_MAP), id, now - DOUBTED_AFTER);
        }
        self.abandon(node, is_overdue);
        let due = |(id, path): (PathId, &Path)| {
            path.confirmed + if path.doubted > path.confirmed { limit(id) } else { DOUBTED_AFTER }
        };
        for id in self.detours().filter(|&it| due(it) <= now).map(|it| it.0).collect::<Vec<_>>() {
            self.probe(node, &mut cx.probes, id, Purpose::Survey);
            self.paths.entry(id).and_modify(|path| path.doubted = now);
        }
        self.detours().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Drops the detours that go unused.
    pub fn expire(&mut self, node: &mut View<'_>) {
        let now = node.now;
        let is_retired = |path: &Path| now - path.used >= self.kept_unused(node, path) + RETIRED_FOR;
        let retired: Vec<_> = self
            .detours()
            .filter(|&(id, path)| is_retired(path) && Some(id) != self.first && !self.is_home(id))
            .map(|(id, _)| id)
            .collect();
        self.retain(node, |id, _| !retired.contains(&id));
        self.choose_newborn(node);
    }

    /// Drops the detours that `failed` picks, which puts their flows back on the vector. Like any repair,
    /// this ignores the hold and asks for no room. Returns whether any flow moved.
    fn abandon(&mut self, node: &mut View<'_>, failed: impl Fn(PathId, &Path) -> bool) -> bool {
        let lost: Vec<_> = self.detours().filter(|&(id, path)| failed(id, path)).collect();
        if lost.is_empty() {
            return false;
        }
        let flows = node.flows(self.dest);
        let left: Vec<_> = lost
            .iter()
            .filter(|(id, _)| carried(&flows, *id) > 0.0)
            .map(|(_, it)| nodes(&it.steps))
            .collect();
        let moved = !left.is_empty();
        if moved {
            // The vector's last surveyed path may be the very one that has failed. An empty path stands for the vector.
            let vector = &self.paths[&PathId::VECTOR].steps;
            let is_current = vector.first().map(|it| it.tunnel.link) == node.vector.table.next_hop(self.dest);
            let joined =
                vec![Some(nodes(vector)).filter(|it| is_current && !left.contains(it)).unwrap_or_default()];
            node.vector.report_change(Event::Detour { dest: self.dest, cause: Cause::Repair, left, joined });
        }
        self.retain(node, |id, path| !failed(id, path));
        if moved {
            node.vector.end_hold(self.dest);
            self.note_change(node);
        }
        moved
    }

    fn retain(&mut self, node: &mut View<'_>, keep: impl Fn(PathId, &Path) -> bool) {
        let before = self.paths.len();
        self.paths.retain(|&id, path| id == PathId::VECTOR || keep(id, path));
        if self.paths.len() != before {
            self.rank_for_births(node);
            self.publish(node);
        }
    }

    /// Carries out all these moves as one change. Each move comes with the reports in the probe that claimed its room.
    pub fn change(&mut self, node: &mut View<'_>, moves: &[(Move, Vec<Hop>)], next_id: &mut u16) {
        let now = node.now;
        self.forget_ended(node);
        self.try_bursts(node, moves);
        let (mut left, mut joined) = (BTreeSet::new(), BTreeSet::new());
        for (it, hops) in moves {
            let pins = self.must_pin(node, it) && !node.rule(it.flow.rule).is_bound()
                || self.faults.has_fled(&it.flow);
            let mut known = self.paths.iter().skip((pins || node.rule(it.flow.rule).is_bound()).into());
            let known = known.find(|(_, path)| is_same(&path.steps, &it.to)).map(|(&id, _)| id);
            let id = known.unwrap_or_else(|| {
                let id = self.fresh_id(next_id);
                let (steps, hops) = (it.to.to_vec(), hops.clone());
                self.paths.insert(
                    id,
                    Path {
                        steps,
                        narrowest: narrowest(&hops),
                        hops,
                        confirmed: now,
                        used: now,
                        ..Path::default()
                    },
                );
                id
            });
            let stays_until = now + node.vector.hold_left(now, self.dest);
            self.moved.insert(it.flow.id, (id, stays_until));
            if let Some(path) = self.paths.get_mut(&id).filter(|_| pins) {
                path.pinned_until = Some(stays_until);
            }
            if let Some(path) = self.paths.get_mut(&id).filter(|path| path.confirmed == now) {
                path.reported += it.flow.rate;
            }
            left.insert(self.paths.get(&it.flow.path).map_or(Vec::new(), |path| nodes(&path.steps)));
            joined.insert(nodes(&it.to));
        }
        if !moves.is_empty() {
            let spilled = moves.iter().any(|(it, _)| !it.relieves.is_empty());
            let (left, joined) = (left.into_iter().collect(), joined.into_iter().collect());
            let cause = if spilled { Cause::Spill } else { Cause::Better };
            node.vector.report_change(Event::Detour { dest: self.dest, cause, left, joined });
            self.rank_for_births(node);
            self.publish(node);
        }
        // The vector may now follow the same tunnels as a detour, which is then no longer needed.
        self.drop_copies_of_vector(node, |path| path.pinned_until <= Some(now));
        self.note_change(node);
    }

    /// Drops the detours that follow the vector's present path and that `may_go` picks, unless their flows need a fixed path.
    fn drop_copies_of_vector(&mut self, node: &mut View<'_>, may_go: impl Fn(&Path) -> bool) {
        let vector = &self.paths[&PathId::VECTOR].steps;
        let copies = self.detours().filter(|(_, path)| may_go(path) && is_same(&path.steps, vector));
        let needless: Vec<_> = copies
            .map(|(id, _)| id)
            .filter(|&id| {
                Some(id) != self.first && !self.is_refuge(node, id) && !self.is_needed_by_rule(node, id)
            })
            .collect();
        self.retain(node, |id, _| !needless.contains(&id));
    }
}

fn carried(flows: &[Flow], path: PathId) -> Rate {
    flows.iter().filter(|flow| flow.path == path).map(|flow| flow.rate).sum()
}
