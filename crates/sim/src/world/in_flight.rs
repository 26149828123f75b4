//! The tracers that are in flight, and the flows that are to send more of them.

use std::collections::{BTreeMap, VecDeque};

use neap_core::{EpochTag, LinkId};
use neap_packet::Window;
use neap_scenario::{DirIx, FlowIx, Hop, MILLISECOND, Nanos, Scenario};
use rand_chacha::ChaCha8Rng;

use crate::PACKET_BYTES;
use crate::event_queue::EventQueue;
use crate::fleet::Fleet;
use crate::node::Slices;
use crate::wire::Wire;

/// A flow of interest sends one in every tick for this long, within a budget of its own.
const INTEREST_LASTS: Nanos = 1_500 * MILLISECOND;
/// How long before an event its flows become of interest, so that tracers are in flight when it comes.
pub const LEAD: Nanos = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct Tracer {
    /// The fluid that it belongs to, which may be a copy, and its number if that is protected.
    pub(super) flow: FlowIx,
    pub(super) number: Option<u32>,
    pub(super) sent: Nanos,
    pub(super) last_seen: Nanos,
    /// The nodes that it has reached, and the one that it is bound for.
    pub(super) nodes: Vec<Hop>,
    /// The link on which it reaches the last node, and the tag that it bears.
    pub(super) entry: Option<(LinkId, EpochTag)>,
    /// Those that are left of the waypoints with which it set out. The next is the last.
    pub(super) waypoints: Vec<LinkId>,
    pub(super) had_waypoints: bool,
}

pub struct Tracers {
    pub(super) slots: Vec<Tracer>,
    pub(super) free: Vec<u32>,
    /// When each tracer in flight reaches its next node.
    pub(super) events: EventQueue<u32>,
    /// For each node, the tracers that arrived during its pause.
    pub(super) held: Vec<Vec<u32>>,
    /// Apart from the nodes' own, so that tracers never change what a router sees.
    pub(super) rng: ChaCha8Rng,
    /// For each direction, as of the last tick: its delay, unless it drops or damages all data.
    /// The wires themselves are in other threads' caches, and so are the nodes with their slices.
    pub(super) delays: Vec<Option<Nanos>>,
    pub slices: Vec<Slices>,
    pub(super) next_routine: usize,
    pub(super) routine_credit: f64,
    pub(super) interesting: VecDeque<u32>,
    /// Zero for a flow that is not in `interesting`.
    pub(super) interest_ends: Vec<Nanos>,
    /// For each protected flow, the window at its egress, and whether each of its tracers has been handed over.
    pub(super) windows: BTreeMap<FlowIx, (Window, Vec<bool>)>,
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

fn delay(now: Nanos, wire: &Wire) -> Option<Nanos> {
    let pipe = wire.pipe();
    (pipe.fluid_spared() > 0.0 && !pipe.params().damages).then(|| pipe.mean_delay(now, PACKET_BYTES))
}
