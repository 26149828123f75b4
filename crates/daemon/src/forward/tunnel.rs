//! How each link's datagrams travel: over an interface or sealed, whole or in pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddrV6};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Once};

use neap_config::PORT;
use neap_core::{LinkId, NodeId, Table, Time};
use neap_packet::bundle;
use neap_packet::pieces::{self, Piece, Reassembly};
use neap_sys::udp::{Path, unmapped};
use neap_tunnel::{self as secure, Handshake, MOST_OVERHEAD, MacFilter, SEAL, Session};
use parking_lot::Mutex;

use super::{Classes, LinkMeter, OUTER_HEADERS, Plane, bump};

/// What a link keeps about large datagrams, through every snapshot.
#[derive(Default)]
pub struct Fragmenter {
    /// The largest datagram that was sent since the control thread last looked, before any cutting.
    pub largest: AtomicUsize,
    number: AtomicU32,
    pub(super) arriving: Mutex<Reassembly>,
}

impl Fragmenter {
    /// Counts the packets whose last piece never came.
    pub fn count_lost(&self, now: Time, plane: &Plane) {
        // A thread that holds the lock may have lost its core, and the next call will do.
        if let Some(lost @ 1..) = self.arriving.try_lock().map(|mut it| it.take_lost(now)) {
            bump(&plane.totals.piece_drops, lost);
        }
    }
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
    /// The bits of a packet's traffic class that are copied to the outer header.
    pub copied: u8,
    pub classes: Arc<Mutex<Classes>>,
    pub meter: Arc<LinkMeter>,
    pub fragmenter: Arc<Fragmenter>,
    /// Set once the interface has refused GSO.
    pub no_gso: AtomicBool,
}

impl Tunnel {
    pub fn overhead(&self) -> usize {
        overhead(self.session.is_some())
    }

    /// The longest bundle that may be sent, or zero.
    pub(super) fn bundle_limit(&self) -> usize {
        let bundles = self.session.as_ref().is_some_and(|session| session.bundles());
        if bundles { bundle::LONGEST.min(self.limit.unwrap_or(usize::MAX)) } else { 0 }
    }

    /// Has the tunnel tested for datagrams of this size.
    pub(super) fn note_size(&self, size: usize) {
        if size > self.fragmenter.largest.load(Relaxed) {
            self.fragmenter.largest.fetch_max(size, Relaxed);
        }
    }

    /// Notes a datagram's size, and says whether it must be cut.
    pub(super) fn is_too_large(&self, size: usize) -> bool {
        self.note_size(size);
        self.limit.is_some_and(|limit| size > limit)
    }

    pub(super) fn cut<'a>(&self, datagram: &'a [u8]) -> impl Iterator<Item = Piece<'a>> {
        pieces::cut(datagram, self.fragmenter.number.fetch_add(1, Relaxed), self.limit.unwrap_or(usize::MAX))
    }

    /// Sends a control packet, at once.
    pub fn send(&self, plane: &Plane, datagram: &[u8]) {
        if !self.is_too_large(datagram.len()) {
            return self.send_whole(plane, datagram);
        }
        for piece in self.cut(datagram) {
            let mut bytes = Vec::new();
            piece.encode(&mut bytes);
            self.send_whole(plane, &bytes);
        }
    }

    pub fn send_whole(&self, plane: &Plane, datagram: &[u8]) {
        self.send_in_class(plane, datagram, 0);
    }

    pub fn send_in_class(&self, plane: &Plane, datagram: &[u8], class: u8) {
        static REFUSED: Once = Once::new();
        for to in self.far_end.iter().chain(&self.last_far_end) {
            let Err(error) = self.send_by(plane, datagram, class, to) else { continue };
            bump(&plane.totals.send_drops, 1);
            if error.raw_os_error() == Some(libc::EPERM) {
                REFUSED.call_once(|| {
                    let (to, why) = (unmapped(to.remote), "a rule drops it, or connection tracking is full");
                    tracing::warn!("this host's firewall refuses a datagram to {to}: {why}; see send_drops");
                });
            }
        }
    }

    pub fn send_by(&self, plane: &Plane, datagram: &[u8], class: u8, to: &Path) -> io::Result<()> {
        match &self.session {
            None => plane.sockets.send_in_class(self.link, datagram, class, to),
            Some(session) => {
                let mut frame = Vec::with_capacity(datagram.len() + MOST_OVERHEAD);
                secure::frame(&mut frame, |out| out.extend_from_slice(datagram));
                let mut message = vec![0; frame.len() + SEAL];
                let send = |message: &[u8]| plane.sockets.send_in_class(self.link, message, class, to);
                session.seal_and_send(&frame, frame.len(), &mut message, send).unwrap_or(Ok(()))
            }
        }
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

    pub(super) fn get(&self, link: LinkId) -> Option<&Tunnel> {
        self.by_link.get(link.index())?.as_ref()
    }

    /// A link that is up, and has this neighbour at its far end.
    pub fn link_to(&self, table: &Table, neighbour: NodeId) -> Option<LinkId> {
        let mut links = self.by_link.iter().flatten().map(|tunnel| tunnel.link);
        links.find(|&link| table.port(link).is_some_and(|port| port.neighbour == neighbour))
    }

    /// Whether a handshake message is worth the control thread's time.
    pub(super) fn expects(&self, message: &Handshake) -> bool {
        let session = |link| self.get(link)?.session.as_deref();
        self.mac_filter.as_ref().is_some_and(|mac_filter| mac_filter.passes(message, session))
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
    pub(super) fn source(&self, from: SocketAddrV6) -> Option<(LinkId, &Tunnel)> {
        if from.port() != PORT || !from.ip().is_unicast_link_local() {
            return None;
        }
        let link = *self.by_interface.get(&from.scope_id())?;
        Some((link, self.get(link)?))
    }
}
