//! Estimates when the host's frames came. The device keeps no times, and a wait there is part of their delay.

use std::ops::Range;

use neap_core::{Span, Time};

/// A shorter wait is left out, and times are rounded to half of it, so that like packets still share a stamp.
const LEAST_WAIT: Span = Span::millis(2);
/// A read that leaves frames behind is taken to have got one in so many of those that were waiting.
const SHARE: u64 = 8;

#[derive(Default)]
pub struct DeviceTimes {
    /// The frames that have been read came before this time.
    read_until: Time,
    is_behind: bool,
}

impl DeviceTimes {
    /// Gives the time in which the frames of a read came. Any from before `noticed` would have been seen earlier.
    pub fn read(&mut self, noticed: Time, now: Time, emptied: bool) -> Range<Time> {
        let from = if self.is_behind { self.read_until } else { self.read_until.max(noticed) };
        let from = if now - from < LEAST_WAIT { now } else { from };
        self.read_until = if emptied { now } else { from + (now - from) / SHARE };
        self.is_behind = !emptied;
        from..self.read_until
    }

    /// The time of each frame, if so many `came` evenly. It goes on without end.
    pub fn spread(came: Range<Time>, count: usize) -> impl Iterator<Item = Time> {
        let (length, step) = (came.end - came.start, LEAST_WAIT.0 / 2);
        let every = length / count.max(1) as u64;
        (0..).map(move |index| came.start + Span((every * index + every / 2).min(length).0 / step * step))
    }
}
