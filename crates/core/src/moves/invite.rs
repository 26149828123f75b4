//! Invitations, which start a round where the metric gives no reason for one.
//!
//! An invitation travels upstream, to every node that sends the buckets this way and has traffic in them.
//! Unlike a price, it moves no idle route and spends nobody's hold.

use super::plan::bulk_worth;
use super::{Mover, Node};
use crate::link::SMALL;
use crate::wire::{Invitation, Message};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// A link gathers bids for this long before it invites any traffic to leave.
const GATHER: Span = Span::secs(1);
/// The wait between a link's calls, which doubles up to this many times while they move nothing.
const REST: Span = Span::secs(4);
const MOST_DOUBLINGS: u32 = 5;
/// Routes invited by a first call. Each call that moves nothing adds as many.
const INVITED: usize = 6;
/// The hellos between a route's looks behind prices: 16 s.
const LOOK_EVERY: u16 = 80;

/// A route that got worse this lately is about to move anyway, and a look would find only a far detour.
const PRICES_SETTLE: Span = Span::secs(10);

/// A link's call for traffic to leave it.
#[derive(Clone)]
pub(super) struct Call {
    due: Time,
    unanswered: u32,
    /// How many flows stood to gain at the last call.
    cramped: usize,
}

impl Mover {
    /// Invites the largest flows on a link to make way for those that it has refused, and bulk to find larger shares.
    pub(super) fn tend_call(&mut self, node: &mut Node<'_>, id: LinkId) {
        let Some(epoch) = node.links[id.index()].as_ref().and_then(|link| link.epoch.as_ref()) else {
            return;
        };
        let cramped = epoch.market.cramped();
        if cramped == 0 && self.calls.get(&id).is_none_or(|call| node.now >= call.due) {
            self.calls.remove(&id);
            return;
        }
        let call = self.calls.entry(id).or_insert(Call { due: node.now + GATHER, unanswered: 0, cramped });
        if epoch.market.is_releasing() || cramped > 2 * call.cramped {
            (call.unanswered, call.due) = (0, call.due.min(node.now + REST));
        }
        if node.now < call.due {
            return;
        }
        let table = &node.routes.table;
        let largest = |dest: NodeId| {
            let here = Some(table.next_hops(dest)?.on(id)).filter(|&here| here != 0)?;
            let traffic = self.history.lately(node, dest);
            let largest = traffic.most(here);
            let (least, worth) = if epoch.market.sharers > 0 {
                (epoch.market.share / 2.0, bulk_worth(epoch.cost.distance()))
            } else {
                (largest.max(SMALL * epoch.market.load), epoch.market.bids.worth(largest))
            };
            let buckets = traffic.at_least(here & traffic.active(), least);
            (buckets != 0 && worth > Metric::ZERO).then_some((
                largest,
                Invitation { dest, buckets, leave: Some((epoch.port.neighbour, worth)) },
            ))
        };
        let mut flows: Vec<_> = self.history.dests().filter_map(largest).collect();
        flows.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        flows.truncate(INVITED * (1 + call.unanswered as usize));
        (call.due, call.cramped) = (node.now + REST * (1 << call.unanswered), cramped.max(call.cramped));
        call.unanswered = (call.unanswered + 1).min(MOST_DOUBLINGS);
        for (_, invitation) in flows {
            self.hear_invitation(node, id, invitation);
        }
    }

    /// Now and then, invites a route with traffic to look through neighbours whose metric a price has made meaningless.
    pub(super) fn look_behind_prices(&mut self, node: &Node<'_>) {
        self.hellos = (self.hellos + 1) % LOOK_EVERY;
        let hides = |&dest: &NodeId| {
            dest.0 % LOOK_EVERY == self.hellos
                && !self.watches.contains_key(&dest)
                && node.now - node.routes.worsened_at(dest) > PRICES_SETTLE
                && node.routes.candidates(dest).any(|it| node.routes.may_hide_shortcut(dest, &it))
        };
        for dest in self.history.dests().filter(hides).collect::<Vec<_>>() {
            self.invite(node.now, Invitation { dest, buckets: u64::MAX, leave: None }, false);
        }
    }

    /// Invites a route to take all its traffic off `link`, so that the neighbour there can use it and save `gain`.
    pub(super) fn clear_the_way(&mut self, node: &Node<'_>, dest: NodeId, link: LinkId, gain: Metric) {
        let there = node.routes.table.next_hops(dest).map_or(0, |hops| hops.on(link));
        let buckets = there & self.history.lately(node, dest).active();
        if buckets != 0
            && gain > Metric::ZERO
            && let Some(port) = node.routes.table.ports[link.index()]
        {
            let leave = Some((port.neighbour, Metric(gain.0 / buckets.count_ones())));
            self.invite(node.now, Invitation { dest, buckets, leave }, true);
        }
    }

    fn invite(&mut self, now: Time, invitation: Invitation, clearing: bool) {
        let dest = invitation.dest;
        if self.watches.get(&dest).is_none_or(|(watch, _)| !watch.is_busy()) {
            let mut watch = self.take_watch(now, dest);
            watch.invite(invitation, clearing);
            self.keep_watch(dest, watch, now);
        }
    }

    /// Takes an invitation for buckets that this node sends on `link`, and passes it upstream.
    pub(super) fn hear_invitation(&mut self, node: &mut Node<'_>, link: LinkId, mut invitation: Invitation) {
        let dest = invitation.dest;
        invitation.buckets &= node.routes.table.next_hops(dest).map_or(0, |hops| hops.on(link));
        invitation.buckets &= self.history.lately(node, dest).active();
        if invitation.buckets == 0 {
            return;
        }
        send_upstream(node, invitation);
        self.invite(node.now, invitation, false);
    }
}

pub(super) fn send_upstream(node: &mut Node<'_>, invitation: Invitation) {
    for link in (0..node.links.len()).map(|index| LinkId(index as u16)) {
        if !node.routes.table.next_hops(invitation.dest).is_some_and(|hops| hops.uses(link)) {
            node.routes.post(node.now, link, Message::Invitation(invitation));
        }
    }
}
