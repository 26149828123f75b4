//! Which build of Neap each node runs, so that releases can be compared and a rolling upgrade played.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use neap_scenario::{NodeIx, Scenario};

use crate::trial::node_named;

#[derive(clap::Args)]
#[group(id = "builds")]
pub struct Options {
    /// The build of Neap to run [default: the one beside neap-lab]
    #[arg(long, value_name = "FILE")]
    neap: Option<PathBuf>,
    /// Another build, which a node runs until the scenario first starts it again
    #[arg(long, value_name = "FILE")]
    old_neap: Option<PathBuf>,
    /// The nodes that begin with --old-neap [default: all]
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', requires = "old_neap")]
    old_nodes: Vec<String>,
    /// Have the daemons relay all packets themselves, as they do without real root
    #[arg(long)]
    no_kernel_relay: bool,
}

impl Options {
    pub fn is_default(&self) -> bool {
        self.neap.is_none() && self.old_neap.is_none()
    }

    /// What the parts of a run must agree on. Each machine may keep the files where it likes.
    pub fn terms(&self) -> String {
        match (&self.old_neap, self.old_nodes.as_slice()) {
            (None, _) => "no node".into(),
            (_, []) => "all nodes".into(),
            (_, nodes) => nodes.join(","),
        }
    }
}

pub struct Builds {
    /// By node.
    first: Vec<PathBuf>,
    later: PathBuf,
    pub kernel_relay: bool,
}

impl Builds {
    pub fn new(options: &Options, scenario: &Scenario) -> Result<Self> {
        let find = |option: &str, file: &Path| {
            file.canonicalize().with_context(|| format!("{option}: build or install {}", file.display()))
        };
        let beside = std::env::current_exe()?.with_file_name("neap");
        let later = find("--neap", options.neap.as_ref().unwrap_or(&beside))?;
        let old = options.old_neap.as_ref().map_or(Ok(later.clone()), |file| find("--old-neap", file))?;
        let usual = if options.old_nodes.is_empty() { &old } else { &later };
        let mut first = vec![usual.clone(); scenario.nodes.len()];
        for name in &options.old_nodes {
            first[node_named(scenario, "--old-nodes", name)?] = old.clone();
        }
        Ok(Self { first, later, kernel_relay: !options.no_kernel_relay })
    }

    /// `life` counts the node's earlier starts.
    pub fn program(&self, node: NodeIx, life: usize) -> &Path {
        if life == 0 { &self.first[node] } else { &self.later }
    }
}
