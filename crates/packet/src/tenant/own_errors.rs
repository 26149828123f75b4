//! Lets a gateway's own ICMP errors reach every tenant that it forwards for.
//!
//! The kernel sends them from one of the host's addresses, whatever they are about. If that address is a third tenant's,
//! every node refuses them, and path MTU discovery fails. So such an error takes the quoted packet's destination as its
//! source, as it would behind NAT. Only the ingress can tell that its host wrote the error, and other nodes need not know.

use std::collections::BTreeSet;
use std::net::IpAddr;

use super::rules::{Denial, TenantRules};
use crate::icmp;
use crate::ip::IpPacket;

/// Linux forwards no IPv4 packet that has one of the host's addresses as its source, but it does forward such IPv6 packets,
/// so a tenant could pose as its gateway. No forwarded packet has this hop limit (RFC 5082), and a host with an IPv6
/// address in a tenant gives it to its own.
pub const UNFORWARDED_HOP_LIMIT: u8 = 255;

/// Takes a packet from the host, and gives it a fitting source if it is such an error from one of `own`.
#[inline(never)]
pub(super) fn fit_source(rules: &TenantRules, own: &BTreeSet<IpAddr>, packet: &mut IpPacket<'_>) {
    if icmp::is_error_from_anywhere(packet)
        && own.contains(&packet.source())
        && (packet.is_v4() || packet.ttl() == UNFORWARDED_HOP_LIMIT)
        && let Some([from, to]) = icmp::quoted_addresses(packet)
        && from == packet.destination()
        && matches!(rules.check(packet), Err(Denial::ForeignError { .. }))
    {
        icmp::set_source(packet, to);
    }
}
