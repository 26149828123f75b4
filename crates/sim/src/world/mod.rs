//! The whole simulated network, and the loop that drives it from the first start to the report.
//!
//! Time passes in windows. First the nodes run to the window's end, in parallel, with the flows held still. Then
//! one thread follows what they did in order of time, so tables, paths and tracers are exact. Only the loads
//! that queues and counters see wait for the window's end.

mod checkpoint;
mod faults;
mod follow;
mod in_flight;
mod restless;
mod samples;
mod tracer;

use std::collections::BTreeSet;

use neap_judge::{Judge, Report};
use neap_scenario::{DirIx, MILLISECOND, Nanos, Network, NodeIx, SECOND, Scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::checkpoint::Checkpoint;
use self::in_flight::{LEAD, Tracers};
use self::restless::Restless;
use crate::bulk::Bulk;
use crate::fleet::Fleet;
use crate::fluid::Fluid;
use crate::host::{Environment, Group, Note};
use crate::pool::WorkerPool;
use crate::sessions::Sessions;
use crate::tables::Tables;
use crate::totals::Totals;
use crate::work_list::WorkList;
use crate::{Observer, Progress, Trace, node_id, side_stream};

/// How often flows follow the queues, and tracers are sent.
pub const TICK: Nanos = 10 * MILLISECOND;
const PROGRESS_GAP: Nanos = SECOND / 10;
/// A network that has not converged by then never will.
const CONVERGENCE_LIMIT: Nanos = 60 * SECOND;
/// How often everything is sampled. That also happens just before each event.
pub const SAMPLE_GAP: Nanos = SECOND / 2;

pub struct Samples {
    /// When everything was last sampled.
    taken: Nanos,
    /// For each flow, when its present sample began, and its delay then, unless it was dark.
    flows: Vec<(Nanos, Option<Nanos>)>,
    /// For each direction, the wait in its queue when its flows were last looked at.
    waits: Vec<Nanos>,
    /// Directions whose queue may be changing.
    pub watched: WorkList,
}

impl Samples {
    pub fn new(scenario: &Scenario, now: Nanos) -> Self {
        Self {
            taken: now,
            flows: vec![(now, None); scenario.flows.len()],
            waits: vec![0; scenario.dirs()],
            watched: WorkList::new(scenario.dirs()),
        }
    }
}

pub struct World<'a, 'o> {
    pub scenario: &'a Scenario,
    /// Since the nodes were first started: how far they have run, and how far they have been followed.
    pub front: Nanos,
    pub now: Nanos,
    /// Whether the scenario's time 0 has come, and if so when it was.
    pub started: bool,
    pub zero: Nanos,
    pub fleet: Fleet,
    pub notes: Vec<(Nanos, Note)>,
    /// Directions whose queue is in use.
    pub busy: WorkList,
    /// The directions whose senders have found tunnels there.
    found: BTreeSet<DirIx>,
    pub tables: Tables<'a>,
    pub fluid: Fluid<'a>,
    pub sessions: Sessions,
    pub tracers: Tracers,
    pub judge: Judge<'a>,
    pub trace: Option<Trace<'o>>,
    pub pool: &'a WorkerPool<'a>,
    samples: Samples,
    restless: Restless,
    invalid: Vec<String>,
}

/// Something that happens at a known time of the scenario. At one instant, they happen in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cue {
    Anticipate(usize),
    CheckTables,
    Sample,
    Event(usize),
}

impl<'a, 'o> World<'a, 'o> {
    pub fn new(
        pool: &'a WorkerPool<'a>,
        fleet: Fleet,
        judge: Judge<'a>,
        trace: Option<Trace<'o>>,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let scenario = pool.env.scenario;
        Self {
            scenario,
            front: 0,
            now: 0,
            started: false,
            zero: 0,
            notes: Vec::new(),
            busy: WorkList::new(scenario.dirs()),
            found: BTreeSet::new(),
            tables: Tables::new(scenario),
            fluid: Fluid::new(scenario, pool.env.meters, rng),
            sessions: Sessions::new(side_stream(rng, 2)),
            restless: Restless::new(scenario, side_stream(rng, 3)),
            tracers: Tracers::new(scenario, &fleet, ChaCha8Rng::from_rng(rng)),
            fleet,
            judge,
            trace,
            pool,
            samples: Samples::new(scenario, 0),
            invalid: Vec::new(),
        }
    }

    /// The scenario's time. What happens before time 0 is reported as at it.
    pub fn time(&self) -> Nanos {
        if self.started { self.now - self.zero } else { 0 }
    }

    /// Runs from the first start to the scenario's end.
    pub fn run(&mut self, observer: &mut dyn Observer) {
        if self.converge(observer) {
            self.judge.converged(self.now);
        }
        self.sessions.begin(self.scenario, self.now);
        self.play(observer);
    }

    pub fn finish(mut self) -> Report {
        self.compare_tables();
        if let Some(trace) = &mut self.trace {
            trace.slowest_flows(self.scenario, self.now, &self.fleet, &self.fluid);
            self.invalid
                .extend(trace.finish().err().map(|error| format!("the trace is incomplete: {error}")));
        }
        for group in &mut self.fleet.groups {
            (0..group.nodes.len() as u16).for_each(|index| group.end_process(self.now, index));
        }
        let mut report = self.judge.finish();
        report.invalid.append(&mut self.invalid);
        report.sim = Some(Totals::sum(self.fleet.groups.iter().map(|group| &group.totals)));
        report
    }

    fn run_until(&mut self, limit: Nanos) {
        while self.front < limit {
            if std::mem::take(&mut self.fluid.has_newly_held) {
                self.ask_for_paths();
            }
            let due = self.fleet.first_due().min(self.sessions.next_due());
            let front = due.saturating_add(self.fleet.window).min(limit);
            self.pool.run_until(&mut self.fleet.groups, front);
            self.front = front;
            self.follow_nodes();
        }
    }

    /// Does something to one node between windows.
    pub fn with_node(&mut self, at: NodeIx, act: impl FnOnce(&mut Group, u16, &Environment)) {
        let (group, index) = self.fleet.group_of(at);
        group.file_incoming();
        act(group, index, &self.pool.env);
        self.follow_nodes();
    }

    pub fn trace_line(&mut self, line: &str) {
        let time = self.started.then(|| self.time());
        if let Some(trace) = &mut self.trace {
            trace.line(time, format_args!("{line}"));
        }
    }

    /// Runs until every node has a working route to, and the record of, every node that it can reach.
    fn converge(&mut self, observer: &mut dyn Observer) -> bool {
        let network = Network::new(self.scenario);
        let components = network.components();
        let count = self.scenario.nodes.len();
        let mut laggard = 0;
        while self.now < CONVERGENCE_LIMIT {
            self.run_until(self.now + TICK);
            if self.now.is_multiple_of(PROGRESS_GAP) {
                _ = observer.progress(Progress::Converging(self.now));
            }
            // Loops are looked for elsewhere. Without them, a working hop at every node makes a working path.
            let knows = |at: NodeIx, dest: NodeIx| {
                let next = self.tables.next_hop(at, dest, |dir| self.fleet.wire(dir).is_whole());
                next.is_some()
                    && self.fleet[at]
                        .router
                        .as_ref()
                        .is_some_and(|router| router.record(node_id(dest)).is_some())
            };
            let ready = |at: NodeIx| {
                self.fleet[at].router.is_some()
                    && (0..count)
                        .all(|dest| dest == at || knows(at, dest) || !network.joins(&components, [at, dest]))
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
            self.judge.table_checks().into_iter().map(|at| (at, Cue::CheckTables)).collect();
        for (index, event) in self.scenario.events.iter().enumerate() {
            cues.push((event.at.saturating_sub(LEAD), Cue::Anticipate(index)));
            cues.extend([(event.at, Cue::Sample), (event.at, Cue::Event(index))]);
        }
        cues.retain(|cue| cue.0 < self.scenario.duration);
        cues.sort_unstable();
        cues
    }

    /// Runs the scenario from its time 0 to its end.
    fn play(&mut self, observer: &mut dyn Observer) {
        (self.started, self.zero, self.samples) = (true, self.now, Samples::new(self.scenario, self.now));
        (0..self.scenario.flows.len()).for_each(|flow| self.begin_samples(flow));
        for group in &mut self.fleet.groups {
            group.begin(self.now);
            for node in &mut group.nodes {
                node.disk_at_zero = node.learned_capacities(self.now);
                node.links.iter_mut().for_each(|link| _ = link.wire.take_offered(self.now));
            }
        }
        let (scenario, mut bulk) = (self.scenario, Bulk::new(self.scenario));
        let hosted: Vec<_> =
            (0..scenario.nodes.len()).filter(|&node| scenario.nodes[node].host.is_some()).collect();
        let mut cues = self.cues().into_iter().peekable();
        for tick in (0..scenario.duration).step_by(TICK as usize) {
            while let Some((at, cue)) = cues.next_if(|cue| cue.0 <= tick) {
                self.run_until(self.zero + at);
                self.act(cue, observer);
                if cues.peek().is_none_or(|next| next.0 > at) {
                    self.settle_flows();
                    self.sample_moved(observer);
                }
            }
            self.run_until(self.zero + tick);
            self.start_and_stop_flows();
            self.sessions.pulse(tick, self.now, scenario, &mut self.fluid);
            self.sessions.draw_arrivals(self.now, scenario, &mut self.fluid);
            self.settle_flows();
            if tick.is_multiple_of(SAMPLE_GAP) {
                self.sample_all(observer);
            }
            if tick.is_multiple_of(SECOND) {
                self.ask_for_paths();
            }
            self.wander();
            hosted.iter().for_each(|&node| self.follow_host(node));
            bulk.tick(tick, self.now, scenario, &mut self.fluid, &mut self.fleet);
            self.settle_flows();
            self.follow_queues();
            self.fluid.follow_delayed(self.front);
            self.fluid.follow_tests(self.front, scenario, &self.tables);
            self.sample_moved(observer);
            self.launch_tracers();
            if let Some(trace) = self.trace.as_mut().filter(|_| tick.is_multiple_of(SECOND)) {
                trace.links(scenario, tick, self.now, &self.fleet);
            }
            if tick.is_multiple_of(PROGRESS_GAP) && observer.progress(Progress::Running(tick)).is_break() {
                return;
            }
        }
        for (at, cue) in cues {
            self.run_until(self.zero + at);
            self.act(cue, observer);
            self.settle_flows();
            self.sample_moved(observer);
        }
        self.run_until(self.zero + scenario.duration);
        self.sample_all(observer);
    }

    fn act(&mut self, cue: Cue, observer: &mut dyn Observer) {
        let time = self.time();
        match cue {
            Cue::Anticipate(event) => self.anticipate(self.scenario.events[event].action),
            Cue::Sample => self.sample_all(observer),
            Cue::CheckTables => {
                self.compare_tables();
                let works = |dir: DirIx| self.fleet.wire(dir).carries_data();
                self.judge.check_tables(time, |node, dest| self.tables.next_hop(node, dest, works));
            }
            Cue::Event(event) => {
                let action = self.scenario.events[event].action;
                self.trace_line(&format!("event {}", self.scenario.describe(&action)));
                self.apply(action);
            }
        }
    }

    /// Every check of the tables relies on the routers telling of each change. This makes sure that they did.
    fn compare_tables(&mut self) {
        for (at, node) in self.fleet.nodes().enumerate() {
            let Some(table) = node.router.as_ref().map(|router| router.table()) else { continue };
            for dest in 0..self.scenario.nodes.len() {
                if self.tables.set_route(at, dest, table.next_hop(node_id(dest))) && self.invalid.is_empty() {
                    let [at, dest] = [at, dest].map(|node| &self.scenario.nodes[node].name);
                    self.invalid.push(format!("{at} changed its route to {dest} without an event"));
                }
            }
        }
    }
}
