//! The pools in a policy: which ids are set aside for servers that join by a token, and which gateway gives out each.
//!
//! A policy lists no members. It only says whose word makes one, so it does not change when a server joins or leaves.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_core::{NodeId, Span};
use neap_packet::numbered;
use serde::{Deserialize, Serialize};

use crate::keys::PublicKey;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    pub name: String,
    pub site: String,
    /// Those of the site.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// The most members at once.
    pub size: u16,
    pub(crate) gone_after_s: u32,
    /// What members may announce besides their own addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub may_announce: Vec<IpNet>,
    /// The relays that each member has a tunnel to, the lowest id first.
    pub gateways: Vec<NodeId>,
    pub blocks: Vec<Block>,
}

/// Ids that only one node ever gives out. They stay its own when it is no longer a gateway, as members may still hold them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Block {
    pub gateway: NodeId,
    pub first: u16,
    pub last: u16,
    /// All that the node has ever had, so that a new key evicts nobody.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<PublicKey>,
}

impl Block {
    pub fn numbers(&self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

impl Pool {
    /// A member that has been silent for so long has left.
    pub fn gone_after(&self) -> Span {
        Span::secs(self.gone_after_s.into())
    }

    pub fn block_of(&self, id: NodeId) -> Option<&Block> {
        self.blocks.iter().find(|it| it.numbers().contains(&id.0))
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.blocks.iter().flat_map(Block::numbers).map(NodeId)
    }
}

/// The addresses and networks of listed nodes that lie inside the fleet's `networks`. No member may have an address among them.
pub struct Claims {
    networks: Vec<IpNet>,
    prefixes: BTreeSet<IpNet>,
}

impl Claims {
    pub(crate) fn new(networks: &[IpNet], prefixes: impl Iterator<Item = IpNet>) -> Self {
        let is_inside =
            |it: &IpNet| networks.iter().any(|network| network.contains(it) && network.trunc() != *it);
        Self {
            networks: networks.into(),
            prefixes: prefixes.map(|it| it.trunc()).filter(is_inside).collect(),
        }
    }

    /// The narrowest that has an address of this id.
    pub fn on(&self, id: NodeId) -> Option<IpNet> {
        let addresses =
            self.networks.iter().filter(|_| !self.prefixes.is_empty()).filter_map(|&it| numbered(it, id));
        let around = addresses.flat_map(|it| std::iter::successors(Some(it.into()), IpNet::supernet));
        around.filter(|it| self.prefixes.contains(it)).min_by_key(|it| it.max_prefix_len() - it.prefix_len())
    }
}
