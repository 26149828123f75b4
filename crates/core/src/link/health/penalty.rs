//! What loss and holes add to a link's cost.
//!
//! Where every path is bad, the least bad must win. So faults are ranked by multiples of the last-resort
//! penalty: first loss that a flow survives, then a hole that only small packets pass, then loss that leaves
//! flows dark. Each rank outweighs a few of the one before. A tunnel that loses just under half may be
//! measured at 50 to 55%, so that range ranks with the widest hole.

use super::VERY_LOSSY;
use crate::Metric;
use crate::link::LAST_RESORT;

/// The microseconds that a loss of 100% would add to the cost, besides any last resorts. So each 1% costs 40 ms.
const PENALTY: f64 = 4e6;
/// A metric above this shows that the path has a hole or loses over half. A move that gains this much is in
/// effect a repair.
pub const FAILED: Metric = Metric(4 * LAST_RESORT.0);
/// A tunnel that costs this much may lose over half. Only thousands of packets could tell 48% from 52%.
pub(crate) const NEARLY_FAILED: Metric = Metric(3 * LAST_RESORT.0);

pub(super) fn of_loss(loss: f64) -> Metric {
    let last_resorts = match loss {
        0.55.. => 8 + (loss * 16.0) as u32,
        0.5.. => 5,
        0.45.. => 3,
        VERY_LOSSY.. => 1,
        _ => 0,
    };
    Metric((loss * PENALTY) as u32 + last_resorts * LAST_RESORT.0)
}

/// The penalty of a link that carries only packets of up to `fits` bytes. The narrower the hole, the higher it is.
pub(crate) fn of_hole(fits: Option<u16>) -> Metric {
    Metric(fits.map_or(0, |fits| 5 + u32::from(1450_u16.saturating_sub(fits)) / 200) * LAST_RESORT.0)
}
