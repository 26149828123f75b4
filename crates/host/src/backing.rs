//! The guards behind the host's own routes to what other nodes announce too.
//!
//! Such a prefix has none of [`super::routes`] while the host has it. When the host loses it, they take a second to come, and
//! its traffic must not take the default route meanwhile. Until then only a socket that is bound to another device meets the guard.
//!
//! A tunnel must be able to take the default route to its peer, and the main table cannot leave one address out of a
//! guard. So the guard of a prefix with a peer in it stands in [`tables::BACKING`], with a hole for each peer. Only [the seal](super::seal)
//! can tell the tunnel from other traffic for that address.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_packet::is_default;
use netlink_packet_route::route::RouteType;

use super::prefix::outwards;
use super::routes::Routes;
use crate::tables;

/// By then the overlay has taken over, unless no other node has the prefix any more.
const LINGER: Span = Span::secs(5);

#[derive(Default)]
pub struct Backing {
    /// This node's prefixes that another node has a claim to.
    pub shared: BTreeSet<IpNet>,
    /// Each with the time when its route went, if it has, and whether that was an address of the host's.
    guards: BTreeMap<IpNet, (Option<Time>, bool)>,
}

impl Backing {
    /// The last run's guards stay until this run knows what is shared.
    pub fn inherit(&mut self, now: Time, guards: impl Iterator<Item = IpNet>) {
        self.guards.extend(guards.map(|prefix| (prefix, (Some(now), true))));
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &IpNet> {
        self.guards.keys()
    }

    /// The guards and holes, by table, for those of them that the overlay's own guards have not taken over.
    pub fn guards(&self, routes: &Routes) -> BTreeMap<(u32, IpNet), RouteType> {
        let is_taken_over = |prefix| outwards(prefix).any(|it| !is_default(it) && routes.is_guarded(it));
        let mut guards = BTreeMap::new();
        for &prefix in self.prefixes().filter(|&&prefix| !is_taken_over(prefix)) {
            let table = if routes.peers_in(prefix).next().is_some() { tables::BACKING } else { MAIN_TABLE };
            guards.insert((table, prefix), RouteType::Unreachable);
            for peer in routes.peers_in(prefix).map(IpNet::from) {
                guards.insert((tables::BACKING, peer), RouteType::Throw);
            }
        }
        guards
    }

    /// Takes the host's present routes to such prefixes, each with whether it is an address. A wider route of the host's makes
    /// up for any other, so where `has_wider` says that there is one, a guard would only hide it.
    pub fn follow(&mut self, now: Time, own: BTreeMap<IpNet, bool>, has_wider: impl Fn(IpNet) -> bool) {
        self.guards.values_mut().for_each(|(gone, _)| _ = gone.get_or_insert(now));
        self.guards.extend(own.into_iter().map(|(prefix, is_address)| (prefix, (None, is_address))));
        self.guards.retain(|&prefix, &mut (gone, is_address)| {
            gone.is_none_or(|gone| now - gone < LINGER) && (is_address || !has_wider(prefix))
        });
    }
}
