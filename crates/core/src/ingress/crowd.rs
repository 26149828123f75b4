//! Answers a full tunnel for many routes at once.
//!
//! An owner asks only its heaviest routes one by one. The others of one ingress are a *crowd*, which gets one request, makes
//! one offer and is given one release, all with the ingress's own id for a destination. The routes that the release reaches
//! then claim room as any other does, and [their claims are pooled](super::pool).
//!
//! If none of them is free to leave an overflow, the crowd offers those on hold that have clearly grown. The one that changed
//! last speaks for them all, since the least of the tunnel's new load has come since its change.

use std::collections::BTreeMap;

use super::Ingress;
use super::context::NOTICE_TAKES;
use super::negotiation::{CORRECTED_WITHIN, Negotiation, SAME_LOT};
use super::plan::Move;
use super::view::View;
use crate::map::{FRESH_MAP, Tunnel};
use crate::owner::CLEARLY_NEW;
use crate::wire::{Body, Hop, Lot, Offer, ROUNDING, Release};
use crate::{NodeId, Priority, Rate, Span, Time};

/// The time in which all the tunnels on a path notice that new flows overflow them. A crowd can spend all of an ingress's
/// holds at once, so a route that has only one move waits for that. It then goes round all those tunnels.
const NOTICED_WITHIN: Span = Span::secs(1);

/// What has been offered to a tunnel.
#[derive(Clone, Default)]
pub(super) struct Crowd {
    pub offered: Time,
    /// What is still on its way out from a release that the owner has stopped counting on. It is offered again, before
    /// all else, so that no other flows leave in its place.
    late: Rate,
    /// The routes are on hold.
    is_held: bool,
    /// In the order in which an auction takes them.
    moves: Vec<Move>,
}

impl Crowd {
    fn lots(&self) -> Vec<Lot> {
        let class = |it: &Move| (it.flow.priority, it.value.log(SAME_LOT).floor());
        let lot = |moves: &[Move]| Lot {
            rate: moves.iter().map(|it| it.flow.rate).sum(),
            flows: moves.len().try_into().unwrap_or(u16::MAX),
            value: moves[moves.len() / 2].value,
            priority: moves[0].flow.priority,
        };
        let late = Lot { rate: self.late, flows: u16::MAX, value: 0.0, priority: Priority::Low };
        let lots = self.moves.chunk_by(|a, b| class(a) == class(b)).map(lot);
        (self.late > 0.0).then_some(late).into_iter().chain(lots).take(Offer::MOST_LOTS).collect()
    }
}

impl Ingress {
    /// Makes one offer for those of the routes to `dests` that may leave the tunnel.
    pub fn hear_solicit_crowd(&mut self, node: &mut View<'_>, owner: NodeId, dests: &[NodeId], hop: Hop) {
        let (now, tunnel) = (node.now, Tunnel { owner, link: hop.link });
        self.cx.probes.reports.learn(now, owner, hop);
        let mut crowd = Crowd { offered: now, ..Crowd::default() };
        let mut grown = Vec::new();
        for &dest in dests {
            if !node.vector.law.detours || node.flows(dest).is_empty() {
                continue;
            }
            self.with(node, dest, |entry, node, cx| {
                let route = &mut entry.route;
                route.excuse(now + (hop.window - NOTICE_TAKES));
                entry.negotiation.take_if(|running| hop.is_overflowing() && running.only_shortens());
                if let Some(running) = &entry.negotiation {
                    crowd.late += running.late_relief(now, tunnel);
                    return;
                }
                let is_held = route.is_held_on(node, &hop);
                // No path is surveyed. The claims show whatever lies behind the tunnel.
                if is_held && !hop.is_overflowing()
                    || !route.guess_vector(node, &cx.graph(node, FRESH_MAP), tunnel)
                {
                    return;
                }
                let flows = node.flows(dest);
                let (growth, sending) =
                    (route.growth(node, &flows, tunnel), flows.iter().map(|it| it.rate).sum::<Rate>());
                let is_new = flows.first().is_some_and(|it| now - it.began < NOTICED_WITHIN);
                if is_new && route.excused_for(node) <= CORRECTED_WITHIN {
                    return;
                }
                if !is_held {
                    crowd.moves.extend(Negotiation::ways_off(node, cx, route, tunnel));
                } else if growth.rate > CLEARLY_NEW * sending {
                    grown.push((growth, sending, Negotiation::ways_off(node, cx, route, tunnel)));
                }
            });
        }
        let mut offer = Offer::none(hop.link, node.me());
        offer.sending = crowd.moves.iter().map(|it| it.flow.rate).sum();
        let latest = grown.iter().filter(|it| !it.2.is_empty()).min_by_key(|it| it.0.seconds);
        if let Some(&(growth, sending, _)) = latest.filter(|_| crowd.moves.is_empty()) {
            (offer.growth, offer.sending, crowd.is_held) = (Some(growth), sending, true);
            crowd.moves.extend(grown.into_iter().flat_map(|it| it.2));
        }
        crowd.moves.sort_by(|a, b| a.flow.priority.cmp(&b.flow.priority).then(a.value.total_cmp(&b.value)));
        node.notify(owner, Body::Offer(Offer { lots: crowd.lots(), ..offer }));
        if !crowd.moves.is_empty() {
            self.crowds.insert(tunnel, crowd);
        }
    }

    /// Shares a crowd's release out among its routes.
    pub(super) fn release_crowd(&mut self, node: &mut View<'_>, tunnel: Tunnel, release: Release) {
        let Some(Crowd { late, is_held, moves, .. }) = self.crowds.remove(&tunnel) else { return };
        let (mut wanted, mut leaving) = (ROUNDING * release.rate - late, BTreeMap::<_, Vec<_>>::new());
        for it in moves {
            if wanted > 0.0 {
                wanted -= it.flow.rate;
                leaving.entry(it.flow.dest).or_default().push(it);
            }
        }
        for (dest, moves) in leaving {
            self.with(node, dest, |entry, node, cx| {
                if entry.negotiation.as_ref().is_none_or(Negotiation::only_shortens)
                    && entry.route.guess_vector(node, &cx.graph(node, FRESH_MAP), tunnel)
                {
                    let released =
                        Negotiation::released(node, cx, &entry.route, (tunnel, release), &moves, is_held);
                    entry.negotiation = Some(released);
                }
            });
        }
    }
}
