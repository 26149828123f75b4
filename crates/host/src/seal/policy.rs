//! Decides which destinations are sealed, and by which ways packets for them may still leave. Nothing here does I/O.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_packet::is_default;

use crate::memory::{OwnRoute, OwnWays};
use crate::prefix::{outwards, within};

/// What the daemon wants kept off the host's other routes. No default route is among these prefixes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Overlay {
    /// Other nodes' prefixes, the node's own addresses with their networks, and what it shares with other nodes.
    pub sealed: BTreeSet<IpNet>,
    /// Other nodes' prefixes that an encrypted peer is in. The host itself must still answer callers from there, so
    /// these are sealed only for what it forwards.
    pub around_peers: BTreeSet<IpNet>,
    /// The networks behind this node. They are sealed only for what has come out of the overlay.
    pub announced: BTreeSet<IpNet>,
    /// The networks in `announce_via_default`. Only longer prefixes inside them are sealed.
    pub via_default: BTreeSet<IpNet>,
    /// The networks on the host's interfaces.
    pub attached: BTreeSet<IpNet>,
    /// The interfaces of `interface` peers.
    pub tunnels: BTreeSet<String>,
}

/// One next hop of a route of the host's own.
#[derive(Clone, Debug, PartialEq)]
pub struct HostRoute<'a> {
    pub prefix: IpNet,
    pub interface: &'a str,
    pub gateway: Option<IpAddr>,
    /// It is in the main table beside the daemon's routes, so a longer prefix of the overlay's wins over it.
    pub is_rival: bool,
}

impl Overlay {
    fn classes(&self) -> [&BTreeSet<IpNet>; 3] {
        [&self.sealed, &self.around_peers, &self.announced]
    }

    fn covers(&self, prefix: IpNet) -> bool {
        outwards(prefix).any(|around| self.classes().iter().any(|class| class.contains(&around)))
    }

    fn overlaps(&self, prefix: IpNet) -> bool {
        self.covers(prefix) || self.classes().iter().any(|class| within(class, prefix).next().is_some())
    }

    /// All the prefixes that the host's routes are compared with.
    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        self.classes().into_iter().flatten().copied()
    }

    /// A default route is never a network's own way. Nor is a route around another node's prefix that the daemon's own
    /// route is meant to hide. Every other route of the host's is, for the sealed addresses that it covers.
    ///
    /// `in_vrfs` are the interfaces whose addresses have nothing to do with the overlay's.
    pub fn own_ways<'a>(&self, routes: &[HostRoute<'a>], in_vrfs: impl Iterator<Item = &'a str>) -> OwnWays {
        let (defaults, routes): (Vec<_>, Vec<_>) = routes.iter().partition(|it| is_default(it.prefix));
        let uplinks: BTreeSet<_> = defaults.iter().map(|it| it.interface.to_owned()).collect();
        // Another routing daemon may use the same tunnels, and must be able to change its routes while this one is down.
        let exempt: BTreeSet<_> =
            self.tunnels.difference(&uplinks).cloned().chain(in_vrfs.map(Into::into)).collect();
        let mut own = BTreeSet::new();
        for route in routes.into_iter().filter(|it| !exempt.contains(it.interface)) {
            let networks = if route.is_rival && !self.covers(route.prefix) {
                within(&self.announced, route.prefix).chain(within(&self.attached, route.prefix)).collect()
            } else {
                vec![route.prefix]
            };
            // To nftables, a route by a gateway of the other IP version looks like one without a gateway.
            let gateway = route.gateway.filter(|it| it.is_ipv4() == route.prefix.addr().is_ipv4());
            let networks = networks.into_iter().filter(|&network| self.overlaps(network));
            own.extend(networks.map(|network| OwnRoute {
                network,
                interface: route.interface.into(),
                gateway,
            }));
        }
        OwnWays { routes: own, uplinks, exempt }
    }
}
