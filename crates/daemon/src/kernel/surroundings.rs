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
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_packet::is_default;
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::RouteType;

use super::mirror::{LOCAL_TABLE, Mirror, Route};
pub use super::prefix::outwards;
use super::routes::Routes;
use super::{KernelThread, bypass, lookup};
use crate::forward::Plane;

/// An interface's table is this plus its index, which is never 0.
const FIRST_TABLE: u32 = bypass::TABLE;
const READ_EVERY: Span = Span::secs(5);
/// The main table may be huge, so a read is followed by a rest of so many times the processor time that it took: the
/// first if there is a new question, and otherwise the second.
const REST_PER_NEW_READ: u64 = 30;
const REST_PER_READ: u64 = 300;
/// Each takes rules for every peer. The widest count.
const MAX_WIDE: usize = 16;

/// An interface, and the neighbour on it unless it has only one.
type Hop = (u32, Option<IpAddr>);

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

#[derive(Default)]
pub struct Surroundings {
    scope: Scope,
    mirror: Mirror,
    /// The prefixes that this node's networks have sent packets for, with the hops that those have lately come from.
    senders: BTreeMap<IpNet, BTreeSet<Hop>>,
    /// The node's networks inside other nodes' prefixes, each with the length of the host's own route to it.
    pub covered: BTreeMap<IpNet, u8>,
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
}

impl KernelThread {
    /// Takes what the forwarding threads have seen of prefixes that may not be in this node's networks.
    pub(super) fn follow_returning(&mut self, plane: &Plane) {
        for (prefix, source) in plane.snapshot.load().prefixes.take_returning() {
            let Some(source) = source else {
                self.routes.add_returning(prefix);
                continue;
            };
            if !self.routes.returning.contains(&prefix)
                && let Some((index, gateway)) = lookup::next_hop(&mut self.requests, source)
            {
                let hops = self.surroundings.senders.entry(prefix).or_default();
                hops.extend([(index, gateway.or(Some(source))), (index, None)]);
                self.surroundings.is_behind = true;
            }
        }
    }

    /// Call it before routes are installed.
    pub(super) fn review_surroundings(&mut self, now: Time) -> io::Result<()> {
        let peers = self.config.peers.iter().filter_map(|peer| self.host.interfaces.get(peer.interface()?));
        let peers: BTreeSet<_> = peers
            .take_while(|_| !self.steering.rules.passage_tables.is_empty())
            .map(|found| found.index)
            .collect();
        let passage_tables =
            if peers.is_empty() { BTreeSet::new() } else { self.steering.rules.passage_tables.clone() };
        let it = &mut self.surroundings;
        it.is_behind |= (&passage_tables, &peers) != (&it.scope.passage_tables, &it.scope.peers)
            || !passage_tables.is_empty() && self.routes.backlog() > 0;
        if self.routes.backlog() == 0 && now < it.due() {
            return Ok(());
        }
        let (covered, left) = (self.routes.covered_networks(), self.routes.left_to_networks());
        let attached = self.host.filter.attached.iter().filter(|&&network| self.routes.has(network));
        let shared: BTreeSet<_> = attached.chain(&self.backing.shared).copied().collect();
        let inside = &left | &shared;
        let in_question =
            covered.iter().chain(&inside).chain(self.backing.prefixes()).chain(it.senders.keys());
        let around: BTreeSet<_> = in_question.copied().flat_map(outwards).collect();
        it.is_behind |= !around.is_subset(&it.scope.around) || !inside.is_subset(&it.scope.inside);
        it.scope = Scope { device: self.device, around, inside, passage_tables, peers };
        if now >= it.due() {
            let before = sys::thread_time();
            it.mirror
                .read(&mut self.requests, &it.scope.tables(), |route| it.scope.has(route, &self.routes))?;
            (it.last_read, it.spent, it.is_behind) = (now, sys::thread_time() - before, false);
        }

        let mut ways = BTreeMap::<_, Vec<&Route>>::new();
        for (route, _) in it.mirror.routes().filter(|(route, _)| it.scope.is_way(route)) {
            ways.entry(route.prefix).or_default().push(route);
        }
        let way = |prefix| outwards(prefix).find_map(|around| ways.get_key_value(&around));
        let length = |network| way(network).map_or(0, |(prefix, _)| prefix.prefix_len());
        it.covered = covered.into_iter().map(|network| (network, length(network))).collect();
        self.routes.keep_clear_of(it.covered.iter().map(|(&network, &length)| (network, length)));

        let mut own = BTreeMap::new();
        for &prefix in &shared {
            for (&part, routes) in ways.range(prefix..=prefix.broadcast().into()) {
                let is_local = |route: &&Route| route.table == LOCAL_TABLE;
                own.insert(part, part == prefix && routes.iter().any(is_local));
            }
            own.extend(
                self.config.addresses.iter().any(|it| prefix == it.addr().into()).then_some((prefix, true)),
            );
        }
        let has_wider = |prefix: IpNet| {
            let via_default = &self.config.announce_via_default;
            let routes = |prefix| ways.get(&prefix).into_iter().flatten();
            let ports = routes(prefix).filter(|it| it.table == MAIN_TABLE && it.is_connected());
            // A route by a router on the LAN's own port goes with that port.
            let is_apart = |wider: &&Route| {
                wider.gateway.is_none() || ports.clone().all(|it| it.interface != wider.interface)
            };
            outwards(prefix).any(|it| {
                !is_default(it) && (via_default.contains(&it) || it != prefix && routes(it).any(is_apart))
            })
        };
        self.backing.follow(now, own, has_wider);

        // The host's own route to just that prefix says that it is really there, so nothing will be sent back.
        let routers = |prefix| {
            let routes = way(prefix).filter(|it| *it.0 != prefix).into_iter().flat_map(|it| it.1);
            let hops = routes.filter_map(|route| Some((route.interface?, route.gateway)));
            hops.filter(|&(index, gateway)| gateway.is_some() || self.interfaces.is_tunnel(index))
        };
        if !it.is_behind {
            for (prefix, hops) in std::mem::take(&mut it.senders) {
                if self.routes.has(prefix) && routers(prefix).any(|hop| hops.contains(&hop)) {
                    self.routes.add_returning(prefix);
                }
            }
        }
        let (mut returns, mut interfaces) = (BTreeMap::new(), BTreeSet::new());
        for &prefix in &left {
            for (index, _) in routers(prefix) {
                let inside = prefix..=prefix.broadcast().into();
                let longer =
                    ways.range(inside.clone()).map(|it| it.0).chain(self.routes.served().range(inside));
                returns.extend(longer.map(|&longer| ((FIRST_TABLE + index, longer), RouteType::Throw)));
                returns.entry((FIRST_TABLE + index, prefix)).or_insert(RouteType::Unicast);
                interfaces.insert(index);
            }
        }
        let named = |index| Some((self.interfaces.name(index)?.to_owned(), FIRST_TABLE + index));
        let to_routers: Vec<_> = interfaces.into_iter().filter_map(named).collect();

        let wide = it.mirror.routes().filter(|(route, _)| it.scope.is_wide(route, &self.routes));
        let wide: BTreeSet<_> = wide.map(|(route, _)| (route.prefix.prefix_len(), route.prefix)).collect();
        let mut wide: Vec<_> = wide.into_iter().take(MAX_WIDE).map(|it| it.1).collect();
        wide.sort_by_key(|it| Reverse(it.prefix_len()));

        if returns != self.fence.returns
            || self.routes.own_pieces() != self.fence.own
            || self.backing.guards(&self.routes) != self.fence.backing
        {
            self.fence.returns = returns;
            self.raise_fence(now)?;
        }
        let intent = &mut self.steering.rules.intent;
        if (&to_routers, &wide) != (&intent.to_routers, &intent.wide) {
            (intent.to_routers, intent.wide) = (to_routers, wide);
            self.mend_rules(now)?;
        }
        Ok(())
    }
}
