//! Which of the encrypted peers' addresses keep a prefix out of the overlay.
//!
//! The address at which a peer was last heard may be outdated, and so may an old answer for its name, or an address on a
//! network that the host has left. None of them may cost the overlay a network that it has had.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_config::PeerKind;
use neap_core::{LinkId, NodeId, Time};
use neap_packet::is_default;
use neap_tunnel::Locator;

use super::Node;

#[derive(Default, PartialEq)]
struct Addresses {
    /// Those that the configuration or a present lookup gives for a peer beyond a router, and those at which a tunnel works.
    certain: BTreeSet<IpAddr>,
    /// The others of the peers that are lost.
    possible: BTreeSet<IpAddr>,
    /// Those that a lookup gives for a lost peer now, but that lie in a live node's network, with their peers' names. They are called
    /// outside the overlay, and the network stays in use unless the peer answers there.
    rivals: BTreeSet<(String, IpAddr)>,
}

#[derive(Default)]
pub struct Endpoints {
    addresses: Addresses,
    /// The configured addresses that have been on one of the host's own networks.
    once_attached: BTreeSet<IpAddr>,
    /// The nodes that announce a prefix around any address of a peer.
    pub contested: BTreeSet<NodeId>,
}

impl Node {
    /// Whether a tunnel needs an address in the prefix.
    pub(super) fn is_needed_outside(&self, prefix: IpNet) -> bool {
        let Addresses { certain, possible, .. } = &self.endpoints.addresses;
        let has = |addresses: &BTreeSet<IpAddr>| {
            addresses.range(prefix.network()..=prefix.broadcast()).any(|&ip| !self.filter.is_attached(ip))
        };
        has(certain) || has(possible) && !self.directory.remembers(prefix)
    }

    /// Whether a lost peer's name now gives an address that it was not last heard at, inside a network that a live
    /// node announces. A name server inside that network may well answer so, and the network matters more than one tunnel.
    fn is_rival_answer(&self, locator: &Locator, ip: IpAddr) -> bool {
        let mut live = self.router.records().filter(|(node, _)| self.routed.contains(node));
        locator.path().is_none_or(|path| path.remote.ip().to_canonical() != ip)
            && live.any(|(_, record)| record.prefixes.iter().any(|&it| !is_default(it) && it.contains(&ip)))
    }

    /// A tunnel that works at its configured address shows that the host's own routes lead to the network around it. The
    /// kernel thread leaves that network to them, until the peer or the host moves.
    fn remember_reached(&self) {
        let before = self.kernel.store.with(|state| state.reached.clone());
        if before.is_empty() && self.endpoints.contested.is_empty() {
            return;
        }
        let reached = self.peers.iter().filter_map(|(link, peer)| {
            let (locator, known) = (&peer.dialer()?.locator, before.get(&peer.name).copied());
            let remote = locator.path().map(|path| path.remote.ip().to_canonical());
            let is_up = self.router.table().port(link).is_some();
            let is_configured = |ip| locator.configured.iter().any(|it| it.ip().to_canonical() == ip);
            // A name that has no answer yet says nothing, and its server may be in that very network.
            let known = known.filter(|&(ip, _)| {
                remote.is_none_or(|remote| remote == ip)
                    && (is_up || locator.configured.is_empty() || is_configured(ip))
            });
            let is_meant = |&ip: &IpAddr| {
                known.is_some() || is_configured(ip) && !self.endpoints.once_attached.contains(&ip)
            };
            let working = remote.filter(is_meant).filter(|_| is_up);
            Some((peer.name.clone(), working.zip(locator.source().map(|it| it.to_canonical())).or(known)?))
        });
        let reached: BTreeMap<_, _> = reached.collect();
        if reached != before {
            self.kernel.store.with(|state| state.reached = reached);
            self.kernel.change_routes(Vec::new());
            self.kernel.save();
        }
    }

    /// Whether the link's peer is being called at this address, past the overlay's route to it.
    pub(super) fn is_bypassed(&self, link: LinkId, ip: IpAddr) -> bool {
        self.endpoints.addresses.rivals.contains(&(self.peers.get(link).name.clone(), ip))
    }

    pub(super) fn review_endpoints(&mut self, now: Time) {
        let mut addresses = Addresses::default();
        let before = std::mem::take(&mut self.endpoints.once_attached);
        let lost_networks = self.kernel.faults.lock().suspended.clone();
        for (link, peer) in self.peers.iter() {
            let (Some(dialer), PeerKind::Encrypted { endpoint, .. }) = (peer.dialer(), &peer.kind) else {
                continue;
            };
            let (locator, is_up) = (&dialer.locator, self.router.table().port(link).is_some());
            // A name is looked up again only while its peer is lost.
            let is_literal = endpoint.as_ref().is_some_and(|it| it.literal().is_some());
            let is_current = is_literal || !is_up && locator.unresolved.is_none();
            for ip in locator.configured.iter().map(|it| it.ip().to_canonical()) {
                let was_attached = before.contains(&ip)
                    || lost_networks.iter().any(|it| !is_default(*it) && it.contains(&ip));
                if was_attached || self.filter.is_attached(ip) {
                    self.endpoints.once_attached.insert(ip);
                } else if is_current && !is_literal && self.is_rival_answer(locator, ip) {
                    addresses.rivals.insert((peer.name.clone(), ip));
                } else if is_current {
                    addresses.certain.insert(ip);
                }
            }
            match locator.path().filter(|_| is_up) {
                Some(path) => _ = addresses.certain.insert(path.remote.ip().to_canonical()),
                None => addresses.possible.extend(locator.ips()),
            }
        }
        addresses.rivals.iter().for_each(|(_, ip)| _ = addresses.possible.remove(ip));
        for (name, ip) in addresses.rivals.difference(&self.endpoints.addresses.rivals) {
            let name = Plain(name);
            self.log.refusal(
                now,
                format_args!(
                    "{name}: calling it at {ip} outside the overlay, though that is in another node's network"
                ),
            );
        }
        self.remember_reached();
        if addresses.rivals != self.endpoints.addresses.rivals {
            self.kernel.set_bypassed(addresses.rivals.iter().map(|it| it.1).collect());
        }
        if addresses != self.endpoints.addresses {
            self.endpoints.addresses = addresses;
            self.endpoints.contested.clone().into_iter().for_each(|node| self.read_record(now, node));
        }
    }
}
