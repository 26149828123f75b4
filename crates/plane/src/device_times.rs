//! Estimates when the host's frames came. The device keeps no times, and a wait there is part of their delay.

use std::ops::Range;

use neap_core::{Span, Time};

/// A shorter wait is left out, and times are rounded to half of it, so that like packets still share a stamp.
const LEAST_WAIT: Span = Span::millis(2);
/// So is a shorter stall. The programs that send often stand still with the daemon, and their frames all come as it ends.
const LEAST_STALL: Span = Span::millis(30);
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
        let from =
            if now - from < if self.is_behind { LEAST_WAIT } else { LEAST_STALL } { now } else { from };
        self.read_until = if emptied { now } else { from + (now - from) / SHARE };
        self.is_behind = !emptied;
        from..self.read_until
    }

    /// The time by which each frame had come, if so many `came` evenly. It goes on without end.
    pub fn spread(came: Range<Time>, count: usize) -> impl Iterator<Item = Time> {
        let (length, step) = (came.end - came.start, LEAST_WAIT.0 / 2);
        let every = length / count.max(1) as u64;
        (0..).map(move |index| came.start + Span((every * (index + 1)).min(length).0 / step * step))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest wait of so many frames that are read after a stall, in milliseconds.
    fn wait(stall_ms: u64, frames: u64) -> u64 {
        let now = Time(0) + Span::millis(stall_ms);
        let came = DeviceTimes::default().read(Time(0), now, true);
        (now - DeviceTimes::spread(came, frames as usize).next().unwrap()).0 / 1000
    }

    #[test]
    fn a_steady_flows_wait_is_never_overstated_and_short_by_at_most_its_spacing() {
        for (stall, every) in [40, 300, 900].into_iter().flat_map(|it| [(it, 5), (it, 20), (it, 700)]) {
            for first in 0..every.min(stall) {
                let (truth, told) = (stall - first, wait(stall, (stall - first) / every + 1));
                assert!(told <= truth + 1 && truth <= told + every, "{told} ms for {truth}");
            }
        }
    }

    #[test]
    fn a_burst_after_a_moment_off_the_processor_is_not_taken_to_have_waited() {
        assert_eq!([wait(8, 2), wait(25, 40)], [0, 0]);
    }
}
