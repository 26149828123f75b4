//! The holder, `neap guard --hold`: a small process that keeps the seal in the kernel by keeping its [`Deed`] open.
//!
//! As a service it also leaves the deed with systemd, so the seal outlasts its own restart. Where no holder answers,
//! `neap guard` and the daemon start one, which outlives them. Only `neap lift` makes a holder exit. While neither of them
//! runs, it tells the seal of the host's new LANs.

use std::io::{self, Read};
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::Context;
use neap_config::PORT;
use neap_host::Deed;
use neap_sys::descriptors;
use nix::sys::signal::{SigSet, Signal};

use crate::{keeper, manager, stop};

/// How long the daemon waits after it has failed to get a holder, or after one has failed.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The holder's whole life.
pub fn hold() -> anyhow::Result<()> {
    // SIGHUP is often sent to all of the daemon's processes, and only means a reload.
    SigSet::from(Signal::SIGHUP).thread_set_mask()?;
    nix::sys::prctl::set_name(c"neap-guard")?;
    let mut files = descriptors::inherited()?;
    files.extend([io::stdin().as_fd().try_clone_to_owned()?, io::stdout().as_fd().try_clone_to_owned()?]);
    let inherited = Deed::find(files).map(|it| &*Box::leak(it.into()));
    let deed = inherited.map_or_else(Deed::claim, Ok).context("cannot own the nftables table")?;
    if let Ok(socket) = env::var("NOTIFY_SOCKET") {
        // What has come from the manager is in its store already.
        let mut new = deed.files().into_iter().filter(|_| inherited.is_none());
        let stored = new.try_for_each(|file| manager::store(&socket, file));
        stored
            .and_then(|()| manager::notify(&socket, "READY=1\n"))
            .context("cannot reach the service manager")?;
    }
    let _ = keeper::leave_file_systems();
    let follow = move |until| {
        while neap_host::follow_lans(deed, &until).is_err() {
            thread::sleep(keeper::RESTART_AFTER);
        }
    };
    Ok(deed.hold(|until| _ = thread::Builder::new().spawn(move || follow(until)))?)
}

/// A holder, as the process that has found or started it knows it.
pub struct Holder {
    line: UnixStream,
    process: Option<Child>,
}

impl Holder {
    /// Starts one if there is a table and none answers. Without a table there is nothing to hold, and the seal says why.
    pub fn ensure() -> io::Result<Option<Self>> {
        let Ok(deed) = Deed::claim() else { return Ok(None) };
        if let Some(line) = deed.find_holder() {
            return Ok(Some(Self { line, process: None }));
        }
        let [socket, door] = deed.files().map(|it| it.try_clone_to_owned());
        let mut command = Command::new("/proc/self/exe");
        command.arg0("neap").args(["guard", "--hold"]).env_remove("NOTIFY_SOCKET").process_group(0);
        let line = deed.await_holder()?;
        let process = command.stdin(door?).stdout(socket?).stderr(Stdio::null()).spawn()?;
        Ok(Some(Self { line, process: Some(process) }))
    }

    /// Waits for its end, and says whether it was able to run.
    fn outlive(mut self) -> bool {
        match self.process {
            Some(mut process) => {
                // Files count against the user's limit for as long as they wait on a line.
                let _ = self.line.set_read_timeout(Some(RETRY_AFTER));
                let _ = self.line.read_exact(&mut [0; 2]);
                process.wait().is_ok_and(|it| it.code().is_none())
            }
            None => self.line.read(&mut [0]).is_ok(),
        }
    }
}

/// Sees that a holder runs, and starts a thread that starts another whenever there is none. Meanwhile the daemon's own
/// deed keeps the seal.
pub fn maintain() -> io::Result<()> {
    let mut holder = Holder::ensure();
    let watch = move || {
        loop {
            if let Err(error) = &holder {
                tracing::warn!("the seal will end with this daemon: cannot start its holder: {error}");
            }
            if !holder.ok().flatten().is_some_and(Holder::outlive) {
                thread::sleep(RETRY_AFTER);
            }
            // A service manager that ends all of the daemon's processes must not have to wait for a new one.
            thread::sleep(keeper::RESTART_AFTER);
            if stop::has_begun() {
                return;
            }
            holder = Holder::ensure();
        }
    };
    thread::Builder::new().name("holder".into()).spawn(watch).map(drop)
}

/// Takes all that Neap has put on the host away, and so ends the holders too.
pub fn lift() -> anyhow::Result<()> {
    // A daemon would put it all back. None can start while this port is taken.
    // A child that a daemon began just before its exit has a copy of the socket until it first runs.
    let mut port = UdpSocket::bind(("::", PORT));
    for _ in 0..20 {
        port = port.or_else(|_| {
            thread::sleep(std::time::Duration::from_millis(50));
            UdpSocket::bind(("::", PORT))
        });
    }
    let _port = port.with_context(|| format!("stop the daemon first: cannot take its UDP port {PORT}"))?;
    neap_host::lift()
}
