//! Chooses which neighbours a round looks through, and turns what they saw into the plan's paths.

use super::Node;
use super::plan::{Path, Plan, bulk_worth, delay, newcomers_share};
use super::round::Attempt;
use super::survey::Surveyor;
use super::traffic::Traffic;
use crate::routes::{Routes, margin};
use crate::wire::{Basis, Demand, Hop, Invitation, Look, Scope, Sight};
use crate::{LinkId, Metric, NextHops, NodeId};

/// Neighbours tried at first, and when those are not enough.
const NARROW: usize = 3;
const WIDE: usize = 6;

#[derive(Clone)]
pub(super) struct Scout {
    scope: Scope,
    /// The links that have yet to answer, each with its gain if it has one.
    awaited: Vec<(LinkId, Option<Metric>)>,
}

impl Scout {
    /// Looks through the links that carry the `active` buckets and through the best others. Says whether there are others.
    pub fn along_routes(
        routes: &Routes,
        dest: NodeId,
        active: u64,
        attempt: &Attempt,
    ) -> Option<(Self, bool)> {
        let in_use = routes.table.next_hops(dest)?.shares().filter(|share| share.1 & active != 0);
        let in_use: Vec<_> = in_use.filter_map(|(link, _)| routes.candidate(dest, link)).collect();
        let worst = in_use.iter().max()?.metric;
        let mut candidates: Vec<_> = routes.candidates(dest).filter(|it| attempt.may_try(it)).collect();
        candidates.sort_unstable();
        let mut awaited = Vec::new();
        for candidate in candidates.into_iter().take(if attempt.wide { WIDE } else { NARROW }) {
            let better = candidate.metric + margin(candidate.metric) < worst;
            if better || attempt.wide {
                awaited.push((candidate.link, better.then(|| worst - candidate.metric)));
            }
        }
        let others = !awaited.is_empty();
        let hiding = routes
            .candidates(dest)
            .filter(|it| attempt.invitation.is_some() && routes.may_hide_shortcut(dest, it));
        for candidate in in_use.into_iter().chain(hiding.take(NARROW)) {
            if awaited.iter().all(|entry| entry.0 != candidate.link) {
                awaited.push((candidate.link, None));
            }
        }
        Some((Self { scope: Scope::InUse, awaited }, others))
    }

    /// Asks for ways with room, through neighbours that could lead to a path worth having.
    pub fn for_room(
        routes: &Routes,
        plan: &Plan,
        hops: &NextHops,
        demand: Demand,
        attempt: &Attempt,
    ) -> Self {
        let in_use = hops.shares().filter_map(|(link, _)| routes.candidate(plan.dest, link));
        let worst = in_use.map(|it| it.metric).fold(plan.longest_useful(), Metric::max);
        let candidates = routes.varied_candidates(plan.dest).into_iter().filter(|it| {
            (it.metric < worst || routes.may_hide_shortcut(plan.dest, it)) && attempt.may_try(it)
        });
        let awaited = candidates
            .take(if demand.deep { 2 * WIDE } else { WIDE })
            .map(|it| (it.link, Some(worst - it.metric)))
            .collect();
        Self { scope: Scope::Room(demand), awaited }
    }

    pub fn is_done(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn is_for_room(&self) -> bool {
        self.scope != Scope::InUse
    }

    /// Adds what has been seen so far to the plan. `hops` are the route's own.
    pub fn gather(
        &mut self,
        node: &mut Node<'_>,
        surveyor: &mut Surveyor,
        plan: &mut Plan,
        hops: &NextHops,
        invitation: Option<Invitation>,
    ) {
        let (look, steered) = (Look { dest: plan.dest, scope: self.scope }, self.is_for_room());
        self.awaited.retain(|&(link, gain)| {
            let Some(sights) = surveyor.look(node, look, link) else { return true };
            let (here, active) = (hops.on(link), plan.traffic.active());
            for Sight { buckets, hops, .. } in sights {
                let mut path = Path {
                    buckets: buckets & active,
                    hops,
                    current: false,
                    gain,
                    exhausted: false,
                    steered,
                    worth: None,
                };
                if !steered {
                    let parts = current_parts(&path, path.buckets & here, &plan.traffic, invitation);
                    plan.paths.extend(parts);
                }
                let known = plan.paths.iter().filter(|known| steered && known.is_along(&path.hops));
                path.buckets = known.fold(path.buckets & !here, |left, known| left & !known.buckets);
                if path.buckets != 0 && delay(&path.hops).is_finite() {
                    plan.paths.push(path);
                }
            }
            false
        });
    }
}

/// A path that `buckets` use now, each part cut at the tunnel that could release it.
fn current_parts(
    path: &Path,
    mut buckets: u64,
    traffic: &Traffic,
    invitation: Option<Invitation>,
) -> Vec<Path> {
    let overloaded = up_to(&path.hops, |hop| hop.excess > 0.0);
    // Bulk is always ready to leave a tunnel that it fills, since a change for any other reason would spend the hold.
    let shared = path.hops.iter().filter(|hop| hop.basis == Basis::Shared);
    let cramped = shared.min_by(|a, b| newcomers_share(a).total_cmp(&newcomers_share(b))).map(|hop| {
        let bulk = traffic.at_least(traffic.without_mice(buckets), newcomers_share(hop));
        (bulk, hop.to, bulk_worth(hop.delay.plain()))
    });
    let invited = invitation.and_then(|it| it.leave.map(|(far_end, worth)| (it.buckets, far_end, worth)));
    let mut parts = Vec::new();
    for (named, far_end, worth) in invited.into_iter().chain(cramped).filter(|_| overloaded.is_none()) {
        if let Some(hops) = up_to(&path.hops, |hop| hop.to == far_end) {
            parts.push(Path { buckets: buckets & named, hops, current: true, worth: Some(worth), ..*path });
            buckets &= !named;
        }
    }
    parts.push(Path {
        buckets,
        hops: overloaded.unwrap_or_else(|| path.hops.clone()),
        current: true,
        ..*path
    });
    parts.retain(|part| part.buckets != 0);
    parts
}

/// The hops as far as the last that `releases`, which takes on the delay beyond it.
fn up_to(hops: &[Hop], releases: impl Fn(&Hop) -> bool) -> Option<Vec<Hop>> {
    let last = hops.iter().rposition(releases)?;
    Some(hops[..last].iter().copied().chain([Hop { delay: delay(&hops[last..]), ..hops[last] }]).collect())
}
