//! What the switch reads of the control thread's snapshot.

use std::net::IpAddr;

use neap_core::Table;
use neap_sealing::Keyring;

use crate::prefix_table::PrefixTable;

/// The state that a batch of packets is forwarded by.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub table: &'a Table,
    pub prefixes: &'a PrefixTable,
    /// This node's own addresses, which its ICMP errors come from.
    pub addresses: &'a [IpAddr],
    /// TCP that enters or leaves the overlay here is asked to send no larger packets.
    pub tcp_mtu: u16,
    /// A node that no directory gives a key has none, and neither seals nor opens.
    pub keys: Option<&'a Keyring>,
}
