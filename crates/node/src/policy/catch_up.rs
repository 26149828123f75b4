//! A node that has just started may have missed a revocation, so it admits nobody until its peers have said what they hold.
//!
//! It cannot tell a dead peer from a slow one, and a fleet must be able to start with no policy at all. So the wait is
//! bounded. It counts from the first answer, since until then the host may have had no network.

use neap_core::{Span, Time};

/// The wait for the peers that are silent. It is the restart gate's, which is longer than any tunnel's round trip.
const AFTER_ABSENCE: Span = Span::secs(3);
/// The same after an orderly restart, whose packets are waiting. The last run was up to date seconds ago.
const AFTER_HANDOVER: Span = Span::millis(100);
/// The longest wait for a newer policy that a peer has offered. The largest takes 20 s on a sound tunnel.
const FOR_A_FETCH: Span = Span::secs(30);

pub struct CatchUp {
    for_the_silent: Span,
    first_answer: Option<Time>,
}

impl CatchUp {
    pub fn new(is_handed_over: bool) -> Self {
        Self {
            for_the_silent: if is_handed_over { AFTER_HANDOVER } else { AFTER_ABSENCE },
            first_answer: None,
        }
    }

    pub fn hear_answer(&mut self, now: Time) {
        self.first_answer.get_or_insert(now);
    }

    /// When time alone may next end the wait.
    pub fn deadline(&self, now: Time) -> Time {
        let ends = self
            .first_answer
            .into_iter()
            .flat_map(|first| [first + self.for_the_silent, first + FOR_A_FETCH]);
        ends.filter(|&end| end > now).min().unwrap_or(Time::NEVER)
    }

    pub fn is_over(&self, now: Time, have_all_answered: bool, is_newer_offered: bool) -> bool {
        let waited = self.first_answer.map_or(Span::ZERO, |first| now - first);
        (have_all_answered || waited >= self.for_the_silent) && (!is_newer_offered || waited >= FOR_A_FETCH)
    }
}
