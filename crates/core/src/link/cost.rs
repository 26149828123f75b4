//! The delay in a link's cost: its distance, and other people's queues and jitter.
//!
//! Every change of a cost is news to the whole network, and may make routes swap between equal paths. So the
//! cost follows a large change at once, is corrected a few times in the seconds after it, and then stands
//! until the next large change.

use super::delay::Recent;
use super::sample::USUAL_LENGTH;
use crate::{Metric, Span, Time};

/// This is added to every link's cost. Forwarding takes time too, and of two equal paths the one with fewer
/// hops is the safer.
const PER_HOP: Span = Span(20);
/// The most that distance, or queueing, adds to a cost. It is above any sane buffer, so that even the slowest
/// link costs more than a long detour that is faster.
const MOST_DELAY: Span = Span::secs(4);

/// The fixed part of the *band*, the least change of a link's delay that is worth announcing.
const BAND: Span = Span(300);
/// The band also grows by the link's distance divided by this.
const BAND_DIVISOR: u64 = 32;
/// A change of the distance, or a correction just after a large change, is followed in steps this many times
/// smaller than the band. A jump of this many bands counts as a large change.
const FINER: u64 = 6;
/// The cost follows the mean of up to this many samples, which take about six seconds.
const SAMPLES: u64 = 32;

/// The delay that one of our hellos met on its way to the neighbour.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Met {
    /// The link's one-way delay with empty queues.
    pub least: Span,
    /// The one-way delay that this hello had.
    pub delay: Span,
    pub jitter: Span,
    /// How much delay beyond `least` may be put down to other people. Any more may be our own load's doing.
    pub most_foreign: Span,
}

#[derive(Clone, Debug)]
pub(crate) struct DelayCost {
    /// The delay that is announced.
    total: Span,
    /// The part of `total` that is distance and not queueing.
    distance: Span,
    /// The last few delays, whose median keeps a single late hello out of the cost.
    recent: Recent,
    sampled: Time,
    /// The mean of the delay since its last large change.
    mean: Span,
    /// The number of samples since that change.
    samples: u64,
    /// The announced queue has been over twice the band since it began to count.
    was_long: bool,
}

fn apart(a: Span, b: Span) -> Span {
    Span(a.0.abs_diff(b.0))
}

pub(super) fn band(least: Span) -> Span {
    BAND + least / BAND_DIVISOR
}

impl DelayCost {
    pub fn new(now: Time, rtt: Span) -> Self {
        let total = rtt / 2;
        Self {
            total,
            distance: total,
            recent: Recent::all(total),
            sampled: now,
            mean: total,
            samples: 0,
            was_long: false,
        }
    }

    /// Whether this delay is so far from the announced one that more like it could change the cost.
    pub fn is_surprised_by(&self, met: Met) -> bool {
        apart(met.delay, self.total) > band(met.least) + met.jitter * 2
    }

    pub fn sample(&mut self, now: Time, Met { least, delay, jitter, most_foreign }: Met) {
        let band = band(least);
        if least + band + jitter * 2 < self.distance {
            // The underlay's path has become shorter, and the earlier samples say nothing of the new one.
            *self = Self::new(now, least * 2);
        }
        if now - self.sampled < USUAL_LENGTH {
            return;
        }
        // Delay that our own load may have caused must never raise the cost. It may keep the cost from
        // falling.
        self.recent.push(delay.min(self.total.max(least + most_foreign)));
        let delay = self.recent.median().max(least);
        if apart(delay, self.mean) > band * FINER + (delay.min(self.mean) - least) {
            self.samples = 0;
        }
        (self.sampled, self.samples) = (now, self.samples + 1);
        let weight = self.samples.min(SAMPLES);
        self.mean = (self.mean * (weight - 1) + delay) / weight;

        // A queue starts to count when it passes the band, and counts until it is under half of that.
        // That margin is for a queue that hovers near the band. What is left of a long one gets none, or
        // the usual delay of the hosts would keep its price for good.
        let (queue, counted) = (self.mean - least, self.queue());
        self.was_long = counted > band * 2 || self.was_long && counted > Span::ZERO;
        let hovers = counted > Span::ZERO && !self.was_long || jitter > band;
        let wanted = if queue > if hovers { band / 2 } else { band } { self.mean } else { least };
        let correcting = self.samples <= SAMPLES && self.samples.is_power_of_two();
        let margin = match () {
            // Under jitter, the least delay ever seen keeps creeping down although the path is no shorter. So
            // once the corrections are over, a change must exceed the jitter too.
            () if wanted == least && counted == Span::ZERO => {
                band / FINER + if correcting { Span::ZERO } else { jitter }
            }
            () if wanted == least || correcting => band / FINER,
            () if self.total > wanted => band / 2 + counted.max(jitter) / 3,
            () => band + counted.max(jitter) / 2,
        };
        if apart(wanted, self.total) > margin {
            self.total = wanted;
        }
        if self.total == wanted || apart(least, self.distance) > band + jitter * 2 {
            self.distance = least.min(self.total);
        }
    }

    /// The part of the announced delay that is not distance.
    pub fn queue(&self) -> Span {
        self.total - self.distance
    }

    /// The announced distance without [`PER_HOP`]: half the round trip with empty queues.
    pub fn half_trip(&self) -> Span {
        self.distance.min(MOST_DELAY)
    }

    pub fn distance(&self) -> Metric {
        (self.half_trip() + PER_HOP).into()
    }

    pub fn total(&self) -> Metric {
        self.distance() + self.queue().min(MOST_DELAY).into()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::link::delay::Delay;

    /// Runs a link whose `delay` each way is a function of the second. Returns each change of its cost, as
    /// the second and the new cost.
    fn changes(seconds: u64, mut delay: impl FnMut(u64) -> u64) -> Vec<(u64, u32)> {
        let first = Span(delay(0) + delay(0));
        let (mut split, mut cost) =
            (Delay::new(Time(0), first, first.0 as u32 / 2), DelayCost::new(Time(0), first));
        let mut costs: Vec<_> = (1..seconds * 5)
            .map(|step| {
                let (now, out, back) = (Time(step * 200_000), delay(step / 5), delay(step / 5));
                let queue = split.sample(now, Span(out + back), out as u32, false);
                let (least, delay, jitter) = (split.base() / 2, split.one_way(queue), split.jitter());
                cost.sample(now, Met { least, delay, jitter, most_foreign: delay });
                (step / 5, cost.total().0)
            })
            .collect();
        costs.dedup_by_key(|(_, cost)| *cost);
        costs
    }

    #[test]
    fn a_jittery_link_costs_about_its_mean_delay_and_then_stands_for_an_hour() {
        for seed in 0..60 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let changes = changes(3600, |_| 10_000 + rng.random_range(0..2500));
            let &(at, cost) = changes.last().unwrap();
            assert!(at < 7 && cost.abs_diff(11_270) < 500, "seed {seed}: {changes:?}");
        }
    }

    #[test]
    fn the_noise_of_a_busy_start_leaves_the_cost_within_a_minute() {
        for seed in 0..60 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let changes =
                changes(600, |second| 400 + rng.random_range(0..if second < 8 { 1200 } else { 320 }));
            let &(at, cost) = changes.last().unwrap();
            assert!(at < 60 && cost < 500, "seed {seed}: {changes:?}");
        }
    }

    #[test]
    fn a_noisy_minute_does_not_stay_in_the_cost_of_a_short_link() {
        for seed in 0..20 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let noise = |second| if (20..80).contains(&second) { 2600 } else { 900 };
            let changes = changes(600, |second| 450 + rng.random_range(0..noise(second)));
            // The mean delay is then 900 µs.
            let standing = changes.iter().rposition(|change| change.0 < 110).unwrap();
            assert!(changes[standing..].iter().all(|change| change.1 < 1450), "seed {seed}: {changes:?}");
        }
    }

    /// The cost long after a minute in which the hosts added `spell` microseconds.
    fn cost_after(spell: u64) -> Metric {
        // The path takes 250 µs, and the hosts add 220 µs outside the spell.
        let delay = |second| 250 + if (20..80).contains(&second) { spell } else { 220 };
        let mut cost = DelayCost::new(Time(0), Span(500));
        for step in 1..3000 {
            let (least, delay) = (Span(250), Span(delay(step / 5)));
            cost.sample(Time(step * 200_000), Met { least, delay, jitter: Span(100), most_foreign: delay });
        }
        cost.total()
    }

    #[test]
    fn a_busy_spell_leaves_no_price_that_the_link_would_not_have_without_it() {
        assert_eq!([1500, 3000, 12_000].map(cost_after), [cost_after(220); 3]);
    }

    #[test]
    #[should_panic(expected = "known issue: a slightly busy spell leaves a price")]
    fn a_slightly_busy_spell_leaves_no_price_either() {
        assert_eq!(cost_after(500), cost_after(220), "known issue: a slightly busy spell leaves a price");
    }

    #[test]
    fn a_longer_path_is_one_change_within_a_second_and_a_shorter_one_at_once() {
        let changes = changes(60, |second| if (20..40).contains(&second) { 40_000 } else { 5_000 });
        assert_eq!(changes, [(0, 5_020), (20, 40_020), (40, 5_020)]);
    }

    /// The highest cost that a link of 6 ms has, in ms, while its hellos meet these delays.
    fn highest(delays_ms: &[u64], most_foreign: Span) -> u32 {
        let (least, mut cost) = (Span::millis(6), DelayCost::new(Time(0), Span::millis(12)));
        let sample = |(step, &ms): (u64, _)| {
            let met = Met { least, delay: Span::millis(ms), jitter: Span::ZERO, most_foreign };
            cost.sample(Time(step * 200_000), met);
            cost.total().0 / 1000
        };
        (1..).zip([6; 50].iter().chain(delays_ms)).map(sample).max().unwrap()
    }

    #[test]
    fn our_own_queue_costs_nothing_and_other_peoples_does() {
        assert_eq!([highest(&[40; 100], Span::ZERO), highest(&[26; 5], Span::secs(1))], [6, 26]);
        // From a real tunnel that was 91% full, after its host had stalled twice.
        let stalls = [7, 11, 8, 88, 65, 41, 24, 7, 11, 28, 8];
        assert_eq!([highest(&stalls, Span::ZERO), highest(&stalls, Span::secs(1))], [6, 24]);
    }
}
