//! What receipts have said of one stream: how many of its packets were lost between each poll and the next.
//!
//! A poll and the data take different times to reach the egress, so one interval's counts can be far off. A verdict
//! therefore needs several bad intervals in a row, and any good one ends the suspicion.

use std::collections::VecDeque;

use super::chance::{CONFIRMED_AFTER, FEW_PACKETS};
use crate::Time;

/// How many intervals are kept. They span over half a minute, or the whole of a suspicion's faster polls.
const KEPT: usize = 13;
/// An interval is bad if it lost over this share. It is under the half that a verdict needs, to allow for chance.
const BAD: f64 = 0.4;
/// A stream that loses this share is wholly dark.
const WHOLLY: f64 = 0.97;
/// A smaller share may only show that the polls were delayed by some milliseconds more each time.
const LEAST_SHARE: f64 = 0.002;

/// Both ends' counts at one poll.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub at: Time,
    pub sent: u32,
    pub arrived: u32,
}

/// The packets of some time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    pub from: Time,
    pub until: Time,
    pub sent: f64,
    /// Those that are missing, less any that overtook the poll before and were counted there.
    pub lost: f64,
    /// By how many the arrivals fell short. It is negative if packets overtook the poll.
    shortfall: f64,
}

impl Interval {
    fn is_bad(&self) -> bool {
        self.lost > BAD * self.sent
    }

    /// Whether over half is lost, by three standard deviations.
    pub fn loses_most(&self) -> bool {
        self.lost - self.sent / 2.0 > 1.5 * self.sent.sqrt()
    }

    pub fn loses_all(&self) -> bool {
        self.lost > WHOLLY * self.sent
    }

    pub fn packet_rate(&self) -> f64 {
        self.sent / (self.until - self.from).as_secs()
    }

    pub fn has_lasted(&self) -> bool {
        self.until - self.from >= CONFIRMED_AFTER
    }
}

/// What a stream has lost in the last half minute.
#[derive(Clone, Copy, Debug)]
pub(in crate::ingress) struct StreamLoss {
    /// Packets are missing, though they may only be late.
    pub is_any: bool,
    /// The lesser of the shares that were lost in the two halves of that time, once it has been watched for half of it.
    pub recurring: Option<f64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Stream {
    pub last: Option<Reading>,
    /// The latest first.
    intervals: VecDeque<Interval>,
}

impl Stream {
    /// Returns the interval that the reading ends. There is none at first, and after a count has started again.
    pub fn observe(&mut self, new: Reading) -> Option<Interval> {
        let last = self.last.replace(new)?;
        let growth =
            |new: u32, old: u32| Some(f64::from(new.wrapping_sub(old).cast_signed())).filter(|&n| n >= 0.0);
        let Some((sent, arrived)) = growth(new.sent, last.sent).zip(growth(new.arrived, last.arrived)) else {
            self.intervals.clear();
            return None;
        };
        let early = self.latest().map_or(0.0, |before| before.shortfall.min(0.0));
        let shortfall = sent - arrived;
        let interval =
            Interval { from: last.at, until: new.at, sent, lost: (shortfall + early).max(0.0), shortfall };
        self.intervals.push_front(interval);
        self.intervals.truncate(KEPT);
        Some(interval)
    }

    pub fn latest(&self) -> Option<&Interval> {
        self.intervals.front()
    }

    /// The sum of the bad intervals with which the stream ends, if it does. It begins where the first of them ended. The
    /// fault began inside that one, so its packets count only if all were lost.
    pub fn streak(&self) -> Option<Interval> {
        let count = self.intervals.iter().take_while(|interval| interval.is_bad()).count();
        let mut bad = self.intervals.range(..count).rev();
        let first = *bad.next()?;
        let counted = if first.lost == first.sent { first.sent } else { 0.0 };
        let start = Interval { from: first.until, sent: counted, lost: counted, ..first };
        Some(bad.fold(start, |sum, next| Interval {
            until: next.until,
            sent: sum.sent + next.sent,
            lost: sum.lost + next.lost,
            ..sum
        }))
    }

    /// Whether most packets arrived in the last interval, and that ended at this time or later.
    pub fn has_delivered_since(&self, time: Time) -> bool {
        self.latest().is_some_and(|latest| latest.until >= time && !latest.is_bad())
    }

    /// The share that was lost in the intervals that had ended by this time.
    pub fn loss_before(&self, time: Time) -> f64 {
        let earlier = self.intervals.iter().filter(|interval| interval.until < time);
        let sum = |part: fn(&Interval) -> f64| earlier.clone().map(part).sum::<f64>();
        sum(|interval| interval.lost) / sum(|interval| interval.sent).max(1.0)
    }

    /// The share that was lost in the intervals that have ended since. A late poll hides loss from one interval and adds
    /// it to the next, which evens out in their sum.
    pub fn loss_since(&self, time: Time) -> f64 {
        let later = self.intervals.iter().take_while(|interval| interval.until > time);
        let sum = |part: fn(&Interval) -> f64| later.clone().map(part).sum::<f64>();
        sum(|interval| interval.shortfall) / sum(|interval| interval.sent).max(1.0)
    }

    /// A burst can pass a poll or be passed by it, so two readings must agree at each end of a half.
    pub fn loss(&self) -> StreamLoss {
        let share = |from: usize, to: usize| {
            let sum = |part: fn(&Interval) -> f64| self.intervals.range(from..to).map(part).sum::<f64>();
            let (sent, lost) = (sum(|interval| interval.sent), sum(|interval| interval.shortfall));
            if lost < FEW_PACKETS.max(LEAST_SHARE * sent) { 0.0 } else { lost / sent }
        };
        let in_half = |from: usize, to: usize| {
            share(from, to).min(share(from + 1, to)).min(share(from, to + 1)).min(share(from + 1, to + 1))
        };
        let count = self.intervals.len();
        StreamLoss {
            is_any: share(0, count) > 0.0,
            recurring: (count + 1 >= KEPT / 2)
                .then(|| in_half(0, count / 2).min(in_half(count / 2, count - 1))),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Span;

    /// The first of these readings, a second apart, that finds the stream dark. Each has the two ends' counts.
    fn verdict(readings: impl IntoIterator<Item = (u32, u32)>) -> Option<usize> {
        let mut stream = Stream::default();
        readings.into_iter().zip(0..).position(|((sent, arrived), second)| {
            stream.observe(Reading { at: Time(0) + Span::secs(second), sent, arrived });
            stream.streak().is_some_and(|streak| streak.loses_most() && streak.has_lasted())
        })
    }

    #[test]
    fn loss_of_over_half_is_found_and_a_third_is_not() {
        let with_loss = |loss: f64| {
            let (mut rng, mut arrived) = (ChaCha8Rng::seed_from_u64(1), u32::MAX - 50);
            verdict((0..20_000).map(|second| {
                arrived = arrived.wrapping_add((0..50).filter(|_| !rng.random_bool(loss)).count() as u32);
                (50 * second, arrived)
            }))
        };
        assert_eq!([1.0, 0.7, 0.35].map(with_loss), [Some(4), Some(4), None]);
    }

    #[test]
    fn an_egress_that_keeps_restarting_is_not_dark() {
        assert_eq!(verdict([(900, 900), (1000, 40), (1100, 30), (1200, 20), (1300, 10), (1400, 5)]), None);
    }

    #[test]
    fn an_outage_that_ends_leaves_no_suspicion() {
        assert_eq!(verdict((0..100).map(|second| (100 * second, 100 * (second / 4)))), None);
    }
}
