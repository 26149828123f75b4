//! One attempt to move a destination's traffic: survey the paths, get room on the new ones, be released from the
//! old ones, and then make one change.

use super::Node;
use super::plan::{Manner, Path, Plan, Trade, Tunnels, traded};
use super::scout::Scout;
use super::steering::LOOK_AGAIN;
use super::survey::{SURVEY_WITHIN, Surveyor};
use super::traffic::Traffic;
use crate::link::{AUCTION, HOLD_FOR};
use crate::routes::{Candidate, Haste, Routes, is_far_better};
use crate::wire::{Claim, Deal, Demand, Invitation, Need};
use crate::{Cause, LinkId, Metric, NextHops, NodeId, Rate, Span, Time};

/// A claim that takes this much longer than the survey is given up. It allows for a retransmission.
const ANSWER_WITHIN: Span = Span::millis(800);
/// Time for a train to pass and be reported, beyond the round trip. Measuring the traffic again adds as much.
const SOUNDING: Span = Span::millis(200);
/// Failed rounds after which the paths that the neighbours have chosen are not all that is tried.
const LOOK_FOR_ROOM_AFTER: u8 = 2;
/// The same for ways on which several nodes would have to be steered. Such a look spreads far.
const LOOK_DEEP_AFTER: u8 = 5;
/// Failed rounds after which half a move is taken after all.
const JOSTLES: u8 = 4;
const MOST_PASSES: u8 = 5;

/// Rates are rounded on the wire.
const ROUNDING: f64 = 1.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Surveying,
    Granting,
    Releasing,
    /// Nodes on the new paths are changing their next hops to suit.
    Steering,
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
    /// The neighbour on this link could not be made feasible.
    Unfeasible(LinkId),
    /// Others took room that had been seen, and there may soon be more.
    Jostled,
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

/// What a round knows of those before it.
#[derive(Clone)]
pub(super) struct Attempt {
    /// The first of the round's [`TICKETS`].
    pub ticket: u32,
    pub invitation: Option<Invitation>,
    /// The invited traffic is to leave a neighbour that wants to use this node. All of it goes or none, without a release.
    pub clearing: bool,
    pub wide: bool,
    pub failures: u8,
    /// The tunnels that have been sounded already.
    pub sounded: Tunnels,
    /// Until then, only an overload is reason enough to move.
    pub patient_until: Time,
    /// Neighbours that lately could not be made feasible, most likely since some of their buckets come through us.
    pub dependants: Vec<LinkId>,
}

impl Attempt {
    pub fn may_try(&self, candidate: &Candidate) -> bool {
        candidate.feasible || !self.dependants.contains(&candidate.link)
    }
}

#[derive(Clone)]
pub(super) struct Round {
    plan: Plan,
    before: NextHops,
    /// The best metric on offer when the round began.
    best: Metric,
    stage: Stage,
    attempt: Attempt,
    /// Another node has been granted a way through this one, so the traffic measured here is about to grow.
    pinned: bool,
    scout: Scout,
    room_looks: u8,
    /// The link on which a steer was refused.
    unsteered: Option<LinkId>,
    agreements: Vec<Agreement>,
    passes: u8,
    manner: Manner,
    /// How long the survey took, which says how long other answers will.
    started: Time,
    answer_within: Span,
    deadline: Time,
    /// When the first grant lapses.
    lapses: Time,
}

/// Tickets set aside for each round, one for each trade.
pub(super) const TICKETS: u32 = 32;

impl Round {
    pub fn start(
        now: Time,
        routes: &Routes,
        dest: NodeId,
        traffic: Traffic,
        attempt: Attempt,
    ) -> Option<Self> {
        let before = routes.table.next_hops(dest)?.clone();
        let (scout, others) = Scout::along_routes(routes, dest, traffic.active(), &attempt)?;
        if !others && attempt.invitation.is_none() {
            return None;
        }
        Some(Self {
            plan: Plan { me: routes.me(), dest, traffic, paths: Vec::new(), assumed: 0.0 },
            before,
            best: routes.candidates(dest).min()?.metric,
            stage: Stage::Surveying,
            attempt,
            pinned: false,
            scout,
            room_looks: 0,
            unsteered: None,
            agreements: Vec::new(),
            passes: 0,
            manner: Manner::Careful,
            started: now,
            answer_within: ANSWER_WITHIN,
            deadline: now + SURVEY_WITHIN,
            lapses: Time::NEVER,
        })
    }

    /// What to ask the neighbours to find room for, if the paths that they have chosen will not do.
    fn demand(&self) -> Option<Demand> {
        if self.room_looks > 0 && !self.plan.gambles(&self.attempt.sounded).is_empty() {
            return None;
        } else if self.plan.may_leave() {
            return self.plan.sought(self.room_looks);
        }
        let invited = self.attempt.invitation.is_some();
        let turn = match self.attempt.failures.checked_sub(LOOK_FOR_ROOM_AFTER) {
            _ if invited => Some(0),
            // Relief must not wait for a second survey every time, while prices are still opening detours.
            Some(turn) if self.plan.is_overloaded() => (turn % 2 == 1).then_some(turn / 2),
            turn => turn,
        }?;
        // Successive rounds try different amounts. An invitation has only one, which ends with the least.
        let demands = self.plan.unmet();
        let demand = *demands.get(usize::from(turn) % demands.len().max(1))?;
        let dire = (invited || self.attempt.failures >= LOOK_DEEP_AFTER)
            && (demand.pressing || self.plan.far_too_slow() != 0);
        match self.room_looks {
            0 => Some(demand),
            1 if dire => Some(demand.deepened()),
            2 if invited => demands.last().filter(|&&least| least != demand).map(|least| least.deepened()),
            _ => None,
        }
    }

    pub fn take_sounded(&mut self) -> Tunnels {
        std::mem::take(&mut self.attempt.sounded)
    }

    /// The buckets for which a far shorter path was seen.
    pub fn detoured_buckets(&self) -> u64 {
        let trades = self.agreements.iter().map(|it| &it.trade).filter(|trade| trade.need == Need::Shortcut);
        trades.fold(0, |mask, trade| mask | self.plan.paths[trade.from].buckets)
    }

    /// The buckets that the round leaves over twice as slow as they could be, with no overload to excuse it.
    pub fn stranded_buckets(&self) -> u64 {
        if self.plan.is_overloaded() { 0 } else { self.plan.far_too_slow() & !traded(&self.trades()) }
    }

    /// When to step again. A label that becomes feasible is not reported, so it is looked for.
    pub fn due(&self, now: Time) -> Time {
        if self.stage == Stage::Committing { self.deadline.min(now + LOOK_AGAIN) } else { self.deadline }
    }

    pub fn active_buckets(&self) -> u64 {
        self.plan.traffic.active()
    }

    pub fn answered(&mut self, claim: &Claim) {
        let expected = matches!(
            (self.stage, claim.deal),
            (Stage::Granting, Deal::Grant { .. })
                | (Stage::Releasing, Deal::Release { .. } | Deal::MakeWay { .. })
                | (Stage::Steering, Deal::Steer { .. })
        );
        let found = self.agreements.iter_mut().find(|it| it.awaited && it.ticket == claim.ticket);
        let Some(agreement) = found.filter(|_| expected) else { return };
        let trade = &mut agreement.trade;
        // A grant must not be exceeded. A release may be, by part of a bucket, or the overload would last the hold.
        let (room, enough) = match self.stage {
            Stage::Granting | Stage::Steering => (claim.rate * ROUNDING, f64::INFINITY),
            _ => (f64::INFINITY, claim.rate / ROUNDING),
        };
        let kept = self.plan.traffic.pick(trade.buckets, trade.spill, |_| room, enough);
        if self.stage == Stage::Steering && kept == 0 {
            self.unsteered = Some(self.plan.paths[trade.to].link());
        }
        self.plan.paths[trade.to].exhausted |= kept != trade.buckets;
        (trade.buckets, agreement.awaited) = (kept, false);
    }

    /// Goes on as far as the answers so far allow.
    pub fn step(
        &mut self,
        node: &mut Node<'_>,
        surveyor: &mut Surveyor,
        pinned: bool,
        out: &mut Vec<Claim>,
    ) -> Option<Outcome> {
        self.pinned |= pinned;
        if self.stage == Stage::Surveying {
            self.scout.gather(node, surveyor, &mut self.plan, &self.before, self.attempt.invitation);
        }
        let (now, routes) = (node.now, &mut *node.routes);
        let waiting = match self.stage {
            Stage::Surveying => !self.scout.is_done(),
            Stage::Granting | Stage::Releasing | Stage::Steering => {
                self.agreements.iter().any(|agreement| agreement.awaited)
            }
            Stage::Committing => !self.is_feasible(routes),
        };
        let yields =
            self.pinned && !(self.stage == Stage::Surveying && waiting) && !self.plan.is_overloaded();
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
            Stage::Surveying if now < self.attempt.patient_until && !self.plan.is_overloaded() => {
                return Some(Outcome::Early);
            }
            Stage::Surveying => {
                if let Some(demand) = self.demand() {
                    self.scout = Scout::for_room(routes, &self.plan, &self.before, demand, &self.attempt);
                    (self.started, self.deadline) = (now, now + SURVEY_WITHIN);
                    self.room_looks += 1;
                } else if let Some(outcome) = self.weigh_survey(now, surveyor.typical_capacity, out) {
                    return Some(outcome);
                } else {
                    self.ask_for_room(now, routes, out);
                }
            }
            Stage::Granting if self.was_jostled() && !routes.is_settling(now, self.plan.dest) => {
                self.give_up(out);
                return Some(Outcome::Jostled);
            }
            Stage::Releasing if self.is_outdated(routes) => {
                self.give_up(out);
                return Some(Outcome::Early);
            }
            Stage::Granting => self.ask_for_room(now, routes, out),
            Stage::Releasing => self.ask_for_steering(now, out),
            Stage::Steering => {
                (self.stage, self.deadline) = (Stage::Committing, now + self.answer_within);
                for trade in self.trades() {
                    routes.ask_to_use(now, self.plan.dest, self.plan.paths[trade.to].link(), Haste::Answer);
                }
            }
            Stage::Committing => return Some(self.commit(now, routes, out)),
        }
        self.step(node, surveyor, pinned, out)
    }

    /// Ends the round if more must be known before its one change is spent.
    fn weigh_survey(&mut self, now: Time, typical_capacity: Rate, out: &mut Vec<Claim>) -> Option<Outcome> {
        let mut own =
            self.plan.paths.iter().filter_map(|path| path.hops.last().filter(|hop| hop.excess > 0.0));
        self.plan.assumed = own.next().map_or(typical_capacity, |hop| hop.size);
        self.answer_within = ANSWER_WITHIN + (now - self.started);
        let narrow = !self.attempt.wide && self.room_looks == 0 && self.attempt.invitation.is_none();
        let gambles = self.plan.gambles(&self.attempt.sounded);
        if narrow && (!gambles.is_empty() || self.plan.falls_short(&self.plan.trades(&[], Manner::Careful))) {
            return Some(Outcome::Widen);
        }
        for trade in &gambles {
            let claim = self.claim(trade, self.attempt.ticket, Deal::Sound);
            out.push(Claim { rate: self.plan.hoped_for(trade), ..claim });
            let hops = &self.plan.paths[trade.to].hops[..trade.fresh_hops];
            self.attempt.sounded.extend(hops.iter().map(|hop| (hop.link, hop.to)));
        }
        (!gambles.is_empty()).then(|| Outcome::Sounding(now + (now - self.started) + SOUNDING))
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

    fn claim(&self, trade: &Trade, ticket: u32, deal: Deal) -> Claim {
        let hops = match deal {
            Deal::Release { .. } | Deal::MakeWay { .. } => &self.plan.paths[trade.from].hops[..],
            _ => &self.plan.paths[trade.to].hops[..trade.fresh_hops],
        };
        let (rate, least) = (self.plan.traffic.sum(trade.buckets), self.plan.least(trade));
        let ahead = hops.iter().rev().map(|hop| hop.link).collect();
        let (claimant, dest, buckets) = (self.plan.me, self.plan.dest, trade.buckets);
        Claim { claimant, ticket, dest, buckets, homeward: false, back: Vec::new(), ahead, rate, least, deal }
    }

    /// Whether others' claims took room that the survey saw, from traffic that can wait. In a moment their
    /// traffic will have shown that the tunnel carries more, so half a move is not yet worth the hold.
    fn was_jostled(&self) -> bool {
        self.attempt.failures < JOSTLES
            && !self.plan.is_overloaded()
            && self.manner == Manner::Careful
            && self.plan.paths.iter().any(|path| path.exhausted)
    }

    /// Whether a far better route has been announced meanwhile, for traffic that can wait.
    fn is_outdated(&self, routes: &Routes) -> bool {
        !self.plan.is_overloaded()
            && routes.candidates(self.plan.dest).any(|it| is_far_better(it.metric, self.best))
    }

    fn give_up(&mut self, out: &mut Vec<Claim>) {
        self.agreements.iter_mut().for_each(|agreement| agreement.trade.buckets = 0);
        self.give_back(out);
    }

    /// Frees the room that is held beyond what will be used.
    fn give_back(&mut self, out: &mut Vec<Claim>) {
        for index in 0..self.agreements.len() {
            let needed = self.plan.traffic.sum(self.agreements[index].trade.buckets);
            if std::mem::replace(&mut self.agreements[index].held, needed) > needed {
                let Agreement { trade, ticket, .. } = &self.agreements[index];
                out.push(self.claim(trade, *ticket, Deal::Amend));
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
            // A neighbour that is yet to be steered would lower its label under that of the detour.
            if !self.plan.paths[trade.to].steered {
                routes.ask_to_use(now, self.plan.dest, self.plan.paths[trade.to].link(), Haste::Answer);
            }
            let deal = Deal::Grant {
                assumed: self.plan.assumed,
                step: self.plan.step(&trade),
                need: trade.need,
                steered: self.plan.paths[trade.to].steered,
                gain: self.plan.gain(&trade),
            };
            let (ticket, held) =
                (self.attempt.ticket + self.agreements.len() as u32, self.plan.traffic.sum(trade.buckets));
            out.push(self.claim(&trade, ticket, deal));
            self.agreements.push(Agreement { awaited: trade.fresh_hops > 0, trade, ticket, held });
        }
    }

    fn ask_for_release(&mut self, now: Time, out: &mut Vec<Claim>) {
        (self.stage, self.deadline) = (Stage::Releasing, now + AUCTION + self.answer_within);
        let free = self.is_clearing();
        self.put_to_agreed(out, |plan, trade| (trade.spill && !free).then(|| plan.release(trade)));
    }

    fn ask_for_steering(&mut self, now: Time, out: &mut Vec<Claim>) {
        (self.stage, self.deadline) = (Stage::Steering, now + self.answer_within);
        self.put_to_agreed(out, |plan, trade| {
            (plan.paths[trade.to].steered && trade.fresh_hops > 1).then(|| plan.steer(trade))
        });
    }

    /// Sends a further claim for each trade that still stands and needs one.
    fn put_to_agreed(&mut self, out: &mut Vec<Claim>, deal: impl Fn(&Plan, &Trade) -> Option<Deal>) {
        for index in 0..self.agreements.len() {
            let Agreement { trade, ticket, .. } = &self.agreements[index];
            if let Some(deal) = deal(&self.plan, trade).filter(|_| trade.buckets != 0) {
                out.push(self.claim(trade, *ticket, deal));
                self.agreements[index].awaited = true;
            }
        }
    }

    fn is_clearing(&self) -> bool {
        self.attempt.clearing && !self.plan.is_overloaded()
    }

    fn commit(&mut self, now: Time, routes: &mut Routes, out: &mut Vec<Claim>) -> Outcome {
        let mut trades = self.trades();
        let unfeasible = trades.iter().find(|trade| !self.can_use(routes, trade)).cloned();
        trades.retain(|trade| self.can_use(routes, trade));
        let mut hops = self.before.clone();
        let mut assign = |buckets, link| hops = hops.with(buckets, link);
        let spilled = trades.iter().any(|trade| trade.spill);
        // Idle buckets come along to a shorter path, so that new flows start on it. They also leave with the last
        // of the traffic, which frees the old next hop to use this node as a detour.
        let moved = traded(&trades);
        let left_behind = |(link, buckets): (LinkId, u64)| {
            buckets & self.plan.traffic.active() & !moved != 0
                && trades.iter().any(|it| self.plan.paths[it.from].link() == link)
        };
        let stays = |path: &Path| path.worth.is_some() && path.buckets & !moved != 0;
        let cleared = self.is_clearing() && !self.plan.paths.iter().any(stays);
        let idle_follow = |first: &&Trade| {
            cleared
                || !self.plan.paths[first.to].steered && (!spilled || !self.before.shares().any(left_behind))
        };
        if let Some(shortest) = trades.first().filter(idle_follow) {
            assign(!self.plan.traffic.active(), self.plan.paths[shortest.to].link());
        }
        trades.iter().for_each(|trade| assign(trade.buckets, self.plan.paths[trade.to].link()));
        let cause = if spilled { Cause::Spill } else { Cause::Better };
        if (cleared || !self.is_clearing()) && routes.switch(now, self.plan.dest, hops, cause, true) {
            return Outcome::Moved;
        }
        self.give_up(out);
        if let Some(trade) = unfeasible {
            // The neighbour may send other buckets this way. A steer asks it to stop.
            if trade.buckets & self.plan.far_too_slow() != 0 {
                out.push(self.claim(&trade, self.attempt.ticket, self.plan.steer(&trade)));
            }
            Outcome::Unfeasible(self.plan.paths[trade.to].link())
        } else if let Some(link) = self.unsteered {
            Outcome::Unfeasible(link)
        } else if self.plan.is_overloaded() {
            Outcome::Stuck
        } else if self.agreements.iter().any(|agreement| agreement.trade.need == Need::Shortcut) {
            Outcome::Barred
        } else {
            Outcome::Stayed
        }
    }
}
