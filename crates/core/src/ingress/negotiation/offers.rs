//! The offers in which a route tells the owners of full tunnels which flows it could move away, and the plans
//! that it makes from their answers, the *releases*.

use std::collections::{BTreeMap, BTreeSet};

use super::survey::Survey;
use crate::ingress::plan::{Move, Planner, Relief, is_bulk};
use crate::ingress::probes::Reports;
use crate::ingress::route::Route;
use crate::ingress::view::View;
use crate::map::Tunnel;
use crate::owner::room::FILL;
use crate::wire::{Body, Growth, Hop, Lot, Offer, ROUNDING, Release};
use crate::{Flow, FlowId, HIGH_SHARE, NodeId, Priority, Rate};

/// Flows share a lot, which is one entry of an offer, while their rates and harms are within this factor of
/// the lot's first flow. That keeps an offer of thousands of flows short.
pub(in crate::ingress) const SAME_LOT: f64 = 1.5;
/// A route offers up to this many times a tunnel's excess, because the load may still be rising.
const AMPLE: f64 = 2.0;
/// A released flow may find that its planned detour has no room left. It then takes a longer one, at up to
/// this many times the auction's clearing harm.
const TOLERANCE: f64 = 3.0;
/// Growth excuses a move only if the route has shrunk by less than this share of the tunnel since its offer. An owner asks
/// for 6% of its line, and the promise of bounded flapping for 5%.
const MOST_SHRINKING: f64 = 0.01;

/// An offer that has been sent, and the owner's answer once it has come.
#[derive(Clone, Debug)]
struct Sent {
    offer: Offer,
    /// The flows that were offered, with their harms.
    harms: Vec<(FlowId, f64)>,
    release: Option<Release>,
}

impl Sent {
    /// The highest priority that a release of this rate reaches. An auction takes the lowest first.
    fn highest_in(&self, rate: Rate) -> Priority {
        let up_to = |highest| {
            self.offer.lots.iter().filter(|lot| lot.priority <= highest).map(|lot| lot.rate).sum::<Rate>()
        };
        Priority::ALL.into_iter().find(|&it| up_to(it) >= ROUNDING * rate).unwrap_or(Priority::High)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Offers {
    /// The tunnels that have asked for an offer. They are answered even if there is nothing to offer.
    pub asked_by: BTreeSet<Tunnel>,
    /// The offers said that the route is on hold. An owner releases such a route only for its own growth, so
    /// a release excuses the change.
    pub held: bool,
    /// The route is one of a [crowd](crate::ingress::crowd), so no owner knows of it by itself.
    is_in_crowd: bool,
    sent: BTreeMap<Tunnel, Sent>,
}

impl Offers {
    /// Stands for the route's part in a crowd's offer, of which these `moves` have been released.
    pub fn in_crowd(
        known: (&Survey, &Reports),
        (tunnel, release): (Tunnel, Release),
        moves: &[Move],
        growth: Option<Growth>,
    ) -> Self {
        let mut offer =
            Offer { sending: sending(known, tunnel), growth, ..Offer::none(tunnel.link, release.dest) };
        offer.add_lots(moves.iter());
        let harms = moves.iter().map(|it| (it.flow.id, it.value)).collect();
        let release = Some(Release { rate: moves.iter().map(|it| it.flow.rate).sum(), ..release });
        let sent = [(tunnel, Sent { offer, harms, release })].into();
        Self { asked_by: [tunnel].into(), held: growth.is_some(), is_in_crowd: true, sent }
    }

    /// What the tunnel has released.
    pub fn released_by(&self, tunnel: Tunnel) -> Rate {
        self.sent.get(&tunnel).and_then(|it| it.release).map_or(0.0, |it| it.rate)
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub fn waits_for(&self, tunnel: Tunnel) -> bool {
        self.sent.get(&tunnel).is_some_and(|it| it.release.is_none())
    }

    pub fn is_waiting(&self) -> bool {
        self.sent.values().any(|it| it.release.is_none())
    }

    pub fn hear(&mut self, tunnel: Tunnel, release: Release) -> bool {
        self.sent.get_mut(&tunnel).map(|it| it.release = Some(release)).is_some()
    }

    /// Makes an offer to each tunnel in use that is full or crowded with bulk, unless the hold is sure to forbid leaving
    /// it. If a tunnel that has come back `is_excuse` enough for the change, the owners need not ask for another.
    pub fn make(
        &mut self,
        node: &mut View<'_>,
        route: &Route,
        known: (&Survey, &Reports),
        mut planner: Planner<'_>,
        is_excuse: bool,
    ) {
        let (Survey { flows, paths, .. }, reports) = known;
        let in_use = paths.iter().filter(|(id, _)| flows.iter().any(|flow| flow.path == **id));
        let hops =
            in_use.flat_map(|(_, path)| path).filter_map(|it| Some((it.tunnel, *reports.get(it.tunnel)?)));
        let may_leave = |hop: &Hop| hop.is_overflowing() || !route.is_held_on(node, hop);
        let busy: BTreeMap<_, _> =
            hops.filter(|(_, hop)| (hop.full || hop.is_crowded()) && may_leave(hop)).collect();
        self.held = busy.values().any(|hop| route.is_held_on(node, hop));

        let excess = |(&tunnel, hop): (&Tunnel, &Hop)| {
            let rate = AMPLE * (hop.firm.max(sending(known, tunnel)) - FILL * hop.capacity);
            hop.full.then_some((tunnel, Relief { rate, most_harm: f64::INFINITY, highest: Priority::High }))
        };
        planner.shed(busy.iter().filter_map(excess).collect(), &BTreeMap::new());
        // An offer is of one kind, and firm load goes first. Bulk is offered wherever none of ours can leave.
        let is_shed = |tunnel| planner.moves.iter().any(|it| it.relieves.contains(tunnel));
        let crowded = busy.iter().filter(|(tunnel, _)| !is_shed(*tunnel) && !self.held);
        let crowded: BTreeMap<_, _> = crowded.map(|(&tunnel, hop)| (tunnel, hop.bulk)).collect();
        planner.spread(crowded.clone());
        self.held &= !is_excuse || self.asked_by.is_empty();

        for tunnel in BTreeSet::from_iter(busy.keys().chain(&self.asked_by).copied()) {
            let moves = planner.moves.iter().filter(|it| it.relieves.contains(&tunnel));
            let growth = self.held.then(|| route.growth(node, flows, tunnel));
            let mut offer =
                Offer { sending: sending(known, tunnel), growth, ..Offer::none(tunnel.link, route.dest) };
            offer.bulk = crowded.contains_key(&tunnel) && moves.clone().next().is_some();
            offer.add_lots(moves.clone());
            if !offer.lots.is_empty() {
                let harms = moves.map(|it| (it.flow.id, it.value)).collect();
                self.sent.insert(tunnel, Sent { offer: offer.clone(), harms, release: None });
            }
            if !offer.lots.is_empty() || self.asked_by.contains(&tunnel) {
                node.notify(tunnel.owner, Body::Offer(offer));
            }
        }
    }

    fn released(&self) -> impl Iterator<Item = (Tunnel, &Sent, Release)> {
        self.sent
            .iter()
            .filter_map(|(&tunnel, sent)| Some((tunnel, sent, sent.release.filter(|it| it.rate > 0.0)?)))
    }

    /// Whether the route was released for growth, which is still there. Flows may have ended since the offer.
    pub fn has_grown(&self, node: &View<'_>, route: &Route, reports: &Reports) -> bool {
        self.held && {
            node.want_fresh_flows();
            let flows = node.flows(route.dest);
            self.released().any(|(tunnel, sent, _)| {
                let shrunk = sent.offer.growth.map_or(0.0, |growth| growth.rate)
                    - route.growth(node, &flows, tunnel).rate;
                shrunk <= MOST_SHRINKING * reports.get(tunnel).map_or(0.0, |hop| hop.capacity)
            })
        }
    }

    /// Whether a tunnel that has released firm load is overflowing, or may be for lack of a recent report.
    pub fn is_losing(&self, reports: &Reports) -> bool {
        self.released()
            .any(|(tunnel, sent, _)| !sent.offer.bulk && reports.get(tunnel).is_none_or(Hop::is_overflowing))
    }

    /// Whether a tunnel that has released firm load would still overflow without its `relief`.
    pub fn leaves_overflow(&self, reports: &Reports, relief: impl Fn(Tunnel) -> Rate) -> bool {
        let after = |tunnel| reports.get(tunnel).map(|hop| Hop { firm: hop.firm - relief(tunnel), ..*hop });
        self.released()
            .any(|(tunnel, sent, _)| !sent.offer.bulk && after(tunnel).is_none_or(|it| it.is_overflowing()))
    }

    /// Whether the route sends so much into some tunnel that the others' leaving may not end its overflow.
    pub fn is_major_sender(&self, reports: &Reports) -> bool {
        self.released().any(|(tunnel, sent, _)| {
            reports.get(tunnel).is_none_or(|hop| sent.offer.sending > hop.capacity / 2.0)
        })
    }

    /// Whether some tunnel's `relief`, the load that is sure to leave it, falls short of the firm load that
    /// it has released.
    pub fn is_short(&self, relief: impl Fn(Tunnel) -> Rate) -> bool {
        self.released()
            .any(|(tunnel, sent, release)| !sent.offer.bulk && relief(tunnel) < ROUNDING * release.rate)
    }

    /// Plans moves for the load that has been released, less the `relief` that each tunnel is already sure of.
    pub fn carry_out(
        &self,
        planner: &mut Planner<'_>,
        known @ (survey, reports): (&Survey, &Reports),
        relief: impl Fn(Tunnel) -> Rate,
    ) {
        let (mut firm, mut bulk, mut harms) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (tunnel, sent, Release { rate, clearing_harm, .. }) in self.released() {
            let highest = sent.highest_in(rate);
            let rate = ROUNDING * rate - relief(tunnel);
            if sent.offer.bulk {
                bulk.insert(tunnel, rate);
            } else {
                let urgent = clearing_harm == 0.0 || reports.get(tunnel).is_some_and(Hop::is_overflowing);
                let most_harm = if urgent { f64::INFINITY } else { TOLERANCE * clearing_harm };
                firm.insert(tunnel, Relief { rate, most_harm, highest });
                harms.extend(sent.harms.iter().copied());
            }
        }
        if self.released().next().is_none() {
            return;
        }
        // No other change may follow for a minute. So this change also relieves every tunnel that the route
        // overfills by itself, whether or not that tunnel has released anything. A final one does the route's share
        // at every overflow. An owner's answer may be late, and by then all its senders could be on hold.
        for tunnel in survey.paths.values().flatten().map(|step| step.tunnel) {
            let Some(hop) = reports.get(tunnel).filter(|hop| hop.measured) else { continue };
            let sending = sending(known, tunnel);
            let is_due = planner.is_final && hop.is_overflowing() && self.released().all(|it| it.0 != tunnel);
            let share = if is_due { (sending / hop.firm).min(1.0) } else { 1.0 };
            let excess = sending - relief(tunnel) - share * FILL * hop.capacity;
            if excess > firm.get(&tunnel).map_or(0.0, |it| it.rate) {
                let high = survey.flows_across(tunnel).filter(|flow| flow.priority == Priority::High);
                let is_beyond_share =
                    high.map(|flow| flow.rate).sum::<Rate>() > share * HIGH_SHARE * hop.capacity;
                let highest = if is_beyond_share { Priority::High } else { Priority::Normal };
                let highest = firm.get(&tunnel).map_or(highest, |it: &Relief| it.highest.max(highest));
                firm.insert(tunnel, Relief { rate: excess, most_harm: f64::INFINITY, highest });
            }
        }
        planner.relieved = firm.keys().chain(bulk.keys()).map(|&tunnel| (tunnel, relief(tunnel))).collect();
        planner.shed(firm, &harms);
        planner.spread(bulk);
    }

    /// Tells each owner that released some load how much of it has really left.
    pub fn close(&self, node: &mut View<'_>, dest: NodeId, relief: impl Fn(Tunnel) -> Rate) {
        for (tunnel, ..) in self.released().filter(|_| !self.is_in_crowd) {
            node.notify(tunnel.owner, Body::Amend { link: tunnel.link, dest, rate: relief(tunnel) });
        }
    }
}

/// The firm load that the route sends towards the tunnel.
fn sending((survey, reports): (&Survey, &Reports), tunnel: Tunnel) -> Rate {
    let is_firm = |flow: &&Flow| reports.get(tunnel).is_none_or(|hop| !is_bulk(flow, hop));
    survey.flows_across(tunnel).filter(is_firm).map(|flow| flow.rate).sum()
}

impl Offer {
    fn add_lots<'a>(&mut self, moves: impl Iterator<Item = &'a Move>) {
        let mut first = None::<&Move>;
        for it in moves {
            let near = |a: f64, b: f64| a.max(b) <= SAME_LOT * a.min(b);
            let alike = first.is_some_and(|first| {
                first.flow.priority == it.flow.priority
                    && near(first.flow.rate, it.flow.rate)
                    && near(first.value, it.value)
            });
            match self.lots.last_mut().filter(|lot| alike && !self.bulk && lot.flows < u16::MAX) {
                Some(lot) => (lot.rate, lot.flows) = (lot.rate + it.flow.rate, lot.flows + 1),
                None => {
                    self.lots.push(Lot {
                        rate: it.flow.rate,
                        flows: 1,
                        value: it.value,
                        priority: it.flow.priority,
                    });
                    first = Some(it);
                }
            }
        }
        self.lots.truncate(Self::MOST_LOTS);
    }
}
