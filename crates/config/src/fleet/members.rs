//! Checks the inventory's nodes, gives them ids, and joins them by their tunnels.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::text::Plain;
use toml::{Spanned, Value};

use super::ids::Ids;
use super::tables::{Inventory, Node, Tunnel};
use crate::parse_peers::RawEncrypted;
use crate::rules::tunnel_metered;
use crate::source::{Error, Source, Text};
use crate::values::{node_name, within};

/// A mesh of this many nodes already has 32,640 tunnels.
const MAX_MESH: usize = 256;

/// What the inventory says of one end of a tunnel.
#[derive(Clone, Copy, Default)]
pub struct End<'a> {
    pub bandwidth: Option<&'a Value>,
    pub metered: Option<bool>,
    pub interface: Option<&'a str>,
    /// Neap makes the tunnel itself. Any other is an interface.
    pub is_encrypted: bool,
    /// Where this end is called, and where the far one is, if not at the nodes' own endpoints.
    pub endpoints: [Option<&'a Text>; 2],
    pub bind: Option<&'a Text>,
}

/// A node with its name checked, and all that refers to it gathered.
pub struct Member<'a> {
    pub node: &'a Node,
    pub name: &'a str,
    pub id: u16,
    pub site: Option<usize>,
    /// Its site's, and its own.
    pub tags: BTreeSet<String>,
    /// By the neighbour's position, and the tunnel's name.
    pub peers: BTreeMap<(usize, Option<&'a str>), End<'a>>,
}

impl<'a> Member<'a> {
    /// In the order of ids, so that shuffling the inventory changes no file.
    pub fn peers_in_order(&self, all: &[Member<'_>]) -> Vec<(usize, Option<&'a str>, End<'a>)> {
        let mut peers: Vec<_> = self.peers.iter().map(|(&(far, name), &end)| (far, name, end)).collect();
        peers.sort_unstable_by_key(|&(far, name, _)| (all[far].id, name));
        peers
    }
}

/// Finds sites or nodes by name, in any case: some file systems would give `a` and `A` one file.
struct Index {
    kind: &'static str,
    positions: BTreeMap<String, usize>,
}

impl Index {
    fn find(&self, name: &str) -> Result<usize, String> {
        let missing = || format!("is no {0}; check its spelling, or add a [[{0}]]", self.kind);
        self.positions.get(&name.trim().to_lowercase()).copied().ok_or_else(missing)
    }
}

impl Source<'_> {
    fn index<'a>(&self, kind: &'static str, names: impl Iterator<Item = &'a Text>) -> Result<Index, Error> {
        let mut positions = BTreeMap::new();
        for (position, name) in names.enumerate() {
            self.check(&format!("{kind}.name"), name, |name| match node_name(name)? {
                name if name.starts_with('.') || name.contains('/') => {
                    Err("cannot name a file; use no `/`, and no `.` at the start".into())
                }
                name if positions.insert(name.to_lowercase(), position).is_some() => {
                    Err("is there twice; rename or remove one".into())
                }
                _ => Ok(()),
            })?;
        }
        Ok(Index { kind, positions })
    }

    pub(super) fn members<'a>(
        &self,
        inventory: &'a Inventory,
        has_directory: bool,
        ids: &mut Ids,
    ) -> Result<Vec<Member<'a>>, Error> {
        let sites = self.index("site", inventory.site.iter().map(|site| &site.name))?;
        let nodes = self.index("node", inventory.node.iter().map(|node| &node.name))?;
        let mut keys = BTreeSet::new();
        for node in &inventory.node {
            let Some(key) = &node.public_key else {
                let keyless =
                    |_: &String| Err::<(), _>("is always encrypted; add the node's `public_key`".into());
                node.endpoint
                    .iter()
                    .try_for_each(|endpoint| self.check("node.endpoint", endpoint, keyless))?;
                let first = |_: &String| Err::<(), _>("follows no key; call it `public_key`".into());
                node.next_public_key
                    .iter()
                    .try_for_each(|key| self.check("node.next_public_key", key, first))?;
                continue;
            };
            // Checked here, an error names the node that is wrong instead of its first neighbour.
            let (next_key, endpoint) = (node.next_public_key.as_ref(), node.endpoint.as_ref());
            let raw = RawEncrypted { key, next_key, endpoint, bind: None };
            let own = self.encrypted(raw, "", &mut BTreeMap::new())?.1.keys();
            self.check("node", &node.name, |_| match own.into_iter().all(|key| keys.insert(key)) {
                true => Ok(()),
                false => Err("has another node's `public_key`; run `neap keygen` on each".into()),
            })?;
        }
        let wish = |node: &'a Node| {
            let id = node.id.as_ref().map(|id| self.check("node.id", id, within(1..=u16::MAX)));
            let name = node.name.get_ref().trim();
            // After a renaming, the id that it runs by would stay valid.
            self.check("node", &node.name, |_| {
                match node.revoked && id.is_none() && ids.is_newcomer(name) {
                    true => Err("is revoked, but would get a new id; give it the `id` that it had".into()),
                    false => Ok(()),
                }
            })?;
            Ok((name, id.transpose()?))
        };
        let wishes = inventory.node.iter().map(wish).collect::<Result<Vec<_>, _>>()?;
        let ids = ids
            .assign(&wishes)
            .or_else(|(at, why)| self.check("node", &inventory.node[at].name, |_| Err(why)))?;
        let site_tags = inventory.site.iter().map(|site| self.tags("site.tags", &site.tags));
        let site_tags = site_tags.collect::<Result<Vec<_>, _>>()?;
        let member = |((node, (name, _)), id): ((&'a Node, _), _)| {
            let site = node.site.as_ref().map(|site| self.check("node.site", site, |site| sites.find(site)));
            let (site, mut tags) =
                (site.transpose()?, BTreeSet::from_iter(self.tags("node.tags", &node.tags)?));
            tags.extend(site.into_iter().flat_map(|site: usize| site_tags[site].iter().cloned()));
            Ok(Member { node, name, id, site, tags, peers: BTreeMap::new() })
        };
        let mut members =
            inventory.node.iter().zip(wishes).zip(ids).map(member).collect::<Result<Vec<_>, _>>()?;

        for tunnel in &inventory.tunnel {
            let a = self.check("tunnel.a", &tunnel.a, |name| nodes.find(name))?;
            tunnel
                .name
                .iter()
                .try_for_each(|name| self.check("tunnel.name", name, |it| node_name(it)).map(drop))?;
            let label = tunnel.name.as_ref().map(|name| name.get_ref().trim());
            let b = self.check("tunnel.b", &tunnel.b, |name| match nodes.find(name)? {
                b if b == a => Err("is at both ends; name another node".into()),
                b if members[a].peers.contains_key(&(b, label)) => Err(format!(
                    "already has a tunnel to {}; remove one, or give each a `name` of its own",
                    Plain(members[a].name)
                )),
                b => Ok(b),
            })?;
            if let Some(bandwidth) = &tunnel.bandwidth {
                self.check("tunnel.bandwidth", bandwidth, crate::values::bandwidth)?;
            }
            let metered = tunnel.metered.as_ref().map(|it| self.check("tunnel.metered", it, tunnel_metered));
            let metered = metered.transpose()?;
            let Tunnel { a_endpoint, b_endpoint, a_bind, b_bind, .. } = tunnel;
            let (ends, door) = (
                [&members[a], &members[b]],
                [a_endpoint, b_endpoint, a_bind, b_bind].into_iter().flatten().next(),
            );
            let is_encrypted = !(has_directory && tunnel.interface.is_some())
                && inventory.encrypts(ends, has_directory && door.is_none());
            if let Some(text) = door.filter(|_| !is_encrypted) {
                return self.check("tunnel", text, |_| {
                    Err("is for an encrypted tunnel; give both nodes a `public_key`, and the tunnel no `interface`".into())
                });
            }
            self.check("tunnel", &tunnel.a, |_| match is_encrypted && tunnel.interface.is_some() {
                true => Err("and its neighbour have keys, so Neap makes the tunnel; remove `interface`. To keep that, remove their keys: `public_key` beside an interface takes a policy of the second format".into()),
                false => Ok(()),
            })?;
            for (near, far, endpoints, bind) in
                [(a, b, [a_endpoint, b_endpoint], a_bind), (b, a, [b_endpoint, a_endpoint], b_bind)]
            {
                let end = End {
                    bandwidth: tunnel.bandwidth.as_ref().map(Spanned::get_ref),
                    metered,
                    interface: tunnel.interface.as_deref(),
                    is_encrypted,
                    endpoints: endpoints.map(Option::as_ref),
                    bind: bind.as_ref(),
                };
                members[near].peers.insert((far, label), end);
            }
        }
        Ok(members)
    }

    /// Adds the tunnels inside each site that is a mesh.
    pub(super) fn connect(
        &self,
        inventory: &Inventory,
        has_directory: bool,
        members: &mut [Member<'_>],
    ) -> Result<(), Error> {
        let mut by_site = vec![Vec::new(); inventory.site.len()];
        for (position, member) in members.iter().enumerate() {
            member.site.into_iter().for_each(|site| by_site[site].push(position));
        }
        for (site, mesh) in inventory.site.iter().zip(by_site).filter(|(site, _)| site.mesh) {
            self.check("site", &site.name, |_| match mesh.len() {
                ..=MAX_MESH => Ok(()),
                _ => Err(format!("has over {MAX_MESH} nodes, too many for a mesh; list its tunnels")),
            })?;
            for &near in &mesh {
                for &far in mesh.iter().filter(|&&far| far != near) {
                    let is_encrypted = inventory.encrypts([&members[near], &members[far]], has_directory);
                    members[near].peers.entry((far, None)).or_insert(End { is_encrypted, ..End::default() });
                }
            }
        }
        Ok(())
    }
}

impl Inventory {
    /// Neap joins two nodes that have keys. But in a directory keys also serve for sealing. So if the inventory says how
    /// interfaces are named, two nodes that cannot call each other `may_use_one`.
    fn encrypts(&self, ends: [&Member<'_>; 2], may_use_one: bool) -> bool {
        let uses_one =
            may_use_one && self.interface.is_some() && ends.iter().all(|it| it.node.endpoint.is_none());
        ends.iter().all(|it| it.node.public_key.is_some()) && !uses_one
    }
}

/// The first node without a tunnel, and the first tunnel with a key at one end only.
pub fn oddities(members: &[Member<'_>]) -> impl Iterator<Item = String> {
    let alone =
        members.iter().find(|member| member.peers.is_empty() && !member.node.revoked && members.len() > 1);
    let alone = alone.map(|member| format!("{} has no tunnel", Plain(member.name)));
    let half_keyed = members.iter().filter(|near| near.node.public_key.is_some()).find_map(|near| {
        let far =
            near.peers.keys().map(|&(far, _)| &members[far]).find(|far| far.node.public_key.is_none())?;
        let (near, far) = (Plain(near.name), Plain(far.name));
        Some(format!("{far} has no `public_key`, so its tunnel to {near} must be an interface that you make"))
    });
    alone.into_iter().chain(half_keyed)
}
