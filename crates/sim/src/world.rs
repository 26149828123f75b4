//! The whole simulated network, and the loop that drives it from the first start to the report.

use neap_core::{Counters, Law, LinkId, Router};
use neap_judge::{Judge, Mode, Report, Sample, Setup, TunnelSample};
use neap_scenario::{DirIx, FlowIx, FlowKind, MILLISECOND, Nanos, Network, NodeIx, SECOND, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::agenda::{Agenda, Task};
use crate::bulk::{self, Bulk};
use crate::clock::Clock;
use crate::counts::Ramp;
use crate::fluid::{Fluid, WorkList};
use crate::host::WAKE_LATENCY;
use crate::node::{Arriving, Inbound, Link, Node};
use crate::tables::Tables;
use crate::tracer::{self, Tracers};
use crate::wire::Wire;
use crate::{LAWS, Options, PACKET_BYTES, Progress, Trace, node_id};

/// How often flows follow the queues, and tracers are sent.
pub const TICK: Nanos = 10 * MILLISECOND;
/// How often the judge is given every flow's delay and loss. It is also given them just before each event.
const SAMPLE_GAP: Nanos = SECOND / 2;
const PROGRESS_GAP: Nanos = SECOND / 10;
/// The nodes' first starts are spread over this time, so that their timers are not in step.
const BOOT_SPREAD: Nanos = 50 * MILLISECOND;
/// A network that has not converged by then never will.
const CONVERGENCE_LIMIT: Nanos = 60 * SECOND;

pub struct World<'a, 'o> {
    pub scenario: &'a Scenario,
    /// Since the nodes were first started.
    pub now: Nanos,
    /// Whether the scenario's time 0 has come, and if so when it was.
    pub started: bool,
    pub zero: Nanos,
    pub agenda: Agenda,
    pub nodes: Vec<Node>,
    pub wires: Vec<Wire>,
    /// For each direction, the sender and its number for the link.
    senders: Vec<(NodeIx, usize)>,
    /// Directions whose queue is in use.
    busy: WorkList,
    pub tables: Tables<'a>,
    pub fluid: Fluid,
    pub tracers: Tracers,
    pub judge: Judge<'a>,
    /// Separate streams, so that more tracers, say, do not change what the routers see.
    pub start_rng: ChaCha8Rng,
    pub wire_rng: ChaCha8Rng,
    pub tracer_rng: ChaCha8Rng,
    pub law: Law,
    pub prepare: Option<&'o dyn Fn(&mut Router)>,
    pub trace: Option<Trace<'o>>,
    pub totals: Totals,
    /// Sent since `sampled`.
    pub control_bytes: u64,
    sampled: Nanos,
    invalid: Vec<String>,
    pub datagram: Vec<u8>,
    pub changed_dests: Vec<NodeIx>,
}

/// The report's `sim` section. It covers all nodes, from their first start.
#[derive(Default, Serialize)]
pub struct Totals {
    pub wakes: u64,
    pub control_packets: u64,
    pub duplicate_id_alarms: u64,
    malformed: u64,
    nonsense: u64,
    retransmissions: u64,
    link_downs: u64,
    route_changes: u64,
    requests_sent: u64,
    seqno_rises: u64,
    claims_sent: u64,
}

impl Totals {
    pub fn add(&mut self, counters: &Counters) {
        self.malformed += counters.malformed;
        self.nonsense += counters.nonsense;
        self.retransmissions += counters.retransmissions;
        self.link_downs += counters.link_downs;
        self.route_changes += counters.route_changes;
        self.requests_sent += counters.requests_sent;
        self.seqno_rises += counters.seqno_rises;
        self.claims_sent += counters.claims_sent;
    }
}

/// Something that happens at a known time of the scenario. At one instant, they happen in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cue {
    Anticipate(usize),
    CheckTables,
    Sample,
    Event(usize),
    FlowStops(FlowIx),
    FlowStarts(FlowIx),
}

impl<'a, 'o> World<'a, 'o> {
    pub fn new(scenario: &'a Scenario, options: Options<'o>) -> Self {
        let seed = options.seed.unwrap_or(scenario.seed);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut senders = vec![(0, 0); scenario.dirs()];
        for (at, node) in scenario.nodes.iter().enumerate() {
            for (link, &(_, dir)) in node.links.iter().enumerate() {
                senders[dir] = (at, link);
            }
        }
        let (mut agenda, mut nodes) = (Agenda::default(), Vec::new());
        for (at, spec) in scenario.nodes.iter().enumerate() {
            let link = |&(far, dir): &(NodeIx, DirIx)| Link {
                dir: dir as u32,
                far_node: far as u32,
                far_link: senders[dir ^ 1].1 as u16,
                ..Link::default()
            };
            let clock = Clock::new(rng.random_range(0..1 << 42), spec.clock_drift_ppm);
            nodes.push(Node::new(spec.links.iter().map(link).collect(), clock));
            agenda.add(rng.random_range(0..BOOT_SPREAD), Task::Boot(at as u32));
        }
        let (subject, law) = (LAWS[options.law].0.into(), LAWS[options.law].1);
        let setup = Setup { mode: Mode::Sim, subject, seed, packet_bytes: PACKET_BYTES, sees_tables: true };
        Self {
            scenario,
            now: 0,
            started: false,
            zero: 0,
            agenda,
            nodes,
            wires: scenario.tunnels.iter().flat_map(|tunnel| tunnel.params).map(Wire::new).collect(),
            senders,
            busy: WorkList::new(scenario.dirs()),
            tables: Tables::new(scenario),
            fluid: Fluid::new(scenario, &mut rng),
            tracers: Tracers::new(scenario.flows.len()),
            judge: Judge::new(scenario, setup),
            start_rng: ChaCha8Rng::from_rng(&mut rng),
            wire_rng: ChaCha8Rng::from_rng(&mut rng),
            tracer_rng: ChaCha8Rng::from_rng(&mut rng),
            law,
            prepare: options.prepare,
            trace: options.trace,
            totals: Totals::default(),
            control_bytes: 0,
            sampled: 0,
            invalid: Vec::new(),
            datagram: Vec::new(),
            changed_dests: Vec::new(),
        }
    }

    /// The scenario's time. What happens before time 0 is reported as at it.
    pub fn time(&self) -> Nanos {
        if self.started { self.now - self.zero } else { 0 }
    }

    pub fn run(mut self, progress: &mut dyn FnMut(Progress)) -> Report {
        if self.converge(progress) {
            self.judge.converged(self.now);
        }
        self.play(progress);
        self.compare_tables();
        for router in self.nodes.iter().filter_map(|node| node.router.as_ref()) {
            self.totals.add(router.counters());
        }
        if let Some(trace) = &mut self.trace {
            trace.slowest_flows(self.scenario, self.now, &self.nodes, &self.wires, &self.fluid);
            self.invalid
                .extend(trace.finish().err().map(|error| format!("the trace is incomplete: {error}")));
        }
        let mut report = self.judge.finish();
        report.invalid.append(&mut self.invalid);
        report.sim = serde_json::to_value(self.totals).ok();
        report
    }

    fn run_until(&mut self, limit: Nanos) {
        while let Some((at, task)) = self.agenda.next_before(limit) {
            self.now = at;
            match task {
                Task::Boot(node) => self.start_process(node as NodeIx, &[], 0.0),
                Task::Tracer(slot) => self.move_tracer(slot),
                Task::Timer(index) | Task::Packet(index) => {
                    let node = &self.nodes[index as NodeIx];
                    let timer = task == Task::Timer(index);
                    let due = if timer { node.timer == at } else { node.last_run < at - WAKE_LATENCY };
                    if due && node.is_running() {
                        self.run_node(index as NodeIx);
                    }
                }
            }
        }
        self.now = limit;
    }

    /// Runs until every node has a working route to, and the record of, every node that it can reach.
    fn converge(&mut self, progress: &mut dyn FnMut(Progress)) -> bool {
        let components = Network::new(self.scenario).components();
        let count = self.nodes.len();
        let mut laggard = 0;
        while self.now < CONVERGENCE_LIMIT {
            self.run_until(self.now + TICK);
            if self.now.is_multiple_of(PROGRESS_GAP) {
                progress(Progress::Converging(self.now));
            }
            // Loops are looked for elsewhere. Without them, a working hop at every node makes a working path.
            let knows = |at: NodeIx, dest: NodeIx| {
                let hops = self.tables.next_hops(at, dest, |dir| self.wires[dir].is_whole());
                hops.iter().fold(0, |buckets, hop| buckets | hop.1) == u64::MAX
                    && self.nodes[at]
                        .router
                        .as_ref()
                        .is_some_and(|router| router.record(node_id(dest)).is_some())
            };
            let ready = |at: NodeIx| {
                self.nodes[at].is_running()
                    && (0..count)
                        .all(|dest| dest == at || components[dest] != components[at] || knows(at, dest))
            };
            match (laggard..count).chain(0..laggard).find(|&at| !ready(at)) {
                Some(at) => laggard = at,
                None => return true,
            }
        }
        false
    }

    fn cues(&self) -> Vec<(Nanos, Cue)> {
        let mut cues: Vec<_> =
            self.judge.steady_starts().into_iter().map(|at| (at, Cue::CheckTables)).collect();
        for (index, event) in self.scenario.events.iter().enumerate() {
            cues.push((event.at.saturating_sub(tracer::LEAD), Cue::Anticipate(index)));
            cues.extend([(event.at, Cue::Sample), (event.at, Cue::Event(index))]);
        }
        for (index, flow) in self.scenario.flows.iter().enumerate() {
            cues.extend([(flow.start, Cue::FlowStarts(index)), (flow.stop, Cue::FlowStops(index))]);
        }
        cues.retain(|cue| cue.0 < self.scenario.duration);
        cues.sort_unstable();
        cues
    }

    /// Runs the scenario from its time 0 to its end.
    fn play(&mut self, progress: &mut dyn FnMut(Progress)) {
        (self.started, self.zero, self.sampled, self.control_bytes) = (true, self.now, self.now, 0);
        for node in &mut self.nodes {
            node.disk_at_zero = node.learned_capacities(self.now);
        }
        for wire in &mut self.wires {
            wire.take_offered(self.now);
        }
        let (scenario, bulk) = (self.scenario, Bulk::new(self.scenario));
        let mut cues = self.cues().into_iter().peekable();
        for tick in (0..scenario.duration).step_by(TICK as usize) {
            while let Some((at, cue)) = cues.next_if(|cue| cue.0 <= tick) {
                self.run_until(self.zero + at);
                self.act(cue);
                if cues.peek().is_none_or(|next| next.0 > at) {
                    self.settle_flows();
                }
            }
            self.run_until(self.zero + tick);
            if tick.is_multiple_of(SAMPLE_GAP) {
                self.sample();
            }
            if tick.is_multiple_of(bulk::STEP) {
                bulk.step(self.now, scenario, &mut self.fluid, &self.wires);
            }
            self.follow_queues();
            self.launch_tracers();
            if let Some(trace) = self.trace.as_mut().filter(|_| tick.is_multiple_of(SECOND)) {
                trace.links(scenario, tick, self.now, &self.nodes, &self.wires);
            }
            if tick.is_multiple_of(PROGRESS_GAP) {
                progress(Progress::Running(tick));
            }
        }
        for (at, cue) in cues {
            self.run_until(self.zero + at);
            self.act(cue);
            self.settle_flows();
        }
        self.run_until(self.zero + scenario.duration);
        self.sample();
    }

    fn act(&mut self, cue: Cue) {
        let time = self.time();
        match cue {
            Cue::Anticipate(event) => self.anticipate(self.scenario.events[event].action),
            Cue::Sample => self.sample(),
            Cue::CheckTables => {
                self.compare_tables();
                let works = |dir: DirIx| self.wires[dir].carries_data();
                self.judge.check_tables(time, |node, dest| self.tables.next_hops(node, dest, works));
            }
            Cue::Event(event) => {
                let action = self.scenario.events[event].action;
                if let Some(trace) = &mut self.trace {
                    trace.line(Some(time), format_args!("event {}", self.scenario.describe(&action)));
                }
                self.apply(action);
            }
            Cue::FlowStarts(index) => {
                let flow = &self.scenario.flows[index];
                let limit = if flow.kind == FlowKind::Bulk { bulk::FIRST_BPS } else { f64::INFINITY };
                self.fluid.set_rate(self.now, index, flow.rate_bps.min(limit));
                self.fluid.set_running(index, true);
                self.fluid.route(self.now, index, flow.from, &self.nodes, &self.wires);
                self.report_path(index);
            }
            Cue::FlowStops(index) => {
                self.fluid.set_rate(self.now, index, 0.0);
                self.fluid.set_running(index, false);
            }
        }
    }

    /// Moves the flows that something has touched, and tells the tunnels and the counters of their new loads.
    pub fn settle_flows(&mut self) {
        let now = self.now;
        while let Some(index) = self.fluid.to_route.pop() {
            let was_lit = self.fluid.flows[index].lit;
            let changed =
                self.fluid.route(now, index, self.scenario.flows[index].from, &self.nodes, &self.wires);
            let flow = &self.fluid.flows[index];
            if changed && flow.running {
                if let Some(trace) = &mut self.trace {
                    trace.flow(self.scenario, now - self.zero, index, flow, was_lit);
                }
                self.tracers.take_interest(now, index as u32);
                self.report_path(index);
            }
        }
        self.fluid.rate_flows(now);
        while let Some(dir) = self.fluid.changed_dirs.pop() {
            let (bps, (sender, link)) = (self.fluid.load_bps(dir), self.senders[dir]);
            self.nodes[sender].counts[link].sent.set_rate(now, bps);
            self.wires[dir].edit(now, |pipe| pipe.set_fluid(now, bps));
            self.post_ramp(dir);
            self.busy.add(dir as u32);
        }
    }

    fn report_path(&mut self, index: FlowIx) {
        let (time, flow) = (self.time(), &self.fluid.flows[index]);
        self.judge.flow_path(index, time, flow.path().as_deref());
        for dir in flow.dirs().skip(1) {
            self.judge.relayed(dir, time);
        }
    }

    /// Tells the far end of a direction how its data will arrive from now on.
    pub fn post_ramp(&mut self, dir: DirIx) {
        let ramp = self.wires[dir].next_ramp(self.now);
        self.post_data(dir, ramp);
    }

    pub fn post_data(&mut self, dir: DirIx, ramp: Option<Ramp>) {
        if let Some(ramp) = ramp {
            let (receiver, link) = self.senders[dir ^ 1];
            let inbound = Inbound { at: ramp.since, link: LinkId(link as u16), what: Arriving::Data(ramp) };
            self.nodes[receiver].post(self.now, inbound);
        }
    }

    /// Lets flows and counters follow the queues that are filling, overflowing or draining.
    fn follow_queues(&mut self) {
        let dirs: Vec<_> = std::iter::from_fn(|| self.busy.pop()).collect();
        for dir in dirs {
            self.fluid.follow_shares(dir, self.wires[dir].shares(self.now));
            self.post_ramp(dir);
            if self.wires[dir].is_busy(self.now) {
                self.busy.add(dir as u32);
            }
        }
        self.settle_flows();
    }

    /// Tells the judge what every tunnel and flow has carried since the last time.
    fn sample(&mut self) {
        let (now, at, span) = (self.now, self.sampled - self.zero, self.now - self.sampled);
        if span == 0 {
            return;
        }
        self.sampled = now;
        self.judge.control_bytes(at, std::mem::take(&mut self.control_bytes));
        let mut delays = Vec::with_capacity(self.wires.len());
        for (dir, wire) in self.wires.iter_mut().enumerate() {
            let (offered_bits, queue_delay) = (wire.take_offered(now), wire.pipe().queue_delay(now));
            self.judge.tunnel_sample(TunnelSample { dir, at, span, offered_bits, queue_delay });
            delays.push(wire.pipe().mean_delay(now, PACKET_BYTES));
        }
        for (index, (flow, spec)) in self.fluid.flows.iter_mut().zip(&self.scenario.flows).enumerate() {
            let (sent_bits, delivered_bits) = (flow.sent.take(now), flow.delivered.take(now));
            if spec.kind == FlowKind::Bulk {
                self.judge.bulk_delivered(at, delivered_bits);
            } else if sent_bits > 0.0 {
                let delay = flow.lit.then(|| flow.dirs().map(|dir| delays[dir]).sum());
                let (at, end) = (at.max(spec.start), spec.stop.min(at + span));
                self.judge.sample(Sample {
                    flow: index,
                    at,
                    span: end - at,
                    sent_bits,
                    delivered_bits,
                    delay,
                });
            }
        }
    }

    /// Every check of the tables relies on the routers telling of each change. This makes sure that they did.
    fn compare_tables(&mut self) {
        for (at, node) in self.nodes.iter().enumerate() {
            let Some(table) = node.table() else { continue };
            for dest in 0..self.nodes.len() {
                if self.tables.set_route(at, dest, table.next_hops(node_id(dest))) && self.invalid.is_empty()
                {
                    let [at, dest] = [at, dest].map(|node| &self.scenario.nodes[node].name);
                    self.invalid.push(format!("{at} changed its route to {dest} without an event"));
                }
            }
        }
    }
}
