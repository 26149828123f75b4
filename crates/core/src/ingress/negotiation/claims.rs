//! The room that a negotiation asks for, round after round, and the moves that it has secured.
//!
//! After a refusal the planner tries the next best path. All the flows that have a grant move at one instant,
//! before the first grant lapses. A search that needs longer renews its grants by claiming the same room again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::survey::Survey;
use crate::ingress::bursts::holds_bursts;
use crate::ingress::plan::Move;
use crate::ingress::probes::{Probes, is_same, steps};
use crate::ingress::refusals::{ALIKE, Asked, Refusals};
use crate::ingress::route::MOST_DETOURS;
use crate::ingress::steps::{crosses, links};
use crate::ingress::view::View;
use crate::map::{Step, Tunnel, length};
use crate::owner::{self, GRANT_LASTS, has_jumped};
use crate::wire::{Age, Claim, Elasticity, Hop, Probe, Purpose, ROUNDING};
use crate::{Flow, FlowId, Metric, Rate, Span, Time};

/// How long a negotiation keeps sending claims while none is granted.
const SEARCH_FOR: Span = Span::secs(5);
/// How long a negotiation may keep renewing its grants while it looks for more room. Its traffic is being
/// lost meanwhile, but whatever it leaves behind would be lost for a whole hold.
const GATHER_FOR: Span = Span::secs(10);
/// A tunnel that costs more than this may be recovering from a failure, as a loss of 5% costs as much.
const RECOVERING: Metric = Metric(200_000);
/// How long such a tunnel is waited for.
const RECOVERS_WITHIN: Span = Span::secs(5);
/// A search that has found little room in less than this time has had no time to hear of any more.
const LOOKS_AGAIN_WITHIN: Span = Span::secs(1);
/// The flows move at most this long after the first grant is heard. The other 0.7 s of the grant's life are
/// for the grant to travel home and the traffic to reach the tunnel.
pub(in crate::ingress) const MOVE_WITHIN: Span = Span(GRANT_LASTS.0 - 700_000);

#[derive(Clone, Debug, Default)]
pub(super) struct Claims {
    /// When the first claims were sent.
    pub began: Time,
    /// When the grants were last renewed.
    renewed: Time,
    first_grant: Option<Time>,
    /// By ticket, the moves that each claim of this round is for.
    awaited: BTreeMap<u16, Vec<Move>>,
    /// The moves that have been granted room, each with the reports that its claim brought back.
    pub secured: Vec<(Move, Vec<Hop>)>,
    /// By ticket, the claims that may hold room which no flow will use.
    void: BTreeMap<u16, Vec<Move>>,
    /// The ticket of the claim that secured each flow.
    tickets: BTreeMap<FlowId, u16>,
    /// The claims for relief are [hasty](Claim::hasty).
    pub hasty: bool,
    /// No claim is out, but more room may appear before the grants must be renewed.
    lingering: bool,
    pub refusals: Refusals,
}

impl Claims {
    pub fn begin(now: Time) -> Self {
        Self { began: now, ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty() || self.lingering
    }

    /// Waits until the grants must be renewed, if one is for most of the room on a tunnel that may be recovering.
    /// Such a tunnel grants little, and some seconds later all that it has. A relief that `is_slight` also waits
    /// once, as the measurements that its claims have started may show more room. Returns whether it waits.
    pub fn linger(&mut self, now: Time, is_slight: bool) -> bool {
        let mut hops = self.secured.iter().flat_map(|(_, hops)| hops);
        let may_recover = hops.any(|hop| hop.cost.plain() > RECOVERING && hop.fullness() > 0.5);
        self.lingering = may_recover && now - self.began < RECOVERS_WITHIN
            || is_slight && !self.secured.is_empty() && now - self.began < LOOKS_AGAIN_WITHIN;
        self.lingering
    }

    /// The longest settling window on the paths of the secured moves, as their claims found it.
    pub fn window(&self) -> Span {
        self.secured.iter().flat_map(|(_, hops)| hops).map(|hop| hop.window).max().unwrap_or_default()
    }

    pub fn move_by(&self) -> Time {
        self.first_grant.map_or(Time::NEVER, |at| at + MOVE_WITHIN)
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.first_grant.map_or(self.began.max(self.renewed) + SEARCH_FOR, |_| self.move_by())
    }

    /// Claims the room for all secured moves again. That keeps the grants from lapsing, and shrinks each to
    /// the flows that use it. Returns false if nothing is secured, or the search has gone on for too long.
    pub fn renew(&mut self, node: &mut View<'_>, probes: &mut Probes, survey: &Survey) -> bool {
        if self.secured.is_empty() || node.now - self.began > GATHER_FOR {
            return false;
        }
        if std::mem::take(&mut self.lingering) {
            self.refusals = Refusals::default();
        }
        let mut renewed = BTreeMap::<_, Vec<_>>::new();
        for (it, _) in self.secured.drain(..) {
            renewed.entry(self.tickets[&it.flow.id]).or_default().push(it);
        }
        for (ticket, batch) in renewed {
            probes.send_as(
                ticket,
                node,
                (batch[0].flow.dest, None),
                links(&batch[0].to),
                Purpose::Reserve(reserve(node.now, &batch, survey, self.hasty)),
            );
            self.awaited.insert(ticket, batch);
        }
        (self.first_grant, self.renewed) = (None, node.now);
        true
    }

    /// Returns the running `flows` that have no secured move yet, and drops the moves of flows that have ended.
    pub fn unplaced(&mut self, flows: &[Flow]) -> Vec<Flow> {
        let running: BTreeSet<_> = flows.iter().map(|flow| flow.id).collect();
        self.secured.retain(|(it, _)| running.contains(&it.flow.id));
        let placed: BTreeSet<_> = self.secured.iter().map(|(it, _)| it.flow.id).collect();
        flows.iter().copied().filter(|flow| !placed.contains(&flow.id)).collect()
    }

    /// What the secured moves take off a tunnel. A shortcut that has claimed room for bursts takes off far less than that.
    pub fn relief(&self, survey: &Survey, tunnel: Tunnel) -> Rate {
        let relieves = |it: &&Move| crosses(&survey.paths[&it.flow.path], tunnel) && !crosses(&it.to, tunnel);
        let is_steady = |it: &&Move| it.flow.bursts.is_none() || !it.relieves.is_empty();
        self.secured.iter().map(|(it, _)| it).filter(relieves).filter(is_steady).map(|it| it.flow.rate).sum()
    }

    /// Sends a round of claims for the moves, leaving out those that would give the route too many detours.
    /// Returns false if it sent none.
    pub fn send(
        &mut self,
        node: &mut View<'_>,
        probes: &mut Probes,
        survey: &Survey,
        moves: Vec<Move>,
    ) -> bool {
        let mut ways: Vec<Arc<[Step]>> = survey.paths.values().map(|path| path[..].into()).collect();
        let mut admit = |it: &Move| {
            let known = ways.iter().any(|way| is_same(way, &it.to));
            ways.extend((!known).then(|| Arc::clone(&it.to)));
            ways.truncate(MOST_DETOURS + 1);
            ways.iter().any(|way| is_same(way, &it.to))
        };
        self.secured.iter().for_each(|(it, _)| _ = admit(it));
        let (moves, surplus): (Vec<_>, Vec<_>) = moves.into_iter().partition(admit);
        node.vector.counters.overflows += surplus.len() as u64;
        let send = |batch: &[Move]| {
            let Move { flow, to, .. } = &batch[0];
            (
                probes.claim(node, flow.dest, links(to), reserve(node.now, batch, survey, self.hasty)),
                batch.to_vec(),
            )
        };
        self.awaited = batches(&moves).map(send).collect();
        self.is_waiting()
    }

    /// Stops waiting for the claims that cross a tunnel which has gone down or become far worse. Returns whether there were any.
    /// The moves that have a grant there are given up too, since the tunnel's owner reports only once.
    pub fn hear_failure(&mut self, tunnel: Tunnel) -> bool {
        self.secured.retain(|(it, _)| !crosses(&it.to, tunnel));
        let before = self.awaited.len();
        self.void.extend(self.awaited.extract_if(.., |_, moves| crosses(&moves[0].to, tunnel)));
        self.awaited.len() < before
    }

    /// Shrinks the void claims to next to nothing. Until they lapsed, they would keep out this route's own next claims.
    pub fn give_back(&mut self, node: &mut View<'_>, probes: &mut Probes, survey: &Survey) {
        for (ticket, moves) in std::mem::take(&mut self.void) {
            let Move { flow, to, .. } = &moves[0];
            let claim = claim_for(&moves, asked(&moves[0], survey));
            if claim.elasticity != Elasticity::Bulk {
                let least = Purpose::Reserve(Claim { rate: 1.0, least: 1.0, ..claim });
                probes.send_as(ticket, node, (flow.dest, None), links(to), least);
            }
        }
    }

    pub fn hear(&mut self, now: Time, probe: &Probe) {
        let Some(moves) = self.awaited.remove(&probe.ticket) else { return };
        let (Move { to, elasticity, pressing, swells, .. }, seen) =
            (moves[0].clone(), steps(probe.ingress, &probe.hops));
        // The plan came from the map, which may be out of date: a node on the path may already be draining,
        // for example. So a grant counts only if the probe saw the planned tunnels at about the planned costs.
        let differs =
            |(a, b): &(&Step, &Step)| (a.tunnel, a.to) != (b.tunnel, b.to) || has_jumped(a.cost, b.cost);
        let unplanned = to.iter().zip(&seen).find(differs).map(|(planned, _)| planned.tunnel);
        let mut granted = if unplanned.is_none() && is_same(&to, &seen) { probe.granted() } else { 0.0 };
        let (before, claim) = (self.secured.len(), claim_for(&moves, 0));
        let left = match probe.purpose {
            Purpose::Reserve(Claim { left: Some(ago), .. }) if !moves[0].relieves.is_empty() => {
                Some((now - ago.span()).max(first_began(&moves)))
            }
            _ => None,
        };
        if granted < probe.granted() {
            self.void.insert(probe.ticket, moves.clone());
        }
        // A part of a grant may be enough for a flow's share of the claim, but not for its bursts.
        let fresh = if let Purpose::Reserve(claim) = probe.purpose { claim.fresh } else { 0 };
        let passes = |it: &Move| {
            let mut new =
                probe.hops.iter().enumerate().filter(|(at, _)| fresh.unbounded_shr(*at as u32) & 1 == 1);
            !it.relieves.is_empty() || new.all(|(_, hop)| holds_bursts(hop, &it.flow))
        };
        for it in moves.into_iter().filter(passes) {
            if granted > 0.0 && (elasticity == Elasticity::Bulk || granted >= ROUNDING * it.least) {
                granted -= it.flow.rate;
                self.tickets.insert(it.flow.id, probe.ticket);
                self.secured.push((it, probe.hops.clone()));
            }
        }
        if self.secured.len() > before {
            self.first_grant.get_or_insert(now);
        } else {
            let reached = to[seen.len().clamp(1, to.len()) - 1].tunnel;
            let swells = unplanned.is_none() && swells.contains(&reached);
            match left.filter(|_| unplanned.is_none() && !swells) {
                Some(left) => self.refusals.add_departure(reached, left),
                None => self.refusals.add(
                    unplanned.unwrap_or(reached),
                    Asked { elasticity, pressing, swells },
                    claim.least,
                ),
            }
            // A report's rates are rounded, so the room must show with a margin.
            let has_room = |hop: &Hop| owner::granted(&Hop { firm: hop.firm / ALIKE, ..*hop }, &claim) > 0.0;
            if claim.gain > 0.0 && unplanned.is_none() && probe.hops.last().is_some_and(has_room) {
                self.refusals.deferred.get_or_insert(length(&to));
            }
        }
        // Once any flow is to move, the hold begins anyway, and waiting gains nothing.
        self.refusals.deferred.take_if(|_| !self.secured.is_empty());
    }
}

fn reserve(now: Time, batch: &[Move], survey: &Survey, hasty: bool) -> Claim {
    let Move { elasticity, relieves, .. } = &batch[0];
    let hasty = hasty && !relieves.is_empty() && *elasticity != Elasticity::Bulk;
    // One step makes up for the rounding, and one for a claim that travels more slowly than the flows did.
    let oldest = Age::new(now - first_began(batch) + Age::STEP * 2).filter(|_| !relieves.is_empty());
    Claim { hasty, oldest, ..claim_for(batch, asked(&batch[0], survey)) }
}

fn first_began(moves: &[Move]) -> Time {
    moves.iter().map(|it| it.flow.began).min().unwrap_or_default()
}

fn lightest(moves: &[Move]) -> Rate {
    moves.iter().map(|it| it.least).fold(Rate::INFINITY, Rate::min)
}

/// A mask with a bit for each step of `to`, set if `from` does not cross that tunnel. Only those tunnels are
/// asked for room.
pub(in crate::ingress) fn fresh(from: &[Step], to: &[Step]) -> u64 {
    to.iter().rev().fold(0, |bits, step| bits << 1 | u64::from(!crosses(from, step.tunnel)))
}

/// The same mask for a move.
fn asked(it: &Move, survey: &Survey) -> u64 {
    let from = &survey.paths[&it.flow.path];
    fresh(&Vec::from_iter(from.iter().copied().filter(|step| !it.loads(from, step.tunnel))), &it.to)
}

/// Splits the moves into runs that can share one claim.
fn batches(moves: &[Move]) -> impl Iterator<Item = &[Move]> {
    let kind = |it: &Move| (it.flow.path, it.elasticity, it.pressing, it.gain() > 0.0, it.swells.len());
    let may_share = |it: &Move| it.elasticity != Elasticity::Bulk || it.least == 0.0;
    moves.chunk_by(move |a, b| kind(a) == kind(b) && may_share(a) && may_share(b) && is_same(&a.to, &b.to))
}

fn claim_for(batch: &[Move], fresh: u64) -> Claim {
    let Move { elasticity, pressing, least, .. } = batch[0];
    let (rate, least) = match elasticity {
        Elasticity::Bulk => (least.max(1.0), least),
        _ => (batch.iter().map(|it| it.flow.rate).sum(), lightest(batch)),
    };
    let gain = batch.iter().map(Move::gain).fold(f64::INFINITY, f64::min);
    Claim { pressing, least, gain, ..Claim::whole(elasticity, rate, fresh) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FlowId, LinkId, NodeId, PathId};

    const ME: NodeId = NodeId(1);
    const DEST: NodeId = NodeId(9);

    fn path(link: u16) -> Vec<Hop> {
        vec![Hop { to: DEST, cost: Metric(10_000), ..Hop::dead(ME, LinkId(link)) }]
    }

    /// A move of a flow of rate 10 from link 0 to link `number`.
    fn spill(number: u16) -> Move {
        let id = FlowId(number.into());
        Move {
            flow: Flow {
                dest: DEST,
                id,
                path: PathId::VECTOR,
                rate: 10.0,
                began: Time(0),
                elastic: false,
                priority: crate::Priority::Normal,
                protected: false,
                rule: <_>::default(),
                largest: 500,
                bursts: None,
                services: None,
            },
            to: steps(ME, &path(number)).into(),
            elasticity: Elasticity::Steady,
            pressing: false,
            relieves: vec![Tunnel { owner: ME, link: LinkId(0) }],
            swells: Vec::new(),
            value: 1.0,
            least: 10.0,
        }
    }

    /// The state after two claims were sent at time 0. Each answer is a ticket, the millisecond of its
    /// arrival, and the rate granted.
    fn after(answers: &[(u16, u64, Rate)]) -> Claims {
        let mut claims =
            Claims { awaited: [1, 2].map(|it| (it, vec![spill(it)])).into(), ..Claims::default() };
        for &(ticket, ms, rate) in answers {
            let (purpose, hops) =
                (Purpose::Reserve(Claim { rate, ..claim_for(&[spill(ticket)], 1) }), path(ticket));
            let (ahead, back) = (Vec::new(), Vec::new());
            let probe = Probe {
                ingress: ME,
                dest: DEST,
                ticket,
                purpose,
                packet_size: None,
                has_high: false,
                homeward: true,
                ahead,
                back,
                hops,
                branches: Vec::new(),
            };
            claims.hear(Time(ms * 1000), &probe);
        }
        claims
    }

    #[test]
    fn a_lost_claim_does_not_outlast_the_grant_beside_it() {
        let claims = after(&[(1, 20, 10.0)]);
        assert!(
            claims.is_waiting()
                && claims.move_by() < Time(0) + GRANT_LASTS
                && claims.is_over(claims.move_by())
        );
    }

    #[test]
    fn a_claim_that_waits_for_a_measurement_still_joins_the_change() {
        let claims = after(&[(1, 20, 10.0), (2, 1300, 10.0)]);
        assert!(claims.secured.len() == 2 && !claims.is_over(Time(1_300_000)));
    }

    #[test]
    fn a_claim_is_not_awaited_once_its_tunnel_has_failed() {
        let (mut claims, tunnel) = (after(&[(1, 20, 10.0)]), |link| Tunnel { owner: ME, link: LinkId(link) });
        assert_eq!([3, 2].map(|link| claims.hear_failure(tunnel(link))), [false, true]);
        assert!(!claims.is_waiting() && claims.void.keys().eq(&[2]));
    }

    #[test]
    fn no_flow_moves_onto_a_tunnel_that_has_failed_since_its_grant() {
        let mut claims = after(&[(1, 20, 10.0), (2, 30, 10.0)]);
        claims.hear_failure(Tunnel { owner: ME, link: LinkId(1) });
        assert!(claims.secured.iter().map(|(it, _)| it.flow.id).eq([FlowId(2)]));
    }

    #[test]
    fn a_grant_on_a_path_that_has_become_far_longer_is_to_be_given_back() {
        let (mut claims, purpose) = (after(&[]), Purpose::Reserve(claim_for(&[spill(1)], 1)));
        let (hops, ahead, back) = (vec![Hop { cost: Metric(90_000), ..path(1)[0] }], Vec::new(), Vec::new());
        claims.hear(
            Time(0),
            &Probe {
                ingress: ME,
                dest: DEST,
                ticket: 1,
                purpose,
                packet_size: None,
                has_high: false,
                homeward: true,
                ahead,
                back,
                hops,
                branches: Vec::new(),
            },
        );
        assert!(claims.secured.is_empty() && claims.void.keys().eq(&[1]));
    }

    #[test]
    fn a_grant_too_small_for_any_flow_is_a_refusal_and_starts_no_clock() {
        let claims = after(&[(1, 20, 9.0)]);
        let barred = [1, 2].map(|link| {
            claims.refusals.bars(
                Tunnel { owner: ME, link: LinkId(link) },
                Asked::new(Elasticity::Steady, false),
                10.0,
            )
        });
        assert_eq!((claims.secured.len(), claims.move_by(), barred), (0, Time::NEVER, [true, false]));
    }
}
