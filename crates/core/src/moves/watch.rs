//! Decides when a route that could be better should move, and whether it needs a round to do so.

use super::Node;
use super::history::{History, MEASURE, Reading};
use super::invite::send_upstream;
use super::plan::Tunnels;
use super::round::{Attempt, Outcome, Round};
use super::traffic::Traffic;
use crate::link::LONGEST_SHUN;
use crate::routes::{Candidate, Haste, is_far_better, spans_last_resort};
use crate::wire::Invitation;
use crate::{Cause, LinkId, Metric, NextHops, NodeId, Span, Time};

/// When a path gets worse, the node at the trouble moves first. Others would spend their hold on a wider detour.
const YIELD_FOR: Span = Span::secs(2);
/// The wait before a move that is in no hurry, for each doubling of the metric from 0.1 ms.
const PATIENCE: Span = Span::millis(350);
/// Such a gain, with no reason for our own traffic to move, means that others are being refused. Our idle buckets
/// then take the detour, to open it to them.
const MAKE_WAY: Metric = Metric(100_000);
/// Failed rounds after which the nodes upstream are told that some of their traffic is on a detour.
const TELL_UPSTREAM_AFTER: u8 = 4;
const FIRST_RETRY: Span = Span::millis(250);
/// The longest waits between tries: when traffic is suffering, and when it could only be faster.
const STUCK_RETRY: Span = Span::secs(2);
const STAYED_RETRY: Span = Span::secs(16);
/// How long a neighbour that could not be made feasible is left out of rounds.
const PASS_OVER_FOR: Span = Span::secs(10);
/// How soon a route that waits to become feasible is looked at again, should no answer come.
const ASK_AGAIN: Span = Span::millis(500);

/// How long a route that can wait leaves its best choice to settle. News of a far shorter path spreads one move at a
/// time, from the nodes with the least metric. If they go first, nobody spends a hold on what they are about to beat.
fn patience(best: Metric) -> Span {
    Span((PATIENCE.0 as f64 * (1.0 + f64::from(best.plain().0) / 100.0).log2()) as u64)
}

#[derive(Clone)]
pub(super) enum Stage {
    Waiting,
    Measuring(Box<Reading>),
    /// Found then to have lost the traffic that it had.
    Idle(Time),
    /// Waiting for its turn at a round.
    Queued(Box<Traffic>),
    Claiming(Box<Round>),
    /// Tunnels are being measured for the next round, until then.
    Sounding(Time),
}

/// Why a route is watched.
#[derive(Clone, Copy)]
enum Motive {
    /// Some neighbour's metric is better.
    Gain,
    /// A reason for a round whatever the metric says, and the rounds that it has led to so far.
    Invited { invitation: Invitation, clearing: bool, rounds: u8 },
}

/// A destination for which a better route is known or suspected.
#[derive(Clone)]
pub(super) struct Watch {
    dest: NodeId,
    pub stage: Stage,
    /// Until then, another node counts on the route staying as it is.
    pub pinned_until: Time,
    motive: Motive,
    /// The best link, and since when it has been.
    best: Option<LinkId>,
    since: Time,
    /// When the best link last changed or became far better, and its metric then.
    stirred: (Time, Metric),
    /// When a round may next start, and the gain at which the last one failed.
    retry: Time,
    tried_gain: Metric,
    failures: u8,
    wide: bool,
    sounded: Tunnels,
    /// Links that could not be made feasible, and until when they are passed over.
    dependants: Vec<(LinkId, Time)>,
}

impl Watch {
    pub fn new(now: Time, dest: NodeId) -> Self {
        Self {
            dest,
            stage: Stage::Waiting,
            pinned_until: Time(0),
            motive: Motive::Gain,
            best: None,
            since: now,
            stirred: (now, Metric::INFINITE),
            retry: now,
            tried_gain: Metric::ZERO,
            failures: 0,
            wide: false,
            sounded: Tunnels::new(),
            dependants: Vec::new(),
        }
    }

    pub fn invite(&mut self, invitation: Invitation, clearing: bool) {
        self.motive = Motive::Invited { invitation, clearing, rounds: 0 };
        self.sounded.clear();
    }

    /// Gives the time at which to look again, unless there is nothing more to do.
    pub fn consider(&mut self, node: &mut Node<'_>, history: &History) -> Option<Time> {
        let (now, dest) = (node.now, self.dest);
        let held = node.routes.held_for(now, dest);
        if let Stage::Sounding(until) = self.stage {
            if now < until {
                return Some(until);
            }
            self.stage = Stage::Waiting;
        }
        if self.is_invited() {
            let ready = self.pinned_until.max(now + held);
            return Some(if now < ready { ready } else { self.measure(node, history) });
        }
        let (best, gain) = node.routes.better(dest)?;
        if self.best.replace(best.link) != Some(best.link) {
            (self.since, self.stirred) = (now, (now, best.metric));
        }
        if is_far_better(best.metric, self.stirred.1) {
            self.stirred = (now, best.metric);
        }
        if held > Span::ZERO {
            self.stage = Stage::Waiting;
            return Some(now + held);
        }
        let settling = node.routes.is_settling(now, dest);
        // A far shorter path that is being shunned will soon be back, and the one change is better spent on that.
        if !settling
            && now < self.since + LONGEST_SHUN
            && node.routes.awaits_last_resort(dest, best, self.since)
        {
            return Some(now + ASK_AGAIN);
        }
        if spans_last_resort(gain) {
            // A last resort that has worked for a whole window will do until its term ends, and that may be soon.
            let no_slower = best.metric.plain() >= (best.metric + gain).plain();
            return if no_slower && !settling { None } else { self.escape(node, history, best, settling) };
        }
        let pressed = settling || self.wide || now < node.routes.worsened_at(dest) + YIELD_FOR;
        let ready = self.stirred.0 + patience(best.metric);
        if !pressed && now < ready {
            self.stage = Stage::Waiting;
            return Some(ready);
        }
        if gain.0 / 3 > self.tried_gain.0 / 2 {
            (self.retry, self.tried_gain) = (now, gain);
        }
        if matches!(self.stage, Stage::Waiting) && now < self.retry {
            return Some(self.retry);
        }
        if matches!(self.stage, Stage::Measuring(_)) {
            let due = self.measure(node, history);
            if !matches!(self.stage, Stage::Idle(_)) {
                return Some(due);
            }
        }
        let idle = matches!(self.stage, Stage::Idle(seen) if now - seen < MEASURE)
            || history.lately(node, dest).active() == 0;
        if !idle && node.routes.law.claims {
            return Some(self.measure(node, history));
        }
        let mut dwell = if settling { Span::ZERO } else { node.routes.law.dwell };
        if !best.feasible {
            // The neighbour may route through us, and look better only until it has heard our latest metric.
            dwell = dwell.max(node.routes.echo_time(best.link));
        }
        match self.pinned_until.max(self.since + dwell) {
            ready if now < ready => Some(ready),
            _ => self.switch(node, NextHops::One(best.link), best.link, Haste::Answer, !idle),
        }
    }

    /// Leaves a node that is being drained or stopped, which will not wait for a round to end.
    pub fn flee(&self, node: &mut Node<'_>, history: &History) {
        let busy = self.is_invited() || self.is_busy();
        if busy
            && node.routes.is_settling(node.now, self.dest)
            && let Some((best, gain)) = node.routes.better(self.dest)
            && spans_last_resort(gain)
        {
            self.escape(node, history, best, true);
        }
    }

    fn is_invited(&self) -> bool {
        matches!(self.motive, Motive::Invited { .. })
    }

    /// Whether a round is being prepared or is under way.
    pub fn is_busy(&self) -> bool {
        matches!(self.stage, Stage::Queued(_) | Stage::Claiming(_) | Stage::Sounding(_))
    }

    /// Takes the buckets that are on a last resort off it. Like a repair, this waits for no claim.
    fn escape(
        &self,
        node: &mut Node<'_>,
        history: &History,
        best: Candidate,
        settling: bool,
    ) -> Option<Time> {
        let ready = self.since + if settling { Span::ZERO } else { node.routes.law.dwell };
        if node.now < ready {
            return Some(ready);
        }
        let (routes, dest) = (&*node.routes, self.dest);
        let hops = routes.table.next_hops(dest)?;
        let is_avoided =
            |link| routes.candidate(dest, link).is_none_or(|it| spans_last_resort(it.metric - best.metric));
        let avoided = hops.shares().filter(|share| is_avoided(share.0)).fold(0, |mask, share| mask | share.1);
        let (hops, used) = (hops.with(avoided, best.link), history.lately(node, dest).active());
        self.switch(node, hops, best.link, Haste::Repair, used & avoided != 0)
    }

    fn switch(
        &self,
        node: &mut Node<'_>,
        hops: NextHops,
        new: LinkId,
        haste: Haste,
        traffic: bool,
    ) -> Option<Time> {
        node.routes.ask_to_use(node.now, self.dest, new, haste);
        (!node.routes.switch(node.now, self.dest, hops, Cause::Better, traffic)).then(|| node.now + ASK_AGAIN)
    }

    /// Measures the route's traffic, for a round. Gives the time at which to go on.
    fn measure(&mut self, node: &Node<'_>, history: &History) -> Time {
        let first = match &self.stage {
            Stage::Measuring(first) if node.now < first.at + MEASURE => return first.at + MEASURE,
            Stage::Measuring(first) if node.now < first.at + MEASURE * 8 => first,
            _ => {
                self.stage = Stage::Measuring(Reading::take(node, self.dest).into());
                return node.now + MEASURE;
            }
        };
        let traffic = history.measured(node, self.dest, first);
        if traffic.active() == 0 {
            (self.stage, self.motive) = (Stage::Idle(node.now), Motive::Gain);
            return node.now;
        }
        self.stage = Stage::Queued(traffic.into());
        Time::NEVER
    }

    /// Starts the round that the route was queued for. Gives the time at which to go on.
    pub fn start_round(&mut self, node: &mut Node<'_>, ticket: u32) -> Time {
        let (now, dest) = (node.now, self.dest);
        let Stage::Queued(traffic) = std::mem::replace(&mut self.stage, Stage::Waiting) else { return now };
        let (invitation, clearing, failures) = match self.motive {
            Motive::Gain => (None, false, self.failures),
            Motive::Invited { invitation, clearing, rounds } => (Some(invitation), clearing, rounds),
        };
        let patient = invitation.is_none()
            && !node.routes.is_settling(now, dest)
            && node.routes.worsened_further_on(dest, self.since);
        let patient_until = if patient { self.since + YIELD_FOR } else { now };
        self.dependants.retain(|&(_, until)| now < until);
        let dependants = self.dependants.iter().map(|it| it.0).collect();
        let (active, wide, sounded) = (traffic.active(), self.wide, std::mem::take(&mut self.sounded));
        match Round::start(
            now,
            node.routes,
            dest,
            *traffic,
            Attempt { ticket, invitation, clearing, wide, failures, sounded, patient_until, dependants },
        ) {
            Some(round) => self.stage = Stage::Claiming(round.into()),
            None if invitation.is_some() => self.motive = Motive::Gain,
            None => {
                self.move_idle_buckets(node, active);
                return self.back_off(now, STAYED_RETRY);
            }
        }
        now
    }

    /// Takes a round's outcome. Gives the time at which to look again, unless there is nothing more to do.
    pub fn end_round(&mut self, node: &mut Node<'_>, outcome: Outcome) -> Option<Time> {
        let Stage::Claiming(mut round) = std::mem::replace(&mut self.stage, Stage::Waiting) else {
            return None;
        };
        let (now, dest) = (node.now, self.dest);
        self.sounded = round.take_sounded();
        match outcome {
            Outcome::Unfeasible(link) => self.dependants.push((link, now + PASS_OVER_FOR)),
            Outcome::Sounding(until) => self.stage = Stage::Sounding(until),
            _ => {}
        }
        if let Motive::Invited { rounds, .. } = &mut self.motive {
            *rounds = rounds.saturating_add(1);
            let again = match outcome {
                Outcome::Sounding(_) | Outcome::Unfeasible(_) => Some(now),
                Outcome::Jostled => Some(now + STUCK_RETRY),
                _ => None,
            };
            self.motive = again.map_or(Motive::Gain, |_| self.motive);
            return again.or(Some(now));
        }
        self.wide = matches!(
            outcome,
            Outcome::Widen | Outcome::Stuck | Outcome::Barred | Outcome::Sounding(_) | Outcome::Unfeasible(_)
        );
        let stranded = round.stranded_buckets();
        match outcome {
            Outcome::Moved => {
                // This node can do nothing more for a minute, but those upstream may have other ways.
                if stranded != 0 {
                    send_upstream(node, Invitation { dest, buckets: stranded, leave: None });
                }
                return None;
            }
            Outcome::Widen | Outcome::Sounding(_) => self.retry = now,

            Outcome::Early => self.retry = self.since + YIELD_FOR,
            Outcome::Stuck | Outcome::Jostled | Outcome::Unfeasible(_) => _ = self.back_off(now, STUCK_RETRY),
            Outcome::Barred => {
                if self.failures >= TELL_UPSTREAM_AFTER && self.failures.is_power_of_two() {
                    send_upstream(node, Invitation { dest, buckets: round.detoured_buckets(), leave: None });
                }
                self.back_off(now, STAYED_RETRY);
            }
            Outcome::Stayed => {
                if node.routes.better(dest).is_some_and(|(_, gain)| gain > MAKE_WAY) {
                    self.move_idle_buckets(node, round.active_buckets());
                }
                self.back_off(now, STAYED_RETRY);
            }
        }
        Some(self.retry)
    }

    /// Gives the buckets that carry nothing to the best link.
    fn move_idle_buckets(&self, node: &mut Node<'_>, active: u64) {
        if let Some(((best, _), hops)) =
            node.routes.better(self.dest).zip(node.routes.table.next_hops(self.dest))
            && node.now >= self.pinned_until
        {
            self.switch(node, hops.with(!active, best.link), best.link, Haste::Answer, false);
        }
    }

    fn back_off(&mut self, now: Time, most: Span) -> Time {
        self.retry = now + (FIRST_RETRY * (1 << self.failures.min(10))).min(most);
        self.failures = self.failures.checked_add(1).unwrap_or(128);
        self.retry
    }
}
