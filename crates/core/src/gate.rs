//! The *restart gate*. A node that has just started, or has lost all its neighbours, knows no routes. So it
//! relays nothing and announces only itself until it has heard its neighbours' tables.
//!
//! Its waits count from when the first neighbour answers. Until then the node may have had no network at all,
//! so the others' silence says nothing about them.

use std::collections::BTreeSet;

use crate::{LinkId, Span, Time};

/// A neighbour from which nothing has come in this time is taken to be absent. That is longer than the round trip
/// of any tunnel for which Repair is promised. It is no longer still, because every restart beside a dead peer
/// waits this long.
const WAIT_FOR_SIGN_OF_LIFE: Span = Span::secs(3);
/// The longest that the gate waits for the table of a neighbour that is alive. A table usually takes under a
/// second, but a slow or flooded tunnel needs several. The promise of Repair allows 10 s in all.
const WAIT_FOR_TABLE: Span = Span::secs(6);

/// What has happened since the gate last closed.
#[derive(Clone, Default)]
pub(crate) struct Gate {
    /// When the first epoch began.
    first_answer: Option<Time>,
    /// The links that have given a sign of life since then, even outside an epoch.
    alive: BTreeSet<LinkId>,
}

impl Gate {
    /// Notes a sign of life on the link, and whether the link is now in an epoch.
    pub fn hear(&mut self, now: Time, link: LinkId, in_epoch: bool) {
        self.first_answer = self.first_answer.or(in_epoch.then_some(now));
        self.alive.extend(self.first_answer.and(Some(link)));
    }

    /// Whether the gate may open, given each link and whether its neighbour's whole table has arrived. However
    /// long it has waited, it needs the table of at least one neighbour.
    pub fn may_open(&self, now: Time, mut links: impl Iterator<Item = (LinkId, bool)> + Clone) -> bool {
        let waited = self.first_answer.map_or(Span::ZERO, |since| now - since);
        let wait = |link| if self.alive.contains(&link) { WAIT_FOR_TABLE } else { WAIT_FOR_SIGN_OF_LIFE };
        links.clone().any(|(_, synced)| synced) && links.all(|(link, synced)| synced || waited >= wait(link))
    }
}
