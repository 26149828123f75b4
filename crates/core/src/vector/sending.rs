//! Puts messages into the neighbours' outboxes, and fills segments from them.

use super::lanes::Lane;
use super::outbox::{Outbox, Urgency};
use super::{SAME_NEWS, Vector};
use crate::link::HELLO_INTERVAL;
use crate::wire::{MAX_SEGMENT, Message, Update};
use crate::{LinkId, Metric, Span, Time};

/// The map queues no more messages on a link once this many of them wait. The rest wait in the map
/// itself, where a newer list replaces the older.
const BUSY: usize = 512;
/// The longest encoding of a request. It is also enough for a message that asks for a record.
const REQUEST_LEN: usize = 15;
/// How long an update that is only [`Urgency::News`] waits for the next round of hellos, on average.
const NEWS_WAIT: Span = Span(HELLO_INTERVAL.0 / 2);
/// How long a probe or a notice waits, so that all those that one event causes leave in one packet.
const LOOSE_WAIT: Span = Span::millis(3);

impl Vector {
    /// How long news takes to reach the neighbour by way of one other node, and to come back.
    pub fn echo_time(&self, link: LinkId) -> Span {
        NEWS_WAIT * 3 + self.peers[link.index()].outbox.distance * 3
    }

    /// When the link's outbox should next be emptied.
    pub fn messages_due(&self, link: LinkId) -> Time {
        self.peers[link.index()].outbox.due
    }

    /// When the link's [checks](Lane::is_for_checks) should leave, if its stream has room to spare.
    pub fn checks_due(&self, link: LinkId) -> Time {
        self.peers[link.index()].outbox.checks_due
    }

    /// The bytes that wait in one of the link's lanes.
    pub fn backlog(&self, link: LinkId, lane: Lane) -> usize {
        self.peers[link.index()].outbox.lanes.get(lane).bytes()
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
        outbox.has_last_word || outbox.is_awaited
    }

    /// Adds a message to its lane, or counts an overflow if there is no room. Returns the outbox and the lane, or `None`
    /// unless the message is now waiting.
    fn enqueue(&mut self, link: LinkId, message: &Message) -> Option<(&mut Outbox, Lane)> {
        let outbox = &mut self.peers.get_mut(link.index()).filter(|peer| peer.is_up())?.outbox;
        let lane = Lane::of(message);
        let is_queued = outbox.lanes.get_mut(lane).push(message);
        self.counters.overflows += u64::from(!is_queued);
        is_queued.then_some((outbox, lane))
    }

    /// Queues a message that another node is waiting for.
    pub fn post(&mut self, now: Time, link: LinkId, message: Message) {
        if let Some((outbox, lane)) = self.enqueue(link, &message) {
            outbox.send_by(lane, now + LOOSE_WAIT);
            outbox.is_awaited = true;
        }
    }

    /// Queues a message to go in a packet that is leaving anyway: with the next hello at the latest. Polls and probes
    /// that fill a segment gain nothing by waiting longer.
    pub fn post_with_hello(&mut self, link: LinkId, message: Message) {
        if let Some((outbox, lane)) = self.enqueue(link, &message)
            && lane != Lane::Map
            && outbox.lanes.get(lane).bytes() >= MAX_SEGMENT
        {
            outbox.send_by(lane, Time(0));
        }
    }

    /// Has the messages that wait for a hello sent as soon as a repair would be.
    pub fn hasten(&mut self, now: Time, link: LinkId) {
        self.peers[link.index()].outbox.expedite(now, Urgency::Repair);
    }

    /// Whether the link is up and has room for more of the map's messages.
    pub fn has_leisure(&self, link: LinkId) -> bool {
        self.peers
            .get(link.index())
            .is_some_and(|peer| peer.is_up() && peer.outbox.lanes.get(Lane::Map).len() < BUSY)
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
                || outbox.lanes.waiting().any(|lane| !lane.is_for_checks())
            {
                outbox.due = outbox.due.min(now);
            }
            if outbox.lanes.waiting().any(Lane::is_for_checks) {
                outbox.checks_due = outbox.checks_due.min(now);
            }
        }
    }

    /// Takes one segment's worth of messages from the link's outbox, repairs first. Checks get a segment of their own
    /// only if the stream `has_spare` room. `census` adds the messages of that lane.
    pub fn take_messages(
        &mut self,
        now: Time,
        link: LinkId,
        has_spare: bool,
        mut census: impl FnMut(&mut Vec<u8>),
    ) -> Vec<u8> {
        let mut out = Vec::new();
        let outbox = &mut self.peers[link.index()].outbox;
        let is_due = outbox.due != Time::NEVER || !outbox.news.is_empty();
        if !is_due && !outbox.lanes.waiting().any(|lane| has_spare || !lane.is_for_checks()) {
            return out;
        }
        self.fill_repairs(now, link, &mut out);
        // A neighbour that has restarted relays nothing until it has the whole table.
        if self.peers[link.index()].outbox.owes_end_of_table {
            self.peers[link.index()].outbox.lanes.fill(Lane::Alarm, &mut out);
            self.fill_table(now, link, &mut out);
        }
        for lane in self.peers[link.index()].outbox.lanes.order(has_spare) {
            match lane {
                Lane::Table => self.fill_table(now, link, &mut out),
                Lane::Census => census(&mut out),
                _ => self.peers[link.index()].outbox.lanes.fill(lane, &mut out),
            }
        }
        let outbox = &mut self.peers[link.index()].outbox;
        let (has_work, has_checks) = (outbox.has_work(), outbox.lanes.waiting().any(Lane::is_for_checks));
        outbox.checks_due = if has_checks { now } else { Time::NEVER };
        if !has_work {
            (outbox.due, outbox.has_put_off) = (Time::NEVER, false);
        }
        outbox.urgent &= has_work || has_checks;
        outbox.is_awaited &= outbox.lanes.waiting().next().is_some();
        outbox.lanes.end_segment(has_work || has_checks);
        out
    }

    /// Adds updates until the segment has `limit` bytes. They are the link's repairs, or else its news.
    fn fill_updates(&mut self, now: Time, link: LinkId, are_repairs: bool, limit: usize, out: &mut Vec<u8>) {
        let Self { peers, dests, .. } = self;
        let Outbox { repairs, news, editions, surcharge, hides_group, .. } = &mut peers[link.index()].outbox;
        let slots = if are_repairs { repairs } else { news };
        Update::encode_run(out, limit, || {
            let slot = slots.pop()?;
            let dest = &dests[slot];
            let edition =
                (dest.announced != Metric::INFINITE && editions.remove(slot)).then_some(dest.edition);
            let (metric, label, settle) = (dest.announced + *surcharge, dest.label, dest.settle_until - now);
            let after_failure = now.max(dest.mended_until + SAME_NEWS) < dest.settle_until;
            let scope = dest.scope.filter(|_| !*hides_group);
            Some((scope, Update { dest: dest.id, metric, label, settle, after_failure, edition }))
        });
    }

    fn fill_repairs(&mut self, now: Time, link: LinkId, out: &mut Vec<u8>) {
        let has_requests = !self.peers[link.index()].outbox.requests.is_empty();
        self.fill_updates(now, link, true, if has_requests { MAX_SEGMENT / 2 } else { MAX_SEGMENT }, out);
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.has_last_word &= !outbox.repairs.is_empty();
        while out.len() + REQUEST_LEN <= MAX_SEGMENT {
            match outbox.requests.pop_first() {
                Some(((true, _), request)) => Message::GroupRequest(request).encode(out),
                Some((_, request)) => Message::Request(request).encode(out),
                None => break,
            }
        }
    }

    fn fill_table(&mut self, now: Time, link: LinkId, out: &mut Vec<u8>) {
        self.fill_updates(now, link, false, MAX_SEGMENT, out);
        let Self { peers, dests, groups, .. } = self;
        let outbox = &mut peers[link.index()].outbox;
        if outbox.repairs.is_empty() && outbox.news.is_empty() {
            if out.len() + 2 <= MAX_SEGMENT && std::mem::take(&mut outbox.owes_end_of_table) {
                Message::EndOfTable.encode(out);
            }
            outbox.subscriptions.fill(&groups.all, out);
        }
        while out.len() + REQUEST_LEN <= MAX_SEGMENT {
            let Some(slot) = outbox.wanted_records.pop() else { break };
            Message::WantRecord(dests[slot].id).encode(out);
        }
        outbox.lanes.fill(Lane::Table, out);
        while outbox.lanes.get(Lane::Table).is_empty()
            && let Some(slot) = outbox.owed_records.pop()
        {
            dests[slot].record_parts().for_each(|part| _ = outbox.lanes.get_mut(Lane::Table).push(&part));
            outbox.lanes.fill(Lane::Table, out);
        }
    }
}
