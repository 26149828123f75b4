//! Which events are restarts, after which a node must hear from a neighbour before it relays to it.

use neap_judge::terms::ABSENCE;
use neap_scenario::{Action, Nanos, NodeIx, Scenario};

/// By node: when it is started, or resumed after a long pause.
pub struct Restarts(Vec<Vec<Nanos>>);

impl Restarts {
    pub fn new(scenario: &Scenario) -> Self {
        let mut restarts = vec![Vec::new(); scenario.nodes.len()];
        let mut paused_at = vec![0; scenario.nodes.len()];
        for event in &scenario.events {
            match event.action {
                Action::Pause { node } => paused_at[node] = event.at,
                Action::Resume { node } if event.at < paused_at[node] + ABSENCE => {}
                Action::Start { node, .. } | Action::Resume { node } => restarts[node].push(event.at),
                _ => {}
            }
        }
        Self(restarts)
    }

    pub fn concern(&self, node: NodeIx) -> bool {
        !self.0[node].is_empty()
    }

    pub fn is_restart(&self, node: NodeIx, at: Nanos) -> bool {
        self.0[node].contains(&at)
    }
}
