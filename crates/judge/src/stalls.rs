//! The times at which a host or the lab's shaper stood still. They are events for the severe counts alone.

use std::collections::BTreeMap;
use std::ops::Range;

use neap_scenario::{Nanos, NodeIx};

use crate::terms::STALL;

/// Spans of time, in order and apart from each other.
#[derive(Default)]
struct Spans(Vec<Range<Nanos>>);

impl Spans {
    fn add(&mut self, new: Range<Nanos>) {
        let touched =
            self.0.partition_point(|it| it.end < new.start)..self.0.partition_point(|it| it.start <= new.end);
        let join = |all: Range<Nanos>, it: &Range<Nanos>| all.start.min(it.start)..all.end.max(it.end);
        let joined = self.0[touched.clone()].iter().fold(new, join);
        self.0.splice(touched, [joined]);
    }

    fn overlap(&self, during: &Range<Nanos>) -> bool {
        self.0.get(self.0.partition_point(|it| it.end < during.start)).is_some_and(|it| it.start < during.end)
    }
}

#[derive(Default)]
pub struct Stalls {
    /// The shaper's are under `None`.
    by_host: BTreeMap<Option<NodeIx>, Spans>,
    all: Spans,
}

impl Stalls {
    pub fn add(&mut self, host: Option<NodeIx>, during: Range<Nanos>) {
        if during.end > during.start + STALL {
            self.by_host.entry(host).or_default().add(during.clone());
            self.all.add(during);
        }
    }

    pub fn count(&self) -> u64 {
        self.by_host.values().map(|spans| spans.0.len() as u64).sum()
    }

    pub fn anywhere(&self, during: &Range<Nanos>) -> bool {
        self.all.overlap(during)
    }

    /// Whether the shaper or one of the `nodes` stalled.
    pub fn on(&self, nodes: impl Iterator<Item = NodeIx>, during: &Range<Nanos>) -> bool {
        let mut hosts = nodes.map(Some).chain([None]);
        hosts.any(|host| self.by_host.get(&host).is_some_and(|spans| spans.overlap(during)))
    }
}
