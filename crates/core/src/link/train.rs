//! Finds out that a link has grown, without risking traffic on it.
//!
//! Grants keep a link under the capacity that it last showed, so the traffic itself would never reveal more.
//! When claims are being refused, the link sends a few milliseconds' worth of padding back to back. The rate at
//! which that arrives, with the data among it, is a lower bound on the capacity.

use super::gauge::Size;
use crate::wire::{Car, OUTER_HEADERS};
use crate::{Rate, Span, Time};

const PADDING: usize = 1150;
const CAR_BYTES: usize = PADDING + OUTER_HEADERS + 9;
const CARS: std::ops::RangeInclusive<usize> = 8..=200;
/// Short enough for nearly any buffer.
const LENGTH: Span = Span::millis(4);
const EVERY: Span = Span::secs(28);
/// A policer lets a burst through at line rate. A link whose trains mislead is asked less and less often.
const MOST_DOUBLINGS: u32 = 6;
const SOUND_EVERY: Span = Span::secs(60);
/// A train is a rough measure, so only a clear gain counts.
const CLEAR_GAIN: f64 = 1.5;
/// No car for this long means that the train has passed.
const PASSED: Span = Span::millis(100);

#[derive(Clone, Debug, Default)]
pub(crate) struct Trains {
    number: u8,
    cars_left: usize,
    next: Time,
    report_awaited: bool,
    /// The bytes in the last train, if that was to find the size of a link that never filled.
    sounding: Option<usize>,
    /// The last train showed a clear gain; it takes two in a row.
    promising: Option<Rate>,
    /// The capacity that trains last overruled.
    overruled: Option<Rate>,
    doublings: u32,
    arriving: Option<Arriving>,
}

#[derive(Clone, Copy, Debug)]
struct Arriving {
    train: u8,
    first: (Time, u64),
    last: (Time, u64),
    cars: u64,
}

impl Trains {
    /// Starts a train if one is due, and says so. `scatter`, from 0 to 1, keeps links out of step.
    pub fn start(&mut self, now: Time, limit: Rate, scatter: f64) -> bool {
        if self.overruled.take_if(|old| limit < CLEAR_GAIN * *old).is_some() {
            self.doublings = (self.doublings + 2).min(MOST_DOUBLINGS);
            self.next = Time(0);
        }
        let pause = Span((EVERY.0 as f64 * (0.5 + scatter)) as u64) * (1 << self.doublings);
        if self.next == Time(0) {
            self.next = now + pause / 8;
        }
        if now < self.next {
            return false;
        }
        self.next = now + pause;
        self.depart(limit);
        true
    }

    fn depart(&mut self, rate: Rate) {
        (self.number, self.report_awaited, self.sounding) = (self.number.wrapping_add(1), true, None);
        self.cars_left = ((rate * LENGTH.as_secs()) as usize / CAR_BYTES).clamp(*CARS.start(), *CARS.end());
    }

    /// Measures a link that never filled, before `rate` is moved onto it in one change that cannot be taken back.
    pub fn sound(&mut self, now: Time, rate: Rate, size: &mut Size) {
        if size.capacity.is_none() && now >= size.next_sounding && rate > size.proven {
            size.next_sounding = now + SOUND_EVERY;
            self.next = self.next.max(now + EVERY / 8);
            self.depart(rate);
            self.sounding = Some(self.cars_left * CAR_BYTES);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.cars_left > 0
    }

    pub fn next_car(&mut self) -> Option<Car> {
        self.cars_left = self.cars_left.checked_sub(1)?;
        Some(Car { train: self.number, padding: PADDING })
    }

    pub fn arrived(&mut self, car: Car, at: Time, data_bytes: u64) {
        match &mut self.arriving {
            Some(arriving) if arriving.train == car.train => {
                arriving.last = (at, data_bytes);
                arriving.cars += 1;
            }
            other => {
                *other = Some(Arriving {
                    train: car.train,
                    first: (at, data_bytes),
                    last: (at, data_bytes),
                    cars: 0,
                })
            }
        }
    }

    /// The rate of a train that has passed. Jitter may have squeezed it, so that much time is added.
    pub fn passed(&mut self, now: Time, jitter: Span) -> Option<Rate> {
        let Arriving { first, last, cars, .. } =
            self.arriving.take_if(|arriving| now - arriving.last.0 > PASSED)?;
        let bytes = (cars * CAR_BYTES as u64).saturating_add(last.1.wrapping_sub(first.1));
        Some(bytes as f64 / (last.0 - first.0 + jitter + Span(50)).as_secs())
    }

    /// Takes the far end's report. Says whether the link is worth testing again at once.
    pub fn reported(&mut self, now: Time, rate: Rate, jitter: Span, size: &mut Size) -> bool {
        if !std::mem::take(&mut self.report_awaited) {
            return false;
        }
        if let Some(bytes) = self.sounding.take() {
            // A train that passed in little more than the jitter shows only that the link is at least that fast.
            size.sounded = rate > size.proven && bytes as f64 / rate > (jitter * 6 + Span(300)).as_secs();
            size.assumed =
                if size.sounded { Some(rate) } else { size.assumed.map(|assumed| assumed.max(rate)) };
            return false;
        }
        let earlier = self.promising.take();
        if size.limit().is_none_or(|limit| rate < CLEAR_GAIN * limit) {
            return false;
        }
        self.next = now + Span::secs(1);
        match earlier {
            None => self.promising = Some(rate),
            Some(earlier) => {
                self.overruled = size.capacity.take().or(self.overruled);
                (size.assumed, size.sounded) = (Some(rate.min(earlier)), false);
            }
        }
        true
    }
}
