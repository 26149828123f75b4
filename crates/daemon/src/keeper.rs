//! The keeper: a small process that holds the TUN device for a moment after the daemon has gone, however that went.
//!
//! Meanwhile the device keeps its carrier, so programs get no errors, and what they send waits in its queue. The next
//! daemon takes the device over with those packets. If none comes, the keeper exits and the guards apply.
//!
//! A keeper outlives an upgrade, so what passes between it and a daemon must stay as it is: the device, the two
//! files of the [`Notes`] and then the [attachments](neap_relay::Attachments) of the kernel's relay, each with one byte.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use neap_core::Span;
use neap_io::socket::Device;
use neap_packet::STALE_AFTER;
use neap_sys::{self as sys, descriptors};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::socket::{getsockopt, sockopt};
use nix::sys::stat::fstat;
use nix::unistd::{Uid, chdir};
use socket2::{Domain, SockAddr, Socket, Type};
use zeroize::Zeroizing;

use crate::stop;

/// A daemon that is started again within 3 s has come as far as asking by then.
const KEEP_FOR: Span = Span::millis(3500);
/// A keeper answers at once, unless it has been stopped.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// The keeper's abstract socket. Each network namespace has such names of its own, and room for one daemon. Any user can
/// take this name first. The keeper then adds a number to it that nobody can foresee.
const NAME: &str = "neap/keeper";
/// The pause before a keeper is replaced. It doubles while keepers exit by themselves, as they do if they cannot run.
pub const RESTART_AFTER: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Ample for emptying the device's queue, though programs go on filling it.
const DISCARD_FOR: Span = Span::millis(20);

/// Files in memory, which the daemon writes and the keeper passes to the next one.
pub struct Notes {
    /// Written as the daemon stops.
    pub handover: File,
    /// A mirror of the connections to anycast addresses and by standby gateways. It is up to date at any kill.
    pub connections: File,
}

impl Notes {
    pub fn new() -> io::Result<Self> {
        let file = |name: &str| memfd_create(name, MFdFlags::MFD_CLOEXEC).map(File::from);
        Ok(Self { handover: file("handover")?, connections: file("connections")? })
    }
}

/// What was in the last run's [`Notes`].
pub struct Inheritance {
    pub handover: Zeroizing<Vec<u8>>,
    pub connections: Vec<u8>,
}

impl Inheritance {
    fn read([handover, connections]: [io::Result<OwnedFd>; 2]) -> io::Result<Self> {
        let read = |file: OwnedFd| {
            let (mut file, mut bytes) = (File::from(file), Vec::new());
            file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map(|_| (file, bytes))
        };
        // A second reader of the handover would use the same keys and nonces.
        let (file, handover) = read(handover?)?;
        file.set_len(0)?;
        Ok(Self { handover: handover.into(), connections: read(connections?)?.1 })
    }
}

/// Any user can call that name, or take it.
fn is_trusted(stream: &UnixStream) -> bool {
    let user = getsockopt(stream, sockopt::PeerCredentials).map(|it| Uid::from_raw(it.uid()));
    user.is_ok_and(|user| user.is_root() || user == Uid::effective())
}

/// What a keeper has held for this daemon.
#[derive(Default)]
pub struct Kept {
    pub device: Option<Device>,
    pub inheritance: Option<Inheritance>,
    pub attachments: Option<OwnedFd>,
}

/// What the last run has left, if its keeper still has that. The keeper has then let go of it.
pub fn take_over() -> Option<Kept> {
    let sockets = fs::read("/proc/self/net/unix").unwrap_or_default();
    let sockets = String::from_utf8_lossy(&sockets);
    let names = sockets.split_ascii_whitespace().filter_map(|word| word.strip_prefix('@'));
    let names: BTreeSet<_> = names.filter(|name| name.starts_with(NAME)).chain([NAME]).collect();
    names.into_iter().rev().find_map(take_from)
}

/// It waits for no program of another user's.
fn take_from(name: &str) -> Option<Kept> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None).ok()?;
    socket.connect(&SockAddr::unix(format!("\0{name}")).ok()?).ok()?;
    let mut keeper = Some(UnixStream::from(OwnedFd::from(socket))).filter(is_trusted)?;
    keeper.set_nonblocking(false).ok()?;
    keeper.set_read_timeout(Some(ANSWER_WITHIN)).ok()?;
    let device = descriptors::receive(keeper.as_fd()).ok()?;
    let notes = [(); 2].map(|()| descriptors::receive(keeper.as_fd()));
    let attachments = descriptors::receive(keeper.as_fd()).ok();
    let _ = keeper.read(&mut [0]);
    Some(Kept { device: Some(device.into()), inheritance: Inheritance::read(notes).ok(), attachments })
}

/// Starts a keeper, and a thread that starts another whenever there is none.
pub fn maintain(device: OwnedFd, notes: Arc<Notes>, attachments: OwnedFd) -> io::Result<()> {
    let mut keeper = start(device.as_fd(), &notes, attachments.as_fd()).inspect_err(|error| {
        tracing::warn!("a restart will give programs errors for a moment: cannot start the keeper: {error}");
    });
    let watch = move || {
        let mut pause = RESTART_AFTER;
        loop {
            if let Ok((_lifeline, mut process)) = keeper
                && let Ok(status) = process.wait()
                && !stop::has_begun()
            {
                tracing::warn!("the keeper has ended ({status}); starting another");
                pause = if status.code().is_some() { LONGEST_PAUSE.min(pause * 2) } else { RESTART_AFTER };
            }
            thread::sleep(pause);
            // A service manager that ends all of the daemon's processes must not have to wait for a new one.
            if stop::has_begun() {
                return;
            }
            keeper = start(device.as_fd(), &notes, attachments.as_fd());
        }
    };
    thread::Builder::new().name("keeper".into()).spawn(watch).map(drop)
}

/// The keeper takes the daemon to be gone when the stream is closed.
fn start(
    device: BorrowedFd<'_>,
    notes: &Notes,
    attachments: BorrowedFd<'_>,
) -> io::Result<(UnixStream, Child)> {
    let bind = |name: &str| UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?);
    let listener =
        bind(NAME).or_else(|_| bind(&format!("{NAME}/{:x}", getrandom::u64().map_err(io::Error::other)?)))?;
    let (ours, theirs) = UnixStream::pair()?;
    for file in [device, listener.as_fd(), notes.handover.as_fd(), notes.connections.as_fd(), attachments] {
        descriptors::send(ours.as_fd(), file)?;
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0("neap").arg("keep").process_group(0);
    Ok((ours, command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
}

/// Keeps the keeper from holding file systems busy, as it would in a mount namespace that was made for the daemon.
/// Each step is safe only after the one before. Without CAP_SYS_ADMIN the first fails.
pub fn leave_file_systems() -> nix::Result<()> {
    chdir("/")?;
    unshare(CloneFlags::CLONE_NEWNS)?;
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)?;
    umount2("/", MntFlags::MNT_DETACH)
}

/// The keeper's whole life.
pub fn keep() -> anyhow::Result<()> {
    // A service manager that ends all of the daemon's processes must not have to wait for this one. But SIGHUP is
    // often sent to all of them, and only means a reload.
    SigSet::from(Signal::SIGHUP).thread_set_mask()?;
    let _ = leave_file_systems();
    let mut daemon = io::stdin();
    let [device, listener, handover, connections, attachments] =
        [(); _].map(|()| descriptors::receive(daemon.as_fd()));
    // Closing the attachments may take seconds. In this order they are closed last.
    let notes = [handover?, connections?, attachments?];
    let (mut device, listener) = (File::from(device?), UnixListener::from(listener?));
    let _ = daemon.read(&mut [0]);
    // The handover may have keys. This fails only as the daemon's own lock does, which has warned of that.
    let _ = sys::pin(&notes[0]);
    let (gone, was_killed) = (sys::now(), fstat(&notes[0])?.st_size == 0);
    while sys::now() < gone + KEEP_FOR {
        let left = PollTimeout::try_from((gone + KEEP_FOR - sys::now()).0.div_ceil(1000))?;
        if poll(&mut [PollFd::new(listener.as_fd(), PollFlags::POLLIN)], left)? == 0 {
            break;
        }
        let Some((successor, _)) = listener.accept().ok().filter(|it| is_trusted(&it.0)) else { continue };
        // After a kill, what has waited so long is of no use.
        let began = sys::now();
        while was_killed
            && began - gone > STALE_AFTER
            && sys::now() - began < DISCARD_FOR
            && device.read(&mut [0; 64]).is_ok()
        {}
        if descriptors::send(successor.as_fd(), device.as_fd()).is_ok() {
            let _ = notes.iter().try_for_each(|file| descriptors::send(successor.as_fd(), file.as_fd()));
            // The successor waits for its connection to close, and then needs the name, and perhaps the device, free.
            drop((listener, device));
            break;
        }
    }
    Ok(())
}
