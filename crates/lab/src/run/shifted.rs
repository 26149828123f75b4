//! Starts a daemon with its clocks ahead.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};

/// A program to run with its monotonic clocks ahead. Only a process of one thread can arrange that, so the
/// lab starts such a daemon through a second copy of itself.
#[derive(clap::Args)]
pub struct Shifted {
    seconds: f64,
    program: OsString,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Shifted {
    /// Returns only if it fails.
    pub fn exec(self) -> Result<ExitCode> {
        neap_sandbox::shift_clocks(Duration::try_from_secs_f64(self.seconds)?).context(
            "cannot apply clock_offset_s, which needs time namespaces and an offset under 100 years",
        )?;
        let error = std::process::Command::new(&self.program).args(self.arguments).exec();
        Err(error).with_context(|| format!("cannot start {}: build or install it", self.program.display()))
    }
}
