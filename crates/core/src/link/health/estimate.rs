//! How much a lossy link loses, by its padding.
//!
//! The estimate is a mean of the latest packets. When those that follow are surely better or worse, it starts again
//! from them. It is *in doubt*, and worth more padding, while that may be happening, and while it cannot yet tell
//! whether the link loses over half: where every path is bad, Repair depends on which side of that each lies.

use super::onset::{SURE, weight};
use super::{TOLERATED, VERY_LOSSY};
use crate::link::sample::Tally;

/// The mean rests on the packets since so many were lost, which makes its error a fifth, or on so many packets.
const LOSSES_KEPT: f64 = 32.0;
const PACKETS_KEPT: f64 = 500.0;
/// A first figure was picked for being high, and counts as no more losses than this.
const FIRST_LOSSES: f64 = 8.0;
/// The announced loss is within a factor of two of the mean, and within the first of these. Near one half, the second.
const BANDS: [f64; 2] = [0.15, 0.03];

#[derive(Clone, Debug)]
pub(super) struct Estimate {
    mean: Tally,
    /// The latest packets, for as long as they have lost under half as much as the mean, or well over it.
    better: Tally,
    worse: Tally,
    /// Follows the mean outside a dead band.
    loss: f64,
}

impl Estimate {
    pub fn new(seen: Tally) -> Self {
        let mean = seen.scaled(FIRST_LOSSES / seen.lost.max(FIRST_LOSSES));
        Self { mean, better: Tally::default(), worse: Tally::default(), loss: mean.share().max(TOLERATED) }
    }

    pub fn add(&mut self, tally: Tally) {
        let (better, worse, loss) = (self.better + tally, self.worse + tally, self.loss);
        // Slight loss that ends needs no haste, but a link that was a last resort may be the only way left.
        self.better =
            if loss >= VERY_LOSSY && better.share() <= loss / 2.0 { better } else { Tally::default() };
        let well_over = (loss * 2.0).max(VERY_LOSSY).min(loss.midpoint(1.0));
        self.worse = if worse.share() > well_over { worse } else { Tally::default() };
        if self.surprise(self.better) >= SURE {
            let share = (self.better + Tally { packets: 1.0, lost: 1.0 }).share().max(VERY_LOSSY / 2.0);
            return *self = Self::new(Tally { packets: FIRST_LOSSES / share, lost: FIRST_LOSSES });
        } else if self.surprise(self.worse) >= SURE {
            return *self = Self::new(self.worse);
        }
        let sum = self.mean + tally;
        let kept =
            if self.is_near_half() { PACKETS_KEPT / sum.packets } else { LOSSES_KEPT / sum.lost.max(1.0) };
        self.mean = sum.scaled(kept.min(1.0));
        let (share, band) = (self.mean.share().max(TOLERATED), BANDS[usize::from(self.is_near_half())]);
        if !(loss / 2.0..loss * 2.0).contains(&share) || (share - loss).abs() > band {
            self.loss = share;
        }
    }

    fn surprise(&self, tally: Tally) -> f64 {
        weight(tally, self.loss.min(0.9))
    }

    pub fn is_near_half(&self) -> bool {
        (self.mean.share() - 0.5).abs() < 0.2
    }

    pub fn is_in_doubt(&self) -> bool {
        let rough = self.loss >= VERY_LOSSY
            && weight(self.mean, 0.5) < SURE
            && self.mean.packets < 0.9 * PACKETS_KEPT;
        rough || self.surprise(self.better).max(self.surprise(self.worse)) >= SURE / 5.0
    }

    pub fn loss(&self) -> f64 {
        self.loss
    }
}
