//! The host's own routes where those overlap other nodes' prefixes.
//!
//! Another node's wider prefix would win over a route that is wider still, so [`super::routes`] must know how long the
//! host's route to each of this node's networks is.
//!
//! A lost prefix inside one of the networks is left to that network, whose router may send its packets back. So the
//! router's interface has a table that leads those into the device, where they are dropped. A router that has sent
//! packets for a prefix by way of this host is known to do that, and is not given any.
//!
//! [`super::backing`] must know the host's routes to what it shares. And [`super::rules`] must know which wider routes would take what arrives on a peer's interface for the overlay.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::is_default;
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;

use super::backing::Backing;
use super::intent::Host;
use super::interfaces::Interfaces;
use super::mirror::{LOCAL_TABLE, Mirror, Route};
use super::netlink::Netlink;
use super::overlaps::{Hop, Overlaps, Router};
use super::prefix::outwards;
use super::routes::Routes;
use super::{lookup, tables};

const READ_EVERY: Span = Span::secs(5);
/// The main table may be huge, so a read is followed by a rest of so many times the processor time that it took: the
/// first if there is a new question, and otherwise the second.
const REST_PER_NEW_READ: u64 = 30;
const REST_PER_READ: u64 = 300;
/// Each takes rules for every peer. The widest count.
const MAX_WIDE: usize = 16;

/// Which of the host's routes matter.
#[derive(Default)]
struct Scope {
    device: u32,
    /// The prefixes that are in question, and all around them.
    around: BTreeSet<IpNet>,
    /// Those for which the routes inside them matter too.
    inside: BTreeSet<IpNet>,
    /// The tables that packets from a peer's interface try first, and those interfaces.
    passage_tables: BTreeSet<u32>,
    peers: BTreeSet<u32>,
}

impl Scope {
    fn is_way(&self, route: &Route) -> bool {
        [MAIN_TABLE, LOCAL_TABLE].contains(&route.table)
            && (self.around.contains(&route.prefix)
                || !self.inside.is_empty() && outwards(route.prefix).any(|it| self.inside.contains(&it)))
    }

    fn is_wide(&self, route: &Route, routes: &Routes) -> bool {
        self.passage_tables.contains(&route.table)
            && !is_default(route.prefix)
            && route.interface.is_none_or(|index| !self.peers.contains(&index))
            && routes.has_inside(route.prefix)
    }

    fn has(&self, route: &Route, routes: &Routes) -> bool {
        route.interface != Some(self.device) && (self.is_way(route) || self.is_wide(route, routes))
    }

    fn tables(&self) -> BTreeSet<u32> {
        let usual = [MAIN_TABLE, LOCAL_TABLE].into_iter().filter(|_| !self.around.is_empty());
        usual.chain(self.passage_tables.iter().copied()).collect()
    }

    fn is_empty(&self) -> bool {
        self.around.is_empty() && self.passage_tables.is_empty()
    }
}

/// What a review looks at, besides the overlay's prefixes.
pub struct Scene<'a> {
    pub config: &'a Config,
    pub interfaces: &'a Interfaces,
    pub host: &'a Host,
    pub device: u32,
    /// The tables that packets from a peer's interface try before the configured one.
    pub passage_tables: &'a BTreeSet<u32>,
    /// Networks that the host is about to have a route to, each with the length of that route.
    pub expected: &'a BTreeMap<IpNet, u8>,
}

#[derive(Default)]
pub struct Surroundings {
    scope: Scope,
    mirror: Mirror,
    /// The prefixes that this node's networks have sent packets for, with the hops that those have lately come from.
    senders: BTreeMap<IpNet, BTreeSet<Router>>,
    /// The node's networks inside other nodes' prefixes, each with the length of the host's own route to it.
    pub covered: BTreeMap<IpNet, u8>,
    /// The lost prefixes that are left to routers which may send them back.
    pub left: Vec<(IpNet, Router)>,
    /// See [`Overlaps::returns`].
    pub returns: BTreeMap<(u32, IpNet), bool>,
    /// The names of those routers' interfaces, each with its table.
    pub to_routers: Vec<(String, u32)>,
    /// The routes that lie around prefixes of the overlay and lead to no peer, the longest first.
    pub wide: Vec<IpNet>,
    last_read: Time,
    spent: Span,
    is_behind: bool,
}

impl Surroundings {
    pub fn due(&self) -> Time {
        match self.is_behind {
            true => self.last_read + self.spent * REST_PER_NEW_READ,
            false if self.scope.is_empty() => Time::NEVER,
            false => self.last_read + READ_EVERY.max(self.spent * REST_PER_READ),
        }
    }

    pub fn invalidate(&mut self) {
        self.is_behind = true;
    }

    pub fn notice(&mut self, notice: &Message, routes: &Routes) {
        if !self.scope.is_empty() {
            self.is_behind |= self.mirror.notice(notice, |route| self.scope.has(route, routes));
        }
    }

    /// Takes the forwarding threads' word that the prefix may not be in this node's networks, as `source` has sent a packet for it here.
    pub fn add_sender(
        &mut self,
        netlink: &mut Netlink,
        routes: &mut Routes,
        prefix: IpNet,
        source: Option<IpAddr>,
    ) {
        let Some(source) = source else { return routes.add_returning(prefix) };
        if !routes.returning.contains(&prefix)
            && let Some((index, gateway)) = lookup::next_hop(netlink, source)
        {
            self.senders
                .entry(prefix)
                .or_default()
                .extend([(index, gateway.or(Some(source))), (index, None)]);
            self.is_behind = true;
        }
    }

    /// Tells `routes` and `backing` what they must know, before routes are installed. Returns false if nothing was due.
    pub fn review(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        scene: Scene,
        routes: &mut Routes,
        backing: &mut Backing,
    ) -> io::Result<bool> {
        let Scene { config, interfaces, host, device, passage_tables, expected } = scene;
        let peers = config.peers.iter().filter_map(|peer| host.interfaces.get(peer.interface()?));
        let peers: BTreeSet<_> =
            peers.take_while(|_| !passage_tables.is_empty()).map(|found| found.index).collect();
        let passage_tables = if peers.is_empty() { BTreeSet::new() } else { passage_tables.clone() };
        self.is_behind |= (&passage_tables, &peers) != (&self.scope.passage_tables, &self.scope.peers)
            || !passage_tables.is_empty() && routes.backlog() > 0;
        if routes.backlog() == 0 && now < self.due() {
            return Ok(false);
        }
        let (covered, left) = (routes.covered_networks(), routes.left_to_networks());
        let attached = host.filter.attached.iter().filter(|&&network| routes.has(network));
        let shared: BTreeSet<_> = attached.chain(&backing.shared).copied().collect();
        let inside = &left | &shared;
        let in_question = covered.iter().chain(&inside).chain(backing.prefixes()).chain(self.senders.keys());
        let around: BTreeSet<_> = in_question.copied().flat_map(outwards).collect();
        self.is_behind |= !around.is_subset(&self.scope.around) || !inside.is_subset(&self.scope.inside);
        self.scope = Scope { device, around, inside, passage_tables, peers };
        if now >= self.due() {
            let before = sys::thread_time();
            self.mirror.read(netlink, &self.scope.tables(), |route| self.scope.has(route, routes))?;
            (self.last_read, self.spent, self.is_behind) = (now, sys::thread_time() - before, false);
        }
        let overlaps = self.overlaps(interfaces);

        let length = |network| overlaps.length(network).max(expected.get(&network).copied().unwrap_or(0));
        self.covered = covered.into_iter().map(|network| (network, length(network))).collect();
        routes.keep_clear_of(self.covered.iter().map(|(&network, &length)| (network, length)));

        let addresses =
            config.addresses.iter().map(|it| IpNet::from(it.addr())).filter(|it| shared.contains(it));
        let own = shared.iter().flat_map(|&it| overlaps.parts(it)).chain(addresses.map(|it| (it, true)));
        backing.follow(now, own.collect(), |it| overlaps.has_wider(it, &config.announce_via_default));

        if !self.is_behind {
            for (prefix, hops) in std::mem::take(&mut self.senders) {
                if routes.has(prefix) && overlaps.routers(prefix).any(|router| hops.contains(&router)) {
                    routes.add_returning(prefix);
                }
            }
        }
        self.left =
            left.iter().flat_map(|&prefix| overlaps.routers(prefix).map(move |it| (prefix, it))).collect();
        self.returns = overlaps.returns(&left, routes.served());
        let named = |index| Some((interfaces.name(index)?.to_owned(), tables::for_routers_on(index)));
        self.to_routers =
            BTreeSet::from_iter(self.returns.keys().map(|it| it.0)).into_iter().filter_map(named).collect();

        let wide = self.mirror.routes().filter(|(route, _)| self.scope.is_wide(route, routes));
        let wide: BTreeSet<_> = wide.map(|(route, _)| (route.prefix.prefix_len(), route.prefix)).collect();
        self.wide = wide.into_iter().take(MAX_WIDE).map(|it| it.1).collect();
        self.wide.sort_by_key(|it| Reverse(it.prefix_len()));
        Ok(true)
    }

    fn overlaps(&self, interfaces: &Interfaces) -> Overlaps {
        let hop = |route: &Route| Hop {
            interface: route.interface,
            gateway: route.gateway,
            is_local: route.table == LOCAL_TABLE,
            is_connected: route.table == MAIN_TABLE && route.is_connected(),
            is_tunnel: route.interface.is_some_and(|index| interfaces.is_tunnel(index)),
        };
        let ways = self.mirror.routes().filter(|(route, _)| self.scope.is_way(route));
        ways.map(|(route, _)| (route.prefix, hop(route))).collect()
    }
}
