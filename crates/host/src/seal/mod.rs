//! The seal: at the last hook before the wire, a packet for the overlay leaves only by the TUN device, by the interface
//! and next hop that are its network's own, or as one of the daemon's datagrams.
//!
//! The guard routes say the same to the kernel's routing, and give senders an error. But a rule, a source address or a
//! lost route can lead a packet past them, and nothing leads past the seal. Either one holds without the other.

mod exit;
mod host_routes;
mod inbound;
mod new_lans;
mod policy;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::LazyLock;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::is_default;
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;

pub use self::exit::ExitTraffic;
use self::host_routes::HostRoutes;
use self::inbound::Inbound;
pub use self::new_lans::follow_lans;
use self::policy::HostRoute;
pub use self::policy::Overlay;
use super::interfaces::Interfaces;
use super::mirror::Route;
use super::netlink::Netlink;
use super::nftables::Table;
use super::prefix::{EVERYTHING, outwards};
use super::routes::{Routes, Standing};
use crate::memory::{Memory, OwnWays, Way};

/// The chains that count what the seal drops.
pub const STOPS: [&str; 3] = [table::STOP, exit::STOP, inbound::STOP];
/// A review looks at every prefix, so it is followed by a rest of this many times its processor time.
const REST_PER_REVIEW: u64 = 20;
/// While only the overlay's routes are changing, the rest is this long at least, and so many times the processor time.
const BUSY_REST: (Span, u64) = (Span::millis(250), 50);

/// A lookup under `/proc/sys/net` takes time in proportion to the machine's namespaces.
static HAS_IPSEC: LazyLock<bool> = LazyLock::new(|| Path::new("/proc/sys/net/ipv4/xfrm4_gc_thresh").exists());

#[derive(Default)]
pub struct Seal {
    host_routes: HostRoutes,
    pub ways: OwnWays,
    /// See [`Overlay::barriers`].
    pub barriers: Vec<IpNet>,
    pub table: Table,
    exit: ExitTraffic,
    /// It needs more of the kernel than [`Self::table`], and so is written as a part of its own.
    pub exit_table: Table,
    /// So is this, which is for what comes out of the overlay.
    pub inbound_table: Table,
    translates: bool,
    /// See [`inbound::add_routed`].
    pub once_routed: Vec<IpNet>,
    knows_history: bool,
    once_uplinks: BTreeSet<String>,
    is_current: bool,
    /// The overlay at the last review, unless anything else may have changed since.
    reviewed: Option<Overlay>,
    next_review: Time,
    next_busy_review: Time,
}

impl Overlay {
    /// `in_use` are the destinations for which the host uses the daemon's table. `shared` is what the host has, or had a
    /// moment ago, and another node announces too.
    pub fn of(
        config: &Config,
        routes: &Routes,
        in_use: &BTreeSet<IpNet>,
        shared: impl Iterator<Item = IpNet>,
        announced: impl Iterator<Item = IpNet>,
        memory: &Memory,
    ) -> Self {
        let is_network = |prefix: &IpNet| !is_default(*prefix);
        let direct = memory.ways.iter().filter(|it| *it.1 == Way::Direct).map(|it| it.0);
        let mut overlay = Self {
            announced: announced.filter(is_network).collect(),
            direct: direct.chain(&memory.listed).copied().filter(is_network).collect(),
            is_in_main_table: config.table == MAIN_TABLE,
            via_default: config.announce_via_default.iter().copied().filter(is_network).collect(),
            ranges: routes.declared().ranges.clone(),
            for_ranges: routes.sealed_for_ranges(),
            peers: routes.endpoints().clone(),
            tunnels: config.peers.iter().filter_map(|peer| Some(peer.interface()?.to_owned())).collect(),
            ..Self::default()
        };
        let (mut sealed, mut around_peers) = (Vec::new(), Vec::new());
        for (prefix, standing) in routes.standings(&overlay.via_default) {
            let class = if standing == Standing::AroundPeer { &mut around_peers } else { &mut sealed };
            if in_use.iter().any(|it| it.contains(&prefix)) {
                class.push(prefix);
            } else {
                class.extend(in_use.iter().filter(|it| prefix.contains(*it)));
            }
        }
        let is_behind_default = |prefix| outwards(prefix).any(|it| overlay.via_default.contains(&it));
        sealed.extend(shared.filter(|&it| !is_behind_default(it)));
        sealed.extend(config.addresses.iter().map(IpNet::trunc).filter(is_network));
        (overlay.sealed, overlay.around_peers) =
            (sealed.into_iter().collect(), around_peers.into_iter().collect());
        overlay
    }
}

impl Seal {
    pub fn recall(config: &Config, memory: &Memory) -> Self {
        // A list that has overflowed begins again.
        let is_whole = memory.once_routed != EVERYTHING;
        let once_routed = if is_whole { memory.once_routed.clone() } else { Vec::new() };
        let knows_history = is_whole && (config.state_dir.is_some() || !inbound::had_routed_networks());
        Self { once_routed, knows_history, ..Self::default() }
    }

    pub fn host_routes(&self) -> impl Iterator<Item = &Route> {
        self.host_routes.routes()
    }

    /// Says that the host's interfaces may have changed.
    pub fn invalidate(&mut self) {
        (self.is_current, self.reviewed) = (false, None);
    }

    /// Says that the overlay may have changed.
    pub fn doubt_overlay(&mut self) {
        self.is_current = false;
    }

    /// A change is due at once, as it goes with a change of the rules.
    pub fn set_exit(&mut self, exit: ExitTraffic) {
        if std::mem::replace(&mut self.exit, exit) != self.exit {
            (self.next_review, self.next_busy_review) = (Time(0), Time(0));
            self.invalidate();
        }
    }

    /// Says whether the host may translate addresses.
    pub fn set_translates(&mut self, translates: bool) {
        if std::mem::replace(&mut self.translates, translates) != translates {
            self.next_busy_review = Time(0);
            self.invalidate();
        }
    }

    /// Says that routes may have changed without notice.
    pub fn doubt_routes(&mut self) {
        self.host_routes.invalidate();
    }

    pub fn notice(&mut self, notice: &Message) {
        if self.host_routes.notice(notice) {
            self.next_busy_review = Time(0);
            self.invalidate();
        }
    }

    pub fn due(&self) -> Time {
        let review = if self.is_current { Time::NEVER } else { self.next_busy_review };
        review.min(self.host_routes.due()).max(self.next_review)
    }

    /// Lets the next review and its read come at once, however recent the last.
    pub fn end_rest(&mut self) {
        (self.next_review, self.next_busy_review) = (Time(0), Time(0));
        self.reviewed = None;
        self.host_routes.end_rest();
    }

    /// Works out [`Self::table`] again. `device` is the TUN device's index. `expected` has ways that the host may not have yet.
    pub fn review(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        (interfaces, device): (&Interfaces, u32),
        expected: &Memory,
        overlay: impl FnOnce() -> Overlay,
    ) -> io::Result<()> {
        let (mut began, overlay) = (sys::thread_time(), overlay());
        let spent = sys::thread_time() - began;
        // A prefix that goes between its route and its guard stays sealed.
        if self.reviewed.as_ref() == Some(&overlay) && self.host_routes.is_settled() {
            self.rest(now, spent);
            return Ok(());
        }
        let tables = [MAIN_TABLE, config.table].into_iter().chain(config.announce_table).collect();
        let internet = self.exit.destinations.iter().filter_map(|&it| outwards(it).last());
        let exits = config.announce.iter().chain(&config.announce_via_default);
        let exits = BTreeSet::from_iter(exits.copied().filter(|&it| is_default(it)));
        // An exit must masquerade, and would leak in the moment before the daemon has heard that it does.
        let translates = self.translates || !exits.is_empty();
        // Any host may rewrite addresses without tracking, and nothing shows whether it does.
        self.host_routes.want_all();
        self.host_routes.refresh(now, netlink, overlay.prefixes().chain(internet), tables)?;
        began = sys::thread_time();
        self.host_routes.look_up(
            now,
            netlink,
            overlay.announced.iter().chain(self.ways.routes.iter().map(|it| &it.network)),
        );
        let routes = self.host_routes.routes().filter_map(|route| {
            let interface = interfaces.name(route.interface.filter(|&index| index != device)?)?;
            let is_main = route.table == MAIN_TABLE;
            Some(HostRoute { prefix: route.prefix, interface, gateway: route.gateway, is_main })
        });
        let mut routes = Vec::from_iter(routes);
        let in_vrfs = interfaces.indices().filter(|&index| interfaces.is_in_vrf(index));
        self.ways = overlay.own_ways(&routes, in_vrfs.filter_map(|index| interfaces.name(index)));
        self.ways.extend(&expected.own_ways);
        self.barriers = overlay.barriers(&self.ways);
        let has_ipsec = *HAS_IPSEC;
        self.table = table::table(&config.device, &overlay, &self.ways, has_ipsec);
        let has_all_routes = self.host_routes.has_all();
        self.once_uplinks.retain(|name| interfaces.indices().any(|it| interfaces.name(it) == Some(name)));
        self.once_uplinks.extend(self.ways.uplinks.iter().cloned());
        let networks = routes.iter().map(|it| it.prefix).filter(|&it| !is_default(it));
        let networks =
            networks.chain(interfaces.dead_networks()).chain(interfaces.local_addresses().map(IpNet::from));
        inbound::add_routed(&mut self.once_routed, has_all_routes.then_some(networks));
        let has_all_routes = has_all_routes && translates;
        routes.retain(|it| has_all_routes || translates && self.ways.uplinks.contains(it.interface));
        routes.truncate(host_routes::MAX_ALL);
        let addresses = interfaces.local_addresses().chain(config.addresses.iter().map(IpNet::addr));
        let is_for_all = |to: &IpNet| self.exit.in_use.iter().any(|it| it.contains(to));
        let exit = Vec::from_iter(self.exit.destinations.iter().copied().filter(is_for_all));
        let inbound = Inbound {
            device: &config.device,
            overlay: &overlay,
            ways: &self.ways,
            exits,
            addresses: addresses.map(IpNet::from).collect(),
            routes: &routes,
            has_all_routes,
            once_routed: &self.once_routed,
            knows_history: self.knows_history,
            once_uplinks: &self.once_uplinks,
            translates,
            by_exit: &exit,
            has_ipsec,
        };
        self.inbound_table = inbound.table();
        let routes = self.host_routes.routes().take_while(|_| !self.exit.destinations.is_empty());
        let routes = routes.filter(|it| !is_default(it.prefix));
        let routes =
            Vec::from_iter(routes.filter_map(|it| Some((it.prefix, interfaces.name(it.interface?)?))));
        self.exit_table = self.exit.table(&config.device, &routes, &self.ways);
        self.reviewed = Some(overlay);
        self.rest(now, spent + (sys::thread_time() - began));
        Ok(())
    }

    fn rest(&mut self, now: Time, spent: Span) {
        self.is_current = true;
        (self.next_review, self.next_busy_review) =
            (now + spent * REST_PER_REVIEW, now + BUSY_REST.0.max(spent * BUSY_REST.1));
    }
}
