//! How each kind of route is written to the kernel, and known again when it is read back.

use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::is_default;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteScope, RouteType};

use crate::route_message::{Listing, metric, place, route_to};
use crate::tables;

/// Above what hosts give their own routes, so an equal prefix of theirs wins.
const DEVICE_METRIC: u32 = 2048;
const UNLEARNED_METRIC: u32 = 2176;
const BORROWED_METRIC: u32 = 2304;
const GUARD_METRIC: u32 = 2_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A guard in the exit's table, which the tunnels' datagrams pass by. It is for a prefix that a peer may be in.
    Sieve,
    /// The number says by how many bits the route is longer than the prefix that it is a piece of. It is part of the
    /// metric, so the next run knows that prefix from the kernel alone.
    Guard(u8),
    /// A route into the device for a lost prefix that one around it serves. The next run need not wait for its node. In a
    /// table of the operator's, it is for any lost prefix, and other routing daemons do not learn it either.
    Borrowed(u8),
    /// A route into the device that other routing daemons do not learn, as it has the kernel's own protocol number. Its
    /// metric differs too, so that the usual route is deleted and not replaced, which those daemons notice at once.
    Unlearned(u8),
    Device(u8),
}

impl Kind {
    pub fn is_device(self) -> bool {
        matches!(self, Self::Device(_) | Self::Borrowed(_) | Self::Unlearned(_))
    }

    pub fn is_guard(self) -> bool {
        matches!(self, Self::Guard(_))
    }
}

/// The prefix that a route is there for.
pub fn whole((prefix, kind): (IpNet, Kind)) -> IpNet {
    let (Kind::Guard(depth) | Kind::Borrowed(depth) | Kind::Unlearned(depth) | Kind::Device(depth)) = kind
    else {
        return prefix;
    };
    IpNet::new_assert(prefix.addr(), prefix.prefix_len() - depth).trunc()
}

/// The request to add the route or to delete it. One into the device gets this device and this source.
pub fn request(
    table: u32,
    (prefix, kind): (IpNet, Kind),
    add: bool,
    device: u32,
    source: Option<IpAddr>,
) -> Message {
    let mut route = match kind {
        Kind::Sieve => route_to(table, prefix, RouteType::Unreachable, GUARD_METRIC),
        Kind::Guard(depth) => {
            route_to(table, prefix, RouteType::Unreachable, GUARD_METRIC - u32::from(depth))
        }
        Kind::Borrowed(depth) => {
            let mut route = route_to(table, prefix, RouteType::Unicast, BORROWED_METRIC + u32::from(depth));
            if is_operators(table) {
                // A deletion names no protocol, as version 0.5.0 gave these routes Neap's own.
                route.header.protocol = if add { RouteProtocol::Kernel } else { RouteProtocol::Unspec };
            }
            route
        }
        Kind::Unlearned(depth) => {
            let mut route = route_to(table, prefix, RouteType::Unicast, UNLEARNED_METRIC + u32::from(depth));
            route.header.protocol = RouteProtocol::Kernel;
            route
        }
        Kind::Device(depth) => route_to(table, prefix, RouteType::Unicast, DEVICE_METRIC + u32::from(depth)),
    };
    if kind.is_device() {
        route.header.scope = RouteScope::Link;
        let source = source.map(|it| RouteAttribute::PrefSource(it.into()));
        // A deletion names neither, so that it also takes the route of an earlier run.
        route.attributes.extend([RouteAttribute::Oif(device)].into_iter().chain(source).filter(|_| add));
    }
    if add { Message::NewRoute(route) } else { Message::DelRoute(route) }
}

fn is_operators(table: u32) -> bool {
    ![MAIN_TABLE, tables::EXIT].contains(&table)
}

/// Whether other routing daemons learn the route, though it is of a kind that they must not.
pub fn is_shown_wrongly(route: &RouteMessage) -> bool {
    matches!(recognise(route), Some((table, (_, Kind::Borrowed(_)))) if is_operators(table) && !is_unlearned(route))
}

/// Between them they have all of these routes.
pub fn listings(device: u32) -> [Listing; 2] {
    [Listing::OURS, Listing::of_kernel_on(device)]
}

pub fn is_unlearned(route: &RouteMessage) -> bool {
    route.header.protocol == RouteProtocol::Kernel && recognise(route).is_some()
}

pub fn recognise(route: &RouteMessage) -> Option<(u32, (IpNet, Kind))> {
    let (table, prefix) = place(route)?;
    let metric = metric(route)?;
    let depth = |bits: Option<u32>| u8::try_from(bits?).ok().filter(|&bits| bits <= prefix.prefix_len());
    let is_kernels = route.header.protocol == RouteProtocol::Kernel;
    let kind = match depth(GUARD_METRIC.checked_sub(metric)) {
        _ if is_kernels && table == MAIN_TABLE => return None,
        _ if is_kernels && metric < BORROWED_METRIC => {
            Kind::Unlearned(depth(metric.checked_sub(UNLEARNED_METRIC))?)
        }
        _ if is_kernels => Kind::Borrowed(depth(Some(metric - BORROWED_METRIC))?),
        Some(0) if table == tables::EXIT && !is_default(prefix) => Kind::Sieve,
        Some(depth) => Kind::Guard(depth),
        None if metric >= BORROWED_METRIC => Kind::Borrowed(depth(Some(metric - BORROWED_METRIC))?),
        None => Kind::Device(depth(metric.checked_sub(DEVICE_METRIC))?),
    };
    Some((table, (prefix, kind)))
}
