//! Repairs a destination's next hop, and decides what to announce about it.

use std::ops::Range;

use super::dest::{Dest, bit};
use super::hold::Excuse;
use super::margins::{could_contend, dead_band, least_gain, spans_last_resort};
use super::slots::Slot;
use super::{SETTLING, Urgency, Vector};
use crate::{Cause, Event, Label, LinkId, Metric, NodeId, Span, Time};

/// One neighbour's route to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    pub metric: Metric,
    pub link: LinkId,
    pub feasible: bool,
}

impl Vector {
    fn candidate_at(&self, slot: Slot, link: LinkId) -> Option<Candidate> {
        self.candidates_among(slot, link.index()..self.peers.len().min(link.index() + 1)).next()
    }

    pub(super) fn candidates_at(&self, slot: Slot) -> impl Iterator<Item = Candidate> {
        self.candidates_among(slot, 0..self.peers.len())
    }

    fn candidates_among(&self, slot: Slot, links: Range<usize>) -> impl Iterator<Item = Candidate> {
        let (dest, row, to_beat) = (&self.dests[slot], self.row(slot), self.label_to_beat(slot));
        links.filter_map(move |index| {
            let (heard, link) = (row[index], LinkId(index as u16));
            let metric = heard.metric + self.peers[index].cost + self.too_far_penalty(dest, link);
            let feasible = heard.label < if dest.next_hop == Some(link) { dest.label } else { to_beat };
            #[cfg(feature = "sabotage")]
            let feasible = feasible || self.ignore_feasibility;
            (metric.is_finite() && self.is_in_scope(slot, link)).then_some(Candidate {
                metric,
                link,
                feasible,
            })
        })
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

    pub(super) fn better_at(&self, slot: Slot) -> Option<(Candidate, Metric)> {
        if self.doubts.contains_key(&slot) || self.dests[slot].member.retiring {
            return None;
        }
        let best = self.candidates_at(slot).filter(|it| !self.avoids(slot, it.link)).min()?;
        let present = self.dests[slot].metric;
        (present.is_finite() && best.metric + least_gain(best.metric) < present)
            .then_some((best, present - best.metric))
    }

    /// When the route's metric last rose by more than noise.
    pub fn worsened(&self, dest: NodeId) -> Time {
        self.way(dest).map_or(Time(0), |slot| self.dests[slot].worsened)
    }

    /// Moves the route from a next hop that still works to `link`, and returns whether it did. Every such
    /// move goes through here, so the hold and feasibility always apply.
    pub fn switch(&mut self, now: Time, dest: NodeId, link: LinkId) -> bool {
        self.way(dest).is_some_and(|slot| self.switch_at(now, slot, link))
    }

    pub(super) fn switch_at(&mut self, now: Time, slot: Slot, link: LinkId) -> bool {
        let feasible = self.candidate_at(slot, link).is_some_and(|candidate| candidate.feasible);
        let (excuse, old) = (self.excuse(now, slot), self.dests[slot].next_hop);
        let settling = excuse == Some(Excuse::Topology);
        let is_fixed = self.is_origin(slot) || self.dests[slot].member.retiring;
        if !feasible || old == Some(link) || is_fixed || self.held_at(now, slot) > Span::ZERO {
            return false;
        }
        if !settling {
            self.hold(now, slot);
            if excuse == Some(Excuse::Dark) {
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
        self.count_metered(slot);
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
                let port = Port {
                    neighbour: NodeId(2 + link),
                    inbound: tag,
                    outbound: tag,
                    capabilities,
                    is_metered: false,
                };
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
