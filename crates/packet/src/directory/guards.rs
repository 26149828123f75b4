//! The rule for guards: once a node has announced a prefix, the prefix stays the overlay's until this host's operator says
//! otherwise, by [`Guards::retain`].
//!
//! No record, time or loss of a route lifts a guard, so it does not matter which machine has sent a record. A lack of room
//! makes guards [wider](Guards::merge).

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::Record;

use crate::filter::outwards;

/// All that is guarded on account of one node id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Guards {
    /// The name and the addresses in the latest record.
    pub name: String,
    pub addresses: Vec<IpNet>,
    /// What that record announces, and what its node has lost its way to.
    pub prefixes: BTreeSet<IpNet>,
    /// What only earlier records had, and the wider prefixes that stand for many of those.
    pub withdrawn: BTreeSet<IpNet>,
}

impl Guards {
    pub fn all(&self) -> impl Iterator<Item = IpNet> {
        self.prefixes.iter().chain(&self.withdrawn).copied()
    }

    /// Takes a new record with this id.
    pub fn hear(&mut self, record: &Record) {
        let addresses = record.roles.map_or(0, |roles| roles.addresses.into());
        self.name.clone_from(&record.name);
        self.addresses = record.prefixes.iter().take(addresses).copied().collect();
        let listed: BTreeSet<_> = record.prefixes.iter().map(IpNet::trunc).collect();
        self.withdrawn
            .extend(self.prefixes.extract_if(.., |it| !listed.contains(it) && !record.may_have_lost(*it)));
        self.withdrawn.retain(|it| !listed.contains(it));
        self.prefixes.extend(listed);
    }

    /// Lifts what this host's operator has ruled out, by its configuration or by a command.
    pub fn retain(&mut self, mut keep: impl FnMut(IpNet) -> bool) {
        self.prefixes.retain(|&it| keep(it));
        self.withdrawn.retain(|&it| keep(it));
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
        self.retain(|prefix| idle.binary_search(&prefix).is_err() || !is_inside(&covers, prefix));
        self.withdrawn.extend(&covers - &self.prefixes);
    }
}
