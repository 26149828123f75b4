//! The worst that a link has shown since it was last asked. It is kept for operators, and routing never reads it.

use crate::Span;

/// Nothing in it is smoothed or excused, so one late hello or one lost packet shows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Observed {
    pub longest_round_trip: Option<Span>,
    /// The most by which a round trip exceeded the least of its time.
    pub excess: Span,
    /// The datagrams of data that the far end did not count, whatever the cause.
    pub lost: u64,
}

impl Observed {
    pub(super) fn hear_round_trip(&mut self, rtt: Span, base: Span) {
        self.longest_round_trip = self.longest_round_trip.max(Some(rtt));
        self.excess = self.excess.max(rtt - base);
    }
}
