//! What `sim` and `run` share: reading the scenario, showing progress, and delivering the report.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use neap_judge::Report;
use neap_scenario::file::MAX_DURATION_S;
use neap_scenario::{NodeIx, Scenario, from_seconds};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Common {
    /// The scenario: a JSON file, plain or gzipped
    pub scenario: PathBuf,
    /// Write the full report here, as JSON. A summary always goes to standard output
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Run for this many seconds instead of the scenario's own duration
    #[arg(long, value_name = "S", value_parser = |text: &str| number_within(text, 0.001, MAX_DURATION_S))]
    pub duration: Option<f64>,
}

/// For a command-line option's `value_parser`.
pub fn number_within(text: &str, least: f64, most: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (least..=most).contains(number));
    number.ok_or_else(|| format!("use a number from {least} to {most}"))
}

impl Common {
    /// Reads the scenario, and makes sure before a long run that its report can be kept.
    pub fn load(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario)?;
        if let Some(report) = &self.report {
            refuse_to_overwrite(&self.scenario, report)?;
            check_writable(report)
                .with_context(|| format!("--report {}: cannot be written", report.display()))?;
        }
        Ok(match self.duration {
            Some(seconds) => scenario.with_duration(from_seconds(seconds)),
            None => scenario,
        })
    }

    /// Prints the summary, writes the report, and returns the exit status that its verdict calls for.
    pub fn conclude(&self, report: &Report) -> Result<ExitCode> {
        // A closed pipe must cost neither the report nor the verdict.
        _ = writeln!(io::stdout(), "{report}");
        if let Some(path) = &self.report {
            write_file(path, &(serde_json::to_string_pretty(report)? + "\n"))?;
        }
        Ok(ExitCode::from(report.exit_code()))
    }
}

/// Leaves the file as it was, or absent.
fn check_writable(path: &Path) -> io::Result<()> {
    match File::create_new(path) {
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            File::options().write(true).open(path).map(drop)
        }
        Err(error) => Err(error),
    }
}

pub fn refuse_to_overwrite(input: &Path, output: &Path) -> Result<()> {
    let same =
        input.canonicalize().is_ok_and(|input| output.canonicalize().is_ok_and(|output| input == output));
    ensure!(
        !same,
        "{}: is an input and would be overwritten; name another file for the output",
        output.display()
    );
    Ok(())
}

pub fn write_file(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("{}: cannot be written", path.display()))
}

/// Tells how far a long run has come, with a line on standard error every few seconds.
pub struct Progress {
    started: Instant,
    next: Duration,
}

impl Progress {
    pub fn start() -> Self {
        Self { started: Instant::now(), next: PROGRESS_EVERY }
    }

    /// May be called often: `state` is asked only when a line is due.
    pub fn show(&mut self, state: impl FnOnce() -> String) {
        let elapsed = self.started.elapsed();
        if elapsed >= self.next {
            self.next = elapsed + PROGRESS_EVERY;
            _ = writeln!(io::stderr(), "[{:4} s] {}", elapsed.as_secs(), state());
        }
    }
}

/// The node that an option names.
pub(super) fn node_named(scenario: &Scenario, option: &str, name: &str) -> Result<NodeIx> {
    let node = scenario.nodes.iter().position(|node| node.name == name);
    node.with_context(|| format!("{option}: use the name of a node; the scenario has no {name:?}"))
}
