//! How fast traffic is let into a bottleneck, so that the queue forms in this node, where light flows can pass it.

use super::estimate::{ALIKE, GAIN, Limit};
use super::load::Load;
use crate::{Rate, Span};

/// A pace that is faster than any tunnel. Traffic goes through the flow queue only to have its bulk flows counted.
pub const UNHINDERED: Rate = 1e12;
/// The share of a limit that is let in. The rest is for control packets and for error.
const USABLE: f64 = 0.98;
/// The most of the pace that is given up to empty the tunnel's queue.
pub(super) const MOST_DRAIN: f64 = 0.25;
/// How old the news of a queue is, beyond the round trip.
pub(super) const LAG: Span = Span::millis(100);

/// The share of the pace to give up, so that a queue of ours goes in two rounds of news.
pub(super) fn drain(queue: Span, rtt: Span) -> f64 {
    (queue.as_secs() / (2.0 * (rtt + LAG).as_secs())).min(MOST_DRAIN)
}

/// Nothing if holding traffic back would only hand its share of the line to other people.
pub(super) fn pace(limit: Limit, load: Load, drain: f64) -> Option<Rate> {
    let usable = USABLE * limit.available * (1.0 - drain);
    // Traffic that will not slow down is not held back while it fits. The pace would drop what the tunnel might carry.
    let firm = GAIN * load.firm;
    if limit.is_shared() {
        // A shared queue drops far less of it than the pace would, and other people's TCP takes all that bulk yields.
        (load.bulk > 0.0 && usable > firm.max((ALIKE - 1.0) * limit.rate)).then_some(usable)
    } else if drain == 0.0 && load.bulk == 0.0 && load.firm < limit.rate {
        Some(GAIN * limit.rate)
    } else {
        Some(usable.max(if load.firm < USABLE * limit.rate { firm.min(USABLE * limit.rate) } else { 0.0 }))
    }
}

/// One link's part of the pace of an uplink. Firm traffic goes first, and bulk flows share the rest equally.
pub(super) fn share(pace: Rate, own: Load, all: Load) -> Rate {
    let spare = pace - all.firm;
    if spare < 0.0 {
        // An idle link must be able to start.
        (pace * own.firm / all.firm).max((1.0 - USABLE) * pace)
    } else if own.bulk_flows > 0.0 {
        own.firm + spare * own.bulk_flows / all.bulk_flows
    } else {
        own.firm + spare
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(firm: Rate, bulk_flows: f64) -> Load {
        Load { firm, bulk: 50.0 * bulk_flows, bulk_flows }
    }

    #[test]
    fn only_bulk_and_an_overload_are_held_under_the_limit() {
        let paces = [load(99.0, 0.0), load(104.0, 0.0), load(10.0, 2.0)];
        assert_eq!(paces.map(|load| pace(Limit::exclusive(100.0), load, 0.0)), [104.0, 98.0, 98.0].map(Some));
    }

    #[test]
    fn draining_a_queue_costs_firm_traffic_that_fits_nothing() {
        let paces = [load(80.0, 0.0), load(200.0, 0.0), load(10.0, 2.0)];
        assert_eq!(paces.map(|load| pace(Limit::exclusive(100.0), load, 0.25)), [83.2, 73.5, 73.5].map(Some));
    }

    #[test]
    fn bulk_yields_to_other_people_until_little_is_left_and_firm_traffic_not_at_all() {
        let beside = |others: Rate, load| pace(Limit { available: 100.0 - others, rate: 100.0 }, load, 0.0);
        assert_eq!(
            [25.0, 75.0, 90.0].map(|others| beside(others, load(1.0, 2.0))),
            [Some(73.5), Some(24.5), None]
        );
        assert_eq!(beside(90.0, load(60.0, 0.0)), None);
    }

    #[test]
    fn an_uplink_goes_to_firm_traffic_first_and_then_flow_by_flow() {
        let shares = |loads: [Load; 3]| loads.map(|own| share(100.0, own, loads.into_iter().sum()).round());
        assert_eq!(shares([load(0.0, 3.0), load(10.0, 1.0), load(10.0, 0.0)]), [60.0, 30.0, 90.0]);
        assert_eq!(shares([load(150.0, 0.0), load(50.0, 1.0), load(0.0, 0.0)]), [75.0, 25.0, 2.0]);
    }
}
