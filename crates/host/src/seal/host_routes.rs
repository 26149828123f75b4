//! Follows those of the host's own routes that the seal must know, in every table that the host looks in.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_core::{Span, Time};
use neap_packet::{PRIVATE, is_default};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;

use crate::mirror::{Mirror, Route};
use crate::netlink::Netlink;
use crate::prefix::{outwards, within};
use crate::rules;

/// A table may hold all the Internet's routes, so a read is followed by a rest of this many times its processor time.
pub const REST_PER_READ: u64 = 30;
const LOOK_UP_EVERY: Span = Span::millis(200);
const MAX_LOOKUPS: usize = 2048;
/// All routes are followed only on a host that has no more than this.
pub const MAX_ALL: usize = 4096;

#[derive(Default)]
pub struct HostRoutes {
    mirror: Mirror,
    scope: Scope,
    /// The mirror may lack routes, or have some that are gone.
    is_stale: bool,
    next_read: Time,
    /// The host has had more than [`MAX_ALL`] routes.
    is_crowded: bool,
    /// What single lookups have found while the mirror is stale, and when to make them again.
    looked_up: BTreeSet<Route>,
    next_lookups: Time,
}

/// Private address space is always followed, and other space only where the overlay has a prefix.
#[derive(Default)]
struct Scope {
    tables: BTreeSet<u32>,
    regions: BTreeSet<IpNet>,
    /// All other space is followed too.
    is_all: bool,
}

/// The prefix, widened so far that new prefixes seldom need a new read.
fn region(prefix: IpNet) -> IpNet {
    let length = if prefix.addr().is_ipv4() { 8 } else { 24 };
    IpNet::new_assert(prefix.addr(), prefix.prefix_len().min(length)).trunc()
}

fn is_private(prefix: IpNet) -> bool {
    PRIVATE.iter().any(|it| it.contains(&prefix))
}

impl Scope {
    fn has(&self, route: &Route) -> bool {
        self.needs(route) || self.is_all && self.tables.contains(&route.table)
    }

    fn needs(&self, route: &Route) -> bool {
        let overlaps = |it: &IpNet| it.contains(&route.prefix) || route.prefix.contains(it);
        self.tables.contains(&route.table)
            && (is_default(route.prefix)
                || PRIVATE.iter().any(overlaps)
                || within(&self.regions, route.prefix).next().is_some()
                || outwards(region(route.prefix)).any(|it| self.regions.contains(&it)))
    }
}

impl HostRoutes {
    /// Those without a carrier are among them, so that they can be used the moment that it returns.
    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.mirror.routes().map(|(route, _)| route).chain(&self.looked_up)
    }

    /// Asks for the routes to any network, unless they have been too many.
    pub fn want_all(&mut self) {
        if self.scope.is_all == self.is_crowded {
            self.scope.is_all ^= true;
            (self.is_stale, self.next_read) = (true, Time(0));
        }
    }

    /// Whether no read is due.
    pub fn is_settled(&self) -> bool {
        !self.is_stale
    }

    pub fn has_all(&self) -> bool {
        self.scope.is_all
    }

    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    /// Returns whether the routes have changed.
    pub fn notice(&mut self, notice: &Message) -> bool {
        self.is_stale |= match notice {
            Message::NewRule(rule) => {
                rules::foreign_table(rule).is_some_and(|table| !self.scope.tables.contains(&table))
            }
            Message::DelAddress(_) => true,
            _ => self.mirror.is_put_in_doubt_by(notice),
        };
        self.mirror.notice(notice, |route| self.scope.has(route))
    }

    pub fn due(&self) -> Time {
        if self.is_stale { self.next_read.min(self.next_lookups) } else { Time::NEVER }
    }

    pub fn end_rest(&mut self) {
        self.next_read = Time(0);
    }

    /// While a stale mirror waits for its read, as amid a flood of BGP routes, this asks for the routes to these networks.
    pub fn look_up<'a>(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        networks: impl Iterator<Item = &'a IpNet>,
    ) {
        if !self.is_stale {
            self.looked_up.clear();
        } else if now >= self.next_lookups {
            let addresses =
                BTreeSet::from_iter(networks.take(MAX_LOOKUPS).filter_map(|it| it.hosts().next()));
            let found = addresses.into_iter().flat_map(|address| self.mirror.look_up(netlink, address));
            self.looked_up = found.filter(|route| self.scope.has(route)).collect();
            self.next_lookups = now + LOOK_UP_EVERY;
        }
    }

    /// Reads the routes if that is due, and at once if those around any of these prefixes are unknown.
    /// `tables` are those that only the daemon's own rules may lead to.
    pub fn refresh(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        prefixes: impl Iterator<Item = IpNet>,
        mut tables: BTreeSet<u32>,
    ) -> io::Result<()> {
        if self.scope.is_all && self.routes().nth(MAX_ALL).is_some() {
            (self.is_crowded, self.scope.is_all, self.is_stale) = (true, false, true);
        }
        let known = self.scope.regions.len();
        self.scope.regions.extend(prefixes.filter(|&it| !is_private(it)).map(region));
        let is_due = self.is_stale && now >= self.next_read;
        if !is_due && self.scope.regions.len() == known && tables.is_subset(&self.scope.tables) {
            return Ok(());
        }
        let before = sys::thread_time();
        tables.extend(rules::list(netlink)?.iter().filter_map(rules::foreign_table));
        self.scope.tables = tables;
        // A table that never stands still is left to the notices, and to the next audit.
        let count = Cell::new(0);
        self.mirror.read(netlink, &self.scope.tables, |route| {
            self.scope.has(route) && (count.replace(count.get() + 1) < MAX_ALL || self.scope.needs(route))
        })?;
        let is_cut_short = self.scope.is_all && count.get() > MAX_ALL;
        if is_cut_short {
            (self.is_crowded, self.scope.is_all) = (true, false);
        }
        (self.is_stale, self.next_read) = (is_cut_short, now + (sys::thread_time() - before) * REST_PER_READ);
        Ok(())
    }
}
