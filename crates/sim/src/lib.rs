//! Neap's protocol core in virtual time: one real [`Router`] for each node of a scenario.
//!
//! Control packets are real bytes in the shared model of a tunnel. Flows are fluid rates that follow the real
//! forwarding tables, and tracer packets fly among them. The core is told only what a real node could count,
//! and the judge only what happened. A run depends on nothing but its scenario and seed.

mod agenda;
mod bulk;
mod clock;
mod counts;
mod faults;
mod fleet;
mod fluid;
mod follow;
mod gate;
mod host;
mod laws;
mod node;
pub mod search;
mod tables;
mod totals;
mod trace;
mod tracer;
mod wire;
mod world;

use neap_core::{NodeId, Router};
use neap_judge::Report;
use neap_scenario::{Nanos, NodeIx, Scenario};

pub use laws::LAWS;
pub use trace::Trace;

/// The size of every data packet on a tunnel, all headers included.
pub const PACKET_BYTES: usize = 500;

/// The most tunnels that a packet may cross, as with a TTL of 64.
const MAX_HOPS: usize = 64;

pub type Prepare<'a> = &'a (dyn Fn(&mut Router) + Sync);

#[derive(Default)]
pub struct Options<'a> {
    /// Replaces the scenario's seed.
    pub seed: Option<u64>,
    /// An index into [`LAWS`].
    pub law: usize,
    pub trace: Option<Trace<'a>>,
    /// Called on every router before it runs.
    pub prepare: Option<Prepare<'a>>,
}

/// How far a run has come. It is told about ten times in a virtual second.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// The nodes were started this long ago, and routes are still missing.
    Converging(Nanos),
    /// The scenario's time.
    Running(Nanos),
}

/// Runs a scenario to its end and returns the judge's report.
pub fn simulate(scenario: &Scenario, options: Options, mut progress: impl FnMut(Progress) + Send) -> Report {
    // On a thread of the pool, so that each window's work starts without a hand-over.
    rayon::scope(|_| world::World::new(scenario, options).run(&mut progress))
}

fn node_id(node: NodeIx) -> NodeId {
    NodeId(node as u16 + 1)
}

fn node_ix(id: NodeId) -> NodeIx {
    usize::from(id.0) - 1
}
