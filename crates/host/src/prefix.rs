//! Arithmetic on prefixes.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
pub use neap_packet::outwards;

/// All addresses of IPv4, and of IPv6.
pub const EVERYTHING: [IpNet; 2] = [
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::UNSPECIFIED), 0),
];

/// The two prefixes that are one bit longer. A single address has none.
pub fn halves(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    prefix.subnets(prefix.prefix_len() + 1).into_iter().flatten()
}

/// The members of the set that lie inside the prefix, beginning with the prefix itself if it is one.
pub fn within(set: &BTreeSet<IpNet>, prefix: IpNet) -> impl Iterator<Item = IpNet> {
    set.range(prefix..=prefix.broadcast().into()).copied()
}

/// The prefixes or their pieces, without the addresses for which one of `holes` is as long a match.
pub fn without(prefixes: &BTreeSet<IpNet>, holes: &BTreeSet<IpNet>) -> Vec<IpNet> {
    let (mut pieces, mut rest) = (Vec::new(), Vec::from_iter(prefixes.iter().copied()));
    while let Some(prefix) = rest.pop() {
        match within(holes, prefix).next() {
            None => pieces.push(prefix),
            Some(hole) if hole == prefix => {}
            Some(_) => rest.extend(halves(prefix)),
        }
    }
    pieces
}
