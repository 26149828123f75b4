//! The *restart gate*. A node that has just started, or has lost all its neighbours, knows no routes. So it
//! relays nothing and announces only itself until it has heard its neighbours' tables.

use crate::{Span, Time};

/// A neighbour that has not answered a greeting within this time is taken to be absent.
const WAIT_FOR_ANSWER: Span = Span::secs(1);
/// The longest that the gate waits for the table of a neighbour that has answered. A table usually takes
/// under a second, but a slow or flooded tunnel needs several. The promise of Repair allows 10 s in all.
const WAIT_FOR_TABLE: Span = Span::secs(6);

/// How far one link has come since the gate closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Unanswered,
    Answered,
    /// The neighbour's whole table has arrived.
    Synced,
}

/// Whether a gate that closed at `since` may open. However long it has waited, it needs the table of at least
/// one neighbour.
pub(crate) fn may_open(now: Time, since: Time, links: impl Iterator<Item = Progress> + Clone) -> bool {
    let any = |progress| links.clone().any(|link| link == progress);
    any(Progress::Synced)
        && (!any(Progress::Unanswered) || now - since >= WAIT_FOR_ANSWER)
        && (!any(Progress::Answered) || now - since >= WAIT_FOR_TABLE)
}
