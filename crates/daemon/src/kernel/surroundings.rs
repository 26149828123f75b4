//! The host's own routes around this node's networks, where those overlap other nodes' prefixes.
//!
//! Another node's wider prefix would win over a route that is wider still, so [`super::routes`] must know how long the
//! host's is. A lost prefix inside one of the networks is left to that network, whose router may send its packets back.
//! What comes from there is led into the device by [`TABLE`], and dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ipnet::IpNet;
use neap_core::{Span, Time};

use super::KernelThread;
use super::mirror::{Mirror, Route};
use crate::config::MAIN_TABLE;
use crate::sys;

pub const TABLE: u32 = 6329;
const READ_EVERY: Span = Span::secs(5);
/// The main table may be huge, so a read is followed by a rest of so many times the processor time that it took: the
/// first if there is a new question, and otherwise the second.
const REST_PER_NEW_READ: u64 = 30;
const REST_PER_READ: u64 = 300;

#[derive(Default)]
pub struct Surroundings {
    /// The prefixes that are in question, and all around them.
    scope: BTreeSet<IpNet>,
    mirror: Mirror,
    last_read: Time,
    spent: Span,
    is_behind: bool,
}

impl Surroundings {
    pub fn due(&self) -> Time {
        match self.is_behind {
            _ if self.scope.is_empty() => Time::NEVER,
            true => self.last_read + self.spent * REST_PER_NEW_READ,
            false => self.last_read + READ_EVERY.max(self.spent * REST_PER_READ),
        }
    }
}

/// The prefix and all around it, the longest first.
pub fn outwards(prefix: IpNet) -> impl Iterator<Item = IpNet> + Clone {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

impl KernelThread {
    /// Call it before routes are installed.
    pub(super) fn review_surroundings(&mut self, now: Time) -> io::Result<()> {
        let it = &mut self.surroundings;
        if self.routes.backlog() == 0 && now < it.due() {
            return Ok(());
        }
        let (covered, left) = (self.routes.covered_networks(), self.routes.left_to_networks());
        let scope: BTreeSet<_> = covered.iter().chain(&left).copied().flat_map(outwards).collect();
        it.is_behind |= !scope.is_subset(&it.scope);
        it.scope = scope;
        if now >= it.due() {
            let before = sys::thread_time();
            it.mirror.read(&mut self.requests, &[MAIN_TABLE].into(), |route| {
                it.scope.contains(&route.prefix) && route.interface != Some(self.device)
            })?;
            (it.last_read, it.spent, it.is_behind) = (now, sys::thread_time() - before, false);
        }
        let mut by_prefix = BTreeMap::<_, Vec<&Route>>::new();
        it.mirror.routes().for_each(|(route, _)| by_prefix.entry(route.prefix).or_default().push(route));
        let way = |prefix| outwards(prefix).find_map(|around| by_prefix.get_key_value(&around));
        let length = |network| way(network).map_or(0, |(prefix, _)| prefix.prefix_len());
        self.routes.keep_clear_of(covered.into_iter().map(|network| (network, length(network))));

        // The host's own route to just that prefix says that it is really there, so nothing will be sent back.
        let left: BTreeSet<_> = left.into_iter().filter(|prefix| !by_prefix.contains_key(prefix)).collect();
        let routes = left.iter().filter_map(|&prefix| way(prefix)).flat_map(|(_, routes)| routes);
        let to_routers: BTreeSet<_> = routes.filter_map(|route| route.gateway.and(route.interface)).collect();
        let named = self.host.interfaces.iter().filter(|(_, found)| to_routers.contains(&found.index));
        let names: Vec<_> = named.map(|(name, _)| name.clone()).collect();
        if left != self.fence.not_taken_back || self.routes.own_pieces() != self.fence.own {
            self.fence.not_taken_back = left;
            self.raise_fence(now)?;
        }
        if names != self.rules.to_routers {
            self.rules.to_routers = names;
            self.mend_rules(now)?;
        }
        Ok(())
    }
}
