//! What a configuration holds, and its defaults.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::{NodeId, Record, Roles};
use neap_packet::{Class, Filter, Refusal, Tenant};

use crate::exit_check::ExitCheck;
use crate::peer::{Encryption, PeerConfig, PeerKind, Seed};
use crate::policy::{Directory, Policy, Signer};
use crate::tenants;

/// `neap fleet` replaces or removes a file only if it begins like this, and has a name and an id that the ids file knows
/// together.
pub(crate) const GENERATED: &str = "# Written by `neap fleet`. Edit the inventory, not this file.\n";
/// The UDP port at both ends of every tunnel that is an interface.
pub const PORT: u16 = 6327;
/// It carries IPv6's least MTU inside VXLAN over IPv6, and QUIC's first datagram. Over a tunnel of 1,420 bytes it leaves
/// room for a stamp and a trail of 3 nodes. Full packets cross later hops in pieces.
pub const DEFAULT_MTU: u16 = 1350;
/// TCP has no need of so much, and sends nearly all full packets. On such a tunnel this leaves room for a trail of 18 nodes,
/// or for a seal, a tenant and 4 relays. So it is also the default where sealed packets may cross interfaces.
pub const NARROW_MTU: u16 = 1320;
pub const DEFAULT_METRICS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 6327);
pub(crate) const NO_ID: NodeId = NodeId(0);
pub const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;
pub const DEFAULT_STATE_DIR: &str = "/var/lib/neap";

/// The history's place in `state_dir`. It has the id in its name, since a disk may be cloned from another node's, or shared with it.
pub fn history_dir(id: NodeId) -> String {
    format!("history-{id}")
}

/// An empty file by which the default `state_dir` stays this node's, even if its configuration loses `policy_keys`.
/// The state itself is no such sign, as 0.5.0 left that behind when a node dropped its policy.
pub(crate) fn claim_file(id: NodeId) -> String {
    format!("used-by-{id}")
}

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    pub name: String,
    /// It is [`NO_ID`] for as long as it is left to a directory.
    pub id: NodeId,
    /// Empty if there is none. It only groups nodes for people.
    pub site: String,
    /// What the node's own file says, in order. A policy with a directory gives every node its tags instead.
    pub tags: Vec<String>,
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
    /// The overlay's address space as it is declared. See [`Self::sealed_ranges`].
    pub ranges: Vec<IpNet>,
    /// More ranges, which hold only until the node has a policy that knows it. One inside another is a network of this
    /// node's, and is left out of that.
    pub seed_ranges: Vec<IpNet>,
    /// What must answer through an exit, for this node to prefer that exit.
    pub exit_check: Vec<ExitCheck>,
    /// The kernel table that takes the routes to other nodes.
    pub table: u32,
    pub metrics: Metrics,
    pub device: String,
    pub mtu: u16,
    /// The file has `mtu` written out. TCP's segment size then follows that.
    pub is_mtu_set: bool,
    /// Whether a tunnel's datagrams take the DSCP of the packets in them, so that the underlay's queues can favour them.
    /// It is off by default because it shows each packet's class to the underlay, which may also drop or police marked
    /// datagrams. Turn it on where the underlay honours the marks. See `journal/silent-losses.md`.
    pub copy_dscp: bool,
    /// The kernel relays sealed packets in the card's driver, at about twice the rate. It is off by default because those then
    /// pass the card's qdisc by, and some drivers reset their link for it. Turn it on at a gateway whose cores are full of
    /// small packets. See `journal/native-xdp.md`.
    pub xdp: bool,
    /// One forwarding thread never sleeps, which spares each packet on a quiet node a wake-up of about 15 µs. It
    /// is off by default because it takes a whole core. Turn it on where one is spare. See `journal/af-xdp.md`.
    pub busy_poll: bool,
    /// The kernel relays what it can, where the host allows that.
    pub kernel_relay: bool,
    /// In order: the first that matches a flow wins.
    pub classes: Vec<Class>,
    pub tenants: Vec<Tenant>,
    pub state_dir: Option<PathBuf>,
    pub control_socket: Option<PathBuf>,
    pub change_log: Option<PathBuf>,
    pub encryption: Encryption,
    pub peers: Vec<PeerConfig>,
    /// A file that has a list of them, even an empty one, leaves its encrypted tunnels to the policy's directory.
    pub seeds: Option<Vec<Seed>>,
    /// What a gateway has given the node, if it is a member of a pool. Its id then comes from the gateways at each start.
    pub seat: Option<String>,
    /// How many of the `peers` only the directory tells of.
    pub directed_peers: usize,
    /// The keys whose policies this node accepts.
    pub policy_keys: Vec<Signer>,
    /// The node seals from end to end. That holds if either its file or its policy says so, so an older policy cannot undo it.
    pub sealed: bool,
    pub is_sealed_by_file: bool,
    /// The policy that [`Settings`](crate::Settings) has worked into the other fields.
    pub policy: Option<Arc<Policy>>,
    /// The networks that have left the node's file, and that it announces only until its first policy comes.
    pub carried: Vec<IpNet>,
    /// `neap fleet` has written the file, so every other node has the same tenants.
    pub is_generated: bool,
    /// The [version](Self::version_of) of the file that this was loaded from.
    pub version: u32,
}

/// Where Prometheus finds the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metrics {
    /// At [`DEFAULT_METRICS`], if that is free.
    Default,
    At(SocketAddr),
    Off,
}

impl Config {
    /// Names a configuration by its text: the first four bytes of the SHA-256 hash.
    pub fn version_of(text: &str) -> u32 {
        (crate::policy::digest(text.as_bytes()) >> 32) as u32
    }

    pub fn follows_policy(&self) -> bool {
        !self.policy_keys.is_empty()
    }

    pub fn lacks_id(&self) -> bool {
        self.id == NO_ID
    }

    pub fn is_member(&self) -> bool {
        self.seat.is_some()
    }

    pub fn directory(&self) -> Option<&Directory> {
        self.policy.as_ref()?.directory.as_ref()
    }

    /// It is false for a node with a policy of the first format, and a file that goes with that.
    pub fn may_have_directory(&self) -> bool {
        self.follows_policy()
            && (self.seeds.is_some() || self.policy.as_ref().is_none_or(|it| it.directory.is_some()))
    }

    /// Whether this node is to get its networks from a policy, and has none that lists it.
    pub fn lacks_its_networks(&self) -> bool {
        self.follows_policy()
            && !self.is_member()
            && !self.policy.as_ref().is_some_and(|policy| policy.nodes.contains_key(&self.id))
    }

    /// The other nodes' prefixes in the policy, but for the single addresses in the networks of this node's own.
    pub fn listed_prefixes(&self) -> impl Iterator<Item = IpNet> {
        let own = BTreeSet::from_iter(self.record().prefixes);
        let is_covered = move |it: &IpNet| {
            it.prefix_len() == it.max_prefix_len()
                && self.addresses.iter().any(|network| network.contains(it))
        };
        let all = self.policy.iter().flat_map(|policy| policy.prefixes()).map(|(_, prefix)| prefix);
        all.filter(move |it| !is_covered(it) && !own.contains(it))
    }

    /// What is allowed, but is unlikely to do what its writer meant.
    pub fn warnings(&self) -> Vec<String> {
        let is_own = !self.is_generated && !self.follows_policy();
        tenants::sharing_a_node(&self.tenants, &self.networks())
            .into_iter()
            .chain(tenants::one_sided(&self.tenants))
            .chain(tenants::only_relayed(&self.tenants, &self.networks()).filter(|_| is_own))
            .chain(self.routing_warnings())
            .chain(self.directory_warning())
            .chain(self.tags_warning())
            .chain(tenants::outside(&self.tenants, &self.record().prefixes, self.tags_in_force()))
            .collect()
    }

    /// The tags of this node's that count.
    pub fn tags_in_force(&self) -> &[String] {
        self.policy.as_ref().and_then(|policy| policy.tags_of(self.id)).unwrap_or(&self.tags)
    }

    fn tags_warning(&self) -> Option<String> {
        let tag = self.tags.iter().find(|it| !self.tags_in_force().contains(it))?;
        Some(format!(
            "the tag `{}` does not count, as only the policy's do; put it in the inventory",
            Plain(tag)
        ))
    }

    /// Why other nodes would make no tunnel to this one.
    pub fn directory_warning(&self) -> Option<String> {
        if self.is_member() {
            let is_gone = self.policy.as_ref()?.pool_of(self.id).is_none();
            return is_gone
                .then(|| "the policy no longer has this member's pool, so it gives it no tunnels".into());
        }
        let Some(place) = self.directory()?.places.get(&self.id) else {
            return Some(format!(
                "the policy has no node with the id {}, so it gives this one no tunnels",
                self.id
            ));
        };
        let own = self.encryption.key.as_ref().map(|it| it.public);
        (!place.keys.is_empty() && own.is_none_or(|it| !place.keys.contains(&it))).then(|| {
            "the policy has another `public_key` for this node, so its encrypted tunnels cannot come up; \
             put the one that `neap keygen` prints here in the inventory, and apply that"
                .into()
        })
    }

    /// Those of the warnings that are not about tenants.
    pub(crate) fn routing_warnings(&self) -> Vec<String> {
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
        let looped = self.peers.iter().find_map(|peer| {
            let PeerKind::Encrypted { endpoint: Some(endpoint), .. } = &peer.kind else { return None };
            let address = endpoint.literal()?.ip();
            let network = self.addresses.iter().find(|own| own.contains(&address))?.trunc();
            Some(format!(
                "peer {} has its endpoint in this node's overlay network {network}; \
                 use the peer's address outside the overlay",
                Plain(&peer.name)
            ))
        });
        let excess = Some(self.unannounced()).filter(|&count| count > 0).map(|count| {
            format!(
                "{count} of this node's networks in the policy are not announced, as it has too many prefixes"
            )
        });
        let accept_only = Filter { accept: self.filter.accept.clone(), ..Filter::default() };
        let is_barred = |range: &&IpNet| {
            accept_only.check(**range).is_err()
                && !accept_only.accept.iter().flatten().any(|it| range.contains(it))
        };
        let barred = self.ranges.iter().find(is_barred).map(|range| {
            format!("the range {range} is outside `accept`, so all its traffic is refused; add it there")
        });
        unaccepted.into_iter().chain(barred).chain(foreign).chain(looped).chain(excess).collect()
    }

    /// The networks that the node is configured to announce.
    pub(crate) fn networks(&self) -> Vec<IpNet> {
        [&self.announce[..], &self.announce_via_default].concat()
    }

    /// How many of the networks that the policy gives this node are over the limit, together with those in its file.
    fn unannounced(&self) -> usize {
        let present = BTreeSet::from_iter(self.record().prefixes);
        let member = self.policy.as_ref().and_then(|policy| policy.nodes.get(&self.id));
        member.map_or(0, |member| member.networks().filter(|network| !present.contains(network)).count())
    }

    /// What this node says about itself while it has a way to all its networks.
    pub fn record(&self) -> Record {
        self.record_with(self.announce.iter().copied())
    }

    /// The same, with `networks` in the place of `announce`.
    pub fn record_with(&self, networks: impl Iterator<Item = IpNet>) -> Record {
        let hosts: BTreeSet<_> = self.addresses.iter().map(|address| IpNet::from(address.addr())).collect();
        let networks: BTreeSet<_> = networks.chain(self.announce_via_default.iter().copied()).collect();
        Record {
            name: self.name.clone(),
            prefixes: hosts.iter().chain(networks.difference(&hosts)).copied().collect(),
            roles: Some(Roles { addresses: hosts.len() as u16, ..Roles::default() }),
            site: Some(self.site.clone()),
            ..Record::default()
        }
    }
}
