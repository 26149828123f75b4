//! Chooses the size of the padding that stands in for lost data.
//!
//! An echo tells how many bytes of data were lost, and how many packets of all kinds. So the size of the lost
//! data can only be estimated, in two ways. One errs towards the size of the other traffic, and finds a tunnel that
//! drops large packets. The other errs towards small sizes if control packets are lost too, and finds one that
//! drops small packets among larger ones. Padding tries the two in turn, and keeps to a size that is lost.

use std::collections::VecDeque;

use crate::link::sample::{Sample, Tally};

/// The second estimate is the median of so many samples, since counts that race put single ones out.
const KEPT: usize = 7;

#[derive(Clone, Debug, Default)]
pub(super) struct Shape {
    /// The largest [`Sample::lost_size`] of the present trouble.
    largest: usize,
    /// Its latest [`Sample::lost_size_by_count`].
    counted: VecDeque<usize>,
    tries_counted: bool,
}

impl Shape {
    pub fn of(size: usize) -> Self {
        Self { largest: size, ..Self::default() }
    }

    /// Takes a sample that has lost data. `pursuing` says that it belongs to the same trouble as the last one.
    pub fn data_was_lost(&mut self, sample: &Sample, pursuing: bool) {
        if !pursuing {
            *self = Self::default();
        }
        self.largest = self.largest.max(sample.lost_size.unwrap_or(0));
        self.counted.extend(sample.lost_size_by_count);
        if self.counted.len() > KEPT {
            self.counted.pop_front();
        }
    }

    pub fn hear_padding(&mut self, padding: Tally) {
        self.tries_counted ^= padding.packets > 0.0 && padding.lost == 0.0;
    }

    /// The size of the next padding, as the meter counts it.
    pub fn size(&self) -> usize {
        if !self.tries_counted || self.counted.is_empty() {
            return self.largest;
        }
        *Vec::from(self.counted.clone()).select_nth_unstable(self.counted.len() / 2).1
    }
}
