//! Sorts a block's flows into [lanes](Lanes), from which [`FlowGaps`](super::flow_gaps::FlowGaps) finds their outages.
//!
//! The ingress keeps each flow's ticks. The egress keeps each lane's, and of a block that has lost packets it reports
//! each lane's count and the longest holes.

use std::cmp::Reverse;

use neap_core::{FlowId, LaneHole, Lanes, Ticks};
use smallvec::SmallVec;

const MOST_HOLES: usize = 24;
/// One that the block begins or ends with, and one inside.
const HOLES_OF_A_LANE: usize = 2;
/// The ingress keeps the ticks of so many flows in each lane.
const FLOWS_OF_A_LANE: usize = 32;

/// The lanes in which a block has packets, in order, and the set of their numbers.
#[derive(Default)]
pub(super) struct ByLane<T>(pub SmallVec<[(u8, T); 1]>, Ticks);

/// How many of a set are less than this number. A search of the list would miss the cache at each step.
#[inline]
fn rank(set: &Ticks, number: u8) -> usize {
    let below = |(index, &word): (usize, &[u8; 8])| {
        let others = u64::MAX.unbounded_shl(u32::from(number).saturating_sub(64 * index as u32));
        (u64::from_le_bytes(word) & !others).count_ones() as usize
    };
    set.0.as_chunks().0.iter().enumerate().map(below).sum()
}

impl<T: Default> ByLane<T> {
    /// Calls `take` with the lane, the flow and the length of each run of one flow's packets.
    #[inline]
    fn for_each_run(&mut self, flows: &[FlowId], mut take: impl FnMut(&mut T, FlowId, usize)) {
        for run in flows.chunk_by(|a, b| a == b) {
            let lane = run[0].0 as u8;
            let index = rank(&self.1, lane);
            if !self.1.contains(lane) {
                self.1.insert(lane);
                self.0.insert(index, (lane, T::default()));
            }
            take(&mut self.0[index].1, run[0], run.len());
        }
    }
}

/// Each lane's ticks at the egress, and its wrapping count of packets.
pub(super) type ArrivedLanes = ByLane<(Ticks, u8)>;

impl ArrivedLanes {
    #[inline]
    pub fn add(&mut self, flows: &[FlowId], tick: u8) {
        self.for_each_run(flows, |(ticks, count), _, packets| {
            ticks.insert(tick);
            *count = count.wrapping_add(packets as u8);
        });
    }

    /// The holes that would hold the most of their lane's packets come first.
    pub fn report(&self) -> Lanes {
        let mut holes = Vec::new();
        for &(lane, (ticks, _)) in &self.0 {
            let ticks = Vec::from_iter(ticks.iter());
            let mut own =
                Vec::from_iter(ticks.iter().zip(ticks.iter().cycle().skip(1)).map(|(last, next)| {
                    let first = last.wrapping_add(1);
                    LaneHole { lane, first, length: next.wrapping_sub(first) }
                }));
            own.sort_by_key(|it| Reverse(it.length));
            holes.extend(
                own.into_iter().take(HOLES_OF_A_LANE).map(|it| (usize::from(it.length) * ticks.len(), it)),
            );
        }
        holes.sort_by_key(|it| Reverse(it.0));
        let counts = self.0.iter().map(|(_, (_, count))| *count).collect();
        Lanes {
            delivered: self.1,
            counts,
            holes: holes.into_iter().take(MOST_HOLES).map(|it| it.1).collect(),
        }
    }
}

/// One lane of a block at its ingress.
#[derive(Default)]
pub(super) struct SentLane {
    pub packets: u32,
    /// The first flows that sent in it, each with its ticks.
    pub flows: SmallVec<[(FlowId, Ticks); 1]>,
    /// Further flows did too.
    pub is_crowded: bool,
}

impl SentLane {
    /// How many further ticks a flow may have missed, if the lane has `lost` so many packets. `missed` counts those of a
    /// flow's ticks that are known to be lost.
    pub fn unexplained_ticks(&self, lost: u32, missed: impl Fn(&Ticks) -> usize) -> usize {
        let ticks: usize = self.flows.iter().map(|it| it.1.iter().count()).sum();
        let known: usize = self.flows.iter().map(|it| missed(&it.1)).sum();
        let in_a_tick = if self.is_crowded { 1 } else { (self.packets as usize).div_ceil(ticks) };
        let packets = (lost as usize).saturating_sub(known * in_a_tick);
        // Beside a fast flow, a slow one misses a tick with each packet.
        if self.flows.len() == 1 { packets / in_a_tick } else { packets }
    }
}

pub(super) type SentLanes = ByLane<SentLane>;

impl SentLanes {
    #[inline]
    pub fn add(&mut self, flows: &[FlowId], tick: u8) {
        self.for_each_run(flows, |lane, flow, packets| {
            lane.packets = lane.packets.saturating_add(packets as u32);
            match lane.flows.iter().position(|it| it.0 == flow) {
                Some(index) => lane.flows[index].1.insert(tick),
                None if lane.flows.len() == FLOWS_OF_A_LANE => lane.is_crowded = true,
                None => {
                    let mut ticks = Ticks::default();
                    ticks.insert(tick);
                    lane.flows.push((flow, ticks));
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_are_kept_in_order_and_each_counts_its_own_packets() {
        let flows = Vec::from_iter((0..700_u32).map(|it| FlowId(it * it * it / 7)));
        let mut lanes = SentLanes::default();
        lanes.add(&flows, 0);
        let packets = |lane: u8| flows.iter().filter(|it| it.0 as u8 == lane).count() as u32;
        let expected = (0..=u8::MAX).map(|lane| (lane, packets(lane))).filter(|it| it.1 > 0);
        assert!(lanes.0.iter().map(|(lane, it)| (*lane, it.packets)).eq(expected));
    }
}
