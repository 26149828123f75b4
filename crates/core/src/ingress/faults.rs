//! A route's table of what to avoid: each path that has been found dark, and the kinds of flow that it fails.
//!
//! Receipts do not say which tunnel is at fault, so at first all on the path are *suspects*, with the relays between them.
//! [`PathTest`]s then try the way round each suspect and the dark path itself, in turn. A test that passes clears its tunnels.

use std::collections::BTreeSet;

use super::steps::{crosses, links, nodes, way};
use crate::map::{Graph, Step, Tunnel};
use crate::{Flow, FlowId, FlowKind, Metric, NodeId, PathId, PathTest, Priority, Service, Span, Table, Time};

/// A fault is forgotten once none of its flows has run for this long, or a suspect has been out of the map for as long.
/// A restart of either end takes a tunnel out of the map too, and mends nothing.
const KEPT_IDLE: Span = Span::secs(60);
/// A test takes this many packets, and passes if it loses at most two.
const TEST_PACKETS: f64 = 10.0;
/// While only some services may test a path, all other flows wait for them. So such a test makes do with the packets of
/// this time. Too few show no mend, but let the other flows test.
const SERVICES_TEST_FOR: Span = Span::secs(10);

pub(super) fn kinds_of(
    priorities: Vec<Priority>,
    services: Vec<Service>,
    flows: Vec<FlowId>,
) -> impl Iterator<Item = FlowKind> {
    let services = services.into_iter().map(FlowKind::Service);
    priorities
        .into_iter()
        .map(FlowKind::Priority)
        .chain(services)
        .chain(flows.into_iter().map(FlowKind::Single))
}

fn youngest_of<'a>(flows: &'a [Flow], kinds: &[FlowKind]) -> Option<&'a Flow> {
    flows.iter().filter(|flow| flow.kinds().any(|kind| kinds.contains(&kind))).max_by_key(|flow| flow.began)
}

#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub steps: Vec<Step>,
    /// Never empty.
    pub suspects: BTreeSet<Tunnel>,
    pub kinds: BTreeSet<FlowKind>,
    pub found: Time,
    /// When a flow that would show it was last seen.
    needed: Time,
    /// When the map last had all the suspects.
    mapped: Time,
    /// The path itself passed its last test. It opens again once a hold has passed since the verdict.
    pub mended: bool,
    tests: usize,
}

impl Fault {
    pub fn new(now: Time, steps: Vec<Step>, kinds: BTreeSet<FlowKind>) -> Self {
        let suspects = steps.iter().map(|step| step.tunnel).collect();
        Self { steps, suspects, kinds, found: now, needed: now, mapped: now, mended: false, tests: 0 }
    }

    /// A fault whose tunnel is known. If the map has no way to `dest` through that just now, the tunnel stands for the path.
    pub fn of_tunnel(
        now: Time,
        (graph, dest): (&Graph, NodeId),
        step: Step,
        kinds: BTreeSet<FlowKind>,
    ) -> Self {
        let fault = Self::new(now, vec![step], kinds);
        Self { steps: fault.way_through(graph, dest).unwrap_or(vec![step]), ..fault }
    }

    pub fn hits(&self, flow: &Flow) -> bool {
        flow.kinds().any(|kind| self.kinds.contains(&kind))
    }

    pub fn hits_all(&self) -> bool {
        Priority::ALL.into_iter().all(|priority| self.kinds.contains(&FlowKind::Priority(priority)))
    }

    /// Whether the fate of such flows would show if the fault is still there. Where services have been seen to suffer,
    /// other flows of their priority may never have been hit.
    fn is_shown_by(&self, kind: &FlowKind) -> bool {
        self.kinds.contains(kind) && !(kind.is_priority() && self.kinds.iter().any(FlowKind::is_service))
    }

    /// The flows in whose likeness the path is to be tested. One that was seen to suffer is best. Once those have ended,
    /// it is the new flows of their services, or else of a dark priority.
    fn witnesses(&self, flows: &[Flow]) -> Vec<FlowKind> {
        let narrowest = flows.iter().flat_map(Flow::kinds).filter(|kind| self.is_shown_by(kind)).min();
        let services = Vec::from_iter(self.kinds.iter().copied().filter(FlowKind::is_service));
        match narrowest {
            Some(kind) if !kind.is_service() => vec![kind],
            _ => services,
        }
    }

    /// Returns whether the fault is still worth keeping.
    fn review(&mut self, now: Time, hold: Span, flows: &[Flow], graph: &Graph) -> bool {
        // Once its services have fallen idle, the other flows that it keeps away may test the path.
        if now - self.needed >= KEPT_IDLE {
            self.kinds.retain(|kind| !kind.is_service());
        }
        if flows.iter().flat_map(Flow::kinds).any(|kind| self.is_shown_by(&kind)) {
            self.needed = now;
        }
        let mut suspects = self.steps.iter().filter(|step| self.suspects.contains(&step.tunnel));
        if suspects.clone().all(|step| graph.cost(step).is_some()) {
            self.mapped = now;
        }
        // A hole that its owner has found is avoided by everyone, and is used again when it has mended.
        let is_known = suspects.any(|step| graph.holes.contains_key(&step.tunnel));
        now - self.needed.min(self.mapped) < KEPT_IDLE
            && !is_known
            && !(self.mended && now - self.found >= hold)
    }

    /// The relays that have suspects on both sides. No test has passed through one, so the node itself may be at fault,
    /// whichever of its tunnels a packet takes.
    pub fn suspect_relays(&self) -> impl Iterator<Item = NodeId> {
        let relays = self
            .steps
            .array_windows()
            .filter(|both| both.iter().all(|it| self.suspects.contains(&it.tunnel)));
        relays.map(|[inward, _]| inward.to)
    }

    pub fn lies_on(&self, path: &[Step]) -> bool {
        self.suspects.iter().all(|&tunnel| crosses(path, tunnel))
    }

    /// The vector's path always counts, since any node on it may turn to the dark path without a word.
    fn threatens(&self, id: PathId, path: &[Step]) -> bool {
        id == PathId::VECTOR || self.lies_on(path)
    }

    /// The path to test next: the way round each suspect in turn while there are several, and the dark path itself.
    fn next_test(&mut self, graph: &Graph, dest: NodeId) -> Vec<Step> {
        let suspect = self.suspects.iter().nth(self.tests % (self.suspects.len() + 1));
        self.tests += 1;
        let round = suspect.filter(|_| self.suspects.len() > 1).and_then(|&suspect| {
            graph.shortest(dest, Metric::INFINITE, |step| (step.tunnel != suspect).then_some(step.cost))
        });
        round.or_else(|| self.way_through(graph, dest)).unwrap_or_else(|| self.steps.clone())
    }

    /// A path of today's map that crosses all the suspects. It keeps to the dark path, but goes round any other tunnel
    /// of it that has since gone, been drained or got a hole.
    fn way_through(&self, graph: &Graph, dest: NodeId) -> Option<Vec<Step>> {
        let suspects: Vec<_> = self.steps.iter().filter(|it| self.suspects.contains(&it.tunnel)).collect();
        let weight = |step: &Step| {
            let former = self.steps.iter().find(|it| it.tunnel == step.tunnel);
            step.cost - former.map_or(Metric::ZERO, |it| it.cost) + Metric(1)
        };
        // Each search follows the way so far, and leads on to the next suspect without meeting the ends of a later one.
        let mut way: Vec<Step> = Vec::new();
        for done in 0..=suspects.len() {
            let ahead = &suspects[done..];
            let goal = ahead.first().map_or(dest, |it| it.tunnel.owner);
            let is_ahead =
                |node| node == dest || ahead.iter().any(|it| [it.tunnel.owner, it.to].contains(&node));
            let is_open = |step: &Step| match way.iter().find(|it| it.tunnel.owner == step.tunnel.owner) {
                Some(taken) => taken.tunnel == step.tunnel,
                None => !graph.holes.contains_key(&step.tunnel) && (step.to == goal || !is_ahead(step.to)),
            };
            way = graph.lightest(goal, |step| is_open(step).then(|| weight(step)))?;
            way.extend(ahead.first().copied());
        }
        Some(way)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Test {
    pub steps: Vec<Step>,
    /// See [`Fault::witnesses`].
    pub kinds: Vec<FlowKind>,
    /// The youngest running flow of those kinds.
    pub flow: Option<FlowId>,
    began: Time,
    /// The packets sent and lost. `None` until the first receipt, which may count those of the test before.
    tally: Option<(f64, f64)>,
}

impl Test {
    fn bears_on(&self, fault: &Fault) -> bool {
        self.kinds.iter().any(|kind| fault.is_shown_by(kind))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Faults {
    pub known: Vec<Fault>,
    pub test: Option<Test>,
    pub next_escape: Time,
    /// Before this time no mended path is opened early, since one lately was.
    pub next_early_return: Time,
}

impl Faults {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Forgets the faults that are over, and keeps the test going. A new one begins only if it `may_begin`.
    pub fn review(
        &mut self,
        (now, hold): (Time, Span),
        flows: &[Flow],
        (graph, table, dest): (&Graph, &Table, NodeId),
        may_begin: bool,
    ) {
        let Self { known, test, .. } = self;
        known.retain_mut(|fault| fault.review(now, hold, flows, graph));
        let has_ended =
            |kind: &FlowKind| matches!(kind, FlowKind::Single(id) if flows.iter().all(|flow| flow.id != *id));
        test.take_if(|test| {
            test.kinds.iter().all(has_ended) || !known.iter().any(|fault| test.bears_on(fault))
        });
        if test.is_none() && may_begin {
            let testable = known.iter_mut().map(|fault| (fault.witnesses(flows), fault));
            let next = testable.filter(|(kinds, _)| !kinds.is_empty()).min_by_key(|(_, fault)| fault.tests);
            *test = next.map(|(kinds, fault)| {
                // A test is bound like the flow in whose likeness it is sent.
                let smaller = youngest_of(flows, &kinds).and_then(|flow| graph.under(table.rule(flow.rule)?));
                let steps = fault.next_test(smaller.as_deref().unwrap_or(graph), dest);
                Test { steps, kinds, flow: None, began: now, tally: None }
            });
        }
        if let Some(test) = test {
            let may_test =
                |flow: &Flow| table.rule(flow.rule).is_some_and(|rule| rule.allows_all(&test.steps));
            let witnesses = Vec::from_iter(flows.iter().copied().filter(may_test));
            test.flow = youngest_of(&witnesses, &test.kinds).map(|flow| flow.id).or(test.flow);
        }
    }

    /// Takes the numbers of test packets that were sent and lost since the last receipt. Returns whether that ends the test.
    pub fn hear_test(&mut self, now: Time, (sent, lost): (f64, f64)) -> bool {
        let Some(test) = &mut self.test else { return false };
        // Single queries are seldom seen running.
        self.known
            .iter_mut()
            .filter(|fault| sent > 0.0 && test.bears_on(fault))
            .for_each(|fault| fault.needed = now);
        let (sent, lost) =
            *test.tally.insert(test.tally.map_or((0.0, 0.0), |sum| (sum.0 + sent, sum.1 + lost)));
        let is_cut_short = sent > 0.0
            && now - test.began >= SERVICES_TEST_FOR
            && test.kinds[0].is_service()
            && self.known.iter().all(|fault| fault.kinds.iter().any(FlowKind::is_priority));
        let Some(test) = self.test.take_if(|_| sent >= TEST_PACKETS || is_cut_short) else { return false };
        let passed = lost * TEST_PACKETS <= 2.0 * sent;
        for fault in self.known.iter_mut().filter(|fault| test.bears_on(fault)) {
            match (sent >= TEST_PACKETS, fault.lies_on(&test.steps)) {
                (true, true) => fault.mended = passed,
                (true, false) if passed => fault.suspects.retain(|&tunnel| !crosses(&test.steps, tunnel)),
                (false, true) if passed => fault.kinds.retain(|kind| !kind.is_service()),
                _ => {}
            }
        }
        true
    }

    pub fn suspects(&self) -> impl Iterator<Item = Tunnel> {
        self.known.iter().flat_map(|fault| fault.suspects.iter().copied())
    }

    /// The tunnels that the flow must not be moved onto.
    pub fn barred(&self, flow: &Flow) -> impl Iterator<Item = Tunnel> {
        self.known.iter().filter(|fault| fault.hits(flow)).flat_map(|fault| fault.suspects.iter().copied())
    }

    /// Whether the flow must not be moved onto any tunnel of this relay.
    pub fn bars_relay(&self, flow: &Flow, relay: NodeId) -> bool {
        self.known.iter().any(|fault| fault.hits(flow) && fault.suspect_relays().any(|it| it == relay))
    }

    /// Whether the path may be dark for any new flow, or for one of this `kind`.
    pub fn closes(&self, kind: Option<FlowKind>, id: PathId, path: &[Step]) -> bool {
        let hits = |fault: &Fault| fault.hits_all() || kind.is_some_and(|kind| fault.kinds.contains(&kind));
        self.known.iter().any(|fault| hits(fault) && fault.threatens(id, path))
    }

    /// The kinds of new flow that some path fails while it passes another.
    pub fn singled_out(&self) -> BTreeSet<FlowKind> {
        let kinds = self.known.iter().filter(|fault| !fault.hits_all()).flat_map(|fault| &fault.kinds);
        kinds.copied().filter(|kind| !matches!(kind, FlowKind::Single(_))).collect()
    }

    pub fn darkens(&self, flow: &Flow, id: PathId, path: &[Step]) -> bool {
        self.known.iter().any(|fault| !fault.mended && fault.hits(flow) && fault.threatens(id, path))
    }

    /// Whether some path is still dark for the flow, which must therefore keep to a detour.
    pub fn has_fled(&self, flow: &Flow) -> bool {
        self.darkens(flow, PathId::VECTOR, &[])
    }

    pub fn test(&self) -> Option<PathTest> {
        let test = self.test.as_ref()?;
        Some(PathTest {
            links: links(&test.steps),
            way: way(&test.steps),
            flow: test.flow,
            or_any: test.kinds.clone(),
        })
    }

    /// Each dark path, as the nodes after this one.
    pub fn views(&self) -> Vec<Vec<NodeId>> {
        self.known.iter().map(|fault| nodes(&fault.steps)).collect()
    }
}
