//! Estimates how much a lossy link loses, from its padding.
//!
//! The estimate is a mean over the latest packets. When the packets that follow are surely better or worse,
//! it starts again from them. It is *in doubt*, and worth more padding, while that may be happening. It is
//! also in doubt while it cannot tell whether the link loses over half: where every path is bad, the promise
//! of Repair needs traffic on one that loses less.

use super::onset::{BURST, SURE, weight};
use super::{TOLERATED, VERY_LOSSY};
use crate::link::sample::Tally;

/// The mean covers as many of the latest packets as include this many losses. Its error is then about a fifth.
const LOSSES_KEPT: f64 = 32.0;
/// Near a loss of one half, the mean covers this many packets instead, for an error of about 0.02.
const PACKETS_KEPT: f64 = 500.0;
/// It takes this much evidence to throw away such a mean. A link that stays in use is judged anew with every
/// packet, so [`SURE`] would be met by chance within hours, and the rough estimate that follows moves routes.
const SURE_NEAR_HALF: f64 = 1.5 * SURE;
/// The figure that starts an estimate counts as at most this many losses. It was picked for being high, so
/// later packets should soon outweigh it.
const FIRST_LOSSES: f64 = 8.0;
/// The announced loss stands while the mean is within this much of it, and within a factor of two.
const DEAD_BAND: f64 = 0.15;
/// The dead band is narrower near a loss of one half, which decides whether the link has failed.
const DEAD_BAND_NEAR_HALF: f64 = 0.03;

#[derive(Clone, Debug)]
pub(super) struct Estimate {
    mean: Tally,
    /// The latest packets, for as long as they have lost at most half as much as the announced loss.
    better: Tally,
    /// The latest packets, for as long as they have lost far more than the announced loss.
    worse: Tally,
    /// The number of samples in `worse`. Padding leaves in quick succession, so one burst can take dozens.
    worse_samples: usize,
    /// The announced loss, which follows the mean outside a dead band.
    loss: f64,
}

impl Estimate {
    pub fn new(seen: Tally) -> Self {
        let mean = seen.scaled(FIRST_LOSSES / seen.lost.max(FIRST_LOSSES));
        Self {
            mean,
            better: Tally::default(),
            worse: Tally::default(),
            worse_samples: 0,
            loss: mean.share().max(TOLERATED),
        }
    }

    pub fn add(&mut self, tally: Tally) {
        let (better, worse, loss) = (self.better + tally, self.worse + tally, self.loss);
        // The end of slight loss need not be found quickly. But a link that was a last resort may be the only way left.
        self.better =
            if loss >= VERY_LOSSY && better.share() <= loss / 2.0 { better } else { Tally::default() };
        let well_over = (loss * 2.0).max(VERY_LOSSY).min(loss.midpoint(1.0));
        (self.worse, self.worse_samples) = if worse.share() > well_over {
            (worse, self.worse_samples + usize::from(tally.packets > 0.0))
        } else {
            Default::default()
        };
        let sure =
            if self.is_near_half() && self.mean.packets > PACKETS_KEPT / 2.0 { SURE_NEAR_HALF } else { SURE };
        if self.surprise(self.better) >= sure {
            let share = (self.better + Tally { packets: 1.0, lost: 1.0 }).share().max(VERY_LOSSY / 2.0);
            return *self = Self::new(Tally { packets: FIRST_LOSSES / share, lost: FIRST_LOSSES });
        } else if self.surprise(self.worse) >= sure && self.worse_samples > BURST {
            return *self = Self::new(self.worse);
        }
        let sum = self.mean + tally;
        let kept =
            if self.is_near_half() { PACKETS_KEPT / sum.packets } else { LOSSES_KEPT / sum.lost.max(1.0) };
        self.mean = sum.scaled(kept.min(1.0));
        let share = self.mean.share().max(TOLERATED);
        let band = if self.is_near_half() { DEAD_BAND_NEAR_HALF } else { DEAD_BAND };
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
