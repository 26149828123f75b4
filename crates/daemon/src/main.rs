//! The `neap` command.

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser};
use neap_cli::check::exit_status;
use neap_cli::io::{File, complain, print, warn};
use neap_config::keys::has_token;
use tracing::Level;

#[derive(Parser)]
#[command(name = "neap", version, about)]
enum Command {
    /// Run the daemon in the foreground
    Run(File),
    /// Refuse the overlay's traffic from a boot until the daemon runs
    Guard {
        #[command(flatten)]
        file: File,
        /// Only hold the seal, in the foreground, until `neap lift`. Without this, a holder is left in the background
        #[arg(long, conflicts_with = "config")]
        hold: bool,
    },
    /// Remove the seal, and all of Neap's routes, rules and devices. Overlay traffic then takes the default route
    Lift,
    /// Join a pool by a token: make this server's key, get its id, and write its configuration
    Join(neap::JoinArgs),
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
    if let Command::Operator(_) | Command::Join(_) = command {
        // Several of these read or make a key. Most users may lock no memory, and the commands must work for them too.
        let _ = neap::lock_memory();
    }
    match command {
        Command::Run(file) => neap::run(&file.config).inspect_err(|_| _ = neap::refit_guards(&file.config)),
        Command::Guard { hold: true, .. } => neap::hold(),
        Command::Guard { file, .. } => neap::guard(&file.config),
        Command::Lift => neap::lift(),
        Command::Join(args) => neap::join(&args),
        Command::Operator(neap_cli::Command::Check(file)) => {
            // The check itself reports a file that cannot be loaded.
            if let Ok(config) = neap_config::Config::load(&file.config) {
                neap::check_seat(&config).with_context(|| file.config.display().to_string())?;
                neap_host::advice(&config).into_iter().flatten().for_each(warn);
                neap::in_force(config).range_warnings().iter().for_each(warn);
            }
            neap_cli::execute(neap_cli::Command::Check(file))
        }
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
    // Any error may quote an argument, and a server's start-up script has its output logged.
    if env::args_os().chain(env::var_os("NEAP_SOCKET")).any(|it| has_token(&it.to_string_lossy())) {
        complain(Level::ERROR, "a token is a secret; save it in a file, and name that with --token-file");
        return ExitCode::from(2);
    }
    match execute(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            complain(Level::ERROR, format!("{error:#}"));
            exit_status(&error).into()
        }
    }
}
