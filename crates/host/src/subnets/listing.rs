//! What a node announces from `announce_table`, and what it has lost from there.
//!
//! Other nodes lift the guard of a prefix that a record leaves out, unless the record calls it lost. So a prefix that has
//! been announced is lost, however it goes and for however long, unless the operator has withdrawn it.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, PrefixDigest, Time};

use crate::memory::Memory;

/// How a prefix is in the table.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Source {
    /// The route goes without anybody's word if one of these does.
    pub interface: Option<u32>,
    pub next_hop_object: Option<u32>,
    /// Whether deleting it is the operator's word. A routing daemon takes a route away when it loses its way, and a
    /// health check takes the host's address.
    pub is_operators: bool,
}

#[derive(Default)]
pub struct Listing {
    pub announced: BTreeMap<IpNet, Source>,
    /// What has left the table without the operator's word, and when.
    pub lost: BTreeMap<IpNet, Time>,
    /// Those for which that list had no room.
    pub long_lost: PrefixDigest,
    /// What the last run announced, until the table is first read.
    recalled: BTreeSet<IpNet>,
}

fn is_single(prefix: IpNet) -> bool {
    prefix.prefix_len() == prefix.max_prefix_len()
}

impl Listing {
    /// What the last run found in the table is lost until it is found again, as the host may still be starting.
    pub fn recall(now: Time, memory: &Memory) -> Self {
        Self {
            announced: BTreeMap::new(),
            lost: memory.listed.iter().map(|&prefix| (prefix, now)).collect(),
            long_lost: PrefixDigest(memory.long_lost),
            recalled: &memory.listed - &memory.lost,
        }
    }

    pub fn remember(&self, memory: &mut Memory) {
        memory.lost = self.lost.keys().copied().collect();
        memory.listed = self.announced.keys().chain(&memory.lost).copied().collect();
        memory.long_lost = self.long_lost.0;
    }

    /// Takes the table's `live` routes, and returns how many had no `room`. `has_failed` says whether what a route
    /// depended on has gone.
    pub fn review(
        &mut self,
        now: Time,
        live: &BTreeMap<IpNet, Source>,
        room: usize,
        has_failed: impl Fn(&Source) -> bool,
    ) -> usize {
        let (before, recalled) = (std::mem::take(&mut self.announced), std::mem::take(&mut self.recalled));
        let mut ranked: Vec<_> = live.iter().map(|(&prefix, &source)| (prefix, source)).collect();
        ranked.sort_by_key(|(it, _)| (!before.contains_key(it) && !recalled.contains(it), is_single(*it)));
        self.announced.extend(ranked.into_iter().take(room));
        for (prefix, source) in before {
            match self.announced.get_mut(&prefix) {
                Some(present) => present.is_operators &= source.is_operators,
                None if source.is_operators && !live.contains_key(&prefix) && !has_failed(&source) => {}
                None => _ = self.lost.insert(prefix, now),
            }
        }
        self.lost.retain(|prefix, _| !self.announced.contains_key(prefix));
        live.len() - self.announced.len()
    }

    /// Bounds the list of lost prefixes. Containers' addresses come and go by the thousand, and leave it before any network.
    /// Returns those that have left it.
    pub fn trim(&mut self) -> BTreeSet<IpNet> {
        let mut by_worth: Vec<_> =
            self.lost.iter().map(|(&it, &since)| (!is_single(it), since, it)).collect();
        by_worth.sort_unstable();
        let trimmed: BTreeSet<_> = by_worth.iter().rev().skip(MAX_PREFIXES).map(|it| it.2).collect();
        self.lost.retain(|prefix, _| !trimmed.contains(prefix));
        self.long_lost.extend(trimmed.iter().copied());
        trimmed
    }

    /// Withdraws a lost prefix at the operator's request, or without one all of them.
    pub fn forget(&mut self, prefix: Option<IpNet>) {
        match prefix {
            Some(prefix) => _ = self.lost.remove(&prefix),
            None => (self.lost, self.long_lost) = Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn host(number: u16) -> IpNet {
        IpNet::new_assert([10, 0, (number >> 8) as u8, number as u8].into(), 32)
    }

    fn restarted(listing: &Listing) -> Listing {
        let mut memory = Memory::default();
        listing.remember(&mut memory);
        Listing::recall(Time(0), &memory)
    }

    #[test]
    fn what_the_list_of_lost_prefixes_has_no_room_for_is_still_lost_until_the_operator_forgets_it() {
        let mut listing = Listing::default();
        for round in 0..4 {
            let live = (round * 1000..(round + 1) * 1000).map(|it| (host(it), Source::default())).collect();
            listing.review(Time(round.into()), &live, 1000, |_| false);
            listing.trim();
        }
        assert_eq!(listing.lost.len(), MAX_PREFIXES);
        let mut listing = restarted(&listing);
        let is_lost =
            |listing: &Listing, it| listing.lost.contains_key(&it) || listing.long_lost.may_have(it);
        assert!((0..4000).all(|it| is_lost(&listing, host(it))));
        listing.forget(None);
        assert!(!(0..4000).any(|it| is_lost(&listing, host(it))));
    }

    proptest! {
        /// Each step has a table, the room, an interface that has failed, and perhaps a restart. A year passes between two.
        #[test]
        fn a_prefix_in_use_is_not_displaced_and_only_the_operator_withdraws_one(
            steps in vec((btree_map(0_u16..8, (0_u32..3, any::<bool>()), 0..8), 2_usize..6, 0_u32..4, any::<bool>()), 1..20),
        ) {
            let (mut listing, mut owed) = (Listing::default(), BTreeSet::new());
            for (year, (table, room, failed, restarts)) in (0..).zip(steps) {
                let source = |(index, is_operators)| Source { interface: Some(index), is_operators, ..Source::default() };
                let live: BTreeMap<_, _> = table.into_iter().map(|(number, it)| (host(number), source(it))).collect();
                let (before, has_failed) = (listing.announced.clone(), |it: &Source| it.interface == Some(failed));
                if restarts {
                    listing = restarted(&listing);
                }
                listing.review(Time(year * 365 * 86_400_000_000), &live, room, has_failed);
                let in_use = before.keys().filter(|it| live.contains_key(it));
                let kept = in_use.clone().filter(|it| listing.announced.contains_key(it));
                prop_assert_eq!(kept.count(), in_use.count().min(room));
                prop_assert_eq!(listing.announced.len(), live.len().min(room));

                let is_deleted = |it: &IpNet| before.get(it).is_some_and(|it| it.is_operators && !has_failed(it));
                owed.retain(|it| restarts || live.contains_key(it) || !is_deleted(it));
                owed.extend(listing.announced.keys());
                prop_assert_eq!(&owed, &listing.announced.keys().chain(listing.lost.keys()).copied().collect());
            }
        }
    }
}
