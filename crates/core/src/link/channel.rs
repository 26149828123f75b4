//! A reliable, ordered stream of segments inside one epoch.
//!
//! Both directions hold at most [`WINDOW`] segments, so a slow or paused neighbour costs bounded memory. What
//! does not fit waits in the outbox, where a newer state of a destination replaces the older.

use std::collections::VecDeque;

use super::budget::Budget;
use crate::wire::{Ack, MAX_SEGMENT, Segment};
use crate::{Span, Time};

const WINDOW: usize = 32;
/// An acknowledgement waits this long for a packet that is going anyway.
const ACK_DELAY: Span = Span::millis(40);
/// Covers the acknowledgement's delay and the tick for which it may wait at either end.
const RETRY_SLACK: Span = Span::millis(120);
/// On a link that is lossy or overloaded, waiting a round trip each time is too slow.
const REPEAT: Span = Span::millis(100);
const QUICKEST_REPEAT: Span = Span::millis(10);
/// A segment that is unacknowledged for this long, beyond two round trips, ends the epoch.
const GIVE_UP: Span = Span::secs(5);

/// Packets cost more processor time than their contents do. After a burst of this many part-filled segments,
/// messages gather for the span between them.
const SMALL_BURST: u64 = 6;
const SMALL_GAP: Span = Span::millis(30);
/// Probes and notices gather only for this long. An overload waits for them, hop after hop.
const AWAITED_GAP: Span = Span::millis(12);

/// What the link's condition says about timing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub rtt: Span,
    /// The larger of the two ends' grace. A starved node is sent fewer packets, and given longer to answer.
    pub grace: Span,
    /// Packets are known to be getting lost, so silence is not mere lateness.
    pub lossy: bool,
    /// Data may be filling the tunnel, one way or the other. That passes, and says nothing of how slow it is.
    pub flooded: bool,
}

impl Timing {
    fn retry_after(self) -> Span {
        self.rtt + RETRY_SLACK + if self.flooded { Span::ZERO } else { self.grace / 2 }
    }
}

#[derive(Clone, Debug, Hash)]
struct Unacked {
    /// Emptied once the segment has arrived out of order.
    messages: Vec<u8>,
    written: Time,
    retry: Time,
    retries: u8,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Sender {
    first: u64,
    unacked: VecDeque<Unacked>,
    /// When the oldest segment became that.
    advanced: Time,
    budget: Budget,
    /// When the part-filled segments so far will have been paid for, and when the next may go.
    small_paid: Time,
    small_opens: Time,
    awaited_opens: Time,
}

impl Sender {
    /// A sender for the link's next epoch, which inherits what has been spent.
    pub fn successor(&self) -> Self {
        let mut budget = self.budget.clone();
        budget.rest();
        Self { budget, ..Self::default() }
    }

    /// When a new segment may be sent, which is sooner if it would hold a message that is `awaited`.
    pub fn opens(&self, awaited: bool) -> Time {
        let gathered = if awaited { self.awaited_opens.min(self.small_opens) } else { self.small_opens };
        if self.unacked.len() < WINDOW { self.budget.opens().max(gathered) } else { Time::NEVER }
    }

    pub fn retry_due(&self) -> Time {
        self.unacked
            .iter()
            .map(|segment| segment.retry)
            .min()
            .map_or(Time::NEVER, |at| at.max(self.budget.opens()))
    }

    pub fn send(&mut self, now: Time, timing: Timing, messages: Vec<u8>) -> Segment<'_> {
        debug_assert!(!messages.is_empty() && messages.len() <= MAX_SEGMENT);
        self.budget.spend(now, messages.len());
        if messages.len() < MAX_SEGMENT * 3 / 4 {
            let gap = SMALL_GAP + timing.grace / 6;
            self.small_paid = self.small_paid.max(now).min(now + gap * SMALL_BURST) + gap;
            self.awaited_opens = now + AWAITED_GAP;
            self.small_opens = Time(self.small_paid.0.saturating_sub((gap * SMALL_BURST).0));
        }
        let retry = now + timing.retry_after() + self.budget.slowness(now, messages.len());
        self.unacked.push_back(Unacked { messages, written: now, retry, retries: 0 });
        self.segment(now, self.unacked.len() - 1)
    }

    /// The oldest segment whose acknowledgement is overdue.
    pub fn retry(&mut self, now: Time, timing: Timing) -> Option<Segment<'_>> {
        let index = self.unacked.iter().position(|segment| segment.retry <= now)?;
        if timing.flooded {
            self.budget.rest();
        }
        self.budget.judge(now, timing.rtt);
        let segment = &mut self.unacked[index];
        let quick = (REPEAT / segment.retries.max(1).into()).max(QUICKEST_REPEAT);
        segment.retry =
            now + if timing.lossy && segment.retries > 0 && index < 4 { quick } else { timing.retry_after() };
        segment.retry += self.budget.slowness(now, segment.messages.len());
        segment.retries = segment.retries.saturating_add(1);
        self.budget.spend(now, segment.messages.len());
        Some(self.segment(now, index))
    }

    fn segment(&self, now: Time, index: usize) -> Segment<'_> {
        let Unacked { messages, written, .. } = &self.unacked[index];
        Segment { number: self.first + index as u64, age: now - *written, messages }
    }

    /// False if it acknowledges what was never sent.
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
            self.budget.rest();
        }
        true
    }

    /// When the oldest segment that may not have arrived was written.
    pub fn oldest(&self) -> Time {
        self.unacked.front().map_or(Time::NEVER, |segment| segment.written)
    }

    /// A slow tunnel may take long over what was written before it was known to be slow, so long as it gets on.
    pub fn is_stuck(&self, now: Time, rtt: Span) -> bool {
        let since = if self.budget.is_cut(now) { self.oldest().max(self.advanced) } else { self.oldest() };
        now - since > GIVE_UP + rtt * 2
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Receiver {
    next: u64,
    /// Segments from `next` on, each with the time at which it was written.
    waiting: VecDeque<Option<(Time, Vec<u8>)>>,
    ack_due: Option<Time>,
}

impl Receiver {
    /// False if the segment lies beyond the window.
    pub fn accept(&mut self, now: Time, grace: Span, written: Time, segment: Segment<'_>) -> bool {
        self.ack_due.get_or_insert(now + ACK_DELAY + grace / 8);
        let Some(index) = segment.number.checked_sub(self.next) else { return true };
        if index >= WINDOW as u64 {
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
