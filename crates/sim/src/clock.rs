//! A node's own clock, which has its own origin and runs at its own rate.

use neap_core::Time;
use neap_scenario::Nanos;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// The reading at the simulator's time 0, in microseconds.
    origin: u64,
    /// How much faster than true time it runs, as a share.
    drift: f64,
}

impl Clock {
    pub fn new(origin: u64, drift_ppm: f64) -> Self {
        Self { origin, drift: drift_ppm / 1e6 }
    }

    /// The same clock, set wrong. It cannot be set back beyond zero.
    pub fn offset(self, seconds: f64) -> Self {
        Self { origin: self.origin.saturating_add_signed((seconds * 1e6) as i64), ..self }
    }

    pub fn read(&self, now: Nanos) -> Time {
        Time(self.origin + now.saturating_add_signed((now as f64 * self.drift) as i64) / 1_000)
    }

    /// The moment at which the clock comes to read `time`, a few nanoseconds late at most.
    pub fn when(&self, time: Time) -> Nanos {
        let local_ns = time.0.saturating_sub(self.origin) as f64 * 1e3;
        ((local_ns / (1.0 + self.drift)) as Nanos).saturating_add(3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_met_on_the_dot_whatever_the_drift() {
        for drift_ppm in [0.0, 200.0, -200.0, 1e4, -1e4] {
            let clock = Clock::new(123_456_789, drift_ppm).offset(3e8);
            for step in 0..10_000 {
                let deadline = Time(clock.read(0).0 + step * 8_639_999);
                assert_eq!(clock.read(clock.when(deadline)), deadline, "{drift_ppm} ppm");
            }
        }
    }
}
