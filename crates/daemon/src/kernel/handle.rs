//! What the other threads hold of the kernel thread.
//!
//! They and it leave each other the latest state, never a history, so nothing piles up between them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, SyncSender};

use ipnet::IpNet;
use neap_host::{Faults, Host, Intent, Shared};
use neap_packet::Change;
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use crate::state::Store;

/// What a reload changed, or why nothing did.
pub type Outcome = Result<Vec<String>, String>;

/// Wakes the kernel thread, and shows whether it has woken.
pub(super) struct Wake {
    event: EventFd,
    /// The thread has been asked for a sign of life, and has not woken since.
    is_called: AtomicBool,
}

impl Wake {
    pub fn write(&self, count: u64) -> nix::Result<usize> {
        self.event.write(count)
    }

    pub fn read(&self) -> nix::Result<u64> {
        self.event.read().inspect(|_| self.is_called.store(false, SeqCst))
    }
}

impl AsFd for Wake {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

/// Where the two threads meet. The control thread takes no lock that is held across a system call.
pub struct Kernel {
    /// The TUN device's index.
    pub device: u32,
    /// The host was still routing into it when the daemon started.
    pub restarted: bool,
    /// The prefixes of the last run, and whether each led into the device. The control thread takes them as it starts.
    pub inherited: Mutex<BTreeMap<IpNet, bool>>,
    pub(super) wake: Wake,
    /// What has been asked for since the thread last woke.
    pub(super) intent: Mutex<Intent>,
    pub faults: Mutex<Faults>,
    pub store: Store,
    pub(super) host: Mutex<Option<Host>>,
    /// The prefixes that lead into the TUN device.
    pub installed: Mutex<BTreeSet<IpNet>>,
    /// The clients that wait for a reload.
    pub(super) reloads: Mutex<Vec<SyncSender<Outcome>>>,
    /// Those that wait for the routes that they have asked for.
    pub(super) settling: Mutex<Vec<SyncSender<()>>>,
    /// Why the last reload was refused, if it was.
    pub reload_error: Mutex<Option<String>>,
}

impl Kernel {
    pub(super) fn new(store: Store, device: u32, inherited: BTreeMap<IpNet, bool>) -> nix::Result<Self> {
        Ok(Self {
            device,
            restarted: inherited.values().any(|&was_routed| was_routed),
            wake: Wake {
                event: EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?,
                is_called: false.into(),
            },
            inherited: inherited.into(),
            intent: Mutex::default(),
            faults: Mutex::default(),
            store,
            host: Mutex::default(),
            installed: Mutex::default(),
            reloads: Mutex::default(),
            settling: Mutex::default(),
            reload_error: Mutex::default(),
        })
    }

    /// Asks the thread for a sign of life.
    pub fn call(&self) {
        self.wake.is_called.store(true, SeqCst);
        let _ = self.wake.write(1);
    }

    pub fn has_answered(&self) -> bool {
        !self.wake.is_called.load(SeqCst)
    }

    pub fn change_routes(&self, changes: Vec<(IpNet, Change)>) {
        self.intent.lock().routes.extend(changes);
        let _ = self.wake.write(1);
    }

    pub fn set_shared(&self, shared: Shared) {
        self.intent.lock().shared = Some(shared);
        let _ = self.wake.write(1);
    }

    /// Has calls to these addresses pass the overlay's routes by.
    pub fn set_bypassed(&self, addresses: BTreeSet<IpAddr>) {
        self.intent.lock().bypassed = Some(addresses);
        let _ = self.wake.write(1);
    }

    /// Withdraws a prefix that `announce_table` has lost, or without one all of them.
    pub fn forget_lost(&self, prefix: Option<IpNet>) {
        self.intent.lock().forgotten.push(prefix);
        let _ = self.wake.write(1);
    }

    /// Has the state file written, without waiting for that.
    pub fn save(&self) {
        self.store.save();
    }

    /// The host's state, if it changed since the last call.
    pub fn take_host(&self) -> Option<Host> {
        self.host.lock().take()
    }

    /// Waits until the kernel has every change of routes so far. Returns false if the daemon is exiting.
    pub fn settle(&self) -> bool {
        let (reply, done) = mpsc::sync_channel(1);
        self.settling.lock().push(reply);
        let _ = self.wake.write(1);
        done.recv().is_ok()
    }

    /// Has the kernel thread read the file again, and waits for it.
    pub fn reload(&self) -> Outcome {
        let (reply, outcome) = mpsc::sync_channel(1);
        self.reloads.lock().push(reply);
        let _ = self.wake.write(1);
        outcome.recv().unwrap_or_else(|_| Err("the daemon is exiting".into()))
    }
}
