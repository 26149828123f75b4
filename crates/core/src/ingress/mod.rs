//! Which of this node's own flows leave the vector's path, and by which detours.
//!
//! A *route* is this node's way to one destination: the vector's path, a few detours, and an assignment of its flows
//! to them. It changes in two ways only, and these are the invariants:
//!
//! - A [`Negotiation`] moves running flows onto tunnels that have granted them room. It moves them all at one
//!   instant and spends the route's hold, which it shares with the vector's next hop. So flapping is bounded.
//! - A detour that has failed or goes unconfirmed is dropped, and its flows follow the vector. So Repair needs
//!   nothing from the map or from any other node.
//!
//! A route with a flow that could be faster negotiates whenever its hold allows, and needs no other node to move.
//! So Locality holds within one hold. A new flow starts on the cheapest path that the route has, which is no change.

mod negotiation;
mod plan;
mod probes;
mod refusals;
mod route;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use self::negotiation::Negotiation;
use self::plan::worth_taking;
use self::probes::Probes;
use self::route::{FEW_FLOWS, Route};
use crate::map::{FRESH_MAP, Map, RECENT_MAP, Tunnel, length};
use crate::node::Node;
use crate::wire::{Body, Hop, Offer, Probe, Purpose, Release};
use crate::{DetourView, Flow, LinkId, Metric, NodeId, PathId, Span, Time};

/// Paths are probed this often for a route of a few flows. More flows mean more new ones, which need fresher prices.
const SLOWEST_REFRESH: Span = Span::secs(3);
const FASTEST_REFRESH: Span = Span::millis(500);
/// How often a flow that could be faster looks for room, unless it is so slow that Locality is at stake.
const REVIEW_EVERY: Span = Span::secs(8);
/// Locality is at stake once a flow takes this many times the shortest path's delay.
const URGENT: f64 = 1.8;
/// How often the vector's paths are compared with the map's.
const COMPARE_EVERY: Span = Span::secs(3);
/// An owner's window was that much longer when its notice left.
const NOTICE_TAKES: Span = Span::secs(1);
/// When a route on hold may claim room on a tunnel that has come back: after the vector's traffic, which asks nobody,
/// has returned to it, and while enough of its window is left.
const MEND_IS_NEWS: Range<Span> = Span::millis(1200)..Span::millis(4200);
const TRACE_KEEPS: Span = Span::secs(1);

/// When a trace was asked for or answered, and the answer.
type Trace = (Time, Option<Vec<Hop>>);

/// What all routes share.
#[derive(Clone, Default)]
pub(crate) struct Context {
    pub map: Map,
    probes: Probes,
    next_path: u16,
}

#[derive(Clone)]
struct Entry {
    route: Route,
    negotiation: Option<Negotiation>,
    /// An overflowing tunnel that asked for an offer too late for that negotiation.
    unanswered: Option<Tunnel>,
    next_refresh: Time,
    reviewed: Time,
    mends_seen: Time,
    /// Its place among the timers.
    due: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Ingress {
    pub cx: Context,
    entries: BTreeMap<NodeId, Entry>,
    timers: BTreeSet<(Time, NodeId)>,
    next_comparison: Time,
    traces: BTreeMap<(NodeId, PathId), Trace>,
}

/// The length of the flow's path.
fn present(node: &Node<'_>, route: &Route, flow: &Flow) -> Metric {
    if flow.path == PathId::VECTOR {
        node.routes.metric(route.dest)
    } else {
        length(&route.paths[&flow.path].steps)
    }
}

impl Entry {
    /// Has an offer made to a tunnel that is as last reported. False if none will be made for now.
    fn answer(&mut self, node: &mut Node<'_>, cx: &mut Context, tunnel: Tunnel) -> bool {
        let (Self { route, negotiation, .. }, Some(&hop)) = (&mut *self, cx.probes.reports.get(tunnel))
        else {
            return false;
        };
        // A route on hold may yet be excused from an overflow, which only the survey and the owner can tell.
        if !hop.is_overflowing() && route.is_held_on(node, &hop) {
            return false;
        }
        if negotiation.is_none() && hop.is_overflowing() && !route.is_held_on(node, &hop) {
            cx.probes.reports.forget(node.now);
        }
        let negotiation =
            negotiation.get_or_insert_with(|| Negotiation::to_relieve(node, cx, route, tunnel, &hop));
        let taken = negotiation.hear_solicit(node, cx, route, tunnel);
        if !taken && hop.is_overflowing() {
            self.unanswered = Some(tunnel);
        }
        taken
    }

    /// Does what is due. Gives the time at which there is more to do, unless the entry is no longer needed.
    fn tend(&mut self, node: &mut Node<'_>, cx: &mut Context) -> Option<Time> {
        let (now, route) = (node.now, &mut self.route);
        if now >= self.next_refresh {
            route.expire(node);
            let flows = node.flows(route.dest);
            let period =
                (SLOWEST_REFRESH * FEW_FLOWS as u64 / flows.len().max(FEW_FLOWS) as u64).max(FASTEST_REFRESH);
            self.next_refresh = now + period;

            let slowest = flows.iter().map(|flow| present(node, route, flow)).max().unwrap_or_default();
            let shortest = cx.map.graph(node, RECENT_MAP).distance(route.dest);
            let (held, urgent) =
                (route.hold_left(node), f64::from(slowest.0) > URGENT * f64::from(shortest.0));
            let review =
                shortest < worth_taking(slowest) && slowest.is_finite() && self.negotiation.is_none();
            let rested = now - self.reviewed >= if urgent { SLOWEST_REFRESH / 2 } else { REVIEW_EVERY };
            if review && held == Span::ZERO && rested {
                (self.negotiation, self.reviewed) = (Some(Negotiation::review(node, cx, route)), now);
            }
            // A tunnel that has come back excuses a change onto it. For a small gain that is not worth the risk.
            let ago = |span: Span| Time(now.0.saturating_sub(span.0));
            let mended = self.mends_seen.max(ago(MEND_IS_NEWS.end))..ago(MEND_IS_NEWS.start);
            let slow = flows.iter().rfind(|flow| present(node, route, flow) == slowest);
            if let Some(flow) =
                slow.filter(|_| review && urgent && held > Span::ZERO && cx.map.has_mended(mended.start))
                && let Some(way) =
                    cx.map.graph(node, FRESH_MAP).shortest(route.dest, worth_taking(slowest), |step| {
                        route.may_have_room(step.tunnel, flow.rate).then_some(step.cost)
                    })
                && cx.map.has_mended_on(&mended, &way)
            {
                self.mends_seen = mended.end;
                self.negotiation = Some(Negotiation::after_mend(node, cx, route, mended));
            }
            // Whatever kept a slow flow off the shortest path may have passed. Asking has its tunnels measured again.
            if urgent
                && let Some(flow) = slow
                && let Some(way) =
                    cx.map.graph(node, RECENT_MAP).shortest(route.dest, slowest, |step| Some(step.cost))
            {
                cx.probes.send(node, (route.dest, None), probes::links(&way), Purpose::Query(flow.rate));
            }
            if route.has_detours() {
                route.refresh(node, &mut cx.probes, period);
            } else if self.negotiation.is_none() && held == Span::ZERO {
                return None;
            }
            if review && urgent && held > Span::ZERO {
                self.next_refresh = self.next_refresh.min(now + held);
            }
        }
        while let Some(negotiation) = self.negotiation.as_mut().filter(|it| it.deadline() <= now) {
            if !negotiation.step(node, cx, &mut self.route) {
                self.negotiation = None;
                if let Some(tunnel) = self.unanswered.take() {
                    self.answer(node, cx, tunnel);
                }
            }
        }
        let negotiation = self.negotiation.as_ref().map_or(Time::NEVER, Negotiation::deadline);
        let route = self.route.finish_baseline(node).min(self.route.watch_births(node));
        Some(negotiation.min(self.next_refresh).min(route))
    }
}

impl Ingress {
    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |timer| timer.0)
    }

    pub fn views(&self, dest: NodeId) -> Vec<DetourView> {
        self.entries.get(&dest).map_or(Vec::new(), |entry| entry.route.views())
    }

    /// Acts on a route, which is made if there is none, and then does whatever that has made due.
    fn with(
        &mut self,
        node: &mut Node<'_>,
        dest: NodeId,
        act: impl FnOnce(&mut Entry, &mut Node<'_>, &mut Context),
    ) {
        let (route, next_refresh) = (|| Route::new(dest), node.now + SLOWEST_REFRESH);
        let new = || Entry {
            route: route(),
            negotiation: None,
            unanswered: None,
            next_refresh,
            reviewed: Time(0),
            mends_seen: Time(0),
            due: Time::NEVER,
        };
        let entry = self.entries.entry(dest).or_insert_with(new);
        self.timers.remove(&(entry.due, dest));
        entry.route.note_use(node);
        act(entry, node, &mut self.cx);
        match entry.tend(node, &mut self.cx) {
            Some(due) => {
                entry.due = due;
                self.timers.insert((due, dest));
            }
            None => drop(self.entries.remove(&dest)),
        }
    }

    /// Tends the route that is most overdue. False if none is due.
    pub fn tend_next(&mut self, node: &mut Node<'_>) -> bool {
        let next = self.timers.first().filter(|timer| timer.0 <= node.now).copied();
        next.map(|(_, dest)| self.with(node, dest, |_, _, _| {})).is_some()
    }

    /// Called with every hello. Looks for flows that the vector is keeping on a slow path, as a relay's hold can.
    pub fn tick(&mut self, node: &mut Node<'_>) {
        let now = node.now;
        self.cx.probes.expire(now);
        self.traces.retain(|_, trace| now - trace.0 < TRACE_KEEPS * 2);
        if now < self.next_comparison || !node.routes.law.detours {
            return;
        }
        self.next_comparison = now + COMPARE_EVERY;
        for flows in node.all_flows().chunk_by(|a, b| a.dest == b.dest) {
            let (dest, metric) = (flows[0].dest, node.routes.metric(flows[0].dest));
            let slow = metric.is_finite()
                && self.cx.map.graph(node, RECENT_MAP).distance(dest) < Metric(metric.0 / 3 * 2);
            if slow && !self.entries.contains_key(&dest) && !node.routes.may_settle(now, dest) {
                self.with(node, dest, |entry, _, _| entry.next_refresh = now);
            }
        }
    }

    /// Has the vector take a better next hop, if the path by it grants room for the traffic.
    pub fn reroute(&mut self, node: &mut Node<'_>, dest: NodeId, link: LinkId) {
        self.with(node, dest, |entry, node, cx| {
            if entry.negotiation.is_none() && entry.route.hold_left(node) == Span::ZERO {
                entry.negotiation = Some(Negotiation::begin(node, cx, &entry.route, Some(link)));
            }
        });
    }

    pub fn has_detours(&self, dest: NodeId) -> bool {
        self.entries.get(&dest).is_some_and(|entry| entry.route.has_detours())
    }

    pub fn hear_probe(&mut self, node: &mut Node<'_>, probe: &Probe) {
        let Some(sent) = self.cx.probes.answered(probe) else { return };
        if probe.purpose == Purpose::Trace {
            let hops = probe.hops.iter().copied().filter(|hop| hop.cost.is_finite()).collect();
            self.traces.extend(sent.path.map(|path| ((sent.dest, path), (node.now, Some(hops)))));
        } else if self.entries.contains_key(&sent.dest) {
            self.with(node, sent.dest, |entry, node, _| {
                sent.path.into_iter().for_each(|path| entry.route.confirm(node, path, sent.at, &probe.hops));
                entry.negotiation.iter_mut().for_each(|negotiation| negotiation.hear_probe(node.now, probe));
            });
        }
    }

    pub fn hear_report(&mut self, node: &mut Node<'_>, owner: NodeId, hop: Hop) {
        self.cx.probes.reports.learn(node.now, owner, hop);
        let since = Time(node.now.0.saturating_sub(NOTICE_TAKES.0));
        self.entries.values_mut().for_each(|entry| entry.route.hear_report(node, since, owner, &hop));
    }

    pub fn hear_solicit(&mut self, node: &mut Node<'_>, owner: NodeId, dest: NodeId, hop: Hop) {
        self.cx.probes.reports.learn(node.now, owner, hop);
        let mut taken = false;
        if node.routes.law.detours && !node.flows(dest).is_empty() {
            self.with(node, dest, |entry, node, cx| {
                entry.route.excuse(node.now + (hop.window - NOTICE_TAKES));
                taken = entry.answer(node, cx, (owner, hop.link));
            });
        }
        if !taken {
            node.notify(owner, Body::Offer(Offer::none(hop.link, dest)));
        }
    }

    pub fn hear_release(&mut self, node: &mut Node<'_>, owner: NodeId, release: Release) {
        let Release { link, dest, rate, .. } = release;
        let negotiation = self.entries.get_mut(&dest).and_then(|entry| entry.negotiation.as_mut());
        if negotiation.is_some_and(|it| it.hear_release(node.now, (owner, link), release)) {
            self.with(node, dest, |_, _, _| {});
        } else if rate > 0.0 {
            node.notify(owner, Body::Amend { link, dest, rate: 0.0 });
        }
    }

    /// See [`Router::trace`](crate::Router::trace).
    pub fn trace(&mut self, node: &mut Node<'_>, dest: NodeId, path: PathId) -> Option<Vec<Hop>> {
        let known =
            self.traces.get(&(dest, path)).filter(|it| it.1.is_none() || node.now - it.0 < TRACE_KEEPS);
        if let Some((_, hops)) = known {
            return hops.clone();
        }
        let plain = Route::new(dest);
        let route = self.entries.get(&dest).map_or(&plain, |entry| &entry.route);
        route.probe(node, &mut self.cx.probes, path, Purpose::Trace);
        self.traces.insert((dest, path), (node.now, None));
        None
    }
}
