//! From the core's units to those that people read.

use neap_core::{Metric, Rate};

/// Bytes per second in one Mbit/s.
pub const MBIT: Rate = 125_000.0;

/// A metric as a time, which leaves out the penalty on a last resort.
pub fn millis(metric: Metric) -> Option<f64> {
    metric.is_finite().then(|| f64::from(metric.without_last_resorts().0.0) / 1e3)
}

/// The share of a load that a capacity leaves behind.
pub fn excess_share(load: f64, capacity: f64) -> f64 {
    if load > capacity { 1.0 - capacity / load } else { 0.0 }
}
