//! Finds out whether a tunnel silently drops large datagrams, and what size it does carry.
//!
//! Only a tunnel that is sending large datagrams is tested, at the size of its largest. Each try is a probe of
//! that size with a tiny one behind it. An answer to the tiny one alone is a miss; no answer at all says nothing
//! about size. So neither a dead tunnel nor a neighbour that knows no probes is taken for a narrow one.
//!
//! A few coarse sizes are tried beside it, and steps of each power of two from the largest that has passed, which
//! close in on the exact size whatever is lost or late. A tunnel that is known to be narrow is tested with one try.

use neap_core::{Span, Time};

use crate::kind::{SIZE_ANSWER, SIZE_PROBE};

/// The kind, the test's number and the probe's size. It is also the whole of a tiny probe, and of an answer.
pub const HEADER: usize = 4;
/// Every IP path should carry this much. One that does not is broken, and good only as a last resort.
pub const SAFE: usize = 512;
/// Routes can still be exchanged over such a path if it carries this much.
const LEAST: usize = 256;
/// The sizes to fall back to. Few are needed, as a datagram just over the limit is cut in halves anyway.
const RUNGS: [usize; 4] = [1340, 1200, 900, SAFE];
/// Chance explains this many misses in a row once in 4,000 tests even if half of all packets are lost.
const MISSES: u8 = 12;
/// The longest step is 256 bytes.
const STEPS: u32 = 9;
const TRIES_AT_ONCE: u8 = 4;
const MOST_TRIES: u8 = 48;
const EVERY: Span = Span::secs(5);
/// A narrow tunnel that has been mended may be the only way left.
const NARROW_EVERY: Span = Span::secs(2);
/// How long the first try, or the last, may stay unanswered.
const PATIENCE: Span = Span::secs(1);

#[derive(Clone, Default)]
pub struct Sizing {
    /// What the tunnel carries, and a size that it does not.
    narrow: Option<(usize, usize)>,
    /// The largest datagram since the last test began, and the size of that test.
    largest: usize,
    tested: usize,
    next_test: Time,
    /// The last test changed what the tunnel is known to carry.
    closing_in: bool,
    number: u8,
    test: Option<Test>,
}

#[derive(Clone)]
struct Test {
    tries: u8,
    last_try: Time,
    misses: u8,
    passed: usize,
}

/// The answer to a probe.
pub fn answer(probe: &[u8]) -> Option<[u8; HEADER]> {
    let &[SIZE_PROBE, number, high, low] = probe.first_chunk()? else { return None };
    Some([SIZE_ANSWER, number, high, low])
}

impl Sizing {
    /// The largest datagram that the tunnel has been seen to carry, if it drops larger ones.
    pub fn carries(&self) -> Option<usize> {
        self.narrow.map(|(carries, _)| carries)
    }

    /// Datagrams larger than this must be cut into pieces.
    pub fn limit(&self) -> Option<usize> {
        self.carries().map(|carries| RUNGS.into_iter().find(|&rung| rung <= carries).unwrap_or(LEAST))
    }

    /// Call this every few hundred milliseconds, with the largest datagram, uncut, since the last call.
    pub fn poll(&mut self, now: Time, largest: usize, mut send: impl FnMut(&[u8])) {
        self.largest = self.largest.max(largest);
        if self.test.is_none()
            // Large datagrams may have left a narrow tunnel, and would not come back untested.
            && (self.largest > LEAST || self.narrow.is_some())
            && (now >= self.next_test || self.largest > self.tested)
        {
            self.tested = std::mem::take(&mut self.largest).max(self.narrow.map_or(0, |(_, failed)| failed));
            (self.number, self.next_test) = (self.number.wrapping_add(1), now + EVERY);
            self.test = Some(Test { tries: 0, last_try: now, misses: 0, passed: LEAST });
        }
        let Some(test) = &mut self.test else { return };
        let overdue = now - test.last_try >= PATIENCE;
        let tries = match *test {
            Test { tries: MOST_TRIES.., .. } => {
                self.test.take_if(|_| overdue);
                return;
            }
            Test { misses: 1.., .. } => TRIES_AT_ONCE,
            Test { tries, .. } if tries == 0 || overdue => 1,
            _ => return,
        };
        (test.tries, test.last_try) = (test.tries + tries, now);
        let known = self.narrow.filter(|_| test.misses == 0).map(|(carries, _)| carries);
        let from = known.or((test.misses > 0).then_some(test.passed));
        let longest = if self.closing_in || known.is_none() { STEPS } else { 1 };
        let steps = from.into_iter().flat_map(|from| (0..=longest).map(move |power| from + (1 << power) / 2));
        let rungs = RUNGS.into_iter().filter(|&rung| test.misses > 0 && test.passed < rung);
        // The largest goes first, as a shallow queue may drop the end of a burst.
        let smaller = |turn| {
            steps.clone().filter(move |_| turn == 0).chain(rungs.clone()).filter(|&size| size < self.tested)
        };
        let mut probe = Vec::new();
        for size in (0..tries).flat_map(|turn| [self.tested].into_iter().chain(smaller(turn)).chain([HEADER]))
        {
            let [high, low] = (size as u16).to_be_bytes();
            probe.clear();
            probe.extend([SIZE_PROBE, self.number, high, low]);
            probe.resize(size, 0);
            send(&probe);
        }
    }

    pub fn answered(&mut self, answer: &[u8]) {
        let known = self.carries();
        let (Some(&[_, number, high, low]), Some(test)) = (answer.first_chunk(), &mut self.test) else {
            return;
        };
        match usize::from(u16::from_be_bytes([high, low])) {
            _ if number != self.number => {}
            size if size >= self.tested => (self.narrow, self.test) = (None, None),
            HEADER if test.misses + 1 >= MISSES || known.is_some_and(|known| test.passed >= known) => {
                self.closing_in = known != Some(test.passed);
                self.next_test = if self.closing_in { Time(0) } else { test.last_try + NARROW_EVERY };
                (self.narrow, self.test) = (Some((test.passed, self.tested)), None)
            }
            HEADER => test.misses += 1,
            size => test.passed = test.passed.max(size),
        }
    }
}
