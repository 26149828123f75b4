//! Whether a host without a default route has routes to the whole Internet, as from BGP.
//!
//! Such a table is too large to follow, and its size does not tell it from an exchange point's. So the kernel is asked for
//! its routes to a fixed sample of addresses. No packet is sent to them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// Announced IPv6 space is too sparse to be hit by chance, so these are the root name servers, whose networks every full
/// table has.
const IPV6: [Ipv6Addr; 13] = [
    Ipv6Addr::new(0x2001, 0x503, 0xba3e, 0, 0, 0, 2, 0x30),
    Ipv6Addr::new(0x2801, 0x1b8, 0x10, 0, 0, 0, 0, 0xb),
    Ipv6Addr::new(0x2001, 0x500, 0x2, 0, 0, 0, 0, 0xc),
    Ipv6Addr::new(0x2001, 0x500, 0x2d, 0, 0, 0, 0, 0xd),
    Ipv6Addr::new(0x2001, 0x500, 0xa8, 0, 0, 0, 0, 0xe),
    Ipv6Addr::new(0x2001, 0x500, 0x2f, 0, 0, 0, 0, 0xf),
    Ipv6Addr::new(0x2001, 0x500, 0x12, 0, 0, 0, 0, 0xd0d),
    Ipv6Addr::new(0x2001, 0x500, 0x1, 0, 0, 0, 0, 0x53),
    Ipv6Addr::new(0x2001, 0x7fe, 0, 0, 0, 0, 0, 0x53),
    Ipv6Addr::new(0x2001, 0x503, 0xc27, 0, 0, 0, 2, 0x30),
    Ipv6Addr::new(0x2001, 0x7fd, 0, 0, 0, 0, 0, 1),
    Ipv6Addr::new(0x2001, 0x500, 0x9f, 0, 0, 0, 0, 0x42),
    Ipv6Addr::new(0x2001, 0xdc3, 0, 0, 0, 0, 0, 0x35),
];

/// One address in each public /8, at places that are spread by multiplying with the golden ratio.
fn ipv4_sample() -> Vec<IpAddr> {
    let address = |first: u32| Ipv4Addr::from(first << 24 | first.wrapping_mul(0x9e37_79b9) >> 8).into();
    (1..224).filter(|first| ![10, 127].contains(first)).map(address).collect()
}

fn sample(ipv4: bool) -> Vec<IpAddr> {
    if ipv4 { ipv4_sample() } else { IPV6.map(IpAddr::from).into() }
}

pub fn is_present(ipv4: bool, mut has_route: impl FnMut(IpAddr) -> bool) -> bool {
    let sample = sample(ipv4);
    // Nobody announces about a sixth of the IPv4 space. A root server may have moved, or lie behind a dispute over peering.
    let may_lack = if ipv4 { sample.len() / 3 } else { 2 };
    sample.into_iter().filter(|&address| !has_route(address)).nth(may_lack).is_none()
}
