//! Passes probes along their paths, grants the room that they claim, and tells their ingresses when a tunnel fails.
//!
//! Each probe that comes in makes one go out, and none goes further than [`MAX_HOPS`] and back. So probes
//! cannot multiply or circle.

use std::collections::{BTreeMap, BTreeSet};

use super::account::Account;
use super::queues::{queues, repair_rate};
use super::room::{BRIM, FILL, REPAIR_FILL};
use super::view::View;
use super::{Newcomer, Owner, Watchers};
use crate::link::NEARLY_FAILED;
use crate::vector::Lane;
use crate::wire::{
    Age, Body, Branch, Claim, Detail, Elasticity, Hop, MAX_HOPS, Probe, Purpose, ROUNDING, ShiftKind,
};
use crate::{LinkId, Metric, NodeId, Rate, Span, Time};

/// The longest that a claim waits for its link's capacity to be measured. The ingress moves its flows 1.8 s
/// after its first grant, so a claim that waits this long can still join that change.
const MEASURED_WITHIN: Span = Span::millis(1200);

/// The memory that waiting claims may take in all: enough for some 4,000 of a few hops, or 300 of the longest.
const MOST_WAITING_BYTES: usize = 2 << 20;
/// How long after its last probe an ingress is still told of the link's failure. The ingress itself drops a
/// detour after 7 s without an answer.
const WATCHED_FOR: Span = Span::secs(8);
/// Bounds the memory that other nodes' probes can fill, for each link.
const MOST_WATCHERS: usize = 2048;
/// Bounds the notices that one fault causes. Lighter senders are told if the link drops their data too.
const MOST_TOLD_OF_DROPS: usize = 64;

/// Whether a link's cost has become far worse: over twice the `old` one, plus 2 ms. The price of a metered link counts once.
pub(crate) fn has_jumped(old: Metric, new: Metric) -> bool {
    new > old + old - (old.priced() - old.plain()) + Metric(2_000)
}

impl Owner {
    /// Handles a probe on its way out, which has arrived at this node or starts here.
    pub fn pass(&mut self, node: &mut View<'_>, mut probe: Probe) {
        let relaying = !probe.hops.is_empty();
        let by_vector = probe.ahead.is_empty();
        let link = probe.ahead.pop().or_else(|| node.vector.table.next_hop(probe.dest));
        let table = &node.vector.table;
        let Some(link) = link.filter(|link| {
            (table.transit || !relaying)
                && (by_vector || !table.unheard.contains(link))
                && probe.back.last() != Some(link)
        }) else {
            let link = link.unwrap_or(LinkId(u16::MAX));
            probe.hops.push(Hop { window: node.window(link), ..Hop::dead(node.me(), link) });
            return node.send_home(probe);
        };
        let only_confirms = !by_vector && matches!(probe.purpose, Purpose::Survey | Purpose::Refresh);
        if (only_confirms || matches!(probe.purpose, Purpose::Refresh | Purpose::Trace))
            && node.is_crowded(Lane::of_probe(probe.purpose), link, probe.back.last().copied())
        {
            node.vector.counters.overflows += 1;
            if only_confirms {
                node.notify(probe.ingress, Body::TurnedBack { ticket: probe.ticket, back: probe.back });
            }
            return;
        }
        let wanted = match probe.purpose {
            Purpose::Query(rate) | Purpose::Reserve(Claim { rate, .. }) => rate,
            _ => 0.0,
        };
        expect(node, link, &probe, wanted);
        let mut hop = self.describe_to(node, link, &probe);
        if by_vector {
            hop.window = hop.window.max(node.vector.spill_window(node.now, probe.dest));
        }
        match probe.purpose {
            Purpose::Query(rate) => self.measure(node, link, rate, Newcomer::Originals),
            Purpose::Survey | Purpose::Refresh => {
                if !by_vector {
                    self.watch(node, &hop, &probe);
                }
                if probe.purpose == Purpose::Refresh {
                    hop = brief(hop);
                }
            }
            Purpose::Trace => {
                let view = node.links.get(link.index()).and_then(|it| Some(it.as_ref()?.view(node.now)));
                hop.detail = view.map(|view| Detail {
                    distance: view.directions.map_or(view.distance, |it| it.out).min(hop.cost),
                    back: view.directions.map(|it| it.back),
                    queue: view.queue,
                    relay_delay: view.neighbour_delay,
                });
            }
            Purpose::Reserve(claim) => {
                self.watch(node, &hop, &probe);
                if is_fresh(&claim, &probe) || is_at_branches(&probe) {
                    return self.claim(node, node.now + MEASURED_WITHIN, link, probe);
                }
            }
        }
        send_on(node, probe, hop);
    }

    /// Handles a probe on its way home. This node's grant shrinks to what the whole path has granted, which is
    /// nothing if the path ended short of the destination.
    pub fn pass_back(&mut self, node: &mut View<'_>, mut probe: Probe) {
        let at = probe.back.len();
        if let (Purpose::Reserve(_), Some(&Hop { link, .. })) = (probe.purpose, probe.hops.get(at)) {
            self.amend_grant(node, link, &probe, probe.granted());
            probe.hops[at] = as_told(node, probe.purpose, self.describe(node, link));
        } else if let Some(&hop) = probe.hops.get(at).filter(|hop| hop.is_unreported()) {
            let report = brief(self.describe_to(node, hop.link, &probe));
            probe.hops[at] = Hop { window: report.window.max(hop.window), ..report };
        }
        node.send_home(probe);
    }

    /// Asks for the link's capacity to be measured, unless it is known to have room for `rate` more.
    fn measure(&self, node: &mut View<'_>, link: LinkId, rate: Rate, kind: Newcomer) {
        let (_, hop) = self.tightest_for(node, link, kind);
        let fill = if kind == Newcomer::Originals { FILL } else { REPAIR_FILL };
        if let Some(link) = node.links.get_mut(link.index()).and_then(Option::as_mut)
            && hop.room(Elasticity::Elastic, fill) < rate
        {
            link.measure(node.now, (hop.firm + hop.bulk + rate) / fill);
        }
    }

    /// Lowers the probe's claim to the link's room, and reserves that much. If a measurement may soon show
    /// more room, the claim waits for it, until `latest` at most.
    fn claim(&mut self, node: &mut View<'_>, latest: Time, link: LinkId, mut probe: Probe) {
        let Purpose::Reserve(claim) = probe.purpose else { return };
        if is_at_branches(&probe) {
            return self.claim_branches(node, latest, claim, probe);
        }
        // A claim that is renewed takes the place of the earlier one.
        self.amend_grant(node, link, &probe, 0.0);
        let dests = Vec::from_iter(asked_branches(&probe, claim).map(|it| it.0).chain([probe.dest]));
        let Some((claim, hop)) = self.grant(node, (latest, link), (&probe, &dests), claim) else {
            return self.wait(latest, link, probe);
        };
        probe.purpose = Purpose::Reserve(claim);
        if claim.rate > 0.0 {
            return send_on(node, probe, hop);
        }
        probe.hops.push(hop);
        node.send_home(probe);
    }

    /// The same at the last relay, for a claim of several routes. They share out what the tunnels so far have granted.
    fn claim_branches(&mut self, node: &mut View<'_>, latest: Time, claim: Claim, mut probe: Probe) {
        let asked = Vec::from_iter(asked_branches(&probe, claim));
        let withdraw = |this: &mut Self, node: &View<'_>| {
            asked.iter().for_each(|&(_, link, _)| this.amend_grant(node, link, &probe, 0.0));
        };
        withdraw(self, node);
        // Each rate was rounded up by itself, so they may add up to more than the claim that has their sum.
        let (mut left, mut answers) = (claim.rate / ROUNDING, Vec::new());
        for &(dest, link, whole) in &asked {
            let (own, dead) = (Claim { rate: whole.rate.min(left), ..whole }, Hop::dead(node.me(), link));
            let answer = if own.rate < whole.least.min(whole.rate) {
                Some((0.0, dead.unreported()))
            } else if node.vector.table.unheard.contains(&link) || probe.back.last() == Some(&link) {
                Some((0.0, dead))
            } else if is_fresh(&claim, &probe) {
                expect(node, link, &probe, own.rate);
                self.grant(node, (latest, link), (&probe, &[dest]), own).map(|(own, hop)| (own.rate, hop))
            } else {
                Some((own.rate, brief(self.describe(node, link))))
            };
            left -= answer.map_or(own.rate, |it| it.0);
            answers.push(answer);
        }
        let Some(answers) = answers.into_iter().collect::<Option<Vec<_>>>() else {
            withdraw(self, node);
            return self.wait(latest, asked[0].1, probe);
        };
        answers.iter().for_each(|(_, hop)| self.watch(node, hop, &probe));
        // The path counts as whole, and its shared tunnels keep only what the branches have taken.
        probe.purpose = Purpose::Reserve(Claim { rate: answers.iter().map(|it| it.0).sum(), ..claim });
        probe.hops.push(Hop { cost: Metric::ZERO, ..Hop::dead(probe.dest, LinkId(0)) });
        probe.branches = answers.into_iter().map(|(rate, hop)| Branch::Answered { rate, hop }).collect();
        node.send_home(probe);
    }

    fn amend_grant(&mut self, node: &View<'_>, link: LinkId, probe: &Probe, rate: Rate) {
        for (queue, ..) in queues(node, link) {
            self.accounts.entry(queue).and_modify(|it| it.amend_grant((probe.ingress, probe.ticket), rate));
        }
    }

    /// Reserves what the link can give to a claim of the probe's routes to `dests`. Returns the claim as it is granted, with
    /// the link's report, or `None` if it should wait.
    fn grant(
        &mut self,
        node: &mut View<'_>,
        (latest, link): (Time, LinkId),
        (probe, dests): (&Probe, &[NodeId]),
        mut claim: Claim,
    ) -> Option<(Claim, Hop)> {
        if claim.pressing
            && granted(&self.tightest(node, link).1, &claim) < claim.rate
            && let Some(Some(it)) = node.links.get_mut(link.index())
            && it.capacity.forget_hearsay(node.now)
        {
            // No mere hearsay keeps out traffic that is being lost. The link's account learns of that at the next tick.
            return None;
        }
        let kind = match claim.elasticity {
            Elasticity::Repair => Newcomer::Copies,
            _ => Newcomer::Originals,
        };
        self.measure(node, link, claim.rate, kind);
        let (now, queues) = (node.now, queues(node, link));
        let (_, hop) = self.tightest_for(node, link, kind);
        let in_doubt = !hop.measured || queues.iter().any(|(_, usage, _)| usage.left.is_some());
        let mut grant = granted(&hop, &claim);
        // If every ingress could bet on an unmeasured tunnel, they would all move there as a herd.
        let is_bet_on = !hop.measured
            && hop.room(claim.elasticity, BRIM) < 0.0
            && queues.iter().any(|(queue, ..)| {
                self.accounts.get(queue).is_some_and(|it| it.has_granted_to_others(probe.ingress))
            });
        if in_doubt && claim.hasty && !is_bet_on && hop.cost.is_finite() {
            let measured =
                queues.iter().filter(|(_, usage, _)| usage.measured).map(|(_, usage, _)| usage.capacity);
            let capacity = measured.fold(Rate::INFINITY, Rate::min);
            grant = granted(&Hop { capacity, measured: true, ..hop }, &claim).max(grant);
        } else if in_doubt && grant < claim.rate {
            let may_wait = now < latest && self.waiting_bytes < MOST_WAITING_BYTES;
            if may_wait && queues.iter().any(|(_, usage, _)| usage.measuring) {
                return None;
            }
        }
        // Flows that have just followed the vector off this link must not come back to it by a detour, which
        // would be a flap. An ingress that sends nothing by this node's route has no such flows, and flows that
        // have begun since are none. Repair packets have left no link.
        let ago_on_arrival = |dest| latest - node.vector.changed(dest) - MEASURED_WITHIN;
        let would_return = dests.iter().copied().find(|&dest| {
            claim.elasticity != Elasticity::Repair
                && node.vector.has_left(now, dest, link, claim.gain == 0.0)
                && claim.oldest.is_none_or(|age| age.span() > ago_on_arrival(dest))
                && follows_vector(node, probe.ingress, dest)
        });
        claim.left = would_return.and_then(|dest| Age::new(ago_on_arrival(dest)));
        claim.rate = if would_return.is_some() { 0.0 } else { grant };
        for &(queue, usage, _) in &queues {
            let account = self.accounts.entry(queue).or_insert_with(|| Account::new(now, usage));
            account.repair = repair_rate(node, queue);
            if !account.can_agree() {
                node.vector.counters.overflows += 1;
                claim.rate = 0.0;
            }
        }
        if claim.rate == 0.0 {
            // Traffic that is being lost has had all that the tunnel is known to carry. So that bound is reported as
            // measured, and the ingress stops planning to use the tunnel.
            let measured = claim.pressing || as_told(node, probe.purpose, hop).measured;
            return Some((claim, Hop { measured, ..hop }));
        }
        for (queue, ..) in queues {
            let key = (probe.ingress, probe.ticket);
            self.accounts
                .entry(queue)
                .and_modify(|account| account.grant(now, key, claim.elasticity, claim.rate));
        }
        Some((claim, as_told(node, probe.purpose, self.describe(node, link))))
    }

    fn wait(&mut self, latest: Time, link: LinkId, probe: Probe) {
        self.waiting_bytes +=
            size_of::<Probe>() + probe.hops.capacity() * size_of::<Hop>() + size_of_val(&probe.branches[..]);
        self.waiting.push((latest, link, probe));
    }

    pub(super) fn resume_claims(&mut self, node: &mut View<'_>) {
        self.waiting_bytes = 0;
        for (latest, link, probe) in std::mem::take(&mut self.waiting) {
            self.claim(node, latest, link, probe);
        }
    }

    fn watch(&mut self, node: &mut View<'_>, hop: &Hop, probe: &Probe) {
        if hop.cost.is_finite() {
            let new = || Watchers { cost: node.vector.cost(hop.link), until: BTreeMap::new() };
            let watchers = &mut self.watchers.entry(hop.link).or_insert_with(new).until;
            if watchers.len() < MOST_WATCHERS {
                watchers.insert((probe.ingress, probe.back[..].into()), node.now + WATCHED_FOR);
            } else {
                node.vector.counters.overflows += 1;
            }
        }
    }

    /// Finds the links that have gone down, become far worse or shown a policer, and tells the ingresses whose
    /// detours cross them.
    pub fn report_failures(&mut self, node: &mut View<'_>) {
        std::mem::take(&mut self.droppers).into_iter().for_each(|link| tell_of_drops(node, link));
        let has_failed = |(&link, watchers): (&LinkId, &mut Watchers)| {
            let cost = node.vector.cost(link);
            let has_failed = has_jumped(watchers.cost, cost);
            watchers.cost = if has_failed { cost } else { watchers.cost.min(cost) };
            has_failed.then_some(link)
        };
        for link in self.watchers.iter_mut().filter_map(has_failed).collect::<Vec<_>>() {
            let hop = self.describe(node, link);
            for (ingress, back) in self.watchers[&link].until.keys() {
                node.notify(*ingress, Body::Report { hop, back: back.to_vec() });
            }
            // Detours may stay on a link that is merely slower, and are told if that turns out to last.
            if hop.cost > NEARLY_FAILED {
                self.watchers.remove(&link);
            }
        }
        for (link, since) in std::mem::take(&mut self.policers) {
            let watchers = self.watchers.get(&link).into_iter().flat_map(|it| it.until.keys());
            for ingress in watchers.map(|it| it.0).collect::<BTreeSet<_>>() {
                node.notify(ingress, Body::Shifted { link, age: node.now - since, kind: ShiftKind::Policed });
            }
        }
    }

    pub fn forget_watchers(&mut self, now: Time) {
        self.watchers.retain(|_, watchers| {
            watchers.until.retain(|_, until| now < *until);
            !watchers.until.is_empty()
        });
    }
}

/// Tells the link how large the packets are that want this much room.
fn expect(node: &mut View<'_>, link: LinkId, probe: &Probe, rate: Rate) {
    if let (Some(Some(link)), Some(size)) = (node.links.get_mut(link.index()), probe.packet_size) {
        link.capacity.expect(node.now, rate, size.get().into());
    }
}

/// Whether the claim wants room on the tunnel that its probe has reached.
fn is_fresh(claim: &Claim, probe: &Probe) -> bool {
    claim.fresh >> probe.hops.len() & 1 == 1
}

/// The destination, the last link and the claim of each route that the probe's `claim` is for, if it is for several.
fn asked_branches(probe: &Probe, claim: Claim) -> impl Iterator<Item = (NodeId, LinkId, Claim)> {
    probe.branches.iter().filter_map(move |branch| match *branch {
        Branch::Asked { dest, link, rate, least } => Some((dest, link, Claim { rate, least, ..claim })),
        Branch::Answered { .. } => None,
    })
}

/// Whether the probe has reached the relay at which its routes part.
fn is_at_branches(probe: &Probe) -> bool {
    probe.ahead.is_empty() && !probe.branches.is_empty()
}

/// Tells the link's heaviest senders that it drops their data. Only they can test it with packets like those.
fn tell_of_drops(node: &mut View<'_>, link: LinkId) {
    let Some(to) = node.vector.table.port(link).map(|port| port.neighbour) else { return };
    let mut senders = Vec::from_iter(node.senders(link).iter().copied().filter(|it| !it.repair));
    senders.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    let routes = senders.iter().take(MOST_TOLD_OF_DROPS).map(|it| (it.ingress, it.dest));
    for (ingress, dest) in BTreeSet::from_iter(routes) {
        node.notify(ingress, Body::Dropped { dest, link, to });
    }
}

/// Whether traffic from `ingress` to `dest` leaves by this node's next hop.
fn follows_vector(node: &View<'_>, ingress: NodeId, dest: NodeId) -> bool {
    let next_hop = node.vector.table.next_hop(dest);
    next_hop.is_some_and(|link| carries(node, link, ingress, dest))
}

/// Whether traffic from `ingress` to `dest` takes the link, other than copies.
fn carries(node: &View<'_>, link: LinkId, ingress: NodeId, dest: NodeId) -> bool {
    node.senders(link).iter().any(|it| (it.ingress, it.dest) == (ingress, dest) && !it.repair)
}

/// To a probe that looks for room, a capacity that is only hearsay is given as a lower bound. Traffic that is being lost
/// then still tries the link.
fn as_told(node: &View<'_>, purpose: Purpose, hop: Hop) -> Hop {
    let link = node.links.get(hop.link.index()).and_then(Option::as_ref);
    let may_be_more = matches!(purpose, Purpose::Query(_) | Purpose::Reserve(_))
        && !hop.full
        && link.is_some_and(|it| it.capacity.is_hearsay());
    Hop { measured: hop.measured && !may_be_more, ..hop }
}

/// Shortens a report for a refresh probe. A tunnel under half full leaves out its load, and says only that it works.
fn brief(hop: Hop) -> Hop {
    if hop.firm + hop.bulk < hop.capacity / 2.0 {
        Hop { cost: hop.cost, fits: hop.fits, window: hop.window, ..Hop::dead(hop.to, hop.link) }
    } else {
        hop
    }
}

/// The rate that the tunnel can grant to the claim. Zero is a refusal.
pub(crate) fn granted(hop: &Hop, claim: &Claim) -> Rate {
    let most = match claim.elasticity {
        Elasticity::Bulk if hop.worth(hop.bulk_flows.saturating_add(1)) >= claim.least => return claim.rate,
        Elasticity::Bulk => return 0.0,
        Elasticity::Repair => hop.room(Elasticity::Repair, REPAIR_FILL),
        elasticity => hop.room(elasticity, hop.ceiling(claim.pressing, claim.gain, claim.least)),
    };
    if most >= claim.least.min(claim.rate) && hop.cost.is_finite() { most.min(claim.rate) } else { 0.0 }
}

/// Adds this node's report to the probe and sends it on. The destination has nothing to add, so the probe
/// turns back at the node before it.
fn send_on(node: &mut View<'_>, mut probe: Probe, hop: Hop) {
    let hop = as_told(node, probe.purpose, hop);
    if hop.to == probe.dest || !hop.cost.is_finite() || probe.hops.len() + 1 >= MAX_HOPS {
        probe.hops.push(hop);
        node.send_home(probe);
    } else {
        // Refreshes are most of the control traffic that detours cause. Their reports are filled in on the
        // way home, so that they travel only once.
        probe.hops.push(if probe.purpose == Purpose::Refresh { hop.unreported() } else { hop });
        node.send_probe(hop.link, probe);
    }
}
