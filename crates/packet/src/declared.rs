//! What the declared ranges keep off a host's own routes.
//!
//! A range lies under the overlay's prefixes, and only adds to them. Two laws hold:
//!
//! - A prefix that a node has announced, or that the policy lists, is guarded just as it is without any range.
//! - A range takes nothing from the host that [`Declared::leaves`] to it.
//!
//! The kernel's routes, the seal, the guards of withdrawn prefixes and `neap why` all ask this module.

use std::collections::BTreeSet;

use ipnet::IpNet;

use crate::filter::outwards;

/// The ranges, and the host's own ways inside them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Declared {
    /// The ranges as they are written.
    pub ranges: BTreeSet<IpNet>,
    /// The same, or their pieces around the networks in `protect`.
    pub pieces: BTreeSet<IpNet>,
    /// The pieces that are not also the prefix of a node.
    pub bare: BTreeSet<IpNet>,
    /// The networks that this node announces, and that its host has never had one route to as a whole. The host reaches
    /// some of each by its default route.
    pub own: BTreeSet<IpNet>,
    /// The host's routes in the main table that lie inside a range.
    pub routes: BTreeSet<IpNet>,
}

impl Declared {
    /// The host's own route around the prefix, if that is at least as long as the closest range.
    pub fn route_around(&self, prefix: IpNet) -> Option<IpNet> {
        self.way_around(&self.routes, prefix)
    }

    /// This node's network around the prefix, on the same condition.
    pub fn network_around(&self, prefix: IpNet) -> Option<IpNet> {
        self.way_around(&self.own, prefix)
    }

    fn way_around(&self, ways: &BTreeSet<IpNet>, prefix: IpNet) -> Option<IpNet> {
        let way = closest_around(ways, prefix)?;
        closest_around(&self.ranges, prefix)?.contains(&way).then_some(way)
    }

    /// Whether the prefix is left to the host's own routes, unless a node's prefix lies around it.
    pub fn leaves(&self, prefix: IpNet) -> bool {
        self.network_around(prefix).is_some() || self.route_around(prefix).is_some()
    }

    /// The piece of a range that keeps the prefix off the host's own routes.
    pub fn guard_of(&self, prefix: IpNet) -> Option<IpNet> {
        closest_around(&self.pieces, prefix).filter(|_| !self.leaves(prefix))
    }
}

/// The longest member of the set that contains the prefix.
pub fn closest_around(set: &BTreeSet<IpNet>, mut prefix: IpNet) -> Option<IpNet> {
    loop {
        let previous = *set.range(..=prefix).next_back()?;
        if previous.contains(&prefix) {
            return Some(previous);
        }
        prefix = outwards(prefix).find(|around| *around < previous)?;
    }
}
