//! Optional moves: taking a better route when the one in use still works.
//!
//! Prices say where to go, and claims say how much may go. A route without traffic follows the metric after a
//! short dwell. A route with traffic moves only the buckets for which a [`round::Round`] has found room.

mod plan;
mod relay;
mod round;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use self::plan::Traffic;
use self::round::{Outcome, Round, TICKETS};
use self::survey::Surveyor;
use crate::link::{HOLD_FOR, LAST_RESORT, Link};
use crate::routes::{Haste, Routes};
use crate::wire::{Claim, Sight};
use crate::{BUCKETS, Cause, LinkId, Meter, Metric, NextHops, NodeId, Rate, Span, Time};

/// Long enough to see a game's packets, and to gauge a flow of any size that matters.
const MEASURE: Span = Span::millis(250);
/// Rounds at once. The rest wait, largest traffic first, which bounds the control traffic that claims cause.
const MOST_ROUNDS: usize = 24;
/// When a path gets worse, the node at the trouble moves first. Others would spend their hold on a wider detour.
const YIELD_FOR: Span = Span::secs(2);
/// Such a gain, with no reason for our own traffic to move, means that others are being refused. Our idle buckets
/// then take the detour, to open it to them.
const MAKE_WAY: Metric = Metric(100_000);
const FIRST_RETRY: Span = Span::millis(250);
/// The longest waits between tries: when traffic is suffering, and when it could only be faster.
const STUCK_RETRY: Span = Span::secs(2);
const STAYED_RETRY: Span = Span::secs(16);
/// How soon a route that waits to become feasible is looked at again, should no answer come.
const ASK_AGAIN: Span = Span::millis(500);

/// The rest of the node, as the mover needs it.
pub(crate) struct Node<'a> {
    pub now: Time,
    pub routes: &'a mut Routes,
    pub links: &'a mut [Option<Link>],
}

#[derive(Clone)]
enum Stage {
    Waiting,
    Measuring(Time, Box<[u32; BUCKETS]>),
    /// Found to be idle, and waiting to become feasible.
    Idle(Time),
    Queued(Box<Traffic>),
    Claiming(Box<Round>),
}

/// A destination for which a better route is known.
#[derive(Clone)]
struct Watch {
    stage: Stage,
    /// The best link, and since when it has been.
    best: Option<LinkId>,
    since: Time,
    due: Time,
    /// When a round may next start, and the gain at which the last one failed.
    retry: Time,
    tried_gain: Metric,
    failures: u8,
    wide: bool,
    sounded: bool,
    /// The rates that were measured for the last try.
    measured: Option<Box<[Rate; BUCKETS]>>,
}

#[derive(Clone, Default)]
pub(crate) struct Mover {
    watches: BTreeMap<NodeId, Watch>,
    timers: BTreeSet<(Time, NodeId)>,
    /// Destinations with measured traffic, by its rate.
    queue: BTreeSet<(u64, NodeId)>,
    rounds: usize,
    next_ticket: u32,
    /// Routes that another node has been granted a way along, and until when.
    pins: BTreeMap<NodeId, Time>,
    /// Our own claims, back home.
    answers: Vec<Claim>,
    surveyor: Surveyor,
}

impl Mover {
    pub fn deadline(&self) -> Time {
        if self.answers.is_empty() {
            self.timers.first().map_or(Time::NEVER, |timer| timer.0)
        } else {
            Time(0)
        }
    }

    fn pin(&mut self, now: Time, dest: NodeId) {
        self.pins.insert(dest, now + HOLD_FOR);
    }

    pub fn expire(&mut self, now: Time) {
        self.pins.retain(|_, until| now < *until);
        self.surveyor.expire(now);
    }

    pub fn look(&mut self, node: &mut Node<'_>, dest: NodeId, link: LinkId) -> Option<Vec<Sight>> {
        self.surveyor.look(node, dest, link)
    }

    pub fn hear_look(&mut self, node: &mut Node<'_>, from: LinkId, dest: NodeId) {
        self.surveyor.hear_look(node, from, dest);
    }

    pub fn hear_sight(&mut self, node: &mut Node<'_>, from: LinkId, sight: Sight) {
        let dest = sight.dest;
        if self.surveyor.hear_sight(node, from, sight) && self.watches.contains_key(&dest) {
            node.routes.restless.push(dest);
        }
    }

    pub fn advance(&mut self, node: &mut Node<'_>, meter: &impl Meter) {
        loop {
            if let Some(dest) = node.routes.restless.pop() {
                self.visit(node, dest, meter);
            } else if let Some(claim) = self.answers.pop() {
                let dest = claim.dest;
                if let Some(Watch { stage: Stage::Claiming(round), .. }) = self.watches.get_mut(&dest) {
                    round.answered(&claim);
                    self.visit(node, dest, meter);
                }
            } else if let Some(&(_, dest)) = self.timers.first().filter(|timer| timer.0 <= node.now) {
                self.visit(node, dest, meter);
            } else if self.rounds < MOST_ROUNDS
                && let Some((_, dest)) = self.queue.pop_last()
            {
                self.start_round(node, dest);
            } else {
                return;
            }
        }
    }

    fn take_watch(&mut self, dest: NodeId) -> Option<Watch> {
        self.watches.remove(&dest).inspect(|watch| {
            self.timers.remove(&(watch.due, dest));
        })
    }

    fn keep_watch(&mut self, dest: NodeId, watch: Watch, due: Time) {
        self.timers.insert((due, dest));
        self.watches.insert(dest, Watch { due, ..watch });
    }

    fn visit(&mut self, node: &mut Node<'_>, dest: NodeId, meter: &impl Meter) {
        let now = node.now;
        let mut watch = self.take_watch(dest).unwrap_or(Watch {
            stage: Stage::Waiting,
            best: None,
            since: now,
            due: now,
            retry: now,
            tried_gain: Metric::ZERO,
            failures: 0,
            wide: false,
            sounded: false,
            measured: None,
        });
        let due = match watch.stage {
            Stage::Queued(_) => Some(Time::NEVER),
            Stage::Claiming(_) => self.step_round(node, &mut watch),
            _ => self.consider(node, dest, &mut watch, meter),
        };
        if let Some(due) = due {
            self.keep_watch(dest, watch, due);
        }
    }

    /// Gives the time at which to look again, unless there is nothing more to do.
    fn consider(
        &mut self,
        node: &mut Node<'_>,
        dest: NodeId,
        watch: &mut Watch,
        meter: &impl Meter,
    ) -> Option<Time> {
        let (now, routes) = (node.now, &mut *node.routes);
        let (best, gain) = routes.better(dest)?;
        if watch.best.replace(best.link) != Some(best.link) {
            watch.since = now;
        }
        let held = routes.held_for(now, dest);
        if held > Span::ZERO {
            watch.stage = Stage::Waiting;
            return Some(now + held);
        }
        let settling = routes.is_settling(now, dest);
        let escaping = gain.0 > LAST_RESORT.0 / 2;
        // A last resort that has worked for a whole window will do until its term ends, and that may be soon.
        if escaping && !settling && best.metric.0 % LAST_RESORT.0 >= (best.metric + gain).0 % LAST_RESORT.0 {
            return None;
        }
        let unclaimed = escaping || !routes.law.claims;
        if gain.0 / 3 > watch.tried_gain.0 / 2 && (watch.failures > 0 || !watch.sounded) {
            (watch.retry, watch.tried_gain) = (now, gain);
        }
        let (idle, counts) = match &watch.stage {
            Stage::Waiting if now < watch.retry => return Some(watch.retry),
            Stage::Measuring(since, _) if now < *since + MEASURE && !unclaimed => {
                return Some(*since + MEASURE);
            }
            Stage::Idle(seen) if now - *seen < MEASURE => (true, None),
            stage => {
                let counts = meter.buckets(dest);
                let unchanged = matches!(stage, Stage::Measuring(since, before) if **before == counts && now - *since >= MEASURE);
                let idle = unchanged || counts == [0; BUCKETS];
                if idle {
                    watch.stage = Stage::Idle(now);
                }
                (idle, Some(counts))
            }
        };
        if let Some(counts) = counts.filter(|_| !idle && !unclaimed) {
            let Stage::Measuring(since, before) = &watch.stage else {
                watch.stage = Stage::Measuring(now, counts.into());
                return Some(now + MEASURE);
            };
            let rate = |bucket: usize| {
                f64::from(counts[bucket].wrapping_sub(before[bucket])) / (now - *since).as_secs()
            };
            let mut traffic = Traffic(std::array::from_fn(rate));
            if let Some(earlier) = watch.measured.replace(traffic.0.into()) {
                let active = traffic.0.iter_mut().zip(*earlier).filter(|(rate, _)| **rate > 0.0);
                active.for_each(|(rate, earlier)| *rate = steady_rate(*rate, earlier));
            }
            self.queue.insert((traffic.sum(u64::MAX) as u64, dest));
            watch.stage = Stage::Queued(traffic.into());
            return Some(Time::NEVER);
        }

        let pinned = self.pins.get(&dest).copied().filter(|_| !escaping).unwrap_or_default();
        let mut dwell = if settling { Span::ZERO } else { routes.law.dwell };
        if !best.feasible && !escaping {
            // The neighbour may route through us, and look better only until it has heard our latest metric.
            dwell = dwell.max(routes.echo_time(best.link));
        }
        let ready = pinned.max(watch.since + dwell);
        if now >= ready {
            routes.ask_to_use(now, dest, best.link, if escaping { Haste::Repair } else { Haste::Answer });
        }
        if now < ready {
            Some(ready)
        } else if routes.switch(now, dest, NextHops::One(best.link), Cause::Better, !idle) {
            None
        } else {
            Some(now + ASK_AGAIN)
        }
    }

    fn start_round(&mut self, node: &mut Node<'_>, dest: NodeId) {
        let Some(mut watch) = self.take_watch(dest) else { return };
        let Stage::Queued(traffic) = std::mem::replace(&mut watch.stage, Stage::Waiting) else { return };
        self.next_ticket = (self.next_ticket + TICKETS) % (1 << 14);
        let active = traffic.active();
        let due = match Round::start(node.now, node.routes, (dest, *traffic), self.next_ticket, watch.wide) {
            Some(mut round) => {
                if !node.routes.is_settling(node.now, dest)
                    && node.routes.worsened_further_on(dest, watch.since)
                {
                    round.patient_until = watch.since + YIELD_FOR;
                }
                round.sounded = watch.sounded;
                self.rounds += 1;
                watch.stage = Stage::Claiming(round.into());
                node.now
            }
            None => {
                move_idle_buckets(node, dest, active);
                watch.back_off(node.now, STAYED_RETRY)
            }
        };
        self.keep_watch(dest, watch, due);
    }

    fn step_round(&mut self, node: &mut Node<'_>, watch: &mut Watch) -> Option<Time> {
        let Stage::Claiming(round) = &mut watch.stage else { return None };
        round.pinned |=
            self.pins.get(&round.dest_and_active_buckets().0).is_some_and(|&until| node.now < until);
        let mut out = Vec::new();
        let outcome = round.step(node, &mut self.surveyor, &mut out);
        let (deadline, (dest, active)) = (round.deadline, round.dest_and_active_buckets());
        node.routes.counters.claims_sent += out.len() as u64;
        out.into_iter().for_each(|claim| self.carry(node, claim));
        let Some(outcome) = outcome else { return Some(deadline) };
        self.rounds -= 1;
        if outcome == Outcome::Stayed && node.routes.better(dest).is_some_and(|(_, gain)| gain > MAKE_WAY) {
            move_idle_buckets(node, dest, active);
        }
        watch.stage = Stage::Waiting;
        watch.wide =
            matches!(outcome, Outcome::Widen | Outcome::Stuck | Outcome::Barred | Outcome::Sounding(_));
        match outcome {
            Outcome::Moved => None,
            Outcome::Widen => Some(node.now),
            Outcome::Sounding(until) => {
                (watch.retry, watch.sounded) = (until, true);
                Some(until)
            }
            Outcome::Early => {
                watch.retry = watch.since + YIELD_FOR;
                Some(watch.retry)
            }
            Outcome::Stuck => Some(watch.back_off(node.now, STUCK_RETRY)),
            Outcome::Barred | Outcome::Stayed => Some(watch.back_off(node.now, STAYED_RETRY)),
        }
    }
}

/// A bucket's rate, from two measurements. TCP all but pauses now and then, and must not pass for a light flow that
/// fits anywhere. But the larger of two that differ only by a few packets is too high, and too little would move.
fn steady_rate(one: Rate, other: Rate) -> Rate {
    let (least, most) = (one.min(other), one.max(other));
    if most > 1.5 * least { most } else { least.midpoint(most) }
}

/// Gives the buckets that carry nothing to the best link.
fn move_idle_buckets(node: &mut Node<'_>, dest: NodeId, active: u64) {
    let Some(((best, _), hops)) = node.routes.better(dest).zip(node.routes.table.next_hops(dest)) else {
        return;
    };
    let hops = hops.with(!active, best.link);
    node.routes.ask_to_use(node.now, dest, best.link, Haste::Answer);
    node.routes.switch(node.now, dest, hops, Cause::Better, false);
}

impl Watch {
    fn back_off(&mut self, now: Time, most: Span) -> Time {
        self.retry = now + (FIRST_RETRY * (1 << self.failures.min(10))).min(most);
        self.failures = self.failures.saturating_add(1);
        self.retry
    }
}
