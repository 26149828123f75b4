//! What the egress knows of one session: which packets may still be delivered, and what has become of the others.

use neap_core::{Span, Time};
use serde::{Deserialize, Serialize};

use super::gaps::Gaps;

/// A missing packet counts as lost once a later one has been here for at least this long.
const SETTLES_AFTER: Span = Span::millis(500);
/// It is still delivered for at least this long, which outlasts any wait for a restart.
const AWAITED_FOR: Span = Span::secs(5);

/// What has become of a session's first packets. The counts only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// How many packets the other counts cover.
    pub packets: u32,
    /// Those whose original did not arrive.
    pub lost_originals: u32,
    /// Those of which neither the original nor the copy arrived.
    pub lost: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Window {
    undelivered: Gaps,
    missing_originals: Gaps,
    outcome: Outcome,
    /// The numbers under which all are to be counted next, and given up next.
    to_settle: u32,
    to_give_up: u32,
    #[serde(skip)]
    settled_at: Time,
    #[serde(skip)]
    given_up_at: Time,
}

impl Window {
    /// How far the numbers have advanced.
    pub fn numbered(&self) -> u32 {
        self.undelivered.next()
    }

    /// Says whether the packet is to be delivered. Beyond `most_gaps`, the oldest missing packets are given up.
    pub fn admit(&mut self, number: u32, is_copy: bool, most_gaps: usize) -> bool {
        let Self { undelivered, missing_originals, outcome, .. } = self;
        let is_first = undelivered.strike(number);
        if !is_copy {
            missing_originals.strike(number);
        }
        for (gaps, lost) in
            [(undelivered, &mut outcome.lost), (missing_originals, &mut outcome.lost_originals)]
        {
            *lost += gaps.excess(most_gaps).map_or(0, |limit| gaps.give_up(limit, outcome.packets));
        }
        is_first
    }

    /// Counts the packets whose fate is known by now, and forgets those that are long overdue.
    pub(crate) fn settle(&mut self, now: Time) -> Outcome {
        if now - self.settled_at >= SETTLES_AFTER {
            let (from, limit) = (self.outcome.packets, self.to_settle);
            let after_the_last_original = limit.saturating_sub(self.missing_originals.next().max(from));
            self.outcome.lost_originals +=
                self.missing_originals.give_up(limit, from) + after_the_last_original;
            self.outcome.lost += self.undelivered.count(from, limit);
            (self.outcome.packets, self.to_settle, self.settled_at) = (limit, self.numbered(), now);
        }
        if now - self.given_up_at >= AWAITED_FOR {
            self.undelivered.give_up(self.to_give_up, 0);
            (self.to_give_up, self.given_up_at) = (self.outcome.packets, now);
        }
        self.outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(number: u64) -> Time {
        Time(0) + Span::secs(number)
    }

    #[test]
    fn a_packet_that_is_only_late_counts_as_neither_saved_nor_lost() {
        let mut window = Window::default();
        // Of 1 nothing comes, and of 2 and 5 only the copy. The copy of 3 is ahead of its original, and 0 is late.
        for (number, is_copy) in [(2, true), (3, true), (4, false), (5, true)] {
            assert!(window.admit(number, is_copy, 9));
        }
        assert_eq!(window.settle(second(1)), Outcome::default());
        assert_eq!([0, 3].map(|number| window.admit(number, false, 9)), [true, false]);
        for now in [2, 3] {
            assert_eq!(window.settle(second(now)), Outcome { packets: 6, lost_originals: 3, lost: 1 });
        }
    }

    #[test]
    fn a_packet_that_has_been_given_up_is_dropped_and_counts_as_lost() {
        let mut window = Window::default();
        assert_eq!([1, 3, 5, 7].map(|number| window.admit(number, false, 3)), [true; 4]);
        assert_eq!([0, 2].map(|number| window.admit(number, true, 3)), [false, true]);
        (1..=6).for_each(|now| _ = window.settle(second(now)));
        assert!(window.admit(4, true, 3));
        (7..=15).for_each(|now| _ = window.settle(second(now)));
        assert!(!window.admit(6, true, 3));
        assert_eq!(window.settle(second(16)), Outcome { packets: 8, lost_originals: 4, lost: 3 });
    }
}
