//! Repairs a destination's next hops, and decides what to announce about it.

use std::collections::BTreeSet;

use super::{Haste, Routes, Slot};
use crate::link::LAST_RESORT;
use crate::{Cause, Event, Label, LinkId, Metric, NextHops, NodeId, Repair, Span, Time};

/// What only an overload that has lasted for seconds adds to a metric.
const HEAVY_PRICE: Metric = Metric(100_000);

/// The gain that an optional move must bring. The hold bounds flapping, so this need only exceed the noise.
pub(crate) fn margin(metric: Metric) -> Metric {
    Metric(50 + metric.plain().0 / 128)
}

/// Whether a choice made for the sake of `old` should be made again.
pub(crate) fn is_far_better(new: Metric, old: Metric) -> bool {
    new.0 < old.0 / 4 * 3
}

/// Whether so large a difference between two metrics must come from a last resort.
pub(crate) fn spans_last_resort(difference: Metric) -> bool {
    difference.0 > LAST_RESORT.0 / 2
}

/// A change of metric that is not worth announcing. Over 64 hops the error stays under a quarter plus 1.6 ms.
fn dead_band(metric: Metric) -> u32 {
    25 + metric.plain().0 / 256
}

/// Whether a route is near enough to a neighbour's own for the neighbour to consider it.
pub(super) fn could_contend(offered: Metric, own: Metric) -> bool {
    offered <= own + Metric(own.0 / 8) + Metric(1_000)
}

/// One neighbour's route to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    pub metric: Metric,
    pub link: LinkId,
    pub feasible: bool,
}

impl Routes {
    fn candidate_at(&self, slot: Slot, link: LinkId) -> Option<Candidate> {
        let heard = self.row(slot).get(link.index())?;
        let metric = heard.metric + self.peers[link.index()].cost;
        let feasible = heard.label < self.dests[slot].label;
        #[cfg(feature = "sabotage")]
        let feasible = feasible || self.ignore_feasibility;
        metric.is_finite().then_some(Candidate { metric, link, feasible })
    }

    fn candidates_at(&self, slot: Slot) -> impl Iterator<Item = Candidate> {
        (0..self.peers.len()).filter_map(move |index| self.candidate_at(slot, LinkId(index as u16)))
    }

    pub fn candidate(&self, dest: NodeId, link: LinkId) -> Option<Candidate> {
        self.candidate_at(self.slot(dest)?, link)
    }

    pub fn candidates(&self, dest: NodeId) -> impl Iterator<Item = Candidate> {
        self.slot(dest).into_iter().flat_map(|slot| self.candidates_at(slot))
    }

    /// The candidates in an order that soon reaches different paths. The shortest often all lead through a near
    /// neighbour onto one long tunnel, so they alternate with those whose own link covers the most ground.
    pub fn varied_candidates(&self, dest: NodeId) -> Vec<Candidate> {
        let mut shortest: Vec<_> = self.candidates(dest).collect();
        shortest.sort_unstable();
        let mut furthest = shortest.clone();
        furthest.sort_by_key(|it| u64::from(it.metric.0) * 3 + u64::from(self.beyond(dest, it.link).0));
        let mut seen = BTreeSet::new();
        shortest
            .into_iter()
            .zip(furthest)
            .flat_map(<[_; 2]>::from)
            .filter(|it| seen.insert(it.link))
            .collect()
    }

    /// The metric that the neighbour on `link` announces.
    pub fn beyond(&self, dest: NodeId, link: LinkId) -> Metric {
        self.slot(dest).map_or(Metric::INFINITE, |slot| self.row(slot)[link.index()].metric)
    }

    /// The buckets whose next hop's label is not under that of the neighbour on `link`.
    pub fn buckets_not_under(&self, dest: NodeId, link: LinkId) -> u64 {
        let Some((slot, hops)) = self.slot(dest).zip(self.table.next_hops(dest)) else { return 0 };
        let label = |link: LinkId| self.row(slot).get(link.index()).map_or(Label::UNSET, |heard| heard.label);
        hops.shares().filter(|share| label(share.0) >= label(link)).fold(0, |mask, share| mask | share.1)
    }

    /// Whether this route may be far shorter than the one in use, but for a heavy price on some of its buckets.
    /// Its rank tells how short it has been.
    pub fn may_hide_shortcut(&self, dest: NodeId, it: &Candidate) -> bool {
        self.slot(dest).is_some_and(|slot| {
            let rank = Metric(self.row(slot)[it.link.index()].label.rank());
            let (shortest, worst) = (rank + self.peers[it.link.index()].cost, self.dests[slot].worst);
            shortest.0 < worst.0 / 2 && it.metric.plain() > worst.max(shortest + HEAVY_PRICE)
        })
    }

    /// The best route, and its gain over the worst one in use, if that is worth a move.
    pub fn better(&self, dest: NodeId) -> Option<(Candidate, Metric)> {
        let slot = self.slot(dest)?;
        let (best, worst) = (self.candidates_at(slot).min()?, self.dests[slot].worst);
        (worst.is_finite() && best.metric + margin(best.metric) < worst)
            .then_some((best, worst - best.metric))
    }

    /// Whether a last resort would be far shorter than `best`, and the route has been getting no worse.
    pub fn awaits_last_resort(&self, dest: NodeId, best: Candidate, since: Time) -> bool {
        let is_far_shorter =
            |it: Candidate| it.metric >= LAST_RESORT && it.metric.plain().0 < best.metric.0 / 2;
        self.slot(dest).is_some_and(|slot| self.dests[slot].worsened + Span::secs(1) < since)
            && self.candidates(dest).any(is_far_shorter)
    }

    pub fn worsened_at(&self, dest: NodeId) -> Time {
        self.slot(dest).map_or(Time(0), |slot| self.dests[slot].worsened)
    }

    /// Whether the route has got worse since then, and not on one of our own links.
    pub fn worsened_further_on(&self, dest: NodeId, since: Time) -> bool {
        let mut links = self.table.next_hops(dest).into_iter().flat_map(NextHops::shares);
        self.slot(dest).is_some_and(|slot| self.dests[slot].worsened >= since)
            && links.all(|(link, _)| self.peers[link.index()].cost_rose < since)
    }

    pub fn is_settling(&self, now: Time, dest: NodeId) -> bool {
        self.slot(dest).is_some_and(|slot| now < self.dests[slot].settle_until)
    }

    /// How long the hold forbids an optional change.
    pub fn held_for(&self, now: Time, dest: NodeId) -> Span {
        let slot = self.slot(dest).filter(|_| !self.is_settling(now, dest));
        slot.map_or(Span::ZERO, |slot| self.dests[slot].hold_until - now)
    }

    /// Makes an optional change. This is the only way to make one, so the hold and feasibility always apply.
    pub fn switch(&mut self, now: Time, dest: NodeId, hops: NextHops, cause: Cause, traffic: bool) -> bool {
        let Some(slot) = self.slot(dest) else { return false };
        let feasible =
            hops.shares().all(|(link, _)| self.candidate_at(slot, link).is_some_and(|c| c.feasible));
        if !feasible || self.held_for(now, dest) > Span::ZERO || self.table.next_hops(dest) == Some(&hops) {
            return false;
        }
        let settling = self.is_settling(now, dest);
        if !settling {
            self.dests[slot].hold_until = now + self.law.hold;
        }
        let cause = if settling && cause == Cause::Better { Cause::Settle } else { cause };
        self.install(slot, Some(hops), cause, traffic);
        self.select(now, slot);
        true
    }

    fn install(&mut self, slot: Slot, hops: Option<NextHops>, cause: Cause, traffic: bool) {
        let dest = self.dests[slot].id;
        self.table.set_next_hops(dest, hops);
        self.table_version += 1;
        self.counters.route_changes += 1;
        self.events.push_back(Event::Route { dest, cause, traffic });
    }

    pub(super) fn select(&mut self, now: Time, slot: Slot) {
        self.repair(slot);
        let id = self.dests[slot].id;
        let (mut sum, mut worst, mut natural) = (0, Metric::ZERO, Label::new(u32::MAX, 0));
        for (link, buckets) in self.table.next_hops(id).into_iter().flat_map(NextHops::shares) {
            let (heard, peer) = (self.row(slot)[link.index()], &self.peers[link.index()]);
            sum += u64::from((heard.metric + peer.cost).0) * u64::from(buckets.count_ones());
            worst = worst.max(heard.metric + peer.cost);
            natural = natural.max(heard.label.behind(peer.outbox.distance.into()));
        }
        let routed = self.table.next_hops(id).is_some();
        let dest = &mut self.dests[slot];
        (dest.metric, dest.worst) =
            if routed { (Metric((sum / 64) as u32), worst) } else { (Metric::INFINITE, Metric::INFINITE) };
        self.publish(now, slot, if routed { natural } else { Label::UNSET });

        match self.candidates_at(slot).min() {
            Some(best) if !routed => {
                self.starved.insert(slot);
                self.ask_to_use(now, id, best.link, Haste::Repair);
            }
            best => {
                self.starved.remove(&slot);
                if best.is_some_and(|best| best.metric + margin(best.metric) < worst) {
                    self.restless.push(id);
                }
            }
        }
        if routed {
            self.serve(now, slot, natural);
            self.fetch_record(now, slot);
        }
    }

    /// Gives the buckets that have no usable next hop to the best feasible one.
    fn repair(&mut self, slot: Slot) {
        let usable = |link| self.candidate_at(slot, link).is_some_and(|candidate| candidate.feasible);
        let hops = self.table.next_hops(self.dests[slot].id);
        if hops.is_some_and(|hops| hops.shares().all(|(link, _)| usable(link))) {
            return;
        }
        let best = self.candidates_at(slot).filter(|candidate| candidate.feasible).min();
        let (hops, cause) = match (hops, best) {
            (None, None) => return,
            (Some(_), None) => (None, Cause::Lost),
            (None, Some(best)) => (Some(NextHops::One(best.link)), Cause::Found),
            (Some(NextHops::One(_)), Some(best)) => (Some(NextHops::One(best.link)), Cause::Repair),
            (Some(hops), Some(best)) => {
                let links = hops.to_buckets().map(|link| if usable(link) { link } else { best.link });
                (Some(NextHops::from_buckets(links)), Cause::Repair)
            }
        };
        self.install(slot, hops, cause, true);
    }

    fn publish(&mut self, now: Time, slot: Slot, natural: Label) {
        let dest = &mut self.dests[slot];
        let change = dest.metric.0.abs_diff(dest.announced.0);
        let new_seqno = self.law.repair == Repair::EagerSeqno && natural.seqno() > dest.label.seqno();
        let lost_or_found = dest.metric.is_finite() != dest.announced.is_finite();
        if change <= dead_band(dest.metric.min(dest.announced)) && !new_seqno && !lost_or_found {
            return;
        }
        let shorter = dest.metric.min(dest.announced);
        dest.worsened = if dest.metric > dest.announced { now } else { dest.worsened };
        (dest.announced, dest.label) = (dest.metric, dest.label.min(natural));
        (dest.sweeps_lost, dest.retracted_by) = (0, Time::NEVER);
        if spans_last_resort(Metric(change)) {
            self.tell_all(now, slot, Haste::Repair);
        } else if new_seqno {
            self.tell_all(now, slot, Haste::News);
        } else if self.table.transit {
            let row = &self.heard[slot * self.peers.len()..];
            for (peer, heard) in self.peers.iter_mut().zip(row).filter(|(peer, _)| peer.is_up()) {
                if could_contend(shorter + peer.outbox.distance.into(), heard.metric) {
                    peer.outbox.mark(now, slot, Haste::News);
                } else {
                    peer.outbox.mark_aside(now, slot);
                }
            }
        }
    }

    pub(super) fn tell_all(&mut self, now: Time, slot: Slot, haste: Haste) {
        if self.table.transit || slot == 0 {
            for peer in self.peers.iter_mut().filter(|peer| peer.is_up()) {
                peer.outbox.mark(now, slot, haste);
            }
        }
    }
}
