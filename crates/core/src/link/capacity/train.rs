//! Measures a link with a *train*: a few milliseconds' worth of dummy packets, called *cars*, sent back to
//! back.
//!
//! The far end reports the rate at which the cars arrive, counting the data among them. The line is at least
//! that fast. A bottleneck spaces the cars evenly, while a stall leaves one long gap. So the rate without the
//! longest gap is about the most that the line can be. A hello follows the train, and the queue that it meets
//! shows how much other traffic came in behind the cars.
//!
//! A tunnel may be limited in packets and not in bytes, so the cars are as small as the traffic that it is to carry.

use std::ops::Range;

use super::estimate::ALIKE;
use crate::link::allowance::LEAST_PACKET;
use crate::link::sample::{FILLER_BYTES, FILLER_HEADERS, Tally};
use crate::wire::{Car, Reach};
use crate::{Rate, Span, Time};

/// Hosts deliver packets in batches of about this length. So a train cannot prove a rate at which it would
/// pass in less time.
const BATCH: Span = Span(500);
/// A train gives an upper bound on the line's rate only if it took this long to pass, or is [`LARGE`].
const LONG: Span = Span::millis(3);
/// The far end takes a train to have passed once no car has come for this long, unless a hello has said so
/// sooner.
const PASSED: Span = Span::millis(100);
/// The error to allow for in the time of a packet's arrival.
const STAMP_ERROR: Span = Span(50);
/// Even a shaper with a small bucket passes this many cars at once.
const BUCKET_CARS: f64 = 4.0;
/// How long a train usually takes to pass the bottleneck.
pub(super) const USUAL: Span = Span::millis(6);
/// The longest that a train lasts, unless twice the jitter is more. Nearly any buffer holds this much.
pub(super) const LONGEST: Span = Span::millis(32);
/// The number of cars in the shortest train that is planned.
pub(super) const FEWEST_CARS: f64 = 8.0;
/// The usual bound on the cars that a link is sent in quick succession.
pub(super) const MANY_CARS: f64 = 200.0;
/// No train has more cars than this.
pub(super) const MOST_CARS: f64 = 1000.0;
/// A train of this many cars is too large for chance to space them evenly. It gives an upper bound if it
/// lasts for two batches.
pub(super) const LARGE: usize = 100;

/// A train to send.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    pub cars: usize,
    /// The size of each on the tunnel.
    pub size: usize,
    /// The rate at which the train is expected to pass.
    pub rate: Rate,
}

impl Order {
    /// What the train costs of the node's allowance.
    pub fn price(&self) -> usize {
        self.cars * self.size.max(LEAST_PACKET)
    }
}

/// A train of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct Train {
    number: u8,
    cars: usize,
    cars_left: usize,
    /// The size of a car on the tunnel.
    pub size: usize,
    /// How long the train is expected to take to pass the bottleneck.
    pub lasts: Span,
    /// When the first car left, and the bytes of data that the link had sent by then.
    pub first: (Time, u64),
    /// When the latest car left, and the bytes of data that the link had sent by then.
    last: (Time, u64),
    /// The cars that samples have accounted for so far, and how many of those were lost.
    pub counted: Tally,
    /// The far end's report on the train, once it has come.
    pub report: Option<Reach>,
    /// Any bucket had had time to fill when the train left.
    pub is_rested: bool,
}

impl Train {
    pub fn new(now: Time, number: u8, Order { cars, size, rate }: Order, is_rested: bool) -> Self {
        let lasts = Span::from_secs((cars * size) as f64 / rate).min(PASSED);
        let (first, counted) = ((now, 0), Tally::default());
        Self {
            number,
            cars,
            cars_left: cars,
            size,
            lasts,
            first,
            last: first,
            counted,
            report: None,
            is_rested,
        }
    }

    pub fn bytes(&self) -> f64 {
        (self.cars * self.size) as f64
    }

    pub fn is_large(&self) -> bool {
        self.cars * self.size >= LARGE * FILLER_BYTES
    }

    /// Whether a shaper's bucket explains that the train passed unevenly, and so many times as fast as the line.
    pub fn may_owe_to_bucket(&self, times: f64) -> bool {
        times * (1.0 - BUCKET_CARS / self.cars as f64) < 1.0
    }

    pub fn is_leaving(&self) -> bool {
        self.cars_left > 0
    }

    pub fn is_accounted_for(&self) -> bool {
        self.report.is_some() && self.counted.packets >= self.cars as f64
    }

    pub fn next_car(&mut self, now: Time, data_bytes: u64) -> Option<Car> {
        if self.cars_left == self.cars {
            self.first = (now, data_bytes);
        }
        self.cars_left = self.cars_left.checked_sub(1)?;
        self.last = (now, data_bytes);
        Some(Car { train: self.number, zeros: self.size - FILLER_HEADERS })
    }

    /// Lower and upper bounds on the rate that other people's traffic leaves us, on a line of this `rate` to
    /// which we send `offered`. It is `None` if the hello left too early or too late, or the buffer did not
    /// hold the whole train.
    ///
    /// The hello that followed the train left `at` and met this `queue`, of which `noise` may have been
    /// chance. With no other traffic, the train's queue would have shortened by just the time between the
    /// train and the hello.
    pub fn left(
        &self,
        rate: Rate,
        offered: Rate,
        (at, queue): (Time, Span),
        noise: Span,
    ) -> Option<Range<Rate>> {
        let (waited, lasts) = ((at - self.first.0).as_secs(), self.bytes() / rate);
        let left = |queue: Span| (offered + rate * (lasts - queue.as_secs()) / waited).clamp(0.0, rate);
        (at > self.last.0 && waited < lasts && queue.as_secs() < 2.0 * lasts && self.counted.lost < 2.0)
            .then(|| left(queue)..left(queue - noise))
    }

    /// The bounds on the line's rate that the far end's report proves, given the link's mean `load`.
    pub fn reach(&self, load: Rate) -> Reach {
        let Reach { least, most } = self.report.unwrap_or(Reach { least: 0.0, most: Rate::INFINITY });
        let data = self.last.1.wrapping_sub(self.first.1) as f64;
        // The far end counts every car as one of full size.
        let scale = (self.bytes() + data) / ((self.cars * FILLER_BYTES) as f64 + data);
        let (least, most, sent) = (scale * least, scale * most, self.bytes() + data);
        // A train that arrived about as fast as this host sent it has not found the line's rate. The data
        // sent among the cars is counted exactly. The mean load would not do, because TCP comes in bursts and
        // may have sent nothing meanwhile.
        let outran = sent > ALIKE * ALIKE * most * (self.last.0 - self.first.0).as_secs();
        let shortest = if self.cars >= LARGE { BATCH * 2 } else { LONG };
        let long = least > 0.0 && self.bytes() > least * shortest.as_secs();
        let least = least.min(load + self.bytes() / BATCH.as_secs());
        Reach { least, most: if outran && long { most } else { Rate::INFINITY } }
    }
}

/// Measures the neighbour's train as its cars arrive.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Arrivals(Option<Arriving>);

#[derive(Clone, Copy, Debug)]
struct Arriving {
    train: u8,
    first: Time,
    /// When the latest car arrived, and the bytes of data that had arrived ahead of it.
    last: (Time, u64),
    /// The bytes of cars and data that have arrived since the first car.
    bytes: u64,
    /// The longest gap between two cars, and the bytes that arrived in it, the later car included.
    gap: (Span, u64),
}

impl Arrivals {
    pub fn car(&mut self, Car { train, .. }: Car, at: Time, data_bytes: u64) {
        let last = (at, data_bytes);
        match &mut self.0 {
            Some(arriving) if arriving.train == train => {
                let bytes = data_bytes.wrapping_sub(arriving.last.1).saturating_add(FILLER_BYTES as u64);
                arriving.gap = arriving.gap.max((at - arriving.last.0, bytes));
                (arriving.last, arriving.bytes) = (last, arriving.bytes.saturating_add(bytes));
            }
            other => *other = Some(Arriving { train, first: at, last, bytes: 0, gap: (Span::ZERO, 0) }),
        }
    }

    /// Returns the report on a train that has passed by `now`. Jitter may have squeezed the cars together, so
    /// the lower bound assumes that they took longer by `jitter`.
    pub fn report(&mut self, now: Time, jitter: Span) -> Option<Reach> {
        let Arriving { first, last, bytes, gap, .. } = self.0.take_if(|it| now - it.last.0 > PASSED)?;
        if bytes == 0 {
            // Only one car arrived, so the queue was already full.
            return Some(Reach { least: 0.0, most: 0.0 });
        }
        let spread = last.0 - first;
        let least = bytes as f64 / (spread + jitter + STAMP_ERROR).as_secs();
        let even = spread > gap.0 * 2;
        let most = if even { (bytes - gap.1) as f64 / (spread - gap.0).as_secs() } else { f64::INFINITY };
        Some(Reach { least, most: most.max(least) })
    }
}

/// A hello that measures the queue that a train makes. The train may be on this link or on another.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Feeler {
    /// When the feeler is to leave. Once it has been echoed, this is when it did leave.
    pub(super) at: Option<Time>,
    /// The queue that the last hello before the train met.
    pub before: Span,
    /// How much more queue than `before` the feeler met, once it has been echoed.
    pub rise: Option<Span>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lower and upper bound, in cars a second, from ten cars that leave `sent` microseconds apart and
    /// arrive at these times.
    fn reach(sent: u64, arrives: impl Fn(u64) -> u64) -> [f64; 2] {
        let (mut train, mut arrivals) = (
            Train::new(Time(0), 0, Order { cars: 10, size: FILLER_BYTES, rate: 1e6 }, false),
            Arrivals::default(),
        );
        for index in 0..10 {
            arrivals.car(train.next_car(Time(index * sent), 0).unwrap(), Time(arrives(index)), 0);
        }
        assert!(
            train.next_car(Time(0), 0).is_none() && arrivals.report(Time(arrives(9)), Span::ZERO).is_none()
        );
        train.report = arrivals.report(Time::NEVER, Span::ZERO);
        let Reach { least, most } = train.reach(0.0);
        [least, most].map(|rate| (rate / FILLER_BYTES as f64).round())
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
            let mut train = Train::new(Time(0), 0, Order { cars: 100, size: FILLER_BYTES, rate: 1e6 }, false);
            (0..100).for_each(|index| _ = train.next_car(Time(index * 100), index * data_per_car));
            let cars = 1e4 * FILLER_BYTES as f64;
            train.report = Some(Reach { least: least * cars, most: cars });
            train.reach(5.0 * cars).most / cars
        };
        assert_eq!([most(0, 1.0), most(0, 0.7)], [f64::INFINITY; 2]);
        assert_eq!(most(5 * FILLER_BYTES as u64, 1.0), 1.0, "six times as much was sent as arrived");
    }

    #[test]
    fn the_queue_behind_a_train_shows_what_others_leave_unless_cars_were_lost() {
        let mut train = Train::new(Time(0), 0, Order { cars: 100, size: FILLER_BYTES, rate: 1.0 }, false);
        // The train lasts for 100 ms, and a hello follows it after 50.
        let rate = 1e3 * FILLER_BYTES as f64;
        let left =
            |train: &Train, rise| train.left(rate, 0.0, (Time(50_000), Span::millis(rise)), Span::ZERO);
        let percent = [50, 85, 100].map(|rise| (100.0 * left(&train, rise).unwrap().start / rate).round());
        assert_eq!(percent, [100.0, 30.0, 0.0]);
        train.counted.lost = 10.0;
        assert_eq!(left(&train, 50), None);
    }
}
