//! Chooses the path on which a route's new flows start. Placing a new flow does not count as a change, so
//! this is what keeps flows that come and go from overflowing a tunnel while the route is on hold.
//!
//! A new flow takes the path that would overflow least. Among paths that would not overflow, it takes the one
//! with the least sum of delay and tolls. A *toll* is a penalty for a nearly full tunnel.
//! Each priority is ranked by itself, and leaves out the load that its tunnels' owners say will make way for it.

use super::{Newborns, Path, Route, carried};
use crate::ingress::probes::is_same;
use crate::ingress::steps::crosses;
use crate::ingress::view::View;
use crate::owner::room::OVERFLOWING;
use crate::readings::typical_rate;
use crate::wire::Hop;
use crate::{Births, ByPriority, Flow, Metered, Metric, PathId, Priority, Rate, Rule, RuleId, Span, Time};

/// A route with at least this many flows is likely to gain another soon, and one like those that it has.
pub(in crate::ingress) const FEW_FLOWS: usize = 5;
/// How often the path for new flows is chosen again between probes, while a few more flows could overflow one
/// of the paths. It is just longer than a reading of the flows is kept, so each choice sees new rates.
const CHOOSE_EVERY: Span = Span::millis(101);

/// From this fullness on, a tunnel's toll includes its clearing harm: the harm to the flows that last had to
/// leave it. It lies just above the 80% up to which the promise of Locality says that a path has room.
const HARM_COUNTS_FROM: f64 = 0.82;
/// The clearing harm counts once for each step of this much fullness above [`HARM_COUNTS_FROM`].
const HARM_STEP: f64 = 0.04;
/// From this fullness on, every tunnel has a toll, even one that has never shed a flow. It lies just above
/// the 87% at which grants stop.
const REPELS_FROM: f64 = 0.88;
/// That part of the toll is a millisecond times the square of the number of these steps above
/// [`REPELS_FROM`].
const REPEL_STEP: f64 = 0.02;

/// The delay that a new flow of this rate would meet on a tunnel or cause to others, in microseconds. The
/// load in `hop` must already include the flow.
///
/// The tolls rise so that flows that come and go keep a full tunnel at about the level at which grants stop.
fn toll(hop: &Hop, rate: Rate) -> f64 {
    let steps = |mark: f64, step: f64| (hop.fullness() - mark).max(0.0) / step;
    hop.clearing_harm * rate / 1e6 * steps(HARM_COUNTS_FROM, HARM_STEP)
        + 1_000.0 * steps(REPELS_FROM, REPEL_STEP).powi(2)
}

/// The rates of a route's flows of one priority.
#[derive(Clone, Copy)]
pub(super) struct FlowSizes {
    /// That of a typical running flow.
    pub running: Rate,
    /// That of the next new flow. Long flows are far commoner among the running ones than among the new, so the flows
    /// that have ended are the better guide where they were lighter.
    pub expected: Rate,
}

impl Newborns {
    /// Takes a new ranking, unless it differs too little to be worth a new table. Returns whether it did.
    fn follow(&mut self, new: Self) -> bool {
        let differs = |(old, new): (&Births, &Births)| {
            let has_quota = new.paths.iter().any(|(_, quota)| quota.is_some());
            old.paths != new.paths || has_quota && old.expected.abs_diff(new.expected) > old.expected / 4
        };
        let changed =
            self.refuges != new.refuges || self.births.values().zip(new.births.values()).any(differs);
        if changed {
            *self = new;
        }
        changed
    }
}

impl Route {
    /// The best path for a new flow of no particular class.
    pub(super) fn newborn(&self) -> PathId {
        self.newborns.births.normal.best()
    }

    /// Where the priority has too few of the route's `flows`, all of those are the guide, or else all of the node's.
    pub(super) fn flow_sizes(&self, node: &View<'_>, flows: &[Flow], priority: Priority) -> FlowSizes {
        let alike = Vec::from_iter(flows.iter().copied().filter(|flow| flow.priority == priority));
        let enough = [&alike[..], flows].into_iter().find(|it| it.len() >= FEW_FLOWS);
        let running = enough.map_or_else(|| node.running().typical, typical_rate);
        let lighter = |ended: Rate| if running > 0.0 { ended.min(running) } else { ended };
        FlowSizes { running, expected: self.call_rate().map_or(running, lighter) }
    }

    /// The path's tunnels as last reported, with their loads raised by `more` and by what this route has put
    /// on them since the report.
    fn hops_with(&self, path: &Path, flows: &[Flow], more: Rate) -> impl Iterator<Item = Hop> {
        let unreported: Vec<_> =
            self.paths.iter().map(|(&id, it)| (it, carried(flows, id) - it.reported)).collect();
        path.steps.iter().zip(&path.hops).map(move |(step, hop)| {
            let sharing = unreported.iter().filter(|(other, _)| crosses(&other.steps, step.tunnel));
            Hop { firm: hop.firm + sharing.map(|(_, rate)| rate).sum::<Rate>() + more, ..*hop }
        })
    }

    /// Ranks the paths for new flows of each rule and priority. Returns whether that changed anything.
    pub(super) fn rank_for_births(&mut self, node: &View<'_>) -> bool {
        let flows = node.flows(self.dest);
        let rank = |id, home| self.rank_under(node, &flows, node.rule(id), home);
        let has_metered = self.detours().any(|(id, _)| self.metered_on(node, id) > 0);
        let (usual, frugal) = (
            rank(RuleId::OVERFLOW, PathId::VECTOR),
            has_metered.then(|| rank(RuleId::FAILURE, PathId::VECTOR)),
        );
        let ruled = Vec::from_iter(self.homes.keys().filter_map(|&id| Some((id, rank(id, self.home(id)?)))));

        let mut changed = self.newborns.follow(usual) | (self.frugal_newborns.is_some() != has_metered);
        match frugal {
            Some(frugal) => changed |= self.frugal_newborns.get_or_insert_default().follow(frugal),
            None => self.frugal_newborns = None,
        }
        for (id, newborns) in ruled {
            self.homes.entry(id).and_modify(|home| changed |= home.newborns.follow(newborns));
        }
        changed
    }

    fn rank_under(&self, node: &View<'_>, flows: &[Flow], rule: &Rule, home: PathId) -> Newborns {
        let open = self.open_paths(node, flows, rule, home);
        let expected = ByPriority::from_fn(|priority| self.flow_sizes(node, flows, priority).expected);
        let ranked = ByPriority::from_fn(|it| self.cheapest_first(node, (&open, rule), it, expected[it]));
        let mut refuges = Vec::new();
        for kind in self.faults.singled_out() {
            let is_open = |id: &PathId| !self.faults.closes(Some(kind), *id, &self.paths[id].steps);
            refuges.extend(ranked.normal.iter().map(|it| it.0).filter(is_open).map(|id| (kind, id)));
        }
        let births = ByPriority::from_fn(|priority| {
            // A quota keeps some room free. That is no reason to start a flow on a path that it would overflow.
            let fitting = ranked[priority].iter().filter(|&&(_, overflows)| !overflows);
            let mut paths =
                Vec::from_iter(fitting.map(|&(id, _)| (id, self.paths[&id].quotas.map(|it| it[priority]))));
            paths.extend(paths.is_empty().then_some((ranked[priority][0].0, None)));
            // No flow gets past a path without a quota, unless that path drops its kind.
            if let Some(unlimited) =
                paths.iter().position(|(_, quota)| quota.is_none()).filter(|_| refuges.is_empty())
            {
                paths.truncate(unlimited + 1);
            }
            Births { paths, expected: expected[priority] as u64 }
        });
        Newborns { births, refuges }
    }

    /// The paths that new flows of the rule may take, which always include its `home`, each with its tunnels' present
    /// loads.
    fn open_paths(
        &self,
        node: &View<'_>,
        flows: &[Flow],
        rule: &Rule,
        home: PathId,
    ) -> Vec<(PathId, Vec<Hop>)> {
        // The vector leaves a metered path as soon as it can, so it will not do for a flow that has chosen one.
        let is_passed_over = |id| match rule.metered {
            Metered::Failure => self.metered_on(node, id) > self.metered_on(node, home),
            Metered::Saving(_) => id == PathId::VECTOR && self.metered_on(node, id) > 0,
            Metered::Never | Metered::Overflow => false,
        };
        let is_open = |&(&id, path): &(&PathId, &Path)| {
            // The size of a new flow's packets is unknown, so it avoids a detour that drops large ones.
            let whole = path.hops.iter().all(|hop| hop.fits.is_none());
            let copies_vector = id != PathId::VECTOR
                && (Some(id) == self.first || self.is_home(id))
                && !rule.is_bound()
                && is_same(&path.steps, &self.paths[&PathId::VECTOR].steps);
            let is_in_use =
                id == PathId::VECTOR || whole && node.now - path.used < self.kept_unused(node, path);
            id == home || is_in_use && !copies_vector && self.is_allowed(rule, id) && !is_passed_over(id)
        };
        // A quota stops calls as they start. Were the path to lose its rank for their load, it would run empty before the next report.
        let is_mostly_calls = self.is_mostly_calls(flows);
        let hops = |path: &Path| match is_mostly_calls && path.quotas.is_some() {
            true => {
                path.hops.iter().map(|hop| Hop { firm: (hop.firm - path.sent).max(0.0), ..*hop }).collect()
            }
            false => self.hops_with(path, flows, 0.0).collect(),
        };
        self.paths.iter().filter(is_open).map(|(&id, path)| (id, hops(path))).collect()
    }

    /// Ranks the `open` paths for a new flow of this priority and rate. Each comes with whether that flow would overflow it.
    fn cheapest_first(
        &self,
        node: &View<'_>,
        (open, rule): (&[(PathId, Vec<Hop>)], &Rule),
        priority: Priority,
        rate: Rate,
    ) -> Vec<(PathId, bool)> {
        let cost = |(id, hops): &(PathId, Vec<Hop>)| {
            let (steps, mut overflow, mut tolls) = (&self.paths[id].steps, 0.0, 0.0);
            for hop in hops.iter().map(|hop| Hop { firm: hop.firm + rate - hop.yields.to(priority), ..*hop })
            {
                overflow += (hop.fullness() - OVERFLOWING).max(0.0);
                tolls += toll(&hop, rate);
            }
            if self.faults.closes(None, *id, steps) {
                overflow = f64::INFINITY;
            }
            let delay =
                if steps.is_empty() { self.length_under(node, rule, *id) } else { rule.length(steps) };
            ((overflow * 1e3) as u32, delay + Metric(tolls as u32), *id)
        };
        let mut costs = Vec::from_iter(open.iter().map(cost));
        costs.sort_unstable();
        costs.into_iter().map(|(overflow, _, id)| (id, overflow > 0)).collect()
    }

    pub(super) fn choose_newborn(&mut self, node: &mut View<'_>) {
        if self.has_detours() && self.rank_for_births(node) {
            self.publish(node);
        }
    }

    /// Chooses the path for new flows again if a few more could overflow a path before the next probe.
    /// Returns when to call it again.
    pub fn watch_births(&mut self, node: &mut View<'_>) -> Time {
        let flows = node.flows(self.dest);
        let few = (FEW_FLOWS - 1) as Rate * typical_rate(&flows);
        let is_tight = |path| self.hops_with(path, &flows, few).any(|hop| hop.is_overflowing());
        if !self.has_detours() || flows.len() < FEW_FLOWS || !self.paths.values().any(is_tight) {
            return Time::NEVER;
        }
        self.choose_newborn(node);
        node.now + CHOOSE_EVERY
    }
}
