//! The forwarding plane: what its thread shares with the control thread.
//!
//! The control thread publishes [`Snapshot`]s and reads counters. The forwarding thread loads one snapshot per
//! batch, and takes no lock and allocates nothing for a data packet. Only control packets cross between them.

mod device;
mod meter;
mod outbox;
mod pacer;
mod progress;
mod worker;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddrV6};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arc_swap::ArcSwap;
use neap_core::{LinkId, Table};
use neap_packet::{PrefixTable, View};

pub use self::device::Device;
pub use self::meter::{LinkMeter, Meters, Totals, bump};
pub use self::progress::Progress;
pub use self::worker::Worker;
use crate::inbox::Inbox;
use crate::sys::udp::Socket;

/// The UDP port at both ends of every tunnel.
pub const PORT: u16 = 6327;
/// The IPv6 and UDP headers around every datagram.
const OUTER_HEADERS: usize = 48;

pub struct Plane {
    pub socket: Socket,
    pub snapshot: ArcSwap<Snapshot>,
    pub inbox: Arc<Inbox>,
    pub totals: Totals,
    pub buckets: meter::BucketMeters,
    pub progress: Progress,
}

impl Plane {
    pub fn new(socket: Socket, snapshot: Snapshot, inbox: Arc<Inbox>) -> Self {
        Self {
            socket,
            snapshot: ArcSwap::from_pointee(snapshot),
            inbox,
            totals: Totals::default(),
            buckets: meter::BucketMeters::new(),
            progress: Progress::default(),
        }
    }
}

/// All that packets are forwarded by. Its parts change at different rates, so each is shared by itself.
#[derive(Clone)]
pub struct Snapshot {
    pub table: Table,
    pub prefixes: Arc<PrefixTable>,
    pub tunnels: Arc<Tunnels>,
    pub addresses: Arc<[IpAddr]>,
}

impl Snapshot {
    fn view(&self) -> View<'_> {
        View { table: &self.table, prefixes: &self.prefixes, addresses: &self.addresses }
    }
}

/// How a link's datagrams travel.
pub struct Tunnel {
    /// The neighbour's address, or all nodes on the link until that is known. Its scope is the interface.
    pub far_end: SocketAddrV6,
    pub mtu: usize,
    pub meter: Arc<LinkMeter>,
    /// Set once the interface has refused GSO.
    pub no_gso: AtomicBool,
}

/// The links whose interfaces exist.
#[derive(Default)]
pub struct Tunnels {
    by_link: Vec<Option<Tunnel>>,
    by_interface: BTreeMap<u32, LinkId>,
}

impl Tunnels {
    pub fn new(by_link: Vec<Option<Tunnel>>) -> Self {
        let interface =
            |(tunnel, link): (&Option<Tunnel>, _)| Some((tunnel.as_ref()?.far_end.scope_id(), LinkId(link)));
        Self { by_interface: by_link.iter().zip(0..).filter_map(interface).collect(), by_link }
    }

    fn get(&self, link: LinkId) -> Option<&Tunnel> {
        self.by_link.get(link.index())?.as_ref()
    }

    /// The link that a datagram came over, if a neighbour's daemon sent it.
    ///
    /// No router forwards a link-local source, and the kernel sets its scope to the interface that it came in
    /// by, so nothing from the overlay or another interface passes. The daemons hold the port, so nothing from
    /// an ordinary user of either host does.
    fn source(&self, from: SocketAddrV6) -> Option<(LinkId, &Tunnel)> {
        if from.port() != PORT || !from.ip().is_unicast_link_local() {
            return None;
        }
        let link = *self.by_interface.get(&from.scope_id())?;
        Some((link, self.get(link)?))
    }
}
