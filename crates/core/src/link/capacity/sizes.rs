//! Keeps a tunnel that is limited in packets from passing for a wide one.
//!
//! Rates are reckoned in bytes, and hold only for packets about as large as those that showed them. So where the traffic's
//! packets are [small](SMALL), or a limit on packets has shown itself, filler is of their size. So are cars, as far as that
//! does not take too many. Where larger cars have measured the line, such packets get room only for as many as passed then,
//! until one train of their size has tried it.

use super::estimate::{ALIKE, Line, ROUGHLY};
use crate::Rate;
use crate::link::sample::{FILLER_BYTES, FILLER_HEADERS};

/// Packets under this size are small. For larger ones, the wait for a second train costs more than it saves.
const SMALL: f64 = FILLER_BYTES as f64 / 3.0;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sizes {
    /// The mean size of the packets that the bottleneck is to carry, and their rate.
    pub traffic: Option<f64>,
    pub wanted: Rate,
    /// The line has been far slower for small cars than for larger ones.
    is_packet_bound: bool,
    /// The smallest cars that have been sent since the line was last found to be faster.
    tried: Option<f64>,
}

impl Sizes {
    pub fn of_traffic(&self) -> f64 {
        self.traffic.unwrap_or(f64::INFINITY).clamp(2.0 * FILLER_HEADERS as f64, FILLER_BYTES as f64)
    }

    fn matter(&self) -> bool {
        self.of_traffic() < SMALL || self.is_packet_bound
    }

    pub fn of_filler(&self) -> f64 {
        if self.matter() { self.of_traffic() } else { FILLER_BYTES as f64 }
    }

    /// The size of cars, given the smallest at which a train can have its `usual` length. `is_limited` says that traffic
    /// has met a limit which the line does not explain.
    pub fn of_cars(&self, usual: f64, is_limited: bool) -> f64 {
        match () {
            () if self.is_packet_bound => self.of_traffic(),
            () if self.matter() || is_limited => usual.clamp(self.of_traffic(), FILLER_BYTES as f64),
            () => FILLER_BYTES as f64,
        }
    }

    /// The rate that is sure to pass, if about as much or more is wanted, in packets far smaller than any that have been tried.
    pub fn room(&self, line: Line) -> Option<Rate> {
        let share = self.of_traffic() / self.tried?;
        let is_untried = self.matter() && ALIKE * ALIKE * share < 1.0;
        Some(share * line.rate).filter(|&room| is_untried && ROUGHLY * self.wanted > room)
    }

    /// Takes a train with cars of this `size`, which gave `most` as an upper bound on a line that had the rate `known`.
    pub fn hear_train(&mut self, size: f64, most: Rate, known: Line) {
        let is_smaller = self.tried.is_some_and(|tried| ALIKE * ALIKE * size < tried);
        self.is_packet_bound |= is_smaller && ALIKE * ALIKE * most < known.rate;
        let is_faster = most.is_finite() && (!known.exact || most > ALIKE * known.rate);
        self.tried = Some(self.tried.filter(|_| !is_faster).map_or(size, |tried| tried.min(size)));
    }
}
