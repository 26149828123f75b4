//! Chooses the two paths of a route's protected flows, from the map. Nothing here sends a message.
//!
//! The first is the fastest with room, whatever it loses. The second is the shortest once each thing that it has in
//! common with the first has been counted as a delay. A choice seldom takes more than five searches.

use std::collections::BTreeSet;

use crate::ingress::faults::Faults;
use crate::ingress::pairs::Shared;
use crate::ingress::plan::{elasticity, worth_taking};
use crate::ingress::probes::{Reports, is_same};
use crate::ingress::steps::{crosses, has_loss_price};
use crate::ingress::view::View;
use crate::link::SHUNNED;
use crate::map::{Graph, Step, Tunnel};
use crate::owner::room::{FILL, REPAIR_FILL};
use crate::wire::Elasticity;
use crate::{Flow, Metric, NodeId, Rate};

/// A copy that comes later than this after its original is of no use to a game or a call.
const LATEST: Metric = Metric(150_000);
/// How much later the copies may come for the sake of not sharing each of these with the originals.
const TUNNEL: Metric = LATEST;
const RELAY: Metric = LATEST;
/// A tunnel that has lost packets together with one of the first path's.
const SUSPECT: Metric = Metric(40_000);
/// A tunnel of a path that has dropped nearly all copies. Any other path that is timely is better.
const DARK: Metric = LATEST;
/// All the tunnels that only some of the protected flows take, as the first path has no room for them.
const OVERFLOW: Metric = Metric(120_000);
const UPLINK: Metric = Metric(30_000);
/// This one counts for each relay in a site that the first path passes, other than those of the two ends.
const SITE: Metric = Metric(40_000);
/// The first path's delay counts so many times as much as the second's, which only lost packets have.
const FIRST_WEIGHT: u64 = 8;
/// How much slower the first path may be made, to leave a relay to the second.
const UNTANGLING: Metric = Metric(1_000);

#[derive(Clone, Debug)]
pub(super) struct Pair {
    pub first: Vec<Step>,
    pub second: Vec<Step>,
}

/// The paths that the flows and their copies have now. A second path that has failed is left out.
#[derive(Clone, Copy)]
pub(super) struct Present<'a> {
    pub first: &'a [Step],
    pub second: Option<&'a [Step]>,
    /// The further steps of those flows that are not on the first.
    pub overflow: &'a [Step],
}

pub(super) struct Chooser<'a> {
    pub node: &'a View<'a>,
    pub graph: &'a Graph,
    pub reports: &'a Reports,
    pub shared: &'a Shared,
    pub faults: &'a Faults,
    pub dest: NodeId,
    /// All the route's protected flows. There are none if only a standby path is wanted.
    pub flows: &'a [Flow],
    pub present: Present<'a>,
}

/// What one path has that another should not share.
struct Fate<'a> {
    chooser: &'a Chooser<'a>,
    path: &'a [Step],
    sites: Vec<&'a str>,
    suspects: BTreeSet<Tunnel>,
    dark: BTreeSet<Tunnel>,
}

impl Fate<'_> {
    /// What another path's step is charged for having in common with this path.
    fn charge(&self, step: &Step) -> Metric {
        let Chooser { graph, dest, present: Present { overflow, .. }, .. } = *self.chooser;
        let uplink = |tunnel| graph.traits(tunnel).uplink;
        let beside = self.path.iter().map(|it| it.tunnel).find(|it| it.owner == step.tunnel.owner);
        let charges = [
            (TUNNEL, beside == Some(step.tunnel)),
            // Sharing with most of the flows must stay so much worse than sharing with a few.
            (OVERFLOW, beside == Some(step.tunnel) && !overflow.is_empty()),
            (RELAY, step.to != dest && self.path.iter().any(|it| it.to == step.to)),
            (SUSPECT, self.suspects.contains(&step.tunnel)),
            (DARK, self.dark.contains(&step.tunnel)),
            (Metric(OVERFLOW.0 / overflow.len().max(1) as u32), crosses(overflow, step.tunnel)),
            (UPLINK, beside.and_then(uplink).is_some_and(|it| Some(it) == uplink(step.tunnel))),
            (
                SITE,
                !self.sites.is_empty()
                    && self.chooser.site(step.to).is_some_and(|it| self.sites.contains(&it)),
            ),
        ];
        Metric(charges.iter().filter(|it| it.1).map(|it| it.0.0).sum())
    }

    fn total(&self, other: &[Step]) -> Metric {
        other.iter().fold(Metric::ZERO, |sum, step| sum + self.charge(step))
    }
}

/// The kind of room that all these flows need.
pub(super) fn joint_elasticity(flows: &[Flow]) -> Elasticity {
    flows.iter().map(elasticity).max().unwrap_or(Elasticity::Steady)
}

impl<'a> Chooser<'a> {
    fn site(&self, node: NodeId) -> Option<&'a str> {
        self.node.vector.record(node)?.site.as_deref().filter(|site| !site.is_empty())
    }

    fn fate(&'a self, path: &'a [Step]) -> Fate<'a> {
        let ends = [self.node.me(), self.dest].map(|end| self.site(end));
        let sites = path.iter().map(|step| self.site(step.to)).filter(|site| !ends.contains(site));
        let suspects = self.shared.suspects.beside(self.node.now, path).collect();
        let dark = self.shared.dark.beside(self.node.now, path).filter(|&it| !crosses(path, it)).collect();
        Fate { chooser: self, path, sites: sites.flatten().collect(), suspects, dark }
    }

    /// Returns a test of whether this kind of traffic, which now takes the `present` path, may take a step.
    fn admits(&self, kind: Elasticity, present: &'a [Step]) -> impl Fn(&Step) -> bool {
        let rate = self.flows.iter().map(|flow| flow.rate).sum::<Rate>().max(1.0);
        let (is_repair, flow) = (kind == Elasticity::Repair, self.flows.first());
        // Copies are no overflow.
        let may_pay = !is_repair || self.graph.metered_on_shortest(self.dest) > 0;
        move |step @ &Step { tunnel, to, cost }| {
            let report = self.reports.get(tunnel);
            let works = report.is_none_or(|hop| {
                hop.to == to && hop.cost - cost < Metric(SHUNNED.0 / 2) && hop.fits.is_none()
            }) && !self.graph.holes.contains_key(&tunnel)
                && flow.is_none_or(|flow| self.faults.barred(flow).all(|it| it != tunnel));
            let fill = if is_repair { REPAIR_FILL } else { FILL };
            // A lossy tunnel reports less room than it has for the copies of its own flows, so its owner must be asked.
            let may_have_more = is_repair
                && crosses(self.present.first, tunnel)
                && self.graph.traits(tunnel).loss_price > Metric::ZERO
                && report.is_some_and(|hop| !hop.full && !hop.is_crowded());
            let has_room = report
                .is_none_or(|hop| !hop.measured || may_have_more || hop.room(kind, fill) >= rate)
                && !self.shared.has_refused(self.node.now, tunnel, kind, rate)
                && !(is_repair && self.graph.traits(tunnel).drops_repair);
            works && (may_pay || !step.is_metered()) && (has_room || crosses(present, tunnel))
        }
    }

    /// The path on which copies can start without a change of the route, if it has room. Taking the first path gives up
    /// the `standby`, so they wait for room on that unless the first has losses to repair.
    pub fn without_change<'p>(&'p self, standby: Option<&'p [Step]>) -> Option<&'p [Step]> {
        let first = self.present.first;
        let standby = standby.filter(|path| path.iter().all(|step| self.graph.cost(step).is_some()));
        let is_lossy = has_loss_price(self.graph, first);
        let mut paths = standby.into_iter().chain((standby.is_none() || is_lossy).then_some(first));
        paths.find(|path| path.iter().all(self.admits(Elasticity::Repair, &[])))
    }

    /// The best second path beside the present first.
    pub fn second(&self) -> Option<Vec<Step>> {
        Some(self.pair_with(self.mapped(self.present.first))?.second)
    }

    /// The path with the map's costs, so that it compares with any other.
    fn mapped(&self, path: &[Step]) -> Vec<Step> {
        path.iter().map(|step| Step { cost: self.graph.cost(step).unwrap_or(step.cost), ..*step }).collect()
    }

    fn delay(&self, path: &[Step]) -> Metric {
        path.iter().fold(Metric::ZERO, |sum, step| sum + self.graph.delay(step))
    }

    /// Lower is better.
    fn score(&self, Pair { first, second }: &Pair) -> u64 {
        FIRST_WEIGHT * u64::from(self.delay(first).0)
            + u64::from((self.graph.rule.length(second) + self.fate(first).total(second)).0)
    }

    /// The best second path beside this first, among those whose detours round it stay timely. What the two share
    /// counts for less by the factor `leniency`.
    fn apart_from(&self, first: &[Step], leniency: u32) -> Option<Vec<Step>> {
        let (fate, latest) = (self.fate(first), self.delay(first) + LATEST);
        let admits = self.admits(Elasticity::Repair, self.present.second.unwrap_or_default());
        let cost = |step: &Step| {
            let is_near = self.graph.least_delay(step.tunnel.owner) + self.graph.delay(step) < latest;
            (is_near && admits(step)).then(|| step.cost + Metric(fate.charge(step).0 / leniency))
        };
        Some(self.mapped(&self.graph.shortest(
            self.dest,
            self.graph.rule.length(first) + fate.total(first),
            cost,
        )?))
    }

    /// The fastest path with room, if each hop costs this `toll` too.
    fn fastest(&self, under: Metric, toll: Metric) -> Option<Vec<Step>> {
        let admits = self.admits(joint_elasticity(self.flows), self.present.first);
        Some(self.mapped(&self.graph.fastest(self.dest, under, |step| admits(step).then_some(toll))?))
    }

    /// The best pair that has this first path. Both paths may be new, since a claim proves each before it is used.
    fn pair_with(&self, first: Vec<Step>) -> Option<Pair> {
        // The way round several relays may be too slow, and a path that shares some of them is better than none.
        let mut seconds = [1, 4].into_iter().map_while(|leniency| self.apart_from(&first, leniency));
        let second = seconds.find(|it| self.delay(it) < self.delay(&first) + LATEST)?;
        (!is_same(&second, &first)).then_some(Pair { first, second })
    }

    /// The pair to use, which is the present one unless another is clearly better. The first path stays unless it
    /// `may_move`. If the change `starts_hold`, it must gain more.
    pub fn choose(&self, may_move: bool, starts_hold: bool) -> Option<Pair> {
        let first = self.mapped(self.present.first);
        let delay = self.delay(&first);
        let noise = delay - worth_taking(delay);
        let better = |best: Option<Pair>, other: Option<Pair>, margin: Metric| match (best, other) {
            (Some(best), Some(other))
                if self.score(&other) + FIRST_WEIGHT * u64::from(margin.0) < self.score(&best) =>
            {
                Some(other)
            }
            (best, other) => best.or(other),
        };
        let slight = Metric(noise.0 / 8);
        let mut best = self.pair_with(first.clone());
        if may_move {
            best = better(
                best,
                self.fastest(delay - slight, Metric::ZERO).and_then(|it| self.pair_with(it)),
                slight,
            );
        }
        // The fastest path may pass both gateways of a site for a small gain, and so leave the copies none.
        if let Some(Pair { first, .. }) =
            best.as_ref().filter(|it| may_move && self.fate(&it.first).total(&it.second) >= RELAY)
        {
            let toll = UNTANGLING.min(Metric(delay.plain().0 / 8));
            let under = self.delay(first) + Metric(toll.0 * first.len() as u32);
            let untangled = self.fastest(under, toll).and_then(|it| self.pair_with(it));
            best = better(best, untangled, noise);
        }
        let present = self.present.second.filter(|second| !is_same(second, &first));
        better(
            present.map(|second| Pair { first, second: self.mapped(second) }),
            best,
            if starts_hold { noise } else { slight },
        )
    }
}
