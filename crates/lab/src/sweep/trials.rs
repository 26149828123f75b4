//! Shares a sweep's runs out between the cores, and shows how far they have come.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use neap_scenario::{Nanos, Scenario};
use neap_sim::{Options, Progress};

use super::failure::{Failure, Kind};
use super::harm::{self, Baseline, Guesses, Harm};
use super::recorder::{Recorder, Window};
use crate::trial;

#[derive(Clone, Copy)]
pub struct Plan<'a> {
    /// It ends when the failures come.
    pub scenario: &'a Scenario,
    pub guesses: &'a Guesses,
    pub kind: Kind,
    pub busiest: usize,
    pub duration: Option<Nanos>,
    pub seeds: u64,
}

struct Trials<'a> {
    plan: Plan<'a>,
    /// The first seed's loads choose them.
    failures: OnceLock<Vec<Failure>>,
    progress: Mutex<trial::Progress>,
    done: AtomicUsize,
}

/// The mean harm of no failure, and of each of the busiest.
pub fn run(plan: Plan) -> Result<Vec<Harm>> {
    let progress = Mutex::new(trial::Progress::start());
    let trials = Trials { plan, failures: OnceLock::new(), progress, done: AtomicUsize::new(0) };
    let mut runs: Vec<_> = (0..=plan.busiest).map(|_| Vec::new()).collect();
    for seed in 0..plan.seeds {
        for (index, harm) in trials.with_seed(plan.scenario.seed.wrapping_add(seed)) {
            runs[index].push(harm?);
        }
    }
    Ok(runs.iter().map(|runs| Harm::mean(plan.scenario, runs)).collect())
}

impl Trials<'_> {
    fn choose(&self, before: &Window) -> Vec<Failure> {
        let mut failures = self.plan.kind.failures(self.plan.scenario, Some(before));
        failures.sort_by(|a, b| b.carried_bps.total_cmp(&a.carried_bps));
        failures.into_iter().take(self.plan.busiest).chain([Failure::none()]).collect()
    }

    fn with_seed(&self, seed: u64) -> Vec<(usize, Result<Harm>)> {
        let Plan { scenario, guesses, duration, .. } = self.plan;
        let warming = |progress| match progress {
            Progress::Converging(_) => self.show(|| "; starting the network".into()),
            Progress::Running(at) => {
                self.show(|| format!("; placing its flows, {}%", 100 * at / scenario.duration))
            }
        };
        let (options, next) = (Options { seed: Some(seed), ..Options::default() }, AtomicUsize::new(0));
        neap_sim::warm_up(
            scenario,
            options,
            Recorder::new(scenario, None, &warming),
            |checkpoint, recorder| {
                let baseline = Baseline { scenario, checkpoint, before: recorder.finish(), guesses };
                let failures = self.failures.get_or_init(|| self.choose(&baseline.before));
                let run_next = || {
                    let index = next.fetch_add(1, Relaxed);
                    let harm =
                        harm::assess(&baseline, failures.get(index)?, duration, &|_| self.show(String::new));
                    self.done.fetch_add(1, Relaxed);
                    Some((index, harm))
                };
                // Not a parallel iterator: a thread that waits inside one run would begin another, and hold the memory of both.
                let by_thread = rayon::broadcast(|_| Vec::from_iter(std::iter::from_fn(run_next)));
                by_thread.into_iter().flatten().collect()
            },
        )
    }

    fn show(&self, more: impl Fn() -> String) {
        let (done, all) = (self.done.load(Relaxed), (self.plan.busiest as u64 + 1) * self.plan.seeds);
        let mut progress = self.progress.lock().expect("showing progress does not panic");
        progress.show(|| format!("{done} of {all} runs done{}", more()));
    }
}
