//! What the other threads hold of the kernel thread.
//!
//! They and it leave each other the latest state, never a history, so nothing piles up between them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, SyncSender};

use ipnet::IpNet;
use neap_host::{Facts, Host, Intent};
use neap_node::HostRequest;
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

/// What a reload changed, or why nothing did.
pub type Outcome = Result<Vec<String>, String>;

/// A packed policy that is to be checked, and the client that waits for the outcome. The control thread waits for others.
pub(super) type Candidate = (Vec<u8>, Option<SyncSender<Result<(), String>>>);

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
    /// The prefixes of the last run, and whether each led into the device. The control thread takes them as it starts.
    pub inherited: Mutex<BTreeMap<IpNet, bool>>,
    pub(super) wake: Wake,
    /// What has been asked for since the thread last woke.
    pub(super) intent: Mutex<Intent>,
    /// For [`neap_host::Peers::reached`].
    pub(super) reached: Mutex<Vec<(IpAddr, IpAddr)>>,
    /// What the control thread has yet to take. Only a new host wakes it.
    pub(super) host: Mutex<Option<Host>>,
    facts: Mutex<Option<Facts>>,
    /// The clients that wait for a reload.
    pub(super) reloads: Mutex<Vec<SyncSender<Outcome>>>,
    pub(super) policies: Mutex<Vec<Candidate>>,
    /// The clients that wait for the routes that they have asked for.
    pub(super) settling: Mutex<Vec<SyncSender<()>>>,
    /// The configuration and the private key that the last reload has read.
    pub reloaded_files: Mutex<Vec<PathBuf>>,
    /// Why the last reload was refused, if it was.
    pub reload_error: Mutex<Option<String>>,
}

impl Kernel {
    pub(super) fn new(device: u32, inherited: BTreeMap<IpNet, bool>) -> nix::Result<Self> {
        Ok(Self {
            device,
            wake: Wake {
                event: EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?,
                is_called: false.into(),
            },
            inherited: inherited.into(),
            intent: Mutex::default(),
            reached: Mutex::default(),
            host: Mutex::default(),
            facts: Mutex::default(),
            reloads: Mutex::default(),
            policies: Mutex::default(),
            settling: Mutex::default(),
            reloaded_files: Mutex::default(),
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

    pub fn request(&self, request: HostRequest) {
        match request {
            HostRequest::Routes(changes) => self.intent.lock().routes.extend(changes),
            HostRequest::Shared(shared) => self.intent.lock().shared = Some(shared),
            HostRequest::Withdrawn(it) => self.intent.lock().is_withdrawn = Some(it),
            HostRequest::Bypassed(addresses) => self.intent.lock().bypassed = Some(addresses),
            HostRequest::Reached(reached) => *self.reached.lock() = reached,
        }
        let _ = self.wake.write(1);
    }

    /// Adds to the facts that the control thread has yet to take.
    pub(super) fn report(&self, mut new: Facts) {
        let mut facts = self.facts.lock();
        if let Some(mut old) = facts.take() {
            old.routed.append(&mut new.routed);
            new = Facts {
                routed: old.routed,
                on_uplinks: new.on_uplinks.or(old.on_uplinks),
                tunnel_ends: new.tunnel_ends.or(old.tunnel_ends),
                declared: new.declared.or(old.declared),
                memory: new.memory.or(old.memory),
                guards: new.guards.or(old.guards),
                ..new
            };
        }
        *facts = Some(new);
    }

    /// All that has been reported since the last call, but for the host.
    pub fn take_facts(&self) -> Option<Facts> {
        self.facts.lock().take()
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

    /// Has the kernel thread check a neighbour's policy, and put it in force. The outcome comes to the inbox.
    pub fn check_policy(&self, packed: Vec<u8>) {
        self.policies.lock().push((packed, None));
        let _ = self.wake.write(1);
    }

    /// The same for a client's, and waits for the outcome.
    pub fn apply_policy(&self, packed: Vec<u8>) -> Result<(), String> {
        let (reply, outcome) = mpsc::sync_channel(1);
        self.policies.lock().push((packed, Some(reply)));
        let _ = self.wake.write(1);
        outcome.recv().unwrap_or_else(|_| Err("the daemon is exiting".into()))
    }

    /// Has the kernel thread read the file again, and waits for it.
    pub fn reload(&self) -> Outcome {
        let (reply, outcome) = mpsc::sync_channel(1);
        self.reloads.lock().push(reply);
        let _ = self.wake.write(1);
        outcome.recv().unwrap_or_else(|_| Err("the daemon is exiting".into()))
    }
}
