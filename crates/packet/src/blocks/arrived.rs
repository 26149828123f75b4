//! The egress's sums of each block, and its reports of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use neap_core::wire::MAX_HOPS;
use neap_core::{
    BlockId, BlockQuery, BlockReport, BlockReports, FlowId, NodeId, Span, StreamId, Survivors, Ticks, Time,
    Uncounted,
};
use parking_lot::Mutex;

use super::clock::{BlockClock, tick};
use super::gaps::{Interval, Stalls};
use super::lanes::ArrivedLanes;
use super::table::{ByStream, Table};
use crate::options::Stamp;

/// A block is kept for longer than its ingress asks about it, so one that is not found has never arrived.
const KEPT_FOR: Span = Span::secs(90);
/// If its ingress never asks, the two have been cut apart. The time of the last delivery is then kept for this long.
const LONGEST_CUT: Span = Span::secs(24 * 3600);
/// Stands for the silence before a class's first packet. It is the longest that a report can hold.
pub(super) const UNKNOWN_SILENCE: Span = Span::millis(u32::MAX as u64);
/// Virtual clocks that are in step can make a delay seem negative by up to this many microseconds.
const CLOCK_ERROR: i64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Arrival {
    /// `None` for a repair.
    pub stream: Option<StreamId>,
    /// False if a repair has been delivered in its place.
    pub is_delivered: bool,
}

/// What the packets of one run have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Arrivals {
    pub at: Time,
    pub ingress: NodeId,
    pub stamp: Stamp,
    pub arrival: Arrival,
}

#[derive(Default)]
struct Block {
    began: Time,
    /// It is without its survivors, which come from the next fields.
    report: BlockReport,
    ticks: Ticks,
    lanes: ArrivedLanes,
    originals: ByStream,
    is_reported: bool,
}

/// One class from one ingress.
#[derive(Default)]
struct Inbound {
    blocks: Vec<Block>,
    stalls: Stalls,
    /// Until then it is kept even without blocks.
    kept_until: Time,
}

#[derive(Default)]
pub struct ArrivedBlocks {
    table: Table<Inbound>,
    /// When packets last went uncounted, by their ingress. `None` stands for all.
    uncounted: Mutex<BTreeMap<Option<NodeId>, (Time, Uncounted)>>,
}

impl Block {
    fn new(began: Time, id: BlockId) -> Self {
        Self { began, report: BlockReport { id, ..BlockReport::default() }, ..Self::default() }
    }

    #[inline]
    fn resume(&mut self, tick: u8, Interval { silence, spacing, stall }: Interval) {
        if silence > self.report.silence {
            self.report.silence = silence;
            self.report.resumed = (tick, (silence.0.wrapping_sub(spacing.0).cast_signed() / 1000) as i32);
        }
        self.report.stall = self.report.stall.max(stall);
    }

    fn answer(&mut self, query: &BlockQuery) -> Option<BlockReport> {
        let has_losses = self.originals.total().min(self.report.delivered) < query.sent;
        (!has_losses || query.is_overdue).then(|| {
            self.is_reported = true;
            let streams = self.originals.0.iter().copied().take(MAX_HOPS);
            let survivors = has_losses.then(|| Survivors {
                ticks: self.ticks,
                streams: streams.collect(),
                lanes: Some(self.lanes.report()),
            });
            BlockReport { survivors, ..self.report.clone() }
        })
    }
}

impl ArrivedBlocks {
    /// Says that counting begins only now. What arrived earlier was counted by another run, or by none.
    pub fn start(&self, now: Time) {
        self.uncounted.lock().insert(None, (now, Uncounted::Restart));
    }

    pub(super) fn note_stripped(&self, at: Time, ingress: NodeId) {
        self.uncounted.lock().insert(Some(ingress), (at, Uncounted::OldRelay));
    }

    #[cold]
    fn note_no_room(&self, run: Arrivals) {
        self.uncounted.lock().insert(Some(run.ingress), (run.at, Uncounted::NoRoom));
    }

    /// Takes a run, with the flow of each of its packets.
    pub(super) fn add(&self, clock: &BlockClock, run: Arrivals, flows: &[FlowId]) {
        let packets = flows.len() as u32;
        let Arrivals { at, ingress, stamp: Stamp { block: id, sent: stamped }, arrival } = run;
        let mut shard = self.table.lock(ingress);
        let Inbound { blocks, stalls, .. } = match shard.entry((ingress, id.class)) {
            Entry::Vacant(_) if !self.table.reserve() => return self.note_no_room(run),
            entry => entry.or_default(),
        };
        let block = match blocks.iter_mut().rfind(|it| it.report.id == id) {
            Some(block) => block,
            None if self.table.reserve() => blocks.push_mut(Block::new(at, id)),
            None => return self.note_no_room(run),
        };
        if let Some(stream) = arrival.stream {
            block.originals.add(stream, packets);
        }
        if !arrival.is_delivered {
            return;
        }
        block.report.delivered = block.report.delivered.saturating_add(packets);
        block.ticks.insert(tick(stamped));
        block.lanes.add(flows, tick(stamped));
        let micros = clock.since(at, stamped);
        if micros >= -CLOCK_ERROR {
            let delay = Span(micros.max(0).cast_unsigned());
            block.report.delays.add(delay, packets.into());
            block.report.worst = block.report.worst.max(delay);
        }
        let first = Interval { silence: UNKNOWN_SILENCE, spacing: UNKNOWN_SILENCE, stall: Span::ZERO };
        block.resume(tick(stamped), stalls.take(at, at.0.cast_signed() - micros.max(0)).unwrap_or(first));
    }

    /// For [`StreamMeter::report_blocks`](neap_core::StreamMeter::report_blocks).
    pub fn report(&self, now: Time, ingress: NodeId, queries: &[BlockQuery]) -> BlockReports {
        let answer = |(index, query): (usize, &BlockQuery)| {
            let (mut shard, mut none) = (self.table.lock(ingress), Vec::new());
            let blocks = shard.get_mut(&(ingress, query.id.class)).map_or(&mut none, |it| {
                // The ingress is still sending, so the time of the last delivery may yet measure an outage.
                it.kept_until = it.kept_until.max(now + KEPT_FOR);
                &mut it.blocks
            });
            // The ingress asks for the oldest first, so it has the reports of the class's earlier blocks. Two blocks that
            // begin at nearly the same time may have their numbers in either order.
            if queries[..index].iter().all(|it| it.id.class != query.id.class) {
                let behind =
                    |it: &Block| query.id.number.wrapping_sub(it.report.id.number) % BlockId::NUMBERS;
                let is_done =
                    |it: &mut Block| it.is_reported && (2..BlockId::NUMBERS / 2).contains(&behind(it));
                self.table.release(blocks.extract_if(.., is_done).count());
            }
            let block = blocks.iter_mut().find(|it| it.report.id == query.id);
            block.unwrap_or(&mut Block::new(now, query.id)).answer(query)
        };
        let blocks = queries.iter().enumerate().filter_map(answer).collect();
        let uncounted = self.uncounted.lock();
        let latest =
            [None, Some(ingress)].into_iter().filter_map(|it| uncounted.get(&it)).max_by_key(|it| it.0);
        BlockReports { blocks, uncounted: latest.map(|&(at, cause)| (now - at, cause)) }
    }

    /// Whether a block that began since then has yet to be reported.
    pub fn has_unreported(&self, since: Time) -> bool {
        let is_unreported = |it: &Block| !it.is_reported && it.began >= since;
        self.table.shards().any(|shard| shard.values().flat_map(|it| &it.blocks).any(is_unreported))
    }

    pub fn sweep(&self, now: Time) {
        self.uncounted.lock().retain(|_, (at, _)| now - *at < KEPT_FOR);
        for mut shard in self.table.shards() {
            let mut freed = 0;
            shard.retain(|_, Inbound { blocks, kept_until, .. }| {
                for block in blocks.extract_if(.., |it| now - it.began >= KEPT_FOR) {
                    *kept_until =
                        if block.is_reported { (*kept_until).min(now + KEPT_FOR) } else { now + LONGEST_CUT };
                    freed += 1;
                }
                let is_kept = !blocks.is_empty() || now < *kept_until;
                freed += usize::from(!is_kept);
                is_kept
            });
            self.table.release(freed);
        }
    }
}
