//! Safe restart: a restarted node relays nothing to a neighbour before a control round trip with it.

use neap_scenario::{DirIx, Nanos, NodeIx, Scenario};

const NEVER: Nanos = Nanos::MAX;

/// The first round trip that a restarted node began over one of its tunnels.
#[derive(Clone, Copy)]
struct RoundTrip {
    started: Nanos,
    /// When the node's first control packet reached the neighbour.
    heard: Nanos,
    /// When the first control packet that the neighbour sent after that came back.
    answered: Nanos,
}

pub struct RoundTrips {
    /// By the direction that leads away from the restarted node.
    trips: Vec<Option<RoundTrip>>,
    pub restarts: u64,
}

impl RoundTrips {
    pub fn new(scenario: &Scenario) -> Self {
        Self { trips: vec![None; scenario.dirs()], restarts: 0 }
    }

    pub fn node_started(&mut self, scenario: &Scenario, node: NodeIx, at: Nanos) {
        self.restarts += 1;
        for &(_, dir) in &scenario.nodes[node].links {
            self.trips[dir] = Some(RoundTrip { started: at, heard: NEVER, answered: NEVER });
        }
    }

    pub fn control_packet(&mut self, dir: DirIx, sent: Nanos, arrives: Nanos) {
        if let Some(trip) = self.trips[dir].as_mut().filter(|trip| sent >= trip.started) {
            trip.heard = trip.heard.min(arrives);
        }
        if let Some(trip) = self.trips[dir ^ 1].as_mut().filter(|trip| sent >= trip.heard) {
            trip.answered = trip.answered.min(arrives);
        }
    }

    pub fn awaited(&self, dir: DirIx, at: Nanos) -> bool {
        self.trips[dir].is_some_and(|trip| (trip.started..trip.answered).contains(&at))
    }
}
