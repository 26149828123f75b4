//! Load and queueing over time on the busiest tunnel directions.

use neap_scenario::{DirIx, to_seconds};

use crate::TunnelSample;
use crate::report::TunnelSeries;
use crate::timeline::Timeline;

const SHOWN: usize = 8;
/// In a network with more directions than this, one is followed only once it has been [`BUSY`].
const FOLLOW_ALL_UP_TO: usize = 4096;
const BUSY: f64 = 0.05;

#[derive(Clone, Copy, Default)]
struct Step {
    /// The time that the tunnel needs to send what it was offered.
    work_s: f32,
    max_queue_ms: f32,
}

#[derive(Clone, Default)]
struct History {
    first_step: usize,
    steps: Vec<Step>,
}

pub struct Loads {
    dirs: Vec<History>,
}

impl Loads {
    pub fn new(timeline: &Timeline) -> Self {
        Self { dirs: vec![History::default(); timeline.scenario.dirs()] }
    }

    /// The sample must lie before the end.
    pub fn add(&mut self, timeline: &Timeline, sample: &TunnelSample) {
        let work_s = sample.offered_bits / timeline.params(sample.dir, sample.at).rate_bps;
        let index = (sample.at / timeline.step()) as usize;
        let follow_all = self.dirs.len() <= FOLLOW_ALL_UP_TO;
        let history = &mut self.dirs[sample.dir];
        if history.steps.is_empty() {
            if !follow_all && work_s < BUSY * to_seconds(sample.span) {
                return;
            }
            let first_step = if follow_all { 0 } else { index };
            *history = History { first_step, steps: vec![Step::default(); timeline.steps()] };
        }
        let step = &mut history.steps[index];
        step.work_s += work_s as f32;
        step.max_queue_ms = step.max_queue_ms.max(sample.queue_delay as f32 / 1e6);
    }

    /// Ranked by the sum of a high power of the load, so that both a short overload and a long near-full
    /// spell come before a tunnel that is always half full.
    pub fn busiest(&self, timeline: &Timeline) -> Vec<TunnelSeries> {
        let strain =
            |history: &History| history.steps.iter().map(|step| f64::from(step.work_s).powi(4)).sum();
        let mut ranked: Vec<(DirIx, f64)> = self.dirs.iter().map(strain).enumerate().collect();
        ranked.retain(|&(_, strain)| strain > 0.0);
        ranked.sort_by(|x, y| y.1.total_cmp(&x.1));
        let scenario = timeline.scenario;
        let series = |&(dir, _): &(DirIx, f64)| {
            let History { first_step, steps } = &self.dirs[dir];
            let column = |value: &dyn Fn(usize) -> f32| {
                (0..steps.len()).map(|i| (i >= *first_step).then(|| (value(i) * 1e3).round() / 1e3)).collect()
            };
            let from = scenario.ends(dir).0;
            TunnelSeries {
                from: scenario.nodes[from].name.clone(),
                to: scenario.far_name(dir),
                load: column(&|i| steps[i].work_s / to_seconds(timeline.step_len(i)) as f32),
                queue_ms: column(&|i| steps[i].max_queue_ms),
            }
        };
        ranked.iter().take(SHOWN).map(series).collect()
    }
}
