//! Making and reading netlink's messages about routes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::netlink::{Netlink, family};

pub const FAMILIES: [AddressFamily; 2] = [AddressFamily::Inet, AddressFamily::Inet6];
/// The protocol number on all our routes. It is unassigned, and the letter N.
pub const PROTOCOL: u8 = 78;

/// Which routes the kernel is to list. What is left out matches any.
#[derive(Clone, Copy, Default)]
pub struct Listing {
    pub family: Option<AddressFamily>,
    pub table: Option<u32>,
    pub protocol: Option<u8>,
    pub interface: Option<u32>,
}

impl Listing {
    pub const OURS: Self = Self { family: None, table: None, protocol: Some(PROTOCOL), interface: None };

    pub fn of_table(table: u32) -> Self {
        Self { table: Some(table), ..Self::default() }
    }

    pub fn of_kernel_on(interface: u32) -> Self {
        Self { protocol: Some(libc::RTPROT_KERNEL), interface: Some(interface), ..Self::default() }
    }

    /// Returns false if the kernel says that it may have left something out.
    pub fn read(self, netlink: &mut Netlink, mut each: impl FnMut(RouteMessage)) -> io::Result<bool> {
        let mut is_whole = true;
        for family in FAMILIES.into_iter().filter(|&it| self.family.is_none_or(|wanted| it == wanted)) {
            let mut request = RouteMessage::default();
            (request.header.address_family, request.header.protocol) =
                (family, self.protocol.unwrap_or(0).into());
            request.attributes.extend(self.table.map(RouteAttribute::Table));
            request.attributes.extend(self.interface.map(RouteAttribute::Oif));
            is_whole &= netlink.dump(Message::GetRoute(request), |message| {
                if let Message::NewRoute(route) = message {
                    each(route);
                }
            })?;
        }
        Ok(is_whole)
    }
}

/// The request for the route that the host's own traffic for the address takes.
pub fn question(address: IpAddr) -> RouteMessage {
    let (mut request, host) = (RouteMessage::default(), IpNet::from(address));
    request.header.address_family = family(host);
    request.header.destination_prefix_length = host.prefix_len();
    request.attributes.push(RouteAttribute::Destination(address.into()));
    request
}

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
