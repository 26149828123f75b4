//! The node's section of the state file: what it remembers from one run to the next.
//!
//! Each field has one owner among the node's parts, which takes it at the start and sends an [`Update`] when it changes.

mod far_ends;
mod peers;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::PeerConfig;
use neap_core::NodeId;
use neap_packet::{Guards, SavedAnycast};
use neap_pool::SavedRow;
use serde::{Deserialize, Serialize};

pub use self::far_ends::{FarPlace, FarUse, SavedFarEnds, SavedTenantUse};
pub use self::peers::{KnownPath, KnownPeer, SavedPeers};
pub(crate) use self::peers::{TunnelFaults, identities};

/// By peer, the configured address beyond a router at which its tunnel last worked, and the host's own address then.
pub type Reached = BTreeMap<String, (IpAddr, IpAddr)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Saved {
    /// By `neap drain`.
    pub drained: bool,
    #[serde(flatten)]
    pub peers: SavedPeers,
    /// By id, each other node's prefixes, so that it is known whose each guard is.
    pub nodes: BTreeMap<String, KnownNode>,
    /// The prefixes of revoked nodes, with their ids, whose guards `neap forget` has lifted.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unguarded: BTreeSet<(u16, IpNet)>,
    /// The names of the peers that had long been silent, if the node follows a policy.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub silent_peers: BTreeSet<String>,
    /// The node in use for each network that several announce.
    pub chosen: BTreeMap<IpNet, u16>,
    /// The node for the traffic that cannot reach that one.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub standbys: BTreeMap<IpNet, u16>,
    /// Which node has which of the connections that enter here for each anycast address.
    pub anycast: BTreeMap<IpAddr, SavedAnycast>,
    pub reached: Reached,
    /// Who holds the ids of the pools of which this node is a gateway.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub roll: Vec<SavedRow>,
    #[serde(flatten)]
    pub far_ends: SavedFarEnds,
}

/// A new value for one field of [`Saved`], or for one of its nodes.
pub enum Update {
    Drained(bool),
    Peers(SavedPeers),
    Node(NodeId, Option<KnownNode>),
    Unguarded(BTreeSet<(u16, IpNet)>),
    SilentPeers(BTreeSet<String>),
    Chosen(BTreeMap<IpNet, u16>),
    Standbys(BTreeMap<IpNet, u16>),
    Anycast(BTreeMap<IpAddr, SavedAnycast>),
    Reached(Reached),
    Roll(Vec<SavedRow>),
    FarEnds(SavedFarEnds),
}

impl Saved {
    /// The addresses at which these peers last were, with their names. A found tunnel is not among a configuration's peers.
    pub fn endpoints(&self, peers: &[PeerConfig]) -> impl Iterator<Item = (String, IpAddr)> {
        peers.iter().flat_map(|PeerConfig { name, .. }| {
            let last = self.peers.paths.get(name).map(|path| path.remote.ip().to_canonical());
            last.into_iter().chain(self.reached.get(name).map(|it| it.0)).map(|ip| (name.clone(), ip))
        })
    }

    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Drained(drained) => self.drained = drained,
            Update::Peers(peers) => self.peers = peers,
            Update::Node(node, Some(known)) => _ = self.nodes.insert(node.to_string(), known),
            Update::Node(node, None) => _ = self.nodes.remove(&node.to_string()),
            Update::Unguarded(unguarded) => self.unguarded = unguarded,
            Update::SilentPeers(peers) => self.silent_peers = peers,
            Update::Chosen(chosen) => self.chosen = chosen,
            Update::Standbys(standbys) => self.standbys = standbys,
            Update::Anycast(anycast) => self.anycast = anycast,
            Update::Reached(reached) => self.reached = reached,
            Update::Roll(roll) => self.roll = roll,
            Update::FarEnds(far_ends) => self.far_ends = far_ends,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KnownNode {
    pub name: String,
    pub prefixes: Vec<IpNet>,
    /// Those of them that are its own addresses, and those that it has lost its way to.
    pub addresses: Vec<IpNet>,
    pub suspended: Vec<IpNet>,
    /// What it has announced at the same time as this node, while it had an `announce_table`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub shared: BTreeSet<IpNet>,
    /// See [`Guards::withdrawn`].
    #[serde(rename = "merged", skip_serializing_if = "BTreeSet::is_empty")]
    pub withdrawn: BTreeSet<IpNet>,
    /// Files up to 0.4.1 have more of those here, apart for each machine that has had the id.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<FormerHolder>,
    pub unreachable: bool,
    /// In seconds since 1970. While the node is reachable, it is rounded down to a minute.
    pub last_reached: Option<u64>,
    /// When its route went, if it has none. One that may only be restarting is not yet `unreachable` then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_at: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FormerHolder {
    prefixes: Vec<IpNet>,
}

impl KnownNode {
    pub fn guards(&self) -> Guards {
        let prefixes: BTreeSet<_> = self.prefixes.iter().map(IpNet::trunc).collect();
        let withdrawn = self.withdrawn.iter().chain(self.former.iter().flat_map(|it| &it.prefixes));
        let withdrawn = withdrawn.map(IpNet::trunc).filter(|it| !prefixes.contains(it)).collect();
        Guards { name: self.name.clone(), addresses: self.addresses.clone(), prefixes, withdrawn }
    }

    /// `suspended` are those of them that the node has lost its way to.
    pub fn set_guards(&mut self, guards: &Guards, suspended: &[IpNet]) {
        let Guards { name, addresses, prefixes, withdrawn } = guards.clone();
        (self.name, self.withdrawn, self.former) = (name, withdrawn, Vec::new());
        self.addresses = addresses.into_iter().filter(|it| prefixes.contains(it)).collect();
        (self.prefixes, self.suspended) = (prefixes.into_iter().collect(), suspended.to_vec());
    }

    pub fn retain(&mut self, keep: impl Fn(&IpNet) -> bool) {
        [&mut self.prefixes, &mut self.addresses, &mut self.suspended]
            .into_iter()
            .for_each(|it| it.retain(&keep));
    }
}
