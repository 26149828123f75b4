//! The configured peers: each one's link in the core, and how its datagrams travel.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_api::control::PeerState;
use neap_api::units::MBIT;
use neap_config::{Bind, PORT, PeerConfig, PeerKind};
use neap_core::{LinkId, Rate, Router, Span, Time};
use neap_packet::RateLimit;
use neap_packet::sizing::{self, ProbeBudget, Sizing};
use neap_plane::{DscpAllowance, Fragmenter, LinkMeter, MarkTests, OUTER_HEADERS, Plane, Tunnel, Tunnels};
use neap_sys::udp::{PLAIN, Path};
use neap_tunnel::{self as secure, Dialer, HandshakeGuard, Locator, SCOUT};
use parking_lot::Mutex;

use crate::kernel::Interface;
use crate::state::State;

/// Every interface is in this group already, so there is nothing to join.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);
/// The node answers so many size probes at once, and then one in each interval, whatever its neighbours ask.
const SIZE_ANSWERS_AT_ONCE: u64 = 400;
const SIZE_ANSWER_EVERY: Span = Span::millis(5);
/// The same for the node's own tries of TOS values, each of which is one or two tiny probes.
const MARK_TRIES_AT_ONCE: u64 = 200;
const MARK_TRY_EVERY: Span = Span::millis(10);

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
    link: LinkId,
    pub name: String,
    pub kind: PeerKind,
    pub bandwidth: Option<Rate>,
    /// By this end.
    pub drained: bool,
    /// How often its link has gone down.
    pub downs: u64,
    pub serial: u64,
    pub way: Way,
    /// The other tunnels to the same encrypted peer.
    pub siblings: Vec<LinkId>,
    pub sizing: Sizing,
    pub mark_tests: MarkTests,
    /// When its last probes will have passed. More before then would flood a slow tunnel, and make it look narrow.
    pub next_sizing: Time,
    /// The largest datagram that the kernel sends whole, while the tunnel has larger ones, and when to ask it again.
    pub mtu_limit: Option<usize>,
    pub next_mtu_check: Time,
    /// The bits of the TOS that its data takes outward.
    pub copied: u8,
    pub dscp_allowance: Arc<Mutex<DscpAllowance>>,
    pub fragmenter: Arc<Fragmenter>,
    pub meter: Arc<LinkMeter>,
}

fn working(interface: Option<Interface>) -> Option<u32> {
    interface.filter(|interface| interface.running && interface.addressed).map(|interface| interface.index)
}

impl Peer {
    pub fn dialer(&self) -> Option<&Dialer> {
        if let Way::Encrypted(dialer) = &self.way { Some(dialer) } else { None }
    }

    pub fn dialer_mut(&mut self) -> Option<&mut Dialer> {
        if let Way::Encrypted(dialer) = &mut self.way { Some(dialer) } else { None }
    }

    /// Also for an interface that does not work yet: what arrives on it is early, but from no stranger.
    fn tunnel(&self, in_epoch: bool) -> Option<Tunnel> {
        let (far_end, last_far_end, session) = match &self.way {
            Way::Interface { found, far_end } => {
                // Outside an epoch the far end may be a new machine, so then everyone on the link is addressed.
                let found = (*found)?;
                let to = |ip| Path {
                    local: found.source,
                    ..Path::to(SocketAddrV6::new(ip, PORT, 0, found.index), PLAIN)
                };
                match far_end.map(to) {
                    Some(known) if in_epoch => (Some(known), None, None),
                    last => (Some(to(ALL_NODES)), last, None),
                }
            }
            Way::Encrypted(dialer) => (dialer.locator.path(), None, Some(dialer.session.clone())),
            Way::Removed => return None,
        };
        let (meter, fragmenter, limit) = (self.meter.clone(), self.fragmenter.clone(), self.size_limit());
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

    /// Larger datagrams go in pieces.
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
        match &self.way {
            Way::Interface { found, .. } => Some(((*found)?.mtu as usize).saturating_sub(OUTER_HEADERS)),
            Way::Encrypted(dialer) => {
                Some(secure::room(neap_sys::udp::route(&dialer.locator.path()?).ok()?.payload))
            }
            Way::Removed => None,
        }
    }

    /// The way for control packets, if there is one.
    pub fn open_tunnel(&self, in_epoch: bool) -> Option<Tunnel> {
        let closed = matches!(self.way, Way::Interface { found, .. } if working(found).is_none());
        self.tunnel(in_epoch).filter(|_| !closed)
    }

    /// Sends control datagrams that are not to be cut.
    pub fn send_whole(&self, plane: &Plane, in_epoch: bool, datagrams: &[Vec<u8>]) {
        if let Some(tunnel) = (!datagrams.is_empty()).then(|| self.open_tunnel(in_epoch)).flatten() {
            datagrams.iter().for_each(|datagram| tunnel.send_whole(plane, datagram));
        }
    }

    /// Has the peer answer by another path, if an encrypted tunnel wants to try one.
    pub fn scout(&mut self, now: Time, plane: &Plane) {
        let Some(path) = self.dialer_mut().and_then(|dialer| dialer.scout(now)) else { return };
        if let Some(tunnel) = self.open_tunnel(true) {
            let _ = tunnel.send_by(plane, &SCOUT, 0, &path);
            tunnel.send_whole(plane, &SCOUT);
        }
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
            Way::Encrypted(dialer) if dialer.locator.unresolved.is_some() => PeerState::Unresolved,
            _ => PeerState::Searching,
        }
    }
}

/// Indexed by link.
pub struct Peers {
    peers: Vec<Peer>,
    pub meters: Vec<Arc<LinkMeter>>,
    serial: u64,
    /// The forwarding plane's copy is out of date.
    pub changed: bool,
    size_probes: ProbeBudget,
    pub size_answers: RateLimit,
    mark_tries: RateLimit,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            peers: Vec::new(),
            meters: Vec::new(),
            serial: 0,
            changed: false,
            size_probes: ProbeBudget::default(),
            size_answers: RateLimit::new(SIZE_ANSWERS_AT_ONCE, SIZE_ANSWER_EVERY),
            mark_tries: RateLimit::new(MARK_TRIES_AT_ONCE, MARK_TRY_EVERY),
        }
    }
}

impl Peers {
    /// An interface's link has no carrier until the interface is seen.
    pub fn add(
        &mut self,
        now: Time,
        router: &mut Router,
        config: &PeerConfig,
        guard: Option<&HandshakeGuard>,
        stored: &State,
    ) {
        let learned = stored.capacity_mbit.get(&config.name).map(|mbit| mbit * MBIT);
        let link = router.add_link(now, config.bandwidth.or(learned));
        let drained = stored.drained_peers.contains(&config.name);
        router.set_link_drained(now, link, drained);
        let way = match &config.kind {
            PeerKind::Interface(_) => {
                router.set_carrier(now, link, false);
                Way::Interface { found: None, far_end: None }
            }
            PeerKind::Encrypted { endpoint, bind, .. } => {
                let guard = guard.expect("a configuration with encrypted peers has a key");
                let locator = Locator::new(endpoint.clone(), bind.clone());
                Way::Encrypted(Dialer::new(now, guard, link, &config.kind.keys(), locator).into())
            }
        };
        (self.serial, self.changed) = (self.serial + 1, true);
        let meter = Arc::<LinkMeter>::default();
        let peer = Peer {
            link,
            name: config.name.clone(),
            kind: config.kind.clone(),
            bandwidth: config.bandwidth,
            drained,
            serial: self.serial,
            way,
            downs: 0,
            siblings: Vec::new(),
            sizing: Sizing::default(),
            mark_tests: MarkTests::default(),
            next_sizing: Time(0),
            mtu_limit: None,
            next_mtu_check: now,
            copied: 0,
            dscp_allowance: Arc::default(),
            fragmenter: Arc::default(),
            meter: meter.clone(),
        };
        if link.index() == self.peers.len() {
            self.peers.push(peer);
            self.meters.push(meter);
        } else {
            (self.peers[link.index()], self.meters[link.index()]) = (peer, meter);
        }
    }

    pub fn remove(&mut self, now: Time, router: &mut Router, link: LinkId) {
        router.remove_link(now, link);
        (self.peers[link.index()].way, self.changed) = (Way::Removed, true);
    }

    pub fn get(&self, link: LinkId) -> &Peer {
        &self.peers[link.index()]
    }

    pub fn get_mut(&mut self, link: LinkId) -> &mut Peer {
        &mut self.peers[link.index()]
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Peer)> {
        (0..).map(LinkId).zip(&self.peers).filter(|(_, peer)| !matches!(peer.way, Way::Removed))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (LinkId, &mut Peer)> {
        (0..).map(LinkId).zip(&mut self.peers).filter(|(_, peer)| !matches!(peer.way, Way::Removed))
    }

    pub fn set_interfaces(
        &mut self,
        now: Time,
        router: &mut Router,
        interfaces: &BTreeMap<String, Interface>,
    ) {
        for (peer, link) in self.peers.iter_mut().zip((0..).map(LinkId)) {
            if let Some(Dialer { locator, .. }) = peer.dialer_mut()
                && let Some(Bind::Device(name)) = &locator.bind
            {
                let index = interfaces.get(name).and_then(|found| NonZero::new(found.index));
                self.changed |= std::mem::replace(&mut locator.device, index) != index;
            }
            let (PeerKind::Interface(name), Way::Interface { found, far_end }) = (&peer.kind, &mut peer.way)
            else {
                continue;
            };
            let before = std::mem::replace(found, interfaces.get(name).copied());
            self.changed |= before != *found;
            // An interface that was deleted and made again is another tunnel, however quickly that went.
            let [before, after] = [before, *found].map(working);
            if before != after {
                *far_end = None;
                if before.is_some() {
                    router.set_carrier(now, link, false);
                }
                if after.is_some() {
                    router.set_carrier(now, link, true);
                }
            }
        }
    }

    /// Sends the probes of TOS values that are due on a link.
    pub fn test_marks(&mut self, now: Time, plane: &Plane, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        let probes = peer.mark_tests.poll(now, &peer.meter.marks, || self.mark_tries.allow(now));
        if let Some(tunnel) = (!probes.is_empty()).then(|| peer.open_tunnel(true)).flatten() {
            probes.iter().for_each(|(tos, probe)| tunnel.send_with_tos(plane, probe, *tos));
        }
    }

    /// The size probes that are due on a link, or `None` if the node cannot afford them yet.
    pub fn poll_size_probes(&mut self, now: Time, link: LinkId) -> Option<Vec<Vec<u8>>> {
        let peer = &mut self.peers[link.index()];
        let overhead = peer.overhead();
        self.size_probes.poll(now, &mut peer.sizing, overhead)
    }

    /// Has tunnels that are yet to be tested cut large datagrams, if several others have just narrowed.
    pub fn take_size_precautions(&mut self, now: Time) {
        self.changed |= sizing::take_precautions(now, self.iter_mut().map(|(_, peer)| &mut peer.sizing));
    }

    /// The addresses of the encrypted peers.
    pub fn endpoints(&self) -> BTreeSet<IpAddr> {
        self.peers.iter().filter_map(Peer::dialer).flat_map(|dialer| dialer.locator.ips()).collect()
    }

    /// The forwarding plane's view, if it changed since the last call.
    pub fn take_tunnels(&mut self, guard: Option<&HandshakeGuard>) -> Option<Tunnels> {
        let tunnels = |peers: &[Peer]| peers.iter().map(|peer| peer.tunnel(true)).collect();
        let mac_filter = || guard.map(|guard| guard.mac_filter.clone());
        std::mem::take(&mut self.changed)
            .then(|| Tunnels::new(tunnels(&self.peers), self.endpoints(), mac_filter()))
    }
}
