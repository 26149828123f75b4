//! A scenario's unit of time.

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// A span of time, or a moment counted from the scenario's time 0.
pub type Nanos = u64;

pub fn from_seconds(seconds: f64) -> Nanos {
    (seconds * 1e9).round() as Nanos
}

pub fn to_seconds(time: Nanos) -> f64 {
    time as f64 / 1e9
}
