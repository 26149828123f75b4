//! Asks the kernel what the host would really do with a packet.

use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};

use super::netlink::{Netlink, family};

/// What becomes of the host's own traffic for the address, in words, unless it goes into the device with this index.
pub fn diversion(address: IpAddr, device: u32) -> io::Result<Option<String>> {
    let (mut request, host) = (RouteMessage::default(), IpNet::from(address));
    request.header.address_family = family(host);
    request.header.destination_prefix_length = host.prefix_len();
    request.attributes.push(RouteAttribute::Destination(address.into()));
    let Ok(Some(Message::NewRoute(route))) = Netlink::open(0)?.get(Message::GetRoute(request)) else {
        return Ok(Some("refuses it".into()));
    };
    let interface = |it: &_| if let RouteAttribute::Oif(index) = *it { Some(index) } else { None };
    let other = route.attributes.iter().find_map(interface).filter(|&index| index != device);
    let name = other.map(nix::net::if_::if_indextoname).transpose()?;
    Ok(name.map(|name| format!("sends it by {}, outside the overlay", name.to_string_lossy())))
}
