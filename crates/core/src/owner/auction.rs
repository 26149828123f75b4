//! Picks which of the offered flows must leave a tunnel: just enough to clear its excess, the lowest priority first
//! and then least harm first. A flow's *harm* is the delay that its detour adds, divided by its rate.

use super::room::{BULK_GAIN, FAR_GAIN};
use crate::wire::{Hop, Lot, Offer};
use crate::{ByPriority, Priority, Rate};

#[derive(Debug, PartialEq)]
pub(super) struct Outcome {
    /// For each offer, the rate that is to leave and, if the offer is of bulk, the number of flows.
    pub released: Vec<(Rate, u16)>,
    /// The clearing harm: the mean harm of the released flows of the `last` priority, weighted by their rates.
    pub clearing_harm: f64,
    /// Enough was released to clear the excess.
    pub cleared: bool,
    /// The highest priority that had to leave.
    pub last: Priority,
}

/// What keeps traffic of a higher priority on a tunnel that has an excess.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Precedence {
    /// For each priority, the part of the excess that it need not clear, since other traffic will or should.
    pub spared: ByPriority<Rate>,
    /// High priority is within the share that goes first. It then leaves only to end an overflow.
    pub high_stays: bool,
    /// No overflow touches it either, so it never leaves.
    pub high_is_sheltered: bool,
}

/// The lots that `admit` accepts, each with the index of its offer.
fn lots(offers: &[Offer], admit: impl Fn(&Offer, Priority) -> bool) -> Vec<(usize, Lot)> {
    let all = offers.iter().enumerate().flat_map(|(at, offer)| offer.lots.iter().map(move |&lot| (at, lot)));
    all.filter(|(at, lot)| lot.flows > 0 && admit(&offers[*at], lot.priority)).collect()
}

/// Releases firm load to clear `share` of the `excess`. Routes that are on hold come last, and only from an overflow
/// that `has_grown` puts down to new flows.
pub(super) fn shed(
    hop: &Hop,
    (mut excess, share): (Rate, f64),
    has_grown: impl Fn(&Offer, Priority) -> bool,
    offers: &[Offer],
    precedence: Precedence,
) -> Outcome {
    let mut lots = lots(offers, |offer, priority| {
        !offer.bulk && (offer.growth.is_none() || hop.is_overflowing() && has_grown(offer, priority))
    });
    let rank = |(at, lot): &(usize, Lot)| (lot.priority, offers[*at].growth.is_some());
    lots.sort_by(|a, b| rank(a).cmp(&rank(b)).then(a.1.value.total_cmp(&b.1.value)));
    if excess > 0.0 {
        // The measured load lacks what earlier tunnels drop, and lags behind flows that have just begun.
        let unseen = offers.iter().map(|offer| offer.sending).sum::<Rate>() - hop.firm;
        excess = excess * share + unseen.max(0.0);
    }
    let (mut released, mut last, mut staying) = (vec![(0.0, 0); offers.len()], Priority::Low, *hop);
    let (mut sum, mut weight) = (0.0, 0.0);
    for lots in lots.chunk_by(|(_, a), (_, b)| a.priority == b.priority) {
        let priority = lots[0].1.priority;
        let spared = precedence.spared[priority];
        if excess <= spared
            || priority == Priority::High
                && precedence.high_stays
                && (precedence.high_is_sheltered || !staying.is_overflowing())
        {
            break;
        }
        (sum, weight, last) = (0.0, 0.0, priority);
        for &(at, lot) in lots {
            if excess > spared {
                let each = lot.rate / f64::from(lot.flows);
                let rate = ((excess - spared) / each).ceil().min(lot.flows.into()) * each;
                released[at].0 += rate;
                (sum, weight) = (sum + rate * lot.value, weight + rate);
                excess -= rate;
            }
        }
        staying.firm -= weight;
    }
    Outcome { released, clearing_harm: sum / f64::max(weight, 1e-9), cleared: excess <= 0.0, last }
}

/// Releases bulk flows whose detours are worth clearly more to them than this tunnel: the lowest priority first,
/// and then the best detours.
///
/// The last half of the flows leave only for a far greater gain, since they may be limited by something else
/// and then already have all that they want. From a tunnel that is [overrun](Hop::overrun), enough leave for any gain.
pub(super) fn spread(hop: &Hop, offers: &[Offer], outcome: &mut Outcome) {
    let hop = Hop { firm: hop.firm - outcome.released.iter().map(|it| it.0).sum::<Rate>(), ..*hop };
    let mut lots = lots(offers, |offer, _| offer.bulk && offer.growth.is_none());
    lots.sort_by(|(_, a), (_, b)| a.priority.cmp(&b.priority).then(b.value.total_cmp(&a.value)));
    let (mut flows, mut overrun) = (hop.bulk_flows, hop.overrun());
    for (at, lot) in lots {
        let gain = if flows > hop.bulk_flows / 2 { BULK_GAIN } else { FAR_GAIN };
        if flows > 0 && (lot.value >= gain * hop.worth(flows) || overrun > 0.0) {
            let (rate, count) = &mut outcome.released[at];
            (*rate, *count) = (*rate + lot.rate, *count + 1);
            (flows, overrun) = (flows - 1, overrun - lot.rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Growth;
    use crate::{LinkId, NodeId};

    fn hop(firm: Rate, bulk_flows: u16) -> Hop {
        Hop { capacity: 100.0, measured: true, firm, bulk_flows, ..Hop::dead(NodeId(1), LinkId(0)) }
    }

    fn offer(rate: Rate, flows: u16, value: f64) -> Offer {
        let lots = vec![Lot { rate, flows, value, priority: Priority::Normal }];
        Offer { lots, ..Offer::none(LinkId(0), NodeId(2)) }
    }

    fn shed(hop: &Hop, excess: Rate, offers: &[Offer]) -> Outcome {
        let has_grown = |offer: &Offer, _| offer.growth.is_some_and(|growth| growth.rate > 5.0);
        super::shed(hop, (excess, 1.0), has_grown, offers, Precedence::default())
    }

    /// What leaves of three offers of 10 each, whose priority rises as their harm falls.
    fn by_priority(firm: Rate, precedence: Precedence) -> Vec<Rate> {
        let offers = [(Priority::Low, 9.0), (Priority::Normal, 5.0), (Priority::High, 1.0)].map(
            |(priority, value)| Offer {
                lots: vec![Lot { rate: 10.0, flows: 10, value, priority }],
                ..offer(0.0, 0, 0.0)
            },
        );
        rates(&super::shed(&hop(firm, 0), (firm - 87.0, 1.0), |_, _| false, &offers, precedence))
    }

    #[test]
    fn low_priority_leaves_first_whatever_its_harm() {
        assert_eq!(by_priority(100.0, Precedence::default()), [10.0, 3.0, 0.0]);
        assert_eq!(by_priority(112.0, Precedence::default()), [10.0, 10.0, 5.0]);
    }

    #[test]
    fn high_priority_within_its_share_leaves_only_an_overflow_that_it_is_not_sheltered_from() {
        let stays = Precedence { high_stays: true, ..Precedence::default() };
        assert_eq!([by_priority(112.0, stays), by_priority(120.0, stays)], [[10.0, 10.0, 0.0], [10.0; 3]]);
        assert_eq!(by_priority(120.0, Precedence { high_is_sheltered: true, ..stays }), [10.0, 10.0, 0.0]);
    }

    fn rates(outcome: &Outcome) -> Vec<Rate> {
        outcome.released.iter().map(|released| released.0).collect()
    }

    #[test]
    fn just_the_excess_leaves_in_whole_flows_and_least_harm_first() {
        let outcome =
            shed(&hop(100.0, 0), 13.0, &[offer(20.0, 10, 5.0), offer(8.0, 1, 1.0), offer(30.0, 1, 9.0)]);
        assert_eq!(
            (rates(&outcome), outcome.clearing_harm, outcome.cleared),
            (vec![6.0, 8.0, 0.0], 38.0 / 14.0, true)
        );
    }

    #[test]
    fn what_is_dropped_on_the_way_must_leave_too() {
        let outcome = shed(&hop(100.0, 0), 13.0, &[Offer { sending: 150.0, ..offer(150.0, 150, 1.0) }]);
        assert_eq!(rates(&outcome), [63.0]);
    }

    #[test]
    fn a_route_on_hold_leaves_only_an_overflow_that_new_flows_made() {
        let leaves = |firm, growth| {
            shed(
                &hop(firm, 0),
                8.0,
                &[Offer { growth: Some(Growth { rate: growth, seconds: 9 }), ..offer(9.0, 1, 1.0) }],
            )
            .cleared
        };
        assert_eq!([leaves(105.0, 10.0), leaves(105.0, 4.0), leaves(95.0, 10.0)], [true, false, false]);
    }

    #[test]
    fn bulk_leaves_for_a_clearly_better_tunnel_and_half_of_it_stays_unless_that_is_far_better() {
        let leave = |flows, worths: &[f64]| {
            let offers: Vec<_> = worths.iter().map(|&it| Offer { bulk: true, ..offer(1.0, 1, it) }).collect();
            let mut outcome = shed(&hop(0.0, flows), 0.0, &offers);
            spread(&hop(0.0, flows), &offers, &mut outcome);
            rates(&outcome)
        };
        assert_eq!(leave(4, &[20.0, 24.0, 23.0, 22.0]), [0.0, 1.0, 1.0, 0.0]);
        assert_eq!(leave(4, &[50.0, 900.0, 800.0, 700.0]), [0.0, 1.0, 1.0, 1.0]);
        assert_eq!([leave(1, &[110.0]), leave(1, &[200.0])], [[0.0], [1.0]]);
    }
}
