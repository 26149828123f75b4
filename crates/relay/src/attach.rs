//! Keeps the program on the tunnels' interfaces and on the uplinks, from one daemon to the next.
//!
//! It is attached by a tcx link, which leaves qdiscs and other programs alone. But closing such a link takes the kernel tens
//! of milliseconds, in which it changes no route. A gateway would take seconds to exit, and its next daemon would have to
//! wait. So the links are kept in the queue of a socket, which the keeper holds too and passes on.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use neap_bpf::LINKS;
use neap_core::LinkId;
use neap_host::{Netlink, ingress_block};
use neap_sys::{bpf, descriptors};
use nix::sys::socket::{UnixAddr, bind, setsockopt, sockopt};

use crate::program::Hook;

/// Where the program is to run.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Wanted {
    /// The link of each `interface` tunnel's device.
    pub tunnels: BTreeMap<u32, LinkId>,
    /// The devices that bring the messages of built-in tunnels.
    pub uplinks: BTreeSet<u32>,
}

/// A datagram socket that is connected to itself, with one link in each message.
pub struct Attachments(OwnedFd);

impl From<OwnedFd> for Attachments {
    fn from(inherited: OwnedFd) -> Self {
        Self(inherited)
    }
}

impl AsFd for Attachments {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Attachments {
    pub fn new() -> io::Result<Self> {
        let socket = UnixDatagram::unbound()?;
        // The kernel chooses a name. Nobody else can send to a socket that is connected.
        bind(std::os::fd::AsRawFd::as_raw_fd(&socket), &UnixAddr::new_unnamed())?;
        socket.connect_addr(&socket.local_addr()?)?;
        socket.set_nonblocking(true)?;
        // A message takes under a kilobyte. A daemon that may not raise the limit may not attach programs either.
        _ = setsockopt(&socket, sockopt::SndBufForce, &(LINKS << 10));
        Ok(Self(socket.into()))
    }

    /// Takes the last daemon's program off all interfaces.
    pub(crate) fn clear(&self) {
        while descriptors::receive(self.as_fd()).is_ok() {}
    }

    /// Has the program run on just these interfaces. Gives the reason for each on which it does not.
    pub(crate) fn update(&self, hook: &mut Hook, wanted: &Wanted) -> BTreeMap<u32, String> {
        let mut missing: BTreeSet<_> = wanted.tunnels.keys().chain(&wanted.uplinks).copied().collect();
        if let Err(error) = hook.set_links(&wanted.tunnels) {
            return missing.into_iter().map(|device| (device, format!("{error:#}"))).collect();
        }
        let program = hook.entry_file();
        // Should the block fail, its members get links like the others.
        let in_block =
            if missing.is_empty() { BTreeSet::new() } else { serve_block(program).unwrap_or_default() };
        missing.retain(|device| !in_block.contains(device));
        // Each link that stays goes to the back of the queue, so the round ends when one comes up again.
        let mut kept = BTreeSet::new();
        while let Ok(link) = descriptors::receive(self.as_fd()) {
            let Some(device) = bpf::device_of(&link) else { continue };
            if kept.contains(&device) {
                missing.extend(descriptors::send(self.as_fd(), link.as_fd()).is_err().then_some(device));
                break;
            }
            if missing.contains(&device)
                && bpf::replace_program(&link, program).is_ok()
                && descriptors::send(self.as_fd(), link.as_fd()).is_ok()
            {
                missing.remove(&device);
                kept.insert(device);
            }
        }
        let attach =
            |device| descriptors::send(self.as_fd(), bpf::attach_at_ingress(program, device)?.as_fd());
        missing.into_iter().filter_map(|device| Some((device, reason(&attach(device).err()?)))).collect()
    }
}

/// Puts the program on the shared block, if any interface is in that. Gives those that are.
fn serve_block(program: BorrowedFd<'_>) -> io::Result<BTreeSet<u32>> {
    let mut netlink = Netlink::open(0)?;
    let members = ingress_block::members(&mut netlink)?;
    if !members.is_empty() {
        ingress_block::set_program(&mut netlink, program)?;
    }
    Ok(members)
}

fn reason(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::InvalidInput => "the kernel has no tcx, which came with Linux 6.6".into(),
        _ => format!("the program cannot be attached: {error}"),
    }
}
