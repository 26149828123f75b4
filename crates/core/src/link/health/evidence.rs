//! Weighs counts of packets by the number of independent draws that they amount to.

use std::ops::{Add, Sub};

use crate::Span;
use crate::link::sample::{Tally, USUAL_LENGTH};

/// The weight of evidence that counts as sure, as the natural logarithm of the odds against chance. Against
/// an allowed 1%, it takes 3 draws at total loss, 24 at 20%, and 2,600 at 2%.
pub(super) const SURE: f64 = 10.0;
/// Packets that follow each other within about this time share their fate on any line.
const SHORTEST_BURST: Span = Span(500);

/// The packets of one or more samples.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Evidence {
    pub tally: Tally,
    /// The sum, over the packets, of the packets a second among which each was sent.
    crowding: f64,
}

impl Evidence {
    pub fn new(tally: Tally, length: Span) -> Self {
        Self { tally, crowding: tally.packets.powi(2) / length.max(USUAL_LENGTH).as_secs() }
    }

    pub fn share(self) -> f64 {
        self.tally.share()
    }

    pub fn scaled(self, factor: f64) -> Self {
        Self { tally: self.tally.scaled(factor), crowding: self.crowding * factor }
    }

    /// The independent draws that would show the share as precisely, if loss comes in bursts of this mean length.
    /// All the packets within twice that length count as one.
    pub fn draws(self, burst: Span) -> Tally {
        self.thinned(burst).tally
    }

    fn thinned(self, burst: Span) -> Self {
        let rate = self.crowding.max(0.0) / self.tally.packets.max(1.0);
        self.scaled(1.0 / (1.0 + 2.0 * burst.max(SHORTEST_BURST).as_secs() * rate))
    }

    /// The sum of the two, in which each weighs as much as its draws. In a plain sum, a second of heavy traffic
    /// would outweigh hours of beats.
    pub fn pool(self, other: Self, burst: Span) -> Self {
        let draws = self.thinned(burst) + other.thinned(burst);
        draws.scaled((self + other).tally.packets / draws.tally.packets.max(f64::MIN_POSITIVE))
    }

    /// The natural logarithm of how much better the packets' own share explains them than `expected` does. It is
    /// the number of draws times the Kullback-Leibler divergence of the two shares.
    pub fn weight(self, expected: f64, burst: Span) -> f64 {
        let part = |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
        self.draws(burst).packets * (part(self.share(), expected) + part(1.0 - self.share(), 1.0 - expected))
    }
}

impl Add for Evidence {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { tally: self.tally + other.tally, crowding: self.crowding + other.crowding }
    }
}

impl Sub for Evidence {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self + other.scaled(-1.0)
    }
}
