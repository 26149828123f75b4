//! The times in which the daemon may have stood still, to judge by its own timers.
//!
//! The plane dates a stall by the datagrams that arrived meanwhile. None do if the neighbours stood still too, or the
//! whole machine did, and the packets that had waited then seem to have been sent late.

use std::ops::Range;

use neap_core::{Span, Time};
use neap_packet::blocks::Outcome;

use super::gauges::LATE;

/// No block waits longer for its report.
const KEPT_FOR: Span = Span::secs(70);

pub(super) struct LateTurns {
    /// From the last turn until the next is due.
    expected: Range<Time>,
    /// From the turn before each late one until that.
    stalls: Vec<Range<Time>>,
}

impl LateTurns {
    pub fn new(now: Time) -> Self {
        Self { expected: now..Time::NEVER, stalls: Vec::new() }
    }

    pub fn note(&mut self, now: Time, next_due: Time) {
        let last = std::mem::replace(&mut self.expected, now..next_due.max(now));
        if now - last.end >= LATE {
            self.stalls.retain(|it| now - it.end < KEPT_FOR);
            self.stalls.push(last.start..now);
        }
    }

    /// The far end's longest silence in the block, if that may be a stall's which has not been measured.
    pub fn possible_gap(&self, outcome: &Outcome) -> Option<Span> {
        let silence =
            outcome.silence.filter(|&it| it > outcome.longest_gap.max(outcome.possible_gap) + LATE / 4)?;
        let Range { start, end } = outcome.period;
        // The other threads may have woken a little sooner or later. A far shorter silence shows that they never stopped.
        let may_be_its = |it: &Range<Time>| {
            start < it.end + LATE && it.end < end + LATE && (it.end - it.start) / 2 < silence
        };
        let longest = self.stalls.iter().filter(|it| may_be_its(it)).map(|it| it.end - it.start).max()?;
        Some(silence.min(longest + (end - start)))
    }
}
