//! The polls to one destination, and the verdicts that follow from their receipts.
//!
//! While a path is suspected, polls are frequent and the path is traced beside each. It is found dark only if it has
//! stayed the same, and its tunnels do not explain the loss.

use std::collections::{BTreeMap, BTreeSet};

use super::chance::{FEW_PACKETS, is_beyond_chance};
use super::silences::{Missed, PolledFlow, Silence, Silences};
use super::stream::{Interval, Reading, Stream, StreamLoss};
use super::trace::Traces;
use crate::ingress::context::turn;
use crate::ingress::probes::Probes;
use crate::ingress::view::View;
use crate::map::{Step, length};
use crate::wire::{Body, PathSkew, Poll, Probe, Purpose, Receipt};
use crate::{
    BlockQuery, Flow, FlowId, FlowKind, InStep, NodeId, PathId, PathLabel, PathTest, Priority, Record, Span,
    StreamCount, StreamId, StreamMeter, Time,
};

/// The least time between routine polls. With a poll's journey and the time that a verdict takes, Repair has 2 s to spare.
const POLL_EVERY: Span = Span::millis(2800);
/// Thin traffic is polled as seldom as it sends enough packets for a verdict, but at least this often.
const POLL_AT_LAST: Span = Span::secs(8);
/// The time between polls in the first [`URGENT_FOR`] of a suspicion, and after a verdict.
const URGENT_EVERY: Span = Span::millis(700);
const URGENT_FOR: Span = Span::secs(8);
/// How long a receipt is waited for. That doubles twice if none comes, as when a crowded stream drops polls.
const ANSWERED_WITHIN: Span = Span::millis(3500);
/// A poll follows the vector, and may overtake what was sent on a detour this long before it, or longer if the detour is.
/// A receipt may understate a flow's silence by as much.
const TIMING_ERROR: Span = Span::millis(550);
/// Traces must have shown the same path for this long.
const SAME_PATH_FOR: Span = Span::millis(1200);

/// A path on which packets do not arrive.
pub(in crate::ingress) struct DarkPath {
    pub id: PathId,
    pub steps: Vec<Step>,
    /// The flows that it fails.
    pub kinds: BTreeSet<FlowKind>,
    /// The least share that arrives of any dark stream.
    pub passing: f64,
    /// The priorities that have been seen to arrive on the vector's path meanwhile.
    pub sound_on_vector: Vec<FlowKind>,
}

/// A poll that awaits its receipt.
#[derive(Clone)]
struct Polled {
    at: Time,
    streams: Vec<StreamCount>,
    flows: Vec<PolledFlow>,
    /// So many of them, from the first, are [missed](Watch::missed) ones that have ended.
    ended: usize,
}

#[derive(Clone)]
pub(in crate::ingress) struct Watch {
    dest: NodeId,
    pub(super) due: Time,
    number: u8,
    polled: Option<Polled>,
    unanswered: u8,
    /// When the poll left that was answered last.
    answered: Time,
    /// Packets that went missing before this time may have met a restart, a late node or another path.
    steady_since: Time,
    /// When whole streams were found dark, and their priorities, until those arrive again.
    dark_streams: Option<(Time, BTreeSet<FlowKind>)>,
    streams: BTreeMap<StreamId, Stream>,
    silences: Silences,
    /// The flows that the last receipt missed. The next poll names them even if they have ended, as they may only have been late.
    missed: Vec<PolledFlow>,
    traces: BTreeMap<PathId, Traces>,
    /// Flows take turns if one poll cannot name them all. This one is next.
    next_flow: FlowId,
    /// The last receipt was full, so more blocks may await their reports.
    pub(super) has_backlog: bool,
}

fn poll_of_blocks(number: u8, blocks: Vec<BlockQuery>) -> Poll {
    let (streams, flows, skew) = (Vec::new(), Vec::new(), Some(PathSkew::default()));
    Poll { number, urgent: true, streams, flows, blocks, skew }
}

impl Watch {
    /// The first polls are spread out, since many routes may start at once.
    pub(super) fn new(me: NodeId, dest: NodeId, now: Time) -> Self {
        Self {
            dest,
            due: now + turn(me, dest, Span::secs(2)),
            number: 0,
            polled: None,
            unanswered: 0,
            answered: Time(0),
            steady_since: now,
            dark_streams: None,
            streams: BTreeMap::new(),
            silences: Silences::default(),
            missed: Vec::new(),
            traces: BTreeMap::new(),
            next_flow: FlowId(0),
            has_backlog: false,
        }
    }

    fn streams_on(&self, path: PathId) -> impl Iterator<Item = (Priority, &Stream)> + Clone {
        let streams = self.streams.iter().filter(move |(id, _)| id.path == path.label());
        streams.map(|(id, stream)| (id.priority, stream))
    }

    fn streams_of_flows(&self) -> impl Iterator<Item = (&StreamId, &Stream)> + Clone {
        self.streams.iter().filter(|(id, _)| id.path != PathLabel::TEST)
    }

    /// The label of each path on which something has lately been lost, and when that was first seen.
    fn suspicions(&self, now: Time) -> impl Iterator<Item = (PathLabel, Time)> {
        let streaks = self.streams_of_flows().filter_map(|(id, stream)| Some((id.path, stream.streak()?)));
        let streaks = streaks.map(|(label, streak)| (label, streak.from, streak.until));
        let silences =
            self.silences.suspects().map(|(path, silence)| (path.label(), silence.seen, silence.last));
        streaks
            .chain(silences)
            .filter(move |&(.., last)| now - last < URGENT_FOR)
            .map(|(label, seen, _)| (label, seen))
    }

    /// Loss that a tunnel has owned up to is no reason to hurry, and nor is an overflow that lets something through.
    fn is_urgent(&self, now: Time) -> bool {
        let explains = |id: PathId, traces: &Traces| {
            let mut streaks = self.streams_on(id).filter_map(|(_, stream)| stream.streak());
            !traces.steps.is_empty() && traces.sound.is_none()
                || traces.overflow().is_some() && !streaks.any(|streak| streak.loses_all())
        };
        let is_explained =
            |label| self.traces.iter().any(|(&id, traces)| id.label() == label && explains(id, traces));
        self.dark_streams.as_ref().is_some_and(|(since, _)| now - *since < URGENT_FOR)
            || self.suspicions(now).any(|(label, since)| now - since < URGENT_FOR && !is_explained(label))
    }

    /// Polls the destination if enough has been sent to it since the last receipt, or anything is suspected.
    pub(super) fn poll(&mut self, node: &mut View<'_>, probes: &mut Probes) {
        let (now, dest) = (node.now, self.dest);
        self.due = now + URGENT_EVERY;
        let Some(meter) = node.meter.streams() else { return };
        let mut streams = meter.sent_to(dest);
        self.streams.retain(|id, _| streams.iter().any(|count| count.id == *id));
        let last = |count: &StreamCount| self.streams.get(&count.id)?.last;
        let unpolled =
            |count: &StreamCount| count.intact.wrapping_sub(last(count).map_or(0, |last| last.sent));
        streams.retain(|count| unpolled(count) > 0);
        let mut blocks = meter.block_queries(dest);
        blocks.truncate(Poll::MOST_BLOCKS);
        let rates = self.streams.values().filter_map(Stream::latest).map(Interval::packet_rate);
        let expected = rates.sum::<f64>() * (now - self.answered).as_secs();
        let has_enough =
            f64::from(streams.iter().map(unpolled).fold(0, u32::saturating_add)).max(expected) >= FEW_PACKETS;
        let is_urgent = self.is_urgent(now);
        // A pool's member that leaves waits until its blocks have been reported.
        let is_leaving = node.vector.record(dest).and_then(Record::seat).is_some_and(|it| it.1);
        let is_due = has_enough
            || is_leaving
            || is_urgent
            || now - self.answered >= POLL_AT_LAST
            || self.suspicions(now).count() > 0;
        let is_needed =
            is_due && !(streams.is_empty() && blocks.is_empty()) || is_urgent && !self.missed.is_empty();
        if !is_needed || node.vector.table.next_hop(dest).is_none() {
            return;
        }
        streams.sort_by_key(|count| last(count).map(|last| last.at));
        streams.truncate(Poll::MOST_STREAMS);
        let running = node.living_flows(dest);
        // A poll that waits for hellos is passed by more packets than a burst loses.
        let urgent = is_urgent || running.iter().any(|flow| flow.recurring_peak() > 0.0);
        let (flows, ended) = self.flows_to_poll(running, meter);

        self.number = (self.number + 1) % Poll::NUMBERS;
        let poll = Poll {
            urgent,
            streams: streams.iter().map(|count| count.id).collect(),
            flows: flows.iter().map(|flow| flow.id.digest()).collect(),
            ..poll_of_blocks(self.number, blocks)
        };
        node.allowances.troubled.spend(now, 2 * flows.len());
        node.notify(dest, Body::Poll(poll));
        self.trace_suspects(node, probes);
        self.polled = Some(Polled { at: now, streams, flows, ended });
        self.due = now + ANSWERED_WITHIN * (1 << self.unanswered.saturating_sub(2).min(2));
        self.unanswered = self.unanswered.saturating_add(1);
    }

    /// Asks about the blocks that the last poll or its receipt had no room for. The poll has a number that is not
    /// awaited, so its receipt has no bearing on a verdict.
    pub(super) fn poll_backlog(&mut self, node: &mut View<'_>) {
        self.has_backlog = false;
        let mut blocks = node.meter.streams().map_or(Vec::new(), |meter| meter.block_queries(self.dest));
        blocks.truncate(Poll::MOST_BLOCKS_ALONE);
        if !blocks.is_empty() {
            node.allowances.troubled.spend(node.now, 8 * blocks.len());
            node.notify(self.dest, Body::Poll(poll_of_blocks(self.number ^ (Poll::NUMBERS / 2), blocks)));
        }
    }

    fn hear_block_reports(&mut self, node: &View<'_>, receipt: &Receipt) {
        let clocks = receipt.clock.zip(node.clock).filter(|(far, (era, _))| far.era == *era);
        let clocks = clocks.map(|(far, (_, steady_for))| InStep {
            since: node.now - steady_for.min(far.steady_for),
            skew: Span(far.skew.asymmetry.unsigned_abs().into()),
            slip: far.skew.slip,
        });
        if let Some(meter) = node.meter.streams() {
            meter.hear_block_reports(self.dest, &receipt.reports, clocks);
            meter.hear_hops(self.dest, receipt.hops);
        }
        self.has_backlog |= receipt.is_truncated || receipt.reports.blocks.len() >= Poll::MOST_BLOCKS / 2;
    }

    /// The missed flows that have ended, then the silent ones, and then the others in turn, paused or not. Also gives the number of the first.
    fn flows_to_poll(&mut self, mut running: Vec<Flow>, meter: &dyn StreamMeter) -> (Vec<PolledFlow>, usize) {
        let mut flows = std::mem::take(&mut self.missed);
        flows.retain(|missed| running.iter().all(|flow| flow.id != missed.id));
        let (ended, room) = (flows.len(), Poll::MOST_FLOWS - flows.len());
        let is_silent = |flow: &Flow| self.silences.0.contains_key(&(flow.path, FlowKind::Single(flow.id)));
        running.sort_by_cached_key(|flow| (!is_silent(flow), flow.id.0.wrapping_sub(self.next_flow.0)));
        self.next_flow = running.get(room).map_or(self.next_flow, |flow| flow.id);
        flows.extend(running.into_iter().take(room).filter_map(|Flow { id, path, services, .. }| {
            Some(PolledFlow { id, path, sent: meter.flow_sent(self.dest, id)?, services })
        }));
        (flows, ended)
    }

    fn trace_suspects(&mut self, node: &mut View<'_>, probes: &mut Probes) {
        let suspects: BTreeSet<_> = self.suspicions(node.now).map(|(label, _)| label).collect();
        let detours =
            node.vector.table.detours(self.dest).into_iter().flat_map(|detours| detours.paths.clone());
        let mut paths: BTreeMap<_, _> = detours.chain([(PathId::VECTOR, Vec::new())]).collect();
        paths.retain(|id, _| suspects.contains(&id.label()));
        self.traces.retain(|id, _| paths.contains_key(id));
        for (id, links) in paths {
            node.allowances.troubled.spend(node.now, 0);
            self.traces.entry(id).or_default();
            probes.send(node, (self.dest, Some(id)), links, Purpose::Trace);
        }
    }

    /// Takes a trace of the path that was `sent` at that time.
    pub fn hear_trace(&mut self, path: PathId, sent: Time, probe: &Probe) {
        self.traces.entry(path).and_modify(|traces| traces.hear(sent, probe));
    }

    /// Takes a receipt. Returns how many packets of a [`PathTest`] were sent and lost since the last one.
    pub fn hear_receipt(&mut self, node: &mut View<'_>, receipt: &Receipt) -> Option<(f64, f64)> {
        self.hear_block_reports(node, receipt);
        let polled = self.polled.take_if(|_| receipt.number == self.number)?;
        let is_unsure = receipt.unsure || node.runs_late;
        // An egress that has missed a poll may have restarted, and its counts may have passed the old ones since.
        if self.unanswered > 1 || is_unsure {
            self.steady_since = node.now;
        }
        (self.unanswered, self.answered, self.due) = (0, polled.at, polled.at + POLL_EVERY);
        if is_unsure {
            (self.streams, self.silences) = Default::default();
            return None;
        }
        let arrivals =
            |id| receipt.streams.iter().find(|count| count.id == id).map_or(0, |count| count.intact);
        let unlabelled = receipt.streams.iter().find(|count| count.id.path == PathLabel::UNKNOWN);
        let mut tested = (0.0, 0.0);
        for &StreamCount { id, intact: sent } in &polled.streams {
            let (stream, is_test) = (self.streams.entry(id).or_default(), id.path == PathLabel::TEST);
            let arrived =
                arrivals(id).wrapping_add(unlabelled.filter(|_| !is_test).map_or(0, |count| count.intact));
            match (stream.last, stream.observe(Reading { at: polled.at, sent, arrived })) {
                (_, Some(new)) if is_test => tested = (tested.0 + new.sent, tested.1 + new.lost),
                (Some(_), None) if !is_test => self.steady_since = node.now,
                _ => {}
            }
        }
        if tested.0 > 0.0 {
            node.allowances
                .troubled
                .spend(node.now, (tested.0 as usize).saturating_mul(PathTest::COUNTED_BYTES));
        }
        self.hear_of_flows(node.now, &polled, receipt);
        if self.is_urgent(node.now) {
            self.due = polled.at + URGENT_EVERY;
        }
        Some(tested)
    }

    fn hear_of_flows(&mut self, now: Time, polled: &Polled, receipt: &Receipt) {
        if self.steady_since > polled.at {
            self.silences = Silences::default();
        }
        let silent: BTreeMap<_, _> =
            receipt.silent.iter().map(|&(at, span)| (usize::from(at), now - span)).collect();
        // A full receipt says nothing of the flows after its last.
        let told =
            receipt.silent.get(Receipt::MOST_SILENT - 1).map_or(usize::MAX, |&(at, _)| usize::from(at) + 1);
        let (mut missed, mut arrived) = (Vec::new(), Vec::new());
        for (index, &flow) in polled.flows.iter().enumerate().take(told) {
            let Some(&heard) = silent.get(&index).filter(|&&heard| heard < flow.sent.last_packet) else {
                arrived.push(flow);
                continue;
            };
            if index >= polled.ended && self.missed.len() < Receipt::MOST_SILENT / 2 {
                self.missed.push(flow);
            }
            let delay = self.traces.get(&flow.path).map_or(0, |traces| length(&traces.steps).plain().0);
            let lead =
                if flow.path == PathId::VECTOR { Span::ZERO } else { TIMING_ERROR + Span(delay.into()) };
            let losses =
                self.streams_on(flow.path).map(|(_, stream)| stream.loss_before(heard - TIMING_ERROR));
            let (after, until) = (heard.max(self.steady_since), polled.at - lead);
            missed.push(Missed { flow, after, until, usual_loss: losses.fold(0.0, f64::max) });
        }
        self.silences.observe(polled.at, &mut missed, &arrived);
    }

    /// The paths that the last receipt, and the traces that were sent with its poll, show to be dark.
    pub fn dark_paths(&self) -> Vec<DarkPath> {
        self.traces.iter().filter_map(|(&id, traces)| self.verdict(id, traces)).collect()
    }

    fn verdict(&self, id: PathId, traces: &Traces) -> Option<DarkPath> {
        // Loss from before the traces may have had a cause that has since passed. The last one must be as new as the
        // receipt, but for the time that it takes to come back.
        let round_trip = Span(length(&traces.steps).plain().0.into()) * 2;
        let is_current = |last| (self.answered - round_trip..=self.answered).contains(&last);
        let (since, _) =
            traces.sound.filter(|&(first, last)| last - first >= SAME_PATH_FOR && is_current(last))?;
        let silences =
            self.silences.0.iter().filter(|((path, _), silence)| *path == id && silence.last > since);
        let by_load =
            self.streams_on(id).map(|(priority, _)| traces.loss_by_load(priority)).fold(0.0, f64::max);
        // A service's silent flows are a few of many, so the loss that the others have just begun to meet counts too.
        let latest = self
            .streams_on(id)
            .filter_map(|(_, stream)| stream.latest().filter(|latest| latest.until > since));
        let present = latest.map(|latest| latest.lost / latest.sent.max(1.0)).fold(by_load, f64::max);
        let beside = |silence: &Silence| {
            self.streams_on(id).map(|(_, stream)| stream.loss_since(silence.first)).fold(present, f64::max)
        };
        let has_dark_flows = silences.clone().any(|((_, kind), silence)| {
            silence.is_dark(if kind.is_service() { beside(silence) } else { by_load })
        });
        // Dark flows show that the fault has lasted, and their leaving would wipe the evidence against their stream.
        let is_dark = |(priority, streak): &(Priority, Interval)| {
            let is_unexplained = match traces.loss_by_load(*priority) {
                0.0 => true,
                _ if traces.overflow().is_none() => streak.loses_all(),
                loss => streak.lost == streak.sent && is_beyond_chance(loss, streak.lost),
            };
            let is_sure = streak.loses_most() && (streak.has_lasted() || has_dark_flows)
                || streak.loses_all() && has_dark_flows;
            is_unexplained && is_sure && streak.until >= since + SAME_PATH_FOR
        };
        let streaks = self.streams_on(id).filter_map(|(priority, stream)| Some((priority, stream.streak()?)));
        let (mut priorities, dark): (Vec<_>, Vec<_>) = streaks.filter(is_dark).unzip();
        if dark.is_empty() && !has_dark_flows {
            return None;
        }
        let sound_on = |path| {
            let sound = self.streams_on(path).filter(|(_, stream)| stream.has_delivered_since(since));
            Vec::from_iter(sound.map(|(priority, _)| FlowKind::Priority(priority)))
        };
        // While another priority arrives, a dark stream condemns only its own.
        if !dark.is_empty() && sound_on(id).is_empty() {
            priorities = Priority::ALL.into();
        }
        let silent = silences.filter(|(_, silence)| silence.goes_along()).map(|((_, kind), _)| *kind);
        Some(DarkPath {
            id,
            steps: traces.steps.clone(),
            kinds: silent.chain(priorities.into_iter().map(FlowKind::Priority)).collect(),
            passing: dark.iter().map(|streak| 1.0 - streak.lost / streak.sent).fold(1.0, f64::min),
            sound_on_vector: sound_on(PathId::VECTOR),
        })
    }

    /// Takes note of a verdict on these `kinds`. If they have `left` their path, the evidence against it is forgotten.
    pub fn follow(&mut self, kinds: &BTreeSet<FlowKind>, left: Option<PathId>) {
        if kinds.iter().any(FlowKind::is_priority) {
            let before = self.dark_streams.take().filter(|_| left.is_none());
            self.dark_streams = Some((before.map_or(self.answered, |(since, _)| since), kinds.clone()));
        }
        if let Some(path) = left {
            self.streams.retain(|id, _| id.path != path.label());
            self.silences.0.retain(|key, _| key.0 != path);
            self.missed.retain(|flow| flow.path != path);
            self.traces.remove(&path);
            (self.steady_since, self.due) = (self.answered, self.answered + URGENT_EVERY);
        }
    }

    /// Says once that the priorities which were dark arrive again.
    pub fn has_recovered(&mut self) -> bool {
        let Some((since, kinds)) = &self.dark_streams else { return false };
        let streams =
            self.streams_of_flows().filter(|(id, _)| kinds.contains(&FlowKind::Priority(id.priority)));
        let has_recovered =
            streams.clone().any(|(_, stream)| stream.has_delivered_since(*since + URGENT_EVERY))
                && streams.clone().all(|(_, stream)| {
                    stream.streak().is_none_or(|streak| self.answered - streak.until >= URGENT_FOR)
                });
        drop(streams);
        self.dark_streams.take_if(|_| has_recovered).is_some()
    }

    pub fn loss_beside(&self, flow: &Flow) -> Option<StreamLoss> {
        self.streams.get(&StreamId { path: flow.path.label(), priority: flow.priority }).map(Stream::loss)
    }

    /// Whether over half of all that is sent to the destination is being lost, as the last receipt shows it.
    pub fn loses_most(&self) -> bool {
        let excess = |(_, stream): (_, &Stream)| {
            let latest = stream.latest().filter(|latest| latest.until == self.answered)?;
            let lost = stream.streak().map_or(0.0, |streak| streak.lost / streak.sent.max(1.0));
            Some((2.0 * lost - 1.0) * latest.packet_rate())
        };
        self.streams_of_flows().filter_map(excess).sum::<f64>() > 0.0
    }
}
