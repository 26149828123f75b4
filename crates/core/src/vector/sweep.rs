//! The *sweep* visits every destination once in ten seconds. It forgets those that are gone, and finds ids
//! that two nodes use.

use super::dest::{Heard, VACANT};
use super::slots::Slot;
use super::{Urgency, Vector};
use crate::wire::{MAX_HOPS, Message};
use crate::{Edition, Event, Label, LinkId, NodeId, Span, Time};

/// One sweep takes this many steps. There is a step with every round of hellos, so that comes to ten seconds.
const STEPS: usize = 50;
/// A lost route's label is kept for this many sweeps, even if every neighbour has acknowledged the
/// retraction. That half minute lets every stale route die out, so none can come back and count to infinity.
const FORGET_LABEL: u8 = 3;
/// A destination's record is forgotten after this many sweeps without a route, which take ten minutes.
const FORGET_RECORD: u8 = 60;
const ALARM_EVERY: Span = Span::secs(60);

impl Vector {
    /// Does one step of the sweep. Every message written to a neighbour before `acknowledged` has been
    /// acknowledged.
    pub fn sweep(&mut self, now: Time, acknowledged: Time) {
        // If a faulty node has used up the last seqno, requests can fail. A starved destination then gets a
        // route back only by forgetting its label, so that is done without the usual wait.
        let exhausted = |slot: &Slot| self.dests[*slot].label.seqno() == u32::MAX;
        for slot in self.starved.iter().copied().filter(exhausted).collect::<Vec<_>>() {
            if self.is_retracted(now, slot, acknowledged) {
                self.dests[slot].label = Label::UNSET;
            }
        }
        self.age_requests(now);
        self.age_doubts(now);
        self.tend_groups(now, acknowledged);
        self.sweep.step = (self.sweep.step + 1) % STEPS;
        for slot in (1 + self.sweep.step..self.dests.len()).step_by(STEPS) {
            if self.dests[slot].announced.is_finite() || self.dests[slot].next_hop.is_some() {
                self.look_for_twin(now, slot);
                // A record that is still awaited is asked for again. The neighbour may have sent another
                // edition than the one expected, if its own changed and then changed back.
                if self.fetching.remove(&slot).is_some() || self.dests[slot].is_group() {
                    self.touch(slot);
                }
                // A label that was lowered on request is known only to those that asked. Two routes that wait to be
                // retired could each take the other for its user.
                if self.groups.surplus.contains_key(&slot) && self.dests[slot].announced.is_finite() {
                    self.tell_all(now, slot, Urgency::News);
                }
            } else if self.dests[slot].id != VACANT {
                self.forget(now, slot, acknowledged);
            }
        }
    }

    /// Whether every neighbour has acknowledged that the lost route is gone.
    pub(super) fn is_retracted(&mut self, now: Time, slot: Slot, acknowledged: Time) -> bool {
        if !self.peers.iter().any(|peer| peer.outbox.is_marked(slot)) {
            self.retracted_by.entry(slot).or_insert(now);
        }
        self.retracted_by.get(&slot).is_some_and(|&sent| sent < acknowledged)
    }

    fn forget(&mut self, now: Time, slot: Slot, acknowledged: Time) {
        let retracted = self.is_retracted(now, slot, acknowledged);
        let dest = &mut self.dests[slot];
        dest.member.offered &= !retracted;
        dest.sweeps_lost = dest.sweeps_lost.saturating_add(1);
        if dest.sweeps_lost == FORGET_RECORD {
            dest.edition = Edition::UNKNOWN;
            self.fetching.remove(&slot);
            self.replace_record(slot, None);
        } else if dest.sweeps_lost > FORGET_LABEL && retracted && dest.label != Label::UNSET {
            dest.label = Label::UNSET;
            self.touch(slot);
        } else if dest.sweeps_lost > FORGET_RECORD && dest.label == Label::UNSET {
            self.sweep.disputes.remove(&slot);
            self.remove_dest(slot);
        }
    }

    /// Looks for a second node with the destination's id. Two such nodes split the network between their
    /// editions, and the nodes on the border hear both. If the same two editions are heard in two sweeps
    /// running, a clash is sent along both routes.
    ///
    /// A new edition may only be slow to spread. So the farther node of the two judges, and not while it awaits one itself.
    fn look_for_twin(&mut self, now: Time, slot: Slot) {
        let (id, ours) = (self.dests[slot].id, self.dests[slot].edition);
        let differs = |heard: &Heard| {
            heard.metric.is_finite()
                && heard.metric <= self.dests[slot].metric
                && ![ours, Edition::UNKNOWN].contains(&heard.edition)
                && !self.fetching.contains_key(&slot)
        };
        let Some(index) = self.row(slot).iter().position(differs).filter(|_| ours != Edition::UNKNOWN) else {
            self.sweep.disputes.remove(&slot);
            return;
        };
        let dispute = (ours, self.row(slot)[index].edition);
        if self.sweep.disputes.insert(slot, dispute) == Some(dispute) {
            self.post(now, LinkId(index as u16), Message::Clash { dest: id, hops: MAX_HOPS as u8 });
            self.hear_clash(now, id, MAX_HOPS as u8);
        }
    }

    pub fn hear_clash(&mut self, now: Time, dest: NodeId, hops: u8) {
        if dest == self.me() {
            self.raise_duplicate_alarm(now);
        } else if let Some((next, hops)) = self.table.next_hop(dest).zip(hops.checked_sub(1)) {
            self.post(now, next, Message::Clash { dest, hops });
        }
    }

    /// The alarm is raised again and again for as long as the other node is there.
    pub fn has_duplicate(&self, now: Time) -> bool {
        self.counters.duplicate_id_alarms > 0 && now - self.sweep.next_alarm < ALARM_EVERY
    }

    pub fn raise_duplicate_alarm(&mut self, now: Time) {
        if now >= self.sweep.next_alarm {
            self.sweep.next_alarm = now + ALARM_EVERY;
            self.counters.duplicate_id_alarms += 1;
            self.events.push_back(Event::DuplicateId);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Update;
    use crate::{EpochTag, Law, Metric, Port};

    #[test]
    fn the_slot_of_a_node_that_is_long_gone_serves_the_next() {
        let (mut vector, mut now, link) = (Vector::new(NodeId(1), Law::NEAP), Time(1), LinkId(0));
        vector.widen();
        let port = Port {
            neighbour: NodeId(2),
            inbound: EpochTag(1),
            outbound: EpochTag(1),
            capabilities: crate::Capabilities::OURS,
            is_metered: false,
        };
        vector.link_up(now, link, port, Metric(10), Metric(10));
        for dest in (3..10).map(NodeId) {
            for (metric, steps) in
                [(Metric(5), 1), (Metric::INFINITE, STEPS * usize::from(FORGET_RECORD + 2))]
            {
                let update = Update {
                    dest,
                    metric,
                    label: Label::new(0, 5),
                    settle: Span::ZERO,
                    after_failure: false,
                    edition: None,
                };
                vector.hear(now, link, now, update);
                for _ in 0..steps {
                    vector.choose(now);
                    vector.take_messages(now, link, true, |_| {});
                    now += Span::millis(200);
                    vector.sweep(now, now);
                }
                assert_eq!(vector.metric(dest), metric + Metric(10));
            }
        }
        assert_eq!(vector.dests.len(), 2);
    }
}
