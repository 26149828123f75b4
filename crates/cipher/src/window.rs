//! Remembers which counters of one secret have been opened, so that no message is taken twice.
//!
//! Messages fall far behind each other: a thread loses its core, a queue serves flows in turns, or a detour is longer than
//! the next packet's path. So the window is wide, and a thin stream pays only for the pages that it has reached.
//!
//! It is a ring of words, each with the bits of 32 counters and the number of the lap that they belong to. A word's lap never
//! falls and its bits are only set within a lap, so one atomic operation decides each counter, and no lock is needed.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};

const BITS: u64 = 32;
const ALL_BITS: u64 = (1 << BITS) - 1;
const PAGE: usize = 256;
const PAGES: usize = 64;
/// They cover 2^19 counters, which is a tenth of a second at five million packets a second.
const WORDS: u64 = (PAGE * PAGES) as u64;
/// [`Awaited`] has at most so many gaps, the latest ones. The messages of earlier ones are refused.
const MOST_GAPS: usize = 1024;

pub struct ReplayWindow {
    pages: [OnceLock<Box<[AtomicU64; PAGE]>>; PAGES],
    is_closed: AtomicBool,
}

/// The counters that a window would still admit.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Awaited {
    pub gaps: Vec<Range<u64>>,
    /// This one, and all after it.
    pub next: u64,
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self { pages: [const { OnceLock::new() }; PAGES], is_closed: false.into() }
    }
}

impl ReplayWindow {
    #[inline]
    fn word(&self, number: u64) -> &AtomicU64 {
        let place = (number % WORDS) as usize;
        &self.pages[place / PAGE].get_or_init(|| Box::new([const { AtomicU64::new(0) }; PAGE]))[place % PAGE]
    }

    /// Notes the counter of an authentic message, and says whether it is new. Counters from 2^51 up never are.
    #[inline]
    pub fn admit(&self, counter: u64) -> bool {
        let (number, bit) = (counter / BITS, 1 << (counter % BITS));
        let lap = number / WORDS;
        let note = |word: u64| match word >> BITS {
            held if held == lap => (word & bit == 0).then_some(word | bit),
            held => (held < lap && lap <= ALL_BITS).then_some(lap << BITS | bit),
        };
        // Either `close` sees the bit, or this sees that the window is closed.
        self.word(number).fetch_update(SeqCst, SeqCst, note).is_ok() && !self.is_closed.load(SeqCst)
    }

    /// Admits nothing from now on, and gives what a [successor](Self::resume) may still admit.
    pub fn close(&self) -> Awaited {
        self.is_closed.store(true, SeqCst);
        fence(SeqCst);
        let mut words = vec![0; WORDS as usize];
        let mut next = 0;
        for (page, cells) in self.pages.iter().enumerate().filter_map(|(page, it)| Some((page, it.get()?))) {
            for (place, cell) in (page * PAGE..).zip(cells.iter()) {
                let word = cell.load(SeqCst);
                words[place] = word;
                if let Some(highest) = (word & ALL_BITS).checked_ilog2() {
                    next = next.max(((word >> BITS) * WORDS + place as u64) * BITS + u64::from(highest) + 1);
                }
            }
        }
        let mut gaps = Vec::<Range<u64>>::new();
        for number in words_before(next).rev() {
            let word = words[(number % WORDS) as usize];
            let seen = if word >> BITS == number / WORDS { word & ALL_BITS } else { 0 };
            if seen == ALL_BITS {
                continue;
            }
            let counters = (number * BITS..next.min((number + 1) * BITS)).rev();
            for counter in counters.filter(|it| seen >> (it % BITS) & 1 == 0) {
                match gaps.last_mut() {
                    Some(gap) if gap.start == counter + 1 => gap.start = counter,
                    _ => gaps.push(counter..counter + 1),
                }
            }
        }
        gaps.truncate(MOST_GAPS);
        Awaited { gaps, next }
    }

    /// Goes on where a window was [closed](Self::close).
    pub fn resume(Awaited { gaps, next }: &Awaited) -> Self {
        let (window, numbers) = (Self::default(), words_before(*next));
        for number in numbers.clone() {
            let seen = (1 << BITS.min(next - number * BITS)) - 1;
            window.word(number).store((number / WORDS) << BITS | seen, Relaxed);
        }
        for counter in gaps.iter().flat_map(|gap| gap.start.max(numbers.start * BITS)..gap.end.min(*next)) {
            window.word(counter / BITS).fetch_and(!(1 << (counter % BITS)), SeqCst);
        }
        window
    }
}

/// The numbers of the words in the ring, when it has the counters before `next`.
fn words_before(next: u64) -> Range<u64> {
    let end = next.div_ceil(BITS);
    end.saturating_sub(WORDS)..end
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const WIDTH: u64 = (WORDS - 1) * BITS;

    #[test]
    fn it_agrees_with_a_set_of_all_counters_but_for_those_far_behind() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for step in [3, 200, 20_000, 1 << 32] {
            let (window, mut seen, mut newest) = (ReplayWindow::default(), BTreeSet::new(), 0_u64);
            for _ in 0..100_000 {
                let behind = [0, 70, 9000, 700_000].map(|most| rng.random_range(0..=most));
                let counter =
                    (newest + rng.random_range(0..step)).saturating_sub(behind[rng.random_range(0..4)]);
                let (is_new, is_admitted) = (seen.insert(counter), window.admit(counter));
                assert!(
                    is_admitted == is_new || is_new && counter + WIDTH < newest,
                    "{counter} after {newest}"
                );
                assert!(seen.range(..=counter).rev().take(3).all(|&old| !window.admit(old)));
                newest = newest.max(counter);
            }
            assert!(!window.admit(u64::MAX));
        }
    }

    #[test]
    fn of_several_threads_exactly_one_is_admitted_for_each_counter() {
        let window = ReplayWindow::default();
        let admitted: usize = std::thread::scope(|scope| {
            let threads = [(); 4].map(|()| scope.spawn(|| (0..WIDTH).filter(|&it| window.admit(it)).count()));
            threads.into_iter().map(|it| it.join().unwrap()).sum()
        });
        assert_eq!(admitted as u64, WIDTH);
    }

    #[test]
    fn a_thin_stream_pays_for_one_page() {
        let window = ReplayWindow::default();
        assert!((0..8000).all(|counter| window.admit(counter)));
        assert_eq!(window.pages.iter().filter_map(OnceLock::get).count(), 1);
    }

    #[test]
    fn a_successor_admits_what_was_missing_and_nothing_twice() {
        for count in [0, 1, 32, 5000, 3 * WIDTH + 7] {
            let is_missing = |counter: u64| counter % 100_003 < 90 && counter % 3 == 1 || counter >= count;
            let old = ReplayWindow::default();
            assert!((0..count).filter(|&it| !is_missing(it)).all(|it| old.admit(it)));
            let new = ReplayWindow::resume(&old.close());
            assert!(!old.admit(count));
            for counter in 0..count + 100 {
                let is_far_behind = is_missing(counter) && counter + WIDTH < count;
                assert!(new.admit(counter) == is_missing(counter) || is_far_behind, "{counter} of {count}");
            }
        }
    }

    #[test]
    fn a_successor_of_a_window_with_very_many_gaps_awaits_only_the_latest() {
        let old = ReplayWindow::default();
        assert!((0..=10_000).step_by(2).all(|it| old.admit(it)));
        let new = ReplayWindow::resume(&old.close());
        assert!(
            (0..=10_000).filter(|&it| new.admit(it)).eq((10_001 - 2 * MOST_GAPS as u64..10_000).step_by(2))
        );
    }
}
