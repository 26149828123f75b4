//! What the router asks of protection as a whole, rather than of one route.

use std::collections::BTreeSet;

use super::Protector;
use crate::ingress::context::{Context, MEND_IS_NEWS};
use crate::ingress::route::Route;
use crate::ingress::view::View;
use crate::ingress::{Entry, Ingress};
use crate::map::Tunnel;
use crate::{CopyCount, NodeId, ProtectionView};

impl Ingress {
    /// Gives a protector to each route that has a protected flow, and wakes those whose second path has failed. Call it
    /// with every round of hellos.
    pub(in crate::ingress) fn find_protected(&mut self, node: &mut View<'_>) {
        if !node.meter.protects() {
            return;
        }
        self.cx.map.need_traits();
        let is_new = |dest: &NodeId| self.entries.get(dest).is_none_or(|entry| entry.protector.is_none());
        let dests: BTreeSet<_> =
            node.running().flows.iter().filter(|it| it.protected).map(|it| it.dest).filter(is_new).collect();
        for dest in dests {
            self.with(node, dest, |entry, node, _| entry.protector = Some(Protector::new(node.now).into()));
        }
        let has_news = |entry: &Entry| entry.protector.as_ref().is_some_and(|it| it.has_news(&entry.route));
        let failed: Vec<_> = self.entries.iter().filter(|it| has_news(it.1)).map(|(&dest, _)| dest).collect();
        failed.into_iter().for_each(|dest| self.with(node, dest, |_, _, _| {}));
        self.review_pairs_after_mend(node);
    }

    /// Has each pair that does not lie apart chosen again while a tunnel that has come back still excuses a change. The
    /// next review may be too late for that. Other pairs can wait, since their change would hold the route's other flows.
    fn review_pairs_after_mend(&mut self, node: &mut View<'_>) {
        if !self.cx.map.has_mended(std::mem::replace(&mut self.cx.protection.mends_seen, node.now)) {
            return;
        }
        let soon = node.now + MEND_IS_NEWS.start;
        let late = self.entries.iter().filter(|(_, entry)| {
            entry
                .protector
                .as_ref()
                .is_some_and(|it| it.rests_past(soon) && !entry.route.has_copies_apart_from(&it.first))
        });
        for dest in late.map(|(&dest, _)| dest).collect::<Vec<_>>() {
            self.with_protector(node, dest, |protector, _, _, _| protector.next_choice = soon);
        }
    }

    /// The route has changed its next hop without a negotiation. If that has started its hold, it may need a
    /// [standby path](super::keep_standby).
    pub fn note_switch(&mut self, node: &mut View<'_>, dest: NodeId) {
        if node.vector.law.detours
            && node.vector.hold_left(node.now, dest) == node.vector.law.hold
            && node.meter.protects()
        {
            self.with(node, dest, |_, _, _| {});
        }
    }

    fn with_protector(
        &mut self,
        node: &mut View<'_>,
        dest: NodeId,
        act: impl FnOnce(&mut Protector, &mut View<'_>, &mut Context, &mut Route),
    ) {
        if self.entries.contains_key(&dest) {
            self.with(node, dest, |entry, node, cx| {
                _ = entry.protector.as_mut().map(|it| act(it, node, cx, &mut entry.route))
            });
        }
    }

    pub fn hear_eviction(&mut self, node: &mut View<'_>, tunnel: Tunnel, dest: NodeId) {
        self.with_protector(node, dest, |protector, node, cx, route| {
            protector.evict(node, cx, route, tunnel)
        });
    }

    pub fn hear_copy_count(&mut self, node: &mut View<'_>, dest: NodeId, count: CopyCount) {
        self.with_protector(node, dest, |protector, node, cx, route| {
            protector.hear_count(node, cx, route, count)
        });
    }

    pub fn protection(&self, dest: NodeId) -> Option<ProtectionView> {
        let entry = self.entries.get(&dest)?;
        entry.protector.as_ref().map(|it| {
            entry.route.protection_view(&[&it.first[..], &it.overflow].concat(), it.lack, it.evidence.is_dark)
        })
    }
}
