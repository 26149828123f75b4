//! The text of each node's own file.

use std::fmt::Write;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::NodeId;
use toml::{Table, Value};

use super::members::{End, Member};
use super::ranges::SEEDS;
use super::signing::Signing;
use super::tables::{Inventory, Node};
use crate::config::GENERATED;
use crate::keys::PublicKey;
use crate::numbering::{Network, accept_for};
use crate::peer::{DEFAULT_PORT, Endpoint};
use crate::policy::{Format, Policy};
use crate::source::Text;
use crate::values::{interface_name, visible};

const DEFAULT_INTERFACE: &str = "wg-{name}";
const DEFAULT_KEY_FILE: &str = "/etc/neap/private.key";

pub struct Texts {
    /// The node's file.
    pub own: String,
    /// The same with what the policy carries for that node alone, by which the two are checked.
    pub whole: String,
    /// The tables of the peers that the directory tells of.
    pub directed: String,
}

/// A fleet's first files end in this and their encrypted peers, so that the nodes meet before the first `neap apply`.
const FOUNDING: &str =
    "\n# These serve only until the node has the policy, and later edits leave them as they are.\n";

pub fn with_founding_peers(own: &str, directed: &str) -> String {
    [own, if directed.is_empty() { "" } else { FOUNDING }, directed].concat()
}

/// The founding peers of a node's `old` file, if none is revoked, and the file otherwise differs from its `own` in
/// `seed_ranges` at most. They can stay then.
pub fn lasting_founding_peers<'a>(old: &'a str, own: &str, policy: &Policy) -> Option<&'a str> {
    let is_revoked =
        |text| PublicKey::parse_signed(text).is_some_and(|key| policy.revoked_keys.contains(&key));
    let (old, peers) = old.split_once(FOUNDING)?;
    let is_kept = |line: &&str| !line.starts_with(SEEDS);
    let is_alike = old.lines().filter(is_kept).eq(own.lines().filter(is_kept));
    (is_alike && !peers.split('"').any(is_revoked)).then_some(peers)
}

impl Inventory {
    /// The `seeds` are written only for a fleet with a directory.
    pub fn configuration(
        &self,
        member: &Member<'_>,
        all: &[Member<'_>],
        networks: &[Network],
        signing: Option<&Signing>,
        seeds: &[(String, PublicKey)],
    ) -> Result<Texts, String> {
        let has_directory = signing.is_some_and(|it| it.format == Format::Directory);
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
        if let Some(key) = ["name", "id", "peer", "seed", "may_announce", "policy_keys"]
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
        if settings.contains_key("sealed") {
            return Err(
                "has `sealed` in a config table, but all nodes must seal alike; write it under [policy]"
                    .into(),
            );
        }
        if signing.is_some_and(|it| it.sealed) && !member.node.revoked {
            member.node.public_key.as_ref().ok_or(
                "has no `public_key`, and the fleet seals from end to end; give it one, or set sealed = false under [policy]",
            )?;
            settings.insert("sealed".into(), true.into());
        }
        settings.remove("class");
        let mut in_policy = Table::new();
        if let Some(signing) = signing {
            let keys: Vec<_> = signing.trusted.iter().map(ToString::to_string).collect();
            settings.insert("policy_keys".into(), keys.into());
            // The release that knows only format 1 has no default for this.
            if !has_directory {
                settings.entry("state_dir").or_insert(crate::DEFAULT_STATE_DIR.into());
            }
            in_policy.extend(
                ["announce", "announce_via_default"].into_iter().filter_map(|key| settings.remove_entry(key)),
            );
        }
        if let Some(site) = member.site {
            settings.entry("site").or_insert(self.site[site].name.get_ref().as_str().into());
        }
        in_policy.extend(has_directory.then(|| settings.remove_entry("site")).flatten());
        if !has_directory && !member.tags.is_empty() {
            settings.insert("tags".into(), Vec::from_iter(member.tags.iter().cloned()).into());
        }
        if member.node.public_key.is_some() {
            settings.entry("private_key_file").or_insert(DEFAULT_KEY_FILE.into());
        }
        let mut addresses = Vec::new();
        for network in networks {
            addresses.push(Value::from(network.host(NodeId(member.id))?.to_string()));
        }
        if let Some(accept) = accept_for(networks) {
            settings
                .entry("accept")
                .or_insert_with(|| Vec::from_iter(accept.iter().map(IpNet::to_string)).into());
        }
        match settings.remove("addresses") {
            Some(Value::Array(more)) => addresses.extend(more),
            other => addresses.extend(other),
        }
        if has_directory && seeds.is_empty() && member.node.public_key.is_some() {
            settings.insert("seed".into(), Value::Array(Vec::new()));
        }
        let (name, addresses) = (Value::from(member.name), Value::from(addresses));
        let mut text =
            format!("{GENERATED}name = {name}\nid = {}\naddresses = {addresses}\n{settings}", member.id);

        write_tables(&mut text, "class", classes)?;
        write_tables(&mut text, "tenant", self.tenant.iter().take_while(|_| signing.is_none()))?;
        let (mut whole, mut directed) = (format!("{in_policy}{text}"), String::new());
        for (far, name, end) in member.peers_in_order(all) {
            let mut peer = self.peer([member, &all[far]], name, &end)?;
            peer.extend(end.bandwidth.map(|bandwidth| ("bandwidth".to_owned(), bandwidth.clone())));
            peer.extend(end.metered.filter(|_| !has_directory).map(|it| ("metered".to_owned(), it.into())));
            let table = format!("\n[[peer]]\n{peer}");
            // A visit needs keys, so a node could not fetch the directory that told it of an interface.
            match has_directory && !peer.contains_key("interface") {
                true => directed += &table,
                false => text += &table,
            }
            whole += &table;
        }
        for (endpoint, key) in seeds.iter().filter(|_| member.node.public_key.is_some()) {
            let _ = write!(
                text,
                "\n[[seed]]\nendpoint = {}\npublic_key = \"{key}\"\n",
                Value::from(endpoint.as_str())
            );
        }
        Ok(Texts { own: text, whole, directed })
    }

    pub fn usual_interface(&self) -> &str {
        self.interface.as_deref().unwrap_or(DEFAULT_INTERFACE)
    }

    /// A tunnel that is encrypted, or that could never be configured, has no interface.
    pub fn interface(&self, ends: [&Member<'_>; 2], name: Option<&str>, end: &End<'_>) -> Option<String> {
        self.peer(ends, name, end).ok()?.get("interface")?.as_str().map(String::from)
    }

    /// An endpoint that names no port has its node's `listen_port`. A bad one of either is refused later, by name.
    pub fn with_port(&self, endpoint: &Text, member: &Member<'_>) -> Text {
        let site = member.site.map(|site| &self.site[site].config);
        let mut tables = [Some(&member.node.config), site, Some(&self.config)].into_iter().flatten();
        let port = tables.find_map(|table| table.get("listen_port")).and_then(Value::as_integer);
        let port =
            port.and_then(|port| u16::try_from(port).ok()).filter(|&port| port != 0 && port != DEFAULT_PORT);
        let called = port.and_then(|port| Endpoint::parse(endpoint.get_ref(), port));
        called.map_or_else(|| endpoint.clone(), |called| Text::new(endpoint.span(), called.to_string()))
    }

    /// The `[[peer]]` table of a tunnel's near end.
    fn peer(
        &self,
        [near, far]: [&Member<'_>; 2],
        name: Option<&str>,
        end: &End<'_>,
    ) -> Result<Table, String> {
        let suffix = name.map(|name| format!("-{name}")).unwrap_or_default();
        if let Some(key) = far.node.public_key.as_ref().filter(|_| end.is_encrypted) {
            let endpoint = end.endpoints[1].or(far.node.endpoint.as_ref());
            if endpoint.or(end.endpoints[0]).or(near.node.endpoint.as_ref()).is_none() {
                // In a directory, such nodes would have had an interface between them.
                let or_else = match self.interface {
                    Some(_) => {
                        ". To keep an interface between them, remove their keys: `public_key` beside an interface takes a policy of the second format"
                    }
                    None => "",
                };
                return Err(format!(
                    "and {} cannot call each other; give one an `endpoint`{or_else}",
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

pub fn interface_to(pattern: &str, id: u16, name: &str) -> String {
    pattern.replace("{id}", &id.to_string()).replace("{name}", name)
}

pub fn write_tables<'a>(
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
