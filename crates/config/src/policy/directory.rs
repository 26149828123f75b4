//! The directory in a policy of the second format: where each node is, which keys it has, and the fleet's tunnels.
//!
//! Each tunnel stands once, with the node that has the lower id. It is an interface if it names one, or if an end
//! has no key, and is encrypted otherwise. Most tunnels have nothing of their own to say, and take only an id in the text.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use neap_core::{NodeId, Rate};
use serde::Deserialize;
use toml::{Spanned, Value};

use crate::keys::PublicKey;
use crate::peer::{Bind, DEFAULT_PORT, Endpoint, PeerConfig, PeerKind};
use crate::source::{Error, Source, Text};
use crate::values::{bandwidth, interface_name, node_id, node_name};

pub struct Directory {
    /// It has the same ids as the policy's `nodes`.
    pub places: BTreeMap<NodeId, Place>,
    pub tunnels: Vec<Tunnel>,
    by_key: BTreeMap<PublicKey, NodeId>,
}

/// What the directory says of one node.
#[derive(Debug, PartialEq)]
pub struct Place {
    /// Empty if there is none.
    pub site: String,
    /// Its site's, and its own.
    pub tags: Vec<String>,
    /// There are two while the key is being rotated.
    pub keys: Vec<PublicKey>,
    /// How its neighbours reach it, unless a tunnel says otherwise.
    pub door: Door,
    pub transit: bool,
    /// What the node or its site says of finding tunnels.
    pub discover: Option<bool>,
    has_metered_tunnel: bool,
}

impl Place {
    /// Whether the node takes part in measuring direct paths, and may have found tunnels. One that has a metered tunnel
    /// does only if it is told to, since nobody knows which of its lines a found tunnel would take.
    pub fn may_find(&self) -> bool {
        self.discover.unwrap_or(!self.has_metered_tunnel) && self.transit && !self.keys.is_empty()
    }
}

/// The way to one end of a tunnel.
#[derive(Debug, Default, PartialEq)]
pub struct Door {
    /// Where an encrypted tunnel calls it.
    pub endpoint: Option<Endpoint>,
    /// The neighbour's name for a tunnel that is not encrypted.
    interface: Option<String>,
}

#[derive(PartialEq)]
pub struct Tunnel {
    /// The lower id is first.
    pub ends: [NodeId; 2],
    details: Option<Box<Details>>,
}

/// The arrays are in the order of the tunnel's ends.
#[derive(Default, PartialEq)]
struct Details {
    name: Option<String>,
    bandwidth: Option<Rate>,
    metered: Option<bool>,
    doors: [Door; 2],
    binds: [Option<Bind>; 2],
}

/// One direction of a tunnel.
#[derive(Debug, PartialEq)]
pub struct Leg {
    pub from: NodeId,
    pub to: NodeId,
    /// As the node `from` has it.
    pub peer: PeerConfig,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawPlace {
    site: Option<Text>,
    #[serde(default)]
    tags: Vec<Text>,
    #[serde(default)]
    keys: Vec<Text>,
    endpoint: Option<Text>,
    interface: Option<Text>,
    transit: Option<bool>,
    discover: Option<bool>,
    #[serde(default)]
    neighbours: Vec<u16>,
    #[serde(default)]
    tunnels: Vec<RawTunnel>,
}

/// The node that lists it is its end `a`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawTunnel {
    b: u16,
    name: Option<Text>,
    bandwidth: Option<Spanned<Value>>,
    metered: Option<bool>,
    a_endpoint: Option<Text>,
    b_endpoint: Option<Text>,
    a_interface: Option<Text>,
    b_interface: Option<Text>,
    a_bind: Option<Text>,
    b_bind: Option<Text>,
}

impl Directory {
    /// The ends of the tunnels that are metered, and beside which none is listed that is not.
    pub fn metered_pairs(&self) -> BTreeSet<[NodeId; 2]> {
        let is_metered = |it: &&Tunnel| it.details.as_ref().is_some_and(|it| it.metered == Some(true));
        let mut pairs = BTreeSet::from_iter(self.tunnels.iter().filter(is_metered).map(|it| it.ends));
        self.tunnels.iter().filter(|it| !is_metered(it)).for_each(|it| _ = pairs.remove(&it.ends));
        pairs
    }

    pub fn node_with_key(&self, key: &PublicKey) -> Option<NodeId> {
        self.by_key.get(key).copied()
    }

    /// Both directions of each tunnel, as far as their near end is `wanted`. `name_of` gives a node's name.
    pub(super) fn legs<'a>(
        &'a self,
        wanted: impl Fn(NodeId) -> bool,
        name_of: impl Fn(NodeId) -> &'a str,
    ) -> impl Iterator<Item = Leg> {
        let directions = self.tunnels.iter().flat_map(|tunnel| [(tunnel, 0), (tunnel, 1)]);
        directions.filter(move |(tunnel, near)| wanted(tunnel.ends[*near])).filter_map(
            move |(tunnel, near)| {
                let (from, to) = (tunnel.ends[near], tunnel.ends[1 - near]);
                Some(Leg { from, to, peer: self.peer(tunnel, near, name_of(to))? })
            },
        )
    }

    fn peer(&self, tunnel: &Tunnel, near: usize, far_name: &str) -> Option<PeerConfig> {
        let plain = Details::default();
        let Details { name, bandwidth, metered, doors, binds } = tunnel.details.as_deref().unwrap_or(&plain);
        let [here, there] = [near, 1 - near].map(|end| &self.places[&tunnel.ends[end]]);
        let named = |stem: &str| name.as_ref().map_or(stem.into(), |name| format!("{stem}-{name}"));
        let door = &doors[1 - near];
        let (name, kind) =
            match there.keys.first().filter(|_| !here.keys.is_empty() && door.interface.is_none()) {
                Some(&key) => {
                    let endpoint = door.endpoint.as_ref().or(there.door.endpoint.as_ref()).cloned();
                    let (next_key, bind) = (there.keys.get(1).copied(), binds[near].clone());
                    (named(far_name), PeerKind::Encrypted { key, next_key, endpoint, bind })
                }
                None => {
                    let interface = door.interface.clone().or(there.door.interface.as_deref().map(named))?;
                    (interface.clone(), PeerKind::Interface(interface))
                }
            };
        Some(PeerConfig { name, kind, bandwidth: *bandwidth, metered: *metered })
    }
}

/// Parts a policy's text into all but its directory, and the directory's lines.
pub(super) fn split(text: &str) -> (String, Option<&str>) {
    let Some((before, rest)) = text.split_once("\n[directory]\n") else { return (text.into(), None) };
    let (lines, after) = rest.split_once("\n\n").unwrap_or((rest, ""));
    (format!("{before}\n{after}"), Some(lines))
}

impl Directory {
    /// Reads each line by itself. The parser needs thirty times a text's size, which a daemon would never get back.
    pub(super) fn parse(file: &Path, lines: &str) -> Result<Self, Error> {
        let mut directory = Self { places: BTreeMap::new(), tunnels: Vec::new(), by_key: BTreeMap::new() };
        for text in lines.lines() {
            let source = Source { file, text };
            let line: BTreeMap<Text, RawPlace> =
                toml::from_str(text).map_err(|error| source.syntax(&error))?;
            line.iter().try_for_each(|(id, raw)| source.add_place(id, raw, &mut directory))?;
        }
        let is_loose = |it: &&Tunnel| it.ends[0] >= it.ends[1] || !directory.places.contains_key(&it.ends[1]);
        if let Some(Tunnel { ends: [a, b], .. }) = directory.tunnels.iter().find(is_loose) {
            let problem = format!("directory: {a} has a tunnel to {b}, which is no later node");
            return Err(Source { file, text: lines }.error(None, problem));
        }
        let metered = directory
            .tunnels
            .iter()
            .filter(|it| it.details.as_ref().is_some_and(|it| it.metered == Some(true)));
        for end in metered.flat_map(|it| it.ends) {
            directory.places.entry(end).and_modify(|place| place.has_metered_tunnel = true);
        }
        directory.tunnels.sort_by_key(|it| it.ends);
        Ok(directory)
    }
}

impl Source<'_> {
    fn add_place(&self, id: &Text, raw: &RawPlace, to: &mut Directory) -> Result<(), Error> {
        let (id, place) = (self.check("directory", id, |it| node_id(it))?, self.place(raw)?);
        to.by_key.extend(place.keys.iter().map(|&key| (key, id)));
        to.places.insert(id, place);
        to.tunnels
            .extend(raw.neighbours.iter().map(|&far| Tunnel { ends: [id, NodeId(far)], details: None }));
        for tunnel in &raw.tunnels {
            to.tunnels
                .push(Tunnel { ends: [id, NodeId(tunnel.b)], details: Some(self.details(tunnel)?.into()) });
        }
        Ok(())
    }

    fn place(&self, raw: &RawPlace) -> Result<Place, Error> {
        let name = |field, text: &Text| self.check(field, text, |it| node_name(it));
        let key = |text| {
            self.check("keys", text, |it: &String| PublicKey::parse_signed(it).ok_or("is no key".into()))
        };
        Ok(Place {
            site: raw.site.as_ref().map_or(Ok(String::new()), |it| name("site", it))?,
            tags: raw.tags.iter().map(|it| name("tags", it)).collect::<Result<_, _>>()?,
            keys: raw.keys.iter().map(key).collect::<Result<_, _>>()?,
            door: self.door(&raw.endpoint, &raw.interface)?,
            transit: raw.transit.unwrap_or(true),
            discover: raw.discover,
            has_metered_tunnel: false,
        })
    }

    fn door(&self, endpoint: &Option<Text>, interface: &Option<Text>) -> Result<Door, Error> {
        let host = |text: &String| Endpoint::parse(text, DEFAULT_PORT).ok_or("is no host to call".into());
        Ok(Door {
            endpoint: endpoint.as_ref().map(|it| self.check("endpoint", it, host)).transpose()?,
            interface: interface
                .as_ref()
                .map(|it| self.check("interface", it, |it| interface_name(it)))
                .transpose()?,
        })
    }

    fn details(&self, raw: &RawTunnel) -> Result<Details, Error> {
        let bind = |text: &Option<Text>| {
            text.as_ref().map(|it| self.check("bind", it, |it| Bind::parse(it, None, ""))).transpose()
        };
        Ok(Details {
            name: raw.name.as_ref().map(|it| self.check("name", it, |it| node_name(it))).transpose()?,
            bandwidth: raw.bandwidth.as_ref().map(|it| self.check("bandwidth", it, bandwidth)).transpose()?,
            metered: raw.metered,
            doors: [
                self.door(&raw.a_endpoint, &raw.a_interface)?,
                self.door(&raw.b_endpoint, &raw.b_interface)?,
            ],
            binds: [bind(&raw.a_bind)?, bind(&raw.b_bind)?],
        })
    }
}
