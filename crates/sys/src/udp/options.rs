//! The socket options that the tunnels' sockets share with those that only look up a route.

use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;

use neap_bpf::MARK;
use socket2::{Domain, Type};

/// Reads a socket option that consists of numbers.
pub(super) fn option<const N: usize>(
    socket: RawFd,
    level: libc::c_int,
    name: libc::c_int,
) -> io::Result<[u32; N]> {
    let mut value = [0_u32; N];
    let mut size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, which is the size of `value`.
    let result = unsafe { libc::getsockopt(socket, level, name, value.as_mut_ptr().cast(), &mut size) };
    if result == 0 { Ok(value) } else { Err(io::Error::last_os_error()) }
}

pub(super) fn set_option(
    socket: RawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    // SAFETY: the kernel reads as many bytes as `value` has.
    let result =
        unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), size_of_val(&value) as _) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A socket whose datagrams never take an exit node's route.
pub(super) fn marked(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    // This fails only without CAP_NET_ADMIN, and then there is no such route either.
    let _ = socket.set_mark(MARK);
    Ok(socket)
}
