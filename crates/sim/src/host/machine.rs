//! A host's cores, and the threads that wait for them.
//!
//! Each core serves its own queue in turn, a slice at the most each time. A thread that wakes goes back to its last core
//! if that is idle, and otherwise joins any one at random. So threads wait while some cores are idle, as real daemons
//! were measured to. A thread that has more to do after its slice moves to the shortest queue, and a core
//! with nothing to do relieves a long one.

use std::collections::VecDeque;

use neap_scenario::{Host, MILLISECOND, Nanos, NodeIx};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;

/// Linux's time slice on a machine of eight cores or more.
pub const SLICE: Nanos = 3 * MILLISECOND;

/// An idle core takes a thread from another only if this many wait there.
const WORTH_RELIEVING: usize = 4;

/// The two threads of a daemon that routing depends on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Forwarding,
    Control,
}

#[derive(Clone, Copy)]
pub enum Task {
    /// A thread of the node with this index in its group.
    Daemon(u16, Role),
    /// Another program's loop.
    Loop { until: Nanos },
}

#[derive(Clone, Default)]
pub struct Core {
    pub running: Option<Task>,
    pub waiting: VecDeque<Task>,
}

impl Core {
    fn tasks(&self) -> usize {
        self.waiting.len() + usize::from(self.running.is_some())
    }
}

#[derive(Clone)]
pub struct Machine {
    pub spec: Host,
    pub nodes: Vec<NodeIx>,
    pub cores: Vec<Core>,
    /// No thread gets a core before this.
    pub stalled_until: Nanos,
    rng: Xoshiro256PlusPlus,
    /// Stalls have random numbers of their own, so that every law meets the same ones.
    stalls_rng: Xoshiro256PlusPlus,
}

impl Machine {
    pub fn new(spec: &Host, rng: &mut impl Rng) -> Self {
        let [rng, stalls_rng] = [(); 2].map(|()| Xoshiro256PlusPlus::from_rng(rng));
        let cores = vec![Core::default(); spec.cores];
        Self { spec: spec.clone(), nodes: Vec::new(), cores, stalled_until: 0, rng, stalls_rng }
    }

    pub fn core_to_wake_on(&mut self, last: usize) -> usize {
        if self.cores[last].tasks() == 0 { last } else { self.rng.random_range(0..self.cores.len()) }
    }

    /// The core with the fewest tasks, and `last` unless another has fewer.
    pub fn core_to_go_on(&self, last: usize) -> usize {
        (0..self.cores.len()).min_by_key(|&core| (self.cores[core].tasks(), core != last)).unwrap_or(last)
    }

    /// Gives a free core its next task, if there is one.
    pub fn start_next(&mut self, core: usize) -> Option<Task> {
        let task = self.cores[core].waiting.pop_front().or_else(|| {
            let queues = self.cores.iter_mut().map(|other| &mut other.waiting);
            queues.filter(|queue| queue.len() >= WORTH_RELIEVING).max_by_key(|queue| queue.len())?.pop_front()
        });
        self.cores[core].running = task;
        task
    }

    /// When the next stall begins, if the host ever stalls.
    pub fn next_stall(&mut self, now: Nanos) -> Option<Nanos> {
        (self.spec.stall > 0).then(|| now + exponential(self.spec.stall_gap as f64, &mut self.stalls_rng))
    }

    /// Begins a stall, and returns its end.
    pub fn stall(&mut self, now: Nanos) -> Nanos {
        self.stalled_until = now + exponential(self.spec.stall as f64, &mut self.stalls_rng);
        self.stalled_until
    }

    /// The time until the next of some packets that come at random.
    pub fn next_packet_in(&mut self, pps: f64) -> Nanos {
        if pps > 0.0 { exponential(1e9 / pps, &mut self.rng) } else { Nanos::MAX }
    }
}

fn exponential(mean_ns: f64, rng: &mut impl Rng) -> Nanos {
    (mean_ns * rng.sample::<f64, _>(Exp1)) as Nanos
}

/// Something that is due on a machine.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OnMachine {
    SliceEnds { core: u16 },
    Stall,
    StallEnds,
    Busy { spell: u8 },
}
