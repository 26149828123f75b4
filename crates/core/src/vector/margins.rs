//! How much two metrics must differ before a route changes, or the change is announced.

use crate::Metric;
use crate::link::SHUNNED;

/// The least gain for which a route changes outside a settling window. Such a change starts the hold, which
/// takes away the route's freedom to leave a tunnel that fills.
pub(crate) fn margin(metric: Metric) -> Metric {
    Metric(50 + metric.plain().0 / 128)
}

/// The least gain for which a route changes inside a settling window. Such a change starts no hold, so the
/// gain need only exceed the noise.
pub(super) fn least_gain(metric: Metric) -> Metric {
    Metric(50 + metric.plain().0 / 384)
}

/// Whether a route would gain over an eighth of the better `metric`.
pub(crate) fn is_large_gain(gain: Metric, metric: Metric) -> bool {
    gain.0 > metric.plain().0 / 8
}

/// Whether a difference between two metrics is so large that one of them must include a last resort.
pub(crate) fn spans_last_resort(difference: Metric) -> bool {
    difference.0 > SHUNNED.0 / 2
}

/// The largest change of a metric that is not announced. Over 64 hops, the errors that this leaves add up to
/// less than an eighth of the metric plus 1.6 ms.
pub(super) fn dead_band(metric: Metric) -> u32 {
    25 + metric.plain().0 / 512
}

/// Whether a route with the `candidate` metric is short enough to be worth considering beside one with the
/// `own` metric. It may be up to an eighth and 1 ms longer.
pub(super) fn could_contend(candidate: Metric, own: Metric) -> bool {
    candidate <= own + Metric(own.0 / 8) + Metric(1_000)
}
