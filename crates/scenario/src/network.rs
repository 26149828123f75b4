//! The state of a scenario's nodes and tunnels at one moment, and the paths that it allows.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::{Action, DirIx, Nanos, NodeIx, Params, QueueIx, Scenario, Throttle, TunnelIx};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    Running,
    Paused,
    /// Killed, or asked to stop. A stopping daemon may forward a little longer, but nothing may rely on it.
    Dead,
}

#[derive(Clone, Debug)]
pub struct Network<'a> {
    scenario: &'a Scenario,
    nodes: Vec<NodeState>,
    throttles: Vec<Option<Throttle>>,
    params: Vec<Params>,
    cut: Vec<bool>,
    /// By tunnel. A possible one is closed until it is said to be open.
    open: Vec<bool>,
}

impl Scenario {
    /// Whether a path to `dest` may lead into `node`.
    pub fn may_enter(&self, node: NodeIx, dest: NodeIx) -> bool {
        node == dest || self.nodes[node].transit
    }

    /// Whether a path joins two nodes, given the `label`s of [`Network::components_over`] the tunnels that `work`.
    /// A node that is never transit belongs to each component that it has a tunnel to, and joins none of them.
    pub fn joins(
        &self,
        [a, b]: [NodeIx; 2],
        label: impl Fn(NodeIx) -> u32,
        work: impl Fn(TunnelIx) -> bool,
    ) -> bool {
        let (label, work) = (&label, &work);
        let labels = |node: NodeIx, other: NodeIx| {
            let links = if self.nodes[node].transit { &[][..] } else { &self.nodes[node].links };
            let ways = links.iter().filter(move |&&(next, dir)| self.may_enter(next, other) && work(dir / 2));
            ways.map(|link| link.0).chain([node]).map(label)
        };
        labels(a, b).any(|ours| labels(b, a).any(|theirs| ours == theirs))
    }
}

impl<'a> Network<'a> {
    /// The network before any event.
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            nodes: vec![NodeState::Running; scenario.nodes.len()],
            throttles: vec![None; scenario.nodes.len()],
            params: scenario.tunnels.iter().flat_map(|tunnel| tunnel.params).collect(),
            cut: vec![false; scenario.dirs()],
            open: scenario.tunnels.iter().map(|tunnel| !tunnel.is_possible).collect(),
        }
    }

    /// The network after every event up to and including `time`.
    pub fn at(scenario: &'a Scenario, time: Nanos) -> Self {
        let mut network = Self::new(scenario);
        for event in scenario.events.iter().take_while(|event| event.at <= time) {
            network.apply(&event.action);
        }
        network
    }

    pub fn apply(&mut self, action: &Action) {
        match *action {
            Action::Cut { dir, one_way } => {
                self.cut[dir] = true;
                self.cut[dir ^ 1] |= !one_way;
            }
            Action::Mend { tunnel } => self.cut[2 * tunnel..][..2].fill(false),
            Action::Set { tunnel, params } => self.params[2 * tunnel..][..2].copy_from_slice(&params),
            Action::Kill { node } | Action::Stop { node } => self.nodes[node] = NodeState::Dead,
            Action::Start { node, .. } | Action::Resume { node } => self.nodes[node] = NodeState::Running,
            Action::Pause { node } => self.nodes[node] = NodeState::Paused,
            Action::Throttle { node, throttle } => self.throttles[node] = throttle,
        }
    }

    /// The same network with just these tunnels open.
    pub fn with_open(self, is_open: impl Fn(TunnelIx) -> bool) -> Self {
        Self { open: (0..self.open.len()).map(is_open).collect(), ..self }
    }

    pub fn scenario(&self) -> &'a Scenario {
        self.scenario
    }

    pub fn state(&self, node: NodeIx) -> NodeState {
        self.nodes[node]
    }

    pub fn is_running(&self, node: NodeIx) -> bool {
        self.nodes[node] == NodeState::Running
    }

    pub fn params(&self, dir: DirIx) -> &Params {
        &self.params[dir]
    }

    pub fn throttle(&self, node: NodeIx) -> Option<Throttle> {
        self.throttles[node]
    }

    /// The queue that `dir` enters, which other directions may share.
    pub fn queue(&self, dir: DirIx) -> QueueIx {
        self.scenario.queue(dir, &self.params[dir])
    }

    pub fn is_cut(&self, dir: DirIx) -> bool {
        self.cut[dir]
    }

    /// Whether a control packet can cross this direction, between two running nodes.
    pub fn carries(&self, dir: DirIx) -> bool {
        let (from, to) = self.scenario.ends(dir);
        !self.cut[dir] && self.params[dir].loss < 1.0 && self.is_running(from) && self.is_running(to)
    }

    /// Whether it is open, and both directions carry packets. No routing daemon can use a tunnel that works one way only.
    pub fn works(&self, tunnel: TunnelIx) -> bool {
        self.open[tunnel] && self.carries(2 * tunnel) && self.carries(2 * tunnel + 1)
    }

    /// A label for each node. Two transit nodes are alive and connected exactly if their labels are equal.
    /// Any other node has a label of its own, so ask [`Self::joins`].
    pub fn components(&self) -> Vec<u32> {
        self.components_over(|_| true)
    }

    /// The same over those working tunnels that `keep` accepts.
    pub fn components_over(&self, keep: impl Fn(TunnelIx) -> bool) -> Vec<u32> {
        let mut labels = vec![u32::MAX; self.nodes.len()];
        let mut open = Vec::new();
        for root in 0..labels.len() {
            if labels[root] == u32::MAX {
                labels[root] = root as u32;
                open.push(root);
            }
            while let Some(node) = open.pop() {
                for &(next, dir) in &self.scenario.nodes[node].links {
                    let relay = self.scenario.nodes[node].transit && self.scenario.nodes[next].transit;
                    if labels[next] == u32::MAX && relay && self.works(dir / 2) && keep(dir / 2) {
                        labels[next] = root as u32;
                        open.push(next);
                    }
                }
            }
        }
        labels
    }

    /// Whether two nodes are alive and connected, given the [`Self::components`].
    pub fn joins(&self, labels: &[u32], ends: [NodeIx; 2]) -> bool {
        self.scenario.joins(ends, |node| labels[node], |tunnel| self.works(tunnel))
    }

    /// For each node, the least total `weight` of a path of working tunnels to `dest`, and that path's first
    /// direction. It is `None` where there is no path, and at `dest`. A weight of `None` bars a direction.
    pub fn paths_to(&self, dest: NodeIx, weight: impl Fn(DirIx) -> Option<u64>) -> Vec<Option<(u64, DirIx)>> {
        let mut best = vec![None; self.nodes.len()];
        let mut open = BinaryHeap::from([Reverse((0, dest))]);
        while let Some(Reverse((total, node))) = open.pop() {
            if best[node].is_some_and(|(known, _)| known < total) || !self.scenario.may_enter(node, dest) {
                continue;
            }
            for &(before, back) in &self.scenario.nodes[node].links {
                let usable = before != dest && self.works(back / 2);
                let Some(step) = usable.then(|| weight(back ^ 1)).flatten() else { continue };
                if best[before].is_none_or(|(known, _)| total + step < known) {
                    best[before] = Some((total + step, back ^ 1));
                    open.push(Reverse((total + step, before)));
                }
            }
        }
        best
    }

    /// [`Self::paths_to`] by the mean delay of a packet of `bytes` with empty queues.
    pub fn fastest_to(&self, dest: NodeIx, bytes: usize) -> Vec<Option<(Nanos, DirIx)>> {
        self.paths_to(dest, |dir| Some(self.params[dir].empty_delay(bytes)))
    }
}
