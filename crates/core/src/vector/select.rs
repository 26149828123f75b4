//! Repairs a destination's next hop, and decides what to announce about it.

use super::dest::{Dest, bit};
use super::margins::{could_contend, dead_band, least_gain, margin, spans_last_resort};
use super::slots::Slot;
use super::{SETTLING, Urgency, Vector};
use crate::link::FAILED;
use crate::{Cause, Event, Label, LinkId, Metric, NodeId, Span, Time};

/// One neighbour's route to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    pub metric: Metric,
    pub link: LinkId,
    pub feasible: bool,
}

/// A route takes up no invitation that has less than this left to run. News of a change of topology has
/// spread by then, so a gain that shows so late has some other cause.
const STALE: Span = Span::secs(2);
/// A flow may return to a path in two steps, by a relay's change and then by ours. Steps within this time are one
/// move, so a return that can wait does so for this much beyond the hold.
const ONE_MOVE: Span = Span::secs(1);

impl Vector {
    fn candidate_at(&self, slot: Slot, link: LinkId) -> Option<Candidate> {
        let heard = self.row(slot).get(link.index())?;
        let metric = self.metric_by(slot, link);
        let in_use = self.dests[slot].next_hop == Some(link);
        let feasible = heard.label < if in_use { self.dests[slot].label } else { self.label_to_beat(slot) };
        #[cfg(feature = "sabotage")]
        let feasible = feasible || self.ignore_feasibility;
        (metric.is_finite() && self.is_in_scope(slot, link)).then_some(Candidate { metric, link, feasible })
    }

    pub(super) fn candidates_at(&self, slot: Slot) -> impl Iterator<Item = Candidate> {
        (0..self.peers.len()).filter_map(move |index| self.candidate_at(slot, LinkId(index as u16)))
    }

    pub fn candidates(&self, dest: NodeId) -> impl Iterator<Item = Candidate> {
        self.way(dest).into_iter().flat_map(|slot| self.candidates_at(slot))
    }

    /// The best route to `dest` and its gain over the one in use, if that gain is more than noise. Links that
    /// the route avoids are left out, but unfeasible neighbours are not. A destination that is in doubt has no
    /// better route.
    pub fn better(&self, dest: NodeId) -> Option<(Candidate, Metric)> {
        self.better_at(self.way(dest)?)
    }

    fn better_at(&self, slot: Slot) -> Option<(Candidate, Metric)> {
        if self.doubts.contains_key(&slot) || self.dests[slot].member.retiring {
            return None;
        }
        let best = self.candidates_at(slot).filter(|it| !self.avoids(slot, it.link)).min()?;
        let present = self.dests[slot].metric;
        (present.is_finite() && best.metric + least_gain(best.metric) < present)
            .then_some((best, present - best.metric))
    }

    /// What is left of the destination's settling window.
    pub fn window(&self, now: Time, dest: NodeId) -> Span {
        let slots = self.slot(dest).into_iter().chain(self.way(dest));
        slots.map(|slot| self.dests[slot].settle_until - now).max().unwrap_or_default()
    }

    /// When the route's metric last rose by more than noise.
    pub fn worsened(&self, dest: NodeId) -> Time {
        self.way(dest).map_or(Time(0), |slot| self.dests[slot].worsened)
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
        self.way(dest).is_some_and(|slot| self.may_settle_at(now, slot))
    }

    fn may_settle_at(&self, now: Time, slot: Slot) -> bool {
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

    /// Whether the path in use has a hole or loses over half, and another path does not.
    fn is_dark(&self, slot: Slot) -> bool {
        self.dests[slot].metric > FAILED && self.better_at(slot).is_some_and(|(_, gain)| gain > FAILED)
    }

    /// Whether the route left this link less than a hold ago, so that none of its flows may be sent back
    /// there. A settling window lifts that ban, and so does a path in use that has failed.
    /// A route that went round a suspect link asked for no room, so flows that `spill` may return to that one.
    pub fn has_left(&self, now: Time, dest: NodeId, link: LinkId, spill: bool) -> bool {
        let is_excused = |slot| spill && self.evaded.contains_key(&slot);
        self.way(dest).is_some_and(|slot| self.dests[slot].left == Some(link) && !is_excused(slot))
            && now - self.changed(dest) < self.law.hold + if spill { Span::ZERO } else { ONE_MOVE }
            && self.metric(dest) < FAILED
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
        if self.may_settle_at(now, slot) || self.is_dark(slot) {
            Span::ZERO
        } else {
            self.dests[slot].hold_until - now
        }
    }

    /// Notes that the hold keeps the route from a path with this `metric`.
    pub fn forgo(&mut self, dest: NodeId, metric: Metric) {
        if let Some(slot) = self.way(dest) {
            self.forgone.entry(slot).and_modify(|it| *it = metric.min(*it)).or_insert(metric);
        }
    }

    /// Starts the route's hold, unless one is running. Returns whether it did, and so whether the route may
    /// make an optional change.
    pub fn begin_hold(&mut self, now: Time, dest: NodeId) -> bool {
        let free = self.hold_left(now, dest) == Span::ZERO;
        if free {
            self.restart_hold(now, dest);
        }
        free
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

    /// Moves the route from a next hop that still works to `link`, and returns whether it did. Every such
    /// move goes through here, so the hold and feasibility always apply.
    pub fn switch(&mut self, now: Time, dest: NodeId, link: LinkId) -> bool {
        self.way(dest).is_some_and(|slot| self.switch_at(now, slot, link))
    }

    pub(super) fn switch_at(&mut self, now: Time, slot: Slot, link: LinkId) -> bool {
        let feasible = self.candidate_at(slot, link).is_some_and(|candidate| candidate.feasible);
        let (settling, old) = (self.may_settle_at(now, slot), self.dests[slot].next_hop);
        let is_fixed = self.is_origin(slot) || self.dests[slot].member.retiring;
        if !feasible || old == Some(link) || is_fixed || self.held_at(now, slot) > Span::ZERO {
            return false;
        }
        if !settling {
            self.hold(now, slot);
            if self.is_dark(slot) {
                self.evaded.insert(slot, now + SETTLING);
            }
        }
        self.install(now, slot, Some(link), if settling { Cause::Settle } else { Cause::Better });
        self.dests[slot].left = old.filter(|_| !settling);
        self.select(now, slot);
        true
    }

    pub(super) fn install(&mut self, now: Time, slot: Slot, link: Option<LinkId>, cause: Cause) {
        let Dest { id: dest, settle_until, invited_until, inviters, mended_until, .. } = self.dests[slot];
        // Our updates invite others only while the path in use has been mended. Any other path may be a gain that has
        // merely waited for our hold, and no change of topology lets their routes follow.
        self.dests[slot].mended_until = match self.dests[slot].next_hop.and(link) {
            Some(link) if inviters & bit(link) != 0 => {
                invited_until.max(self.peers[link.index()].mended_until)
            }
            Some(link) => self.peers[link.index()].mended_until,
            None => mended_until.max(invited_until),
        };
        if cause != Cause::Better {
            self.dests[slot].settle_until = settle_until.max(invited_until);
            self.dests[slot].hold_until = Time(0);
        } else {
            self.last_switch = now;
        }
        (self.dests[slot].changed, self.dests[slot].left, self.dests[slot].next_hop) = (now, None, link);
        self.forgone.remove(&slot);
        if self.dests[slot].is_group() {
            self.subscribe(now, dest, link);
            return self.lead_members(now, dest, cause);
        }
        self.table.set_next_hop(dest, link);
        self.table_version += 1;
        self.rerouted.insert(dest.0.into());
        self.report_change(Event::Route { dest, cause });
    }

    /// Brings one destination up to date: repairs its route, announces any change, and answers or sends
    /// requests.
    pub(super) fn select(&mut self, now: Time, slot: Slot) {
        let is_done = match self.dests[slot].is_group() {
            true => self.originate(now, slot),
            false => self.follow(now, slot, Cause::Repair),
        };
        if !is_done {
            self.select_own(now, slot);
        }
    }

    /// Whether the route ends at this node.
    pub(super) fn is_origin(&self, slot: Slot) -> bool {
        slot == 0 || self.dests[slot].is_group() && self.originates(self.dests[slot].id)
    }

    /// Does the work of [`Self::select`] for a route that is chosen among the neighbours' announcements.
    pub(super) fn select_own(&mut self, now: Time, slot: Slot) {
        self.repair(now, slot);
        if self.evade(now, slot) {
            return;
        }
        let next_hop = self.dests[slot].next_hop;
        let (metric, natural) = next_hop.map_or((Metric::INFINITE, Label::UNSET), |link| {
            let (heard, peer) = (self.row(slot)[link.index()], &self.peers[link.index()]);
            (self.metric_by(slot, link), heard.label.behind(peer.outbox.distance.into()))
        });
        let dest = &mut self.dests[slot];
        if metric > dest.metric + least_gain(dest.metric) {
            dest.worsened = now;
        }
        dest.metric = metric;
        self.publish(now, slot, natural);

        let mut is_restless = false;
        match self.candidates_at(slot).min() {
            Some(best) if next_hop.is_none() => {
                self.starved.insert(slot);
                self.ask_to_use_at(now, slot, best.link, Urgency::Rescue);
            }
            best => {
                self.starved.remove(&slot);
                is_restless = best.is_some_and(|best| best.metric + least_gain(best.metric) < metric);
            }
        }
        if let Some(link) = next_hop {
            // A route that is looking for a way round has none to offer. If it lowered its label meanwhile, the
            // answers to its own requests would no longer be feasible.
            if !self.evading.contains_key(&(slot, link)) {
                self.serve(now, slot, natural);
            }
            self.fetch_record(now, slot, self.row(slot)[link.index()].edition);
        }
        self.serve_in_group(now, slot);
        if is_restless {
            self.report_restless(now, slot);
        }
    }

    /// A group's route that no node's follows carries no traffic, so it moves without asking for room.
    fn report_restless(&mut self, now: Time, slot: Slot) {
        if let Some(node) = self.representative(slot) {
            self.restless.push(node);
        } else if let Some((best, _)) = self.better_at(slot).filter(|_| self.held_at(now, slot) == Span::ZERO)
            && !self.switch_at(now, slot, best.link)
        {
            self.ask_to_use_at(now, slot, best.link, Urgency::Answer);
        }
    }

    /// If the next hop is gone or no longer feasible, replaces it with the best feasible one, or with none.
    fn repair(&mut self, now: Time, slot: Slot) {
        let next_hop = self.dests[slot].next_hop;
        if next_hop.and_then(|link| self.candidate_at(slot, link)).is_some_and(|it| it.feasible) {
            return;
        }
        if next_hop.is_some() {
            self.renew_doubt(slot);
        }
        // No cycle can pass through a leaf, so it need not go without a route while it asks for a lower label.
        if self.never_transit && !self.candidates_at(slot).any(|candidate| candidate.feasible) {
            self.dests[slot].label = Label::UNSET;
        }
        let feasible = self.candidates_at(slot).filter(|candidate| candidate.feasible);
        // If the next hop has retracted, so will the neighbours behind it. One that is a link's length under our
        // own label is under the next hop's too, and cannot be among them.
        let retracted = next_hop.map(|link| &self.peers[link.index()]).filter(|peer| peer.cost.is_finite());
        let may_be_behind = |it: &Candidate| {
            let label = self.row(slot)[it.link.index()].label;
            retracted.is_some_and(|peer| label.behind(peer.outbox.distance.into()) > self.dests[slot].label)
        };
        let penalties = |it: &Candidate| it.metric - it.metric.plain();
        let best =
            feasible.min_by_key(|it| (self.avoids(slot, it.link), penalties(it), may_be_behind(it), *it));
        let cause = match (next_hop, best) {
            (None, None) => return,
            (Some(_), None) => Cause::Lost,
            (None, Some(_)) => Cause::Found,
            (Some(_), Some(_)) => Cause::Repair,
        };
        self.install(now, slot, best.map(|best| best.link), cause);
    }

    /// Queues updates for the neighbours if the metric has changed enough. `natural` is the next hop's label
    /// plus the link's distance.
    pub(super) fn publish(&mut self, now: Time, slot: Slot, natural: Label) {
        if self.is_evading(slot)
            && self.dests[slot].metric.is_finite()
            && self.dests[slot].announced.is_finite()
        {
            return;
        }
        let dest = &mut self.dests[slot];
        if dest.member.retiring
            || dest.is_group() && !self.groups.all[&dest.id].known && dest.metric.is_finite()
        {
            return;
        }
        dest.member.offered |= dest.metric.is_finite() && !self.never_transit;
        let change = dest.metric.0.abs_diff(dest.announced.0);
        let lost_or_found = dest.metric.is_finite() != dest.announced.is_finite();
        if change <= dead_band(dest.metric.min(dest.announced)) && !lost_or_found {
            return;
        }
        let (shorter, rise) = (dest.metric.min(dest.announced), dest.metric - dest.announced);
        (dest.announced, dest.label) = (dest.metric, dest.label.min(natural));
        dest.sweeps_lost = 0;
        self.retracted_by.remove(&slot);
        let is_return = rise == Metric::ZERO && dest.mended_until >= dest.settle_until.max(now);
        if !dest.metric.is_finite() && self.doubts.contains_key(&slot) {
            self.retract_doubted(now, slot);
        } else if spans_last_resort(Metric(change)) {
            let can_wait = self.is_late && is_return;
            self.tell_all(now, slot, if can_wait { Urgency::News } else { Urgency::Repair });
        } else if self.table.transit {
            let row = &self.heard[self.dests[slot].row as usize * self.peers.len()..];
            for (peer, heard) in self.peers.iter_mut().zip(row).filter(|(peer, _)| peer.is_up()) {
                // The neighbour's own route may be rising by as much, and our old metric would then attract it.
                if could_contend(shorter + peer.outbox.way_back(), heard.metric + rise) {
                    peer.outbox.mark(now, slot, Urgency::News);
                } else {
                    peer.outbox.mark_aside(now, slot);
                }
            }
        }
    }

    pub(super) fn tell_all(&mut self, now: Time, slot: Slot, urgency: Urgency) {
        if self.table.transit || slot == 0 {
            for peer in self.peers.iter_mut().filter(|peer| peer.is_up()) {
                peer.outbox.mark(now, slot, urgency);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Update;
    use crate::{Capabilities, EpochTag, Law, Port};

    #[test]
    fn only_a_leaf_replaces_a_retracted_route_with_an_unfeasible_one_at_once() {
        for is_leaf in [false, true] {
            let (mut vector, now, dest) = (Vector::new(NodeId(1), Law::NEAP), Time(1), NodeId(9));
            vector.never_transit = is_leaf;
            for link in 0..2 {
                let (tag, capabilities) = (EpochTag(1), Capabilities::OURS);
                let port = Port { neighbour: NodeId(2 + link), inbound: tag, outbound: tag, capabilities };
                vector.widen();
                vector.link_up(now, LinkId(link), port, Metric(10), Metric(10));
            }
            for (link, metric, rank) in [(0, Metric(5), 5), (1, Metric(500), 500), (0, Metric::INFINITE, 5)] {
                let (label, settle) = (Label::new(0, rank), Span::ZERO);
                let update = Update { dest, metric, label, settle, after_failure: false, edition: None };
                vector.hear(now, LinkId(link), now, update);
                vector.choose(now);
            }
            assert_eq!(vector.table.next_hop(dest), is_leaf.then_some(LinkId(1)));
        }
    }
}
