//! Reads the `[[peer]]` tables, and checks them against each other.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::text::Plain;
use serde::Deserialize;
use toml::Spanned;

use super::peer::{Bind, DEFAULT_PORT, Endpoint, PeerConfig, PeerKind, Seed};
use super::source::{Error, Source, Text};
use super::values::{bandwidth, interface_name, node_name};
use crate::keys::PublicKey;
use crate::rules::tunnel_metered;

pub const MAX_PEERS: usize = 4096;

/// The tunnels so far to each key, as their far and near ends.
pub(super) type Ends = BTreeMap<PublicKey, Vec<(Option<String>, Option<Bind>)>>;

/// The fields of an encrypted peer.
pub(super) struct RawEncrypted<'a> {
    pub key: &'a Text,
    pub next_key: Option<&'a Text>,
    pub endpoint: Option<&'a Text>,
    pub bind: Option<&'a Text>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[peer]] table")]
pub(super) struct RawPeer {
    name: Option<Text>,
    interface: Option<Text>,
    pub public_key: Option<Text>,
    next_public_key: Option<Text>,
    endpoint: Option<Text>,
    bind: Option<Text>,
    bandwidth: Option<Spanned<toml::Value>>,
    metered: Option<Spanned<toml::Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[seed]] table")]
pub(super) struct RawSeed {
    endpoint: Text,
    public_key: Text,
}

impl Source<'_> {
    pub(super) fn seed(&self, raw: &RawSeed) -> Result<Seed, Error> {
        Ok(Seed {
            key: self.check("seed.public_key", &raw.public_key, |it| public_key(it))?,
            endpoint: self.check("seed.endpoint", &raw.endpoint, |it| endpoint(it))?,
        })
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
            let RawPeer { name: given, bandwidth: rate, metered, .. } = raw.get_ref();
            let name =
                given.as_ref().map_or(Ok(name), |it| self.check("peer.name", it, |it| node_name(it)))?;
            if !names.insert(name.clone()) {
                return Err(refuse(&format!("two are called `{}`; give one another `name`", Plain(&name))));
            }
            let rate = rate.as_ref().map(|value| self.check("peer.bandwidth", value, bandwidth));
            let metered = metered.as_ref().map(|value| self.check("peer.metered", value, tunnel_metered));
            Ok(PeerConfig { name, kind, bandwidth: rate.transpose()?, metered: metered.transpose()? })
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
        let endpoint =
            endpoint.map(|it| self.check("peer.endpoint", it, |it| self::endpoint(it))).transpose()?;
        let bind =
            bind.map(|it| self.check("peer.bind", it, |it| Bind::parse(it, endpoint.as_ref(), device)));
        let (host, bind) = (endpoint.as_ref().map(|endpoint| endpoint.host.clone()), bind.transpose()?);
        let mut claim = |text: &str, besides: Option<PublicKey>| {
            let key = public_key(text)?;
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

fn public_key(text: &str) -> Result<PublicKey, String> {
    PublicKey::parse(text)
        .ok_or("is no public key; use the line that `neap keygen` prints on the peer".into())
}

fn endpoint(text: &str) -> Result<Endpoint, String> {
    let forms = "\"192.0.2.1\", \"[2001:db8::1]:6328\" or \"lon-03.example.net:6328\"";
    Endpoint::parse(text, DEFAULT_PORT).ok_or(format!("is no host to call; write one like {forms}"))
}

fn both_differ<T: PartialEq>(a: &Option<T>, b: &Option<T>) -> bool {
    a.is_some() && b.is_some() && a != b
}
