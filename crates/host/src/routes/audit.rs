//! Reads our routes back from the kernel, to mend them or to take them over from the last run.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::Time;
use neap_packet::AWAIT;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};

use super::message::{Kind, is_shown_wrongly, listings, recognise, whole};
use super::{Routes, Want, block_around, networks_of, source};
use crate::intent::Inheritance;
use crate::netlink::Netlink;
use crate::route_message::source_of;

impl Routes {
    /// Reads back what the kernel really has, which mends routes that failed or that someone removed.
    /// With `adopt`, the prefixes of an earlier run are taken over, whichever table they are in.
    pub fn audit(&mut self, now: Time, netlink: &mut Netlink, adopt: bool) -> io::Result<()> {
        let expected = std::mem::take(&mut self.present);
        for listing in listings(self.device) {
            listing.read(netlink, |message| match recognise(&message) {
                Some((table, route @ (prefix, kind))) if table == self.table_of(route) => {
                    self.present.insert(route);
                    if kind.is_device() && !self.is_current(prefix, &message) {
                        self.outdated.insert(prefix);
                        let is_ours = |used: &IpAddr| self.sources.iter().any(|it| it.addr() == *used);
                        let used = source_of(&message).filter(is_ours).filter(|_| adopt);
                        let first =
                            source(&self.sources, prefix).filter(|&it| used.is_some_and(|used| used != it));
                        self.passed_over.extend(first);
                    }
                }
                other => self.strays.extend(other.filter(|_| adopt)),
            })?;
        }
        let missing = &expected - &self.present;
        if self.restore(netlink, &missing)? {
            self.present.extend(missing);
        }
        if adopt {
            self.adopt(now);
        }
        if self.has_old_hosts_routes {
            self.read_hosts_routes(netlink)?;
        }
        self.dirty.extend(&self.own);
        self.dirty.extend(
            self.present.iter().map(|(prefix, _)| prefix).chain(self.wanted.keys()).chain(&self.blocks),
        );
        Ok(())
    }

    fn is_current(&self, prefix: IpNet, route: &RouteMessage) -> bool {
        source_of(route) == self.source(prefix)
            && route.attributes.contains(&RouteAttribute::Oif(self.device))
            && !is_shown_wrongly(route)
    }

    /// Puts back what someone has removed. Unlike an audit, that does not add to a backlog.
    pub fn put_back(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let mut missing = self.present.clone();
        for listing in listings(self.device) {
            listing.read(netlink, |message| {
                if let Some((table, route)) = recognise(&message)
                    && table == self.table_of(route)
                {
                    missing.remove(&route);
                }
            })?;
        }
        // The audit after the backlog sees to any that fail.
        self.restore(netlink, &missing).map(drop)
    }

    /// Adds the routes at once, as they must not wait for a backlog. Says whether all are there now.
    fn restore(&self, netlink: &mut Netlink, routes: &BTreeSet<(IpNet, Kind)>) -> io::Result<bool> {
        // A prefix's route into the device comes before its guard.
        let requests = routes.iter().rev().map(|&route| self.request(self.table_of(route), route, true));
        Ok(netlink.change_all(requests)?.is_none())
    }

    /// Replaces at once the routes that lead into another device.
    pub fn renew(&self, netlink: &mut Netlink) -> io::Result<()> {
        let outdated = self.present.iter().filter(|it| it.1.is_device() && self.outdated.contains(&it.0));
        netlink.change_all(outdated.map(|&route| self.request(self.table_of(route), route, true))).map(drop)
    }

    /// Whether an earlier run's routes are still in another table.
    pub fn has_strays(&self) -> bool {
        !self.strays.is_empty()
    }

    /// Call it once this run has its own routes, and the rules that lead to them.
    pub fn remove_strays(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let strays = std::mem::take(&mut self.strays);
        netlink
            .change_all(strays.into_iter().map(|(table, route)| self.request(table, route, false)))
            .map(drop)
    }

    fn adopt(&mut self, now: Time) {
        let strays = self.strays.iter().map(|it| it.1);
        let routes = self.present.iter().copied().chain(strays).map(|route| (whole(route), route.1));
        // A prefix's route into the device comes after its guard here, and so decides.
        for (prefix, kind) in routes.collect::<BTreeSet<_>>() {
            self.is_unlearned |= matches!(kind, Kind::Unlearned(_)) && self.table != MAIN_TABLE;
            if matches!(kind, Kind::Device(_) | Kind::Unlearned(_)) {
                self.await_node(now, prefix);
                self.wanted.insert(prefix, Want::Lingering(now));
            } else if !self.own.contains(&prefix) {
                self.wanted.insert(prefix, Want::Guarded(now));
            }
        }
    }

    /// Whether the notice says that someone else removed a route of ours.
    pub fn is_removed_by(&self, notice: &Message) -> bool {
        let Message::DelRoute(route) = notice else { return false };
        recognise(route)
            .is_some_and(|(table, route)| table == self.table_of(route) && self.present.contains(&route))
    }

    /// Whether the last run's routes did. Ask at the start.
    pub fn lead_into_device(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// The prefixes of the last run, and whether each led into the device, by its own route or its range's. A range
    /// stands for the prefixes inside it only if none of those is known.
    pub fn inherited(&self) -> BTreeMap<IpNet, bool> {
        let ranges = &self.declared.pieces;
        let is_mere_cover = |prefix| ranges.contains(&prefix) && self.has_inside(prefix);
        let prefixes = self.lasting_guards().filter(|&it| !is_mere_cover(it));
        let covers = |it: IpNet| ranges.contains(&it) && self.awaited.contains_key(&it);
        let led_in = |prefix| self.awaited.contains_key(&prefix) || self.known_outwards(prefix).any(covers);
        prefixes.map(|prefix| (prefix, led_in(prefix))).collect()
    }

    /// Adds the prefixes that an earlier run saved to those whose routes the kernel still has. Returns those that are
    /// known to be other nodes'.
    pub fn recall(&mut self, now: Time, inheritance: &Inheritance, announced: &[IpNet]) -> BTreeSet<IpNet> {
        // The list of guards may be a few seconds behind those of the nodes, which also have what this node shares.
        let ours: BTreeSet<_> = announced.iter().chain(&inheritance.memory.listed).collect();
        let theirs = BTreeSet::from_iter(inheritance.claimed.iter().copied().filter(|it| !ours.contains(it)));
        let saved = inheritance.guards.iter().chain(&theirs);
        let saved: BTreeSet<_> = saved.map(|it| it.trunc()).filter(|it| !self.own.contains(it)).collect();
        self.doubted_until = if inheritance.was_kept { Time(0) } else { now + AWAIT };
        self.returning.clone_from(&inheritance.memory.returning);
        for &prefix in &saved {
            // Routes for a block that was not saved itself stand for its members.
            let block = block_around(prefix).filter(|block| !saved.contains(block));
            if let Some(block) =
                block.filter(|&block| is_full(block, &saved) && self.awaited.contains_key(&block))
            {
                self.wanted.remove(&block);
                self.awaited.remove(&block);
                self.blocks.insert(block);
            }
            if !self.wanted.contains_key(&prefix) {
                let is_routed = block.is_some_and(|block| self.blocks.contains(&block));
                self.wanted.insert(prefix, if is_routed { Want::Lingering(now) } else { Want::Guarded(now) });
                if is_routed {
                    self.await_node(now, prefix);
                }
            }
        }
        self.dirty.extend(self.wanted.keys());
        theirs
    }

    /// The guard of a former address's network goes with the address.
    pub fn drop_networks_of(&mut self, former: &[IpNet]) {
        for network in networks_of(former).filter(|it| !self.awaited.contains_key(it)) {
            self.wanted.remove(&network);
        }
    }
}

/// Whether all of its addresses are among the prefixes.
fn is_full(block: IpNet, prefixes: &BTreeSet<IpNet>) -> bool {
    block.subnets(block.max_prefix_len()).is_ok_and(|mut hosts| hosts.all(|host| prefixes.contains(&host)))
}
