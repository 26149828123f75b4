//! The addresses that a node has by its id: one in each of the inventory's `networks`.

use ipnet::IpNet;
use neap_core::NodeId;
use neap_packet::{Filter, PRIVATE, numbered};

pub struct Network {
    prefix: IpNet,
    /// Addresses have the network's length, which keeps all of it off the hosts' default routes. But that would make
    /// a broadcast address of the last one, so they have none if a node has that.
    length: u8,
}

impl Network {
    pub fn new(prefix: IpNet, mut nodes: impl Iterator<Item = NodeId>) -> Self {
        let full = nodes.any(|node| numbered(prefix, node) == Some(prefix.broadcast()));
        Self { prefix, length: if full { prefix.max_prefix_len() } else { prefix.prefix_len() } }
    }

    pub fn host(&self, id: NodeId) -> Result<IpNet, String> {
        let host = numbered(self.prefix, id).map(|address| IpNet::new_assert(address, self.length));
        host.ok_or_else(|| format!("has the id {id}, which is past the end of {}; widen it", self.prefix))
    }
}

/// The `accept` that a node needs for these networks, unless the default one has them all.
pub fn accept_for(networks: &[Network]) -> Option<Vec<IpNet>> {
    let public = networks.iter().map(|it| it.prefix).filter(|&it| Filter::default().check(it).is_err());
    public.clone().next().map(|_| public.chain(PRIVATE).collect())
}
