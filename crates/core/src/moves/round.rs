//! One attempt to move a destination's traffic: survey the paths, get room on the new ones, be released from the
//! old ones, and then make one change.

use super::Node;
use super::plan::{Manner, Path, Plan, Trade, Traffic, up_to_excess};
use super::survey::{SURVEY_WITHIN, Surveyor};
use crate::link::{AUCTION, HOLD_FOR};
use crate::routes::{Haste, Routes, margin};
use crate::wire::{Claim, Deal, Need, Sight};
use crate::{Cause, LinkId, Metric, NextHops, NodeId, Rate, Span, Time};

/// Neighbours tried at first, and when those are not enough.
const NARROW: usize = 3;
const WIDE: usize = 6;
/// A claim that takes this much longer than the survey is given up. It allows for a retransmission.
const ANSWER_WITHIN: Span = Span::millis(800);
/// Time for a train to pass and be reported, beyond the round trip. Measuring the traffic again adds as much.
const SOUNDING: Span = Span::millis(200);
const MOST_PASSES: u8 = 5;

/// Rates are rounded on the wire.
const ROUNDING: f64 = 1.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Surveying,
    Granting,
    Releasing,
    /// Waiting for the new next hops to become feasible.
    Committing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Moved,
    /// The path in use is overloaded, and the traffic could not leave it.
    Stuck,
    /// A far shorter path had no room. Other neighbours may know another.
    Barred,
    /// There was no reason to move, or no room.
    Stayed,
    /// A node nearer to the trouble may be about to get round it.
    Early,
    /// Tunnels are being measured, until then.
    Sounding(Time),
    /// More neighbours should be tried before the one change is spent.
    Widen,
}

#[derive(Clone, Debug)]
struct Agreement {
    trade: Trade,
    ticket: u32,
    /// What the new path's tunnels hold for it.
    held: Rate,
    awaited: bool,
}

#[derive(Clone)]
pub(super) struct Round {
    plan: Plan,
    before: NextHops,
    stage: Stage,
    wide: bool,
    /// Until then, only an overload is reason enough to move.
    pub patient_until: Time,
    /// Whether the paths have been sounded already.
    pub sounded: bool,
    /// Another node has been granted a way through this one, so the traffic measured here is about to grow.
    pub pinned: bool,
    ticket: u32,
    /// The links still to be surveyed, each with its gain if it has one.
    unsurveyed: Vec<(LinkId, Option<Metric>)>,
    agreements: Vec<Agreement>,
    passes: u8,
    manner: Manner,
    /// How long the survey took, which says how long other answers will.
    started: Time,
    answer_within: Span,
    pub deadline: Time,
    /// When the first grant lapses.
    lapses: Time,
}

/// Tickets set aside for each round, one for each trade.
pub(super) const TICKETS: u32 = 32;

impl Round {
    pub fn start(
        now: Time,
        routes: &Routes,
        (dest, traffic): (NodeId, Traffic),
        ticket: u32,
        wide: bool,
    ) -> Option<Self> {
        let (before, active) = (routes.table.next_hops(dest)?.clone(), traffic.active());
        let in_use =
            || before.shares().map(|(link, buckets)| (link, buckets & active)).filter(|share| share.1 != 0);
        let worst = in_use().filter_map(|(link, _)| routes.candidate(dest, link)).max()?.metric;
        let mut candidates: Vec<_> = routes.candidates(dest).collect();
        candidates.sort_unstable();
        let mut unsurveyed = Vec::new();
        for candidate in candidates.into_iter().take(if wide { WIDE } else { NARROW }) {
            let better = candidate.metric + margin(candidate.metric) < worst;
            if better || wide {
                unsurveyed.push((candidate.link, better.then(|| worst - candidate.metric)));
            }
        }
        if unsurveyed.is_empty() {
            return None;
        }
        for (link, _) in in_use() {
            if unsurveyed.iter().all(|entry| entry.0 != link) {
                unsurveyed.push((link, None));
            }
        }
        Some(Self {
            plan: Plan { me: routes.me(), dest, traffic, paths: Vec::new(), assumed: 0.0 },
            before,
            stage: Stage::Surveying,
            wide,
            patient_until: now,
            sounded: false,
            pinned: false,
            ticket,
            unsurveyed,
            agreements: Vec::new(),
            passes: 0,
            manner: Manner::Careful,
            started: now,
            answer_within: ANSWER_WITHIN,
            deadline: now + SURVEY_WITHIN,
            lapses: Time::NEVER,
        })
    }

    fn survey(&mut self, node: &mut Node<'_>, surveyor: &mut Surveyor) {
        let active = self.plan.traffic.active();
        self.unsurveyed.retain(|&(link, gain)| {
            let Some(sights) = surveyor.look(node, self.plan.dest, link) else { return true };
            let here = self.before.shares().find(|share| share.0 == link).map_or(0, |share| share.1);
            for Sight { buckets, hops, .. } in sights {
                for (buckets, current) in [(buckets & active & here, true), (buckets & active & !here, false)]
                {
                    if buckets != 0 {
                        self.plan.paths.push(Path {
                            buckets,
                            hops: if current { up_to_excess(&hops) } else { hops.clone() },
                            current,
                            gain,
                            exhausted: false,
                        });
                    }
                }
            }
            false
        });
    }

    pub fn dest_and_active_buckets(&self) -> (NodeId, u64) {
        (self.plan.dest, self.plan.traffic.active())
    }

    pub fn answered(&mut self, claim: &Claim) {
        let expected = matches!(
            (self.stage, claim.deal),
            (Stage::Granting, Deal::Grant { .. }) | (Stage::Releasing, Deal::Release { .. })
        );
        let found = self.agreements.iter_mut().find(|it| it.awaited && it.ticket == claim.ticket);
        let Some(agreement) = found.filter(|_| expected) else { return };
        let trade = &mut agreement.trade;
        // A grant must not be exceeded. A release may be, by part of a bucket, or the overload would last the hold.
        let (room, enough) = match self.stage {
            Stage::Granting => (claim.rate * ROUNDING, f64::INFINITY),
            _ => (f64::INFINITY, claim.rate / ROUNDING),
        };
        let kept = self.plan.traffic.pick(trade.buckets, trade.spill, |_| room, enough);
        self.plan.paths[trade.to].exhausted |= kept != trade.buckets;
        (trade.buckets, agreement.awaited) = (kept, false);
    }

    /// Goes on as far as the answers so far allow.
    pub fn step(
        &mut self,
        node: &mut Node<'_>,
        surveyor: &mut Surveyor,
        out: &mut Vec<Claim>,
    ) -> Option<Outcome> {
        if self.stage == Stage::Surveying {
            self.survey(node, surveyor);
        }
        let (now, routes) = (node.now, &mut *node.routes);
        let waiting = match self.stage {
            Stage::Surveying => !self.unsurveyed.is_empty(),
            Stage::Granting | Stage::Releasing => self.agreements.iter().any(|agreement| agreement.awaited),
            Stage::Committing => !self.is_feasible(routes),
        };
        let yields = self.pinned && self.stage != Stage::Surveying && !self.plan.is_overloaded();
        let overtaken = yields || routes.table.next_hops(self.plan.dest) != Some(&self.before);
        if waiting && now < self.deadline && !overtaken {
            return None;
        }
        for agreement in self.agreements.iter_mut().filter(|agreement| agreement.awaited || overtaken) {
            self.plan.paths[agreement.trade.to].exhausted = true;
            (agreement.trade.buckets, agreement.awaited) = (0, false);
        }
        self.give_back(out);
        match self.stage {
            _ if yields => return Some(Outcome::Stayed),
            _ if overtaken => return Some(Outcome::Stuck),
            Stage::Surveying if now < self.patient_until && !self.plan.is_overloaded() => {
                return Some(Outcome::Early);
            }
            Stage::Surveying => {
                let own =
                    self.plan.paths.iter().filter_map(|path| path.hops.last().filter(|hop| hop.excess > 0.0));
                self.plan.assumed = own.map(|hop| hop.size).next().unwrap_or(surveyor.typical_capacity);
                self.answer_within = ANSWER_WITHIN + (now - self.started);
                if !self.wide && self.plan.falls_short(&self.plan.trades(&[], Manner::Careful)) {
                    return Some(Outcome::Widen);
                }
                let gambles = if self.sounded { Vec::new() } else { self.plan.gambles() };
                if !gambles.is_empty() {
                    if !self.wide {
                        return Some(Outcome::Widen);
                    }
                    for trade in gambles {
                        out.push(self.reserve(
                            &Agreement { trade, ticket: self.ticket, held: 0.0, awaited: false },
                            Deal::Sound,
                        ));
                    }
                    return Some(Outcome::Sounding(now + (now - self.started) + SOUNDING));
                }
                self.ask_for_room(now, routes, out);
            }
            Stage::Granting => self.ask_for_room(now, routes, out),
            Stage::Releasing => (self.stage, self.deadline) = (Stage::Committing, now + self.answer_within),
            Stage::Committing => return Some(self.commit(now, routes, out)),
        }
        self.step(node, surveyor, out)
    }

    fn trades(&self) -> Vec<Trade> {
        self.agreements
            .iter()
            .map(|agreement| agreement.trade.clone())
            .filter(|trade| trade.buckets != 0)
            .collect()
    }

    fn is_feasible(&self, routes: &Routes) -> bool {
        self.trades().iter().all(|trade| self.can_use(routes, trade))
    }

    fn can_use(&self, routes: &Routes, trade: &Trade) -> bool {
        routes
            .candidate(self.plan.dest, self.plan.paths[trade.to].link())
            .is_some_and(|candidate| candidate.feasible)
    }

    fn reserve(&self, agreement: &Agreement, deal: Deal) -> Claim {
        let Agreement { trade, ticket, .. } = agreement;
        let hops = match deal {
            Deal::Release { .. } => &self.plan.paths[trade.from].hops[..],
            _ => &self.plan.paths[trade.to].hops[..trade.fresh_hops],
        };
        let (rate, least) = (self.plan.traffic.sum(trade.buckets), self.plan.traffic.least(trade.buckets));
        let ahead = hops.iter().rev().map(|hop| hop.link).collect();
        let (claimant, dest, buckets) = (self.plan.me, self.plan.dest, trade.buckets);
        Claim {
            claimant,
            ticket: *ticket,
            dest,
            buckets,
            homeward: false,
            back: Vec::new(),
            ahead,
            rate,
            least: least.min(rate),
            deal,
        }
    }

    /// Frees the room that is held beyond what will be used.
    fn give_back(&mut self, out: &mut Vec<Claim>) {
        for index in 0..self.agreements.len() {
            let needed = self.plan.traffic.sum(self.agreements[index].trade.buckets);
            if std::mem::replace(&mut self.agreements[index].held, needed) > needed {
                out.push(self.reserve(&self.agreements[index], Deal::Amend));
            }
        }
    }

    fn ask_for_room(&mut self, now: Time, routes: &mut Routes, out: &mut Vec<Claim>) {
        let agreed = self.trades();
        self.passes += 1;
        let in_time = self.passes <= MOST_PASSES && now + AUCTION * 3 < self.lapses;
        let mut trades = Vec::new();
        if in_time && self.manner == Manner::Careful {
            trades = self.plan.trades(&agreed, Manner::Careful);
        }
        if trades.is_empty() && self.manner == Manner::Careful && self.plan.falls_short(&agreed) {
            self.manner = Manner::Bold;
            trades = self.plan.trades(&agreed, Manner::Bold);
        }
        // A refusal in this round has made the point already.
        if trades.is_empty() && self.agreements.is_empty() {
            self.manner = Manner::Insistent;
            trades = self.plan.trades(&[], Manner::Insistent);
        }
        trades.truncate(TICKETS as usize - self.agreements.len());
        if trades.is_empty() {
            return self.ask_for_release(now, out);
        }
        if agreed.is_empty() {
            self.lapses = now + HOLD_FOR;
        }
        (self.stage, self.deadline) = (Stage::Granting, now + self.answer_within);
        for trade in trades {
            routes.ask_to_use(now, self.plan.dest, self.plan.paths[trade.to].link(), Haste::Answer);
            let deal =
                Deal::Grant { assumed: self.plan.assumed, step: self.plan.step(&trade), need: trade.need };
            let (ticket, held) =
                (self.ticket + self.agreements.len() as u32, self.plan.traffic.sum(trade.buckets));
            let agreement = Agreement { awaited: trade.fresh_hops > 0, trade, ticket, held };
            out.push(self.reserve(&agreement, deal));
            self.agreements.push(agreement);
        }
    }

    fn ask_for_release(&mut self, now: Time, out: &mut Vec<Claim>) {
        (self.stage, self.deadline) = (Stage::Releasing, now + AUCTION + self.answer_within);
        for index in 0..self.agreements.len() {
            let agreement = &self.agreements[index];
            if agreement.trade.spill && agreement.trade.buckets != 0 {
                out.push(self.reserve(agreement, Deal::Release { harm: self.plan.harm(&agreement.trade) }));
                self.agreements[index].awaited = true;
            }
        }
    }

    fn commit(&mut self, now: Time, routes: &mut Routes, out: &mut Vec<Claim>) -> Outcome {
        let mut trades = self.trades();
        trades.retain(|trade| self.can_use(routes, trade));
        let mut hops = self.before.clone();
        let mut assign = |buckets, link| hops = hops.with(buckets, link);
        let spilled = trades.iter().any(|trade| trade.spill);
        // Idle buckets come along to a shorter path, so that new flows start on it. They also leave with the last
        // of the traffic, which frees the old next hop to use this node as a detour.
        let moved = trades.iter().fold(0, |moved, trade| moved | trade.buckets);
        let left_behind = |(link, buckets): (LinkId, u64)| {
            buckets & self.plan.traffic.active() & !moved != 0
                && trades.iter().any(|it| self.plan.paths[it.from].link() == link)
        };
        if let Some(shortest) = trades.first().filter(|_| !spilled || !self.before.shares().any(left_behind))
        {
            assign(!self.plan.traffic.active(), self.plan.paths[shortest.to].link());
        }
        trades.iter().for_each(|trade| assign(trade.buckets, self.plan.paths[trade.to].link()));
        let cause = if spilled { Cause::Spill } else { Cause::Better };
        if routes.switch(now, self.plan.dest, hops, cause, true) {
            return Outcome::Moved;
        }
        self.agreements.iter_mut().for_each(|agreement| agreement.trade.buckets = 0);
        self.give_back(out);
        if self.plan.is_overloaded() {
            Outcome::Stuck
        } else if self.agreements.iter().any(|agreement| agreement.trade.need == Need::Shortcut) {
            Outcome::Barred
        } else {
            Outcome::Stayed
        }
    }
}
