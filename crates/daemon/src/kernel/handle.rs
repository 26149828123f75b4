//! What the other threads hold of the kernel thread.
//!
//! They and it leave each other the latest state, never a history, so nothing piles up between them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, SyncSender};

use ipnet::IpNet;
use neap_config::Config;
use neap_core::Record;
use neap_packet::{Change, Filter};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use super::interfaces::Interface;
use crate::state::Store;

/// What a reload changed, or why nothing did.
pub type Outcome = Result<Vec<String>, String>;

/// The node's addresses that others serve too, and all its prefixes that others have a claim to.
pub type Shared = (BTreeSet<IpAddr>, BTreeSet<IpNet>);

/// The host as the kernel last described it.
#[derive(Clone, PartialEq)]
pub struct Host {
    /// The configuration in force.
    pub config: Arc<Config>,
    /// What to announce: the configured prefixes, and those found in `announce_table`.
    pub record: Record,
    pub interfaces: BTreeMap<String, Interface>,
    /// The configured filter, with the host's own networks added.
    pub filter: Filter,
}

/// What is amiss with the host's routing, for `neap status`.
#[derive(Clone, Default)]
pub struct Faults {
    /// The node's networks that the host has lost its way to.
    pub suspended: Vec<IpNet>,
    /// The configured table, if a rule for it is missing.
    pub unused_table: Option<u32>,
    /// Why nftables does not have the seal.
    pub unsealed: Option<String>,
    pub seal_drops: u64,
}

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
    pub(super) routes: Mutex<BTreeMap<IpNet, Change>>,
    /// It is there if it has changed.
    pub(super) shared: Mutex<Option<Shared>>,
    /// So are the addresses of [`super::bypass`].
    pub(super) bypassed: Mutex<Option<BTreeSet<IpAddr>>>,
    /// See [`Self::forget_lost`].
    pub(super) forgotten: Mutex<Vec<Option<IpNet>>>,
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
    pub(super) fn new(store: Store, device: u32, restarted: bool) -> nix::Result<Self> {
        Ok(Self {
            device,
            restarted,
            wake: Wake {
                event: EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?,
                is_called: false.into(),
            },
            inherited: Mutex::default(),
            routes: Mutex::default(),
            shared: Mutex::default(),
            bypassed: Mutex::default(),
            forgotten: Mutex::default(),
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
        self.routes.lock().extend(changes);
        let _ = self.wake.write(1);
    }

    pub fn set_shared(&self, shared: Shared) {
        *self.shared.lock() = Some(shared);
        let _ = self.wake.write(1);
    }

    /// Has calls to these addresses pass the overlay's routes by.
    pub fn set_bypassed(&self, addresses: BTreeSet<IpAddr>) {
        *self.bypassed.lock() = Some(addresses);
        let _ = self.wake.write(1);
    }

    /// Withdraws a prefix that `announce_table` has lost, or without one all of them.
    pub fn forget_lost(&self, prefix: Option<IpNet>) {
        self.forgotten.lock().push(prefix);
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
