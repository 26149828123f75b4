//! How each link's datagrams travel: over an interface or sealed, whole or in pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddrV6};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use neap_bpf::OUTER_HEADERS;
use neap_config::PORT;
use neap_core::{LinkId, NodeId, Table};
use neap_packet::bundle;
use neap_packet::path::{PLAIN, Path};
use neap_packet::pieces::{self, Piece, Reassembly};
use neap_tunnel::{Handshake, MOST_OVERHEAD, MacFilter, Session, VisitMessage};
use parking_lot::Mutex;

use crate::dscp_allowance::DscpAllowance;
use crate::meter::LinkMeter;
use crate::repeats::Repeats;

/// What a link keeps about large and repeated datagrams, through every snapshot.
#[derive(Default)]
pub struct Fragmenter {
    /// The largest datagram that was sent since the control thread last looked, before any cutting.
    pub largest: AtomicUsize,
    number: AtomicU32,
    pub(crate) arriving: Mutex<Reassembly>,
    pub(crate) repeats: Repeats,
}

/// What each datagram is taken to grow by on the wire.
pub fn overhead(sealed: bool) -> usize {
    OUTER_HEADERS + if sealed { MOST_OVERHEAD } else { 0 }
}

pub struct Tunnel {
    pub link: LinkId,
    /// Tells this peer from an earlier one that had its link.
    pub serial: u64,
    /// For an interface, the neighbour's address with that scope, or all nodes on the link until it is known.
    pub far_end: Option<Path>,
    /// While an interface's datagrams go to all nodes, the neighbour's last address gets a copy. A host whose table
    /// of connections is full takes no multicast, but still knows that conversation.
    pub last_far_end: Option<Path>,
    /// An encrypted peer's keys. With these, nothing leaves unsealed.
    pub session: Option<Arc<Session>>,
    /// The path would drop or fragment larger datagrams.
    pub limit: Option<usize>,
    /// The bits of a packet's TOS that are copied to the outer header.
    pub copied: u8,
    pub dscp_allowance: Arc<Mutex<DscpAllowance>>,
    pub meter: Arc<LinkMeter>,
    pub fragmenter: Arc<Fragmenter>,
    /// Set once the interface has refused GSO.
    pub no_gso: AtomicBool,
}

impl Tunnel {
    pub fn overhead(&self) -> usize {
        overhead(self.session.is_some())
    }

    /// What the two ends need to find the tunnel's repeats. A session finds them by itself.
    pub(crate) fn repeats(&self) -> Option<&Repeats> {
        self.session.is_none().then_some(&self.fragmenter.repeats)
    }

    /// The longest bundle that may be sent, or zero.
    pub(crate) fn bundle_limit(&self, is_node_busy: bool) -> usize {
        let bundles = self.session.as_ref().is_some_and(|session| is_node_busy || session.bundles());
        if bundles { bundle::LONGEST.min(self.limit.unwrap_or(usize::MAX)) } else { 0 }
    }

    /// The limit for a datagram of this size, if it is over that. A sealed one has a little more room in a hop message.
    #[inline]
    pub(crate) fn exceeded_limit(&self, size: usize, is_sealed: bool) -> Option<usize> {
        let limit = self.limit.filter(|&limit| size > limit)?;
        let takes_hop = is_sealed && self.session.as_ref().is_some_and(|session| session.hops.is_sending());
        Some(limit + if takes_hop { crate::hops::SAVED } else { 0 }).filter(|&limit| size > limit)
    }

    /// Has the tunnel tested for datagrams of this size.
    pub(crate) fn note_size(&self, size: usize) {
        if size > self.fragmenter.largest.load(Relaxed) {
            self.fragmenter.largest.fetch_max(size, Relaxed);
        }
    }

    /// Notes that two datagrams could go as one run, and says whether they may.
    pub(crate) fn takes_run(&self) -> bool {
        self.meter.runs().allow() && !self.no_gso.load(Relaxed)
    }

    /// Notes a datagram's size, and says whether it must be cut.
    pub(crate) fn is_too_large(&self, size: usize) -> bool {
        self.note_size(size);
        self.limit.is_some_and(|limit| size > limit)
    }

    pub(crate) fn cut<'a>(&self, datagram: &'a [u8]) -> impl Iterator<Item = Piece<'a>> + Clone {
        pieces::cut(datagram, self.fragmenter.number.fetch_add(1, Relaxed), self.limit.unwrap_or(usize::MAX))
    }
}

/// The encrypted links, and those whose interfaces exist.
#[derive(Default)]
pub struct Tunnels {
    by_link: Vec<Option<Tunnel>>,
    by_interface: BTreeMap<u32, LinkId>,
    /// The addresses of encrypted peers.
    pub endpoints: BTreeSet<IpAddr>,
    mac_filter: Option<MacFilter>,
}

impl Tunnels {
    pub fn new(
        by_link: Vec<Option<Tunnel>>,
        endpoints: BTreeSet<IpAddr>,
        mac_filter: Option<MacFilter>,
    ) -> Self {
        let interface = |(tunnel, link): (&Option<Tunnel>, _)| {
            let plain = tunnel.as_ref().filter(|tunnel| tunnel.session.is_none())?;
            Some((plain.far_end?.remote.scope_id(), LinkId(link)))
        };
        Self {
            by_interface: by_link.iter().zip(0..).filter_map(interface).collect(),
            by_link,
            endpoints,
            mac_filter,
        }
    }

    pub fn get(&self, link: LinkId) -> Option<&Tunnel> {
        self.by_link.get(link.index())?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tunnel> {
        self.by_link.iter().flatten()
    }

    /// The tunnel that a message claims to have come over. Nothing in it has been opened.
    pub fn claimed_by(&self, path: &Path, message: &[u8]) -> Option<&Tunnel> {
        match path.socket {
            PLAIN => self.source(path.remote).map(|(_, tunnel)| tunnel),
            _ => self.get(neap_tunnel::link_of(message)?),
        }
    }

    /// A link that is up, and has this neighbour at its far end.
    pub fn link_to(&self, table: &Table, neighbour: NodeId) -> Option<LinkId> {
        let mut links = self.by_link.iter().flatten().map(|tunnel| tunnel.link);
        links.find(|&link| table.port(link).is_some_and(|port| port.neighbour == neighbour))
    }

    /// Whether one of the sessions has made this message, which is on its way to that address.
    pub(crate) fn have_made(&self, message: &[u8], to: IpAddr) -> bool {
        self.by_link.iter().flatten().any(|tunnel| {
            let is_for_peer = tunnel.far_end.is_some_and(|it| it.remote.ip().to_canonical() == to);
            tunnel.session.as_ref().is_some_and(|it| it.has_made(message, is_for_peer))
        })
    }

    /// Whether a handshake message is worth the control thread's time.
    pub(crate) fn expects(&self, message: &Handshake) -> bool {
        let session = |link| self.get(link)?.session.as_deref();
        self.mac_filter.as_ref().is_some_and(|mac_filter| mac_filter.passes(message, session))
    }

    pub(crate) fn visit(&self, path: Path, message: &[u8]) -> Option<VisitMessage> {
        self.mac_filter.as_ref()?.visit(path, message)
    }

    /// Where each interface's datagrams go.
    pub fn plain_far_ends(&self) -> Vec<SocketAddrV6> {
        self.by_interface.values().filter_map(|&link| Some(self.get(link)?.far_end?.remote)).collect()
    }

    /// The link that an unsealed datagram came over, if a neighbour's daemon sent it.
    ///
    /// No router forwards a link-local source, and the kernel sets its scope to the interface that it came in
    /// by, so nothing from the overlay or another interface passes. The daemons hold the port, so nothing from
    /// an ordinary user of either host does.
    pub(crate) fn source(&self, from: SocketAddrV6) -> Option<(LinkId, &Tunnel)> {
        if from.port() != PORT || !from.ip().is_unicast_link_local() {
            return None;
        }
        let link = *self.by_interface.get(&from.scope_id())?;
        Some((link, self.get(link)?))
    }
}
