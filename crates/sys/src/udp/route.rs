//! What the kernel's routing table says of a path.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use neap_packet::path::{Path, mapped, unmapped};

use super::options::{marked, option};

pub struct Route {
    pub source: Ipv6Addr,
    /// The largest UDP payload that needs no fragments, as far as ICMP has told.
    pub payload: usize,
}

/// Asks the kernel, by connecting a socket that sends nothing. That does not take its routing lock.
pub fn route(path: &Path) -> io::Result<Route> {
    let remote = unmapped(path.remote);
    let socket = marked(remote)?;
    if path.device.is_some() {
        socket.bind_device_by_index_v4(path.device)?;
    }
    if let Some(local) = path.local {
        socket.bind(&SocketAddr::new(local.to_canonical(), 0).into())?;
    }
    socket.connect(&remote.into())?;
    let (level, name) = match remote {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU),
    };
    let [mtu] = option(socket.as_raw_fd(), level, name)?;
    let source = std::net::UdpSocket::from(socket).local_addr()?;
    Ok(Route { source: *mapped(source).ip(), payload: (mtu as usize).saturating_sub(path.headers()) })
}
