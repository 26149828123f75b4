//! TUN devices: the daemon's own, and the ends of the lab's tunnels.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;
use tun_rs::{DeviceBuilder, SyncDevice};

/// The most packets that one frame may stand for. The kernel is told, and splits anything longer itself.
pub const MAX_SEGMENTS: usize = 64;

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

/// Fails if the device has been deleted.
pub fn name(device: BorrowedFd<'_>) -> io::Result<String> {
    let mut request = [0_u8; size_of::<libc::ifreq>()];
    // SAFETY: the kernel writes one `ifreq`, which begins with the name.
    Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNGETIFF, request.as_mut_ptr()) })?;
    Ok(CStr::from_bytes_until_nul(&request).map_err(io::Error::other)?.to_string_lossy().into_owned())
}

/// Lets the host's programs hand over UDP in frames too, and says whether the kernel has that offload. `tun-rs` does
/// so only for a device that it has opened itself.
pub fn offload_udp(device: BorrowedFd<'_>) -> bool {
    let all = libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6 | libc::TUN_F_USO4 | libc::TUN_F_USO6;
    // SAFETY: the request takes its argument by value, and touches none of our memory.
    unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, libc::c_ulong::from(all)) == 0 }
}
