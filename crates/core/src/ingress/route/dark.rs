//! Takes flows off a path that has been found dark, and keeps them off until it is shown to work again.
//!
//! The flows take the path that has the fewest [suspects](crate::ingress::faults). Once tests have cleared a better one, the
//! route's ordinary reviews bring them back as their hold allows.

use std::collections::{BTreeMap, BTreeSet};

use super::{MOST_DETOURS, Path, Route};
use crate::ingress::context::Context;
use crate::ingress::faults::Fault;
use crate::ingress::monitor::{DarkPath, MOST_KINDS};
use crate::ingress::probes::is_same;
use crate::ingress::steps::{crosses, nodes};
use crate::ingress::view::View;
use crate::link::FAILED;
use crate::map::{FRESH_MAP, RECENT_MAP, Step, Tunnel, length};
use crate::vector::spans_last_resort;
use crate::wire::Hop;
use crate::{Cause, Event, Flow, FlowKind, Metric, PathId, RuleId, Span, Time};

/// A route leaves at most this many dark paths within one hold. If all are dark, the fault is hardly theirs.
const MOST_FAULTS: usize = 4;
/// A way out may prove broken at once, while the map still shows it. The next is taken no sooner than this.
const ESCAPE_GAP: Span = Span::millis(500);
/// What a suspect and a full tunnel add to a path, in the search for a way out.
const SUSPECT: Metric = Metric(1_000_000);
const FULL: Metric = Metric(200_000);
/// In the search among last resorts, costs count this many times less. A suspect then outweighs eight of them.
const SHRUNK: u32 = 256;
/// The most routes that run a test at once. Together they use under half of the allowance for links in trouble.
const MOST_TESTS: usize = 6;
/// The least time between two returns to a path that has been dark within the minute.
const EARLY_RETURN_EVERY: Span = Span::secs(600);

impl Route {
    /// Takes the verdict on a path. Returns whether its flows have left it.
    pub fn leave_dark_path(&mut self, node: &mut View<'_>, cx: &mut Context, dark: &DarkPath) -> bool {
        let (now, &DarkPath { id, ref steps, .. }) = (node.now, dark);
        let Some(path) = self.paths.get_mut(&id) else { return false };
        if id == PathId::VECTOR && !is_same(&path.steps, steps) {
            (path.steps, path.hops) = (steps.clone(), Vec::new());
        }
        let (mut kinds, before) = (self.kinds_to_move(node, dark), self.faults.known.clone());
        for same in self.faults.known.extract_if(.., |fault| is_same(&fault.steps, steps)) {
            kinds.extend(same.kinds.into_iter().rev().take(MOST_KINDS));
        }
        if self.faults.known.len() >= MOST_FAULTS {
            if now - self.faults.known[0].found < node.vector.law.hold {
                return false;
            }
            self.faults.known.remove(0);
        }
        self.faults.known.push(Fault::new(now, steps.clone(), kinds));
        let has_left = self.escape(node, cx, id);
        if !has_left {
            self.faults.known = before;
        }
        has_left
    }

    /// Takes an owner's word that its tunnel drops the route's packets and passes its own tests. The owner would try it
    /// again after a while, and its traffic would be lost again. So it counts as a dark path, which only a test in the
    /// likeness of the heaviest flow can open.
    pub fn hear_dropped(&mut self, node: &View<'_>, cx: &mut Context, step: Step) {
        let mut riders = node.flows(self.dest);
        let crosses_it =
            |flow: &Flow| self.paths.get(&flow.path).is_some_and(|it| crosses(&it.steps, step.tunnel));
        // The vector's path may never have been probed.
        let is_known = riders.iter().any(crosses_it);
        riders.retain(|flow| if is_known { crosses_it(flow) } else { flow.path == PathId::VECTOR });
        let Some(heaviest) = riders.first().map(|flow| FlowKind::Single(flow.id)) else { return };
        let kinds = riders.iter().map(|flow| FlowKind::Priority(flow.priority)).chain([heaviest]).collect();
        self.faults.known.retain(|fault| !fault.suspects.iter().eq([&step.tunnel]));
        let fault = Fault::of_tunnel(node.now, (&cx.graph(node, RECENT_MAP), self.dest), step, kinds);
        if self.faults.known.len() < MOST_FAULTS {
            self.faults.known.push(fault);
        }
    }

    /// The kinds that a verdict names, less any priority that is dark only for being a few flows' own.
    fn kinds_to_move(&self, node: &View<'_>, dark: &DarkPath) -> BTreeSet<FlowKind> {
        let (mut kinds, mut riders) = (dark.kinds.clone(), node.flows(self.dest));
        riders.retain(|flow| flow.path == dark.id && kinds.contains(&FlowKind::Priority(flow.priority)));
        let (silent, others): (Vec<Flow>, _) =
            riders.iter().partition(|flow| kinds.contains(&FlowKind::Single(flow.id)));
        let packets = |flows: &[Flow]| flows.iter().map(Flow::packet_rate).sum::<f64>();
        if silent.len() == 1 && !others.is_empty() && packets(&others) < 2.0 * dark.passing * packets(&riders)
        {
            // The others account for what arrives, so this flow's fate says nothing of theirs.
            kinds.retain(|kind| !kind.is_priority());
        } else if !silent.is_empty()
            && Some(dark.id) == self.first
            && is_same(&self.paths[&PathId::VECTOR].steps, &dark.steps)
        {
            // Protected flows may take the vector's tunnels under a label of their own. They are too few to speak against
            // what arrives on the vector, and their copies cover the new ones.
            kinds.retain(|kind| !dark.sound_on_vector.contains(kind));
        } else if kinds.iter().all(FlowKind::is_priority) {
            // No flow is silent, so the heaviest is the likeliest to show the fault in a test.
            kinds.extend(riders.first().map(|flow| FlowKind::Single(flow.id)));
        }
        kinds
    }

    /// Whether two paths have been dark which share a suspect that no way out avoids. Many more may share it, and trying
    /// each in turn would take longer than a repair may.
    pub fn is_cornered(&self) -> bool {
        let is_shared = |tunnel: &Tunnel| self.faults.suspects().filter(|other| other == tunnel).count() > 1;
        self.faults
            .suspects()
            .filter(is_shared)
            .any(|tunnel| self.avoided_suspects().all(|other| other != tunnel))
    }

    /// Moves the flows for which the path is dark to another. Like any repair, this ignores the hold and asks for no
    /// room. Returns false if there is no other path for any of them.
    fn escape(&mut self, node: &mut View<'_>, cx: &mut Context, from: PathId) -> bool {
        let (now, dest, left) = (node.now, self.dest, self.paths[&from].steps.clone());
        let mut by_rule = BTreeMap::<_, Vec<_>>::new();
        for flow in node.living_flows(dest).into_iter().filter(|flow| flow.path == from) {
            let rule = if node.rule(flow.rule).follows_vector() { RuleId::OVERFLOW } else { flow.rule };
            if self.faults.darkens(&flow, from, &left) {
                by_rule.entry(rule).or_default().push(flow);
            }
        }
        if by_rule.is_empty() {
            // New flows need another path too.
            let rule = self
                .homes
                .keys()
                .copied()
                .find(|&rule| self.home(rule) == Some(from) && from != PathId::VECTOR);
            by_rule.insert(rule.unwrap_or_default(), Vec::new());
        }
        let ways =
            by_rule.iter().filter_map(|(&rule, flows)| Some((self.way_out(node, cx, rule, flows)?, flows)));
        let ways = Vec::from_iter(ways);
        let drops_detour =
            from != PathId::VECTOR && self.faults.closes(None, from, &left) && ways.len() == by_rule.len();
        let (mut taken, mut joined) = (Vec::new(), Vec::new());
        for (way, flows) in ways {
            let known = self.detours().find(|(_, path)| is_same(&path.steps, &way)).map(|(id, _)| id);
            if known.is_none() && self.paths.len() > MOST_DETOURS && !drops_detour {
                continue;
            }
            joined.push(nodes(&way));
            let to = known.unwrap_or_else(|| self.fresh_id(&mut cx.next_path));
            self.paths
                .entry(to)
                .or_insert_with(|| Path { steps: way, confirmed: now, ..Path::default() })
                .used = now;
            self.moved.extend(flows.iter().map(|flow| (flow.id, (to, now))));
            taken.push(to);
        }
        if taken.is_empty() {
            return false;
        }
        self.paths.retain(|&id, _| id != from || !drops_detour);
        node.vector.report_change(Event::Detour {
            dest,
            cause: Cause::Repair,
            left: vec![nodes(&left)],
            joined,
        });
        self.faults.next_escape = now + ESCAPE_GAP;
        self.end_hold(node);
        self.rank_for_births(node);
        self.publish(node);
        self.note_change(node);
        self.survey(node, &mut cx.probes, |id, _| taken.contains(&id));
        true
    }

    /// The best path that the rule allows, unless it is known to be dark for these flows too.
    pub(super) fn way_out(
        &self,
        node: &View<'_>,
        cx: &mut Context,
        rule: RuleId,
        flows: &[Flow],
    ) -> Option<Vec<Step>> {
        let bears = |fault: &&Fault| {
            fault.hits_all() || flows.is_empty() || flows.iter().any(|flow| fault.hits(flow))
        };
        self.least_suspect_way(node, cx, rule, flows, &Vec::from_iter(self.faults.known.iter().filter(bears)))
    }

    /// The shortest of the paths with the fewest suspects of these `faults`. A path that delivers beats one that does not,
    /// so if no ordinary one is left, it may be a last resort, or have a hole that the `flows` pass.
    pub(super) fn least_suspect_way(
        &self,
        node: &View<'_>,
        cx: &mut Context,
        rule: RuleId,
        flows: &[Flow],
        faults: &[&Fault],
    ) -> Option<Vec<Step>> {
        let (graph, reports) = (cx.graph_under(node, rule, FRESH_MAP), &cx.probes.reports);
        let relays = Vec::from_iter(faults.iter().flat_map(|it| it.suspect_relays()));
        let suspicions = |step: &Step| {
            let tunnels = faults.iter().filter(|it| it.suspects.contains(&step.tunnel)).count() as u32;
            tunnels + u32::from(relays.contains(&step.tunnel.owner))
        };
        // A bound packet has nothing to fall back on, so its path goes by all that is newer than the graph.
        let is_outdated = |step: &Step| {
            let differs = |hop: &Hop| {
                hop.to != step.to
                    || hop.cost > FAILED
                    || !graph.rule.allows_all(&[Step { cost: hop.cost, ..*step }])
            };
            let is_gone = || match step.tunnel.owner == node.me() {
                true => {
                    node.vector.table.open_port(step.tunnel.link).is_none_or(|it| it.neighbour != step.to)
                }
                false => cx.map.lacks(step),
            };
            !graph.rule.follows_vector() && (is_gone() || reports.get(step.tunnel).is_some_and(differs))
        };
        let cost = |step: &Step| match reports.get(step.tunnel) {
            _ if is_outdated(step) => Metric::INFINITE,
            Some(hop) => hop.cost + Metric(FULL.0 * u32::from(hop.full)),
            None => step.cost,
        };
        let hole = |step: &Step| {
            let reported =
                reports.get(step.tunnel).filter(|_| !graph.rule.follows_vector()).and_then(|hop| hop.fits);
            reported.or(graph.holes.get(&step.tunnel).copied())
        };
        let passes = |step: &Step| {
            hole(step).is_none_or(|fits| flows.iter().all(|flow| flow.largest <= fits && !flow.elastic))
        };
        let may_deliver = |way: &Vec<Step>| faults.iter().all(|it| it.mended || !it.lies_on(way));
        let ordinary = graph.shortest(self.dest, Metric::INFINITE, |step| {
            hole(step).is_none().then(|| cost(step) + Metric(SUSPECT.0 * suspicions(step)))
        });
        let last_resort = || {
            graph.lightest(self.dest, |step| {
                let weight =
                    Metric((cost(step) - graph.discount(step)).0 / SHRUNK + 1 + SUSPECT.0 * suspicions(step));
                (cost(step) < FAILED && passes(step)).then_some(weight)
            })
        };
        let mut way = ordinary.filter(may_deliver).or_else(|| last_resort().filter(may_deliver))?;
        way.iter_mut().for_each(|step| step.cost = graph.cost(step).unwrap_or(step.cost));
        Some(way)
    }

    /// Whether the detour is a *refuge*: it has flows that have left a dark path, and so may not fall back on the vector.
    pub(super) fn is_refuge(&self, node: &View<'_>, id: PathId) -> bool {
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
    pub fn stay_off_dark_paths(&mut self, node: &mut View<'_>, cx: &mut Context) -> Time {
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
    pub fn review_faults(&mut self, node: &mut View<'_>, cx: &mut Context) {
        if self.faults.is_empty() {
            return;
        }
        let (flows, graph, before) = (node.flows(self.dest), cx.graph(node, RECENT_MAP), self.faults.test());
        cx.testing.remove(&self.dest);
        let may_begin = cx.testing.len() < MOST_TESTS && !node.runs_late;
        self.faults.review(
            (node.now, node.vector.law.hold),
            &flows,
            (&graph, &node.vector.table, self.dest),
            may_begin,
        );
        // A test would stray from a broken path, and would keep a drain waiting.
        self.faults.test.take_if(|test| {
            let cost = |step| graph.cost(step).unwrap_or(Metric::INFINITE);
            let tested = test.steps.iter().fold(Metric::ZERO, |sum, step| sum + cost(step));
            let rider = flows.iter().find(|flow| Some(flow.id) == test.flow).map(|flow| flow.path);
            let refuge = || {
                self.newborns.refuges.iter().find(|(kind, _)| test.kinds.contains(kind)).map(|(_, id)| *id)
            };
            let taken = rider.or_else(refuge).and_then(|id| self.paths.get(&id));
            spans_last_resort(tested - taken.map_or(Metric::ZERO, |path| length(&path.steps)))
        });
        cx.testing.extend(self.faults.test.as_ref().map(|_| self.dest));
        if self.faults.test() != before {
            self.publish(node);
        }
    }

    /// Takes the numbers of test packets that were sent and lost since the last receipt.
    pub fn hear_test(&mut self, node: &mut View<'_>, cx: &mut Context, tally: (f64, f64)) {
        if self.faults.hear_test(node.now, tally) {
            self.open_mended_paths(node);
            cx.testing.remove(&self.dest);
            self.publish(node);
        }
    }

    /// Flows on a last resort do not wait a minute for a path that has passed its test. A test may pass where they would
    /// not, so that is risked only now and then.
    fn open_mended_paths(&mut self, node: &View<'_>) {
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
