//! How much a paced tunnel may be sent, and what it is owed when the host has served its queue late.
//!
//! Lateness is made up in full, so a busy host does not lower the pace. The exception is a tunnel that bulk flows
//! fill. Its line cannot win idle time back, so the burst would stand in the line's buffer, in front of every light
//! flow. There lateness is written off, as far as that leaves the bulk flows three quarters of the pace.

use neap_core::{Rate, Span, Time};

use super::subqueue::STALE_AFTER;

/// Packets leave this far apart at the least, which bounds wake-ups.
pub(super) const SLICE: Span = Span(400);
/// How much of the pace may be saved up while the queue is served on time.
const SAVINGS: Span = Span(1500);
/// A full tunnel leaves less than one part in so many of its pace unused.
const UNUSED_PARTS: u64 = 32;
/// A tunnel has room once it has been idle for this much longer than that. A dip of TCP's is shorter.
const ROOM: Span = Span::millis(100);
/// No more idle time is remembered, so a tunnel that fills up counts as full within a second.
const MOST_UNUSED: Span = Span::millis(130);
/// Bulk flows are served on time for this many times as long as may be written off.
const SERVED_PER_WRITE_OFF: u64 = 3;

pub(super) struct Credit {
    /// The bytes that may be sent, as of `earned_at`. The last packet may overdraw them.
    pub bytes: f64,
    earned_at: Time,
    /// The lateness for which bytes are kept beyond [`SAVINGS`]. It runs down while the queue is served on time,
    /// which leaves the host as long to read what piled up as that took to come.
    owed: Span,
    /// The time for which the pace lately went unused, beyond what a full tunnel leaves.
    unused: Span,
    may_write_off: Span,
}

impl Credit {
    /// A tunnel has room until traffic shows otherwise.
    pub const NEW: Self = Self {
        bytes: 0.0,
        earned_at: Time(0),
        owed: Span::ZERO,
        unused: MOST_UNUSED,
        may_write_off: Span::ZERO,
    };

    pub fn earn(&mut self, now: Time, rate: Rate, late: Span, has_bulk: bool) {
        let elapsed = now - self.earned_at;
        let on_time = elapsed - late;
        self.may_write_off = (self.may_write_off + on_time / SERVED_PER_WRITE_OFF).min(STALE_AFTER);
        let written_off = match () {
            // After a pause all that waited is stale.
            () if late > STALE_AFTER => late,
            () if has_bulk && self.unused < ROOM => (late - SAVINGS).min(self.may_write_off),
            () => Span::ZERO,
        };
        self.may_write_off = self.may_write_off - written_off;
        self.owed = (late - written_off).max(self.owed - on_time);
        let earned = self.bytes + rate * (elapsed - written_off).as_secs();
        self.bytes = earned.min(rate * (SAVINGS + self.owed).as_secs());
        self.unused =
            (self.unused + time_for(earned - self.bytes, rate) - elapsed / UNUSED_PARTS).min(MOST_UNUSED);
        self.earned_at = self.earned_at.max(now);
    }

    /// How long ago the next packet would have left, had the queue been served on time.
    pub fn behind(&self, rate: Rate) -> Span {
        time_for(self.bytes, rate) - SAVINGS
    }

    /// How long it takes to pay off an overdraft.
    pub fn wait(&self, rate: Rate) -> Span {
        time_for(-self.bytes, rate) + Span(1)
    }
}

fn time_for(bytes: f64, rate: Rate) -> Span {
    Span((1e6 * bytes / rate) as u64)
}
