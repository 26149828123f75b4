//! The networks behind this node, and whether the host still has a way to each.
//!
//! One in `announce` is suspended while the host's way to it is worse than it has been. One that never had a way
//! is announced all the same, as the host may translate its addresses. `announce_table` lists more.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, Record, Span, Time};
use neap_packet::{Filter, is_default};
use netlink_packet_route::RouteNetlinkMessage as Message;

use super::interfaces::Interfaces;
use super::mirror::{GONE_AFTER_DUMPS, Mirror, Route};
use super::netlink::Netlink;
use crate::config::{Config, MAIN_TABLE};
use crate::state::Way;
use crate::sys;

const LOCAL_TABLE: u32 = libc::RT_TABLE_LOCAL as u32;
/// Every change goes to every node, so a table that churns is reviewed no more often than this.
const REVIEW_EVERY: Span = Span::secs(1);
/// The kernel gives a table only whole, and it may hold all the Internet's routes. So a read is followed by a rest of
/// this many times the processor time that it took.
const REST_PER_READ: u64 = 30;
/// A network from `announce_table` whose interface has been down or gone for this long has left the overlay.
const LAPSE: Span = Span::secs(24 * 3600);

/// Which of the host's routes matter.
#[derive(Default, PartialEq)]
struct Scope {
    /// Those of `announce` that need a way.
    announce: BTreeSet<IpNet>,
    announce_table: Option<u32>,
    /// What this node would refuse from others, the default route above all, it does not offer them from that table.
    filter: Filter,
}

impl Scope {
    fn tables(&self) -> BTreeSet<u32> {
        let usual = [MAIN_TABLE, LOCAL_TABLE].into_iter().filter(|_| !self.announce.is_empty());
        usual.chain(self.announce_table).collect()
    }

    fn inside(&self, prefix: IpNet) -> impl Iterator<Item = IpNet> {
        self.announce.range(prefix..=prefix.broadcast().into()).copied()
    }

    fn overlapping(&self, prefix: IpNet) -> impl Iterator<Item = IpNet> {
        let around = std::iter::successors(prefix.supernet(), IpNet::supernet);
        self.inside(prefix).chain(around.filter(|it| self.announce.contains(it)))
    }

    /// The networks that the route leads to, or to a part of. The host's own address is no way to its LAN.
    fn reached_by(&self, route: &Route) -> Vec<IpNet> {
        match route.table {
            MAIN_TABLE => self.overlapping(route.prefix).collect(),
            LOCAL_TABLE => self.inside(route.prefix).collect(),
            _ => Vec::new(),
        }
    }

    fn lists(&self, route: &Route) -> bool {
        Some(route.table) == self.announce_table && self.filter.check(route.prefix).is_ok()
    }

    fn has(&self, route: &Route) -> bool {
        self.lists(route) || !self.reached_by(route).is_empty()
    }
}

#[derive(Default)]
pub struct Subnets {
    scope: Scope,
    mirror: Mirror,
    /// The best way that the host has had to each network in `announce`.
    pub ways: BTreeMap<IpNet, Way>,
    suspended: BTreeSet<IpNet>,
    wayless: BTreeSet<IpNet>,
    /// What is announced from the table, and the interface that leads there.
    listed: BTreeMap<IpNet, Option<u32>>,
    /// What has left the table with its interface, and when.
    lapsed: BTreeMap<IpNet, (u32, Time)>,
    /// The parts of the announced networks that the host has a way to.
    pub served: BTreeSet<IpNet>,
    /// The interfaces that the working routes lead to.
    relied_on: BTreeSet<u32>,
    /// The interfaces that have lately lost an address, and perhaps their routes with it.
    stripped: BTreeSet<u32>,
    /// The mirror or an interface has changed since the last review.
    changed: bool,
    next_review: Time,
    reads_due: u8,
    /// How many more reads may follow those, if the table does not stand still for them.
    retries: u8,
    next_read: Time,
    overfull: bool,
}

impl Subnets {
    pub fn new(ways: BTreeMap<IpNet, Way>) -> Self {
        Self { ways, ..Self::default() }
    }

    pub fn notice(&mut self, notice: &Message) {
        let is_in_doubt = match notice {
            Message::NewRoute(route) => self.mirror.may_replace(route),
            Message::NewLink(link) | Message::DelLink(link) => {
                self.mirror.routes().any(|(route, _)| route.interface == Some(link.header.index))
            }
            Message::DelAddress(address) => {
                self.stripped.extend(self.scope.announce_table.map(|_| address.header.index));
                // It may have been the source of a route on any interface.
                true
            }
            _ => false,
        };
        if is_in_doubt {
            self.invalidate();
        }
        self.changed |= match notice {
            Message::NewRoute(_) | Message::DelRoute(_) => {
                self.mirror.notice(notice, |route| self.scope.has(route))
            }
            Message::NewRule(_) | Message::DelRule(_) => false,
            _ => !self.scope.tables().is_empty(),
        };
    }

    /// Says that routes may have gone without notice. The kernel tells of an interface first and removes its routes
    /// afterwards, so that takes two reads.
    pub fn invalidate(&mut self) {
        if !self.scope.tables().is_empty() {
            (self.reads_due, self.retries) = (2, GONE_AFTER_DUMPS);
        }
    }

    /// The failure of an interface does not wait its turn, as a standby may be waiting.
    pub fn due(&self, interfaces: &Interfaces) -> Time {
        if !self.relied_on.iter().all(|&index| interfaces.is_running(index)) {
            return Time(0);
        }
        let lapses = self.lapsed.values().map(|&(_, since)| since + LAPSE);
        let read = (self.reads_due > 0).then_some(self.next_read.max(self.next_review));
        lapses.chain(read).chain(self.changed.then_some(self.next_review)).min().unwrap_or(Time::NEVER)
    }

    fn read(&mut self, now: Time, netlink: &mut Netlink) -> io::Result<()> {
        let before = sys::thread_time();
        let settled = self.mirror.read(netlink, &self.scope.tables(), |route| self.scope.has(route))?;
        self.next_read = now + (sys::thread_time() - before) * REST_PER_READ;
        if settled || self.reads_due > 1 || self.retries == 0 {
            self.reads_due -= 1;
        } else {
            self.retries -= 1;
        }
        Ok(())
    }

    pub fn refresh(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        interfaces: &Interfaces,
        device: u32,
    ) -> io::Result<()> {
        let exempt = |it: &IpNet| {
            let is_own = config.addresses.iter().any(|own| *it == own.addr().into());
            is_default(*it) || is_own || config.announce_via_default.contains(it)
        };
        let announce = config.announce.iter().copied().filter(|it| !exempt(it)).collect();
        let filter = config.announce_table.map(|_| config.filter.clone()).unwrap_or_default();
        let scope = Scope { announce, announce_table: config.announce_table, filter };
        if scope != self.scope {
            (self.scope, self.next_read) = (scope, now);
            (self.reads_due, self.retries) = (self.reads_due.max(1), GONE_AFTER_DUMPS);
        }
        if self.reads_due > 0 && now >= self.next_read {
            self.read(now, netlink)?;
        }
        (self.changed, self.next_review) = (false, now + REVIEW_EVERY);

        // Another daemon may copy our routes into a table, and announcing those would draw traffic into a hole.
        let place = |route: &Route| (route.table, route.prefix);
        let copies = self.mirror.routes().filter(|it| it.0.interface == Some(device));
        let copies: BTreeSet<_> = copies.map(|it| place(it.0)).collect();
        let routes = self.mirror.routes().filter(|it| !copies.contains(&place(it.0)));
        let works = |route: &Route| route.interface.is_none_or(|index| interfaces.is_running(index));
        let routes: Vec<_> = routes.map(|(route, alive)| (*route, alive && works(route))).collect();
        self.relied_on = routes.iter().filter(|it| it.1).filter_map(|it| it.0.interface).collect();
        self.served = config.announce_via_default.iter().copied().filter(|&it| !is_default(it)).collect();
        self.review_announce(&routes, interfaces);
        self.review_table(now, &routes, config, interfaces);
        if self.reads_due == 0 {
            self.stripped.clear();
        }
        Ok(())
    }

    fn review_announce(&mut self, routes: &[(Route, bool)], interfaces: &Interfaces) {
        let (defaults, routes): (Vec<_>, Vec<_>) = routes.iter().partition(|it| is_default(it.0.prefix));
        let is_upstream = |route: &Route| {
            let same =
                |it: &&(Route, bool)| (it.0.interface, it.0.gateway) == (route.interface, route.gateway);
            route.gateway.is_some() && defaults.iter().any(same)
        };
        let raise = |ways: &mut BTreeMap<_, Way>, network, way: Way| {
            ways.entry(network).and_modify(|best| *best = way.max(*best)).or_insert(way);
        };
        self.ways.retain(|network, _| self.scope.announce.contains(network));
        for network in interfaces.dead_networks().flat_map(|it| self.scope.overlapping(it)) {
            raise(&mut self.ways, network, Way::Direct);
        }
        let mut present = BTreeMap::new();
        for (route, alive) in routes {
            for network in self.scope.reached_by(route) {
                let is_wider = route.prefix.prefix_len() < network.prefix_len();
                let way = if is_wider && is_upstream(route) { Way::Upstream } else { Way::Direct };
                raise(&mut self.ways, network, way);
                if *alive {
                    raise(&mut present, network, way);
                    self.served.extend((way == Way::Direct).then_some(if is_wider {
                        network
                    } else {
                        route.prefix
                    }));
                }
            }
        }

        let announce = self.scope.announce.iter().copied();
        let suspended: BTreeSet<_> =
            announce.clone().filter(|it| present.get(it) < self.ways.get(it)).collect();
        let wayless: BTreeSet<_> = announce.filter(|it| !self.ways.contains_key(it)).collect();
        let remedy = "if that is where it lies, add a route to it, or move it to `announce_via_default`";
        if let Some(lost) = some(suspended.difference(&self.suspended)) {
            tracing::warn!(
                "announce: withdrawing {lost}, as the host has lost its way there. The default route does not count; {remedy}"
            );
        }
        if let Some(found) =
            some(self.suspended.iter().filter(|it| present.contains_key(it) && !suspended.contains(it)))
        {
            tracing::info!("announce: the host has a way to {found} again");
        }
        if let Some(new) = some(wayless.difference(&self.wayless)) {
            tracing::warn!(
                "announce: the host has no route to {new}, and traffic from the overlay never takes the default route; {remedy}"
            );
        }
        (self.suspended, self.wayless) = (suspended, wayless);
    }

    fn review_table(
        &mut self,
        now: Time,
        routes: &[(Route, bool)],
        config: &Config,
        interfaces: &Interfaces,
    ) {
        let before = std::mem::take(&mut self.listed);
        let Some(table) = config.announce_table else { return self.lapsed.clear() };
        let configured: BTreeSet<_> = config.record().prefixes.into_iter().collect();
        let room = MAX_PREFIXES - configured.len();
        let mut overfull = false;
        for (route, _) in routes.iter().filter(|(route, alive)| self.scope.lists(route) && *alive) {
            if !configured.contains(&route.prefix) {
                self.listed.insert(route.prefix, route.interface);
                overfull |= self.listed.len() > room && self.listed.pop_last().is_some();
            }
        }
        if overfull && !self.overfull {
            tracing::warn!(
                "announce_table {table}: only the first {room} routes are announced, as a node may have \
                 {MAX_PREFIXES} prefixes; use shorter ones"
            );
        }
        self.overfull = overfull;
        self.served.extend(self.listed.keys().filter(|&&it| !is_default(it)));

        let gone: Vec<_> = before.iter().filter(|it| !self.listed.contains_key(it.0)).collect();
        let new = self.listed.len() + gone.len() - before.len();
        if new + gone.len() > 0 {
            tracing::info!("announce_table {table}: announcing {new} more, withdrawing {}", gone.len());
        }
        let with_interface = gone.into_iter().filter_map(|(&prefix, &index)| Some((prefix, (index?, now))));
        let with_interface = with_interface
            .filter(|(_, (index, _))| !interfaces.is_running(*index) || self.stripped.contains(index));
        self.lapsed.extend(with_interface.take(MAX_PREFIXES - self.lapsed.len()));
        self.lapsed.retain(|prefix, (_, since)| !self.listed.contains_key(prefix) && now - *since < LAPSE);
    }

    /// Every network that the node announces or has suspended, but for those behind the default route.
    pub fn networks(&self) -> impl Iterator<Item = IpNet> {
        self.scope.announce.iter().chain(self.listed.keys()).copied().filter(|&it| !is_default(it))
    }

    pub fn suspended(&self) -> Vec<IpNet> {
        self.suspended.iter().chain(self.lapsed.keys()).copied().collect()
    }

    /// What the node announces. `config` is that of the last refresh.
    pub fn record(&self, config: &Config) -> Record {
        let networks =
            config.announce.iter().filter(|it| !self.suspended.contains(it)).chain(self.listed.keys());
        config.record_with(networks.copied(), !self.suspended().is_empty())
    }
}

/// The first of some networks and the number of the rest, for the log.
fn some<'a>(mut networks: impl Iterator<Item = &'a IpNet>) -> Option<String> {
    let first = networks.next()?;
    Some(match networks.count() {
        0 => first.to_string(),
        rest => format!("{first} and {rest} more"),
    })
}
