//! The socket for tests of a path's size. It is on the tunnels' port, so its datagrams take the same route as theirs.
//!
//! The host may fragment the daemon's other datagrams. It cannot fragment what the kernel's relay sends, so a test that
//! passed in fragments would vouch for packets that are lost.

use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use neap_packet::path::Path;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

use super::headers::send_one;
use super::options::{option, set_option};

/// No path carries this much whole.
static TOO_LARGE: [u8; u16::MAX as usize] = [0; _];

pub(super) fn forbid_fragments(socket: UdpSocket) -> io::Result<UdpSocket> {
    // With `ip_no_pmtu_disc` routers may fragment the data, which the kernel's relay then leaves to the daemon. An ICMP
    // error about a probe would make such a host take the least MTU that there is.
    let [usual] = option(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MTU_DISCOVER)?;
    if usual != libc::IP_PMTUDISC_DONT as u32 {
        set_option(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DO)?;
    }
    if socket.local_addr()?.is_ipv6() {
        set_option(socket.as_raw_fd(), libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_DO)?;
    }
    Ok(socket)
}

/// The path's MTU, as far as ICMP has told. The kernel names it when it refuses a datagram, so nothing is sent.
///
/// A connected socket could tell it too, but would have another port, and so perhaps another of a route's next hops.
pub(super) fn mtu(socket: &UdpSocket, path: &Path) -> io::Result<usize> {
    let keep_errors = |on| match path.is_v4() {
        true => setsockopt(socket, sockopt::Ipv4RecvErr, &on),
        false => setsockopt(socket, sockopt::Ipv6RecvErr, &on),
    };
    super::discard_broadcasts(socket);
    keep_errors(true)?;
    _ = send_one(socket, &TOO_LARGE, 0, path);
    let is_refusal = |it: &libc::sock_extended_err| {
        it.ee_origin == libc::SO_EE_ORIGIN_LOCAL && it.ee_errno == libc::EMSGSIZE as u32
    };
    let refusal = std::iter::from_fn(|| next_error(socket)).flatten().find(is_refusal);
    // An ICMP error about any tunnel of the port may come to this socket, and would fail its next datagram.
    keep_errors(false)?;
    socket.take_error()?;
    Ok(refusal.ok_or(io::ErrorKind::NetworkUnreachable)?.ee_info as usize)
}

/// It fails once there are no more.
fn next_error(socket: &UdpSocket) -> Option<Option<libc::sock_extended_err>> {
    let (mut parts, mut control) = ([IoSliceMut::new(&mut [])], nix::cmsg_space!([u8; 512]));
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::MSG_ERRQUEUE).ok()?;
    Some(message.cmsgs().into_iter().flatten().find_map(|control| match control {
        ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _) => {
            Some(error)
        }
        _ => None,
    }))
}
