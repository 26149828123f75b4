//! A mirror of some of the host's own routes.
//!
//! Notices alone will not do: the kernel removes IPv4 routes with their interface or address, and tells nobody. Nor
//! will dumps: one of a table that changes meanwhile starts again, and silently skips routes. So a route leaves the
//! mirror on a notice, or by its absence from a dump during which its table stood still, or from many in a row. A notice may
//! have been dropped, and some tables never stand still. An IPv4 dump goes on from the prefix where it stopped, so
//! only changes to the mirrored routes disturb it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::route::{
    RouteAttribute, RouteFlags, RouteMessage, RouteNextHopAttribute, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::netlink::{Netlink, family};
use super::route_message::{FAMILIES, PROTOCOL, address, metric, place};

pub const GROUPS: i32 = libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE;

/// A dump skips routes only where one of its datagrams ends, and only if one before them goes just then. A route that
/// keeps coming and going does that to one dump in four at most, so to this many in a row once in months.
pub const GONE_AFTER_DUMPS: u8 = 12;

/// One next hop of a unicast or local route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub table: u32,
    pub prefix: IpNet,
    metric: Option<u32>,
    pub interface: Option<u32>,
    pub gateway: Option<IpAddr>,
}

struct Entry {
    /// The kernel takes the route to be alive.
    alive: bool,
    /// How many of the latest dumps lacked it.
    missed: u8,
}

#[derive(Default)]
pub struct Mirror(BTreeMap<Route, Entry>);

impl Mirror {
    pub fn routes(&self) -> impl Iterator<Item = (&Route, bool)> {
        self.0.iter().map(|(route, entry)| (route, entry.alive))
    }

    /// Whether the new route may have replaced a mirrored one, of which the kernel gives no other notice.
    pub fn may_replace(&self, new: &RouteMessage) -> bool {
        let Some((table, prefix)) = place(new) else { return false };
        let first = Route { table, prefix, metric: metric(new), interface: None, gateway: None };
        let from_there = self.0.range(first..).map(|(route, _)| route);
        let mut rivals =
            from_there.take_while(|&&it| Route { interface: None, gateway: None, ..it } == first);
        rivals.any(|rival| !hops(new).contains(rival))
    }

    /// Returns whether the notice was about a route that is `wanted`.
    pub fn notice(&mut self, notice: &Message, wanted: impl Fn(&Route) -> bool) -> bool {
        let (Message::NewRoute(message) | Message::DelRoute(message)) = notice else { return false };
        let hops: Vec<_> = hops(message).into_iter().filter(wanted).collect();
        for &route in &hops {
            match notice {
                Message::NewRoute(_) => self.0.insert(route, Entry { alive: is_alive(message), missed: 0 }),
                _ => self.0.remove(&route),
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
        let (mut fresh, mut stale) = (Self::default(), Vec::new());
        for (&table, family) in tables.iter().flat_map(|table| FAMILIES.map(|family| (table, family))) {
            let mut request = RouteMessage::default();
            request.header.address_family = family;
            request.attributes.push(RouteAttribute::Table(table));
            let (mut meanwhile, mut changed) = (Netlink::open(GROUPS)?, false);
            let whole =
                netlink.dump(Message::GetRoute(request), |message| _ = fresh.notice(&message, &wanted))?;
            let heard_all = meanwhile.notices(|notice| {
                if let Message::NewRoute(it) | Message::DelRoute(it) = &notice {
                    changed |= it.header.address_family == family
                        && place(it).is_some_and(|it| it.0 == table)
                        && (family == AddressFamily::Inet6 || hops(it).iter().any(&wanted));
                }
            })?;
            stale.extend((changed || !whole || !heard_all).then_some((table, family)));
        }
        for (route, mut entry) in std::mem::replace(&mut self.0, fresh.0) {
            entry.missed += 1;
            let may_be_skipped = stale.contains(&(route.table, family(route.prefix)));
            if may_be_skipped && entry.missed < GONE_AFTER_DUMPS && wanted(&route) {
                self.0.entry(route).or_insert(entry);
            }
        }
        Ok(stale.is_empty())
    }
}

fn is_alive(route: &RouteMessage) -> bool {
    !route.header.flags.intersects(RouteFlags::LinkDown | RouteFlags::Dead)
}

fn hops(message: &RouteMessage) -> Vec<Route> {
    let leads_on = matches!(message.header.kind, RouteType::Unicast | RouteType::Local);
    let foreign = u8::from(message.header.protocol) != PROTOCOL;
    let Some((table, prefix)) = place(message).filter(|_| leads_on && foreign) else { return Vec::new() };
    let hop = |interface, gateway| Route { table, prefix, metric: metric(message), interface, gateway };
    let mut single = hop(None, None);
    for attribute in &message.attributes {
        match attribute {
            RouteAttribute::Oif(index) => single.interface = Some(*index),
            RouteAttribute::Gateway(gateway) => single.gateway = address(gateway),
            RouteAttribute::MultiPath(hops) => {
                let gateway =
                    |it: &_| if let RouteNextHopAttribute::Gateway(it) = it { address(it) } else { None };
                return hops
                    .iter()
                    .map(|it| hop(Some(it.interface_index), it.attributes.iter().find_map(gateway)))
                    .collect();
            }
            _ => {}
        }
    }
    vec![single]
}
