//! Works out the load that a link is offered, from the forwarding plane's counts.
//!
//! The load is a mean over about half a second, so that packets which come at random are not taken for an
//! overload. A change that chance cannot explain is followed at once if it shows in two periods running. The
//! burst in which a stalled host catches up does not count as a change.

use super::detector::SIGNIFICANT;
use crate::{Count, Queued, Rate, Span, Time};

/// The least time between two readings of the counts, which is a little under two ticks.
const PERIOD: Span = Span::millis(45);
const SMOOTHED_OVER: Span = Span::millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Load {
    /// The traffic that will not slow down.
    pub firm: Rate,
    /// The heavy TCP or QUIC traffic, which takes whatever rate it is given.
    pub bulk: Rate,
    pub bulk_flows: f64,
    /// The claim of the bulk on a shared uplink: its tenants' weights, or without tenants the number of its flows.
    pub bulk_weight: f64,
}

impl Load {
    pub fn offered(&self) -> Rate {
        self.firm + self.bulk
    }
}

impl std::iter::Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            firm: sum.firm + load.firm,
            bulk: sum.bulk + load.bulk,
            bulk_flows: sum.bulk_flows + load.bulk_flows,
            bulk_weight: sum.bulk_weight + load.bulk_weight,
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LoadMeter {
    pub load: Load,
    /// The load in the last period alone.
    pub latest: Load,
    /// The packets a second that were sent in the last period.
    pub packets: f64,
    /// The mean size of the packets that have been sent lately, or zero before the first.
    pub size: f64,
    /// The bytes of bulk that have been offered since this was last taken.
    pub bulk_bytes: f64,
    last: Option<(Time, Count, Queued)>,
    /// The latest dip of the firm load: when it began, the mean load then, and the bytes by which the load
    /// has since fallen short of that mean.
    lull: (Time, Rate, f64),
}

impl LoadMeter {
    /// Takes the latest counts. `queued` is `None` while traffic does not go through the flow queue, whose
    /// counts then stand still.
    pub fn read(&mut self, now: Time, sent: Count, queued: Option<Queued>) {
        let (then, sent_before, before) = *self.last.get_or_insert((now, sent, queued.unwrap_or_default()));
        if now - then < PERIOD {
            return;
        }
        let (queued, seconds) = (queued.unwrap_or(before), (now - then).as_secs());
        self.last = Some((now, sent, queued));
        let rate = |count: u64, before: u64| count.wrapping_sub(before) as f64 / seconds;
        let offered = rate(sent.bytes, sent_before.bytes) + rate(queued.dropped.bytes, before.dropped.bytes);
        let bulk = rate(queued.bulk_bytes, before.bulk_bytes).min(offered);
        self.bulk_bytes += bulk * seconds;
        self.packets = rate(sent.packets, sent_before.packets);
        if self.packets > 0.0 {
            let size = rate(sent.bytes, sent_before.bytes) / self.packets;
            // Each period counts by its bytes, so a surge sets the size at once.
            let earlier = self.load.offered() * SMOOTHED_OVER.as_secs() / seconds;
            self.size += (size - self.size) * offered / (offered + earlier);
        }
        let firm = self.without_backlog(now, seconds, offered - bulk);
        let earlier = std::mem::replace(&mut self.latest, Load { firm, bulk, ..Load::default() });

        let packet_bytes = offered / self.packets.max(1.0);
        let deviation = (offered.max(self.load.offered()) * packet_bytes / seconds).sqrt();
        let follow = |mean: &mut Rate, earlier: Rate, latest: Rate| {
            let both = mean.clamp(earlier.min(latest), earlier.max(latest));
            let jumped = (both - *mean).abs() > SIGNIFICANT * deviation || earlier.max(latest) == 0.0;
            let weight = (seconds / SMOOTHED_OVER.as_secs()).min(1.0);
            *mean = if jumped {
                both
            } else {
                *mean
                    + (latest
                        .midpoint(earlier)
                        .clamp(*mean - SIGNIFICANT * deviation, *mean + SIGNIFICANT * deviation)
                        - *mean)
                        * weight
            };
        };
        follow(&mut self.load.firm, earlier.firm, firm);
        follow(&mut self.load.bulk, earlier.bulk, bulk);
        self.load.bulk_flows = if self.load.bulk > 0.0 { queued.bulk_flows.max(1.0) } else { 0.0 };
        let weight = queued.bulk_weight.filter(|_| self.load.bulk > 0.0);
        self.load.bulk_weight = weight.map_or(self.load.bulk_flows, |it| it.max(1.0));
    }

    /// The firm load of a period, less any part that only makes up for a dip just before it.
    fn without_backlog(&mut self, now: Time, seconds: f64, firm: Rate) -> Rate {
        if self.lull.2 <= 0.0 || now - self.lull.0 > SMOOTHED_OVER {
            self.lull = (now, self.load.firm, 0.0);
        }
        let (_, level, missing) = &mut self.lull;
        let late = (firm - *level).min(*missing / seconds);
        *missing -= late * seconds;
        firm - late.max(0.0)
    }

    /// Call this when traffic begins to go through the flow queue. `queued` has the queue's counts from
    /// earlier spells, which must not be taken for new traffic.
    pub fn start_queue(&mut self, queued: Queued) {
        self.last.iter_mut().for_each(|last| last.2 = queued);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load after each period of 50 ms. Each period is given as its firm packets, its bulk packets, and
    /// how many of them all were dropped. Packets have 1,000 bytes.
    fn loads(periods: &[[u64; 3]]) -> Vec<Load> {
        let (mut meter, mut sent, mut queued) = (LoadMeter::default(), Count::default(), Queued::default());
        meter.read(Time(0), sent, Some(queued));
        let read = |(index, &[firm, bulk, dropped]): (u64, &[u64; 3])| {
            sent.packets += firm + bulk - dropped;
            sent.bytes = 1000 * sent.packets;
            queued.dropped.bytes += 1000 * dropped;
            queued.bulk_bytes += 1000 * bulk;
            meter.read(Time(index * 50_000), sent, Some(queued));
            meter.load
        };
        (1..).zip(periods).map(read).collect()
    }

    #[test]
    fn a_surge_shows_in_a_tenth_of_a_second_with_its_drops_and_chance_does_not() {
        let loads =
            loads(&[[100, 0, 0], [100, 0, 0], [120, 0, 0], [120, 0, 0], [300, 0, 150], [300, 0, 150]]);
        assert!(loads[1].firm == 2e6 && loads[3].firm < 2.1e6 && loads[5].firm == 6e6, "{loads:?}");
    }

    #[test]
    fn a_host_that_catches_up_after_a_stall_is_no_surge() {
        let most = |packets: &[u64]| {
            let periods: Vec<_> = packets.iter().map(|&packets| [packets, 0, 0]).collect();
            loads(&periods).iter().map(|load| load.firm / 2e4).fold(0.0, f64::max)
        };
        assert!(most(&[1000, 1000, 700, 1300, 1000]) < 1020.0);
        assert!(most(&[1000, 1000, 500, 0, 0, 3500, 1000, 1000]) < 1020.0);
        assert_eq!(most(&[1000, 1000, 700, 1800, 1500]), 1500.0);
        for packets in
            [&[1000, 700, 1300][..], &[1000, 500, 0, 2500], &[1000, 990, 1000, 1000, 1000, 500, 1490]]
        {
            let halves: Vec<_> = packets.iter().flat_map(|&packets| [[packets / 2, 0, 0]; 2]).collect();
            let firm = loads(&halves).last().unwrap().firm;
            assert!((firm / 1e4 - 1000.0).abs() <= 10.0, "{firm} after {packets:?}");
        }
    }

    #[test]
    fn bulk_is_counted_apart_until_it_ends() {
        let loads = loads(&[[100, 400, 0], [100, 400, 0], [100, 0, 0], [100, 0, 0]]);
        let parts = |it: Load| (it.firm.round(), it.bulk.round(), it.bulk_flows);
        assert_eq!([parts(loads[1]), parts(loads[3])], [(2e6, 8e6, 1.0), (2e6, 0.0, 0.0)]);
    }
}
