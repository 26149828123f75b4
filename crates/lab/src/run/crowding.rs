//! Tells a probe that a daemon's own queue dropped from one that was lost in an outage, by the wire alone.
//!
//! A probe that vanishes inside a node was crowded out if its flow left that node through one full tunnel both
//! shortly before and shortly after. So no outage longer than [`GAP`] can pass for congestion.

use std::collections::HashMap;

use neap_scenario::{DirIx, Nanos, NodeIx, SECOND};

/// A pace that empties the tunnel's queue still uses this much of its rate.
pub const FULL: f64 = 0.7;
const GAP: Nanos = SECOND;

/// A flow's unbroken passage through a full tunnel.
struct Passage {
    dir: DirIx,
    since: Nanos,
    until: Nanos,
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

    /// A probe of the flow went from `node` into a working tunnel.
    pub fn left(&mut self, flow: u32, node: NodeIx, dir: DirIx, at: Nanos) {
        if at < self.full_until[dir] {
            let passage = self.passages.entry((flow, node)).or_insert(Passage { dir, since: at, until: at });
            if passage.dir != dir || at > passage.until + GAP {
                (passage.dir, passage.since) = (dir, at);
            }
            passage.until = at;
        }
    }

    /// Whether a probe that reached `node` at `at`, and never left it, was crowded out.
    pub fn explains(&self, flow: u32, node: NodeIx, at: Nanos) -> bool {
        self.passages.get(&(flow, node)).is_some_and(|passage| (passage.since..passage.until).contains(&at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_gap_in_a_flows_passage_through_a_full_tunnel_is_congestion() {
        let tenths = |count: u64| count * SECOND / 10;
        let explains = |full: bool, later_dir, later| {
            let mut crowding = Crowding::new(2);
            for (dir, at) in [(0, tenths(10)), (later_dir, tenths(later))] {
                if full {
                    crowding.was_full(dir, at - 1);
                }
                crowding.left(7, 3, dir, at);
            }
            assert!(!crowding.explains(8, 3, tenths(11)) && !crowding.explains(7, 4, tenths(11)));
            crowding.explains(7, 3, tenths(11))
        };
        assert!(explains(true, 0, 12));
        assert!(!explains(false, 0, 12), "the tunnel had room");
        assert!(!explains(true, 1, 12), "the route changed");
        assert!(!explains(true, 0, 25), "the flow was dark");
    }
}
