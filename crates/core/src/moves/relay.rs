//! Carries claims, our own and others', one hop further.

use super::Mover;
use crate::link::Link;
use crate::routes::Routes;
use crate::wire::{Claim, Deal, Errand, MAX_HOPS, Message};
use crate::{LinkId, Time};

/// What a claim needs of the node that it is passing.
pub(crate) struct Node<'a> {
    pub now: Time,
    pub routes: &'a mut Routes,
    pub links: &'a mut [Option<Link>],
}

impl Mover {
    pub fn hear_claim(&mut self, node: &mut Node<'_>, from: LinkId, mut claim: Claim) {
        if claim.homeward {
            self.send_home(node, claim);
        } else if claim.back.len() < MAX_HOPS {
            claim.back.push(from);
            self.carry(node, claim);
        }
    }

    pub fn send_home(&mut self, node: &mut Node<'_>, mut claim: Claim) {
        claim.homeward = true;
        match claim.back.pop() {
            Some(link) => node.routes.post(node.now, link, Message::Claim(claim.into())),
            None => self.answers.push(claim),
        }
    }

    /// Takes an outbound claim onto the next link, or turns it round.
    pub(super) fn carry(&mut self, node: &mut Node<'_>, claim: Claim) {
        if matches!(claim.errand, Errand::Reserve(_)) {
            return self.reserve(node, claim);
        }
        let Some(hops) = node.routes.table.next_hops(claim.dest).cloned() else {
            return self.send_home(node, claim);
        };
        for (link, buckets) in hops.shares().filter(|(_, buckets)| buckets & claim.buckets != 0) {
            self.survey(node, link, Claim { buckets: buckets & claim.buckets, ..claim.clone() });
        }
    }

    /// A survey does not cross an overloaded link, where it would wait and be lost with the traffic.
    pub(super) fn survey(&mut self, node: &mut Node<'_>, id: LinkId, mut claim: Claim) {
        let link = node.links[id.index()].as_ref();
        let (Errand::Survey(hops), Some((link, mut hop))) =
            (&mut claim.errand, link.and_then(|l| Some((l, l.hop(node.now, id)?))))
        else {
            return;
        };
        if hops.len() >= MAX_HOPS {
            return;
        }
        let stops = hop.excess > 0.0
            || link.epoch.as_ref().is_some_and(|epoch| epoch.market.is_overloaded(&link.size));
        if stops {
            hop.delay = hop.delay + node.routes.beyond(claim.dest, id);
        }
        hops.push(hop);
        if hop.known {
            self.typical_capacity = hop.size;
        }
        if stops || hop.to == claim.dest {
            self.send_home(node, claim);
        } else {
            node.routes.post(node.now, id, Message::Claim(claim.into()));
        }
    }

    fn reserve(&mut self, node: &mut Node<'_>, mut claim: Claim) {
        let Errand::Reserve(mut reserve) = claim.errand.clone() else { return };
        let Some(id) = reserve.ahead.pop() else { return };
        let Some(Link { epoch: Some(epoch), size, .. }) =
            node.links.get_mut(id.index()).and_then(Option::as_mut)
        else {
            return;
        };
        let last = reserve.ahead.is_empty();
        match reserve.deal {
            Deal::Grant { .. } => {
                epoch.market.grant(node.now, size, &claim, &mut reserve);
                if !claim.back.is_empty() && reserve.rate > 0.0 {
                    self.pin(node.now, claim.dest);
                }
            }
            Deal::Amend => epoch.market.amend(&claim, &reserve),
            Deal::Release { .. } if last => return epoch.market.offer(node.now, claim),
            Deal::Release { .. } => {}
        }
        let (amending, refused) = (reserve.deal == Deal::Amend, reserve.rate <= 0.0);
        claim.errand = Errand::Reserve(reserve);
        if !amending && (last || refused) {
            self.send_home(node, claim);
        } else if !last {
            node.routes.post(node.now, id, Message::Claim(claim.into()));
        }
    }
}
