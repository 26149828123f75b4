//! The checks of single fields that several kinds of entry share.

use std::ops::{Range, RangeInclusive};

use crate::{Error, Nanos, from_seconds};

/// From an empty IPv4 datagram to the largest.
const PACKET_BYTES: RangeInclusive<f64> = 28.0..=65_535.0;
pub(super) const FLOW_MBIT: RangeInclusive<f64> = 0.0..=1e7;
pub(super) const TIME_S: RangeInclusive<f64> = 0.0..=1e9;

pub(super) type Checked<T> = Result<T, Error>;

pub(super) fn within(field: &str, value: f64, range: RangeInclusive<f64>) -> Checked<f64> {
    if range.contains(&value) {
        return Ok(value);
    }
    let (least, most) = range.into_inner();
    Err(Error::new(field, format!("{value:?} is out of range; use {least} to {most}")))
}

pub(super) fn check_name(field: &str, name: &str) -> Checked<()> {
    if name.is_empty() || name.len() > 255 || name.contains(char::is_control) {
        return Err(Error::new(field, "use 1 to 255 bytes, without control characters"));
    }
    Ok(())
}

pub(super) fn packet_size(field: &str, bytes: u32) -> Checked<usize> {
    within(field, bytes.into(), PACKET_BYTES).map(|bytes| bytes as usize)
}

pub(super) fn lifetime(start_s: Option<f64>, stop_s: Option<f64>) -> Checked<Range<Nanos>> {
    let start = from_seconds(within("start_s", start_s.unwrap_or(0.0), TIME_S)?);
    let stop = stop_s.map_or(Ok(Nanos::MAX), |s| within("stop_s", s, TIME_S).map(from_seconds))?;
    if stop <= start {
        return Err(Error::new("stop_s", "is not after `start_s`; give a later time"));
    }
    Ok(start..stop)
}

/// Puts an entry's place in front of the field that its error names.
pub(super) fn entry<T>(list: &str, index: usize, result: Checked<T>) -> Checked<T> {
    result.map_err(|error| Error { field: format!("{list}[{index}].{}", error.field), ..error })
}
