//! The configured peers: each one's link in the core, and how its datagrams travel.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};
use std::sync::Arc;

use neap_core::{LinkId, Rate, Router, Time};
use neap_packet::sizing::Sizing;

use crate::config::{MBIT, PeerConfig, PeerKind};
use crate::control::PeerState;
use crate::forward::{Cutter, LinkMeter, PORT, Tunnel, Tunnels};
use crate::kernel::Interface;
use crate::secure::{Dialer, Gate};
use crate::state::State;

/// Every interface is in this group already, so there is nothing to join.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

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
    pub name: String,
    pub kind: PeerKind,
    pub bandwidth: Option<Rate>,
    /// By this end.
    pub drained: bool,
    pub serial: u64,
    pub way: Way,
    pub sizing: Sizing,
    pub cutter: Arc<Cutter>,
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
        let (far_end, mtu, session) = match &self.way {
            Way::Interface { found, far_end } => {
                // Outside an epoch the far end may be a new machine, so then everyone on the link is addressed.
                let (found, ip) = ((*found)?, far_end.filter(|_| in_epoch).unwrap_or(ALL_NODES));
                (Some(SocketAddrV6::new(ip, PORT, 0, found.index)), Some(found.mtu as usize), None)
            }
            Way::Encrypted(dialer) => (dialer.address, None, Some(dialer.session.clone())),
            Way::Removed => return None,
        };
        let (meter, cutter, limit) = (self.meter.clone(), self.cutter.clone(), self.sizing.limit());
        Some(Tunnel {
            serial: self.serial,
            far_end,
            session,
            mtu,
            limit,
            meter,
            cutter,
            no_gso: false.into(),
        })
    }

    /// The way for control packets, if there is one.
    pub fn open_tunnel(&self, in_epoch: bool) -> Option<Tunnel> {
        let closed = matches!(self.way, Way::Interface { found, .. } if working(found).is_none());
        self.tunnel(in_epoch).filter(|_| !closed)
    }

    pub fn state(&self, in_epoch: bool) -> PeerState {
        match &self.way {
            Way::Removed | Way::Interface { found: None, .. } => PeerState::Missing,
            Way::Interface { found: Some(Interface { running: false, .. }), .. } => PeerState::Down,
            Way::Interface { found: Some(Interface { addressed: false, .. }), .. } => PeerState::NoAddress,
            _ if in_epoch => PeerState::Up,
            Way::Encrypted(dialer) if dialer.unresolved.is_some() => PeerState::Unresolved,
            _ => PeerState::Searching,
        }
    }
}

/// Indexed by link.
#[derive(Default)]
pub struct Peers {
    peers: Vec<Peer>,
    pub meters: Vec<Arc<LinkMeter>>,
    serial: u64,
    /// The forwarding plane's copy is out of date.
    pub changed: bool,
}

impl Peers {
    /// An interface's link has no carrier until the interface is seen.
    pub fn add(
        &mut self,
        now: Time,
        router: &mut Router,
        config: &PeerConfig,
        gate: Option<&Gate>,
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
            PeerKind::Encrypted { key, endpoint } => {
                let gate = gate.expect("a configuration with encrypted peers has a key");
                Way::Encrypted(Dialer::new(gate, link, *key, endpoint.clone()).into())
            }
        };
        (self.serial, self.changed) = (self.serial + 1, true);
        let meter = Arc::<LinkMeter>::default();
        let peer = Peer {
            name: config.name.clone(),
            kind: config.kind.clone(),
            bandwidth: config.bandwidth,
            drained,
            serial: self.serial,
            way,
            sizing: Sizing::default(),
            cutter: Arc::default(),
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

    /// Notes where the peer's datagrams come from, which is where ours go.
    pub fn heard(&mut self, link: LinkId, from: SocketAddrV6) {
        self.changed |= match &mut self.peers[link.index()].way {
            Way::Interface { far_end, .. } => far_end.replace(*from.ip()) != Some(*from.ip()),
            Way::Encrypted(dialer) => dialer.address.replace(from) != Some(from),
            Way::Removed => false,
        };
    }

    /// The addresses of the encrypted peers.
    pub fn endpoints(&self) -> BTreeSet<IpAddr> {
        self.peers.iter().filter_map(Peer::dialer).flat_map(Dialer::ips).collect()
    }

    /// The forwarding plane's view, if it changed since the last call.
    pub fn take_tunnels(&mut self) -> Option<Tunnels> {
        let tunnels = |peers: &[Peer]| peers.iter().map(|peer| peer.tunnel(true)).collect();
        std::mem::take(&mut self.changed).then(|| Tunnels::new(tunnels(&self.peers), self.endpoints()))
    }
}
