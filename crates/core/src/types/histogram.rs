//! A histogram of delays that is small enough to keep for every stream, and to send in a receipt.

use serde::{Deserialize, Serialize};

use crate::Span;

/// The narrowest buckets are 2^7 µs wide.
const UNIT_BITS: u32 = 7;
/// From 8 ms up, each doubling has 2^5 buckets. The middle of one is within 1.6% of all its delays.
const PRECISION_BITS: u32 = 5;

/// It holds only the buckets from the lowest in use to the highest. Merging two histograms loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    pub(crate) first: u16,
    pub(crate) counts: Vec<u64>,
}

fn bucket(delay: Span) -> u16 {
    let units = delay.0 >> UNIT_BITS;
    let halvings = units.max(1).ilog2().saturating_sub(PRECISION_BITS);
    (u64::from(halvings << PRECISION_BITS) + (units >> halvings)).min(u64::from(Histogram::BUCKETS) - 1)
        as u16
}

fn middle(bucket: u16) -> Span {
    let halvings = (bucket >> PRECISION_BITS).saturating_sub(1);
    let least = u64::from(bucket - (halvings << PRECISION_BITS));
    Span((2 * least + 1) << halvings << (UNIT_BITS - 1))
}

impl Histogram {
    /// They reach to 33 s, and the last also takes all that is longer.
    pub(crate) const BUCKETS: u16 = 448;

    #[inline]
    pub fn add(&mut self, delay: Span, packets: u64) {
        *self.slot(bucket(delay)) += packets;
    }

    #[inline]
    fn slot(&mut self, bucket: u16) -> &mut u64 {
        if self.counts.is_empty() {
            self.first = bucket;
        } else if bucket < self.first {
            self.counts.splice(..0, std::iter::repeat_n(0, usize::from(self.first - bucket)));
            self.first = bucket;
        }
        let index = usize::from(bucket - self.first);
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        &mut self.counts[index]
    }

    pub fn merge(&mut self, other: &Self) {
        let Some(last) = other.counts.len().checked_sub(1) else { return };
        self.slot(other.first + last as u16);
        self.slot(other.first);
        for (sum, more) in self.counts[usize::from(other.first - self.first)..].iter_mut().zip(&other.counts)
        {
            *sum = sum.saturating_add(*more);
        }
    }

    pub fn packets(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The middle of each bucket and its count, the shortest first.
    pub fn buckets(&self) -> impl Iterator<Item = (Span, u64)> + Clone {
        (self.first..Self::BUCKETS).map(middle).zip(self.counts.iter().copied())
    }

    /// The delay that this share of the packets did not exceed.
    pub fn quantile(&self, share: f64) -> Option<Span> {
        let (rank, mut seen) = (((self.packets() as f64 * share).ceil() as u64).max(1), 0);
        self.buckets().find_map(|(delay, count)| {
            seen += count;
            (seen >= rank).then_some(delay)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn merged_histograms_have_the_quantiles_of_all_their_delays(
            parts in prop::collection::vec(prop::collection::vec((0..1u64 << 25, 0..20u32), 1..50), 1..5),
        ) {
            let (mut merged, mut all) = (Histogram::default(), Vec::new());
            for part in parts {
                let mut histogram = Histogram::default();
                for (micros, halvings) in part {
                    histogram.add(Span(micros >> halvings), 1);
                    all.push(micros >> halvings);
                }
                merged.merge(&histogram);
            }
            all.sort_unstable();
            for share in [0.5, 0.99, 1.0] {
                let exact = all[(all.len() as f64 * share).ceil() as usize - 1];
                prop_assert!(merged.quantile(share).unwrap().0.abs_diff(exact) <= (exact / 64).max(64));
            }
        }
    }
}
