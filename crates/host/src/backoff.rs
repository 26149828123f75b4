//! How soon to put back what another program deletes.
//!
//! Until then the seal is the only defence, so the first repair comes at once. But `ip route flush` and many scripts go on
//! until they find nothing, and must come to an end. So repairs that follow each other wait longer and longer.

use neap_core::{Span, Time};

const FIRST: Span = Span::millis(5);
pub const LONGEST: Span = Span::millis(200);
const FORGOTTEN_AFTER: Span = Span::millis(250);

#[derive(Default)]
pub struct Backoff {
    due: Time,
    wait: Span,
}

impl Backoff {
    /// When to repair damage that is found now.
    pub fn repair_at(&mut self, now: Time) -> Time {
        if now >= self.due {
            let is_repeated = now - self.due < FORGOTTEN_AFTER;
            self.wait = if is_repeated { (self.wait * 2).clamp(FIRST, LONGEST) } else { FIRST };
            self.due = now + self.wait;
        }
        self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repairs_that_follow_each_other_wait_longer() {
        let (mut backoff, mut now) = (Backoff::default(), Time(0));
        let waits = [1, 1, 1, 1, 1, 1, 1, 1, 1000].map(|calm| {
            let found = now + Span::millis(calm);
            now = backoff.repair_at(found);
            assert_eq!(backoff.repair_at(found + Span::millis(1)), now);
            now - found
        });
        assert_eq!(waits, [5, 10, 20, 40, 80, 160, 200, 200, 5].map(Span::millis));
    }
}
