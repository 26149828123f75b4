//! What a route carries, bucket by bucket.

use crate::{BUCKETS, Rate};

/// A bucket this much smaller than the route's largest brings little relief, and may hold as many flows.
const MOUSE: f64 = 6.0;

#[derive(Clone)]
pub(super) struct Traffic(pub [Rate; BUCKETS]);

impl Traffic {
    pub fn of(&self, buckets: u64) -> impl Iterator<Item = (u64, Rate)> {
        self.0
            .iter()
            .enumerate()
            .map(|(index, &rate)| (1 << index, rate))
            .filter(move |(bit, _)| buckets & bit != 0)
    }

    pub fn active(&self) -> u64 {
        self.of(u64::MAX).filter(|&(_, rate)| rate > 0.0).fold(0, |mask, (bit, _)| mask | bit)
    }

    pub fn sum(&self, buckets: u64) -> Rate {
        self.of(buckets).map(|(_, rate)| rate).sum()
    }

    pub fn least(&self, buckets: u64) -> Rate {
        self.of(buckets).map(|(_, rate)| rate).fold(f64::INFINITY, f64::min)
    }

    /// Picks buckets until they reach `enough`, as long as each fits `room` for a bucket of its size.
    /// Spills take the largest first, so that few flows go the long way, and other moves the smallest.
    pub fn pick(&self, buckets: u64, spill: bool, room: impl Fn(Rate) -> Rate, enough: Rate) -> u64 {
        let mut by_size: Vec<_> = self.of(buckets).collect();
        by_size.sort_by(|a, b| if spill { b.1.total_cmp(&a.1) } else { a.1.total_cmp(&b.1) });
        let (mut picked, mut sum) = (0, 0.0);
        for (bit, rate) in by_size {
            if sum < enough && sum + rate <= room(rate) {
                (picked, sum) = (picked | bit, sum + rate);
            }
        }
        picked
    }

    pub fn most(&self, buckets: u64) -> Rate {
        self.of(buckets).map(|(_, rate)| rate).fold(0.0, f64::max)
    }

    pub fn without_mice(&self, buckets: u64) -> u64 {
        self.at_least(buckets, self.most(buckets) / MOUSE)
    }

    pub fn at_least(&self, buckets: u64, least: Rate) -> u64 {
        self.of(buckets).filter(|&(_, rate)| rate >= least).fold(0, |mask, (bit, _)| mask | bit)
    }
}
