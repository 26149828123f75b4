//! `neap-lab generate`: the command line of the scenario generators.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use neap_scenario::file::ScenarioFile;
use neap_scenario::generate::{Herd, Provider, Sessions, on_one_host, with_rules};

use crate::trial::write_file;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Sites around the world, with mostly regional traffic and optional faults
    Provider {
        #[arg(long, default_value_t = 30)]
        nodes: usize,
        /// [default: one for 15 nodes, or more in a small network]
        #[arg(long)]
        sites: Option<usize>,
        /// [default: up to 8 for each node]
        #[arg(long)]
        tunnels: Option<usize>,
        /// [default: 40 for each node]
        #[arg(long)]
        flows: Option<usize>,
        /// How full the busiest tunnel would be with every flow on its fastest path; over 1, some must spill
        #[arg(long, default_value_t = 0.3)]
        load: f64,
        /// Faults of each kind in turn, one every 40 s, each undone after 20 s
        #[arg(long, default_value_t = 0)]
        faults: usize,
        /// Short, overlapping faults: about this many a second
        #[arg(long, default_value_t = 0.0, value_name = "PER_S")]
        churn: f64,
        #[command(flatten)]
        output: Output,
    },
    /// Many senders that lose one wide tunnel at 30 s, and must spread over narrow ones
    Herd {
        #[arg(long, default_value_t = 100)]
        senders: usize,
        /// The narrow tunnels, of 1 Gbit/s each
        #[arg(long, default_value_t = 5)]
        roads: usize,
        #[arg(long, default_value_t = 1000)]
        flows: usize,
        /// All the traffic, as a share of what the narrow tunnels can carry together
        #[arg(long, default_value_t = 0.6)]
        load: f64,
        #[command(flatten)]
        output: Output,
    },
    /// Another scenario, with some of its long tunnels metered and some of its flows given rules
    Rules {
        scenario: PathBuf,
        /// The share of the long tunnels to meter, of the flows to bind to a region, and of those to give a `metered`
        #[arg(long, default_value_t = 0.1)]
        share: f64,
        /// Write the scenario here instead of to standard output
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Output {
    /// The scenario's length in seconds
    #[arg(long, default_value_t = 300.0, value_name = "S")]
    duration: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Turn each flow into sessions that come and go, and last this many seconds on average
    #[arg(long, value_name = "S")]
    sessions: Option<f64>,
    /// Put all nodes on one simulated host with this many cores
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    cores: Option<u16>,
    /// Write the scenario here instead of to standard output
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn generate(args: Args) -> Result<()> {
    let (file, out) = match args {
        Args::Provider { nodes, sites, tunnels, flows, load, faults, churn, output } => {
            let (seed, duration_s) = (output.seed, output.duration);
            let provider = Provider { seed, duration_s, nodes, sites, tunnels, flows, load, faults, churn };
            (output.applied_to(provider.generate()?)?, output.out)
        }
        Args::Herd { senders, roads, flows, load, output } => {
            let herd = Herd { seed: output.seed, duration_s: output.duration, senders, roads, flows, load };
            (output.applied_to(herd.generate()?)?, output.out)
        }
        Args::Rules { scenario, share, out } => {
            let mut file = ScenarioFile::read(&scenario).with_context(|| scenario.display().to_string())?;
            with_rules(&mut file, share)?;
            (file, out)
        }
    };
    // Options that are each in range can still add up to a scenario that is past a limit.
    file.resolve()?;
    match &out {
        Some(path) => write_file(path, &file.to_json()),
        None => Ok(io::stdout().write_all(file.to_json().as_bytes())?),
    }
}

impl Output {
    fn applied_to(&self, mut file: ScenarioFile) -> Result<ScenarioFile> {
        if let Some(mean_s) = self.sessions {
            file.flows = Sessions { seed: self.seed, duration_s: self.duration, mean_s }.of(&file.flows)?;
        }
        if let Some(cores) = self.cores {
            on_one_host(&mut file, cores);
        }
        Ok(file)
    }
}
