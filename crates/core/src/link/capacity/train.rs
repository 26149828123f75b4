//! Measures a link's line rate with a few milliseconds' worth of padding, sent back to back.
//!
//! The far end reports the rate at which that arrives, with the data among it. The link is at least that fast. Since
//! a bottleneck spaces the cars evenly and a stall leaves one gap, the rate without the longest gap is about the
//! most that the link can be.

use crate::wire::{Car, OUTER_HEADERS, Reach};
use crate::{Rate, Span, Time};

pub(super) const PADDING: usize = 1150;
pub(super) const CAR_BYTES: usize = PADDING + OUTER_HEADERS + 9;
const CARS: std::ops::RangeInclusive<usize> = 8..=1000;
/// Hosts deliver packets in batches, so a train says nothing of rates at which it would be shorter than the first of
/// these. It gives an upper bound only if it lasted for the second, or has so many cars that chance cannot space them.
const SHORTEST: (Span, Span) = (Span(500), Span::millis(3));
/// No car for this long means that the train has passed, unless a hello has said so sooner.
const PASSED: Span = Span::millis(100);

/// Bounds a link's cars in any second: to a fixed number, or to this long a stretch of its own traffic if that is more.
/// So nothing that a neighbour asks or reports makes an idle link send much.
const ALLOWANCE: (usize, Span) = (200, Span::millis(40));

/// A train to send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Order {
    pub bytes: f64,
    /// For a train that measures: how long it is expected to fill the bottleneck.
    pub lasts: Option<Span>,
}

/// Sends our trains.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TrainSender {
    number: u8,
    /// The cars since the last pause of a second, and when they last left.
    spent: (usize, Time),
}

impl TrainSender {
    /// Nothing while the allowance leaves less than half of the train.
    pub fn assemble(&self, now: Time, Order { bytes, lasts }: Order, traffic: Rate) -> Option<Train> {
        let allowance = ALLOWANCE.0.max((traffic * ALLOWANCE.1.as_secs()) as usize / CAR_BYTES);
        let wanted = (bytes as usize / CAR_BYTES).clamp(*CARS.start(), allowance.min(*CARS.end()));
        let cars =
            Some(wanted.min(allowance.saturating_sub(self.spent(now)))).filter(|&cars| 2 * cars > wanted)?;
        let lasts =
            lasts.map(|lasts| Span((lasts.0 as f64 * ((cars * CAR_BYTES) as f64 / bytes).min(2.0)) as u64));
        Some(Train { number: self.number, cars, cars_left: cars, left: (now, now), data: (0, 0), lasts })
    }

    pub fn dispatch(&mut self, train: &Train) {
        self.number = self.number.wrapping_add(1);
        self.spent = (self.spent(train.left.0) + train.cars, train.left.0);
    }

    fn spent(&self, now: Time) -> usize {
        if now - self.spent.1 > Span::secs(1) { 0 } else { self.spent.0 }
    }
}

/// A train of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct Train {
    number: u8,
    cars: usize,
    cars_left: usize,
    /// When the first car left, and the last.
    pub left: (Time, Time),
    /// The bytes of data that had been sent by then.
    data: (u64, u64),
    /// For a train that measures: how long it is expected to fill the bottleneck.
    pub lasts: Option<Span>,
}

impl Train {
    pub fn bytes(&self) -> f64 {
        (self.cars * CAR_BYTES) as f64
    }

    pub fn is_large(&self) -> bool {
        2 * self.cars > ALLOWANCE.0
    }

    pub fn is_leaving(&self) -> bool {
        self.cars_left > 0
    }

    pub fn next_car(&mut self, now: Time, data_bytes: u64) -> Option<Car> {
        if self.cars_left == self.cars {
            (self.left.0, self.data.0) = (now, data_bytes);
        }
        self.cars_left = self.cars_left.checked_sub(1)?;
        (self.left.1, self.data.1) = (now, data_bytes);
        Some(Car { train: self.number, padding: PADDING })
    }

    /// The traffic that came into a queue of `rate` behind the train, if a hello that left `at` met this much more
    /// queue than was there before. With none, the train's queue shortens by the time that passes.
    pub fn traffic_beside(&self, rate: Rate, at: Time, queue: Span) -> Rate {
        let (waited, lasts) = ((at - self.left.0).as_secs(), self.bytes() / rate);
        if queue == Span::ZERO || at < self.left.1 || waited < lasts / 4.0 {
            return 0.0;
        }
        rate * (1.0 - (lasts - queue.as_secs()) / waited)
    }

    /// What the far end's report shows of the link, given its mean load.
    pub fn reach(&self, Reach { least, most }: Reach, load: Rate) -> Reach {
        let took = (self.left.1 - self.left.0).as_secs();
        // A train that arrived about as fast as this host could send it has not found the link's limit.
        // The mean load cannot say how fast that was: TCP comes in bursts, and may have sent nothing meanwhile.
        let sent = self.bytes() + self.data.1.wrapping_sub(self.data.0) as f64;
        let outran = sent > 1.25 * most * took;
        let shortest = if self.is_large() { SHORTEST.0 * 2 } else { SHORTEST.1 };
        let long = least > 0.0 && self.bytes() > least * shortest.as_secs();
        let least = least.min(load + self.bytes() / SHORTEST.0.as_secs());
        Reach { least, most: if outran && long { most } else { Rate::INFINITY } }
    }
}

/// The neighbour's train.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Arrivals(Option<Arriving>);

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

impl Arrivals {
    pub fn car(&mut self, Car { train, .. }: Car, at: Time, data_bytes: u64) {
        let last = (at, data_bytes);
        match &mut self.0 {
            Some(arriving) if arriving.train == train => {
                let bytes = data_bytes.wrapping_sub(arriving.last.1).saturating_add(CAR_BYTES as u64);
                arriving.gap = arriving.gap.max((at - arriving.last.0, bytes));
                (arriving.last, arriving.bytes) = (last, arriving.bytes.saturating_add(bytes));
            }
            other => *other = Some(Arriving { train, first: at, last, bytes: 0, gap: (Span::ZERO, 0) }),
        }
    }

    /// The report on a train that has passed by `now`. Jitter may have squeezed it, so that much time is added to
    /// the least.
    pub fn report(&mut self, now: Time, jitter: Span) -> Option<Reach> {
        let Arriving { first, last, bytes, gap, .. } = self.0.take_if(|it| now - it.last.0 > PASSED)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// What ten cars show that leave `sent` microseconds apart and arrive at these times.
    fn reach(sent: u64, arrives: impl Fn(u64) -> u64) -> [f64; 2] {
        let (mut train, mut arrivals) = (
            TrainSender::default()
                .assemble(Time(0), Order { bytes: 10.5 * CAR_BYTES as f64, lasts: None }, 0.0)
                .unwrap(),
            Arrivals::default(),
        );
        for index in 0..10 {
            arrivals.car(train.next_car(Time(index * sent), 0).unwrap(), Time(arrives(index)), 0);
        }
        assert!(
            train.next_car(Time(0), 0).is_none() && arrivals.report(Time(arrives(9)), Span::ZERO).is_none()
        );
        let Reach { least, most } = train.reach(arrivals.report(Time::NEVER, Span::ZERO).unwrap(), 0.0);
        [least, most].map(|rate| (rate / CAR_BYTES as f64).round())
    }

    #[test]
    fn a_bottleneck_bounds_the_rate_from_both_sides() {
        assert_eq!(reach(1, |index| index * 1000), [994.0, 1000.0]);
    }

    #[test]
    fn a_stall_never_lowers_the_upper_bound() {
        assert_eq!(reach(1, |index| index * 1000 + 3000 * (index / 5)), [747.0, 1000.0]);
        assert_eq!(reach(1, |index| index * 1000 + 30_000 * (index / 5))[1], f64::INFINITY);
    }

    #[test]
    fn a_slow_sender_or_a_short_train_gives_no_upper_bound() {
        assert_eq!(reach(1000, |index| index * 1000), [994.0, f64::INFINITY]);
        assert_eq!(reach(0, |index| index), [20_000.0, f64::INFINITY]);
    }

    #[test]
    fn a_slow_sender_gives_no_upper_bound_in_a_lull_of_its_traffic_or_when_it_stalls() {
        let most = |data_per_car: u64, least: f64| {
            let order = Order { bytes: 100.5 * CAR_BYTES as f64, lasts: None };
            let mut train = TrainSender::default().assemble(Time(0), order, 0.0).unwrap();
            (0..100).for_each(|index| _ = train.next_car(Time(index * 100), index * data_per_car));
            let cars = 1e4 * CAR_BYTES as f64;
            train.reach(Reach { least: least * cars, most: cars }, 5.0 * cars).most / cars
        };
        assert_eq!([most(0, 1.0), most(0, 0.7)], [f64::INFINITY; 2]);
        assert_eq!(most(5 * CAR_BYTES as u64, 1.0), 1.0, "six times as much was sent as arrived");
    }

    #[test]
    fn only_a_busy_link_gets_more_than_200_cars_a_second() {
        let cars = |traffic: Rate| {
            let mut train_sender = TrainSender::default();
            let orders = [(0, 50), (100, 5000), (200, 5000), (1200, 5000)].map(|(ms, cars)| {
                let order = Order { bytes: (cars * CAR_BYTES) as f64, lasts: None };
                train_sender
                    .assemble(Time(ms * 1000), order, traffic)
                    .inspect(|train| train_sender.dispatch(train))
            });
            orders.map(|train| train.map_or(0, |train| train.cars))
        };
        assert_eq!([cars(0.0), cars(40e6)], [[50, 150, 0, 200], [50, 1000, 0, 1000]]);
    }
}
