//! Turns the counts at two of our hellos, and at their arrival, into what was sent and lost between them.

use std::ops::{Add, Sub};

use crate::wire::{Echo, OUTER_HEADERS};
use crate::{Count, Span, Time};

/// Hellos that are closer are taken together, so that a number of samples is also a length of time.
const SHORTEST: Span = Span::millis(150);
/// Where few hellos get through, a sample counts as one for each such span, or heavy loss would pass for a burst.
const PART: Span = Span::millis(400);
const MOST_PARTS: u64 = 8;

/// Packets, and how many of them were lost. Threads race a little in counting, so that may be under zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Tally {
    pub packets: f64,
    pub lost: f64,
}

impl Tally {
    fn new(packets: f64, lost: f64) -> Self {
        Self { packets, lost: lost.clamp(-packets, packets) }
    }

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
        Self { packets: self.packets - other.packets, lost: self.lost - other.lost }
    }
}

/// What had been sent in the epoch when a hello left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sent {
    pub at: Time,
    pub data: Count,
    /// All but data.
    pub control: u64,
    pub padding: u32,
    /// Trains and filler, which overload the tunnel on purpose.
    pub surplus: u64,
}

/// A hello of ours, with its echo.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark(pub Sent, pub Echo);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    pub since: Time,
    pub length: Span,
    pub all: Tally,
    pub data: Tally,
    /// Nothing if the neighbour does not count it.
    pub padding: Option<Tally>,
    /// The mean size of the data that was lost, if any was.
    pub lost_size: Option<usize>,
}

impl Sample {
    /// The same with only the size left of what it says of data.
    pub fn without_data(&self) -> Self {
        Self { all: self.all - self.data, data: Tally::default(), ..*self }
    }

    /// Itself, or equal parts of it if it is long.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        let count = (self.length.0 / PART.0).clamp(1, MOST_PARTS);
        let (length, part) = (self.length / count, move |tally: Tally| tally.scaled(1.0 / count as f64));
        let (all, data, padding) = (part(self.all), part(self.data), self.padding.map(part));
        (0..count).map(move |index| Self {
            since: self.since + length * index,
            length,
            all,
            data,
            padding,
            ..self
        })
    }
}

impl Mark {
    /// Gives the sample from here to `next`, and moves there, unless that is too near. A time in which we
    /// overloaded the tunnel on purpose gives none.
    pub fn advance(&mut self, next: Mark) -> Option<Sample> {
        let (Mark(earlier, echoed), Mark(sent, echo)) = (*self, next);
        if sent.at - earlier.at < SHORTEST {
            return None;
        }
        *self = next;
        if sent.surplus != earlier.surplus {
            return None;
        }
        let tally = |sent: f64, before: u32, after: u32| {
            Tally::new(sent, sent - f64::from(after.wrapping_sub(before)))
        };
        let data = sent.data.packets.wrapping_sub(earlier.data.packets) as f64;
        let all = tally(data + (sent.control - earlier.control) as f64, echoed.packets, echo.packets);
        let padding = (echoed.padding.zip(echo.padding))
            .map(|(before, after)| tally(sent.padding.wrapping_sub(earlier.padding).into(), before, after));

        // The echo counts packets of all kinds together, but only data's bytes.
        let bytes = sent.data.bytes.wrapping_sub(earlier.data.bytes) as f64;
        let missing = bytes - f64::from(echo.volume.wrapping_sub(echoed.volume)) * Echo::UNIT as f64;
        let mut sample = Sample {
            since: earlier.at,
            length: sent.at - earlier.at,
            all,
            data: Tally::new(data, 0.0),
            padding,
            lost_size: None,
        };
        if missing.abs() > OUTER_HEADERS as f64 && bytes > 0.0 {
            let besides_padding = all.lost - padding.map_or(0.0, |padding| padding.lost);
            let by_bytes = (missing.abs() / bytes * data).round().max(1.0).copysign(missing);
            sample.data = Tally::new(data, by_bytes.min(besides_padding.max(0.0)));
            sample.lost_size = (sample.data.lost > 0.0).then(|| (missing / sample.data.lost) as usize);
        }
        Some(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each argument is what was sent and what arrived. Data is given as the sizes of its packets.
    fn sample(data: [&[u64]; 2], control: [u32; 2], padding: [u32; 2]) -> Sample {
        let [sent, arrived] = data.map(|it| Count { packets: it.len() as u64, bytes: it.iter().sum() });
        let start = Sent { at: Time(0), data: Count::default(), control: 0, padding: 0, surplus: 0 };
        let echo = Echo { stamp: 0, arrived: 0, packets: u32::MAX, volume: u32::MAX, padding: Some(0) };
        let control_sent = u64::from(control[0] + padding[0]);
        let next = Mark(
            Sent { at: Time(200_000), data: sent, control: control_sent, padding: padding[0], surplus: 0 },
            Echo {
                packets: (arrived.packets as u32 + control[1] + padding[1]).wrapping_sub(1),
                volume: ((arrived.bytes / Echo::UNIT) as u32).wrapping_sub(1),
                padding: Some(padding[1]),
                ..echo
            },
        );
        Mark(start, echo).advance(next).unwrap()
    }

    #[test]
    fn one_large_packet_lost_among_small_ones_is_one_packet_of_its_own_size() {
        let it = sample([&[96, 96, 96, 1280, 96], &[96; 4]], [1, 1], [3, 1]);
        assert_eq!((it.data.lost, it.lost_size, it.all.lost), (1.0, Some(1280), 3.0));
        assert_eq!(it.padding, Some(Tally { packets: 3.0, lost: 2.0 }));
    }

    #[test]
    fn lost_control_packets_are_no_lost_data() {
        let it = sample([&[111, 111], &[111, 111]], [8, 5], [0, 0]);
        assert_eq!((it.data.lost, it.lost_size, it.all.lost), (0.0, None, 3.0));
        let it = sample([&[496], &[]], [8, 5], [0, 0]);
        assert_eq!((it.data.lost, it.lost_size), (1.0, Some(496)));
    }
}
