//! Sums up the samples of flows in one part of a run.

use std::ops::Range;

use hdrhistogram::Histogram;
use neap_scenario::Nanos;

use crate::Sample;
use crate::report::Excess;

/// The excess and the raw loss in one part of the run.
pub struct Period {
    pub during: Range<Nanos>,
    histogram: Histogram<u64>,
    weighted_excess_ns: f64,
    max_excess: Nanos,
    sent_bits: f64,
    lost_bits: f64,
}

impl Period {
    pub fn new(during: Range<Nanos>) -> Self {
        Self {
            during,
            histogram: histogram(3),
            weighted_excess_ns: 0.0,
            max_excess: 0,
            sent_bits: 0.0,
            lost_bits: 0.0,
        }
    }

    /// Counts a sample that took `delay` where `best` was possible, if it lies in the period.
    pub fn add(&mut self, sample: &Sample, delay: Nanos, best: Nanos) {
        if self.during.contains(&sample.at) {
            let excess = delay.saturating_sub(best);
            record(&mut self.histogram, sample, excess);
            self.weighted_excess_ns += (delay as f64 - best as f64) * weight(sample) as f64;
            self.max_excess = self.max_excess.max(excess);
        }
    }

    pub(super) fn add_bits(&mut self, sample: &Sample) {
        if self.during.contains(&sample.at) {
            self.sent_bits += sample.sent_bits;
            self.lost_bits += sample.sent_bits - sample.delivered_bits;
        }
    }

    pub fn raw_loss(&self) -> f64 {
        (self.lost_bits / self.sent_bits.max(f64::MIN_POSITIVE)).clamp(0.0, 1.0)
    }

    pub fn excess(&self) -> Excess {
        let max = self.max_excess as f64 / 1e6;
        let mean = (self.weighted_excess_ns / self.histogram.len().max(1) as f64 / 1e6).max(0.0);
        let [p50, p99] = [0.5, 0.99].map(|quantile| quantile_ms(&self.histogram, quantile).min(max));
        Excess { mean, p50, p99, max }
    }
}

pub(super) fn histogram(significant_digits: u8) -> Histogram<u64> {
    Histogram::new(significant_digits).expect("at most five digits")
}

fn weight(sample: &Sample) -> u64 {
    (sample.span / 1000).max(1)
}

pub(super) fn record(histogram: &mut Histogram<u64>, sample: &Sample, excess: Nanos) {
    histogram.record_n(excess / 1000, weight(sample)).expect("it grows");
}

pub(super) fn quantile_ms(histogram: &Histogram<u64>, quantile: f64) -> f64 {
    histogram.value_at_quantile(quantile) as f64 / 1e3
}
