//! A reliable, ordered stream of segments inside one epoch.
//!
//! Each direction holds at most [`MOST_UNACKED`] segments, so a slow or paused neighbour costs bounded
//! memory. What does not fit waits in the outbox, where a newer state of a destination replaces the older.

use std::collections::VecDeque;

use super::budget::Budget;
use super::liveness::{HELLO_INTERVAL, TICK};
use crate::wire::{Ack, MAX_SEGMENT, Segment};
use crate::{Span, Time};

/// The most segments that may be unacknowledged at once.
const MOST_UNACKED: usize = 32;
/// An acknowledgement waits for up to this long to ride in a packet that is leaving anyway.
const ACK_DELAY: Span = Span::millis(40);
/// The acknowledgement of a segment that nobody is waiting for may be delayed this long, which lets it ride
/// with the next hello.
const SLOW_ACK_DELAY: Span = Span(HELLO_INTERVAL.0 + TICK.0);
/// A segment that nobody is waiting for is repeated this much later than others. Its acknowledgement is slow,
/// and it may also lie unread until the receiver's next tick.
const SLOW_RETRY_SLACK: Span = Span(SLOW_ACK_DELAY.0 * 3 / 2);
/// A segment is repeated if it is unacknowledged for this long beyond the round trip. That covers the
/// acknowledgement's delay, and the tick for which it may wait at either end.
const RETRY_SLACK: Span = Span::millis(120);
/// On a lossy or overloaded link, waiting a round trip for each repeat is too slow. After their first repeat,
/// the oldest segments are repeated after this time divided by the number of their repeats.
const REPEAT: Span = Span::millis(100);
const QUICKEST_REPEAT: Span = Span::millis(10);
/// Behind a deep queue that overflows, even the first repeat would come seconds late, and a detour is dropped if its
/// probes take too long. So where a repeat would wait for longer than this, a short segment is followed by
/// [`COPIES`], each after a [`REPEAT`].
const COPIED_FROM: Span = Span::millis(700);
const COPIES: u8 = 4;
/// A segment that is unacknowledged for this long, beyond two round trips, ends the epoch.
const GIVE_UP: Span = Span::secs(5);
/// On a tunnel that is too slow for the budget, the epoch ends only after this long without progress. Such a
/// tunnel is full, and small packets take the room in its queue that a segment would need.
const GIVE_UP_WHEN_SLOW: Span = Span::secs(25);

/// Only this many part-filled segments may be sent in a burst, because packets cost more processor time than
/// their contents do.
const SMALL_BURST: u64 = 6;
/// After such a burst, messages gather for this long between part-filled segments.
const SMALL_GAP: Span = Span::millis(30);
/// Probes and notices gather only for this long, because the relief of an overload waits for them at every
/// hop.
const AWAITED_GAP: Span = Span::millis(12);

/// Census messages leave this much of each burst unused, for more urgent ones. It comes to 12 kB of the
/// budget, or two part-filled segments.
const SPARE: Span = Span::millis(60);

/// The messages for one segment.
pub(crate) struct Messages {
    pub bytes: Vec<u8>,
    /// Nobody is waiting for any of the messages. So they need not wake the neighbour, and their
    /// acknowledgement needs no packet of its own.
    pub can_wait: bool,
}

impl Messages {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }
}

/// What the sender must know of the link's state to time its repeats.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub rtt: Span,
    /// The part of the round trip that is a queue on the way out.
    pub queue: Span,
    /// The larger of the two ends' grace. A node that is short of processor time is sent fewer packets, and
    /// is given longer to answer.
    pub grace: Span,
    /// Packets are known to be getting lost, so a missing acknowledgement is probably not just late.
    pub lossy: bool,
    /// The tunnel loses so much that it counts as failed.
    pub failed: bool,
    /// Data may be filling the tunnel in one direction or the other. That passes, and says nothing of how
    /// slow the tunnel is.
    pub flooded: bool,
}

impl Timing {
    fn retry_after(self) -> Span {
        self.rtt + RETRY_SLACK + if self.flooded { Span::ZERO } else { self.grace / 2 }
    }
}

#[derive(Clone, Debug, Hash)]
struct Unacked {
    /// The segment's contents. They are dropped once the segment has been acknowledged out of order.
    messages: Vec<u8>,
    written: Time,
    retry: Time,
    retries: u8,
    /// How many copies are still to be sent without waiting for an acknowledgement.
    copies: u8,
    can_wait: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct SegmentSender {
    /// The number of the oldest unacknowledged segment.
    first: u64,
    unacked: VecDeque<Unacked>,
    /// When `first` last advanced.
    advanced: Time,
    pub budget: Budget,
    /// When the part-filled segments sent so far will have been paid for, at one for each [`SMALL_GAP`].
    small_paid: Time,
    /// When the next segment may be sent, as far as the bound on part-filled ones goes.
    small_opens: Time,
    /// When a segment with a probe or a notice may be sent in spite of that bound.
    awaited_opens: Time,
}

impl SegmentSender {
    /// A sender for the link's next epoch. It inherits the budget, with what has been spent of it.
    pub fn successor(&self) -> Self {
        let mut budget = self.budget.clone();
        budget.cancel_audit();
        Self { budget, ..Self::default() }
    }

    /// When a new segment may be sent, which is sooner if it would hold a message that is `awaited`.
    pub fn opens(&self, awaited: bool) -> Time {
        let gathered = if awaited { self.awaited_opens.min(self.small_opens) } else { self.small_opens };
        self.may_ride().max(gathered)
    }

    /// When a new segment may ride with a hello. It costs no packet, so the bound on part-filled ones does not apply.
    pub fn may_ride(&self) -> Time {
        if self.unacked.len() < MOST_UNACKED { self.budget.opens() } else { Time::NEVER }
    }

    fn judge_budget(&mut self, now: Time, timing: Timing, repeat: bool) {
        if timing.flooded {
            self.budget.cancel_audit()
        } else {
            self.budget.judge(now, timing.rtt, timing.queue, repeat)
        }
    }

    /// How long the stream takes to carry so many bytes, as far as its budget and its window allow.
    pub fn time_for(&self, now: Time, rtt: Span, bytes: usize) -> Span {
        let by_window = (rtt + ACK_DELAY) * bytes as u64 / (MOST_UNACKED * MAX_SEGMENT) as u64;
        self.budget.time_for(now, bytes).max(by_window)
    }

    /// Returns two times for [checks](crate::vector::Lane::is_for_checks): from when the stream has room to spare for
    /// them, and from when census messages may have a segment of their own. The census leaves a quarter of
    /// [`MOST_UNACKED`] and [`SPARE`] of each burst to more urgent messages, and the other checks half of that.
    pub fn spare_at(&self) -> [Time; 2] {
        let leaving = |segments: usize, burst: Span| {
            if self.unacked.len() + segments < MOST_UNACKED {
                self.budget.opens() + burst
            } else {
                Time::NEVER
            }
        };
        [leaving(MOST_UNACKED / 8, SPARE / 2), leaving(MOST_UNACKED / 4, SPARE).max(self.small_opens + SPARE)]
    }

    pub fn retry_due(&self) -> Time {
        self.unacked
            .iter()
            .map(|segment| segment.retry)
            .min()
            .map_or(Time::NEVER, |at| at.max(self.budget.opens()))
    }

    pub fn send(&mut self, now: Time, timing: Timing, messages: Messages) -> Segment<'_> {
        let (can_wait, messages) = (messages.can_wait && !timing.lossy, messages.bytes);
        debug_assert!(!messages.is_empty() && messages.len() <= MAX_SEGMENT);
        self.judge_budget(now, timing, false);
        self.budget.spend(now, messages.len());
        if messages.len() < MAX_SEGMENT * 3 / 4 {
            let gap = SMALL_GAP + timing.grace / 6;
            self.small_paid = self.small_paid.max(now).min(now + gap * SMALL_BURST) + gap;
            self.awaited_opens = now + AWAITED_GAP;
            self.small_opens = Time(self.small_paid.0.saturating_sub((gap * SMALL_BURST).0));
        }
        let mut retry = now + timing.retry_after() + self.budget.slowness(now, messages.len());
        if can_wait {
            retry += SLOW_RETRY_SLACK;
        } else {
            // The receiver acknowledges this segment promptly, and that covers the earlier ones too, since it
            // reads them first. So they need no longer wait than this one.
            for earlier in self.unacked.iter_mut().filter(|it| it.can_wait && !it.messages.is_empty()) {
                (earlier.retry, earlier.can_wait) = (earlier.retry.min(retry), false);
            }
        }
        let is_at_risk =
            timing.lossy && (timing.failed || timing.flooded) && timing.retry_after() > COPIED_FROM;
        let is_cheap = messages.len() < MAX_SEGMENT * 3 / 4 && !self.budget.seems_slow(now);
        let (retry, copies) = if is_at_risk && is_cheap { (now + REPEAT, COPIES) } else { (retry, 0) };
        self.unacked.push_back(Unacked { messages, written: now, retry, retries: 0, copies, can_wait });
        self.segment(now, self.unacked.len() - 1)
    }

    /// Takes the oldest segment whose acknowledgement is overdue, to be sent again.
    pub fn retry(&mut self, now: Time, timing: Timing) -> Option<Segment<'_>> {
        let index = self.unacked.iter().position(|segment| segment.retry <= now)?;
        if let segment @ Unacked { copies: 1.., .. } = &mut self.unacked[index] {
            segment.copies -= 1;
            segment.retry = now + if segment.copies > 0 { REPEAT } else { timing.retry_after() };
            self.budget.spend(now, segment.messages.len());
            return Some(self.segment(now, index));
        }
        self.judge_budget(now, timing, true);
        let segment = &mut self.unacked[index];
        let quick = (REPEAT / segment.retries.max(1).into()).max(QUICKEST_REPEAT);
        segment.retry =
            now + if timing.lossy && segment.retries > 0 && index < 4 { quick } else { timing.retry_after() };
        segment.retry += self.budget.slowness(now, segment.messages.len());
        (segment.retries, segment.can_wait) = (segment.retries.saturating_add(1), false);
        self.budget.spend(now, segment.messages.len());
        Some(self.segment(now, index))
    }

    fn segment(&self, now: Time, index: usize) -> Segment<'_> {
        let Unacked { messages, written, can_wait, .. } = &self.unacked[index];
        Segment { number: self.first + index as u64, age: now - *written, can_wait: *can_wait, messages }
    }

    /// Takes an acknowledgement. Returns false if it covers segments that were never sent.
    pub fn acknowledge(&mut self, now: Time, ack: Ack) -> bool {
        let Some(done) = ack.next.checked_sub(self.first) else { return true };
        if done > self.unacked.len() as u64 {
            return false;
        }
        for (index, segment) in (0..).zip(&mut self.unacked).filter(|(_, it)| !it.messages.is_empty()) {
            if index < done || index > done && ack.later >> (index - done) & 1 == 1 {
                self.budget.arrived(now, std::mem::take(&mut segment.messages).len());
                segment.retry = Time::NEVER;
            }
        }
        self.unacked.drain(..done as usize);
        if std::mem::replace(&mut self.first, ack.next) != ack.next {
            self.advanced = now;
        }
        if self.unacked.is_empty() {
            self.budget.cancel_audit();
        }
        true
    }

    /// When the oldest segment that may not have arrived was written.
    pub fn oldest(&self) -> Time {
        self.unacked.front().map_or(Time::NEVER, |segment| segment.written)
    }

    /// Whether a segment has gone unacknowledged for so long that the epoch must end. On a slow tunnel, the
    /// time counts from the last progress, because a backlog may have been written before the tunnel was
    /// known to be slow.
    pub fn is_stuck(&self, now: Time, rtt: Span) -> bool {
        let (since, patience) = match self.budget.seems_slow(now) {
            true => (self.oldest().max(self.advanced), GIVE_UP_WHEN_SLOW),
            false => (self.oldest(), GIVE_UP),
        };
        now - since > patience + rtt * 2
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct SegmentReceiver {
    next: u64,
    /// The segments from number `next` on that have arrived, each with the time at which it was written.
    waiting: VecDeque<Option<(Time, Vec<u8>)>>,
    ack_due: Option<Time>,
}

impl SegmentReceiver {
    /// Stores a segment, and makes an acknowledgement due. Returns false if its number is further ahead than
    /// the sender may go.
    pub fn accept(&mut self, now: Time, grace: Span, written: Time, segment: Segment<'_>) -> bool {
        let delay = if segment.can_wait { SLOW_ACK_DELAY } else { ACK_DELAY };
        self.ack_due = Some(self.ack_due().min(now + delay + grace / 8));
        let Some(index) = segment.number.checked_sub(self.next) else { return true };
        if index >= MOST_UNACKED as u64 {
            return false;
        }
        let index = index as usize;
        if self.waiting.len() <= index {
            self.waiting.resize(index + 1, None);
        }
        self.waiting[index].get_or_insert_with(|| (written, segment.messages.to_vec()));
        true
    }

    /// The next segment in order, if it has arrived.
    pub fn pop(&mut self) -> Option<(Time, Vec<u8>)> {
        let segment = self.waiting.front_mut()?.take()?;
        self.waiting.pop_front();
        self.next += 1;
        Some(segment)
    }

    pub fn ack_due(&self) -> Time {
        self.ack_due.unwrap_or(Time::NEVER)
    }

    pub fn take_ack(&mut self) -> Option<Ack> {
        self.ack_due.take()?;
        let later =
            self.waiting.iter().enumerate().fold(0, |bits, (i, slot)| bits | u32::from(slot.is_some()) << i);
        Some(Ack { next: self.next, later })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::OUTER_HEADERS;

    /// Takes a repeat if one is due, or else one of the `waiting` new segments of this length.
    fn poll<'a>(
        sender: &'a mut SegmentSender,
        now: Time,
        timing: Timing,
        waiting: &mut u64,
        len: usize,
    ) -> Option<Segment<'a>> {
        if sender.retry_due() <= now {
            return sender.retry(now, timing);
        }
        (*waiting > 0 && sender.opens(false) <= now).then(|| {
            *waiting -= 1;
            sender.send(now, timing, Messages { bytes: vec![0; len], can_wait: false })
        })
    }

    /// Sends so many `segments` each second for a minute. The tunnel has this rate and a queue of 3 kB plus
    /// 200 ms, and loses one packet in `one_in`. Returns the bytes a second that were new to the receiver, or
    /// `None` if the stream got stuck.
    fn storm(bytes_a_second: u64, one_in: u64, segments: u64, lossy: bool) -> Option<u64> {
        let (mut sender, mut receiver) = (SegmentSender::default(), SegmentReceiver::default());
        let (mut queue, mut free_at) = (VecDeque::new(), Time(0));
        let (mut waiting, mut dice, mut delivered) = (0, 1_u64, 0);
        let longest_wait = Span::millis(200) + Span::secs(3000) / bytes_a_second;
        for now in (1..60_000).map(|ms| Time(0) + Span::millis(ms)) {
            let timing = Timing {
                rtt: Span::millis(10) + (free_at - now) / 2,
                queue: (free_at - now) / 2,
                grace: Span::ZERO,
                lossy,
                failed: lossy,
                flooded: false,
            };
            waiting = if now.0 % 1_000_000 == 0 { segments } else { waiting };
            let segment = poll(&mut sender, now, timing, &mut waiting, MAX_SEGMENT);
            if let Some(Segment { number, messages, .. }) = segment {
                dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let leaves =
                    free_at.max(now) + Span::secs((messages.len() + OUTER_HEADERS) as u64) / bytes_a_second;
                if leaves - now <= longest_wait && !(dice >> 33).is_multiple_of(one_in) {
                    free_at = leaves;
                    queue.push_back((leaves + Span::millis(10), number));
                }
            }
            while let Some((_, number)) = queue.pop_front_if(|(arrives, _)| *arrives <= now) {
                receiver.accept(
                    now,
                    Span::ZERO,
                    now,
                    Segment { number, age: Span::ZERO, can_wait: false, messages: &[0] },
                );
                delivered += std::iter::from_fn(|| receiver.pop()).count();
            }
            if receiver.ack_due() <= now {
                assert!(sender.acknowledge(now, receiver.take_ack()?));
            }
            if sender.is_stuck(now, timing.rtt) {
                return None;
            }
        }
        Some((delivered * MAX_SEGMENT / 60) as u64)
    }

    #[test]
    fn a_slow_tunnel_gets_on_with_a_storm() {
        for rate in [2_000, 3_000, 5_000, 8_000, 16_000, 64_000] {
            for (segments, lossy) in
                [(5, false), (5, true), (15, false), (15, true), (200, false), (200, true)]
            {
                let expected = rate.min(segments * MAX_SEGMENT as u64) / 2;
                let delivered = storm(rate, u64::MAX, segments, lossy);
                assert!(
                    delivered > Some(expected),
                    "{delivered:?} of {rate}, {segments} segments, lossy: {lossy}"
                );
            }
        }
    }

    /// Sends light news over a fast tunnel of 75 ms, which may lose one segment at 1.4 s. From 2 s on, the
    /// tunnel passes nothing for so many milliseconds, which brings a storm of news. Returns whether the
    /// budget is ever lowered.
    fn is_lowered_by_an_outage(lasts_ms: u64, loses_one: bool) -> bool {
        let (mut sender, mut receiver) = (SegmentSender::default(), SegmentReceiver::default());
        let timing = Timing {
            rtt: Span::millis(150),
            queue: Span::ZERO,
            grace: Span::ZERO,
            lossy: false,
            failed: false,
            flooded: false,
        };
        let (mut flights, mut waiting) = (VecDeque::new(), 0);
        (0..5000).any(|ms| {
            let now = Time(0) + Span::millis(ms);
            waiting += if ms == 2200 { 30 } else { 0 };
            let segment = match waiting {
                0 => poll(&mut sender, now, timing, &mut (ms % 100 == 0).into(), 100),
                _ => poll(&mut sender, now, timing, &mut waiting, MAX_SEGMENT),
            };
            let lost = (2000..2000 + lasts_ms).contains(&ms) || loses_one && ms == 1400;
            flights.extend(segment.filter(|_| !lost).map(|it| (now + timing.rtt, it.number)));
            while let Some((_, number)) = flights.pop_front_if(|(acknowledged, _)| *acknowledged <= now) {
                receiver.accept(
                    now,
                    Span::ZERO,
                    now,
                    Segment { number, age: Span::ZERO, can_wait: false, messages: &[0] },
                );
                while receiver.pop().is_some() {}
                assert!(sender.acknowledge(now, receiver.take_ack().unwrap()));
            }
            sender.budget.is_lowered(now)
        })
    }

    #[test]
    fn an_outage_and_the_news_that_it_brings_are_not_taken_for_a_slow_tunnel() {
        for lasts_ms in [300, 500, 700, 1000, 1500, 3000] {
            for loses_one in [false, true] {
                assert!(
                    !is_lowered_by_an_outage(lasts_ms, loses_one),
                    "{lasts_ms} ms, after a loss: {loses_one}"
                );
            }
        }
    }

    #[test]
    fn a_fast_tunnel_is_not_taken_for_a_slow_one_because_it_is_lossy() {
        for one_in in [20, 10, 5, 3, 2] {
            let delivered = storm(10_000_000, one_in, 200, true);
            assert!(delivered > Some(20_000), "{delivered:?} when it loses one in {one_in}");
        }
    }
}
