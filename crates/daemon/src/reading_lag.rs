//! Decides when the node's timers may run, given how far forwarding has read.
//!
//! They wait until all that arrived before them has been read, so that no delay of ours passes for a neighbour's silence. No
//! hellos go out meanwhile, which is right for a node that has stopped forwarding. But one that is working off a flood must
//! not fall silent, or it would lose all its tunnels. Its timers run after a short wait, and are told what is still unread.

use std::collections::VecDeque;

use neap_core::{Span, Time};

/// Forwarding may be this far behind without holding the core up: little beside the 200 ms that mean death.
pub const TOLERATED: Span = Span::millis(10);
/// The longest that timers wait for a plane that is reading.
const LONGEST_WAIT: Span = Span::millis(100);
/// A plane that is further behind than this counts as stopped.
const LONGEST_LAG: Span = Span::secs(4);

#[derive(Default)]
pub struct ReadingLag {
    /// The timers' times up to which forwarding has yet to read, the oldest first.
    unread: VecDeque<Time>,
    /// When the present timers were due, and how many messages had been read as their wait began.
    due: Time,
    messages: u64,
}

impl ReadingLag {
    pub fn begin_wait(&mut self, due: Time, messages_read: u64) {
        self.unread.push_back(Time(due.0.saturating_sub(TOLERATED.0)));
        (self.due, self.messages) = (due, messages_read);
    }

    /// `has_read` says whether all that arrived before a time has been read.
    pub fn may_run_timers(&mut self, now: Time, messages_read: u64, has_read: impl Fn(Time) -> bool) -> bool {
        while self.unread.pop_front_if(|time| has_read(*time)).is_some() {}
        let is_reading = messages_read != self.messages;
        self.unread_since()
            .is_none_or(|since| is_reading && now - self.due >= LONGEST_WAIT && now - since < LONGEST_LAG)
    }

    /// What has arrived since then may still be unread.
    pub fn unread_since(&self) -> Option<Time> {
        self.unread.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(0) + Span::millis(ms)
    }

    #[test]
    fn timers_wait_briefly_for_a_plane_that_is_behind_and_for_good_for_one_that_has_stopped() {
        let mut lag = ReadingLag::default();
        lag.begin_wait(at(1000), 7);
        let mut may_run = |ms, messages| lag.may_run_timers(at(ms), messages, |_| false);
        assert_eq!(
            [may_run(1050, 8), may_run(2000, 7), may_run(2000, 8), may_run(6000, 9)],
            [false, false, true, false]
        );
    }

    #[test]
    fn the_lag_follows_what_has_been_read() {
        let mut lag = ReadingLag::default();
        [1010, 1210, 1410].into_iter().for_each(|ms| lag.begin_wait(at(ms), 0));
        assert!(!lag.may_run_timers(at(1410), 1, |time| time < at(1100)));
        assert_eq!(lag.unread_since(), Some(at(1200)));
        assert!(lag.may_run_timers(at(1410), 1, |_| true) && lag.unread_since().is_none());
    }
}
