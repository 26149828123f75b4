//! What loss and holes add to a link's cost.
//!
//! Where every path is bad, the least bad must win, and a path that delivers must beat one that does not. So faults are
//! ranked by multiples of the last-resort penalty. This is the whole order:
//!
//! | last resorts | the tunnel | delivers |
//! |---|---|---|
//! | a half | is shunned, or yet to be tested | all |
//! | 1 | is drained, or leaves a drained relay | all |
//! | 1 | loses from 25% | most |
//! | 3 | loses from 45% | about half |
//! | 4 | is barred for having lost over half, though tests pass | probably little |
//! | 5 to 12 | has a hole. A loss of 50 to 55% ranks with the widest, as it may really be just under half | small packets |
//! | 16 or more | loses from 55% | little |
//!
//! A path that its ingress has found dark from end to end has no price, since only that ingress knows. Its flows
//! leave it for any path whose tunnels each cost less than [`FAILED`] for packets of their size.

use super::levels::{DARK, TOLERATED, VERY_LOSSY};
use crate::link::LAST_RESORT;
use crate::{Metric, Span};

/// Up to the tolerated loss, a link seems longer by up to half its distance, and by at most this much. That chooses
/// among similar paths, and can never keep traffic on one that is twice as slow.
const MOST_STRETCH: Span = Span::millis(5);
/// Beyond it, these microseconds are added for each unit of the loss's square root: 8 ms at 2%, and 20 ms at 4%. The
/// error of that root does not depend on the loss, so chance moves the price of two equal tunnels equally little.
const PER_ROOT: f64 = 2e5;
/// Beyond this loss, which spoils any game or call, each 1% costs 40 ms more.
const UNUSABLE: f64 = 0.04;
const PER_LOSS: f64 = 4e6;
/// A metric above this shows that the path has a hole or loses over half. A move that gains this much is in
/// effect a repair.
pub const FAILED: Metric = Metric(4 * LAST_RESORT.0);
/// A tunnel that costs this much may lose over half. Only thousands of packets could tell 48% from 52%.
pub(crate) const NEARLY_FAILED: Metric = Metric(3 * LAST_RESORT.0);

pub(crate) fn of_loss(loss: f64, distance: Span) -> Metric {
    let last_resorts = match loss {
        DARK.. => 8 + (loss * 16.0) as u32,
        0.5.. => 5,
        0.45.. => 3,
        VERY_LOSSY.. => 1,
        _ => 0,
    };
    let price = (distance / 2).min(MOST_STRETCH).0 as f64 * (loss / TOLERATED).min(1.0)
        + PER_ROOT * (loss.sqrt() - TOLERATED.sqrt()).max(0.0)
        + PER_LOSS * (loss - UNUSABLE).max(0.0);
    Metric(price as u32 + last_resorts * LAST_RESORT.0)
}

/// The penalty of a link that is barred for this loss. It may yet be sound, so it ranks before any that surely fails.
pub(crate) fn of_bar(loss: f64, distance: Span) -> Metric {
    of_loss(loss, distance).min(FAILED + of_loss(0.5, distance).plain())
}

/// The penalty of a link that carries only packets of up to `fits` bytes. The narrower the hole, the higher it is.
pub(crate) fn of_hole(fits: Option<u16>) -> Metric {
    Metric(fits.map_or(0, |fits| 5 + u32::from(1450_u16.saturating_sub(fits)) / 200) * LAST_RESORT.0)
}
