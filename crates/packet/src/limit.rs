//! A token bucket, for whatever a neighbour could otherwise provoke without end.

use neap_core::{Span, Time};

/// Allows a burst at once, and then one per interval.
#[derive(Clone, Debug)]
pub struct RateLimit {
    interval: Span,
    burst: u64,
    full_at: Time,
}

impl RateLimit {
    pub const fn new(burst: u64, interval: Span) -> Self {
        Self { interval, burst, full_at: Time(0) }
    }

    /// Takes a token, if there is one.
    pub fn allow(&mut self, now: Time) -> bool {
        let full_at = self.full_at.max(now) + self.interval;
        let allowed = full_at - now <= self.interval * self.burst;
        if allowed {
            self.full_at = full_at;
        }
        allowed
    }
}
