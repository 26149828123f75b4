//! Removes the IPv6 address labels and the address on `lo` by which release 0.3.0 steered the choice of a source.

use std::io;
use std::net::Ipv6Addr;

use ipnet::{IpNet, Ipv6Net};
use netlink_packet_route::addrlabel::{AddrLabelAttribute, AddrLabelMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use crate::netlink::Netlink;

const GLOBAL: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::UNSPECIFIED, 0);
const UNIQUE_LOCAL: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0xfc00, 0, 0, 0, 0, 0, 0, 0), 7);
const ASSIGNED: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0), 8);
const DECOY: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0x2001, 0x10, 0, 0, 0, 0, 0, 0x78), 128);
const LOOPBACK: u32 = 1;
/// The labels of every interface.
const OUTSIDE: [(Ipv6Net, u32); 3] = [(GLOBAL, 6327), (UNIQUE_LOCAL, 6328), (ASSIGNED, 6328)];

/// `device` is the index of the TUN device.
pub fn remove(netlink: &mut Netlink, device: u32) -> io::Result<()> {
    let (mut request, mut inside, mut outside) = (AddrLabelMessage::default(), Vec::new(), Vec::new());
    request.header.family = AddressFamily::Inet6;
    netlink.dump(Message::GetAddrLabel(request), |message| {
        let Message::NewAddrLabel(found) = message else { return };
        let is = |(prefix, label): (Ipv6Net, u32)| {
            let attributes = [AddrLabelAttribute::Address(prefix.addr()), AddrLabelAttribute::Label(label)];
            found.header.prefix_len == prefix.prefix_len()
                && attributes.iter().all(|it| found.attributes.contains(it))
        };
        match found.header.index {
            0 if is((ASSIGNED, 1)) || is((DECOY, 1)) => inside.push(found),
            0 => {}
            index if index == device && is((UNIQUE_LOCAL, 1)) => inside.push(found),
            _ if OUTSIDE.into_iter().any(is) => outside.push(found),
            _ => {}
        }
    })?;
    // Without the others, a label of 1 is the operator's.
    if !outside.is_empty() {
        // Most hosts do not have it.
        let _ = netlink.delete_address(LOOPBACK, IpNet::V6(DECOY));
        // The overlay's labels go first, as its addresses would otherwise suit other interfaces too.
        netlink.change_all(inside.into_iter().chain(outside).map(Message::DelAddrLabel))?;
    }
    Ok(())
}
