//! Counts the breaches of a promise and keeps the first few in words.

use neap_scenario::{FlowIx, Nanos, NodeIx, Scenario, to_seconds};

const EXAMPLES: usize = 5;

#[derive(Default)]
pub struct Tally {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Tally {
    pub fn add(&mut self, at: Nanos, example: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(format!("at {:.3} s {}", to_seconds(at), example()));
        }
    }

    /// Adds a breach that is already in words, if there is one.
    pub fn extend(&mut self, breach: Option<(Nanos, String)>) {
        breach.into_iter().for_each(|(at, example)| self.add(at, || example));
    }

    pub fn join(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples.into_iter().take(EXAMPLES - self.examples.len()));
    }
}

pub fn flow_name(scenario: &Scenario, flow: FlowIx) -> String {
    let ends = &scenario.flows[flow];
    format!("flow {flow} ({})", path_name(scenario, &[ends.from, ends.to]))
}

pub fn path_name(scenario: &Scenario, nodes: &[NodeIx]) -> String {
    nodes.iter().map(|&node| scenario.nodes[node].name.as_str()).collect::<Vec<_>>().join(" > ")
}
