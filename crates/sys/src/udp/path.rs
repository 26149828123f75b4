//! The two ends of a datagram's way, and what the kernel's routing table says of it.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// The node's sockets: for the peers that are interfaces, on `listen_port`, and on ports of the kernel's choosing,
/// from which a lost peer is called afresh.
pub const PLAIN: u8 = 0;
pub const LISTENING: u8 = 1;
pub const SPARES: Range<u8> = 2..6;

/// IPv4 addresses are written as IPv6 ones, in their mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub remote: SocketAddrV6,
    /// The address that it came to, or is to leave from. Without one, the routing table picks.
    pub local: Option<Ipv6Addr>,
    /// The same for the interface, by index.
    pub device: Option<NonZero<u32>>,
    /// Which of the node's sockets.
    pub socket: u8,
}

pub struct Route {
    pub source: Ipv6Addr,
    /// The largest UDP payload that needs no fragments, as far as ICMP has told.
    pub payload: usize,
}

pub fn mapped(address: SocketAddr) -> SocketAddrV6 {
    match address {
        SocketAddr::V4(v4) => SocketAddrV6::new(v4.ip().to_ipv6_mapped(), v4.port(), 0, 0),
        SocketAddr::V6(v6) => v6,
    }
}

/// An address as people write it, and as a socket of its own family takes it.
pub fn unmapped(address: SocketAddrV6) -> SocketAddr {
    address.ip().to_ipv4_mapped().map_or(address.into(), |v4| (v4, address.port()).into())
}

impl Path {
    pub fn to(remote: SocketAddrV6, socket: u8) -> Self {
        Self { remote, local: None, device: None, socket }
    }

    pub fn is_v4(&self) -> bool {
        self.remote.ip().to_ipv4_mapped().is_some()
    }

    /// The bytes of the IP and UDP headers.
    pub fn headers(&self) -> usize {
        if self.is_v4() { 28 } else { 48 }
    }

    pub(super) fn local_v4(&self) -> Ipv4Addr {
        self.local.and_then(|local| local.to_ipv4_mapped()).unwrap_or(Ipv4Addr::UNSPECIFIED)
    }

    /// Asks the kernel, by connecting a socket that sends nothing. That does not take its routing lock.
    pub fn route(&self) -> io::Result<Route> {
        let remote = unmapped(self.remote);
        let socket = super::marked(remote)?;
        if self.device.is_some() {
            socket.bind_device_by_index_v4(self.device)?;
        }
        if let Some(local) = self.local {
            socket.bind(&SocketAddr::new(local.to_canonical(), 0).into())?;
        }
        socket.connect(&remote.into())?;
        let (level, name) = match remote {
            SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU),
            SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU),
        };
        let [mtu] = super::option(socket.as_raw_fd(), level, name)?;
        let source = std::net::UdpSocket::from(socket).local_addr()?;
        Ok(Route { source: *mapped(source).ip(), payload: (mtu as usize).saturating_sub(self.headers()) })
    }
}
