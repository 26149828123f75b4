//! What the scenario and the operators do to the network and when, arranged for look-up by time.

use std::cmp::Reverse;
use std::ops::Range;

use neap_scenario::{
    Action, DirIx, FlowIx, Nanos, Network, NodeIx, PacketKind, Params, QueueIx, Rule, SECOND, Scenario,
    Throttle, TunnelIx,
};

use crate::Delays;
use crate::paths::Path;
use crate::terms::SOUND_DRIFT_PPM;
use crate::terms::drops_most;

/// The label of the largest component. Giving it a fixed one keeps most nodes' histories empty.
const MAINLAND: u32 = u32::MAX;

pub struct Timeline<'a> {
    pub scenario: &'a Scenario,
    /// The size of a packet of no particular flow.
    pub packet_bytes: usize,
    pub largest_packet: usize,
    pub delays: Delays,
    /// The distinct times of the events.
    pub instants: Vec<Nanos>,
    /// The distinct times at which the daemons opened or closed a tunnel. None of them is an event, so none excuses anything.
    pub openings: Vec<Nanos>,
    /// The distinct times of the events and the drains.
    upsets: Vec<Nanos>,
    /// The distinct times at which topology or load changes, time 0 included.
    changes: Vec<Nanos>,
    nodes: Vec<NodeHistory>,
    tunnels: Vec<TunnelHistory>,
    /// Whether a flow's ends may be connected although the nodes' labels differ: some tunnel fails for some packets while
    /// others pass, or is found.
    labels_are_partial: bool,
}

#[derive(Clone, Default)]
struct NodeHistory {
    /// Each event and drain that names it.
    upsets: Vec<Nanos>,
    /// Its component, over the tunnels that work for every flow.
    labels: Vec<(Nanos, u32)>,
    running: Vec<(Nanos, bool)>,
    throttles: Vec<(Nanos, Option<Throttle>)>,
    drained: Vec<(Nanos, bool)>,
}

#[derive(Clone, Default)]
struct TunnelHistory {
    upsets: Vec<Nanos>,
    /// For each direction, when it stops and starts carrying packets, alternately.
    toggles: [Vec<Nanos>; 2],
    underlays: Vec<(Nanos, [Params; 2])>,
    /// Of a possible tunnel: when it was opened and closed.
    open: Vec<(Nanos, bool)>,
    /// By each of its ends.
    drained: [Vec<(Nanos, bool)>; 2],
}

/// The entry of a history that is in force at `time`.
pub fn in_force<T>(history: &[(Nanos, T)], time: Nanos) -> Option<&T> {
    history[..history.partition_point(|entry| entry.0 <= time)].last().map(|entry| &entry.1)
}

/// The part of some sorted times that lies in `during`.
fn within<'t>(times: &'t [Nanos], during: &Range<Nanos>) -> &'t [Nanos] {
    let later = &times[times.partition_point(|&at| at < during.start)..];
    &later[..later.partition_point(|&at| at < during.end)]
}

fn insert_once(times: &mut Vec<Nanos>, at: Nanos) {
    if let Err(place) = times.binary_search(&at) {
        times.insert(place, at);
    }
}

/// The parts of `during` in which something `holds` that changes only at the sorted `edges`.
fn parts(edges: &[Nanos], during: Range<Nanos>, holds: impl Fn(Nanos) -> bool) -> Vec<Range<Nanos>> {
    let (mut parts, mut from) = (Vec::<Range<Nanos>>::new(), during.start);
    for &until in within(edges, &during).iter().chain([&during.end]) {
        if from < until && holds(from) {
            let start = parts.pop_if(|last| last.end == from).map_or(from, |last| last.start);
            parts.push(start..until);
        }
        from = until;
    }
    parts
}

impl<'a> Timeline<'a> {
    pub fn new(scenario: &'a Scenario, packet_bytes: usize, delays: Delays) -> Self {
        let unsound = scenario.nodes.iter().any(|node| node.clock_drift_ppm.abs() > SOUND_DRIFT_PPM);
        let mut instants: Vec<_> = scenario.events.iter().map(|event| event.at).collect();
        instants.dedup();
        let load = scenario.flows.iter().flat_map(|flow| [flow.start, flow.stop]);
        let mut changes: Vec<_> =
            load.chain(instants.iter().copied()).chain([0]).filter(|&at| at < scenario.duration).collect();
        changes.sort_unstable();
        changes.dedup();
        let mut timeline = Self {
            scenario,
            packet_bytes,
            delays: if unsound && delays == Delays::OneWay { Delays::Either } else { delays },
            largest_packet: scenario
                .flows
                .iter()
                .map(|flow| flow.tunnel_bytes(packet_bytes))
                .fold(packet_bytes, usize::max),
            upsets: instants.clone(),
            instants,
            openings: Vec::new(),
            changes,
            nodes: vec![NodeHistory::default(); scenario.nodes.len()],
            tunnels: vec![TunnelHistory::default(); scenario.tunnels.len()],
            labels_are_partial: false,
        };
        timeline.replay();
        timeline
    }

    fn replay(&mut self) {
        let (scenario, largest) = (self.scenario, self.largest_packet);
        let mut network = Network::new(scenario);
        (0..scenario.tunnels.len()).for_each(|tunnel| self.note_tunnel(&network, tunnel, 0));
        self.note_components(&network, largest, 0);
        for events in scenario.events.chunk_by(|x, y| x.at == y.at) {
            let at = events[0].at;
            for event in events {
                network.apply(&event.action);
                match event.action {
                    Action::Cut { dir, .. } => self.note_tunnel_event(&network, dir / 2, at),
                    Action::Mend { tunnel } => self.note_tunnel_event(&network, tunnel, at),
                    Action::Set { tunnel, params } => {
                        self.tunnels[tunnel].underlays.push((at, params));
                        self.note_tunnel_event(&network, tunnel, at);
                    }
                    Action::Throttle { node, throttle } => {
                        self.nodes[node].throttles.push((at, throttle));
                        self.nodes[node].upsets.push(at);
                    }
                    Action::Kill { node }
                    | Action::Stop { node }
                    | Action::Start { node, .. }
                    | Action::Pause { node }
                    | Action::Resume { node } => {
                        self.nodes[node].running.push((at, network.is_running(node)));
                        self.nodes[node].upsets.push(at);
                        scenario.nodes[node]
                            .links
                            .iter()
                            .for_each(|l| self.note_tunnel(&network, l.1 / 2, at));
                    }
                }
            }
            self.note_components(&network, largest, at);
        }
        self.labels_are_partial = scenario.discover.is_some()
            || (0..scenario.dirs())
                .any(|dir| self.all_params(dir).any(|params| drops_most(params, params.worst_kind(largest))));
    }

    fn note_tunnel_event(&mut self, network: &Network, tunnel: TunnelIx, at: Nanos) {
        self.tunnels[tunnel].upsets.push(at);
        self.note_tunnel(network, tunnel, at);
    }

    fn note_tunnel(&mut self, network: &Network, tunnel: TunnelIx, at: Nanos) {
        for (dir, toggles) in (2 * tunnel..).zip(&mut self.tunnels[tunnel].toggles) {
            if network.carries(dir) != toggles.len().is_multiple_of(2) {
                toggles.push(at);
            }
        }
    }

    fn note_components(&mut self, network: &Network, bytes: usize, at: Nanos) {
        let passes = |dir| !drops_most(network.params(dir), network.params(dir).worst_kind(bytes));
        let labels = network.components_over(|tunnel| passes(2 * tunnel) && passes(2 * tunnel + 1));
        let mut sizes = vec![0u32; labels.len()];
        labels.iter().for_each(|&label| sizes[label as usize] += 1);
        let largest = (0..labels.len() as u32).min_by_key(|&label| Reverse(sizes[label as usize]));
        for (node, label) in self.nodes.iter_mut().zip(labels) {
            let label = if Some(label) == largest { MAINLAND } else { label };
            if label != node.labels.last().map_or(MAINLAND, |last| last.1) {
                node.labels.push((at, label));
            }
        }
    }

    /// An operator drained or undrained `node`, or its tunnel `dir`. A drain ends with its daemon.
    pub fn add_drain(&mut self, at: Nanos, node: NodeIx, dir: Option<DirIx>, drained: bool) {
        let restart = self.scenario.events.iter().find(|event| {
            event.at > at && matches!(event.action, Action::Start { node: it, .. } if it == node)
        });
        let (upsets, history) = match dir {
            Some(dir) => {
                let tunnel = &mut self.tunnels[dir / 2];
                (&mut tunnel.upsets, &mut tunnel.drained[dir % 2])
            }
            None => {
                let node = &mut self.nodes[node];
                (&mut node.upsets, &mut node.drained)
            }
        };
        history.extend([(at, drained)].into_iter().chain(restart.map(|restart| (restart.at, false))));
        history.sort_by_key(|entry| entry.0);
        [upsets, &mut self.upsets, &mut self.changes].into_iter().for_each(|times| insert_once(times, at));
    }

    /// The daemons opened or closed a possible tunnel. Calls must come in order of time for each. Says whether that is news.
    pub fn set_open(&mut self, at: Nanos, tunnel: TunnelIx, is_open: bool) -> bool {
        let is_news = self.is_open(tunnel, Nanos::MAX) != is_open;
        if is_news {
            self.tunnels[tunnel].open.push((at, is_open));
            insert_once(&mut self.openings, at);
        }
        is_news
    }

    pub fn is_open(&self, tunnel: TunnelIx, time: Nanos) -> bool {
        !self.scenario.tunnels[tunnel].is_possible
            || in_force(&self.tunnels[tunnel].open, time) == Some(&true)
    }

    pub fn openings_of(&self, tunnel: TunnelIx) -> &[(Nanos, bool)] {
        &self.tunnels[tunnel].open
    }

    /// The size of a flow's packets on a tunnel.
    pub fn bytes(&self, flow: FlowIx) -> usize {
        self.scenario.flows[flow].tunnel_bytes(self.packet_bytes)
    }

    pub fn kind(&self, flow: FlowIx) -> PacketKind {
        self.scenario.flows[flow].packet_kind(self.packet_bytes)
    }

    pub fn rule(&self, flow: FlowIx) -> &'a Rule {
        &self.scenario.rules[self.scenario.flows[flow].rule]
    }

    /// What the path's metered tunnels count for under the flow's rule.
    pub fn price(&self, flow: FlowIx, path: &Path) -> Nanos {
        path.dirs().map(|dir| self.rule(flow).price(self.scenario, dir)).sum()
    }

    /// The flow's rate on a tunnel, headers included.
    pub fn load_bps(&self, flow: FlowIx) -> f64 {
        let spec = &self.scenario.flows[flow];
        spec.rate_bps * spec.packet_bytes.map_or(1.0, |inner| self.bytes(flow) as f64 / inner as f64)
    }

    /// How many of the instants have passed at `time`. No event falls within a phase.
    pub fn phase(&self, time: Nanos) -> usize {
        self.instants.partition_point(|&at| at <= time)
    }

    /// The time around `time` in which no tunnel is opened or closed either, as far as that is known yet.
    pub fn unchanged_around(&self, time: Nanos) -> Range<Nanos> {
        [&self.instants, &self.openings].into_iter().fold(0..Nanos::MAX, |phase, edges| {
            let (passed, coming) = edges.split_at(edges.partition_point(|&at| at <= time));
            passed.last().map_or(phase.start, |&at| at.max(phase.start))
                ..coming.first().map_or(phase.end, |&at| at.min(phase.end))
        })
    }

    /// The events from one time up to and including another.
    pub fn actions(&self, from: Nanos, through: Nanos) -> impl Iterator<Item = &'a Action> + use<'a> {
        let events = &self.scenario.events;
        let first = events.partition_point(|event| event.at < from);
        events[first..].iter().take_while(move |event| event.at <= through).map(|event| &event.action)
    }

    /// The times of the events and drains anywhere.
    pub fn upsets(&self, during: &Range<Nanos>) -> &[Nanos] {
        within(&self.upsets, during)
    }

    /// Whether an event or a drain names the node.
    pub fn node_upset(&self, node: NodeIx, during: &Range<Nanos>) -> bool {
        !within(&self.nodes[node].upsets, during).is_empty()
    }

    /// Whether an event or a drain names the direction's tunnel, or either of its ends.
    pub fn dir_upset(&self, dir: DirIx, during: &Range<Nanos>) -> bool {
        let (from, to) = self.scenario.ends(dir);
        !within(&self.tunnels[dir / 2].upsets, during).is_empty()
            || self.node_upset(from, during)
            || self.node_upset(to, during)
    }

    /// When `node` is first killed, stopped or paused, from one time up to and including another.
    pub fn halt(&self, node: NodeIx, from: Nanos, through: Nanos) -> Option<Nanos> {
        let mut halts = self.nodes[node].running.iter().filter(|entry| !entry.1).map(|entry| entry.0);
        halts.find(|at| (from..=through).contains(at))
    }

    fn is_running(&self, node: NodeIx, time: Nanos) -> bool {
        in_force(&self.nodes[node].running, time) != Some(&false)
    }

    pub fn throttle(&self, node: NodeIx, time: Nanos) -> Option<Throttle> {
        *in_force(&self.nodes[node].throttles, time)?
    }

    /// Whether an operator has asked that traffic from `source` keep off `dir`.
    pub fn is_drained(&self, source: NodeIx, dir: DirIx, time: Nanos) -> bool {
        let drained = |history: &Vec<_>| in_force(history, time) == Some(&true);
        let (sender, _) = self.scenario.ends(dir);
        self.tunnels[dir / 2].drained.iter().any(drained)
            || sender != source
                && (self.scenario.nodes[sender].drained || drained(&self.nodes[sender].drained))
    }

    pub fn params(&self, dir: DirIx, time: Nanos) -> &Params {
        let first = &self.scenario.tunnels[dir / 2].params;
        &in_force(&self.tunnels[dir / 2].underlays, time).unwrap_or(first)[dir % 2]
    }

    /// Every state that the direction's underlay has in the run.
    pub fn all_params(&self, dir: DirIx) -> impl Iterator<Item = &Params> {
        let later = self.tunnels[dir / 2].underlays.iter().map(|entry| &entry.1);
        [&self.scenario.tunnels[dir / 2].params].into_iter().chain(later).map(move |both| &both[dir % 2])
    }

    pub fn queue(&self, dir: DirIx, time: Nanos) -> QueueIx {
        self.scenario.queue(dir, self.params(dir, time))
    }

    /// Whether the direction has failed for such packets.
    pub fn has_failed(&self, dir: DirIx, kind: PacketKind, time: Nanos) -> bool {
        let toggled = self.tunnels[dir / 2].toggles[dir % 2].partition_point(|&at| at <= time);
        !toggled.is_multiple_of(2) || drops_most(self.params(dir, time), kind)
    }

    /// The times at which the direction goes from working to failed for such packets, in no order.
    pub fn failures(&self, dir: DirIx, kind: PacketKind) -> impl Iterator<Item = Nanos> {
        let TunnelHistory { toggles, underlays, .. } = &self.tunnels[dir / 2];
        let times = toggles[dir % 2].iter().copied().chain(underlays.iter().map(|entry| entry.0));
        times.filter(move |&at| {
            at > 0 && self.has_failed(dir, kind, at) && !self.has_failed(dir, kind, at - 1)
        })
    }

    /// When the direction failed for such packets, if it has not worked since. A fault of the underlay that
    /// began during a cut or a node's absence, and has outlasted it, is a failure of its own.
    pub fn failed_since(&self, dir: DirIx, kind: PacketKind, time: Nanos) -> Option<Nanos> {
        let TunnelHistory { toggles, underlays, .. } = &self.tunnels[dir / 2];
        let carries = toggles[dir % 2].partition_point(|&at| at <= time).is_multiple_of(2);
        let drops = |at| drops_most(self.params(dir, at), kind);
        let onsets = underlays
            .iter()
            .map(|entry| entry.0)
            .filter(|&at| carries && at > 0 && drops(at) && !drops(at - 1));
        let since = || self.failures(dir, kind).chain(onsets).filter(|&at| at <= time).max().unwrap_or(0);
        self.has_failed(dir, kind, time).then(since)
    }

    /// The parts of `during` in which the underlay of a direction drops most of such packets.
    pub fn lossy_parts(&self, dir: DirIx, kind: PacketKind, during: Range<Nanos>) -> Vec<Range<Nanos>> {
        parts(&self.tunnels[dir / 2].upsets, during, |at| drops_most(self.params(dir, at), kind))
    }

    /// The same for any flow's packets.
    pub fn parts_lossy_for_any(&self, dir: DirIx, during: Range<Nanos>) -> Vec<Range<Nanos>> {
        let drops = |params: &Params| drops_most(params, params.worst_kind(self.largest_packet));
        parts(&self.tunnels[dir / 2].upsets, during, |at| drops(self.params(dir, at)))
    }

    /// Whether the tunnel was open, and it and both its ends carried control packets, without a break from one time through another.
    pub fn worked_throughout(&self, tunnel: TunnelIx, from: Nanos, through: Nanos) -> bool {
        let TunnelHistory { toggles, open, .. } = &self.tunnels[tunnel];
        let stays_open = self.is_open(tunnel, from) && open.iter().all(|it| it.0 <= from || it.0 > through);
        stays_open
            && toggles.iter().all(|toggles| {
                let passed = toggles.partition_point(|&at| at <= from);
                passed.is_multiple_of(2) && toggles.get(passed).is_none_or(|&next| next > through)
            })
    }

    /// The time that a packet takes to cross the empty direction, if it can be routed there.
    pub fn empty_delay(&self, dir: DirIx, kind: PacketKind, time: Nanos) -> Option<Nanos> {
        let params = self.params(dir, time);
        let usable = self.worked_throughout(dir / 2, time, time) && !drops_most(params, kind);
        usable.then(|| params.empty_delay(kind.bytes))
    }

    /// Whether two different nodes are alive, and connected by tunnels that work for every flow.
    pub fn joined(&self, a: NodeIx, b: NodeIx, time: Nanos) -> bool {
        let label = |node: NodeIx| in_force(&self.nodes[node].labels, time).copied().unwrap_or(MAINLAND);
        let passes = |dir| {
            self.empty_delay(dir, self.params(dir, time).worst_kind(self.largest_packet), time).is_some()
        };
        self.scenario.joins([a, b], label, |tunnel| passes(2 * tunnel) && passes(2 * tunnel + 1))
    }

    /// Whether the flow's ends are alive, and connected by tunnels that its rule allows and that have not failed for it.
    pub fn connected(&self, flow: FlowIx, time: Nanos) -> bool {
        let (from, to) = (self.scenario.flows[flow].from, self.scenario.flows[flow].to);
        let reaches = || self.is_running(to, time) && self.reaches(flow, time);
        match self.joined(from, to, time) {
            true => !self.rule(flow).is_bound() || reaches(),
            false => self.labels_are_partial && reaches(),
        }
    }

    fn reaches(&self, flow: FlowIx, time: Nanos) -> bool {
        let (from, to, kind) =
            (self.scenario.flows[flow].from, self.scenario.flows[flow].to, self.kind(flow));
        let (mut seen, mut open) = (vec![false; self.nodes.len()], vec![from]);
        while let Some(node) = open.pop().filter(|_| !seen[to]) {
            for &(next, dir) in &self.scenario.nodes[node].links {
                if !seen[next]
                    && self.scenario.may_enter(next, to)
                    && self.rule(flow).allows(self.scenario, dir)
                    && self.empty_delay(dir, kind, time).is_some()
                {
                    seen[next] = true;
                    open.push(next);
                }
            }
        }
        seen[to]
    }

    pub fn connected_parts(&self, flow: FlowIx, during: Range<Nanos>) -> Vec<Range<Nanos>> {
        parts(&self.instants, during, |at| self.connected(flow, at))
    }

    /// The last change of topology or load.
    pub fn last_change(&self) -> Nanos {
        self.changes[self.changes.len() - 1]
    }

    /// The next event or drain after `time`, or else the end.
    pub fn next_upset(&self, time: Nanos) -> Nanos {
        self.upsets(&(time + 1..Nanos::MAX)).first().copied().unwrap_or(self.scenario.duration)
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
