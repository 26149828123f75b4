//! Asks the kernel what the host would really do with a packet.

use std::io;
use std::net::IpAddr;

use netlink_packet_route::RouteNetlinkMessage as Message;

use super::mirror::single_hop;
use super::netlink::Netlink;
use super::route_message::question;
use super::steering::SINK;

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
