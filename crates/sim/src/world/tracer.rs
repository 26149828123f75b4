//! Single packets that really travel, hop by hop, through tables that change under them.
//!
//! A fluid cannot revisit a node; only a packet in flight can. Tracers take each tunnel's present delay, but add
//! no load and are spared random loss, so that as many as possible finish their journey. Every flow sends a few,
//! and a flow that is about to be hit by an event, or has just changed its path, sends many.
//!
//! A protected flow's tracer has a copy, and the two meet in the forwarding plane's own [`Window`]. Unlike a daemon's, that
//! outlasts a restart.

use neap_core::Verdict;
use neap_judge::{Fate, Packet};
use neap_scenario::{FlowIx, Nanos, NodeIx, SECOND};
use rand::RngExt;

use super::in_flight::Tracer;
use super::{TICK, World};
use crate::{MAX_HOPS, node_id};

/// Every flow sends one tracer in this time, unless there are more flows than the budget allows.
const ROUTINE_GAP: Nanos = SECOND / 2;
const ROUTINE_PER_TICK: usize = 20;
const INTERESTING_PER_TICK: usize = 60;
/// How many runs of missing tracers a window waits for.
const MOST_GAPS: usize = 64;
/// How many tracers a paused node's sockets hold.
const HELD_IN_PAUSE: usize = 256;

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
        let (flow, waypoint) = (&self.fluid.flows[tracer.flow], tracer.waypoints.pop());
        let ((_, dir), tag) = match flow.forward(table, waypoint, trail.iter().map(|hop| node_id(hop.node())))
        {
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
        let is_refused = self.fluid.refuses(dir, tracer.flow);
        let Some(delay) = self.tracers.delays[dir].filter(|_| !is_refused) else {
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
