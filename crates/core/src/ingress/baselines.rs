//! Notes the load with which each route began a hold that only a change of its next hop has started.
//!
//! An idle route makes such a change without a negotiation, and so does one that goes round a suspect link. Thousands
//! may do so at once, and few of them will ever need an [`Entry`](super::Entry). So their loads are noted here, and a
//! route takes its own over when it is next tended. [Growth](super::route::Route::growth) is measured against them.

use std::collections::BTreeMap;

use super::route::{METERED_WITHIN, Route};
use super::view::View;
use crate::{NodeId, PathId, Rate, Time};

#[derive(Clone, Default)]
pub(super) struct Baselines {
    /// By the time of the change. A path that carried nothing then is left out.
    loads: BTreeMap<(Time, NodeId, PathId), Rate>,
    /// The loads of all changes up to this time have been noted.
    noted_until: Time,
}

impl Baselines {
    /// Notes the loads of the changes whose flows have been metered in full. Call it with every round of hellos.
    pub fn tick(&mut self, node: &View<'_>) {
        let now = node.now;
        while let Some(old) = self.loads.first_entry().filter(|it| now - it.key().0 > node.vector.law.hold) {
            old.remove();
        }
        let since = std::mem::replace(&mut self.noted_until, now - METERED_WITHIN);
        if node.vector.last_switch <= since {
            return;
        }
        for dest in node.running().flows.chunk_by(|a, b| a.dest == b.dest).map(|flows| flows[0].dest) {
            if let Some(at) =
                node.vector.switched(now, dest).filter(|&at| since < at && at <= self.noted_until)
            {
                for flow in node.flows(dest).iter().filter(|flow| flow.began <= at) {
                    *self.loads.entry((at, dest, flow.path)).or_default() += flow.rate;
                }
            }
        }
    }

    /// Tells the route of the change that started its hold, if that was one of the next hop.
    pub fn hand_over(&self, node: &View<'_>, route: &mut Route) {
        let dest = route.dest;
        if let Some(at) = node.vector.switched(node.now, dest) {
            let load = |path| self.loads.get(&(at, dest, path)).copied().unwrap_or(0.0);
            route.note_switch(at, at > self.noted_until, load);
        }
    }
}
