//! The claims that have been refused in one negotiation, so that it does not make them again.
//!
//! The refusing tunnel's report is not enough for that: its rates are rounded, and a later report may give
//! only a lower bound of the capacity. Each refusal lowers the rate that may be claimed of a tunnel by a
//! tenth or more, or bars a flow from it, so a negotiation's claims come to an end.

use std::collections::BTreeMap;

use super::steps::URGENT;
use crate::map::{Tunnel, is_longer};
use crate::wire::Elasticity;
use crate::{Flow, Metric, Rate, Time};

/// A refusal or a search for one flow also stands for every flow of more than this share of its rate. That
/// saves a claim or a search for each of many similar flows.
pub(super) const ALIKE: f64 = 0.9;

/// The way in which a tunnel is asked for room. A refusal says nothing of the other ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Asked {
    pub elasticity: Elasticity,
    pub pressing: bool,
    /// The flow crosses the tunnel already, but its move would [swell](super::plan::Move::swells) the load there.
    pub swells: bool,
}

impl Asked {
    pub fn new(elasticity: Elasticity, pressing: bool) -> Self {
        Self { elasticity, pressing, swells: false }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Refusals {
    /// The rate of the lightest flow that each tunnel has refused. For bulk, it is the least worth that has been asked in vain.
    rates: BTreeMap<(Tunnel, Asked), Rate>,
    /// When its owner's route left each tunnel that was refused for that reason. It is open to flows that began later.
    departures: BTreeMap<Tunnel, Time>,
    /// The length of the first shortcut that was refused although it had room. A node refuses a tunnel in this way when
    /// its own route has just left it, so the path will open within a hold.
    pub deferred: Option<Metric>,
}

impl Refusals {
    pub fn add(&mut self, tunnel: Tunnel, asked: Asked, rate: Rate) {
        self.rates.entry((tunnel, asked)).and_modify(|least| *least = least.min(rate)).or_insert(rate);
    }

    pub fn add_departure(&mut self, tunnel: Tunnel, at: Time) {
        self.departures.entry(tunnel).and_modify(|it| *it = at.max(*it)).or_insert(at);
    }

    /// The tunnels whose owners may have taken the flow off them, less than a hold ago.
    pub fn left_by(&self, flow: &Flow) -> impl Iterator<Item = Tunnel> {
        self.departures.iter().filter(|it| flow.began <= *it.1).map(|it| *it.0)
    }

    /// Whether a flow should stay on its `present` path until the deferred one opens, rather than take a `shortcut`. It should
    /// if the shortcut gains little and is urgently slow too, since the move would hold the flow there for longer.
    pub fn is_worth_waiting(&self, present: Metric, shortcut: Metric) -> bool {
        self.deferred.is_some_and(|it| is_longer(shortcut, URGENT, it))
            && !is_longer(present, URGENT, shortcut)
    }

    pub fn bars(&self, tunnel: Tunnel, asked: Asked, rate: Rate) -> bool {
        self.rates.get(&(tunnel, asked)).is_some_and(|&refused| rate > ALIKE * refused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkId, NodeId};

    #[test]
    fn a_refusal_bars_like_claims_but_not_lighter_or_more_pressing_ones() {
        let (tunnel, mut refusals) = (Tunnel { owner: NodeId(1), link: LinkId(0) }, Refusals::default());
        refusals.add(tunnel, Asked::new(Elasticity::Steady, false), 10.0);
        let claims = [(false, 20.0), (false, 9.5), (false, 8.0), (true, 20.0)];
        let barred = claims
            .map(|(pressing, rate)| refusals.bars(tunnel, Asked::new(Elasticity::Steady, pressing), rate));
        assert_eq!(barred, [true, true, false, false]);
    }
}
