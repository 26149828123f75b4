//! The way past the overlay for calls to a lost peer whose name leads into another node's network.
//!
//! That network stays in use, since the name may be wrong from where this host is. No rule can skip one route of a table, so
//! [`tables::BYPASS`] has a copy of the host's own way to each such address. Only the tunnels' datagrams look there.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteFlags, RouteMessage, RouteType, RouteVia};

use super::mirror::{Mirror, Route};
use super::netlink::Netlink;
use super::route_message::{FAMILIES, ours, place, route_to};
use crate::tables;

/// No other route of ours has it, so their audit passes these by.
const METRIC: u32 = 1;
/// The host's routes are read this often, or less often if that would take over a fiftieth of the time.
const READ_EVERY: Span = Span::secs(5);
const REST_FACTOR: u64 = 50;

#[derive(Default)]
pub struct Bypass {
    addresses: BTreeSet<IpAddr>,
    /// The first time is at once, to remove what the last run left.
    pub due: Time,
}

impl Bypass {
    pub fn set(&mut self, addresses: BTreeSet<IpAddr>) {
        *self = Self { addresses, due: Time(0) };
    }

    pub fn mend(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let (began, mut host) = (sys::now(), Mirror::default());
        if !self.addresses.is_empty() {
            let leads_to_one = |it: &Route| self.addresses.iter().any(|address| it.prefix.contains(address));
            host.read(netlink, &[MAIN_TABLE].into(), leads_to_one)?;
        }
        let way = |&address: &IpAddr| {
            let ways = host.routes().filter(|(it, is_alive)| *is_alive && it.prefix.contains(&address));
            let (best, _) = ways.min_by_key(|(it, _)| (Reverse(it.prefix.prefix_len()), it.metric))?;
            Some((IpNet::from(address), copy(best, address)?))
        };
        let (wanted, copies): (BTreeSet<_>, Vec<_>) = self.addresses.iter().filter_map(way).unzip();
        let mut changes = Vec::from_iter(copies.into_iter().map(Message::NewRoute));
        for family in FAMILIES {
            let mut request = ours(family);
            request.attributes.push(RouteAttribute::Table(tables::BYPASS));
            netlink.dump(Message::GetRoute(request), |message| {
                if let Message::NewRoute(route) = message
                    && let Some((tables::BYPASS, prefix)) = place(&route).filter(|it| !wanted.contains(&it.1))
                {
                    changes.push(Message::DelRoute(route_to(
                        tables::BYPASS,
                        prefix,
                        RouteType::Unicast,
                        METRIC,
                    )));
                }
            })?;
        }
        netlink.change_all(changes)?;
        let rest = READ_EVERY.max((sys::now() - began) * REST_FACTOR);
        self.due = if self.addresses.is_empty() { Time::NEVER } else { sys::now() + rest };
        Ok(())
    }
}

fn copy(way: &Route, address: IpAddr) -> Option<RouteMessage> {
    let mut route = route_to(tables::BYPASS, address.into(), RouteType::Unicast, METRIC);
    route.attributes.push(RouteAttribute::Oif(way.interface?));
    route.attributes.extend(way.gateway.map(|gateway| match gateway {
        IpAddr::V6(gateway) if address.is_ipv4() => RouteAttribute::Via(RouteVia::Inet6(gateway)),
        gateway => RouteAttribute::Gateway(gateway.into()),
    }));
    route.header.flags.set(RouteFlags::OnLink, way.gateway.is_some());
    Some(route)
}
