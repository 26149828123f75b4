//! Neap's protocol core in virtual time: one real [`Router`] for each node of a scenario.
//!
//! Control packets are real bytes in the shared model of a tunnel. Flows are fluid rates that follow the real
//! forwarding tables, and tracer packets fly among them. The core is told only what a real node could count,
//! and the judge only what happened. A run depends on nothing but its scenario and seed.

mod bulk;
mod clock;
mod counts;
mod describe;
mod event_queue;
mod fleet;
mod fluid;
mod gate;
mod host;
mod laws;
mod meters;
mod narrow;
mod node;
mod pool;
mod queue;
mod readings;
pub mod search;
mod sessions;
mod tables;
mod totals;
mod trace;
mod wire;
mod world;

use neap_core::{NodeId, Router};
use neap_judge::{Delays, Judge, Mode, Report, Sample, Setup, TunnelSample};
use neap_scenario::{Nanos, NodeIx, Scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fleet::Fleet;
use crate::host::Environment;
use crate::meters::Meters;
use crate::pool::WorkerPool;
use crate::world::World;

pub use laws::LAWS;
pub use trace::Trace;

/// The size of a steady flow's packets on a tunnel, all headers included, unless the scenario gives one.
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
    /// The most threads to use, which changes nothing but the speed. By default, one for each core.
    pub threads: Option<usize>,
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

/// What a flow or a direction of a tunnel has carried. Each is told twice in a virtual second, as the judge is.
pub enum Observation<'a> {
    Flow(&'a Sample),
    Tunnel(&'a TunnelSample),
}

/// Runs a scenario to its end and returns the judge's report.
pub fn simulate(scenario: &Scenario, options: Options, progress: impl FnMut(Progress)) -> Report {
    observe(scenario, options, &mut |_| {}, progress)
}

/// The same, with an observer beside the judge.
pub fn observe(
    scenario: &Scenario,
    options: Options,
    observer: &mut dyn FnMut(Observation),
    mut progress: impl FnMut(Progress),
) -> Report {
    let seed = options.seed.unwrap_or(scenario.seed);
    let (name, law) = LAWS[options.law];
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (fleet, meters) = (Fleet::new(scenario, &mut rng), Meters::new(scenario));
    let watched = options.trace.as_ref().map(|trace| trace.watched().to_vec());
    let env = Environment { scenario, law, prepare: options.prepare, meters: &meters, watched };
    let threads = options.threads.unwrap_or_else(rayon::current_num_threads);
    let delays = if law.cost.is_none() { Delays::OneWay } else { Delays::Mean };
    let setup = Setup {
        mode: Mode::Sim,
        subject: name.into(),
        seed,
        packet_bytes: PACKET_BYTES,
        sees_tables: true,
        delays,
    };
    WorkerPool::scope(env, fleet.groups.len(), threads, |pool| {
        World::new(pool, fleet, Judge::new(scenario, setup), options.trace, &mut rng)
            .run(observer, &mut progress)
    })
}

/// Draws from this leave a seed's clocks and flows as they are, so that runs of different versions compare.
fn side_stream(rng: &ChaCha8Rng, number: u64) -> ChaCha8Rng {
    let mut side = ChaCha8Rng::from_seed(rng.get_seed());
    side.set_stream(number);
    side
}

fn node_id(node: NodeIx) -> NodeId {
    NodeId(node as u16 + 1)
}

fn node_ix(id: NodeId) -> NodeIx {
    usize::from(id.0) - 1
}
