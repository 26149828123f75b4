//! Lets a gateway's own ICMP errors reach every tenant that it forwards for.
//!
//! The kernel sends them from one of the host's addresses, whatever they are about. If that address is a third tenant's,
//! every node refuses them, and path MTU discovery fails. So such an error takes the quoted packet's destination as its
//! source, as it would behind NAT. Only the ingress can tell that its host wrote the error, and other nodes need not know.
//!
//! A router behind the gateway may have such an address too. Nothing tells it from that tenant's other machines, except
//! that it has seen the packet. So the gateway makes its "too big" its own if it quotes a packet that was just delivered.

use std::collections::BTreeSet;
use std::net::IpAddr;

use super::rules::{Denial, TenantRules};
use super::seen::Seen;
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

/// The same for a third tenant's "too big". It keeps only as much of its quote as is known to be true.
#[inline(never)]
pub(super) fn adopt_too_big(rules: &TenantRules, seen: &Seen, packet: &mut IpPacket<'_>) {
    if icmp::is_too_big(packet)
        && matches!(rules.check(packet), Err(Denial::ForeignError { .. }))
        && let Some(quote) = icmp::quote(packet).filter(|it| it.source() == packet.destination())
        && let (to, Some(proven)) = (quote.destination(), seen.recognise(quote))
    {
        icmp::blank_quote_after(packet, proven);
        icmp::set_source(packet, to);
    }
}
