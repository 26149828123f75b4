//! The user's own commands, run inside nodes while the scenario plays.

use std::process::{Child, Command};

use anyhow::Result;
use neap_scenario::{NodeIx, Scenario};

use super::daemon::NodeFiles;
use super::lab::Lab;
use super::tallies::CommandOutcome;
use crate::trial::node_named;

pub struct Commands(Vec<Entry>);

struct Entry {
    node: NodeIx,
    text: String,
    process: Option<Child>,
}

impl Commands {
    /// `words` is a node's name, then a command, any number of times.
    pub fn parse(scenario: &Scenario, words: &[String]) -> Result<Self> {
        let entries = words.as_chunks().0.iter().map(|[name, text]| {
            Ok(Entry { node: node_named(scenario, "--exec", name)?, text: text.clone(), process: None })
        });
        Ok(Self(entries.collect::<Result<_>>()?))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Starts those of this part's nodes.
    pub fn start(&mut self, lab: &Lab) -> Result<()> {
        self.0.retain(|entry| lab.division.is_here(entry.node));
        for entry in &mut self.0 {
            let mut command = Command::new("/bin/sh");
            command.args(["-c", &entry.text]).env("NEAP_SOCKET", NodeFiles::new(entry.node, 0).socket);
            entry.process = Some(lab.hosts[entry.node].namespace.within(|| Ok(command.spawn()?))?);
        }
        Ok(())
    }

    /// Those that still run end with the sandbox.
    pub fn outcomes(self, scenario: &Scenario) -> Vec<CommandOutcome> {
        let outcome = |entry: Entry| CommandOutcome {
            node: scenario.nodes[entry.node].name.clone(),
            command: entry.text,
            exit_code: entry.process.and_then(|mut process| process.try_wait().ok()??.code()),
        };
        self.0.into_iter().map(outcome).collect()
    }
}
