//! The one stream of measurements from which a link's capacity, health and cost are all judged.
//!
//! For each hello, the sender notes what it had sent before it. The hello's echo says what had arrived before
//! it. Two such hellos give a [`Sample`]: what went into the tunnel between them, what came out, and the
//! queue that each of them met.

use std::ops::{Add, Sub};

use crate::wire::{Echo, OUTER_HEADERS};
use crate::{Count, Rate, Span, Time};

/// The headers of a packet of a train or of filler. The rest of it is zeros.
pub(super) const FILLER_HEADERS: usize = OUTER_HEADERS + 9;
/// The largest size of such a packet on the tunnel.
pub(super) const FILLER_BYTES: usize = FILLER_HEADERS + 1150;
/// Fewer packets than this say little of a rate, and cannot be what fills a link.
pub(super) const ENOUGH_PACKETS: f64 = 16.0;
/// The shortest sample. A hello that follows the last one more closely than this ends no sample.
const SHORTEST: Span = Span::millis(20);
/// The shortest sample that has fewer than [`ENOUGH_PACKETS`], and the shortest by which health and cost ever
/// judge. It is just under the least interval between ordinary hellos.
pub(super) const USUAL_LENGTH: Span = Span::millis(150);

/// What explains the queue and the loss in a sample. Each variant says less for the loss being the path's own
/// than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Diagnosis {
    /// Our load has nothing to do with the sample. Any loss or delay in it is the path's own.
    Path,
    /// A trial is about to show whether the loss comes from our load.
    Pending,
    /// A bottleneck is full, of our traffic or of traffic that shares it.
    Congestion,
    /// The sample says nothing of the path, because a host dropped packets or we overloaded the tunnel on purpose.
    Unknown,
}

/// Packets, and how many of them were lost.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Tally {
    pub packets: f64,
    pub lost: f64,
}

impl Tally {
    pub fn share(self) -> f64 {
        (self.lost / self.packets.max(1.0)).clamp(0.0, 1.0)
    }

    pub fn scaled(self, factor: f64) -> Self {
        Self { packets: self.packets * factor, lost: self.lost * factor }
    }

    pub fn is_all_lost(self) -> bool {
        self.packets > 0.0 && self.lost >= self.packets
    }
}

impl Add for Tally {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { packets: self.packets + other.packets, lost: self.lost + other.lost }
    }
}

impl Sub for Tally {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self + other.scaled(-1.0)
    }
}

/// All that has been sent in an epoch. The counts wrap.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sent {
    pub data: Count,
    /// All packets but data.
    pub control: u64,
    /// The padding among the `control` packets, which looks like data and tests the link for loss.
    pub padding: u32,
    /// The `control` packets that are filler or cars of a train. Both test the link's capacity.
    pub filler: Count,
    /// The bytes of data that the other links of the same uplink have sent.
    pub siblings: u64,
}

/// A hello of ours that has been echoed. Each mark ends one sample and begins the next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub left: Time,
    pub sent: Sent,
    pub echo: Echo,
    pub queue: Span,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    pub began: Time,
    /// The sample's length by our clock, between the departures of its two hellos.
    pub length: Span,
    /// Its length by the far end's clock, between their arrivals. The two differ by the growth of the queue.
    pub far_length: Span,
    /// All packets of any kind. The next three fields count parts of them.
    pub all: Tally,
    pub data: Tally,
    pub padding: Tally,
    pub filler: Tally,
    /// The mean size of the data that was lost, if any was, assuming that it was like the rest of the data.
    pub lost_size: Option<usize>,
    /// The same, assuming that no control packet was lost.
    pub lost_size_by_count: Option<usize>,
    /// The bytes of data and filler that were sent, over the whole uplink if the link shares one.
    pub sent: f64,
    /// How many of those bytes arrived.
    pub arrived: f64,
    /// The bytes of this link's own data that arrived.
    pub own_arrived: f64,
    /// The queueing delay that the sample's first hello met.
    pub queue_before: Span,
    /// The queueing delay that its second hello met.
    pub queue: Span,
}

impl Sample {
    pub fn join(self, later: Self) -> Self {
        Self {
            length: self.length + later.length,
            far_length: self.far_length + later.far_length,
            all: self.all + later.all,
            data: self.data + later.data,
            padding: self.padding + later.padding,
            filler: self.filler + later.filler,
            lost_size: self.lost_size.max(later.lost_size),
            lost_size_by_count: self.lost_size_by_count.max(later.lost_size_by_count),
            sent: self.sent + later.sent,
            arrived: self.arrived + later.arrived,
            own_arrived: self.own_arrived + later.own_arrived,
            queue: later.queue,
            ..self
        }
    }

    /// Joins this sample onto `sum`, which may be empty, and returns the new sum.
    pub fn add_to(self, sum: &mut Option<Self>) -> Self {
        *sum.insert(sum.map_or(self, |sum| sum.join(self)))
    }

    pub fn ended(&self) -> Time {
        self.began + self.length
    }

    pub fn offered(&self) -> Rate {
        self.sent / self.length.as_secs()
    }

    pub fn delivered(&self) -> Rate {
        self.arrived / self.far_length.as_secs()
    }

    /// The queue that stood throughout the sample: the shorter of those that its two hellos met.
    pub fn standing(&self) -> Span {
        self.queue.min(self.queue_before)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sampler {
    mark: Option<Mark>,
    /// The number of packets that the echoes have counted before we did. Threads race a little, so a packet
    /// can leave after a hello's count was read and still arrive before the hello. The sample that counts it
    /// as sent must not take it for lost.
    early: f64,
}

impl Sampler {
    /// Returns the sample that ends at this mark, or `None` if that would be too short.
    pub fn advance(&mut self, to: Mark) -> Option<Sample> {
        let from = *self.mark.get_or_insert(to);
        let sent = |count: fn(Sent) -> u64| count(to.sent).wrapping_sub(count(from.sent)) as f64;
        let echoed = |count: fn(Echo) -> u32| f64::from(count(to.echo).wrapping_sub(count(from.echo)));
        let (length, filler) = (to.left - from.left, sent(|it| it.filler.packets));
        let (data, data_bytes) = (sent(|it| it.data.packets), sent(|it| it.data.bytes));
        let packets = data + sent(|it| it.control);
        if length < if packets < ENOUGH_PACKETS { USUAL_LENGTH } else { SHORTEST } {
            return None;
        }
        let missing = packets - echoed(|it| it.packets) - self.early;
        // Duplicated packets look early too. The bound of a quarter keeps them from hiding real loss.
        (self.mark, self.early) = (Some(to), (-missing).clamp(0.0, packets / 4.0));
        let lost = missing.max(0.0);

        // The echo counts all packets together, the padding by itself, and the bytes of data. Whatever loss
        // the last two do not explain is put down to filler.
        let padding = f64::from(to.sent.padding.wrapping_sub(from.sent.padding));
        let padding_lost = (padding - echoed(|it| it.padding.unwrap_or(0))).clamp(0.0, lost);
        let data_arrived = echoed(|it| it.volume) * Echo::UNIT as f64;
        let bytes_lost = Some(data_bytes - data_arrived).filter(|&bytes| bytes > OUTER_HEADERS as f64);
        let by_bytes = bytes_lost.map_or(0.0, |bytes| (bytes / data_bytes * data).round().max(1.0));
        let data_lost = by_bytes.min(lost - padding_lost);
        let filler_lost = (lost - padding_lost - data_lost).min(filler);

        let filler_bytes = sent(|it| it.filler.bytes);
        let bytes = data_bytes + filler_bytes;
        // A shared queue treats all links of an uplink alike, so this link's share of loss stands for them all.
        let scale = 1.0 + sent(|it| it.siblings) / bytes.max(1.0);
        Some(Sample {
            began: from.left,
            length,
            far_length: Span(echoed(|it| it.arrived) as u64).max(length / 2),
            all: Tally { packets, lost },
            data: Tally { packets: data, lost: data_lost },
            padding: Tally { packets: padding, lost: padding_lost },
            filler: Tally { packets: filler, lost: filler_lost },
            lost_size: bytes_lost.filter(|_| data_lost > 0.0).map(|bytes| (bytes / data_lost) as usize),
            lost_size_by_count: bytes_lost
                .filter(|_| data_lost > 0.0)
                .map(|bytes| (bytes / (lost - padding_lost - filler_lost).min(data)) as usize),
            sent: scale * bytes,
            arrived: scale * (data_arrived + (1.0 - filler_lost / filler.max(1.0)) * filler_bytes),
            own_arrived: data_arrived,
            queue_before: from.queue,
            queue: to.queue,
        })
    }
}

#[cfg(test)]
impl Sample {
    /// A sample of 200 ms, with packets of 1,000 bytes. `offered` is in MB/s, and `queues` in ms.
    pub fn example(began_ms: u64, offered: f64, loss: f64, queues: [u64; 2]) -> Self {
        let ([queue_before, queue], length) = (queues.map(Span::millis), Span::millis(200));
        let sent = offered * 2e5;
        let all = Tally { packets: sent / 1e3, lost: loss * sent / 1e3 };
        Self {
            began: Time(0) + Span::millis(began_ms),
            length,
            far_length: length + queue - queue_before,
            all,
            data: all,
            sent,
            arrived: sent * (1.0 - loss),
            own_arrived: sent * (1.0 - loss),
            queue_before,
            queue,
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tunnel whose counts are all about to wrap.
    struct Tunnel(Sampler, Mark);

    impl Tunnel {
        fn new() -> Self {
            let (most, data) = (u32::MAX, Count { packets: u64::MAX, bytes: u64::MAX });
            let echo = Echo { stamp: 0, arrived: most, packets: most, volume: most, padding: Some(most) };
            let sent = Sent { data, padding: most, ..Sent::default() };
            let mark = Mark { left: Time(0), sent, echo, queue: Span::ZERO };
            Self(Sampler { mark: Some(mark), early: 0.0 }, mark)
        }

        /// Lets 200 ms pass, in which the queue grows by 50 ms, and returns the sample. Each argument has
        /// what was sent and what arrived. Data is given as the sizes of its packets.
        fn pass(
            &mut self,
            data: [&[u64]; 2],
            other: [u32; 2],
            padding: [u32; 2],
            filler: [u32; 2],
        ) -> Sample {
            let (Mark { left, sent, echo, queue }, bytes) =
                (&mut self.1, data.map(|it| it.iter().sum::<u64>()));
            let control = [0, 1].map(|end| other[end] + padding[end] + filler[end]);
            (*left, *queue) = (*left + Span::millis(200), *queue + Span::millis(50));
            sent.data.packets = sent.data.packets.wrapping_add(data[0].len() as u64);
            sent.data.bytes = sent.data.bytes.wrapping_add(bytes[0]);
            sent.control += u64::from(control[0]);
            sent.filler.packets += u64::from(filler[0]);
            sent.filler.bytes += u64::from(filler[0]) * FILLER_BYTES as u64;
            sent.padding = sent.padding.wrapping_add(padding[0]);
            echo.arrived = echo.arrived.wrapping_add(250_000);
            echo.packets = echo.packets.wrapping_add(data[1].len() as u32 + control[1]);
            echo.volume = echo.volume.wrapping_add((bytes[1] / Echo::UNIT) as u32);
            echo.padding = echo.padding.map(|count| count.wrapping_add(padding[1]));
            self.0.advance(self.1).unwrap()
        }
    }

    #[test]
    fn one_large_packet_lost_among_small_ones_is_one_packet_of_its_own_size() {
        let it = Tunnel::new().pass([&[96, 96, 96, 1280, 96], &[96; 4]], [1, 1], [3, 1], [0, 0]);
        assert_eq!((it.data.lost, it.lost_size, it.all.lost), (1.0, Some(1280), 3.0));
        assert_eq!(it.padding, Tally { packets: 3.0, lost: 2.0 });
    }

    #[test]
    fn small_packets_lost_among_large_ones_are_sized_by_their_count() {
        let sent = [&[1200; 120][..], &[288; 10]].concat();
        let it = Tunnel::new().pass([&sent, &[1200; 120]], [1, 1], [0, 0], [0, 0]);
        assert_eq!((it.lost_size, it.lost_size_by_count), (Some(960), Some(288)));
    }

    #[test]
    fn lost_control_packets_are_no_lost_data() {
        let it = Tunnel::new().pass([&[111, 111], &[111, 111]], [8, 5], [0, 0], [0, 0]);
        assert_eq!((it.data.lost, it.lost_size, it.all.lost), (0.0, None, 3.0));
        let it = Tunnel::new().pass([&[496], &[]], [8, 5], [0, 0], [0, 0]);
        assert_eq!((it.data.lost, it.lost_size), (1.0, Some(496)));
    }

    #[test]
    fn filler_counts_as_traffic_and_a_growing_queue_slows_the_delivery() {
        let it = Tunnel::new().pass([&[800; 100], &[800; 80]], [0, 0], [0, 0], [50, 10]);
        assert_eq!((it.all.share(), it.filler.lost), (0.4, 40.0));
        assert!((it.offered() - (80e3 + 50.0 * FILLER_BYTES as f64) / 0.2).abs() < 1.0);
        assert!((it.delivered() - (64e3 + 10.0 * FILLER_BYTES as f64) / 0.25).abs() < 1.0);
    }

    #[test]
    fn one_link_speaks_for_its_whole_uplink() {
        let mut tunnel = Tunnel::new();
        tunnel.1.sent.siblings = 80_000;
        assert_eq!(tunnel.pass([&[800; 100], &[800; 80]], [0, 0], [0, 0], [0, 0]).arrived, 128e3);
    }

    #[test]
    fn packets_that_passed_a_hello_are_not_lost_when_they_are_counted() {
        let mut tunnel = Tunnel::new();
        let lost = [230, 190, 190, 185, 400, 140]
            .map(|arrived| tunnel.pass([&[]; 2], [200, arrived], [0, 0], [0, 0]).all.lost);
        assert_eq!(lost, [0.0, 0.0, 0.0, 5.0, 0.0, 10.0]);
    }
}
