//! Weighs what receipts say of one stream or one flow.
//!
//! A poll and the data take different times to reach the egress, so one interval's counts can be far off. A verdict
//! therefore needs several bad intervals in a row, and any good one ends the suspicion.

use std::collections::VecDeque;

use crate::{Span, StreamCount, Time};

/// Loss must go on for this long after it was first seen. That outlasts a burst, and gives the tunnels' own
/// checks the first turn.
pub(super) const CONFIRMED_AFTER: Span = Span::millis(2200);
/// A stream that has stopped stays under suspicion for this long.
const SUSPECTED_FOR: Span = Span::secs(8);
/// An interval is bad if it lost over this share. It is under the half that a verdict needs, to allow for chance.
const BAD: f64 = 0.4;
/// A stream that loses this share is wholly dark, which no overload explains.
const WHOLLY: f64 = 0.97;
/// The loss of fewer packets than this says nothing of a path.
const FEW_PACKETS: f64 = 4.0;
/// Every path is taken to lose at least this share by chance.
const LEAST_LOSS: f64 = 0.01;
/// A run of losses in one flow must be less likely than this. Many flows are watched, all the time.
const BEYOND_CHANCE: f64 = 1e-7;
/// A run that is less likely than this is worth a closer look.
const UNLIKELY: f64 = 1e-2;
/// Packets that are closer together than this may be lost to one burst, and count as one.
const ONE_BURST: Span = Span::millis(100);
/// The weight that the usual loss keeps at each interval.
const MEMORY: f64 = 0.95;
/// How many good intervals are kept apart. The one in which a flow fell silent must outlast all the urgent polls that
/// follow, each of which adds another if other flows arrive.
const RECENT: usize = 16;
/// How many readings show whether a loss recurs. They span half a minute, and half as many will do.
const READINGS: usize = 12;
/// A smaller share may only show that the polls were delayed by some milliseconds more each time.
const LEAST_SHARE: f64 = 0.002;
/// A receipt may understate a flow's silence by this much.
const SILENCE_ERROR: Span = Span::millis(500);

/// Whether a path with this `loss` cannot explain so many losses in a row.
pub(super) fn is_beyond_chance(loss: f64, in_a_row: u64) -> bool {
    loss.max(LEAST_LOSS).powf(in_a_row as f64) < BEYOND_CHANCE
}

/// The packets between two polls.
#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    from: Time,
    until: Time,
    sent: f64,
    lost: f64,
}

/// Bad intervals in a row.
#[derive(Clone, Copy, Debug)]
struct Streak {
    /// When the first of them ended.
    since: Time,
    intervals: u32,
    sent: f64,
    lost: f64,
}

/// Both ends' counts at one poll.
#[derive(Clone, Copy, Debug)]
struct Reading {
    at: Time,
    sent: u32,
    arrived: u32,
    /// By how much the arrivals ran ahead in the interval before, as they do when a poll is slow.
    surplus: u32,
}

/// What a stream has lost over its last few readings.
#[derive(Clone, Copy, Debug)]
pub(in crate::ingress) struct StreamLoss {
    /// Packets are missing, though they may only be late.
    pub is_any: bool,
    /// The lesser of the shares that were lost in the two halves of the readings, if there are enough.
    pub recurring: Option<f64>,
}

/// What is known of one stream.
#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    last: Option<Reading>,
    latest: Interval,
    streak: Option<Streak>,
    /// Decaying sums of the packets that were sent and lost before the streak.
    usual: (f64, f64),
    /// The last good intervals in those sums, the latest first.
    recent: [Interval; RECENT],
    /// The packets sent and arrived at the last few polls, the oldest first.
    readings: VecDeque<(u32, u32)>,
}

impl Account {
    /// Takes the counts for the poll that left `at` that time. `unlabelled` counts the packets that may be of any
    /// stream. Returns the packets that were sent and lost since the last poll, if that is known.
    pub fn observe(&mut self, at: Time, sent: u32, far: StreamCount, unlabelled: u32) -> Option<(u32, u32)> {
        let now = Reading { at, sent, arrived: far.intact.wrapping_add(unlabelled), surplus: 0 };
        self.readings.drain(..self.readings.len().saturating_sub(READINGS - 1));
        self.readings.push_back((now.sent, now.arrived));
        let last = self.last.replace(now)?;
        // A count that has gone back has started again.
        let growth = |new: u32, old: u32| u32::try_from(new.wrapping_sub(old).cast_signed()).ok();
        let Some((sent, arrived)) = growth(now.sent, last.sent).zip(growth(now.arrived, last.arrived)) else {
            self.streak = None;
            self.readings.clear();
            return None;
        };
        self.last = Some(Reading { surplus: arrived.saturating_sub(sent), ..now });
        let lost = sent.saturating_sub(arrived + last.surplus);
        self.weigh(Interval { from: last.at, until: at, sent: sent.into(), lost: lost.into() });
        Some((sent, lost))
    }

    fn weigh(&mut self, interval: Interval) {
        let Interval { until: at, sent, lost, .. } = interval;
        self.latest = interval;
        if lost > BAD * sent {
            // The fault began inside the first interval, which would dilute the share.
            let counts = f64::from(self.streak.is_some() || lost == sent);
            let streak = self.streak.get_or_insert(Streak { since: at, intervals: 0, sent: 0.0, lost: 0.0 });
            streak.intervals += 1;
            (streak.sent, streak.lost) = (streak.sent + counts * sent, streak.lost + counts * lost);
        } else if sent > 0.0 {
            let ended = self.streak.take().map_or((0.0, 0.0), |it| (it.sent, it.lost));
            self.usual = (MEMORY * self.usual.0 + ended.0 + sent, MEMORY * self.usual.1 + ended.1 + lost);
            self.recent.rotate_right(1);
            self.recent[0] = interval;
        }
    }

    /// Ends a suspicion that no traffic has renewed for a while.
    pub fn expire(&mut self, now: Time) {
        self.streak.take_if(|_| self.last.is_none_or(|it| now - it.at > SUSPECTED_FOR));
    }

    /// Drops the present interval and any suspicion.
    pub fn start_over(&mut self) {
        (self.last, self.streak) = (None, None);
        self.readings.clear();
    }

    /// Whether a poll at this time or later has found new packets in the stream.
    pub fn has_sent_since(&self, time: Time) -> bool {
        self.last.is_some_and(|it| it.at >= time)
    }

    pub fn polled(&self) -> Option<Time> {
        self.last.map(|it| it.at)
    }

    pub fn sent(&self) -> Option<u32> {
        self.last.map(|it| it.sent)
    }

    pub fn suspected_since(&self) -> Option<Time> {
        self.streak.map(|it| it.since)
    }

    /// The usual loss, without that of a silent flow, which must not explain itself. The interval in which it fell
    /// silent is left out whole, since it may have lost any number of packets there.
    pub fn usual_loss_beside(&self, silence: &Silence) -> f64 {
        let (mut sent, mut lost, mut weight) = (self.usual.0, self.usual.1, 1.0);
        for it in &self.recent {
            if it.from < silence.arrived && silence.arrived - it.until < SILENCE_ERROR {
                (sent, lost) = (sent - weight * it.sent, lost - weight * it.lost);
            }
            weight *= MEMORY;
        }
        let own = (silence.lost() as f64 - self.streak.map_or(0.0, |it| it.lost)).max(0.0);
        (lost - own).max(0.0) / sent.max(1.0)
    }

    /// The usual loss, or that of the last interval if it was higher.
    pub fn present_loss(&self) -> f64 {
        (self.usual.1 / self.usual.0.max(1.0)).max(self.latest.lost / self.latest.sent.max(1.0))
    }

    /// A burst can pass a poll or be passed by it, so two readings must agree at each end of a half.
    pub fn loss(&self) -> StreamLoss {
        let count = self.readings.len();
        let between = |from: usize, to: usize| {
            let ((sent, arrived), (sent_then, arrived_then)) = (self.readings[to], self.readings[from]);
            let sent = f64::from(sent.wrapping_sub(sent_then));
            (sent, sent - f64::from(arrived.wrapping_sub(arrived_then)))
        };
        let share = |(sent, lost): (f64, f64)| {
            if lost < FEW_PACKETS.max(LEAST_SHARE * sent) { 0.0 } else { lost / sent }
        };
        let in_half = |from: usize, to: usize| {
            let spans =
                [between(from + 1, to), between(from, to), between(from, to + 1), between(from + 1, to + 1)];
            spans.map(share).into_iter().fold(1.0, f64::min)
        };
        StreamLoss {
            is_any: count > 1 && share(between(0, count - 1)) > 0.0,
            recurring: (count >= READINGS / 2)
                .then(|| in_half(0, count / 2 - 1).min(in_half(count / 2 - 1, count - 2))),
        }
    }

    /// Whether the stream loses over half, by three standard deviations.
    pub fn is_losing_most(&self) -> bool {
        self.streak.is_some_and(|it| it.intervals >= 3 && it.lost - it.sent / 2.0 > 1.5 * it.sent.sqrt())
    }

    /// Whether that has lasted. If `only_wholly`, it must lose nearly all.
    pub fn is_dark(&self, only_wholly: bool) -> bool {
        self.is_losing_most()
            && self.streak.zip(self.last).is_some_and(|(it, last)| last.at - it.since >= CONFIRMED_AFTER)
            && (!only_wholly || self.is_losing_all())
    }

    /// The chance that a path with this `loss` drops as many packets in a row as the stream has lost.
    fn chance_of_run(&self, loss: f64) -> f64 {
        self.streak.filter(|it| it.lost == it.sent).map_or(1.0, |it| loss.powf(it.sent))
    }

    /// Whether the stream has just lost more than a path with this `loss` would drop.
    pub fn seems_worse_than(&self, loss: f64) -> bool {
        let Interval { sent, lost, .. } = self.latest;
        lost - loss * sent > 1.5 * sent.sqrt() || self.chance_of_run(loss) < UNLIKELY
    }

    pub fn is_surely_worse_than(&self, loss: f64) -> bool {
        self.chance_of_run(loss) < BEYOND_CHANCE
    }

    /// Whether nothing has arrived in two intervals, which is too little for a verdict.
    pub fn seems_dark(&self) -> bool {
        self.is_losing_all() && self.streak.is_some_and(|it| it.intervals >= 2 && it.sent >= FEW_PACKETS)
    }

    /// Whether most packets arrived in an interval that began at this time or later.
    pub fn has_delivered_since(&self, time: Time) -> bool {
        self.recent[0].from >= time
    }

    /// The share that has arrived while the stream has been suspected.
    pub fn passing(&self) -> f64 {
        self.streak.map_or(1.0, |it| 1.0 - it.lost / it.sent.max(1.0))
    }

    /// The packets a second that it sent before the poll that left `at` that time.
    pub fn packet_rate(&self, at: Time) -> f64 {
        let Interval { from, until, sent, .. } = self.latest;
        if until == at && from < until { sent / (until - from).as_secs() } else { 0.0 }
    }

    pub fn is_losing_all(&self) -> bool {
        self.streak.is_some_and(|it| it.lost > WHOLLY * it.sent)
    }
}

/// A flow of which nothing has arrived since before one of its packets was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Silence {
    /// The time of the first poll that showed it and of the latest, each with the packets sent by then.
    pub first: (Time, u64),
    pub latest: (Time, u64),
    /// The separate times at which it had sent in vain by the first poll. A connection that backs off makes most of
    /// its tries that early.
    pub early_tries: u32,
    /// Nothing of it has arrived after this time.
    pub arrived: Time,
    pub last_packet: Time,
}

impl Silence {
    /// Its losses, of which those in one burst count as one.
    fn lost(&self) -> u64 {
        let (lasted, since) = (self.latest.0 - self.first.0, self.latest.1.saturating_sub(self.first.1));
        u64::from(self.early_tries.max(1)) + since.min(lasted.0 / ONE_BURST.0)
    }

    /// Whether a path that usually has this `loss` cannot explain it. A flow that has not tried since the first poll
    /// may only be waiting after an outage that is over.
    pub fn is_dark(&self, loss: f64) -> bool {
        (self.latest.0 - self.first.0).min(self.last_packet - self.arrived) >= CONFIRMED_AFTER
            && self.latest.1 > self.first.1
            && is_beyond_chance(loss, self.lost())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The first of these readings, a second apart, that finds the stream dark. Each has the two ends' counts.
    fn verdict(readings: impl IntoIterator<Item = (u32, u32)>) -> Option<usize> {
        let mut account = Account::default();
        readings.into_iter().zip(0..).position(|((sent, intact), second)| {
            account.observe(
                Time(0) + Span::secs(second),
                sent,
                StreamCount { intact, ..Default::default() },
                0,
            );
            account.is_dark(false)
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

    #[test]
    fn the_window_that_a_flow_lost_as_it_fell_silent_never_becomes_the_usual_loss() {
        let at = |poll: u32| Time(0) + Span::millis(700) * poll.into();
        let (arrived, mut account) = (at(3) + ONE_BURST, Account::default());
        for poll in 0..18 {
            let intact = 50 * poll - if at(poll) > arrived { 20 } else { 0 };
            account.observe(at(poll), 50 * poll, StreamCount { intact, ..Default::default() }, 0);
            let silence = Silence {
                first: (at(5), 1),
                latest: (at(poll), 1),
                early_tries: 1,
                arrived,
                last_packet: at(5),
            };
            assert!(account.usual_loss_beside(&silence) < 1e-9, "at poll {poll}");
        }
    }

    #[test]
    fn a_lossy_path_needs_a_longer_run_of_losses_in_one_flow() {
        let run = |lost: u64| Silence {
            first: (Time(0), 1),
            latest: (Time(0) + Span::secs(lost - 1), lost),
            early_tries: 1,
            arrived: Time(0),
            last_packet: Time(0) + Span::secs(lost),
        };
        let needed = [0.0, 0.12, 0.5].map(|loss| (1..).find(|&lost| run(lost).is_dark(loss)).unwrap());
        assert_eq!(needed, [4, 8, 24]);
    }
}
