//! Keeps the repair packets of protected flows to the room that all other traffic leaves.
//!
//! They are no part of a queue's firm load, so they never cost another flow a grant, or make it leave. They are granted
//! room up to [`REPAIR_FILL`] of the capacity, and are *evicted* as soon as the queue is full with them. The gap between
//! the two marks is the hysteresis.

use super::Owner;
use super::queues::{Queue, queues};
use super::room::{FILL, FULL, REPAIR_FILL};
use super::view::View;
use crate::wire::Body;
use crate::{LinkId, Span};

/// The time between a queue's evictions, in which the last should have begun to show in its load.
const EVICT_EVERY: Span = Span::millis(500);
/// A burst of loss can pass for a policer, and only traffic above the limit refutes that. So repair packets stay for this
/// long. The link's pace drops them first meanwhile.
const POLICER_TESTED_FOR: Span = Span::secs(6);

impl Owner {
    /// Evicts the heaviest senders of repair packets from a queue that is full with them, until it has room for other flows.
    pub(super) fn evict(&mut self, node: &mut View<'_>, queue: Queue) {
        let Some(account) = self.accounts.get_mut(&queue).filter(|_| !node.repair.is_empty()) else {
            return;
        };
        if account.has_new_policer() {
            account.next_eviction = node.now + POLICER_TESTED_FOR;
        }
        if account.excess_with_repair(FULL) <= 0.0 || node.now < account.next_eviction {
            return;
        }
        account.next_eviction = node.now + EVICT_EVERY;
        let offered = node.repair.iter().filter(|(_, load)| node.now < load.offered_until);
        let passes = |link: &LinkId| queues(node, *link).iter().any(|&(passed, ..)| passed == queue);
        let mut senders = Vec::new();
        for link in offered.map(|(&link, _)| link).filter(passes).collect::<Vec<_>>() {
            senders.extend(node.senders(link).iter().filter(|it| it.repair).map(|&sender| (sender, link)));
        }
        senders.sort_by(|a, b| b.0.rate.total_cmp(&a.0.rate));
        let mut excess = account.excess_with_repair(FILL.midpoint(REPAIR_FILL));
        for (sender, link) in senders {
            if excess > 0.0 {
                node.notify(sender.ingress, Body::Evict { link, dest: sender.dest });
                excess -= sender.rate;
            }
        }
    }
}
