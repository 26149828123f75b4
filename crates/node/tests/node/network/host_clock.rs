//! A host's own monotonic clock, which need not agree with the network's time.

use neap_core::Time;
use neap_node::Now;

/// The clock of encrypted tunnels is not affected, so use it only with interfaces.
#[derive(Clone, Copy, Default)]
pub struct HostClock {
    pub ahead_us: u64,
    /// It gains so many microseconds in a second.
    pub fast_ppm: u64,
}

impl HostClock {
    pub fn at(self, time: Time) -> Time {
        Time(time.0 + time.0 * self.fast_ppm / 1_000_000 + self.ahead_us)
    }

    pub fn both_at(self, now: Now) -> Now {
        Now { time: self.at(now.time), ..now }
    }

    /// When it shows this time.
    pub fn reaches(self, shown: Time) -> Time {
        let scaled = u128::from(shown.0.saturating_sub(self.ahead_us)) * 1_000_000;
        Time(scaled.div_ceil(u128::from(1_000_000 + self.fast_ppm)) as u64)
    }
}
