//! The `neap` command.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, Parser};
use neap::config::Config;
use neap::control::{self, Request};
use neap::tables;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Run the daemon in the foreground
    Run(File),
    /// Validate a configuration and exit
    Check(File),
    /// Show this node's state and counters
    Status(Query),
    /// Show each tunnel and the neighbour at its far end
    Peers(Query),
    /// Show every other node and the way to it
    Routes(Query),
}

#[derive(Args)]
struct File {
    /// The configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/neap/neap.toml")]
    config: PathBuf,
}

#[derive(Args)]
struct Query {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    /// The daemon's control socket
    #[arg(long, value_name = "PATH", default_value = control::DEFAULT_SOCKET)]
    socket: PathBuf,
}

impl Query {
    fn show<T: serde::de::DeserializeOwned>(
        &self,
        request: &Request,
        table: impl Fn(T) -> String,
    ) -> anyhow::Result<()> {
        let timeout = control::DEFAULT_TIMEOUT;
        if self.json {
            print(&control::ask_json(&self.socket, request, timeout)?)
        } else {
            print(&table(control::ask(&self.socket, request, timeout)?))
        }
    }
}

fn print(text: &str) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

fn execute(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run(file) => neap::run(Config::load(&file.config)?),
        Command::Check(file) => {
            let Config { name, id, peers, .. } = Config::load(&file.config)?;
            print(&format!(
                "{} is valid: node {name}, id {id}, peers: {}",
                file.config.display(),
                peers.len()
            ))
        }
        Command::Status(query) => query.show(&Request::Status, |status| tables::status(&status)),
        Command::Peers(query) => query.show(&Request::Peers, |peers: Vec<_>| tables::peers(&peers)),
        Command::Routes(query) => query.show(&Request::Routes, |routes: Vec<_>| tables::routes(&routes)),
    }
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("neap: {error:#}");
            ExitCode::FAILURE
        }
    }
}
