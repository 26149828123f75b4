//! A running network, kept so that any number of futures can be played from it side by side.
//!
//! Starting 900 routers and letting their flows find room is most of a short run's work, and is done only once.
//! Each future has a copy of every router, queue and packet in flight, and a judge and tracers of its own.

use std::collections::BTreeSet;

use neap_judge::{Judge, Report, Setup};
use neap_scenario::{DirIx, Event, Nanos, Scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Restless, Samples, Tracers, World};
use crate::fleet::Fleet;
use crate::fluid::Fluid;
use crate::host::Environment;
use crate::observer::Observer;
use crate::pool::WorkerPool;
use crate::sessions::Sessions;
use crate::tables::Tables;
use crate::work_list::WorkList;

pub struct Checkpoint<'a> {
    env: &'a Environment<'a>,
    setup: Setup,
    now: Nanos,
    fleet: Fleet,
    busy: WorkList,
    found: BTreeSet<DirIx>,
    tables: Tables<'a>,
    fluid: Fluid<'a>,
    sessions: Sessions,
    restless: Restless,
}

impl<'a> Checkpoint<'a> {
    pub(crate) fn new(world: World<'a, '_>, setup: Setup) -> Self {
        let World { pool, now, fleet, busy, found, tables, fluid, sessions, restless, .. } = world;
        assert!(pool.env.scenario.events.is_empty(), "a future's judge knows of no earlier event");
        pool.stop();
        Self { env: &pool.env, setup, now, fleet, busy, found, tables, fluid, sessions, restless }
    }

    /// Plays on with one thread. The checkpoint is time 0 of the `events`, and the flows that run then go on.
    pub fn resume(&self, events: Vec<Event>, duration: Nanos, observer: &mut dyn Observer) -> Report {
        let scenario = &Scenario { events, duration, ..self.env.scenario.clone() };
        let (fleet, meters) = (self.fleet.fork(), &self.env.meters.fork());
        let env = Environment { scenario, meters, watched: None, ..*self.env };
        WorkerPool::scope(env, fleet.groups.len(), 1, |pool| {
            let mut world = World {
                scenario,
                front: self.now,
                now: self.now,
                started: false,
                zero: self.now,
                notes: Vec::new(),
                busy: self.busy.clone(),
                found: self.found.clone(),
                tables: self.tables.clone(),
                fluid: self.fluid.fork(meters),
                sessions: self.sessions.clone(),
                tracers: Tracers::new(scenario, &fleet, ChaCha8Rng::seed_from_u64(self.setup.seed)),
                fleet,
                judge: Judge::new(scenario, self.setup.clone()),
                trace: None,
                pool,
                samples: Samples::new(scenario, self.now),
                restless: self.restless.clone(),
                invalid: Vec::new(),
            };
            world.judge.converged(self.now);
            for dir in self.found.iter().filter(|&dir| self.found.contains(&(dir ^ 1))) {
                world.judge.tunnel_found(0, dir / 2, true);
            }
            (0..self.fluid.flows.len())
                .filter(|&flow| self.fluid.flows[flow].running)
                .for_each(|flow| world.report_path(flow));
            world.play(observer);
            world.finish()
        })
    }
}
