//! The routes that keep what comes out of the overlay off the host's default route.
//!
//! [`super::rules`] send such a packet to [`tables::FENCE`] if the host has nothing better for it. There each of the node's
//! networks is `unreachable` from before it is announced until after it is withdrawn, so the kernel refuses the
//! very first packet after a failure. The host's own traffic never looks there.
//!
//! The holes in an [exit](super::exit)'s default route are kept with them. So are the routes that lead past a LAN's own route
//! while that has no carrier: the kernel goes on using it, so only longer ones let the host reach the LAN by a standby.
//! None is longer than that to a single address, which therefore has its route in [`tables::DIVERSIONS`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::is_default;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteScope, RouteType};

use super::netlink::Netlink;
use super::prefix::halves;
use super::route_message::{Listing, metric, place, route_to, source_of};
use super::routes::Routes;
use crate::tables;

/// No other route of ours has it, so their audit passes these by.
const METRIC: u32 = 2_000_000_001;
/// Nor this, which is for a guard behind one of these routes or of the host's.
const GUARD_METRIC: u32 = METRIC + 1;
/// The forwarding threads stop delivering to a prefix well within this.
const LINGER: Span = Span::secs(10);

/// A table, a prefix and a metric.
type Place = (u32, IpNet, u32);

/// What the fence is needed for.
pub struct Needs<'a> {
    /// The networks behind this node.
    pub networks: Vec<IpNet>,
    /// Those that the host reaches by the overlay in spite of a route of its own.
    pub diverted: BTreeSet<IpNet>,
    /// By interface, whether what routers there send for a prefix is stopped: see [`super::surroundings`].
    pub returns: &'a BTreeMap<(u32, IpNet), bool>,
    /// The networks of the device's addresses, or their pieces.
    pub own: Vec<IpNet>,
    /// See [`super::backing`].
    pub backing: BTreeMap<(u32, IpNet), RouteType>,
    /// The tables and networks that an exit's route must leave to the host.
    pub holes: &'a [(u32, IpNet)],
}

#[derive(Default)]
pub struct Fence {
    /// Each with the time when it was last needed.
    wanted: BTreeMap<Place, (RouteType, Time)>,
    /// Each with its source.
    present: BTreeMap<Place, (RouteType, Option<IpAddr>)>,
    failing: bool,
}

impl Fence {
    /// Those of [`tables::FENCE`], [`tables::DIVERSIONS`] and [`tables::BACKING`] that need a rule.
    pub fn tables(&self) -> BTreeSet<u32> {
        self.wanted
            .keys()
            .map(|it| it.0)
            .filter(|table| [tables::FENCE, tables::DIVERSIONS, tables::BACKING].contains(table))
            .collect()
    }

    /// Fences the prefixes for a while.
    pub fn add(&mut self, now: Time, prefixes: impl IntoIterator<Item = IpNet>) {
        self.wanted.extend(
            prefixes
                .into_iter()
                .map(|prefix| ((tables::FENCE, prefix, METRIC), (RouteType::Unreachable, now))),
        );
    }

    /// Says what is needed now. Call it more often than [`LINGER`].
    pub fn want(&mut self, now: Time, config: &Config, needs: Needs) {
        // Only refusals linger, and not even they where the operator has opened a way.
        let is_open =
            |it: &IpNet| config.announce_via_default.iter().any(|gap| !is_default(*gap) && gap.contains(it));
        self.wanted.retain(|(table, prefix, _), (kind, _)| {
            *kind == RouteType::Unreachable && *table == tables::FENCE && !is_open(prefix)
        });
        self.add(now, needs.networks);
        self.wanted.extend(
            needs
                .diverted
                .iter()
                .copied()
                .flat_map(halves)
                .map(|half| ((MAIN_TABLE, half, METRIC), (RouteType::Unicast, now))),
        );
        let single = needs.diverted.iter().filter(|it| it.prefix_len() == it.max_prefix_len());
        self.wanted.extend(
            single.map(|&address| ((tables::DIVERSIONS, address, METRIC), (RouteType::Unicast, now))),
        );
        for (&(interface, prefix), &is_stopped) in needs.returns {
            let table = tables::for_routers_on(interface);
            let kind = if is_stopped { RouteType::Unicast } else { RouteType::Throw };
            self.wanted.insert((table, prefix, METRIC), (kind, now));
            // Packets must not circle while a route into the device is flushed or dead.
            let guard = ((table, prefix, GUARD_METRIC), (RouteType::Unreachable, now));
            self.wanted.extend(is_stopped.then_some(guard));
        }
        self.wanted.extend(
            needs.holes.iter().map(|&(table, hole)| ((table, hole, METRIC), (RouteType::Throw, now))),
        );
        if !config.announce.is_empty()
            || !config.announce_via_default.is_empty()
            || config.announce_table.is_some()
        {
            // A gateway forwards, and would do so with an address that someone took off the device.
            self.add(now, config.addresses.iter().map(|it| it.addr().into()));
            let gaps = config.announce_via_default.iter().filter(|&&it| !is_default(it));
            self.wanted
                .extend(gaps.map(|&prefix| ((tables::FENCE, prefix, METRIC), (RouteType::Throw, now))));
        }
        // The kernel puts the route to an address's network in the main table, whichever has ours.
        let own = needs.own.iter().copied().filter(|_| config.table != MAIN_TABLE);
        self.wanted.extend(own.map(|prefix| ((MAIN_TABLE, prefix, METRIC), (RouteType::Unreachable, now))));
        for (&(table, prefix), &kind) in &needs.backing {
            let metric = if kind == RouteType::Throw { METRIC } else { GUARD_METRIC };
            self.wanted.insert((table, prefix, metric), (kind, now));
        }
        self.wanted.retain(|_, (_, needed)| now - *needed < LINGER);
    }

    /// The guards that the kernel has behind the host's own routes.
    pub fn present_backing(&self) -> impl Iterator<Item = IpNet> {
        let guards = self.present.keys().filter(|it| it.2 == GUARD_METRIC);
        guards.filter(|it| [MAIN_TABLE, tables::BACKING].contains(&it.0)).map(|it| it.1)
    }

    /// Whether the notice says that someone else removed one of these routes.
    pub fn is_removed_by(&self, notice: &Message) -> bool {
        matches!(notice, Message::DelRoute(route) if recognise(route).is_some_and(|it| self.present.contains_key(&it)))
    }

    /// Reads back what the kernel really has.
    pub fn audit(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        self.present.clear();
        let found = |route: RouteMessage| Some((recognise(&route)?, (route.header.kind, source_of(&route))));
        Listing::OURS.read(netlink, |route| self.present.extend(found(route))).map(drop)
    }

    /// Adds what is wanted, and removes nothing. At a boot `device` is 0, and the routes into it wait for the daemon.
    pub fn install(&mut self, netlink: &mut Netlink, device: u32, routes: &Routes) -> io::Result<()> {
        let mut new = Vec::new();
        let possible = self.wanted.iter().filter(|(_, (kind, _))| device != 0 || *kind != RouteType::Unicast);
        for (&place @ (table, prefix, _), &(kind, _)) in possible {
            let is_diversion =
                kind == RouteType::Unicast && [MAIN_TABLE, tables::DIVERSIONS].contains(&table);
            let source = routes.source(prefix).filter(|_| is_diversion);
            if self.present.insert(place, (kind, source)) != Some((kind, source)) {
                new.push(Message::NewRoute(request(place, kind, source, device)));
            }
        }
        let failure = netlink.change_all(new)?;
        if let Some(error) = failure.filter(|_| !std::mem::replace(&mut self.failing, true)) {
            tracing::error!(
                "traffic from the overlay may take the default route: cannot add a route: {error}"
            );
        }
        Ok(())
    }

    /// Removes what is not wanted.
    pub fn prune(&mut self, netlink: &mut Netlink, device: u32) -> io::Result<()> {
        let gone = self.present.extract_if(.., |place, _| !self.wanted.contains_key(place));
        let deletions = gone.map(|(place, (kind, _))| {
            let mut route = request(place, kind, None, device);
            // This matches any scope.
            route.header.scope = RouteScope::Nowhere;
            Message::DelRoute(route)
        });
        netlink.change_all(Vec::from_iter(deletions)).map(drop)
    }
}

fn request(
    (table, prefix, metric): Place,
    kind: RouteType,
    source: Option<IpAddr>,
    device: u32,
) -> RouteMessage {
    let mut route = route_to(table, prefix, kind, metric);
    route.attributes.extend((kind == RouteType::Unicast).then_some(RouteAttribute::Oif(device)));
    route.attributes.extend(source.map(|it| RouteAttribute::PrefSource(it.into())));
    // IPv4 looks for a new route's gateway among routes of this scope, and would find the exit's in the operator's table.
    if kind == RouteType::Throw && ![tables::FENCE, tables::EXIT].contains(&table) {
        route.header.scope = RouteScope::Link;
    }
    route
}

fn recognise(route: &RouteMessage) -> Option<Place> {
    let (table, prefix) = place(route)?;
    Some((table, prefix, metric(route).filter(|it| [METRIC, GUARD_METRIC].contains(it))?))
}
