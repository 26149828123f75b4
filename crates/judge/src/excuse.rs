//! Which changes of a route are excused: by an event that bears on it, by new load at a full queue, or by a failure.

use std::collections::BTreeSet;
use std::ops::Range;

use neap_scenario::{DirIx, FlowIx, Nanos, NodeIx, QueueIx, Rule, SECOND};

use crate::growth::Growth;
use crate::paths::{Bounds, Path, Search};
use crate::room::{BIN, Fullness};
use crate::routes::{Routes, Use};
use crate::stalls::Stalls;
use crate::terms::{FULL, GROWTH, NOTICING, SETTLING};
use crate::timeline::Timeline;
use crate::track::Track;

/// A queue that was full this long before a change was full when the change was decided.
const DECIDING: Nanos = 2 * SECOND;

/// All that excuses are drawn from, once the run is over.
pub struct Record<'a> {
    pub timeline: &'a Timeline<'a>,
    bounds: &'a Bounds<'a>,
    fullness: &'a Fullness,
    tracks: &'a [Track],
    stalls: &'a Stalls,
    /// For each destination, its flows in order of their sources.
    flows_to: Vec<Vec<FlowIx>>,
    growth: Growth,
    has_policers: bool,
    has_rules: bool,
}

impl<'a> Record<'a> {
    pub fn new(
        timeline: &'a Timeline,
        bounds: &'a Bounds,
        fullness: &'a Fullness,
        tracks: &'a [Track],
        stalls: &'a Stalls,
    ) -> Self {
        let scenario = timeline.scenario;
        let mut flows_to = vec![Vec::new(); scenario.nodes.len()];
        scenario.flows.iter().enumerate().for_each(|(index, flow)| flows_to[flow.to].push(index));
        flows_to.iter_mut().for_each(|flows| flows.sort_by_key(|&flow| scenario.flows[flow].from));
        let growth = Growth::new(timeline, fullness, tracks);
        let has_policers =
            (0..scenario.dirs()).any(|dir| timeline.all_params(dir).any(|params| params.policed));
        Self {
            timeline,
            bounds,
            fullness,
            tracks,
            stalls,
            flows_to,
            growth,
            has_policers,
            has_rules: scenario.has_rules(),
        }
    }

    pub fn search(&self) -> Search<'a> {
        self.bounds.search()
    }

    /// Whether there was no event, drain or stall anywhere in `during` or in the 10 s before. Time 0 is an event.
    pub fn is_calm(&self, during: &Range<Nanos>) -> bool {
        let recently = recently(during);
        during.start >= SETTLING
            && self.timeline.upsets(&recently).is_empty()
            && !self.stalls.anywhere(&recently)
    }

    /// The same for those that bear on one flow: on its ends, its best path, or a path that it used or came to use.
    pub fn is_calm_for(&self, search: &mut Search, index: FlowIx, during: &Range<Nanos>) -> bool {
        let (timeline, recently) = (self.timeline, recently(during));
        let (flow, paths) = (&timeline.scenario.flows[index], &self.tracks[index].paths);
        let upsets_a_path = |&at: &Nanos| {
            let mut dirs =
                paths.during(at.saturating_sub(1)..at + SETTLING).flat_map(|(_, path)| path.dirs());
            dirs.any(|dir| timeline.dir_upset(dir, &(at..at + 1)))
        };
        let passed = paths.during(recently.clone()).flat_map(|(_, path)| path.nodes(timeline.scenario));
        let disturbed = during.start < SETTLING
            || [flow.from, flow.to].into_iter().any(|end| timeline.node_upset(end, &recently))
            || timeline.upsets(&recently).iter().any(upsets_a_path)
            || self.stalls.on(passed, &recently)
            || self.best_path_is_upset(search, timeline.rule(index), (flow.from, flow.to), &recently);
        !disturbed
    }

    /// Whether an event or a drain in `during` was on what was the rule's best path between two `ends` just before it, or just after.
    fn best_path_is_upset(
        &self,
        search: &mut Search,
        rule: &Rule,
        ends: (NodeIx, NodeIx),
        during: &Range<Nanos>,
    ) -> bool {
        let timeline = self.timeline;
        let upsets = timeline.upsets(during);
        let mut fastest = |below, time| {
            search
                .best(rule, ends, below, |dir| timeline.empty_delay(dir, timeline.packet_bytes.into(), time))
        };
        let Some(first) = upsets.first() else { return false };
        let (delay, best) =
            fastest(Nanos::MAX, first.saturating_sub(1)).unwrap_or((Nanos::MAX, Path::default()));
        // While nothing happens to the best path, only an event on another can make that one faster.
        best.dirs().any(|dir| timeline.dir_upset(dir, during))
            || upsets.iter().any(|&at| fastest(delay, at).is_some())
    }

    /// Whether a change at some moment of `when` leaves a policer that was dropping, and is not yet among those `met`.
    pub fn retreats(
        &self,
        met: &mut Vec<QueueIx>,
        given_up: impl Iterator<Item = DirIx>,
        when: &Range<Nanos>,
    ) -> bool {
        let known = met.len();
        for dir in given_up.filter(|&dir| self.timeline.params(dir, when.end).policed) {
            let queue = self.timeline.queue(dir, when.end);
            if self.fullness.peak(queue, &deciding(when)) > 1.0 && !met.contains(&queue) {
                met.push(queue);
            }
        }
        met.len() > known
    }
}

/// The times at which an event may explain what happened at some moment of `when`.
fn recently(when: &Range<Nanos>) -> Range<Nanos> {
    (when.start + 1).saturating_sub(SETTLING)..when.end
}

/// The time in which a change at some moment of `when` was decided.
fn deciding(when: &Range<Nanos>) -> Range<Nanos> {
    when.start.saturating_sub(DECIDING)..when.end
}

/// One node's route to one destination, as the tables show it, or else the wire.
#[derive(Clone, Copy)]
pub struct Route<'a> {
    pub record: &'a Record<'a>,
    pub tables: Option<&'a Routes<'a>>,
    pub node: NodeIx,
    pub dest: NodeIx,
}

/// What the changes of one route leave for the next to be judged by.
#[derive(Clone, Default)]
pub struct Past {
    /// When the last one was made.
    pub last: Option<Range<Nanos>>,
    policers_met: Vec<QueueIx>,
}

impl Route<'_> {
    /// Whether the route's next change is excused, which was made at some moment of `when`.
    ///
    /// `left_and_taken` gives the directions of the paths that it left and took.
    pub fn excuses(
        &self,
        search: &mut Search,
        past: &mut Past,
        when: Range<Nanos>,
        left_and_taken: impl FnOnce() -> [Vec<DirIx>; 2],
    ) -> bool {
        let (timeline, last) = (self.record.timeline, past.last.replace(when.clone()));
        let recently = recently(&when);
        let plainly = when.start < SETTLING || self.is_upset(&recently);
        if plainly && !self.record.has_policers {
            return true;
        }
        let [left, taken] = left_and_taken();
        let mut given_up = left.iter().copied().filter(|dir| !taken.contains(dir));
        let retreats = self.record.retreats(&mut past.policers_met, given_up.clone(), &when);
        let has_failed = |dir| [when.start, when.end - 1].iter().any(|&at| self.has_failed(dir, at));
        plainly
            || retreats
            || left.iter().chain(&taken).any(|&dir| timeline.dir_upset(dir, &recently))
            || self.has_grown(&left, last, &when)
            || given_up.any(has_failed)
            || self.best_path_is_upset(search, &recently)
    }

    /// Whether an event or a drain in `during` bears on the route.
    pub fn is_borne_on(&self, search: &mut Search, during: &Range<Nanos>) -> bool {
        self.is_upset(during) || self.best_path_is_upset(search, during)
    }

    /// The route has a best path by the default rule, and one by the rule of each flow that starts at its node and runs.
    fn best_path_is_upset(&self, search: &mut Search, during: &Range<Nanos>) -> bool {
        let scenario = self.record.timeline.scenario;
        let flows = self.flows().iter().filter(|_| self.record.has_rules).map(|&flow| &scenario.flows[flow]);
        let own = flows.filter(|it| it.from == self.node && it.start < during.end && during.start < it.stop);
        let mut rules = BTreeSet::from_iter(own.map(|flow| flow.rule).chain([0])).into_iter();
        rules.any(|rule| {
            self.record.best_path_is_upset(search, &scenario.rules[rule], (self.node, self.dest), during)
        })
    }

    /// Whether one was on the route's ends, or on a path that it used then or came to use.
    fn is_upset(&self, during: &Range<Nanos>) -> bool {
        let timeline = self.record.timeline;
        let Some(first) = timeline.upsets(during).first() else { return false };
        let while_in_use =
            |&(dir, until): &Use| timeline.dir_upset(dir, &(during.start..during.end.min(until + 1)));
        timeline.node_upset(self.node, during)
            || timeline.node_upset(self.dest, during)
            || self.used(&(first.saturating_sub(1)..during.end)).iter().any(while_in_use)
    }

    /// The flows to the destination that the route may have carried. A relay's table has no say in a detour.
    fn flows(&self) -> &[FlowIx] {
        let (all, flows) = (&self.record.timeline.scenario.flows, &self.record.flows_to[self.dest]);
        let place = |node| flows.partition_point(|&flow| all[flow].from < node);
        if self.tables.is_some() { &flows[place(self.node)..place(self.node + 1)] } else { flows }
    }

    fn used(&self, during: &Range<Nanos>) -> Vec<Use> {
        let mut uses = self.used_by_flows(during);
        self.tables.inspect(|tables| tables.used(self.node, self.dest, during, &mut uses));
        uses
    }

    fn used_by_flows(&self, during: &Range<Nanos>) -> Vec<Use> {
        let (scenario, mut uses) = (self.record.timeline.scenario, Vec::new());
        for &index in self.flows() {
            let flow = &scenario.flows[index];
            let running = during.start.max(flow.start)..during.end.min(flow.stop);
            if !running.is_empty() {
                for (stay, path) in self.record.tracks[index].paths.during(running) {
                    uses.extend(path.beyond(scenario, self.node).map(|dir| (dir, stay.end)));
                }
            }
        }
        uses
    }

    /// Whether a queue that the route left or has flows on was full, and flows had added enough to it since the `last` change.
    fn has_grown(&self, left: &[DirIx], last: Option<Range<Nanos>>, when: &Range<Nanos>) -> bool {
        let record = self.record;
        let grown = |dir: DirIx| {
            let queue = record.timeline.queue(dir, when.start);
            // New flows may have filled it and been moved within half a second, so that no bin shows it full.
            let just_filled = || {
                let ends = [0, BIN].map(|back| (when.start / BIN * BIN).saturating_sub(back));
                ends.into_iter().any(|end| {
                    let since = record.growth.between(queue, Some(&(end.saturating_sub(1)..end)), when);
                    record.fullness.mean(queue, &(end.saturating_sub(BIN)..end)) + since > FULL
                })
            };
            // The margin is for rounding, where equal flows make up exactly enough.
            (record.fullness.peak(queue, &deciding(when)) > FULL || just_filled())
                && record.growth.between(queue, last.as_ref(), when) > GROWTH - 1e-9
        };
        left.iter().copied().any(grown)
            || self.used_by_flows(&(when.start.saturating_sub(1)..when.start)).iter().any(|it| grown(it.0))
    }

    /// Whether the direction has failed for one of the route's flows, or if it has none, for a packet of no particular flow.
    pub fn has_failed(&self, dir: DirIx, at: Nanos) -> bool {
        let (timeline, lately) = (self.record.timeline, at.saturating_sub(NOTICING)..at + 1);
        // The path of a dark flow is not known, so it may be any route's.
        let is_its_own = |&&index: &&FlowIx| {
            let track = &self.record.tracks[index];
            let passes = |(_, path): (_, &Path)| path.beyond(timeline.scenario, self.node).next().is_some();
            let flow = &timeline.scenario.flows[index];
            flow.runs_at(at)
                && (flow.from == self.node
                    || track.was_dark(&lately)
                    || track.paths.during(lately.clone()).any(passes))
        };
        let own = self.record.flows_to[self.dest].iter().filter(is_its_own);
        let mut kinds = own.map(|&flow| timeline.kind(flow));
        let has_failed = |kind| timeline.has_failed(dir, kind, at);
        has_failed(timeline.params(dir, at).worst_kind(usize::MAX))
            && (has_failed(kinds.next().unwrap_or(timeline.packet_bytes.into())) || kinds.any(has_failed))
    }

    /// Whether a flow began in `during` that starts at the route's node or first passed through it.
    pub fn has_new_flow(&self, during: &Range<Nanos>) -> bool {
        let scenario = self.record.timeline.scenario;
        self.record.flows_to[self.dest].iter().any(|&index| {
            let flow = &scenario.flows[index];
            let first_path = || self.record.tracks[index].paths.during(flow.start..flow.stop).next();
            let passes = |(_, path): (_, &Path)| path.beyond(scenario, self.node).next().is_some();
            during.contains(&flow.start) && (flow.from == self.node || first_path().is_some_and(passes))
        })
    }
}
