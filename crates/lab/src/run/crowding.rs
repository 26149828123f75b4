//! Tells a probe that a daemon's own queue dropped from one that was lost in an outage, by the wire alone.
//!
//! A probe that vanishes inside a node was crowded out if its flow left that node through one full tunnel both
//! shortly before and shortly after, and the later packet had to wait there. After an outage a flow finds nothing of
//! its own to wait behind.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use neap_scenario::{DirIx, MILLISECOND, Nanos, NodeIx, SECOND};

/// A pace that empties the tunnel's queue still uses this much of its rate.
pub const FULL: f64 = 0.7;
const GAP: Nanos = SECOND;
/// No queue drops packets while they pass sooner than this.
const QUEUED: Nanos = 5 * MILLISECOND;
/// Longer than it takes to give a probe up.
const MEMORY: Nanos = 10 * SECOND;

/// A flow's passage through a node. The times are those at which packets reached the node.
#[derive(Default)]
struct Passage {
    last: Option<(DirIx, Nanos)>,
    queued: VecDeque<Range<Nanos>>,
}

pub struct Crowding {
    full_until: Vec<Nanos>,
    passages: HashMap<(u32, NodeIx), Passage>,
}

impl Crowding {
    pub fn new(dirs: usize) -> Self {
        Self { full_until: vec![0; dirs], passages: HashMap::new() }
    }

    pub fn was_full(&mut self, dir: DirIx, at: Nanos) {
        self.full_until[dir] = at + GAP;
    }

    /// A probe of the flow stayed in `node` for a while, and then went into a working tunnel.
    pub fn left(&mut self, flow: u32, node: NodeIx, dir: DirIx, stay: Range<Nanos>) {
        if stay.end >= self.full_until[dir] {
            return;
        }
        let Passage { last, queued } = self.passages.entry((flow, node)).or_default();
        if let Some((same, before)) = last.replace((dir, stay.start))
            && same == dir
            && stay.start <= before + GAP
            && stay.end >= stay.start + QUEUED
        {
            let since = queued.pop_back_if(|spell| spell.end == before).map_or(before, |spell| spell.start);
            queued.push_back(since..stay.start);
            while queued.pop_front_if(|spell| spell.end + MEMORY < stay.start).is_some() {}
        }
    }

    /// Whether a probe that reached `node` at `at`, and never left it, was crowded out.
    pub fn explains(&self, flow: u32, node: NodeIx, at: Nanos) -> bool {
        let passage = self.passages.get(&(flow, node));
        passage
            .is_some_and(|passage| passage.queued.iter().any(|spell| (spell.start..=spell.end).contains(&at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_gap_in_a_flow_that_queues_for_a_full_tunnel_is_congestion() {
        let tenths = |count: u64| count * SECOND / 10;
        let explains = |full: bool, later_dir, later, wait_ms| {
            let mut crowding = Crowding::new(2);
            for (dir, at) in [(0, tenths(10)), (later_dir, tenths(later))] {
                if full {
                    crowding.was_full(dir, at - 1);
                }
                crowding.left(7, 3, dir, at..at + wait_ms * MILLISECOND);
            }
            assert!(!crowding.explains(8, 3, tenths(11)) && !crowding.explains(7, 4, tenths(11)));
            crowding.explains(7, 3, tenths(11))
        };
        assert!(explains(true, 0, 12, 30));
        assert!(!explains(false, 0, 12, 30), "the tunnel had room");
        assert!(!explains(true, 1, 12, 30), "the route changed");
        assert!(!explains(true, 0, 25, 30), "the flow was dark");
        assert!(!explains(true, 0, 12, 1), "the flow had no queue");
    }
}
