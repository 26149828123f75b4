//! The LANs that the lengths of the host's addresses do not give away.
//!
//! DHCPv6 and some clouds give a host a /128 or a /32, and its LAN only as a route without a gateway. Other such routes
//! say nothing of where a network lies: a VPN may well have one for all of 10.0.0.0/8.

use std::collections::BTreeSet;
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
use super::route_message::{PROTOCOL, place};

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

    pub fn notice(&mut self, notice: &Message) {
        self.current &= match notice {
            Message::NewRoute(route) | Message::DelRoute(route) => on_link(route).is_none(),
            Message::NewAddress(_) | Message::DelAddress(_) | Message::NewLink(_) => false,
            _ => true,
        };
    }

    pub fn due(&self) -> Time {
        if self.current { Time::NEVER } else { self.next_read }
    }

    /// Gives `interfaces` their networks.
    pub fn read(&mut self, now: Time, netlink: &mut Netlink, interfaces: &mut Interfaces) -> io::Result<()> {
        let (before, mut found) = (sys::thread_time(), BTreeSet::new());
        let request = |family| {
            let mut request = RouteMessage::default();
            request.header.address_family = family;
            request.attributes.push(RouteAttribute::Table(MAIN_TABLE));
            request
        };
        let mut collect = |request, counts: &dyn Fn(u32, IpNet) -> bool| {
            netlink.dump(Message::GetRoute(request), |message| {
                if let Message::NewRoute(route) = message {
                    found.extend(on_link(&route).filter(|&(index, network)| counts(index, network)));
                }
            })
        };
        // A router has advertised these, to the kernel or to a network manager.
        for protocol in [RouteProtocol::Kernel, RouteProtocol::Ra] {
            let mut request = request(AddressFamily::Inet6);
            request.header.protocol = protocol;
            collect(request, &|index, _| interfaces.is_lan(index))?;
        }
        for (index, address) in interfaces.single_addresses() {
            let mut request = request(family(address));
            request.attributes.push(RouteAttribute::Oif(index));
            collect(request, &|_, network| network.contains(&address) && is_lan_sized(network))?;
        }
        interfaces.on_link = found;
        self.current = true;
        self.next_read = now + READ_EVERY.max((sys::thread_time() - before) * REST_PER_READ);
        Ok(())
    }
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
