//! Sets the *pace*, the rate at which traffic is let into a bottleneck. The queue then forms in this node,
//! where light flows can pass heavy ones, and not in the tunnel.

use super::bottleneck::Bottleneck;
use super::estimate::{ALIKE, GAIN, LIGHT, Limit};
use super::load::Load;
use crate::link::liveness::TICK;
use crate::{Rate, Span, Time};

/// A pace that is faster than any tunnel. With it, traffic goes through the flow queue only to have its bulk
/// flows counted.
pub const UNHINDERED: Rate = 1e12;
/// The share of a limit that is let in. The rest is left for control packets and for errors of measurement.
const USABLE: f64 = 0.98;
/// The largest share of the pace that is given up to empty the tunnel's queue.
pub(super) const MOST_BACKOFF: f64 = 0.25;
/// How old a measurement of the queue is by the time that it is acted on, beyond the round trip.
pub(super) const LAG: Span = Span::millis(100);

/// On a line under this rate, 20 Mbit/s, a large packet takes over half a millisecond.
const SLOW: Rate = 2.5e6;
/// Traffic goes through the flow queue for this long after it last nearly filled the link.
const QUEUED_FOR: Span = Span::secs(30);

/// What bounds a link's pace besides its bottleneck.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// The link's own load, and that of its whole uplink if it shares one.
    pub own: Load,
    pub uplink: Option<Load>,
    /// Its part of the pace of an uplink that is not its bottleneck.
    pub of_uplink: Option<Rate>,
    /// The load has just surged, and this is the pace for it if it keeps out the hellos.
    pub surge: Option<Rate>,
    pub far_host: Option<Rate>,
    /// The link's part of the bulk that this node's own host has time for.
    pub bulk: Option<Rate>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pacer {
    /// Traffic goes through the node's flow queue until this time.
    queued_until: Time,
    /// The bytes of the last train that bulk has yet to make way for.
    owed: f64,
}

impl Pacer {
    /// The link's pace, or `None` if its traffic need not go through the flow queue.
    pub fn pace(&mut self, now: Time, bottleneck: &Bottleneck, bounds: Bounds) -> Option<Rate> {
        let Bounds { own, uplink, of_uplink, surge, far_host, bulk } = bounds;
        let load = uplink.unwrap_or(own);
        let is_nearly_full =
            bottleneck.is_measured() && ALIKE * ALIKE * load.offered() > bottleneck.capacity();
        // A trial that finds no limit leaves nothing to wait for, and the kernel relays only while there is no queue.
        let is_congested = bottleneck.is_congested(now);
        if is_nearly_full
            || is_slow_and_busy(bottleneck, load)
            || is_congested && bottleneck.is_measured()
            || far_host.is_some()
        {
            self.queued_until = now + QUEUED_FOR;
        }
        let of_line = bottleneck.pace(now, load).map(|pace| uplink.map_or(pace, |all| share(pace, own, all)));
        let is_queued = now < self.queued_until || is_congested || surge.is_some();
        let of_line = is_queued.then(|| of_line.or(surge).unwrap_or(UNHINDERED));
        let of_bulk =
            bulk.map(|most| if own.bulk > 0.0 { (own.firm + most).min(UNHINDERED) } else { UNHINDERED });
        [of_line, of_uplink, far_host, of_bulk].into_iter().flatten().reduce(Rate::min)
    }

    pub fn note_train(&mut self, bytes: f64) {
        self.owed = bytes;
    }

    pub fn is_making_way(&self) -> bool {
        self.owed > 0.0
    }

    /// Lowers the `pace` for the next tick, so that light flows meet no queue in the tunnel. That drops nothing which the
    /// line would have carried, so the rest of the link need not know of it.
    ///
    /// A line that bulk fills would take a second to work off a train, so the bulk makes way for it. On a slow line a
    /// few packets that come together are a long queue, so they leave no faster than the line takes them.
    pub fn smooth(&mut self, pace: Rate, bottleneck: &Bottleneck, load: Load) -> Rate {
        let spare = if pace < UNHINDERED { load.bulk.min(pace / 2.0) } else { 0.0 };
        let cut = spare.min(self.owed / TICK.as_secs());
        self.owed = if cut < spare || spare < pace / LIGHT { 0.0 } else { self.owed - cut * TICK.as_secs() };
        let fits = load.offered() < bottleneck.rate() && !bottleneck.is_adjusting();
        if pace >= UNHINDERED && fits && is_slow_and_busy(bottleneck, load) {
            GAIN * bottleneck.rate()
        } else {
            pace - cut
        }
    }
}

/// Whether chance alone would queue packets for several milliseconds on the line.
fn is_slow_and_busy(bottleneck: &Bottleneck, load: Load) -> bool {
    bottleneck.is_measured() && bottleneck.rate() < SLOW.min(2.0 * load.offered())
}

/// The share of the pace to give up so that our `queue` in the tunnel empties within twice the time that a
/// measurement takes.
pub(super) fn backoff(queue: Span, rtt: Span) -> f64 {
    (queue.as_secs() / (2.0 * (rtt + LAG).as_secs())).min(MOST_BACKOFF)
}

/// The pace for this limit and load. It is `None` if holding our traffic back would only hand its share of
/// the line to other people.
pub(super) fn pace(limit: Limit, load: Load, backoff: f64) -> Option<Rate> {
    let usable = USABLE * limit.available * (1.0 - backoff);
    // Firm traffic, which will not slow down, is not held back while it fits. The pace would drop packets
    // that the tunnel might have carried.
    let firm = GAIN * load.firm;
    if limit.is_shared() {
        // On a shared line only bulk is paced, and only while a fair part of the line is left. The shared
        // queue drops far less firm traffic than the pace would, and other people's TCP takes all that our
        // bulk gives up.
        (load.bulk > 0.0 && usable > firm.max((ALIKE - 1.0) * limit.rate)).then_some(usable)
    } else if backoff == 0.0 && load.bulk == 0.0 && load.firm < limit.rate {
        Some(GAIN * limit.rate)
    } else {
        Some(usable.max(if load.firm < USABLE * limit.rate { firm.min(USABLE * limit.rate) } else { 0.0 }))
    }
}

/// One link's part of an uplink's pace, given its `own` load and that of `all` the links. Firm traffic goes
/// first, and bulk shares the rest by its weight.
pub(super) fn share(pace: Rate, own: Load, all: Load) -> Rate {
    let spare = pace - all.firm;
    if spare < 0.0 {
        // Even an idle link gets a small part, or its traffic could never start.
        (pace * own.firm / all.firm).max((1.0 - USABLE) * pace)
    } else if own.bulk_weight > 0.0 {
        own.firm + spare * own.bulk_weight / all.bulk_weight
    } else {
        own.firm + spare
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(firm: Rate, bulk_flows: f64) -> Load {
        Load { firm, bulk: 50.0 * bulk_flows, bulk_flows, bulk_weight: bulk_flows }
    }

    #[test]
    fn only_bulk_and_an_overload_are_held_under_the_limit() {
        let paces = [load(99.0, 0.0), load(104.0, 0.0), load(10.0, 2.0)];
        assert_eq!(paces.map(|load| pace(Limit::exclusive(100.0), load, 0.0)), [104.0, 98.0, 98.0].map(Some));
    }

    #[test]
    fn emptying_a_queue_costs_firm_traffic_that_fits_nothing() {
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

    #[test]
    fn tenants_weights_take_the_place_of_their_flows_on_an_uplink() {
        let loads =
            [(1.0, 3.0), (32.0, 1.0)].map(|(flows, bulk_weight)| Load { bulk_weight, ..load(0.0, flows) });
        assert_eq!(loads.map(|own| share(100.0, own, loads.into_iter().sum())), [75.0, 25.0]);
    }
}
