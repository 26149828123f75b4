//! The numbers of the daemon's own routing tables.

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::is_default;

/// The networks behind this node, for what comes out of the overlay. It is the number of our UDP port.
pub const FENCE: u32 = 6327;
/// The overlay's default routes, and the guards of prefixes that a peer is in. It is the UDP port for encrypted peers.
pub const EXIT: u32 = 6328;
/// The single addresses that the host reaches by the overlay, in spite of a route of its own that has no carrier.
pub const DIVERSIONS: u32 = 6329;
/// The host's own ways to the far ends of `interface` tunnels that lie in the overlay's networks.
pub const OUTER: u32 = 632_899_998;
/// The guards behind the host's own routes to networks that a peer is in.
pub const BACKING: u32 = 632_899_999;
/// The host's own ways to encrypted peers that may be in the overlay's networks.
pub const BYPASS: u32 = 632_900_000;

/// The table for what the routers on this interface send back. No interface has the index 0.
pub fn for_routers_on(interface: u32) -> u32 {
    BYPASS + interface
}

/// The table for the routes to a prefix, given the configured one.
pub fn table_for(prefix: IpNet, table: u32) -> u32 {
    if table == MAIN_TABLE && is_default(prefix) { EXIT } else { table }
}
