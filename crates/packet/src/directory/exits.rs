//! What a client's checks of its exits ask of the directory, and tell it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::NodeId;

use super::Directory;
use super::entry::Entry;
use crate::filter::{is_default, longest_default};

impl Directory {
    /// The default routes around the address that have several announcers.
    fn shared_defaults(&self, address: IpAddr) -> impl Iterator<Item = &Entry> {
        let around =
            (0..=longest_default(address.is_ipv4())).map(move |it| IpNet::new_assert(address, it).trunc());
        around.filter(|it| self.shared.contains(it)).map(|it| &*self.entries[&it])
    }

    /// The exits that this node can choose between for the address.
    pub fn rival_exits(&self, address: IpAddr) -> impl Iterator<Item = NodeId> {
        self.shared_defaults(address).filter(|it| !it.may_serve(self.me)).flat_map(Entry::eligible)
    }

    /// Whether the node announces a default route around the address.
    pub fn is_exit_for(&self, node: NodeId, address: IpAddr) -> bool {
        self.prefixes(node).iter().any(|&it| is_default(it) && it.contains(&address))
    }

    /// Whether the node has been chosen among the exits for this address.
    pub fn is_exit_in_use(&self, node: NodeId, address: IpAddr) -> bool {
        self.shared_defaults(address).any(|it| it.chosen == Some(node))
    }

    /// Says which exits fail their checks, for IPv4 and for IPv6. Each is left as if its path were dark.
    pub fn set_failing_exits(&mut self, failing: [BTreeSet<NodeId>; 2]) {
        if failing != self.failing_exits {
            self.failing_exits = failing;
            self.dirty.extend(self.shared.iter().filter(|&&it| is_default(it)));
        }
    }

    pub fn is_failing_exit(&self, node: NodeId, prefix: IpNet) -> bool {
        is_default(prefix) && self.failing_exits[usize::from(prefix.addr().is_ipv6())].contains(&node)
    }
}
