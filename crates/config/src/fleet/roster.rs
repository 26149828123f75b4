//! The part of a policy that lists the fleet's nodes, and those that are revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::NodeId;
use toml::Value;

use super::doors::{Doors, UNKNOWN};
use super::revoked_keys::belongs_to;
use super::tables::RawPolicy;
use crate::config::Config;
use crate::keys::PublicKey;
use crate::policy::Policy;
use crate::source::{Error, Source};
use crate::values::within;

/// A node of the inventory.
pub struct Entry<'a> {
    pub config: &'a Config,
    /// Those of its addresses that do not follow from its id.
    pub addresses: &'a [IpNet],
    pub is_revoked: bool,
    /// Its tunnels to revoked nodes, as far as those are interfaces.
    pub revoked_interfaces: BTreeSet<String>,
}

pub struct Roster<'a> {
    nodes: BTreeMap<u16, Entry<'a>>,
    revoked_ids: BTreeMap<u16, String>,
    revoked_keys: BTreeSet<PublicKey>,
    revoked_prefixes: BTreeMap<u16, Vec<IpNet>>,
}

impl Source<'_> {
    pub(super) fn roster<'a>(
        &self,
        raw: &RawPolicy,
        entries: impl Iterator<Item = Entry<'a>>,
        last: Option<&Policy>,
        doors: &BTreeMap<u16, Doors>,
        revoked_keys: BTreeSet<PublicKey>,
    ) -> Result<Roster<'a>, Error> {
        let (revoked, mut nodes): (BTreeMap<_, _>, BTreeMap<_, _>) =
            entries.map(|it| (it.config.id.0, it)).partition(|(_, it)| it.is_revoked);
        let (mut revoked_ids, mut revoked_prefixes) = (BTreeMap::new(), BTreeMap::new());
        for id in &raw.revoked_ids {
            self.check("policy.revoked_ids", id, |id| {
                let id = within(1..=u16::MAX)(id)?;
                revoked_ids.insert(id, last.and_then(|it| last_name(it, NodeId(id))).unwrap_or_default());
                nodes.get(&id).map_or(Ok(()), |node| Err(belongs_to(&node.config.name)))
            })?;
        }
        for Entry { config, revoked_interfaces, .. } in nodes.values() {
            if let Some(name) = config
                .peers
                .iter()
                .filter_map(|it| it.interface())
                .find(|it| revoked_interfaces.contains(*it))
            {
                let (node, name) = (Plain(&config.name), Plain(name));
                let problem =
                    format!("{node}'s tunnel `{name}` also leads to a revoked node; remove that [[tunnel]]");
                return Err(self.error(None, problem));
            }
        }
        for (id, node) in revoked {
            revoked_ids.insert(id, node.config.name.clone());
            revoked_prefixes.insert(id, node.config.record().prefixes);
        }
        for &id in revoked_ids.keys() {
            let mut prefixes: Vec<_> = revoked_prefixes.remove(&id).unwrap_or_default();
            let mut listed = BTreeSet::from_iter(prefixes.clone());
            prefixes.extend(
                last.iter().flat_map(|it| it.prefixes_of(NodeId(id))).filter(|&it| listed.insert(it)),
            );
            revoked_prefixes.extend((!prefixes.is_empty()).then_some((id, prefixes)));
        }
        let is_new = |id: &&u16| last.is_none_or(|it| !it.revoked_ids.contains_key(&NodeId(**id)));
        let unknown = revoked_ids.keys().find(is_new).map(|_| &UNKNOWN);
        let mut to_close = BTreeMap::<_, Vec<_>>::new();
        let behind = revoked_ids.keys().filter(is_new).chain(unknown).filter_map(|id| doors.get(id));
        behind.flat_map(Doors::tunnels).for_each(|(node, name)| to_close.entry(node).or_default().push(name));
        // A tunnel stays closed when its revoked node leaves the inventory, since a node's file may still list it.
        for Entry { config, revoked_interfaces, .. } in nodes.values_mut() {
            let closed = last
                .and_then(|it| it.nodes.get(&config.id))
                .into_iter()
                .flat_map(|it| &it.revoked_interfaces)
                .chain(to_close.remove(&config.id.0).unwrap_or_default());
            let is_unused = |name: &&String| config.peers.iter().all(|peer| peer.interface() != Some(name));
            revoked_interfaces.extend(closed.filter(is_unused).cloned());
        }
        Ok(Roster { nodes, revoked_ids, revoked_keys, revoked_prefixes })
    }
}

/// The name that the last policy had for a node which the inventory no longer lists.
fn last_name(last: &Policy, id: NodeId) -> Option<String> {
    last.nodes.get(&id).map(|it| &it.name).or(last.revoked_ids.get(&id)).cloned()
}

fn list<T: Display>(items: impl IntoIterator<Item = T>) -> Vec<String> {
    items.into_iter().map(|it| it.to_string()).collect()
}

/// One line for each node, so that a change to one shows as one line in a diff.
impl Display for Roster<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "revoked_keys = {}\n\n[revoked_ids]", Value::from(list(&self.revoked_keys)))?;
        for (id, name) in &self.revoked_ids {
            writeln!(out, "{id} = {}", Value::from(name.as_str()))?;
        }
        writeln!(out, "\n[revoked_prefixes]")?;
        for (id, prefixes) in &self.revoked_prefixes {
            writeln!(out, "{id} = {}", Value::from(list(prefixes)))?;
        }
        writeln!(out, "\n[nodes]")?;
        for (id, Entry { config, addresses, revoked_interfaces, .. }) in &self.nodes {
            write!(out, "{id} = {{ name = {}", Value::from(config.name.as_str()))?;
            let lists = [
                ("addresses", list(addresses.iter().map(IpNet::addr))),
                ("announce", list(&config.announce)),
                ("announce_via_default", list(&config.announce_via_default)),
                ("revoked_interfaces", list(revoked_interfaces)),
            ];
            for (key, items) in lists.into_iter().filter(|(_, items)| !items.is_empty()) {
                write!(out, ", {key} = {}", Value::from(items))?;
            }
            if config.peers.iter().any(|peer| peer.interface().is_some()) {
                write!(out, ", has_interfaces = true")?;
            }
            writeln!(out, " }}")?;
        }
        Ok(())
    }
}
