//! Tells a fault from bad luck.

use crate::Span;

/// Loss must go on for this long to be a fault. That outlasts a burst, and gives the tunnels' own checks the first turn.
pub(super) const CONFIRMED_AFTER: Span = Span::millis(2200);
/// The loss of fewer packets than this says nothing of any path.
pub(super) const FEW_PACKETS: f64 = 4.0;
/// Every path is taken to lose at least this share by chance.
const LEAST_LOSS: f64 = 0.01;
/// A run of losses must be less likely than this. Many flows are watched, all the time.
const BEYOND_CHANCE: f64 = 1e-7;

/// Whether a path with this `loss` cannot explain so many losses in a row.
pub(super) fn is_beyond_chance(loss: f64, in_a_row: f64) -> bool {
    loss.max(LEAST_LOSS).powf(in_a_row) < BEYOND_CHANCE
}
