//! Finds out whether a tunnel loses runs of datagrams that are sent as one, as some virtual cards do without an error.
//!
//! Only a tunnel that sends runs and loses packets is tested. Each try is a run of probes with a single one behind it. If
//! only the single ones are answered, the tunnel's datagrams go one by one until a run is answered again. A wrong verdict
//! costs only processor time, and only until the next try.

use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};
use neap_packet::kind::{SIZE_ANSWER, SIZE_PROBE};
use neap_packet::sizing::SAFE;

use crate::LinkMeter;

/// These stand in a probe's field for its size. No real size is so small.
const IN_RUN: u8 = 5;
const SINGLE: u8 = 6;
/// Each probe is small enough for any path, and together they are longer than an Ethernet frame.
const RUN: usize = 3;
const MISSES: u8 = 5;
const EVERY: Span = Span::secs(5);

#[derive(Default)]
pub struct RunTest {
    next: Time,
    /// The tunnel's count of lost packets when it was last looked at.
    lost: u64,
    /// The number of the latest try, and whether its run has been answered.
    number: u8,
    has_passed: bool,
    /// The tries in a row whose single probe alone has been answered.
    misses: u8,
}

impl RunTest {
    /// What one try takes.
    pub const BYTES: usize = (RUN + 1) * SAFE;

    pub fn is_due(&mut self, now: Time, meter: &LinkMeter) -> bool {
        let lost = meter.lost.load(Relaxed);
        let has_lost = std::mem::replace(&mut self.lost, lost) != lost;
        let are_wanted = meter.runs().are_wanted.load(Relaxed) != 0;
        // The traffic may have left for its loss, and would come back to the same fault without a verdict.
        let is_in_doubt = (1..MISSES).contains(&self.misses);
        now >= self.next && (is_in_doubt || are_wanted && (has_lost || self.misses > 0))
    }

    /// Gives a try's probes in order, each with how many of it are to be sent as one run.
    pub fn begin(&mut self, now: Time, meter: &LinkMeter) -> [([u8; SAFE], usize); 2] {
        meter.runs().are_wanted.store(0, Relaxed);
        (self.next, self.number, self.has_passed) = (now + EVERY, self.number.wrapping_add(1), false);
        [(IN_RUN, RUN), (SINGLE, 1)].map(|(kind, count)| {
            let mut probe = [0; SAFE];
            probe[..4].copy_from_slice(&[SIZE_PROBE, self.number, 0, kind]);
            (probe, count)
        })
    }

    pub fn is_answer(datagram: &[u8]) -> bool {
        matches!(datagram, [SIZE_ANSWER, _, 0, IN_RUN | SINGLE])
    }

    /// Takes an answer. If that changes the verdict, it gives whether runs are lost.
    pub fn answered(&mut self, meter: &LinkMeter, answer: &[u8]) -> Option<bool> {
        match *answer {
            [_, _, _, IN_RUN] => (self.misses, self.has_passed) = (0, true),
            [_, number, ..] if number == self.number && !self.has_passed => {
                self.misses = MISSES.min(self.misses + 1);
                // Until there is a verdict, each miss is followed by the next try.
                self.next = if self.misses < MISSES { Time(0) } else { self.next };
            }
            _ => return None,
        }
        let are_lost = self.misses == MISSES;
        (meter.runs().are_lost.swap(are_lost.into(), Relaxed) != u16::from(are_lost)).then_some(are_lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_test_that_has_begun_comes_to_its_verdict_though_the_traffic_has_left() {
        let (meter, mut test) = (LinkMeter::default(), RunTest::default());
        meter.lost.store(1, Relaxed);
        assert!(meter.runs().allow());
        for number in 1..=MISSES {
            assert!(test.is_due(Time(0), &meter));
            test.begin(Time(0), &meter);
            test.answered(&meter, &[SIZE_ANSWER, number, 0, SINGLE]);
        }
        assert!(!test.is_due(Time(0) + EVERY, &meter) && !meter.runs().allow());
    }
}
