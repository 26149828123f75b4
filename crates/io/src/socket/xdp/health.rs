//! Decides whether each half of the fast path works for one tunnel. Its hellos go through the kernel, and cannot tell.

use neap_core::{Span, Time};

/// The pause before something that has failed is tried again. It doubles, until that has long been sound.
#[derive(Default)]
pub struct Backoff {
    until: Time,
    pause: Span,
}

impl Backoff {
    /// The longest pause, as a multiple of the first.
    const GROWTH: u64 = 64;

    pub fn fail(&mut self, now: Time, first: Span) {
        let is_forgiven = now - self.until > first * Self::GROWTH;
        self.pause = if is_forgiven { first } else { (self.pause * 2).clamp(first, first * Self::GROWTH) };
        self.until = now + self.pause;
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.until
    }
}

const FIRST_PAUSE: Span = Span::secs(10);
pub const CHECK_EVERY: Span = Span::secs(1);
/// Chance explains this many once in 500,000 checks if a tenth of all packets is lost each way.
const MISSES: u32 = 8;
/// A neighbour that answers no probe at all for this long shows no fault of the ring, but no longer vouches for it.
const SILENCE: Span = Span::secs(2);

/// Data takes the ring only while probes that take it are answered. One that is not is sent again and again, with one
/// through the kernel behind it. An answer to that one alone is a miss, so a tunnel that is dead blames no ring.
#[derive(Default)]
pub struct Sending {
    is_proven: bool,
    unanswered_since: Option<Time>,
    misses: u32,
    pub has_failed: bool,
    backoff: Backoff,
}

impl Sending {
    pub fn works(&self) -> bool {
        self.is_proven
    }

    /// Forgets all but the failures, as the frames have changed.
    pub fn doubt(&mut self) {
        (self.is_proven, self.unanswered_since, self.misses) = (false, None, 0);
    }

    pub fn may_probe(&self, now: Time) -> bool {
        self.backoff.is_over(now)
    }

    pub fn awaits_answer(&self) -> bool {
        self.unanswered_since.is_some()
    }

    /// Whether to probe ahead of the next check.
    pub fn is_urgent(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now - since < SILENCE)
    }

    pub fn probed(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Takes the numbers of new answers to the probes of either way.
    pub fn hear(&mut self, now: Time, by_ring: u32, by_kernel: u32) {
        let Some(since) = self.unanswered_since else { return };
        self.misses += by_kernel;
        if by_ring > 0 {
            self.doubt();
            (self.is_proven, self.has_failed) = (true, false);
        } else if self.misses >= MISSES {
            self.doubt();
            self.has_failed = true;
            self.backoff.fail(now, FIRST_PAUSE);
        } else if now - since >= SILENCE {
            self.is_proven = false;
        }
    }
}

/// The XDP program counts the datagrams that it takes from the kernel. If it takes some, and for a whole check none
/// turns out to be the neighbour's, the tunnel goes back to its socket.
#[derive(Default)]
pub struct Receiving {
    /// Both counts, as of the last check at which any datagram had been accepted.
    picked: u64,
    accepted: u64,
    missing_since: Option<Time>,
    /// All its latest data has come by the socket, as when it arrives at another device than the one that it is sent by.
    pub is_bypassed: bool,
    backoff: Backoff,
}

impl Receiving {
    pub fn may_begin(&self, now: Time) -> bool {
        self.backoff.is_over(now)
    }

    pub fn begin(&mut self, accepted: u64) {
        (self.picked, self.accepted, self.missing_since) = (0, accepted, None);
        self.is_bypassed = false;
    }

    /// Says whether it still works. Read `accepted` first, so that no datagram is in that count alone.
    pub fn check(&mut self, now: Time, accepted: u64, picked: u64) -> bool {
        if accepted != self.accepted {
            self.is_bypassed = picked == self.picked;
            (self.picked, self.accepted, self.missing_since) = (picked, accepted, None);
        }
        let has_failed = picked > self.picked && now - *self.missing_since.get_or_insert(now) >= CHECK_EVERY;
        if has_failed {
            self.backoff.fail(now, FIRST_PAUSE);
        }
        !has_failed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which sending began or ceased to work, if in each second these ways carry a probe.
    fn changes(seconds: u64, carries: impl Fn(u64) -> [bool; 2]) -> Vec<u64> {
        let (mut sending, mut changes) = (Sending::default(), Vec::new());
        for tenth in 0..seconds * 10 {
            let (now, worked, [ring, kernel]) = (Time(tenth * 100_000), sending.works(), carries(tenth / 10));
            let probes = sending.may_probe(now) && (tenth % 10 == 0 || sending.is_urgent(now));
            let twin = sending.awaits_answer();
            if probes {
                sending.probed(now);
            }
            sending.hear(now, (probes && ring).into(), (probes && twin && kernel).into());
            changes.extend((sending.works() != worked).then_some(tenth / 10));
        }
        changes
    }

    #[test]
    fn a_ring_that_keeps_failing_is_left_at_once_and_tried_ever_more_seldom() {
        assert_eq!(changes(100, |_| [false, true]), [0; 0]);
        assert_eq!(changes(150, |second| [second % 5 != 4, true]), [0, 4, 15, 19, 40, 44, 85, 89]);
    }

    #[test]
    fn a_dead_tunnel_costs_its_ring_no_pause() {
        assert_eq!(changes(30, |second| [!(5..9).contains(&second); 2]), [0, 7, 9]);
    }

    #[test]
    fn receiving_fails_only_if_what_was_picked_stays_missing() {
        let verdicts = |counts: [(u64, u64); 4]| {
            let (mut receiving, mut now) = (Receiving::default(), Time(0));
            counts.map(|(accepted, picked)| {
                now += CHECK_EVERY;
                receiving.check(now, accepted, picked) && receiving.may_begin(now)
            })
        };
        assert_eq!(verdicts([(5, 5), (5, 5), (5, 5), (5, 5)]), [true; 4], "idle");
        assert_eq!(verdicts([(0, 1), (1, 1), (1, 2), (2, 900)]), [true; 4], "read a little late");
        assert_eq!(verdicts([(5, 5), (5, 6), (5, 6), (9, 9)]), [true, true, false, false]);
    }
}
