//! Puts messages into the neighbours' outboxes, and fills segments from them.

use super::message_queue::MessageQueue;
use super::outbox::{Outbox, Urgency};
use super::slots::SlotSet;
use super::{Routes, SAME_NEWS};
use crate::link::HELLO_INTERVAL;
use crate::wire::{MAX_SEGMENT, Message, Update};
use crate::{Capabilities, LinkId, Metric, Span, Time};

/// The map queues no more messages on a link once this many wait for a hello. The rest wait in the map
/// itself, where a newer list replaces the older.
const BUSY: usize = 512;
/// The longest encoding of a request. It is also enough for a message that asks for a record.
const REQUEST_LEN: usize = 15;
/// How long an update that is only [`Urgency::News`] waits for the next round of hellos, on average.
const NEWS_WAIT: Span = Span(HELLO_INTERVAL.0 / 2);
/// How long a probe or a notice waits, so that all those that one event causes leave in one packet.
const LOOSE_WAIT: Span = Span::millis(3);

impl Routes {
    /// How long news takes to reach the neighbour by way of one other node, and to come back.
    pub fn echo_time(&self, link: LinkId) -> Span {
        NEWS_WAIT * 3 + self.peers[link.index()].outbox.distance * 3
    }

    /// When the link's outbox should next be emptied.
    pub fn messages_due(&self, link: LinkId) -> Time {
        self.peers[link.index()].outbox.due
    }

    pub fn hurry(&mut self, now: Time, link: LinkId) {
        if let Some(peer) = self.peers.get_mut(link.index()).filter(|peer| peer.is_up()) {
            (peer.outbox.due, peer.outbox.urgent) = (peer.outbox.due.min(now), true);
        }
    }

    /// Whether everything in the link's outbox could just as well go with the next hello.
    pub fn can_messages_wait(&self, link: LinkId) -> bool {
        !self.peers[link.index()].outbox.urgent
    }

    /// Whether the link's outbox holds a message that should not wait long for others to gather. That is one
    /// queued by [`Self::post`], or the retraction of a destination in doubt, which no later update will replace.
    pub fn are_messages_awaited(&self, link: LinkId) -> bool {
        let outbox = &self.peers[link.index()].outbox;
        outbox.has_last_word || !outbox.loose.is_empty()
    }

    /// Adds a message to one of the link's queues, or counts an overflow if there is no room. Returns the
    /// outbox, or `None` if the link is down.
    fn enqueue(
        &mut self,
        link: LinkId,
        message: Message,
        queue: fn(&mut Outbox) -> &mut MessageQueue,
    ) -> Option<&mut Outbox> {
        let outbox = &mut self.peers.get_mut(link.index()).filter(|peer| peer.is_up())?.outbox;
        self.counters.overflows += u64::from(!queue(outbox).push(&message));
        Some(outbox)
    }

    /// Queues a message that another node is waiting for.
    pub fn post(&mut self, now: Time, link: LinkId, message: Message) {
        if let Some(outbox) = self.enqueue(link, message, |outbox| &mut outbox.loose) {
            (outbox.due, outbox.urgent) = (outbox.due.min(now + LOOSE_WAIT), true);
        }
    }

    /// Queues a message to go last, in a packet that is leaving anyway: with the next hello at the latest.
    pub fn post_with_hello(&mut self, link: LinkId, message: Message) {
        self.enqueue(link, message, |outbox| &mut outbox.leisurely);
    }

    /// Has the messages that wait for a hello sent as soon as a repair would be.
    pub fn hasten(&mut self, now: Time, link: LinkId) {
        self.peers[link.index()].outbox.expedite(now, Urgency::Repair);
    }

    /// Whether the link is up and has room for more messages that wait for a hello.
    pub fn has_leisure(&self, link: LinkId) -> bool {
        self.peers.get(link.index()).is_some_and(|peer| peer.is_up() && peer.outbox.leisurely.len() < BUSY)
    }

    /// Makes the messages that were waiting for a hello due. Call it when a round of hellos is about to
    /// leave.
    pub fn flush(&mut self, now: Time) {
        for outbox in self.peers.iter_mut().map(|peer| &mut peer.outbox) {
            (outbox.hellos_left, outbox.is_late) = (now, self.is_late);
            if now >= outbox.asides_due {
                outbox.promote_asides();
            }
            if std::mem::take(&mut outbox.has_put_off)
                || !outbox.news.is_empty()
                || !outbox.leisurely.is_empty()
            {
                outbox.due = outbox.due.min(now);
            }
        }
    }

    /// Takes one segment's worth of messages from the link's outbox, repairs first.
    pub fn take_messages(&mut self, now: Time, link: LinkId) -> Vec<u8> {
        let mut out = Vec::new();
        let knows_groups = self.table.port(link).is_some_and(|it| it.capabilities.has(Capabilities::GROUPS));
        let Self { peers, dests, groups, .. } = self;
        let outbox = &mut peers[link.index()].outbox;
        if outbox.due == Time::NEVER && outbox.news.is_empty() && outbox.leisurely.is_empty() {
            return out;
        }
        let (surcharge, hides_group) = (outbox.surcharge, outbox.hides_group);
        let updates = |out: &mut Vec<u8>, limit, slots: &mut SlotSet, editions: &mut SlotSet| {
            Update::encode_run(out, limit, || {
                let slot =
                    std::iter::from_fn(|| slots.pop()).find(|&it| knows_groups || !dests[it].is_group())?;
                let dest = &dests[slot];
                let edition =
                    (dest.announced != Metric::INFINITE && editions.remove(slot)).then_some(dest.edition);
                let (metric, label, settle) =
                    (dest.announced + surcharge, dest.label, dest.settle_until - now);
                let after_failure = now.max(dest.mended_until + SAME_NEWS) < dest.settle_until;
                let scope = dest.scope.filter(|_| knows_groups && !hides_group);
                Some((scope, Update { dest: dest.id, metric, label, settle, after_failure, edition }))
            });
        };
        let limit = if outbox.requests.is_empty() { MAX_SEGMENT } else { MAX_SEGMENT / 2 };
        updates(&mut out, limit, &mut outbox.repairs, &mut outbox.editions);
        outbox.has_last_word &= !outbox.repairs.is_empty();
        while out.len() + REQUEST_LEN <= MAX_SEGMENT {
            match outbox.requests.pop_first() {
                Some(((true, _), request)) => Message::GroupRequest(request).encode(&mut out),
                Some((_, request)) => Message::Request(request).encode(&mut out),
                None => break,
            }
        }
        outbox.loose.fill(&mut out);
        updates(&mut out, MAX_SEGMENT, &mut outbox.news, &mut outbox.editions);
        let table_sent = outbox.repairs.is_empty() && outbox.news.is_empty();
        if table_sent && out.len() + 2 <= MAX_SEGMENT && std::mem::take(&mut outbox.owes_end_of_table) {
            Message::EndOfTable.encode(&mut out);
        }
        if table_sent {
            outbox.subscriptions.fill(&groups.all, &mut out);
        }
        while out.len() + REQUEST_LEN <= MAX_SEGMENT {
            let Some(slot) = outbox.wanted_records.pop() else { break };
            Message::WantRecord(dests[slot].id).encode(&mut out);
        }
        loop {
            outbox.record_parts.fill(&mut out);
            if !outbox.record_parts.is_empty() {
                break;
            }
            let Some(slot) = outbox.owed_records.pop() else { break };
            dests[slot].record_parts().for_each(|part| _ = outbox.record_parts.push(&part));
        }
        outbox.leisurely.fill(&mut out);
        let queues = [&outbox.loose, &outbox.record_parts, &outbox.leisurely];
        let queues_empty = outbox.requests.is_empty()
            && outbox.subscriptions.is_empty()
            && queues.iter().all(|queue| queue.is_empty());
        if table_sent && queues_empty && outbox.wanted_records.is_empty() && !outbox.owes_end_of_table {
            (outbox.due, outbox.urgent, outbox.has_put_off) = (Time::NEVER, false, false);
        }
        out
    }
}
