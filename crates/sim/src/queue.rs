//! The daemon's flow queue in front of a paced tunnel, for fluid.
//!
//! Flows share the pace max-min fairly: those under the fair level pass at once and whole, and the rest are cut
//! to it, after the longest wait that the real queue allows. It has no buffer, so it forgives no burst.

use neap_core::BULK_SHARE;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Queue {
    /// Infinite on a tunnel that is not paced.
    pub pace_bps: f64,
    /// The most that one flow gets. Infinite while all flows fit.
    pub level_bps: f64,
    /// What the real queue's census would find.
    pub bulk_bps: f64,
    pub bulk_flows: f64,
}

impl Queue {
    pub const UNPACED: Self = Self::unfilled(f64::INFINITY);

    pub const fn unfilled(pace_bps: f64) -> Self {
        Self { pace_bps, level_bps: f64::INFINITY, bulk_bps: 0.0, bulk_flows: 0.0 }
    }

    /// `flows` has each flow's rate, and whether it is TCP.
    pub fn new(pace_bps: f64, mut flows: Vec<(f64, bool)>) -> Self {
        flows.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let all_bps: f64 = flows.iter().map(|flow| flow.0).sum();
        let (mut queue, mut left_bps, mut squares) = (Self::unfilled(pace_bps), pace_bps, 0.0);
        for (index, &(bps, tcp)) in flows.iter().enumerate() {
            let equal_bps = left_bps / (flows.len() - index) as f64;
            if bps > equal_bps {
                queue.level_bps = queue.level_bps.min(equal_bps);
            }
            left_bps -= bps.min(equal_bps);
            if tcp && bps > BULK_SHARE * all_bps {
                (queue.bulk_bps, squares) = (queue.bulk_bps + bps, squares + bps * bps);
            }
        }
        Self { bulk_flows: queue.bulk_bps.powi(2) / f64::max(squares, 1.0), ..queue }
    }

    /// The share of a flow that passes.
    pub fn passing(&self, bps: f64) -> f64 {
        if bps > self.level_bps { self.level_bps / bps } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_flows_pass_whole_and_the_rest_share_what_is_left() {
        let queue = Queue::new(100.0, vec![(80.0, true), (10.0, false), (0.5, true), (80.0, true)]);
        assert_eq!((queue.level_bps, queue.bulk_bps, queue.bulk_flows), (44.75, 160.0, 2.0));
        assert_eq!((queue.passing(10.0), queue.passing(89.5)), (1.0, 0.5));
        assert_eq!(Queue::new(100.0, vec![(80.0, false), (20.0, false)]), Queue::unfilled(100.0));
    }
}
