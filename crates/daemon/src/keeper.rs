//! The keeper: a small process that holds the TUN device for a moment after the daemon has gone, however that went.
//!
//! Meanwhile the device keeps its carrier, so programs get no errors, and what they send waits in its queue. The next
//! daemon takes the device over with those packets. If none comes, the keeper exits and the guards apply.
//!
//! A keeper outlives an upgrade, so what passes between it and a daemon must stay as it is: one byte, and the device.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use neap_core::Span;
use neap_packet::STALE_AFTER;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::SigSet;
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::{Uid, chdir};

use crate::sys::{self, descriptors};

/// A daemon that is started again within 3 s has come as far as asking by then.
const KEEP_FOR: Span = Span::millis(3500);
/// A keeper answers at once, so whatever takes longer is something else that has its name.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// The keeper's abstract socket. Each network namespace has such names of its own, and room for one daemon.
const NAME: &str = "neap/keeper";
/// Ample for emptying the device's queue, though programs go on filling it.
const DISCARD_FOR: Span = Span::millis(20);

/// Any user can call that name, or take it.
fn is_trusted(stream: &UnixStream) -> bool {
    let user = getsockopt(stream, sockopt::PeerCredentials).map(|it| Uid::from_raw(it.uid()));
    user.is_ok_and(|user| user.is_root() || user == Uid::effective())
}

/// The device of the last run, if its keeper still has it. That keeper has then let go of it.
pub fn take_over() -> Option<OwnedFd> {
    let socket = socket2::Socket::new(socket2::Domain::UNIX, socket2::Type::STREAM, None).ok()?;
    // This also bounds the wait to connect.
    socket.set_write_timeout(Some(ANSWER_WITHIN)).ok()?;
    socket.set_read_timeout(Some(ANSWER_WITHIN)).ok()?;
    socket.connect(&socket2::SockAddr::unix(format!("\0{NAME}")).ok()?).ok()?;
    let mut keeper = UnixStream::from(OwnedFd::from(socket));
    let device = descriptors::receive(keeper.as_fd()).ok()?;
    let _ = keeper.read(&mut [0]);
    is_trusted(&keeper).then_some(device)
}

/// Starts a keeper. It takes the daemon to be gone when what this returns is closed.
pub fn start(device: BorrowedFd<'_>) -> io::Result<UnixStream> {
    let (listener, (ours, theirs)) =
        (UnixListener::bind_addr(&SocketAddr::from_abstract_name(NAME)?)?, UnixStream::pair()?);
    descriptors::send(ours.as_fd(), device)?;
    descriptors::send(ours.as_fd(), listener.as_fd())?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("neap").arg("keep").process_group(0);
    command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    Ok(ours)
}

/// Keeps the keeper from holding file systems busy, as it would in a mount namespace that was made for the daemon.
/// Each step is safe only after the one before. Without CAP_SYS_ADMIN the first fails.
fn leave_file_systems() -> nix::Result<()> {
    chdir("/")?;
    unshare(CloneFlags::CLONE_NEWNS)?;
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)?;
    umount2("/", MntFlags::MNT_DETACH)
}

/// The keeper's whole life.
pub fn keep() -> anyhow::Result<()> {
    // A service manager that ends all of the daemon's processes must not have to wait for this one.
    SigSet::empty().thread_set_mask()?;
    let _ = leave_file_systems();
    let mut daemon = io::stdin();
    let mut device = File::from(descriptors::receive(daemon.as_fd())?);
    let listener = UnixListener::from(descriptors::receive(daemon.as_fd())?);
    let _ = daemon.read(&mut [0]);
    let gone = sys::now();
    while sys::now() < gone + KEEP_FOR {
        let left = PollTimeout::try_from((gone + KEEP_FOR - sys::now()).0.div_ceil(1000))?;
        if poll(&mut [PollFd::new(listener.as_fd(), PollFlags::POLLIN)], left)? == 0 {
            break;
        }
        let Some((successor, _)) = listener.accept().ok().filter(|it| is_trusted(&it.0)) else { continue };
        // What has waited so long is of no use.
        let began = sys::now();
        while began - gone > STALE_AFTER
            && sys::now() - began < DISCARD_FOR
            && device.read(&mut [0; 64]).is_ok()
        {}
        if descriptors::send(successor.as_fd(), device.as_fd()).is_ok() {
            // The successor waits for its connection to close, and then needs the name, and perhaps the device, free.
            drop((listener, device));
            break;
        }
    }
    Ok(())
}
