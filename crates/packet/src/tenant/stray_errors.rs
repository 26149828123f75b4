//! Keeps a stranger from reaching a tenant with an ICMP error about a packet that cannot have come its way.
//!
//! An error goes by the packet that it quotes, since any router may send one. But such a router lies behind a node that
//! serves the quoted destination, and only the ingress knows whether it does.

use std::net::IpAddr;

use super::rules::{Denial, TenantRules};
use crate::icmp::V4_DUMMY;
use crate::ip::IpPacket;
use crate::view::View;

/// Takes an error from the host about a packet for the address `quoted`. A stray one passes only as any other packet would.
#[cold]
pub(super) fn check(
    rules: &TenantRules,
    view: View<'_>,
    error: &IpPacket<'_>,
    quoted: IpAddr,
) -> Result<(), Denial> {
    let from = error.source();
    // The node itself sends errors about what it relays.
    let is_own =
        view.addresses.contains(&from) || from == V4_DUMMY && view.addresses.iter().all(IpAddr::is_ipv6);
    let is_behind =
        view.prefixes.lookup(quoted) == Some(view.table.me()) && !view.addresses.contains(&quoted);
    if is_own || is_behind { Ok(()) } else { rules.between([from, error.destination()], None).map(drop) }
}
