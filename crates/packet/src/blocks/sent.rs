//! The ingress's blocks, from their first packet until they are settled.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use neap_core::{
    BlockId, BlockQuery, BlockReport, BlockReports, Histogram, InStep, NodeId, Span, StreamCount, StreamId,
    Ticks, Time, Uncounted,
};
use parking_lot::Mutex;

use super::clock::{BLOCK, DATED_WITHIN, Period, TICK};
use super::gaps::{Gaps, SLOWEST, STEADY};
use super::table::{ByStream, Key, MAY_EXPIRE, Table, class_of};

/// By this long after its end, every forwarding thread has counted its part of a block.
const COUNTED_WITHIN: Span = Span::millis(50);
/// A packet that has not arrived this long after the end of its block is lost.
const LOST_AFTER: Span = Span::secs(4);
/// A block without a report is given up after this long.
const AWAITED_FOR: Span = Span::secs(60);
/// A smaller slip of the clocks is not corrected, since that rounds each delay a second time.
const LEAST_SLIP_US: u32 = 300;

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
    pub departure: Departure,
}

/// What the node knows of a destination.
#[derive(Clone, Default)]
pub struct FarEnd {
    /// The last time in which it had no route. That ends at [`Time::NEVER`] while it lasts.
    pub unrouted: Option<Range<Time>>,
}

/// Why it is not known what became of some packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unknown {
    NoReport,
    Uncounted(Uncounted),
    /// They did not arrive, but had so low a TTL that they may not have been meant to.
    Expired,
}

/// What became of a block.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The number of the class in a stamp.
    pub class: u16,
    pub period: Range<Time>,
    /// The packets whose fate is known, and those of them that were not delivered.
    pub packets: u32,
    pub lost: u32,
    pub lost_before_repair: u32,
    /// For each stream, the packets that were sent on it and those that it lost.
    pub streams: Vec<(StreamId, u32, u32)>,
    /// Further packets, whose fate is not.
    pub unknown: Option<(u32, Unknown)>,
    /// It lacks some delivered packets if the clocks were not in step.
    pub delays: Histogram,
    pub worst: Span,
    /// See [`InStep::skew`].
    pub skew: Span,
    pub longest_gap: Span,
    /// How long a gap may have been, if packets of unknown fate were lost.
    pub possible_gap: Span,
}

/// A class's outages, if all its packets of unknown fate were delivered, and if all were lost.
#[derive(Default)]
struct Outages {
    certain: Gaps,
    possible: Gaps,
}

struct Reported {
    report: BlockReport,
    /// Why the egress may have missed some of the packets.
    uncounted: Option<Uncounted>,
    /// `None` if the report's times are not to be trusted.
    clocks: Option<InStep>,
}

struct Block {
    period: Period,
    stamped: ByStream,
    stamped_ticks: Ticks,
    dropped: u32,
    dropped_ticks: Ticks,
    longest_wait: Span,
    reported: Option<Box<Reported>>,
}

/// One class to one destination.
#[derive(Default)]
struct Outbound {
    /// The oldest first.
    blocks: VecDeque<Block>,
    /// When the last block to be settled began.
    settled: Option<Time>,
    outages: Outages,
}

#[derive(Default)]
pub struct SentBlocks {
    table: Table<Outbound>,
    /// By destination, the packets that found no room in the table or came after their block was settled.
    uncounted: Mutex<BTreeMap<NodeId, (Period, u32)>>,
}

impl Reported {
    fn stall(&self) -> Span {
        self.clocks.map_or(Span::ZERO, |_| self.report.stall)
    }

    /// Adds to an outage how much slower the packet was that ended it in this tick.
    fn with_lateness(&self, tick: u8, outage: Span) -> Span {
        let (resumed, late_ms) = self.report.resumed;
        let late_ms = if resumed == tick && self.clocks.is_some() { late_ms } else { 0 };
        Span(outage.0.saturating_add_signed(i64::from(late_ms) * 1000))
    }

    /// The egress's own measure of an outage that ended in this tick, unless that includes a pause of the sender's.
    fn silence_within(&self, tick: u8, outage: Span) -> Option<Span> {
        // Without clocks, the lateness is not known.
        let margin = if self.clocks.is_some() { TICK * 2 } else { SLOWEST };
        let BlockReport { silence, resumed: (resumed, _), .. } = self.report;
        let longest = self.with_lateness(tick, outage) + margin;
        (resumed == tick && silence > Span::ZERO && silence <= longest).then_some(silence)
    }

    /// Estimates the gap that an outage made, from its length at the sender.
    fn gap_of(&self, tick: u8, outage: Span) -> Span {
        let gap = self.with_lateness(tick, outage);
        // A queue that drops its oldest packets goes on delivering, so its outages are shorter than they seem from here.
        if self.report.delivered > 0 { gap.min(self.report.silence) } else { gap }
    }
}

impl Block {
    fn awaits_report(&self) -> bool {
        self.reported.is_none() && !self.stamped.0.is_empty()
    }

    /// The longest certain gap that ends in this block, and the longest possible one. `reported` is `None` if the fate
    /// of the stamped packets is unknown.
    fn gaps(&self, reported: Option<&Reported>, outages: &mut Outages, far: &FarEnd) -> (Span, Span) {
        let survivors = reported.and_then(|it| it.report.survivors.as_ref());
        let delivered = survivors.map_or(&self.stamped_ticks, |it| &it.ticks);
        let sent =
            |&(tick, _): &(u8, Time)| self.stamped_ticks.contains(tick) || self.dropped_ticks.contains(tick);
        let (mut certain, mut possible) = (reported.map_or(Span::ZERO, Reported::stall), Span::ZERO);
        for (tick, time) in self.period.ticks().filter(sent) {
            let (is_lost, unrouted) = (!delivered.contains(tick), far.unrouted.as_ref());
            let least = outages.certain.take(time, is_lost, unrouted);
            let most = outages.possible.take(time, is_lost || reported.is_none(), unrouted);
            let mut unexplained = most.filter(|_| most != least).unwrap_or_default();
            if let Some(least) = least {
                let silence = reported.and_then(|it| it.silence_within(tick, least.max(unexplained)));
                let estimate = || reported.map_or(least, |it| it.gap_of(tick, least));
                certain = certain.max(silence.unwrap_or_else(estimate));
                unexplained = unexplained - silence.unwrap_or_default();
            }
            possible = possible.max(unexplained);
        }
        (certain, possible.max(self.unmeasured_gap(reported, certain, outages)))
    }

    /// The longest gap that the block's times could hide.
    fn unmeasured_gap(&self, reported: Option<&Reported>, measured: Span, outages: &mut Outages) -> Span {
        // Without clocks, a packet that seems late may be so, or its clock may have jumped.
        let stall = reported.map(|it| it.report.stall).filter(|&it| it > STEADY).unwrap_or_default();
        let is_whole = self.dropped == 0 && reported.is_some_and(|it| it.report.survivors.is_none());
        if is_whole || self.longest_wait <= DATED_WITHIN {
            return stall;
        }
        // The ticks do not reach back to when some of the packets were sent.
        outages.possible.lengthen(self.longest_wait);
        let longest = self.longest_wait + BLOCK + measured;
        stall.max(reported.map_or(longest, |it| it.report.silence.min(longest)))
    }

    /// What is left of the block if the daemon ends before it is settled.
    fn if_given_up(&self, class: u16, possible_gap: Span) -> Outcome {
        let unknown = Some((self.stamped.total() + self.dropped, Unknown::NoReport));
        let (class, period) = (class_of(class), self.period.from..self.period.until);
        Outcome { class, period, unknown, possible_gap, ..Outcome::default() }
    }

    /// The packets that were dropped here need no report.
    fn take_dropped(&mut self, class: u16) -> Outcome {
        let (lost, period) = (std::mem::take(&mut self.dropped), self.period.from..self.period.until);
        Outcome {
            class: class_of(class),
            period,
            packets: lost,
            lost,
            lost_before_repair: lost,
            ..Outcome::default()
        }
    }

    fn settle(mut self, class: u16, outages: &mut Outages, far: &FarEnd) -> Outcome {
        let stamped = self.stamped.total();
        let reported = match self.reported.take() {
            Some(it) => match it.uncounted.filter(|_| it.report.survivors.is_some()) {
                Some(cause) => Err(Unknown::Uncounted(cause)),
                None => Ok(it),
            },
            None => Err(Unknown::NoReport),
        };
        let (longest_gap, possible_gap) = self.gaps(reported.as_deref().ok(), outages, far);
        let mut outcome = Outcome { longest_gap, possible_gap, ..self.take_dropped(class) };
        let Reported { report, clocks, .. } = match reported {
            Ok(reported) => *reported,
            Err(why) => return Outcome { unknown: (stamped > 0).then_some((stamped, why)), ..outcome },
        };
        let (delivered, arrived) = match &report.survivors {
            Some(survivors) => (report.delivered, ByStream(survivors.streams[..].into())),
            None => (stamped, ByStream(self.stamped.0.clone())),
        };
        let (lost, unarrived) = (stamped.saturating_sub(delivered), stamped.saturating_sub(arrived.total()));
        if class & MAY_EXPIRE == 0 {
            // A packet that has only lost its label is missing from its stream, but not from the total.
            let missing = |it: &StreamCount| it.intact.saturating_sub(arrived.of(it.id)).min(unarrived);
            // The report does not say which streams had the packets that the egress refused, so they share them.
            let refused = |it: &StreamCount| {
                let all = u64::from(lost.saturating_sub(unarrived)) * u64::from(it.intact - missing(it));
                all.div_ceil((stamped - unarrived).max(1).into()) as u32
            };
            outcome.streams =
                self.stamped.0.iter().map(|it| (it.id, it.intact, missing(it) + refused(it))).collect();
            outcome.packets += stamped;
            outcome.lost += lost;
            outcome.lost_before_repair += lost.max(unarrived);
        } else {
            outcome.packets += stamped - lost;
            outcome.unknown = (lost > 0).then_some((lost, Unknown::Expired));
        }
        match clocks {
            Some(InStep { skew, slip, .. }) => {
                let slip = if slip.unsigned_abs() < LEAST_SLIP_US { 0 } else { i64::from(slip) };
                let corrected = |delay: Span| Span(delay.0.saturating_add_signed(-slip));
                report
                    .delays
                    .buckets()
                    .for_each(|(delay, packets)| outcome.delays.add(corrected(delay), packets));
                let worst = if outcome.delays.packets() > 0 { corrected(report.worst) } else { Span::ZERO };
                Outcome { worst, skew, ..outcome }
            }
            None => outcome,
        }
    }
}

impl SentBlocks {
    #[cold]
    fn note_uncounted(&self, run: Departures, packets: u32) {
        let mut uncounted = self.uncounted.lock();
        let (_, sum) = uncounted.entry(run.key.0).or_insert((run.period, 0));
        *sum = sum.saturating_add(packets);
    }

    pub(super) fn add(&self, run: Departures, packets: u32) {
        let Departures { key, period, tick, waited, departure } = run;
        let mut shard = self.table.lock(key.0);
        let Outbound { blocks, settled, .. } = match shard.entry(key) {
            Entry::Vacant(_) if !self.table.reserve() => return self.note_uncounted(run, packets),
            entry => entry.or_default(),
        };
        let index = match blocks.iter().rposition(|it| it.period.number == period.number) {
            Some(index) => index,
            None if Some(period.from) > *settled && self.table.reserve() => {
                let (stamped, stamped_ticks, dropped, dropped_ticks, longest_wait, reported) =
                    Default::default();
                let index = blocks.partition_point(|it| it.period.from < period.from);
                blocks.insert(
                    index,
                    Block { period, stamped, stamped_ticks, dropped, dropped_ticks, longest_wait, reported },
                );
                index
            }
            None => return self.note_uncounted(run, packets),
        };
        let block = &mut blocks[index];
        block.longest_wait = block.longest_wait.max(waited);
        match departure {
            Departure::Stamped(stream) => {
                block.stamped.add(stream, packets);
                block.stamped_ticks.insert(tick);
            }
            Departure::Dropped => {
                block.dropped += packets;
                block.dropped_ticks.insert(tick);
            }
        }
    }

    /// Those that get packets with a low TTL, which are in no stream.
    pub(crate) fn low_ttl_destinations(&self) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for shard in self.table.shards() {
            nodes.extend(shard.keys().filter(|key| key.1 & MAY_EXPIRE != 0).map(|key| key.0));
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

    /// Takes out the blocks that have their reports, or have waited too long. It also gives the outcomes that the
    /// others will have if the daemon ends now.
    pub fn settle(&self, now: Time, far_end: impl Fn(NodeId) -> FarEnd) -> [Vec<(NodeId, Outcome)>; 2] {
        let (mut outcomes, mut awaited) = (Vec::new(), Vec::new());
        let mut dropped = Vec::new();
        for mut shard in self.table.shards() {
            let (entries, settled_before) = (shard.len(), outcomes.len());
            shard.retain(|&(dest, class), Outbound { blocks, settled, outages }| {
                let far = far_end(dest);
                let is_done = |it: &mut Block| {
                    now - it.period.until >= if it.awaits_report() { AWAITED_FOR } else { COUNTED_WITHIN }
                };
                while let Some(block) = blocks.pop_front_if(is_done) {
                    *settled = Some(block.period.from);
                    let mut outcome = block.settle(class, outages, &far);
                    // An outage is measured best by the packet that ends it, but there may never be one.
                    let (least, most) = (outages.certain.unended(), outages.possible.unended());
                    let unended = least.filter(|&it| it > SLOWEST || blocks.is_empty());
                    outcome.longest_gap = outcome.longest_gap.max(unended.unwrap_or_default());
                    let possible = most.filter(|_| most != least);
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
                    let gap = outages.possible.unended().unwrap_or_default() + (now - oldest.period.from);
                    awaited.extend(blocks.iter().map(|it| (dest, it.if_given_up(class, gap))));
                }
                let resumable = far.unrouted.filter(|_| outages.certain.unended().is_some()).map(|it| it.end);
                !blocks.is_empty() || resumable.max(*settled).is_some_and(|last| now - last < AWAITED_FOR)
            });
            self.table.release(entries - shard.len() + outcomes.len() - settled_before);
        }
        outcomes.append(&mut dropped);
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
