//! Decides how far a full tunnel's load makes way for new flows of a higher priority.
//!
//! A running flow cannot be pushed off a tunnel at will, since its route may be on hold. So a higher priority takes only
//! the headroom between [`FULL`] and [`OVERFLOWING`]. That makes the tunnel full, which turns away new flows of the lower
//! priorities and sheds their running ones as their holds allow. The headroom is then free again, and nothing has been lost.
//!
//! High priority need not wait for that while it is [sheltered](shelters_high).

use super::Owner;
use super::queues::{Queue, queues};
use super::room::{FULL, OVERFLOWING};
use super::view::View;
use crate::wire::{Hop, Probe, Purpose, Yield};
use crate::{ByPriority, HIGH_SHARE, LinkId, Rate, Sender};

/// The senders of each link that passes the queue, without their repair packets.
pub(super) fn senders(node: &View<'_>, queue: Queue) -> Vec<(LinkId, Vec<Sender>)> {
    let links =
        Vec::from_iter(node.link_ids().filter(|&link| queues(node, link).iter().any(|it| it.0 == queue)));
    let originals = |link| (link, node.senders(link).iter().copied().filter(|it| !it.repair).collect());
    links.into_iter().map(originals).collect()
}

pub(super) fn loads<'a>(senders: impl Iterator<Item = &'a Sender>) -> ByPriority<Rate> {
    let mut loads = ByPriority::default();
    senders.for_each(|sender| loads[sender.priority] += sender.rate);
    loads
}

/// Whether no overflow of lower priorities can touch high priority, as it is within the share that goes first in a paced
/// tunnel's queue. The tunnels of an uplink have no such queue in common.
pub(super) fn shelters_high(queue: Queue, hop: &Hop, loads: &ByPriority<Rate>) -> bool {
    matches!(queue, Queue::Link(_)) && loads.high <= HIGH_SHARE * hop.capacity
}

impl Owner {
    /// The report on the link for a probe, with what makes way there for new flows.
    pub(super) fn describe_to(&self, node: &View<'_>, link: LinkId, probe: &Probe) -> Hop {
        let (queue, hop) = self.tightest(node, link);
        // A tunnel that is under half full has room for all.
        let is_wanted = !matches!(probe.purpose, Purpose::Reserve(_)) && hop.firm > hop.capacity / 2.0;
        let Some((&queue, account)) =
            queue.filter(|_| is_wanted).and_then(|it| self.accounts.get_key_value(&it))
        else {
            return hop;
        };
        let loads @ ByPriority { high, normal, low } = account.past.latest();
        let headroom = |lower: Rate| (lower - hop.bulk).min((OVERFLOWING - FULL) * hop.capacity).max(0.0);
        let to_high = match probe.has_high {
            true if shelters_high(queue, &hop, &loads) => (hop.firm - high).max(0.0),
            true => headroom(normal + low),
            false => 0.0,
        };
        Hop { yields: Yield { to_high: to_high as f32, to_normal: headroom(low) as f32 }, ..hop }
    }
}
