//! The bytes that a link's segments may take, first sendings and repeats alike.
//!
//! A tunnel that is slower than the budget turns a storm of news into a storm of repeats, and then delivers little but
//! duplicates. So when repeats meet a queue, or most of what was sent brought no progress, the rate falls to below what
//! did arrive, and then doubles its way back. Light traffic is never judged.
//!
//! A pause, a cut or a dead neighbour must not pass for slowness, though each brings a storm of news too. So a audit runs
//! from a repeat to an arrival, and without a queue two in a row must fail.

use crate::wire::{MAX_SEGMENT, OUTER_HEADERS};
use crate::{Span, Time};

/// Bytes a second: 1.6 Mbit/s, after a burst of one window.
const MOST: u64 = 200_000;
const BURST: Span = Span::millis(180);
/// A full segment can still be tried several times before its epoch is given up.
const LEAST: u64 = 1_500;
/// With less data than this, it may be the segments themselves that congest a tunnel.
pub(super) const LIGHT_DATA: f64 = MOST as f64 / 4.0;
const DOUBLES_IN: Span = Span::secs(6);
/// A audit lasts for this long beyond two round trips, and for this many bytes.
const SHORTEST_AUDIT: Span = Span::secs(1);
const FULL_QUEUE: Span = Span::millis(100);
const AUDIT_BYTES: u64 = 6 * MAX_SEGMENT as u64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Budget {
    /// When everything sent so far will have been paid for.
    paid: Time,
    /// When the rate last fell, and to what.
    lowered: Option<(Time, u64)>,
    audit: Option<Audit>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Audit {
    began: Time,
    sent: u64,
    arrived: u64,
    /// When the last of that did, and what had been sent by then.
    heard: Time,
    sent_by_then: u64,
    follows_failure: bool,
}

fn on_the_wire(len: usize) -> u64 {
    (len + OUTER_HEADERS) as u64
}

impl Budget {
    fn rate(&self, now: Time) -> u64 {
        let grown =
            |(at, rate): (Time, u64)| rate as f64 * ((now - at).as_secs() / DOUBLES_IN.as_secs()).exp2();
        self.lowered.map_or(MOST, |lowered| (grown(lowered) as u64).min(MOST))
    }

    pub fn is_lowered(&self, now: Time) -> bool {
        self.rate(now) < MOST
    }

    /// Whether the rate has been cut, or will be unless the present audit goes better than the last.
    pub fn seems_slow(&self, now: Time) -> bool {
        self.is_lowered(now) || self.audit.is_some_and(|audit| audit.follows_failure)
    }

    pub fn time_for(&self, now: Time, bytes: usize) -> Span {
        Span::secs(bytes as u64) / self.rate(now)
    }

    /// What other control traffic of this many bytes should count as, so that it slows down as much as the segments.
    pub fn weigh(&self, now: Time, bytes: usize) -> usize {
        (bytes as u64 * MOST / self.rate(now)) as usize
    }

    /// When the next segment may go.
    pub fn opens(&self) -> Time {
        Time(self.paid.0.saturating_sub(BURST.0))
    }

    /// How much longer than usual the slow tunnel may take over a segment, and over the one before it.
    pub fn slowness(&self, now: Time, len: usize) -> Span {
        let bytes = Span::secs(2 * on_the_wire(len));
        bytes / self.rate(now) - bytes / MOST
    }

    pub fn spend(&mut self, now: Time, len: usize) {
        self.paid = self.paid.max(now) + Span::secs(on_the_wire(len)) / self.rate(now);
        if let Some(audit) = &mut self.audit {
            audit.sent += on_the_wire(len);
        }
    }

    /// A segment was acknowledged for the first time.
    pub fn arrived(&mut self, now: Time, len: usize) {
        if let Some(audit) = &mut self.audit {
            audit.arrived += on_the_wire(len);
            (audit.heard, audit.sent_by_then) = (now, audit.sent);
        }
    }

    /// Nothing is left to acknowledge, so the time from here on says nothing of the tunnel.
    pub fn cancel_audit(&mut self) {
        self.audit = None;
    }

    /// Call this before each segment, which may be a `repeat`.
    pub fn judge(&mut self, now: Time, rtt: Span, queue: Span, repeat: bool) {
        let queued = queue >= FULL_QUEUE;
        let (shortest, least) =
            if queued { (SHORTEST_AUDIT / 2, AUDIT_BYTES / 2) } else { (SHORTEST_AUDIT, AUDIT_BYTES) };
        let doubtful = repeat || queued && self.is_lowered(now);
        // Small packets get through a full queue, so hellos go on showing it while no segment does.
        if let Some(audit) =
            self.audit.as_mut().filter(|it| queued && now - it.heard >= SHORTEST_AUDIT + rtt * 2)
        {
            (audit.heard, audit.sent_by_then) = (now, audit.sent);
        }
        let is_over = |audit: &mut Audit| {
            audit.heard - audit.began >= shortest + (rtt - queue) * 2 && audit.sent_by_then >= least
        };
        let mut failed = false;
        if let Some(audit) = self.audit.take_if(is_over) {
            failed = audit.arrived < audit.sent_by_then * 2 / 5;
            if queued && doubtful || failed && audit.follows_failure {
                let delivered = (audit.arrived as f64 / (audit.heard - audit.began).as_secs()) as u64;
                self.lowered = Some((now, (delivered.min(self.rate(now)) * 3 / 4).max(LEAST)));
            }
        }
        if doubtful || failed {
            self.audit.get_or_insert(Audit {
                began: now,
                heard: now,
                follows_failure: failed,
                ..Audit::default()
            });
        }
    }
}
