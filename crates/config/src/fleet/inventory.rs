//! Reads an inventory, and makes the text of each node's configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::NodeId;
use neap_packet::{Filter, PRIVATE, numbered};
use serde::Deserialize;
use toml::{Spanned, Table, Value};

use super::claims;
use super::doors;
use super::ids::Ids;
use super::reach::{self, Joined};
use super::roster::Entry;
use super::signing::{RawPolicy, Signing};
use crate::classes::RawClass;
use crate::config::Config;
use crate::keys::PublicKey;
use crate::parse_peers::RawEncrypted;
use crate::peer::{DEFAULT_PORT, Endpoint, PeerConfig};
use crate::policy::Policy;
use crate::source::{Error, MAX_FILE_MIB, Source, Text};
use crate::tenants::{self, RawTenant};
use crate::values::{interface_name, network, node_name, routable, visible, within};

/// A file is replaced or removed only if it begins like this, and has a name and an id that the ids file knows together.
pub const MARK: &str = "# Written by `neap fleet`. Edit the inventory, not this file.\n";
const DEFAULT_INTERFACE: &str = "wg-{name}";
const DEFAULT_KEY_FILE: &str = "/etc/neap/private.key";
/// A mesh of this many nodes already has 32,640 tunnels.
const MAX_MESH: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    #[serde(default)]
    networks: Vec<Text>,
    interface: Option<String>,
    #[serde(default)]
    config: Table,
    #[serde(default)]
    site: Vec<Site>,
    #[serde(default)]
    node: Vec<Node>,
    #[serde(default)]
    tunnel: Vec<Tunnel>,
    /// As they are to be copied into each configuration.
    #[serde(default)]
    class: Vec<Value>,
    #[serde(default)]
    tenant: Vec<Value>,
    policy: Option<RawPolicy>,
}

/// What an inventory comes to.
pub struct Fleet {
    /// Each node's name and configuration.
    pub configs: Vec<(String, String)>,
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[site]] table")]
struct Site {
    name: Text,
    #[serde(default)]
    mesh: bool,
    transit: Option<bool>,
    drained: Option<bool>,
    may_announce: Option<Vec<Text>>,
    #[serde(default)]
    config: Table,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[node]] table")]
struct Node {
    name: Text,
    site: Option<Text>,
    id: Option<Spanned<i64>>,
    public_key: Option<Text>,
    next_public_key: Option<Text>,
    endpoint: Option<Text>,
    #[serde(default)]
    revoked: bool,
    transit: Option<bool>,
    drained: Option<bool>,
    may_announce: Option<Vec<Text>>,
    #[serde(default)]
    config: Table,
}

impl Node {
    fn keys(&self) -> impl Iterator<Item = PublicKey> {
        let keys = [&self.public_key, &self.next_public_key].into_iter().flatten();
        keys.filter_map(|key| PublicKey::parse(key.get_ref()))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[tunnel]] table")]
struct Tunnel {
    a: Text,
    b: Text,
    /// Tells it from the other tunnels between the same nodes.
    name: Option<Text>,
    interface: Option<String>,
    a_endpoint: Option<Text>,
    b_endpoint: Option<Text>,
    a_bind: Option<Text>,
    b_bind: Option<Text>,
    bandwidth: Option<Spanned<Value>>,
}

/// What the inventory says of one end of a tunnel.
#[derive(Clone, Copy, Default)]
struct End<'a> {
    bandwidth: Option<&'a Value>,
    interface: Option<&'a str>,
    /// Where this end is called, and where the far one is, if not at the nodes' own endpoints.
    endpoints: [Option<&'a Text>; 2],
    bind: Option<&'a Text>,
}

/// A node with its name checked, and all that refers to it gathered.
struct Member<'a> {
    node: &'a Node,
    name: &'a str,
    id: u16,
    site: Option<usize>,
    /// By the neighbour's position, and the tunnel's name.
    peers: BTreeMap<(usize, Option<&'a str>), End<'a>>,
}

impl<'a> Member<'a> {
    /// In the order of ids, so that shuffling the inventory changes no file.
    fn peers_in_order(&self, all: &[Member<'_>]) -> Vec<(usize, Option<&'a str>, End<'a>)> {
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
    /// `last` is the policy that was written before, and `files` reads each node's peers from that time.
    /// `warnings` gets what is allowed but looks like a slip.
    pub(super) fn fleet(
        &self,
        ids: &mut Ids,
        last: Option<&Policy>,
        files: impl FnOnce() -> BTreeMap<u16, Vec<PeerConfig>>,
        warnings: &mut Vec<String>,
    ) -> Result<Fleet, Error> {
        let inventory: Inventory = toml::from_str(self.text).map_err(|error| self.syntax(&error))?;
        if inventory.node.is_empty() {
            return Err(self.error(None, "there are no nodes; add a [[node]] with a name".into()));
        }
        let Classes { class, tenant } = toml::from_str(self.text).map_err(|error| self.syntax(&error))?;
        let tenants = self.tenants(&tenant)?;
        self.classes(&class, Some(&tenants))?;
        let signing = inventory.policy.as_ref().map(|it| self.signing(it, ids, last)).transpose()?;
        let networks = self.list("networks", &inventory.networks, |text| routable(network(text)?))?;
        let mut members = self.members(&inventory, ids)?;
        self.connect(&inventory, &mut members)?;
        if let Some(raw) = &inventory.policy {
            inventory
                .record_doors(raw, &members, last, &files(), &mut ids.doors)
                .map_err(|problem| self.error(None, problem))?;
        }
        let revoked_interfaces = self.disconnect_revoked(&inventory, &mut members)?;
        warnings.extend(oddities(&members));
        let numbering: Vec<_> = networks.iter().map(|&network| Network::new(network, &members)).collect();
        let (mut texts, mut claims) = (Vec::new(), Vec::new());
        for member in &members {
            let (text, config) = self.check("node", &member.node.name, |_| {
                let (text, in_policy) =
                    inventory.configuration(member, &members, &numbering, signing.as_ref())?;
                let config = Config::parse(self.file, &(in_policy + &text))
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
        let mut table = claims::table(&networks, &admitted);
        let mut policy = None;
        if let Some((raw, signing)) = inventory.policy.as_ref().zip(signing) {
            let entries = members.iter().zip(&claims).zip(revoked_interfaces);
            let entries = entries.map(|((Member { node, .. }, (config, _)), revoked_interfaces)| {
                let keys = node.keys().collect();
                let addresses = &config.addresses[networks.len()..];
                Entry { config, addresses, keys, is_revoked: node.revoked, revoked_interfaces }
            });
            let mut body =
                self.roster(raw, entries, last, &ids.doors)?.to_string() + &std::mem::take(&mut table);
            write_tables(&mut body, "class", &inventory.class)
                .and_then(|()| write_tables(&mut body, "tenant", &inventory.tenant))
                .map_err(|problem| self.error(None, format!("it {problem}")))?;
            policy = Some((body, signing));
        }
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

    fn members<'a>(&self, inventory: &'a Inventory, ids: &mut Ids) -> Result<Vec<Member<'a>>, Error> {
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
        let member = |((node, (name, _)), id): ((&'a Node, _), _)| {
            let site = node.site.as_ref().map(|site| self.check("node.site", site, |site| sites.find(site)));
            Ok(Member { node, name, id, site: site.transpose()?, peers: BTreeMap::new() })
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
            let Tunnel { a_endpoint, b_endpoint, a_bind, b_bind, .. } = tunnel;
            let is_encrypted = [a, b].iter().all(|&end| members[end].node.public_key.is_some());
            if let Some(text) =
                [a_endpoint, b_endpoint, a_bind, b_bind].into_iter().flatten().find(|_| !is_encrypted)
            {
                return self.check("tunnel", text, |_| {
                    Err("is for an encrypted tunnel; give both nodes a `public_key`".into())
                });
            }
            self.check("tunnel", &tunnel.a, |_| match is_encrypted && tunnel.interface.is_some() {
                true => {
                    Err("and its neighbour have keys, so Neap makes the tunnel; remove `interface`".into())
                }
                false => Ok(()),
            })?;
            for (near, far, endpoints, bind) in
                [(a, b, [a_endpoint, b_endpoint], a_bind), (b, a, [b_endpoint, a_endpoint], b_bind)]
            {
                let end = End {
                    bandwidth: tunnel.bandwidth.as_ref().map(Spanned::get_ref),
                    interface: tunnel.interface.as_deref(),
                    endpoints: endpoints.map(Option::as_ref),
                    bind: bind.as_ref(),
                };
                members[near].peers.insert((far, label), end);
            }
        }
        Ok(members)
    }

    /// Adds the tunnels inside each site that is a mesh.
    fn connect(&self, inventory: &Inventory, members: &mut [Member<'_>]) -> Result<(), Error> {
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
                    members[near].peers.entry((far, None)).or_default();
                }
            }
        }
        Ok(())
    }
}

impl Inventory {
    /// The text of a node's file. Beside it come the lines for its networks, if a policy carries those instead.
    fn configuration(
        &self,
        member: &Member<'_>,
        all: &[Member<'_>],
        networks: &[Network],
        signing: Option<&Signing>,
    ) -> Result<(String, String), String> {
        let mut settings = self.config.clone();
        let site = member.site.map(|site| &self.site[site]).map(|it| (&it.config, [it.transit, it.drained]));
        let Node { config, transit, drained, .. } = member.node;
        // A node's own classes come first, then its site's, and then the fleet's.
        let tables = [Some(config), site.map(|it| it.0), Some(&self.config)].into_iter().flatten();
        let lists = tables.filter_map(|table| table.get("class"));
        let own = lists.flat_map(|it| it.as_array().map_or(std::slice::from_ref(it), Vec::as_slice));
        let classes: Vec<_> = own.chain(self.class.iter().take_while(|_| signing.is_none())).collect();
        for (config, flags) in site.into_iter().chain([(config, [*transit, *drained])]) {
            settings.extend(config.clone());
            let flags = ["transit", "drained"].into_iter().zip(flags);
            settings.extend(flags.filter_map(|(key, flag)| Some((key.to_owned(), flag?.into()))));
        }
        if let Some(key) = ["name", "id", "peer", "may_announce", "policy_keys"]
            .iter()
            .find(|key| settings.contains_key(**key))
        {
            return Err(format!(
                "has `{key}` in a config table, and the inventory itself sets that; remove it"
            ));
        }
        if settings.contains_key("tenant") {
            return Err("has `tenant` in a config table, but all nodes must enforce the same tenants; \
                        write it as [[tenant]], for the whole fleet"
                .into());
        }
        settings.remove("class");
        let mut in_policy = Table::new();
        if let Some(signing) = signing {
            let keys: Vec<_> = signing.trusted.iter().map(ToString::to_string).collect();
            settings.insert("policy_keys".into(), keys.into());
            in_policy.extend(
                ["announce", "announce_via_default"].into_iter().filter_map(|key| settings.remove_entry(key)),
            );
        }
        if let Some(site) = member.site {
            settings.entry("site").or_insert(self.site[site].name.get_ref().as_str().into());
        }
        if member.node.public_key.is_some() {
            settings.entry("private_key_file").or_insert(DEFAULT_KEY_FILE.into());
        }
        let mut addresses = Vec::new();
        for network in networks {
            addresses.push(Value::from(network.host(member.id)?.to_string()));
        }
        let public: Vec<_> =
            networks.iter().map(|it| it.prefix).filter(|&it| Filter::default().check(it).is_err()).collect();
        if !public.is_empty() {
            let ranges = public.iter().chain(&PRIVATE).map(IpNet::to_string);
            settings.entry("accept").or_insert_with(|| ranges.collect::<Vec<_>>().into());
        }
        match settings.remove("addresses") {
            Some(Value::Array(more)) => addresses.extend(more),
            other => addresses.extend(other),
        }
        let (name, addresses) = (Value::from(member.name), Value::from(addresses));
        let mut text =
            format!("{MARK}name = {name}\nid = {}\naddresses = {addresses}\n{settings}", member.id);

        write_tables(&mut text, "class", classes)?;
        write_tables(&mut text, "tenant", self.tenant.iter().take_while(|_| signing.is_none()))?;
        for (far, name, end) in member.peers_in_order(all) {
            let mut peer = self.peer([member, &all[far]], name, &end)?;
            peer.extend(end.bandwidth.map(|bandwidth| ("bandwidth".to_owned(), bandwidth.clone())));
            let _ = write!(text, "\n[[peer]]\n{peer}");
        }
        Ok((text, in_policy.to_string()))
    }

    fn usual_interface(&self) -> &str {
        self.interface.as_deref().unwrap_or(DEFAULT_INTERFACE)
    }

    /// Adds to the `known` doors those of the inventory, and those in the `files` of the run that wrote the `last` policy.
    /// Fails if a node is newly revoked whose doors may have been lost with those files.
    fn record_doors(
        &self,
        raw: &RawPolicy,
        members: &[Member<'_>],
        last: Option<&Policy>,
        files: &BTreeMap<u16, Vec<PeerConfig>>,
        known: &mut BTreeMap<u16, doors::Doors>,
    ) -> Result<(), String> {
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
        doors::recover(known, files, &named.collect());
        doors::check_known(&revoked, raw, last, files, known, &recorded)
    }

    /// A tunnel that is encrypted, or that could never be configured, has no interface.
    fn interface(&self, ends: [&Member<'_>; 2], name: Option<&str>, end: &End<'_>) -> Option<String> {
        self.peer(ends, name, end).ok()?.get("interface")?.as_str().map(String::from)
    }

    /// An endpoint that names no port has its node's `listen_port`. A bad one of either is refused later, by name.
    fn with_port(&self, endpoint: &Text, member: &Member<'_>) -> Text {
        let site = member.site.map(|site| &self.site[site].config);
        let mut tables = [Some(&member.node.config), site, Some(&self.config)].into_iter().flatten();
        let port = tables.find_map(|table| table.get("listen_port")).and_then(Value::as_integer);
        let port =
            port.and_then(|port| u16::try_from(port).ok()).filter(|&port| port != 0 && port != DEFAULT_PORT);
        let called = port.and_then(|port| Endpoint::parse(endpoint.get_ref(), port));
        called.map_or_else(|| endpoint.clone(), |called| Text::new(endpoint.span(), called.to_string()))
    }

    /// Two nodes that both have keys are joined by Neap itself, and any others by an interface.
    fn peer(
        &self,
        [near, far]: [&Member<'_>; 2],
        name: Option<&str>,
        end: &End<'_>,
    ) -> Result<Table, String> {
        let suffix = name.map(|name| format!("-{name}")).unwrap_or_default();
        if let (Some(_), Some(key)) = (&near.node.public_key, &far.node.public_key) {
            let endpoint = end.endpoints[1].or(far.node.endpoint.as_ref());
            if endpoint.or(end.endpoints[0]).or(near.node.endpoint.as_ref()).is_none() {
                return Err(format!(
                    "and {} cannot call each other; give one an `endpoint`",
                    Plain(far.name)
                ));
            }
            let endpoint = endpoint.map(|text| self.with_port(text, far));
            let optional = [
                ("endpoint", endpoint.as_ref()),
                ("next_public_key", far.node.next_public_key.as_ref()),
                ("bind", end.bind),
            ];
            let optional =
                optional.into_iter().filter_map(|(field, it)| Some((field, it?.get_ref().as_str())));
            let name = format!("{}{suffix}", far.name);
            let fields = [("name", name.as_str()), ("public_key", key.get_ref())].into_iter().chain(optional);
            return Ok(fields.map(|(field, value)| (field.into(), value.into())).collect());
        }
        let usual = || format!("{}{suffix}", self.usual_interface());
        let interface = interface_to(&end.interface.map_or_else(usual, str::to_owned), far.id, far.name);
        let shown = Plain(&interface);
        visible(interface.trim()).map_err(|problem| format!("needs a tunnel `{shown}`, which {problem}"))?;
        let checked = interface_name(&interface).ok().filter(|name| !name.contains(['{', '}']));
        let interface = checked.ok_or_else(|| {
            let remedy = "set interface = \"wg{id}\" at the top of the inventory";
            format!("needs a tunnel `{shown}`, which is too long or no interface name; {remedy}")
        })?;
        Ok(Table::from_iter([("interface".into(), interface.into())]))
    }
}

fn interface_to(pattern: &str, id: u16, name: &str) -> String {
    pattern.replace("{id}", &id.to_string()).replace("{name}", name)
}

fn write_tables<'a>(
    text: &mut String,
    kind: &str,
    tables: impl IntoIterator<Item = &'a Value>,
) -> Result<(), String> {
    for table in tables {
        let table = table
            .as_table()
            .ok_or_else(|| format!("has a `{kind}` that is no table; write it as [[{kind}]]"))?;
        let _ = writeln!(text, "\n[[{kind}]]");
        let mut keys: Vec<_> = table.iter().collect();
        keys.sort_by_key(|(key, _)| *key != "name");
        for (key, value) in keys {
            // An inline table quotes its keys where they need it, and keeps `match` on one line.
            let line = Value::from(Table::from_iter([(key.clone(), value.clone())])).to_string();
            let _ = writeln!(text, "{}", line[1..line.len() - 1].trim());
        }
    }
    Ok(())
}

/// The first node without a tunnel, and the first tunnel with a key at one end only.
fn oddities(members: &[Member<'_>]) -> impl Iterator<Item = String> {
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

struct Network {
    prefix: IpNet,
    /// Addresses have the network's length, which keeps all of it off the hosts' default routes. But that would make
    /// a broadcast address of the last one, so they have none if a node has that.
    length: u8,
}

impl Network {
    fn new(prefix: IpNet, members: &[Member<'_>]) -> Self {
        let full =
            members.iter().any(|member| numbered(prefix, NodeId(member.id)) == Some(prefix.broadcast()));
        Self { prefix, length: if full { prefix.max_prefix_len() } else { prefix.prefix_len() } }
    }

    fn host(&self, id: u16) -> Result<IpNet, String> {
        let address = numbered(self.prefix, NodeId(id));
        let host = address.map(|address| IpNet::new_assert(address, self.length));
        host.ok_or_else(|| format!("has the id {id}, which is past the end of {}; widen it", self.prefix))
    }
}
