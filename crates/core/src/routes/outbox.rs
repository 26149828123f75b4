//! What is waiting to be told to one neighbour.
//!
//! The outbox holds which destinations changed, never what they changed to. However fast routes change and
//! however slow the neighbour is, it gets each destination's latest state once, and memory stays bounded.

use std::collections::BTreeMap;

use super::message_queue::MessageQueue;
use super::{Routes, SAME_NEWS, Slot};
use crate::link::HELLO_INTERVAL;
use crate::wire::{MAX_SEGMENT, Message, Request, Update};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// More of the map than this waits in the map, where a newer list replaces the older.
const BUSY: usize = 512;
/// The longest encoding of a request, which is longer than that of a wish for a record.
const REQUEST_LEN: usize = 15;

/// How long news waits for the next round of hellos, on average.
const NEWS_WAIT: Span = Span(HELLO_INTERVAL.0 / 2);

/// Gathers the probes and notices that one event causes into one packet.
const LOOSE_WAIT: Span = Span::millis(3);

/// The wait for changes that cannot yet affect the neighbour's choice. Many are overtaken in that time.
const ASIDE_WAIT: Span = Span::secs(2);

/// How soon something must be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Urgency {
    /// Traffic is being lost until it arrives.
    Repair,
    /// Someone is waiting for it.
    Answer,
    /// It goes with the next hello, and so costs no packet of its own.
    News,
}

/// A set of slots that yields them in rotation, so that none starves.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct SlotSet {
    words: Vec<u64>,
    len: usize,
    cursor: usize,
}

impl SlotSet {
    pub fn insert(&mut self, slot: Slot) {
        if self.words.len() <= slot / 64 {
            self.words.resize(slot / 64 + 1, 0);
        }
        self.len += usize::from(!self.contains(slot));
        self.words[slot / 64] |= 1 << (slot % 64);
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.words.get(slot / 64).is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    pub fn remove(&mut self, slot: Slot) -> bool {
        let present = self.contains(slot);
        if present {
            self.words[slot / 64] &= !(1 << (slot % 64));
            self.len -= 1;
        }
        present
    }

    pub fn pop(&mut self) -> Option<Slot> {
        if self.len == 0 {
            return None;
        }
        loop {
            let ahead = self.words.get(self.cursor / 64).map(|word| word >> (self.cursor % 64));
            match ahead {
                None => self.cursor = 0,
                Some(0) => self.cursor = (self.cursor / 64 + 1) * 64,
                Some(bits) => {
                    let slot = self.cursor + bits.trailing_zeros() as usize;
                    self.cursor = slot + 1;
                    self.remove(slot);
                    return Some(slot);
                }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[derive(Clone, Debug)]
pub(super) struct Outbox {
    pub due: Time,
    /// Some of what is due is more than news.
    urgent: bool,
    /// When the last round of hellos left.
    hellos_left: Time,
    /// The link's distance, which sets how long things wait.
    pub distance: Span,
    /// How much shorter than that the way from the neighbour is, in microseconds.
    pub skew_us: i32,
    /// What is added to every metric that the neighbour is told.
    pub surcharge: Metric,
    repairs: SlotSet,
    news: SlotSet,
    /// Changes to routes that are far longer than the neighbour's own, and when they become news.
    asides: SlotSet,
    asides_due: Time,
    /// Destinations whose next update must name the edition of their record.
    pub editions: SlotSet,
    pub requests: BTreeMap<NodeId, Request>,
    pub wanted_records: SlotSet,
    /// Records that the neighbour wants: those that we do not have yet, and those that we do.
    pub promised_records: SlotSet,
    pub owed_records: SlotSet,
    /// The rest of a record that did not fit one segment.
    record_parts: MessageQueue,
    loose: MessageQueue,
    leisurely: MessageQueue,
    pub owes_end_of_table: bool,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            due: Time::NEVER,
            urgent: false,
            hellos_left: Time::NEVER,
            distance: Span::ZERO,
            skew_us: 0,
            surcharge: Metric::ZERO,
            repairs: SlotSet::default(),
            news: SlotSet::default(),
            asides: SlotSet::default(),
            asides_due: Time::NEVER,
            editions: SlotSet::default(),
            requests: BTreeMap::new(),
            wanted_records: SlotSet::default(),
            promised_records: SlotSet::default(),
            owed_records: SlotSet::default(),
            record_parts: MessageQueue::default(),
            loose: MessageQueue::default(),
            leisurely: MessageQueue::default(),
            owes_end_of_table: false,
        }
    }

    /// The least that the neighbour adds to our metrics.
    pub fn way_back(&self) -> Metric {
        Metric::from(self.distance).skewed(-self.skew_us)
    }

    /// Even a repair waits a fraction of the link's own delay. In that time the near neighbours often find
    /// another way, and the far ones never hear of the trouble.
    pub fn expedite(&mut self, now: Time, urgency: Urgency) {
        let wait = match urgency {
            Urgency::Repair => (self.distance / 8).min(Span::millis(15)) + Span::millis(1),
            Urgency::Answer => (self.distance / 8).min(Span::millis(15)) + Span::millis(5),
            // Routes are chosen just after the hellos have been made due.
            Urgency::News if now == self.hellos_left => Span::ZERO,
            Urgency::News => return,
        };
        self.urgent |= urgency != Urgency::News;
        self.due = self.due.min(now + wait);
    }

    pub fn mark(&mut self, now: Time, slot: Slot, urgency: Urgency) {
        self.asides.remove(slot);
        if urgency != Urgency::News {
            self.news.remove(slot);
            self.repairs.insert(slot);
        } else if !self.repairs.contains(slot) {
            self.news.insert(slot);
        }
        self.expedite(now, urgency);
    }

    pub fn mark_aside(&mut self, now: Time, slot: Slot) {
        if !self.is_marked(slot) {
            self.asides.insert(slot);
            self.asides_due = self.asides_due.min(now + ASIDE_WAIT);
        }
    }

    pub fn is_aside(&self, slot: Slot) -> bool {
        self.asides.contains(slot)
    }

    pub fn release_asides(&mut self) {
        while let Some(slot) = self.asides.pop() {
            self.news.insert(slot);
        }
        self.asides_due = Time::NEVER;
    }

    /// Drops what is waiting about a destination's record.
    pub fn forget(&mut self, slot: Slot) {
        for set in
            [&mut self.editions, &mut self.wanted_records, &mut self.promised_records, &mut self.owed_records]
        {
            set.remove(slot);
        }
    }

    pub fn is_marked(&self, slot: Slot) -> bool {
        self.is_aside(slot) || self.repairs.contains(slot) || self.news.contains(slot)
    }
}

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

    /// Whether all that waits would as well go with the next hello.
    pub fn can_messages_wait(&self, link: LinkId) -> bool {
        !self.peers[link.index()].outbox.urgent
    }

    pub fn are_messages_awaited(&self, link: LinkId) -> bool {
        !self.peers[link.index()].outbox.loose.is_empty()
    }

    /// The outbox of a link that is up, with this message in it unless there was no room.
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

    /// Queues a message that somebody is waiting for.
    pub fn post(&mut self, now: Time, link: LinkId, message: Message) {
        if let Some(outbox) = self.enqueue(link, message, |outbox| &mut outbox.loose) {
            (outbox.due, outbox.urgent) = (outbox.due.min(now + LOOSE_WAIT), true);
        }
    }

    /// Queues a message to go last, in a packet that is leaving anyway: with the next hello at the latest.
    pub fn post_with_hello(&mut self, link: LinkId, message: Message) {
        self.enqueue(link, message, |outbox| &mut outbox.leisurely);
    }

    /// Whether the link is up, and few enough of those are waiting.
    pub fn has_leisure(&self, link: LinkId) -> bool {
        self.peers.get(link.index()).is_some_and(|peer| peer.is_up() && peer.outbox.leisurely.len() < BUSY)
    }

    /// Hellos are about to leave.
    pub fn flush(&mut self, now: Time) {
        for outbox in self.peers.iter_mut().map(|peer| &mut peer.outbox) {
            outbox.hellos_left = now;
            if now >= outbox.asides_due {
                outbox.release_asides();
            }
            if !outbox.news.is_empty() || !outbox.leisurely.is_empty() {
                outbox.due = outbox.due.min(now);
            }
        }
    }

    /// One segment's worth of what is waiting, repairs first.
    pub fn take_messages(&mut self, now: Time, link: LinkId) -> Vec<u8> {
        let mut out = Vec::new();
        let Self { peers, dests, .. } = self;
        let outbox = &mut peers[link.index()].outbox;
        if outbox.due == Time::NEVER && outbox.news.is_empty() && outbox.leisurely.is_empty() {
            return out;
        }
        let surcharge = outbox.surcharge;
        let updates = |out: &mut Vec<u8>, limit, slots: &mut SlotSet, editions: &mut SlotSet| {
            Update::encode_run(out, limit, || {
                let slot = slots.pop()?;
                let dest = &dests[slot];
                let edition =
                    (dest.announced != Metric::INFINITE && editions.remove(slot)).then_some(dest.edition);
                let (metric, label, settle) =
                    (dest.announced + surcharge, dest.label, dest.settle_until - now);
                let after_failure = now.max(dest.mended_until + SAME_NEWS) < dest.settle_until;
                Some(Update { dest: dest.id, metric, label, settle, after_failure, edition })
            });
        };
        let limit = if outbox.requests.is_empty() { MAX_SEGMENT } else { MAX_SEGMENT / 2 };
        updates(&mut out, limit, &mut outbox.repairs, &mut outbox.editions);
        while out.len() + REQUEST_LEN <= MAX_SEGMENT {
            let Some((_, request)) = outbox.requests.pop_first() else { break };
            Message::Request(request).encode(&mut out);
        }
        outbox.loose.fill(&mut out);
        updates(&mut out, MAX_SEGMENT, &mut outbox.news, &mut outbox.editions);
        let table_sent = outbox.repairs.is_empty() && outbox.news.is_empty();
        if table_sent && out.len() + 2 <= MAX_SEGMENT && std::mem::take(&mut outbox.owes_end_of_table) {
            Message::EndOfTable.encode(&mut out);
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
        let queues_empty = outbox.requests.is_empty() && queues.iter().all(|queue| queue.is_empty());
        if table_sent && queues_empty && outbox.wanted_records.is_empty() && !outbox.owes_end_of_table {
            (outbox.due, outbox.urgent) = (Time::NEVER, false);
        }
        out
    }
}
