//! What a host needs in order to use an exit node, which is one that announces a default route.
//!
//! In the main table such a route would either lose to the host's own, or take the tunnels' datagrams too. So it goes to
//! [`tables::EXIT`], where [`super::rules`] look just before they would take the host's default route. [`super::steering`] says
//! which packets pass it by.
//!
//! With a `table` of the operator's, the rules are the operator's too. The route then goes there like any other.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_packet::is_default;
use netlink_packet_route::AddressFamily;

use super::interfaces::Interfaces;
use super::netlink::family;
use super::prefix::outwards;
use super::routes::Routes;
use crate::tables;

/// Each takes a rule, and the kernel tries those in turn. Only marks lead answers from any further address past the exit.
const MAX_ADDRESSES: usize = 256;
/// Each takes a rule for each of those. Any further one wins only over default routes.
const MAX_SIEVES: usize = 32;

#[derive(Clone, Default, PartialEq)]
pub struct Exit {
    /// The default routes that are the overlay's, whether or not their nodes are reachable, and the guarded prefixes that a peer may be in.
    pub defaults: Vec<IpNet>,
    /// The host's addresses outside the overlay.
    pub addresses: Vec<IpAddr>,
    /// Those of them that the node announces, and that are on no LAN. Their own calls belong to the overlay.
    pub announced: Vec<IpAddr>,
    /// The guarded prefixes that a peer is in, the longest first, but for those inside the node's own networks.
    pub sieves: Vec<IpNet>,
    /// The tables and networks of the `throw` routes, which leave those networks to the host's other routes.
    pub holes: Vec<(u32, IpNet)>,
}

impl Exit {
    /// `endpoints` are the addresses of encrypted peers.
    pub fn new(
        routes: &Routes,
        config: &Config,
        interfaces: &Interfaces,
        device: u32,
        endpoints: &BTreeSet<IpAddr>,
    ) -> Self {
        let defaults = routes.defaults();
        if defaults.is_empty() {
            return Self::default();
        }
        let table = if config.table == MAIN_TABLE { tables::EXIT } else { config.table };
        let behind = config.announce.iter().filter(|&&it| is_default(it)).chain(&config.announce_via_default);
        let mut holes: Vec<_> = behind.copied().chain(config.filter.holes()).collect();
        if table != tables::EXIT {
            holes.extend(
                interfaces.networks(device, &[]).into_iter().chain(endpoints.iter().map(|&it| it.into())),
            );
            holes.extend(routes.served());
        }
        let is_served = |prefix| outwards(prefix).any(|it| routes.served().contains(&it));
        let mut sieves: Vec<_> =
            routes.sieves().filter(|&it| table == tables::EXIT && !is_served(it)).take(MAX_SIEVES).collect();
        sieves.sort_by_key(|it| Reverse(it.prefix_len()));
        holes.extend(routes.served().iter().filter(|it| sieves.iter().any(|sieve| sieve.contains(*it))));
        holes.retain(|hole| defaults.iter().any(|default| default.contains(hole)));
        // An address of the overlay's is no less so for being on another interface too.
        let is_inside = |address: &IpAddr| config.addresses.iter().any(|own| own.addr() == *address);
        let mut seen = BTreeSet::new();
        let outside = interfaces.addresses_outside(device).filter(|it| !is_inside(it) && seen.insert(*it));
        let addresses: Vec<_> = outside.take(MAX_ADDRESSES).collect();
        // A new address is found to be served only a moment later, and must not pass the exit by until then.
        let is_announced = |&it: &IpAddr| {
            (is_served(it.into()) || config.announce.contains(&it.into())) && !interfaces.is_on_lan(it)
        };
        let announced = addresses.iter().copied().filter(is_announced).collect();
        Self {
            defaults,
            addresses,
            announced,
            sieves,
            holes: holes.into_iter().map(|hole| (table, hole)).collect(),
        }
    }

    pub fn serves(&self, wanted: AddressFamily) -> bool {
        self.defaults.iter().any(|&default| family(default) == wanted)
    }

    /// The default routes alone.
    pub fn routes(&self) -> impl Iterator<Item = IpNet> {
        self.defaults.iter().copied().filter(|&it| is_default(it))
    }

    /// Whether the address's IP version has a default route.
    pub fn covers(&self, address: IpAddr) -> bool {
        self.routes().any(|it| family(it) == family(address.into()))
    }

    pub fn sieves(&self, wanted: AddressFamily) -> impl Iterator<Item = IpNet> {
        self.sieves.iter().copied().filter(move |&prefix| family(prefix) == wanted)
    }

    pub fn announced(&self, wanted: AddressFamily) -> impl Iterator<Item = IpAddr> {
        self.announced.iter().copied().filter(move |&address| family(address.into()) == wanted)
    }

    pub fn addresses(&self, wanted: AddressFamily) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().copied().filter(move |&address| family(address.into()) == wanted)
    }
}
