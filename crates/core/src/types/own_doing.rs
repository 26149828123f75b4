//! The stages in which Neap opens and closes a tunnel of its own accord.

use crate::Metric;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnDoing {
    /// The tunnel is shunned and sends padding, so that its faults show before any route has spent its hold on it.
    Testing,
    /// Routes may take it, and the news of that is still spreading.
    Opening,
    /// It costs so much more, so that routes leave it.
    Closing(Metric),
}
