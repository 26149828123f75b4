//! What goes down to the host, and what comes back up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddrV6};
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::Config;
use neap_core::Record;
use neap_packet::{Change, Declared, Filter};

use crate::interfaces::Interface;
use crate::memory::Memory;

/// The node's addresses that others serve too, and all its prefixes that others have a claim to.
pub type Shared = (BTreeSet<IpAddr>, BTreeSet<IpNet>);

/// What the daemon has come to want of its host since the last intent. The default changes nothing.
#[derive(Default)]
pub struct Intent {
    pub routes: BTreeMap<IpNet, Change>,
    pub shared: Option<Shared>,
    /// Whether the site's routers should stop learning the overlay's routes from this host.
    pub is_withdrawn: Option<bool>,
    /// Where encrypted peers must be reached by the host's own routes, though the overlay has a route or a guard there.
    pub bypassed: Option<BTreeSet<IpNet>>,
    /// Other nodes' prefixes that seem not to be in this node's networks. With an address, that machine in one of those
    /// networks has sent a packet for the prefix here. Without, the prefix is a lost node's own address.
    pub returning: BTreeSet<(IpNet, Option<IpAddr>)>,
    pub peers: Option<Peers>,
    /// Everything must be in the kernel when the call returns. Otherwise a large change is spread over several calls.
    pub settle: bool,
}

/// Where the tunnels lead.
#[derive(Clone, Default)]
pub struct Peers {
    /// The addresses of encrypted peers.
    pub endpoints: BTreeSet<IpAddr>,
    /// Each address beyond a router at which a tunnel has worked, with the host's own address at that time.
    pub reached: Vec<(IpAddr, IpAddr)>,
    /// The neighbours on `interface` peers.
    pub far_ends: Vec<SocketAddrV6>,
}

/// What an earlier run saved.
#[derive(Default)]
pub struct Inheritance {
    /// A keeper has held the TUN device since, so the last run's routes have worked all along.
    pub was_kept: bool,
    pub memory: Memory,
    /// The overlay's prefixes.
    pub guards: Vec<IpNet>,
    /// What other nodes announced. It may be some seconds newer than `guards`, and includes what this node shares with them.
    pub claimed: Vec<IpNet>,
    /// The node's addresses that another node had too.
    pub shared_addresses: BTreeSet<IpAddr>,
    pub peers: Peers,
}

/// Why the host is to be guarded without a daemon.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// It has just booted, or the operator has asked for it.
    Boot,
    /// A daemon cannot start. If there are guards from the boot, they are fitted to the addresses that the host has got
    /// since. Otherwise an exit's guard would refuse the host's answers to SSH, and those of its published ports.
    FailedStart,
}

/// What has come of an intent, and what else the host has shown since the last one. A `None` has not changed.
#[derive(Default)]
pub struct Facts {
    /// The kernel refuses whatever this announces and has no way to, so it is safe to announce.
    pub host: Option<Host>,
    /// Prefixes whose routes have been looked at, and whether each now leads into the TUN device.
    pub routed: Vec<(IpNet, bool)>,
    pub faults: Faults,
    /// The host's addresses on the interfaces that have a default route.
    pub on_uplinks: Option<Vec<IpAddr>>,
    /// Where the tunnels of `interface` peers send their outer packets, as far as the kernel tells.
    pub tunnel_ends: Option<Vec<IpAddr>>,
    /// The ranges, and what they leave to the host.
    pub declared: Option<Arc<Declared>>,
    /// What to save for [`Inheritance::memory`] and [`Inheritance::guards`].
    pub memory: Option<Memory>,
    pub guards: Option<Vec<IpNet>>,
}

/// The host as the kernel last described it.
#[derive(Clone, PartialEq)]
pub struct Host {
    /// The configuration in force.
    pub config: Arc<Config>,
    /// What to announce: the configured prefixes, and those found in `announce_table`.
    pub record: Record,
    pub interfaces: BTreeMap<String, Interface>,
    /// The index of the interface that has each address, but for those that datagrams cannot leave by.
    pub lines: BTreeMap<IpAddr, u32>,
    /// The configured filter, with the host's own networks added.
    pub filter: Filter,
}

/// What is amiss with the host's routing, for `neap status`.
#[derive(Clone, Default)]
pub struct Faults {
    /// The node's networks that the host has lost its way to.
    pub suspended: Vec<IpNet>,
    /// Those that it announces, though it has never had a route to them.
    pub wayless: BTreeSet<IpNet>,
    /// The host's own addresses in those. They answer even if it forwards nothing.
    pub own_in_wayless: BTreeSet<IpAddr>,
    /// The single addresses that it announces in a network that the host has a route to, each with whether the host has the
    /// address itself. One that it forwards by a route of its own is not among them.
    pub floating: BTreeMap<IpNet, bool>,
    /// The configured table, if a rule for it is missing.
    pub unused_table: Option<u32>,
    /// Why nftables does not have the seal.
    pub unsealed: Option<String>,
    pub seal_drops: u64,
}
