//! Bursts of loss that several tunnels share, as those do that cross one congested router.
//!
//! Their times follow from a seed alone. So each direction works them out for itself, and all agree, whichever thread or
//! machine they are on.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::Nanos;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SharedBursts {
    pub seed: u64,
    /// The share of the time that lies in bursts, which lose everything. It is between 0 and 1.
    pub loss: f64,
    pub mean_length: Nanos,
}

/// Follows the bursts as time passes. They and the gaps between them last for exponential times.
#[derive(Clone, Debug)]
pub(crate) struct BurstClock {
    bursts: SharedBursts,
    rng: Xoshiro256PlusPlus,
    pub in_burst: bool,
    /// When the present burst or gap ends.
    until: Nanos,
}

impl BurstClock {
    pub fn new(bursts: SharedBursts) -> Self {
        let mut clock =
            Self { bursts, rng: SeedableRng::seed_from_u64(bursts.seed), in_burst: true, until: 0 };
        clock.advance(0);
        clock
    }

    /// Returns whether `in_burst` has changed.
    pub fn advance(&mut self, now: Nanos) -> bool {
        let (was_in_burst, SharedBursts { loss, mean_length, .. }) = (self.in_burst, self.bursts);
        while self.until <= now {
            self.in_burst = !self.in_burst;
            let mean = mean_length as f64 * if self.in_burst { 1.0 } else { (1.0 - loss) / loss };
            self.until = self.until.saturating_add(1 + (mean * self.rng.sample::<f64, _>(Exp1)) as Nanos);
        }
        self.in_burst != was_in_burst
    }
}
