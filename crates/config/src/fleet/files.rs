//! The text of each node's own file.

use std::fmt::Write;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::NodeId;
use neap_packet::{Filter, PRIVATE, numbered};
use toml::{Table, Value};

use super::members::{End, Member};
use super::signing::Signing;
use super::tables::{Inventory, Node};
use crate::config::GENERATED;
use crate::peer::{DEFAULT_PORT, Endpoint};
use crate::source::Text;
use crate::values::{interface_name, visible};

const DEFAULT_INTERFACE: &str = "wg-{name}";
const DEFAULT_KEY_FILE: &str = "/etc/neap/private.key";

impl Inventory {
    /// The text of a node's file. Beside it come the lines for its networks, if a policy carries those instead.
    pub fn configuration(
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
            format!("{GENERATED}name = {name}\nid = {}\naddresses = {addresses}\n{settings}", member.id);

        write_tables(&mut text, "class", classes)?;
        write_tables(&mut text, "tenant", self.tenant.iter().take_while(|_| signing.is_none()))?;
        for (far, name, end) in member.peers_in_order(all) {
            let mut peer = self.peer([member, &all[far]], name, &end)?;
            peer.extend(end.bandwidth.map(|bandwidth| ("bandwidth".to_owned(), bandwidth.clone())));
            let _ = write!(text, "\n[[peer]]\n{peer}");
        }
        Ok((text, in_policy.to_string()))
    }

    pub fn usual_interface(&self) -> &str {
        self.interface.as_deref().unwrap_or(DEFAULT_INTERFACE)
    }

    /// A tunnel that is encrypted, or that could never be configured, has no interface.
    pub fn interface(&self, ends: [&Member<'_>; 2], name: Option<&str>, end: &End<'_>) -> Option<String> {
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

pub struct Network {
    prefix: IpNet,
    /// Addresses have the network's length, which keeps all of it off the hosts' default routes. But that would make
    /// a broadcast address of the last one, so they have none if a node has that.
    length: u8,
}

impl Network {
    pub fn new(prefix: IpNet, members: &[Member<'_>]) -> Self {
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
