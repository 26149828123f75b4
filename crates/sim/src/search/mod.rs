//! A seeded search for broken promises.
//!
//! In each [`Family`], a seed stands for one scenario: a small random network, its traffic, a spell of overlapping faults, and
//! then enough time for every promise to be judged.

mod crowds;
mod leaves;
mod network;
mod peak;
mod random;
mod restless;
mod schedule;
mod traffic;

use std::cell::Cell;
use std::ops::Range;
use std::panic;
use std::sync::Once;

use neap_judge::{Report, Verdict};
use neap_scenario::file::ScenarioFile;
use neap_scenario::generate::with_rules;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{Options, side_stream, simulate};

/// The time after the last fault. Flapping and Locality need 70 s of it, after the 10 s that a fault excuses. Some
/// seeds get enough for a route to be held twice and for a slow cycle to show.
const QUIET_S: [f64; 5] = [82.0, 82.0, 82.0, 82.0, 200.0];

/// A kind of scenario to draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Herds and overloads of several priorities on shaped lines, with faults that pick flows or come again and again.
    Peak,
    /// Faults and overloads, on lines that otherwise hold still and hosts that have endless time.
    Faults,
    /// Restless lines, shared stages, and hosts that stall or are short of time.
    Hosts,
    /// The faults and overloads of [`Self::Faults`], in sites whose leaves lie behind gateways.
    Leaves,
    /// The scenarios of [`Self::Faults`] and [`Self::Leaves`] in turn, with a tenth of their flows protected.
    Protected,
    /// Up to thousands of routes between leaves, over narrow trunks in a row.
    Crowds,
    /// The scenarios of [`Self::Faults`], [`Self::Leaves`], [`Self::Peak`] and [`Self::Protected`] in turn, with metered
    /// tunnels and flows that have rules.
    Rules,
}

impl Family {
    pub const ALL: [Self; 7] =
        [Self::Peak, Self::Faults, Self::Hosts, Self::Leaves, Self::Protected, Self::Crowds, Self::Rules];

    pub fn name(self) -> &'static str {
        match self {
            Self::Peak => "peak",
            Self::Faults => "faults",
            Self::Hosts => "hosts",
            Self::Leaves => "leaves",
            Self::Protected => "protected",
            Self::Crowds => "crowds",
            Self::Rules => "rules",
        }
    }

    /// The scenario that a seed stands for.
    pub fn scenario(self, seed: u64) -> ScenarioFile {
        match self {
            Self::Faults => scenario(seed),
            Self::Protected => {
                let mut file =
                    if seed.is_multiple_of(2) { Self::Faults } else { Self::Leaves }.scenario(seed);
                file.flows.iter_mut().step_by(10).for_each(|flow| flow.protect = Some(true));
                ScenarioFile { name: format!("search-protected-{seed}"), ..file }
            }
            Self::Rules => {
                let family = [Self::Faults, Self::Leaves, Self::Peak, Self::Protected][(seed % 4) as usize];
                let mut file = family.scenario(seed + seed / 4);
                with_rules(&mut file, [0.1, 0.3][(seed / 4 % 2) as usize])
                    .expect("a drawn scenario is valid");
                ScenarioFile { name: format!("search-rules-{seed}"), ..file }
            }
            Self::Hosts => {
                // The same seed of the other family has nothing in common with it.
                let rng = &mut side_stream(&ChaCha8Rng::seed_from_u64(seed), u64::MAX);
                ScenarioFile { name: format!("search-hosts-{seed}"), seed, ..restless::draw(rng) }
            }
            Self::Peak => {
                let rng = &mut side_stream(&ChaCha8Rng::seed_from_u64(seed), u64::MAX - 3);
                ScenarioFile { name: format!("search-peak-{seed}"), seed, ..peak::draw(rng) }
            }
            Self::Crowds => {
                let rng = &mut side_stream(&ChaCha8Rng::seed_from_u64(seed), u64::MAX - 2);
                ScenarioFile { name: format!("search-crowds-{seed}"), seed, ..crowds::draw(rng) }
            }
            Self::Leaves => {
                let rng = &mut side_stream(&ChaCha8Rng::seed_from_u64(seed), u64::MAX - 1);
                with_faults(
                    ScenarioFile { name: format!("search-leaves-{seed}"), seed, ..leaves::draw(rng) },
                    rng,
                )
            }
        }
    }

    /// Tries the seeds on every core, and hands over each trial as it ends.
    pub fn search(self, seeds: Range<u64>, each: impl Fn(Trial) + Sync) {
        static NAMES_PANICS: Once = Once::new();
        thread_local!(static RUNNING: Cell<Option<(Family, u64)>> = const { Cell::new(None) });
        NAMES_PANICS.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |panic| {
                RUNNING
                    .get()
                    .inspect(|&(family, seed)| eprintln!("{}  # panic", family.replay_command(seed)));
                report(panic);
            }));
        });
        seeds.par_bridge().for_each(|seed| {
            RUNNING.set(Some((self, seed)));
            let trial = Trial::run(self, seed);
            RUNNING.set(None);
            each(trial);
        });
    }

    fn replay_command(self, seed: u64) -> String {
        match self {
            Self::Peak => format!("neap-lab search --replay {seed}"),
            family => format!("neap-lab search --family {} --replay {seed}", family.name()),
        }
    }
}

/// The scenario that a seed of [`Family::Faults`] stands for.
pub fn scenario(seed: u64) -> ScenarioFile {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    with_faults(ScenarioFile { name: format!("search-{seed}"), seed, ..network::draw(rng) }, rng)
}

/// Adds faults and traffic to a network.
fn with_faults(mut file: ScenarioFile, rng: &mut ChaCha8Rng) -> ScenarioFile {
    file.events = schedule::draw(&file, rng);
    file.duration_s = file.events.last().map_or(0.0, |event| event.at_s.ceil()) + random::pick(rng, &QUIET_S);
    let (flows, about) = traffic::draw(&file, rng);
    (file.flows, file.about) = (flows, format!("{}, {about}", file.about));
    file
}

/// What came of one seed.
pub struct Trial {
    pub family: Family,
    pub seed: u64,
    /// The network and the faults, in a few words.
    pub about: String,
    pub report: Report,
}

impl Trial {
    pub fn run(family: Family, seed: u64) -> Self {
        let file = family.scenario(seed);
        let scenario = file.resolve().expect("a drawn scenario is valid");
        let report = simulate(&scenario, Options::default(), |_| {});
        Self { family, seed, about: format!("{}, {} events", file.about, file.events.len()), report }
    }

    /// What went wrong: for each thing, a short name and the evidence. Empty if the seed passed.
    pub fn failures(&self) -> Vec<(&str, &str)> {
        let report = &self.report;
        let broken = report.promises.iter().filter(|promise| promise.verdict == Verdict::Broken);
        let broken =
            broken.map(|promise| (&*promise.name, &**promise.examples.first().unwrap_or(&promise.evidence)));
        broken.chain(report.invalid.iter().map(|reason| ("invalid", &**reason))).collect()
    }

    pub fn replay_command(&self) -> String {
        self.family.replay_command(self.seed)
    }
}
