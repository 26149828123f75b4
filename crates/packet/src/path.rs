//! The two ends of a datagram's way, and the runs in which datagrams are sent.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::num::NonZero;
use std::ops::Range;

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

    pub fn local_v4(&self) -> Ipv4Addr {
        self.local.and_then(|local| local.to_ipv4_mapped()).unwrap_or(Ipv4Addr::UNSPECIFIED)
    }
}

/// The most datagrams and bytes in one GSO message that every kernel takes.
pub const MAX_SEGMENTS: usize = 64;
pub const MAX_MESSAGE: usize = 65_400;

/// Datagrams of one TOS, back to back in a buffer. All but the last are `stride` bytes long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub tos: u8,
    /// It is the host's default if there is none.
    pub hop_limit: Option<u8>,
    pub stride: usize,
    pub bytes: Range<usize>,
}

impl Run {
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.stride)
    }
}
