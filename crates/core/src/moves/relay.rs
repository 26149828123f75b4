//! Carries claims, our own and others', one hop further.

use super::steering::Steer;
use super::{Mover, Node};
use crate::link::Link;
use crate::routes::Routes;
use crate::wire::{Claim, Deal, MAX_HOPS, Message};
use crate::{LinkId, Metric, Time};

impl Mover {
    pub(super) fn hear_claim(&mut self, node: &mut Node<'_>, from: LinkId, mut claim: Claim) {
        if claim.homeward
            && matches!(claim.deal, Deal::Steer { .. })
            && claim.rate > 0.0
            && !claim.back.is_empty()
        {
            self.steer(node, Steer::new(node.now, claim, from));
        } else if claim.homeward {
            self.send_home(node.now, node.routes, claim);
        } else if claim.back.len() < MAX_HOPS {
            claim.back.push(from);
            self.carry(node, claim);
        }
    }

    pub(super) fn steer(&mut self, node: &mut Node<'_>, steer: Steer) {
        let Some(claim) = self.steering.steer(node, &self.history, steer) else { return };
        if let (Deal::Steer { gain }, Some(&back)) = (claim.deal, claim.back.last())
            && claim.rate == 0.0
        {
            self.clear_the_way(node, claim.dest, back, gain);
        }
        self.send_home(node.now, node.routes, claim);
    }

    pub fn send_home(&mut self, now: Time, routes: &mut Routes, mut claim: Claim) {
        claim.homeward = true;
        claim.ahead.clear();
        match claim.back.pop() {
            Some(link) => routes.post(now, link, Message::Claim(claim.into())),
            None => self.answers.push(claim),
        }
    }

    /// Puts an outbound claim to the next link, then sends it over that link or turns it round.
    pub(super) fn carry(&mut self, node: &mut Node<'_>, mut claim: Claim) {
        let is_up =
            |id: &LinkId| matches!(node.links.get(id.index()), Some(Some(Link { epoch: Some(_), .. })));
        let Some(id) = claim.ahead.pop().filter(is_up) else { return };
        let (now, dest, last) = (node.now, claim.dest, claim.ahead.is_empty());
        let astray = claim.buckets & !node.routes.table.next_hops(dest).map_or(0, |hops| hops.on(id));
        let follows = match (claim.deal, claim.back.last()) {
            _ if astray == 0 => true,
            // This node may have moved since the survey, and the traffic would then go where it has no room.
            (Deal::Grant { steered, .. }, Some(_)) => {
                steered && astray & !self.steering.free_buckets(node, &self.history, dest) == 0
            }
            _ => true,
        };
        let Some(Link { epoch: Some(epoch), size, .. }) = &mut node.links[id.index()] else { return };
        match claim.deal {
            _ if !follows => claim.rate = 0.0,
            Deal::Grant { ref mut assumed, need, steered, gain, .. } => {
                if *assumed == 0.0 {
                    *assumed = self.surveyor.typical_capacity;
                }
                // A busy tunnel of unknown size may be nearly full, and traffic that can wait lets it be measured. That is
                // done for a tunnel that has outgrown the guess, and for the rarer moves that only make room or find it.
                let busy =
                    if steered || gain == Metric::ZERO { 4.0 * epoch.market.load } else { epoch.market.load };
                if !need.is_pressing()
                    && !size.sounded
                    && (1.0..busy).contains(assumed)
                    && epoch.trains.sound(now, 2.0 * epoch.market.load, size)
                {
                    claim.rate = 0.0;
                }
                epoch.market.grant(now, size, &mut claim);
            }
            Deal::Sound => _ = epoch.trains.sound(now, claim.rate, size),
            Deal::Amend => epoch.market.amend(&claim),
            Deal::Release { .. } | Deal::MakeWay { .. } if last => return epoch.market.offer(now, claim),
            Deal::Release { .. } | Deal::MakeWay { .. } | Deal::Steer { .. } => {}
        }
        if matches!(claim.deal, Deal::Grant { .. }) && !claim.back.is_empty() && claim.rate > 0.0 {
            self.steering.pin(now, dest, claim.buckets & !astray);
        }
        if matches!(claim.deal, Deal::Steer { .. }) && last && !claim.back.is_empty() {
            self.steer(node, Steer::new(now, claim, id));
        } else if !matches!(claim.deal, Deal::Amend | Deal::Sound) && (last || claim.rate <= 0.0) {
            self.send_home(now, node.routes, claim);
        } else if !last {
            node.routes.post(now, id, Message::Claim(claim.into()));
        }
    }
}
