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
        let mut totals = self.cx.plane.traffic.sessions.totals();
        totals.retain(|it| wanted(it.dest, it.class));
        totals.sort_by_key(|it| std::cmp::Reverse(it.counts.sent.bytes));
        totals.into_iter().take(limit.unwrap_or(usize::MAX)).map(|it| self.route_repair(it)).collect()
    }

    fn route_repair(&self, RepairTotal { dest, class, has_session, counts }: RepairTotal) -> RouteRepair {
        let view = self.cx.router.protection(dest);
        let second = view.as_ref().and_then(|it| it.second.as_ref().ok());
        let names = |nodes: &[NodeId]| nodes.iter().map(|&node| self.cx.name(node)).collect();
        RouteRepair {
            class: self.cx.plane.traffic.classes.name(class),
            node: self.cx.named(dest),
            sends_copies: has_session && view.as_ref().is_some_and(|it| it.is_repaired),
            second_path: names(second.map_or(&[], |it| &it.nodes)),
            no_second_path: view.as_ref().and_then(|it| it.second.as_ref().err().copied()),
            loses_copies: view.as_ref().is_some_and(|it| it.is_dark),
            shared_relays: names(view.as_ref().map_or(&[], |it| &it.shared_relays)),
            repair: repair(counts),
        }
    }
}
