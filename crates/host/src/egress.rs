//! Finds the device, the next hop and the MTU that the kernel would give one of the daemon's own datagrams.

use std::io;
use std::net::IpAddr;
use std::num::NonZero;
use std::os::fd::{AsFd, BorrowedFd};

use neap_packet::path::Path;
use neap_sys::udp::MARK;
use netlink_packet_core::DefaultNla;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMetric, RouteType};

use super::interfaces::Interfaces;
use super::mirror::single_hop;
use super::netlink::{Netlink, family};
use super::route_message::{question, source_of};

/// The bits of the groups `RTNLGRP_IPV6_RULE` and `RTNLGRP_NEXTHOP`.
const IPV6_RULES: i32 = 1 << 18;
const NEXT_HOPS: i32 = 1 << 31;

const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;

/// The library's own attributes for ports have the wrong byte order.
fn port_attribute(kind: u16, port: u16) -> RouteAttribute {
    RouteAttribute::Other(DefaultNla::new(kind, port.to_be_bytes().into()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Egress {
    pub device: u32,
    pub own_mac: [u8; 6],
    pub next_mac: [u8; 6],
    pub source: IpAddr,
    /// The least of the device's, the route's and what ICMP has told.
    pub mtu: u32,
}

/// It becomes readable when the host has changed.
pub struct Egresses {
    requests: Netlink,
    notices: Netlink,
    interfaces: Interfaces,
    are_interfaces_whole: bool,
}

impl Egresses {
    pub fn open() -> io::Result<Self> {
        let devices =
            libc::RTMGRP_LINK | libc::RTMGRP_NEIGH | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
        let routes = libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE | NEXT_HOPS;
        Ok(Self {
            notices: Netlink::open(devices | routes | libc::RTMGRP_IPV4_RULE | IPV6_RULES)?,
            requests: Netlink::open(0)?,
            interfaces: Interfaces::default(),
            are_interfaces_whole: false,
        })
    }

    /// Takes the kernel's notices, and says whether an earlier answer may now be wrong. A path's MTU changes without one.
    pub fn follow(&mut self) -> io::Result<bool> {
        let mut has_changed = false;
        self.are_interfaces_whole &= self.notices.notices(|notice| {
            self.interfaces.apply(notice);
            has_changed = true;
        })?;
        if !self.are_interfaces_whole {
            (self.are_interfaces_whole, has_changed) = (self.interfaces.reload(&mut self.requests)?, true);
        }
        Ok(has_changed)
    }

    pub fn name(&self, device: u32) -> Option<&str> {
        self.interfaces.name(device)
    }

    /// That of a running device that sends Ethernet frames as they are.
    pub fn mtu(&self, device: u32) -> Option<u32> {
        Some(self.interfaces.ethernet(device)?.1)
    }

    /// For a datagram from this port. The error says why no plain Ethernet frame would carry it.
    pub fn find(&mut self, path: &Path, port: u16) -> Result<Egress, &'static str> {
        let remote = path.remote.ip().to_canonical();
        let device = path.device.or(NonZero::new(path.remote.scope_id()));
        // Over IPv6 a socket names either the device or the source.
        let source = path.local.filter(|_| path.is_v4() || path.device.is_none()).map(|it| it.to_canonical());
        let mut request = question(remote);
        request.header.source_prefix_length = source.map_or(0, |_| request.header.destination_prefix_length);
        request.attributes.extend(source.map(|it| RouteAttribute::Source(it.into())));
        request.attributes.extend(device.map(|it| RouteAttribute::Oif(it.get())));
        request.attributes.extend([
            RouteAttribute::Mark(MARK),
            RouteAttribute::IpProtocol((libc::IPPROTO_UDP as u8).into()),
            port_attribute(RTA_SPORT, port),
            port_attribute(RTA_DPORT, path.remote.port()),
        ]);
        let route = match self.requests.get(Message::GetRoute(request)) {
            Ok(Some(Message::NewRoute(route))) if route.header.kind == RouteType::Unicast => route,
            _ => return Err("no route leads to another host"),
        };
        let (device, gateway) = single_hop(&route);
        let card = device.and_then(|device| Some((device, self.interfaces.ethernet(device)?)));
        let (device, (own_mac, mtu)) = card.ok_or("the route's device is not plain Ethernet, or is down")?;
        let metrics = route.attributes.iter().flat_map(|it| match it {
            RouteAttribute::Metrics(metrics) => &metrics[..],
            _ => &[],
        });
        Ok(Egress {
            device,
            own_mac,
            next_mac: self
                .mac_of(device, gateway.unwrap_or(remote))
                .ok_or("the next hop has not answered")?,
            source: source.or(source_of(&route)).ok_or("the route has no source address")?,
            mtu: metrics
                .fold(mtu, |mtu, it| if let RouteMetric::Mtu(its) = *it { mtu.min(its) } else { mtu }),
        })
    }

    /// The kernel tells a neighbour's address only while it would use it.
    fn mac_of(&mut self, device: u32, neighbour: IpAddr) -> Option<[u8; 6]> {
        let mut request = NeighbourMessage::default();
        (request.header.family, request.header.ifindex) = (family(neighbour.into()), device);
        request.attributes.push(NeighbourAttribute::Destination(neighbour.into()));
        let Message::NewNeighbour(entry) = self.requests.get(Message::GetNeighbour(request)).ok()?? else {
            return None;
        };
        entry.attributes.into_iter().find_map(|it| match it {
            NeighbourAttribute::LinkLayerAddress(mac) => mac.try_into().ok(),
            _ => None,
        })
    }
}

impl AsFd for Egresses {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.notices.as_fd()
    }
}
