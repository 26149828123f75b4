//! Keeps a stranger from reaching a tenant with an ICMP error about a packet that cannot have come its way.
//!
//! An error goes by the packet that it quotes, since any router may send one. But such a router lies behind a node that
//! serves the quoted destination, and only the ingress knows whether it does, and whether it has delivered that flow.
//!
//! A node with only a wider network may be a backup gateway, or just announce an aggregate. Only the egress can tell,
//! by whether it would take that destination's answers from there.

use std::net::IpAddr;

use neap_core::NodeId;

use super::delivered::Delivered;
use super::rules::{Denial, TenantRules};
use crate::icmp::{self, V4_DUMMY};
use crate::ip::IpPacket;
use crate::view::View;

/// Takes a packet from the host. A stray error passes only as any other packet would.
#[cold]
pub(super) fn check(
    rules: &TenantRules,
    delivered: &Delivered,
    view: View<'_>,
    error: &IpPacket<'_>,
) -> Result<(), Denial> {
    let Some(quote) = icmp::quote(error) else { return Ok(()) };
    let (from, quoted) = (error.source(), quote.destination());
    let is_own = view.addresses.contains(&from);
    // The node itself sends errors about what it relays. Its host forwards none from its own IPv4 addresses, but any
    // machine can use its other sources.
    let may_be_own = is_own || from == V4_DUMMY && view.addresses.iter().all(IpAddr::is_ipv6);
    let is_behind =
        view.prefixes.lookup(quoted) == Some(view.table.me()) && !view.addresses.contains(&quoted);
    let is_credible = is_own && from.is_ipv4()
        || is_behind && view.prefixes.may_have_several_gateways(quoted)
        || view.prefixes.is_wider_gateway(quoted) && !is_own && from != V4_DUMMY
        || (may_be_own || is_behind) && delivered.has_flow_of(quote);
    if is_credible { Ok(()) } else { rules.between([from, error.destination()], None).map(drop) }
}

/// The same for a packet for the host, which entered the overlay at `ingress`.
#[cold]
pub(super) fn check_leaving(
    rules: &TenantRules,
    view: View<'_>,
    ingress: NodeId,
    error: &IpPacket<'_>,
) -> Result<(), Denial> {
    let Some(quote) = icmp::quote(error) else { return Ok(()) };
    let is_credible = passes_for_node(view, error.source())
        || !view.prefixes.is_only_around(view.table.me(), ingress, quote.destination());
    if is_credible { Ok(()) } else { rules.between([error.source(), error.destination()], None).map(drop) }
}

/// Whether other nodes must take an error with this source for one that its ingress has written, as a relay.
fn passes_for_node(view: View<'_>, source: IpAddr) -> bool {
    source == V4_DUMMY || view.prefixes.prefix_of(source) == Some(source.into())
}
