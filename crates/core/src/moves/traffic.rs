//! What a route carries, bucket by bucket.

use super::Node;
use crate::{BUCKETS, NodeId, Rate, Span, Time};

/// A bucket that has carried nothing for this long is idle. Even a ping sends more often.
pub(super) const IDLE_AFTER: Span = Span::millis(1250);
/// A bucket this much smaller than the route's largest brings little relief, and may hold as many flows.
const MOUSE: f64 = 6.0;
/// The most that a flow can send and still slip between two readings: a full packet in a quarter of a second.
const TRICKLE: Rate = 6_000.0;

/// A route's byte counts at one moment.
#[derive(Clone)]
pub(super) struct Reading {
    pub at: Time,
    bytes: Box<[u32; BUCKETS]>,
}

impl Reading {
    pub fn take(node: &Node<'_>, dest: NodeId) -> Self {
        Self { at: node.now, bytes: node.meter.buckets(dest).into() }
    }

    fn buckets_where(&self, test: impl Fn(usize, u32) -> bool) -> u64 {
        self.bytes.iter().enumerate().fold(0, |mask, (at, &bytes)| mask | u64::from(test(at, bytes)) << at)
    }

    /// The buckets that have ever carried anything.
    pub fn used(&self) -> u64 {
        self.buckets_where(|_, bytes| bytes != 0)
    }

    pub fn used_since(&self, earlier: &Self) -> u64 {
        self.buckets_where(|at, bytes| bytes != earlier.bytes[at])
    }

    pub fn traffic_since(&self, earlier: &Self) -> Traffic {
        let seconds = (self.at - earlier.at).as_secs();
        Traffic(std::array::from_fn(|at| f64::from(self.bytes[at].wrapping_sub(earlier.bytes[at])) / seconds))
    }
}

#[derive(Clone)]
pub(super) struct Traffic(pub [Rate; BUCKETS]);

impl Traffic {
    /// Corrects a short measurement by the one before, and by the mean rates since that one.
    pub fn steadied(&self, earlier: &Self, meanwhile: &Self) -> Self {
        Self(std::array::from_fn(|at| {
            let (least, most) = (self.0[at].min(earlier.0[at]), self.0[at].max(earlier.0[at]));
            if self.0[at] == 0.0 {
                meanwhile.0[at].min(TRICKLE)
            } else if most > 1.5 * least {
                // TCP all but pauses now and then, and must not pass for a light flow that fits anywhere.
                most
            } else {
                least.midpoint(most)
            }
        }))
    }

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
