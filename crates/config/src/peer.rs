//! The configured peers, and the keys that encrypted ones need.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use neap_core::{Rate, Span};

use super::values::{interface_name, routable};
use crate::keys::{PrivateKey, PublicKey};

/// The UDP port of encrypted peers, unless they say otherwise.
pub(super) const DEFAULT_PORT: u16 = 6328;

#[derive(Clone, Debug, PartialEq)]
pub struct Encryption {
    pub key_file: Option<PathBuf>,
    /// Read by [`Config::load`](super::Config::load).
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
    /// This end's word on whether the tunnel's bytes are paid for. Only a word that is given can overrule another.
    pub metered: Option<bool>,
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

/// A node from which this one can fetch the fleet's policy, whatever the one that it holds may say.
#[derive(Clone, Debug, PartialEq)]
pub struct Seed {
    pub key: PublicKey,
    pub endpoint: Endpoint,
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

    pub fn endpoint(&self) -> Option<&Endpoint> {
        if let Self::Encrypted { endpoint, .. } = self { endpoint.as_ref() } else { None }
    }

    /// The same tunnel, to a peer that has only this key.
    pub fn with_key(&self, only: Option<PublicKey>) -> Self {
        let mut kind = self.clone();
        if let (Self::Encrypted { key, next_key, .. }, Some(only)) = (&mut kind, only) {
            (*key, *next_key) = (only, None);
        }
        kind
    }
}

impl Bind {
    pub(super) fn parse(text: &str, endpoint: Option<&Endpoint>, device: &str) -> Result<Self, String> {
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

impl Endpoint {
    /// The address, if there is no name to look up.
    pub fn literal(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.host.parse().ok()?, self.port))
    }

    /// `usual_port` is the port unless the text names one.
    pub(super) fn parse(text: &str, usual_port: u16) -> Option<Self> {
        let text = text.trim().to_lowercase();
        let is_address = |host: &str| host.parse::<IpAddr>().is_ok();
        let (host, port) = match text.rsplit_once(':').filter(|_| !is_address(&text) && !text.ends_with(']'))
        {
            Some((host, port)) => (host, port.parse().ok().filter(|&port| port != 0)?),
            None => (text.as_str(), usual_port),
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
