//! The configured peers: each one's link in the core, and all that lies beneath the routing protocol.

mod addresses;
mod configure;
mod dialers;
mod fair_queue;
mod handshakes;
mod links;
mod metered;
mod peer;
mod saving;
mod spare;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;

use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_config::{Bind, PeerKind};
use neap_core::{LinkId, NodeId, Router, Span, Time};
use neap_host::Interface;
use neap_packet::RateLimit;
use neap_packet::path::Path;
use neap_packet::sizing::ProbeBudget;
use neap_plane::{LinkMeter, Tunnels};
use neap_tunnel::{Dialer, HandshakeGuard, LinesByAddress};

use self::addresses::Addresses;
use self::fair_queue::FairQueue;
use self::peer::{Peer, Way, working};
use self::spare::SparePort;
use crate::key_work::{Party, Pending};
use crate::saved::SavedPeers;

/// The node answers so many size probes at once, and then one in each interval, whatever its neighbours ask.
const SIZE_ANSWERS_AT_ONCE: u64 = 400;
const SIZE_ANSWER_EVERY: Span = Span::millis(5);
/// Every neighbour of version 0.4.1 may test its AF_XDP once a second, which must not use up the answers to real size probes.
const ECHO_ANSWER_EVERY: Span = Span(200);
/// The same for the node's own tries of TOS values, each of which is one or two tiny probes.
const MARK_TRIES_AT_ONCE: u64 = 200;
const MARK_TRY_EVERY: Span = Span::millis(10);
/// The same for scouts, which may each have to ask the routing table.
const SCOUTS_AT_ONCE: u64 = 200;
const SCOUT_EVERY: Span = Span::millis(1);

/// What the tunnels must know of the overlay's routes, so that none comes to run inside the overlay.
pub trait Overlay {
    /// Whether a tunnel's datagrams to the address would go into the overlay.
    fn would_nest(&self, address: IpAddr) -> bool;
    /// Whether a tunnel to the address would need a way through another node's network, even one that is only guarded.
    fn has_network_around(&self, address: IpAddr) -> bool;
    /// Whether the peer of this name is being called at the address, past the overlay's route to it.
    fn is_bypassed(&self, peer: &str, address: IpAddr) -> bool;
    /// Whether its tunnel has last worked at the address.
    fn has_reached(&self, peer: &str, address: IpAddr) -> bool;
    /// Whether a tunnel from the host's `source` to the address would leave the networks around that in the overlay.
    fn could_bypass(&self, address: IpAddr, source: IpAddr) -> bool;
    /// The host's own addresses outside the overlay.
    fn host_addresses(&self) -> impl Iterator<Item = IpAddr>;
}

pub struct Peers {
    /// Indexed by link, as the meters are.
    peers: Vec<Peer>,
    meters: Vec<Arc<LinkMeter>>,
    /// The far ends of the found tunnels, by their peers' names.
    found: BTreeMap<String, NodeId>,
    /// The ids of the pools' members, by their peers' names.
    members: BTreeMap<String, NodeId>,
    serial: u64,
    /// The forwarding plane's copy is out of date.
    changed: bool,
    /// The index of the TUN device.
    device: u32,
    /// There is one if there is a private key.
    handshake_guard: Option<HandshakeGuard>,
    handshakes: FairQueue<Party, Pending>,
    /// The latest caller with a key that no peer has.
    stranger: Option<(PublicKey, Path)>,
    /// Where the seeds that have names were last found.
    pub seed_addresses: Vec<IpAddr>,
    addresses: Addresses,
    /// Those addresses, as of the last [`Self::take_endpoints`].
    endpoints: BTreeSet<IpAddr>,
    /// The encrypted peers that may call with each key.
    by_key: BTreeMap<PublicKey, Vec<LinkId>>,
    /// The tunnels that are not the only one to their peer, in groups that have the same siblings.
    groups: Vec<Vec<LinkId>>,
    lines: Arc<LinesByAddress>,
    /// Whether any tunnel was metered when the locators were last told of the lines.
    has_metered: bool,
    scouts: RateLimit,
    spare: SparePort,
    saved: SavedPeers,
    size_probes: ProbeBudget,
    size_answers: RateLimit,
    echo_answers: RateLimit,
    mark_tries: RateLimit,
    next_tend: Time,
    /// The core builds each of its packets here.
    datagram: Vec<u8>,
}

impl Peers {
    pub fn new(device: u32, saved: SavedPeers) -> Self {
        Self {
            peers: Vec::new(),
            meters: Vec::new(),
            found: BTreeMap::new(),
            members: BTreeMap::new(),
            serial: 0,
            changed: false,
            device,
            handshake_guard: None,
            handshakes: FairQueue::default(),
            stranger: None,
            seed_addresses: Vec::new(),
            addresses: Addresses::default(),
            endpoints: BTreeSet::new(),
            by_key: BTreeMap::new(),
            groups: Vec::new(),
            lines: Arc::default(),
            has_metered: false,
            scouts: RateLimit::new(SCOUTS_AT_ONCE, SCOUT_EVERY),
            spare: SparePort::default(),
            saved,
            size_probes: ProbeBudget::default(),
            echo_answers: RateLimit::new(SIZE_ANSWERS_AT_ONCE, ECHO_ANSWER_EVERY),
            size_answers: RateLimit::new(SIZE_ANSWERS_AT_ONCE, SIZE_ANSWER_EVERY),
            mark_tries: RateLimit::new(MARK_TRIES_AT_ONCE, MARK_TRY_EVERY),
            next_tend: Time(0),
            datagram: Vec::new(),
        }
    }

    pub fn meters(&self) -> &[Arc<LinkMeter>] {
        &self.meters
    }

    pub fn get(&self, link: LinkId) -> &Peer {
        &self.peers[link.index()]
    }

    fn get_mut(&mut self, link: LinkId) -> &mut Peer {
        &mut self.peers[link.index()]
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Peer)> {
        (0..).map(LinkId).zip(&self.peers).filter(|(_, peer)| !matches!(peer.way, Way::Removed))
    }

    /// The link's far end, if it is a found tunnel.
    pub fn found_end(&self, link: LinkId) -> Option<NodeId> {
        self.found.get(&self.get(link).name).copied()
    }

    /// The peers without the found tunnels. Only these may keep a network out of the overlay.
    pub fn configured(&self) -> impl Iterator<Item = (LinkId, &Peer)> {
        self.iter().filter(|(link, _)| self.found_end(*link).is_none())
    }

    /// The found tunnels' far ends and links.
    pub fn found(&self) -> impl Iterator<Item = (NodeId, LinkId)> {
        self.iter().filter_map(|(link, _)| Some((self.found_end(link)?, link)))
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (LinkId, &mut Peer)> {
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

    pub fn link_down(&mut self, link: LinkId) {
        let peer = self.get_mut(link);
        peer.downs += 1;
        if let Some(dialer) = peer.dialer_mut() {
            dialer.close_data_keys();
        }
    }

    /// Says whether that is a change.
    pub fn set_drained(&mut self, now: Time, router: &mut Router, link: LinkId, drained: bool) -> bool {
        let is_change = std::mem::replace(&mut self.get_mut(link).drained, drained) != drained;
        if is_change {
            router.set_link_drained(now, link, drained);
        }
        is_change
    }

    /// The name of the node that is at the link's far end, or last was in any run.
    pub fn last_neighbour_name<'a>(&'a self, router: &'a Router, link: LinkId) -> Option<&'a str> {
        match router.last_neighbour(link).and_then(|node| router.record(node)) {
            Some(record) => Some(&record.name),
            None => self.saved.peers.get(&self.get(link).name)?.neighbour.as_deref(),
        }
    }

    /// The peer of that name, or else every tunnel to the neighbour of that name, whether it is up or not.
    pub fn links_called(&self, router: &Router, name: &str) -> Result<Vec<LinkId>, String> {
        let links = || self.iter().map(|(link, _)| link);
        let found = match links().find(|&link| self.get(link).name == name) {
            Some(link) => vec![link],
            None => {
                let known = links().filter(|&link| self.last_neighbour_name(router, link) == Some(name));
                let with_siblings = |link| self.get(link).siblings.iter().copied().chain([link]);
                known.flat_map(with_siblings).collect::<BTreeSet<_>>().into_iter().collect()
            }
        };
        Some(found)
            .filter(|links| !links.is_empty())
            .ok_or_else(|| format!("there is no peer `{}`; see `neap peers`", Plain(name)))
    }

    /// Says whether the addresses of the encrypted peers have changed since the last call.
    pub fn take_endpoints(&mut self) -> bool {
        let Some(endpoints) = self.addresses.take_endpoints() else { return false };
        (self.endpoints, self.changed) = (endpoints, true);
        true
    }

    /// The forwarding plane's view, if it changed since the last call. Take the endpoints first.
    pub fn take_tunnels(&mut self) -> Option<Tunnels> {
        let tunnels = |peers: &[Peer]| peers.iter().map(|peer| peer.tunnel(true)).collect();
        let mac_filter = || self.handshake_guard.as_ref().map(|guard| guard.mac_filter.clone());
        std::mem::take(&mut self.changed)
            .then(|| Tunnels::new(tunnels(&self.peers), self.endpoints.clone(), mac_filter()))
    }
}
