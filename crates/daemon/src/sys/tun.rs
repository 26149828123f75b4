//! Making a TUN device persistent. `tun-rs` hands these requests a pointer where the kernel wants the value.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;

/// The device gets our user as its owner, as any user could attach to one that has none.
pub fn persist(device: BorrowedFd<'_>) -> io::Result<()> {
    for (request, value) in [(libc::TUNSETOWNER, nix::unistd::geteuid().as_raw()), (libc::TUNSETPERSIST, 1)] {
        // SAFETY: both requests take their argument by value, and touch none of our memory.
        Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), request, libc::c_ulong::from(value)) })?;
    }
    Ok(())
}
