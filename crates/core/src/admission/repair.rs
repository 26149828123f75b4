//! Keeps the repair packets of protected flows to the room that all other traffic leaves.
//!
//! They are no part of a queue's firm load, so they never cost another flow a grant, or make it leave. They are granted
//! room up to [`REPAIR_FILL`] of the capacity, and are *evicted* as soon as the queue is full with them. The gap between
//! the two marks is the hysteresis.

use super::room::{FILL, FULL, REPAIR_FILL};
use super::{Admission, Queue, queues};
use crate::node::Node;
use crate::wire::Body;
use crate::{LinkId, Rate, Span, Time};

/// The least time between two readings of a link's count.
const PERIOD: Span = Span::millis(45);
/// The time over which the rate is averaged. It is taken off the link's load, and so should lag about as that does.
const SMOOTHING: Span = Span::millis(300);
/// The time between a queue's evictions, in which the last should have begun to show in its load.
const EVICT_EVERY: Span = Span::millis(500);
/// A burst of loss can pass for a policer, and only traffic above the limit refutes that. So repair packets stay for this
/// long. The link's pace drops them first meanwhile.
const POLICER_TESTED_FOR: Span = Span::secs(6);
/// A link is taken to be offered repair packets for this long after it has sent one. A full link drops them all.
const OFFERED_FOR: Span = Span::secs(3);

/// The repair packets that a link has lately sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RepairLoad {
    rate: Rate,
    bytes: u64,
    read: Time,
    offered_until: Time,
}

/// The rate of the repair packets that pass the queue.
pub(super) fn rate(node: &Node<'_>, queue: Queue) -> Rate {
    let loads = &node.scratch.repair;
    match queue {
        Queue::Link(link) => loads.get(&link).map_or(0.0, |load| load.rate),
        Queue::Uplink(id) => {
            let shares = |link| node.usage(link).is_some_and(|usage| usage.uplink == Some(id));
            loads.iter().filter(|&(&link, _)| shares(link)).map(|(_, load)| load.rate).sum()
        }
    }
}

pub(super) fn read_loads(node: &mut Node<'_>) {
    let now = node.now;
    for link in node.link_ids() {
        let bytes = node.links[link.index()].as_ref().map_or(0, |_| node.meter.repair_sent(link));
        if bytes == 0 {
            node.scratch.repair.remove(&link);
            continue;
        }
        let load = node.scratch.repair.entry(link).or_insert(RepairLoad {
            bytes,
            read: now,
            ..RepairLoad::default()
        });
        if now - load.read >= PERIOD {
            let seconds = (now - load.read).as_secs();
            let latest = bytes.saturating_sub(load.bytes) as Rate / seconds;
            let offered_until = if latest > 0.0 { now + OFFERED_FOR } else { load.offered_until };
            let weight = if now < offered_until { (seconds / SMOOTHING.as_secs()).min(1.0) } else { 1.0 };
            *load = RepairLoad {
                rate: load.rate + (latest - load.rate) * weight,
                bytes,
                read: now,
                offered_until,
            };
        }
    }
}

impl Admission {
    /// Evicts the heaviest senders of repair packets from a queue that is full with them, until it has room for other flows.
    pub(super) fn evict(&mut self, node: &mut Node<'_>, queue: Queue) {
        let Some(account) = self.accounts.get_mut(&queue).filter(|_| !node.scratch.repair.is_empty()) else {
            return;
        };
        if account.has_new_policer() {
            account.next_eviction = node.now + POLICER_TESTED_FOR;
        }
        if account.excess_with_repair(FULL) <= 0.0 || node.now < account.next_eviction {
            return;
        }
        account.next_eviction = node.now + EVICT_EVERY;
        let offered = node.scratch.repair.iter().filter(|(_, load)| node.now < load.offered_until);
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
