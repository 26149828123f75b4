//! Keeps a clock that runs at the wrong rate out of a link's delay.
//!
//! A round trip is the whole time on our clock, less the time for which the neighbour *held* our hello, on its
//! clock. While NTP slews either clock, an ordinary hold puts that out by many milliseconds. The error is
//! nothing if the neighbour answers at once, so a round trip that is in doubt is replaced by such an answer.
//!
//! A virtual machine's clock may also stand still in a pause, so that every round trip which spans it seems short. A fall
//! of the round trip is therefore believed only once a hello that left after its first sign has shown it too.

use super::sample::USUAL_LENGTH;
use crate::{Span, Time};

/// A hold is at most this many times its error. Chrony slews a clock by up to a twelfth, and two clocks may be
/// slewed in opposite directions.
const HOLD_PER_ERROR: u64 = 6;
/// An answer that was held no longer than this was sent at once.
const BRIEF_HOLD: Span = Span::millis(5);
/// The clocks count as being slewed for this long after they were last found to be unsound.
const SLEWED_FOR: Span = Span::secs(2);
/// After this many doubtful round trips in a row, the neighbour is taken to be unable to answer at once.
const MOST_DOUBTS: u8 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Slew {
    slewed_until: Time,
    doubts: u8,
    next_ask: Time,
    /// When the first of the present run of round trips came that lie under the usual.
    dropped_at: Option<Time>,
}

impl Slew {
    pub fn clocks_were_unsound(&mut self, now: Time) {
        self.slewed_until = now + SLEWED_FOR;
    }

    /// Whether a round trip whose hello `left` then and was `held` so long is to be left out. `drop` is how far it lies under
    /// what the link's jitter explains. The first sign of a slew may be just such a drop.
    pub fn doubts(&mut self, now: Time, left: Time, held: Span, drop: Span) -> bool {
        let explains_drop = drop > Span::ZERO && drop * HOLD_PER_ERROR < held;
        self.dropped_at = (drop > Span::ZERO).then(|| self.dropped_at.unwrap_or(now));
        let is_unconfirmed = self.dropped_at.is_some_and(|at| left < at);
        let doubtful = is_unconfirmed || held > BRIEF_HOLD && (now < self.slewed_until || explains_drop);
        self.doubts = if doubtful { self.doubts.saturating_add(1) } else { 0 };
        is_unconfirmed || doubtful && self.doubts <= MOST_DOUBTS
    }

    /// Whether to ask for an answer at once. Two slow hosts must not keep asking each other.
    pub fn asks(&mut self, now: Time) -> bool {
        let asks = (1..=MOST_DOUBTS).contains(&self.doubts) && now >= self.next_ask;
        if asks {
            self.next_ask = now + USUAL_LENGTH;
        }
        asks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fall_is_believed_only_from_a_hello_that_left_after_its_first_sign() {
        let mut slew = Slew::default();
        let mut doubts =
            |(now, left, drop)| slew.doubts(Time(now), Time(left), Span::ZERO, Span::millis(drop));
        let pause = [(100, 0, 80), (101, 50, 80), (300, 200, 0)];
        let shorter_path = [(500, 400, 80), (600, 520, 80)];
        assert_eq!((pause.map(&mut doubts), shorter_path.map(doubts)), ([true, true, false], [true, false]));
    }
}
