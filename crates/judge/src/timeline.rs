//! What the scenario does to the network and when, arranged for look-up by time.

use std::cmp::Reverse;
use std::ops::Range;

use neap_scenario::{Action, DirIx, Nanos, Network, NodeIx, Params, SECOND, Scenario};

/// How long after a change the network counts as steady, and so how long Repair may take.
pub const SETTLING: Nanos = 10 * SECOND;
/// How long the news of an event may take to arrive.
pub const NOTICING: Nanos = 3 * SECOND;
/// The label of the largest component. Giving it a fixed one keeps most nodes' histories empty.
const MAINLAND: u32 = u32::MAX;

pub struct Timeline<'a> {
    pub scenario: &'a Scenario,
    /// The distinct times of the events.
    pub instants: Vec<Nanos>,
    /// The distinct times at which topology or load changes, time 0 included.
    changes: Vec<Nanos>,
    /// For each direction, when it stops and starts carrying packets, alternately.
    toggles: Vec<Vec<Nanos>>,
    /// For each node, each time that its component's label changes.
    labels: Vec<Vec<(Nanos, u32)>>,
    /// For each node, when it is killed, stopped or paused.
    halts: Vec<Vec<Nanos>>,
    /// For each tunnel, its `set` events.
    underlays: Vec<Vec<(Nanos, [Params; 2])>>,
}

/// The entry of a history that is in force at `time`.
fn in_force<T>(history: &[(Nanos, T)], time: Nanos) -> Option<&T> {
    history[..history.partition_point(|entry| entry.0 <= time)].last().map(|entry| &entry.1)
}

impl<'a> Timeline<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut instants: Vec<_> = scenario.events.iter().map(|event| event.at).collect();
        instants.dedup();
        let load = scenario.flows.iter().flat_map(|flow| [flow.start, flow.stop]);
        let mut changes: Vec<_> =
            load.chain(instants.iter().copied()).chain([0]).filter(|&at| at < scenario.duration).collect();
        changes.sort_unstable();
        changes.dedup();
        let mut timeline = Self {
            scenario,
            instants,
            changes,
            toggles: vec![Vec::new(); scenario.dirs()],
            labels: vec![Vec::new(); scenario.nodes.len()],
            halts: vec![Vec::new(); scenario.nodes.len()],
            underlays: vec![Vec::new(); scenario.tunnels.len()],
        };
        timeline.replay();
        timeline
    }

    fn replay(&mut self) {
        let scenario = self.scenario;
        let mut network = Network::new(scenario);
        (0..scenario.tunnels.len()).for_each(|tunnel| _ = self.note_tunnel(&network, tunnel, 0));
        self.note_components(&network, 0);
        for events in scenario.events.chunk_by(|x, y| x.at == y.at) {
            let (at, mut toggled) = (events[0].at, false);
            for event in events {
                network.apply(&event.action);
                if let Action::Kill { node } | Action::Stop { node } | Action::Pause { node } = event.action {
                    self.halts[node].push(at);
                }
                let tunnels = match event.action {
                    Action::Cut { dir, .. } => vec![dir / 2],
                    Action::Mend { tunnel } => vec![tunnel],
                    Action::Set { tunnel, params } => {
                        self.underlays[tunnel].push((at, params));
                        vec![tunnel]
                    }
                    Action::Kill { node }
                    | Action::Stop { node }
                    | Action::Start { node, .. }
                    | Action::Pause { node }
                    | Action::Throttle { node, .. }
                    | Action::Resume { node } => scenario.nodes[node].links.iter().map(|l| l.1 / 2).collect(),
                };
                tunnels.into_iter().for_each(|tunnel| toggled |= self.note_tunnel(&network, tunnel, at));
            }
            if toggled {
                self.note_components(&network, at);
            }
        }
    }

    /// Returns whether either direction stopped or started carrying packets.
    fn note_tunnel(&mut self, network: &Network, tunnel: usize, at: Nanos) -> bool {
        let mut toggled = false;
        for dir in [2 * tunnel, 2 * tunnel + 1] {
            if network.carries(dir) != self.toggles[dir].len().is_multiple_of(2) {
                self.toggles[dir].push(at);
                toggled = true;
            }
        }
        toggled
    }

    fn note_components(&mut self, network: &Network, at: Nanos) {
        let labels = network.components();
        let mut sizes = vec![0u32; labels.len()];
        labels.iter().for_each(|&label| sizes[label as usize] += 1);
        let largest = (0..labels.len() as u32).min_by_key(|&label| Reverse(sizes[label as usize]));
        for (history, label) in self.labels.iter_mut().zip(labels) {
            let label = if Some(label) == largest { MAINLAND } else { label };
            if label != history.last().map_or(MAINLAND, |last| last.1) {
                history.push((at, label));
            }
        }
    }

    /// Notes a change of topology that is no event of the scenario.
    pub fn add_change(&mut self, at: Nanos) {
        if let Err(place) = self.changes.binary_search(&at) {
            self.changes.insert(place, at);
        }
    }

    /// How many of the instants have passed at `time`. The network does not change within a phase.
    pub fn phase(&self, time: Nanos) -> usize {
        self.instants.partition_point(|&at| at <= time)
    }

    /// The events from one time up to and including another.
    pub fn actions(&self, from: Nanos, through: Nanos) -> impl Iterator<Item = &'a Action> + use<'a> {
        let events = &self.scenario.events;
        let first = events.partition_point(|event| event.at < from);
        events[first..].iter().take_while(move |event| event.at <= through).map(|event| &event.action)
    }

    /// When `node` is first killed, stopped or paused, from one time up to and including another.
    pub fn halt(&self, node: NodeIx, from: Nanos, through: Nanos) -> Option<Nanos> {
        let halts = &self.halts[node];
        halts.get(halts.partition_point(|&at| at < from)).copied().filter(|&at| at <= through)
    }

    pub fn params(&self, dir: DirIx, time: Nanos) -> &Params {
        &in_force(&self.underlays[dir / 2], time).unwrap_or(&self.scenario.tunnels[dir / 2].params)[dir % 2]
    }

    /// The times after `after`, up to and including `through`, at which `dir` stopped carrying packets.
    pub fn failures(&self, dir: DirIx, after: Nanos, through: Nanos) -> impl Iterator<Item = Nanos> {
        self.toggles[dir].iter().step_by(2).copied().filter(move |&at| after < at && at <= through)
    }

    /// Whether the tunnel and both its ends worked without a break from one time through another.
    pub fn worked_throughout(&self, tunnel: usize, from: Nanos, through: Nanos) -> bool {
        self.toggles[2 * tunnel..][..2].iter().all(|toggles| {
            let passed = toggles.partition_point(|&at| at <= from);
            passed.is_multiple_of(2) && toggles.get(passed).is_none_or(|&next| next > through)
        })
    }

    /// Whether two different nodes are alive and connected.
    pub fn connected(&self, a: NodeIx, b: NodeIx, time: Nanos) -> bool {
        let label = |node: NodeIx| in_force(&self.labels[node], time).copied().unwrap_or(MAINLAND);
        label(a) == label(b)
    }

    /// The parts of `during` in which two nodes are alive and connected.
    pub fn connected_parts(&self, a: NodeIx, b: NodeIx, during: Range<Nanos>) -> Vec<Range<Nanos>> {
        let relabelled = self.labels[a].iter().chain(&self.labels[b]).map(|entry| entry.0);
        let mut edges: Vec<_> =
            relabelled.filter(|at| during.contains(at)).chain([during.start, during.end]).collect();
        edges.sort_unstable();
        edges.dedup();
        let mut parts: Vec<Range<Nanos>> = Vec::new();
        for edge in edges.windows(2).filter(|edge| !during.is_empty() && self.connected(a, b, edge[0])) {
            match parts.last_mut() {
                Some(last) if last.end == edge[0] => last.end = edge[1],
                _ => parts.push(edge[0]..edge[1]),
            }
        }
        parts
    }

    /// A number for the steady period that `time` lies in.
    pub fn steady_period(&self, time: Nanos) -> Option<usize> {
        let period = self.changes.partition_point(|&at| at <= time) - 1;
        (time >= self.changes[period] + SETTLING && time <= self.scenario.duration).then_some(period)
    }

    pub fn steady_throughout(&self, from: Nanos, until: Nanos) -> bool {
        self.steady_period(from).is_some_and(|period| self.steady_period(until) == Some(period))
    }

    pub fn steady_starts(&self) -> Vec<Nanos> {
        let ends = self.changes[1..].iter().chain([&self.scenario.duration]);
        let starts = self.changes.iter().map(|at| at + SETTLING);
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, _)| start).collect()
    }

    /// The last change of topology or load.
    pub fn last_change(&self) -> Nanos {
        self.changes[self.changes.len() - 1]
    }

    /// The next change of topology or load after `time`, or else the end.
    pub fn next_change(&self, time: Nanos) -> Nanos {
        let next = self.changes.partition_point(|&at| at <= time);
        self.changes.get(next).copied().unwrap_or(self.scenario.duration)
    }

    pub fn last_minute(&self) -> Range<Nanos> {
        self.scenario.duration.saturating_sub(60 * SECOND)..self.scenario.duration
    }

    /// The length of one entry of a time series: a second, or as many as keep a long run to 600 entries.
    pub fn step(&self) -> Nanos {
        self.scenario.duration.div_ceil(600 * SECOND) * SECOND
    }

    pub fn steps(&self) -> usize {
        self.scenario.duration.div_ceil(self.step()) as usize
    }

    /// The length of entry `index`, since the last may be cut short.
    pub fn step_len(&self, index: usize) -> Nanos {
        self.step().min(self.scenario.duration - index as u64 * self.step())
    }
}
