//! The ways past the overlay for tunnels whose far ends lie in one of its networks.
//!
//! Such a network stays in use, or guarded. No rule can skip one route of a table, so another table has a copy of the host's
//! own way there. Only the tunnels' packets look in that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteFlags, RouteMessage, RouteType, RouteVia};

use super::mirror::{Mirror, Route};
use super::netlink::Netlink;
use super::route_message::{Listing, PROTOCOL, metric, place, route_to};
use crate::prefix::{outwards, within};

/// The metrics of the ways to one network, of which a tunnel with `bind` may need any. No other route of ours has them, so
/// their audit passes these by.
const METRICS: RangeInclusive<u32> = 1..=16;
/// The host's routes are read this often, or less often if that would take over a fiftieth of the time.
const READ_EVERY: Span = Span::secs(5);
const REST_FACTOR: u64 = 50;

pub struct Bypass {
    table: u32,
    networks: BTreeSet<IpNet>,
    /// For some of them, the length from which a route of the host's wins over the overlay's, and so needs no copy.
    wins_from: BTreeMap<IpNet, u8>,
    /// The first time is at once, to remove what the last run left.
    pub due: Time,
}

impl Bypass {
    pub fn new(table: u32) -> Self {
        Self { table, networks: BTreeSet::new(), wins_from: BTreeMap::new(), due: Time(0) }
    }

    pub fn set(&mut self, networks: BTreeSet<IpNet>) {
        *self = Self { networks, ..Self::new(self.table) };
    }

    /// Takes networks, each with the length of the overlay's prefix around it.
    pub fn set_covered(&mut self, wins_from: BTreeMap<IpNet, u8>) {
        if wins_from != self.wins_from {
            *self =
                Self { networks: wins_from.keys().copied().collect(), wins_from, ..Self::new(self.table) };
        }
    }

    /// A copy follows the host's own route at once.
    pub fn notice(&mut self, notice: &Message) {
        if let Message::NewRoute(route) | Message::DelRoute(route) = notice
            && u8::from(route.header.protocol) != PROTOCOL
            && place(route).is_some_and(|(table, prefix)| table == MAIN_TABLE && self.overlaps(prefix))
        {
            self.due = Time(0);
        }
    }

    fn holds(&self, prefix: IpNet) -> bool {
        !self.networks.is_empty() && outwards(prefix).any(|it| self.networks.contains(&it))
    }

    fn overlaps(&self, prefix: IpNet) -> bool {
        self.holds(prefix) || within(&self.networks, prefix).next().is_some()
    }

    /// `device` is the TUN device. The kernel's route into it, for the network of an address, is no way past the overlay.
    pub fn mend(&mut self, netlink: &mut Netlink, device: u32) -> io::Result<()> {
        let (began, mut host) = (sys::now(), Mirror::default());
        if !self.networks.is_empty() {
            host.read(netlink, &[MAIN_TABLE].into(), |it| {
                it.interface != Some(device) && self.overlaps(it.prefix)
            })?;
        }
        let mut alive: Vec<_> = host.routes().filter(|it| it.1).map(|it| it.0).collect();
        alive.sort_by_key(|it| (it.prefix, it.metric, host.position(it)));
        let best =
            BTreeMap::from_iter(alive.chunk_by(|a, b| a.prefix == b.prefix).map(|it| (it[0].prefix, it)));
        let table = self.table;
        let ways = |network: IpNet| {
            let is_hidden =
                |way: &&&Route| self.wins_from.get(&network).is_none_or(|&it| way.prefix.prefix_len() < it);
            let ways = outwards(network).find_map(|it| best.get(&it).copied()).unwrap_or_default();
            let ways = ways.iter().filter(is_hidden).zip(METRICS.map(|metric| (network, metric)));
            Vec::from_iter(ways.filter_map(|(way, place)| Some((place, copy(table, way, place)?))))
        };
        let parts = best.keys().filter(|&&it| self.holds(it) && !self.networks.contains(&it));
        let (wanted, copies): (BTreeSet<_>, Vec<_>) =
            self.networks.iter().chain(parts).copied().flat_map(ways).unzip();
        let mut changes = Vec::from_iter(copies.into_iter().map(Message::NewRoute));
        Listing { table: Some(table), ..Listing::OURS }.read(netlink, |route| {
            let found = place(&route).filter(|it| it.0 == table).map(|it| it.1).zip(metric(&route));
            if let Some((prefix, metric)) = found.filter(|it| !wanted.contains(it)) {
                changes.push(Message::DelRoute(route_to(table, prefix, RouteType::Unicast, metric)));
            }
        })?;
        netlink.change_all(changes)?;
        let rest = READ_EVERY.max((sys::now() - began) * REST_FACTOR);
        self.due = if self.networks.is_empty() { Time::NEVER } else { sys::now() + rest };
        Ok(())
    }
}

fn copy(table: u32, way: &Route, (network, metric): (IpNet, u32)) -> Option<RouteMessage> {
    let mut route = route_to(table, network, RouteType::Unicast, metric);
    route.attributes.push(RouteAttribute::Oif(way.interface?));
    route.attributes.extend(way.gateway.map(|gateway| match gateway {
        IpAddr::V6(gateway) if network.addr().is_ipv4() => RouteAttribute::Via(RouteVia::Inet6(gateway)),
        gateway => RouteAttribute::Gateway(gateway.into()),
    }));
    route.header.flags.set(RouteFlags::OnLink, way.gateway.is_some());
    Some(route)
}
