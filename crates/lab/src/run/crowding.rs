//! Tells a probe that a daemon's own queue dropped from one that was lost in an outage, by the wire alone.
//!
//! A tunnel is crowded while it is full and probes are seen to wait for it inside its node. A probe that vanishes in a
//! node was crowded out if others for its destination, from shortly before and shortly after, left by a crowded tunnel,
//! and that is the tunnel that its own flow takes. So a flow cannot hide behind others that go another way.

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
    /// By destination and crowded tunnel: when the probes that left by it had reached its node.
    survivors: HashMap<(NodeIx, DirIx), BTreeSet<Nanos>>,
    /// By flow and node.
    exits: HashMap<(u32, NodeIx), Exit>,
}

/// The tunnel by which a flow leaves a node, and the one that it took before `since`.
struct Exit {
    dir: DirIx,
    since: Nanos,
    before: DirIx,
}

/// A flow and its destination.
type Bound = (u32, NodeIx);

impl Crowding {
    pub fn new(dirs: usize) -> Self {
        let (survivors, exits) = Default::default();
        Self { full_until: vec![0; dirs], queued_until: vec![0; dirs], survivors, exits }
    }

    pub fn was_full(&mut self, dir: DirIx, at: Nanos) {
        self.full_until[dir] = at + GAP;
    }

    /// A probe stayed in `node` for a while, and then went into a working tunnel.
    pub fn left(&mut self, (flow, dest): Bound, node: NodeIx, dir: DirIx, stay: Range<Nanos>) {
        let exit = self.exits.entry((flow, node)).or_insert(Exit { dir, since: 0, before: dir });
        if exit.dir != dir {
            *exit = Exit { dir, since: stay.start, before: exit.dir };
        }
        if stay.end >= stay.start + QUEUED {
            self.queued_until[dir] = stay.end + QUEUE_LASTS;
        }
        if stay.end < self.full_until[dir].min(self.queued_until[dir]) {
            let arrivals = self.survivors.entry((dest, dir)).or_default();
            arrivals.insert(stay.start);
            while arrivals.first().is_some_and(|first| first + MEMORY < stay.start) {
                arrivals.pop_first();
            }
        }
    }

    /// Whether a probe that reached `node` at `at`, and never left it, was crowded out.
    pub fn explains(&self, (flow, dest): Bound, node: NodeIx, at: Nanos) -> bool {
        let gap = |arrivals: &BTreeSet<Nanos>| {
            Some(arrivals.range(at..).next()? - arrivals.range(..=at).next_back()?)
        };
        let crowded = |dir| self.survivors.get(&(dest, dir)).and_then(gap).is_some_and(|gap| gap <= GAP);
        self.exits
            .get(&(flow, node))
            .is_some_and(|exit| crowded(exit.dir) || at < exit.since && crowded(exit.before))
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
                crowding.left((0, 7), 3, dir, at..at + wait_ms * MILLISECOND);
            }
            assert!(!crowding.explains((1, 8), 3, tenths(11)) && !crowding.explains((0, 7), 4, tenths(11)));
            crowding.explains((0, 7), 3, tenths(11))
        };
        assert!(explains(true, 0, 15, 30));
        assert!(explains(true, 0, 12, 1), "a sparse flow went ahead of the queue");
        assert!(!explains(false, 0, 12, 30), "the tunnel had room");
        assert!(!explains(true, 1, 12, 1), "the route changed to a tunnel without a queue");
        assert!(!explains(true, 0, 25, 30), "the destination was dark");
        assert!(!explains(true, 0, 15, 1), "the queue had run dry");
    }

    #[test]
    fn a_flow_that_takes_another_tunnel_is_not_crowded_out_with_the_rest() {
        let mut crowding = Crowding::new(2);
        crowding.left((1, 7), 3, 0, 0..1);
        crowding.left((2, 7), 3, 1, 0..1);
        for at in [SECOND, SECOND + GAP / 2] {
            crowding.was_full(0, at);
            crowding.left((0, 7), 3, 0, at..at + QUEUED);
        }
        let explained = [0, 1, 2, 3].map(|flow| crowding.explains((flow, 7), 3, SECOND + 1));
        assert_eq!(explained, [true, true, false, false]);
    }
}
