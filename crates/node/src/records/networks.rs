//! The prefixes of one far node that this one has sent traffic to, and when no node has served them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use ipnet::IpNet;
use neap_core::{NodeId, Span, Time};
use neap_packet::{Directory, PrefixTable, is_default};

use super::addresses::Addresses;

/// A node or network that is served is no longer in use when it has had no traffic for this long.
pub(super) const IDLE_AFTER: Span = Span::secs(24 * 3600);
/// One that has left the overlay may have been retired on purpose, so it is missed for only this long.
pub(super) const MISSED_FOR: Span = Span::secs(3600);
/// The state file has at most so many of a node's networks.
pub(super) const MOST_SAVED: usize = 64;

struct Network {
    /// One of the addresses that the traffic went to, and one that is not served if any is known.
    address: IpAddr,
    /// All of them.
    addresses: Addresses,
    last: Time,
    is_served: bool,
}

#[derive(Default)]
pub(super) struct Networks {
    used: BTreeMap<IpNet, Network>,
    /// Those that are no longer followed, until the caller takes them. Their figures must still be found.
    pub dropped: BTreeSet<IpNet>,
    /// The last time in which the host refused one of them whether or not its node had a route. That ends at
    /// [`Time::NEVER`] while it lasts.
    pub stranded: Option<Range<Time>>,
}

/// The prefix by which an address in this `prefix` of the `node` is served. Neither an exit nor another node's wider
/// prefix stands in for a network that has gone.
fn cover(table: &PrefixTable, node: NodeId, prefix: IpNet, address: IpAddr) -> Option<IpNet> {
    let (found, server) = table.prefix_of(address).zip(table.lookup(address))?;
    let stands_in = found.prefix_len() >= prefix.prefix_len() || server == node && !is_default(found);
    (stands_in && !table.has_lost(address)).then_some(found)
}

impl Networks {
    /// Says whether the prefix is new.
    pub fn note(&mut self, now: Time, prefix: IpNet, address: IpAddr) -> bool {
        let is_new = !self.used.contains_key(&prefix);
        let new = || Network { address, addresses: Addresses::default(), last: now, is_served: false };
        let network = self.used.entry(prefix).or_insert_with(new);
        network.addresses.insert(address);
        network.last = now;
        is_new
    }

    /// Looks at who serves each of the `node`'s networks now. Says whether what is saved of them has changed.
    pub fn follow(&mut self, now: Time, node: NodeId, directory: &Directory) -> bool {
        let (before, mut is_stranded) = (self.used.len(), false);
        self.used.retain(|&prefix, it| {
            let unserved =
                it.addresses.first_without(prefix, |it| cover(directory.table(), node, prefix, it));
            (it.is_served, it.address) = (unserved.is_none(), unserved.unwrap_or(it.address));
            let is_withdrawn =
                !it.is_served && directory.has_record(node) && !directory.may_serve(node, prefix);
            let is_kept = match it.is_served {
                true => now - it.last < IDLE_AFTER,
                false => directory.is_current(prefix) || now - it.last < MISSED_FOR,
            };
            self.dropped.extend((!is_kept).then_some(prefix));
            is_stranded |= is_kept && is_withdrawn;
            is_kept
        });
        match (self.stranded.as_mut().filter(|it| it.end == Time::NEVER), is_stranded) {
            (None, true) => self.stranded = Some(now..Time::NEVER),
            (Some(stranded), false) => stranded.end = now,
            _ => return self.used.len() < before,
        }
        true
    }

    /// Whether traffic can go on to all that it went to, if need be by other nodes.
    pub fn are_served(&self) -> bool {
        !self.used.is_empty() && self.used.values().all(|it| it.is_served)
    }

    /// Whether all are served but single addresses, which a node does not keep when its id changes.
    pub fn lack_only_addresses(&self) -> bool {
        self.used.iter().all(|(prefix, it)| it.is_served || prefix.prefix_len() == prefix.max_prefix_len())
    }

    pub fn forget(&mut self, prefix: IpNet) -> bool {
        self.used.remove(&prefix).inspect(|_| _ = self.dropped.insert(prefix)).is_some()
    }

    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        self.used.keys().copied()
    }

    /// Those that no node serves come first.
    pub fn to_save(&self) -> BTreeMap<IpNet, IpAddr> {
        let those = |is_served| self.used.iter().filter(move |(_, it)| it.is_served == is_served);
        those(false).chain(those(true)).take(MOST_SAVED).map(|(&prefix, it)| (prefix, it.address)).collect()
    }
}
