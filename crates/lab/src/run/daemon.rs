//! What the lab needs to know about a kind of routing daemon.

use std::path::Path;

use anyhow::Result;
use neap_sandbox::SCRATCH;
use neap_scenario::{Nanos, NodeIx};

use super::findings::{Logged, Table};
use super::lab::Lab;

pub trait Daemon: Sync {
    /// `life` counts the node's earlier starts.
    fn program(&self, node: NodeIx, life: usize) -> &Path;

    /// Readies a node for a start, and returns the program's arguments.
    fn prepare(&self, lab: &Lab, node: NodeIx, files: &NodeFiles) -> Result<Vec<String>>;

    /// Sees to it that a node whose daemon was killed forwards nothing.
    fn killed(&self, _lab: &Lab, _node: NodeIx) -> Result<()> {
        Ok(())
    }

    /// The number of other nodes to which a node can now forward, for itself and for others.
    fn reachable(&self, lab: &Lab, node: NodeIx) -> Result<usize>;

    /// The view inside the daemon, if it offers one.
    fn insight(&self) -> Option<&dyn Insight> {
        None
    }
}

/// A daemon's own account of its tables and their changes.
pub trait Insight: Sync {
    /// A node's next hops, by destination.
    fn table(&self, lab: &Lab, node: NodeIx) -> Result<Table>;

    /// Adds what one run of a node's daemon has logged during the scenario, and when.
    fn replay(
        &self,
        lab: &Lab,
        node: NodeIx,
        files: &NodeFiles,
        logged: &mut Vec<(Nanos, Logged)>,
    ) -> Result<()>;
}

/// Where one run of a node's daemon keeps things. The paths are plain ASCII.
pub struct NodeFiles {
    /// The number of the node's earlier starts.
    pub life: usize,
    pub config: String,
    pub key: String,
    pub state: String,
    pub state_at_zero: String,
    pub socket: String,
    pub output: String,
    pub changes: String,
}

impl NodeFiles {
    pub fn new(node: NodeIx, life: usize) -> Self {
        let stem = format!("{SCRATCH}/{}", super::hosts::id(node));
        Self {
            life,
            config: format!("{stem}.conf"),
            key: format!("{stem}.key"),
            state: format!("{stem}.state"),
            state_at_zero: format!("{stem}.state-at-zero"),
            socket: format!("{stem}.sock"),
            output: format!("{stem}.{life}.log"),
            changes: format!("{stem}.{life}.changes"),
        }
    }
}
