//! The networks that the host is on, as its main table has them.
//!
//! An address with a length is no proof: its route may be in another table, or missing, and the network's traffic would then
//! take the default route. Nor does every LAN have such an address. DHCPv6 and some clouds give a host a /128 or a /32, and
//! its LAN only as a route without a gateway. Other such routes say nothing of where a network lies: a VPN may well have
//! one for all of 10.0.0.0/8.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_packet::is_default;
use neap_sys as sys;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::interfaces::Interfaces;
use super::netlink::{Netlink, family};
use super::route_message::{Listing, PROTOCOL, place};

const READ_EVERY: Span = Span::millis(200);
/// An interface may have all the Internet's routes, so a read is followed by a rest of this many times its processor time.
const REST_PER_READ: u64 = 100;

/// Knows when those routes must be read.
#[derive(Default)]
pub struct OnLink {
    current: bool,
    next_read: Time,
}

impl OnLink {
    pub fn invalidate(&mut self) {
        self.current = false;
    }

    pub fn notice(&mut self, notice: &Message, interfaces: &Interfaces) {
        self.current &= match notice {
            Message::NewRoute(route) | Message::DelRoute(route) => {
                on_link(route).is_none_or(|it| !may_matter(it, interfaces))
            }
            Message::NewAddress(_) | Message::DelAddress(_) => false,
            // An interface that has no address and is not running gains no network without a further notice.
            Message::NewLink(link) => {
                let index = link.header.index;
                !interfaces.is_running(index) && interfaces.addresses(index).is_empty()
            }
            _ => true,
        };
    }

    pub fn due(&self) -> Time {
        if self.current { Time::NEVER } else { self.next_read }
    }

    /// Gives `interfaces` their networks.
    pub fn read(&mut self, now: Time, netlink: &mut Netlink, interfaces: &mut Interfaces) -> io::Result<()> {
        let before = sys::thread_time();
        let mut routes = |family, protocol: RouteProtocol, interface| {
            let (protocol, mut found) = (Some(protocol.into()), BTreeSet::new());
            let listing = Listing { family: Some(family), table: Some(MAIN_TABLE), protocol, interface };
            listing.read(netlink, |route| found.extend(on_link(&route))).map(|_| found)
        };
        // A router has advertised these, to the kernel or to a network manager.
        let mut usual = routes(AddressFamily::Inet6, RouteProtocol::Kernel, None)?;
        usual.append(&mut routes(AddressFamily::Inet6, RouteProtocol::Ra, None)?);
        let mut found: BTreeSet<_> = usual.iter().copied().filter(|it| interfaces.is_lan(it.0)).collect();
        for (index, address) in interfaces.single_addresses() {
            let all = routes(family(address), RouteProtocol::Unspec, Some(index))?;
            found.extend(all.into_iter().filter(|&(_, it)| it.contains(&address) && is_lan_sized(it)));
        }
        usual.append(&mut routes(AddressFamily::Inet, RouteProtocol::Kernel, None)?);
        let mut routed = BTreeMap::new();
        for (index, network) in interfaces.addressed_networks() {
            let mut is_routed = usual.contains(&(index, network));
            if !is_routed {
                let all = routes(family(network), RouteProtocol::Unspec, Some(index))?;
                is_routed = all.iter().any(|(_, it)| it.contains(&network));
                found.extend(all.into_iter().filter(|(_, it)| network.contains(it)));
            }
            routed.insert((index, network), is_routed);
        }
        (interfaces.on_link, interfaces.routed) = (found, routed);
        self.current = true;
        self.next_read = now + READ_EVERY.max((sys::thread_time() - before) * REST_PER_READ);
        Ok(())
    }
}

/// A read makes the kernel walk its whole table. It finds an IPv4 route of use only if that overlaps an address of the
/// route's interface, or such an address's network.
fn may_matter((index, route): (u32, IpNet), interfaces: &Interfaces) -> bool {
    let overlaps = |(other, it): (u32, IpNet)| other == index && (route.contains(&it) || it.contains(&route));
    route.addr().is_ipv6()
        || interfaces.single_addresses().chain(interfaces.addressed_networks()).any(overlaps)
}

/// A wider route is a way to many networks, the overlay's perhaps among them.
fn is_lan_sized(network: IpNet) -> bool {
    network.prefix_len() >= if network.addr().is_ipv4() { 20 } else { 64 }
}

/// The interface and the network of a route in the main table that has no gateway.
fn on_link(route: &RouteMessage) -> Option<(u32, IpNet)> {
    let (table, network) = place(route)?;
    let mut interface = None;
    for attribute in &route.attributes {
        match attribute {
            RouteAttribute::Oif(index) => interface = Some(*index),
            RouteAttribute::Gateway(_) | RouteAttribute::Via(_) => return None,
            _ => {}
        }
    }
    let is_foreign = route.header.kind == RouteType::Unicast && u8::from(route.header.protocol) != PROTOCOL;
    let is_network = !is_default(network) && network.prefix_len() < network.max_prefix_len();
    interface.filter(|_| table == MAIN_TABLE && is_foreign && is_network).map(|index| (index, network))
}
