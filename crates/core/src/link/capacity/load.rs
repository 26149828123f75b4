//! What a link is offered, from the forwarding plane's counts.
//!
//! A rate is a mean over about half a second, so that packets which come at random do not pass for an overload.
//! A change that chance cannot explain is taken at once, but for the burst in which a stalled host catches up.

use crate::{Count, Queued, Rate, Span, Time};

/// A little under four ticks.
const PERIOD: Span = Span::millis(95);
const SMOOTHING: f64 = 0.2;
/// In standard deviations of a count of packets.
const SIGNIFICANT: f64 = 4.0;
/// The longest stall whose backlog is told from new load.
const LONGEST_LULL: Span = Span::millis(400);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Load {
    /// Traffic that will not slow down, and traffic that will.
    pub firm: Rate,
    pub bulk: Rate,
    pub bulk_flows: f64,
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
        })
    }
}

/// A time in which less came than before it.
#[derive(Clone, Copy, Debug)]
struct Lull {
    since: Time,
    level: Rate,
    missing: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LoadMeter {
    pub load: Load,
    /// Packets a second.
    pub packets: f64,
    /// Their mean size.
    pub packet_bytes: f64,
    last: Option<(Time, Count, Queued)>,
    lull: Option<Lull>,
    latest: Count,
    /// The flow queue has yet to say how much of the load is bulk.
    pub unsorted: bool,
}

impl LoadMeter {
    /// `queued` is absent while traffic does not go through the flow queue, whose counts then stand still.
    pub fn read(&mut self, now: Time, sent: Count, queued: Option<Queued>) {
        let (then, sent_before, before) = *self.last.get_or_insert((now, sent, queued.unwrap_or_default()));
        self.latest = sent;
        if now - then < PERIOD {
            return;
        }
        let queued = queued.unwrap_or(before);
        (self.last, self.unsorted) = (Some((now, sent, queued)), false);
        let rate = |count: u64, before: u64| count.wrapping_sub(before) as f64 / (now - then).as_secs();
        let offered = rate(sent.bytes, sent_before.bytes) + rate(queued.dropped.bytes, before.dropped.bytes);
        let bulk = rate(queued.bulk_bytes, before.bulk_bytes).min(offered);
        self.packets = rate(sent.packets, sent_before.packets);
        self.packet_bytes = rate(sent.bytes, sent_before.bytes) / self.packets.max(1.0);

        let deviation = offered.max(self.load.offered()) / (self.packets * PERIOD.as_secs()).max(1.0).sqrt();
        let follow = |mean: &mut Rate, latest: Rate, fresh: Rate| {
            let jumped = (fresh - *mean).abs() > SIGNIFICANT * deviation || latest == 0.0;
            *mean = if jumped { fresh } else { *mean + (latest - *mean) * SMOOTHING };
        };
        let fresh = self.without_backlog(then, now, offered - bulk);
        follow(&mut self.load.firm, offered - bulk, fresh);
        follow(&mut self.load.bulk, bulk, bulk);
        self.load.bulk_flows = if self.load.bulk > 0.0 { queued.bulk_flows.max(1.0) } else { 0.0 };
    }

    /// The firm load of a period, less what only makes up for the lull before it.
    fn without_backlog(&mut self, then: Time, now: Time, firm: Rate) -> Rate {
        let lull = self.lull.take().filter(|lull| then - lull.since <= LONGEST_LULL);
        let mut lull = lull.unwrap_or(Lull { since: then, level: self.load.firm, missing: 0.0 });
        let length = (now - then).as_secs();
        let late = (firm - lull.level).clamp(0.0, lull.missing / length);
        let missed = (lull.level - firm) * length;
        // A slight lull that chance began must not make a stall seem older than it is.
        lull.since = if missed > lull.missing { then } else { lull.since };
        lull.missing += missed;
        self.lull = (lull.missing > 0.0).then_some(lull);
        firm - late
    }

    /// Traffic begins to go through the flow queue, which has counted this much in earlier spells.
    pub fn start_queue(&mut self, now: Time, queued: Queued) {
        (self.last, self.unsorted) = (Some((now, self.latest, queued)), true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load after each 100 ms, given the packets of 1,000 bytes that were firm, bulk, and dropped of those.
    fn loads(periods: &[[u64; 3]]) -> Vec<Load> {
        let (mut meter, mut sent, mut queued) = (LoadMeter::default(), Count::default(), Queued::default());
        meter.read(Time(0), sent, Some(queued));
        let read = |(index, &[firm, bulk, dropped]): (u64, &[u64; 3])| {
            sent.packets += firm + bulk - dropped;
            sent.bytes = 1000 * sent.packets;
            queued.dropped.bytes += 1000 * dropped;
            queued.bulk_bytes += 1000 * bulk;
            meter.read(Time(index * 100_000), sent, Some(queued));
            meter.load
        };
        (1..).zip(periods).map(read).collect()
    }

    #[test]
    fn a_surge_shows_at_once_with_its_drops_and_chance_does_not() {
        let loads = loads(&[[100, 0, 0], [120, 0, 0], [300, 0, 150]]);
        assert_eq!(loads.iter().map(|load| load.firm.round()).collect::<Vec<_>>(), [1e6, 1.04e6, 3e6]);
    }

    #[test]
    fn a_host_that_catches_up_after_a_stall_is_no_surge() {
        let last = |packets: &[u64]| {
            let periods: Vec<_> = packets.iter().map(|&packets| [packets, 0, 0]).collect();
            (loads(&periods).last().unwrap().firm / 1e4).round()
        };
        assert_eq!([last(&[1000, 700, 1300]), last(&[1000, 500, 0, 2500])], [1000.0; 2]);
        assert_eq!([last(&[1000, 700, 1800]), last(&[1000, 700, 1300, 1300])], [1500.0, 1300.0]);
        assert!((last(&[1000, 990, 1000, 1000, 1000, 500, 1490]) - 1000.0).abs() <= 10.0);
    }

    #[test]
    fn bulk_is_counted_apart_until_it_ends() {
        let loads = loads(&[[100, 400, 0], [100, 0, 0]]);
        assert_eq!(
            loads.iter().map(|it| (it.firm.round(), it.bulk.round(), it.bulk_flows)).collect::<Vec<_>>(),
            [(1e6, 4e6, 1.0), (1e6, 0.0, 0.0)]
        );
    }
}
