//! Gathers what protection has cost and saved, for `neap status`, `flows` and `why`.

use neap_api::control::repair::{Repair, RouteRepair};
use neap_core::NodeId;
use neap_packet::{ClassId, RepairCounts, RepairTotal};

use super::view::View;

pub fn repair(RepairCounts { sent, repair, reported, saved, lost }: RepairCounts) -> Repair {
    let (copies, copy_bytes) = (repair.packets, repair.bytes);
    Repair { packets: sent.packets, bytes: sent.bytes, copies, copy_bytes, reported, saved, lost }
}

impl View<'_> {
    /// The counts of each destination and protected class that is `wanted`, the heaviest first.
    pub fn repairs(
        &self,
        limit: Option<usize>,
        wanted: impl Fn(NodeId, ClassId) -> bool,
    ) -> Vec<RouteRepair> {
        let traffic = &self.cx.plane.traffic;
        let mut totals = traffic.sessions.totals();
        totals.retain(|it| wanted(it.dest, it.class));
        totals.sort_by_key(|it| std::cmp::Reverse(it.counts.sent.bytes));
        let describe = |RepairTotal { dest, class, counts }| RouteRepair {
            class: traffic.classes.name(class),
            node: self.cx.named(dest),
            repair: repair(counts),
        };
        totals.into_iter().take(limit.unwrap_or(usize::MAX)).map(describe).collect()
    }
}
