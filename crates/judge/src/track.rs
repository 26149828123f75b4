//! Follows one flow: its path, the failures that the path crossed, and the spells in which it was dark.
//!
//! The simulator states when a flow is dark. With real packets it is inferred from what was lost, in order of
//! sending.

use std::collections::VecDeque;
use std::ops::Range;

use neap_scenario::{Action, DirIx, FlowIx, Hop, MILLISECOND, Nanos, SECOND};

use crate::paths::{Path, PathLog};
use crate::timeline::Timeline;
use crate::{Fate, Packet};

/// A loss is known only some time after later packets have arrived, so packets wait this long to be sorted.
pub const REORDERING: Nanos = 30 * SECOND;
/// The unit of the times of waiting packets. In 32 bits it reaches past the longest scenario.
const TICK: Nanos = MILLISECOND / 10;
/// This soon after an event, a single lost packet makes a dark spell.
pub const AFTERMATH: Nanos = SECOND;
/// At other times it takes this many losses in a row, over this long, to tell darkness from a stray drop.
const LASTING: (u32, Nanos) = (3, 100 * MILLISECOND);
/// A node that dies loses the packets that reached it just before.
const IN_HAND: Nanos = 10 * MILLISECOND;
/// It also loses those in its own queues. A probe waits there for half this long at most, unless the daemon is late.
pub const IN_QUEUE: Nanos = 200 * MILLISECOND;

/// A daemon's queue excuses a flow's losses for this long, if none of its packets gets through.
const STARVING: Nanos = SECOND;
const CROWDED: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct Spell {
    pub from: Nanos,
    /// `Nanos::MAX` if it never ended.
    pub until: Nanos,
    /// The latest that its cause can have struck: the first lost packet, stray drops aside, was under way until then.
    pub struck_by: Nanos,
    /// Whether it began in a daemon's own queue for a full tunnel, and so shows no fault of the path.
    pub starved: bool,
}

impl Spell {
    fn new(from: Nanos, until: Nanos) -> Self {
        Self { from, until, struck_by: from, starved: false }
    }
}

/// The flow was sent into a tunnel that had failed for it.
#[derive(Clone, Copy)]
struct Fall {
    at: Nanos,
    failed_since: Nanos,
}

/// The flow went from one path on which it arrived to another, at some moment of `when` or by way of darkness that lasted so long.
#[derive(Clone)]
pub struct Step {
    pub when: Range<Nanos>,
    /// When the first packet that shows the new path was sent.
    pub first_sent: Nanos,
    pub left: Path,
    pub taken: Path,
}

#[derive(Clone, Copy)]
struct Probe {
    sent_ticks: u32,
    /// 0 if it was delivered, or [`CROWDED`].
    lost_by_ticks: u32,
}

#[derive(Clone, Default)]
pub struct Track {
    pub paths: PathLog,
    pub steps: Vec<Step>,
    /// The last path on which it arrived, and the last time at which it is known to have been there.
    last_lit: Option<(Path, Nanos)>,
    /// Until when the latest path has been checked against failures.
    checked: Nanos,
    /// The times at which something on the flow's path failed.
    pub crossed: Vec<Nanos>,
    pub spells: Vec<Spell>,
    open: Option<Spell>,
    falls: Vec<Fall>,
    /// In the simulator, the times at which the copies of a protected flow began and ceased to arrive, in turn.
    covered: Vec<Nanos>,

    waiting: VecDeque<Probe>,
    sorted_until: Nanos,
    last_delay: Nanos,
    lost_in_a_row: u32,
    last_lost: Nanos,
    /// The first packet that was crowded out since one arrived, and how many have been lost from it on.
    crowded: Option<(Nanos, u32)>,
}

impl Track {
    /// Notes the failures of the path up to `at`, and returns those that are new.
    fn check_path(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos) -> &[Nanos] {
        let (known, since) = (self.crossed.len(), std::mem::replace(&mut self.checked, at));
        if timeline.phase(since) != timeline.phase(at) {
            let dirs = self.paths.latest().into_iter().flat_map(Path::dirs);
            let failures = dirs.flat_map(|dir| timeline.failures(dir, timeline.kind(flow)));
            self.crossed.extend(failures.filter(|&failed| since < failed && failed <= at));
        }
        &self.crossed[known..]
    }

    /// Notes whether the last tunnel between `nodes` had failed for the flow, which took them `at` this time.
    fn check_fall(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos, nodes: &[Hop]) {
        let last = nodes.last_chunk().and_then(|&[from, to]| timeline.scenario.dir(from.node(), to));
        let failed_since = last.and_then(|dir| timeline.failed_since(dir, timeline.kind(flow), at));
        self.falls.extend(failed_since.map(|failed_since| Fall { at, failed_since }));
    }

    /// The flow took these `nodes`, passing them at some moments of `seen`. There are none if it is dark.
    fn take_path(&mut self, timeline: &Timeline, seen: Range<Nanos>, nodes: &[Hop]) {
        self.paths.take(timeline.scenario, seen.start, nodes);
        let Some(path) = self.paths.latest().filter(|_| nodes.len() > 1) else { return };
        let (last, until) = self.last_lit.get_or_insert_with(|| (path.clone(), seen.start));
        if last != path {
            let left = std::mem::replace(last, path.clone());
            self.steps.push(Step {
                when: *until..seen.end,
                first_sent: seen.start,
                left,
                taken: path.clone(),
            });
        }
        *until = seen.start;
    }

    pub fn set_path(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos, nodes: &[Hop], arrives: bool) {
        self.check_path(timeline, flow, at);
        // The simulator tells of every change, so a flow that arrived until now was on its last path until now.
        self.last_lit.iter_mut().filter(|_| self.open.is_none()).for_each(|(_, until)| *until = at);
        self.take_path(timeline, at..at + 1, if arrives { nodes } else { &[] });
        if !arrives {
            self.check_fall(timeline, flow, at, nodes);
            self.open.get_or_insert(Spell::new(at, Nanos::MAX));
        } else if let Some(spell) = self.open.take() {
            self.spells.push(Spell { until: at, ..spell });
        }
    }

    pub fn set_covered(&mut self, at: Nanos, is_covered: bool) {
        self.covered.extend((is_covered == self.covered.len().is_multiple_of(2)).then_some(at));
    }

    /// Takes the times at which copies arrived out of the dark spells. Until then the spells are those of the originals.
    pub fn apply_cover(&mut self) {
        for times in self.covered.chunks(2) {
            let (start, end) = (times[0], times.get(1).copied().unwrap_or(Nanos::MAX));
            let around = |&spell: &Spell| {
                [
                    Spell { until: spell.until.min(start), ..spell },
                    Spell::new(spell.from.max(end), spell.until),
                ]
            };
            self.spells = self.spells.iter().flat_map(around).filter(|it| it.from < it.until).collect();
        }
        self.spells.sort_by_key(|spell| spell.from);
    }

    /// The flow is known to take this path, but not whether its packets arrive.
    pub fn trace(&mut self, timeline: &Timeline, flow: FlowIx, during: Range<Nanos>, nodes: &[Hop]) {
        self.check_path(timeline, flow, during.start);
        self.take_path(timeline, during, nodes);
    }

    /// Returns false if the packet was lost and is reported too late to be put in order.
    pub fn add_packet(&mut self, timeline: &Timeline, packet: &Packet<Hop>) -> bool {
        let &Packet { flow, sent, last_seen, nodes, fate, .. } = packet;
        if matches!(fate, Fate::Congested | Fate::Random) || sent < self.sorted_until {
            return fate != Fate::Lost;
        }
        // A packet that sat out a pause is delivered, but shows no working path at the time it was sent.
        let resumed = |action: &Action| matches!(action, Action::Resume { node } if nodes.iter().any(|hop| hop.node() == *node));
        let lost_by = if fate == Fate::Crowded {
            Nanos::from(CROWDED) * TICK
        } else if fate == Fate::Repaired {
            // The loss is known only late, so a later packet may have been taken for the first to get through.
            let spells = self.spells.iter_mut().filter(|spell| (spell.from..spell.until).contains(&sent));
            spells.for_each(|spell| spell.until = sent);
            self.check_fall(timeline, flow, sent, nodes);
            self.delivered(timeline, &Packet { nodes: &[], last_seen: sent + self.last_delay, ..*packet });
            0
        } else if fate == Fate::Lost {
            self.check_fall(timeline, flow, sent, nodes);
            let halted =
                nodes.last().and_then(|hop| timeline.halt(hop.node(), last_seen, last_seen + IN_QUEUE));
            last_seen.max(sent + self.last_delay).max(halted.unwrap_or(0)) + IN_HAND
        } else if timeline.actions(sent, last_seen).any(resumed) {
            sent + self.last_delay + IN_HAND
        } else {
            self.delivered(timeline, packet);
            0
        };
        let probe = Probe { sent_ticks: (sent / TICK) as u32, lost_by_ticks: (lost_by / TICK) as u32 };
        let place = self.waiting.iter().rposition(|earlier| earlier.sent_ticks <= probe.sent_ticks);
        self.waiting.insert(place.map_or(0, |earlier| earlier + 1), probe);
        self.sort_until(timeline, sent.saturating_sub(REORDERING));
        true
    }

    fn delivered(&mut self, timeline: &Timeline, packet: &Packet<Hop>) {
        if packet.sent >= self.checked {
            // After its path failed, a flow is not known to work until a packet gets through.
            if let Some(&failed) = self.check_path(timeline, packet.flow, packet.sent).iter().min() {
                self.spells.push(Spell::new(failed, packet.sent));
            }
            if !packet.nodes.is_empty() {
                self.take_path(timeline, packet.sent..packet.last_seen.max(packet.sent) + 1, packet.nodes);
            }
            self.last_delay = packet.last_seen.saturating_sub(packet.sent);
        }
    }

    fn sort_until(&mut self, timeline: &Timeline, until: Nanos) {
        while let Some(probe) =
            self.waiting.pop_front_if(|probe| Nanos::from(probe.sent_ticks) * TICK < until)
        {
            let sent = Nanos::from(probe.sent_ticks) * TICK;
            self.sorted_until = sent;
            if probe.lost_by_ticks == 0 {
                self.end_losses(timeline, sent);
                continue;
            }
            if probe.lost_by_ticks == CROWDED {
                self.crowded.get_or_insert((sent, 0));
            } else {
                let struck_by = Nanos::from(probe.lost_by_ticks) * TICK;
                let stray = !self.is_dark(timeline);
                let spell = self.open.get_or_insert(Spell { struck_by, ..Spell::new(sent, Nanos::MAX) });
                // A stray drop just before an event must not shift the blame for what the event does.
                if stray && timeline.phase(spell.struck_by) < timeline.phase(struck_by) {
                    spell.struck_by = struck_by;
                }
                self.lost_in_a_row += 1;
                self.last_lost = sent;
            }
            self.crowded.iter_mut().for_each(|(_, count)| *count += 1);
        }
    }

    /// Whether the losses so far are more than stray drops.
    fn is_dark(&self, timeline: &Timeline) -> bool {
        self.open.is_some_and(|spell| {
            self.lost_in_a_row >= LASTING.0 && self.last_lost - spell.from >= LASTING.1
                || timeline.actions(spell.from.saturating_sub(AFTERMATH), spell.struck_by).next().is_some()
                || self.fell_into(&Spell { until: self.last_lost + TICK, ..spell }).is_some()
        })
    }

    fn end_losses(&mut self, timeline: &Timeline, until: Nanos) {
        let dark = self.is_dark(timeline);
        self.spells.extend(self.open.take().filter(|_| dark).map(|spell| Spell { until, ..spell }));
        self.lost_in_a_row = 0;
        let starved =
            |&(from, count): &(Nanos, u32)| count >= LASTING.0 && self.sorted_until - from > STARVING;
        let spell = |(from, _)| Spell { starved: true, ..Spell::new(from, until) };
        self.spells.extend(self.crowded.take().filter(starved).map(spell));
    }

    /// Closes the record at the end of the run.
    pub fn finish(&mut self, timeline: &Timeline, flow: FlowIx) {
        self.sort_until(timeline, Nanos::MAX);
        if self.lost_in_a_row > 0 || self.crowded.is_some() {
            self.end_losses(timeline, Nanos::MAX);
        }
        self.spells.extend(self.open.take());
        self.check_path(timeline, flow, timeline.scenario.duration.max(self.checked));
        // What little gets through a tunnel that has failed shows no working path.
        let (spec, kind) = (&timeline.scenario.flows[flow], timeline.kind(flow));
        for (stay, path) in self.paths.during(spec.start..spec.stop) {
            for (dir, Range { start, end }) in path.dirs().flat_map(|dir| {
                timeline.lossy_parts(dir, kind, stay.clone()).into_iter().map(move |part| (dir, part))
            }) {
                self.spells.push(Spell::new(start, end));
                self.falls.extend(
                    timeline
                        .failed_since(dir, kind, start)
                        .map(|failed_since| Fall { at: start, failed_since }),
                );
            }
        }
        self.spells.sort_by_key(|spell| spell.from);
    }

    /// When the tunnel had failed into which the flow was first sent during the spell.
    pub fn fell_into(&self, spell: &Spell) -> Option<Nanos> {
        let during = self.falls.iter().filter(|fall| (spell.from..spell.until).contains(&fall.at));
        during.min_by_key(|fall| fall.at).map(|fall| fall.failed_since)
    }

    /// Whether the spell began with the flow being sent into a tunnel that had failed.
    pub fn began_with_fall(&self, spell: &Spell) -> bool {
        self.fell(&(spell.from..spell.from + TICK))
    }

    /// Whether the flow was sent into a tunnel that had failed.
    pub fn fell(&self, during: &Range<Nanos>) -> bool {
        self.falls.iter().any(|fall| during.contains(&fall.at))
    }

    /// Whether the flow was without a working path for any of the time.
    pub fn was_dark(&self, during: &Range<Nanos>) -> bool {
        self.spells
            .iter()
            .any(|spell| !spell.starved && spell.from < during.end && during.start < spell.until)
    }

    /// The most that the tunnels on the flow's path lost by themselves.
    pub fn worst_loss(&self, timeline: &Timeline, flow: FlowIx, during: &Range<Nanos>) -> f64 {
        let loss = |(stay, path): (Range<Nanos>, &Path)| {
            let passing = |dir: DirIx, at| 1.0 - timeline.params(dir, at).loss_of_data(timeline.kind(flow));
            1.0 - path
                .dirs()
                .map(|dir| passing(dir, stay.start).min(passing(dir, stay.end - 1)))
                .product::<f64>()
        };
        self.paths.during(during.clone()).map(loss).fold(0.0, f64::max)
    }
}
