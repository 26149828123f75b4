//! Remembers which counters of one key have been opened, so that no message is taken twice.
//!
//! Threads take their counters without a lock, so the messages of one that loses its core fall behind the others'. How far
//! depends on the rate. The window therefore grows with the counter, and a thin link pays for a narrow one only.

use std::collections::VecDeque;

const BITS: u64 = u64::BITS as u64;
/// The window covers this part of the counters so far, within the bounds below.
const PART: u64 = 8;
const FEWEST_WORDS: u64 = (1 << 13) / BITS;
const MOST_WORDS: u64 = (1 << 18) / BITS;

#[derive(Default)]
pub(super) struct ReplayWindow {
    /// The number of the first word. It never falls, and all counters before it are refused.
    first: u64,
    words: VecDeque<u64>,
}

impl ReplayWindow {
    /// Notes the counter of an authentic message, and says whether it is new.
    pub fn admit(&mut self, counter: u64) -> bool {
        let (number, bit) = (counter / BITS, 1 << (counter % BITS));
        if number < self.first {
            return false;
        }
        if number - self.first >= self.words.len() as u64 {
            self.advance_to(number);
        }
        let word = &mut self.words[(number - self.first) as usize];
        let is_new = *word & bit == 0;
        *word |= bit;
        is_new
    }

    fn advance_to(&mut self, last: u64) {
        let width = (last / PART).clamp(FEWEST_WORDS, MOST_WORDS);
        let first = self.first.max((last + 1).saturating_sub(width));
        self.words.drain(..(first - self.first).min(self.words.len() as u64) as usize);
        self.words.resize((last + 1 - first) as usize, 0);
        self.first = first;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_all_counters_but_for_those_far_behind() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for step in [3, 200, 20_000, 1 << 40] {
            let (mut window, mut seen, mut newest) = (ReplayWindow::default(), BTreeSet::new(), 0_u64);
            for _ in 0..100_000 {
                let behind = [0, 70, 9000, 300_000].map(|most| rng.random_range(0..=most));
                let counter =
                    (newest + rng.random_range(0..step)).saturating_sub(behind[rng.random_range(0..4)]);
                let (is_new, is_admitted) = (seen.insert(counter), window.admit(counter));
                assert!(
                    is_admitted == is_new || is_new && counter + 8128 < newest,
                    "{counter} after {newest}"
                );
                assert!(seen.range(..=counter).rev().take(3).all(|&old| !window.admit(old)));
                newest = newest.max(counter);
            }
            assert!(window.admit(u64::MAX) && !window.admit(u64::MAX) && !window.admit(0));
        }
    }

    #[test]
    fn a_fast_link_gets_a_wide_window_and_a_thin_one_pays_a_kilobyte() {
        let after = |messages| {
            let mut window = ReplayWindow::default();
            assert!((0..messages).step_by(2).all(|counter| window.admit(counter)));
            window
        };
        assert_eq!([60_000, 5_000_000].map(|it| after(it).words.capacity() * 8), [1024, 32 * 1024]);
        assert!(after(5_000_000).admit(4_740_001));
    }
}
