//! What all commands share: the arguments that name a file or a daemon, and printing.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use neap_api::control::{self, Request};
use serde::de::DeserializeOwned;
use tracing::Level;

/// The daemon answers a drain only once it is on disk, and a busy disk can take long.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct File {
    /// The configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/neap/neap.toml")]
    pub config: PathBuf,
}

#[derive(Args)]
pub struct Query {
    /// Print JSON instead of a table
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub socket: Socket,
}

#[derive(Args)]
pub struct Socket {
    /// The daemon's control socket
    #[arg(long, value_name = "PATH", env = "NEAP_SOCKET", default_value = control::DEFAULT_SOCKET)]
    pub socket: PathBuf,
}

impl Socket {
    pub fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T, control::Error> {
        control::ask(&self.socket, request, control::DEFAULT_TIMEOUT)
    }
}

impl Query {
    pub fn show<T: DeserializeOwned>(
        &self,
        request: &Request,
        table: impl Fn(T) -> String,
    ) -> anyhow::Result<()> {
        let timeout = match request {
            Request::Forget { .. } | Request::Reload => DISK_TIMEOUT,
            _ => control::DEFAULT_TIMEOUT,
        };
        if self.json {
            print(&control::ask_json(&self.socket.socket, request, timeout)?)
        } else {
            print(&table(control::ask(&self.socket.socket, request, timeout)?))
        }
    }
}

pub fn warn(text: impl Display) {
    complain(Level::WARN, text);
}

pub fn complain(level: Level, text: impl Display) {
    let _ = writeln!(io::stderr(), "{}neap: {text}", neap_sys::journal::prefix(level));
}

pub fn print(text: &str) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}
