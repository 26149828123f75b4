//! Reads an inventory, checks it as a whole, and makes the texts of the nodes' files and of the policy.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::text::Plain;
use neap_core::NodeId;
use serde::Deserialize;
use toml::Spanned;

use super::claims;
use super::doors;
use super::files::{Texts, interface_to, write_tables};
use super::ids::Ids;
use super::members::{Member, oddities};
use super::pools;
use super::reach::{self, Joined};
use super::roster::Entry;
use super::rules::unknown_tag;
use super::seeds::Seeds;
use super::signing::Signing;
use super::tables::{Inventory, RawPolicy};
use crate::classes::RawClass;
use crate::config::Config;
use crate::numbering::Network;
use crate::policy::{Format, Policy};
use crate::source::{Error, MAX_FILE_MIB, Source};
use crate::tenants::{self, RawTenant};
use crate::values::{network, routable};

/// What an inventory comes to.
pub struct Fleet {
    /// Each node's name and configuration.
    pub configs: Vec<(String, String)>,
    /// By node, the tables of the peers that a directory tells of in place of its configuration.
    pub directed_peers: BTreeMap<String, String>,
    /// The policy's text and what signs it, if the inventory asks for one.
    pub policy: Option<(String, Signing)>,
}

/// The inventory's classes and tenants once more, with their places in the text.
#[derive(Deserialize)]
struct Classes {
    #[serde(default)]
    class: Vec<Spanned<RawClass>>,
    #[serde(default)]
    tenant: Vec<Spanned<RawTenant>>,
}

impl Source<'_> {
    /// `last` is the policy that was written before, and `files` reads each node's configuration from that time.
    /// `warnings` gets what is allowed but looks like a slip.
    pub(super) fn fleet(
        &self,
        ids: &mut Ids,
        last: Option<&Policy>,
        files: impl FnOnce() -> BTreeMap<u16, Config>,
        warnings: &mut Vec<String>,
    ) -> Result<Fleet, Error> {
        let inventory: Inventory = toml::from_str(self.text).map_err(|error| self.syntax(&error))?;
        if inventory.node.is_empty() {
            return Err(self.error(None, "there are no nodes; add a [[node]] with a name".into()));
        }
        let Classes { class, tenant } = toml::from_str(self.text).map_err(|error| self.syntax(&error))?;
        let tenants = self.tenants(&tenant)?;
        self.classes(&class, Some(&tenants))?;
        let all_have_keys = inventory.node.iter().all(|it| it.public_key.is_some() || it.revoked);
        let signing =
            inventory.policy.as_ref().map(|it| self.signing(it, all_have_keys, ids, last)).transpose()?;
        let networks = self.list("networks", &inventory.networks, |text| routable(network(text)?))?;
        let has_directory = signing.as_ref().is_some_and(|it| it.format == Format::Directory);
        let mut members = self.members(&inventory, has_directory, ids)?;
        self.connect(&inventory, has_directory, &mut members)?;
        if signing.is_some() && !has_directory {
            self.check_has_no_rules(&inventory, &class, &tenant)?;
        }
        if let Some(pool) = inventory.pool.first().filter(|_| !has_directory) {
            let remedy = if signing.is_some() {
                "add format = 2 under [policy]"
            } else {
                "add a [policy] table with format = 2"
            };
            return self.check("pool", &pool.name, |_| {
                Err(format!("takes a policy of the second format; {remedy}"))
            });
        }
        let discover = self.discover_table(&inventory, &members, has_directory, warnings)?;
        let files = if signing.is_some() { files() } else { BTreeMap::new() };
        let mut revoked_keys = BTreeSet::new();
        if let Some(raw) = &inventory.policy {
            self.check_takes_no_revoked_key(&members, ids, last)?;
            inventory
                .record_doors(raw, &members, last, &files, ids)
                .map_err(|problem| self.error(None, problem))?;
            revoked_keys = self.revoked_keys(raw, &members, ids)?;
        }
        ids.policy_dropped = signing.is_none() && !ids.signers.is_empty();
        let revoked_interfaces = self.disconnect_revoked(&inventory, &mut members)?;
        warnings.extend(oddities(&members));
        let numbering: Vec<_> = networks
            .iter()
            .map(|&network| Network::new(network, members.iter().map(|it| NodeId(it.id))))
            .collect();
        let seeds = has_directory.then(|| Seeds::new(&inventory, &members));
        let (mut texts, mut claims, mut directed_peers) = (Vec::new(), Vec::new(), BTreeMap::new());
        for member in &members {
            let (text, config) = self.check("node", &member.node.name, |_| {
                let had = files.get(&member.id).and_then(|it| it.seeds.as_deref()).unwrap_or_default();
                let seeds = seeds.as_ref().map(|it| it.of(member, had)).unwrap_or_default();
                let Texts { own: text, whole, directed } =
                    inventory.configuration(member, &members, &numbering, signing.as_ref(), &seeds)?;
                directed_peers.insert(member.name.to_owned(), directed);
                let config = Config::parse(self.file, &whole)
                    .map_err(|error| format!("would get a bad configuration: {}", error.message))?;
                let entries = config.classes.iter().flat_map(|class| &class.matches);
                let mut named =
                    entries.filter(|_| signing.is_some()).flat_map(|it| it.tenants.iter().flatten());
                match named.find(|&name| tenants.iter().all(|tenant| tenant.name != *name)) {
                    Some(name) => Err(format!(
                        "has a class for `{}`, which is no tenant; check its spelling",
                        Plain(name)
                    )),
                    None => Ok((text, config)),
                }
            })?;
            let of_site = member.site.and_then(|site| inventory.site[site].may_announce.as_ref());
            let granted = member
                .node
                .may_announce
                .as_ref()
                .or(of_site)
                .map(|it| self.list("may_announce", it, network));
            texts.push(text);
            claims.push((config, granted.transpose()?));
        }
        warnings.extend(claims.iter().find_map(|(config, _)| {
            Some(format!("{}: {}", Plain(&config.name), config.routing_warnings().pop()?))
        }));
        let at_node = |(id, problem): (NodeId, _)| {
            let member = members.iter().find(|member| member.id == id.0);
            self.error(member.map(|member| member.node.name.span().start), problem)
        };
        let admitted = members.iter().zip(&claims).filter(|(member, _)| !member.node.revoked);
        let admitted: Vec<_> = admitted.map(|(_, claim)| claim).collect();
        warnings.extend(claims::conflicts(&admitted).map_err(at_node)?);
        let joined = members.iter().zip(&claims).map(|(member, (config, _))| Joined {
            config,
            far_ends: member.peers_in_order(&members).into_iter().map(|(far, ..)| far).collect(),
        });
        warnings.extend(reach::check(&joined.collect::<Vec<_>>(), &networks).map_err(at_node)?);
        let nodes = Vec::from_iter(members.iter().zip(claims.iter().map(|it| &it.0)));
        let format = signing.as_ref().map(|it| it.format);
        let pools = self.pools(&inventory, &nodes, &networks, ids, warnings)?;
        let declared = self.declare(&inventory, (&networks, &pools), &nodes, format, &mut texts, warnings)?;
        let mut table = claims::table(&networks, &admitted);
        let mut policy = None;
        if let Some((raw, signing)) = inventory.policy.as_ref().zip(signing) {
            let entries = members.iter().zip(&claims).zip(revoked_interfaces);
            let entries = entries.map(|((Member { node, .. }, (config, _)), revoked_interfaces)| {
                let addresses = &config.addresses[networks.len()..];
                Entry { config, addresses, is_revoked: node.revoked, revoked_interfaces }
            });
            let mut body = declared
                + if signing.sealed { "sealed = true\n" } else { "" }
                + &self.roster(raw, entries, last, &ids.doors, revoked_keys)?.to_string()
                + &std::mem::take(&mut table)
                + &discover
                + &pools::tables(&pools);
            if has_directory {
                body += &inventory.directory(&members, claims.iter().map(|it| &it.0));
            }
            write_tables(&mut body, "class", &inventory.class)
                .and_then(|()| write_tables(&mut body, "tenant", &inventory.tenant))
                .map_err(|problem| self.error(None, format!("it {problem}")))?;
            policy = Some((body, signing));
        }
        let in_files = admitted.iter().filter(|_| !has_directory).flat_map(|(config, _)| &config.tags);
        let tags = members.iter().filter(|it| !it.node.revoked).flat_map(|it| &it.tags).chain(in_files);
        warnings.extend(unknown_tag(&tenants, tags));
        warnings.extend(nodes.iter().filter(|it| !it.0.node.revoked).find_map(|(member, config)| {
            let tags = if has_directory { Vec::from_iter(member.tags.clone()) } else { config.tags.clone() };
            let warning = tenants::outside(&tenants, &config.record().prefixes, &tags)?;
            Some(format!("{}: {warning}", Plain(&config.name)))
        }));
        warnings.extend(tenants::one_sided(&tenants));
        warnings.extend(admitted.iter().find_map(|(config, _)| {
            let warning = tenants::sharing_a_node(&tenants, &config.networks())?;
            Some(format!("{}: {warning}", Plain(&config.name)))
        }));
        if texts.iter().any(|text| (text.len() + table.len()) as u64 > MAX_FILE_MIB << 20) {
            return Err(self.error(
                None,
                format!("the configurations would be over {MAX_FILE_MIB} MiB; announce shorter prefixes"),
            ));
        }
        let configs = members.iter().zip(texts).filter(|(member, _)| !member.node.revoked);
        Ok(Fleet {
            configs: configs.map(|(member, text)| (member.name.to_owned(), text + &table)).collect(),
            directed_peers,
            policy,
        })
    }

    /// Removes the tunnels of the revoked nodes. Gives, for each node, the interfaces that it has lost by that.
    fn disconnect_revoked(
        &self,
        inventory: &Inventory,
        members: &mut [Member<'_>],
    ) -> Result<Vec<BTreeSet<String>>, Error> {
        let mut interfaces = vec![BTreeSet::new(); members.len()];
        for revoked in (0..members.len()).filter(|&position| inventory.node[position].revoked) {
            self.check("node", &inventory.node[revoked].name, |_| match inventory.policy {
                Some(_) => Ok(()),
                None => Err("is `revoked`, which takes a signed policy; add a [policy] table".into()),
            })?;
            for (near, name) in std::mem::take(&mut members[revoked].peers).into_keys() {
                let Some(end) = members[near].peers.remove(&(revoked, name)) else { continue };
                interfaces[near].extend(inventory.interface([&members[near], &members[revoked]], name, &end));
            }
        }
        Ok(interfaces)
    }
}

impl Inventory {
    /// Adds to the doors in the `ids` those of the inventory, and those in the `files` of the run that wrote the `last` policy.
    /// Fails if a node is newly revoked whose doors may have been lost with those files.
    fn record_doors(
        &self,
        raw: &RawPolicy,
        members: &[Member<'_>],
        last: Option<&Policy>,
        files: &BTreeMap<u16, Config>,
        ids: &mut Ids,
    ) -> Result<(), String> {
        let formers = Vec::from_iter(members.iter().map(|it| (it.id, ids.former_ids(it.name).collect())));
        let known = &mut ids.doors;
        let former = Vec::from_iter(last.iter().flat_map(|it| &it.nodes).map(|(id, it)| (id.0, it)));
        let usual = |id, name| interface_to(self.usual_interface(), id, name);
        let listed = raw.revoked_ids.iter().filter_map(|it| u16::try_from(*it.get_ref()).ok());
        let revoked =
            Vec::from_iter(members.iter().filter(|it| it.node.revoked).map(|it| it.id).chain(listed));
        let mut recorded = BTreeSet::from_iter(known.keys().copied());
        for far in members {
            let doors = known.entry(far.id).or_default();
            doors.keys.extend(far.node.keys().map(|key| key.to_string()));
        }
        for near in members {
            for (&(far, label), end) in &near.peers {
                recorded.insert(members[far].id);
                if let Some(name) = self.interface([near, &members[far]], label, end) {
                    known.entry(members[far].id).or_default().add_interface(near.id, &name);
                }
            }
        }
        // A name in those files means the node that had it then.
        let nodes =
            members.iter().map(|it| (it.id, it.name)).chain(former.iter().map(|(id, it)| (*id, &*it.name)));
        let named = nodes.flat_map(|(id, name)| [(name.to_owned(), id), (usual(id, name), id)]);
        last.into_iter().for_each(|last| doors::recall(known, last));
        recorded
            .extend(last.iter().flat_map(|it| &it.directory).flat_map(|it| it.places.keys()).map(|it| it.0));
        doors::recover(known, files, &named.collect());
        doors::follow_renumbering(known, formers, &revoked, &ids.revoked_keys);
        doors::check_known(&revoked, raw, last, files, known, &recorded)
    }
}
