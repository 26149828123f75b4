//! Finds and keeps two paths for a route's protected flows.
//!
//! A route's [`Protector`] [chooses a pair](pair) from the map, claims room on both paths, and then changes the route once.
//! It looks again when either path changes or fails, when a tunnel comes back that may part them, when the two turn out to
//! [lose together](super::together), and every few seconds.
//!
//! A change obeys the route's hold. The originals may need the route's one change, so it waits for any
//! negotiation of theirs, and is made at the same instant as the change that this ends in. A route that can add
//! no second path claims room for repair packets on its [standby](keep_standby), or else on the first.

mod all_routes;
mod pair;

use std::collections::BTreeSet;

use self::pair::{Chooser, Pair, Present, joint_elasticity};
use super::context::{Context, MEND_IS_NEWS, REVIEW_EVERY, SLOWEST_REFRESH};
use super::negotiation::{MOVE_WITHIN, fresh};
use super::pairs::CHOICES_AHEAD;
use super::probes::{is_same, steps};
use super::route::{Granted, Route};
use super::steps::{crosses, has_loss_price, links};
use super::together::{Evidence, Finding};
use crate::ingress::view::View;
use crate::map::{RECENT_MAP, Step, Tunnel, length};
use crate::owner::has_jumped;
use crate::wire::{Body, Claim, Elasticity, Hop, Probe, Purpose, ROUNDING};
use crate::{CopyCount, Flow, Metric, NoSecondPath, NodeId, PathId, Rate, Rule, Span, Time};

/// How long the paths wait for another protected flow. The hold that adding them has started is over by then.
const KEPT_IDLE: Span = Span::secs(60);
/// How often the pair is chosen again while a change of topology excuses changes, and the map is still catching up.
const REVIEW_WHILE_SETTLING: Span = Span::secs(2);
/// How long a new first path is left to settle. After a failure the vector may pass through several.
const SETTLES_IN: Span = Span::millis(400);
/// How far out of date the graph may be while a change of topology is news.
const SETTLING_MAP: Span = Span::millis(700);
/// A probe of the vector's path that is older than this does not tell where the flows are.
const SURVEY_KEEPS: Span = Span::millis(1500);
/// How long a claim or a survey is waited for.
const ANSWERED_WITHIN: Span = Span::millis(2300);
/// After so many refusals in a row, a route waits for its next review.
const MOST_REFUSALS: u8 = 5;
/// After so many, it stops looking for a faster first path, and only wants a second.
const REFUSALS_OF_FIRST: u8 = 2;
/// How long a tunnel that has refused a claim is not asked for as much again, by any route.
const REFUSAL_KEEPS: Span = Span::secs(15);
/// The same for one that has turned out worse than the map says, or whose load is settling after a change of topology.
/// That change lets a route on hold move for only a few seconds.
const BRIEF_REFUSAL: Span = Span::secs(2);

/// One claim for room, and its answer once it has been granted.
#[derive(Clone, Debug)]
struct Request {
    ticket: u16,
    steps: Vec<Step>,
    claim: Claim,
    granted: Option<Granted>,
}

/// The claims for one change.
#[derive(Clone, Debug)]
struct Attempt {
    /// For a pair, that of the originals and then that of the copies. For a path that the route has, only the latter.
    requests: Vec<Request>,
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Protector {
    /// When the route last had a protected flow.
    needed: Time,
    /// The path that most of them took then, if it is known.
    first: Vec<Step>,
    /// See [`Present::overflow`].
    overflow: Vec<Step>,
    first_id: Option<PathId>,
    on_vector_since: Time,
    /// Until when they stay on it, having moved there. A failure ends the route's hold, but is no reason to go back soon.
    stays_until: Time,
    attempt: Option<Attempt>,
    refusals: u8,
    next_choice: Time,
    /// When the second path's failure was last acted on.
    failure_seen: Option<Time>,
    next_survey: Time,
    next_poll: Time,
    evidence: Evidence,
    /// Until when copies that are dark excuse no further change. If all paths seem dark, the fault is hardly theirs.
    condemned_until: Time,
    lack: NoSecondPath,
}

impl Protector {
    pub fn new(now: Time) -> Self {
        Self { needed: now, ..Self::default() }
    }

    /// Does what is due. Returns when more is, or `None` once the route has long had no protected flow.
    pub fn tend(
        &mut self,
        node: &mut View<'_>,
        cx: &mut Context,
        route: &mut Route,
        is_negotiating: bool,
    ) -> Option<Time> {
        let (now, flows) = (node.now, route.protected_flows(node));
        if !flows.is_empty() {
            self.needed = now;
        } else if now - self.needed >= KEPT_IDLE {
            route.stop_repair(node);
            return None;
        }
        let silence = route.check_second(node, &mut cx.probes);
        // Such a tunnel drops all copies, and its notice of that may have been lost.
        let starves = |(step, hop): (&Step, &Hop)| (hop.full || hop.is_crowded()).then_some(step.tunnel);
        let starved = route.second().and_then(|it| it.path.steps.iter().zip(&it.path.hops).find_map(starves));
        starved.into_iter().for_each(|tunnel| self.evict(node, cx, route, tunnel));
        if route.second().is_some() {
            route.note_loss_of_first(&cx.graph(node, RECENT_MAP));
        }
        let had_copies = route.second().is_some();
        let first = route.follow_protected(node, &flows);
        if had_copies && route.second().is_none() {
            self.next_choice = now;
        }
        self.note_paths(node, route, first);
        self.overflow = overflow(route, &flows, &self.first);
        if now >= self.next_poll {
            self.next_poll = now + SLOWEST_REFRESH;
            route.probe_second(node, &mut cx.probes, true);
            if route.second().is_some_and(|it| !it.is_sole) && !flows.is_empty() {
                node.notify(route.dest, Body::CopyPoll);
            }
            if route.second().is_some() && !flows.is_empty() && !route.has_detours() {
                route.probe(node, &mut cx.probes, PathId::VECTOR, Purpose::Refresh);
            }
        }
        let is_over = |it: &mut Attempt| {
            now >= it.until || !is_negotiating && it.requests.iter().all(|it| it.granted.is_some())
        };
        if let Some((attempt, first)) = self.attempt.take_if(is_over).zip(first) {
            if is_negotiating {
                self.next_choice = now;
            } else {
                self.finish(node, cx, route, &on_path(&flows, first), attempt);
            }
        }
        let mut due = Time::NEVER;
        if let Some(first) = first.filter(|_| self.attempt.is_none()) {
            if now >= self.next_choice {
                self.next_choice = now + self.choose(node, cx, route, first, &flows);
            }
            due = self.next_choice;
        }
        // The vector may be slower to hear of a drain than the second path was.
        let vector = self.failure_seen.map_or(Time::NEVER, |_| now + SETTLES_IN);
        Some(self.attempt.as_ref().map_or(due, |it| it.until).min(silence).min(self.next_poll).min(vector))
    }

    /// Whether the second path has failed since the route was last tended.
    pub fn has_news(&self, route: &Route) -> bool {
        route.second().is_some_and(|it| it.failed.is_some() && it.failed != self.failure_seen)
    }

    /// Has the pair chosen again if the flows have left their path, or that of the copies has failed.
    fn note_paths(&mut self, node: &View<'_>, route: &Route, first: Option<PathId>) {
        let (now, steps) = (node.now, first.map_or(&[][..], |id| &route.paths[&id].steps));
        if !steps.is_empty() && !is_same(steps, &self.first) {
            if !self.first.is_empty() {
                (self.next_choice, self.stays_until) =
                    (self.next_choice.min(now + SETTLES_IN), now + node.vector.law.hold);
            }
            (self.attempt, self.evidence) = (None, Evidence::default());
        }
        // A claim is refused if it finds a tunnel far worse than it is here, so the costs must be the latest.
        if !steps.is_empty() {
            steps.clone_into(&mut self.first);
        }
        // Where the vector leads is yet to be found out.
        if std::mem::replace(&mut self.first_id, first) != first && first == Some(PathId::VECTOR) {
            (self.next_choice, self.on_vector_since) = (self.next_choice.min(now + SETTLES_IN), now);
        }
        let failed = route.second().and_then(|it| it.failed);
        if std::mem::replace(&mut self.failure_seen, failed) != failed && failed.is_some() {
            (self.next_choice, self.attempt, self.refusals) = (now, None, 0);
        }
    }

    /// Chooses the paths, and claims room on them if they are not the present ones. Returns how soon to choose again.
    fn choose(
        &mut self,
        node: &mut View<'_>,
        cx: &mut Context,
        route: &mut Route,
        first: PathId,
        flows: &[Flow],
    ) -> Span {
        let (now, dest) = (node.now, route.dest);
        // A flow that has only just begun would pass for a light one.
        if flows.iter().all(|flow| node.running().read - flow.began < Flow::LEAST_METERED) {
            return Flow::LEAST_METERED;
        }
        let (held, is_excused) = (route.hold_left(node), route.repair_excused_for(node) > Span::ZERO);
        let has_news = is_excused || cx.map.has_mended(ago(now, MEND_IS_NEWS.end));
        let (may_change, has_repair) = (held == Span::ZERO || has_news, route.second().is_some());
        let review = if has_news {
            REVIEW_WHILE_SETTLING
        } else if may_change {
            REVIEW_EVERY
        } else {
            held.min(SLOWEST_REFRESH)
        };
        if !may_change && has_repair || !node.vector.metric(dest).is_finite() {
            return review.min(SLOWEST_REFRESH);
        }
        let path = &route.paths[&first];
        let is_fresh = path.confirmed >= self.on_vector_since
            && now - path.confirmed <= SURVEY_KEEPS + round_trip(&path.steps);
        if first == PathId::VECTOR && (path.steps.is_empty() || !is_fresh) {
            if now >= self.next_survey {
                self.next_survey = now + SURVEY_KEEPS;
                route.probe(node, &mut cx.probes, first, Purpose::Survey);
            }
            return self.next_survey - now;
        }
        let working = route.second().filter(|it| it.failed.is_none()).map(|it| it.path.steps.clone());
        if route.is_restarting(node)
            || cx.map.awaits(now, dest)
            || !cx.protection.take_turn(now, is_excused && working.is_none())
        {
            return CHOICES_AHEAD / 2;
        }

        let graph = cx.graph(node, if has_news { SETTLING_MAP } else { RECENT_MAP });
        let graph = graph.under(&joint_rule(node, &on_path(flows, first))).unwrap_or(graph);
        let working = working.filter(|path| graph.rule.allows_all(path));
        let present = Present { first: &self.first, second: working.as_deref(), overflow: &self.overflow };
        let (reports, shared, faults) = (&cx.probes.reports, &cx.protection, &route.faults);
        let chooser = Chooser { node, graph: &graph, reports, shared, faults, dest, flows, present };
        let may_move = self.refusals < REFUSALS_OF_FIRST && (has_news || now >= self.stays_until);
        let is_allowed = |pair: &Pair| {
            let is_free =
                held == Span::ZERO && (now >= self.stays_until || is_same(&pair.first, &self.first));
            is_free || is_excused || is_mended(now, cx, &pair.first) || is_mended(now, cx, &pair.second)
        };
        let choose = || chooser.choose(may_move, !is_excused).filter(is_allowed);
        let pair = (may_change && route.has_space_for_detour()).then(choose).flatten();
        self.lack =
            if held == Span::ZERO || is_excused { NoSecondPath::NoneFound } else { NoSecondPath::OnHold };

        let rate = |flows: &[Flow]| flows.iter().map(|flow| flow.rate).sum();
        let (moving, copies) = (on_path(flows, first), working.clone().unwrap_or_default());
        let wanted = match pair {
            // Leaving the vector for a detour along the same path is no change, unless the vector has just moved.
            Some(it)
                if is_same(&it.first, &self.first)
                    && is_same(&it.second, &copies)
                    && (first != PathId::VECTOR || !is_excused) =>
            {
                Vec::new()
            }
            Some(it) => vec![
                (it.first, &self.first, joint_elasticity(&moving), rate(&moving)),
                (it.second, &copies, Elasticity::Repair, rate(flows)),
            ],
            // A lossy first path cannot wait for a second that has failed to come back.
            None if !has_repair || working.is_none() && has_loss_price(&graph, &self.first) => {
                let path = chooser.without_change(route.standby());
                Vec::from_iter(path.map(|path| (path.to_vec(), &copies, Elasticity::Repair, rate(flows))))
            }
            None => Vec::new(),
        };
        let request = |(steps, from, elasticity, rate): (Vec<Step>, &Vec<Step>, Elasticity, Rate)| {
            let fresh = fresh(from, &steps);
            let claim = Claim::whole(elasticity, rate, fresh);
            let ticket = cx.probes.send(node, (dest, None), links(&steps), Purpose::Reserve(claim));
            Request { ticket, steps, claim, granted: None }
        };
        let requests: Vec<_> = wanted.into_iter().map(request).collect();
        self.attempt = (!requests.is_empty()).then_some(Attempt { requests, until: now + ANSWERED_WITHIN });
        self.refusals *= u8::from(self.attempt.is_some());
        review
    }

    /// Makes the change that an attempt was for, if all its claims were granted and the route may still change.
    fn finish(
        &mut self,
        node: &mut View<'_>,
        cx: &mut Context,
        route: &mut Route,
        flows: &[Flow],
        attempt: Attempt,
    ) {
        let now = node.now;
        let Some(granted) = attempt.requests.into_iter().map(|it| it.granted).collect::<Option<Vec<_>>>()
        else {
            return;
        };
        self.refusals = 0;
        let pair = match <[Granted; 2]>::try_from(granted) {
            Ok(pair) => pair,
            Err(mut one) => return route.start_repair(node, one.remove(0), &self.first, &mut cx.next_path),
        };
        // Some originals have just been moved to the path that was meant for the copies. Those stay where they are, or
        // take a standby that keeps off it if it can.
        let is_shared = |path: &[Step]| path.iter().any(|step| crosses(&self.overflow, step.tunnel));
        if route.hold_left(node) == node.vector.law.hold
            && is_shared(&pair[1].steps)
            && route
                .second()
                .is_none_or(|it| !it.is_sole && it.failed.is_none() && !is_shared(&it.path.steps))
        {
            self.next_choice = now + SETTLES_IN;
            return;
        }
        let is_back = |it: &Granted| {
            is_mended(now, cx, &it.steps) && it.hops.iter().any(|hop| hop.window > MOVE_WITHIN)
        };
        let is_kept = is_same(&pair[0].steps, &self.first)
            && route.second().is_some_and(|it| is_same(&it.path.steps, &pair[1].steps));
        if is_kept || route.begin_repair_change(node, pair.iter().any(is_back)) {
            if !is_same(&pair[0].steps, &self.first) {
                (self.first, self.stays_until) = (pair[0].steps.clone(), now + node.vector.law.hold);
            }
            route.change_repair(node, flows, pair, &mut cx.next_path);
            // A count that is read any sooner may be of packets that took the old paths.
            self.evidence.begin_again();
            self.evidence.is_dark &= is_kept;
            self.next_poll = now + SETTLES_IN;
        }
    }

    /// Whether the next choice is to be made as soon as a survey of the vector's path has come back.
    fn awaits_survey(&self) -> bool {
        self.next_choice == self.next_survey
    }

    /// Whether nothing would have the pair chosen again by that time.
    fn rests_past(&self, time: Time) -> bool {
        self.next_choice > time && !self.awaits_survey()
    }

    /// Takes a probe that has come back. `path` is the route's path that it followed, if any.
    pub fn hear_probe(&mut self, now: Time, cx: &mut Context, path: Option<PathId>, probe: &Probe) {
        if path == Some(PathId::VECTOR) && self.awaits_survey() {
            self.next_choice = now;
        }
        let mut requests = self.attempt.iter_mut().flat_map(|attempt| &mut attempt.requests);
        let Some(request) = requests.find(|it| it.ticket == probe.ticket) else { return };
        let (seen, Claim { elasticity, rate, .. }) = (steps(probe.ingress, &probe.hops), request.claim);
        let is_worse = |(step, hop): &(&Step, &Hop)| {
            step.to != hop.to || hop.fits.is_some() || has_jumped(step.cost, hop.cost)
        };
        let worse = request.steps.iter().zip(&probe.hops).find(is_worse).map(|it| it.0);
        match worse.or(seen.last().filter(|_| probe.granted() < ROUNDING * rate)) {
            None if is_same(&seen, &request.steps) => {
                request.granted = Some(Granted { steps: seen, hops: probe.hops.clone() })
            }
            None => {}
            Some(step) => {
                let is_brief = worse.is_some() || probe.hops.iter().any(|hop| hop.window > Span::ZERO);
                let keeps = if is_brief { BRIEF_REFUSAL } else { REFUSAL_KEEPS };
                let refusal = (if worse.is_some() { 0.0 } else { rate }, keeps);
                cx.protection.note_refusal(now, step.tunnel, elasticity, refusal);
                (self.attempt, self.refusals) = (None, (self.refusals + 1) % MOST_REFUSALS);
                if self.refusals > 0 {
                    self.next_choice = now;
                }
            }
        }
    }

    /// Stops the route's repair packets, if they may cross this tunnel, and looks for other room.
    fn evict(&mut self, node: &mut View<'_>, cx: &mut Context, route: &mut Route, tunnel: Tunnel) {
        // Copies stray from a path that has failed.
        let is_new = !cx.protection.has_refused(node.now, tunnel, Elasticity::Repair, 0.0);
        if route.second().is_some_and(|it| crosses(&it.path.steps, tunnel) || is_new && it.failed.is_some()) {
            cx.protection.note_refusal(node.now, tunnel, Elasticity::Repair, (0.0, REFUSAL_KEEPS));
            route.stop_repair(node);
            (self.attempt, self.next_choice) = (None, node.now);
        }
    }

    fn hear_count(&mut self, node: &View<'_>, cx: &mut Context, route: &mut Route, count: CopyCount) {
        let (now, Some(second)) = (node.now, route.second().filter(|it| it.failed.is_none())) else { return };
        let (second, Some(finding)) = (&second.path.steps, self.evidence.hear(count)) else { return };
        self.evidence.begin_again();
        if finding == Finding::CopiesDark {
            cx.protection.dark.add(now, &self.first, second);
        }
        // A tunnel that both paths cross explains any loss that they have together.
        if finding == Finding::CopiesDark || second.iter().all(|step| !crosses(&self.first, step.tunnel)) {
            cx.protection.suspects.add(now, &self.first, second);
            self.next_choice = now;
        }
        if finding == Finding::CopiesDark && now >= self.condemned_until {
            self.condemned_until = now + node.vector.law.hold;
            route.condemn_second(now);
        }
    }
}

/// Gives a route a standby path as part of the change that starts its hold, and drops it when the hold ends. A protected
/// flow that begins meanwhile could otherwise have no second path. A node without a protected class does none of this.
pub(super) fn keep_standby(node: &mut View<'_>, cx: &mut Context, route: &mut Route) {
    let (dest, held) = (route.dest, route.hold_left(node));
    if held == Span::ZERO {
        return route.drop_standby(node);
    }
    let is_wanted = held == node.vector.law.hold && route.second().is_none() && node.meter.protects();
    if !is_wanted || !cx.protection.take_turn_for_standby(node.now) {
        return;
    }
    let (graph, flows) = (cx.graph(node, RECENT_MAP), route.protected_flows(node));
    let graph = graph.under(&joint_rule(node, &flows)).unwrap_or(graph);
    let busiest = route.follow_protected(node, &flows).map(|id| &route.paths[&id].steps[..]);
    let known = Some(busiest.unwrap_or(route.newborn_path(node)).to_vec()).filter(|path| !path.is_empty());
    let Some(first) = known.or_else(|| graph.shortest(dest, Metric::INFINITE, |step| Some(step.cost))) else {
        return;
    };
    let present = Present { first: &first, second: None, overflow: &overflow(route, &flows, &first) };
    let (reports, shared, faults) = (&cx.probes.reports, &cx.protection, &route.faults);
    let chooser = Chooser { node, graph: &graph, reports, shared, faults, dest, flows: &[], present };
    if let Some(steps) = chooser.second() {
        route.add_standby(node, steps, &mut cx.next_path);
    }
}

/// The rule that allows just what all these flows' rules do.
fn joint_rule(node: &View<'_>, flows: &[Flow]) -> Rule {
    let rules = BTreeSet::from_iter(flows.iter().map(|flow| flow.rule));
    rules.into_iter().map(|id| node.rule(id).clone()).reduce(|a, b| a.and(&b)).unwrap_or_default()
}

/// The steps that some of these flows take, and the `first` path does not.
fn overflow(route: &Route, flows: &[Flow], first: &[Step]) -> Vec<Step> {
    let used = route.paths.iter().filter(|&(&id, _)| flows.iter().any(|flow| flow.path == id));
    used.flat_map(|(_, path)| &path.steps).filter(|step| !crosses(first, step.tunnel)).copied().collect()
}

fn ago(now: Time, span: Span) -> Time {
    now - span
}

fn round_trip(path: &[Step]) -> Span {
    Span(length(path).plain().0.into()) * 2
}

fn on_path(flows: &[Flow], path: PathId) -> Vec<Flow> {
    flows.iter().copied().filter(|flow| flow.path == path).collect()
}

/// Whether a node on the path has just had a tunnel come back.
fn is_mended(now: Time, cx: &Context, path: &[Step]) -> bool {
    cx.map.has_returned_on(&(ago(now, MEND_IS_NEWS.end)..now), path)
}

/// Tells an ingress what has arrived here of its protected packets.
pub(crate) fn answer_copy_poll(node: &mut View<'_>, ingress: NodeId) {
    if let Some(count) = node.meter.streams().and_then(|meter| meter.copies_from(ingress)) {
        node.notify(ingress, Body::CopyCount(count));
    }
}
