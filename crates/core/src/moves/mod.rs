//! Optional moves: taking a better route when the one in use still works.
//!
//! Prices say where to go, and claims say how much may go. A route without traffic follows the metric after a
//! short dwell. A route with traffic moves only the buckets for which a [`round::Round`] has found room.

mod history;
mod invite;
mod plan;
mod relay;
mod round;
mod scout;
mod steering;
mod survey;
mod traffic;
mod watch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::history::History;
use self::invite::Call;
use self::round::TICKETS;
use self::steering::Steering;
use self::survey::Surveyor;
use self::watch::{Stage, Watch};
use crate::link::Link;
use crate::routes::Routes;
use crate::wire::{Claim, Look, Message, Scope, Sight};
use crate::{LinkId, Meter, NodeId, Time};

/// Rounds at once. The rest wait, largest traffic first, which bounds the control traffic that claims cause.
const MOST_ROUNDS: usize = 24;

/// The rest of the node, as the mover needs it.
pub(crate) struct Node<'a> {
    pub now: Time,
    pub routes: &'a mut Routes,
    pub links: &'a mut [Option<Link>],
    pub meter: &'a dyn Meter,
}

#[derive(Clone, Default)]
pub(crate) struct Mover {
    /// Each with the time at which it is next due.
    watches: BTreeMap<NodeId, (Watch, Time)>,
    timers: BTreeSet<(Time, NodeId)>,
    /// Destinations with measured traffic, by its rate.
    queue: BTreeSet<(u64, NodeId)>,
    rounds: usize,
    next_ticket: u32,
    hellos: u16,
    /// Messages for the mover that have just arrived.
    pub inbox: VecDeque<(LinkId, Message)>,
    /// Our own claims, back home.
    answers: Vec<Claim>,
    surveyor: Surveyor,
    steering: Steering,
    history: History,
    calls: BTreeMap<LinkId, Call>,
}

impl Mover {
    pub fn deadline(&self) -> Time {
        if self.answers.is_empty() && self.inbox.is_empty() {
            self.timers.first().map_or(Time::NEVER, |timer| timer.0).min(self.steering.deadline())
        } else {
            Time(0)
        }
    }

    /// Called with every hello.
    pub fn tend(&mut self, node: &mut Node<'_>) {
        self.steering.expire(node.now);
        self.surveyor.expire(node.now);
        self.history.step(node);
        self.look_behind_prices(node);
        for link in (0..node.links.len()).map(|index| LinkId(index as u16)) {
            self.tend_call(node, link);
        }
    }

    pub fn trace(&mut self, node: &mut Node<'_>, dest: NodeId, link: LinkId) -> Option<Vec<Sight>> {
        self.surveyor.look(node, Look { dest, scope: Scope::Whole }, link)
    }

    pub fn advance(&mut self, node: &mut Node<'_>) {
        loop {
            if let Some((from, message)) = self.inbox.pop_front() {
                self.hear(node, from, message);
            } else if let Some(steer) = self.steering.due(node.now) {
                self.steer(node, steer);
            } else if let Some(dest) = node.routes.restless.pop() {
                self.visit(node, dest);
            } else if let Some(claim) = self.answers.pop() {
                if let Some(round) = self.round(claim.dest) {
                    round.answered(&claim);
                    self.visit(node, claim.dest);
                }
            } else if let Some(&(_, dest)) = self.timers.first().filter(|timer| timer.0 <= node.now) {
                self.visit(node, dest);
            } else if self.rounds < MOST_ROUNDS
                && let Some((_, dest)) = self.queue.pop_last()
            {
                self.next_ticket = (self.next_ticket + TICKETS) % (1 << 14);
                let mut watch = self.take_watch(node.now, dest);
                let due = watch.start_round(node, self.next_ticket);
                self.rounds += usize::from(matches!(watch.stage, Stage::Claiming(_)));
                self.keep_watch(dest, watch, due);
            } else {
                return;
            }
        }
    }

    fn hear(&mut self, node: &mut Node<'_>, from: LinkId, message: Message) {
        match message {
            Message::Look(look @ Look { dest, scope: Scope::Room(demand) })
                if self.steering.is_bound_to(node, &self.history, dest, from, demand) =>
            {
                let none = Sight { look, buckets: u64::MAX, hops: Vec::new() };
                node.routes.post(node.now, from, Message::Sight(none));
            }
            Message::Look(look) => {
                let free = |node: &Node<'_>| self.steering.free_buckets(node, &self.history, look.dest);
                self.surveyor.hear_look(node, from, look, free);
            }
            Message::Sight(sight) => {
                let dest = sight.look.dest;
                if self.surveyor.hear_sight(node, from, sight) && self.round(dest).is_some() {
                    node.routes.restless.push(dest);
                }
            }
            Message::Claim(claim) => self.hear_claim(node, from, *claim),
            Message::Invitation(invitation) => self.hear_invitation(node, from, invitation),
            _ => {}
        }
    }

    fn round(&mut self, dest: NodeId) -> Option<&mut round::Round> {
        match &mut self.watches.get_mut(&dest)?.0.stage {
            Stage::Claiming(round) => Some(round),
            _ => None,
        }
    }

    fn take_watch(&mut self, now: Time, dest: NodeId) -> Watch {
        let Some((watch, due)) = self.watches.remove(&dest) else { return Watch::new(now, dest) };
        self.timers.remove(&(due, dest));
        watch
    }

    fn keep_watch(&mut self, dest: NodeId, watch: Watch, due: Time) {
        self.timers.insert((due, dest));
        self.watches.insert(dest, (watch, due));
    }

    fn visit(&mut self, node: &mut Node<'_>, dest: NodeId) {
        let (mut watch, pinned_until) = (self.take_watch(node.now, dest), self.steering.pinned_until(dest));
        watch.pinned_until = pinned_until;
        watch.flee(node, &self.history);
        let due = match &mut watch.stage {
            Stage::Queued(_) => Some(Time::NEVER),
            Stage::Claiming(round) => {
                let mut out = Vec::new();
                let outcome = round.step(node, &mut self.surveyor, node.now < pinned_until, &mut out);
                node.routes.counters.claims_sent += out.len() as u64;
                out.into_iter().for_each(|claim| self.carry(node, claim));
                self.rounds -= usize::from(outcome.is_some());
                match outcome {
                    Some(outcome) => watch.end_round(node, outcome),
                    None => Some(round.due(node.now)),
                }
            }
            _ => {
                let due = watch.consider(node, &self.history);
                if let Stage::Queued(traffic) = &watch.stage {
                    self.queue.insert((traffic.sum(u64::MAX) as u64, dest));
                }
                due
            }
        };
        if let Some(due) = due {
            self.keep_watch(dest, watch, due);
        }
    }
}
