//! The configured peers: each one's link in the core, its interface and the far end's address.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddrV6};
use std::sync::Arc;

use neap_core::{LinkId, Router, Time};

use crate::config::{MBIT, PeerConfig};
use crate::control::PeerState;
use crate::forward::{LinkMeter, PORT, Tunnel, Tunnels};
use crate::kernel::Interface;
use crate::state::Capacities;

/// Every interface is in this group already, so there is nothing to join.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

pub struct Peer {
    pub name: String,
    interface: Option<Interface>,
    far_end: Option<Ipv6Addr>,
}

impl Peer {
    fn working(&self) -> Option<Interface> {
        self.interface.filter(|interface| interface.running && interface.addressed)
    }

    /// Outside an epoch the far end may be a new machine, so then everyone on the link is addressed.
    pub fn address(&self, in_epoch: bool) -> Option<SocketAddrV6> {
        let ip = self.far_end.filter(|_| in_epoch).unwrap_or(ALL_NODES);
        Some(SocketAddrV6::new(ip, PORT, 0, self.working()?.index))
    }

    pub fn state(&self, in_epoch: bool) -> PeerState {
        match self.interface {
            None => PeerState::Missing,
            Some(Interface { running: false, .. }) => PeerState::Down,
            Some(Interface { addressed: false, .. }) => PeerState::NoAddress,
            Some(_) if in_epoch => PeerState::Up,
            Some(_) => PeerState::Searching,
        }
    }
}

/// Indexed by link.
#[derive(Default)]
pub struct Peers {
    peers: Vec<Peer>,
    pub meters: Vec<Arc<LinkMeter>>,
    /// The forwarding plane's copy is out of date.
    changed: bool,
}

impl Peers {
    /// The link has no carrier until its interface is seen.
    pub fn add(&mut self, now: Time, router: &mut Router, config: &PeerConfig, stored: &Capacities) {
        let learned = stored.get(&config.interface).map(|mbit| mbit * MBIT);
        let link = router.add_link(now, config.bandwidth.or(learned));
        assert_eq!(link.index(), self.peers.len(), "links are numbered in order");
        router.set_carrier(now, link, false);
        self.peers.push(Peer { name: config.interface.clone(), interface: None, far_end: None });
        self.meters.push(Arc::default());
    }

    pub fn get(&self, link: LinkId) -> &Peer {
        &self.peers[link.index()]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (LinkId, &Peer)> {
        self.peers.iter().enumerate().map(|(index, peer)| (LinkId(index as u16), peer))
    }

    pub fn set_interfaces(
        &mut self,
        now: Time,
        router: &mut Router,
        interfaces: &BTreeMap<String, Interface>,
    ) {
        for (peer, link) in self.peers.iter_mut().zip((0..).map(LinkId)) {
            let before = peer.working();
            let found = interfaces.get(&peer.name).copied();
            self.changed |= std::mem::replace(&mut peer.interface, found) != found;
            // An interface that was deleted and made again is another tunnel, however quickly that went.
            let [before, after] = [before, peer.working()].map(|found| found.map(|found| found.index));
            if before != after {
                peer.far_end = None;
                if before.is_some() {
                    router.set_carrier(now, link, false);
                }
                if after.is_some() {
                    router.set_carrier(now, link, true);
                }
            }
        }
    }

    pub fn heard(&mut self, link: LinkId, from: Ipv6Addr) {
        self.changed |= self.peers[link.index()].far_end.replace(from) != Some(from);
    }

    /// The forwarding plane's view, if it changed since the last call.
    pub fn take_tunnels(&mut self) -> Option<Tunnels> {
        let tunnel = |(peer, meter): (&Peer, &Arc<LinkMeter>)| {
            // Also an interface that does not work yet: what arrives on it is early, but from no stranger.
            let Interface { index, mtu, .. } = peer.interface?;
            let far_end = SocketAddrV6::new(peer.far_end.unwrap_or(ALL_NODES), PORT, 0, index);
            Some(Tunnel { far_end, mtu: mtu as usize, meter: meter.clone(), no_gso: false.into() })
        };
        std::mem::take(&mut self.changed)
            .then(|| Tunnels::new(self.peers.iter().zip(&self.meters).map(tunnel).collect()))
    }
}
