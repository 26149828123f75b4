//! From a configuration's text to a [`Config`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use neap_api::text::Plain;
use neap_core::{MAX_PREFIXES, NodeId, Span};
use neap_packet::{Filter, Origins};
use serde::Deserialize;
use toml::Spanned;

use super::classes::RawClass;
use super::config::GENERATED;
use super::config::{
    Config, DEFAULT_METRICS, DEFAULT_MTU, DEFAULT_STATE_DIR, MAIN_TABLE, Metrics, NO_ID, PORT, claim_file,
    history_dir,
};
use super::parse_peers::{RawPeer, RawSeed};
use super::peer::{DEFAULT_PORT, Encryption, PeerConfig};
use super::policy::Signer;
use super::source::{Error, Source, Text, read};
use super::tenants::RawTenant;
use super::values::{interface_name, network, node_name, path, prefix, routable, within};
use crate::keys::{PrivateKey, hide_keys};

/// WireGuard's own time between handshakes.
const REKEY_SECONDS: u16 = 120;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawConfig {
    name: Option<Text>,
    id: Option<Spanned<i64>>,
    site: Option<Text>,
    tags: Option<Spanned<toml::Value>>,
    #[serde(default)]
    addresses: Vec<Text>,
    #[serde(default)]
    announce: Vec<Text>,
    #[serde(default)]
    announce_via_default: Vec<Text>,
    announce_table: Option<Spanned<toml::Value>>,
    table: Option<Spanned<toml::Value>>,
    metrics: Option<Text>,
    accept: Option<Vec<Text>>,
    #[serde(default)]
    protect: Vec<Text>,
    #[serde(default)]
    ranges: Vec<Text>,
    #[serde(default)]
    seed_ranges: Vec<Text>,
    #[serde(default)]
    exit_check: Vec<Text>,
    #[serde(default)]
    accept_sources: Vec<Text>,
    may_announce: Option<BTreeMap<Text, Vec<Text>>>,
    #[serde(default)]
    policy_keys: Vec<Text>,
    #[serde(default)]
    sealed: bool,
    device: Option<Text>,
    mtu: Option<Spanned<i64>>,
    copy_dscp: Option<bool>,
    xdp: Option<Spanned<toml::Value>>,
    #[serde(default)]
    busy_poll: bool,
    kernel_relay: Option<bool>,
    transit: Option<bool>,
    #[serde(default)]
    drained: bool,
    state_dir: Option<Text>,
    control_socket: Option<Text>,
    change_log: Option<Text>,
    private_key_file: Option<Text>,
    listen_port: Option<Spanned<i64>>,
    rekey_seconds: Option<Spanned<i64>>,
    #[serde(default)]
    peer: Vec<Spanned<RawPeer>>,
    seed: Option<Vec<RawSeed>>,
    seat: Option<String>,
    #[serde(default)]
    class: Vec<Spanned<RawClass>>,
    #[serde(default)]
    tenant: Vec<Spanned<RawTenant>>,
}

impl Config {
    pub fn load(file: &Path) -> Result<Self, Error> {
        let mut config = Self::load_without_key(file)?;
        config.load_key(file)?;
        Ok(config)
    }

    pub fn load_without_key(file: &Path) -> Result<Self, Error> {
        let text = read(file, "name the configuration with --config")?;
        let is_generated = text.starts_with(GENERATED.trim_end());
        let config = Self { version: Self::version_of(&text), is_generated, ..Self::parse(file, &text)? };
        config.check_drops_nothing().map_err(|message| Error {
            file: file.to_owned(),
            line: None,
            message,
        })?;
        Ok(config)
    }

    /// `file` only names the text in errors. The private key is not read.
    pub fn parse(file: &Path, text: &str) -> Result<Self, Error> {
        let source = Source { file, text };
        source.config(toml::from_str(text).map_err(|error| source.syntax(&error))?)
    }

    /// Where the private key is. A relative path starts at the directory of `file`, the configuration.
    pub fn key_path(&self, file: &Path) -> Option<PathBuf> {
        Some(file.with_file_name("").join(self.encryption.key_file.as_ref()?))
    }

    fn load_key(&mut self, file: &Path) -> Result<(), Error> {
        let Some(path) = self.key_path(file) else { return Ok(()) };
        let refuse =
            |message: String| Error { file: file.to_owned(), line: None, message: hide_keys(&message) };
        let key = PrivateKey::load(&path).map_err(|problem| {
            refuse(format!("private_key_file: {} {problem}", Plain(&path.to_string_lossy())))
        })?;
        let ours = |peer: &PeerConfig| {
            peer.kind.keys().iter().any(|&theirs| theirs == key.public || key.is_exposed_as(theirs))
        };
        if let Some(index) = self.peers.iter().position(ours) {
            let place = index + 1;
            return Err(refuse(format!(
                "peer.public_key: peer {place} has this node's own key; use what `neap keygen` prints on that peer"
            )));
        }
        self.encryption.key = Some(key);
        Ok(())
    }
}

impl Source<'_> {
    fn encryption(&self, raw: &RawConfig) -> Result<Encryption, Error> {
        let key_file = raw.private_key_file.as_ref().map(|text| {
            self.check("private_key_file", text, |text| match text.trim() {
                text if text.len() == 44 && hide_keys(text) != text => {
                    Err("is no file's name; keep the key in a file of its own, and name that".into())
                }
                text => path(text),
            })
        });
        let key_file = key_file.transpose()?.flatten();
        let needs_key = raw.seed.is_some() || raw.peer.iter().any(|peer| peer.get_ref().public_key.is_some());
        if key_file.is_none() && needs_key {
            let remedy =
                "run `neap keygen`, and add private_key_file = \"/etc/neap/private.key\" above any [[peer]]";
            return Err(self.error(None, format!("private_key_file is missing; {remedy}")));
        }
        let port = raw.listen_port.as_ref().map(|port| {
            self.check("listen_port", port, |port| match within(1..=u16::MAX)(port)? {
                PORT => Err(format!("is the port of peers that are interfaces; use {DEFAULT_PORT}")),
                port => Ok(port),
            })
        });
        let rekey =
            raw.rekey_seconds.as_ref().map(|it| self.check("rekey_seconds", it, within(1..=REKEY_SECONDS)));
        let rekey = Span::secs(rekey.unwrap_or(Ok(REKEY_SECONDS))?.into());
        Ok(Encryption { key_file, key: None, port: port.unwrap_or(Ok(DEFAULT_PORT))?, rekey })
    }

    pub(crate) fn origins(&self, raw: &BTreeMap<Text, Vec<Text>>) -> Result<Origins, Error> {
        let mut origins = Origins::default();
        for (key, values) in raw {
            let problem = "is no node's id, nor `by_id`; a key for the whole file goes above every [table]";
            let id = |id: &str| within(1..=u16::MAX)(&id.parse().or(Err(problem))?).map(NodeId);
            let node = (key.get_ref() != "by_id")
                .then(|| self.check("may_announce", key, |it| id(it)))
                .transpose()?;
            for value in values {
                let exact = value.get_ref().trim_start().strip_prefix('=').filter(|_| node.is_some());
                let prefix = self.check("may_announce", value, |text| network(exact.unwrap_or(text)))?;
                match (node, exact) {
                    (None, _) => origins.by_id.push(prefix),
                    (Some(node), None) => origins.nodes.entry(node).or_default().push(prefix),
                    (Some(node), Some(_)) => _ = origins.exact.insert((node, prefix)),
                }
            }
        }
        Ok(origins)
    }

    fn config(&self, raw: RawConfig) -> Result<Config, Error> {
        let missing = |field, example| {
            self.error(
                None,
                format!("{field} is missing; add a line such as {field} = {example} above any [[peer]]"),
            )
        };
        let device = match &raw.device {
            Some(device) => self.check("device", device, |name| interface_name(name))?,
            None => "neap0".into(),
        };
        let mut seen = BTreeSet::new();
        let file =
            |field, text: Option<Text>| text.map_or(Ok(None), |it| self.check(field, &it, |it| path(it)));
        let encryption = self.encryption(&raw)?;
        let name =
            self.check("name", &raw.name.ok_or_else(|| missing("name", "\"fra-01\""))?, |n| node_name(n))?;
        let id = match &raw.id {
            Some(id) if raw.seat.is_some() => {
                return self.check("id", id, |_| Err("is for the pool's gateways to give; remove it".into()));
            }
            Some(id) => NodeId(self.check("id", id, within(1..=u16::MAX))?),
            None if raw.seed.is_some() => NO_ID,
            None => return Err(missing("id", "1")),
        };
        let mtu = raw.mtu.as_ref().map(|mtu| self.check("mtu", mtu, within(1280..=9000))).transpose()?;
        let tenants = self.tenants(&raw.tenant)?;
        let policy_keys =
            raw.policy_keys.iter().map(|it| self.check("policy_keys", it, |it| Signer::parse(it)));
        let policy_keys = policy_keys.collect::<Result<Vec<_>, _>>()?;
        let config = Config {
            encryption,
            name,
            id,
            site: raw.site.map_or(Ok(String::new()), |it| self.check("site", &it, |it| node_name(it)))?,
            tags: self.own_tags(&raw.tags)?,
            addresses: self.list("addresses", &raw.addresses, |text| {
                let address = prefix(text)?;
                routable(address.addr().into())?;
                if seen.insert(address.addr()) {
                    Ok(address)
                } else {
                    Err("is there twice; remove one".into())
                }
            })?,
            announce: self.list("announce", &raw.announce, |text| routable(network(text)?))?,
            announce_via_default: self
                .list("announce_via_default", &raw.announce_via_default, |text| routable(network(text)?))?,
            announce_table: raw
                .announce_table
                .map(|it| self.check("announce_table", &it, table))
                .transpose()?,
            table: raw.table.map_or(Ok(MAIN_TABLE), |it| self.check("table", &it, table))?,
            metrics: raw
                .metrics
                .map_or(Ok(Metrics::Default), |it| self.check("metrics", &it, |it| metrics(it)))?,
            filter: Filter {
                accept: raw.accept.map(|accept| self.list("accept", &accept, network)).transpose()?,
                protect: self.list("protect", &raw.protect, network)?,
                accept_sources: self.list("accept_sources", &raw.accept_sources, network)?,
                origins: raw.may_announce.map(|it| self.origins(&it).map(Arc::new)).transpose()?,
                ..Filter::default()
            },
            ranges: self.ranges(&raw.ranges)?,
            seed_ranges: self.ranges(&raw.seed_ranges)?,
            exit_check: self.exit_check(&raw.exit_check)?,
            mtu: mtu.unwrap_or(DEFAULT_MTU),
            is_mtu_set: mtu.is_some(),
            transit: raw.transit.unwrap_or(true) && raw.seat.is_none(),
            drained: raw.drained,
            xdp: raw.xdp.map_or(Ok(false), |it| self.check("xdp", &it, xdp))?,
            busy_poll: raw.busy_poll,
            kernel_relay: raw.kernel_relay.unwrap_or(true),
            copy_dscp: raw.copy_dscp.unwrap_or(false),
            classes: self.classes(&raw.class, policy_keys.is_empty().then_some(&tenants))?,
            tenants,
            state_dir: match raw.state_dir {
                Some(dir) => self.check("state_dir", &dir, |it| self.state_dir(it, id))?,
                // A policy must be stored, and what a node has stored must outlast the line that made it do so.
                None => Some(PathBuf::from(DEFAULT_STATE_DIR))
                    .filter(|dir| !policy_keys.is_empty() || dir.join(claim_file(id)).exists()),
            },
            control_socket: file("control_socket", raw.control_socket)?,
            change_log: file("change_log", raw.change_log)?,
            peers: self.peers(&raw.peer, &device)?,
            seeds: raw.seed.map(|seeds| seeds.iter().map(|it| self.seed(it)).collect()).transpose()?,
            seat: raw.seat,
            directed_peers: 0,
            device,
            policy_keys,
            sealed: raw.sealed,
            is_sealed_by_file: raw.sealed,
            policy: None,
            carried: Vec::new(),
            is_generated: false,
            version: 0,
        };
        if config.seeds.is_some() && !config.follows_policy() {
            let remedy = "add a line such as policy_keys = [\"ed25519:...\"] above any [[seed]]";
            return Err(self.error(
                None,
                format!("policy_keys is missing, and seeds serve only to fetch a policy; {remedy}"),
            ));
        }
        if config.sealed && !(config.follows_policy() && config.encryption.key_file.is_some()) {
            let problem =
                "sealed needs `private_key_file`, and `policy_keys` for a directory of the other nodes' keys";
            return Err(self.error(None, format!("{problem}; use the file that `neap fleet` writes")));
        }
        if config.follows_policy() && config.state_dir.is_none() {
            let remedy = "add a line such as state_dir = \"/var/lib/neap\"";
            return Err(
                self.error(None, format!("policy_keys needs a directory to store the policy in; {remedy}"))
            );
        }
        self.check_ranges_spare_peers(&raw.ranges, &config)?;
        if config.record().prefixes.len() > MAX_PREFIXES {
            let message =
                format!("addresses and announce: over {MAX_PREFIXES} together; use shorter prefixes");
            return Err(self.error(None, message));
        }
        Ok(config)
    }

    /// A relative one starts at the configuration's, so that it is the same wherever a command is typed. Before 0.3.0 it
    /// started at the working directory, and state that is only there is not left behind.
    fn state_dir(&self, text: &str, id: NodeId) -> Result<Option<PathBuf>, String> {
        if text.trim().starts_with('~') {
            return Err("begins with `~`, which only a shell knows; write the path out".into());
        }
        let Some(former) = path(text)? else { return Ok(None) };
        let dir = self.file.with_file_name("").join(&former);
        // The history's name shows whose state it is.
        let is_used = |dir: &Path| dir.join(history_dir(id)).exists();
        Ok(Some(if former.is_relative() && !is_used(&dir) && is_used(&former) { former } else { dir }))
    }
}

const OWN_TABLES: RangeInclusive<u32> = 6327..=6329;

fn table(value: &toml::Value) -> Result<u32, String> {
    let number = match value {
        toml::Value::String(name) if name.trim().eq_ignore_ascii_case("main") => Some(MAIN_TABLE),
        toml::Value::String(number) => number.trim().parse().ok(),
        other => other.as_integer().and_then(|number| number.try_into().ok()),
    };
    if number.is_some_and(|number| OWN_TABLES.contains(&number)) {
        return Err("is one of Neap's own tables, 6327 to 6329; use another".into());
    }
    let number = number.filter(|&number| number != 0 && number != u32::from(libc::RT_TABLE_LOCAL));
    number.ok_or_else(|| "is no kernel table; use \"main\", or a table's number other than 0 and 255".into())
}

/// Version 0.4.1 had "both" and "send", of which only the first attached a program.
fn xdp(value: &toml::Value) -> Result<bool, String> {
    match (value.as_bool(), value.as_str()) {
        (Some(true), _) | (_, Some("on" | "both")) => Ok(true),
        (Some(false), _) | (_, Some("off" | "send")) => Ok(false),
        _ => Err("is not known; use true or false".into()),
    }
}

fn metrics(text: &str) -> Result<Metrics, String> {
    match text.trim() {
        off if off.is_empty() || off.eq_ignore_ascii_case("off") => Ok(Metrics::Off),
        address => address.parse().map(Metrics::At).map_err(|_| {
            format!(
                "is no address and port; write one like \"{DEFAULT_METRICS}\" or \"[::]:6327\", or \"off\""
            )
        }),
    }
}
