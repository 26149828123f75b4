//! The routes of the declared ranges, which follow [`Declared`].
//!
//! A route of the host's inside a range wins over the range's, whatever its type. So the overlay's prefixes at or inside it
//! need routes of their own. Where the kernel would not let the host's way win by itself, the range is routed in pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_packet::{Declared, closest_around, is_default};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};

use super::{Routes, Want};
use crate::netlink::Netlink;
use crate::prefix::{outwards, without};
use crate::route_message::{Listing, PROTOCOL, place};

impl Routes {
    pub fn declared(&self) -> &Declared {
        &self.declared
    }

    pub fn set_ranges(&mut self, config: &Config, netlink: &mut Netlink) -> io::Result<()> {
        let (ranges, pieces) = (config.declared_ranges(), config.sealed_ranges());
        let seeds = &pieces - &config.unprotected(config.ranges.clone());
        let has_changed = (&ranges, &pieces) != (&self.declared.ranges, &self.declared.pieces);
        self.declare(ranges, pieces, seeds);
        if has_changed { self.read_hosts_routes(netlink) } else { Ok(()) }
    }

    /// A range that is no longer declared stays, as any prefix does, until it is forgotten. One that was only a seed goes.
    pub(super) fn declare(
        &mut self,
        ranges: BTreeSet<IpNet>,
        pieces: BTreeSet<IpNet>,
        seeds: BTreeSet<IpNet>,
    ) {
        let changed = &pieces ^ &self.declared.pieces;
        let concerned = &(&ranges ^ &self.declared.ranges) | &changed;
        (self.declared.ranges, self.declared.pieces) = (ranges, pieces);
        let former_seeds = std::mem::replace(&mut self.seeds, seeds);
        for piece in changed {
            if !self.declared.pieces.contains(&piece) {
                let is_needless = former_seeds.contains(&piece) || self.is_in_range(piece);
                if self.declared.bare.remove(&piece) && is_needless {
                    self.wanted.remove(&piece);
                }
            } else if !self.has(piece) {
                self.wanted.insert(piece, Want::Suspended);
                self.declared.bare.insert(piece);
            }
        }
        concerned.into_iter().for_each(|prefix| self.touch_all(prefix));
    }

    /// Tells the last run's ranges from its prefixes, as the kernel and the saved guards have them alike. `claimed` are
    /// the prefixes of other nodes.
    pub fn recall_ranges(&mut self, config: &Config, saved: &[IpNet], claimed: &BTreeSet<IpNet>) {
        let pieces = config.sealed_ranges();
        for seed in config.seed_pieces() {
            if !pieces.contains(&seed) && !claimed.contains(&seed) && !saved.contains(&seed) {
                self.wanted.remove(&seed);
                self.dirty.insert(seed);
            }
        }
        self.declared.bare = pieces.into_iter().filter(|it| self.has(*it) && !claimed.contains(it)).collect();
    }

    /// See [`Declared::own`].
    pub fn set_unrouted(&mut self, own: BTreeSet<IpNet>) {
        let changed = &own ^ &self.declared.own;
        self.declared.own = own;
        changed.into_iter().for_each(|network| self.touch_all(network));
    }

    pub fn is_in_range(&self, prefix: IpNet) -> bool {
        closest_around(&self.declared.pieces, prefix).is_some()
    }

    /// Whether only a range asks for the routes of `whole`, and those of this part of it would hide a way of the host's.
    /// In the main table, the host's route wins over an equal one of ours, which is then a guard behind it.
    pub(super) fn is_left_by(&self, whole: IpNet, part: IpNet) -> bool {
        let declared = &self.declared;
        let would_hide = |route| route != part || self.table != MAIN_TABLE;
        declared.bare.contains(&whole)
            && (declared.network_around(part).is_some()
                || declared.route_around(part).is_some_and(would_hide))
    }

    /// Whether the prefix is a bare range that is longer than this network around it, and so wins over it.
    pub(super) fn is_range_inside(&self, prefix: IpNet, network: IpNet) -> bool {
        self.declared.bare.contains(&prefix)
            && closest_around(&self.declared.ranges, prefix).is_some_and(|range| !range.contains(&network))
    }

    /// The prefixes between the host's own ways and the bare ranges that would hide those. A guarded prefix around a way
    /// takes it in any case, and is better left whole.
    pub(super) fn around_hosts_ways(&self) -> BTreeSet<IpNet> {
        let Declared { bare, own, routes, .. } = &self.declared;
        let is_prefix = |it: IpNet| !is_default(it) && !bare.contains(&it) && self.wants_whole(it).0;
        let mut split = BTreeSet::new();
        for &way in own.iter().chain(routes.iter().take_while(|_| self.table != MAIN_TABLE)) {
            let widest = outwards(way).filter(|it| bare.contains(it)).last();
            if let Some(widest) = widest.filter(|_| !outwards(way).any(is_prefix)) {
                split.extend(outwards(way).skip(1).take_while(|it| widest.contains(it)));
            }
        }
        split
    }

    /// What the seal has of a wanted prefix: all of it, or of a bare range the pieces around this node's own networks.
    pub(super) fn sealed_parts(&self, prefix: IpNet) -> impl Iterator<Item = IpNet> + use<> {
        let Declared { bare, own, .. } = &self.declared;
        let is_bare = bare.contains(&prefix);
        let is_cut = is_bare && self.declared.network_around(prefix).is_none();
        let pieces = if is_cut { without(&[prefix].into(), own) } else { Vec::new() };
        pieces.into_iter().chain((!is_bare).then_some(prefix))
    }

    /// The sealed prefixes that only a range asks for, each with that range as it is written.
    pub fn sealed_for_ranges(&self) -> BTreeMap<IpNet, IpNet> {
        let parts = self.declared.bare.iter().flat_map(|&piece| self.sealed_parts(piece));
        let parts = parts.filter(|&it| !self.has(it) || self.declared.bare.contains(&it));
        let parts = parts.filter(|it| !self.own.contains(it));
        parts.filter_map(|it| Some((it, closest_around(&self.declared.ranges, it)?))).collect()
    }

    /// The guards that the next run must put back, whatever its configuration says.
    pub fn lasting_guards(&self) -> impl Iterator<Item = IpNet> {
        self.guards().filter(|it| !(self.seeds.contains(it) && self.declared.bare.contains(it)))
    }

    fn is_hosts_in_range(&self, route: &RouteMessage) -> Option<IpNet> {
        let (table, prefix) = place(route).filter(|_| !self.declared.ranges.is_empty())?;
        let is_hosts = u8::from(route.header.protocol) != PROTOCOL
            && !route.attributes.contains(&RouteAttribute::Oif(self.device));
        (is_hosts && table == MAIN_TABLE && closest_around(&self.declared.ranges, prefix).is_some())
            .then_some(prefix)
    }

    /// A new route counts at once. One that goes can wait for the next audit, as the seal holds meanwhile. The kernel
    /// removes the IPv4 routes of an interface or an address without a notice of their own.
    pub fn notice(&mut self, notice: &Message) {
        match notice {
            Message::NewRoute(route) => {
                let found = self.is_hosts_in_range(route);
                if let Some(prefix) = found.filter(|&it| self.declared.routes.insert(it)) {
                    self.touch_all(prefix);
                }
            }
            Message::DelRoute(route) => self.has_old_hosts_routes |= self.is_hosts_in_range(route).is_some(),
            Message::DelAddress(_) | Message::NewLink(_) | Message::DelLink(_) => {
                self.has_old_hosts_routes |= !self.declared.routes.is_empty();
            }
            _ => {}
        }
    }

    /// Call it when routes may have come or gone without a notice.
    pub fn read_hosts_routes(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let mut found = BTreeSet::new();
        if !self.declared.ranges.is_empty() {
            Listing::of_table(MAIN_TABLE)
                .read(netlink, |route| found.extend(self.is_hosts_in_range(&route)))?;
        }
        let changed = &found ^ &self.declared.routes;
        (self.declared.routes, self.has_old_hosts_routes) = (found, false);
        changed.into_iter().for_each(|prefix| self.touch_all(prefix));
        Ok(())
    }

    /// Takes the routes that a host which has just booted is about to have.
    pub fn expect_hosts_routes(&mut self, routes: impl Iterator<Item = IpNet>) {
        for route in routes {
            if closest_around(&self.declared.ranges, route).is_some() && self.declared.routes.insert(route) {
                self.touch_all(route);
            }
        }
    }
}
