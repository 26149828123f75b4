//! The kernel thread: everything that may wait for the kernel's routing lock.
//!
//! It gathers what the other threads want into one [`Intent`] for the [`Reconciler`], and hands out the [`Facts`] that
//! come back. It also reloads the configuration, and takes up each new policy.

mod boot;
mod handle;
mod inheritance;
mod take_over;

use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use neap_config::{Config, Settings};
use neap_host::{Facts, Intent, Peers, Reconciler};
pub use neap_host::{diversion, rename_former_device};
use neap_packet::Change;
use neap_plane::Plane;
use neap_sys as sys;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

pub use self::boot::{guard, refit_guards};
pub use self::handle::Kernel;
use self::handle::Outcome;
use self::inheritance::inheritance;
pub use self::take_over::{LastRun, TakeOver};
use crate::inbox::{Command, Inbox};
use crate::policy_file::PolicyWriter;
use crate::state::{MAX_GUARDS, State, Store};

/// The signals that the kernel thread handles. Block them before starting any thread.
pub fn signals() -> SigSet {
    Signal::SIGHUP.into()
}

pub struct KernelThread {
    pub shared: Arc<Kernel>,
    store: Arc<Store>,
    file: PathBuf,
    settings: Settings,
    policy_writer: PolicyWriter,
    inbox: Arc<Inbox>,
    signals: SignalFd,
}

impl KernelThread {
    /// Sets the TUN device up, and takes a first look at the host.
    pub fn new(
        file: &Path,
        settings: Settings,
        device: u32,
        inbox: Arc<Inbox>,
        store: Arc<Store>,
        state: &State,
        last_run: LastRun<impl FnOnce()>,
    ) -> anyhow::Result<(Self, TakeOver)> {
        let (config, mut policy_writer) = (settings.in_force.clone(), PolicyWriter::new(inbox.clone()));
        policy_writer.store(&config)?;
        let inheritance = inheritance(state, &config);
        let reached = inheritance.peers.reached.clone();
        store.update_host(|saved| saved.outline = config.outline());
        let (take_over, inherited, facts) = TakeOver::begin(config, device, inheritance, last_run)?;
        let thread = Self {
            shared: Arc::new(Kernel::new(device, inherited)?),
            store,
            file: file.to_owned(),
            settings,
            policy_writer,
            inbox,
            signals: SignalFd::with_flags(&signals(), SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?,
        };
        *thread.shared.reached.lock() = reached;
        let (memory, guards) = (Some(state.host.memory.clone()), Some(state.host.guards.clone()));
        thread.shared.report(Facts { memory, guards, ..Facts::default() });
        thread.publish(facts);
        Ok((thread, take_over))
    }

    /// Returns only if the kernel cannot be reached.
    pub fn run(mut self, take_over: TakeOver, plane: &Plane) -> anyhow::Result<()> {
        let reconciler = &mut take_over.finish(|facts| self.publish(facts))?;
        loop {
            let ours = [self.signals.as_fd(), self.shared.wake.as_fd()];
            let all = ours.into_iter().chain(reconciler.descriptors());
            let mut fds = Vec::from_iter(all.map(|fd| PollFd::new(fd, PollFlags::POLLIN)));
            let sleep = reconciler.due() - sys::now();
            match poll(&mut fds, PollTimeout::try_from(sleep.0.div_ceil(1000))?) {
                Err(Errno::EINTR) => continue,
                result => result?,
            };
            let [mut is_signalled, is_woken] = [0, 1].map(|index| fds[index].any().unwrap_or(true));
            is_signalled = is_signalled && self.signals.read_signal()?.is_some();
            if is_woken {
                self.shared.wake.read()?;
            }
            let settling = std::mem::take(&mut *self.shared.settling.lock());
            let reloading = std::mem::take(&mut *self.shared.reloads.lock());
            let outcome = (is_signalled || !reloading.is_empty()).then(|| self.reload(reconciler, plane));
            let candidates = std::mem::take(&mut *self.shared.policies.lock());
            let checked = candidates
                .into_iter()
                .map(|(packed, client)| (self.adopt_policy(reconciler, plane, &packed), client));
            let checked: Vec<_> = checked.collect();
            let intent = Intent { settle: !settling.is_empty(), ..self.take_intent(plane) };
            let facts = reconciler.apply(sys::now(), intent)?;
            self.publish(facts);
            for (client, outcome) in reloading.iter().zip(outcome.iter().cycle()) {
                let _ = client.send(outcome.clone());
            }
            for (outcome, client) in checked {
                match client {
                    Some(client) => drop(client.send(outcome)),
                    None => self.inbox.command(Command::PolicyChecked(outcome)),
                }
            }
            settling.iter().for_each(|client| _ = client.send(()));
        }
    }

    fn take_intent(&self, plane: &Plane) -> Intent {
        let mut intent = std::mem::take(&mut *self.shared.intent.lock());
        let snapshot = plane.snapshot.load();
        intent.returning = snapshot.prefixes.take_returning();
        let reached = self.shared.reached.lock().clone();
        let (endpoints, far_ends) = (snapshot.tunnels.endpoints.clone(), snapshot.tunnels.plain_far_ends());
        intent.peers = Some(Peers { endpoints, reached, far_ends });
        // A guard that the file still had would come back with the next run, and stay.
        if intent.routes.values().any(|&change| change == Change::Gone) {
            self.store
                .update_host(|saved| saved.guards.retain(|it| intent.routes.get(it) != Some(&Change::Gone)));
        }
        intent
    }

    fn publish(&self, mut facts: Facts) {
        if let Some(memory) = &facts.memory {
            self.store.update_host(|saved| {
                saved.memory.clone_from(memory);
                if let Some(guards) = &facts.guards {
                    saved.guards = guards.iter().copied().take(MAX_GUARDS).collect();
                }
            });
            self.store.save();
        }
        let host = facts.host.take();
        self.shared.report(facts);
        if let Some(host) = host
            && self.shared.host.lock().replace(host).is_none()
        {
            self.inbox.command(Command::HostChanged);
        }
    }

    /// All that can fail is done here, so the control thread is handed either a whole new configuration or nothing.
    fn reload(&mut self, reconciler: &mut Reconciler, plane: &Plane) -> Outcome {
        let outcome = self.adopt_file(reconciler, plane).map_err(|error| format!("{error:#}"));
        match &outcome {
            Ok(changes) if changes.is_empty() => tracing::info!("reloaded: nothing changed"),
            Ok(changes) => tracing::info!("reloaded: {}", changes.join(", ")),
            Err(error) => tracing::error!("not reloaded, so the running configuration stays: {error}"),
        }
        *self.shared.reload_error.lock() = outcome.clone().err();
        outcome
    }

    fn adopt_file(&mut self, reconciler: &mut Reconciler, plane: &Plane) -> anyhow::Result<Vec<String>> {
        let settings = self.settings.with_file(Config::load(&self.file)?);
        let (new, file) = (settings.in_force.clone(), self.file.display());
        crate::swap::protect(&new);
        let changes = new.changes_from(reconciler.config()).map_err(|why| anyhow!("{file}: {why}"))?;
        plane.listen(&new)?;
        let file = file.to_string();
        self.adopt(reconciler, settings).context(file)?;
        *self.shared.reloaded_files.lock() =
            [self.file.clone()].into_iter().chain(new.key_path(&self.file)).collect();
        Ok(changes)
    }

    /// A policy that is genuine and newer always takes effect, whatever else fails.
    fn adopt_policy(
        &mut self,
        reconciler: &mut Reconciler,
        plane: &Plane,
        packed: &[u8],
    ) -> Result<(), String> {
        let policy = self.settings.receive(packed)?;
        let (name, settings) = (format!("{policy:?}"), self.settings.with_policy(policy)?);
        let new = settings.in_force.clone();
        if new.policy == self.settings.in_force.policy {
            return Ok(());
        }
        let changes = new.changes_from(&self.settings.in_force).unwrap_or_default();
        tracing::info!(
            "{name} is in force{}{}",
            if changes.is_empty() { "" } else { ": " },
            changes.join(", ")
        );
        let steps = [
            self.policy_writer.store(&new).map_err(Into::into),
            plane.listen(&new),
            self.adopt(reconciler, settings),
        ];
        steps.into_iter().filter_map(Result::err).for_each(|error| tracing::error!("{name}: {error:#}"));
        Ok(())
    }

    fn adopt(&mut self, reconciler: &mut Reconciler, settings: Settings) -> anyhow::Result<()> {
        let new = settings.in_force.clone();
        let outcome = reconciler.reconfigure(sys::now(), new.clone());
        // The reconciler keeps its old configuration only if it cannot change the node's addresses.
        if reconciler.config().addresses == new.addresses {
            self.settings = settings;
            new.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
            self.store.update_host(|saved| saved.outline = new.outline());
        }
        outcome
    }
}
