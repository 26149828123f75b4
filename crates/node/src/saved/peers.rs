//! The state has each peer under its name, but a peer is known by its ends and keys, as in a reload.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv6Addr, SocketAddrV6};

use neap_config::{Bind, Config, PeerConfig, PeerKind};
use neap_core::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedPeers {
    /// The capacities that were learned, as a head start.
    pub capacity_mbit: BTreeMap<String, f64>,
    pub drained_peers: BTreeSet<String>,
    /// Where each encrypted peer last was.
    pub paths: BTreeMap<String, KnownPath>,
    /// Which tunnel each name stood for.
    pub peers: BTreeMap<String, KnownPeer>,
    /// The nodes to which there are found tunnels.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub found: BTreeSet<NodeId>,
    /// The version of the policy that these peers are by.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownPath {
    pub remote: SocketAddrV6,
    pub local: Option<Ipv6Addr>,
    /// It left from a spare port, as `listen_port` did not work.
    #[serde(default)]
    pub spare: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KnownPeer {
    /// Its interface, or its two ends with each of its keys. A peer that shares one of these is the same.
    pub identities: Vec<String>,
    /// The name of the node that was last at its far end.
    pub neighbour: Option<String>,
    /// Its link's number, by which other nodes' detours name the tunnel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link: Option<u16>,
    /// It was undrained while its neighbour's id was not known, so the change log has yet to say that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unlogged_undrain: bool,
    /// It has been up on another line than those to which metered tunnels are bound, and so keeps off these.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_own_line: bool,
}

impl KnownPeer {
    fn shares_key_with(&self, peer: &PeerConfig) -> bool {
        let mut starts = peer.kind.keys().into_iter().map(|key| format!("key {key}"));
        starts.any(|start| self.identities.iter().any(|it| it.starts_with(&start)))
    }
}

/// What a run has found wrong with its tunnels. This goes into the handover, and not into the state file.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TunnelFaults {
    /// By peer: a size that its tunnel carries, and one that it does not.
    pub narrow: BTreeMap<String, (usize, usize)>,
    /// By peer: the largest datagram that the kernel sent whole, where the tunnel had larger ones.
    pub mtu_limits: BTreeMap<String, usize>,
    /// By peer: the TOS values that its path drops.
    pub barred: BTreeMap<String, Vec<u8>>,
    /// By peer: the share of its packets that a lossy tunnel loses.
    pub lossy: BTreeMap<String, f64>,
}

pub(crate) fn identities(kind: &PeerKind) -> Vec<String> {
    match kind {
        PeerKind::Interface(name) => vec![format!("interface {name}")],
        PeerKind::Encrypted { endpoint, bind, .. } => {
            let far = endpoint.as_ref().map(|endpoint| format!(" at {endpoint}")).unwrap_or_default();
            let near = match bind {
                None => String::new(),
                Some(Bind::Address(address)) => format!(" from {address}"),
                Some(Bind::Device(name)) => format!(" from {name}"),
            };
            kind.keys().iter().map(|key| format!("key {key}{far}{near}")).collect()
        }
    }
}

fn rename<T>(map: &mut BTreeMap<String, T>, new_names: &BTreeMap<String, &String>) {
    let renamed = |(name, value)| Some((new_names.get(&name)?.to_string(), value));
    *map = std::mem::take(map).into_iter().filter_map(renamed).collect();
}

impl SavedPeers {
    /// Takes the configuration's policy. Says whether that is missing or older than the state, as when its file was damaged. The node
    /// may then lack peers that it is going to have again.
    pub(crate) fn is_ahead_of(&mut self, config: &Config) -> bool {
        let version = config.policy.as_ref().map(|it| it.version);
        let is_ahead = config.follows_policy() && (version.is_none() || version < self.policy_version);
        if !is_ahead {
            self.policy_version = version;
        }
        is_ahead
    }

    /// Moves what is known of each peer to the name that it has now. A peer that matches none by its ends and keys takes
    /// over what is left under its name. A drain that is then still left goes to all such peers that have its key, as
    /// any of them may be that tunnel with other ends. Returns the names of the drained peers that are gone. If
    /// the list `may_lack` some, their drains are kept for them instead.
    pub(crate) fn follow_peers(&mut self, peers: &[PeerConfig], may_lack: bool) -> Vec<String> {
        let known = self.peers.iter().flat_map(|(name, it)| it.identities.iter().map(move |id| (id, name)));
        let known: BTreeMap<_, _> = known.collect();
        let (mut new_names, mut unmatched) = (BTreeMap::new(), Vec::new());
        for peer in peers {
            let mut old_names = identities(&peer.kind).into_iter().filter_map(|it| known.get(&it).copied());
            match old_names.find(|old| !new_names.contains_key(*old)) {
                Some(old) => _ = new_names.insert(old.clone(), &peer.name),
                None => unmatched.push(peer),
            }
        }
        // A peer that has been given other ends must not be called where it was.
        self.paths.retain(|name, _| new_names.contains_key(name) || !self.peers.contains_key(name));
        unmatched.iter().for_each(|peer| _ = new_names.entry(peer.name.clone()).or_insert(&peer.name));

        let mut gone = Vec::new();
        for old in std::mem::take(&mut self.drained_peers) {
            let had_key_of = |name: &String, peer: &PeerConfig| {
                self.peers.get(name).is_some_and(|it| it.shares_key_with(peer))
            };
            let is_heir = |peer: &&&PeerConfig| had_key_of(&old, peer) && !had_key_of(&peer.name, peer);
            let heirs: Vec<_> = match new_names.get(&old) {
                Some(&name) => vec![name.clone()],
                None => unmatched.iter().filter(is_heir).map(|it| it.name.clone()).collect(),
            };
            gone.extend(heirs.is_empty().then_some(old));
            self.drained_peers.extend(heirs);
        }

        let is_awaited = |name: &mut String| may_lack && peers.iter().all(|it| it.name != *name);
        let awaited = Vec::from_iter(gone.extract_if(.., is_awaited));
        new_names.extend(awaited.iter().map(|name| (name.clone(), name)));
        self.drained_peers.extend(awaited.iter().cloned());
        rename(&mut self.capacity_mbit, &new_names);
        rename(&mut self.paths, &new_names);
        rename(&mut self.peers, &new_names);
        for peer in peers {
            self.peers.entry(peer.name.clone()).or_default().identities = identities(&peer.kind);
        }
        gone
    }
}

#[cfg(test)]
mod tests {
    use neap_config::Endpoint;
    use neap_config::keys::PrivateKey;

    use super::*;

    /// Peers by their keys and endpoints. Like those without a `name`, they are called by the latter.
    fn peers(all: &[(u8, &str)]) -> Vec<PeerConfig> {
        let peer = |&(key, host): &(u8, &str)| {
            let (key, endpoint) =
                (PrivateKey::new([key; 32]).public, Endpoint { host: host.into(), port: 6328 });
            let kind = PeerKind::Encrypted { key, next_key: None, endpoint: Some(endpoint), bind: None };
            PeerConfig { name: host.into(), kind, bandwidth: None, metered: None }
        };
        all.iter().map(peer).collect()
    }

    /// The peers that are drained after a change, if `old` was before.
    fn drained_after(before: &[(u8, &str)], after: &[(u8, &str)]) -> Vec<String> {
        let mut saved = SavedPeers::default();
        saved.follow_peers(&peers(before), false);
        saved.drained_peers.insert("old".into());
        let gone = saved.follow_peers(&peers(after), false);
        assert_eq!(gone.is_empty(), !saved.drained_peers.is_empty());
        saved.drained_peers.into_iter().collect()
    }

    #[test]
    fn a_peer_without_a_name_stays_drained_at_its_new_endpoint() {
        assert_eq!(drained_after(&[(1, "old"), (2, "b")], &[(1, "new"), (2, "c")]), ["new"]);
        assert_eq!(drained_after(&[(1, "old"), (1, "b")], &[(1, "new"), (1, "b")]), ["new"]);
        assert_eq!(drained_after(&[(1, "old"), (1, "b")], &[(1, "new"), (1, "c")]), ["c", "new"]);
        assert_eq!(drained_after(&[(1, "old"), (1, "b")], &[(2, "new"), (1, "b")]), [""; 0]);
    }

    #[test]
    fn a_peer_that_is_given_another_endpoint_is_not_called_where_it_was() {
        let (mut saved, before) = (SavedPeers::default(), peers(&[(1, "old")]));
        saved.follow_peers(&before, false);
        let remote = "[2001:db8::1]:6328".parse().unwrap();
        saved.paths.insert("old".into(), KnownPath { remote, local: None, spare: false });
        saved.follow_peers(&before, false);
        assert_eq!(saved.paths.len(), 1);
        saved.follow_peers(&[PeerConfig { name: "old".into(), ..peers(&[(1, "new")]).remove(0) }], false);
        assert_eq!(saved.paths.len(), 0);
    }
}
