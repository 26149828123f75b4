//! Whether the host still has a way to each network in `announce`.
//!
//! Any live route to a network is a way, with two exceptions that need a memory. A wider route to the default
//! gateway does not make up for a route that led elsewhere, and no wider route makes up for the host's own address.
//! What is remembered never depends on the default route, which may come and go while the network stays where it is.
//! A network that never had a way is announced all the same, as the host may translate its addresses.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_packet::is_default;

use super::mirror::{LOCAL_TABLE, Route};
use crate::memory::{Memory, Way};

/// What the kernel has now for one network.
#[derive(Default)]
pub struct Found {
    /// The routes to it or to a part of it, and whether each is alive.
    pub routes: Vec<(Route, bool)>,
    /// An interface that is down has an address there.
    pub on_dead_interface: bool,
    /// It is an exit's default route, and the host has routes to the whole Internet in place of one.
    pub has_full_table: bool,
}

#[derive(Default)]
pub struct Ways {
    best: BTreeMap<IpNet, Way>,
    /// The networks that have been the host's own addresses.
    held: BTreeSet<IpNet>,
    /// The networks that the host has had one route to as a whole.
    pub routed_whole: BTreeSet<IpNet>,
    /// The networks whose addresses are all the host's own now.
    local: BTreeSet<IpNet>,
    /// See [`crate::Faults::floating`].
    pub floating: BTreeMap<IpNet, bool>,
    pub suspended: BTreeSet<IpNet>,
    pub wayless: BTreeSet<IpNet>,
}

impl Ways {
    pub fn recall(memory: &Memory) -> Self {
        let (best, held, routed_whole) =
            (memory.ways.clone(), memory.held.clone(), memory.routed_whole.clone());
        Self { best, held, routed_whole, ..Self::default() }
    }

    pub fn remember(&self, memory: &mut Memory) {
        memory.ways.clone_from(&self.best);
        memory.held.clone_from(&self.held);
        memory.routed_whole.clone_from(&self.routed_whole);
    }

    /// Decides which networks are suspended, given the host's default routes. Returns the parts of the others that
    /// the host has a way to.
    pub fn review(&mut self, networks: &BTreeMap<IpNet, Found>, defaults: &[Route]) -> Vec<IpNet> {
        self.best.retain(|network, _| networks.contains_key(network));
        self.held.retain(|network| networks.contains_key(network));
        self.routed_whole.retain(|network| networks.contains_key(network));
        self.local.clear();
        self.floating.clear();
        let (mut served, mut suspended, mut wayless) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (&network, found) in networks {
            self.learn(network, found);
            let is_local = |(it, _): &(Route, _)| it.table == LOCAL_TABLE && it.prefix.contains(&network);
            self.local.extend(found.routes.iter().any(is_local).then_some(network));
            let Some(&best) = self.best.get(&network) else {
                wayless.extend(Some(network).filter(|&it| !is_default(it)));
                continue;
            };
            let is_upstream =
                |route: &Route| !route.is_connected() && defaults.iter().any(|it| it.hop() == route.hop());
            let counts = |route: &&Route| {
                is_default(network)
                    || !is_wider(route, network)
                    || !self.held.contains(&network) && (best == Way::Upstream || !is_upstream(route))
            };
            let live = found.routes.iter().filter(|it| it.1).map(|it| &it.0);
            if !found.has_full_table && !live.clone().any(|route| counts(&route)) {
                suspended.insert(network);
            } else if !is_default(network) {
                let is_single = network.prefix_len() == network.max_prefix_len();
                let is_local = self.local.contains(&network);
                let is_in_network = match is_local {
                    true => live.clone().any(|it| is_wider(it, network) && it.is_connected()),
                    false => live.clone().all(|it| is_wider(it, network)),
                };
                self.floating.extend((is_single && is_in_network).then_some((network, is_local)));
                served.extend(live.map(|it| if network.contains(&it.prefix) { it.prefix } else { network }));
            }
        }
        self.tell(networks, &suspended, &wayless);
        (self.suspended, self.wayless) = (suspended, wayless);
        served
    }

    /// The networks that the host reaches only by forwarding, in whole or in part.
    pub fn forwarded(&self) -> impl Iterator<Item = IpNet> {
        let reached = self.best.keys().copied().filter(|it| !is_default(*it) && !self.suspended.contains(it));
        reached.filter(|it| !self.local.contains(it))
    }

    /// The whole network has just been the host's own, though no review may get to see that.
    pub fn note_held(&mut self, network: IpNet) {
        self.best.insert(network, Way::Direct);
        self.held.insert(network);
    }

    fn learn(&mut self, network: IpNet, found: &Found) {
        let routes = || found.routes.iter().map(|it| &it.0);
        let wider = routes().filter(|route| is_wider(route, network));
        let widest = wider.clone().map(|route| route.prefix.prefix_len()).min();
        let widest = wider.filter(|it| Some(it.prefix.prefix_len()) == widest && !it.is_connected());
        let hops: BTreeSet<_> = widest.map(Route::hop).collect();
        // A route to one address, such as a container's, says nothing of where the rest of the network lies.
        let is_passing =
            |it: &Route| it.prefix != network && it.prefix.prefix_len() == it.prefix.max_prefix_len();
        let rank =
            |route: &Route| match hops.contains(&route.hop()) && !route.is_connected() || is_passing(route) {
                true => Way::Upstream,
                false => Way::Direct,
            };
        let is_direct = found.on_dead_interface || found.has_full_table;
        let ways = routes().map(rank).chain(is_direct.then_some(Way::Direct));
        let best = ways.chain(self.best.get(&network).copied()).max();
        if best.is_some_and(|best| self.best.insert(network, best) != Some(best)) {
            self.routed_whole.remove(&network);
        }
        // Beside a direct way to a part, a wider route by a router may be only the default gateway's way to the rest.
        let is_way_to_all =
            |it: &Route| !is_wider(it, network) || it.is_connected() || best == Some(Way::Upstream);
        if routes().any(|route| route.prefix.contains(&network) && is_way_to_all(route)) {
            self.routed_whole.insert(network);
        }
        if routes().any(|route| route.table == LOCAL_TABLE) {
            self.held.insert(network);
        }
    }

    fn tell(
        &self,
        networks: &BTreeMap<IpNet, Found>,
        suspended: &BTreeSet<IpNet>,
        wayless: &BTreeSet<IpNet>,
    ) {
        let remedy = "if that is where it lies, add a route to it, or move it to `announce_via_default`";
        let (exits, lost): (Vec<_>, Vec<_>) =
            suspended.difference(&self.suspended).partition(|&&it| is_default(it));
        if let Some(exits) = some(exits.into_iter()) {
            tracing::warn!(
                "announce: withdrawing {exits}, as the host has lost its default route and has no full table; if it needs none, move that to `announce_via_default`"
            );
        }
        if let Some(lost) = some(lost.into_iter()) {
            tracing::warn!(
                "announce: withdrawing {lost}, as the host has lost its way there. The default route does not count; {remedy}"
            );
        }
        if let Some(found) = some(self.suspended.difference(suspended).filter(|it| networks.contains_key(it)))
        {
            tracing::info!("announce: the host has a way to {found} again");
        }
        if let Some(new) = some(wayless.difference(&self.wayless)) {
            tracing::warn!(
                "announce: the host has no route to {new}, and traffic from the overlay never takes the default route; {remedy}"
            );
        }
    }
}

fn is_wider(route: &Route, network: IpNet) -> bool {
    route.table != LOCAL_TABLE && route.prefix.prefix_len() < network.prefix_len()
}

/// The first of some networks and the number of the rest, for the log.
fn some<'a>(mut networks: impl Iterator<Item = &'a IpNet>) -> Option<String> {
    let first = networks.next()?;
    Some(match networks.count() {
        0 => first.to_string(),
        rest => format!("{first} and {rest} more"),
    })
}
