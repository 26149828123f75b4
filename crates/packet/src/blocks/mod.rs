//! Measures the loss, delay and gaps of each class's traffic from its ingress to its egress.
//!
//! The ingress stamps each packet with its [block](neap_core::BlockId) and the time. The egress sums each block up, and
//! reports it when it is polled. The ingress then settles the block as an [`Outcome`]. Every packet ends as delivered,
//! as lost, or as unknown for a stated reason. Relays take no part.

mod arrived;
mod clock;
mod gaps;
mod sent;
mod table;
mod tally;

use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::NodeId;
use parking_lot::RwLock;

pub(crate) use self::arrived::Arrival;
pub use self::arrived::ArrivedBlocks;
pub use self::clock::BlockClock;
pub(crate) use self::sent::Departure;
pub use self::sent::{FarEnd, Outcome, SentBlocks, Unknown};
pub(crate) use self::tally::Tally;
use crate::prefix_map::PrefixMap;

#[derive(Default)]
pub struct Blocks {
    pub clock: BlockClock,
    pub sent: SentBlocks,
    pub arrived: ArrivedBlocks,
    lost_nodes: RwLock<PrefixMap<NodeId>>,
}

impl Blocks {
    /// Takes the prefixes of the destinations that have no route, so that packets for those count as their loss.
    pub fn set_lost_nodes(&self, prefixes: impl Iterator<Item = (IpNet, NodeId)>) {
        let mut map = PrefixMap::default();
        prefixes.for_each(|(prefix, node)| _ = map.set(prefix.trunc(), Some(node)));
        *self.lost_nodes.write() = map;
    }

    pub(crate) fn lost_node(&self, address: IpAddr) -> Option<NodeId> {
        self.lost_nodes.read().longest(address).map(|(_, &node)| node)
    }
}
