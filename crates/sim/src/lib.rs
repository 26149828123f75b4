//! Neap's protocol core in virtual time: one real [`Router`] for each node of a scenario.
//!
//! Control packets are real bytes in the shared model of a tunnel. Flows are fluid rates that follow the real
//! forwarding tables, and tracer packets fly among them. The core is told only what a real node could count,
//! and the judge only what happened. A run depends on nothing but its scenario and seed.

mod bulk;
mod clock;
mod conventions;
mod counts;
mod describe;
mod event_queue;
mod fleet;
mod fluid;
mod gate;
mod handover;
mod host;
mod laws;
mod meters;
mod narrow;
mod node;
mod observer;
mod peaks;
mod pool;
mod queue;
mod readings;
mod routing_work;
mod rules;
pub mod search;
mod sessions;
mod streams;
mod tables;
mod totals;
mod trace;
mod wire;
mod work_list;
mod world;

use neap_judge::{Delays, Judge, Mode, Report, Setup};
use neap_scenario::Scenario;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::conventions::{MAX_HOPS, node_id, node_ix, side_stream};
use crate::fleet::Fleet;
use crate::host::Environment;
use crate::meters::Meters;
use crate::pool::WorkerPool;
use crate::world::World;

pub use conventions::PACKET_BYTES;
pub use host::Prepare;
pub use laws::LAWS;
pub use observer::{Observer, Progress};
pub use trace::Trace;
pub use world::Checkpoint;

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

/// Runs a scenario to its end and returns the judge's report.
pub fn simulate(scenario: &Scenario, options: Options, mut progress: impl FnMut(Progress)) -> Report {
    simulate_observed(scenario, options, &mut progress)
}

/// The same, for a caller that wants to see what the flows and tunnels carry.
pub fn simulate_observed(scenario: &Scenario, options: Options, observer: &mut dyn Observer) -> Report {
    with_world(scenario, options, |mut world| {
        world.run(observer);
        world.finish()
    })
}

/// Runs a scenario that has no events to its end, and lends the network as it is then.
pub fn warm_up<O: Observer, T>(
    scenario: &Scenario,
    options: Options,
    mut observer: O,
    then: impl FnOnce(&Checkpoint, O) -> T,
) -> T {
    let setup = setup(scenario, &options);
    with_world(scenario, options, |mut world| {
        world.run(&mut observer);
        then(&Checkpoint::new(world, setup), observer)
    })
}

fn setup(scenario: &Scenario, options: &Options) -> Setup {
    let (name, law) = LAWS[options.law];
    Setup {
        mode: Mode::Sim,
        subject: name.into(),
        seed: options.seed.unwrap_or(scenario.seed),
        packet_bytes: PACKET_BYTES,
        sees_tables: true,
        delays: if law.cost.is_none() { Delays::OneWay } else { Delays::Mean },
    }
}

fn with_world<T>(scenario: &Scenario, options: Options, work: impl FnOnce(World) -> T) -> T {
    let (setup, law) = (setup(scenario, &options), LAWS[options.law].1);
    let mut rng = ChaCha8Rng::seed_from_u64(setup.seed);
    let (fleet, meters) = (Fleet::new(scenario, &mut rng), Meters::new(scenario));
    let watched = options.trace.as_ref().map(|trace| trace.watched().to_vec());
    let bare = setup.subject == laws::BARE;
    let (records, rules) = (&host::records(scenario), &rules::rules(scenario));
    let env = Environment {
        scenario,
        records,
        rules,
        law,
        bare,
        prepare: options.prepare,
        meters: &meters,
        watched,
    };
    let threads = options.threads.unwrap_or_else(rayon::current_num_threads);
    WorkerPool::scope(env, fleet.groups.len(), threads, |pool| {
        work(World::new(pool, fleet, Judge::new(scenario, setup), options.trace, &mut rng))
    })
}
