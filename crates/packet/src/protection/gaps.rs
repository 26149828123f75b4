//! A set of sequence numbers that have yet to arrive.
//!
//! It keeps the gaps and not a bit for each packet. So its size follows the losses alone, and a packet may be any number
//! of packets late.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Gaps {
    /// No number from this one up has arrived.
    next: u32,
    /// The first number of each gap and the one after its last, in ascending order.
    gaps: VecDeque<(u32, u32)>,
}

impl Gaps {
    pub fn next(&self) -> u32 {
        self.next
    }

    /// Takes the number out of the set. Says whether it was in it, which is true at most once for each number.
    pub fn strike(&mut self, number: u32) -> bool {
        let Some(after) = number.checked_add(1) else { return false };
        if number >= self.next {
            self.gaps.extend((number > self.next).then_some((self.next, number)));
            self.next = after;
            return true;
        }
        let place = self.gaps.partition_point(|&(_, end)| end <= number);
        let Some(&(start, end)) = self.gaps.get(place).filter(|gap| gap.0 <= number) else { return false };
        match (start < number, after < end) {
            (false, false) => _ = self.gaps.remove(place),
            (false, true) => self.gaps[place].0 = after,
            (true, false) => self.gaps[place].1 = number,
            (true, true) => {
                self.gaps[place].1 = number;
                self.gaps.insert(place + 1, (after, end));
            }
        }
        true
    }

    /// Gives up the numbers under `limit`. Says how many of them were at least `counted_from`.
    pub fn give_up(&mut self, limit: u32, counted_from: u32) -> u32 {
        let count = self.count(counted_from, limit);
        self.gaps.drain(..self.gaps.partition_point(|&(_, end)| end <= limit));
        if let Some((start, _)) = self.gaps.front_mut() {
            *start = limit.max(*start);
        }
        if self.gaps.len() < self.gaps.capacity() / 4 {
            self.gaps.shrink_to_fit();
        }
        count
    }

    /// The number under which all must be given up, if there are more gaps than `most`.
    pub fn excess(&self, most: usize) -> Option<u32> {
        Some(self.gaps[self.gaps.len().checked_sub(most + 1)?].1)
    }

    /// How many numbers in the gaps are at least `from`, and under `limit`.
    pub fn count(&self, from: u32, limit: u32) -> u32 {
        let gaps = self.gaps.iter().take_while(|gap| gap.0 < limit);
        gaps.map(|&(start, end)| end.min(limit).saturating_sub(start.max(from))).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_plain_set(steps in prop::collection::vec((0..60_u32, 0..12), 0..200)) {
            let (mut gaps, mut missing) = (Gaps::default(), (0..60).collect::<BTreeSet<u32>>());
            for (number, step) in steps {
                if step > 0 {
                    prop_assert_eq!(gaps.strike(number), missing.remove(&number));
                    continue;
                }
                let limit = gaps.excess(3).unwrap_or(gaps.next().min(number / 2));
                let given_up = missing.extract_if(..limit, |_| true).filter(|&it| it >= 5).count();
                prop_assert_eq!(gaps.give_up(limit, 5) as usize, given_up);
                prop_assert!(gaps.gaps.len() <= 3);
            }
        }
    }

    #[test]
    fn the_numbers_never_start_again() {
        let mut gaps = Gaps::default();
        let numbers = [0, u32::MAX - 1, u32::MAX, 0, u32::MAX - 1];
        assert_eq!(numbers.map(|number| gaps.strike(number)), [true, true, false, false, false]);
    }
}
