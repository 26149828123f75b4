//! Making and reading netlink's messages about routes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};

use super::netlink::family;

pub const FAMILIES: [AddressFamily; 2] = [AddressFamily::Inet, AddressFamily::Inet6];
/// The protocol number on all our routes. It is unassigned, and the letter N.
pub const PROTOCOL: u8 = 78;

pub fn ours(family: AddressFamily) -> RouteMessage {
    let mut route = RouteMessage::default();
    route.header.address_family = family;
    route.header.protocol = PROTOCOL.into();
    route
}

pub fn route_to(table: u32, prefix: IpNet, kind: RouteType, metric: u32) -> RouteMessage {
    let mut route = ours(family(prefix));
    (route.header.destination_prefix_length, route.header.kind) = (prefix.prefix_len(), kind);
    let destination = RouteAttribute::Destination(prefix.addr().into());
    route.attributes = vec![RouteAttribute::Table(table), destination, RouteAttribute::Priority(metric)];
    route
}

/// The table and the prefix of a route.
pub fn place(route: &RouteMessage) -> Option<(u32, IpNet)> {
    let mut address: IpAddr = match route.header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    let mut table = route.header.table.into();
    for attribute in &route.attributes {
        match *attribute {
            RouteAttribute::Destination(RouteAddress::Inet(v4)) => address = v4.into(),
            RouteAttribute::Destination(RouteAddress::Inet6(v6)) => address = v6.into(),
            RouteAttribute::Table(number) => table = number,
            _ => {}
        }
    }
    Some((table, IpNet::new(address, route.header.destination_prefix_length).ok()?))
}

pub fn address(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(v4) => Some(v4.into()),
        RouteAddress::Inet6(v6) => Some(v6.into()),
        _ => None,
    }
}

pub fn source_of(route: &RouteMessage) -> Option<IpAddr> {
    route
        .attributes
        .iter()
        .find_map(|it| if let RouteAttribute::PrefSource(it) = it { address(it) } else { None })
}

pub fn metric(route: &RouteMessage) -> Option<u32> {
    route
        .attributes
        .iter()
        .find_map(|it| if let RouteAttribute::Priority(metric) = *it { Some(metric) } else { None })
}
