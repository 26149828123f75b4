//! The witness's unit of time.

/// Unix time, on the clock of the node that noted it.
pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;
