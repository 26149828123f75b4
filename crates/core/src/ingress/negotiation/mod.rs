//! The steps by which a route prepares a change: it surveys its paths, offers flows to full tunnels, claims
//! room on detours, and then moves all the flows at once.
//!
//! | stage | sends | ends when |
//! |---|---|---|
//! | `Surveying` | probes of the paths in use | all are back |
//! | `Rerouting` | a claim for all that the vector carries, if it has a better next hop | that is answered |
//! | `Offering` | to each full tunnel, what leaving it would cost | each has said how much is to leave |
//! | `Claiming` | claims for that much, and for any flow that a shorter path can take | nothing more can move |
//! | `Ready` | nothing. Only a change of the next hop has this stage | the other destinations that share the next hop are ready too |
//!
//! Any stage may time out. Then whatever has been secured moves, and the owners ask again for the rest.

mod claims;
mod offers;
mod survey;
mod vector;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use self::claims::Claims;
pub(super) use self::claims::{MOVE_WITHIN, fresh};
use self::offers::Offers;
pub(super) use self::offers::SAME_LOT;
use self::survey::Survey;
use self::vector::Reroute;
pub(super) use self::vector::vector_rates;
use super::context::Context;
use super::holes;
use super::plan::{Move, Planner, Relief};
use super::probes::{Reports, is_same};
use super::route::{NEXT_CALL, Route};
use super::steps::URGENT;
use crate::ingress::view::View;
use crate::map::{FRESH_MAP, Graph, RECENT_MAP, Step, Tunnel, is_longer, length};
use crate::owner::RELEASE_LASTS;
use crate::wire::{Hop, Probe, Release};
use crate::{Flow, LinkId, Metric, PathId, Priority, Rate, Span, Time};

/// How long each stage waits for its answers. That covers a round trip across the network, and an owner's
/// wait of up to 1.5 s for other offers or for a measurement.
pub(super) const ANSWERED_WITHIN: Span = Span::secs(3);
/// A survey skips a path that was probed this recently.
const SURVEY_KEEPS: Span = Span::millis(500);
/// The time allowed for a second negotiation. A negotiation may be hasty only if the route stays excused from
/// its hold for this long, so that a mistake can be put right.
pub(super) const CORRECTED_WITHIN: Span = Span::secs(3);
/// After its first release, a negotiation waits this long for the other tunnels' releases. That is the length of a
/// round on a tunnel that overflows.
const OTHER_RELEASES_WITHIN: Span = Span::millis(400);
/// A flow that is younger than this has sent too little to be judged by, and is not moved.
const LEAST_AGE: Span = Span::millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Surveying,
    Rerouting,
    Offering,
    Claiming,
    Ready,
    /// It has been ready for as long as its grants allow.
    Due,
}

/// How far a negotiation has come with its part in a change of the next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    Asking,
    /// The new path has granted room, and the route's other moves are still being prepared.
    Granted,
    Ready,
    /// It is ready, and its grants are about to lapse.
    Due,
}

#[derive(Clone, Debug)]
pub(super) struct Negotiation {
    stage: Stage,
    timeout: Time,
    /// The paths of which the survey has had no probe back, and when they were last probed.
    unsurveyed: BTreeSet<PathId>,
    probed: Time,
    /// Set if the route is on hold. It may then take a shortcut only over a tunnel that came back within this time.
    mended: Option<Range<Time>>,
    survey: Survey,
    /// The vector's metric when the survey began.
    surveyed_metric: Metric,
    reroute: Option<Reroute>,
    offers: Offers,
    claims: Claims,
}

impl Negotiation {
    /// Starts with a survey of the route's paths. `next_hop` is a feasible next hop that the vector would
    /// rather use, if there is one.
    pub fn begin(node: &mut View<'_>, cx: &mut Context, route: &Route, next_hop: Option<LinkId>) -> Self {
        let paths = route.survey(node, &mut cx.probes, |_, age| age > SURVEY_KEEPS);
        let reroute = next_hop.map(|link| Reroute::explore(node, &mut cx.probes, route.dest, link));
        Self { reroute, ..Self::awaiting(node, route, paths) }
    }

    /// Starts a negotiation because a tunnel, which `hop` describes, has asked for an offer.
    pub fn to_relieve(
        node: &mut View<'_>,
        cx: &mut Context,
        route: &mut Route,
        tunnel: Tunnel,
        hop: &Hop,
    ) -> Self {
        // A survey would have to cross the overflowing tunnel, and be slow or lost. While a mistake can still
        // be put right, the map's guess at the path is good enough.
        let is_hasty = hop.is_overflowing() && route.excused_for(node) > CORRECTED_WITHIN;
        match is_hasty && route.guess_vector(node, &cx.graph(node, FRESH_MAP), tunnel) {
            true => Self::awaiting(node, route, BTreeSet::new()),
            false => Self::begin(node, cx, route, None),
        }
    }

    /// The moves that would take all of the route's firm load off the tunnel, by its paths as they are known.
    pub fn ways_off(node: &View<'_>, cx: &mut Context, route: &Route, tunnel: Tunnel) -> Vec<Move> {
        let mut this = Self::awaiting(node, route, BTreeSet::new());
        this.end_survey(node, cx, route);
        let graph = cx.graph(node, FRESH_MAP);
        let mut planner = this.planner(node, route, (&graph, &cx.probes.reports), &this.survey.flows);
        let all = Relief { rate: Rate::INFINITY, most_harm: f64::INFINITY, highest: Priority::High };
        planner.shed([(tunnel, all)].into(), &BTreeMap::new());
        planner.moves
    }

    /// Starts a negotiation at its claims, because a crowd's release has reached these of its [`Self::ways_off`].
    pub fn released(
        node: &View<'_>,
        cx: &mut Context,
        route: &Route,
        release: (Tunnel, Release),
        moves: &[Move],
        is_held: bool,
    ) -> Self {
        let mut this = Self::awaiting(node, route, BTreeSet::new());
        this.end_survey(node, cx, route);
        let growth = is_held.then(|| route.growth(node, &this.survey.flows, release.0));
        let offers = Offers::in_crowd((&this.survey, &cx.probes.reports), release, moves, growth);
        Self { stage: Stage::Offering, offers, ..this }
    }

    /// What the tunnel has released, if that was so long ago that its owner no longer counts on it.
    pub fn late_relief(&self, now: Time, tunnel: Tunnel) -> Rate {
        let is_late = self.stage == Stage::Claiming && now - self.claims.began >= RELEASE_LASTS;
        if is_late { self.offers.released_by(tunnel) } else { 0.0 }
    }

    /// Starts a negotiation that looks for shorter paths. A detour's tunnels are known, so only the vector's
    /// path may need a survey.
    pub fn review(node: &mut View<'_>, cx: &mut Context, route: &Route) -> Self {
        let on_vector = route.flows_and_next_call(node, cx).iter().any(|flow| flow.path == PathId::VECTOR);
        let paths = route
            .survey(node, &mut cx.probes, |id, age| id == PathId::VECTOR && on_vector && age > SURVEY_KEEPS);
        Self::awaiting(node, route, paths)
    }

    /// Starts a negotiation that looks for shorter paths although the route is on hold. Only a tunnel that
    /// came back `during` the given time can excuse the change.
    pub fn after_mend(node: &mut View<'_>, cx: &mut Context, route: &Route, during: Range<Time>) -> Self {
        Self { mended: Some(during), ..Self::begin(node, cx, route, None) }
    }

    fn awaiting(node: &View<'_>, route: &Route, unsurveyed: BTreeSet<PathId>) -> Self {
        Self {
            stage: Stage::Surveying,
            timeout: node.now + ANSWERED_WITHIN,
            unsurveyed,
            probed: node.now,
            mended: None,
            survey: Survey::default(),
            surveyed_metric: node.vector.metric(route.dest),
            reroute: None,
            offers: Offers::default(),
            claims: Claims::default(),
        }
    }

    /// When [`Self::step`] is due, which is at once if the stage has all its answers.
    pub fn deadline(&self) -> Time {
        let is_exploring = self.reroute.as_ref().is_some_and(|reroute| reroute.is_awaited);
        match self.stage {
            Stage::Ready | Stage::Due => self.timeout,
            Stage::Offering if self.offers.is_waiting() => self.timeout,
            Stage::Claiming if self.claims.is_waiting() => self.timeout.min(self.claims.move_by()),
            Stage::Surveying | Stage::Rerouting if is_exploring || !self.unsurveyed.is_empty() => {
                self.timeout
            }
            _ => Time(0),
        }
    }

    /// Whether it has got beyond its survey with nothing to offer. It then only looks for shorter paths.
    pub fn only_shortens(&self) -> bool {
        self.stage != Stage::Surveying
            && self.offers.asked_by.is_empty()
            && self.offers.is_empty()
            && self.mended.is_none()
    }

    /// Takes a tunnel's request for an offer. Returns false if it comes too late for this negotiation.
    pub fn hear_solicit(
        &mut self,
        node: &mut View<'_>,
        cx: &mut Context,
        route: &Route,
        tunnel: Tunnel,
    ) -> bool {
        if self.stage == Stage::Surveying && node.now - self.probed > SURVEY_KEEPS {
            // A probe is lost with any tunnel that fails under it, and the tunnel that asks is still waiting.
            self.unsurveyed = route.survey(node, &mut cx.probes, |id, _| self.unsurveyed.contains(&id));
            self.probed = node.now;
        }
        let is_in_time = matches!(self.stage, Stage::Surveying | Stage::Rerouting);
        self.offers.asked_by.extend(is_in_time.then_some(tunnel));
        is_in_time || self.offers.waits_for(tunnel)
    }

    /// Takes an owner's answer to an offer. Returns false if no offer to that tunnel is open.
    pub fn hear_release(&mut self, now: Time, tunnel: Tunnel, release: Release) -> bool {
        let offering = self.stage == Stage::Offering;
        if offering && release.rate > 0.0 {
            self.timeout = self.timeout.min(now + OTHER_RELEASES_WITHIN);
        }
        offering && self.offers.hear(tunnel, release)
    }

    /// Takes a probe that has come back. `path` is the route's path that it followed, if any.
    pub fn hear_probe(&mut self, now: Time, path: Option<PathId>, probe: &Probe) {
        self.unsurveyed.retain(|&id| Some(id) != path);
        self.reroute.iter_mut().for_each(|reroute| reroute.hear(now, probe));
        self.claims.hear(now, probe);
    }

    /// Takes the news that a tunnel has gone down or become far worse. Returns whether that ends a wait.
    pub fn hear_failure(&mut self, tunnel: Tunnel) -> bool {
        self.claims.hear_failure(tunnel)
    }

    /// Goes on to the next stage. Returns false once the negotiation is over.
    pub fn step(&mut self, node: &mut View<'_>, cx: &mut Context, route: &mut Route) -> bool {
        self.timeout = node.now + ANSWERED_WITHIN;
        match self.stage {
            Stage::Surveying => {
                self.end_survey(node, cx, route);
                let present = self.survey.paths.get(&PathId::VECTOR).map_or(&[][..], Vec::as_slice);
                self.reroute.iter_mut().for_each(|reroute| reroute.claim(node, &mut cx.probes, present));
                self.stage = Stage::Rerouting;
            }
            Stage::Rerouting => {
                self.reroute.take_if(|reroute| !reroute.is_granted());
                let path = self.reroute.as_ref().and_then(|reroute| reroute.path(node.me()));
                self.survey.paths.extend(path.map(|path| (PathId::VECTOR, path)));
                self.offer(node, cx, route);
                self.stage = Stage::Offering;
            }
            Stage::Offering => (self.stage, self.claims) = (Stage::Claiming, Claims::begin(node.now)),
            Stage::Claiming => {
                self.claims.give_back(node, &mut cx.probes, &self.survey);
                if self.search_on(node, cx, route) {
                    return true;
                } else if let Some(reroute) = &self.reroute {
                    (self.stage, self.timeout) = (Stage::Ready, reroute.move_by().min(self.claims.move_by()));
                } else {
                    self.finish(node, cx, route, false);
                    return false;
                }
            }
            Stage::Ready => self.stage = Stage::Due,
            Stage::Due => {
                self.finish(node, cx, route, false);
                return false;
            }
        }
        true
    }

    /// `None` unless the negotiation is for a change of the next hop, and has not been refused room for that.
    pub fn progress(&self) -> Option<Progress> {
        self.reroute.as_ref().map(|reroute| match self.stage {
            Stage::Due => Progress::Due,
            Stage::Ready => Progress::Ready,
            _ if reroute.is_granted() => Progress::Granted,
            _ => Progress::Asking,
        })
    }

    fn graph(&self, node: &View<'_>, cx: &mut Context) -> Arc<Graph> {
        cx.graph(node, if self.offers.asked_by.is_empty() { RECENT_MAP } else { FRESH_MAP })
    }

    fn end_survey(&mut self, node: &View<'_>, cx: &mut Context, route: &Route) {
        self.unsurveyed.clear();
        let known = route.paths.iter().filter(|(_, path)| !path.steps.is_empty());
        self.survey.paths = known.map(|(&id, path)| (id, path.steps.clone())).collect();
        self.read_flows(node, cx, route);
    }

    fn read_flows(&mut self, node: &View<'_>, cx: &mut Context, route: &Route) {
        // The next call only looks for a shorter path. It is no load that could leave a full tunnel.
        let shortening = self.stage == Stage::Claiming && self.offers.is_empty();
        let mut flows = if shortening { route.flows_and_next_call(node, cx) } else { node.flows(route.dest) };
        // A flow that has only just begun would pass for a light one, and be left on a path that it overfills.
        // TCP begins with a burst, which says nothing of what follows.
        for flow in flows.iter_mut().filter(|flow| !flow.elastic) {
            let age = (node.running().read - flow.began).clamp(LEAST_AGE, Flow::LEAST_METERED);
            flow.rate *= Flow::LEAST_METERED.as_secs() / age.as_secs();
        }
        flows.sort_by(|a, b| b.rate.total_cmp(&a.rate));
        let flees = self.survey.paths.get(&PathId::VECTOR).is_some_and(|it| holes::is_worse_than_a_hole(it))
            || route.drops_any(node);
        self.survey.avoids_holes = !flees && holes::must_stay_away(node, cx, &flows);
        self.survey.flows = flows;
    }

    /// A planner for those of the `flows` that the hold lets move.
    fn planner<'a>(
        &'a self,
        node: &View<'_>,
        route: &'a Route,
        known: (&'a Graph, &'a Reports),
        flows: &[Flow],
    ) -> Planner<'a> {
        let movable =
            flows.iter().copied().filter(|flow| self.mended.is_some() || route.may_move(node, flow.id));
        let mut planner = Planner::new(
            (known.0, known.1, &self.claims.refusals),
            route.dest,
            &self.survey.paths,
            movable,
            |id| node.rule(id).clone(),
        );
        planner.avoids_holes = self.survey.avoids_holes;
        planner.faults = Some(&route.faults);
        planner.is_final = route.excused_for(node) <= CORRECTED_WITHIN;
        planner.copies = route.second().map_or(&[], |second| &second.path.steps);
        planner
    }

    fn offer(&mut self, node: &mut View<'_>, cx: &mut Context, route: &Route) {
        let (graph, reports, mut offers) =
            (self.graph(node, cx), &cx.probes.reports, std::mem::take(&mut self.offers));
        let planner = self.planner(node, route, (&graph, reports), &self.survey.flows);
        offers.make(node, route, (&self.survey, reports), planner, self.mended.is_some());
        self.offers = offers;
    }

    /// Sends the next round of claims. Returns false if the time has come to move the flows.
    fn search_on(&mut self, node: &mut View<'_>, cx: &mut Context, route: &Route) -> bool {
        // No other change can follow for a minute after one that starts the hold. So while traffic is being
        // lost, such a change waits for as long as more room is being found. A window on the new path will
        // excuse another.
        let gathers = route.excused_for(node) == Span::ZERO
            && self.mended.is_none()
            && self.claims.window() <= CORRECTED_WITHIN
            && self.offers.is_losing(&cx.probes.reports);
        if self.claims.is_over(node.now) {
            return gathers && self.claims.renew(node, &mut cx.probes, &self.survey);
        }
        self.claim(node, cx, route) || gathers && self.linger(node.now, &cx.probes.reports)
    }

    /// Waits for more room if the moves so far would leave an overflow behind. Returns whether it does.
    fn linger(&mut self, now: Time, reports: &Reports) -> bool {
        let relief = |tunnel| self.claims.relief(&self.survey, tunnel);
        // A minor sender that has room for all that was released has done its part. Others do the rest.
        let is_needed = self.offers.is_short(relief) || self.offers.is_major_sender(reports);
        let is_slight = self.offers.leaves_overflow(reports, |tunnel| 2.0 * relief(tunnel));
        is_needed && self.offers.leaves_overflow(reports, relief) && self.claims.linger(now, is_slight)
    }

    /// Claims room for the flows that should move and have no grant yet. Returns false if there are no such flows.
    fn claim(&mut self, node: &mut View<'_>, cx: &mut Context, route: &Route) -> bool {
        if route.excused_for(node) == Span::ZERO && self.offers.is_losing(&cx.probes.reports) {
            // A flow that this change overlooks would not count as growth, and so be stuck for the whole hold.
            node.want_fresh_flows();
        }
        self.read_flows(node, cx, route);
        let mut unplaced = self.claims.unplaced(&self.survey.flows);
        unplaced.retain(|flow| node.running().read - flow.began >= LEAST_AGE);
        let (graph, reports) = (self.graph(node, cx), &cx.probes.reports);
        let mut planner = self.planner(node, route, (&graph, reports), &unplaced);
        planner.settled = route.settled_first(&graph);
        let relief = |tunnel| self.claims.relief(&self.survey, tunnel);
        self.offers.carry_out(&mut planner, (&self.survey, reports), relief);
        let changing = !planner.moves.is_empty()
            || self.claims.secured.iter().any(|(it, _)| !it.relieves.is_empty() || !route.drops(&it.flow));
        let is_free = route.hold_left(node) == Span::ZERO;
        if let Some(during) = self.mended.as_ref().filter(|_| !is_free) {
            // Only a move off a full tunnel that has been released for growth may go anywhere else.
            let grown = self.offers.held;
            planner.shorten(&route.burst_prices);
            planner
                .moves
                .retain(|it| grown && !it.relieves.is_empty() || cx.map.has_mended_on(during, &it.to));
        } else if !self.offers.held && (changing && !route.may_only_retreat(node) || is_free) {
            planner.shorten(&route.burst_prices);
        } else if !changing && route.drops_any(node) {
            planner.shorten(&route.burst_prices);
            planner.moves.retain(|it| route.drops(&it.flow));
        }
        let mut moves = planner.moves;
        let is_known = |way: &[Step]| self.survey.paths.values().any(|path| is_same(path, way));
        moves.retain(|it| it.flow.id != NEXT_CALL || !is_known(&it.to));
        // Flows that have just lost one bet on an unmeasured tunnel wait for a measurement. They would otherwise go from one
        // narrow line to the next, until the window closed with them on the last.
        self.claims.hasty = route.excused_for(node) > CORRECTED_WITHIN
            && !moves.iter().any(|it| route.has_just_detoured(node.now, it.flow.id))
            && self.offers.is_losing(&cx.probes.reports);
        self.claims.send(node, &mut cx.probes, &self.survey, moves)
    }

    /// Moves the flows that have a grant, if the hold allows. Those of a negotiation for a change of the next hop move
    /// only if that `has_switched`.
    pub fn finish(&mut self, node: &mut View<'_>, cx: &mut Context, route: &mut Route, has_switched: bool) {
        // A claim leaves out the tunnels that the flow already crosses. If the flow's detour has failed
        // since, it has left those tunnels and has no grant for them.
        self.claims.secured.retain(|(it, _)| route.paths.contains_key(&it.flow.path));
        // The vector may have found a far shorter path since the survey. A shortcut from its old one is then none.
        let metric = node.vector.metric(route.dest);
        if is_longer(self.surveyed_metric, URGENT, metric) && !has_switched {
            let is_outdone = |it: &Move| it.flow.path == PathId::VECTOR && length(&it.to) >= metric;
            self.claims.secured.retain(|(it, _)| !it.relieves.is_empty() || !is_outdone(it));
        }
        let mended = self.mended.is_some() && self.claims.window() > MOVE_WITHIN;
        let grown = self.offers.has_grown(node, route, &cx.probes.reports);
        let secured = &mut self.claims.secured;
        let changed = match &self.reroute {
            Some(reroute) if has_switched => {
                reroute.confirm(node, route);
                true
            }
            Some(reroute) => {
                reroute.give_back(node, &mut cx.probes);
                false
            }
            None if secured.iter().any(|(it, _)| !it.relieves.is_empty()) => {
                route.begin_spill(node, grown || mended)
            }
            None if secured.is_empty() => false,
            None => {
                route.begin_shortcut(node) || mended || secured.iter().all(|(it, _)| route.drops(&it.flow))
            }
        };
        if changed {
            route.change(node, secured, &mut cx.next_path);
        } else {
            secured.clear();
        }
        self.offers.close(node, route.dest, |tunnel| self.claims.relief(&self.survey, tunnel));
    }
}
