//! Tells a probe that a daemon's own queue dropped from one that was lost in an outage, by the wire alone.
//!
//! A tunnel is crowded while it is full and probes are seen to wait for it inside its node. A probe that vanishes in a
//! node was crowded out if others for its destination, from shortly before and shortly after, left by a crowded tunnel.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use neap_scenario::{DirIx, MILLISECOND, Nanos, NodeIx, SECOND};

/// A pace that empties the tunnel's queue still uses this much of its rate.
pub const FULL: f64 = 0.7;
/// No longer outage of a whole destination can pass for congestion. The judge bounds that of one flow.
const GAP: Nanos = SECOND;
/// No queue drops packets while they pass sooner than this.
const QUEUED: Nanos = 5 * MILLISECOND;
/// How long a probe that waited shows that there is a queue.
const QUEUE_LASTS: Nanos = 250 * MILLISECOND;
/// Longer than it takes to give a probe up.
const MEMORY: Nanos = 10 * SECOND;

pub struct Crowding {
    full_until: Vec<Nanos>,
    queued_until: Vec<Nanos>,
    /// By destination and node: when the probes arrived that then left by a crowded tunnel.
    survivors: HashMap<(NodeIx, NodeIx), BTreeSet<Nanos>>,
}

impl Crowding {
    pub fn new(dirs: usize) -> Self {
        Self { full_until: vec![0; dirs], queued_until: vec![0; dirs], survivors: HashMap::new() }
    }

    pub fn was_full(&mut self, dir: DirIx, at: Nanos) {
        self.full_until[dir] = at + GAP;
    }

    /// A probe for `dest` stayed in `node` for a while, and then went into a working tunnel.
    pub fn left(&mut self, dest: NodeIx, node: NodeIx, dir: DirIx, stay: Range<Nanos>) {
        if stay.end >= stay.start + QUEUED {
            self.queued_until[dir] = stay.end + QUEUE_LASTS;
        }
        if stay.end < self.full_until[dir].min(self.queued_until[dir]) {
            let arrivals = self.survivors.entry((dest, node)).or_default();
            arrivals.insert(stay.start);
            while arrivals.first().is_some_and(|first| first + MEMORY < stay.start) {
                arrivals.pop_first();
            }
        }
    }

    /// Whether a probe for `dest` that reached `node` at `at`, and never left it, was crowded out.
    pub fn explains(&self, dest: NodeIx, node: NodeIx, at: Nanos) -> bool {
        let gap = |arrivals: &BTreeSet<Nanos>| {
            Some(arrivals.range(at..).next()? - arrivals.range(..=at).next_back()?)
        };
        self.survivors.get(&(dest, node)).and_then(gap).is_some_and(|gap| gap <= GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_gap_in_traffic_that_queues_for_a_full_tunnel_is_congestion() {
        let tenths = |count: u64| count * SECOND / 10;
        let explains = |full: bool, later_dir, later, wait_ms| {
            let mut crowding = Crowding::new(2);
            for (dir, at, wait_ms) in [(0, tenths(10), 30), (later_dir, tenths(later), wait_ms)] {
                if full {
                    crowding.was_full(dir, at - 1);
                }
                crowding.left(7, 3, dir, at..at + wait_ms * MILLISECOND);
            }
            assert!(!crowding.explains(8, 3, tenths(11)) && !crowding.explains(7, 4, tenths(11)));
            crowding.explains(7, 3, tenths(11))
        };
        assert!(explains(true, 0, 15, 30));
        assert!(explains(true, 0, 12, 1), "a sparse flow went ahead of the queue");
        assert!(!explains(false, 0, 12, 30), "the tunnel had room");
        assert!(!explains(true, 1, 12, 1), "the route changed to a tunnel without a queue");
        assert!(!explains(true, 0, 25, 30), "the destination was dark");
        assert!(!explains(true, 0, 15, 1), "the queue had run dry");
    }
}
