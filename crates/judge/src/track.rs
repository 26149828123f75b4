//! Follows one flow: its path, the failures that the path crossed, and the spells in which it was dark.
//!
//! The simulator states when a flow is dark. With real packets it is inferred from what was lost, in order of
//! sending.

use std::collections::VecDeque;

use neap_scenario::{Action, DirIx, MILLISECOND, Nanos, NodeIx, SECOND};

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
const IN_QUEUE: Nanos = 200 * MILLISECOND;

/// A daemon's queue excuses a flow's losses for this long, if none of its packets gets through.
const STARVING: Nanos = 10 * SECOND;
const CROWDED: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct Spell {
    pub from: Nanos,
    /// `Nanos::MAX` if it never ended.
    pub until: Nanos,
    /// The latest that its cause can have struck: the first lost packet, stray drops aside, was under way until then.
    pub struck_by: Nanos,
}

#[derive(Clone, Copy)]
struct Probe {
    sent_ticks: u32,
    /// 0 if it was delivered, or [`CROWDED`].
    lost_by_ticks: u32,
}

#[derive(Clone, Default)]
pub struct Track {
    /// The latest working path.
    pub path: Vec<DirIx>,
    /// Until when that path has been checked against failures.
    checked: Nanos,
    /// The times at which something on the flow's path failed.
    pub crossed: Vec<Nanos>,
    pub spells: Vec<Spell>,
    open: Option<Spell>,

    waiting: VecDeque<Probe>,
    sorted_until: Nanos,
    last_delay: Nanos,
    lost_in_a_row: u32,
    last_lost: Nanos,
    crowded_since: Option<Nanos>,
}

impl Track {
    /// Notes the failures of the path up to `at`, and returns those that are new.
    fn check_path(&mut self, timeline: &Timeline, at: Nanos) -> &[Nanos] {
        let known = self.crossed.len();
        if timeline.phase(self.checked) != timeline.phase(at) {
            self.crossed.extend(self.path.iter().flat_map(|&dir| timeline.failures(dir, self.checked, at)));
        }
        self.checked = at;
        &self.crossed[known..]
    }

    fn take_path(&mut self, timeline: &Timeline, nodes: &[NodeIx]) {
        let scenario = timeline.scenario;
        let hops = nodes.array_windows().map(|&[from, to]| (from, to));
        if !hops.clone().eq(self.path.iter().map(|&dir| scenario.ends(dir))) {
            self.path.clear();
            self.path.extend(hops.filter_map(|(from, to)| scenario.dir(from, to)));
        }
    }

    pub fn set_path(&mut self, timeline: &Timeline, at: Nanos, nodes: Option<&[NodeIx]>) {
        self.check_path(timeline, at);
        self.take_path(timeline, nodes.unwrap_or_default());
        if nodes.is_none() {
            self.open.get_or_insert(Spell { from: at, until: Nanos::MAX, struck_by: at });
        } else if let Some(spell) = self.open.take() {
            self.spells.push(Spell { until: at, ..spell });
        }
    }

    /// Returns false if the packet was lost and is reported too late to be put in order.
    pub fn add_packet(&mut self, timeline: &Timeline, packet: &Packet) -> bool {
        let &Packet { sent, last_seen, nodes, fate, .. } = packet;
        if fate == Fate::Congested || sent < self.sorted_until {
            return fate != Fate::Lost;
        }
        // A packet that sat out a pause is delivered, but shows no working path at the time it was sent.
        let resumed = |action: &Action| matches!(action, Action::Resume { node } if nodes.contains(node));
        let lost_by = if fate == Fate::Crowded {
            Nanos::from(CROWDED) * TICK
        } else if fate == Fate::Lost {
            let halted = nodes.last().and_then(|&node| timeline.halt(node, last_seen, last_seen + IN_QUEUE));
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

    fn delivered(&mut self, timeline: &Timeline, packet: &Packet) {
        if packet.sent >= self.checked {
            // After its path failed, a flow is not known to work until a packet gets through.
            if let Some(&failed) = self.check_path(timeline, packet.sent).iter().min() {
                self.spells.push(Spell { from: failed, until: packet.sent, struck_by: failed });
            }
            self.take_path(timeline, packet.nodes);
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
                self.crowded_since = None;
                self.end_losses(timeline, sent);
            } else if probe.lost_by_ticks == CROWDED {
                self.crowded_since.get_or_insert(sent);
            } else {
                let struck_by = Nanos::from(probe.lost_by_ticks) * TICK;
                let stray = !self.is_dark(timeline);
                let spell = self.open.get_or_insert(Spell { from: sent, until: Nanos::MAX, struck_by });
                // A stray drop just before an event must not shift the blame for what the event does.
                if stray && timeline.phase(spell.struck_by) < timeline.phase(struck_by) {
                    spell.struck_by = struck_by;
                }
                self.lost_in_a_row += 1;
                self.last_lost = sent;
            }
            if let Some(from) = self.crowded_since.filter(|from| sent - from > STARVING) {
                let spell = self.open.get_or_insert(Spell { from, until: Nanos::MAX, struck_by: from });
                (spell.from, spell.struck_by) = (spell.from.min(from), spell.struck_by.min(from));
                (self.lost_in_a_row, self.last_lost) = (self.lost_in_a_row.max(LASTING.0), sent);
            }
        }
    }

    /// Whether the losses so far are more than stray drops.
    fn is_dark(&self, timeline: &Timeline) -> bool {
        self.open.is_some_and(|spell| {
            self.lost_in_a_row >= LASTING.0 && self.last_lost - spell.from >= LASTING.1
                || timeline.actions(spell.from.saturating_sub(AFTERMATH), spell.struck_by).next().is_some()
        })
    }

    fn end_losses(&mut self, timeline: &Timeline, until: Nanos) {
        let dark = self.is_dark(timeline);
        self.spells.extend(self.open.take().filter(|_| dark).map(|spell| Spell { until, ..spell }));
        self.lost_in_a_row = 0;
    }

    /// Closes the record at the end of the run.
    pub fn finish(&mut self, timeline: &Timeline) {
        self.sort_until(timeline, Nanos::MAX);
        if self.lost_in_a_row > 0 {
            self.end_losses(timeline, Nanos::MAX);
        }
        self.spells.extend(self.open.take());
        self.spells.sort_by_key(|spell| spell.from);
        self.check_path(timeline, timeline.scenario.duration.max(self.checked));
    }
}
