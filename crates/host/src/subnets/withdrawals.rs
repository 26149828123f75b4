//! The prefixes that this node's operator has lately withdrawn.
//!
//! A record has only a digest of what its node has lost, and dozens of lost prefixes fill that. So it names the withdrawn
//! ones that the digest seems to have.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_core::{MAX_WITHDRAWN, PrefixDigest};

use crate::memory::Memory;

#[derive(Default)]
pub struct Withdrawals {
    /// What the node announced or listed as lost at the last review.
    own: BTreeSet<IpNet>,
    /// The newest first.
    recent: Vec<IpNet>,
}

impl Withdrawals {
    pub fn recall(memory: &Memory) -> Self {
        Self { own: memory.own.clone(), recent: memory.withdrawn.clone() }
    }

    pub fn remember(&self, memory: &mut Memory) {
        (memory.own, memory.withdrawn) = (self.own.clone(), self.recent.clone());
    }

    /// Takes what the node announces or lists as lost now, and the lost prefixes that have just been `trimmed` from that list.
    pub fn review(&mut self, own: BTreeSet<IpNet>, trimmed: &BTreeSet<IpNet>) {
        let before = std::mem::replace(&mut self.own, own);
        let all = before.into_iter().chain(std::mem::take(&mut self.recent));
        self.recent =
            all.filter(|it| !self.own.contains(it) && !trimmed.contains(it)).take(MAX_WITHDRAWN).collect();
    }

    /// Those that would pass for lost, in order.
    pub fn hidden_by(&self, lost: PrefixDigest) -> Vec<IpNet> {
        let hidden: BTreeSet<_> = self.recent.iter().copied().filter(|&it| lost.may_have(it)).collect();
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
            withdrawals.review(own.iter().copied().collect(), &trimmed.iter().copied().collect());
            withdrawals.hidden_by(full)
        };
        assert_eq!(named(&[a, b, c], &[]), []);
        assert_eq!(named(&[c], &[b]), [a]);
        assert_eq!(named(&[], &[]), [a, c]);
        assert_eq!(named(&[a], &[]), [c]);
        assert_eq!(withdrawals.hidden_by(PrefixDigest::default()), []);
    }

    #[test]
    #[should_panic(expected = "known issue: a record names only the last withdrawals")]
    fn every_withdrawal_is_named_beside_a_full_digest() {
        let own = BTreeSet::from_iter(
            (0..300).map(|it| IpNet::new_assert([0xfd00, 0, 0, 0, 0, 0, 0, it].into(), 128)),
        );
        let mut withdrawals = Withdrawals { own, recent: Vec::new() };
        withdrawals.review(BTreeSet::new(), &BTreeSet::new());
        let named = withdrawals.hidden_by(PrefixDigest([0xff; 32]));
        assert_eq!(named.len(), 300, "known issue: a record names only the last withdrawals");
    }
}
