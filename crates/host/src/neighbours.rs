//! What the interfaces of `interface` peers need: a link-local address, and where they are many, a route to each neighbour.
//!
//! Every interface has an equal `fe80::/64` route, and the kernel walks them all for each datagram that it sends.
//! A longer route leads to the same place and spares it that. So one that is missing or left behind does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};

use neap_config::Config;
use netlink_packet_route::route::{RouteAttribute, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::interfaces::{Interface, add_link_local};
use super::netlink::Netlink;
use super::route_message::ours;

/// Up to this many interfaces, the walk costs little.
const FEW: usize = 32;
/// No other route of ours has it, so their audit passes these by.
const METRIC: u32 = 2049;

#[derive(Default)]
pub struct Neighbours {
    /// The interface that each address has been routed to.
    routed: BTreeMap<Ipv6Addr, u32>,
    /// Peers' interfaces that refused an address, and have been complained of.
    unaddressable: BTreeSet<u32>,
}

impl Neighbours {
    /// Gives each peer's interface that lacks one a link-local address.
    pub fn add_addresses(
        &mut self,
        netlink: &mut Netlink,
        config: &Config,
        interfaces: &BTreeMap<String, Interface>,
    ) {
        let known = std::mem::take(&mut self.unaddressable);
        let names = config.peers.iter().filter_map(|peer| peer.interface());
        let are_many = names.clone().count() > FEW;
        for name in names {
            if let Some(found) = interfaces.get(name).filter(|found| found.running && !found.addressed)
                && let Err(error) = add_link_local(netlink, found.index, config.id, are_many)
                && self.unaddressable.insert(found.index)
                && !known.contains(&found.index)
            {
                tracing::warn!(
                    "{name}: cannot add a link-local address: {error}; enable IPv6 on the interface"
                );
            }
        }
    }

    pub fn lack_addresses(&self) -> bool {
        !self.unaddressable.is_empty()
    }

    /// Makes the routes those for `far_ends`. With `afresh`, also those that an interface may have lost by going down.
    pub fn route(
        &mut self,
        netlink: &mut Netlink,
        far_ends: &[SocketAddrV6],
        afresh: bool,
    ) -> io::Result<()> {
        let wanted = far_ends.iter().filter(|end| far_ends.len() > FEW && end.ip().is_unicast_link_local());
        let old =
            std::mem::replace(&mut self.routed, wanted.map(|end| (*end.ip(), end.scope_id())).collect());
        let gone = old.iter().filter(|&(address, index)| self.routed.get(address) != Some(index));
        let new = self.routed.iter().filter(|&(address, index)| afresh || old.get(address) != Some(index));
        let steps = gone.map(|route| (route, false)).chain(new.map(|route| (route, true)));
        netlink.change_all(steps.map(|((&address, &index), add)| request(address, index, add)))?;
        Ok(())
    }
}

fn request(address: Ipv6Addr, index: u32, add: bool) -> Message {
    let mut route = ours(AddressFamily::Inet6);
    (route.header.destination_prefix_length, route.header.kind) = (128, RouteType::Unicast);
    route.attributes = vec![
        RouteAttribute::Destination(IpAddr::from(address).into()),
        RouteAttribute::Priority(METRIC),
        RouteAttribute::Oif(index),
    ];
    if add { Message::NewRoute(route) } else { Message::DelRoute(route) }
}
