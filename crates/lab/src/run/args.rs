//! The options of `neap-lab run`.

use std::path::PathBuf;

use blake2::{Blake2s256, Digest};
use clap::ValueEnum;
use neap_scenario::{Scenario, to_seconds};

use super::parts::rendezvous;
use super::parts::rendezvous::Terms;
use super::{builds, outage_probes, probing};
use crate::trial::{Common, number_within};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub common: Common,
    /// Multiply the rates of tunnels, flows and cross traffic by this, so that the network fits the CPUs
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| number_within(text, 1e-6, 1e3))]
    pub scale: f64,
    /// Play only this share of the flows, evenly picked, so that fewer packets cross tunnels of the same size
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| number_within(text, 0.0, 1.0))]
    pub flow_share: f64,
    /// The routing daemon to run on every node
    #[arg(long, value_enum, default_value_t = DaemonName::Neap)]
    pub daemon: DaemonName,
    #[command(flatten)]
    pub builds: builds::Options,
    /// Give Neap encrypted peers over plain links, instead of peers that are interfaces
    #[arg(long)]
    pub encrypted: bool,
    /// Give the fleet keys and a policy, and have it seal packets from end to end
    #[arg(long, conflicts_with_all = ["machines", "old_neap"])]
    pub sealed: bool,
    /// The size of the IP packets of steady flows that name none. Above 1280 all MTUs grow with it [default: 200 to 1000, by the slowest tunnel]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(*probing::SIZES.start() as i64..=probing::JUMBO as i64))]
    pub packet_bytes: Option<u16>,
    /// How many extra probes may time the outages
    #[arg(long, value_name = "BUDGET", value_enum, default_value_t = outage_probes::Budget::Bounded)]
    pub outage_probes: outage_probes::Budget,
    /// Spread the daemons' first starts over this many seconds
    #[arg(long, value_name = "S", default_value_t = 0.0, value_parser = |text: &str| number_within(text, 0.0, 3600.0))]
    pub stagger: f64,
    /// Keep each daemon on one core, beside a shaper that never sleeps [default: with --machines, under much traffic]
    #[arg(long, value_name = "BOOL")]
    pub seated: Option<bool>,
    /// Run a shell command inside a node from time 0; may be repeated
    #[arg(long, num_args = 2, value_names = ["NODE", "COMMAND"])]
    pub exec: Vec<String>,
    /// Keep the daemons' configurations and logs in this directory
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    #[command(flatten)]
    pub parts: rendezvous::Options,
}

impl Args {
    /// All that decides what a run does, and so must be the same in each part.
    pub fn terms(&self, scenario: &Scenario, packet_bytes: u16) -> Terms {
        let digest = |text: String| format!("{:.12x}", Blake2s256::digest(text));
        let terms = [
            ("the lab's version", env!("CARGO_PKG_VERSION").into()),
            ("--scale", self.scale.to_string()),
            ("--flow-share", self.flow_share.to_string()),
            ("--duration", to_seconds(scenario.duration).to_string()),
            (
                "the scenario",
                format!("{:?} with the digest {}", scenario.name, digest(format!("{scenario:?}"))),
            ),
            ("--daemon", self.daemon.to_string()),
            ("--old-neap", self.builds.terms()),
            ("--encrypted", self.encrypted.to_string()),
            ("--packet-bytes", packet_bytes.to_string()),
            ("--outage-probes", format!("{:?}", self.outage_probes).to_lowercase()),
            ("--stagger", self.stagger.to_string()),
            ("--exec", format!("commands with the digest {}", digest(format!("{:?}", self.exec)))),
        ];
        terms.into_iter().map(|(name, value)| (name.into(), value)).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum DaemonName {
    Neap,
    Babeld,
    BabeldFast,
}

impl std::fmt::Display for DaemonName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.to_possible_value().expect("no name is hidden").get_name())
    }
}
