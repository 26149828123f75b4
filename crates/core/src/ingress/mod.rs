//! Decides which of this node's own flows leave the distance vector's path, and which detours they take.
//!
//! The *ingress* is the node at which a flow enters the overlay. A *route* is its way to one destination: the
//! path of the distance vector ("the vector"), a few detours, and an assignment of its flows to them. A route
//! changes in only five ways:
//!
//! - A [`Negotiation`] moves running flows onto tunnels that have granted them room. It moves them all at one
//!   instant and starts the route's *hold*: a minute without further changes, which also binds the vector's
//!   next hop. This keeps the promise of bounded flapping.
//! - A detour that has failed or goes unconfirmed is dropped, and its flows follow the vector. That needs no other node's consent.
//! - Flows leave a path that the [`Monitor`] has found dark from end to end.
//! - A [`Protector`] gives protected flows and their copies two paths, under the same hold.
//! - A [rule](crate::Rule) whose flows may not follow the vector gets another path of its own when that one fails.
//!
//! A route with a flow that could be faster negotiates whenever its hold allows, and needs no other node to
//! move. So the promise of Locality is met within one hold. A new flow starts on the cheapest path that the
//! route already has, which does not count as a change.

mod baselines;
mod bursts;
mod context;
mod crowd;
mod faults;
mod holes;
mod monitor;
mod negotiation;
mod pairs;
mod plan;
mod pool;
mod probes;
mod protection;
mod refusals;
pub(crate) mod reroute;
mod route;
mod rules;
mod steps;
mod stranded;
mod switch;
mod together;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use self::baselines::Baselines;
use self::context::{Context, LOOK_FOR_LIST, MEND_IS_NEWS, NOTICE_TAKES, REVIEW_EVERY, SLOWEST_REFRESH};
use self::crowd::Crowd;
use self::monitor::Monitor;
pub(crate) use self::monitor::answer_poll;
use self::negotiation::{ANSWERED_WITHIN, Negotiation};
use self::plan::worth_taking;
use self::protection::Protector;
pub(crate) use self::protection::answer_copy_poll;
pub use self::route::SavedPath;
use self::route::{FEW_FLOWS, Lag, Route};
use self::rules::RuleNews;
use self::steps::{URGENT, links};
use self::stranded::Stranded;
use self::switch::Switch;
pub(crate) use self::view::View;
use crate::link::{FAILED, LONGEST_SHUN, NEARLY_FAILED};
use crate::map::{FRESH_MAP, Map, RECENT_MAP, Step, Tunnel, is_longer};
use crate::vector::{Vector, spans_last_resort};
use crate::wire::{Body, Hop, Offer, Probe, Purpose, Receipt, Release};
use crate::{DetourView, Flow, FlowKind, Metric, NodeId, PathId, RuleId, Span, Time};

/// The shortest time between probes of a path. A route with more flows is probed more often, because it gains
/// new flows more often and needs recent loads to place them.
const FASTEST_REFRESH: Span = Span::millis(500);
/// How often the vector's metrics are compared with the map's shortest paths, to find slow flows.
const COMPARE_EVERY: Span = Span::secs(3);
/// How long the answer to an operator's trace is reused before the path is traced again.
const TRACE_KEEPS: Span = Span::secs(1);

/// An operator's trace of one path.
#[derive(Clone)]
struct Trace {
    /// When the probe was sent or, once there are `hops`, when it came back.
    at: Time,
    hops: Option<Vec<Hop>>,
}

/// A route with its timers. Only a route that has detours, rules, dark paths, or protected or bursty flows, is negotiating or is on hold has an entry.
#[derive(Clone)]
struct Entry {
    route: Route,
    negotiation: Option<Negotiation>,
    protector: Option<Box<Protector>>,
    next_refresh: Time,
    /// When the route last looked for shorter paths.
    reviewed: Time,
    /// Tunnels that came back before this time have already been considered for the route.
    mends_seen: Time,
    /// The time under which the route is filed in [`Ingress::timers`].
    due: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Ingress {
    pub cx: Context,
    entries: BTreeMap<NodeId, Entry>,
    timers: BTreeSet<(Time, NodeId)>,
    /// The change of a next hop that each destination is a passenger of.
    switches: BTreeMap<NodeId, Arc<Switch>>,
    baselines: Baselines,
    crowds: BTreeMap<Tunnel, Crowd>,
    next_comparison: Time,
    traces: BTreeMap<(NodeId, PathId), Trace>,
    monitor: Monitor,
    pub stranded: Stranded,
    pub rule_news: RuleNews,
}

/// Looks for a tunnel that has just come back, on the shortest path that is shorter than `under` and that `admits`
/// accepts. If there is one, it returns the time in which that happened, and moves `seen` past it.
///
/// The end of a shunning may come long after any change of topology. Only an `urgent` move is worth that risk of a flap.
fn fresh_mends(
    node: &View<'_>,
    cx: &mut Context,
    (route, rule): (&Route, RuleId),
    (seen, under): (&mut Time, Metric),
    urgent: bool,
    admits: impl Fn(&Step) -> bool,
) -> Option<Range<Time>> {
    let ago = |span: Span| node.now - span;
    let during = ago(MEND_IS_NEWS.end).max(*seen)..ago(MEND_IS_NEWS.start);
    let graph = cx.map.has_mended(during.start).then(|| cx.graph_under(node, rule, FRESH_MAP))?;
    let way = graph.shortest(route.dest, under, |step| admits(step).then_some(step.cost))?;
    let is_back = if urgent { Map::has_mended_on } else { Map::has_returned_on };
    is_back(&cx.map, &during, &way).then(|| {
        *seen = during.end;
        during
    })
}

/// Whether the route should save its one change for a far shorter path that will soon open. A tunnel that the
/// route has just left is shunned for some seconds more, and a hold that began now would outlast that.
fn is_worth_waiting(node: &View<'_>, cx: &mut Context, dest: NodeId) -> bool {
    let graph = cx.graph(node, RECENT_MAP);
    let awaits_shunned = node.now - node.vector.changed(dest) < LONGEST_SHUN * 2
        && is_longer(graph.distance(dest), URGENT, graph.distance_unshunned(dest))
        && !spans_last_resort(node.vector.metric(dest) - graph.distance(dest))
        && !node.vector.may_settle(node.now, dest);
    awaits_shunned || holes::is_worth_waiting(node, cx, dest)
}

impl Entry {
    /// Answers a tunnel's request for an offer, and starts a negotiation if none is running. Returns false if
    /// no offer will be made for now.
    fn answer(&mut self, node: &mut View<'_>, cx: &mut Context, tunnel: Tunnel) -> bool {
        let (Self { route, negotiation, .. }, Some(&hop)) = (self, cx.probes.reports.get(tunnel)) else {
            return false;
        };
        // A route on hold still answers an overflowing tunnel. It may turn out to be excused from the hold,
        // which only the survey of its paths and the tunnel's owner can tell.
        if !hop.is_overflowing() && route.is_held_on(node, &hop) {
            return false;
        }
        // An overflow does not wait for a search for shorter paths.
        negotiation.take_if(|running| hop.is_overflowing() && running.only_shortens());
        if negotiation.is_none() && hop.is_overflowing() && !route.is_held_on(node, &hop) {
            cx.probes.reports.forget(node.now);
        }
        let negotiation =
            negotiation.get_or_insert_with(|| Negotiation::to_relieve(node, cx, route, tunnel, &hop));
        negotiation.hear_solicit(node, cx, route, tunnel)
    }

    /// Does the route's work that is due. Returns when more is due, or `None` if the entry is no longer needed.
    fn tend(&mut self, node: &mut View<'_>, cx: &mut Context) -> Option<Time> {
        let (now, route) = (node.now, &mut self.route);
        let absence = route.watch_absence(node, &mut cx.probes);
        if absence != Time::NEVER {
            // The route's traffic is waiting, so its tunnels seem to have more room than they do.
            self.reviewed = now;
        }
        // Flows are left out of all that follows while their rule has no path.
        route.find_homes(node, cx);
        if now >= self.next_refresh {
            route.note_calls(node);
            route.review_faults(node, cx);
            route.review_homes(node, cx);
            route.expire(node);
            let mut flows = route.flows_and_next_call(node, cx);
            let period =
                (SLOWEST_REFRESH * FEW_FLOWS as u64 / flows.len().max(FEW_FLOWS) as u64).max(FASTEST_REFRESH);
            self.next_refresh = now + period;

            let settled = route.settled_first(&cx.graph(node, RECENT_MAP));
            flows.retain(|flow| !flow.protected || Some(flow.path) != settled);
            let is_outrun = flows.iter().any(|flow| route.is_outrun_by(flow));
            let Lag { rule, slowest, shortest } = route.worst_lag(node, cx, &flows);
            flows.retain(|flow| node.shares_graph(flow.rule, rule));
            let (held, urgent) = (route.hold_left(node), is_longer(slowest, URGENT, shortest));
            let may_gain = shortest < worth_taking(slowest) || is_outrun;
            let review = may_gain && slowest.is_finite() && self.negotiation.is_none();
            let hurries = urgent || route.excused_for(node) > Span::ZERO;
            let rested = now - self.reviewed >= if hurries { SLOWEST_REFRESH / 2 } else { REVIEW_EVERY };
            if review
                && rested
                && (held == Span::ZERO || route.drops_any(node))
                && !is_worth_waiting(node, cx, route.dest)
                && !node.vector.is_about_to_return(now, route.dest)
            {
                (self.negotiation, self.reviewed) = (Some(Negotiation::review(node, cx, route)), now);
            }
            // A route on hold may move onto a tunnel that has just come back, since that is a change of topology.
            let slow = flows.iter().rfind(|flow| route.length_for(node, flow) == slowest);
            if let Some(flow) = slow.filter(|_| review && held > Span::ZERO)
                && let Some(during) = fresh_mends(
                    node,
                    cx,
                    (route, rule),
                    (&mut self.mends_seen, worth_taking(slowest)),
                    urgent,
                    |step| route.may_have_room(step.tunnel, flow.rate),
                )
            {
                self.negotiation = Some(Negotiation::after_mend(node, cx, route, during));
            }
            // Whatever kept a slow flow off the shortest path may have passed. A query makes the owners along
            // that path measure their tunnels again.
            if urgent
                && let Some(way) =
                    cx.graph_under(node, rule, RECENT_MAP)
                        .shortest(route.dest, slowest, |step| Some(step.cost))
            {
                // They all have one move between them, so room for just one of them is not enough.
                let is_urgent = |flow: &&Flow| is_longer(route.length_for(node, flow), URGENT, shortest);
                let rate = flows.iter().filter(is_urgent).map(|flow| flow.rate).sum();
                cx.probes.send(node, (route.dest, None), links(&way), Purpose::Query(rate));
            }
            if route.has_detours()
                || route.has_bursts(node)
                || urgent && slowest > FAILED && held > Span::ZERO
            {
                route.refresh(node, &mut cx.probes, period);
            } else if self.negotiation.is_none()
                && held == Span::ZERO
                && route.faults.is_empty()
                && !route.has_rules()
                && route.standby().is_none()
                && self.protector.is_none()
            {
                return None;
            }
            if review && urgent && held > Span::ZERO {
                self.next_refresh = self.next_refresh.min(now + held);
            }
        }
        self.route.review_kept_reports(node);
        if self.negotiation.is_none() && self.route.is_vacating() {
            self.negotiation = Some(Negotiation::review(node, cx, &self.route));
        }
        let mapped = if cx.map.awaits(now, self.route.dest) { now + LOOK_FOR_LIST } else { Time(0) };
        while let Some(negotiation) = self.negotiation.as_mut().filter(|it| it.deadline().max(mapped) <= now)
        {
            if !negotiation.step(node, cx, &mut self.route) {
                self.negotiation = None;
            }
        }
        let negotiation = self.negotiation.as_ref().map_or(Time::NEVER, Negotiation::deadline).max(mapped);
        let vacated = self.route.finish_vacating(node, cx, self.negotiation.is_none());
        let silence = self.route.check_silence(node, cx);
        let homes = self.route.find_homes(node, cx);
        let escape = self.route.stay_off_dark_paths(node, cx);
        let births = self.route.watch_births(node);
        let route = self.route.finish_baseline(node).min(escape).min(births).min(homes);
        let is_negotiating = self.negotiation.is_some();
        let protector =
            self.protector.as_mut().and_then(|it| it.tend(node, cx, &mut self.route, is_negotiating));
        self.protector.take_if(|_| protector.is_none());
        protection::keep_standby(node, cx, &mut self.route);
        let route = route.min(protector.unwrap_or(Time::NEVER));
        Some(negotiation.min(self.next_refresh).min(silence).min(route).min(absence).min(vacated))
    }
}

impl Ingress {
    pub fn deadline(&self) -> Time {
        if self.rule_news.is_empty() {
            self.timers.first().map_or(Time::NEVER, |&(due, _)| due)
        } else {
            Time(0)
        }
    }

    pub fn views(&self, dest: NodeId) -> Vec<DetourView> {
        self.entries.get(&dest).map_or(Vec::new(), |entry| entry.route.views())
    }

    /// Calls `act` on the destination's entry, creating it if need be, and then does whatever has become due.
    fn with(
        &mut self,
        node: &mut View<'_>,
        dest: NodeId,
        act: impl FnOnce(&mut Entry, &mut View<'_>, &mut Context),
    ) {
        let (route, next_refresh) = (|| Route::new(dest), node.now + SLOWEST_REFRESH);
        let new = || Entry {
            route: route(),
            negotiation: None,
            protector: None,
            next_refresh,
            reviewed: Time(0),
            mends_seen: Time(0),
            due: Time::NEVER,
        };
        self.cx.map.want(node.now, node.vector, dest);
        let entry = self.entries.entry(dest).or_insert_with(new);
        self.timers.remove(&(entry.due, dest));
        self.baselines.hand_over(node, &mut entry.route);
        entry.route.note_use(node);
        act(entry, node, &mut self.cx);
        match entry.tend(node, &mut self.cx) {
            Some(due) => {
                entry.due = due;
                self.timers.insert((due, dest));
            }
            None => drop(self.entries.remove(&dest)),
        }
        self.decide_switch(node, dest);
    }

    /// Tends the route that is most overdue, or else sends the claims that the routes have made. Returns false if there
    /// was nothing to do.
    pub fn tend_next(&mut self, node: &mut View<'_>) -> bool {
        match self.timers.first().filter(|(due, _)| *due <= node.now) {
            Some(&(_, dest)) => self.with(node, dest, |_, _, _| {}),
            None => {
                self.cx.probes.pools.close().into_iter().for_each(|probe| node.mailbox.add_probe(probe));
                return !node.mailbox.0.is_empty();
            }
        }
        true
    }

    /// Looks for flows that the vector keeps on a path half as long again as the map's shortest, as happens
    /// while a relay's route is on hold, and for flows whose bursts their path may not pass. Call it with every round of hellos.
    pub fn tick(&mut self, node: &mut View<'_>) {
        let now = node.now;
        self.cx.probes.expire(now);
        self.crowds.retain(|_, crowd| now - crowd.offered < ANSWERED_WITHIN);
        self.traces.retain(|_, trace| now - trace.at < TRACE_KEEPS * 2);
        self.check_ruled_paths(node);
        if node.vector.law.detours {
            self.monitor.tick(node, &mut self.cx.probes);
            self.baselines.tick(node);
            self.find_protected(node);
        }
        if now < self.next_comparison || !node.vector.law.detours {
            return;
        }
        self.next_comparison = now + COMPARE_EVERY;
        let mut dests: BTreeSet<_> = node.running().flows.iter().map(|flow| flow.dest).collect();
        dests.extend(node.all_ended().iter().map(|ended| ended.dest));
        let (running, ended) = (node.running().flows, node.all_ended());
        let living = running.iter().chain(ended.iter().filter_map(|ended| ended.paused.as_ref()));
        let bursty: BTreeSet<_> = living.filter(|it| it.recurring_peak() > 0.0).map(|it| it.dest).collect();
        for dest in dests {
            if let Some(entry) = self.entries.get_mut(&dest).filter(|_| bursty.contains(&dest)) {
                entry.route.judge_bursts(node, |flow| self.monitor.watches.get(&dest)?.loss_beside(flow));
            }
            let metric = node.vector.metric(dest);
            let slow =
                metric.is_finite() && is_longer(metric, 1.5, self.cx.graph(node, RECENT_MAP).distance(dest));
            // The vector may yet find the shorter path by itself, but not a hole that only some flows pass.
            let may_follow = node.vector.may_settle(now, dest) && metric < NEARLY_FAILED;
            if (slow || bursty.contains(&dest)) && !self.entries.contains_key(&dest) && !may_follow {
                self.with(node, dest, |entry, _, _| entry.next_refresh = now);
            } else if !may_follow && self.cx.map.may_hide_length(node.now, node.vector, dest) {
                self.with(node, dest, |entry, node, cx| {
                    if entry.negotiation.is_none() && entry.route.hold_left(node) == Span::ZERO {
                        entry.negotiation = Some(Negotiation::review(node, cx, &entry.route));
                    }
                });
            }
        }
    }

    /// The paths of each route that has detours.
    pub fn save(&self, node: &View<'_>) -> Vec<(NodeId, Vec<SavedPath>)> {
        let entries =
            self.entries.iter().filter(|(_, it)| it.route.has_detours() || it.route.second().is_some());
        entries.map(|(&dest, entry)| (dest, entry.route.save(node))).collect()
    }

    pub fn resume(&mut self, node: &mut View<'_>, dest: NodeId, paths: &[SavedPath]) {
        self.with(node, dest, |entry, node, cx| {
            entry.route.resume(node, paths, &mut cx.next_path);
            if entry.route.second().is_some() {
                entry.protector = Some(Protector::new(node.now).into());
            }
        });
    }

    /// Call it before a node's record is replaced.
    pub fn note_record(&mut self, now: Time, vector: &Vector, dest: NodeId) {
        self.entries.get_mut(&dest).into_iter().for_each(|entry| entry.route.note_record(now, vector));
    }

    pub fn has_detours(&self, dest: NodeId) -> bool {
        self.entries.get(&dest).is_some_and(|entry| entry.route.has_detours())
    }

    pub fn hear_probe(&mut self, node: &mut View<'_>, probe: &Probe) {
        if let Some(members) = self.cx.probes.pools.split(probe) {
            return members.into_iter().for_each(|member| node.mailbox.add_probe(member));
        }
        let Some(sent) = self.cx.probes.answered(probe) else { return };
        if let (Purpose::Trace, Some(path)) = (probe.purpose, sent.path) {
            let hops = probe.hops.iter().copied().filter(|hop| hop.cost.is_finite()).collect();
            self.traces.insert((sent.dest, path), Trace { at: node.now, hops: Some(hops) });
            if let Some(watch) = self.monitor.watches.get_mut(&sent.dest) {
                watch.hear_trace(path, sent.at, probe);
                self.leave_dark_paths(node, sent.dest);
            }
        } else if self.entries.contains_key(&sent.dest) {
            self.with(node, sent.dest, |entry, node, cx| {
                sent.path.into_iter().for_each(|path| entry.route.confirm(node, path, sent.at, &probe.hops));
                entry.protector.iter_mut().for_each(|it| it.hear_probe(node.now, cx, sent.path, probe));
                entry
                    .negotiation
                    .iter_mut()
                    .for_each(|negotiation| negotiation.hear_probe(node.now, sent.path, probe));
            });
        }
    }

    pub fn hear_turned_back(&mut self, node: &View<'_>, ticket: u16) {
        if let Some(sent) = self.cx.probes.give_up(ticket)
            && let Some((entry, path)) = self.entries.get_mut(&sent.dest).zip(sent.path)
        {
            entry.route.confirm_by_map(&self.cx.graph(node, FRESH_MAP), path, sent.at);
        }
    }

    pub fn hear_receipt(&mut self, node: &mut View<'_>, dest: NodeId, receipt: &Receipt) {
        let watch = self.monitor.watches.get_mut(&dest);
        let Some(tested) = watch.and_then(|watch| watch.hear_receipt(node, receipt)) else { return };
        if self.cx.testing.contains(&dest) {
            self.with(node, dest, |entry, node, cx| entry.route.hear_test(node, cx, tested));
        }
        if self.monitor.watches.get_mut(&dest).is_some_and(|watch| watch.has_recovered()) {
            self.stranded.note_whole(node, dest, true);
        }
        self.leave_dark_paths(node, dest);
    }

    /// Acts on the verdicts on the paths to `dest`. If their flows have no way out, both ends prefer other gateways. Those
    /// may reset the connections that work, so if the flows are a minority, only they leave.
    fn leave_dark_paths(&mut self, node: &mut View<'_>, dest: NodeId) {
        let watch = &self.monitor.watches[&dest];
        let (dark_paths, loses_most) = (watch.dark_paths(), watch.loses_most());
        for dark in dark_paths {
            let (mut has_left, mut is_cornered) = (false, false);
            self.with(node, dest, |entry, node, cx| {
                has_left = entry.route.leave_dark_path(node, cx, &dark);
                is_cornered = !has_left || entry.route.is_cornered();
                // Its plans may lead onto the dark path.
                entry.negotiation.take_if(|_| has_left);
            });
            self.monitor
                .watches
                .entry(dest)
                .and_modify(|watch| watch.follow(&dark.kinds, has_left.then_some(dark.id)));
            match is_cornered {
                true if loses_most && dark.kinds.iter().any(FlowKind::is_priority) => {
                    self.stranded.note_whole(node, dest, false)
                }
                true => self.stranded.note_part(node, dest, &dark.kinds),
                false => {}
            }
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = (NodeId, Tunnel)> {
        self.entries
            .iter()
            .flat_map(|(&dest, entry)| entry.route.avoided_suspects().map(move |it| (dest, it)))
    }

    pub fn dark_paths(&self, dest: NodeId) -> Vec<Vec<NodeId>> {
        self.entries.get(&dest).map_or(Vec::new(), |entry| entry.route.faults.views())
    }

    pub fn hear_report(&mut self, node: &mut View<'_>, owner: NodeId, hop: Hop) {
        self.cx.probes.reports.learn(node.now, owner, hop);
        let since = node.now - NOTICE_TAKES;
        self.entries.values_mut().for_each(|entry| entry.route.hear_report(node, since, owner, &hop));
        let tunnel = Tunnel { owner, link: hop.link };
        let waiting = self.entries.iter_mut().filter_map(|(&dest, entry)| {
            let has_ended_wait = entry.negotiation.as_mut().is_some_and(|it| it.hear_failure(tunnel));
            (has_ended_wait
                || entry.route.is_waiting()
                || entry.route.is_vacating()
                || entry.route.has_kept_report()
                || entry.route.has_lost_home()
                || !entry.route.faults.is_empty())
            .then_some(dest)
        });
        for dest in waiting.collect::<Vec<_>>() {
            self.with(node, dest, |_, _, _| {});
        }
    }

    pub fn hear_policer(&mut self, node: &mut View<'_>, tunnel: Tunnel, age: Span) {
        let since = node.now - (age + NOTICE_TAKES);
        self.entries.values().for_each(|entry| entry.route.hear_policer(node, tunnel, since));
    }

    pub fn hear_dropped(&mut self, node: &mut View<'_>, dest: NodeId, tunnel: Tunnel, to: NodeId) {
        if node.vector.law.detours && !node.flows(dest).is_empty() {
            self.with(node, dest, |entry, node, cx| {
                entry.route.hear_dropped(node, cx, Step { tunnel, to, cost: Metric::ZERO })
            });
        }
    }

    pub fn hear_solicit(&mut self, node: &mut View<'_>, owner: NodeId, dest: NodeId, hop: Hop) {
        self.cx.probes.reports.learn(node.now, owner, hop);
        let mut taken = false;
        if node.vector.law.detours && !node.flows(dest).is_empty() {
            self.with(node, dest, |entry, node, cx| {
                entry.route.excuse(node.now + (hop.window - NOTICE_TAKES));
                taken = entry.answer(node, cx, Tunnel { owner, link: hop.link });
            });
        }
        if !taken {
            node.notify(owner, Body::Offer(Offer::none(hop.link, dest)));
        }
    }

    pub fn hear_release(&mut self, node: &mut View<'_>, owner: NodeId, release: Release) {
        let Release { link, dest, rate, .. } = release;
        if dest == node.me() {
            return self.release_crowd(node, Tunnel { owner, link }, release);
        }
        let negotiation = self.entries.get_mut(&dest).and_then(|entry| entry.negotiation.as_mut());
        if negotiation.is_some_and(|it| it.hear_release(node.now, Tunnel { owner, link }, release)) {
            self.with(node, dest, |_, _, _| {});
        } else if rate > 0.0 {
            node.notify(owner, Body::Amend { link, dest, rate: 0.0 });
        }
    }

    /// See [`Router::trace`](crate::Router::trace).
    pub fn trace(&mut self, node: &mut View<'_>, dest: NodeId, path: PathId) -> Option<Vec<Hop>> {
        let known =
            self.traces.get(&(dest, path)).filter(|it| it.hops.is_none() || node.now - it.at < TRACE_KEEPS);
        if let Some(Trace { hops, .. }) = known {
            return hops.clone();
        }
        let plain = Route::new(dest);
        let route = self.entries.get(&dest).map_or(&plain, |entry| &entry.route);
        route.probe(node, &mut self.cx.probes, path, Purpose::Trace);
        self.traces.insert((dest, path), Trace { at: node.now, hops: None });
        None
    }
}
