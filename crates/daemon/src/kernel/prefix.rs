//! Arithmetic on prefixes.

use std::collections::BTreeSet;

use ipnet::IpNet;

/// The prefix and all around it, the longest first.
pub fn outwards(prefix: IpNet) -> impl Iterator<Item = IpNet> + Clone {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

/// The two prefixes that are one bit longer. A single address has none.
pub fn halves(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    prefix.subnets(prefix.prefix_len() + 1).into_iter().flatten()
}

/// The members of the set that lie inside the prefix, beginning with the prefix itself if it is one.
pub fn within(set: &BTreeSet<IpNet>, prefix: IpNet) -> impl Iterator<Item = IpNet> {
    set.range(prefix..=prefix.broadcast().into()).copied()
}
