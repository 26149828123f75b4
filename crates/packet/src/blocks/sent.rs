//! The ingress's blocks, from their first packet until they are settled.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use neap_core::{
    BlockId, BlockQuery, BlockReports, FlowId, InStep, NodeId, PathLabel, Span, StreamId, Time, Uncounted,
};
use parking_lot::Mutex;

use super::clock::{DATED_WITHIN, Period};
use super::gaps::{SLOWEST, STEADY};
use super::outcome::{Block, FarEnd, LOST_AFTER, Outages, Outcome, Reported, Unknown};
use super::probes::{Expiries, Probe};
use super::table::{Key, MAY_EXPIRE, Table};

/// By this long after its end, every forwarding thread has counted its part of a block.
const COUNTED_WITHIN: Span = Span::millis(50);
/// A block without a report is given up after this long.
pub(super) const AWAITED_FOR: Span = Span::secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Departure {
    Stamped(StreamId),
    /// It had no route, or this node refused it.
    Dropped,
}

/// What the packets of one run have in common.
#[derive(Clone, Copy)]
pub(super) struct Departures {
    pub key: Key,
    pub period: Period,
    pub tick: u8,
    /// How long they had been in this host.
    pub waited: Span,
    /// How long that may have been.
    pub longest_wait: Span,
    pub departure: Departure,
}

/// One class to one destination.
#[derive(Default)]
struct Outbound {
    /// The oldest first.
    blocks: VecDeque<Block>,
    /// When the last block to be settled began.
    settled: Option<Time>,
    outages: Outages,
    /// The low TTLs in that block.
    ttls: u32,
}

#[derive(Default)]
pub struct SentBlocks {
    table: Table<Outbound>,
    /// By destination, the packets that found no room in the table or came after their block was settled.
    uncounted: Mutex<BTreeMap<NodeId, (Period, u32)>>,
    pub(crate) expiries: Expiries,
}

impl SentBlocks {
    #[cold]
    fn note_uncounted(&self, run: Departures, packets: u32) {
        let mut uncounted = self.uncounted.lock();
        let (_, sum) = uncounted.entry(run.key.0).or_insert((run.period, 0));
        *sum = sum.saturating_add(packets);
    }

    /// Takes a run, with the flow of each of its packets. If they have a low TTL, each is among the `probes` too.
    pub(super) fn add(&self, run: Departures, flows: &[FlowId], probes: &[Probe]) {
        let packets = flows.len() as u32;
        let Departures { key, period, tick, waited, longest_wait, departure } = run;
        let mut shard = self.table.lock(key.0);
        let Outbound { blocks, settled, .. } = match shard.entry(key) {
            Entry::Vacant(_) if !self.table.reserve() => return self.note_uncounted(run, packets),
            entry => entry.or_default(),
        };
        let index = match blocks.iter().rposition(|it| it.period.number == period.number) {
            Some(index) => index,
            None if Some(period.from) > *settled && self.table.reserve() => {
                let index = blocks.partition_point(|it| it.period.from < period.from);
                blocks.insert(index, Block { period, ..Block::default() });
                index
            }
            None => return self.note_uncounted(run, packets),
        };
        let block = &mut blocks[index];
        block.longest_wait = block.longest_wait.max(longest_wait);
        match departure {
            Departure::Stamped(stream) => {
                block.stamped.add(stream, packets);
                block.stamped_ticks.insert(tick);
                block.is_misdated |= waited > DATED_WITHIN;
                block.lanes.add(flows, tick);
                block.probes.add(probes);
            }
            Departure::Dropped => {
                block.dropped += packets;
                block.dropped_ticks.insert(tick);
            }
        }
    }

    /// Those that get packets which are in no stream.
    pub(crate) fn streamless_destinations(&self) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for shard in self.table.shards() {
            let has_any = |it: &Block| it.stamped.0.iter().any(|it| it.id.path == PathLabel::UNKNOWN);
            let keys =
                shard.iter().filter(|(key, it)| key.1 & MAY_EXPIRE != 0 || it.blocks.iter().any(has_any));
            nodes.extend(keys.map(|(key, _)| key.0));
        }
        nodes
    }

    /// For [`StreamMeter::block_queries`](neap_core::StreamMeter::block_queries).
    pub fn queries(&self, now: Time, dest: NodeId) -> Vec<BlockQuery> {
        let mut queries = Vec::new();
        for (&(_, class), outbound) in self.table.lock(dest).range((dest, 0)..=(dest, u16::MAX)) {
            for block in outbound.blocks.iter().filter(|it| it.awaits_report()) {
                let (id, age) = (BlockId { class, number: block.period.number }, now - block.period.until);
                let query = BlockQuery { id, sent: block.stamped.total(), is_overdue: age >= LOST_AFTER };
                queries.extend(
                    (COUNTED_WITHIN..AWAITED_FOR).contains(&age).then_some((block.period.from, query)),
                );
            }
        }
        queries.sort_by_key(|it| it.0);
        queries.into_iter().map(|it| it.1).collect()
    }

    /// For [`StreamMeter::hear_block_reports`](neap_core::StreamMeter::hear_block_reports).
    pub fn hear(&self, now: Time, dest: NodeId, reports: &BlockReports, clocks: Option<InStep>) {
        for report in &reports.blocks {
            let mut shard = self.table.lock(dest);
            let mut blocks =
                shard.get_mut(&(dest, report.id.class)).into_iter().flat_map(|it| &mut it.blocks);
            if let Some(block) = blocks.find(|it| it.period.number == report.id.number && it.awaits_report())
            {
                let from = block.period.from;
                block.reported = Some(Box::new(Reported {
                    report: report.clone(),
                    uncounted: reports.uncounted.filter(|(ago, _)| *ago <= now - from).map(|it| it.1),
                    clocks: clocks.filter(|it| it.since <= from),
                }));
            }
        }
    }

    /// The longest that any class may have been out by `now`, as far as its settled blocks show.
    pub fn open_gap(&self, now: Time, far_end: impl Fn(NodeId) -> FarEnd) -> Span {
        let open = |(key, it): (&Key, &Outbound)| it.outages.possible.open(now, &far_end(key.0).refused);
        self.table.shards().filter_map(|shard| shard.iter().filter_map(open).max()).max().unwrap_or_default()
    }

    /// Takes out the blocks that have their reports, or have waited too long. It also gives the outcomes that the
    /// others will have if the daemon ends now.
    pub fn settle(&self, now: Time, far_end: impl Fn(NodeId) -> FarEnd) -> [Vec<(NodeId, Outcome)>; 2] {
        let (mut outcomes, mut awaited) = (Vec::new(), Vec::new());
        let mut dropped = Vec::new();
        for mut shard in self.table.shards() {
            let (entries, settled_before) = (shard.len(), outcomes.len());
            shard.retain(|&(dest, class), Outbound { blocks, settled, outages, ttls }| {
                let far = far_end(dest);
                let is_done = |it: &mut Block| {
                    now - it.period.until >= if it.awaits_report() { AWAITED_FOR } else { COUNTED_WITHIN }
                };
                while let Some(mut block) = blocks.pop_front_if(is_done) {
                    *settled = Some(block.period.from);
                    let (own, next) = (block.probes.ttls(), blocks.front().map_or(0, |it| it.probes.ttls()));
                    let nearby = std::mem::replace(ttls, own) | own | next;
                    block.leave_out(block.probes.expired(dest, nearby, &self.expiries));
                    let mut outcome = block.settle(class, outages, &far);
                    // An outage is measured best by the packet that ends it, but there may never be one.
                    let (least, most) = (outages.certain.unended(), outages.possible.unended());
                    let unended = least.filter(|&it| it > SLOWEST || blocks.is_empty());
                    outcome.longest_gap =
                        outcome.longest_gap.max(unended.unwrap_or_default() - outages.lateness);
                    // Packets that waited for the far end's restart were late, on top of that.
                    let is_restart =
                        matches!(outcome.unknown, Some((_, Unknown::Uncounted(Uncounted::Restart))));
                    let possible = most
                        .filter(|_| most != least)
                        .map(|it| if is_restart { it + LOST_AFTER } else { it });
                    outcome.possible_gap = outcome.possible_gap.max(possible.unwrap_or_default());
                    // A gap that lateness cannot explain may be one of packets that were meant to expire.
                    if class & MAY_EXPIRE != 0 && outcome.longest_gap > outcome.worst + STEADY {
                        outcome.possible_gap =
                            outcome.possible_gap.max(std::mem::take(&mut outcome.longest_gap));
                    }
                    outcomes.push((dest, outcome));
                }
                // A dead node's last report is awaited for a minute, which must not hide the loss that is certain.
                if far.unrouted.as_ref().is_some_and(|it| it.end == Time::NEVER) {
                    let mut so_far = Outages::default();
                    for block in blocks.iter_mut().filter(|it| now - it.period.until >= COUNTED_WITHIN) {
                        let (ended, _) = block.gaps(None, &mut so_far, &far);
                        let longest_gap = ended.max(so_far.certain.unended().unwrap_or_default());
                        if block.dropped > 0 {
                            dropped.push((dest, Outcome { longest_gap, ..block.take_dropped(class) }));
                        }
                    }
                }
                if let Some(oldest) = blocks.front() {
                    let open = outages.possible.open(now, &far.refused);
                    let gap = open.unwrap_or_default().max(now - oldest.period.from);
                    awaited.extend(blocks.iter().map(|it| (dest, it.if_given_up(class, gap))));
                }
                let refused = far.refused.last().map(|it| it.end);
                let resumable = far.unrouted.filter(|_| outages.certain.unended().is_some()).map(|it| it.end);
                !blocks.is_empty()
                    || resumable.max(refused).max(*settled).is_some_and(|last| now - last < AWAITED_FOR)
            });
            self.table.release(entries - shard.len() + outcomes.len() - settled_before);
        }
        outcomes.append(&mut dropped);
        self.expiries.sweep(now);
        for (dest, (period, packets)) in std::mem::take(&mut *self.uncounted.lock()) {
            let unknown = Some((packets, Unknown::Uncounted(Uncounted::NoRoom)));
            outcomes.push((
                dest,
                Outcome { class: u16::MAX, period: period.from..period.until, unknown, ..Outcome::default() },
            ));
        }
        [outcomes, awaited]
    }
}
