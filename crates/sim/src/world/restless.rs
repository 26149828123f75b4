//! The tunnels whose delay or rate changes between events.

use std::collections::BTreeSet;

use neap_scenario::{DirIx, Scenario};
use rand_chacha::ChaCha8Rng;

/// The directions that ever change with no event. They have random numbers of their own, and hold still until time 0,
/// so that every law meets the same changes.
#[derive(Clone)]
pub struct Restless {
    pub(super) dirs: Vec<DirIx>,
    pub(super) rng: ChaCha8Rng,
}

impl Restless {
    pub fn new(scenario: &Scenario, rng: ChaCha8Rng) -> Self {
        let restless = scenario.params_ever().filter(|(_, params)| params.is_restless());
        Self { dirs: restless.map(|(dir, _)| dir).collect::<BTreeSet<_>>().into_iter().collect(), rng }
    }
}
