//! The *budget* is the rate at which a link may send segments, whether for the first time or again.
//!
//! On a tunnel that is slower than the budget, a storm of news turns into a storm of repeats, and the tunnel
//! then delivers little but duplicates. So the budget is *audited* once segments need repeats: what was sent
//! is compared with what was newly acknowledged. If the repeats meet a queue, or most of what was sent
//! brought no progress, the rate falls to below what did arrive, and then doubles its way back. Light traffic
//! is never audited.
//!
//! A pause, a cut or a dead neighbour also brings a storm of news, but must not be taken for a slow tunnel.
//! So an audit runs from a repeat to an acknowledgement, and unless there is a queue, two audits in a row
//! must fail.

use crate::wire::{MAX_SEGMENT, OUTER_HEADERS};
use crate::{Span, Time};

/// The full budget in bytes a second, which is 1.6 Mbit/s.
const MOST: u64 = 200_000;
/// This long a time's worth of the budget may be sent at once. At the full rate, that is about as many
/// segments as may be unacknowledged.
const BURST: Span = Span::millis(180);
/// The lowest budget in bytes a second. With it, a full segment can still be tried several times before its
/// epoch is given up.
const LEAST: u64 = 1_500;
/// If a tunnel carries fewer bytes a second of data than this, it may be the segments themselves that congest
/// it.
pub(super) const LIGHT_DATA: f64 = MOST as f64 / 4.0;
/// A lowered budget doubles in this time.
const DOUBLES_IN: Span = Span::secs(6);
/// An audit lasts for at least this long beyond two round trips, or half as long while the tunnel queues.
const SHORTEST_AUDIT: Span = Span::secs(1);
/// A queue of this length suggests that the segments are too much for the tunnel.
const FULL_QUEUE: Span = Span::millis(100);
/// An audit covers at least this many bytes, or half as many while the tunnel queues.
const AUDIT_BYTES: u64 = 6 * MAX_SEGMENT as u64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Budget {
    /// When everything sent so far will have been paid for.
    paid: Time,
    /// When the rate was last lowered, and to what.
    lowered: Option<(Time, u64)>,
    audit: Option<Audit>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Audit {
    began: Time,
    /// The bytes that have been sent since the audit began, repeats included.
    sent: u64,
    /// The bytes that have been acknowledged for the first time since the audit began.
    arrived: u64,
    /// When the last such acknowledgement came. The audit covers the time up to then.
    heard: Time,
    /// The value of `sent` at the time `heard`.
    sent_by_then: u64,
    /// The audit before this one failed.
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

    /// Whether the rate has been lowered, or will be unless the present audit goes better than the last.
    pub fn seems_slow(&self, now: Time) -> bool {
        self.is_lowered(now) || self.audit.is_some_and(|audit| audit.follows_failure)
    }

    /// Whether the segments use up a rate that has been lowered, and so fill the tunnel by themselves.
    pub fn fills_tunnel(&self, now: Time) -> bool {
        self.is_lowered(now) && self.paid > now
    }

    pub fn time_for(&self, now: Time, bytes: usize) -> Span {
        Span::secs(bytes as u64) / self.rate(now)
    }

    /// When the next segment may be sent.
    pub fn opens(&self) -> Time {
        Time(self.paid.0.saturating_sub(BURST.0))
    }

    /// How much longer than at the full budget it takes to send a segment of this length and another before
    /// it.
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

    /// Notes that a segment of this length was acknowledged for the first time.
    pub fn arrived(&mut self, now: Time, len: usize) {
        if let Some(audit) = &mut self.audit {
            audit.arrived += on_the_wire(len);
            (audit.heard, audit.sent_by_then) = (now, audit.sent);
        }
    }

    /// Drops any audit, because the time from here on says nothing of the tunnel's rate. That is so when
    /// nothing is left to acknowledge, or data fills the tunnel.
    pub fn cancel_audit(&mut self) {
        self.audit = None;
    }

    /// Starts or ends an audit, and lowers the rate if that is called for. Call this before each segment is
    /// sent, and say whether it is a `repeat`.
    pub fn judge(&mut self, now: Time, rtt: Span, queue: Span, repeat: bool) {
        let queued = queue >= FULL_QUEUE;
        let (shortest, least) =
            if queued { (SHORTEST_AUDIT / 2, AUDIT_BYTES / 2) } else { (SHORTEST_AUDIT, AUDIT_BYTES) };
        let doubtful = repeat || queued && self.is_lowered(now);
        // Small packets get through a full queue, so hellos may go on showing the queue while no segment is
        // acknowledged. The audit must then end without an acknowledgement.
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
