//! Has each grant proved by load of its own size, and keeps its claim from going home meanwhile.
//!
//! A proof begins when the claim passes on its way out, and the claim waits on its way back. So all the tunnels of a path
//! are proved at the same time, and other owners' proofs meet them at any line that they share.

use super::Owner;
use super::account::Account;
use super::queues::{Queue, queues};
use super::relay::{as_told, granted, is_fresh};
use super::view::View;
use crate::wire::{Branch, Claim, Elasticity, Probe, Purpose};
use crate::{LinkId, Rate};

/// Bounds the memory that held claims take. Further ones go home on the estimate alone.
const MOST_HELD: usize = 512;

/// Whether a mistaken grant would cost the claim's traffic a whole hold. Traffic that has nowhere else to go, or may
/// move again while routes settle, does not wait for a proof.
fn needs_proof(node: &View<'_>, claim: &Claim) -> bool {
    matches!(claim.elasticity, Elasticity::Steady | Elasticity::Elastic)
        && !claim.hasty
        && !claim.pressing
        && node.now >= node.vector.settling_until
}

impl Owner {
    /// Call it once the `claim` has been granted room on the link.
    pub(super) fn begin_proof(&self, node: &mut View<'_>, link: LinkId, claim: &Claim) {
        let account = self.accounts.get(&Queue::Link(link)).filter(|_| needs_proof(node, claim));
        if let (Some(account), Some(Some(link))) = (account, node.links.get_mut(link.index())) {
            link.capacity.prove(node.now, account.expected());
        }
    }

    /// Sends a probe home that has this node's report on the link, unless it is a claim which must hear how a proof ends.
    pub(super) fn send_home_proved(&mut self, node: &mut View<'_>, link: LinkId, probe: Probe) {
        let mut capacity =
            node.links.get_mut(link.index()).and_then(Option::as_mut).map(|it| &mut it.capacity);
        if let (Some(capacity), Some(account)) = (&mut capacity, self.accounts.get(&Queue::Link(link))) {
            capacity.expect_less(account.expected());
        }
        let is_in_doubt = capacity.is_some_and(|it| it.is_proving() || it.is_hearsay(node.now));
        match probe.purpose {
            Purpose::Reserve(claim)
                if is_in_doubt
                    && probe.granted() > 0.0
                    && is_fresh(&claim, probe.back.len())
                    && needs_proof(node, &claim)
                    && self.held.len() < MOST_HELD =>
            {
                self.held.push((link, probe))
            }
            _ => node.send_home(probe),
        }
    }

    /// Lets the claims go whose proofs have ended. Call it when the accounts are up to date.
    pub(super) fn release_proved(&mut self, node: &mut View<'_>) {
        let is_proving = |link: LinkId| {
            node.links.get(link.index()).and_then(Option::as_ref).is_some_and(|it| it.capacity.is_proving())
        };
        for (link, mut probe) in Vec::from_iter(self.held.extract_if(.., |it| !is_proving(it.0))) {
            let Purpose::Reserve(claim) = probe.purpose else { continue };
            let (rate, at) = (self.grant_again(node, link, &probe, &claim), probe.back.len());
            probe.purpose = Purpose::Reserve(Claim { rate, ..claim });
            probe.hops[at] = as_told(node, probe.purpose, self.describe(node, link));
            let mut left = rate;
            for branch in probe.branches.iter_mut().filter(|_| rate < claim.rate) {
                if let Branch::Answered { rate, .. } = branch {
                    *rate = rate.min(left);
                    left -= *rate;
                }
            }
            if rate == 0.0 {
                probe.hops.truncate(at + 1);
                probe.branches.clear();
            }
            node.send_home(probe);
        }
    }

    /// Lowers a grant that has waited to the room that a failed proof has left.
    fn grant_again(&mut self, node: &View<'_>, link: LinkId, probe: &Probe, claim: &Claim) -> Rate {
        let state = node.links.get(link.index()).and_then(Option::as_ref);
        if state.is_some_and(|it| it.epoch.is_some() && !it.capacity.is_hearsay(node.now)) {
            return claim.rate;
        }
        self.amend_grant(node, link, probe, 0.0);
        let (key, rate) = ((probe.ingress, probe.ticket), granted(&self.describe(node, link), claim));
        for (queue, usage, _) in queues(node, link).into_iter().filter(|_| rate > 0.0) {
            let account = self.accounts.entry(queue).or_insert_with(|| Account::new(node.now, usage));
            account.grant(node.now, key, claim.elasticity, rate);
        }
        rate
    }
}
