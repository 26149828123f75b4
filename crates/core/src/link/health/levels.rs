//! The shares of lost packets at which a link is treated differently.

/// A link may lose up to this share and be sound. The promise of Locality draws the same line for a path with room.
pub(crate) const TOLERATED: f64 = 0.01;
/// A link that has just begun to lose this share has failed. That is a change of topology, so routes may
/// leave it in spite of their holds. Finding loss that may always have been there is no such change.
pub(super) const FAILURE: f64 = 0.05;
/// A sample that loses more than this share makes hellos leave sooner, so that the next sample comes sooner.
pub(super) const ALARMING: f64 = 1.0 / 6.0;
/// A link that loses this share is a last resort.
pub(crate) const VERY_LOSSY: f64 = 0.25;
/// A link that loses this share ranks below any hole.
pub(super) const DARK: f64 = 0.55;
