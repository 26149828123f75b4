//! Neap's law and its rivals, for comparing them on the same scenarios. Only the first is in the daemon.
//!
//! A rival replaces one part of the design and keeps the rest, so a difference in the results is that part's.

use neap_core::{CostRule, Law, Metric, Reading, Span, Time};

/// Shortest paths over tunnels as they are with no daemon in the way, as a measure of what the daemon costs.
pub(crate) const BARE: &str = "bare";

pub const LAWS: [(&str, Law); 5] = [
    ("neap", Law::NEAP),
    (
        "rfc9616",
        Law {
            cost: Some(|| Box::new(Rfc9616::default())),
            detours: false,
            hold: Span::ZERO,
            dwell: Span::secs(4),
        },
    ),
    ("arpanet", Law { cost: Some(|| Box::new(Arpanet::default())), detours: false, ..Law::NEAP }),
    ("vector", Law { detours: false, ..Law::NEAP }),
    (BARE, Law { cost: Some(|| Box::new(Distance(Span(u64::MAX)))), detours: false, ..Law::NEAP }),
];

/// So that of two equal paths the one with fewer hops wins, as under Neap's law.
const PER_HOP: Span = Span(20);

/// Half the least round trip that a link has ever had, so that no queue or loss moves a route.
#[derive(Clone)]
struct Distance(Span);

impl CostRule for Distance {
    fn cost(&mut self, _: Time, reading: Reading) -> Metric {
        self.0 = self.0.min(reading.base_rtt);
        Metric((self.0 / 2 + PER_HOP).0 as u32)
    }

    fn duplicate(&self) -> Box<dyn CostRule> {
        Box::new(self.clone())
    }
}

/// RFC 9616, section 4, with its recommended constants: a smoothed round trip, put through a curve with flat ends.
#[derive(Clone, Default)]
struct Rfc9616 {
    next_sample: Time,
    smoothed_ms: Option<f64>,
}

impl Rfc9616 {
    /// Babel's default interval between the messages that yield a sample.
    const SAMPLE_EVERY: Span = Span::secs(12);
    const SMOOTHING: f64 = 0.836;
    const RTT_MIN_MS: f64 = 10.0;
    const RTT_MAX_MS: f64 = 120.0;
    const HOP_COST: f64 = 96.0;
    const MAX_PENALTY: f64 = 150.0;
    /// Babel's costs have no unit. At this scale the core's absolute margins are negligible beside a hop.
    const METRIC_PER_COST: f64 = 1_000.0;
}

impl CostRule for Rfc9616 {
    fn cost(&mut self, now: Time, reading: Reading) -> Metric {
        let sample_ms = reading.rtt.as_secs() * 1e3;
        let smoothed_ms = self.smoothed_ms.get_or_insert(sample_ms);
        if now >= self.next_sample {
            self.next_sample = now + Self::SAMPLE_EVERY;
            *smoothed_ms += (1.0 - Self::SMOOTHING) * (sample_ms - *smoothed_ms);
        }
        let along =
            ((*smoothed_ms - Self::RTT_MIN_MS) / (Self::RTT_MAX_MS - Self::RTT_MIN_MS)).clamp(0.0, 1.0);
        Metric(((Self::HOP_COST + Self::MAX_PENALTY * along).floor() * Self::METRIC_PER_COST) as u32)
    }

    fn duplicate(&self) -> Box<dyn CostRule> {
        Box::new(self.clone())
    }
}

/// The revised ARPANET metric of Khanna and Zinky: flat up to half load, then rising to three times the idle
/// cost, from a smoothed utilisation, and moving about half a hop in a period at most.
///
/// The original measures in hops of a few known line types. Here a link's own distance is its hop, and a link
/// whose capacity is not yet known counts as idle.
#[derive(Clone, Default)]
struct Arpanet {
    period_ends: Option<Time>,
    /// The sum and the number of this period's readings of utilisation.
    readings: (f64, f64),
    utilisation: f64,
    /// The cost above that of the idle link, in hops.
    extra_hops: f64,
}

impl Arpanet {
    const PERIOD: Span = Span::secs(10);
    const FLAT_UNTIL: f64 = 0.5;
    const MOST_EXTRA_HOPS: f64 = 2.0;
    /// A cost falls more slowly than it rises, so that a link's traffic does not return all at once.
    const MOST_RISE: f64 = 16.0 / 30.0;
    const MOST_FALL: f64 = 15.0 / 30.0;
    const LEAST_CHANGE: f64 = 14.0 / 30.0;
}

impl CostRule for Arpanet {
    fn cost(&mut self, now: Time, reading: Reading) -> Metric {
        self.readings.0 += reading.capacity.map_or(0.0, |capacity| (reading.load / capacity).min(1.0));
        self.readings.1 += 1.0;
        if now >= *self.period_ends.get_or_insert(now + Self::PERIOD) {
            self.period_ends = Some(now + Self::PERIOD);
            let (sum, count) = std::mem::take(&mut self.readings);
            self.utilisation = (self.utilisation + sum / count) / 2.0;
            let along = (self.utilisation - Self::FLAT_UNTIL).max(0.0) / (1.0 - Self::FLAT_UNTIL);
            let change =
                (Self::MOST_EXTRA_HOPS * along - self.extra_hops).clamp(-Self::MOST_FALL, Self::MOST_RISE);
            if change.abs() >= Self::LEAST_CHANGE || along == 0.0 {
                self.extra_hops += change;
            }
        }
        let hop = reading.base_rtt / 2 + PER_HOP;
        Metric((hop.0 as f64 * (1.0 + self.extra_hops)) as u32)
    }

    fn duplicate(&self) -> Box<dyn CostRule> {
        Box::new(self.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(rtt_ms: u64, load: f64) -> Reading {
        Reading {
            base_rtt: Span::millis(20) - Span(40),
            rtt: Span::millis(rtt_ms),
            load,
            capacity: Some(100.0),
        }
    }

    #[test]
    fn rfc9616_is_flat_at_both_ends_and_takes_one_sample_in_twelve_seconds() {
        let first = |rtt_ms| Rfc9616::default().cost(Time(0), reading(rtt_ms, 0.0)).0 / 1_000;
        assert_eq!([1, 10, 65, 120, 600].map(first), [96, 96, 171, 246, 246]);

        let mut rule = Rfc9616::default();
        let steps = [(0, 10), (11, 120), (12, 120)];
        assert_eq!(
            steps.map(|(s, rtt_ms)| rule.cost(Time(s * 1_000_000), reading(rtt_ms, 0.0)).0 / 1_000),
            [96, 96, 120]
        );
    }

    #[test]
    fn arpanet_climbs_half_a_hop_at_a_time_to_under_three_hops_and_comes_back() {
        let mut rule = Arpanet::default();
        let mut after = |period: u64, load| rule.cost(Time(period * 10_000_000), reading(20, load)).0 / 100;
        let rising: Vec<_> = (0..8).map(|period| after(period, 100.0)).collect();
        assert_eq!(rising, [100, 100, 153, 206, 260, 260, 260, 260]);
        assert_eq!((8..14).map(|period| after(period, 40.0)).last(), Some(100));
    }
}
