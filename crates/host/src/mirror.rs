//! A mirror of some of the host's own routes.
//!
//! Notices alone will not do: the kernel removes IPv4 routes with their interface or address, and tells nobody. Nor
//! will dumps: one of a table that changes meanwhile starts again, and silently skips routes. So a route leaves the
//! mirror on a notice, or by its absence from a dump during which its table stood still, or from many in a row. A notice may
//! have been dropped, and some tables never stand still. An IPv4 dump goes on from the prefix where it stopped, so
//! only changes to the mirrored routes disturb it.

mod next_hops;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{Span, Time};
use neap_sys as sys;
use netlink_packet_route::route::{
    RouteAttribute, RouteFlags, RouteMessage, RouteNextHopAttribute, RouteProtocol, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use self::next_hops::NextHops;
use super::netlink::{Netlink, family};
use super::route_message::{FAMILIES, Listing, PROTOCOL, address, metric, place, question};

pub const GROUPS: i32 = libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE;
/// `RTNLGRP_NEXTHOP`. The IPv4 routes that use a next-hop object go with it, and have no notices of their own.
pub const NEXT_HOP_GROUP: i32 = 1 << 31;
pub const LOCAL_TABLE: u32 = libc::RT_TABLE_LOCAL as u32;
/// The unit of a route's lifetime.
const TICK: Span = Span::millis(10);

/// A dump skips routes only where one of its datagrams ends, and only if one before them goes just then. A route that
/// keeps coming and going does that to one dump in four at most, so to this many in a row once in months.
pub const GONE_AFTER_DUMPS: u8 = 12;

/// One next hop of a unicast or local route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub table: u32,
    pub prefix: IpNet,
    pub metric: Option<u32>,
    pub interface: Option<u32>,
    pub gateway: Option<IpAddr>,
    pub next_hop_object: Option<u32>,
    protocol: u8,
    /// A hash of all else that can tell two routes apart.
    variant: u64,
}

impl Route {
    pub fn hop(&self) -> (Option<u32>, Option<IpAddr>) {
        (self.interface, self.gateway)
    }

    /// Whether it leads to a network that the host is on, by its address or by a router's advertisement.
    pub fn is_connected(&self) -> bool {
        self.gateway.is_none() && matches!(self.protocol.into(), RouteProtocol::Kernel | RouteProtocol::Ra)
    }
}

struct Entry {
    /// The kernel takes the route to be alive.
    alive: bool,
    /// It has no carrier, and the kernel uses it all the same, as it does unless it is told to ignore such routes.
    is_stuck: bool,
    /// Of routes with the same prefix and metric the kernel uses the first. A notice of such a route leads to a new dump.
    position: usize,
    /// How many of the latest dumps lacked it.
    missed: u8,
    expires: Time,
}

#[derive(Default)]
pub struct Mirror {
    routes: BTreeMap<Route, Entry>,
    objects: NextHops,
}

impl Mirror {
    pub fn routes(&self) -> impl Iterator<Item = (&Route, bool)> {
        self.routes.iter().map(|(route, entry)| (route, entry.alive))
    }

    /// The routes without a carrier that hide any others behind them. IPv6 passes by a router that does not answer.
    pub fn stuck(&self) -> impl Iterator<Item = &Route> {
        let stuck = self.routes.iter().filter(|it| it.1.is_stuck).map(|it| it.0);
        stuck.filter(|it| it.gateway.is_none() || it.prefix.addr().is_ipv4())
    }

    /// Of two routes with the same prefix and metric, the kernel prefers the one for which this is less.
    pub fn position(&self, route: &Route) -> usize {
        self.routes.get(route).map_or(usize::MAX, |entry| entry.position)
    }

    pub fn next_expiry(&self) -> Time {
        self.routes.values().map(|entry| entry.expires).min().unwrap_or(Time::NEVER)
    }

    /// Whether a mirrored route may have gone, of which the kernel gives no other notice than this.
    pub fn is_put_in_doubt_by(&self, notice: &Message) -> bool {
        match notice {
            Message::NewRoute(new) => {
                self.rivals(new).any(|rival| !hops(new, &self.objects, |_| true).contains(rival))
            }
            Message::DelRoute(old) => {
                self.rivals(old).next().is_some()
                    && hops(old, &self.objects, |_| true).iter().any(|hop| !self.routes.contains_key(hop))
            }
            Message::NewLink(link) | Message::DelLink(link) => {
                self.routes.keys().any(|route| route.interface.is_none_or(|index| index == link.header.index))
            }
            _ => NextHops::is_about_one(notice) && self.routes.keys().any(|it| it.next_hop_object.is_some()),
        }
    }

    /// The live next hops of the route that the host would take to the address. It need not be a mirrored one.
    pub fn look_up(&self, netlink: &mut Netlink, address: IpAddr) -> Vec<Route> {
        let mut request = question(address);
        request.header.flags = RouteFlags::FibMatch;
        match netlink.get(Message::GetRoute(request)) {
            Ok(Some(Message::NewRoute(route))) if entry(&route).is_some_and(|it| it.alive) => {
                next_hops(&route, &self.objects)
            }
            _ => Vec::new(),
        }
    }

    /// The mirrored routes with the same table, prefix and metric.
    fn rivals(&self, message: &RouteMessage) -> impl Iterator<Item = &Route> {
        bare(message).into_iter().flat_map(|first| {
            let from_there = self.routes.range(first..).map(|(route, _)| route);
            from_there.take_while(move |&&it| {
                (it.table, it.prefix, it.metric) == (first.table, first.prefix, first.metric)
            })
        })
    }

    /// Returns whether the notice was about a route that is `wanted`, or may have changed one.
    pub fn notice(&mut self, notice: &Message, wanted: impl Fn(&Route) -> bool) -> bool {
        let (Message::NewRoute(message) | Message::DelRoute(message)) = notice else {
            self.objects.notice(notice);
            return NextHops::is_about_one(notice) && self.is_put_in_doubt_by(notice);
        };
        let (hops, position) = (hops(message, &self.objects, wanted), self.routes.len());
        for &route in &hops {
            match entry(message).filter(|_| matches!(notice, Message::NewRoute(_))) {
                Some(entry) => self.routes.insert(route, Entry { position, ..entry }),
                None => self.routes.remove(&route),
            };
        }
        !hops.is_empty()
    }

    /// Reads the tables again. Returns false if one changed meanwhile.
    pub fn read(
        &mut self,
        netlink: &mut Netlink,
        tables: &BTreeSet<u32>,
        wanted: impl Fn(&Route) -> bool,
    ) -> io::Result<bool> {
        if !tables.is_empty() {
            self.objects.read(netlink)?;
        }
        let mut fresh = Self { objects: std::mem::take(&mut self.objects), ..Self::default() };
        let mut stale = Vec::new();
        for (&table, family) in tables.iter().flat_map(|table| FAMILIES.map(|family| (table, family))) {
            let (mut meanwhile, mut changed) = (Netlink::open(GROUPS)?, false);
            let listing = Listing { family: Some(family), ..Listing::of_table(table) };
            let whole =
                listing.read(netlink, |route| _ = fresh.notice(&Message::NewRoute(route), &wanted))?;
            let heard_all = meanwhile.notices(|notice| {
                if let Message::NewRoute(it) | Message::DelRoute(it) = &notice {
                    changed |= it.header.address_family == family
                        && place(it).is_some_and(|it| it.0 == table)
                        && (family == AddressFamily::Inet6 || !hops(it, &fresh.objects, &wanted).is_empty());
                }
            })?;
            stale.extend((changed || !whole || !heard_all).then_some((table, family)));
        }
        for (route, mut entry) in std::mem::replace(self, fresh).routes {
            entry.missed += 1;
            let may_be_skipped = stale.contains(&(route.table, family(route.prefix)));
            if may_be_skipped && entry.missed < GONE_AFTER_DUMPS && wanted(&route) {
                self.routes.entry(route).or_insert(entry);
            }
        }
        Ok(stale.is_empty())
    }
}

/// `None` if the route has run out. The kernel lists it until it collects it, which may take half a minute.
fn entry(route: &RouteMessage) -> Option<Entry> {
    let alive = !route.header.flags.intersects(RouteFlags::LinkDown | RouteFlags::Dead);
    let is_stuck = !alive && !route.header.flags.contains(RouteFlags::Dead);
    let mut entry = Entry { alive, is_stuck, position: 0, missed: 0, expires: Time::NEVER };
    for attribute in &route.attributes {
        if let RouteAttribute::CacheInfo(info) = attribute
            && info.expires != 0
        {
            entry.expires = sys::now() + TICK * (u64::try_from(info.expires).ok()? + 3);
        }
    }
    Some(entry)
}

/// The route without its next hop.
fn bare(message: &RouteMessage) -> Option<Route> {
    let (table, prefix) = place(message)?;
    Some(Route {
        table,
        prefix,
        metric: metric(message),
        interface: None,
        gateway: None,
        next_hop_object: None,
        protocol: 0,
        variant: 0,
    })
}

fn hops(message: &RouteMessage, objects: &NextHops, wanted: impl Fn(&Route) -> bool) -> Vec<Route> {
    let all = next_hops(message, objects);
    let mut hops: Vec<_> = all.iter().copied().filter(wanted).collect();
    // IPv4 routes may share a next hop, and differ in their source, MTU or other hops. IPv6 routes may not.
    if !hops.is_empty() && message.header.address_family == AddressFamily::Inet {
        let (header, mut hasher) = (&message.header, DefaultHasher::new());
        let fixed: Vec<_> =
            message.attributes.iter().filter(|it| !matches!(it, RouteAttribute::MultiPath(_))).collect();
        format!("{:?}", (header.scope, header.tos, fixed, all)).hash(&mut hasher);
        hops.iter_mut().for_each(|hop| hop.variant = hasher.finish());
    }
    hops
}

/// A gateway of the other IP version.
fn via(gateway: &RouteVia) -> Option<IpAddr> {
    match *gateway {
        RouteVia::Inet(v4) => Some(v4.into()),
        RouteVia::Inet6(v6) => Some(v6.into()),
        _ => None,
    }
}

fn next_hops(message: &RouteMessage, objects: &NextHops) -> Vec<Route> {
    let leads_on = matches!(message.header.kind, RouteType::Unicast | RouteType::Local);
    let foreign = u8::from(message.header.protocol) != PROTOCOL && !crate::routes::is_unlearned(message);
    let Some(bare) = bare(message).filter(|_| leads_on && foreign) else { return Vec::new() };
    let next_hop_object = message
        .attributes
        .iter()
        .find_map(|it| if let RouteAttribute::NhId(id) = it { Some(*id) } else { None });
    let protocol = message.header.protocol.into();
    let hop = |interface, gateway| Route { interface, gateway, next_hop_object, protocol, ..bare };
    let gateway = |it: &_| match it {
        RouteNextHopAttribute::Gateway(it) => address(it),
        RouteNextHopAttribute::Via(it) => via(it),
        _ => None,
    };
    for attribute in &message.attributes {
        if let RouteAttribute::MultiPath(hops) = attribute {
            return hops
                .iter()
                .map(|it| hop(Some(it.interface_index), it.attributes.iter().find_map(gateway)))
                .collect();
        }
    }
    let told = single_hop(message);
    let resolved = next_hop_object.filter(|_| told.0.is_none()).map(|id| objects.hops(id));
    let hops = resolved.filter(|it| !it.is_empty()).unwrap_or_else(|| vec![told]);
    hops.into_iter().map(|(interface, gateway)| hop(interface, gateway)).collect()
}

/// The interface and the gateway of a route that has one next hop.
pub fn single_hop(message: &RouteMessage) -> (Option<u32>, Option<IpAddr>) {
    let mut hop = (None, None);
    for attribute in &message.attributes {
        match attribute {
            RouteAttribute::Oif(index) => hop.0 = Some(*index),
            RouteAttribute::Gateway(gateway) => hop.1 = address(gateway),
            RouteAttribute::Via(gateway) => hop.1 = via(gateway),
            _ => {}
        }
    }
    hop
}
