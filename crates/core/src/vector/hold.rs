//! Decides when a route may change.
//!
//! A route that changes for a mere gain starts its *hold*, and may not change again for a minute. A route whose next
//! hop is gone is repaired whatever its hold. Any other change within the hold needs an [`Excuse`].
//! A change of a tunnel's delay is none, since a delay that swings would then move routes twice a minute.
//!
//! The hold binds the route's flows too, although they may be on detours. An ingress asks for their [`Freedom`], and
//! calls [`Vector::begin_move`] before it moves any. Flows that a failed path drops leave it whatever their hold.

use super::Vector;
use super::dest::{Dest, bit};
use super::margins::{could_contend, margin};
use super::slots::Slot;
use crate::link::FAILED;
use crate::{LinkId, Metric, NodeId, Span, Time};

/// The length of a settling window: how long after a change of topology routes may change in spite of their
/// holds. Noticing the change may itself take two seconds, and the network must be steady after ten.
pub(crate) const SETTLING: Span = Span::millis(7500);
/// Flows may retreat from a new policer for this long.
const RETREAT: Span = Span::secs(5);
/// A route takes up no invitation that has less than this left to run, and no flow moves for a second time so late in
/// a window. News of a change of topology has spread by then, so a gain that shows so late has some other cause.
const STALE: Span = Span::secs(2);
/// A flow may return to a path in two steps, by a relay's change and then by ours. Steps within this time are one
/// move, so a return that can wait does so for this much beyond the hold. A move also takes up to this long.
const ONE_MOVE: Span = Span::secs(1);

/// Why a route may take another next hop, or its flows another path, although it is on hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Excuse {
    /// A tunnel or a node on its path has just come, gone or failed, which opens a *settling window*. Or one has come
    /// on a better path, which *invites* the route there. The route may change at once, and that ends its hold.
    Topology,
    /// Its path has a hole or loses over half, and another does not. The change starts a new hold.
    Dark,
    /// A tunnel on its path has just shown its first policer, which only traffic could reveal. Flows may leave the
    /// overflow, which starts a new hold. Nothing may change for a gain.
    Policer,
    /// Flows are in an overflow after a change of topology that has not moved the next hop, or after a move that
    /// asked for no room. They may leave it, which starts a new hold.
    Displaced,
    /// The route's own new flows have made a tunnel overflow. Those that have not moved within the hold may leave it,
    /// which starts a new hold.
    Growth,
}

/// Why an ingress is about to move flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Motive {
    /// Another path is better. Such a move can wait, so it never breaks a hold.
    Gain,
    /// Their tunnel is full. `is_own_doing` says that the route's new flows, or a tunnel's return, call for the move.
    Overflow { is_own_doing: bool },
}

/// What an ingress knows of a route's hold beyond what the vector does.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FlowHold {
    /// The end of the settling windows that the tunnels on the flows' paths have reported.
    pub reported_until: Time,
    /// The end of the hold of flows that are all on detours. A repair of the next hop ends the vector's hold, but has
    /// not moved those flows, and so must not free them.
    pub held_until: Time,
}

/// How far the hold leaves a route's flows free, at one moment. Each span is what is left of a window or a hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Freedom {
    /// The settling window of the vector's path, if flows have used that path since it opened.
    settling: Span,
    /// The same, or the window after a change of the next hop that asked for no room.
    on_vector: Span,
    reported: Span,
    pub hold_left: Span,
    pub has_met_policer: bool,
}

impl Freedom {
    /// For how much longer the flows may leave an overflow, and correct that move.
    pub fn excused_for(&self) -> Span {
        self.on_vector.max(self.reported)
    }

    /// Whether the flows must stay on a tunnel that is full.
    pub fn is_held(&self, is_overflowing: bool) -> bool {
        self.hold_left > Span::ZERO
            && !(is_overflowing && self.has_met_policer)
            && if is_overflowing { self.excused_for() } else { self.on_vector } == Span::ZERO
    }

    /// Whether a change of topology has the routes settling, so that a flow may even go back to a path that it has
    /// left.
    pub fn is_settling(&self) -> bool {
        self.excused_for() > STALE
    }

    /// Whether a flow that has moved within the hold may move again.
    pub fn may_move_again(&self) -> bool {
        self.is_settling() || self.has_met_policer
    }

    fn excuse(&self, motive: Motive) -> Option<Excuse> {
        match motive {
            // Lost traffic was placed in haste, and putting that right takes several steps. So they start no hold.
            Motive::Gain if self.settling > ONE_MOVE && self.hold_left == Span::ZERO => {
                Some(Excuse::Topology)
            }
            Motive::Overflow { .. } if self.settling > Span::ZERO => Some(Excuse::Topology),
            Motive::Overflow { .. } if self.excused_for() > Span::ZERO => Some(Excuse::Displaced),
            Motive::Overflow { is_own_doing: true } => Some(Excuse::Growth),
            Motive::Overflow { .. } if self.has_met_policer => Some(Excuse::Policer),
            _ => None,
        }
    }
}

/// Whether a change of topology whose window ends at `until` bears on flows that last `used` its path then.
pub(crate) fn bears(used: Time, until: Time) -> bool {
    used + SETTLING >= until
}

impl Vector {
    /// The freedom of the flows to `dest`, which last `used` the vector's path then.
    pub fn freedom(&self, now: Time, dest: NodeId, flows: FlowHold, used: Time) -> Freedom {
        let borne = |window: Span| if bears(used, now + window) { window } else { Span::ZERO };
        Freedom {
            settling: borne(self.window(now, dest)),
            on_vector: borne(self.spill_window(now, dest)),
            reported: flows.reported_until - now,
            hold_left: self.hold_left(now, dest).max(flows.held_until - now),
            has_met_policer: self.has_met_policer(now, dest),
        }
    }

    /// Starts or ends the hold for a move of flows to `dest`. Returns false if the hold forbids the move.
    pub fn begin_move(&mut self, now: Time, dest: NodeId, freedom: Freedom, motive: Motive) -> bool {
        match freedom.excuse(motive) {
            Some(Excuse::Topology) => self.end_hold(dest),
            None if freedom.hold_left > Span::ZERO => return false,
            _ => self.restart_hold(now, dest),
        }
        true
    }

    pub(super) fn excuse(&self, now: Time, slot: Slot) -> Option<Excuse> {
        match () {
            () if self.is_settling(now, slot) => Some(Excuse::Topology),
            () if self.is_dark(slot) => Some(Excuse::Dark),
            () => None,
        }
    }

    /// Whether the route to `dest`, or the group's route that it follows, has just met a policer. A change of either
    /// route since then has been its one retreat.
    fn has_met_policer(&self, now: Time, dest: NodeId) -> bool {
        let Some(own) = self.slot(dest).filter(|_| !self.policed.is_empty()) else { return false };
        self.way(dest).into_iter().chain([own]).any(|slot| {
            let hold_until = self.dests[slot].hold_until.max(self.dests[own].hold_until);
            let news = self.policed.get(&slot);
            news.is_some_and(|it| now < it.since + RETREAT && hold_until <= it.since + self.law.hold)
        })
    }

    /// What is left of the destination's settling window.
    pub fn window(&self, now: Time, dest: NodeId) -> Span {
        let slots = self.slot(dest).into_iter().chain(self.way(dest));
        slots.map(|slot| self.dests[slot].settle_until - now).max().unwrap_or_default()
    }

    /// What is left of the route's hold, even if a settling window lets the route change meanwhile.
    pub fn hold_left(&self, now: Time, dest: NodeId) -> Span {
        self.slot(dest).map_or(Span::ZERO, |slot| self.dests[slot].hold_until - now)
    }

    /// When the next hop changed, if the route is still on the hold that this started.
    pub fn switched(&self, now: Time, dest: NodeId) -> Option<Time> {
        let Dest { changed, hold_until, .. } = self.dests[self.slot(dest)?];
        (now < hold_until && hold_until == changed + self.law.hold).then_some(changed)
    }

    /// Whether the next hop may change regardless of the hold, and without starting one. It may in the
    /// route's settling window, or if the best link has invited the route.
    pub fn may_settle(&self, now: Time, dest: NodeId) -> bool {
        self.way(dest).is_some_and(|slot| self.is_settling(now, slot))
    }

    fn is_settling(&self, now: Time, slot: Slot) -> bool {
        let Dest { settle_until, invited_until, inviters, metric, .. } = self.dests[slot];
        // A path that fails for a moment and comes back offers nothing new. A small gain that was waiting for the hold
        // before that goes on waiting.
        let is_news = |best: Metric| {
            self.forgone.get(&slot).is_none_or(|&it| best + margin(best) < it) || !could_contend(metric, best)
        };
        now < settle_until
            || now + STALE < invited_until
                && self
                    .better_at(slot)
                    .is_some_and(|(best, _)| inviters & bit(best.link) != 0 && is_news(best.metric))
    }

    fn is_dark(&self, slot: Slot) -> bool {
        self.dests[slot].metric > FAILED && self.better_at(slot).is_some_and(|(_, gain)| gain > FAILED)
    }

    /// Whether the route left this link less than a hold ago, so that none of its flows may be sent back
    /// there. A settling window lifts that ban, and so does a path in use that has failed.
    /// A route that went round a suspect link asked for no room, so flows that `spill` may return to that one.
    /// So may those that retreat from a new policer.
    pub fn has_left(&self, now: Time, dest: NodeId, link: LinkId, spill: bool) -> bool {
        let is_excused = |slot| spill && self.evaded.contains_key(&slot);
        self.way(dest).is_some_and(|slot| self.dests[slot].left == Some(link) && !is_excused(slot))
            && now - self.changed(dest) < self.law.hold + if spill { Span::ZERO } else { ONE_MOVE }
            && self.metric(dest) < FAILED
            && !(spill && self.has_met_policer(now, dest))
            && self.window(now, dest).max(self.link_window(now, link)) == Span::ZERO
    }

    /// Whether the best next hop is one that the route has left, and that will be open to its flows again in a moment.
    pub fn is_about_to_return(&self, now: Time, dest: NodeId) -> bool {
        self.better(dest).is_some_and(|(best, _)| {
            self.has_left(now, dest, best.link, false) && !self.has_left(now, dest, best.link, true)
        })
    }

    /// For how much longer the hold forbids another next hop. It is zero while the hold yields.
    pub fn held_for(&self, now: Time, dest: NodeId) -> Span {
        self.way(dest).map_or(Span::ZERO, |slot| self.held_at(now, slot))
    }

    pub(super) fn held_at(&self, now: Time, slot: Slot) -> Span {
        self.excuse(now, slot).map_or(self.dests[slot].hold_until - now, |_| Span::ZERO)
    }

    /// Notes that the hold keeps the route from a path with this `metric`.
    pub fn forgo(&mut self, dest: NodeId, metric: Metric) {
        if let Some(slot) = self.way(dest) {
            self.forgone.entry(slot).and_modify(|it| *it = metric.min(*it)).or_insert(metric);
        }
    }

    /// Starts a whole hold from now, even if one is running.
    pub fn restart_hold(&mut self, now: Time, dest: NodeId) {
        if let Some(slot) = self.slot(dest) {
            self.hold(now, slot);
        }
    }

    /// Ends the route's hold. A change of topology has moved the route, so its earlier change no longer
    /// counts.
    pub fn end_hold(&mut self, dest: NodeId) {
        if let Some(slot) = self.slot(dest) {
            self.dests[slot].hold_until = Time(0);
        }
    }

    /// Starts a route's hold. A member's binds its group's route too, since a change of that may move the member's.
    pub(super) fn hold(&mut self, now: Time, slot: Slot) {
        let member = self.dests[slot].member;
        let group = member.group.filter(|_| member.listings > 0).and_then(|it| self.group_slot(it));
        for slot in group.into_iter().chain([slot]) {
            self.dests[slot].hold_until = now + self.law.hold;
            self.forgone.remove(&slot);
        }
    }

    /// For how much longer flows that follow the vector to `dest` may leave a full tunnel in spite of their
    /// hold.
    pub fn spill_window(&self, now: Time, dest: NodeId) -> Span {
        let evaded = self.way(dest).and_then(|slot| self.evaded.get(&slot));
        self.window(now, dest).max(evaded.map_or(Span::ZERO, |&until| until - now))
    }
}
