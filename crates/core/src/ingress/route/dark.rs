//! Takes flows off a path that has been found dark, and keeps them off until it is shown to work again.
//!
//! Receipts do not say which tunnel is at fault, so at first all on the path are *suspects*, with the relays between them.
//! The flows take the path that has the fewest. Then [`PathTest`]s try the dark path and the shortest way round each suspect, in turn. A
//! test that passes clears its tunnels, and the route's ordinary reviews bring the flows back as their hold allows.

use std::collections::BTreeSet;

use super::{MOST_DETOURS, Path, Route};
use crate::ingress::context::Context;
use crate::ingress::faults::{Fault, Faults, Test};
use crate::ingress::monitor::DarkPath;
use crate::ingress::probes::is_same;
use crate::ingress::steps::{crosses, nodes};
use crate::link::FAILED;
use crate::map::{FRESH_MAP, RECENT_MAP, Step, Tunnel, length};
use crate::node::Node;
use crate::vector::spans_last_resort;
use crate::{Cause, Event, Flow, FlowKind, Metric, PathId, Span, Time};

/// A route leaves at most this many dark paths within one hold. If all are dark, the fault is hardly theirs.
const MOST_FAULTS: usize = 4;
/// A way out may prove broken at once, while the map still shows it. The next is taken no sooner than this.
const ESCAPE_GAP: Span = Span::millis(500);
/// What a suspect and a full tunnel add to a path, in the search for a way out.
const SUSPECT: Metric = Metric(1_000_000);
const FULL: Metric = Metric(200_000);
/// In the search among last resorts, costs count this many times less. A suspect then outweighs eight of them.
const SHRUNK: u32 = 256;
/// A flow that is older than this, and has not been found silent, has had packets arrive.
const SILENT_WITHIN: Span = Span::secs(3);
/// A fault is forgotten once none of its flows has run for this long.
const KEPT_IDLE: Span = Span::secs(60);
/// Or once a suspect has been out of the map for this long. A restart of either end takes it out too, and mends nothing.
const KEPT_UNMAPPED: Span = Span::secs(60);
/// And after this long in any case, since no test passes a relay of version 0.3.0.
const KEPT_AT_MOST: Span = Span::secs(3600);
/// The least time between two returns to a path that has been dark within the minute.
const EARLY_RETURN_EVERY: Span = Span::secs(600);
/// A test takes this many packets, and passes if it loses at most a fifth.
const TEST_PACKETS: u32 = 10;
/// While only some services may test a path, all other flows wait for them. So such a test makes do with the packets of
/// this time. Too few show no mend, but let the other flows test.
const SERVICES_TEST_FOR: Span = Span::secs(10);
/// The most routes that run a test at once. Together they use under half of the allowance for links in trouble.
const MOST_TESTS: usize = 6;

impl Route {
    /// Takes the verdict on a path. Returns whether its flows have left it.
    pub fn leave_dark_path(&mut self, node: &mut Node<'_>, cx: &mut Context, dark: DarkPath) -> bool {
        let (now, DarkPath { id, steps, mut victims, passing, sound_on_vector }) = (node.now, dark);
        let Some(path) = self.paths.get_mut(&id) else { return false };
        if id == PathId::VECTOR && !is_same(&path.steps, &steps) {
            (path.steps, path.hops) = (steps.clone(), Vec::new());
        }
        // Protected flows may take the vector's tunnels under a label of their own. They are too few to speak against what
        // arrives on the vector, and their copies cover the new ones.
        if Some(id) == self.first
            && !victims.flows.is_empty()
            && is_same(&self.paths[&PathId::VECTOR].steps, &steps)
        {
            victims.priorities.retain(|it| !sound_on_vector.contains(it));
        }
        if victims.flows.is_empty() && victims.services.is_empty() {
            let mut riders = node.flows(self.dest).into_iter().filter(|flow| flow.path == id);
            let heaviest = riders.find(|flow| victims.priorities.contains(&flow.priority));
            victims.flows.extend(heaviest.map(|flow| flow.id));
        }
        let before = self.faults.known.clone();
        for same in self.faults.known.extract_if(.., |fault| is_same(&fault.steps, &steps)) {
            victims.extend(same.victims);
        }
        if self.faults.known.len() >= MOST_FAULTS {
            if now - self.faults.known[0].found < node.vector.law.hold {
                return false;
            }
            self.faults.known.remove(0);
        }
        self.faults.known.push(Fault::new(now, steps, victims));
        self.spare_sound_flows(node, cx, id, passing);
        let has_left = self.escape(node, cx, id);
        if !has_left {
            self.faults.known = before;
        }
        has_left
    }

    /// Narrows the latest fault if its way out is a last resort, by which a flow that arrives would lose. The flows that
    /// have not fallen silent are taken to arrive, if the share that is `passing` accounts for their packets.
    fn spare_sound_flows(&mut self, node: &mut Node<'_>, cx: &mut Context, path: PathId, passing: f64) {
        let mut riders = node.flows(self.dest);
        riders.retain(|flow| flow.path == path && self.faults.known.last().is_some_and(|it| it.hits(flow)));
        let excess =
            self.way_out(node, cx, &riders).map(|way| length(&way) - length(&self.paths[&path].steps));
        let Some(Fault { victims, .. }) = self.faults.known.last_mut() else { return };
        let sound =
            riders.iter().filter(|it| !victims.flows.contains(&it.id) && node.now - it.began > SILENT_WITHIN);
        let packets = |flow: &Flow| flow.rate / f64::from(flow.largest.max(1));
        let share = sound.clone().map(packets).sum::<f64>() / riders.iter().map(packets).sum::<f64>();
        if excess.is_some_and(spans_last_resort) && share > 0.0 && share < 2.0 * passing {
            victims.spared = sound.map(|flow| flow.id).collect();
            // One flow's fate says nothing of new ones.
            if victims.spared.len() + 1 == riders.len() && victims.flows.len() == 1 {
                victims.priorities.clear();
            }
        }
    }

    /// Moves the flows for which the path is dark to another. Like any repair, this ignores the hold and asks for no
    /// room. Returns false if there is no other path.
    fn escape(&mut self, node: &mut Node<'_>, cx: &mut Context, from: PathId) -> bool {
        let (now, dest, left) = (node.now, self.dest, self.paths[&from].steps.clone());
        let mut flows = node.flows(dest);
        flows.retain(|flow| flow.path == from && self.faults.darkens(flow, from, &left));
        let Some(way) = self.way_out(node, cx, &flows) else { return false };
        let known = self.detours().find(|(_, path)| is_same(&path.steps, &way)).map(|(id, _)| id);
        let drops_detour = from != PathId::VECTOR && self.faults.closes(from, &left);
        if known.is_none() && self.paths.len() > MOST_DETOURS && !drops_detour {
            return false;
        }
        let (left, joined) = (vec![nodes(&left)], vec![nodes(&way)]);
        let to = known.unwrap_or_else(|| self.fresh_id(&mut cx.next_path));
        self.paths.entry(to).or_insert_with(|| Path { steps: way, confirmed: now, ..Path::default() }).used =
            now;
        self.paths.retain(|&id, _| id != from || !drops_detour);
        self.moved.extend(flows.iter().map(|flow| (flow.id, (to, now))));
        node.vector.report_change(Event::Detour { dest, cause: Cause::Repair, left, joined });
        self.faults.next_escape = now + ESCAPE_GAP;
        self.end_hold(node);
        self.rank_for_births(node);
        self.publish(node);
        self.note_change(node);
        self.survey(node, &mut cx.probes, |id, _| id == to);
        true
    }

    /// The shortest of the paths with the fewest suspects, unless it is known to be dark for these flows too. A path that
    /// delivers beats one that does not, so if no ordinary one is left, it may be a last resort, or have a hole that they pass.
    pub(super) fn way_out(&self, node: &Node<'_>, cx: &mut Context, flows: &[Flow]) -> Option<Vec<Step>> {
        let bears = |fault: &&Fault| {
            fault.victims.is_all() || flows.is_empty() || flows.iter().any(|flow| fault.hits(flow))
        };
        let faults: Vec<_> = self.faults.known.iter().filter(bears).collect();
        let (graph, reports) = (cx.graph(node, FRESH_MAP), &cx.probes.reports);
        let relays = Vec::from_iter(faults.iter().flat_map(|it| it.suspect_relays()));
        let suspicions = |step: &Step| {
            let tunnels = faults.iter().filter(|it| it.suspects.contains(&step.tunnel)).count() as u32;
            tunnels + u32::from(relays.contains(&step.tunnel.owner))
        };
        let cost = |step: &Step| {
            reports.get(step.tunnel).map_or(step.cost, |hop| hop.cost + Metric(FULL.0 * u32::from(hop.full)))
        };
        let passes = |step: &Step| {
            let hole = graph.holes.get(&step.tunnel);
            hole.is_none_or(|&fits| flows.iter().all(|flow| flow.largest <= fits && !flow.elastic))
        };
        let may_deliver = |way: &Vec<Step>| faults.iter().all(|it| it.mended || !it.lies_on(way));
        let ordinary = graph.shortest(self.dest, Metric::INFINITE, |step| {
            (!graph.holes.contains_key(&step.tunnel))
                .then(|| cost(step) + Metric(SUSPECT.0 * suspicions(step)))
        });
        let last_resort = || {
            graph.lightest(self.dest, |step| {
                let weight = Metric(cost(step).0 / SHRUNK + 1 + SUSPECT.0 * suspicions(step));
                (cost(step) < FAILED && passes(step)).then_some(weight)
            })
        };
        let mut way = ordinary.filter(may_deliver).or_else(|| last_resort().filter(may_deliver))?;
        way.iter_mut().for_each(|step| step.cost = graph.cost(step).unwrap_or(step.cost));
        Some(way)
    }

    /// Whether the detour is a *refuge*: it has flows that have left a dark path, and so may not fall back on the vector.
    pub(super) fn is_refuge(&self, node: &mut Node<'_>, id: PathId) -> bool {
        !self.faults.is_empty()
            && node.flows(self.dest).iter().any(|flow| flow.path == id && self.faults.has_fled(flow))
    }

    /// The suspects that flows are kept off. One that all detours cross is not among them, as a sole uplink would be.
    pub fn avoided_suspects(&self) -> impl Iterator<Item = Tunnel> {
        let is_avoided = |tunnel| self.detours().any(|(_, path)| !crosses(&path.steps, tunnel));
        self.faults.suspects().filter(move |&tunnel| !self.has_detours() || is_avoided(tunnel))
    }

    /// Moves the flows that have come back onto a dark path, as they do when their detour fails. Returns when to
    /// call it again.
    pub fn stay_off_dark_paths(&mut self, node: &mut Node<'_>, cx: &mut Context) -> Time {
        if self.faults.is_empty() {
            return Time::NEVER;
        }
        if node.now < self.faults.next_escape {
            return self.faults.next_escape;
        }
        let is_dark = |flow: &Flow| {
            self.paths.get(&flow.path).is_some_and(|it| self.faults.darkens(flow, flow.path, &it.steps))
        };
        let dark: BTreeSet<_> =
            node.flows(self.dest).into_iter().filter(is_dark).map(|flow| flow.path).collect();
        let stuck = dark.into_iter().filter(|&path| !self.escape(node, cx, path)).count();
        if stuck > 0 { node.now + ESCAPE_GAP } else { Time::NEVER }
    }

    /// Forgets the faults that are over, and starts the next test.
    pub fn review_faults(&mut self, node: &mut Node<'_>, cx: &mut Context) {
        if self.faults.is_empty() {
            return;
        }
        let (now, flows, graph) = (node.now, node.flows(self.dest), cx.graph(node, RECENT_MAP));
        self.faults.reviewed = now;
        let (before, Faults { known, test, .. }) = (self.faults.test(), &mut self.faults);
        known.retain_mut(|fault| {
            fault.note_need(now, &flows);
            // Once its services have fallen idle, the other flows that it keeps away may test the path.
            if now - fault.needed >= KEPT_IDLE {
                fault.victims.services.clear();
                fault.note_need(now, &flows);
            }
            // A tunnel whose owner has found the fault is avoided by everyone, and is used again when it has mended.
            let mut suspects = fault.steps.iter().filter(|step| fault.suspects.contains(&step.tunnel));
            if suspects.clone().all(|step| graph.cost(step).is_some()) {
                fault.mapped = now;
            }
            let is_known = now - fault.mapped > KEPT_UNMAPPED
                || suspects.any(|step| graph.holes.contains_key(&step.tunnel));
            let kept = if fault.mended { node.vector.law.hold } else { KEPT_AT_MOST };
            now - fault.needed < KEPT_IDLE && now - fault.found < kept && !is_known
        });
        test.take_if(|Test { witness, .. }| {
            !witness.renew(&flows) || !known.iter().any(|fault| fault.is_tested_by(witness))
        });
        cx.testing.remove(&self.dest);
        if test.is_none() && cx.testing.len() < MOST_TESTS && !node.runs_late {
            let next = known
                .iter_mut()
                .filter_map(|it| Some((it.witness(&flows)?, it)))
                .min_by_key(|(_, it)| it.tests);
            *test = next.map(|(witness, fault)| Test {
                steps: fault.next_test(&graph, self.dest),
                witness,
                began: now,
                tally: None,
            });
        }
        // A test would stray from a broken path, and would keep a drain waiting.
        test.take_if(|test| {
            let cost = |step| graph.cost(step).unwrap_or(Metric::INFINITE);
            let tested = test.steps.iter().fold(Metric::ZERO, |sum, step| sum + cost(step));
            let rider = test.witness.flow.and_then(|own| flows.iter().find(|flow| flow.id == own.id));
            let refuge = || self.refuges.iter().find(|it| test.witness.kinds.contains(&it.0)).map(|it| it.1);
            let taken = rider.map(|flow| flow.path).or_else(refuge).and_then(|id| self.paths.get(&id));
            let taken = taken.map(|path| length(&path.steps));
            spans_last_resort(tested - taken.unwrap_or_default())
        });
        cx.testing.extend(test.as_ref().map(|_| self.dest));
        if self.faults.test() != before {
            self.publish(node);
        }
    }

    /// Takes the numbers of test packets that were sent and lost since the last receipt.
    pub fn hear_test(&mut self, node: &mut Node<'_>, cx: &mut Context, (sent, lost): (u32, u32)) {
        let Some(test) = &mut self.faults.test else { return };
        // Single queries are seldom seen running.
        for fault in self.faults.known.iter_mut().filter(|it| sent > 0 && it.is_tested_by(&test.witness)) {
            fault.needed = node.now;
        }
        let (sent, lost) =
            test.tally.map_or((0, 0), |it| (it.0.saturating_add(sent), it.1.saturating_add(lost)));
        test.tally = Some((sent, lost));
        let may_be_short = matches!(test.witness.kinds[..], [FlowKind::Service(_), ..])
            && self.faults.known.iter().all(|it| !it.victims.priorities.is_empty());
        let needed =
            if may_be_short && node.now - test.began >= SERVICES_TEST_FOR { 1 } else { TEST_PACKETS };
        let Some(test) = self.faults.test.take_if(|_| sent >= needed) else { return };
        let passed = lost <= sent / 5;
        for fault in self.faults.known.iter_mut().filter(|fault| fault.is_tested_by(&test.witness)) {
            if sent < TEST_PACKETS {
                if passed && fault.lies_on(&test.steps) {
                    fault.victims.services.clear();
                }
            } else if fault.lies_on(&test.steps) {
                fault.mended = passed;
            } else if passed {
                fault.suspects.retain(|&tunnel| !crosses(&test.steps, tunnel));
            }
        }
        self.open_mended_paths(node);
        cx.testing.remove(&self.dest);
        self.publish(node);
    }

    /// Flows on a last resort do not wait a minute for a path that has passed its test. A test may pass where they would
    /// not, so that is risked only now and then.
    fn open_mended_paths(&mut self, node: &mut Node<'_>) {
        if node.now < self.faults.next_early_return {
            return;
        }
        let (flows, paths) = (node.flows(self.dest), &self.paths);
        let is_needed = |fault: &mut Fault| {
            let mut taken = flows.iter().filter(|flow| fault.hits(flow)).filter_map(|it| paths.get(&it.path));
            fault.mended && taken.any(|path| spans_last_resort(length(&path.steps) - length(&fault.steps)))
        };
        if self.faults.known.extract_if(.., is_needed).count() > 0 {
            self.faults.next_early_return = node.now + EARLY_RETURN_EVERY;
        }
    }
}
