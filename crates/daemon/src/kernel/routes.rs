//! The kernel routes that lead other nodes' prefixes into the TUN device.
//!
//! Each prefix has two. The route into the device vanishes with the process. Behind it stands a guard, an
//! `unreachable` route that stays, so that the prefix never falls through to the host's default route.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use neap_core::{Span, Time};
use neap_packet::{Change, Filter, RateLimit};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteScope, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::interfaces::family;
use super::netlink::{MAX_REQUESTS, Netlink};

pub const FAMILIES: [AddressFamily; 2] = [AddressFamily::Inet, AddressFamily::Inet6];
/// The protocol number on all our routes. It is unassigned, and the letter N.
pub const PROTOCOL: u8 = 78;
/// Above what hosts give their own routes, so an equal prefix of theirs wins.
const DEVICE_METRIC: u32 = 2048;
const GUARD_METRIC: u32 = 2_000_000_000;
/// A repair takes less than this. Until then senders lose packets, rather than get errors.
const LINGER: Span = Span::secs(10);
/// How long a prefix stays refused when no reachable node announces it.
const GUARD_LIFE: Span = Span::secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Guard,
    Device,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Want {
    Routed,
    /// Unreachable since then, and still routed.
    Lingering(Time),
    /// Unreachable since then, and refused.
    Guarded(Time),
}

pub struct Routes {
    device: u32,
    table: u32,
    wanted: BTreeMap<IpNet, Want>,
    present: BTreeSet<(IpNet, Kind)>,
    /// Where the two may differ.
    dirty: BTreeSet<IpNet>,
    complaints: RateLimit,
}

impl Routes {
    pub fn new(device: u32, table: u32) -> Self {
        let complaints = RateLimit::new(3, Span::secs(60));
        Self {
            device,
            table,
            wanted: BTreeMap::new(),
            present: BTreeSet::new(),
            dirty: BTreeSet::new(),
            complaints,
        }
    }

    /// How many prefixes may need a change.
    pub fn backlog(&self) -> usize {
        self.dirty.len()
    }

    pub fn set(&mut self, now: Time, prefix: IpNet, change: Change) {
        match (change, self.wanted.get(&prefix)) {
            (Change::Remote, _) => self.wanted.insert(prefix, Want::Routed),
            (Change::Unreachable, None | Some(Want::Routed)) => {
                self.wanted.insert(prefix, Want::Lingering(now))
            }
            (Change::Unreachable, _) => return,
            (Change::Gone, _) => self.wanted.remove(&prefix),
        };
        self.dirty.insert(prefix);
    }

    /// Ages the prefixes that are unreachable.
    pub fn sweep(&mut self, now: Time, filter: &Filter) {
        let is_routed = |prefix| self.wanted.get(&prefix) == Some(&Want::Routed);
        // A node that is cut off cannot tell which prefixes have left the overlay.
        let connected = self.wanted.values().any(|want| *want == Want::Routed);
        let aged = |(&prefix, &want): (&IpNet, &Want)| match want {
            Want::Lingering(since) if now - since >= LINGER => Some((prefix, Some(Want::Guarded(since)))),
            Want::Guarded(since) => {
                // A guard would keep traffic from the node that serves a shorter prefix around it.
                let covered = std::iter::successors(prefix.supernet(), IpNet::supernet).any(is_routed);
                let expired = connected && now - since >= GUARD_LIFE;
                (covered || expired || filter.check(prefix).is_err()).then_some((prefix, None))
            }
            _ => None,
        };
        for (prefix, want) in self.wanted.iter().filter_map(aged).collect::<Vec<_>>() {
            match want {
                Some(want) => self.wanted.insert(prefix, want),
                None => self.wanted.remove(&prefix),
            };
            self.dirty.insert(prefix);
        }
    }

    /// Reads back what the kernel really has, which mends routes that failed or that someone removed.
    /// With `adopt`, guards from an earlier run are kept until they age.
    pub fn audit(&mut self, now: Time, netlink: &mut Netlink, adopt: bool) -> io::Result<()> {
        self.present.clear();
        let mut strays = Vec::new();
        for family in FAMILIES {
            netlink.dump(Message::GetRoute(ours(family)), |message| match recognise(message) {
                Some((table, route)) if table == self.table => drop(self.present.insert(route)),
                other => strays.extend(other),
            })?;
        }
        // Guards in a table that an earlier run used would otherwise refuse their prefixes for ever.
        for batch in strays.chunks(MAX_REQUESTS).filter(|_| adopt) {
            netlink.change(batch.iter().map(|&(table, route)| self.request(table, route, false)))?;
        }
        if adopt {
            self.wanted.extend(self.present.iter().map(|&(prefix, _)| (prefix, Want::Guarded(now))));
        }
        self.dirty.extend(self.present.iter().map(|(prefix, _)| prefix).chain(self.wanted.keys()));
        Ok(())
    }

    /// Makes one batch of changes. Returns whether each prefix that it looked at now leads into the device.
    pub fn install(&mut self, now: Time, netlink: &mut Netlink) -> io::Result<Vec<(IpNet, bool)>> {
        let (mut prefixes, mut changes) = (Vec::new(), Vec::new());
        while changes.len() + 2 <= MAX_REQUESTS
            && let Some(prefix) = self.dirty.pop_first()
        {
            let want = self.wanted.get(&prefix);
            let routed = matches!(want, Some(Want::Routed | Want::Lingering(_)));
            let both = [((prefix, Kind::Guard), want.is_some()), ((prefix, Kind::Device), routed)];
            changes.extend(both.into_iter().filter(|(route, add)| self.present.contains(route) != *add));
            prefixes.push(prefix);
        }
        let failures =
            netlink.change(changes.iter().map(|&(route, add)| self.request(self.table, route, add)))?;
        for &(route, add) in &changes {
            if add {
                self.present.insert(route)
            } else {
                self.present.remove(&route)
            };
        }
        for (position, error) in failures {
            let (route, add) = changes[position];
            self.present.remove(&route);
            if add && self.complaints.allow(now) {
                tracing::warn!("cannot install a kernel route to {}: {error}", route.0);
            }
        }
        Ok(prefixes
            .into_iter()
            .map(|prefix| (prefix, self.present.contains(&(prefix, Kind::Device))))
            .collect())
    }

    fn request(&self, table: u32, (prefix, kind): (IpNet, Kind), add: bool) -> Message {
        let mut route = ours(family(prefix));
        route.header.destination_prefix_length = prefix.prefix_len();
        route
            .attributes
            .extend([RouteAttribute::Table(table), RouteAttribute::Destination(prefix.addr().into())]);
        if kind == Kind::Guard {
            route.header.kind = RouteType::Unreachable;
            route.attributes.push(RouteAttribute::Priority(GUARD_METRIC));
        } else {
            route.header.kind = RouteType::Unicast;
            route.header.scope = RouteScope::Link;
            route
                .attributes
                .extend([RouteAttribute::Priority(DEVICE_METRIC), RouteAttribute::Oif(self.device)]);
        }
        if add { Message::NewRoute(route) } else { Message::DelRoute(route) }
    }
}

fn ours(family: AddressFamily) -> RouteMessage {
    let mut route = RouteMessage::default();
    route.header.address_family = family;
    route.header.protocol = PROTOCOL.into();
    route
}

/// The table and the prefix of a route.
pub fn place(route: &RouteMessage) -> Option<(u32, IpNet)> {
    let mut address: IpAddr = match route.header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    let mut table = route.header.table.into();
    for attribute in &route.attributes {
        match *attribute {
            RouteAttribute::Destination(RouteAddress::Inet(v4)) => address = v4.into(),
            RouteAttribute::Destination(RouteAddress::Inet6(v6)) => address = v6.into(),
            RouteAttribute::Table(number) => table = number,
            _ => {}
        }
    }
    Some((table, IpNet::new(address, route.header.destination_prefix_length).ok()?))
}

fn recognise(message: Message) -> Option<(u32, (IpNet, Kind))> {
    let Message::NewRoute(route) = message else { return None };
    let kind = route.attributes.iter().find_map(|attribute| match attribute {
        RouteAttribute::Priority(GUARD_METRIC) => Some(Kind::Guard),
        RouteAttribute::Priority(DEVICE_METRIC) => Some(Kind::Device),
        _ => None,
    })?;
    place(&route).map(|(table, prefix)| (table, (prefix, kind)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Span::secs(seconds)
    }

    fn after(routes: &mut Routes, seconds: u64, prefix: IpNet) -> Option<Want> {
        routes.sweep(at(seconds), &Filter::default());
        routes.wanted.get(&prefix).copied()
    }

    #[test]
    fn an_unreachable_prefix_lingers_is_guarded_and_goes_only_if_we_are_connected() {
        let (mut routes, prefix) = (Routes::new(1, 254), "10.1.0.0/24".parse().unwrap());
        routes.set(at(0), prefix, Change::Unreachable);
        assert_eq!(after(&mut routes, 9, prefix), Some(Want::Lingering(at(0))));
        assert_eq!(after(&mut routes, 10, prefix), Some(Want::Guarded(at(0))));
        assert_eq!(after(&mut routes, 4000, prefix), Some(Want::Guarded(at(0))));
        routes.set(at(4000), "10.2.0.0/24".parse().unwrap(), Change::Remote);
        assert_eq!(after(&mut routes, 4001, prefix), None);
    }

    #[test]
    fn a_guard_gives_way_to_a_reachable_shorter_prefix() {
        let (mut routes, prefix) = (Routes::new(1, 254), "10.1.0.0/24".parse().unwrap());
        routes.set(at(0), "10.0.0.0/8".parse().unwrap(), Change::Remote);
        routes.set(at(0), prefix, Change::Unreachable);
        after(&mut routes, 10, prefix);
        assert_eq!(after(&mut routes, 11, prefix), None);
    }
}
