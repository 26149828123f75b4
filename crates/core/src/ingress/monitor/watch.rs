//! The polls to one destination, and the verdicts that follow from their receipts.
//!
//! While a path is suspected, polls are frequent and the path is traced beside each. It is found dark only if it has
//! stayed the same, and none of its tunnels owns up to the loss. Such a tunnel is left to the vector or to admission.
//! One that overflows owns up only to what its excess load can have dropped.

use std::collections::{BTreeMap, BTreeSet};

use super::evidence::{Account, Silence, StreamLoss};
use super::services::{PolledFlow, SilentServices};
use crate::ingress::faults::Victims;
use crate::ingress::probes::{Probes, is_same, steps};
use crate::link::NEARLY_FAILED;
use crate::map::{Step, length};
use crate::node::Node;
use crate::wire::{Body, Hop, PathSkew, Poll, Probe, Purpose, Receipt};
use crate::{
    Flow, FlowId, InStep, Metric, NodeId, PathId, PathLabel, PathTest, Priority, Span, StreamCount, StreamId,
    StreamMeter, Time,
};

/// The time between routine polls. With a poll's journey and the time that a verdict takes, Repair has 2 s to spare.
const POLL_EVERY: Span = Span::millis(2800);
/// The time between polls in the first [`URGENT_FOR`] of a suspicion, and after a verdict.
const URGENT_EVERY: Span = Span::millis(700);
const URGENT_FOR: Span = Span::secs(8);
/// How long a receipt is waited for. That doubles twice if none comes, as when a crowded stream drops polls.
const ANSWERED_WITHIN: Span = Span::millis(3500);
/// A poll follows the vector, and may overtake what was sent on a detour this long before it, or longer if the detour is.
const OVERTAKES_BY: Span = Span::millis(550);
/// Traces must have shown the same path for this long.
const SAME_PATH_FOR: Span = Span::millis(1200);
/// A queue or a relay's delay of this length may come with loss that is the load's doing.
const STRAINED: Span = Span::millis(10);
/// Loss that goes on for so long after a strain has another cause.
const STRAIN_COUNTS_FOR: Span = Span::secs(4);
/// The loss that a strained path is taken to have by chance.
const STRAINED_LOSS: f64 = 0.5;
/// Loss that makes a tunnel a last resort also adds more than this to its cost.
const HEAVY_LOSS: Metric = Metric(800_000);
/// The share of a full tunnel that each priority is sure of, with a margin for a capacity that is overrated.
const LOW_KEEPS: f64 = 0.03;
const OTHERS_KEEP: f64 = 0.33;

/// A path on which packets do not arrive.
pub(in crate::ingress) struct DarkPath {
    pub id: PathId,
    pub steps: Vec<Step>,
    pub victims: Victims,
    /// The least share that arrives of any dark stream.
    pub passing: f64,
    /// The priorities that have been seen to arrive on the vector's path meanwhile.
    pub sound_on_vector: Vec<Priority>,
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

/// The traces of a suspected path.
#[derive(Clone, Default)]
struct Traced {
    /// The ticket of the latest.
    ticket: u16,
    steps: Vec<Step>,
    /// When the first and the last were sent that showed these steps, with no tunnel that explains the loss.
    unexplained: Option<(Time, Time)>,
    /// When a tunnel last showed a strain that may explain a part of it.
    strained: Option<Time>,
    /// The greatest fullness of a tunnel that has overflowed in that strain.
    overflow: Option<f64>,
}

/// The time from a verdict on whole streams until their packets arrive again.
#[derive(Clone)]
struct Aftermath {
    since: Time,
    priorities: BTreeSet<Priority>,
    /// Their flows have taken a way out that shares a suspect with the dark path, and nothing is known of it yet.
    is_untried: bool,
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
    aftermath: Option<Aftermath>,
    accounts: BTreeMap<StreamId, Account>,
    silences: BTreeMap<(PathId, FlowId), Silence>,
    services: SilentServices,
    /// The flows that the last receipt missed. The next poll names them even if they have ended, as they may only have been late.
    missed: Vec<PolledFlow>,
    traces: BTreeMap<PathId, Traced>,
    /// Flows take turns if one poll cannot name them all. This one is next.
    next_flow: FlowId,
    /// The last receipt was full, so more blocks may await their reports.
    pub(super) has_backlog: bool,
}

fn explains_loss(hop: &Hop) -> bool {
    hop.cost >= NEARLY_FAILED || hop.fits.is_some()
}

/// A tunnel that is a last resort only for a drain loses nothing.
fn is_strained(hop: &Hop) -> bool {
    hop.full
        || hop.is_overflowing()
        || hop.cost != hop.cost.without_shunning()
        || hop.cost.plain() >= HEAVY_LOSS
        || hop.detail.is_some_and(|it| it.queue.max(it.relay_delay) >= STRAINED)
}

impl Traced {
    /// The most that its overflow can drop of a priority, if it has one. That is when the other priorities fill the
    /// line, and all the excess is this one's.
    fn overflow_loss(&self, priority: Priority) -> Option<f64> {
        let kept = if priority == Priority::Low { LOW_KEEPS } else { OTHERS_KEEP };
        self.overflow.map(|fullness| (1.0 - kept / (kept + (fullness - 1.0).max(0.0))).max(STRAINED_LOSS))
    }
}

impl Watch {
    /// The first polls are spread over 2 s, since many routes may start at once.
    pub(super) fn new(node: &Node<'_>, dest: NodeId) -> Self {
        let turn = (node.me().0 ^ dest.0.rotate_left(5)).wrapping_mul(0x9e37);
        Self {
            dest,
            due: node.now + Span::secs(2) * turn.into() / (1 << 16),
            number: 0,
            polled: None,
            unanswered: 0,
            answered: node.now,
            steady_since: node.now,
            aftermath: None,
            accounts: BTreeMap::new(),
            silences: BTreeMap::new(),
            services: SilentServices::default(),
            missed: Vec::new(),
            traces: BTreeMap::new(),
            next_flow: FlowId(0),
            has_backlog: false,
        }
    }

    /// The label of each path that is under a suspicion, and when that began.
    fn suspicions(&self) -> impl Iterator<Item = (PathLabel, Time)> {
        let streams = self.accounts.iter().filter(|(id, _)| id.path != PathLabel::TEST);
        let flows = self.silences.iter().map(|((path, _), it)| (path.label(), it.first.0));
        let services = self.services.suspicions().map(|(path, since)| (path.label(), since));
        streams.filter_map(|(id, it)| Some((id.path, it.suspected_since()?))).chain(flows).chain(services)
    }

    /// Loss that a tunnel has owned up to is no reason to hurry.
    fn is_urgent(&self, now: Time) -> bool {
        let is_explained = |label| {
            let mut traces = self.traces.iter().filter(|(id, _)| id.label() == label);
            traces.any(|(_, it)| {
                let mut accounts = self.accounts.iter().filter(|(id, _)| id.path == label);
                let is_overflows = |(id, account): (&StreamId, &Account)| {
                    it.overflow_loss(id.priority).is_some_and(|loss| !account.seems_worse_than(loss))
                };
                !it.steps.is_empty() && it.unexplained.is_none()
                    || it.overflow.is_some() && accounts.all(is_overflows)
            })
        };
        self.aftermath.as_ref().is_some_and(|it| now - it.since < URGENT_FOR)
            || self.suspicions().any(|(label, since)| now - since < URGENT_FOR && !is_explained(label))
    }

    /// Polls the destination, if anything has been sent to it since the last receipt, a block awaits its report,
    /// or a flow has lately fallen silent there.
    pub(super) fn poll(&mut self, node: &mut Node<'_>, probes: &mut Probes) {
        let (now, dest) = (node.now, self.dest);
        self.due = now + URGENT_EVERY;
        let Some(meter) = node.meter.streams() else { return };
        let mut streams = meter.sent_to(dest);
        self.accounts.retain(|id, _| streams.iter().any(|it| it.id == *id));
        self.accounts.values_mut().for_each(|account| account.expire(now));
        streams.retain(|it| self.accounts.get(&it.id).and_then(Account::sent) != Some(it.intact));
        let mut blocks = meter.block_queries(dest);
        blocks.truncate(Poll::MOST_BLOCKS);
        let is_needed =
            !streams.is_empty() || !blocks.is_empty() || !self.silences.is_empty() && self.is_urgent(now);
        if !is_needed || node.vector.table.next_hop(dest).is_none() {
            return;
        }
        streams.sort_by_key(|it| self.accounts.get(&it.id).and_then(Account::polled));
        streams.truncate(Poll::MOST_STREAMS);
        let running = self.flows_to_poll(node, meter);
        let mut flows = std::mem::take(&mut self.missed);
        flows.retain(|missed| running.iter().all(|it| it.id != missed.id));
        let ended = flows.len();
        flows.extend(running);

        self.number = (self.number + 1) % 64;
        // A poll that waits for hellos is passed by more packets than a burst loses.
        let has_bursts = node.flows(dest).iter().any(|flow| flow.recurring_peak() > 0.0);
        let poll = Poll {
            number: self.number,
            urgent: self.is_urgent(now) || has_bursts,
            streams: streams.iter().map(|it| it.id).collect(),
            flows: flows.iter().map(|it| it.id.digest()).collect(),
            blocks,
            skew: Some(PathSkew::default()),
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
    pub(super) fn poll_backlog(&mut self, node: &mut Node<'_>) {
        self.has_backlog = false;
        let mut blocks = node.meter.streams().map_or(Vec::new(), |meter| meter.block_queries(self.dest));
        blocks.truncate(Poll::MOST_BLOCKS_ALONE);
        if !blocks.is_empty() {
            let (number, streams, flows) = (self.number ^ 32, Vec::new(), Vec::new());
            node.allowances.troubled.spend(node.now, 8 * blocks.len());
            node.notify(
                self.dest,
                Body::Poll(Poll {
                    number,
                    urgent: true,
                    streams,
                    flows,
                    blocks,
                    skew: Some(PathSkew::default()),
                }),
            );
        }
    }

    fn hear_block_reports(&mut self, node: &Node<'_>, receipt: &Receipt) {
        let clocks = receipt.clock.zip(node.clock).filter(|(far, (era, _))| far.era == *era);
        let clocks = clocks.map(|(far, (_, steady_for))| InStep {
            since: Time(node.now.0.saturating_sub(steady_for.min(far.steady_for).0)),
            skew: Span(far.skew.asymmetry.unsigned_abs().into()),
            slip: far.skew.slip,
        });
        if let Some(meter) = node.meter.streams() {
            meter.hear_block_reports(self.dest, &receipt.reports, clocks);
        }
        self.has_backlog |= receipt.is_truncated || receipt.reports.blocks.len() >= Poll::MOST_BLOCKS / 2;
    }

    /// The silent flows first, and then the others in turn.
    fn flows_to_poll(&mut self, node: &mut Node<'_>, meter: &dyn StreamMeter) -> Vec<PolledFlow> {
        let mut flows = node.flows(self.dest);
        let turn = |id: FlowId| id.0.wrapping_sub(self.next_flow.0);
        flows.sort_by_cached_key(|it| (!self.silences.contains_key(&(it.path, it.id)), turn(it.id)));
        let room = Poll::MOST_FLOWS - self.missed.len();
        self.next_flow = flows.get(room).map_or(self.next_flow, |it| it.id);
        let polled = flows.iter().take(room).filter_map(|it| {
            let sent = meter.flow_sent(self.dest, it.id)?;
            Some(PolledFlow { id: it.id, path: it.path, sent, services: it.services })
        });
        polled.collect()
    }

    fn trace_suspects(&mut self, node: &mut Node<'_>, probes: &mut Probes) {
        let suspects: BTreeSet<_> = self.suspicions().map(|it| it.0).collect();
        let detours = node.vector.table.detours(self.dest).into_iter().flat_map(|it| &it.paths);
        let vector = (PathId::VECTOR, Vec::new());
        let paths: Vec<_> =
            detours.chain([&vector]).filter(|it| suspects.contains(&it.0.label())).cloned().collect();
        self.traces.retain(|id, _| paths.iter().any(|it| it.0 == *id));
        for (id, links) in paths {
            node.allowances.troubled.spend(node.now, 0);
            self.traces.entry(id).or_default().ticket =
                probes.send(node, (self.dest, None), links, Purpose::Trace);
        }
    }

    /// Takes a trace that was `sent` at that time.
    pub fn hear_trace(&mut self, sent: Time, probe: &Probe) {
        let Some(traced) = self.traces.values_mut().find(|it| it.ticket == probe.ticket) else { return };
        let seen = steps(probe.ingress, &probe.hops);
        // Once a strain is over, only the loss from then on is unexplained.
        let has_eased = traced.strained.is_some_and(|last| sent - last >= STRAIN_COUNTS_FOR)
            && !probe.hops.iter().any(is_strained);
        let before = traced.unexplained.filter(|_| is_same(&traced.steps, &seen) && !has_eased);
        let is_unexplained = probe.is_whole() && !probe.hops.iter().any(explains_loss);
        traced.unexplained = is_unexplained.then_some((before.map_or(sent, |it| it.0), sent));
        traced.strained = probe.hops.iter().any(is_strained).then_some(sent).or(before.and(traced.strained));
        let overflows = probe.hops.iter().filter(|hop| hop.is_overflowing()).map(Hop::fullness);
        traced.overflow = overflows.chain(before.and(traced.overflow)).reduce(f64::max);
        traced.steps = seen;
    }

    /// Takes a receipt. Returns how many packets of a [`PathTest`] were sent and lost since the last one.
    pub fn hear_receipt(&mut self, node: &mut Node<'_>, receipt: &Receipt) -> Option<(u32, u32)> {
        self.hear_block_reports(node, receipt);
        node.meter.streams().inspect(|meter| meter.hear_hops(self.dest, receipt.hops));
        let polled = self.polled.take_if(|_| receipt.number == self.number)?;
        // An egress that has missed a poll may have restarted, and its counts may have passed the old ones since.
        if self.unanswered > 1 {
            self.steady_since = node.now;
        }
        (self.unanswered, self.answered, self.due) = (0, polled.at, polled.at + POLL_EVERY);
        let before = std::mem::take(&mut self.silences);
        if receipt.unsure || node.runs_late {
            self.accounts.values_mut().for_each(Account::start_over);
            self.steady_since = node.now;
            return None;
        }
        let unlabelled =
            receipt.streams.iter().find(|it| it.id.path == PathLabel::UNKNOWN).map_or(0, |it| it.intact);
        let mut tested = (0u32, 0u32);
        for &StreamCount { id, intact: sent, .. } in &polled.streams {
            let far = receipt.streams.iter().copied().find(|it| it.id == id);
            let far = far.unwrap_or(StreamCount { id, ..StreamCount::default() });
            let account = self.accounts.entry(id).or_default();
            if id.path != PathLabel::TEST {
                let was_known = account.sent().is_some();
                if account.observe(polled.at, sent, far, unlabelled).is_none() && was_known {
                    self.steady_since = node.now;
                }
            } else if let Some((sent, lost)) = account.observe(polled.at, sent, far, 0) {
                tested = (tested.0.saturating_add(sent), tested.1.saturating_add(lost));
            }
        }
        if tested.0 > 0 {
            node.allowances.troubled.spend(node.now, tested.0 as usize * PathTest::COUNTED_BYTES);
        }
        let mut missed = BTreeMap::new();
        for &(index, silence) in &receipt.silent {
            let is_missed = |it: &&PolledFlow| silence > node.now - it.sent.last_packet;
            let Some(flow) = polled.flows.get(usize::from(index)).filter(is_missed) else { continue };
            let arrived = Time(node.now.0.saturating_sub(silence.0));
            missed.insert(usize::from(index), self.may_be_under_way(flow, arrived, polled.at));
            if usize::from(index) < polled.ended {
                continue;
            }
            let (key, latest) = ((flow.path, flow.id), (polled.at, flow.sent.packets));
            let known = before.get(&key).filter(|it| silence > node.now - it.first.0);
            let (first, early_tries) = known
                .map_or((latest, flow.sent.bursts_after(arrived.max(self.steady_since))), |it| {
                    (it.first, it.early_tries)
                });
            self.silences.insert(
                key,
                Silence { first, latest, early_tries, arrived, last_packet: flow.sent.last_packet },
            );
        }
        self.hear_of_services(&polled, &missed, receipt);
        if self.is_urgent(node.now) {
            self.due = polled.at + URGENT_EVERY;
        }
        Some(tested)
    }

    /// Whether the poll that left `at` that time may have overtaken all that the flow has sent since a packet `arrived`.
    fn may_be_under_way(&self, flow: &PolledFlow, arrived: Time, at: Time) -> bool {
        let traced = self.traces.get(&flow.path).map_or(Metric::ZERO, |it| length(&it.steps).plain());
        let lead = OVERTAKES_BY.max(Span(traced.0.into()) * 3 / 2);
        flow.path != PathId::VECTOR && !flow.sent.has_sent_between(arrived, Time(at.0.saturating_sub(lead.0)))
    }

    /// `missed` has the indices of the flows whose last packets have not arrived, and whether those may be under way.
    fn hear_of_services(&mut self, polled: &Polled, missed: &BTreeMap<usize, bool>, receipt: &Receipt) {
        if self.steady_since > polled.at {
            self.services = SilentServices::default();
        }
        // A full receipt says nothing of the flows after its last.
        let told = receipt.silent.get(Receipt::MOST_SILENT - 1).map_or(usize::MAX, |it| it.0.into());
        let arrived = polled.flows.iter().enumerate().take(told).filter(|it| !missed.contains_key(&it.0));
        let silent: Vec<_> = missed.iter().filter(|it| !it.1).map(|it| polled.flows[*it.0]).collect();
        self.services.observe(polled.at, &silent, arrived.map(|it| *it.1));
        let running = missed.range(polled.ended..).map(|it| polled.flows[*it.0]);
        self.missed = running.filter(|it| it.services.is_some()).take(Receipt::MOST_SILENT / 2).collect();
    }

    /// The paths that the last receipt, and the traces that were sent with its poll, show to be dark.
    pub fn dark_paths(&self) -> Vec<DarkPath> {
        let verdict = |(&id, traced): (&PathId, &Traced)| {
            let (first, _) = traced
                .unexplained
                .filter(|&(first, last)| last - first >= SAME_PATH_FOR && last == self.answered)?;
            let accounts = || self.accounts.iter().filter(move |it| it.0.path == id.label()).map(|it| it.1);
            let is_strained = traced.strained.is_some();
            let least = if is_strained { STRAINED_LOSS } else { 0.0 };
            let priorities = self.accounts.keys().filter(|it| it.path == id.label()).map(|it| it.priority);
            let least = priorities.filter_map(|it| traced.overflow_loss(it)).fold(least, f64::max);
            let loss = |silence| accounts().map(|it| it.usual_loss_beside(silence)).fold(least, f64::max);
            let silent = || self.silences.iter().filter(move |(key, _)| key.0 == id);
            let flows: BTreeSet<_> =
                silent().filter(|(_, it)| it.is_dark(loss(it))).map(|(key, _)| key.1).collect();
            // A dark flow shows that the fault has lasted, and its leaving wipes the evidence against its stream.
            let goes_along = |it: &Account| it.is_losing_all() || !is_strained && it.is_losing_most();
            // Loss from before the traces may have had a cause that has since passed.
            let is_dark = |priority, it: &Account| {
                it.has_sent_since(first + SAME_PATH_FOR)
                    && traced.overflow_loss(priority).is_none_or(|loss| it.is_surely_worse_than(loss))
                    && (it.is_dark(is_strained) || !flows.is_empty() && goes_along(it))
            };
            let dark =
                self.accounts.iter().filter(|it| it.0.path == id.label() && is_dark(it.0.priority, it.1));
            let mut victims = Victims {
                priorities: dark.clone().map(|it| it.0.priority).collect(),
                flows: flows.clone(),
                ..Victims::default()
            };
            let sending = accounts().filter(|it| it.has_sent_since(first));
            let loss = sending.map(Account::present_loss).fold(least, f64::max);
            let lately = Time(self.answered.0.saturating_sub(POLL_EVERY.0)).max(first + SAME_PATH_FOR);
            if !victims.is_empty() || self.services.has_dark(id, lately, loss) {
                victims.services = self.services.victims(id, first, Victims::MOST_SERVICES);
            }
            if !victims.priorities.is_empty() {
                victims.flows.extend(silent().map(|(key, _)| key.1));
                // While another priority arrives, a dark stream condemns only its own.
                if !accounts().any(|it| it.has_sent_since(first) && it.suspected_since().is_none()) {
                    victims.priorities = Priority::ALL.into();
                }
            }
            let passing = dark.map(|it| it.1.passing()).fold(1.0, f64::min);
            let sound = self.accounts.iter().filter(|(id, it)| {
                id.path == PathId::VECTOR.label()
                    && it.has_delivered_since(first)
                    && it.suspected_since().is_none()
            });
            let (steps, sound_on_vector) = (traced.steps.clone(), sound.map(|it| it.0.priority).collect());
            (!victims.is_empty()).then_some(DarkPath { id, steps, victims, passing, sound_on_vector })
        };
        self.traces.iter().filter_map(verdict).collect()
    }

    /// Forgets the evidence against a path whose flows have left it.
    pub fn acquit(&mut self, path: PathId) {
        self.accounts.iter_mut().filter(|it| it.0.path == path.label()).for_each(|it| it.1.start_over());
        self.silences.retain(|key, _| key.0 != path);
        self.services.acquit(path);
        self.missed.retain(|it| it.path != path);
        self.traces.remove(&path);
        self.steady_since = self.answered;
    }

    pub fn loss_beside(&self, flow: &Flow) -> Option<StreamLoss> {
        self.accounts.get(&StreamId { path: flow.path.label(), priority: flow.priority }).map(Account::loss)
    }

    /// Whether over half of all that is sent to the destination is being lost, as the last receipt shows it.
    pub fn loses_most(&self) -> bool {
        let streams = self.accounts.iter().filter(|it| it.0.path != PathLabel::TEST);
        streams.map(|(_, it)| it.packet_rate(self.answered) * (0.5 - it.passing())).sum::<f64>() > 0.0
    }

    /// Follows what becomes of the priorities that have been found dark.
    pub fn follow(&mut self, priorities: BTreeSet<Priority>, has_left: bool, keeps_suspect: bool) {
        let since = self.aftermath.as_ref().filter(|_| !has_left).map_or(self.answered, |it| it.since);
        self.aftermath = Some(Aftermath { since, priorities, is_untried: has_left && keeps_suspect });
    }

    /// Those priorities, with the flows that are silent now.
    pub fn followed(&self) -> Victims {
        self.aftermath.as_ref().map_or_else(Victims::default, |it| Victims {
            priorities: it.priorities.clone(),
            flows: self.silences.keys().map(|key| key.1).collect(),
            ..Victims::default()
        })
    }

    /// Says once that they arrive again, and once before that if their way out loses everything too.
    pub fn has_recovered(&mut self) -> Option<bool> {
        let Aftermath { since, priorities, is_untried } = self.aftermath.as_mut()?;
        let streams = self.accounts.iter().filter(|(id, _)| id.path != PathLabel::TEST);
        let mut streams = streams.filter(|(id, _)| priorities.contains(&id.priority)).map(|it| it.1);
        *is_untried &= self.answered - *since < URGENT_FOR;
        if streams.clone().any(Account::seems_dark) {
            return std::mem::take(is_untried).then_some(false);
        }
        let has_recovered = streams.clone().all(|it| it.suspected_since().is_none())
            && streams.any(|it| it.has_delivered_since(*since));
        self.aftermath.take_if(|_| has_recovered).map(|_| true)
    }
}
