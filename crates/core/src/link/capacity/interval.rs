//! What went into a link between two of our hellos, and what the far end's echoes say came out.

use super::train::CAR_BYTES;
use crate::wire::Echo;
use crate::{Count, Rate, Span, Time};

/// All that had been sent when a hello left. The counts wrap.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Departure {
    pub at: Time,
    pub data: Count,
    /// Control packets, and those among them that are full of padding.
    pub control: u64,
    pub padding: u64,
    /// Bytes of data on the other links of the same uplink.
    pub siblings: u64,
}

/// A hello, its echo, and the queue that it met.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub departure: Departure,
    pub echo: Echo,
    pub queue: Span,
    /// The far host has lately dropped data that it had no time to read.
    pub overrun: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Interval {
    pub began: Time,
    /// By our clock, and by the far end's. They differ by the growth of the queue.
    pub length: Span,
    pub far_length: Span,
    pub packets: f64,
    pub lost: f64,
    /// The padding among those.
    pub padding_lost: f64,
    /// Bytes of data and padding, for the whole uplink if the link shares one.
    pub sent: f64,
    pub arrived: f64,
    pub queue_before: Span,
    pub queue: Span,
}

impl Interval {
    pub fn between(earlier: &Sample, later: &Sample) -> Self {
        let (from, to) = (earlier.departure, later.departure);
        let since = |count: fn(Departure) -> u64| count(to).wrapping_sub(count(from)) as f64;
        let echoed = |count: fn(Echo) -> u32| count(later.echo).wrapping_sub(count(earlier.echo));
        let (data_packets, data) = (since(|it| it.data.packets), since(|it| it.data.bytes));
        let packets = data_packets + since(|it| it.control);
        // Threads race a little in counting, so a packet may be counted in the next interval instead.
        let lost = (packets - f64::from(echoed(|it| it.packets))).max(-packets);
        let data_arrived = f64::from(echoed(|it| it.volume)) * Echo::UNIT as f64;
        // The echo has no bytes of padding. It lost the packets that the data's loss does not account for.
        let padding = since(|it| it.padding);
        let padding_lost = (lost - data_packets * (1.0 - data_arrived / data.max(1.0))).clamp(0.0, padding);
        let sent = data + padding * CAR_BYTES as f64;
        // A queue treats all links of an uplink alike.
        let scale = 1.0 + since(|it| it.siblings) / sent.max(1.0);
        let length = to.at - from.at;
        Self {
            began: from.at,
            length,
            far_length: Span(echoed(|it| it.arrived).into()).max(length / 2),
            packets,
            lost,
            padding_lost,
            sent: scale * sent,
            arrived: scale * (data_arrived + (padding - padding_lost) * CAR_BYTES as f64),
            queue_before: earlier.queue,
            queue: later.queue,
        }
    }

    /// Packets can leave after a hello's count was read, and still pass the hello. They are then `uncounted`, and
    /// the intervals that count them later have not lost them. The bound keeps duplicates from hiding real loss.
    pub fn settle(&mut self, uncounted: &mut f64) {
        let lost = self.lost - *uncounted;
        (self.lost, *uncounted) = (lost.max(0.0), (-lost).clamp(0.0, self.packets / 4.0));
        self.padding_lost = self.padding_lost.min(self.lost);
    }

    pub fn join(self, later: Self) -> Self {
        Self {
            length: self.length + later.length,
            far_length: self.far_length + later.far_length,
            packets: self.packets + later.packets,
            lost: self.lost + later.lost,
            sent: self.sent + later.sent,
            arrived: self.arrived + later.arrived,
            queue: later.queue,
            ..self
        }
    }

    /// Adds this interval to a sum that may be empty.
    pub fn add_to(self, sum: &mut Option<Self>) -> Self {
        *sum.insert(sum.map_or(self, |sum| sum.join(self)))
    }

    pub fn offered(&self) -> Rate {
        self.sent / self.length.as_secs()
    }

    pub fn delivered(&self) -> Rate {
        self.arrived / self.far_length.as_secs()
    }

    pub fn loss(&self) -> f64 {
        self.lost / self.packets.max(1.0)
    }
}

#[cfg(test)]
impl Interval {
    /// 200 ms of packets of 1,000 bytes. Rates are in MB/s, and queues in ms.
    pub fn example(began_ms: u64, offered: f64, loss: f64, queues: [u64; 2]) -> Self {
        let ([queue_before, queue], length) = (queues.map(Span::millis), Span::millis(200));
        let sent = offered * 2e5;
        Self {
            began: Time(0) + Span::millis(began_ms),
            length,
            far_length: length + queue - queue_before,
            packets: sent / 1e3,
            lost: loss * sent / 1e3,
            padding_lost: 0.0,
            sent,
            arrived: sent * (1.0 - loss),
            queue_before,
            queue,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 ms with 100 packets of data, of which 80 arrive, and 50 of padding, of which 10 do. Every count wraps.
    fn lossy(siblings: u64) -> Interval {
        let data = Count { packets: u64::MAX, bytes: u64::MAX };
        let earlier = Sample {
            departure: Departure { data, ..Departure::default() },
            echo: Echo { stamp: 0, arrived: u32::MAX, packets: u32::MAX, volume: u32::MAX, padding: None },
            queue: Span::ZERO,
            overrun: false,
        };
        let data = Count { packets: 99, bytes: 79_999 };
        let later = Sample {
            departure: Departure { at: Time(100_000), data, control: 50, padding: 50, siblings },
            echo: Echo { stamp: 0, arrived: 124_999, packets: 89, volume: 3_999, padding: None },
            queue: Span::millis(25),
            overrun: false,
        };
        Interval::between(&earlier, &later)
    }

    #[test]
    fn padding_counts_as_traffic_and_a_growing_queue_slows_the_delivery() {
        let it = lossy(0);
        assert_eq!(it.loss(), 0.4);
        assert!((it.offered() - (80e3 + 50.0 * CAR_BYTES as f64) / 0.1).abs() < 1.0);
        assert!((it.delivered() - (64e3 + 10.0 * CAR_BYTES as f64) / 0.125).abs() < 1.0);
    }

    #[test]
    fn one_link_speaks_for_its_whole_uplink() {
        let alone = lossy(0);
        assert_eq!(lossy(alone.sent as u64).delivered(), 2.0 * alone.delivered());
    }

    #[test]
    fn packets_that_passed_a_hello_are_not_lost_when_they_are_counted() {
        let mut uncounted = 0.0;
        let lost = [-30.0, 10.0, 10.0, 15.0, -200.0, 60.0].map(|lost| {
            let mut it = Interval { packets: 200.0, lost, ..Interval::default() };
            it.settle(&mut uncounted);
            it.lost
        });
        assert_eq!(lost, [0.0, 0.0, 0.0, 5.0, 0.0, 10.0]);
    }
}
