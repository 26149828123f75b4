//! What the switch reads of the control thread's snapshot.

use std::net::IpAddr;

use neap_core::{NodeId, Table};
use neap_sealing::{Keyring, SealingKey, Sender};

use crate::fate::Fate;
use crate::prefix_table::PrefixTable;
use crate::rules::Rulebook;

/// The state that a batch of packets is forwarded by.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub table: &'a Table,
    pub prefixes: &'a PrefixTable,
    pub rules: &'a Rulebook,
    /// This node's own addresses, which its ICMP errors come from.
    pub addresses: &'a [IpAddr],
    /// TCP that enters or leaves the overlay here is asked to send no larger packets.
    pub tcp_mtu: u16,
    /// A node that no directory gives a key has none, and neither seals nor opens.
    pub keys: Option<&'a Keyring>,
}

impl<'a> View<'a> {
    pub(crate) fn accepts_plain(self) -> bool {
        self.keys.is_none_or(Keyring::accepts_plain)
    }

    /// The key that packets for `dest` are sealed with, unless they go plain. Asking starts a handshake where one is needed.
    #[inline]
    pub(crate) fn key_for(self, dest: NodeId) -> Result<Option<&'a SealingKey>, Fate> {
        match self.keys.map_or(Sender::Plain, |keys| keys.sender(dest)) {
            Sender::Plain => Ok(None),
            Sender::Sealed(key) => Ok(Some(key)),
            Sender::Wait if self.table.next_hop(dest).is_some() => Err(Fate::NoKey),
            Sender::Wait => Err(Fate::NoRoute),
        }
    }
}
