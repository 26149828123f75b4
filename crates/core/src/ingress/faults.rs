//! The paths that a route has found dark, and when each is to be tested again.

use std::collections::BTreeSet;

use super::steps::{crosses, links, nodes};
use crate::map::{Graph, Step, Tunnel};
use crate::{FlowId, Metric, NodeId, PathId, PathTest, Time};

#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub(super) steps: Vec<Step>,
    /// Never empty.
    pub(super) suspects: BTreeSet<Tunnel>,
    /// The flows that the path fails, or `None` for all.
    pub(super) flows: Option<BTreeSet<FlowId>>,
    pub(super) found: Time,
    /// When one of those flows was last seen running.
    pub(super) needed: Time,
    /// When the map last had all the suspects.
    pub(super) mapped: Time,
    /// The path itself passed its last test.
    pub(super) mended: bool,
    pub(super) tests: usize,
}

impl Fault {
    pub(super) fn hits(&self, flow: FlowId) -> bool {
        self.flows.as_ref().is_none_or(|flows| flows.contains(&flow))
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
        round.unwrap_or_else(|| self.steps.clone())
    }
}

#[derive(Clone, Debug)]
pub(super) struct Test {
    pub(super) steps: Vec<Step>,
    pub(super) flow: FlowId,
    /// The packets sent and lost. `None` until the first receipt, which may count those of the test before.
    pub(super) tally: Option<(u32, u32)>,
}

/// A route's dark paths.
#[derive(Clone, Debug, Default)]
pub(super) struct Faults {
    pub(super) known: Vec<Fault>,
    pub(super) test: Option<Test>,
    pub(super) next_escape: Time,
}

impl Faults {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub fn suspects(&self) -> impl Iterator<Item = Tunnel> {
        self.known.iter().flat_map(|fault| fault.suspects.iter().copied())
    }

    /// Whether the flow must not be moved onto the tunnel.
    pub fn bars(&self, flow: FlowId, tunnel: Tunnel) -> bool {
        self.known.iter().any(|fault| fault.hits(flow) && fault.suspects.contains(&tunnel))
    }

    /// Whether the path may be dark for any new flow.
    pub(super) fn closes(&self, id: PathId, path: &[Step]) -> bool {
        self.known.iter().any(|fault| fault.flows.is_none() && fault.threatens(id, path))
    }

    pub(super) fn darkens(&self, flow: FlowId, id: PathId, path: &[Step]) -> bool {
        self.known.iter().any(|fault| !fault.mended && fault.hits(flow) && fault.threatens(id, path))
    }

    /// Whether some path is still dark for the flow, which must therefore keep to a detour.
    pub(super) fn has_fled(&self, flow: FlowId) -> bool {
        self.darkens(flow, PathId::VECTOR, &[])
    }

    pub(super) fn test(&self) -> Option<PathTest> {
        self.test.as_ref().map(|test| PathTest { links: links(&test.steps), flow: test.flow })
    }

    /// Each dark path, as the nodes after this one.
    pub fn views(&self) -> Vec<Vec<NodeId>> {
        self.known.iter().map(|fault| nodes(&fault.steps)).collect()
    }
}
