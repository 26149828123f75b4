//! Asks the kernel what the host would really do with a packet.

use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};

use super::mirror::single_hop;
use super::netlink::{Netlink, family};
use super::steering::SINK;

/// The request for the route that the host's own traffic for the address takes.
pub fn question(address: IpAddr) -> RouteMessage {
    let (mut request, host) = (RouteMessage::default(), IpNet::from(address));
    request.header.address_family = family(host);
    request.header.destination_prefix_length = host.prefix_len();
    request.attributes.push(RouteAttribute::Destination(address.into()));
    request
}

/// The interface and the gateway by which the host sends its own traffic for the address, unless it refuses that.
pub fn next_hop(netlink: &mut Netlink, address: IpAddr) -> Option<(u32, Option<IpAddr>)> {
    let Ok(Some(Message::NewRoute(route))) = netlink.get(Message::GetRoute(question(address))) else {
        return None;
    };
    let (interface, gateway) = single_hop(&route);
    Some((interface?, gateway))
}

/// What becomes of the host's own traffic for the address, in words, unless it goes into the device with this index.
pub fn diversion(address: IpAddr, device: u32) -> io::Result<Option<String>> {
    let Some((index, _)) = next_hop(&mut Netlink::open(0)?, address) else {
        return Ok(Some("refuses it".into()));
    };
    let name = (index != device).then(|| nix::net::if_::if_indextoname(index)).transpose()?;
    Ok(name.map(|name| match &*name.to_string_lossy() {
        SINK => "refuses it".into(),
        name => format!("sends it by {name}, outside the overlay"),
    }))
}
