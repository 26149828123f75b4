//! Decides which destinations are sealed, and by which ways packets for them may still leave. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_packet::{closest_around, is_default};

use crate::memory::{OwnRoute, OwnWays};
use crate::prefix::{outwards, within, without};
use crate::remotes::Outer;

/// Each takes two rules, and the kernel tries those in turn. The widest of each IP version count.
const MAX_BARRIERS: usize = 16;

/// What the daemon wants kept off the host's other routes. No default route is among these prefixes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Overlay {
    /// Other nodes' prefixes, the node's own addresses with their networks, and what it shares with other nodes.
    pub sealed: BTreeSet<IpNet>,
    /// The ranges as they are written.
    pub ranges: BTreeSet<IpNet>,
    /// The sealed prefixes that only a range asks for, each with that range.
    pub for_ranges: BTreeMap<IpNet, IpNet>,
    /// Other nodes' prefixes that an encrypted peer is in. The host itself must still answer callers from there, so
    /// these are sealed only for what it forwards.
    pub around_peers: BTreeSet<IpNet>,
    /// The networks behind this node. They are sealed only for what has come out of the overlay.
    pub announced: BTreeSet<IpNet>,
    /// The networks in `announce_via_default`. Only longer prefixes inside them are sealed.
    pub via_default: BTreeSet<IpNet>,
    /// The networks on the host's interfaces.
    pub attached: BTreeSet<IpNet>,
    /// The addresses of encrypted peers.
    pub peers: BTreeSet<IpAddr>,
    /// The announced networks that are in `announce_table`, or that the host has had another way to than by its default gateway.
    pub direct: BTreeSet<IpNet>,
    /// The daemon's routes are in the main table, where they hide the host's wider ones.
    pub is_in_main_table: bool,
    /// The interfaces of `interface` peers.
    pub tunnels: BTreeSet<String>,
    /// Their outer packets that go to a sealed address.
    pub outer: BTreeSet<Outer>,
    /// The sealed networks that may call the host outside the overlay over TCP, each with the address that it may call.
    pub callers: Vec<(IpNet, IpAddr)>,
}

/// One next hop of a route of the host's own.
#[derive(Clone, Debug, PartialEq)]
pub struct HostRoute<'a> {
    pub prefix: IpNet,
    pub interface: &'a str,
    pub gateway: Option<IpAddr>,
    /// It is in the main table.
    pub is_main: bool,
}

impl HostRoute<'_> {
    /// To nftables, a route by a gateway of the other IP version looks like one without a gateway.
    pub fn next_hop(&self) -> Option<IpAddr> {
        self.gateway.filter(|it| it.is_ipv4() == self.prefix.addr().is_ipv4())
    }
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
    /// route is meant to hide, nor a wider route to the default gateway for a network that lies elsewhere. Every other
    /// route of the host's is, for the sealed addresses that it covers.
    ///
    /// `in_vrfs` are the interfaces whose addresses have nothing to do with the overlay's.
    pub fn own_ways<'a>(&self, routes: &[HostRoute<'a>], in_vrfs: impl Iterator<Item = &'a str>) -> OwnWays {
        let (defaults, routes): (Vec<_>, Vec<_>) = routes.iter().partition(|it| is_default(it.prefix));
        let mut ways = OwnWays::default();
        for route in &defaults {
            ways.uplinks.insert(route.interface.into());
            match route.next_hop() {
                Some(gateway) => ways.gateways.insert((route.interface.into(), gateway)),
                None => ways.direct_uplinks.insert(route.interface.into()),
            };
        }
        // Another routing daemon may use the same tunnels, and must be able to change its routes while this one is down.
        ways.exempt =
            self.tunnels.difference(&ways.uplinks).cloned().chain(in_vrfs.map(Into::into)).collect();
        let is_upstream = |route: &HostRoute| {
            route.is_main
                && defaults.iter().any(|it| (it.interface, it.gateway) == (route.interface, route.gateway))
        };
        let elsewhere =
            self.elsewhere(routes.iter().filter(|it| it.is_main && !is_upstream(it)).map(|it| it.prefix));
        for route in routes.into_iter().filter(|it| !ways.exempt.contains(it.interface)) {
            let is_rival = route.is_main && self.is_in_main_table;
            let mut networks = if is_rival { self.won_by(route.prefix) } else { vec![route.prefix] };
            if is_upstream(route) {
                let holes: BTreeSet<_> =
                    within(&elsewhere, route.prefix).filter(|&it| it != route.prefix).collect();
                networks.retain(|&network| outwards(network).all(|it| !holes.contains(&it)));
                networks = without(&networks.into_iter().collect(), &holes);
            }
            let own =
                |network| OwnRoute { network, interface: route.interface.into(), gateway: route.next_hop() };
            ways.routes.extend(networks.into_iter().filter(|&network| self.overlaps(network)).map(own));
        }
        ways
    }

    /// What a route of the host's leads to, if it is in the same table as the overlay's. It wins over a prefix or a range
    /// around it. It loses to the prefixes inside it, except in this node's own networks.
    fn won_by(&self, route: IpNet) -> Vec<IpNet> {
        let is_covered = self.covers(route) || closest_around(&self.ranges, route).is_some();
        let own = [&self.announced, &self.attached];
        if is_covered && own.iter().any(|it| closest_around(it, route).is_some()) {
            return vec![route];
        }
        let mut won = Vec::from_iter(own.into_iter().flat_map(|it| within(it, route)));
        if is_covered {
            let beats =
                |it: &IpNet| *it != route && !self.for_ranges.get(it).is_some_and(|it| it.contains(&route));
            let longer = within(&self.sealed, route).chain(within(&self.around_peers, route)).filter(beats);
            won.extend(without(&[route].into(), &longer.collect()));
        }
        won
    }

    /// The sealed addresses that the host reaches by a router. The seal lets them go to a new router too, which it cannot
    /// tell from a new default gateway. So rules keep them off the default route, should their guards be flushed.
    pub fn barriers(&self, ways: &OwnWays) -> Vec<IpNet> {
        let routed = ways.routes.iter().filter(|it| it.gateway.is_some()).map(|it| it.network);
        let sealed_part = |network| {
            let closest =
                outwards(network).find(|it| self.sealed.contains(it) || self.via_default.contains(it));
            let whole = closest.filter(|it| !self.via_default.contains(it)).map(|_| network);
            IpNet::aggregate(&without(
                &within(&self.sealed, network).chain(whole).collect(),
                &self.via_default,
            ))
        };
        let mut all = Vec::from_iter(IpNet::aggregate(&routed.collect()).into_iter().flat_map(sealed_part));
        // A tunnel may take a default route to its peer.
        all.retain(|it| self.peers.range(it.network()..=it.broadcast()).next().is_none());
        all.sort_by_key(IpNet::prefix_len);
        let (v4, v6): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.addr().is_ipv4());
        [v4, v6].into_iter().flat_map(|it| it.into_iter().take(MAX_BARRIERS)).collect()
    }

    /// What of the host's own networks does not lie behind the default gateway, given the routes that lead elsewhere now.
    fn elsewhere(&self, routes: impl Iterator<Item = IpNet>) -> BTreeSet<IpNet> {
        let is_own = |&prefix: &IpNet| {
            [&self.announced, &self.attached].into_iter().any(|set| {
                outwards(prefix).any(|it| set.contains(&it)) || within(set, prefix).next().is_some()
            })
        };
        routes.filter(is_own).chain(self.direct.iter().copied()).collect()
    }
}
