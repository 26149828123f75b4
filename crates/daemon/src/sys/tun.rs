//! TUN devices: the daemon's own, and the ends of the lab's tunnels.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;
use tun_rs::{DeviceBuilder, SyncDevice};

/// Makes a non-blocking device in the calling thread's namespace and leaves it down, or takes up a persistent one.
pub fn open(name: &str, offload: bool) -> io::Result<SyncDevice> {
    let tun = DeviceBuilder::new().name(name).offload(offload).inherit_enable_state().build_sync()?;
    if offload && !tun.tcp_gso() {
        return Err(io::Error::other("it takes no offloads"));
    }
    tun.set_nonblocking(true)?;
    Ok(tun)
}

/// The device gets our user as its owner, as any user could attach to one that has none.
/// `tun-rs` hands these requests a pointer where the kernel wants the value.
pub fn persist(device: BorrowedFd<'_>) -> io::Result<()> {
    for (request, value) in [(libc::TUNSETOWNER, nix::unistd::geteuid().as_raw()), (libc::TUNSETPERSIST, 1)] {
        // SAFETY: both requests take their argument by value, and touch none of our memory.
        Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), request, libc::c_ulong::from(value)) })?;
    }
    Ok(())
}
