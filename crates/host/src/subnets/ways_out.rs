//! Asks the kernel in which tables an exit's host finds a route for its clients' packets.
//!
//! A default route in any other table is no way out, whatever rule leads there. No packet is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::route::{RouteAttribute, RouteFlags, RouteType};
use netlink_packet_route::{IpProtocol, RouteNetlinkMessage as Message};

use super::full_table;
use super::probes::Fate;
use crate::lookup::question;
use crate::netlink::{Netlink, family};
use crate::route_message::place;
use crate::routes::Routes;
use crate::rules::Lookups;
use crate::settings;

/// So many of the overlay's prefixes are compared with the rules, and so many addresses stand for the Internet.
const MAX_PREFIXES: usize = 4096;
const DESTINATIONS: usize = 3;
/// So many clients get [probes](super::probes).
const MAX_PROBED: usize = 64;
/// Where rules look at ports, this one stands for most of the traffic.
const HTTPS: u16 = 443;

pub struct Asker<'a> {
    pub netlink: &'a mut Netlink,
    /// The TUN device's index and name.
    pub device: (u32, &'a str),
    pub lookups: &'a Lookups,
    pub routes: &'a Routes,
}

/// The addresses that stand for the Internet.
pub fn destinations(exit: IpNet) -> impl Iterator<Item = IpAddr> {
    full_table::sample(exit.addr().is_ipv4())
        .into_iter()
        .filter(move |it| exit.contains(it))
        .take(DESTINATIONS)
}

impl Asker<'_> {
    /// An address in each of the overlay's prefixes, or in so many of them as may be probed.
    pub fn some_clients(&self, exit: IpNet) -> Vec<IpAddr> {
        let prefixes = self.prefixes(exit);
        let step = prefixes.len().div_ceil(MAX_PROBED).max(1);
        prefixes.iter().step_by(step).filter_map(|it| it.hosts().next()).collect()
    }

    fn prefixes(&self, exit: IpNet) -> Vec<IpNet> {
        let is_client = |it: &IpNet| family(*it) == family(exit) && !neap_packet::is_default(*it);
        self.routes.guards().filter(is_client).take(MAX_PREFIXES).collect()
    }

    /// `None` if the kernel cannot say, as there is no client yet or the host forwards nothing.
    /// `fate` is what the firewall may make of the packets.
    pub fn tables(&mut self, exit: IpNet, fate: Fate) -> Option<BTreeSet<u32>> {
        let clients = self.clients(exit);
        if clients.is_empty() || !settings::forwards(self.device.1, exit.addr().is_ipv4()) {
            return None;
        }
        let mut tables = BTreeSet::new();
        let mut destinations = destinations(exit).peekable();
        destinations.peek()?;
        for (to, &from) in destinations.flat_map(|to| clients.iter().map(move |from| (to, from))) {
            for protocol in [None, Some(IpProtocol::Tcp)] {
                tables.extend(match fate {
                    Fate::Marked(mark) => self.table(Some(from), to, mark, protocol)?,
                    Fate::Redirected => self.table(None, to, 0, protocol)?,
                });
            }
        }
        Some(tables)
    }

    /// One address for each way in which the rules treat sources, of a reachable node if there is one.
    fn clients(&self, exit: IpNet) -> Vec<IpAddr> {
        let mut prefixes = self.prefixes(exit);
        prefixes.sort_by_key(|&it| self.routes.wants_routed(it));
        let sources = &self.lookups.sources;
        let parts = prefixes
            .iter()
            .flat_map(|prefix| sources.iter().filter(|it| prefix.contains(*it)).chain([prefix]));
        let kind =
            |address: IpAddr| (Vec::from_iter(sources.iter().filter(|it| it.contains(&address))), address);
        BTreeMap::from_iter(parts.filter_map(|it| it.hosts().next()).map(kind)).into_values().collect()
    }

    /// The table that has the route for a packet out of the overlay, or without a source for one of the host's own.
    fn table(
        &mut self,
        from: Option<IpAddr>,
        to: IpAddr,
        mark: u32,
        protocol: Option<IpProtocol>,
    ) -> Option<Option<u32>> {
        let mut request = question(to);
        request.header.flags = RouteFlags::FibMatch;
        request.header.flags.set(RouteFlags::LookupTable, to.is_ipv4());
        let ports =
            |it| [RouteAttribute::IpProtocol(it), RouteAttribute::Sport(49152), RouteAttribute::Dport(HTTPS)];
        request.attributes.extend(protocol.into_iter().flat_map(ports));
        if let Some(from) = from {
            request.header.source_prefix_length = request.header.destination_prefix_length;
            let more = [
                RouteAttribute::Source(from.into()),
                RouteAttribute::Iif(self.device.0),
                RouteAttribute::Mark(mark),
            ];
            request.attributes.extend(more);
        }
        match self.netlink.get(Message::GetRoute(request)) {
            Ok(Some(Message::NewRoute(route))) => match route.header.kind {
                RouteType::Unicast => Some(place(&route).map(|it| it.0)),
                // A transparent proxy takes the packet, and needs a way out of its own.
                RouteType::Local if from.is_some() => self.table(None, to, 0, protocol),
                _ => Some(None),
            },
            // This may be the reverse-path filter, which refuses a client that is unreachable for the moment.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EXDEV)) => {
                let way_back = from.and_then(|it| crate::lookup::next_hop(self.netlink, it));
                way_back.filter(|it| it.0 == self.device.0).map(|_| None)
            }
            _ => Some(None),
        }
    }
}
