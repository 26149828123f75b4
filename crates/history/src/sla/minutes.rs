//! Numbers minutes and hours from the Unix epoch.

use jiff::Timestamp;

pub(super) const MINUTE_US: i64 = 60_000_000;

pub(super) fn minute_of(time: Timestamp) -> i64 {
    time.as_microsecond().div_euclid(MINUTE_US)
}

pub(super) fn hour_of(minute: i64) -> i64 {
    minute.div_euclid(60)
}

pub(super) fn start_of(minute: i64) -> Timestamp {
    Timestamp::from_second(minute.saturating_mul(60)).unwrap_or(Timestamp::MIN)
}
