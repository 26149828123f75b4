//! The configuration file: read, and checked so that every error names the place, the field and the remedy.

mod changes;
pub mod fleet;
mod peer;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ipnet::IpNet;
use neap_core::{MAX_NAME, MAX_PREFIXES, NodeId, Record, Roles};
use neap_packet::{Filter, Origins, Refusal, is_routable};
use serde::Deserialize;
use toml::Spanned;

use self::peer::RawPeer;
pub use self::peer::{Bind, Encryption, Endpoint, PeerConfig, PeerKind};
use crate::keys::hide_keys;
use crate::text::Plain;

/// The UDP port at both ends of every tunnel that is an interface.
pub const PORT: u16 = 6327;
/// Over a tunnel of 1,420 bytes this leaves room for a trail of 21 nodes. Longer paths fragment.
pub const DEFAULT_MTU: u16 = 1320;
pub const DEFAULT_METRICS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 6327);
pub const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;
pub const MAX_PEERS: usize = 4096;
const MAX_FILE_MIB: u64 = 4;

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    pub name: String,
    pub id: NodeId,
    /// Empty if there is none. It only groups nodes for people.
    pub site: String,
    /// For the TUN device. Each is announced as one host, whatever its length.
    pub addresses: Vec<IpNet>,
    /// Networks behind this node.
    pub announce: Vec<IpNet>,
    /// More such networks, which lie behind the host's default route.
    pub announce_via_default: Vec<IpNet>,
    /// A kernel table whose routes are more such networks.
    pub announce_table: Option<u32>,
    /// Whether this node may relay other nodes' packets.
    pub transit: bool,
    /// Drained for as long as the configuration says so.
    pub drained: bool,
    pub filter: Filter,
    /// The kernel table that takes the routes to other nodes.
    pub table: u32,
    pub metrics: Metrics,
    pub device: String,
    pub mtu: u16,
    /// Whether a tunnel's datagrams take the DSCP of the packets in them.
    pub copy_dscp: bool,
    pub state_dir: Option<PathBuf>,
    pub control_socket: Option<PathBuf>,
    pub change_log: Option<PathBuf>,
    pub encryption: Encryption,
    pub peers: Vec<PeerConfig>,
}

/// Where Prometheus finds the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metrics {
    /// At [`DEFAULT_METRICS`], if that is free.
    Default,
    At(SocketAddr),
    Off,
}

#[derive(Debug, thiserror::Error)]
#[error("{}{}: {message}", file.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct Error {
    file: PathBuf,
    line: Option<usize>,
    message: String,
}

type Text = Spanned<String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawConfig {
    name: Option<Text>,
    id: Option<Spanned<i64>>,
    site: Option<Text>,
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
    may_announce: Option<BTreeMap<Text, Vec<Text>>>,
    device: Option<Text>,
    mtu: Option<Spanned<i64>>,
    copy_dscp: Option<bool>,
    transit: Option<bool>,
    #[serde(default)]
    drained: bool,
    state_dir: Option<PathBuf>,
    control_socket: Option<PathBuf>,
    change_log: Option<PathBuf>,
    private_key_file: Option<Text>,
    listen_port: Option<Spanned<i64>>,
    rekey_seconds: Option<Spanned<i64>>,
    #[serde(default)]
    peer: Vec<Spanned<RawPeer>>,
}

impl Config {
    pub fn load(file: &Path) -> Result<Self, Error> {
        let mut config = Self::parse(file, &read(file, "name the configuration with --config")?)?;
        config.load_key(file)?;
        Ok(config)
    }

    /// `file` only names the text in errors. The private key is not read.
    pub fn parse(file: &Path, text: &str) -> Result<Self, Error> {
        let source = Source { file, text };
        source.config(toml::from_str(text).map_err(|error| source.syntax(&error))?)
    }

    /// What is allowed, but is unlikely to do what its writer meant.
    pub fn doubts(&self) -> Vec<String> {
        let prefixes = self.record().prefixes;
        let unaccepted = prefixes.iter().find(|&&it| self.filter.check(it) == Err(Refusal::NotAccepted));
        let unaccepted = unaccepted.map(|prefix| {
            format!(
                "nodes with this one's `accept` will refuse its {prefix}; list the overlay's ranges in theirs"
            )
        });
        let foreign =
            prefixes.iter().find(|&&it| self.filter.check_from(self.id, it) == Err(Refusal::Origin));
        let foreign = foreign.map(|prefix| {
            format!("nodes with this one's `may_announce` will refuse its {prefix}; put it in the inventory")
        });
        let calls_itself = |peer: &&PeerConfig| {
            let PeerKind::Encrypted { endpoint: Some(endpoint), .. } = &peer.kind else { return false };
            endpoint.literal().is_some_and(|it| self.addresses.iter().any(|own| own.addr() == it.ip()))
        };
        let looped = self.peers.iter().find(calls_itself).map(|peer| {
            format!(
                "peer {} has this node's own address as its endpoint; use the peer's outside the overlay",
                Plain(&peer.name)
            )
        });
        unaccepted.into_iter().chain(foreign).chain(looped).collect()
    }

    /// What this node says about itself while it has a way to all its networks.
    pub fn record(&self) -> Record {
        self.record_with(self.announce.iter().copied(), false)
    }

    /// The same, with `networks` in the place of `announce`.
    pub(crate) fn record_with(&self, networks: impl Iterator<Item = IpNet>, suspended: bool) -> Record {
        let hosts: BTreeSet<_> = self.addresses.iter().map(|address| IpNet::from(address.addr())).collect();
        let networks: BTreeSet<_> = networks.chain(self.announce_via_default.iter().copied()).collect();
        Record {
            name: self.name.clone(),
            prefixes: hosts.iter().chain(networks.difference(&hosts)).copied().collect(),
            roles: Some(Roles { addresses: hosts.len() as u16, suspended, drained: false }),
        }
    }
}

/// Reads a file that someone wrote. `remedy` is for one that cannot be opened.
fn read(file: &Path, remedy: &str) -> Result<String, Error> {
    let refuse = |message| Error { file: file.to_owned(), line: None, message };
    let mut bytes = Vec::new();
    let size = File::open(file)
        .and_then(|file| file.take((MAX_FILE_MIB << 20) + 1).read_to_end(&mut bytes))
        .map_err(|error| refuse(format!("cannot read it: {error}; {remedy}")))?;
    if size as u64 > MAX_FILE_MIB << 20 {
        return Err(refuse(format!("it is over {MAX_FILE_MIB} MiB; is it the right file?")));
    }
    String::from_utf8(bytes).map_err(|_| refuse("it is not UTF-8; save it as UTF-8".into()))
}

struct Source<'a> {
    file: &'a Path,
    text: &'a str,
}

impl Source<'_> {
    fn error(&self, offset: Option<usize>, message: String) -> Error {
        let line =
            offset.map(|offset| 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count());
        Error { file: self.file.to_owned(), line, message: hide_keys(&message) }
    }

    /// Quotes the line, which shows the field that the parser's message leaves out.
    fn syntax(&self, error: &toml::de::Error) -> Error {
        let message = error.message().replace("expected i64", "expected a whole number without quotes");
        // It may quote a key or a value of any length.
        let message: String = hide_keys(&message).chars().take(500).collect();
        let mut error = self.error(error.span().map(|span| span.start), Plain(&message).to_string());
        if let Some(line) = error.line.and_then(|line| self.text.lines().nth(line - 1)) {
            let remedy = remedy(line, &message).map(|remedy| format!("; {remedy}")).unwrap_or_default();
            let line: String = hide_keys(line.trim()).chars().take(100).collect();
            error.message = format!("`{}`: {}{remedy}", Plain(&line), error.message);
        }
        error
    }

    fn check<T: Display, U>(
        &self,
        field: &str,
        value: &Spanned<T>,
        check: impl FnOnce(&T) -> Result<U, String>,
    ) -> Result<U, Error> {
        check(value.get_ref()).map_err(|problem| {
            let shown: String = hide_keys(&value.get_ref().to_string()).chars().take(100).collect();
            self.error(Some(value.span().start), format!("{field}: `{}` {problem}", Plain(&shown)))
        })
    }

    fn list(
        &self,
        field: &str,
        values: &[Text],
        mut check: impl FnMut(&str) -> Result<IpNet, String>,
    ) -> Result<Vec<IpNet>, Error> {
        if values.len() > MAX_PREFIXES {
            return Err(
                self.error(None, format!("{field}: over {MAX_PREFIXES} entries; use shorter prefixes"))
            );
        }
        values.iter().map(|value| self.check(field, value, |text| check(text))).collect()
    }

    fn origins(&self, raw: &BTreeMap<Text, Vec<Text>>) -> Result<Origins, Error> {
        let mut origins = Origins::default();
        for (key, values) in raw {
            let list = match key.get_ref().as_str() {
                "by_id" => &mut origins.by_id,
                _ => {
                    let problem =
                        "is no node's id, nor `by_id`; a key for the whole file goes above every [table]";
                    let id = self.check("may_announce", key, |id| {
                        within(1..=u16::MAX)(&id.parse().or(Err(problem))?)
                    })?;
                    origins.nodes.entry(NodeId(id)).or_default()
                }
            };
            for value in values {
                list.push(self.check("may_announce", value, |text| network(text))?);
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
        let path = |path: Option<PathBuf>| path.filter(|path| !path.as_os_str().is_empty());
        let config = Config {
            encryption: self.encryption(&raw)?,
            name: self
                .check("name", &raw.name.ok_or_else(|| missing("name", "\"fra-01\""))?, |n| node_name(n))?,
            id: NodeId(self.check("id", &raw.id.ok_or_else(|| missing("id", "1"))?, within(1..=u16::MAX))?),
            site: raw.site.map_or(Ok(String::new()), |it| self.check("site", &it, |it| node_name(it)))?,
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
                origins: raw.may_announce.map(|it| self.origins(&it).map(Arc::new)).transpose()?,
                ..Filter::default()
            },
            mtu: raw.mtu.map_or(Ok(DEFAULT_MTU), |mtu| self.check("mtu", &mtu, within(1280..=9000)))?,
            transit: raw.transit.unwrap_or(true),
            drained: raw.drained,
            copy_dscp: raw.copy_dscp.unwrap_or(true),
            state_dir: path(raw.state_dir),
            control_socket: path(raw.control_socket),
            change_log: path(raw.change_log),
            peers: self.peers(&raw.peer, &device)?,
            device,
        };
        if config.record().prefixes.len() > MAX_PREFIXES {
            let message =
                format!("addresses and announce: over {MAX_PREFIXES} together; use shorter prefixes");
            return Err(self.error(None, message));
        }
        Ok(config)
    }
}

/// For the slips that the parser's own words leave a puzzle.
fn remedy(line: &str, message: &str) -> Option<&'static str> {
    let wants_list = message.contains("expected a sequence");
    Some(match () {
        () if wants_list && line.trim_start().starts_with('[') => "double the brackets, as in [[peer]]",
        () if wants_list => "put the value in brackets, as in [\"a\", \"b\"]",
        () if message.starts_with("unknown field") && message.contains("`bandwidth`") => {
            "a key for the whole file goes above every [[table]]"
        }
        () if line.contains(['“', '”', '‘', '’']) => "retype the quotes as plain ones",
        () if line.contains('\u{a0}') => "retype the no-break space as a plain one",
        () if line.contains('\r') => "save the file with Unix or Windows line endings",
        () => return None,
    })
}

fn within(range: RangeInclusive<u16>) -> impl Fn(&i64) -> Result<u16, String> {
    move |&number| {
        let number = u16::try_from(number).ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("is out of range; use {} to {}", range.start(), range.end()))
    }
}

fn table(value: &toml::Value) -> Result<u32, String> {
    let number = match value {
        toml::Value::String(name) if name.trim().eq_ignore_ascii_case("main") => Some(MAIN_TABLE),
        toml::Value::String(number) => number.trim().parse().ok(),
        other => other.as_integer().and_then(|number| number.try_into().ok()),
    };
    let number = number.filter(|&number| number != 0 && number != u32::from(libc::RT_TABLE_LOCAL));
    number.ok_or_else(|| "is no kernel table; use \"main\", or a table's number other than 0 and 255".into())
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

fn node_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    if name.is_empty() || name.len() > MAX_NAME || name.contains(char::is_control) {
        return Err(format!("is no name; use 1 to {MAX_NAME} bytes of printable text"));
    }
    Ok(name.into())
}

fn interface_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    let forbidden = |c: char| c.is_whitespace() || c.is_control() || "/:%".contains(c);
    if matches!(name, "" | "." | "..") || name.len() >= libc::IFNAMSIZ || name.contains(forbidden) {
        return Err("is no interface name; use up to 15 bytes without spaces, `/`, `:` or `%`".into());
    }
    Ok(name.into())
}

/// An address with a length, or a host's without one.
pub(crate) fn prefix(text: &str) -> Result<IpNet, String> {
    let (address, length) = text.split_once('/').map_or((text, None), |(a, length)| (a, Some(length)));
    let address: IpAddr = address
        .trim()
        .parse()
        .map_err(|_| "is not an IP address; write one like 10.0.0.1/32 or fd00::1/128")?;
    let host = IpNet::from(address);
    let Some(length) = length else { return Ok(host) };
    let prefix = length.trim().parse().ok().and_then(|length| IpNet::new(address, length).ok());
    prefix.ok_or_else(|| format!("has a bad length; use 0 to {}", host.prefix_len()))
}

fn network(text: &str) -> Result<IpNet, String> {
    match prefix(text)? {
        network if network == network.trunc() => Ok(network),
        other => Err(format!("has bits set past its length; write {} or {}", other.trunc(), other.addr())),
    }
}

fn routable(prefix: IpNet) -> Result<IpNet, String> {
    let problem = "cannot be routed; use unicast addresses that are neither loopback nor link-local";
    if is_routable(prefix) { Ok(prefix) } else { Err(problem.into()) }
}
