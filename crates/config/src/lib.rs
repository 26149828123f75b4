//! A node's configuration. Every error in reading one names the place, the field and the remedy.

mod changes;
mod classes;
pub mod disk;
pub mod fleet;
pub mod keys;
mod outline;
mod parse;
mod parse_peers;
mod peer;
mod source;
mod tenants;
mod values;

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::{NodeId, Record, Roles};
use neap_packet::{Class, Filter, Refusal, Tenant};

pub use self::outline::Whereabouts;
pub use self::parse_peers::MAX_PEERS;
pub use self::peer::{Bind, Encryption, Endpoint, PeerConfig, PeerKind};
pub use self::source::Error;
pub use self::values::prefix;

/// The UDP port at both ends of every tunnel that is an interface.
pub const PORT: u16 = 6327;
/// It carries IPv6's least MTU inside VXLAN over IPv6, and QUIC's first datagram. Over a tunnel of 1,420 bytes it leaves
/// room for a trail of 6 nodes. Full packets cross later hops in pieces.
pub const DEFAULT_MTU: u16 = 1350;
/// TCP has no need of so much, and sends nearly all full packets. This leaves it room for a trail of 21 nodes.
const DEFAULT_TCP_MTU: u16 = 1320;
pub const DEFAULT_METRICS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 6327);
pub const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;

/// The history's place in `state_dir`. It has the id in its name, since a disk may be cloned from another node's, or shared with it.
pub fn history_dir(id: NodeId) -> String {
    format!("history-{id}")
}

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
    /// The size of packets to which TCP's handshakes are clamped.
    pub tcp_mtu: u16,
    /// Whether a tunnel's datagrams take the DSCP of the packets in them.
    pub copy_dscp: bool,
    /// In order: the first that matches a flow wins.
    pub classes: Vec<Class>,
    pub tenants: Vec<Tenant>,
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

impl Config {
    /// What is allowed, but is unlikely to do what its writer meant.
    pub fn warnings(&self) -> Vec<String> {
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
        let of_tenants =
            tenants::warnings(&self.tenants, &[&self.announce[..], &self.announce_via_default].concat());
        of_tenants.chain(unaccepted).chain(foreign).chain(looped).collect()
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
