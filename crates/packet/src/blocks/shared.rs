//! The blocks that the forwarding threads and the control thread share.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::NodeId;
use parking_lot::{Mutex, RwLock};

use super::arrived::ArrivedBlocks;
use super::clock::BlockClock;
use super::pairings::Pairings;
use super::sent::SentBlocks;
use crate::prefix_map::PrefixMap;

#[derive(Default)]
pub struct Blocks {
    pub clock: BlockClock,
    pub pairings: Pairings,
    pub sent: SentBlocks,
    pub arrived: ArrivedBlocks,
    lost_nodes: RwLock<PrefixMap<NodeId>>,
    pub(super) forbidden: Mutex<BTreeMap<NodeId, u64>>,
}

impl Blocks {
    /// By destination, the host's packets since the last call that the tenants forbade, and that are in no block.
    pub fn take_forbidden(&self) -> BTreeMap<NodeId, u64> {
        std::mem::take(&mut self.forbidden.lock())
    }

    /// Takes the prefixes of the destinations that have no route, so that packets for those count as their loss.
    pub fn set_lost_nodes(&self, prefixes: impl Iterator<Item = (IpNet, NodeId)>) {
        let mut map = PrefixMap::default();
        prefixes.for_each(|(prefix, node)| _ = map.set(prefix.trunc(), Some(node)));
        *self.lost_nodes.write() = map;
    }

    /// Gives the length of its prefix too.
    pub(crate) fn lost_node(&self, address: IpAddr) -> Option<(u8, NodeId)> {
        self.lost_nodes.read().longest(address).map(|(length, &node)| (length, node))
    }
}
