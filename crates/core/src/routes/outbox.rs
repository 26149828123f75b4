//! The messages that wait to be sent to one neighbour.
//!
//! For updates, the outbox notes only which destinations have changed, and their state is read when they are
//! sent. However fast routes change and however slow the neighbour is, it gets each destination's latest
//! state once, and memory stays bounded.

use std::collections::BTreeMap;

use super::groups::Subscriptions;
use super::message_queue::MessageQueue;
use super::{Routes, SAME_NEWS, Slot};
use crate::link::HELLO_INTERVAL;
use crate::wire::{MAX_SEGMENT, Message, Request, Update};
use crate::{Capabilities, LinkId, Metric, NodeId, Span, Time};

/// The map queues no more messages on a link once this many wait for a hello. The rest wait in the map
/// itself, where a newer list replaces the older.
const BUSY: usize = 512;
/// The longest encoding of a request. It is also enough for a message that asks for a record.
const REQUEST_LEN: usize = 15;

/// How long an update that is only [`Urgency::News`] waits for the next round of hellos, on average.
const NEWS_WAIT: Span = Span(HELLO_INTERVAL.0 / 2);

/// How long a probe or a notice waits, so that all those that one event causes leave in one packet.
const LOOSE_WAIT: Span = Span::millis(3);

/// How long an *aside* waits. That is an update about a route so much longer than the neighbour's own that it
/// cannot affect the neighbour's choice. Many are replaced by a later change in that time.
const ASIDE_WAIT: Span = Span::secs(2);

/// How soon something must be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Urgency {
    /// A request for a repair, or its answer. The node that asked has no other way, so nothing will replace it.
    Rescue,
    /// Traffic is being lost until the message arrives.
    Repair,
    /// Another node is waiting for the message.
    Answer,
    /// The message can go with the next hello, and so costs no packet of its own.
    News,
}

/// A set of slots that yields them in rotation, so that a slot which is inserted often cannot hold up the
/// others.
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
    /// When the outbox should next be emptied.
    pub due: Time,
    /// Something that is due is more urgent than [`Urgency::News`].
    urgent: bool,
    /// One of the repairs is the retraction of a destination that is in doubt.
    pub has_last_word: bool,
    /// This host is short of processor time, so an [`Urgency::Answer`] waits for a hello.
    is_late: bool,
    /// One is waiting.
    has_put_off: bool,
    /// When the last round of hellos left.
    hellos_left: Time,
    /// The link's distance. Urgent messages wait longer on a longer link.
    pub distance: Span,
    /// How much shorter than `distance` the way from the neighbour to this node is, in microseconds.
    pub skew_us: i32,
    /// What is added to every metric that the neighbour is told.
    pub surcharge: Metric,
    /// Destinations whose update is more urgent than news.
    repairs: SlotSet,
    /// Destinations whose update can wait for a hello.
    news: SlotSet,
    /// Destinations whose update is an aside (see [`ASIDE_WAIT`]).
    asides: SlotSet,
    /// When all the asides become news.
    asides_due: Time,
    /// Destinations whose next update must name the edition of their record.
    pub editions: SlotSet,
    /// Requests by their destination, with whether that is a group.
    pub requests: BTreeMap<(bool, NodeId), Request>,
    pub subscriptions: Subscriptions,
    /// This leaf does not name its group, since the neighbour is too far away to be one of its gateways.
    pub hides_group: bool,
    /// Records to ask the neighbour for.
    pub wanted_records: SlotSet,
    /// Records that the neighbour has asked for, and that this node does not have yet.
    pub promised_records: SlotSet,
    /// Records that the neighbour has asked for, and that are ready to be sent.
    pub owed_records: SlotSet,
    /// The rest of a record that did not fit one segment.
    record_parts: MessageQueue,
    /// Messages that another node is waiting for, such as probes and notices.
    loose: MessageQueue,
    /// Messages that can wait for a hello, such as those of the map.
    leisurely: MessageQueue,
    pub owes_end_of_table: bool,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            due: Time::NEVER,
            urgent: false,
            has_last_word: false,
            is_late: false,
            has_put_off: false,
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
            subscriptions: Subscriptions::default(),
            hides_group: false,
            wanted_records: SlotSet::default(),
            promised_records: SlotSet::default(),
            owed_records: SlotSet::default(),
            record_parts: MessageQueue::default(),
            loose: MessageQueue::default(),
            leisurely: MessageQueue::default(),
            owes_end_of_table: false,
        }
    }

    /// The distance from the neighbour to this node, which is the least that the neighbour adds to our
    /// metrics.
    pub fn way_back(&self) -> Metric {
        Metric::from(self.distance).skewed(-self.skew_us)
    }

    /// Makes the outbox due as soon as the urgency calls for. Even a repair waits for a fraction of the
    /// link's distance. In that time the near neighbours often find another way, and the far ones never hear
    /// of the trouble.
    pub fn expedite(&mut self, now: Time, urgency: Urgency) {
        let wait = match urgency {
            Urgency::Rescue => Span::millis(1),
            Urgency::Repair => (self.distance / 8).min(Span::millis(15)) + Span::millis(1),
            Urgency::Answer if self.is_late => {
                self.has_put_off = true;
                return self.expedite(now, Urgency::News);
            }
            Urgency::Answer => (self.distance / 8).min(Span::millis(15)) + Span::millis(5),
            // Routes are chosen just after a round of hellos has been made due, so their news can still join
            // it.
            Urgency::News if now == self.hellos_left => Span::ZERO,
            Urgency::News => return,
        };
        self.urgent |= urgency != Urgency::News;
        self.due = self.due.min(now + wait);
    }

    /// Queues an update for the destination.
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

    pub fn promote_asides(&mut self) {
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
