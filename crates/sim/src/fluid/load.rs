//! What the fluids on one direction of a tunnel add up to.

use neap_scenario::{PacketKind, Params};

use crate::counts::Stream;
use crate::queue::Queue;
use crate::wire::Shares;

/// The rates of some flows together. They are whole numbers, so that adding and removing them leaves no residue.
#[derive(Clone, Copy, Default)]
pub(super) struct Sum {
    bps: u64,
    micro_pps: u128,
}

impl Sum {
    /// A flow with packets of `bytes` changes its rate.
    pub(super) fn replace(&mut self, old_bps: u64, new_bps: u64, bytes: usize) {
        let [old, new] = [old_bps, new_bps].map(|bps| u128::from((bps as f64 * 125e3 / bytes as f64) as u64));
        *self = Self { bps: self.bps - old_bps + new_bps, micro_pps: self.micro_pps - old + new };
    }

    pub(super) fn stream(self) -> Stream {
        Stream::new(self.bps as f64, self.bps as f64 * 125e3 / self.micro_pps as f64)
    }
}

/// The flows on one direction.
#[derive(Clone)]
pub(super) struct Load {
    /// Those whose packets may pass, and those that `params` refuses.
    pub(super) sums: [Sum; 2],
    pub(super) params: Params,
    pub(super) shares: Shares,
    pub(super) flows: Vec<u32>,
    pub(super) tcp_flows: u32,
    /// The part of `sums` that is repair packets.
    pub(super) repair_bps: u64,
    pub(super) queue: Queue,
    /// The flows or the pace have changed since `queue` was worked out.
    pub(super) stale: bool,
}

impl Load {
    pub(super) fn bps(&self) -> f64 {
        (self.sums[0].bps + self.sums[1].bps) as f64
    }

    pub(super) fn sum_for(&mut self, kind: PacketKind) -> &mut Sum {
        &mut self.sums[usize::from(self.params.refuses(kind))]
    }

    /// Damaged packets are counted at the far end, and are followed no further.
    pub(super) fn shares_for(&self, kind: PacketKind) -> Shares {
        if self.params.refuses(kind) || self.params.damages { Shares::NONE } else { self.shares }
    }
}
