//! Single packets that really travel, hop by hop, through tables that change under them.
//!
//! A fluid cannot revisit a node; only a packet in flight can. Tracers take each tunnel's present delay, but add
//! no load and are spared random loss, so that as many as possible finish their journey. Every flow sends a few,
//! and a flow that is about to be hit by an event, or has just changed its path, sends many.
//!
//! A protected flow's tracer has a copy, and the two meet in the forwarding plane's own [`Window`]. Unlike a daemon's, that
//! outlasts a restart.

use std::collections::{BTreeMap, VecDeque};

use neap_core::{EpochTag, LinkId, Verdict};
use neap_judge::{Fate, Packet};
use neap_packet::Window;
use neap_scenario::{DirIx, FlowIx, Hop, MILLISECOND, Nanos, NodeIx, SECOND, Scenario};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{TICK, World};
use crate::event_queue::EventQueue;
use crate::fleet::Fleet;
use crate::node::Slices;
use crate::wire::Wire;
use crate::{MAX_HOPS, PACKET_BYTES, node_id};

/// Every flow sends one tracer in this time, unless there are more flows than the budget allows.
const ROUTINE_GAP: Nanos = SECOND / 2;
const ROUTINE_PER_TICK: usize = 20;
/// A flow of interest sends one in every tick for this long, within a budget of its own.
const INTEREST_LASTS: Nanos = 1_500 * MILLISECOND;
const INTERESTING_PER_TICK: usize = 60;
/// How long before an event its flows become of interest, so that tracers are in flight when it comes.
pub const LEAD: Nanos = 500 * MILLISECOND;
/// How many runs of missing tracers a window waits for.
const MOST_GAPS: usize = 64;
/// How many tracers a paused node's sockets hold.
const HELD_IN_PAUSE: usize = 256;

#[derive(Default)]
struct Tracer {
    /// The fluid that it belongs to, which may be a copy, and its number if that is protected.
    flow: FlowIx,
    number: Option<u32>,
    sent: Nanos,
    last_seen: Nanos,
    /// The nodes that it has reached, and the one that it is bound for.
    nodes: Vec<Hop>,
    /// The link on which it reaches the last node, and the tag that it bears.
    entry: Option<(LinkId, EpochTag)>,
    /// Those that are left of the waypoints with which it set out. The next is the last.
    waypoints: Vec<LinkId>,
    had_waypoints: bool,
}

pub struct Tracers {
    slots: Vec<Tracer>,
    free: Vec<u32>,
    /// When each tracer in flight reaches its next node.
    events: EventQueue<u32>,
    /// For each node, the tracers that arrived during its pause.
    held: Vec<Vec<u32>>,
    /// Apart from the nodes' own, so that tracers never change what a router sees.
    rng: ChaCha8Rng,
    /// For each direction, as of the last tick: its delay, and the largest packet that it carries, unless it drops
    /// all data. The wires themselves are in other threads' caches, and so are the nodes with their slices.
    delays: Vec<Option<(Nanos, usize)>>,
    pub slices: Vec<Slices>,
    next_routine: usize,
    routine_credit: f64,
    interesting: VecDeque<u32>,
    /// Zero for a flow that is not in `interesting`.
    interest_ends: Vec<Nanos>,
    /// For each protected flow, the window at its egress, and whether each of its tracers has been handed over.
    windows: BTreeMap<FlowIx, (Window, Vec<bool>)>,
}

impl Tracers {
    pub fn new(scenario: &Scenario, fleet: &Fleet, rng: ChaCha8Rng) -> Self {
        Self {
            slots: Vec::new(),
            free: Vec::new(),
            events: EventQueue::new(),
            held: vec![Vec::new(); scenario.nodes.len()],
            rng,
            delays: (0..scenario.dirs()).map(|dir| delay(0, fleet.wire(dir))).collect(),
            slices: vec![Slices::default(); scenario.nodes.len()],
            next_routine: 0,
            routine_credit: 0.0,
            interesting: VecDeque::new(),
            interest_ends: vec![0; scenario.flows.len()],
            windows: BTreeMap::new(),
        }
    }

    pub fn note_delay(&mut self, now: Nanos, dir: DirIx, wire: &Wire) {
        self.delays[dir] = delay(now, wire);
    }

    pub fn take_interest(&mut self, now: Nanos, flow: u32) {
        if std::mem::replace(&mut self.interest_ends[flow as usize], now + INTEREST_LASTS) == 0 {
            self.interesting.push_front(flow);
        }
    }
}

fn delay(now: Nanos, wire: &Wire) -> Option<(Nanos, usize)> {
    let pipe = wire.pipe();
    let max_bytes = pipe.params().max_bytes.unwrap_or(usize::MAX);
    (pipe.fluid_spared() > 0.0).then(|| (pipe.mean_delay(now, PACKET_BYTES), max_bytes))
}

impl World<'_, '_> {
    /// Sends the coming tick's tracers.
    pub fn launch_tracers(&mut self) {
        let flows = self.scenario.flows.len();
        self.tracers.routine_credit += flows as f64 * TICK as f64 / ROUTINE_GAP as f64;
        let (due, mut launched) = (self.tracers.routine_credit as usize, 0);
        self.tracers.routine_credit -= due as f64;
        for _ in 0..due {
            self.tracers.next_routine = (self.tracers.next_routine + 1) % flows;
            if self.fluid.flows[self.tracers.next_routine].running {
                self.launch(self.tracers.next_routine);
                launched += 1;
            }
            if launched == ROUTINE_PER_TICK {
                break;
            }
        }
        for _ in 0..self.tracers.interesting.len().min(INTERESTING_PER_TICK) {
            let Some(flow) = self.tracers.interesting.pop_front() else { break };
            self.launch(flow as FlowIx);
            let ends = &mut self.tracers.interest_ends[flow as usize];
            if *ends > self.now {
                self.tracers.interesting.push_back(flow);
            } else {
                *ends = 0;
            }
        }
    }

    fn launch(&mut self, flow: FlowIx) {
        let (source, sent) =
            (self.scenario.flows[flow].from, self.now + self.tracers.rng.random_range(0..TICK));
        if !self.scenario.flows[flow].runs_at(sent - self.zero) || self.tables.forwarding(source).is_none() {
            return;
        }
        let copy = self.fluid.flows[flow].role.copy().filter(|&copy| self.fluid.flows[copy].running);
        let number = copy.map(|copy| {
            let (_, handed_over) = self.tracers.windows.entry(flow).or_default();
            let number = handed_over.len() as u32;
            handed_over.push(false);
            self.send_tracer(copy, source, sent + self.fluid.held_back(copy), Some(number));
            number
        });
        self.send_tracer(flow, source, sent, number);
    }

    fn send_tracer(&mut self, flow: FlowIx, source: NodeIx, sent: Nanos, number: Option<u32>) {
        let slot = self.tracers.free.pop().unwrap_or_else(|| {
            self.tracers.slots.push(Tracer::default());
            self.tracers.slots.len() as u32 - 1
        });
        let tracer = &mut self.tracers.slots[slot as usize];
        (tracer.flow, tracer.sent, tracer.entry, tracer.had_waypoints) = (flow, sent, None, false);
        tracer.number = number;
        tracer.nodes.clear();
        tracer.nodes.push(source.into());
        self.tracers.events.add(sent, slot);
    }

    /// Moves the present to `limit`, and the tracers with it.
    pub fn fly_tracers(&mut self, limit: Nanos) {
        while let Some((at, slot)) = self.tracers.events.next_before(limit) {
            self.now = at;
            self.move_tracer(slot);
        }
        self.now = limit;
    }

    /// Empties the sockets of a node that was paused.
    pub fn release_tracers(&mut self, node: NodeIx, each: impl Fn(&mut Self, u32)) {
        std::mem::take(&mut self.tracers.held[node]).into_iter().for_each(|slot| each(self, slot));
    }

    /// The tracer is at its next node, or that node has woken from a pause with the tracer in its socket.
    pub fn move_tracer(&mut self, slot: u32) {
        let (now, time) = (self.now, self.time());
        let tracer = &mut self.tracers.slots[slot as usize];
        let (last, trail) = tracer.nodes.split_last().expect("a tracer starts at its source");
        let at = last.node();
        let next_run = self.tracers.slices[at].next_run(now);
        if next_run > now {
            return self.tracers.events.add(next_run, slot);
        }
        tracer.last_seen = now;
        if self.tables.is_paused(at) && self.tracers.held[at].len() < HELD_IN_PAUSE {
            return self.tracers.held[at].push(slot);
        }
        let admitted =
            |table: &&neap_core::Table| tracer.entry.is_none_or(|(link, tag)| table.admits(link, tag));
        let Some(table) = self.tables.forwarding(at).filter(admitted) else {
            return self.end_tracer(slot, Fate::Lost);
        };
        if trail.is_empty() {
            tracer.waypoints.clear();
            tracer.waypoints.extend(self.fluid.waypoints(tracer.flow, table).1.iter().rev());
            tracer.had_waypoints = !tracer.waypoints.is_empty();
        }
        let (dest, waypoint) =
            (self.scenario.flows[self.fluid.original(tracer.flow)].to, tracer.waypoints.pop());
        let ((_, dir), tag) =
            match table.forward(node_id(dest), waypoint, trail.iter().map(|hop| node_id(hop.node()))) {
                Verdict::Deliver => return self.end_tracer(slot, Fate::Delivered),
                Verdict::Send { link, tag, on_detour } if trail.len() < MAX_HOPS => {
                    if !on_detour {
                        tracer.waypoints.clear();
                    }
                    (self.scenario.nodes[at].links[link.index()], tag)
                }
                verdict => {
                    self.judge.guard_drops(u64::from(verdict == Verdict::Revisit));
                    return self.end_tracer(slot, Fate::Lost);
                }
            };
        if !trail.is_empty() {
            self.judge.relayed(dir, time);
        }
        let fits = |way: &(Nanos, usize)| self.fluid.flows[tracer.flow].bytes <= way.1;
        let Some((delay, _)) = self.tracers.delays[dir].filter(fits) else {
            return self.end_tracer(slot, Fate::Lost);
        };
        tracer.nodes.push(self.scenario.hop(dir));
        tracer.entry = Some((self.fleet.far_link(dir), tag));
        self.tracers.events.add(now + delay, slot);
    }

    pub fn end_tracer(&mut self, slot: u32, fate: Fate) {
        let Tracer { flow: index, number, sent, last_seen, ref nodes, had_waypoints, .. } =
            self.tracers.slots[slot as usize];
        let flow = self.fluid.original(index);
        self.tracers.free.push(slot);
        if let Some(number) = number.filter(|_| fate == Fate::Delivered)
            && let Some((window, handed_over)) = self.tracers.windows.get_mut(&flow)
            && window.admit(number, flow != index, MOST_GAPS)
            && std::mem::replace(&mut handed_over[number as usize], true)
        {
            self.judge.duplicate(flow, last_seen - self.zero);
        }
        if flow != index {
            return self.judge.check_revisit(flow, sent - self.zero, nodes);
        }
        self.judge.packet(Packet {
            flow,
            sent: sent - self.zero,
            last_seen: last_seen - self.zero,
            nodes,
            detour: had_waypoints,
            fate,
        });
    }
}
