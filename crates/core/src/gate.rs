//! The restart gate: a node that knows nothing yet relays nothing, and announces only itself.

use crate::{Span, Time};

/// A neighbour that has not answered by now is taken to be absent.
const WAIT_FOR_ANSWER: Span = Span::secs(1);
/// A neighbour that answers and then sends no table holds the node up no longer than this. A table usually takes under
/// a second, but a slow or flooded tunnel needs several, and Repair has 10.
const WAIT_FOR_TABLE: Span = Span::secs(6);

/// Where one link stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Unanswered,
    Answered,
    Synced,
}

/// Whether a gate that closed at `since` may open. Some neighbour's table is needed in any case.
pub(crate) fn may_open(now: Time, since: Time, links: impl Iterator<Item = Progress> + Clone) -> bool {
    let any = |progress| links.clone().any(|link| link == progress);
    any(Progress::Synced)
        && (!any(Progress::Unanswered) || now - since >= WAIT_FOR_ANSWER)
        && (!any(Progress::Answered) || now - since >= WAIT_FOR_TABLE)
}
