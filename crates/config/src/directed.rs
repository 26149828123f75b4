//! What a node takes from the policy's directory: its tunnels, its site, and whatever its own file leaves out.

use std::collections::BTreeSet;

use neap_core::NodeId;

use crate::config::Config;
use crate::numbering::{Network, accept_for};
use crate::parse_peers::MAX_PEERS;
use crate::peer::{PeerConfig, PeerKind};
use crate::policy::Policy;

impl Config {
    /// Gives a file that has no id the one under which the policy lists its key, or else its name, with its addresses and
    /// its role. These cannot change under a running daemon, so this is done when the file is read, and not for each new policy.
    pub(crate) fn completed_by(&self, policy: &Policy) -> Option<Self> {
        let (name, directory) =
            (self.name.to_lowercase(), policy.directory.as_ref().filter(|_| !self.is_member())?);
        let by_name = || policy.nodes.iter().find(|(_, it)| it.name.to_lowercase() == name).map(|it| *it.0);
        let id = self
            .encryption
            .key
            .as_ref()
            .and_then(|it| directory.node_with_key(&it.public))
            .or_else(by_name)?;
        let transit = self.transit && directory.places.get(&id)?.transit;
        Some(Self { transit, ..self.numbered_as(policy, id) })
    }

    /// The file with this id, and with the addresses that the policy has for that.
    pub(crate) fn numbered_as(&self, policy: &Policy, id: NodeId) -> Self {
        let further = policy.nodes.get(&id).into_iter().flat_map(|it| &it.addresses);
        let networks = policy.origins.by_id.iter().map(|&it| Network::new(it, policy.nodes.keys().copied()));
        let networks = Vec::from_iter(networks);
        let given = networks.iter().filter_map(|it| it.host(id).ok()).chain(further.copied());
        let mut config = Self { id, ..self.clone() };
        config.addresses.extend(given.filter(|it| self.addresses.iter().all(|own| own.addr() != it.addr())));
        config.filter.accept = config.filter.accept.or_else(|| accept_for(&networks));
        config
    }

    /// Follows the directory, if the policy has one that lists this node.
    ///
    /// The encrypted peers in the node's own file give way, so a file from before the directory neither has to be replaced
    /// nor holds on to a tunnel or a key that has been removed. Interfaces are the host's own, and stay.
    pub(crate) fn follow_directory(&mut self, policy: &Policy) {
        let (Some(directory), me) = (&policy.directory, self.id) else { return };
        if let Some(pool) = policy.pool_of(me).filter(|_| self.is_member()) {
            self.site.clone_from(&pool.site);
            self.peers = pool.gateways.iter().filter_map(|&it| policy.found_peer(it)).collect();
            self.directed_peers = self.peers.len();
        }
        let Some(place) = directory.places.get(&me) else { return };
        self.site.clone_from(&place.site);
        let listed = policy.legs(|node| node == me).map(|it| it.peer).filter(|it| self.can_have(it));
        let listed = Vec::from_iter(listed);
        let own = BTreeSet::from_iter(self.peers.iter().map(|it| &it.kind));
        self.directed_peers = listed.iter().filter(|it| !own.contains(&it.kind)).count();
        let mut own = std::mem::replace(&mut self.peers, listed);
        self.keep_metered(&own);
        own.retain(|peer| peer.interface().is_some() || place.keys.is_empty());
        self.add_peers(&own);
    }

    /// Keeps the `running` tunnels and site, if the file leaves those to a directory that the node does not have.
    pub(crate) fn await_directory(&mut self, running: &Self) {
        if self.seeds.is_some() {
            let own = self.peers.len();
            self.add_peers(&Vec::from_iter(
                running.peers.iter().filter(|it| it.interface().is_none()).cloned(),
            ));
            self.directed_peers = self.peers.len() - own;
            self.site.clone_from(&running.site);
        }
    }

    /// Where nothing is said of whether a peer is metered, keeps the word of the `former` one with its name or its ends.
    pub(crate) fn keep_metered(&mut self, former: &[PeerConfig]) {
        for old in former.iter().filter(|it| it.metered.is_some()) {
            let same = self.peers.iter_mut().filter(|it| it.name == old.name || it.kind == old.kind);
            same.for_each(|peer| peer.metered = peer.metered.or(old.metered));
        }
    }

    /// Adds those that have neither the name nor the ends of a peer that is there, as far as there is room.
    fn add_peers(&mut self, more: &[PeerConfig]) {
        let (names, kinds): (BTreeSet<_>, BTreeSet<_>) =
            self.peers.iter().map(|it| (&it.name, &it.kind)).unzip();
        let new = more.iter().filter(|it| !names.contains(&it.name) && !kinds.contains(&it.kind));
        let new = Vec::from_iter(new.filter(|it| self.can_have(it)).cloned());
        self.peers.extend(new);
        self.peers.truncate(MAX_PEERS);
    }

    /// The node's own file may differ from the one that the inventory would give it.
    fn can_have(&self, peer: &PeerConfig) -> bool {
        match &peer.kind {
            PeerKind::Interface(name) => *name != self.device,
            kind => {
                let own = self.encryption.key.as_ref();
                self.encryption.key_file.is_some() && own.is_none_or(|it| !kind.keys().contains(&it.public))
            }
        }
    }
}
