//! The keys and interfaces by which the fleet's files have ever let each node in.
//!
//! A revocation must close them all. The inventory may no longer list them, while a node's file still does.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::peer::{PeerConfig, PeerKind};

/// Stands for the node behind an interface that only an old file tells of. Any new revocation may be that node's.
pub const UNKNOWN: u16 = 0;

/// One node's ways into the fleet.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Doors {
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub keys: BTreeSet<String>,
    /// Each name, with the neighbours on which an interface of that name leads to the node.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub interfaces: BTreeMap<String, BTreeSet<u16>>,
}

impl Doors {
    /// Takes a peer in the file of the `neighbour` that leads to this node.
    pub fn add(&mut self, neighbour: u16, peer: &PeerConfig) {
        match &peer.kind {
            PeerKind::Interface(name) => self.add_interface(neighbour, name),
            kind => self.keys.extend(kind.keys().iter().map(ToString::to_string)),
        }
    }

    pub fn add_interface(&mut self, neighbour: u16, name: &str) {
        self.interfaces.entry(name.into()).or_default().insert(neighbour);
    }

    /// Each neighbour, with the name of its interface.
    pub fn tunnels(&self) -> impl Iterator<Item = (u16, &String)> {
        self.interfaces.iter().flat_map(|(name, neighbours)| neighbours.iter().map(move |&it| (it, name)))
    }
}

/// Adds the peers in the `files` of an earlier run that are not `known`, as when the ids file was lost. `named` gives the
/// node whose tunnels usually have a name.
pub fn recover(
    known: &mut BTreeMap<u16, Doors>,
    files: &BTreeMap<u16, Vec<PeerConfig>>,
    named: &BTreeMap<String, u16>,
) {
    let before = known.clone();
    let keys: BTreeSet<_> = before.values().flat_map(|it| &it.keys).collect();
    let tunnels: BTreeSet<_> = before.values().flat_map(Doors::tunnels).collect();
    for (&neighbour, peers) in files {
        for peer in peers {
            // A tunnel with a name of its own has that after a hyphen.
            let mut stems = std::iter::successors(Some(&*peer.name), |it| Some(it.rsplit_once('-')?.0));
            let far = stems.find_map(|it| named.get(it)).copied();
            let far = match peer.interface() {
                Some(name) => far.or(Some(UNKNOWN)).filter(|_| !tunnels.contains(&(neighbour, name))),
                None => far.filter(|_| peer.kind.keys().iter().any(|it| !keys.contains(&it.to_string()))),
            };
            far.into_iter().for_each(|far| known.entry(far).or_default().add(neighbour, peer));
        }
    }
}
