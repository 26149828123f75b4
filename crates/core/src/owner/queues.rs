//! The queues that this node's traffic passes, and how much of their load is firm, bulk or repair packets.

use smallvec::SmallVec;

use super::view::View;
use crate::link::uplink_usage;
use crate::{LinkId, Rate, Span, Time, Unyielding, UplinkId, Usage};

/// The least time between two readings of a link's count.
const PERIOD: Span = Span::millis(45);
/// The time over which the rate is averaged. It is taken off the link's load, and so should lag about as that does.
const SMOOTHING: Span = Span::millis(300);
/// A link is taken to be offered repair packets for this long after it has sent one. A full link drops them all.
const OFFERED_FOR: Span = Span::secs(3);

/// The repair packets that a link has lately sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RepairLoad {
    pub rate: Rate,
    pub bytes: u64,
    pub read: Time,
    pub offered_until: Time,
}

/// A place where this node's traffic can pile up: one link, or an uplink that several links share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    Link(LinkId),
    Uplink(UplinkId),
}

/// The queues that the link's traffic passes: its uplink, if it shares one, and its own. A link that is down has none.
/// Their loads leave out repair packets.
pub(super) fn queues(node: &View<'_>, link: LinkId) -> SmallVec<[(Queue, Usage, Unyielding); 2]> {
    let Some(usage) = node.usage(link) else { return SmallVec::new() };
    let uplink =
        usage.uplink.and_then(|id| Some((Queue::Uplink(id), uplink_usage(node.links, node.now, id)?)));
    let with_firm_bulk = |(queue, usage): (Queue, Usage)| {
        let unyielding = unyielding(node, queue, usage.bulk);
        let offered = usage.offered - repair_rate(node, queue).min(usage.offered - usage.bulk).max(0.0);
        (queue, Usage { offered, bulk: (usage.bulk - unyielding.total()).max(0.0), ..usage }, unyielding)
    };
    uplink.into_iter().chain([(Queue::Link(link), usage)]).map(with_firm_bulk).collect()
}

/// The part of a queue's `bulk` that makes no way for firm load, and so counts as firm itself.
pub(super) fn unyielding(node: &View<'_>, queue: Queue, bulk: Rate) -> Unyielding {
    if bulk == 0.0 {
        return Unyielding::default();
    }
    let add = |sum: Unyielding, link| {
        let Some(usage) = node.usage(link).filter(|usage| usage.bulk > 0.0) else { return sum };
        let Unyielding { to_any, to_low } = node.meter.queued(link).unyielding;
        let to_any = to_any.min(usage.bulk);
        Unyielding { to_any: sum.to_any + to_any, to_low: sum.to_low + to_low.min(usage.bulk - to_any) }
    };
    match queue {
        Queue::Link(link) => add(Unyielding::default(), link),
        Queue::Uplink(id) => {
            let shares = |&link: &LinkId| node.usage(link).is_some_and(|usage| usage.uplink == Some(id));
            node.link_ids().filter(shares).fold(Unyielding::default(), add)
        }
    }
}

/// The rate of the repair packets that pass the queue.
pub(super) fn repair_rate(node: &View<'_>, queue: Queue) -> Rate {
    let loads = &node.repair;
    match queue {
        Queue::Link(link) => loads.get(&link).map_or(0.0, |load| load.rate),
        Queue::Uplink(id) => {
            let shares = |link| node.usage(link).is_some_and(|usage| usage.uplink == Some(id));
            loads.iter().filter(|&(&link, _)| shares(link)).map(|(_, load)| load.rate).sum()
        }
    }
}

pub(super) fn read_repair_loads(node: &mut View<'_>) {
    let now = node.now;
    for link in node.link_ids() {
        let bytes = node.links[link.index()].as_ref().map_or(0, |_| node.meter.repair_sent(link));
        if bytes == 0 {
            node.repair.remove(&link);
            continue;
        }
        let load =
            node.repair.entry(link).or_insert(RepairLoad { bytes, read: now, ..RepairLoad::default() });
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
