//! The `[[peer]]` tables of the configuration, and the keys that encrypted peers need.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use neap_core::{Rate, Span};
use serde::Deserialize;
use toml::Spanned;

use super::{Config, Error, MAX_PEERS, RawConfig, Source, Text, interface_name, node_name, routable, within};
use crate::keys::{PrivateKey, PublicKey, hide_keys};
use crate::text::Plain;

/// The UDP port of encrypted peers, unless they say otherwise.
const DEFAULT_PORT: u16 = 6328;
/// WireGuard's own time between handshakes.
const REKEY_SECONDS: u16 = 120;

#[derive(Clone, Debug, PartialEq)]
pub struct Encryption {
    pub key_file: Option<PathBuf>,
    /// Read by [`Config::load`].
    pub key: Option<PrivateKey>,
    pub port: u16,
    pub rekey: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PeerConfig {
    /// In tables, logs, metrics and the state file. No two peers have the same.
    pub name: String,
    pub kind: PeerKind,
    pub bandwidth: Option<Rate>,
}

/// No two peers have the same.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerKind {
    Interface(String),
    /// Without an endpoint, the peer must call us.
    Encrypted {
        key: PublicKey,
        /// Accepted as well, while the peer's key is being rotated.
        next_key: Option<PublicKey>,
        endpoint: Option<Endpoint>,
        bind: Option<Bind>,
    },
}

/// The near end of an encrypted tunnel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bind {
    Address(IpAddr),
    Device(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint {
    /// An address or a name.
    pub host: String,
    pub port: u16,
}

impl PeerConfig {
    pub fn interface(&self) -> Option<&String> {
        if let PeerKind::Interface(name) = &self.kind { Some(name) } else { None }
    }
}

impl PeerKind {
    /// The keys that the peer may have.
    pub fn keys(&self) -> Vec<PublicKey> {
        let Self::Encrypted { key, next_key, .. } = *self else { return Vec::new() };
        std::iter::once(key).chain(next_key).collect()
    }

    /// The same tunnel, to a peer that has only this key.
    pub(crate) fn with_key(&self, only: Option<PublicKey>) -> Self {
        let mut kind = self.clone();
        if let (Self::Encrypted { key, next_key, .. }, Some(only)) = (&mut kind, only) {
            (*key, *next_key) = (only, None);
        }
        kind
    }
}

impl Bind {
    fn parse(text: &str, endpoint: Option<&Endpoint>, device: &str) -> Result<Self, String> {
        let text = text.trim();
        let remote = endpoint.and_then(Endpoint::literal);
        match text.parse::<IpAddr>().map(|address| address.to_canonical()) {
            Ok(address) if remote.is_some_and(|remote| remote.is_ipv4() != address.is_ipv4()) => {
                Err("is not of the endpoint's IP version; use an address that is".into())
            }
            Ok(address) => routable(address.into()).map(|_| Self::Address(address)),
            Err(_) if text == device => {
                Err("is the daemon's own device; name one outside the overlay".into())
            }
            Err(_) => {
                let name = interface_name(text).ok().filter(|name| name.contains(char::is_alphabetic));
                let forms = "one of this host's addresses, like \"192.0.2.1\", or a device, like \"eth1\"";
                name.map(Self::Device).ok_or(format!("is nothing to send from; write {forms}"))
            }
        }
    }
}

/// The tunnels so far to each key, as their far and near ends.
pub(super) type Ends = BTreeMap<PublicKey, Vec<(Option<String>, Option<Bind>)>>;

/// The fields of an encrypted peer.
pub(super) struct RawEncrypted<'a> {
    pub key: &'a Text,
    pub next_key: Option<&'a Text>,
    pub endpoint: Option<&'a Text>,
    pub bind: Option<&'a Text>,
}

impl Endpoint {
    /// The address, if there is no name to look up.
    pub fn literal(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.host.parse().ok()?, self.port))
    }

    fn parse(text: &str) -> Option<Self> {
        let text = text.trim().to_lowercase();
        let is_address = |host: &str| host.parse::<IpAddr>().is_ok();
        let (host, port) = match text.rsplit_once(':').filter(|_| !is_address(&text) && !text.ends_with(']'))
        {
            Some((host, port)) => (host, port.parse().ok().filter(|&port| port != 0)?),
            None => (text.as_str(), DEFAULT_PORT),
        };
        let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
        let host = match host.parse::<IpAddr>().map(|address| address.to_canonical()) {
            Ok(IpAddr::V6(address)) if address.is_unicast_link_local() => return None,
            Ok(address) if address.is_unspecified() || address.is_multicast() => return None,
            Ok(address) => address.to_string(),
            Err(_) => {
                let is_label = |label: &str| {
                    !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
                };
                let is_name =
                    host.len() <= 254 && host.strip_suffix('.').unwrap_or(host).split('.').all(is_label);
                (is_name && host.contains(char::is_alphabetic)).then(|| host.into())?
            }
        };
        Some(Self { host, port })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.literal() {
            _ if self.port == DEFAULT_PORT => out.write_str(&self.host),
            Some(address) => address.fmt(out),
            None => write!(out, "{}:{}", self.host, self.port),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[peer]] table")]
pub(super) struct RawPeer {
    name: Option<Text>,
    interface: Option<Text>,
    public_key: Option<Text>,
    next_public_key: Option<Text>,
    endpoint: Option<Text>,
    bind: Option<Text>,
    bandwidth: Option<Spanned<toml::Value>>,
}

impl Config {
    /// Reads the private key. A relative path starts at the directory of `file`, the configuration.
    pub(super) fn load_key(&mut self, file: &Path) -> Result<(), Error> {
        let Some(path) = &self.encryption.key_file else { return Ok(()) };
        let refuse =
            |message: String| Error { file: file.to_owned(), line: None, message: hide_keys(&message) };
        let path = file.with_file_name("").join(path);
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
    pub(super) fn encryption(&self, raw: &RawConfig) -> Result<Encryption, Error> {
        let key_file = raw.private_key_file.as_ref().map(|path| {
            self.check("private_key_file", path, |path| match path.trim() {
                path if path.len() == 44 && hide_keys(path) != path => {
                    Err("is no file's name; keep the key in a file of its own, and name that".into())
                }
                path => Ok(Some(PathBuf::from(path)).filter(|_| !path.is_empty())),
            })
        });
        let key_file = key_file.transpose()?.flatten();
        if key_file.is_none() && raw.peer.iter().any(|peer| peer.get_ref().public_key.is_some()) {
            let remedy =
                "run `neap keygen`, and add private_key_file = \"/etc/neap/private.key\" above any [[peer]]";
            return Err(self.error(None, format!("private_key_file is missing; {remedy}")));
        }
        let port = raw.listen_port.as_ref().map(|port| {
            self.check("listen_port", port, |port| match within(1..=u16::MAX)(port)? {
                super::PORT => Err(format!("is the port of peers that are interfaces; use {DEFAULT_PORT}")),
                port => Ok(port),
            })
        });
        let rekey =
            raw.rekey_seconds.as_ref().map(|it| self.check("rekey_seconds", it, within(1..=REKEY_SECONDS)));
        let rekey = Span::secs(rekey.unwrap_or(Ok(REKEY_SECONDS))?.into());
        Ok(Encryption { key_file, key: None, port: port.unwrap_or(Ok(DEFAULT_PORT))?, rekey })
    }

    pub(super) fn peers(&self, raw: &[Spanned<RawPeer>], device: &str) -> Result<Vec<PeerConfig>, Error> {
        if raw.len() > MAX_PEERS {
            return Err(self.error(None, format!("peer: there are {}; keep at most {MAX_PEERS}", raw.len())));
        }
        let (mut names, mut interfaces, mut ends) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        let peer = |raw: &Spanned<RawPeer>| {
            let refuse = |problem: &str| self.error(Some(raw.span().start), format!("peer: {problem}"));
            let (name, kind) = match raw.get_ref() {
                RawPeer {
                    interface: Some(name),
                    public_key: None,
                    next_public_key: None,
                    endpoint: None,
                    bind: None,
                    ..
                } => {
                    let name = self.interface(name, device, &mut interfaces)?;
                    (name.clone(), PeerKind::Interface(name))
                }
                RawPeer {
                    interface: None, public_key: Some(key), next_public_key, endpoint, bind, ..
                } => {
                    let [next_key, endpoint, bind] = [next_public_key, endpoint, bind].map(Option::as_ref);
                    self.encrypted(RawEncrypted { key, next_key, endpoint, bind }, device, &mut ends)?
                }
                RawPeer { interface: Some(_), .. } => {
                    return Err(refuse(
                        "`interface` goes with no `endpoint`, `bind` or `public_key`; remove one kind",
                    ));
                }
                RawPeer { endpoint: Some(_), .. } => {
                    return Err(refuse("an `endpoint` is always encrypted; add the peer's `public_key`"));
                }
                _ => {
                    return Err(refuse(
                        "it names no tunnel; add `interface`, or `public_key` and `endpoint`",
                    ));
                }
            };
            let RawPeer { name: given, bandwidth: rate, .. } = raw.get_ref();
            let name =
                given.as_ref().map_or(Ok(name), |it| self.check("peer.name", it, |it| node_name(it)))?;
            if !names.insert(name.clone()) {
                return Err(refuse(&format!("two are called `{}`; give one another `name`", Plain(&name))));
            }
            let rate = rate.as_ref().map(|value| self.check("peer.bandwidth", value, bandwidth));
            Ok(PeerConfig { name, kind, bandwidth: rate.transpose()? })
        };
        raw.iter().map(peer).collect()
    }

    fn interface(&self, name: &Text, device: &str, seen: &mut BTreeSet<String>) -> Result<String, Error> {
        self.check("peer.interface", name, |name| match interface_name(name)? {
            name if name == device => Err("is the daemon's own device; name a tunnel to a neighbour".into()),
            name if name == "lo" => Err("is the loopback; name a tunnel to a neighbour".into()),
            name if !seen.insert(name.clone()) => Err("is already a peer; remove one of the two".into()),
            name => Ok(name),
        })
    }

    /// The peer's kind, and the name that it has unless it is given one.
    pub(super) fn encrypted(
        &self,
        RawEncrypted { key, next_key, endpoint, bind }: RawEncrypted<'_>,
        device: &str,
        ends: &mut Ends,
    ) -> Result<(String, PeerKind), Error> {
        let endpoint = endpoint.map(|endpoint| {
            self.check("peer.endpoint", endpoint, |text| {
                let forms = "\"192.0.2.1\", \"[2001:db8::1]:6328\" or \"lon-03.example.net:6328\"";
                Endpoint::parse(text).ok_or(format!("is no host to call; write one like {forms}"))
            })
        });
        let endpoint = endpoint.transpose()?;
        let bind =
            bind.map(|it| self.check("peer.bind", it, |it| Bind::parse(it, endpoint.as_ref(), device)));
        let (host, bind) = (endpoint.as_ref().map(|endpoint| endpoint.host.clone()), bind.transpose()?);
        let mut claim = |text: &str, besides: Option<PublicKey>| {
            let key = PublicKey::parse(text)
                .ok_or("is no public key; use the line that `neap keygen` prints on the peer")?;
            if besides == Some(key) {
                return Err("is the same as `public_key`; remove it, or put the peer's new key here".into());
            }
            let others = ends.entry(key).or_default();
            if !others.iter().all(|(far, near)| both_differ(far, &host) || both_differ(near, &bind)) {
                return Err(
                    "is already a peer's; remove one, or give each an endpoint on an address of its own, \
                    or a `bind` of its own"
                        .into(),
                );
            }
            others.push((host.clone(), bind.clone()));
            Ok(key)
        };
        let key = self.check("peer.public_key", key, |text| claim(text, None))?;
        let next_key =
            next_key.map(|it| self.check("peer.next_public_key", it, |text| claim(text, Some(key))));
        let name = endpoint.as_ref().map_or_else(|| key.to_string()[..8].into(), Endpoint::to_string);
        let name = match &bind {
            Some(Bind::Address(address)) => format!("{name}@{address}"),
            Some(Bind::Device(device)) => format!("{name}@{device}"),
            None => name,
        };
        Ok((name, PeerKind::Encrypted { key, next_key: next_key.transpose()?, endpoint, bind }))
    }
}

fn both_differ<T: PartialEq>(a: &Option<T>, b: &Option<T>) -> bool {
    a.is_some() && b.is_some() && a != b
}

pub(super) fn bandwidth(value: &toml::Value) -> Result<Rate, String> {
    let parse = |text: &str| {
        let (number, unit) = text.split_at(text.find(char::is_alphabetic)?);
        // "MBps" means bytes to some people and bits to others.
        let unit = Some(unit.trim()).filter(|unit| !unit.ends_with("Bps"))?.to_lowercase();
        let scale = ["bit/s", "bit", "bps"].iter().find_map(|suffix| unit.strip_suffix(suffix))?;
        let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == scale)?;
        Some(number.trim().parse::<f64>().ok()? * 1000_f64.powi(power as i32) / 8.0)
    };
    let rate = value.as_str().and_then(parse).filter(|rate| rate.is_finite() && *rate >= 1.0);
    rate.ok_or_else(|| {
        "is no bit rate; write one like \"500 Mbit/s\" or \"1 Gbit/s\", or leave it out".into()
    })
}
