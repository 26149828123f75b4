//! The networks behind this node, and whether the host still has a way to each.
//!
//! One in `announce` is suspended while the host has lost its [way](super::ways) there. `announce_table` lists more.
//! The kernel's tables are read every few seconds, and its notices only make that sooner.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{MAX_PREFIXES, PrefixDigest, Record, Span, Time};
use neap_packet::{Filter, is_default};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::RouteType;

use super::full_table;
use super::interfaces::Interfaces;
use super::mirror::{GONE_AFTER_DUMPS, LOCAL_TABLE, Mirror, Route};
use super::netlink::{Netlink, family};
use super::prefix::outwards;
use super::route_message::place;
use super::ways::{Found, Ways};
use super::{rules, settings};
use crate::memory::Memory;

/// Every change goes to every node, so a table that churns is reviewed no more often than this.
const REVIEW_EVERY: Span = Span::secs(1);
/// The kernel gives a table only whole, and it may hold all the Internet's routes. So a read is followed by a rest of
/// this many times the processor time that it took.
const REST_PER_READ: u64 = 30;
/// The tables are read this often even if no notice asks for it.
const CHECK_EVERY: Span = Span::secs(5);
/// But such a read waits for this many times the processor time that the last one took.
const REST_PER_CHECK: u64 = 300;

/// The index of `lo` in every namespace.
const LOOPBACK: u32 = 1;

/// Which of the host's routes matter.
#[derive(Default, PartialEq)]
struct Scope {
    /// Those of `announce` that need a way, but for the default routes.
    announce: BTreeSet<IpNet>,
    /// The default routes in `announce`, and the tables in which the host may have its own.
    exits: Vec<IpNet>,
    exit_tables: BTreeSet<u32>,
    announce_table: Option<u32>,
    /// What this node would refuse from others, it does not offer them from that table.
    filter: Filter,
}

impl Scope {
    fn tables(&self) -> BTreeSet<u32> {
        let usual = [MAIN_TABLE, LOCAL_TABLE].into_iter().filter(|_| !self.announce.is_empty());
        usual.chain(self.announce_table).chain(self.exit_tables.iter().copied()).collect()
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
            // A transparent proxy has such a route, and needs a way out of its own.
            _ if is_default(route.prefix) && route.interface == Some(LOOPBACK) => Vec::new(),
            table if is_default(route.prefix) => {
                let exits = self.exits.iter().filter(|_| self.exit_tables.contains(&table));
                exits.copied().filter(|&it| family(it) == family(route.prefix)).collect()
            }
            MAIN_TABLE => self.overlapping(route.prefix).collect(),
            LOCAL_TABLE => self.inside(route.prefix).collect(),
            _ => Vec::new(),
        }
    }

    /// A host is an exit node only if `announce` says so.
    fn lists(&self, route: &Route) -> bool {
        Some(route.table) == self.announce_table
            && !is_default(route.prefix)
            && self.filter.check(route.prefix).is_ok()
    }

    fn has(&self, route: &Route) -> bool {
        self.lists(route) || is_main_default(route) || !self.reached_by(route).is_empty()
    }
}

fn is_main_default(route: &Route) -> bool {
    route.table == MAIN_TABLE && is_default(route.prefix)
}

#[derive(Default)]
pub struct Subnets {
    scope: Scope,
    mirror: Mirror,
    ways: Ways,
    /// What is announced from `announce_table`, and what is there without a carrier.
    listed: BTreeSet<IpNet>,
    dead: BTreeSet<IpNet>,
    /// Those of `listed` that are not the host's own addresses, so that it must forward their packets.
    listed_beyond: BTreeSet<IpNet>,
    /// Those of them that the host has no route to, other than the one in `announce_table`.
    listed_routeless: BTreeSet<IpNet>,
    /// The parts of suspended networks for which the kernel still uses a route that has no carrier.
    pub stranded: BTreeSet<IpNet>,
    /// The parts of the announced networks that the host has a way to.
    pub served: BTreeSet<IpNet>,
    /// The interfaces that the working routes lead to.
    relied_on: BTreeSet<u32>,
    /// The mirror or an interface has changed since the last review.
    changed: bool,
    next_review: Time,
    reads_due: u8,
    /// How many more reads may follow those, if the table does not stand still for them.
    retries: u8,
    next_read: Time,
    next_check: Time,
    overfull: bool,
}

impl Subnets {
    pub fn recall(memory: &Memory) -> Self {
        Self { ways: Ways::recall(memory), listed: memory.listed.clone(), ..Self::default() }
    }

    pub fn remember(&self, memory: &mut Memory) {
        self.ways.remember(memory);
        memory.listed.clone_from(&self.listed);
    }

    pub fn notice(&mut self, notice: &Message) {
        // An address may have been the source of a route on any interface.
        if matches!(notice, Message::DelAddress(_)) || self.mirror.is_put_in_doubt_by(notice) {
            self.invalidate();
        }
        // A floating address may come and go between two reviews. The host's answers from it must not pass for a translator's.
        if let Message::NewRoute(route) = notice
            && let Some((LOCAL_TABLE, address)) = place(route)
            && route.header.kind == RouteType::Local
            && self.scope.announce.contains(&address)
        {
            self.ways.note_held(address);
        }
        self.changed |= match notice {
            Message::NewRoute(_) | Message::DelRoute(_) | Message::Other(_) => {
                self.mirror.notice(notice, |route| self.scope.has(route))
            }
            Message::NewRule(_) | Message::DelRule(_) => !self.scope.exits.is_empty(),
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
        let read = if self.reads_due > 0 { Time(0) } else { self.next_check };
        let read = read.max(self.next_read).max(self.next_review);
        if self.changed { self.next_review } else { read }
    }

    fn read(&mut self, now: Time, netlink: &mut Netlink) -> io::Result<()> {
        let before = sys::thread_time();
        let settled = self.mirror.read(netlink, &self.scope.tables(), |route| self.scope.has(route))?;
        let spent = sys::thread_time() - before;
        self.next_read = now + spent * REST_PER_READ;
        self.next_check = match self.scope.tables().is_empty() {
            true => Time::NEVER,
            false => now + CHECK_EVERY.max(spent * REST_PER_CHECK),
        };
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
            is_own || config.announce_via_default.contains(it)
        };
        let (exits, announce): (Vec<_>, Vec<_>) =
            config.announce.iter().filter(|it| !exempt(it)).partition(|&&it| is_default(it));
        let is_own = |source| interfaces.local_addresses().any(|it| source == IpNet::from(it));
        let exit_tables =
            if exits.is_empty() { BTreeSet::new() } else { rules::lookups(netlink, config, is_own)? };
        let scope = Scope {
            announce: announce.into_iter().collect(),
            exit_tables,
            exits,
            announce_table: config.announce_table,
            filter: config.announce_table.map(|_| config.filter.clone()).unwrap_or_default(),
        };
        if scope != self.scope {
            (self.scope, self.next_read) = (scope, now);
            (self.reads_due, self.retries) = (self.reads_due.max(1), GONE_AFTER_DUMPS);
        }
        self.reads_due = self.reads_due.max((now >= self.next_check).into());
        if self.reads_due > 0 && now >= self.next_read {
            self.read(now, netlink)?;
        }
        // A router may renew a route without notice, so one that runs out is asked for again.
        self.next_check = self.next_check.min(self.mirror.next_expiry());
        (self.changed, self.next_review) = (false, now + REVIEW_EVERY);

        // Another daemon may copy our routes into a table, and announcing those would draw traffic into a hole.
        let place = |route: &Route| (route.table, route.prefix, route.metric);
        let copies = self.mirror.routes().filter(|it| it.0.interface == Some(device));
        let copies: BTreeSet<_> = copies.map(|it| place(it.0)).collect();
        let routes = self.mirror.routes().filter(|it| !copies.contains(&place(it.0)));
        let works = |route: &Route| route.interface.is_none_or(|index| interfaces.is_running(index));
        let routes = Vec::from_iter(routes.map(|(route, alive)| (*route, alive && works(route))));
        self.relied_on = routes.iter().filter(|it| it.1).filter_map(|it| it.0.interface).collect();
        self.served = config.announce_via_default.iter().copied().filter(|&it| !is_default(it)).collect();
        let is_way_out = |route: &Route| {
            let is_looked_at = self.scope.exit_tables.contains(&route.table) && !is_default(route.prefix);
            is_looked_at && route.interface != Some(device) && works(route)
        };
        let has_full_table = |&exit: &IpNet| {
            let has_route = |address| self.mirror.look_up(netlink, address).iter().any(is_way_out);
            !routes.iter().any(|(route, alive)| *alive && self.scope.reached_by(route).contains(&exit))
                && full_table::is_present(exit.addr().is_ipv4(), has_route)
        };
        let by_full_table: Vec<_> = self.scope.exits.iter().copied().filter(has_full_table).collect();
        // No notice tells of the end of such a table, so it is looked for at every chance.
        self.changed = !by_full_table.is_empty();
        self.review_announce(&routes, &by_full_table, interfaces);
        self.find_routeless(netlink, config, device, is_own)?;
        self.review_table(&routes, config, interfaces);
        self.find_stranded(&routes);
        Ok(())
    }

    /// A route in `announce_table` forwards nothing unless a rule leads there. The main table may be too large to mirror for
    /// networks that come and go, so the kernel is asked for each one's first address.
    ///
    /// Until a prefix is announced here, the answer may be the overlay's route to another gateway. So this looks at what the
    /// last review has listed. It leaves out single addresses, which the mark would make this node give up to that gateway.
    fn find_routeless(
        &mut self,
        netlink: &mut Netlink,
        config: &Config,
        device: u32,
        is_own: impl Fn(IpNet) -> bool,
    ) -> io::Result<()> {
        let is_way = |route: &Route| !is_default(route.prefix) && route.interface != Some(device);
        let mut routeless = self.listed_beyond.clone();
        routeless.retain(|network| network.prefix_len() < network.max_prefix_len());
        routeless.retain(|network| {
            !network.hosts().take(1).any(|first| self.mirror.look_up(netlink, first).iter().any(is_way))
        });
        if let Some(table) = config.announce_table
            && !routeless.is_empty()
            && rules::lookups(netlink, config, is_own)?.contains(&table)
        {
            routeless.clear();
        }
        self.listed_routeless = routeless;
        Ok(())
    }

    fn review_announce(
        &mut self,
        routes: &[(Route, bool)],
        by_full_table: &[IpNet],
        interfaces: &Interfaces,
    ) {
        let all = self.scope.announce.iter().chain(&self.scope.exits);
        let mut networks: BTreeMap<_, _> = all.map(|&network| (network, Found::default())).collect();
        by_full_table.iter().for_each(|&exit| networks.entry(exit).or_default().has_full_table = true);
        // An address without a network around it says only where that address is.
        let tells = |dead: IpNet| {
            move |network: &IpNet| dead.prefix_len() < dead.max_prefix_len() || *network == dead
        };
        for network in interfaces.dead_networks().flat_map(|it| self.scope.overlapping(it).filter(tells(it)))
        {
            networks.entry(network).or_default().on_dead_interface = true;
        }
        let stuck = self.mirror.stuck().filter(|it| it.table == MAIN_TABLE && !is_default(it.prefix));
        let rank = |it: &Route| {
            (it.prefix.prefix_len(), Reverse((it.metric.unwrap_or(0), self.mirror.position(it))))
        };
        let mut stuck: Vec<_> = stuck.map(|it| (it.prefix, rank(it))).collect();
        stuck.sort_unstable();
        // Only the best for each prefix is kept.
        let stuck = BTreeMap::from_iter(stuck);
        let is_hidden = |route: &Route, network| {
            let mut around = outwards(network).filter_map(|it| stuck.get(&it));
            route.table == MAIN_TABLE && around.any(|&it| it > rank(route))
        };
        for &(route, alive) in routes {
            for network in self.scope.reached_by(&route) {
                let works = alive && (stuck.is_empty() || !is_hidden(&route, network));
                networks.entry(network).or_default().routes.push((route, works));
            }
        }
        let defaults: Vec<_> = routes.iter().map(|it| it.0).filter(is_main_default).collect();
        self.served.extend(self.ways.review(&networks, &defaults));
    }

    fn find_stranded(&mut self, routes: &[(Route, bool)]) {
        self.stranded.clear();
        for (route, _) in routes.iter().filter(|(route, alive)| !alive && !is_default(route.prefix)) {
            let networks = self.scope.reached_by(route).into_iter().filter(|_| route.table == MAIN_TABLE);
            let lost = networks.filter(|it| self.ways.suspended.contains(it) && it.contains(&route.prefix));
            if lost.count() > 0 || self.dead.contains(&route.prefix) {
                self.stranded.insert(route.prefix);
            }
        }
    }

    fn review_table(&mut self, routes: &[(Route, bool)], config: &Config, interfaces: &Interfaces) {
        let configured: BTreeSet<_> = config.record().prefixes.into_iter().collect();
        let room = MAX_PREFIXES - configured.len();
        let found = |is_alive: bool| {
            let routes = routes.iter().filter(|it| it.1 == is_alive && self.scope.lists(&it.0));
            &BTreeSet::from_iter(routes.map(|it| it.0.prefix)) - &configured
        };
        let (live, dead) = (found(true), found(false));
        // A prefix in use is not displaced, and a network goes before a single address.
        let mut ranked = Vec::from_iter(live.iter().copied());
        ranked.sort_by_key(|it| (!self.listed.contains(it), it.prefix_len() == it.max_prefix_len()));
        let before = std::mem::replace(&mut self.listed, ranked.into_iter().take(room).collect());
        self.dead = dead.difference(&live).copied().take(MAX_PREFIXES).collect();
        self.served.extend(&self.listed);
        let by_loopback =
            routes.iter().filter(|it| self.scope.lists(&it.0) && it.0.interface == Some(LOOPBACK));
        let own = by_loopback.map(|it| it.0.prefix).chain(interfaces.local_addresses().map(IpNet::from));
        self.listed_beyond = &self.listed - &own.collect();
        self.listed_routeless.retain(|network| self.listed_beyond.contains(network));

        let Some(table) = config.announce_table else { return };
        let left_out = live.len() - self.listed.len();
        if !std::mem::replace(&mut self.overfull, left_out > 0) && left_out > 0 {
            tracing::warn!(
                "announce_table {table}: only {room} routes are announced, as a node may have {MAX_PREFIXES} \
                 prefixes. New ones wait for room; use shorter ones"
            );
        }
        let gone = before.difference(&self.listed).count();
        let new = self.listed.len() + gone - before.len();
        if new + gone > 0 {
            tracing::info!("announce_table {table}: announcing {new} more, withdrawing {gone}");
        }
    }

    /// Every network that the node announces or has suspended, but for those behind the default route.
    pub fn networks(&self) -> impl Iterator<Item = IpNet> {
        self.scope.announce.iter().chain(&self.listed).copied()
    }

    /// See [`neap_packet::Declared::own`].
    pub fn unrouted(&self) -> BTreeSet<IpNet> {
        &self.scope.announce - &self.ways.routed_whole
    }

    pub fn floating(&self) -> &BTreeMap<IpNet, bool> {
        &self.ways.floating
    }

    pub fn suspended(&self) -> Vec<IpNet> {
        self.ways.suspended.iter().chain(&self.dead).copied().collect()
    }

    pub fn wayless(&self, config: &Config) -> BTreeSet<IpNet> {
        let forwards = [false, true].map(|is_ipv4| settings::forwards(&config.device, is_ipv4));
        let forwarded = self.ways.forwarded().chain(self.listed_beyond.iter().copied());
        let dead_ends = forwarded.filter(|it| !forwards[usize::from(it.addr().is_ipv4())]);
        self.ways.wayless.iter().chain(&self.listed_routeless).copied().chain(dead_ends).collect()
    }

    /// What the node announces. `config` is that of the last refresh.
    pub fn record(&self, config: &Config) -> Record {
        let configured = config.announce.iter().filter(|it| !self.ways.suspended.contains(it));
        let mut record = config.record_with(configured.chain(&self.listed).copied());
        let (roles, mut lost) = (record.roles.get_or_insert_default(), PrefixDigest::default());
        lost.extend(self.suspended());
        roles.has_table = config.announce_table.is_some();
        roles.suspended = roles.has_table || lost != PrefixDigest::default();
        roles.lost = roles.suspended.then_some(lost);
        record
    }
}
