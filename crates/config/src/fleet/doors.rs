//! The keys and interfaces by which the fleet's files have ever let each node in.
//!
//! A revocation must close them all. The inventory may no longer list them, while a node's file still does.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::NodeId;
use serde::{Deserialize, Serialize};

use super::tables::RawPolicy;
use crate::config::Config;
use crate::keys::PublicKey;
use crate::peer::{PeerConfig, PeerKind};
use crate::policy::{Leg, Policy};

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

/// Adds the doors in the directory of the `last` policy, which may have outlived the ids file.
pub fn recall(known: &mut BTreeMap<u16, Doors>, last: &Policy) {
    for (id, place) in last.directory.iter().flat_map(|it| &it.places) {
        known.entry(id.0).or_default().keys.extend(place.keys.iter().map(ToString::to_string));
    }
    for Leg { from, to, peer } in last.legs(|node| last.nodes[&node].has_interfaces) {
        known.entry(to.0).or_default().add(from.0, &peer);
    }
}

/// Adds the peers in the `files` of an earlier run that are not `known`, as when the ids file was lost. `named` gives the
/// node whose tunnels usually have a name.
pub fn recover(
    known: &mut BTreeMap<u16, Doors>,
    files: &BTreeMap<u16, Config>,
    named: &BTreeMap<String, u16>,
) {
    let before = known.clone();
    let keys: BTreeSet<_> = before.values().flat_map(|it| &it.keys).collect();
    let tunnels: BTreeSet<_> = before.values().flat_map(Doors::tunnels).collect();
    for (&neighbour, file) in files {
        for peer in &file.peers {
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

/// Has a node that got a new id take its keys along. `nodes` has the id of each node in the inventory, with the ids that its
/// name has had. An id that has left the inventory was also a node's if they share a key. What has been revoked
/// is no longer any node's.
pub fn follow_renumbering(
    known: &mut BTreeMap<u16, Doors>,
    nodes: Vec<(u16, Vec<u16>)>,
    revoked_ids: &[u16],
    revoked_keys: &BTreeSet<String>,
) {
    let mut vacant = known.clone();
    nodes.iter().map(|it| &it.0).chain(revoked_ids).for_each(|id| _ = vacant.remove(id));
    vacant.values_mut().for_each(|it| it.keys.retain(|key| !revoked_keys.contains(key)));
    let by_key: BTreeMap<_, _> =
        vacant.iter().flat_map(|(&id, it)| it.keys.iter().map(move |key| (key, id))).collect();
    for (id, mut formers) in nodes {
        let keys = &mut known.entry(id).or_default().keys;
        formers.extend(keys.iter().filter_map(|key| by_key.get(key)));
        keys.extend(formers.iter().filter_map(|it| vacant.get(it)).flat_map(|it| &it.keys).cloned());
    }
}

/// Fails if one of the `revoked` may have a door that nothing tells of any more. Its thief would need only another id.
/// The ids file or the inventory has all doors of the `recorded` nodes, while one neighbour's file has only its own.
/// Those that pass get a record, so that the next run needs no other file for them.
pub fn check_known(
    revoked: &[u16],
    raw: &RawPolicy,
    last: Option<&Policy>,
    files: &BTreeMap<u16, Config>,
    known: &mut BTreeMap<u16, Doors>,
    recorded: &BTreeSet<u16>,
) -> Result<(), String> {
    let may_have_key = |id: &u16| match last {
        Some(last) => {
            last.nodes.get(&NodeId(*id)).is_some_and(|it| !it.has_interfaces)
                && last.nodes.keys().any(|it| it.0 != *id && !files.contains_key(&it.0))
        }
        None => raw.follows_another(),
    };
    let is_encrypted = known.values().any(|it| !it.keys.is_empty());
    let is_unknown = |id: &u16| known.get(id).is_none_or(|it| it.keys.is_empty() && it.interfaces.is_empty());
    let named = raw.revoked_keys.iter().filter_map(|it| PublicKey::parse(it.get_ref()));
    let named = named.filter(|key| last.is_none_or(|it| !it.revoked_keys.contains(key))).count();
    let unknown = Vec::from_iter(revoked.iter().copied().filter(is_unknown));
    let with_interfaces =
        || last.iter().flat_map(|it| &it.nodes).filter(|it| it.1.has_interfaces).map(|it| it.0.0);
    let may_have_interface = |&&id: &&u16| match last {
        Some(_) => {
            with_interfaces().any(|it| it == id)
                && with_interfaces().any(|it| it != id && !files.contains_key(&it))
        }
        None => {
            raw.follows_another()
                && known.values().flat_map(Doors::tunnels).any(|it| !files.contains_key(&it.0))
        }
    };
    if let Some(id) = revoked.iter().filter(|it| !recorded.contains(it)).find(may_have_interface) {
        return Err(format!(
            "nothing tells which tunnels the revoked id {id} had, so it could return under another id; keep that node \
             and its tunnels in the inventory with `revoked = true`, or restore the ids file or those in --out"
        ));
    }
    if let Some(id) = unknown.into_iter().filter(may_have_key).nth(named).filter(|_| is_encrypted) {
        return Err(format!(
            "nothing tells which key the revoked id {id} had, so it could return under another id; add that key to \
             `revoked_keys` from a neighbour's file, or restore the ids file or those in --out"
        ));
    }
    revoked.iter().for_each(|&id| _ = known.entry(id).or_default());
    Ok(())
}
