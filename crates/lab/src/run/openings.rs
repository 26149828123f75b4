//! Which of the possible tunnels are open, as the wire shows it.
//!
//! One is open once both its ends send on it, visits apart. It is closed when they have stopped although they could go on.

use std::collections::BTreeMap;

use neap_scenario::{DirIx, Nanos, Network, SECOND, Scenario, TunnelIx};

/// The ends of an open tunnel are never both silent for so long, even on a machine that stalls.
const QUIET: Nanos = 20 * SECOND;

#[derive(Default)]
pub struct Openings {
    /// For each tunnel that is open or may be about to be, when each direction was last in use.
    used: BTreeMap<TunnelIx, [Option<Nanos>; 2]>,
    next_look: Nanos,
}

impl Openings {
    /// Notes that the direction is in use. Says whether its tunnel is open.
    pub fn note(&mut self, time: Nanos, dir: DirIx) -> bool {
        let used = self.used.entry(dir / 2).or_default();
        used[dir % 2] = Some(time);
        used.iter().all(Option::is_some)
    }

    /// The tunnels that have been closed since the last call.
    pub fn take_closed(&mut self, scenario: &Scenario, time: Nanos) -> Vec<TunnelIx> {
        if time < self.next_look || self.used.is_empty() {
            return Vec::new();
        }
        self.next_look = time + SECOND;
        let network = Network::at(scenario, time);
        let closed = self.used.extract_if(.., |&tunnel, used| {
            if !network.carries(2 * tunnel) || !network.carries(2 * tunnel + 1) {
                used.iter_mut().flatten().for_each(|at| *at = time);
            }
            used.iter().flatten().all(|&at| at + QUIET < time)
        });
        closed.map(|(tunnel, _)| tunnel).collect()
    }
}
