//! The fleet's policy in `state_dir`. It is stored as it was signed, so its first line gives its format, and any
//! damage shows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, io, thread};

use neap_config::policy::Policy;
use neap_config::{Config, Settings, disk, fleet};
use neap_pool::Seat;

use crate::inbox::{Command, Inbox};

/// How often a write that failed is tried again, and a file that was written is looked for.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Joins a node's file with the policy that its last run stored, or with a newer one that was put there for its start.
pub fn settings(file: Config) -> Settings {
    let signer = file.seat.as_deref().and_then(Seat::parse).map(|it| it.pass.invitation.signer);
    let read = |path: Option<PathBuf>| {
        let path = path.filter(|path| file.follows_policy() && path.is_file())?;
        let policy =
            Policy::load(&path).inspect_err(|error| tracing::error!("starting without {error}")).ok();
        // A server may have been a member of another fleet before.
        policy.filter(|it| {
            signer.is_none_or(|key| it.signers.contains(&key) || it.is_vouched_for_by(&file.policy_keys))
        })
    };
    let dir = file.state_dir.clone();
    let all = Vec::from_iter(dir.iter().flat_map(|dir| disk::newest_first(dir, is_stored)));
    let own = if file.lacks_id() { all.first().cloned() } else { file.policy_path() };
    let stored = read(own.clone());
    // A large policy takes a while to check, and packets may be waiting.
    let text = stored.as_ref().map(Policy::text);
    let provided = dir.as_ref().map(|dir| dir.join(fleet::POLICY_FILE));
    let provided = read(provided.filter(|it| it.is_file() && fs::read_to_string(it).ok() != text));
    // A node with a new id must not forget the revocations that it had under the old one.
    let former: Vec<_> = all.into_iter().map(Some).filter(|it| *it != own).filter_map(read).collect();
    let settings =
        former.into_iter().chain(provided).fold(Settings::new(file, stored), |settings, policy| {
            let name = format!("{policy:?}");
            let outcome = settings.with_policy(policy);
            outcome
                .inspect_err(|why| tracing::info!("not using {name} in state_dir: {why}"))
                .unwrap_or(settings)
        });
    settings.completed()
}

/// The configuration that a daemon with this file would start with.
pub fn in_force(file: Config) -> Arc<Config> {
    settings(file).in_force
}

fn is_stored(name: &str) -> bool {
    name.strip_prefix("policy-").is_some_and(|id| id.parse::<u16>().is_ok())
}

/// Renames every policy that a later start could adopt, if the node follows none. It could outrank one that the fleet takes
/// up later. The node's own goes last, since the node's file is compared with that for as long as it is there.
pub fn set_aside_if_dropped(config: &Config) {
    let Some(dir) = config.state_dir.as_ref().filter(|_| !config.follows_policy()) else { return };
    let mut files = disk::newest_first(dir, |name| is_stored(name) || name == fleet::POLICY_FILE);
    files.sort_by_key(|it| Some(it) == config.policy_path().as_ref());
    for path in files {
        tracing::info!("setting {} aside, as the configuration has no policy_keys", path.display());
        if let Err(error) = fs::rename(&path, path.with_added_extension("dropped")) {
            tracing::warn!("cannot set {} aside: {error}", path.display());
        }
    }
}

/// Hands policies to a thread that stores them, so that no slow disk holds up a revocation.
pub struct PolicyWriter {
    inbox: Arc<Inbox>,
    /// The thread is started for the first policy.
    policies: Option<mpsc::Sender<Arc<Policy>>>,
}

impl PolicyWriter {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, policies: None }
    }

    /// Has the configuration's policy stored. The control thread is told how that went.
    pub fn store(&mut self, config: &Config) -> io::Result<()> {
        let Some((policy, path)) = config.policy.clone().zip(config.policy_path()) else { return Ok(()) };
        if let Some(policies) = &self.policies {
            return policies.send(policy).map_err(io::Error::other);
        }
        let ((policies, later), inbox) = (mpsc::channel(), self.inbox.clone());
        let claim = config.claim_path();
        thread::Builder::new()
            .name("policy".into())
            .spawn(move || keep_stored((&path, claim.as_deref()), policy, &later, &inbox))?;
        self.policies = Some(policies);
        Ok(())
    }
}

fn keep_stored(
    (path, claim): (&Path, Option<&Path>),
    mut policy: Arc<Policy>,
    later: &mpsc::Receiver<Arc<Policy>>,
    inbox: &Inbox,
) {
    let stamp = || fs::metadata(path).and_then(|it| Ok((it.len(), it.modified()?))).ok();
    let (mut reported, mut written) = (None, None);
    loop {
        policy = later.try_iter().last().unwrap_or(policy);
        if reported != Some((policy.digest, Ok(()))) || stamp() != written {
            let has_failed = matches!(reported, Some((_, Err(_))));
            let unclaimed = claim.filter(|claim| has_failed || !claim.exists());
            let outcome = unclaimed
                .map_or(Ok(()), |claim| neap_sys::disk::replace(claim, &[]))
                .and_then(|()| write(path, &policy, has_failed))
                .map_err(|error| format!("cannot write {}: {error}", path.display()));
            written = stamp();
            let report = Some((policy.digest, outcome.clone()));
            if reported != report {
                if let Err(why) = &outcome {
                    tracing::error!("the policy will not outlast a restart: {why}");
                }
                inbox.command(Command::PolicyStored(policy.digest, outcome));
                reported = report;
            }
        }
        match later.recv_timeout(CHECK_EVERY) {
            Ok(next) => policy = next,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// A file that is right already is only synced, so a disk that has since filled up still counts as having it. That is not enough
/// once a write `has_failed`, as the file may then be right only in memory.
fn write(path: &Path, policy: &Policy, has_failed: bool) -> io::Result<()> {
    let text = policy.text();
    match !has_failed && path.is_file() && fs::read(path).is_ok_and(|present| present == text.as_bytes()) {
        true => neap_sys::disk::settle(path),
        false => neap_sys::disk::replace(path, text.as_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_file_that_looks_right_is_written_again_after_a_failure_and_only_then() {
        let released =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/d18e2f61/configs/fleet.policy");
        let (policy, scratch) = (Policy::load(&released).unwrap(), tempfile::tempdir().unwrap());
        let path = scratch.path().join("policy-1");
        let [first, second, third] = [false, false, true].map(|has_failed| {
            write(&path, &policy, has_failed).unwrap();
            path.metadata().unwrap().ino()
        });
        assert!(first == second && second != third);
    }
}
