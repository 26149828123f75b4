//! Finds the signs of congestion in the last second's intervals.
//!
//! What a link delivers says something of its capacity only while its bottleneck is never idle: from one queue to
//! the next, or from one loss to the next. So the first interval of any trouble is left out of every measurement.
//! That also keeps a single stall, spike or outage from being a sign at all.

use std::collections::VecDeque;

use super::interval::Interval;
use crate::{Rate, Span, Time};

const WINDOW: Span = Span::secs(2);
/// A measurement goes back no further than this, so that it is of the present load.
const RECENT: Span = Span::millis(330);
/// Fewer packets cannot be what fills a link.
pub(super) const ENOUGH_PACKETS: f64 = 16.0;
/// Longer than a passing queue of someone else's is likely to grow.
const LONG_QUEUE: Span = Span::millis(80);
/// A shorter queue is not worth a measurement. TCP's own swings pass for jitter, so beside bulk flows a longer one
/// always is.
pub(super) const NOTABLE_QUEUE: Span = Span::millis(4);
/// The bytes of a fair-sized packet.
const PACKET: f64 = 500.0;
/// In packets a second. With less passing, or less lost, a trial could tell nothing, and the loss is the link's own.
const TESTABLE: (f64, f64) = (100.0, 30.0);
/// A share of loss that is no sign, and the same during a probe. Lines lose that much by themselves.
const SLIGHT_LOSS: (f64, f64) = (0.003, 0.01);
/// The time over which the usual loss and load are taken.
const MEMORY: Span = Span::secs(2);

/// From the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    /// A queue that TCP keeps, or a longer path.
    Standing,
    /// A slight overload, a stall or other people's traffic.
    Growing,
    /// A policer, a shallow buffer or a bad line.
    Losing,
    /// A long queue that still grows, or heavy loss behind a queue.
    Overflowing,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Detector {
    window: VecDeque<Interval>,
    /// What was sent before this has been acted on.
    pub since: Time,
    /// Trouble is expected, and the least of it must do.
    pub probing: bool,
    /// The usual change of the queue between two hellos, in microseconds.
    jitter: f64,
    /// The share of packets that has lately been lost, and the share that a trial has shown not to be ours.
    pub loss: f64,
    own_loss: f64,
    /// The usual load in calm, and when it was last calm.
    pub carried: (Rate, Time),
}

impl Detector {
    pub fn jitter(&self) -> Span {
        Span(self.jitter as u64)
    }

    /// A queue up to this long may be only jitter.
    pub fn noise(&self) -> Span {
        Span(300) + self.jitter() * 3
    }

    /// The packets that were lost beyond the link's own loss, with a margin for its changes.
    pub fn excess_loss(&self, it: &Interval) -> f64 {
        let own = self.own_loss + self.own_loss.min(0.1);
        it.lost - it.packets * own.max(if self.probing { SLIGHT_LOSS.1 } else { SLIGHT_LOSS.0 })
    }

    /// Whether that is more than chance explains.
    pub fn is_losing(&self, it: &Interval) -> bool {
        let excess = self.excess_loss(it);
        excess > 3.0 * (it.lost - excess).sqrt() + 1.5
    }

    /// A trial has shown that this share is lost whatever we send. That holds for as long as the loss goes on.
    pub fn excuse(&mut self, loss: f64) {
        (self.loss, self.own_loss) = (self.loss.max(loss), loss);
    }

    fn is_calm(&self, it: &Interval) -> bool {
        it.queue <= self.noise() && !self.is_losing(it)
    }

    /// Whether a queue stood at both ends of the interval. A full link holds at least a packet.
    pub fn is_busy(&self, it: &Interval) -> bool {
        let queue = it.queue.min(it.queue_before);
        queue > self.noise() && queue.as_secs() * it.delivered() > PACKET
    }

    /// What got through. A change of the queue that may be jitter is left out.
    pub fn passed(&self, it: &Interval) -> Rate {
        if it.queue.max(it.queue_before) > self.noise() {
            it.delivered()
        } else {
            it.arrived / it.length.as_secs()
        }
    }

    /// `disturbed` says that the link is congested, or that an experiment has changed its load.
    pub fn observe(&mut self, it: Interval, disturbed: bool, rtt: Span) {
        let fading = (it.length.as_secs() / MEMORY.as_secs()).min(1.0);
        // A queue that fills or drains keeps its direction, and jitter turns about two times in three.
        let step = |it: &Interval| it.queue.0 as f64 - it.queue_before.0 as f64;
        let (last, this) = (self.window.back().map_or(0.0, step), step(&it));
        let turn = if last * this < 0.0 { 1.75 * last.abs().min(this.abs()) } else { 0.0 };
        // Packets keep their order, so hurried hellos and those among padding meet less of it, and must not make it be forgotten sooner.
        let change = turn.min(5.0 * self.jitter + 300.0 + rtt.0 as f64 / 16.0) - self.jitter;
        let forgetting = if self.probing { 0.0 } else { fading.min(0.1) * 0.625 };
        self.jitter += change * if change < 0.0 { forgetting } else { 0.0625 };
        self.loss += (it.loss() - self.loss) * fading;
        if self.loss < self.own_loss / 2.0 {
            self.own_loss = 0.0;
        }
        if !disturbed && self.is_calm(&it) {
            self.carried = (self.carried.0 + (it.offered() - self.carried.0) * fading, it.began);
        }
        self.window.push_back(it);
        while self.window.pop_front_if(|oldest| it.began - oldest.began > WINDOW).is_some() {}
    }

    /// What is being carried in calm, if that has lasted.
    pub fn carrying(&self) -> Rate {
        self.run(RECENT, |_, it| self.is_calm(it)).map_or(0.0, |run| run.delivered().min(run.offered()))
    }

    /// Whether this link's packets met the same as another's did in its `spell` of congestion. Nothing if that
    /// cannot be told.
    pub fn has_felt(&self, spell: &Interval, noise: Span) -> Option<bool> {
        let (ended, noise) = (spell.began + spell.length, noise.max(self.noise()));
        let during =
            || self.window.iter().filter(|it| (spell.began..=ended).contains(&(it.began + it.length)));
        let (least, most) = (spell.queue.min(spell.queue_before), spell.queue.max(spell.queue_before));
        if least > noise * 2 {
            let queue = during().map(|it| it.queue).max()?;
            return (queue < least / 2 || queue < most * 9 / 8 + noise && queue + noise > least * 7 / 8)
                .then_some(queue >= least / 2);
        }
        let all = during().copied().reduce(Interval::join)?;
        let expected = spell.loss() * all.packets;
        let alike = (all.lost - expected).abs() < expected / 4.0 + 2.0 * expected.sqrt();
        (spell.length >= RECENT / 2
            && expected > ENOUGH_PACKETS / 2.0
            && (alike || all.lost < expected / 4.0))
            .then_some(alike)
    }

    /// The last third of a second.
    pub fn lately(&self) -> Interval {
        let ended = self.window.back().map_or(Time(0), |it| it.began + it.length);
        let recent = self.window.iter().filter(|it| ended - (it.began + it.length) < RECENT);
        recent.copied().reduce(Interval::join).unwrap_or_default()
    }

    /// Whether what was sent up to then has been echoed.
    pub fn has_seen(&self, time: Time) -> bool {
        self.window.back().is_some_and(|it| it.began + it.length >= time)
    }

    /// The latest intervals that all pass `test`, joined, if they last for `least`.
    fn run(&self, least: Span, test: impl Fn(usize, &Interval) -> bool) -> Option<Interval> {
        let mut run = None::<Interval>;
        for (_, it) in self
            .window
            .iter()
            .enumerate()
            .rev()
            .take_while(|(index, it)| it.began >= self.since && test(*index, it))
        {
            let joined = *run.insert(run.map_or(*it, |later| it.join(later)));
            if joined.length >= RECENT && (joined.lost <= 0.0 || joined.lost >= ENOUGH_PACKETS) {
                break;
            }
        }
        run.filter(|run| run.length >= least && run.packets >= ENOUGH_PACKETS && run.arrived > 0.0)
    }

    /// Whether a run loses too much even without its worst interval. One burst of loss is a stall's.
    fn keeps_losing(&self, run: &Interval) -> bool {
        let parts = self.window.iter().filter(|it| it.began >= run.began && it.length < run.length);
        let worst = parts.map(|it| self.excess_loss(it)).fold(0.0, f64::max);
        self.is_losing(&Interval { lost: run.lost - worst, ..*run })
    }

    /// The strongest sign, and the time over which the bottleneck was never idle.
    pub fn sign(&self, bulk: bool) -> Option<(Sign, Interval)> {
        let noise = self.noise();
        let shortest = Span::millis(if self.probing { 40 } else { 70 });
        let queued = self.run(shortest, |_, it| self.is_busy(it)).and_then(|run| {
            let steady = self.run(shortest, |_, it| self.is_busy(it) && it.queue > it.queue_before);
            // A path that becomes longer does so in one step.
            let grown = steady.filter(|run| {
                let steps = self
                    .window
                    .iter()
                    .filter(|it| it.began >= run.began)
                    .map(|it| it.queue - it.queue_before);
                let growth = run.queue - run.queue_before;
                growth > noise && steps.max().is_some_and(|step| step * 8 < growth * 7)
            });
            let deep = run.queue.min(run.queue_before) > noise * 4;
            let losing = self.keeps_losing(&run);
            match grown {
                _ if deep && (losing && run.loss() > 0.05 || self.is_losing(&run) && run.loss() > 0.25) => {
                    Some((Sign::Overflowing, run))
                }
                Some(grown) if grown.queue > LONG_QUEUE => Some((Sign::Overflowing, grown)),
                _ if losing && run.length >= RECENT => Some((Sign::Losing, run)),
                _ => grown.map(|grown| (Sign::Growing, grown)),
            }
        });
        let least = if bulk { NOTABLE_QUEUE } else { noise.max(NOTABLE_QUEUE) };
        let standing = || self.run(RECENT, |_, it| it.queue.min(it.queue_before) > least);
        queued
            .or_else(|| Some((Sign::Losing, self.policed(if self.probing { shortest } else { RECENT })?)))
            .or_else(|| Some((Sign::Standing, standing()?)))
    }

    /// A policer keeps losing, and passes as much in each interval. A host that falls behind does neither.
    fn policed(&self, least: Span) -> Option<Interval> {
        let passed = |it: &Interval| it.arrived / it.length.as_secs();
        let latest = self.window.back().filter(|it| it.lost > 0.0)?;
        let run = self.run(least, |index, it| {
            let lately = |before: &&Interval| it.began - (before.began + before.length) < RECENT / 4;
            self.window.range(..index).rev().take_while(lately).any(|before| before.loss() > it.loss() / 8.0)
                && (passed(it) / passed(latest) - 1.0).abs() < 0.25 + 1.0 / it.packets.sqrt()
        })?;
        (self.may_be_policed(&run) && (self.probing || self.keeps_losing(&run))).then_some(run)
    }

    /// Whether this is loss that a trial is to explain, should it go on.
    pub fn may_be_policed(&self, it: &Interval) -> bool {
        // Losing most of a load that it has been carrying, a link has failed.
        let failed = it.loss() > 0.5 && it.offered() < 1.25 * self.carried.0;
        let seconds = it.length.as_secs();
        self.is_losing(it)
            && !failed
            && it.packets - it.lost > TESTABLE.0 * seconds
            && it.lost > TESTABLE.1 * seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sign after each interval, given its load, its loss and the queue at its end.
    fn signs(intervals: &[(f64, f64, u64)]) -> Vec<Option<Sign>> {
        let (mut detector, mut before) = (Detector::default(), 0);
        let observe = |(index, &(offered, loss, queue)): (u64, _)| {
            let queues = [std::mem::replace(&mut before, queue), queue];
            detector.observe(Interval::example(200 * index, offered, loss, queues), false, Span::ZERO);
            detector.sign(false).map(|sign| sign.0)
        };
        (0..).zip(intervals).map(observe).collect()
    }

    #[test]
    fn one_spike_or_outage_is_no_sign() {
        assert_eq!(signs(&[(1.0, 0.0, 0), (1.0, 0.0, 300), (1.0, 0.0, 0)]), [None; 3]);
        assert_eq!(signs(&[(1.0, 0.3, 0), (1.0, 1.0, 0), (1.0, 0.3, 0), (1.0, 0.0, 0)]), [None; 4]);
    }

    #[test]
    fn a_queue_overflows_once_it_is_long_or_loses_much() {
        let growing = signs(&[20, 40, 60, 90].map(|queue| (1.0, 0.0, queue)));
        assert_eq!(growing, [None, None, Some(Sign::Growing), Some(Sign::Overflowing)]);
        assert_eq!(signs(&[(1.0, 0.2, 20), (1.0, 0.3, 20)]), [None, Some(Sign::Overflowing)]);
    }

    #[test]
    fn a_longer_path_only_stands() {
        assert_eq!(signs(&[(1.0, 0.0, 200); 3]), [None, None, Some(Sign::Standing)]);
        assert_eq!(signs(&[1, 2, 200].map(|queue| (1.0, 0.0, queue))), [None; 3]);
    }

    #[test]
    fn loss_without_a_queue_must_be_steady_and_no_failure() {
        assert_eq!(signs(&[(1.0, 0.3, 0); 3]), [None, None, Some(Sign::Losing)]);
        assert_eq!(signs(&[(1.0, 0.1, 0), (1.0, 0.5, 0), (1.0, 0.1, 0), (1.0, 0.5, 0)]), [None; 4]);
        let after = |load| signs(&[&[(load, 0.0, 0); 30][..], &[(1.0, 0.7, 0); 3]].concat())[32];
        assert_eq!([after(0.2), after(1.0)], [Some(Sign::Losing), None]);
    }
}
