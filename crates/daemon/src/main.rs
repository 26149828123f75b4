//! The `neap` command.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use neap_cli::check::exit_status;
use neap_cli::io::{File, complain, print};
use tracing::Level;

#[derive(Parser)]
#[command(name = "neap", version, about)]
enum Command {
    /// Run the daemon in the foreground
    Run(File),
    /// Refuse the overlay's traffic from a boot until the daemon runs
    Guard(File),
    #[command(flatten)]
    Operator(neap_cli::Command),
    /// Print completions for a shell
    Completions { shell: clap_complete::Shell },
    /// Write the commands' man pages
    #[command(hide = true)]
    Manual { directory: PathBuf },
    /// Hold the daemon's TUN device over a restart; the daemon starts this itself
    #[command(hide = true)]
    Keep,
}

fn execute(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run(file) => neap::run(&file.config).inspect_err(|_| _ = neap::refit_guards(&file.config)),
        Command::Guard(file) => neap::guard(&file.config),
        Command::Operator(command) => neap_cli::execute(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "neap", &mut script);
            print(&String::from_utf8(script)?)
        }
        Command::Keep => neap::keep(),
        Command::Manual { directory } => Ok(clap_mangen::generate_to(Command::command(), directory)?),
    }
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            complain(Level::ERROR, format!("{error:#}"));
            exit_status(&error).into()
        }
    }
}
