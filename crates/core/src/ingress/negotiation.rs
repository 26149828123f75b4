//! How a route comes to its one change: survey, offer, claim, and then move everything at once.
//!
//! 1. **Survey.** Probe the paths in use, and the likely ways round any tunnel on them that is full.
//! 2. **Offer.** Tell each such tunnel what it would cost to leave, and wait for its release.
//! 3. **Claim.** Reserve room for what was released, and for any flow that a shorter path can take. A refusal
//!    teaches the planner, which tries the next best path.
//!
//! Any step may time out. Then whatever has been secured moves, and the owners ask again for the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Context;
use super::plan::{Move, Planner, crosses, flow_ids};
use super::probes::{is_same, links, steps};
use super::refusals::Refusals;
use super::route::{MOST_DETOURS, Route};
use crate::admission::has_jumped;
use crate::admission::room::FILL;
use crate::map::{FRESH_MAP, Graph, RECENT_MAP, Step, Tunnel};
use crate::node::Node;
use crate::wire::{Body, Claim, Class, Hop, Offer, Probe, Purpose, Release};
use crate::{Flow, LinkId, Metric, PathId, Rate, Span, Time};

/// How long each step waits for its answers.
const ANSWERED_WITHIN: Span = Span::secs(3);
/// How long claims are sent while none is granted, and how long after the first grant, which must not expire.
const SEARCH_FOR: Span = Span::secs(5);
const CLAIMS_FOR: Span = Span::millis(1800);
/// A path that was probed this recently is not probed again.
const FRESH: Span = Span::millis(500);
/// How long a second negotiation takes, and how long a hasty one waits for more releases after the first.
const CORRECTED_WITHIN: Span = Span::secs(3);
const OTHER_RELEASES_WITHIN: Span = Span::millis(50);
/// Rounds of queries before an offer. While traffic is being lost there is only the one beside the survey.
const MOST_QUERIES: u8 = 3;
/// A flow that finds its detour taken may accept this many times the harm at which the auction cleared.
const TOLERANCE: f64 = 3.0;
/// Rates are rounded up on the wire, which must not cost another flow its path.
const ROUNDING: f64 = 0.99;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Surveying,
    /// Claiming room for all that the vector carries, on the way by a better next hop.
    Rerouting,
    Querying(u8),
    Offering,
    Claiming {
        until: Time,
        granted: bool,
    },
}

/// A better next hop for the vector, the path by it once that is known, and whether that has granted room.
#[derive(Clone, Debug)]
struct Reroute {
    link: LinkId,
    ticket: u16,
    hops: Option<Vec<Hop>>,
    granted: bool,
}

/// Whether an offer was of bulk, and its answer.
#[derive(Clone, Copy, Debug)]
struct Offered {
    bulk: bool,
    release: Option<Release>,
}

#[derive(Clone, Debug)]
pub(super) struct Negotiation {
    stage: Stage,
    deadline: Time,
    /// The tickets of the probes that this stage waits for, each with the moves that it claims room for.
    awaited: BTreeMap<u16, Vec<Move>>,
    reroute: Option<Reroute>,
    /// The flows and their paths, as they were when the survey ended.
    flows: Vec<Flow>,
    paths: BTreeMap<PathId, Vec<Step>>,
    solicitors: BTreeSet<Tunnel>,
    offers: BTreeMap<Tunnel, Offered>,
    /// The offers said that the route is on hold, so a release is an excuse.
    held: bool,
    /// Traffic is being lost, and the route is excused for long enough to put a mistake right.
    hasty: bool,
    secured: Vec<(Move, Vec<Hop>)>,
    refusals: Refusals,
}

impl Negotiation {
    /// `reroute` is a feasible next hop that the vector would rather use.
    pub fn begin(node: &mut Node<'_>, cx: &mut Context, route: &Route, reroute: Option<LinkId>) -> Self {
        let mut tickets = route.survey(node, &mut cx.probes, |_, age| age > FRESH);
        let reroute = reroute.map(|link| {
            let ticket = cx.probes.send(node, (route.dest, None), vec![link], Purpose::Query(0.0));
            tickets.insert(ticket);
            Reroute { link, ticket, hops: None, granted: false }
        });
        Self::new(node, tickets, reroute)
    }

    /// Answers a tunnel that is in this state.
    pub fn solicited_by(
        node: &mut Node<'_>,
        cx: &mut Context,
        route: &mut Route,
        tunnel: Tunnel,
        hop: &Hop,
    ) -> Self {
        // A survey would have to cross the overflowing tunnel. While a mistake can be put right, the map will do.
        let hasty = hop.is_overflowing() && route.excused_for(node) > CORRECTED_WITHIN;
        if hasty && route.guess_vector(&cx.map.graph(node, FRESH_MAP), tunnel) {
            Self { hasty, solicitors: [tunnel].into(), ..Self::new(node, BTreeSet::new(), None) }
        } else {
            Self { hasty, ..Self::begin(node, cx, route, None) }
        }
    }

    /// Looks for shortcuts. A detour's tunnels are known, so only the vector's may need a survey.
    pub fn review(node: &mut Node<'_>, cx: &mut Context, route: &Route) -> Self {
        let on_vector = node.flows(route.dest).iter().any(|flow| flow.path == PathId::VECTOR);
        let tickets =
            route.survey(node, &mut cx.probes, |id, age| id == PathId::VECTOR && on_vector && age > FRESH);
        Self::new(node, tickets, None)
    }

    fn new(node: &Node<'_>, tickets: BTreeSet<u16>, reroute: Option<Reroute>) -> Self {
        Self {
            stage: Stage::Surveying,
            deadline: node.now + ANSWERED_WITHIN,
            awaited: tickets.into_iter().map(|ticket| (ticket, Vec::new())).collect(),
            reroute,
            flows: Vec::new(),
            paths: BTreeMap::new(),
            solicitors: BTreeSet::new(),
            offers: BTreeMap::new(),
            held: false,
            hasty: false,
            secured: Vec::new(),
            refusals: Refusals::default(),
        }
    }

    /// When [`Self::step`] is due.
    pub fn deadline(&self) -> Time {
        let answered = self.awaited.is_empty() && self.offers.values().all(|offer| offer.release.is_some());
        if answered || matches!(self.stage, Stage::Claiming { .. }) && self.awaited.is_empty() {
            Time(0)
        } else {
            self.deadline
        }
    }

    /// Takes a tunnel's request for an offer. False if it is too late for one.
    pub fn solicited(
        &mut self,
        node: &mut Node<'_>,
        cx: &mut Context,
        route: &Route,
        tunnel: Tunnel,
    ) -> bool {
        if matches!(self.stage, Stage::Offering | Stage::Claiming { .. }) {
            return self.offers.get(&tunnel).is_some_and(|offer| offer.release.is_none());
        }
        // The likeliest detour is queried beside the survey, which saves a round trip.
        let has_room =
            |step: &Step| cx.probes.reports.get(step.tunnel).is_none_or(|hop| hop.fullness() < FILL);
        if self.solicitors.insert(tunnel)
            && self.stage == Stage::Surveying
            && let Some(flow) = node.flows(route.dest).first()
            && let Some(way) = cx.map.graph(node, FRESH_MAP).shortest(route.dest, Metric::INFINITE, |step| {
                (step.tunnel != tunnel && has_room(step)).then_some(step.cost)
            })
        {
            self.query(node, cx, route, &way, flow.rate);
        }
        true
    }

    pub fn released(&mut self, now: Time, tunnel: Tunnel, release: Release) -> bool {
        if self.hasty && release.rate > 0.0 && self.stage == Stage::Offering {
            self.deadline = self.deadline.min(now + OTHER_RELEASES_WITHIN);
        }
        let offer = self.offers.get_mut(&tunnel).filter(|_| self.stage == Stage::Offering);
        offer.map(|offer| offer.release = Some(release)).is_some()
    }

    pub fn answered(&mut self, probe: &Probe) {
        let Some(moves) = self.awaited.remove(&probe.ticket) else { return };
        let mut granted = match probe.purpose {
            Purpose::Reserve(claim) if probe.is_whole() => claim.rate,
            _ => 0.0,
        };
        if let Some(reroute) = self.reroute.as_mut().filter(|it| it.ticket == probe.ticket) {
            (reroute.hops, reroute.granted) = (Some(probe.hops.clone()), granted > 0.0);
        }
        let seen = steps(probe.ingress, &probe.hops);
        let Some(first) = moves.first().cloned() else { return };
        // The map may be behind, and a node on the path already draining.
        let differs =
            |(a, b): &(&Step, &Step)| (a.tunnel, a.to) != (b.tunnel, b.to) || has_jumped(a.cost, b.cost);
        let unplanned = first.to.iter().zip(&seen).find(differs).map(|(planned, _)| planned.tunnel);
        let (before, mut lightest) = (self.secured.len(), Rate::INFINITY);
        for it in moves {
            lightest = lightest.min(it.flow.rate);
            let fits = it.class == Class::Bulk || granted >= ROUNDING * it.flow.rate;
            if fits && granted > 0.0 && unplanned.is_none() && is_same(&it.to, &seen) {
                granted -= it.flow.rate;
                self.secured.push((it, probe.hops.clone()));
            }
        }
        if self.secured.len() == before {
            let reached = first.to[seen.len().clamp(1, first.to.len()) - 1].tunnel;
            self.refusals.add(unplanned.unwrap_or(reached), (first.class, first.pressing), lightest);
        }
    }

    /// Goes on to the next stage. False once the negotiation is over.
    pub fn step(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &mut Route) -> bool {
        let timed_out = !std::mem::take(&mut self.awaited).is_empty();
        self.deadline = node.now + ANSWERED_WITHIN;
        match self.stage {
            Stage::Surveying => {
                let known = route.paths.iter().filter(|(_, path)| !path.steps.is_empty());
                self.paths = known.map(|(&id, path)| (id, path.steps.clone())).collect();
                self.flows = node.flows(route.dest);
                self.keep_from_new_holes(node, cx, route);
                self.stage = Stage::Rerouting;
                self.claim_for_vector(node, cx, route);
            }
            Stage::Rerouting => {
                self.reroute = self.reroute.take().filter(|reroute| reroute.granted);
                if let Some(hops) = self.reroute.as_ref().and_then(|reroute| reroute.hops.as_ref()) {
                    self.paths.insert(PathId::VECTOR, steps(node.me(), hops));
                }
                self.stage = Stage::Querying(0);
            }
            Stage::Querying(rounds) => {
                self.query_or_offer(node, cx, route, if timed_out { u8::MAX } else { rounds })
            }
            Stage::Offering => self.stage = Stage::Claiming { until: node.now + SEARCH_FOR, granted: false },
            Stage::Claiming { mut until, granted } => {
                if !granted && !self.secured.is_empty() {
                    until = node.now + CLAIMS_FOR;
                    self.stage = Stage::Claiming { until, granted: true };
                }
                if node.now >= until || !self.claim(node, cx, route) {
                    self.finish(node, cx, route);
                    return false;
                }
            }
        }
        true
    }

    fn graph(&self, node: &Node<'_>, cx: &mut Context) -> Arc<Graph> {
        cx.map.graph(node, if self.solicitors.is_empty() { RECENT_MAP } else { FRESH_MAP })
    }

    /// When the vector leaves a hole that all of the route's flows pass, that is no repair of theirs. So they return
    /// to it only after a hold.
    fn keep_from_new_holes(&mut self, node: &Node<'_>, cx: &mut Context, route: &Route) {
        if node.now - cx.map.hole_found.min(node.routes.changed(route.dest)) < node.routes.law.hold
            && let Some(&widest) = self.graph(node, cx).holes.values().max()
            && self.flows.iter().all(|flow| flow.largest <= widest)
        {
            self.flows.iter_mut().for_each(|flow| flow.largest = u16::MAX);
        }
    }

    fn claim_for_vector(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &Route) {
        let Some(reroute) = &mut self.reroute else { return };
        let Some(hops) = &reroute.hops else {
            // A node of an older release answers no probe, and that must not keep the vector off a better path.
            return reroute.granted = true;
        };
        let (to, rate) = (steps(node.me(), hops), node.vector_rate(route.dest));
        let fresh = fresh(self.paths.get(&PathId::VECTOR).map_or(&[], Vec::as_slice), &to);
        let claim = Claim {
            class: Class::Steady,
            pressing: false,
            rate: rate.max(1.0),
            least: rate,
            gain: 0.0,
            fresh,
        };
        reroute.ticket = cx.probes.send(node, (route.dest, None), links(&to), Purpose::Reserve(claim));
        self.awaited.insert(reroute.ticket, Vec::new());
    }

    fn query(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &Route, way: &[Step], rate: Rate) {
        if way.iter().any(|step| cx.probes.reports.get(step.tunnel).is_none()) {
            let ticket = cx.probes.send(node, (route.dest, None), links(way), Purpose::Query(rate));
            self.awaited.insert(ticket, Vec::new());
        }
    }

    fn query_or_offer(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &Route, rounds: u8) {
        let (graph, reports) = (self.graph(node, cx), &cx.probes.reports);
        let in_use = self.paths.iter().filter(|(id, _)| self.flows.iter().any(|flow| flow.path == **id));
        let hops =
            in_use.flat_map(|(_, path)| path).filter_map(|it| Some((it.tunnel, *reports.get(it.tunnel)?)));
        let busy: BTreeMap<_, _> = hops.filter(|(_, hop)| hop.full || hop.is_crowded()).collect();
        let pressed = busy.values().any(|hop| hop.full && hop.is_overflowing());
        let busy: BTreeMap<_, _> = busy
            .into_iter()
            .filter(|(_, hop)| hop.is_overflowing() || !route.is_held_on(node, hop))
            .collect();
        self.held = busy.values().any(|hop| route.is_held_on(node, hop));

        let tunnels = busy.keys().chain(&self.solicitors);
        let describe =
            |&tunnel| (tunnel, Offer::describing((route.dest, tunnel), reports, &self.paths, &self.flows));
        let offers: BTreeMap<_, _> = tunnels.map(describe).collect();

        let mut planner = Planner::new(
            (&graph, reports, &self.refusals),
            route.dest,
            &self.paths,
            self.flows.iter().copied(),
        );
        let full = busy.iter().filter(|(_, hop)| hop.full);
        // The load may still be rising, so more is offered than seems to be needed.
        let ample = |offer: &Offer, hop: &Hop| {
            2.0 * ((hop.firm + offer.hidden).max(offer.sending) - FILL * hop.capacity)
        };
        planner.shed(
            full.map(|(&tunnel, hop)| (tunnel, (ample(&offers[&tunnel], hop), f64::INFINITY))).collect(),
        );
        let crowded = busy.iter().filter(|(_, hop)| !hop.full && !self.held);
        planner.spread(crowded.map(|(&tunnel, hop)| (tunnel, hop.bulk)).collect());
        let moves = planner.moves;

        if !pressed && rounds < MOST_QUERIES {
            for batch in batches(&moves) {
                self.query(node, cx, route, &batch[0].to, claim_for(batch, 0).rate);
            }
            if !self.awaited.is_empty() {
                return self.stage = Stage::Querying(rounds + 1);
            }
        }
        for (tunnel, mut offer) in offers {
            offer.growth = self.held.then(|| route.growth(node, &self.flows, tunnel));
            offer.add_lots(tunnel, &moves);
            if !offer.lots.is_empty() {
                self.offers.insert(tunnel, Offered { bulk: offer.bulk, release: None });
            }
            if !offer.lots.is_empty() || self.solicitors.contains(&tunnel) {
                node.notify(tunnel.0, Body::Offer(offer));
            }
        }
        self.stage = Stage::Offering;
    }

    /// What the secured moves take off a tunnel.
    fn relief(&self, tunnel: Tunnel) -> Rate {
        let relieves = |it: &&Move| crosses(&self.paths[&it.flow.path], tunnel) && !crosses(&it.to, tunnel);
        self.secured.iter().map(|it| &it.0).filter(relieves).map(|it| it.flow.rate).sum()
    }

    /// Claims room for the flows that should move and have none yet. False if there are none.
    fn claim(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &Route) -> bool {
        let (graph, reports) = (self.graph(node, cx), &cx.probes.reports);
        self.flows = node.flows(route.dest);
        let running: BTreeSet<_> = self.flows.iter().map(|flow| flow.id).collect();
        self.secured.retain(|(it, _)| running.contains(&it.flow.id));
        let secured: Vec<_> = self.secured.iter().map(|it| it.0.clone()).collect();
        let placed = flow_ids(&secured);
        let flows = self.flows.iter().copied().filter(|flow| !placed.contains(&flow.id));
        let mut planner = Planner::new((&graph, reports, &self.refusals), route.dest, &self.paths, flows);
        let released = |of_bulk| {
            let answers = self.offers.iter().filter(move |(_, offer)| offer.bulk == of_bulk);
            answers.filter_map(|(&tunnel, offer)| {
                offer.release.map(|it| (tunnel, ROUNDING * it.rate - self.relief(tunnel), it))
            })
        };
        let most_harm = |tunnel, release: Release| {
            let urgent = release.price == 0.0 || reports.get(tunnel).is_some_and(Hop::is_overflowing);
            if urgent { f64::INFINITY } else { TOLERANCE * release.price }
        };
        let mut wanted: BTreeMap<_, _> =
            released(false).map(|(tunnel, rate, it)| (tunnel, (rate, most_harm(tunnel, it)))).collect();
        // No other change may follow for a minute. So whatever the route overfills by itself is put right by this one.
        if self.offers.values().any(|offer| offer.release.is_some_and(|it| it.rate > 0.0)) {
            for step in self.paths.values().flatten() {
                let Some(hop) = reports.get(step.tunnel).filter(|hop| hop.measured) else { continue };
                let own = Offer::describing((route.dest, step.tunnel), reports, &self.paths, &self.flows);
                let excess = own.sending - self.relief(step.tunnel) - FILL * hop.capacity;
                if excess > wanted.get(&step.tunnel).map_or(0.0, |it| it.0) {
                    wanted.insert(step.tunnel, (excess, f64::INFINITY));
                }
            }
        }
        planner.shed(wanted);
        planner.spread(released(true).map(|(tunnel, rate, _)| (tunnel, rate)).collect());
        if !self.held
            && (!planner.moves.is_empty() || !secured.is_empty() || route.resting_for(node) == Span::ZERO)
        {
            planner.shorten();
        }
        // A route has only so many paths.
        let mut ways: Vec<Arc<[Step]>> = self.paths.values().map(|path| path[..].into()).collect();
        let mut admit = |it: &Move| {
            let known = ways.iter().any(|way| is_same(way, &it.to));
            ways.extend((!known).then(|| Arc::clone(&it.to)));
            ways.truncate(MOST_DETOURS + 1);
            ways.iter().any(|way| is_same(way, &it.to))
        };
        secured.iter().for_each(|it| _ = admit(it));
        let (moves, surplus): (Vec<_>, Vec<_>) = planner.moves.into_iter().partition(admit);
        node.routes.counters.overflows += surplus.len() as u64;
        for batch in batches(&moves) {
            let claim = claim_for(batch, fresh(&self.paths[&batch[0].flow.path], &batch[0].to));
            let ticket =
                cx.probes.send(node, (route.dest, None), links(&batch[0].to), Purpose::Reserve(claim));
            self.awaited.insert(ticket, batch.to_vec());
        }
        !moves.is_empty()
    }

    fn finish(&mut self, node: &mut Node<'_>, cx: &mut Context, route: &mut Route) {
        // A flow whose detour has failed meanwhile was not granted the tunnels that it has left since.
        self.secured.retain(|(it, _)| route.paths.contains_key(&it.flow.path));
        let changed = match &self.reroute {
            Some(reroute) => node.routes.switch(node.now, route.dest, reroute.link),
            None if self.secured.iter().any(|it| !it.0.relieves.is_empty()) => {
                route.permit_spill(node, self.held)
            }
            // Shortcuts can wait, so they ask for no excuse, which may rest on a wrong guess at a change of topology.
            None => {
                !self.secured.is_empty()
                    && route.resting_for(node) == Span::ZERO
                    && node.routes.begin_hold(node.now, route.dest)
            }
        };
        if let Some(reroute) = self.reroute.as_ref().filter(|_| changed) {
            route.confirm(node, PathId::VECTOR, node.now, reroute.hops.as_deref().unwrap_or_default());
        }
        if changed {
            route.change(node, &self.secured, &mut cx.next_path);
        } else {
            self.secured.clear();
        }
        for (&tunnel, Offered { release, .. }) in &self.offers {
            let rate = self.relief(tunnel);
            if release.is_some_and(|release| rate < FILL * release.rate) {
                node.notify(tunnel.0, Body::Amend { link: tunnel.1, dest: route.dest, rate });
            }
        }
    }
}

/// A bit for each step of `to` that `from` does not have.
fn fresh(from: &[Step], to: &[Step]) -> u64 {
    to.iter().rev().fold(0, |bits, step| bits << 1 | u64::from(!crosses(from, step.tunnel)))
}

/// Runs of moves that one claim can serve.
fn batches(moves: &[Move]) -> impl Iterator<Item = &[Move]> {
    let kind = |it: &Move| (it.flow.path, it.class, it.pressing);
    moves.chunk_by(move |a, b| {
        kind(a) == kind(b)
            && (a.gain() > 0.0) == (b.gain() > 0.0)
            && a.class != Class::Bulk
            && is_same(&a.to, &b.to)
    })
}

fn claim_for(batch: &[Move], fresh: u64) -> Claim {
    let Move { class, pressing, least_worth, .. } = batch[0];
    let rates = batch.iter().map(|it| it.flow.rate);
    let (rate, least) = match class {
        Class::Bulk => (least_worth.max(1.0), least_worth),
        _ => (rates.clone().sum(), rates.fold(Rate::INFINITY, Rate::min)),
    };
    let gain = batch.iter().map(Move::gain).fold(f64::INFINITY, f64::min);
    Claim { class, pressing, rate, least, gain, fresh }
}
