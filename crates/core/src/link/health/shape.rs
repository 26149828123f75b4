//! Chooses the size of the padding that stands in for lost data.
//!
//! An echo tells how many bytes of data were lost, and how many packets of all kinds. So the size of the lost
//! data can only be estimated, in two ways. One errs towards the size of the other traffic, and finds a tunnel that
//! drops large packets. The other errs towards small sizes if control packets are lost too, and finds one that
//! drops small packets among larger ones. Padding tries the two in turn, and keeps to a size that is lost.
//!
//! Neither is exact, as an echo rounds its count. So if the lost packets are all of about one size, which is not
//! that of the rest, padding *sweeps* the sizes around it.

use std::collections::VecDeque;

use crate::link::sample::{Sample, Tally};
use crate::wire::Echo;

/// The second estimate is the median of so many samples, since counts that race put single ones out.
const KEPT: usize = 7;
/// The most by which an estimate of one packet's size is out.
const ERROR: usize = Echo::UNIT as usize;
/// It takes this many estimates that agree to begin a sweep.
const AGREEING: usize = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Shape {
    /// The largest [`Sample::lost_size`] of the present trouble.
    largest: usize,
    /// Its latest [`Sample::lost_size_by_count`].
    counted: VecDeque<usize>,
    tries_counted: bool,
    /// The size at the middle of the sweep, and how many sizes have passed.
    sweep: Option<(usize, usize)>,
}

impl Shape {
    pub fn of(size: usize) -> Self {
        Self { largest: size, ..Self::default() }
    }

    /// Takes a sample that has lost data. `pursuing` says that it belongs to the same trouble as the last one.
    pub fn data_was_lost(&mut self, sample: &Sample, pursuing: bool) {
        if !pursuing && !self.is_sweeping() {
            *self = Self::default();
        }
        self.largest = self.largest.max(sample.lost_size.unwrap_or(0));
        self.counted.extend(sample.lost_size_by_count);
        if self.counted.len() > KEPT {
            self.counted.pop_front();
        }
        let lost = self.counted.iter().sum::<usize>() / self.counted.len().max(1);
        let rest = (sample.own_arrived / (sample.data.packets - sample.data.lost).max(1.0)) as usize;
        let is_near =
            |size: usize| self.counted.iter().chain([&self.largest]).all(|it| it.abs_diff(size) <= 2 * ERROR);
        let may_begin = self.counted.len() >= AGREEING && rest > 0 && rest.abs_diff(lost) > 2 * ERROR;
        // A loss of any other size ends the sweep, which would keep padding from finding that fault.
        self.sweep = self.sweep.or(may_begin.then_some((lost, 0))).filter(|&(middle, _)| is_near(middle));
    }

    pub fn hear_padding(&mut self, padding: Tally) {
        let passed = padding.packets > 0.0 && padding.lost == 0.0;
        self.tries_counted ^= passed;
        self.sweep = self.sweep.map(|(middle, tried)| (middle, tried + usize::from(passed)));
        if self.sweep.is_some_and(|(_, tried)| tried > 2 * ERROR) {
            *self = Self::of(self.largest);
        }
    }

    pub fn is_sweeping(&self) -> bool {
        self.sweep.is_some()
    }

    /// The size of the next padding, as the meter counts it.
    pub fn size(&self) -> usize {
        if let Some((middle, tried)) = self.sweep {
            return if tried % 2 == 0 {
                middle + tried / 2
            } else {
                middle.saturating_sub(tried.div_ceil(2))
            };
        }
        if !self.tries_counted || self.counted.is_empty() {
            return self.largest;
        }
        *Vec::from(self.counted.clone()).select_nth_unstable(self.counted.len() / 2).1
    }
}
