//! Carries claims, our own and others', one hop further.

use super::{Mover, Node};
use crate::link::Link;
use crate::wire::{Claim, Deal, MAX_HOPS, Message};
use crate::{LinkId, NextHops};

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
        claim.ahead.clear();
        match claim.back.pop() {
            Some(link) => node.routes.post(node.now, link, Message::Claim(claim.into())),
            None => self.answers.push(claim),
        }
    }

    /// Puts an outbound claim to the next link, then sends it over that link or turns it round.
    pub(super) fn carry(&mut self, node: &mut Node<'_>, mut claim: Claim) {
        let Some(id) = claim.ahead.pop() else { return };
        let Some(Link { epoch: Some(epoch), size, .. }) =
            node.links.get_mut(id.index()).and_then(Option::as_mut)
        else {
            return;
        };
        let last = claim.ahead.is_empty();
        match claim.deal {
            Deal::Grant { ref mut assumed, .. } => {
                if *assumed == 0.0 {
                    *assumed = self.surveyor.typical_capacity;
                }
                // This node may have moved since the survey, and the traffic would then go where it has no room.
                let mut shares =
                    node.routes.table.next_hops(claim.dest).into_iter().flat_map(NextHops::shares);
                if claim.back.is_empty()
                    || shares.any(|(link, buckets)| link == id && claim.buckets & !buckets == 0)
                {
                    epoch.market.grant(node.now, size, &mut claim);
                } else {
                    claim.rate = 0.0;
                }
                if !claim.back.is_empty() && claim.rate > 0.0 {
                    self.pin(node.now, claim.dest);
                }
            }
            Deal::Sound => epoch.trains.sound(node.now, claim.rate, size),
            Deal::Amend => epoch.market.amend(&claim),
            Deal::Release { .. } if last => return epoch.market.offer(node.now, claim),
            Deal::Release { .. } => {}
        }
        if !matches!(claim.deal, Deal::Amend | Deal::Sound) && (last || claim.rate <= 0.0) {
            self.send_home(node, claim);
        } else if !last {
            node.routes.post(node.now, id, Message::Claim(claim.into()));
        }
    }
}
