//! `neap-witness` sends traffic through a running fleet, records what arrives, and judges the record.
//!
//! It shares no code with the daemon and never asks one anything, so a daemon's mistake cannot hide itself.

mod check;
mod payload;
mod plan;
mod record;
mod time;
mod watch;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use plan::Plan;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Send this node's traffic, and record what arrives and what crosses the wire. Needs root.
    Watch {
        /// The nodes, tunnels and traffic; the same file on every node.
        plan: PathBuf,
        /// This node's name in the plan.
        #[arg(long)]
        node: String,
        /// The directory in which to start a new record.
        #[arg(long)]
        out: PathBuf,
        /// Stop after this long. A record is also good if the program is killed.
        #[arg(long, default_value_t = 600)]
        seconds: u64,
    },
    /// Judge all nodes' records. Exits with 1 if a promise was broken, and 3 if one could not be judged.
    Check {
        /// The file that the nodes were given.
        plan: PathBuf,
        /// What was done to the fleet, and when.
        #[arg(long)]
        faults: Option<PathBuf>,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Watch { plan, node, out, seconds } => {
            let plan = Plan::read(&plan)?;
            let me = plan.index(&node)?;
            watch::run(plan, me, &out, Duration::from_secs(seconds))?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Check { plan, faults, records } => {
            let plan = Plan::read(&plan)?;
            let faults = faults.map(|path| plan.read_faults(&path)).transpose()?.unwrap_or_default();
            let records = records.iter().map(|path| record::read(path, &plan)).collect::<Result<Vec<_>>>()?;
            let findings = check::all(&plan, &faults, &records);
            findings.iter().for_each(|finding| print!("{finding}"));
            Ok(ExitCode::from(check::exit_code(&findings)))
        }
    }
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
