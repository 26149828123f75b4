//! Measures a link with a few milliseconds' worth of padding, sent back to back.
//!
//! The far end reports the rate at which that arrives, with the data among it. The link is at least that fast. Since
//! a bottleneck spaces the cars evenly and a stall leaves one gap, the rate without the longest gap is about the
//! most that the link can be.

use super::capacity::Size;
use crate::wire::{Car, OUTER_HEADERS, Reach};
use crate::{Rate, Span, Time};

const PADDING: usize = 1150;
const CAR_BYTES: usize = PADDING + OUTER_HEADERS + 9;
const CARS: std::ops::RangeInclusive<usize> = 8..=200;
/// Short enough for nearly any buffer.
const LENGTH: Span = Span::millis(4);
/// On a link whose delay swings by more, a train is as long as the swings, or it would measure only them.
const LONGEST: Span = Span::millis(32);
const SOUND_EVERY: Span = Span::secs(60);
/// The least time between two trains, whatever calls for them.
const HEADWAY: Span = Span::secs(1);
/// No car for this long means that the train has passed.
const PASSED: Span = Span::millis(100);

#[derive(Clone, Debug, Default)]
pub(crate) struct Trains {
    number: u8,
    cars_left: usize,
    /// When the next train may leave.
    clear_at: Time,
    awaited: Option<Sent>,
    arriving: Option<Arriving>,
}

/// A train of ours.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sent {
    /// It is to find the size of a link that never filled.
    pub sounding: bool,
    cars: usize,
    /// When the first car left, and the last.
    left: Option<(Time, Time)>,
}

impl Sent {
    /// A train that arrived about as fast as this host could send it has not found the link's limit.
    pub fn reach(&self, reported: Reach) -> Reach {
        let took = self.left.map_or(Span::ZERO, |(first, last)| last - first);
        let outran = (self.cars * CAR_BYTES) as f64 > 1.5 * reported.least * took.as_secs();
        if outran { reported } else { Reach { most: f64::INFINITY, ..reported } }
    }
}

#[derive(Clone, Copy, Debug)]
struct Arriving {
    train: u8,
    first: Time,
    /// The latest car, and the count of data ahead of it.
    last: (Time, u64),
    /// All that has come since the first car, and the part that came with the longest gap.
    bytes: u64,
    gap: (Span, u64),
}

impl Trains {
    pub fn depart(&mut self, now: Time, rate: Rate, swing: Span, sounding: bool) {
        if now < self.clear_at {
            return;
        }
        self.clear_at = now + HEADWAY;
        let bytes = rate * swing.clamp(LENGTH, LONGEST).as_secs();
        self.number = self.number.wrapping_add(1);
        self.cars_left = (bytes as usize / CAR_BYTES).clamp(*CARS.start(), *CARS.end());
        self.awaited = Some(Sent { sounding, cars: self.cars_left, left: None });
    }

    /// Measures a link that never filled, before `rate` is moved onto it in one change that cannot be taken back.
    /// Says whether the result is still to come.
    pub fn sound(&mut self, now: Time, rate: Rate, size: &mut Size) -> bool {
        if size.capacity.is_none() && now >= size.next_sounding.max(self.clear_at) && rate > size.proven {
            size.next_sounding = now + SOUND_EVERY;
            self.depart(now, rate, LENGTH, true);
        }
        self.is_awaited(now)
    }

    pub fn is_awaited(&self, now: Time) -> bool {
        self.awaited.is_some() && now < self.clear_at
    }

    pub fn is_leaving(&self) -> bool {
        self.cars_left > 0
    }

    pub fn next_car(&mut self, now: Time) -> Option<Car> {
        self.cars_left = self.cars_left.checked_sub(1)?;
        if let Some(sent) = &mut self.awaited {
            sent.left.get_or_insert((now, now)).1 = now;
        }
        Some(Car { train: self.number, padding: PADDING })
    }

    /// The train that a report is about, if one was awaited.
    pub fn reported(&mut self) -> Option<Sent> {
        self.awaited.take()
    }

    pub fn arrived(&mut self, Car { train, .. }: Car, at: Time, data_bytes: u64) {
        let last = (at, data_bytes);
        match &mut self.arriving {
            Some(arriving) if arriving.train == train => {
                let bytes = data_bytes.wrapping_sub(arriving.last.1).saturating_add(CAR_BYTES as u64);
                arriving.gap = arriving.gap.max((at - arriving.last.0, bytes));
                (arriving.last, arriving.bytes) = (last, arriving.bytes.saturating_add(bytes));
            }
            other => *other = Some(Arriving { train, first: at, last, bytes: 0, gap: (Span::ZERO, 0) }),
        }
    }

    /// The report on a train that has passed. Jitter may have squeezed it, so that much time is added to the least.
    pub fn passed(&mut self, now: Time, jitter: Span) -> Option<Reach> {
        let Arriving { first, last, bytes, gap, .. } =
            self.arriving.take_if(|arriving| now - arriving.last.0 > PASSED)?;
        if bytes == 0 {
            // Only one car found room, so the queue was full already.
            return Some(Reach { least: 0.0, most: 0.0 });
        }
        let spread = last.0 - first;
        let least = bytes as f64 / (spread + jitter + Span(50)).as_secs();
        let even = spread > gap.0 * 2;
        let most = if even { (bytes - gap.1) as f64 / (spread - gap.0).as_secs() } else { f64::INFINITY };
        Some(Reach { least, most: most.max(least) })
    }
}
