//! What one run has learned of its host that the next cannot read from the kernel. It is a part of the state file.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Memory {
    /// What the host has itself and another node announces too, which has a guard behind the host's own route.
    pub backed: BTreeSet<IpNet>,
    /// The ways by which the seal lets packets for the overlay's prefixes leave the host, for the time after a boot.
    pub own_ways: OwnWays,
    /// The node's networks inside other nodes' prefixes, each with the length of the host's route to it, for that time too.
    pub covered: BTreeMap<IpNet, u8>,
    /// The host's LANs, which the guards of a boot must not hide.
    pub lans: BTreeSet<IpNet>,
    /// Its routes inside the ranges, which they must not hide either.
    pub routes_in_ranges: BTreeSet<IpNet>,
    /// The networks that the host has had a route to.
    pub once_routed: Vec<IpNet>,
    /// The destinations for which the host's rules have looked in a `table` of the operator's.
    pub in_use: BTreeSet<IpNet>,
    /// The priority of the first such rule, for IPv4 and for IPv6.
    pub rule_priorities: [Option<u32>; 2],
    /// The prefixes inside this node's own networks that the machines there reach by way of this host.
    pub returning: BTreeSet<IpNet>,
    /// The best way that the host has had to each network in `announce`.
    pub ways: BTreeMap<IpNet, Way>,
    /// Those of them that have been the host's own addresses.
    pub held: BTreeSet<IpNet>,
    /// Those of them that the host has had one route to as a whole.
    pub routed_whole: BTreeSet<IpNet>,
    /// What is announced from `announce_table`.
    pub listed: BTreeSet<IpNet>,
}

/// Interfaces are known by their names here, as their indices change at a boot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct OwnWays {
    pub routes: BTreeSet<OwnRoute>,
    /// The interfaces that have a default route.
    pub uplinks: BTreeSet<String>,
    /// Those of them on which it has no gateway that nftables can see.
    pub direct_uplinks: BTreeSet<String>,
    /// The gateways of the default routes, each with its interface.
    pub gateways: BTreeSet<(String, IpAddr)>,
    /// The interfaces by which anything may leave: peers' tunnels, and those in a VRF.
    pub exempt: BTreeSet<String>,
}

impl OwnWays {
    pub fn extend(&mut self, more: &Self) {
        self.routes.extend(more.routes.iter().cloned());
        self.uplinks.extend(more.uplinks.iter().cloned());
        self.direct_uplinks.extend(more.direct_uplinks.iter().cloned());
        self.gateways.extend(more.gateways.iter().cloned());
        self.exempt.retain(|it| !more.uplinks.contains(it));
        self.exempt.extend(more.exempt.iter().cloned());
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnRoute {
    pub network: IpNet,
    pub interface: String,
    pub gateway: Option<IpAddr>,
}

/// How the host reaches a network, other than by its default route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// By the gateway of the widest route around it, or only to single addresses in it.
    Upstream,
    Direct,
}
