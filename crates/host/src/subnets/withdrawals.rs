//! The prefixes that this node's operator has lately withdrawn.
//!
//! A record has only a digest of what its node has lost, and dozens of lost prefixes fill that. So it names the withdrawn
//! ones that the digest seems to have. If they are too many for one record, they take turns.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::{MAX_WITHDRAWN, PrefixDigest, Span, Time};

use crate::memory::Memory;

/// A record reaches every node well within this.
const TURN: Span = Span::secs(10);
const MAX_WAITING: usize = 8192;

#[derive(Default)]
pub struct Withdrawals {
    /// What the node announced or listed as lost at the last review.
    own: BTreeSet<IpNet>,
    /// Those that the record names, the newest first, each with the time since when it does.
    recent: Vec<(IpNet, Time)>,
    waiting: Vec<IpNet>,
}

impl Withdrawals {
    pub fn recall(memory: &Memory) -> Self {
        Self { own: memory.own.clone(), recent: Vec::new(), waiting: memory.withdrawn.clone() }
    }

    pub fn remember(&self, memory: &mut Memory) {
        memory.own.clone_from(&self.own);
        memory.withdrawn = self.recent.iter().map(|it| it.0).chain(self.waiting.iter().copied()).collect();
    }

    /// Takes what the node announces or lists as lost now, and the lost prefixes that have just been `trimmed` from that list.
    pub fn review(&mut self, now: Time, own: BTreeSet<IpNet>, trimmed: &BTreeSet<IpNet>) {
        let before = std::mem::replace(&mut self.own, own);
        self.waiting.extend(before);
        let is_withdrawn = |it: &IpNet| !self.own.contains(it) && !trimmed.contains(it);
        self.waiting.retain(is_withdrawn);
        self.waiting.truncate(MAX_WAITING);
        self.recent.retain(|it| is_withdrawn(&it.0));
        let room = MAX_WITHDRAWN - self.recent.iter().filter(|it| now - it.1 < TURN).count();
        let next = self.waiting.drain(..room.min(self.waiting.len()));
        self.recent.splice(..0, next.map(|it| (it, now)));
        self.recent.truncate(MAX_WITHDRAWN);
    }

    /// Those that would pass for lost, in order.
    pub fn hidden_by(&self, lost: PrefixDigest) -> Vec<IpNet> {
        let hidden: BTreeSet<_> = self.recent.iter().map(|it| it.0).filter(|&it| lost.may_have(it)).collect();
        hidden.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_named_from_its_withdrawal_until_its_return_and_never_for_being_trimmed() {
        let [a, b, c] = [1, 2, 3].map(|it| IpNet::new_assert([10, 0, 0, it].into(), 32));
        let (mut withdrawals, full) = (Withdrawals::default(), PrefixDigest([0xff; 32]));
        let mut named = |own: &[IpNet], trimmed: &[IpNet]| {
            withdrawals.review(Time(0), own.iter().copied().collect(), &trimmed.iter().copied().collect());
            withdrawals.hidden_by(full)
        };
        assert_eq!(named(&[a, b, c], &[]), []);
        assert_eq!(named(&[c], &[b]), [a]);
        assert_eq!(named(&[], &[]), [a, c]);
        assert_eq!(named(&[a], &[]), [c]);
        assert_eq!(withdrawals.hidden_by(PrefixDigest::default()), []);
    }

    /// What the record names every 5 s after 600 prefixes have been withdrawn at once.
    fn editions() -> Vec<Vec<IpNet>> {
        let own = (0..600).map(|it| IpNet::new_assert([0xfd00, 0, 0, 0, 0, 0, 0, it].into(), 128)).collect();
        let mut withdrawals = Withdrawals { own, ..Withdrawals::default() };
        let edition = |look| {
            withdrawals.review(Time(0) + Span::secs(5) * look, BTreeSet::new(), &BTreeSet::new());
            withdrawals.hidden_by(PrefixDigest([0xff; 32]))
        };
        (0..9).map(edition).collect()
    }

    #[test]
    fn many_withdrawals_are_named_in_turn_and_then_the_record_rests() {
        let editions = editions();
        assert_eq!(BTreeSet::from_iter(editions.concat()).len(), 600);
        assert!(editions.iter().all(|it| it.len() <= MAX_WITHDRAWN));
        assert!(editions[0] == editions[1] && editions[4..].iter().all(|it| *it == editions[4]));
    }

    #[test]
    #[should_panic(expected = "known issue: a record names only the last withdrawals")]
    fn a_node_that_was_away_meanwhile_hears_of_them_all() {
        assert_eq!(editions()[8].len(), 600, "known issue: a record names only the last withdrawals");
    }
}
