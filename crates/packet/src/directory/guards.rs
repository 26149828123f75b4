//! The rule for guards: once a node has announced a prefix, the prefix stays the overlay's until that node withdraws it.
//!
//! Records are filed by node id, but an id does not identify a node. Two machines may have one id by mistake, and a new
//! machine may get the id of a dead one. So each prefix is held in the name of its [`Owner`].
//!
//! An address stops being guarded in just two ways: [`Guards::hear`] takes its owner's word, and [`Guards::retain`] takes
//! this host's operator's. Time and reachability are no inputs, and a lack of room makes guards [wider](Guards::merge).

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::Record;
use serde::{Deserialize, Serialize};

/// What tells apart the nodes that have had one id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Owner {
    pub name: String,
    pub addresses: Vec<IpNet>,
    /// See [`neap_core::Roles::token`].
    pub token: Option<u64>,
}

impl Owner {
    fn of(record: &Record) -> Self {
        let roles = record.roles.unwrap_or_default();
        let addresses = record.prefixes.iter().take(roles.addresses.into()).copied().collect();
        Self { name: record.name.clone(), addresses, token: roles.token }
    }

    fn shares_address(&self, other: &Self) -> bool {
        self.addresses.iter().any(|it| other.addresses.contains(it))
    }

    /// Whether they are one node with one memory. A token alone is not enough, since a copy of a disk has it too.
    /// Nor is one address in common, which may be anycast.
    fn is(&self, other: &Self) -> bool {
        let is_renamed = !self.addresses.is_empty() && self.addresses == other.addresses;
        match self.token.zip(other.token) {
            Some((a, b)) => a == b && (self.name == other.name || is_renamed),
            None => self.name == other.name,
        }
    }

    /// Whether this looks like the other after the loss of its state, or after a renaming that no token confirms. It then
    /// takes over the prefixes that it announces itself, but has no say over the rest.
    fn succeeds(&self, other: &Self) -> bool {
        let lacks_token = self.token.zip(other.token).is_none();
        let has_addresses = self.shares_address(other) || self.addresses == other.addresses;
        has_addresses && (self.name == other.name || lacks_token)
    }
}

/// The prefixes that one node has announced and not withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Holding {
    pub owner: Owner,
    pub prefixes: BTreeSet<IpNet>,
}

/// All that is guarded on account of one node id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Guards {
    /// That of the latest record's author.
    pub latest: Holding,
    /// Those of the other nodes that have had the id.
    pub former: Vec<Holding>,
    /// Wider prefixes that stand for many. No node has announced them, so none can withdraw them.
    pub merged: BTreeSet<IpNet>,
}

impl Guards {
    /// A prefix comes once for each of its owners.
    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        let former = self.former.iter().flat_map(|it| &it.prefixes);
        self.latest.prefixes.iter().chain(former).chain(&self.merged).copied()
    }

    /// The guards after a record with this id.
    #[must_use]
    pub fn hear(self, record: &Record) -> Self {
        let listed: BTreeSet<_> = record.prefixes.iter().map(IpNet::trunc).collect();
        let mut latest = Holding { owner: Owner::of(record), prefixes: listed.clone() };
        let mut former = Vec::new();
        for mut holding in [self.latest].into_iter().chain(self.former) {
            if latest.owner.is(&holding.owner) {
                // A relay may have dropped the token from this record.
                latest.owner.token = latest.owner.token.or(holding.owner.token);
                latest.prefixes.extend(holding.prefixes.into_iter().filter(|&it| record.may_have_lost(it)));
                continue;
            }
            if latest.owner.succeeds(&holding.owner) {
                holding.prefixes.retain(|it| !listed.contains(it));
            }
            former.extend(Some(holding).filter(|it| !it.prefixes.is_empty()));
        }
        Self { latest, former, merged: self.merged }
    }

    /// Lifts what this host's operator has ruled out, by its configuration or by a command. A merged guard has no owner.
    pub fn retain(&mut self, mut keep: impl FnMut(Option<&Owner>, IpNet) -> bool) {
        for Holding { owner, prefixes } in [&mut self.latest].into_iter().chain(&mut self.former) {
            prefixes.retain(|&it| keep(Some(owner), it));
        }
        self.former.retain(|it| !it.prefixes.is_empty());
        self.merged.retain(|&it| keep(None, it));
    }

    /// Halves the number of the `idle` guards, which must be in order, by covering the closest ones with wider prefixes.
    /// It uses only those that this host `may_guard`, and so may fall short.
    pub fn merge(&mut self, idle: &[IpNet], may_guard: impl Fn(IpNet) -> bool) {
        let cover = |pair: &[IpNet]| outwards(pair[0]).find(|it| it.contains(&pair[1]));
        let mut covers: Vec<_> = idle.windows(2).filter_map(cover).filter(|&it| may_guard(it)).collect();
        covers.sort_by_key(|it| it.max_prefix_len() - it.prefix_len());
        let mut covers: BTreeSet<_> = covers.into_iter().take(idle.len() / 2).collect();
        let is_inside =
            |covers: &BTreeSet<_>, prefix| outwards(prefix).skip(1).any(|it| covers.contains(&it));
        covers = covers.iter().copied().filter(|&it| !is_inside(&covers, it)).collect();
        self.retain(|_, prefix| idle.binary_search(&prefix).is_err() || !is_inside(&covers, prefix));
        self.merged.extend(covers);
    }
}

/// The prefix and all around it, the longest first.
fn outwards(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

#[cfg(test)]
mod tests {
    use neap_core::Roles;

    use super::*;

    fn record(name: &str, addresses: [&str; 2], networks: &[&str]) -> Record {
        Record {
            name: name.into(),
            prefixes: addresses.iter().chain(networks).map(|it| it.parse().unwrap()).collect(),
            roles: Some(Roles { addresses: 2, token: Some(7), ..Roles::default() }),
            ..Record::default()
        }
    }

    #[test]
    fn a_clone_that_shares_an_anycast_address_withdraws_nothing_and_a_renamed_node_does() {
        let (own, anycast, lan) = ("10.1.0.2/32", "10.53.0.53/32", "10.44.0.0/24");
        let is_guarded_after = |next: Record| {
            let guards = Guards::default().hear(&record("gateway", [own, anycast], &[lan])).hear(&next);
            guards.prefixes().any(|it| it == lan.parse().unwrap())
        };
        assert!(is_guarded_after(record("clone", ["10.1.0.3/32", anycast], &[])));
        assert!(!is_guarded_after(record("renamed", [own, anycast], &[])));
    }
}
