//! One configured peer, and how its datagrams travel.

use std::net::{Ipv6Addr, SocketAddrV6};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_api::control::PeerState;
use neap_config::{PORT, PeerKind};
use neap_core::{LinkId, Rate, Span, Time};
use neap_host::Interface;
use neap_packet::RateLimit;
use neap_packet::path::{PLAIN, Path};
use neap_packet::sizing::{self, Sizing};
use neap_plane::{DscpAllowance, Fragmenter, LinkMeter, MarkTests, OUTER_HEADERS, Plane, RunTest, Tunnel};
use neap_tunnel::{self as secure, Dialer, SCOUT};
use parking_lot::Mutex;

use crate::context::{Context, Outputs};
use crate::transmit::Via;

/// Every interface is in this group already, so there is nothing to join.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);
/// No datagram is cut smaller on the word of the kernel.
pub(super) const SMALLEST_LIMIT: usize = sizing::SAFE;

pub enum Way {
    Interface {
        found: Option<Interface>,
        far_end: Option<Ipv6Addr>,
    },
    Encrypted(Box<Dialer>),
    /// The peer's name is still needed for what was under way, until its link is used again.
    Removed,
}

pub struct Peer {
    pub(super) link: LinkId,
    pub name: String,
    pub kind: PeerKind,
    pub bandwidth: Option<Rate>,
    /// Whether this end says that it is metered, and whether either did when it was last up.
    pub(super) metered: bool,
    pub(super) was_metered: bool,
    /// It is down because the host's routes would put it on a metered tunnel's line, and the log has said so.
    pub(super) is_kept_off_metered_line: bool,
    /// By this end.
    pub drained: bool,
    /// How often its link has gone down.
    pub downs: u64,
    pub serial: u64,
    pub way: Way,
    /// When it last called outside the overlay from an address that the overlay routes, and that address.
    pub call_from_inside: Option<(Time, std::net::IpAddr)>,
    /// All the tunnels to the same encrypted peer, in order.
    pub siblings: Arc<[LinkId]>,
    pub sizing: Sizing,
    pub mark_tests: MarkTests,
    pub run_test: RunTest,
    /// When its last probes will have passed. More before then would flood a slow tunnel, and make it look narrow.
    pub next_sizing: Time,
    /// As [`Router::is_outdated`](neap_core::Router::is_outdated) when that was last asked.
    pub(super) is_outdated: bool,
    /// The largest datagram that the kernel sent whole when the tunnel had larger ones, until a larger probe has passed.
    /// The other is when to ask the kernel again.
    pub mtu_limit: Option<usize>,
    pub next_mtu_check: Time,
    /// What the kernel last said of the tunnel's path, whatever the size of its datagrams.
    pub(super) path_room: Option<PathRoom>,
    /// The bits of the TOS that its data takes outward.
    pub copied: u8,
    pub dscp_allowance: Arc<Mutex<DscpAllowance>>,
    pub fragmenter: Arc<Fragmenter>,
    pub meter: Arc<LinkMeter>,
}

#[derive(Clone, Copy)]
pub(super) struct PathRoom {
    pub path: Path,
    pub asked: Time,
    /// As [`Peer::room`].
    pub bytes: Option<usize>,
}

pub fn working(interface: Option<Interface>) -> Option<u32> {
    interface.filter(|interface| interface.running && interface.addressed).map(|interface| interface.index)
}

fn path_on(interface: Interface, to: Ipv6Addr) -> Path {
    Path { local: interface.source, ..Path::to(SocketAddrV6::new(to, PORT, 0, interface.index), PLAIN) }
}

/// Sends a dialer's handshake messages.
pub fn sender(out: &mut Outputs, link: LinkId) -> impl FnMut(&[u8], Path) {
    move |message, path| out.transmit(Via::Bare(link, path), message)
}

impl Peer {
    pub fn dialer(&self) -> Option<&Dialer> {
        if let Way::Encrypted(dialer) = &self.way { Some(dialer) } else { None }
    }

    pub fn dialer_mut(&mut self) -> Option<&mut Dialer> {
        if let Way::Encrypted(dialer) = &mut self.way { Some(dialer) } else { None }
    }

    pub(super) fn is_metered(&self) -> bool {
        self.metered || self.was_metered
    }

    /// Also for an interface that does not work yet: what arrives on it is early, but from no stranger.
    pub(super) fn tunnel(&self, in_epoch: bool) -> Option<Tunnel> {
        let (far_end, last_far_end, session) = match &self.way {
            Way::Interface { found, far_end } => {
                // Outside an epoch the far end may be a new machine, so then everyone on the link is addressed.
                let found = (*found)?;
                let to = |ip| path_on(found, ip);
                match far_end.map(to) {
                    Some(known) if in_epoch => (Some(known), None, None),
                    last => (Some(to(ALL_NODES)), last, None),
                }
            }
            Way::Encrypted(dialer) => (dialer.locator.path(), None, Some(dialer.session.clone())),
            Way::Removed => return None,
        };
        let (meter, fragmenter) = (self.meter.clone(), self.fragmenter.clone());
        let limit = self.size_limit().into_iter().chain(self.room()).min();
        Some(Tunnel {
            link: self.link,
            serial: self.serial,
            far_end,
            last_far_end,
            session,
            limit,
            copied: self.copied,
            dscp_allowance: self.dscp_allowance.clone(),
            meter,
            fragmenter,
            no_gso: false.into(),
        })
    }

    /// How its data leaves, once the far end is known.
    fn path(&self) -> Option<Path> {
        match &self.way {
            Way::Interface { found, far_end } => Some(path_on((*found)?, (*far_end)?)),
            _ => self.dialer()?.locator.path(),
        }
    }

    /// The size over which datagrams go in pieces, if the tunnel has had any such.
    pub fn size_limit(&self) -> Option<usize> {
        self.sizing.cut_at().into_iter().chain(self.mtu_limit).min()
    }

    /// Lets the core know if the tunnel has a hole. Pieces make up for a path that is merely narrow.
    pub fn note_hole(&self) {
        let broken = self.sizing.carries().filter(|&carries| carries < sizing::SAFE);
        self.meter.carries.store(broken.unwrap_or(0), Relaxed);
    }

    /// The largest datagram that needs no fragments, for all that the kernel knows.
    pub fn room(&self) -> Option<usize> {
        let of_interface = match &self.way {
            Way::Interface { found, .. } => Some(((*found)?.mtu as usize).saturating_sub(OUTER_HEADERS)),
            Way::Encrypted(_) => None,
            Way::Removed => return None,
        };
        let of_path = self.path_room.and_then(|it| it.bytes);
        Some(of_interface.into_iter().chain(of_path).min()?.max(SMALLEST_LIMIT))
    }

    /// Asks the kernel for the tunnel's [room](Self::room), unless it has told that of the same path `within` this
    /// time. Says whether it has changed.
    pub(super) fn ask_for_room(&mut self, now: Time, plane: &Plane, within: Span) -> bool {
        let is_known =
            |path: &Path| self.path_room.is_some_and(|it| it.path == *path && now - it.asked < within);
        let before = self.room();
        if let Some(path) = self.path().filter(|it| !is_known(it)) {
            let bytes =
                plane.payload(&path).map(|it| if self.dialer().is_some() { secure::room(it) } else { it });
            self.path_room = Some(PathRoom { path, asked: now, bytes });
        }
        self.room() != before
    }

    /// The way for control packets, if there is one.
    pub fn open_tunnel(&self, in_epoch: bool) -> Option<Tunnel> {
        let closed = matches!(self.way, Way::Interface { found, .. } if working(found).is_none());
        self.tunnel(in_epoch).filter(|_| !closed)
    }

    /// Sends control datagrams that are not to be cut.
    pub fn send_whole(
        &self,
        out: &mut Outputs,
        in_epoch: bool,
        datagrams: impl IntoIterator<Item = Vec<u8>>,
    ) {
        for datagram in datagrams {
            if let Some(tunnel) = self.open_tunnel(in_epoch) {
                out.transmit(Via::Whole(tunnel, 0), datagram);
            }
        }
    }

    /// Has the peer answer by another path, if an encrypted tunnel wants to try one.
    pub fn scout(&mut self, now: Time, cx: &mut Context, budget: &mut RateLimit, ask_every: Span) {
        let (least_round_trip, out) = (cx.router.least_round_trip(self.link), &mut cx.out);
        let Some(dialer) = self.dialer_mut() else { return };
        let preferred = dialer.locator.scout_preferred_source(now, ask_every);
        let mut paths = dialer.scouts(now, least_round_trip, || budget.allow(now));
        paths.extend(preferred.filter(|_| paths.is_empty()));
        for &path in &paths {
            let Some(tunnel) = self.open_tunnel(true) else { return };
            out.transmit(Via::OtherPath(tunnel, path), SCOUT);
        }
        self.send_whole(out, true, paths.first().map(|_| SCOUT.into()));
    }

    pub fn overhead(&self) -> usize {
        neap_plane::overhead(self.dialer().is_some())
    }

    pub fn state(&self, in_epoch: bool) -> PeerState {
        match &self.way {
            Way::Removed | Way::Interface { found: None, .. } => PeerState::Missing,
            Way::Interface { found: Some(Interface { running: false, .. }), .. } => PeerState::Down,
            Way::Interface { found: Some(Interface { addressed: false, .. }), .. } => PeerState::NoAddress,
            _ if in_epoch => PeerState::Up,
            _ if self.is_outdated => PeerState::TooOld,
            Way::Encrypted(dialer) if dialer.locator.unresolved.is_some() => PeerState::Unresolved,
            _ => PeerState::Searching,
        }
    }
}
