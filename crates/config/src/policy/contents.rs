//! What a policy says. One exists only if its signatures and its whole text have been checked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use ipnet::IpNet;
use neap_core::NodeId;
use neap_finder::Rules;
use neap_packet::{Class, Origins, Tenant, is_default, numbered};
use serde::Deserialize;
use toml::Spanned;

use super::change::{self, Change};
use super::directory::{self, Directory, Leg};
use super::envelope::{Endorsement, Envelope, Format, digest, pack, unpack, verify};
use super::pools::{Claims, Pool};
use super::signer::Signer;
use crate::classes::RawClass;
use crate::discover::RawDiscover;
use crate::exit_check::ExitCheck;
use crate::keys::PublicKey;
use crate::peer::{PeerConfig, PeerKind};
use crate::source::{Error, Source, Text, read};
use crate::tenants::RawTenant;
use crate::values::{network, node_id, node_name, routable};

/// Each revocation's [name](Revocation::name), and the version that lifted it.
pub type Lifted = BTreeMap<String, u64>;

pub struct Policy {
    pub format: Format,
    /// It rises with every change, from 1.
    pub version: u64,
    /// The [`digest`] of the file.
    pub digest: u64,
    /// The keys that have signed the fleet's policies, each endorsed by the one before. The last signed this one.
    pub signers: Vec<Signer>,
    /// Each of those keys' word for the next.
    pub(crate) endorsements: Vec<Endorsement>,
    /// The keys that may sign no later policy.
    pub retired: Vec<Signer>,
    /// Every node of the inventory that is not revoked.
    pub nodes: BTreeMap<NodeId, Member>,
    /// The second format has one.
    pub directory: Option<Directory>,
    /// The fleet seals from end to end, by the keys in the directory.
    pub sealed: bool,
    /// It allows the revoked nodes nothing.
    pub origins: Arc<Origins>,
    pub ranges: Vec<IpNet>,
    pub exit_check: Vec<ExitCheck>,
    pub discover: Option<Rules>,
    pub pools: Vec<Pool>,
    claims: Claims,
    pub classes: Vec<Class>,
    pub tenants: Vec<Tenant>,
    /// Each with the node's name, which is empty if the inventory no longer has it.
    pub revoked_ids: BTreeMap<NodeId, String>,
    pub revoked_keys: BTreeSet<PublicKey>,
    /// What the revoked nodes used to announce.
    pub revoked_prefixes: BTreeMap<NodeId, Vec<IpNet>>,
    pub(crate) lifted: Lifted,
    /// The same for two policies that revoke the same, and zero if that is nothing.
    pub revocations: u64,
    /// The file, compressed as it travels.
    pub packed: Vec<u8>,
    /// How it differs from the policy that it has replaced on this node, if that is much shorter to send.
    pub change: Option<Change>,
}

/// What a policy says to one node.
#[derive(Debug, PartialEq)]
pub struct Member {
    pub name: String,
    /// Those of its addresses that do not follow from its id. Its own file sets them.
    pub addresses: Vec<IpNet>,
    pub announce: Vec<IpNet>,
    pub announce_via_default: Vec<IpNet>,
    /// It has `interface` tunnels, whose endpoints a new network could draw into the overlay.
    pub has_interfaces: bool,
    /// Its tunnels that lead to revoked nodes. Whoever has such a node can give it another id, but no other tunnel.
    pub revoked_interfaces: Vec<String>,
}

impl Member {
    pub fn networks(&self) -> impl Iterator<Item = IpNet> {
        self.announce.iter().chain(&self.announce_via_default).copied()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawPolicy {
    version: std::num::NonZeroU64,
    #[serde(default)]
    retired_signers: Vec<Signer>,
    #[serde(default)]
    revoked_keys: Vec<Text>,
    #[serde(default)]
    revoked_ids: BTreeMap<Text, String>,
    #[serde(default)]
    revoked_prefixes: BTreeMap<Text, Vec<Text>>,
    #[serde(default)]
    lifted: Lifted,
    #[serde(default)]
    sealed: bool,
    #[serde(default)]
    ranges: Vec<Text>,
    #[serde(default)]
    exit_check: Vec<Text>,
    discover: Option<RawDiscover>,
    #[serde(default)]
    pool: Vec<Pool>,
    nodes: BTreeMap<Text, RawMember>,
    may_announce: BTreeMap<Text, Vec<Text>>,
    #[serde(default)]
    class: Vec<Spanned<RawClass>>,
    #[serde(default)]
    tenant: Vec<Spanned<RawTenant>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawMember {
    name: Text,
    #[serde(default)]
    addresses: Vec<Text>,
    #[serde(default)]
    announce: Vec<Text>,
    #[serde(default)]
    announce_via_default: Vec<Text>,
    #[serde(default)]
    has_interfaces: bool,
    #[serde(default)]
    revoked_interfaces: Vec<String>,
}

impl Policy {
    pub fn load(file: &Path) -> Result<Self, Error> {
        Self::parse(file, &read(file, "name the `fleet.policy` that `neap fleet` writes")?)
    }

    /// `file` only names the text in errors. Whether its signer is to be trusted is for the caller to judge.
    pub fn parse(file: &Path, text: &str) -> Result<Self, Error> {
        let envelope = verify(text).map_err(|problem| Source { file, text }.error(None, problem))?;
        let (rest, lines) = directory::split(text);
        let (source, directory) = (Source { file, text: &rest }, lines.map(|it| Directory::parse(file, it)));
        source.policy(
            toml::from_str(&rest).map_err(|error| source.syntax(&error))?,
            directory.transpose()?,
            text,
            envelope,
        )
    }

    /// Reads what is [`Self::packed`]. The error is a sentence about the policy.
    pub fn unpack(packed: &[u8]) -> Result<Self, String> {
        Self::receive(packed, None)
    }

    /// Reads what another node has sent to one that has the `held` policy: a whole one, or a [change](Self::change).
    pub(crate) fn receive(packed: &[u8], held: Option<&Self>) -> Result<Self, String> {
        let (mut text, old) = (unpack(packed)?, held.map(Self::text).unwrap_or_default());
        if change::is_change(&text) {
            text = change::apply(&text, &old).ok_or("it arrived damaged")?;
        }
        let policy = Self::parse(Path::new(""), &text).map_err(|error| error.message)?;
        let change = held.map(|held| Change::between(held.digest, &old, &text));
        Ok(Self { change: change.filter(|it| it.packed.len() < policy.packed.len() / 2), ..policy })
    }

    /// The file, byte for byte.
    pub fn text(&self) -> String {
        unpack(&self.packed).expect("it was packed here")
    }

    /// All that the nodes are meant to announce, each with its node. What one merely may announce is not among it.
    pub fn prefixes(&self) -> impl Iterator<Item = (&Member, IpNet)> {
        self.nodes.iter().flat_map(|(&id, member)| {
            self.addresses_of(id).chain(member.networks()).map(move |it| (member, it))
        })
    }

    /// Those that follow from the node's id come first.
    pub fn addresses_of(&self, node: NodeId) -> impl Iterator<Item = IpNet> {
        let by_id = self.origins.by_id.iter().filter_map(move |&it| numbered(it, node).map(IpNet::from));
        by_id.chain(self.nodes.get(&node).into_iter().flat_map(|it| it.addresses.iter().copied()))
    }

    /// The networks and further addresses that the node has, or had until it was revoked.
    pub fn prefixes_of(&self, node: NodeId) -> impl Iterator<Item = IpNet> {
        let member = self.nodes.get(&node).into_iter();
        let present = member.flat_map(|it| it.networks().chain(it.addresses.iter().copied()));
        present.chain(self.revoked_prefixes.get(&node).into_iter().flatten().copied())
    }

    /// The directory's tunnels, as the nodes that are `wanted` have them.
    pub fn legs(&self, wanted: impl Fn(NodeId) -> bool + Copy) -> impl Iterator<Item = Leg> {
        self.directory.iter().flat_map(move |it| it.legs(wanted, |node| &self.nodes[&node].name))
    }

    /// The node's tags, if the policy has a directory. A pool's member has its site's, and any other node that is not listed has none.
    pub fn tags_of(&self, node: NodeId) -> Option<&[String]> {
        let own = self.directory.as_ref()?.places.get(&node).map(|place| &place.tags);
        Some(own.or_else(|| Some(&self.pool_of(node)?.tags)).map_or(&[], |it| it))
    }

    /// The pool whose members may have the id.
    pub fn pool_of(&self, node: NodeId) -> Option<&Pool> {
        self.pools.iter().find(|it| it.block_of(node).is_some())
    }

    /// The address or network of a node, revoked or not, that a member with this id would draw traffic from.
    pub fn claim_on(&self, id: NodeId) -> Option<IpNet> {
        self.claims.on(id)
    }

    /// The peer that a found tunnel to the node would be, or a member's tunnel to it. There is none for a node without a valid key.
    pub fn found_peer(&self, node: NodeId) -> Option<PeerConfig> {
        let place = self.directory.as_ref()?.places.get(&node)?;
        let mut keys = place.keys.iter().copied().filter(|key| !self.revoked_keys.contains(key));
        let (key, next_key, endpoint) = (keys.next()?, keys.next(), place.door.endpoint.clone());
        let kind = PeerKind::Encrypted { key, next_key, endpoint, bind: None };
        Some(PeerConfig { name: self.nodes[&node].name.clone(), kind, bandwidth: None, metered: None })
    }

    /// Whether any node is to announce a default route.
    pub fn lists_an_exit(&self) -> bool {
        self.nodes.values().flat_map(Member::networks).any(is_default)
    }

    pub fn signer(&self) -> Signer {
        *self.signers.last().expect("a policy has a signer")
    }

    /// Whether one of these keys signed it, or endorsed its signer through any number of others.
    pub fn is_vouched_for_by(&self, keys: &[Signer]) -> bool {
        self.signers.iter().any(|signer| keys.contains(signer))
    }
}

impl PartialEq for Policy {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl fmt::Debug for Policy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "policy {} ({:016x})", self.version, self.digest)
    }
}

impl Source<'_> {
    fn policy(
        &self,
        raw: RawPolicy,
        directory: Option<Directory>,
        whole: &str,
        Envelope { format, endorsements, signer }: Envelope,
    ) -> Result<Policy, Error> {
        let id = |field, text: &Text| self.check(field, text, |it| node_id(it));
        let networks = |field, list: &[Text]| self.list(field, list, |text| routable(network(text)?));
        let mut nodes = BTreeMap::new();
        for (key, raw) in raw.nodes {
            let member = Member {
                name: self.check("name", &raw.name, |name| node_name(name))?,
                addresses: networks("addresses", &raw.addresses)?,
                announce: networks("announce", &raw.announce)?,
                announce_via_default: networks("announce_via_default", &raw.announce_via_default)?,
                has_interfaces: raw.has_interfaces,
                revoked_interfaces: raw.revoked_interfaces,
            };
            nodes.insert(id("nodes", &key)?, member);
        }
        if directory.as_ref().is_some_and(|it| !it.places.keys().eq(nodes.keys())) {
            return Err(self.error(None, "directory: it has other ids than `nodes`".into()));
        }
        let revoked_ids = raw.revoked_ids.into_iter().map(|(key, name)| Ok((id("revoked_ids", &key)?, name)));
        let revoked_ids: BTreeMap<_, _> = revoked_ids.collect::<Result<_, _>>()?;
        let key = |text| {
            self.check("revoked_keys", text, |it: &String| PublicKey::parse(it).ok_or("is no key".into()))
        };
        let revoked_keys: BTreeSet<_> = raw.revoked_keys.iter().map(key).collect::<Result<_, _>>()?;
        let prefixes = |(key, list): (_, &Vec<_>)| {
            Ok((id("revoked_prefixes", key)?, networks("revoked_prefixes", list)?))
        };
        let revoked_prefixes: BTreeMap<_, Vec<_>> =
            raw.revoked_prefixes.iter().map(prefixes).collect::<Result<_, _>>()?;
        let listed = revoked_ids.keys().map(|id| format!("{id}\n"));
        let listed: String = listed.chain(revoked_keys.iter().map(|key| format!("{key}\n"))).collect();
        let revoked = revoked_ids.keys().copied().collect();
        let tenants = self.tenants(&raw.tenant)?;
        let mut origins = Origins { revoked, ..self.origins(&raw.may_announce)? };
        for pool in raw.pool.iter().filter(|it| !it.may_announce.is_empty()) {
            origins.nodes.extend(pool.ids().map(|id| (id, pool.may_announce.clone())));
        }
        let listed_prefixes = nodes.values().flat_map(|it| it.networks().chain(it.addresses.iter().copied()));
        let all_prefixes = listed_prefixes.chain(revoked_prefixes.values().flatten().copied());
        Ok(Policy {
            claims: Claims::new(&origins.by_id, all_prefixes),
            format,
            version: raw.version.get(),
            digest: digest(whole.as_bytes()),
            signers: endorsements.iter().map(|it| it.by).chain([signer]).collect(),
            endorsements,
            retired: raw.retired_signers,
            nodes,
            directory,
            sealed: raw.sealed,
            origins: Arc::new(origins),
            pools: raw.pool,
            classes: self.signed_classes(&raw.class, Some(&tenants))?,
            tenants,
            ranges: self.ranges(&raw.ranges)?,
            exit_check: self.exit_check(&raw.exit_check)?,
            discover: raw.discover.as_ref().map(|it| self.discover(it)).transpose()?,
            revoked_ids,
            revoked_keys,
            revoked_prefixes,
            lifted: raw.lifted,
            revocations: if listed.is_empty() { 0 } else { digest(listed.as_bytes()) },
            packed: pack(whole),
            change: None,
        })
    }
}
