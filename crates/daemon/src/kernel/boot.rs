//! Puts the last run's guards back after a boot, before the network is up and the daemon runs.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use neap_config::{Config, Whereabouts};
use neap_host::{Occasion, Reconciler};
use parking_lot::Mutex;
use tracing::Level;

use super::inheritance::inheritance;
use crate::holder::Holder;
use crate::policy_file;
use crate::state::Store;

/// Refuses the overlay's traffic until a daemon runs.
///
/// A daemon logs an error and goes on if it cannot read its state, or the kernel refuses a guard. This does all that it
/// can too, and then fails with those errors.
pub fn guard(file: &Path) -> anyhow::Result<()> {
    let errors = Errors::default();
    let log = tracing_subscriber::fmt()
        .with_max_level(Level::ERROR)
        .without_time()
        .with_level(false)
        .with_target(false);
    let log = log.with_writer(std::sync::Mutex::new(errors.clone())).finish();
    let outcome = tracing::subscriber::with_default(log, || put_back(file, Occasion::Boot));
    let logged = String::from_utf8_lossy(&errors.0.lock()).into_owned();
    let failure = outcome.err().map(|it| format!("{it:#}"));
    let all = Vec::from_iter(logged.lines().chain(failure.as_deref()));
    anyhow::ensure!(all.is_empty(), "{}", all.join("\n"));
    Ok(())
}

#[derive(Clone, Default)]
struct Errors(Arc<Mutex<Vec<u8>>>);

impl io::Write for Errors {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Fits the guards from the boot to the host as it is now, for a daemon that cannot start.
pub fn refit_guards(file: &Path) -> anyhow::Result<()> {
    put_back(file, Occasion::FailedStart)
}

/// A configuration with an error fails the command, but only after the last one that was in force has set the guards.
fn put_back(file: &Path, occasion: Occasion) -> anyhow::Result<()> {
    // The key may be out of reach at a boot. It is needed only to find a renamed node whose file has no id.
    match Config::load(file).or_else(|_| Config::load_without_key(file)) {
        Ok(config) if crate::member::has_left(&config) => Ok(()),
        Ok(config) => set_guards(Config::clone(&policy_file::in_force(config)), occasion),
        Err(error) => {
            if let Some(config) = last_in_force(file) {
                set_guards(config, occasion).with_context(|| error.to_string())?;
            }
            Err(error.into())
        }
    }
}

/// It is looked for in the file's `state_dir` or else the default one, and then in the one that systemd gives the unit.
fn last_in_force(file: &Path) -> Option<Config> {
    let named = Whereabouts::of(file);
    let of_unit = std::env::var_os("STATE_DIRECTORY").map(PathBuf::from);
    let own = named.state_dir.clone().unwrap_or(neap_config::DEFAULT_STATE_DIR.into());
    [&own].into_iter().chain(&of_unit).find_map(|dir| {
        let config = Config::parse(file, &Store::outline_in(dir, named.id())?).ok()?;
        Some(Config { state_dir: Some(dir.clone()), ..config })
    })
}

fn set_guards(config: Config, occasion: Occasion) -> anyhow::Result<()> {
    let inheritance = inheritance(&Store::of(&config).1, &config);
    let Some(faults) = Reconciler::guard(config.into(), inheritance, occasion).transpose() else {
        return Ok(());
    };
    Holder::ensure().context("the host is not sealed: cannot start the seal's holder")?;
    if let Some(why) = faults?.unsealed {
        anyhow::bail!(
            "the host is not sealed, so only routes guard the overlay's traffic: nftables failed: {why}"
        );
    }
    Ok(())
}
