//! The paths that a route has found dark, and when each is to be tested again.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::steps::{crosses, links, nodes};
use crate::map::{Graph, Step, Tunnel};
use crate::{Flow, FlowId, FlowKind, Metric, NodeId, PathId, PathTest, Priority, Service, Time};

/// The traffic that a path fails.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Victims {
    /// It fails all flows of these, and so the new ones too.
    pub priorities: BTreeSet<Priority>,
    /// The same holds for these, whose flows were seen to fall silent.
    #[serde(default)]
    pub services: BTreeSet<Service>,
    /// These flows were each seen to fall silent, or else rode the dark stream.
    pub flows: BTreeSet<FlowId>,
    /// These arrive, whatever their priority. The next verdict on the path judges them afresh.
    pub spared: BTreeSet<FlowId>,
}

impl Victims {
    pub const MOST_SERVICES: usize = 64;

    pub fn kinds(&self) -> impl Iterator<Item = FlowKind> {
        let services = self.services.iter().copied().map(FlowKind::Service);
        services.chain(self.priorities.iter().copied().map(FlowKind::Priority))
    }

    fn has_kind(&self, kind: FlowKind) -> bool {
        match kind {
            FlowKind::Service(it) => self.services.contains(&it),
            FlowKind::Priority(it) => self.priorities.contains(&it),
        }
    }

    pub fn has_service_of(&self, flow: &Flow) -> bool {
        flow.services.is_some_and(|all| all.all().any(|it| self.services.contains(&it)))
    }

    pub fn is_all(&self) -> bool {
        self.priorities.len() == Priority::ALL.len()
    }

    pub fn is_empty(&self) -> bool {
        self.priorities.is_empty() && self.services.is_empty() && self.flows.is_empty()
    }

    pub fn extend(&mut self, more: Self) {
        self.priorities.extend(more.priorities);
        let older: Vec<_> = more.services.difference(&self.services).copied().collect();
        let room = (4 * Self::MOST_SERVICES).saturating_sub(self.services.len());
        self.services.extend(older.into_iter().take(room));
        self.flows.extend(more.flows);
    }
}

#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub(super) steps: Vec<Step>,
    /// Never empty.
    pub(super) suspects: BTreeSet<Tunnel>,
    pub(super) victims: Victims,
    pub(super) found: Time,
    /// When a flow that would show it was last seen.
    pub(super) needed: Time,
    /// When the map last had all the suspects.
    pub(super) mapped: Time,
    /// The path itself passed its last test.
    pub(super) mended: bool,
    pub(super) tests: usize,
}

impl Fault {
    pub(super) fn new(now: Time, steps: Vec<Step>, victims: Victims) -> Self {
        let suspects = steps.iter().map(|step| step.tunnel).collect();
        Self { steps, suspects, victims, found: now, needed: now, mapped: now, mended: false, tests: 0 }
    }

    pub(super) fn hits(&self, flow: &Flow) -> bool {
        (self.victims.priorities.contains(&flow.priority) || self.victims.has_service_of(flow))
            && !self.victims.spared.contains(&flow.id)
            || self.victims.flows.contains(&flow.id)
    }

    /// Whether the flow's fate would show if the fault is still there. Others of its priority may never have been hit.
    fn is_shown_by(&self, flow: &Flow) -> bool {
        self.hits(flow) && (self.victims.services.is_empty() || self.victims.has_service_of(flow))
    }

    pub(super) fn note_need(&mut self, now: Time, flows: &[Flow]) {
        if flows.iter().any(|flow| self.is_shown_by(flow)) {
            self.needed = now;
        }
    }

    /// What to test the path with. A flow that was seen to suffer is best. Once those have ended, it is the new flows of
    /// their services, or else of a dark priority.
    pub(super) fn witness(&self, flows: &[Flow]) -> Option<Witness> {
        let Victims { services, flows: silent, spared, .. } = &self.victims;
        let fit = flows.iter().copied().filter(|flow| self.is_shown_by(flow));
        if let flow @ Some(_) = fit.clone().find(|flow| silent.contains(&flow.id)) {
            return Some(Witness { flow, kinds: Vec::new() });
        }
        let flow = fit.max_by_key(|flow| flow.began);
        let kinds = match services.is_empty() {
            true => Vec::from_iter(spared.is_empty().then_some(FlowKind::Priority(flow?.priority))),
            false => services.iter().copied().map(FlowKind::Service).collect(),
        };
        Some(Witness { flow, kinds })
    }

    pub(super) fn is_tested_by(&self, Witness { flow, kinds }: &Witness) -> bool {
        let is_shown = flow.is_some_and(|it| self.is_shown_by(&it));
        match kinds[..] {
            [] => is_shown,
            [FlowKind::Priority(_)] => {
                is_shown && self.victims.services.is_empty() && self.victims.spared.is_empty()
            }
            _ => kinds.iter().any(|&kind| self.victims.has_kind(kind)),
        }
    }

    /// The relays that have suspects on both sides. No test has passed through one, so the node itself may be at fault,
    /// whichever of its tunnels a packet takes.
    pub(super) fn suspect_relays(&self) -> impl Iterator<Item = NodeId> {
        let relays = self
            .steps
            .array_windows()
            .filter(|both| both.iter().all(|it| self.suspects.contains(&it.tunnel)));
        relays.map(|[inward, _]| inward.to)
    }

    pub(super) fn lies_on(&self, path: &[Step]) -> bool {
        self.suspects.iter().all(|&tunnel| crosses(path, tunnel))
    }

    /// The vector's path always counts, since any node on it may turn to the dark path without a word.
    fn threatens(&self, id: PathId, path: &[Step]) -> bool {
        id == PathId::VECTOR || self.lies_on(path)
    }

    /// The path to test next: the way round each suspect in turn while there are several, and the dark path itself.
    pub(super) fn next_test(&mut self, graph: &Graph, dest: NodeId) -> Vec<Step> {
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

/// The packets that a test copies.
#[derive(Clone, Debug)]
pub(super) struct Witness {
    pub(super) flow: Option<Flow>,
    /// New flows of these kinds take part, and the youngest soon takes that one's place.
    pub(super) kinds: Vec<FlowKind>,
}

impl Witness {
    /// Takes the flows that are running now. Returns false if no more packets can come.
    pub(super) fn renew(&mut self, flows: &[Flow]) -> bool {
        if self.kinds.is_empty() {
            return self.flow.is_some_and(|own| flows.iter().any(|flow| flow.id == own.id));
        }
        let is_heir =
            |flow: &&Flow| FlowKind::all_of(flow.priority, flow.services).any(|it| self.kinds.contains(&it));
        self.flow = flows.iter().filter(is_heir).max_by_key(|flow| flow.began).copied().or(self.flow);
        true
    }
}

#[derive(Clone, Debug)]
pub(super) struct Test {
    pub(super) steps: Vec<Step>,
    pub(super) witness: Witness,
    pub(super) began: Time,
    /// The packets sent and lost. `None` until the first receipt, which may count those of the test before.
    pub(super) tally: Option<(u32, u32)>,
}

/// A route's dark paths.
#[derive(Clone, Debug, Default)]
pub(super) struct Faults {
    pub(super) known: Vec<Fault>,
    pub(super) test: Option<Test>,
    pub(super) next_escape: Time,
    /// When the running flows were last looked at.
    pub(super) reviewed: Time,
    /// Before this time no mended path is opened early, since one lately was.
    pub(super) next_early_return: Time,
}

impl Faults {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// The suspects of the faults that may yet hit a flow.
    pub fn suspects(&self) -> impl Iterator<Item = Tunnel> {
        let bears = |it: &&Fault| it.needed >= self.reviewed || it.victims.kinds().next().is_some();
        self.known.iter().filter(bears).flat_map(|fault| fault.suspects.iter().copied())
    }

    /// The tunnels that the flow must not be moved onto.
    pub fn barred(&self, flow: &Flow) -> impl Iterator<Item = Tunnel> {
        self.known.iter().filter(|fault| fault.hits(flow)).flat_map(|fault| fault.suspects.iter().copied())
    }

    /// Whether the flow must not be moved onto any tunnel of this relay.
    pub fn bars_relay(&self, flow: &Flow, relay: NodeId) -> bool {
        self.known.iter().any(|fault| fault.hits(flow) && fault.suspect_relays().any(|it| it == relay))
    }

    /// Whether the path may be dark for any new flow.
    pub(super) fn closes(&self, id: PathId, path: &[Step]) -> bool {
        self.known.iter().any(|fault| fault.victims.is_all() && fault.threatens(id, path))
    }

    /// Whether the path may be dark for a new flow of this kind.
    pub(super) fn closes_to(&self, kind: FlowKind, id: PathId, path: &[Step]) -> bool {
        self.closes(id, path)
            || self.known.iter().any(|fault| fault.victims.has_kind(kind) && fault.threatens(id, path))
    }

    /// The kinds of flow that some path fails while it passes another.
    pub(super) fn singled_out(&self) -> BTreeSet<FlowKind> {
        let partial = self.known.iter().filter(|fault| !fault.victims.is_all());
        partial.flat_map(|fault| fault.victims.kinds()).collect()
    }

    pub(super) fn darkens(&self, flow: &Flow, id: PathId, path: &[Step]) -> bool {
        self.known.iter().any(|fault| !fault.mended && fault.hits(flow) && fault.threatens(id, path))
    }

    /// Whether some path is still dark for the flow, which must therefore keep to a detour.
    pub(super) fn has_fled(&self, flow: &Flow) -> bool {
        self.darkens(flow, PathId::VECTOR, &[])
    }

    pub(super) fn test(&self) -> Option<PathTest> {
        self.test.as_ref().map(|test| PathTest {
            links: links(&test.steps),
            flow: test.witness.flow.map(|it| it.id),
            or_any: test.witness.kinds.clone(),
        })
    }

    /// Each dark path, as the nodes after this one.
    pub fn views(&self) -> Vec<Vec<NodeId>> {
        self.known.iter().map(|fault| nodes(&fault.steps)).collect()
    }
}
